"""A small takedown waits for no worker, no store and no upload of another write."""

import pytest

from support.cluster import wait_until
from support.data import generate_vectors
from support.role_cluster import RoleCluster, sum_metric
from support.s3 import S3

# A node retries a request to the store for 40 s.
TIMEOUT_SECONDS = 30
LONG_IDS = [f"{index:0256}" for index in range(6000)]


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path) as server:
        server.call("PUT", "/store")
        yield server


@pytest.fixture
def role_cluster(tmp_path, s3):
    with RoleCluster(tmp_path, store="s3://store/cluster") as cluster:
        cluster.start_node("coordinator,search,fetch", environment=s3.get_environment())
        yield cluster


def create_table_with_ids(cluster, ids):
    rows = {"id": ids, "embedding": generate_vectors(len(ids))}
    return cluster.connect_client().create_table("photos", rows, vector_column="embedding")


@pytest.mark.parametrize(
    "ids", [LONG_IDS, [index * 7_919_000_003 for index in range(30_000)]], ids=["long", "integer"]
)
def test_concurrent_small_takedowns_need_no_store(role_cluster, s3, ids):
    table = create_table_with_ids(role_cluster, ids)
    s3.throttle_end_time = float("inf")

    def take_down_ids(start):
        return table.take_down(ids[start : start + 1024], reason="r" * 1024).row_count

    row_counts = role_cluster.executor.map(take_down_ids, range(0, len(ids), 1024))
    assert role_cluster.call_with_timeout(lambda: sum(row_counts), TIMEOUT_SECONDS) == len(ids)
    assert table.count_rows() == 0


def test_small_takedown_overtakes_the_upload_of_a_large_one(role_cluster, s3):
    table, [node] = create_table_with_ids(role_cluster, LONG_IDS), role_cluster.nodes
    # This indexes the history, so the next upload of a file is that of the takedown.
    assert len(list(table.history(LONG_IDS[:1]))) == 1
    role_cluster.wait_until_indexed()
    refused_paths = []

    def refuse_upload(method, path):
        if method == "PUT" and "/files/" in path:
            refused_paths.append(path)
            return True
        return False

    s3.should_throttle = refuse_upload
    large_takedown = role_cluster.executor.submit(table.take_down, LONG_IDS[1:])
    # Its log entry and its record.
    wait_until(lambda: len(set(refused_paths)) >= 2)

    def take_down_beside_upload():
        commit = role_cluster.call_with_timeout(
            lambda: table.take_down(LONG_IDS[:1]), TIMEOUT_SECONDS
        )
        # Background work may have sent those requests before the large takedown began.
        return sum_metric(node.http_url, "pinrank_commit_detached_groups_total") and commit

    commit = wait_until(take_down_beside_upload)
    s3.should_throttle = lambda *_: False
    large_commit = large_takedown.result()
    assert large_commit.row_count == len(LONG_IDS) - 1
    assert large_commit.version > commit.version
    assert table.list_takedowns()["id_count"] == len(LONG_IDS)
