"""The procedure of docs/operations/lost-files.md, after the loss of every copy of some files."""

import asyncio
import shutil
from pathlib import Path

import pyarrow as pa
import pytest

import pinrank
import pinrank.aio
from support.cluster import find_files, wait_until
from support.data import QUERIES, create_table, generate_photos, get_ids
from support.releases import read_result, run_command
from support.runbooks import Load, read_rows, run_runbook
from support.split_cluster import SplitCluster

ROWS = generate_photos(3000, blob_bytes=200)


@pytest.fixture
def cluster(tmp_path):
    with SplitCluster(tmp_path) as cluster:
        yield cluster


def create_photos(cluster):
    """Return a table whose first 1,000 rows are on worker 1, and the others on worker 2."""
    table = cluster.write_to_worker(1, lambda: create_table(cluster.client, "photos", ROWS[:1000]))
    cluster.write_to_worker(2, lambda: table.upsert(ROWS[1000:]))
    return table


def test_lost_segment_and_pack_list_are_rewritten_from_a_search_node(cluster):
    table = create_photos(cluster)
    with Load(table, ROWS, uses_files=False) as load:
        cluster.destroy_worker(2, spares_packs=True)
        cluster.client.declare_node_destroyed(cluster.node_ids[2])
        directories = [Path(cluster.nodes[index]["data_dir"], "files") for index in (1, 3, 4)]
        vector = ROWS["embedding"][1000].values.to_numpy().tobytes()
        wait_until(lambda: find_files(directories, vector))
        load.wait_for_progress()
    assert table.list_lost_rows() == []
    cluster.discard_lost_rows(0)
    cluster.restart_search_node()
    load.assert_table_complete()


def test_rows_of_a_lost_pack_are_listed_and_discarded(cluster):
    table = create_photos(cluster)
    with Load(table, ROWS, uses_files=False) as load:
        load.takedown_ids = iter(range(900))
        cluster.destroy_worker(2)
        listing = cluster.list_lost_rows(2)
        assert [int(id) for id in listing["segments"][0]["ids"]] == list(range(1000, 3000))
        with pytest.raises(pinrank.DataCorruptedError, match="list-lost"):
            table.get([1500], columns=["image"]).to_arrow()
        with pytest.raises(pinrank.ConflictError, match="2000 lost rows"):
            table.discard_lost_rows(max_row_count=1999)
        assert len(table.get([1500], columns=["caption"]).to_arrow()) == 1
        exported_rows = cluster.discard_lost_rows(listing["row_count"])
    assert set(range(1000)) - load.taken_down_ids <= set(get_ids(exported_rows)) <= set(range(1000))
    assert [write["operation"] for write in table.history([1500])][1:] == ["discard_lost_rows"]
    table.upsert(ROWS[1000:])
    load.assert_table_complete()


@pytest.mark.filterwarnings("ignore:the history of table")
@pytest.mark.parametrize("restarts_search_node", [False, True])
def test_backup_omits_the_retained_versions_with_lost_files(
    cluster, tmp_path, restarts_search_node
):
    table = create_photos(cluster)
    table.set_retention(versions=100, seconds=3600)
    table.create_tag("intact", version=1)
    cluster.destroy_worker(2)
    if restarts_search_node:
        cluster.restart_search_node()
    row_count = cluster.list_lost_rows(2)["row_count"]
    location = tmp_path / "backups"
    assert "list-lost" in run_command(cluster, "backup", "create", "photos", location).stderr
    table.discard_lost_rows(max_row_count=row_count)
    table.upsert(ROWS[1000:1500])
    for name in ("first", "second"):
        table.take_down([len(name)])
        read_result(cluster, "backup", "create", "photos", location)
        read_result(cluster, "backup", "restore", "photos", location, f"--new-name={name}")
        copy = cluster.client.open_table(name)
        assert read_rows(copy).equals(read_rows(table))
        assert copy.history([5, 7, 1200]) == table.history([5, 7, 1200])
        assert copy.count_rows(tag="intact") == 1000
        copy.upsert(ROWS[1500:1600])
        copy.compact(purge=True)
        assert copy.count_rows() == table.count_rows() + 100
    assert 2 in [info["version"] for info in table.list_versions()]


