"""Work leaves a worker without the store, and a node that loses only large packets."""

import os
import subprocess
import threading
from functools import partial

import pytest

from support.cluster import BINARY_PATH, wait_until
from support.data import PHOTOS, create_table, generate_photos
from support.duties import MEMBER_TTL_OPTION, create_linked_node, read_duties, set_store_partition
from support.link_proxy import ProcessFilter
from support.role_cluster import RoleCluster, sum_metric
from support.s3 import S3

MAX_PACKET_BYTES, UNLIMITED = 1400, 1 << 30


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path) as server:
        server.call("PUT", "/store")
        yield server


@pytest.fixture
def cluster(tmp_path, s3):
    with RoleCluster(tmp_path, MEMBER_TTL_OPTION, store="s3://store/cluster") as cluster:
        yield cluster


def start_node(cluster, s3, roles):
    """Start a node whose requests to the store never time out during a test."""
    node = create_linked_node(cluster, s3, roles)
    node.environment["AWS_TIMEOUT"] = "1h"
    node.start_process()
    return node


def call_during_hang(cluster, nodes, method, function):
    """The first of `nodes` to send a file's request with `method` gets no more replies."""
    senders, is_finished = [], threading.Event()
    cluster.resources.callback(is_finished.set)

    def delay_request(node, request_method, path):
        if request_method == method and "/files/" in path:
            senders.append(node)
        return senders[:1] == [node] and is_finished.wait()

    for node in nodes:
        node.store_link.should_throttle = partial(delay_request, node)
    cluster.call_with_timeout(function, 120)
    assert senders


def start_workers(cluster, s3):
    start_node(cluster, s3, "coordinator,search")
    workers = [start_node(cluster, s3, "fetch") for _ in range(3)]
    client = cluster.connect_client()
    wait_until(lambda: len(client.get_status()["nodes"]) == 4)
    return workers, create_table(client, "photos", PHOTOS)


def purge_row(table, row_id):
    table.wait_for_erasure(table.erase([row_id])["erasure_id"], timeout_seconds=120)


def test_rewrites_avoid_a_worker_without_the_store(cluster, s3):
    (worker, *_), table = start_workers(cluster, s3)
    set_store_partition(worker, True)
    for row_id in range(3):
        purge_row(table, row_id)
    metric = "pinrank_compaction_delegated_rewrites_total"
    assert sum_metric(cluster.coordinators[0].http_url, metric) >= 3
    requests = worker.store_link.requests
    assert not [path for method, path, _ in requests if method == "PUT" and "/files/" in path]


def test_running_rewrite_leaves_a_worker_that_loses_the_store(cluster, s3):
    workers, table = start_workers(cluster, s3)

    def purge_rows():
        table.delete(ids=range(90))
        table.compact(purge=True)

    call_during_hang(cluster, workers, "PUT", purge_rows)
    assert table.scan(columns=["image"]).to_arrow().num_rows == 10


def test_running_backup_leaves_a_worker_that_loses_the_store(cluster, s3, tmp_path):
    workers, _ = start_workers(cluster, s3)
    environment = os.environ | {
        "PINRANK_URL": cluster.coordinators[0].url,
        "PINRANK_TOKEN": cluster.token,
    }
    command = [BINARY_PATH, "backup", "create", "photos", tmp_path / "backups"]
    create_backup = partial(subprocess.run, command, env=environment, check=True, timeout=120)
    call_during_hang(cluster, workers, "GET", create_backup)


@pytest.mark.parametrize("blob_bytes", [100, 100_000])
def test_running_upload_leaves_a_node_that_loses_the_store(cluster, s3, blob_bytes):
    for roles in ("coordinator", "coordinator", "search", "fetch", "fetch"):
        start_node(cluster, s3, roles)
    table = create_table(cluster.connect_client(), "photos", PHOTOS)
    rows = generate_photos(100, first_id=100, blob_bytes=blob_bytes)
    call_during_hang(cluster, cluster.nodes, "PUT", partial(table.upsert, rows))
    assert table.count_rows() == 200


def test_work_avoids_a_worker_that_reaches_no_other_worker(tmp_path):
    with RoleCluster(tmp_path, MEMBER_TTL_OPTION, "--replicas=2") as cluster:
        coordinator, workers, proxies = cluster.start_node("coordinator,search"), [], []
        for _ in range(3):
            worker = cluster.create_node("fetch", "--advertise=127.0.0.2")
            proxy = ProcessFilter(worker.port, ("127.0.0.2", worker.port))
            proxies.append(cluster.resources.enter_context(proxy))
            worker.start_process()
            workers.append(worker)
        table = create_table(cluster.connect_client(), "photos", PHOTOS)
        for proxy in proxies[1:]:
            proxy.allowed_nodes = [coordinator, *workers[1:]]
        # The first rewrite on the worker shows it that the others do not answer.
        for row_id in range(3):
            purge_row(table, row_id)
        metric = "pinrank_compaction_delegated_rewrites_total"
        first_count = sum_metric(coordinator.http_url, metric)
        for row_id in range(3, 6):
            purge_row(table, row_id)
        assert sum_metric(coordinator.http_url, metric) >= first_count + 3


def wait_for_duty_move(cluster, block_node):
    """Call `block_node` with the storage controller and the other coordinator."""
    client = cluster.connect_client()
    controller, other = sorted(cluster.coordinators, key=lambda node: node.get_id(client))
    block_node(controller, other)
    wait_until(lambda: read_duties(other)["storage"] and not read_duties(controller)["storage"])


@pytest.mark.parametrize(
    "max_packet_bytes", [(MAX_PACKET_BYTES, UNLIMITED), (UNLIMITED, MAX_PACKET_BYTES)]
)
def test_duties_leave_a_node_that_loses_large_packets_of_the_store(cluster, s3, max_packet_bytes):
    proxies = {}
    for _ in range(2):
        proxy = cluster.resources.enter_context(ProcessFilter(s3.port))
        proxy.max_packet_bytes = max_packet_bytes
        environment = s3.get_environment() | {"AWS_ENDPOINT": f"http://127.0.0.1:{proxy.port}"}
        proxies[cluster.start_node("coordinator", environment=environment)] = proxy
    wait_for_duty_move(cluster, lambda node, _: setattr(proxies[node], "allowed_nodes", []))


def test_duties_leave_a_node_that_loses_large_packets_of_a_worker(cluster, s3):
    for _ in range(2):
        start_node(cluster, s3, "coordinator")
    worker = create_linked_node(cluster, s3, "fetch", "--advertise=127.0.0.2")
    proxy = cluster.resources.enter_context(ProcessFilter(worker.port, ("127.0.0.2", worker.port)))
    proxy.max_packet_bytes = (MAX_PACKET_BYTES, MAX_PACKET_BYTES)
    worker.start_process()
    wait_for_duty_move(cluster, lambda _, other: setattr(proxy, "allowed_nodes", [other]))
