"""Search nodes that are replaced, drained, lost with their zone, or cut off from the controller.

The tests follow the procedures of docs/operations/search-nodes.md.
"""

import json
import os
import random
import select
import socket
import subprocess
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
import psutil
import pytest

from support.cluster import BINARY_PATH, Cluster, wait_until

# Small tables have one shard each. Together these need about 21 MB of a search group's memory.
TABLE_COUNT = 24
ROW_COUNT = 3000
VECTORS = np.random.default_rng(1).integers(-60, 61, (3 * ROW_COUNT, 128)).astype(np.float32)

PORT_RESERVATIONS = []


def reserve_port():
    """Reserve a port below the ephemeral ones by a UDP socket, as `cluster up --port 0` does."""
    while True:
        address = ("127.0.0.1", random.randrange(10_000, 32_000))
        PORT_RESERVATIONS.append(socket.socket(type=socket.SOCK_DGRAM))
        with suppress(OSError), socket.create_server(address):
            PORT_RESERVATIONS[-1].bind(address)
            return address[1]


class Node:
    """A further node of a cluster, with an empty directory and a new address."""

    def __init__(self, cluster, name, *options):
        self.port, self.http_port = reserve_port(), reserve_port()
        self.directory = cluster.data_directory / name
        own_options = ["--data-dir", "--listen", "--http-listen"]
        own_options += [option.partition("=")[0] for option in options]
        command = [
            item for item in cluster.nodes[0]["command"] if item.split("=")[0] not in own_options
        ]
        command += [f"--data-dir={self.directory}", f"--listen=127.0.0.1:{self.port}"]
        command += [f"--http-listen=127.0.0.1:{self.http_port}", *options]
        with self.directory.with_suffix(".log").open("w") as log:
            self.process = subprocess.Popen(command, env={}, stderr=log)
        cluster.restarted_nodes.append(self.process)

    def is_ready(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), opener.open(f"http://127.0.0.1:{self.http_port}/readyz"):
            return True
        return False

    def read_id(self):
        return json.loads((self.directory / "identity.json").read_text())["node_id"]

    def terminate(self):
        self.process.terminate()
        self.process.wait()


class Archive:
    """One node with the other roles, and tables on separate search nodes."""

    def __init__(self, cluster):
        self.cluster, self.client, self.node_count = cluster, cluster.connect_client(), 0
        cluster.kill_node(0)
        cluster.nodes[0]["command"].append("--roles=coordinator,fetch")
        cluster.start_node(0)

    def start_search_node(self, *options):
        self.node_count += 1
        return Node(self.cluster, f"search-{self.node_count}", "--roles=search", *options)

    def load_tables(self, nodes):
        wait_until(lambda: all(node.is_ready() for node in nodes))
        self.wait_until_replicated()
        rows = {"id": np.arange(ROW_COUNT), "embedding": VECTORS[:ROW_COUNT]}
        self.tables = [
            self.client.create_table(f"t{index}", rows, vector_column="embedding", metric="dot")
            for index in range(TABLE_COUNT)
        ]
        wait_until(self.is_settled)

    def run_command(self, *arguments):
        environment = os.environ | self.cluster.get_environment()
        subprocess.run([BINARY_PATH, *arguments], env=environment, check=True, timeout=120)

    def wait_until_replicated(self):
        self.run_command("status", "--wait-replicated")

    def list_search_statuses(self):
        statuses = {node["id"]: node["status"] for node in self.client.get_status()["nodes"]}
        return {key: item["search"] for key, item in statuses.items() if item and item["search"]}

    def is_settled(self):
        """Return whether each table has two loaded replicas, and none is moving."""
        statuses = self.list_search_statuses().values()
        return sum(item["owned_segment_count"] for item in statuses) == 2 * TABLE_COUNT and all(
            item["loaded_segment_count"] >= item["owned_segment_count"] for item in statuses
        )

    def assert_segments_fit(self):
        for status in self.list_search_statuses().values():
            assert status["required_bytes"] <= status["budget_bytes"], str(status)

    def verify_searches(self):
        for table, query in zip(self.tables, VECTORS[-TABLE_COUNT:], strict=True):
            expected = np.argsort(-VECTORS[:ROW_COUNT] @ query, kind="stable")[:10]
            rows = table.search(query, k=10, where=f"id < {ROW_COUNT}").to_arrow()
            assert rows["id"].to_pylist() == expected.tolist()

    @contextmanager
    def run_searches(self):
        """Fail if any search fails, or if a node is ever given more than its memory holds."""
        stop_event = threading.Event()

        def repeat_searches():
            while not stop_event.wait(0.1):
                self.verify_searches()
                self.assert_segments_fit()

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(repeat_searches)
            try:
                yield
            finally:
                stop_event.set()
            future.result()
        self.verify_searches()


