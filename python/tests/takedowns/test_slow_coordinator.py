"""Takedowns leave a coordinator whose host takes its cores, unless it commits to their table."""

import itertools
import signal
import threading
import time
from collections import deque
from contextlib import contextmanager

import pytest

from support.cluster import wait_until
from support.data import generate_vectors
from support.duties import MEMBER_TTL_OPTION, create_ranked_table, read_catalog, start_linked_node
from support.link_proxy import LinkProxy
from support.role_cluster import RoleCluster, sum_metric
from support.s3 import S3

ROW_COUNT = 5000
TAKEDOWN_COUNT = 20
# A stop is shorter than the timeout of a write's probe.
STOP_SECONDS, RUN_SECONDS = 0.05, 0.025
TAKEDOWN_IDS = itertools.count()


def create_rows(ids):
    return {"id": list(ids), "embedding": generate_vectors(len(ids))}


def encode_id(text):
    """Return the elements of the MessagePack array in which a record stores an ID."""
    return b"".join(bytes([0xCC] * (byte >= 0x80) + [byte]) for byte in bytes.fromhex(text))


class DelayingProxy(LinkProxy):
    """Delays the requests that name `delayed_key`."""

    delayed_key, delayed_count = None, 0

    def delay_request(self, chunk):
        if self.delayed_key and self.delayed_key in chunk:
            self.delayed_count += 1
            time.sleep(RUN_SECONDS)


@pytest.fixture
def cluster(tmp_path):
    with S3(tmp_path) as s3:
        s3.call("PUT", "/store")
        with RoleCluster(tmp_path, MEMBER_TTL_OPTION, store="s3://store/cluster") as cluster:
            link = cluster.resources.enter_context(DelayingProxy(cluster.catalog_port))
            cluster.catalog_port = link.port
            start_linked_node(cluster, s3, "coordinator").catalog_link = link
            cluster.catalog_port = link.target[1]
            for roles in ("coordinator", "search,fetch"):
                start_linked_node(cluster, s3, roles)
            yield cluster


@contextmanager
def repeat_in_background(cluster, function, thread_count=1):
    is_finished = threading.Event()

    def repeat_function():
        while not is_finished.is_set():
            function()

    futures = [cluster.executor.submit(repeat_function) for _ in range(thread_count)]
    try:
        yield
    finally:
        is_finished.set()
        for future in futures:
            future.result()


def slow_down_node(cluster, node):
    def stop_briefly():
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(STOP_SECONDS)
        node.process.send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)

    return repeat_in_background(cluster, stop_briefly)


def delay_file_uploads(node, delay_seconds):
    def delay_request(method, path):
        time.sleep(delay_seconds * (method == "PUT" and "/files/" in path))

    node.store_link.should_throttle = delay_request


def count_takedowns_on(node, table):
    """Send takedowns, and return how many writes `node` has committed meanwhile."""
    first_count = sum_metric(node.http_url, "pinrank_commit_group_writes_sum")
    for row_id in itertools.islice(TAKEDOWN_IDS, TAKEDOWN_COUNT):
        table.take_down([row_id])
    return sum_metric(node.http_url, "pinrank_commit_group_writes_sum") - first_count


def wait_until_takedowns_avoid(node, table):
    """Wait until `node` has committed under half of the last takedowns that it has routed.

    On a busy machine, failed probes also move writes. So takedowns during a failover are ignored.
    """
    samples = deque(maxlen=TAKEDOWN_COUNT)

    def read_counts():
        names = ("pinrank_commit_failovers_total", "pinrank_commit_group_writes_sum")
        return [sum_metric(node.http_url, name) for name in names]

    def add_sample():
        first_failover_count, first_write_count = read_counts()
        table.take_down([next(TAKEDOWN_IDS)])
        failover_count, write_count = read_counts()
        if failover_count == first_failover_count:
            samples.append(write_count > first_write_count)
        return len(samples) == TAKEDOWN_COUNT and sum(samples) < TAKEDOWN_COUNT / 2

    wait_until(add_sample)


def test_takedowns_leave_a_slow_coordinator_that_compacts(cluster):
    slow_node, fast_node = cluster.coordinators
    client = cluster.connect_client(fast_node)
    table = create_ranked_table(client, "photos", create_rows(range(9)), cluster.coordinators)
    table.upsert(create_rows(range(ROW_COUNT, 2 * ROW_COUNT)))
    delay_file_uploads(slow_node, 4)
    deleted_ids = itertools.count(ROW_COUNT)

    def purge_row():
        table.delete(ids=[next(deleted_ids)])
        table.compact(purge=True)

    with repeat_in_background(cluster, purge_row), slow_down_node(cluster, slow_node):
        wait_until(lambda: count_takedowns_on(fast_node, table) >= TAKEDOWN_COUNT)


def test_slow_coordinator_keeps_only_the_takedowns_of_the_table_that_it_loads(cluster):
    slow_node, fast_node = cluster.coordinators
    client = cluster.connect_client(fast_node)
    loaded_table, idle_table = (
        create_ranked_table(client, name, create_rows(range(9)), cluster.coordinators)
        for name in ("loaded", "idle")
    )
    slow_node_id = slow_node.get_id(client)
    table_ids = {
        table.name: encode_id(table.describe()["table_id"]) for table in (loaded_table, idle_table)
    }
    loaded_ids = itertools.count(ROW_COUNT)
    # Otherwise commits take only about half of the time, which is the limit for a busy table.
    log_prefix = f"{loaded_table.describe()['table_id']}/history/log/"
    slow_node.catalog_link.delayed_key = log_prefix.encode()

    def upsert_row():
        loaded_table.upsert(create_rows([next(loaded_ids)]))

    def list_busy_tables():
        record = read_catalog(cluster, "cluster/members/")[slow_node_id]
        return [name for name, table_id in table_ids.items() if table_id in record]

    with repeat_in_background(cluster, upsert_row, 8), slow_down_node(cluster, slow_node):
        wait_until(lambda: count_takedowns_on(fast_node, idle_table) >= TAKEDOWN_COUNT)
        wait_until(lambda: list_busy_tables() == ["loaded"])
        wait_until_takedowns_avoid(fast_node, loaded_table)
    assert slow_node.catalog_link.delayed_count
