"""A clone on a snapshot of the whole volume cannot be told from its original while that is down."""

import shutil

import pytest

from support.backups import run_backup
from support.cluster import BINARY_PATH, Cluster
from support.commands import create_rows
from support.promises import BrokenPromiseError, check_promise
from support.releases import RELEASES_DIRECTORY, REQUIRES_RELEASES
from support.rollback import restart_cluster, snapshot_file, stop_cluster


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="no attribute differs")
def test_prune_of_a_snapshot_keeps_the_backups_of_the_stopped_original(tmp_path):
    location = tmp_path / "backups"
    with Cluster(tmp_path / "site", node_count=1) as site:
        rows = create_rows(range(4))
        site.connect_client().create_table("photos", rows, vector_column="embedding")
        run_backup(site, "create", "photos", location)
        stop_cluster(site)
    directory = shutil.copytree(
        site.data_directory, tmp_path / "clone", copy_function=snapshot_file
    )
    with Cluster(directory, node_count=1) as clone:
        run_backup(clone, "create", "photos", location)
        result = run_backup(clone, "prune", "photos", location, "--keep=1")
    check_promise(not result["deleted_backup_ids"], "the backup of the original is deleted")


@REQUIRES_RELEASES
@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="the progress has no counter")
def test_takedown_after_a_return_to_a_snapshot_is_restored_before_the_finalization(tmp_path):
    location, site = tmp_path / "backups", Cluster(tmp_path / "site", node_count=1)
    site.command[0] = RELEASES_DIRECTORY / "0.3.0/pinrank"
    with site:
        rows = create_rows(range(4))
        site.connect_client().create_table("photos", rows, vector_column="embedding")
        restart_cluster(site, BINARY_PATH)
        run_backup(site, "create", "photos", location)
        stop_cluster(site)
    snapshot = shutil.copytree(site.data_directory, tmp_path / "copy", copy_function=snapshot_file)
    with site:
        site.connect_client().open_table("photos").upsert(create_rows([0]))
        run_backup(site, "create", "photos", location)
        stop_cluster(site)
    shutil.rmtree(site.data_directory)
    snapshot.rename(site.data_directory)
    with site:
        site.connect_client().open_table("photos").take_down([3])
        result = run_backup(site, "restore", "photos", location, "--new-name=restored")
        row_count = site.connect_client().open_table("restored").count_rows()
    check_promise(row_count == 3, f"the restore has row 3: {result}")