@pytest.fixture
def archive(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        yield Archive(cluster)


def test_node_that_replaces_another_is_ready_only_with_its_shards(archive):
    nodes = [archive.start_search_node("--search-memory=24MB") for _ in range(4)]
    archive.load_tables(nodes)
    with archive.run_searches():
        for node in nodes:
            node.terminate()
            successor = archive.start_search_node("--search-memory=24MB")
            wait_until(successor.is_ready)
            status = archive.list_search_statuses()[successor.read_id()]
            assert status["loaded_segment_count"] > 0
            archive.wait_until_replicated()


def test_new_segment_goes_to_the_node_that_has_memory_for_it(archive):
    """The smaller node holds 1.9 segments, and the larger one 3.5."""
    options = [[f"--search-memory={size}MiB", "--search-group=0"] for size in (60, 110)]
    nodes = [archive.start_search_node(*node_options) for node_options in options]
    wait_until(lambda: all(node.is_ready() for node in nodes))
    archive.wait_until_replicated()
    vectors = np.random.default_rng(0).random((100_000, 128), np.float32)
    rows = [{"id": np.arange(100_000) + index * 100_000, "vector": vectors} for index in range(4)]
    table = archive.client.create_table("photos", rows[0], vector_column="vector")
    for batch in rows[1:]:
        table.upsert(batch)
    assert table.count_rows() == 400_000


def test_nodes_that_all_return_at_new_addresses_share_the_shards(archive):
    nodes = [archive.start_search_node("--search-memory=16MB") for _ in range(6)]
    archive.load_tables(nodes)
    for node in nodes:
        node.process.kill()
    for _ in nodes:
        wait_until(archive.start_search_node("--search-memory=16MB").is_ready)
        archive.assert_segments_fit()
    archive.wait_until_replicated()
    wait_until(archive.is_settled)
    archive.verify_searches()


def test_drained_node_hands_over_its_shards_once_others_have_the_memory(archive):
    nodes = [archive.start_search_node("--search-memory=22MB") for _ in range(4)]
    archive.load_tables(nodes)
    node_id = nodes[0].read_id()

    def count_owned_segments():
        return archive.list_search_statuses()[node_id]["owned_segment_count"]

    with archive.run_searches():
        archive.run_command("drain", node_id)
        [blocker] = archive.client.get_status()["search"]["blockers"]
        assert f"{node_id} is drained, and keeps its shards until" in blocker
        archive.start_search_node("--search-memory=22MB")
        archive.wait_until_replicated()
        wait_until(lambda: count_owned_segments() == 0)
        assert nodes[0].is_ready()
        wait_until(archive.is_settled)

        archive.client.cancel_drain(node_id)
        wait_until(count_owned_segments)


def test_lost_zone_overloads_no_node_and_refuses_no_upsert(archive):
    # The six nodes are about 60% full, so four would be over 90% full.
    options = [["--search-memory=12300KB", f"--zone={zone}"] for zone in "abcabc"]
    nodes = [archive.start_search_node(*node_options) for node_options in options]
    archive.load_tables(nodes)

    def count_surviving_replicas():
        statuses, survivors = archive.list_search_statuses(), nodes[0::3] + nodes[2::3]
        return sum(statuses[node.read_id()]["owned_segment_count"] for node in survivors)

    with archive.run_searches():
        replica_count = count_surviving_replicas()
        for node in nodes[1::3]:
            node.process.kill()
        wait_until(lambda: len(archive.client.get_status()["down_nodes"]) == 2)
        # Each shard still has a replica, so there is no substitute. One move may have begun.
        assert count_surviving_replicas() <= replica_count + 1
        # That ends the wait for the nodes' return.
        for node in nodes[1::3]:
            archive.run_command("declare-destroyed", node.read_id())
        ids = np.arange(ROW_COUNT, ROW_COUNT + 4000)
        archive.tables[0].upsert({"id": ids, "embedding": VECTORS[ids]})
        # The second replica may still be loading the new rows.
        wait_until(lambda: len(archive.client.get_status()["search"]["blockers"]) == 2)

        for node_options in options[1::3]:
            archive.start_search_node(*node_options)
        archive.wait_until_replicated()


class Proxy:
    """Forwards a node's advertised address."""

    def __init__(self, port):
        self.port, self.listener = port, socket.create_server(("127.0.0.2", port))
        self.blocked_process, self.connections = None, []
        self.drops_bytes, self.silent_sources = False, set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def block_process(self, process_id, drops_bytes=False):
        """Close the present and future connections of that process, or drop their bytes."""
        self.drops_bytes, self.blocked_process = drops_bytes, psutil.Process(process_id)
        self.block_connections(list(self.connections))

    def block_connections(self, connections):
        addresses = [tuple(item.laddr) for item in self.blocked_process.net_connections("tcp4")]
        for source, address in connections:
            if address in addresses and self.drops_bytes:
                self.silent_sources.add(source)
            elif address in addresses:
                with suppress(OSError):
                    source.shutdown(socket.SHUT_RDWR)

    def accept_connections(self):
        with suppress(OSError, psutil.NoSuchProcess):
            while connection := self.listener.accept():
                self.connections.append(connection)
                if self.blocked_process:
                    self.block_connections([connection])
                threading.Thread(
                    target=self.forward_bytes, args=connection[:1], daemon=True
                ).start()

    def forward_bytes(self, source):
        with suppress(OSError), source, socket.create_connection(("127.0.0.1", self.port)) as node:
            while readable := select.select([source, node], [], [])[0]:
                if not (data := readable[0].recv(1 << 20)):
                    return
                if source not in self.silent_sources:
                    (node if readable[0] is source else source).sendall(data)


def test_controller_that_is_cut_off_from_search_nodes_resigns(archive):
    cluster = archive.cluster
    nodes = [archive.start_search_node("--advertise=127.0.0.2") for _ in range(4)]
    with ExitStack() as stack:
        proxies = [Proxy(node.port) for node in nodes]
        for proxy in proxies:
            stack.enter_context(proxy.listener)
        archive.load_tables(nodes)
        # The first coordinator has won the election.
        coordinator = Node(cluster, "coordinator", "--roles=coordinator")
        wait_until(coordinator.is_ready)
        cluster.urls = [f"grpc://127.0.0.1:{coordinator.port}"]
        archive.client = cluster.connect_client()
        archive.tables = [archive.client.open_table(table.name) for table in archive.tables]
        with archive.run_searches():
            for proxy in proxies[1:]:
                proxy.block_process(cluster.nodes[0]["pid"])
            wait_until(lambda: archive.client.get_status()["search"]["blockers"])
            archive.wait_until_replicated()
            wait_until(archive.is_settled)
            statuses = archive.list_search_statuses().values()
            assert all(item["owned_segment_count"] for item in statuses)


@pytest.mark.parametrize("blocked_index", [0, 1])
def test_requests_avoid_a_coordinator_that_is_cut_off_from_search_nodes(archive, blocked_index):
    cluster = archive.cluster
    nodes = [archive.start_search_node("--advertise=127.0.0.2") for _ in range(2)]
    with ExitStack() as stack:
        proxies = [Proxy(node.port) for node in nodes]
        for proxy in proxies:
            stack.enter_context(proxy.listener)
        archive.load_tables(nodes)
        # It has the same roles as the first node, so each of them coordinates some of the tables.
        other = Node(cluster, "other", "--roles=coordinator,fetch")
        wait_until(other.is_ready)
        writer_tables = archive.tables
        cluster.urls = [*cluster.urls, f"grpc://127.0.0.1:{other.port}"]
        client = cluster.connect_client()
        archive.tables = [client.open_table(table.name) for table in writer_tables]
        process_id = [cluster.nodes[0]["pid"], other.process.pid][blocked_index]
        for proxy in proxies:
            proxy.block_process(process_id, drops_bytes=True)
        # A request that waits for the cut-off coordinator takes 30 s.
        with ThreadPoolExecutor(TABLE_COUNT + 1) as executor:
            futures = [executor.submit(table.take_down, [0], reason="") for table in writer_tables]
            for future in futures:
                assert future.result(timeout=20).row_count == 1
            for table in archive.tables:
                result = executor.submit(table.search, VECTORS[0], k=5).result(timeout=20)
                assert 0 not in result.to_arrow()["id"].to_pylist()
