"""Requests and maintenance continue while one node has lost the store or the workers."""

import threading
import time
from contextlib import ExitStack
from functools import partial

import numpy as np
import pytest

from support.cluster import pause_processes, wait_until
from support.data import PHOTOS, create_table, generate_photos, generate_vectors
from support.duties import (
    MEMBER_TTL_OPTION,
    create_ranked_table,
    set_store_partition,
    start_linked_node,
)
from support.link_proxy import LinkProxy
from support.role_cluster import RoleCluster, is_ready
from support.s3 import S3

# A node retries a request to the store for 40 s.
TIMEOUT_SECONDS = 8
# The log entry of a takedown of 1,000 such IDs exceeds 64 KiB, and so is a file.
LONG_IDS = [f"{index:0100}" for index in range(1050)]


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path) as server:
        server.call("PUT", "/store")
        yield server


@pytest.fixture
def s3_cluster(tmp_path, s3):
    with RoleCluster(tmp_path, MEMBER_TTL_OPTION, store="s3://store/cluster") as cluster:
        yield cluster


def wait_for_store_problem(client):
    wait_until(lambda: "store_unavailable" in str(client.get_status()["problems"]))


def create_coordinated_table(cluster, s3):
    """Return the storage controller, and another coordinator, which maintains table `photos`."""
    for roles in ("coordinator", "coordinator", "search,fetch"):
        start_linked_node(cluster, s3, roles)
    client = cluster.connect_client()
    controller, other = sorted(cluster.coordinators, key=lambda node: node.get_id(client))
    rows = {"id": LONG_IDS, "embedding": generate_vectors(len(LONG_IDS))}
    create_ranked_table(client, "photos", rows, [other, controller])
    return controller, other


def commit_log_file_during_partition(client, node):
    """Cut `node` off from the store, and commit a version whose log entry is a file."""
    # The pause only keeps this write from waiting for the node.
    with pause_processes([node.process.pid]):
        set_store_partition(node, True)
        assert client.open_table("photos").take_down(LONG_IDS[:1000]).row_count == 1000
    wait_for_store_problem(client)


def test_takedown_avoids_a_table_coordinator_without_the_store(s3_cluster, s3):
    healthy_node, faulty_node = create_coordinated_table(s3_cluster, s3)
    client = s3_cluster.connect_client(healthy_node, retry_timeout=2)
    commit_log_file_during_partition(client, faulty_node)
    table = client.open_table("photos")
    # A single write can avoid the node by chance, if its probe is slow.
    for row_id in LONG_IDS[1000:]:
        take_down_row = partial(table.take_down, [row_id])
        assert s3_cluster.call_with_timeout(take_down_row, TIMEOUT_SECONDS).row_count == 1


def test_reads_avoid_a_coordinator_without_the_store(s3_cluster, s3):
    healthy_node, faulty_node = create_coordinated_table(s3_cluster, s3)
    commit_log_file_during_partition(s3_cluster.connect_client(healthy_node), faulty_node)

    def read_with_new_client():
        table = s3_cluster.connect_client(retry_timeout=2).open_table("photos")
        return table.get(LONG_IDS[-1:]).to_arrow()

    # Each client chooses its coordinator at random.
    for _ in range(40):
        assert len(s3_cluster.call_with_timeout(read_with_new_client, TIMEOUT_SECONDS)) == 1


def test_erasure_finishes_while_the_table_coordinator_lacks_the_store(s3_cluster, s3):
    healthy_node, faulty_node = create_coordinated_table(s3_cluster, s3)
    client = s3_cluster.connect_client(healthy_node)
    table = client.open_table("photos")
    set_store_partition(faulty_node, True)
    erasure_id = table.erase(LONG_IDS[:1])["erasure_id"]
    wait_for_store_problem(client)
    table.wait_for_erasure(erasure_id, timeout_seconds=TIMEOUT_SECONDS)


def test_search_node_without_the_store_gets_a_substitute(s3_cluster, s3):
    start_linked_node(s3_cluster, s3, "coordinator,fetch")
    nodes = [start_linked_node(s3_cluster, s3, "search", "--search-group=0") for _ in range(2)]
    client = s3_cluster.connect_client(retry_timeout=2)
    table = create_table(client, "photos", PHOTOS)
    s3_cluster.wait_until_indexed()
    [owner] = [
        node
        for node in nodes
        if node.find_status(client)["status"]["search"]["owned_segment_count"]
    ]
    set_store_partition(owner, True)
    wait_for_store_problem(client)
    for index in range(1, 41):
        rows = generate_photos(100, first_id=100 * index)
        s3_cluster.call_with_timeout(partial(table.upsert, rows), TIMEOUT_SECONDS)
        count_rows = partial(table.count_rows, "agency_id >= 0")
        assert s3_cluster.call_with_timeout(count_rows, TIMEOUT_SECONDS) == 100 * (index + 1)


