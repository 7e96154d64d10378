"""A write during an outage of the store does not stop the table's searches."""

import threading

import pytest

import pinrank
from support.data import PHOTOS, QUERIES, create_table, generate_photos
from support.duties import start_linked_node
from support.node_releases import terminate_node
from support.role_cluster import RoleCluster
from support.s3 import S3

# A node retries a request to the store for 40 s.
TIMEOUT_SECONDS = 30


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path) as server:
        server.call("PUT", "/store")
        yield server


@pytest.fixture
def role_cluster(tmp_path, s3):
    with RoleCluster(tmp_path, store="s3://store/cluster") as cluster:
        yield cluster


def search_captions(cluster, table):
    def search_rows():
        return table.search(QUERIES[0], k=1000, columns=["caption"]).to_arrow()

    return cluster.call_with_timeout(search_rows, TIMEOUT_SECONDS)["caption"].to_pylist()


def test_upsert_is_refused_if_the_store_fails_before_its_load(role_cluster, s3):
    writer = start_linked_node(role_cluster, s3, "coordinator,fetch")
    search_node = start_linked_node(role_cluster, s3, "search")
    table = create_table(role_cluster.connect_client(retry_timeout=1e-9), "photos", PHOTOS)
    role_cluster.wait_until_indexed()
    has_outage = threading.Event()

    def start_outage_on_load(method, path):
        if method == "GET" and "/files/" in path:
            has_outage.set()
        return has_outage.is_set()

    writer.store_link.should_throttle = lambda *_: has_outage.is_set()
    search_node.store_link.should_throttle = start_outage_on_load
    with pytest.raises(pinrank.UnavailableError):
        table.upsert(generate_photos(100, first_id=1000))
    assert has_outage.is_set()
    table = role_cluster.connect_client().open_table("photos")
    assert len(search_captions(role_cluster, table)) == len(PHOTOS)


@pytest.mark.parametrize("restarted_role", ["search", "coordinator"])
def test_small_update_follows_a_rolling_restart_without_the_store(role_cluster, s3, restarted_role):
    coordinator, *search_nodes = [
        role_cluster.start_node(roles, environment=s3.get_environment())
        for roles in ["coordinator,fetch", "search", "search"]
    ]
    table = create_table(role_cluster.connect_client(), "photos", PHOTOS.drop(["image"]))
    role_cluster.wait_until_indexed()
    assert role_cluster.run_wait_replicated(coordinator, 60)
    if restarted_role == "coordinator":
        # A search node that has served this value has the key.
        table.update({"caption": "edited"}, ids=[49])
    assert len(search_captions(role_cluster, table)) == len(PHOTOS)
    s3.throttle_end_time = float("inf")
    for node in search_nodes if restarted_role == "search" else [coordinator]:
        terminate_node(node)
        node.start_process()
    role_cluster.call_with_timeout(
        lambda: table.update({"caption": "revoked"}, ids=[50]), TIMEOUT_SECONDS
    )
    assert "revoked" in search_captions(role_cluster, table)
