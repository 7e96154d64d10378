"""When the start of a node makes the catalog unreadable for the releases before 0.2.0."""

import shutil
import sqlite3
import subprocess
from contextlib import closing

import pytest

from support.cluster import REPOSITORY_ROOT, Cluster

# The last format before 0.2.0. Its values have checksums.
FIXTURE_PATH = REPOSITORY_ROOT / "crates/pinrank/tests/fixtures/format-3/directory-store"


class MigratedFileError(Exception):
    pass


@pytest.fixture
def earlier_cluster(tmp_path):
    directory = shutil.copytree(FIXTURE_PATH, tmp_path / "cluster")
    (directory / "secret").write_text("0" * 64)
    return Cluster(directory, node_count=1)


def query_catalog(cluster, statement):
    with closing(sqlite3.connect(cluster.data_directory / "catalog.db")) as connection:
        return connection.execute(statement).fetchone()[0]


def read_state_version(cluster):
    """Return the format version of `cluster/state`. Earlier releases exit unless it is 1."""
    return query_catalog(cluster, "SELECT value FROM entries WHERE key = 'cluster/state'")[1]


def assert_start_refused(cluster, expected_message, *options):
    environment = {"XDG_STATE_HOME": str(cluster.data_directory / "state")}
    result = subprocess.run(
        [*cluster.command, *options], env=environment, capture_output=True, text=True, timeout=60
    )
    assert result.returncode != 0
    assert expected_message in result.stderr


def test_only_an_accepted_node_excludes_earlier_releases(earlier_cluster, tmp_path):
    assert_start_refused(earlier_cluster, "is not the store", "--store=none")
    assert read_state_version(earlier_cluster) == 1

    # The store's files are the last thing that a starting node checks.
    store = shutil.copytree(FIXTURE_PATH / "store", tmp_path / "incomplete-store")
    for path in list(store.glob("files/*")):
        path.unlink()
    assert_start_refused(earlier_cluster, "incomplete copy", f"--store={store}")
    assert read_state_version(earlier_cluster) == 1

    with earlier_cluster:
        earlier_cluster.connect_client().open_table("photos")
    assert read_state_version(earlier_cluster) == 2


@pytest.mark.xfail(strict=True, raises=MigratedFileError, reason="it is migrated when it is opened")
def test_refused_start_keeps_the_format_of_the_catalog_file(earlier_cluster):
    assert_start_refused(earlier_cluster, "is not the store", "--store=none")
    if (version := query_catalog(earlier_cluster, "PRAGMA user_version")) != 1:
        raise MigratedFileError(version)