def test_search_node_without_the_store_answers_while_its_substitute_loads(s3_cluster, s3):
    coordinator = start_linked_node(s3_cluster, s3, "coordinator,fetch")
    nodes = [start_linked_node(s3_cluster, s3, "search", "--search-group=0") for _ in range(2)]
    client = s3_cluster.connect_client(retry_timeout=2)
    table = create_table(client, "photos", PHOTOS)
    s3_cluster.wait_until_indexed()
    substitute, owner = sorted(
        nodes,
        key=lambda node: node.find_status(client)["status"]["search"]["owned_segment_count"],
    )

    def search_rows():
        return table.search(generate_vectors(1), k=10, columns=["id"]).to_arrow().num_rows

    assert search_rows() == 10
    has_started_load, may_load = threading.Event(), threading.Event()

    def delay_load(method, path):
        if method == "GET" and "/files/" in path:
            has_started_load.set()
            may_load.wait()

    try:
        for node in (coordinator, substitute):
            node.store_link.should_throttle = delay_load
        set_store_partition(owner, True)
        wait_until(lambda: not is_ready(f"{owner.http_url}/readyz"), 180)
        wait_until(has_started_load.is_set)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            assert s3_cluster.call_with_timeout(search_rows, 30) == 10
    finally:
        may_load.set()


def test_substitute_for_a_search_node_without_the_store_keeps_within_its_memory(s3_cluster, s3):
    start_linked_node(s3_cluster, s3, "coordinator,fetch")
    options = ["--search-group=0", "--search-memory=16MiB"]
    owner, substitute = [start_linked_node(s3_cluster, s3, "search", *options) for _ in range(2)]
    client, vectors = s3_cluster.connect_client(), np.ones((3000, 128), np.float32)
    # Each table has one shard. Together they need about 1.4 times the memory of a node.
    rows = {"id": np.arange(len(vectors)), "embedding": vectors}
    tables = [client.create_table(f"t{i}", rows, vector_column="embedding") for i in range(24)]
    s3_cluster.wait_until_indexed()
    set_store_partition(owner, True)
    wait_until(lambda: not is_ready(f"{owner.http_url}/readyz"), 180)
    # Only the substitute can load the new rows, so these searches need it for every shard.
    for table in tables:
        table.upsert({"id": [len(vectors)], "embedding": -vectors[:1]})
        # A search that waits for the owner's load takes 40 s.
        result = s3_cluster.call_with_timeout(lambda t=table: t.search(-vectors[0]).to_arrow(), 35)
        assert result["id"][0].as_py() == len(vectors)
    status = substitute.find_status(client)["status"]["search"]
    assert status["required_bytes"] <= status["budget_bytes"]


def test_drain_finishes_while_the_storage_controller_reaches_no_worker(tmp_path):
    with (
        ExitStack() as proxy_stack,
        RoleCluster(tmp_path, MEMBER_TTL_OPTION, "--replicas=2") as cluster,
    ):
        for roles in ("coordinator", "coordinator", "search"):
            cluster.start_node(roles)
        workers, proxies = [], []
        for _ in range(3):
            worker = cluster.create_node("fetch", "--advertise=127.0.0.2")
            proxy = LinkProxy(worker.port, ("127.0.0.2", worker.port))
            proxies.append(proxy_stack.enter_context(proxy))
            worker.start_process()
            workers.append(worker)
        client = cluster.connect_client()
        controller, other = sorted(cluster.coordinators, key=lambda node: node.get_id(client))
        client = cluster.connect_client(other)
        table = create_table(client, "photos", PHOTOS)
        for index in range(1, 6):
            table.upsert(generate_photos(100, first_id=100 * index))
        assert cluster.run_wait_replicated(other, 60)
        for proxy in proxies:
            proxy.blocked_process_id = controller.process.pid
        assert table.scan(columns=["image"]).to_arrow().num_rows == 600
        client.drain_node(workers[0].get_id(client))
        assert cluster.run_wait_replicated(other, 15), client.get_status()["problems"]