def test_searches_fail_at_once_until_a_lost_segment_is_discarded(cluster):
    table = create_photos(cluster)
    cluster.destroy_worker(2)
    cluster.restart_search_node()
    listing = cluster.list_lost_rows(2)
    with pytest.raises(pinrank.DataCorruptedError, match="list-lost"):
        table.search(QUERIES[0], k=1).to_arrow()

    async def list_lost_rows():
        client = await pinrank.aio.connect(cluster.urls[0], cluster.token)
        return await (await client.open_table("photos")).list_lost_rows()

    (rows,) = asyncio.run(list_lost_rows())
    assert (rows["row_count"], rows["ids"], rows["id_range"]) == (2000, [], [1000, 2999])
    exported_rows = cluster.discard_lost_rows(listing["row_count"])
    assert exported_rows["image"].to_pylist() == ROWS[:1000]["image"].to_pylist()
    assert len(table.search(QUERIES[0], k=5000).to_arrow()) == 1000
    with pytest.raises(pinrank.SnapshotExpiredError, match="lost files"):
        table.changes(listing["version"])


def test_no_row_is_discarded_while_a_silent_search_node_may_have_it(cluster):
    table = create_photos(cluster)
    # Node 4 must be known to have no replica, so that only its search role is waited for.
    cluster.client.drain_node(cluster.node_ids[4])
    wait_until(lambda: cluster.client.get_status()["storage"]["is_replicated"])
    wait_until(lambda: cluster.node_ids[4] not in str(table.collect_garbage()["blockers"]))
    cluster.kill_node(4)
    command = cluster.nodes[4]["command"]
    command[command.index("--roles=fetch")] = "--roles=fetch,search"
    cluster.start_node(4)
    # A node listens before it registers its roles, and reports its status afterwards.
    wait_until(
        lambda: any(
            node["id"] == cluster.node_ids[4] and node["roles"]["search"] and node["status"]
            for node in cluster.client.get_status()["nodes"]
        )
    )
    cluster.kill_node(4)
    cluster.destroy_worker(2)
    cluster.restart_search_node()
    wait_until(lambda: len(cluster.client.get_status()["down_nodes"]) == 2)
    cluster.client.declare_node_destroyed(cluster.node_ids[2])
    with pytest.raises(pinrank.UnavailableError, match="last copy"):
        cluster.connect_client(retry_timeout=1).open_table("photos").discard_lost_rows(
            max_row_count=2000
        )
    cluster.start_node(4)
    assert [rows["row_count"] for rows in table.list_lost_rows()] == [2000]


def test_rows_of_a_lost_patch_do_not_return_to_their_older_values(cluster):
    table = cluster.write_to_worker(1, lambda: create_table(cluster.client, "photos", ROWS))
    feed = pa.table({"id": range(10, 20), "caption": ["revoked"] * 10})
    cluster.write_to_worker(2, lambda: table.merge(feed))
    cluster.destroy_worker(2)
    cluster.restart_search_node()
    listing = cluster.list_lost_rows(2)
    assert table.list_lost_rows()[0]["ids"] == list(range(10, 20))
    cluster.discard_lost_rows(listing["row_count"])
    assert get_ids(read_rows(table)) == [*range(10), *range(20, 3000)]


def test_rows_that_precede_a_lost_compaction_are_not_discarded(cluster):
    table = cluster.write_to_worker(1, lambda: create_table(cluster.client, "photos", ROWS))
    table.set_retention(versions=100)
    version = table.delete([0]).version
    cluster.kill_node(1)
    cluster.nodes[1]["command"] += ["--disk-capacity=1KiB"]
    cluster.start_node(1)
    compacted_version = cluster.write_to_worker(2, lambda: table.compact(purge=True), full_index=1)
    cluster.destroy_worker(2)
    cluster.restart_search_node()
    assert cluster.list_lost_rows(2)["row_count"] == 2999
    with pytest.raises(pinrank.ConflictError, match=f"version {version} .* still has"):
        table.discard_lost_rows(max_row_count=2999)

    heading, variables = "Rows that an earlier version has", {"VERSION": str(version)}
    run_runbook(cluster, "lost-files.md", heading, **variables)
    assert table.discard_lost_rows(max_row_count=2999) == 2999
    with pytest.raises(pinrank.ConflictError, match="2999 of its rows need files that were lost"):
        table.restore_version(compacted_version)
    run_runbook(cluster, "lost-files.md", heading, 1, **variables)
    assert read_rows(table)["image"].to_pylist() == ROWS[1:]["image"].to_pylist()


