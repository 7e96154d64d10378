"""`/readyz` and `status --wait-replicated` while a search node has not loaded its segments."""

import shutil
import threading
from contextlib import contextmanager

import numpy as np
import pytest

from support.backups import damage_file
from support.cluster import BINARY_PATH, find_files, is_listening, wait_until
from support.data import create_rows, create_table
from support.duties import start_linked_node
from support.node_releases import start_release_node, terminate_node
from support.releases import REQUIRES_RELEASES
from support.role_cluster import RoleCluster, is_ready
from support.s3 import S3

VECTORS = np.random.default_rng(0).standard_normal((1000, 32), dtype=np.float32)


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path) as server:
        server.call("PUT", "/store")
        yield server


@pytest.fixture
def role_cluster(tmp_path, s3):
    with RoleCluster(tmp_path, store="s3://store/cluster") as cluster:
        yield cluster


def start_nodes(cluster, s3, *role_lists):
    return [cluster.start_node(roles, environment=s3.get_environment()) for roles in role_lists]


def start_without_readiness(node):
    node.process = node.cluster.start_process(node.command, node.environment)
    wait_until(lambda: is_listening(node.url))


@contextmanager
def hold_replies(s3, is_held):
    """Delay each of the bucket's replies for whose body `is_held` is true, until the block ends."""
    release = threading.Event()

    def wait_for_release(reply_body):
        if is_held(reply_body):
            release.wait()
        return 0

    s3.get_delay_seconds = wait_for_release
    try:
        yield
    finally:
        release.set()


def has_vectors(reply_body):
    return VECTORS[0].tobytes() in reply_body


def create_vector_table(cluster):
    table = create_table(cluster.connect_client(), "photos", create_rows(range(1000), VECTORS))
    table.search(VECTORS[0]).to_arrow()
    return table


def count_loaded_segments(node, client):
    return wait_until(lambda: (node.find_status(client) or {}).get("status"))["search"][
        "loaded_segment_count"
    ]


def test_node_is_not_ready_until_the_store_returns_its_segments(role_cluster, s3):
    coordinator, node = start_nodes(role_cluster, s3, "coordinator,fetch", "search")
    create_vector_table(role_cluster)
    client = role_cluster.connect_client()
    terminate_node(node)
    shutil.rmtree(role_cluster.directory / "node-1/search")
    s3.throttle_end_time = float("inf")
    start_without_readiness(node)
    wait_until(lambda: "cannot load segment" in str(client.get_status()["problems"]), 120)
    assert not role_cluster.run_wait_replicated(coordinator, 5)
    assert not is_ready(f"{node.http_url}/readyz")
    s3.throttle_end_time = 0
    wait_until(lambda: is_ready(f"{node.http_url}/readyz"), 120)
    assert count_loaded_segments(node, client) == 1


def test_wait_for_replicas_includes_a_commit_that_one_replica_has_not_loaded(role_cluster, s3):
    coordinator, _, node = [
        start_linked_node(role_cluster, s3, roles)
        for roles in ["coordinator,fetch", "search", "search"]
    ]
    with hold_replies(node.store_link, has_vectors):
        create_vector_table(role_cluster)
        client = role_cluster.connect_client()
        assert count_loaded_segments(node, client) == 0
        assert not role_cluster.run_wait_replicated(coordinator, 5)
    assert role_cluster.run_wait_replicated(coordinator, 60)
    assert count_loaded_segments(node, client) == 1


def test_wait_for_replicas_includes_the_load_after_a_cancelled_drain(role_cluster, s3):
    coordinator, node, _ = start_nodes(role_cluster, s3, "coordinator,fetch", "search", "search")
    client = role_cluster.connect_client()
    client.drain_node(node_id := node.get_id(client))
    assert role_cluster.run_wait_replicated(coordinator, 60)
    create_vector_table(role_cluster)
    node.restart_process()
    with hold_replies(s3, has_vectors):
        client.cancel_drain(node_id)
        assert not role_cluster.run_wait_replicated(coordinator, 5)
        wait_until(lambda: not is_ready(f"{node.http_url}/readyz"))
    assert role_cluster.run_wait_replicated(coordinator, 60)
    assert count_loaded_segments(node, client) == 1
    wait_until(lambda: is_ready(f"{node.http_url}/readyz"))


@REQUIRES_RELEASES
def test_wait_for_replicas_includes_the_load_of_an_upgraded_search_node(role_cluster, s3):
    coordinator, node = [
        start_release_node(role_cluster, "0.2.0", roles, s3.get_environment())
        for roles in ["coordinator,fetch", "search"]
    ]
    create_vector_table(role_cluster)
    terminate_node(node)
    node.command[0] = BINARY_PATH
    assert not role_cluster.run_wait_replicated(coordinator, 2)
    with hold_replies(s3, has_vectors):
        start_without_readiness(node)
        assert not role_cluster.run_wait_replicated(coordinator, 5)
    assert role_cluster.run_wait_replicated(coordinator, 60)
    assert count_loaded_segments(node, role_cluster.connect_client()) == 1


def test_wait_for_replicas_returns_beside_a_damaged_segment(tmp_path):
    store = tmp_path / "store"
    store.mkdir()
    with RoleCluster(tmp_path, store=str(store)) as cluster:
        coordinator, node = [cluster.start_node(roles) for roles in ["coordinator,fetch", "search"]]
        create_vector_table(cluster)
        terminate_node(node)
        shutil.rmtree(cluster.directory / "node-1/search")
        [path] = find_files([store], VECTORS[0].tobytes())
        path.chmod(0o644)
        damage_file(path)
        node.start_process()
        assert cluster.run_wait_replicated(coordinator, 45)
