"""A catalog that is rolled back reuses the numbers of its lost versions."""

import functools
import shutil
from contextlib import ExitStack

import pytest

import pinrank
from support.cluster import Cluster
from support.commands import create_rows
from support.data import PHOTOS, create_table
from support.host_cluster import reserve_ports
from support.rollback import restore_catalog, save_catalog, stop_cluster


@pytest.fixture
def recovered_table(tmp_path):
    """Yield a table whose version 2 was replaced, its version 1, and reads of the lost version."""
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        kept_version = create_table(cluster.connect_client(), "photos", PHOTOS).get([1]).version
        stop_cluster(cluster)
        shutil.copy(cluster.data_directory / "catalog.db", tmp_path)
        cluster.start_processes()
        table = cluster.connect_client().open_table("photos")
        table.delete([9])
        with table.pin() as snapshot:
            lost_versions = [table.get([1]).version, snapshot.version]
        lost_versions += [table.changes(1, columns=names).version for names in ([], ["caption"])]
        table.delete([8])
        lost_versions.append(table.changes(1, 2).version)

        restore_catalog(cluster, tmp_path / "catalog.db")
        table = cluster.connect_client().open_table("photos")
        assert [table.update({"caption": "withdrawn"}, ids=[1]).version] * 5 == lost_versions
        yield table, kept_version, lost_versions


def test_version_of_a_lost_commit_is_refused(recovered_table):
    table, kept_version, lost_versions = recovered_table
    for version in lost_versions:
        with pytest.raises(pinrank.ConflictError, match="has lost"):
            table.update({"caption": "licensed"}, ids=[1], base_version=version)
        with pytest.raises(pinrank.ConflictError, match="has lost"):
            table.upsert(PHOTOS.slice(1, 1), base_version=version)
        with pytest.raises(pinrank.NotFoundError, match="commit ID"):
            table.get([1], version=version).to_arrow()
    assert table.get([1]).to_arrow()["caption"].to_pylist() == ["withdrawn"]
    assert table.upsert(PHOTOS.slice(2, 1), base_version=kept_version).row_count == 1
    assert table.delete([1], base_version=table.get([1]).version).row_count == 1


def test_feed_does_not_continue_from_a_lost_version(recovered_table):
    table, kept_version, lost_versions = recovered_table
    current_version = table.get([1]).version
    table.delete([2])
    for is_expired in [False, True]:
        if is_expired:
            table.set_retention(versions=1, seconds=0)
            table.collect_garbage()
        for ends in [(lost_versions[0], None), (kept_version, lost_versions[0])]:
            with pytest.raises(pinrank.NotFoundError, match="has lost"):
                table.changes(*ends).to_arrow()
        assert table.changes(kept_version, current_version).to_arrow()["id"].to_pylist() == [1]
        assert table.changes(current_version).to_arrow()["id"].to_pylist() == [2]


def test_lost_version_is_not_restored_tagged_or_leased(recovered_table):
    table, kept_version, lost_versions = recovered_table
    create_tag = functools.partial(table.create_tag, "audit")
    for call in [table.restore_version, create_tag, table.pin, table.describe]:
        with pytest.raises(pinrank.NotFoundError, match="has lost"):
            call(lost_versions[0])
    assert (table.list_tags(), table.list_leases(), table.describe()["version"]) == ([], [], 2)
    assert create_tag(kept_version)["version"] == table.describe(kept_version)["version"] == 1
    table.pin(kept_version).release()
    assert table.restore_version(kept_version).version == 3


@pytest.mark.xfail(strict=True, reason="a number names no commit", raises=pytest.fail.Exception)
def test_plain_number_of_a_lost_version_is_refused(recovered_table):
    table, _, lost_versions = recovered_table
    with pytest.raises((pinrank.ConflictError, pinrank.NotFoundError)):
        table.restore_version(int(lost_versions[0]))


def test_open_feed_does_not_resume_in_another_commit_of_its_version(tmp_path):
    def create_captions(first_id):
        return create_rows(range(first_id, first_id + 20_000), caption=["x" * 500] * 20_000)

    cluster = Cluster(tmp_path / "cluster", node_count=1)
    with ExitStack() as resources:
        cluster.command[cluster.command.index("--port=0")] = f"--port={reserve_ports(resources)}"
        resources.enter_context(cluster)
        rows = create_rows([-1], caption=["first"])
        table = cluster.connect_client().create_table("photos", rows, vector_column="embedding")
        catalog_path = save_catalog(cluster, tmp_path)
        table.upsert(create_captions(0))
        # An unread feed may block the other calls of its client.
        feed = cluster.connect_client().open_table("photos").changes(1, columns=["caption"])
        next(feed)
        restore_catalog(cluster, catalog_path)
        assert table.upsert(create_captions(100_000)).version == feed.version
        with pytest.raises(pinrank.NotFoundError, match="has lost"):
            list(feed)
