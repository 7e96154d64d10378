"""A copy of a whole cluster reuses the versions of its original, and so must fork."""

import json
import shutil
import subprocess

import pytest

from support.backups import list_backups, run_backup, run_backup_process
from support.cluster import BINARY_PATH, Cluster, wait_until
from support.commands import create_rows
from support.rollback import accept_rollback, save_catalog, snapshot_file, stop_cluster

NO_STORE = ["--store=none", "--replicas=1"]
STORES = pytest.mark.parametrize("options", [[], NO_STORE], ids=["store", "none"])
COPY_KINDS = pytest.mark.parametrize("copy_file", [shutil.copy2, snapshot_file])


@pytest.fixture
def location(tmp_path):
    return tmp_path / "backups"


def open_table(cluster):
    return cluster.connect_client().open_table("photos")


def create_backup(cluster, location):
    return run_backup(cluster, "create", "photos", location)["backup_id"]


def create_stopped_site(directory, location, *options):
    """Return a stopped cluster with a backup of the rows 0 to 7."""
    with Cluster(directory / "site", *options, node_count=1) as site:
        rows = create_rows(range(8))
        site.connect_client().create_table("photos", rows, vector_column="embedding")
        create_backup(site, location)
        stop_cluster(site)
    return site


def copy_cluster(site, directory, options, copy_file=shutil.copy2):
    copy = shutil.copytree(site.data_directory, directory / "copy", copy_function=copy_file)
    return Cluster(copy, *options, node_count=1)


def put_copy_back(site, copy):
    shutil.rmtree(site.data_directory)
    copy.data_directory.rename(site.data_directory)


def commit_versions(cluster):
    for row_id in range(3):
        open_table(cluster).upsert(create_rows([row_id]))


def restore_ids(directory, location):
    """Return the IDs of a default restore, or `None` if that asks for a decision."""
    with Cluster(directory / "new-site", node_count=1) as new_site:
        process = run_backup_process(new_site, "restore", "photos", location)
        if process.returncode:
            assert "--exclude-takedowns" in process.stderr or "set backup_id" in process.stderr
            return None
        return sorted(open_table(new_site).scan().to_arrow()["id"].to_pylist())


@STORES
@COPY_KINDS
def test_takedown_after_the_return_of_a_copy_is_not_revived(location, tmp_path, options, copy_file):
    site = create_stopped_site(tmp_path, location, *options)
    copy = copy_cluster(site, tmp_path, options, copy_file)
    with site:
        commit_versions(site)
        create_backup(site, location)
        stop_cluster(site)
    put_copy_back(site, copy)
    with site:
        open_table(site).take_down([5])
        # A lifting waits until the location has the takedown, and no restore applies it.
        open_table(site).lift_takedown([5])
    # A snapshot is the same cluster, whereas a copy of the files may be a drill.
    expected_ids = [0, 1, 2, 3, 4, 6, 7] if copy_file is snapshot_file else None
    assert restore_ids(tmp_path, location) == expected_ids


@STORES
def test_restore_just_after_the_return_to_a_snapshot_has_its_takedown(location, tmp_path, options):
    site = create_stopped_site(tmp_path, location, *options)
    copy = copy_cluster(site, tmp_path, options, snapshot_file)
    with site:
        commit_versions(site)
        create_backup(site, location)
        stop_cluster(site)
    put_copy_back(site, copy)
    with site:
        open_table(site).take_down([5])
        run_backup(site, "restore", "photos", location, "--new-name=restored")
        rows = site.connect_client().open_table("restored").scan().to_arrow()
    assert sorted(rows["id"].to_pylist()) == [0, 1, 2, 3, 4, 6, 7]


@COPY_KINDS
def test_erasure_after_the_return_of_a_copy_marks_the_later_backups(location, tmp_path, copy_file):
    site = create_stopped_site(tmp_path, location)
    copy = copy_cluster(site, tmp_path, [], copy_file)
    with site:
        commit_versions(site)
        backup_id = create_backup(site, location)
        stop_cluster(site)
    put_copy_back(site, copy)
    with site:
        open_table(site).erase([5], wait=True)
        create_backup(site, location)
        backups = {backup["backup_id"]: backup for backup in list_backups(site, location)}
    assert backups[backup_id]["may_hold_erased_rows"]


@STORES
def test_restarted_and_renamed_cluster_continues_its_series(location, tmp_path, options):
    directory = create_stopped_site(tmp_path, location, *options).data_directory
    with Cluster(directory.rename(tmp_path / "renamed"), *options, node_count=1) as site:
        backup_id = create_backup(site, location)
        run_backup(site, "prune", "photos", location, "--keep=1")
        assert [backup["backup_id"] for backup in list_backups(site, location)] == [backup_id]
    assert len(list(location.glob("*/series.v1"))) == 1


