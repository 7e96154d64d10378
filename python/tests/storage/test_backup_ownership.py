"""Without their IDs, `backup prune` deletes only the backups that its cluster has written."""

import shutil

import pytest

from support.backups import list_backups, run_backup, wait_for_takedowns
from support.cluster import BINARY_PATH, Cluster, find_files, wait_until
from support.commands import create_rows
from support.data import create_table, generate_photos
from support.releases import RELEASES_DIRECTORY, REQUIRES_RELEASES, read_result
from support.rollback import (
    recover_copy,
    restart_cluster,
    restore_catalog,
    save_catalog,
    stop_cluster,
)

ROWS = generate_photos(10, blob_bytes=200, seed=43)
IMAGE = ROWS["image"][3].as_py()


@pytest.fixture
def location(tmp_path):
    return tmp_path / "backups"


def create_site(directory, is_previous_release=False):
    site = Cluster(directory / "site", node_count=1)
    if is_previous_release:
        site.command[0] = RELEASES_DIRECTORY / "0.3.0/pinrank"
    return site


def create_backup(cluster, location):
    return run_backup(cluster, "create", "photos", location)["backup_id"]


def list_backup_ids(cluster, location):
    return [backup["backup_id"] for backup in list_backups(cluster, location)]


def wait_for_finished_feed(cluster):
    """Find the feed's MessagePack record in the embedded catalog or its write-ahead log."""
    wait_until(
        lambda: any(
            b"is_finished\xc3" in path.read_bytes()
            for path in cluster.data_directory.glob("catalog.db*")
        )
    )


def assert_schedule_keeps_backup(drill, location, backup_id):
    drill_backup_ids = [create_backup(drill, location) for _ in range(2)]
    run_backup(drill, "prune", "photos", location, "--keep=1")
    assert list_backup_ids(drill, location) == [drill_backup_ids[1], backup_id]


def test_restore_drill_keeps_the_backups_of_a_stopped_cluster(location, tmp_path):
    with create_site(tmp_path) as site:
        create_table(site.connect_client(), "photos", ROWS)
        backup_id = create_backup(site, location)
    with Cluster(tmp_path / "drill", node_count=1) as drill:
        run_backup(drill, "restore", "photos", location)
        drill.connect_client().open_table("photos").erase([3], wait=True)
        assert_schedule_keeps_backup(drill, location, backup_id)
        run_backup(drill, "prune", "photos", location, "--erased", error=backup_id)


@pytest.mark.parametrize(
    "state",
    ["finalized", *(pytest.param(it, marks=REQUIRES_RELEASES) for it in ["upgraded", "0.3.0"])],
)
def test_recovery_drill_keeps_the_backups_of_a_stopped_cluster(location, tmp_path, state):
    with create_site(tmp_path, is_previous_release=state != "finalized") as site:
        create_table(site.connect_client(), "photos", ROWS)
        if state == "upgraded":
            restart_cluster(site, BINARY_PATH)
        backup_id = create_backup(site, location)
        stop_cluster(site)
        with recover_copy(site, tmp_path) as drill:
            assert_schedule_keeps_backup(drill, location, backup_id)


@REQUIRES_RELEASES
def test_staging_keeps_the_backup_of_a_table_that_the_previous_release_dropped(location, tmp_path):
    site = create_site(tmp_path, is_previous_release=True)
    with site, Cluster(tmp_path / "staging", node_count=1) as staging:
        create_table(site.connect_client(), "photos", ROWS)
        backup_id = create_backup(site, location)
        site.connect_client().drop_table("photos")
        wait_for_finished_feed(site)
        restart_cluster(site, BINARY_PATH)
        read_result(site, "upgrade", "finalize")
        run_backup(staging, "restore", "photos", location)
        assert_schedule_keeps_backup(staging, location, backup_id)


def test_marked_backup_of_a_table_dropped_before_a_rollback_is_deleted(location, tmp_path):
    with create_site(tmp_path) as site:
        client = site.connect_client()
        table = create_table(client, "photos", ROWS)
        create_backup(site, location)
        table.erase([3], wait=True)
        client.drop_table("photos")
        wait_for_finished_feed(site)
        restore_catalog(site, save_catalog(site, tmp_path))
        create_table(site.connect_client(), "photos", ROWS[:2])
        backup_id = create_backup(site, location)
        run_backup(site, "prune", "photos", location, "--erased")
        assert list_backup_ids(site, location) == [backup_id]
        assert find_files([location], IMAGE) == []


def test_marked_backup_of_an_unrelated_table_of_a_lost_site_is_named(location, tmp_path):
    with create_site(tmp_path) as site:
        table = create_table(site.connect_client(), "photos", ROWS)
        backup_id = create_backup(site, location)
        table.erase([3], wait=True)
        wait_for_takedowns(site, location)
    with Cluster(tmp_path / "new-site", node_count=1) as new_site:
        create_table(new_site.connect_client(), "photos", ROWS[:2])
        create_backup(new_site, location)
        run_backup(new_site, "prune", "photos", location, "--erased", error=backup_id)


@REQUIRES_RELEASES
@pytest.mark.parametrize(
    ("is_upgraded_first", "has_lost_erasure"), [(False, False), (False, True), (True, False)]
)
def test_erasure_with_a_reused_version_marks_backups_of_the_previous_release(
    location, tmp_path, is_upgraded_first, has_lost_erasure
):
    with create_site(tmp_path, is_previous_release=True) as site:
        create_table(site.connect_client(), "photos", ROWS)
        create_backup(site, location)
        stop_cluster(site)
        files_path = site.data_directory / "store/files"
        saved_files_path = shutil.copytree(files_path, tmp_path / "files")
        catalog_path = save_catalog(site, tmp_path)
        table = site.connect_client().open_table("photos")
        for index in range(10):
            table.update({"caption": f"edit {index}"}, ids=[0])
        if has_lost_erasure:
            table.erase([5], wait=True)
        create_backup(site, location)
        if is_upgraded_first:
            restart_cluster(site, BINARY_PATH)
            create_backup(site, location)
        if has_lost_erasure:
            stop_cluster(site)
            shutil.copytree(saved_files_path, files_path, dirs_exist_ok=True)
        restore_catalog(site, catalog_path)
        restart_cluster(site, BINARY_PATH)
        site.connect_client().open_table("photos").erase([3], wait=True)
        backup_id = create_backup(site, location)
        run_backup(site, "prune", "photos", location, "--erased")
        assert list_backup_ids(site, location) == [backup_id]
        assert find_files([location], IMAGE) == []


def test_prune_keeps_the_takedowns_that_a_stopped_source_needs(location, tmp_path):
    with Cluster(tmp_path / "new-site", node_count=1) as new_site:
        with Cluster(tmp_path / "old-site", node_count=1) as old_site:
            rows = create_rows(range(8))
            old_site.connect_client().create_table("photos", rows, vector_column="embedding")
            run_backup(old_site, "create", "photos", location)
            run_backup(new_site, "restore", "photos", location)
            run_backup(new_site, "create", "photos", location)
            run_backup(old_site, "create", "photos", location)
        new_site.connect_client().open_table("photos").take_down([5])
        run_backup(new_site, "create", "photos", location)
        # The prune itself waits for the minute after which a source counts as stopped.
        error = "of another cluster needs those of table 'photos'"
        run_backup(new_site, "prune", "photos", location, "--keep=0", error=error)
