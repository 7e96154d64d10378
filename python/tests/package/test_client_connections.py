"""A client's connections beside unread results and paused coordinators, and its descriptors."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import pinrank
from support.cluster import pause_processes
from support.data import PHOTOS, create_rows, create_table, generate_photos
from support.role_cluster import RoleCluster

# Prints the number of its sockets to the given ports, after a read by each of many clients.
READER_PROGRAM = """
import resource, sys, psutil, pinrank
url, token, descriptor_limit, *ports = sys.argv[1:]
original_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
# Clients read the limit as they connect. Afterwards, no lack of descriptors closes a connection.
resource.setrlimit(resource.RLIMIT_NOFILE, (int(descriptor_limit), original_limits[1]))
clients = [pinrank.connect(url, token) for _ in range(30)]
resource.setrlimit(resource.RLIMIT_NOFILE, original_limits)
for client in clients:
    client.open_table("photos").scan(columns=["image"]).to_arrow()
peers = [connection.raddr for connection in psutil.Process().net_connections("tcp")]
print(sum(str(peer.port) in ports for peer in peers if peer))
"""


@pytest.mark.parametrize("kind", ["feed", "scan"])
def test_unread_results_block_no_other_call(cluster, client, table_name, large_photos, kind):
    create_table(client, table_name, large_photos)
    url = cluster.urls[0] if kind == "feed" else cluster.urls[0].replace("grpc://", "flight://")
    table = pinrank.connect(url, cluster.token).open_table(table_name)

    def open_result():
        if kind == "feed":
            return table.changes(0, columns=["image"])
        return table.scan(columns=["image"])

    with ThreadPoolExecutor(1) as executor, ExitStack() as results:
        for _ in range(3):
            results.enter_context(open_result())
        # The windows fill in the background.
        for row_id in range(20):
            executor.submit(table.take_down, [len(large_photos) + row_id]).result(60)
            time.sleep(0.2)
        assert executor.submit(table.count_rows).result(60) == len(large_photos)


def test_feed_leaves_a_paused_coordinator(tmp_path):
    random = np.random.default_rng(0)
    captions = [random.bytes(2000).hex() for _ in range(20_000)]
    rows = create_rows(range(len(captions)), np.ones((len(captions), 1)), caption=captions)
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        first_node, _ = map(cluster.start_node, ["coordinator", "search,fetch"])
        create_table(cluster.connect_client(), "photos", rows)
        # It starts after the feed, so the first coordinator has the stream.
        second_node = cluster.create_node("coordinator")
        client = cluster.connect_client(buffer_bytes=8 << 20, retry_timeout=20)
        feed = client.open_table("photos").changes(0, columns=["caption"])
        first_batch = next(feed)
        second_node.start_process()
        # Without pings, it would wait for 30 s.
        with pause_processes([first_node.process.pid]):
            row_count = cluster.call_with_timeout(lambda: sum(map(len, feed)), 25)
        assert len(first_batch) + row_count == len(rows)


def test_idle_blob_connections_leave_half_of_the_descriptors(tmp_path):
    descriptor_limit = 200
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        coordinator = cluster.start_node("coordinator,search")
        ports = [cluster.start_node("fetch").port for _ in range(6)]
        table = create_table(cluster.connect_client(), "photos", PHOTOS[:0])
        for first_id in range(0, 150, 5):
            table.upsert(generate_photos(5, first_id, blob_bytes=64 << 10))
        arguments = map(str, [coordinator.url, cluster.token, descriptor_limit, *ports])
        count = int(subprocess.check_output([sys.executable, "-c", READER_PROGRAM, *arguments]))
        # Without a common limit they keep 360. The margin is for hedges and pings of late workers.
        assert count <= descriptor_limit // 2 + 60
