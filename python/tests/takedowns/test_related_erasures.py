"""An erasure beside the backups of related tables."""

import shutil

import pytest

from support.backups import list_backups, run_backup, wait_for_takedowns
from support.cluster import BINARY_PATH, Cluster, find_files
from support.data import create_table, generate_photos
from support.releases import RELEASES_DIRECTORY, REQUIRES_RELEASES, read_result
from support.rollback import restart_cluster, restore_catalog, save_catalog

PHOTOS = generate_photos(8)
ERASED_IMAGE = PHOTOS["image"][7].as_py()


@pytest.fixture
def location(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "backups"


@pytest.fixture
def site(tmp_path):
    with Cluster(tmp_path / "site", node_count=1) as cluster:
        create_table(cluster.connect_client(), "photos", PHOTOS)
        yield cluster


def open_table(cluster, name="photos"):
    return cluster.connect_client().open_table(name)


def create_backup(cluster, location, name="photos"):
    return run_backup(cluster, "create", name, location)["backup_id"]


def drop_table(cluster, location):
    """Drop the table `photos`, and wait until its feed has ended."""
    cluster.connect_client().drop_table("photos")
    # Only this prune sends the feeds of that name, and it selects nothing yet.
    run_backup(cluster, "prune", "photos", location, "--erased")


def test_erasure_marks_the_last_backup_of_the_dropped_source(site, location):
    create_backup(site, location)
    run_backup(site, "restore", "photos", location, "--new-name=successor")
    create_backup(site, location, "successor")
    backup_id = create_backup(site, location)
    run_backup(site, "prune", "photos", location, "--keep=1")
    drop_table(site, location)
    open_table(site, "successor").erase([7], wait=True)
    create_backup(site, location, "successor")
    run_backup(site, "prune", "successor", location, "--erased", error=backup_id)


@pytest.mark.parametrize("has_rollback", [False, True])
def test_erasure_marks_the_backup_of_an_earlier_import(site, location, tmp_path, has_rollback):
    read_result(site, "export", "photos", tmp_path / "export")
    site.connect_client().drop_table("photos")
    read_result(site, "import", "photos", tmp_path / "export")
    create_backup(site, location)
    if has_rollback:
        restore_catalog(site, save_catalog(site, tmp_path))
    drop_table(site, location)
    read_result(site, "import", "photos", tmp_path / "export")
    open_table(site).erase([7], wait=True)
    backup_id = create_backup(site, location)
    run_backup(site, "prune", "photos", location, "--erased")
    assert [backup["backup_id"] for backup in list_backups(site, location)] == [backup_id]
    assert not find_files([location], ERASED_IMAGE)


def test_earlier_copy_of_the_location_restores_no_erased_row(site, location, tmp_path):
    create_backup(site, location)
    copy = shutil.copytree(location, tmp_path / "off-site")
    open_table(site).erase([7], wait=True)
    open_table(site).lift_takedown([7])
    error = "an erasure that this location did not receive"
    run_backup(site, "restore", "photos", copy, "--new-name=restored", error=error)


@pytest.mark.parametrize("is_local", [True, False])
def test_erasure_of_an_inherited_bar_needs_a_decision(site, location, is_local):
    table = open_table(site)
    table.take_down([6, 7])
    monday_id = create_backup(site, location)
    table.lift_takedown([7])
    table.upsert(PHOTOS.slice(7))
    tuesday_id = create_backup(site, location)
    run_backup(site, "restore", "photos", location, f"--backup-id={monday_id}", "--new-name=copy")
    restore = ["restore", "photos", location, f"--backup-id={tuesday_id}"]
    run_backup(site, *restore, "--new-name=before")
    assert open_table(site, "before").count_rows() == 7

    copy = open_table(site, "copy")
    copy_id = copy.erase([7], wait=True)["table_id"]
    if not is_local:
        create_backup(site, location, "copy")
        site.connect_client().drop_table("copy")
        read_result(site, "table", "discard-takedowns", "copy", copy_id, "--yes")
    run_backup(site, *restore, "--new-name=after", error="(one bars ID 7)")
    run_backup(site, *restore, "--new-name=after", f"--include-takedowns={copy_id}")
    assert open_table(site, "after").count_rows() == 6


def test_export_of_a_tag_covers_the_takedowns_that_were_lifted_since(site, location, tmp_path):
    table = open_table(site)
    table.create_tag("release")
    table.take_down([7])
    read_result(site, "export", "photos", tmp_path / "monday")
    read_result(site, "import", "staging", tmp_path / "monday")
    table.lift_takedown([7])
    read_result(site, "export", "photos", tmp_path / "tuesday", "--tag=release")
    site.connect_client().drop_table("photos", drop_tags=True)
    read_result(site, "import", "photos", tmp_path / "tuesday")
    assert open_table(site).count_rows() == 8


def test_erasure_that_a_restore_repeats_marks_the_backup(site, location):
    create_backup(site, location)
    site.connect_client().drop_table("photos")
    run_backup(site, "restore", "photos", location)
    open_table(site).erase([7], wait=True)
    site.connect_client().drop_table("photos")
    erasure_id = run_backup(site, "restore", "photos", location)["erasure_id"]
    open_table(site).wait_for_erasure(erasure_id)
    create_backup(site, location)
    run_backup(site, "prune", "photos", location, "--erased")
    assert not find_files([location], ERASED_IMAGE)


@REQUIRES_RELEASES
def test_lifted_erasure_that_the_previous_release_did_not_send_is_refused(location, tmp_path):
    site = Cluster(tmp_path / "site", node_count=1)
    site.command[0] = RELEASES_DIRECTORY / "0.3.0/pinrank"
    with site:
        table = create_table(site.connect_client(), "photos", PHOTOS)
        create_backup(site, location)
        unmounted_location = location.rename(tmp_path / "unmounted")
        table.erase([7], wait=True)
        table.lift_takedown([7])
        unmounted_location.rename(location)
        wait_for_takedowns(site, location)
        restart_cluster(site, BINARY_PATH)
        error = "an erasure that this location did not receive"
        run_backup(site, "restore", "photos", location, "--new-name=restored", error=error)


def test_erasure_of_a_bar_from_before_a_rollback_needs_a_decision(site, location, tmp_path):
    open_table(site).take_down([7])
    catalog_path = save_catalog(site, tmp_path)
    open_table(site).lift_takedown([7])
    open_table(site).upsert(PHOTOS.slice(7))
    create_backup(site, location)
    restore_catalog(site, catalog_path)
    open_table(site).erase([7], wait=True)
    run_backup(site, "restore", "photos", location, "--new-name=restored", error="(one bars ID 7)")


def test_erasure_of_a_copied_bar_in_a_source_needs_a_decision(site, location):
    open_table(site).take_down([7])
    create_backup(site, location)
    run_backup(site, "restore", "photos", location, "--new-name=monday")
    open_table(site).lift_takedown([7])
    open_table(site).upsert(PHOTOS.slice(7))
    create_backup(site, location)
    run_backup(site, "restore", "photos", location, "--new-name=tuesday")
    create_backup(site, location, "tuesday")
    open_table(site, "monday").erase([7], wait=True)
    run_backup(site, "restore", "tuesday", location, "--new-name=restored", error="(one bars ID 7)")


def test_prune_keeps_the_takedowns_that_a_dropped_source_needs(site, location):
    backup_id = create_backup(site, location)
    run_backup(site, "restore", "photos", location, "--new-name=successor")
    open_table(site, "successor").take_down([5])
    create_backup(site, location, "successor")
    site.connect_client().drop_table("photos")
    run_backup(site, "prune", "successor", location, "--keep=0", error=backup_id)
    for name in ["photos", "successor"]:
        run_backup(site, "prune", name, location, "--keep=0")
    assert not list(location.iterdir())