def test_lost_segment_with_missing_vectors_and_dropped_columns_is_rewritten(cluster):
    rows = ROWS.drop_columns("image")
    table = cluster.write_to_worker(
        1, lambda: cluster.client.create_table("photos", rows[:1000], vector_column="embedding")
    )
    table.add_vector_column("new", 2)
    table.add_vector_column("dropped", 2)
    table.drop_columns(["caption", "dropped"])
    table.compact()
    vectors = [None if row_id % 3 == 0 else [1.0, row_id] for row_id in range(1000, 3000)]
    added = rows[1000:].drop_columns("caption").append_column("new", [vectors])
    cluster.write_to_worker(2, lambda: table.upsert(added))
    cluster.destroy_worker(2)
    cluster.client.declare_node_destroyed(cluster.node_ids[2])
    directories = [Path(cluster.nodes[index]["data_dir"], "files") for index in (1, 3, 4)]
    vector = ROWS["embedding"][1000].values.to_numpy().tobytes()
    wait_until(lambda: find_files(directories, vector) and table.list_lost_rows() == [])
    wait_until(
        lambda: table.collect_garbage() and cluster.client.get_status()["state"] == "healthy"
    )
    cluster.restart_search_node()
    assert table.get(range(1000, 3000), columns=["*"]).to_arrow().to_pylist() == added.to_pylist()


@pytest.mark.parametrize("deletes_rows", [False, True])
def test_rows_that_precede_the_restore_of_a_lost_segment_are_not_discarded(cluster, deletes_rows):
    rows = ROWS.drop_columns("image")
    table = cluster.write_to_worker(1, lambda: create_table(cluster.client, "photos", rows))
    table.set_retention(versions=100)
    source_version = table.delete([0]).version
    cluster.kill_node(1)
    cluster.nodes[1]["command"] += ["--disk-capacity=1KiB"]
    cluster.start_node(1)
    version = cluster.write_to_worker(2, lambda: table.compact(purge=True), full_index=1)
    if deletes_rows:
        table.delete(range(3000))
    table.restore_version(source_version)
    cluster.kill_node(0)
    cluster.kill_node(1)
    cluster.start_node(0)
    shutil.rmtree(cluster.nodes[1]["data_dir"])
    wait_until(lambda: cluster.client.get_status()["down_nodes"])
    assert cluster.list_lost_rows(1)["row_count"] == 2999
    with pytest.raises(pinrank.ConflictError, match=f"version {version} .* still has"):
        table.discard_lost_rows(max_row_count=2999)

    heading = "Rows that an earlier version has"
    run_runbook(cluster, "lost-files.md", heading, VERSION=str(version))
    assert table.discard_lost_rows(max_row_count=2999) == 2999
    assert len(table.scan(columns=["caption"], version=version).to_arrow()) == 2999


def test_no_row_is_discarded_while_a_replaced_worker_may_have_it(tmp_path):
    with SplitCluster(tmp_path, replica_count=2) as cluster:
        client = cluster.client
        table = cluster.write_to_worker(1, lambda: create_table(client, "photos", ROWS), 2)
        cluster.kill_node(1)
        wait_until(lambda: client.get_status()["down_nodes"])
        client.drain_node(cluster.node_ids[1])
        wait_until(lambda: client.get_status()["storage"]["is_replicated"])
        for index in (2, 3, 4):
            cluster.destroy_worker(index)
        cluster.restart_without_workers()
        wait_until(lambda: len(client.get_status()["down_nodes"]) == 4)
        for index in (2, 3, 4):
            client.declare_node_destroyed(cluster.node_ids[index])
            cluster.start_node(index)
        table = cluster.connect_client(retry_timeout=1).open_table("photos")
        with pytest.raises(pinrank.UnavailableError, match=cluster.node_ids[1]):
            table.discard_lost_rows(max_row_count=3000)

        cluster.start_node(1)
        wait_until(lambda: client.get_status()["storage"]["is_replicated"])
        assert table.list_lost_rows() == []
        assert read_rows(client.open_table("photos"))["image"] == ROWS["image"]


def test_lost_segment_refuses_only_the_ids_in_its_range(cluster):
    table = create_photos(cluster)
    cluster.destroy_worker(2)
    cluster.restart_search_node()
    cluster.list_lost_rows(2)
    assert get_ids(table.get([5, 6, 5000]).to_arrow()) == [5, 6]
    assert table.take_down([5, 5000]).row_count == 1
    with pytest.raises(pinrank.DataCorruptedError):
        table.take_down([6, 1500])
