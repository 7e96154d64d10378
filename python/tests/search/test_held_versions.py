"""Leased and tagged versions stay readable while search nodes die or are drained."""

import time

import numpy as np
import pytest

from support.data import create_rows, create_table, get_ids
from support.role_cluster import RoleCluster

# Compaction leaves a segment of this size in its shard.
CHUNK_ROW_COUNT = 140_000
QUERY = [1.0, 2.0]


@pytest.fixture
def role_cluster(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        cluster.start_node("coordinator,fetch")
        yield cluster


def generate_rows(row_count):
    vectors = np.random.default_rng(0).standard_normal((row_count, len(QUERY)), dtype=np.float32)
    return create_rows(np.arange(row_count), vectors)


def create_chunked_table(cluster, rows):
    table = create_table(cluster.connect_client(), "photos", rows[:0])
    for start in range(0, len(rows), CHUNK_ROW_COUNT):
        table.upsert(rows.slice(start, CHUNK_ROW_COUNT))
    return table


def search_ids(reader):
    return get_ids(reader.search(QUERY, 10, columns=[]).to_arrow())


def pin_replaced_version(cluster):
    """Return a table, a snapshot whose shards are now empty, and an owner of such shards."""

    def count_replaced_segments(node):
        status = node.find_status(cluster.connect_client())["status"]["search"]
        return status["loaded_segment_count"] - status["owned_segment_count"]

    nodes = [cluster.start_node("search", "--search-group=0") for _ in range(2)]
    rows = generate_rows(4 * CHUNK_ROW_COUNT)
    table = create_chunked_table(cluster, rows)
    cluster.wait_until_indexed()
    snapshot = table.pin()
    search_ids(snapshot)
    # In one write, no new segment can take a shard that an old one has left.
    table.upsert(rows)
    table.compact()
    cluster.wait_until_indexed()
    assert search_ids(snapshot) == search_ids(table)
    return table, snapshot, max(nodes, key=count_replaced_segments)


def test_leased_version_gets_a_substitute_search_node(role_cluster):
    table, snapshot, owner = pin_replaced_version(role_cluster)
    owner.kill_process()
    expected_ids = search_ids(table)
    assert role_cluster.call_with_timeout(lambda: search_ids(snapshot), 45) == expected_ids


def test_drain_finishes_while_a_leased_version_is_searched(role_cluster):
    _, snapshot, owner = pin_replaced_version(role_cluster)
    client = role_cluster.connect_client()
    client.drain_node(owner.get_id(client))
    drain = role_cluster.executor.submit(
        role_cluster.run_wait_replicated, role_cluster.nodes[0], 60
    )
    while not drain.done():
        search_ids(snapshot)
        time.sleep(0.5)
    assert drain.result(), client.get_status()["search"]["blockers"]


@pytest.mark.parametrize("is_tagged", [False, True])
def test_drain_keeps_the_memory_that_a_held_version_needs(role_cluster, is_tagged):
    options = ["--search-group=0", "--search-memory=40MiB"]
    _, *drained_nodes = [role_cluster.start_node("search", *options) for _ in range(4)]
    table = create_chunked_table(role_cluster, generate_rows(4 * CHUNK_ROW_COUNT))
    snapshot, client = table.pin(), role_cluster.connect_client()
    expected_ids = search_ids(snapshot)
    if is_tagged:
        table.create_tag("model")
        snapshot.release()
    table.delete(where="id >= 1000")
    table.compact(purge=True)
    for node in drained_nodes:
        client.drain_node(node.get_id(client))
    assert not role_cluster.run_wait_replicated(role_cluster.nodes[0], 10)
    assert "leased and tagged versions" in str(client.get_status()["search"]["blockers"])
    if is_tagged:
        snapshot = table.pin(tag="model")
        table.delete_tag("model")
    assert search_ids(snapshot) == expected_ids
    snapshot.release()
    assert role_cluster.run_wait_replicated(role_cluster.nodes[0], 90)
