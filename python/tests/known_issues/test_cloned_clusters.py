"""A clone on a snapshot of the whole volume cannot be told from its original while that is down."""

import shutil

import pytest

from support.backups import run_backup
from support.cluster import Cluster
from support.commands import create_rows
from support.promises import BrokenPromiseError, check_promise
from support.rollback import snapshot_file, stop_cluster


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
