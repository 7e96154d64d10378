"""Search nodes that are drained or declared destroyed."""

import pytest

from support.cluster import wait_until
from support.data import PHOTOS, QUERIES, create_table
from support.node_releases import terminate_node
from support.role_cluster import RoleCluster


@pytest.fixture
def role_cluster(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        cluster.start_node("coordinator,fetch")
        for _ in range(2):
            cluster.start_node("search")
        create_table(cluster.connect_client(), "photos", PHOTOS)
        cluster.wait_until_indexed()
        yield cluster


def stop_node(client, node):
    terminate_node(node)
    wait_until(lambda: not node.find_status(client))


def is_search_replicated(client):
    return client.get_status()["search"]["is_replicated"]


def drain_first_node(cluster):
    """Return a client, the search node that is not drained, and its ID."""
    client, (coordinator, first_node, last_node) = cluster.connect_client(), cluster.nodes
    client.drain_node(first_node.get_id(client))
    assert cluster.run_wait_replicated(coordinator, 60)
    return client, last_node, last_node.get_id(client)


def count_search_results(cluster):
    table = cluster.connect_client().open_table("photos")
    return len(cluster.call_with_timeout(lambda: table.search(QUERIES[0]).to_arrow(), 60))


def test_last_drained_node_keeps_its_shards_across_a_restart(role_cluster):
    client, node, node_id = drain_first_node(role_cluster)
    client.drain_node(node_id)
    stop_node(client, node)
    assert count_search_results(role_cluster) == 10
    assert not is_search_replicated(client)
    node.start_process()
    wait_until(lambda: node.find_status(client)["status"]["search"]["loaded_segment_count"])
    assert count_search_results(role_cluster) == 10


def test_drained_node_is_a_substitute_while_no_other_runs(role_cluster):
    client, node, node_id = drain_first_node(role_cluster)
    stop_node(client, node)
    client.declare_node_destroyed(node_id)
    assert count_search_results(role_cluster) == 10
    [blocker] = client.get_status()["search"]["blockers"]
    assert f"{node_id} is drained and down" in blocker
    role_cluster.start_node("search")
    assert role_cluster.run_wait_replicated(role_cluster.nodes[0], 60)


def test_declared_node_stays_drained_after_another_declaration(role_cluster):
    role_cluster.start_node("search")
    client, (coordinator, *nodes, _) = role_cluster.connect_client(), role_cluster.nodes
    node_ids = [node.get_id(client) for node in nodes]
    for node, node_id in zip(nodes, node_ids, strict=True):
        stop_node(client, node)
        client.declare_node_destroyed(node_id)
        assert role_cluster.run_wait_replicated(coordinator, 60)
    nodes[0].start_process()
    assert sorted(client.get_status()["search"]["drained_nodes"]) == sorted(node_ids)
    client.cancel_drain(node_ids[1])
    assert client.get_status()["search"]["drained_nodes"] == node_ids[:1]
