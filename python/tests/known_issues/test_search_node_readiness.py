"""Restarts of search nodes while their bucket is down."""

import pytest

import pinrank
from support.data import PHOTOS, QUERIES, create_table
from support.node_releases import terminate_node
from support.promises import BrokenPromiseError, convert_errors
from support.role_cluster import NoReplyError, RoleCluster
from support.s3 import S3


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


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="the value key is read only from the store"
)
def test_search_follows_an_update_after_a_rolling_restart_without_the_store(role_cluster, s3):
    coordinator, *search_nodes = start_nodes(
        role_cluster, s3, "coordinator,fetch", "search", "search"
    )
    table = create_table(role_cluster.connect_client(), "photos", PHOTOS.drop(["image"]))
    role_cluster.wait_until_indexed()
    assert role_cluster.run_wait_replicated(coordinator, 60)

    def search_captions():
        rows = table.search(QUERIES[0], k=100, columns=["caption"]).to_arrow()
        return rows["caption"].to_pylist()

    assert len(search_captions()) == 100
    s3.throttle_end_time = float("inf")
    for node in search_nodes:
        terminate_node(node)
        node.start_process()
    assert len(search_captions()) == 100
    table.update({"caption": "revoked"}, ids=[50])
    table = role_cluster.connect_client(retry_timeout=1).open_table("photos")
    with convert_errors(NoReplyError, pinrank.UnavailableError):
        assert "revoked" in role_cluster.call_with_timeout(search_captions, 5)