@STORES
def test_backup_of_a_copy_does_not_revive_a_takedown(location, tmp_path, options):
    site = create_stopped_site(tmp_path, location, *options)
    copy = copy_cluster(site, tmp_path, options)
    with site, copy:
        commit_versions(copy)
        create_backup(copy, location)
        open_table(site).take_down([5])
        # Only a backup shows that this cluster has sent its takedowns.
        run_backup(
            site, "prune", "photos", location, f"--backup-id={create_backup(site, location)}"
        )
    assert 5 not in (restore_ids(tmp_path, location) or [])


@STORES
def test_takedown_of_a_copy_needs_a_decision(location, tmp_path, options):
    site = create_stopped_site(tmp_path, location, *options)
    with copy_cluster(site, tmp_path, options) as copy:
        open_table(copy).take_down([0])
        wait_until(lambda: list(location.glob("*/takedowns/*.v1")))
    assert 0 in (restore_ids(tmp_path, location) or [0])


@STORES
def test_prune_of_a_copy_keeps_the_backups_of_the_original(location, tmp_path, options):
    site = create_stopped_site(tmp_path, location, *options)
    copy = copy_cluster(site, tmp_path, options)
    with site, copy:
        backup_id = list_backups(site, location)[0]["backup_id"]
        create_backup(copy, location)
        run_backup(copy, "prune", "photos", location, "--keep=1")
        remaining_ids = [backup["backup_id"] for backup in list_backups(site, location)]
    assert backup_id in remaining_ids


def test_recovery_on_a_moved_store_prunes_the_backups_after_the_move(location, tmp_path):
    former_store, store = tmp_path / "former-store", tmp_path / "store"
    former_store.mkdir()
    directory = create_stopped_site(tmp_path, location, f"--store={former_store}").data_directory
    shutil.copytree(former_store, store)
    shutil.rmtree(former_store)
    with Cluster(directory, f"--store={store}", node_count=1) as site:
        backup_id = create_backup(site, location)
        stop_cluster(site)
    for path in directory.glob("catalog.db*"):
        path.unlink()
    report = subprocess.check_output([BINARY_PATH, "recover", f"--store={store}", "--json"])
    option = f"--accept-rollback={json.loads(report)['recovery_id']}"
    with Cluster(directory, f"--store={store}", option, node_count=1) as site:
        create_backup(site, location)
        run_backup(site, "prune", "photos", location, "--keep=1")
        remaining_ids = [backup["backup_id"] for backup in list_backups(site, location)]
    assert backup_id not in remaining_ids


def test_takedown_of_a_clone_without_a_store_needs_a_decision(location, tmp_path):
    with Cluster(tmp_path / "site", *NO_STORE, node_count=1) as site:
        rows = create_rows(range(4))
        site.connect_client().create_table("photos", rows, vector_column="embedding")
        run_backup(site, "create", "photos", location)
        catalog_path = save_catalog(site, tmp_path)
        backup_id = run_backup(site, "create", "photos", location)["backup_id"]
        stop_cluster(site)
    clone = Cluster(shutil.copytree(tmp_path / "site", tmp_path / "clone"), *NO_STORE, node_count=1)
    shutil.copy(catalog_path, clone.data_directory)
    accept_rollback(clone)
    with clone, Cluster(tmp_path / "new-site", node_count=1) as new_site:
        clone.connect_client().open_table("photos").take_down([0])
        run_backup(clone, "create", "photos", location)
        arguments = ["restore", "photos", location, f"--backup-id={backup_id}"]
        run_backup(new_site, *arguments, error="--exclude-takedowns")


@pytest.mark.parametrize("has_later_versions", [False, True])
@pytest.mark.parametrize("is_local", [False, True])
def test_return_to_before_the_first_backup_is_noticed(
    location, tmp_path, is_local, has_later_versions
):
    site = create_stopped_site(tmp_path, tmp_path / "other-location")
    copy = copy_cluster(site, tmp_path, [], snapshot_file)
    with site:
        commit_versions(site)
        restore = ["restore", "photos", location, f"--backup-id={create_backup(site, location)}"]
        stop_cluster(site)
    put_copy_back(site, copy)
    shutil.rmtree(tmp_path / "other-location")
    with site, Cluster(tmp_path / "new-site", node_count=1) as new_site:
        open_table(site).take_down([5])
        if has_later_versions:
            commit_versions(site)
        if not is_local:
            create_backup(site, location)
        target = site if is_local else new_site
        run_backup(target, *restore, "--new-name=restored")
        assert target.connect_client().open_table("restored").count_rows() == 7


def test_new_series_beside_an_abandoned_one_is_no_fork(location, tmp_path):
    with create_stopped_site(tmp_path, location) as site:
        unmounted_location = location.rename(tmp_path / "unmounted")
        run_backup_process(site, "prune", "photos", location, "--keep=0")
        unmounted_location.rename(location)
        commit_versions(site)
        backup_id = create_backup(site, location)
        assert len(list(location.glob("*/series.v1"))) == 2
        run_backup(site, "prune", "photos", location, "--keep=1")
        assert [backup["backup_id"] for backup in list_backups(site, location)] == [backup_id]
        assert "a copy of this cluster" not in (site.data_directory / "node-0.log").read_text()
