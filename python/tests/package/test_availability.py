"""Calls succeed during a rolling restart, and while other consumers are stalled."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from urllib.request import urlopen

import pytest
from pyarrow import flight

import pinrank
from support.cluster import Cluster, is_listening, wait_until
from support.data import PHOTOS, QUERIES, create_table
from support.flight import StockClient


def restart_each_node(cluster):
    for index, url in enumerate(cluster.urls):
        os.kill(cluster.nodes[index]["pid"], signal.SIGTERM)
        wait_until(lambda url=url: not is_listening(url))
        cluster.start_node(index)


def test_actions_without_a_request_id_succeed_during_a_rolling_restart(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)

    def replace_tag(tag):
        while not restart.done():
            table.create_tag(tag)
            table.delete_tag(tag)

    with ThreadPoolExecutor(3) as executor:
        restart = executor.submit(restart_each_node, private_cluster)
        list(executor.map(replace_tag, ["first", "second"]))
        restart.result()
    assert table.list_tags() == []


@pytest.fixture
def small_cluster(tmp_path):
    with Cluster(tmp_path, "--request-memory=512MiB", node_count=1) as cluster:
        yield cluster


def test_stalled_streams_leave_memory_for_small_searches(small_cluster, large_photos):
    create_table(small_cluster.connect_client(), "photos", large_photos)
    url, token = small_cluster.urls[0], small_cluster.token
    # Otherwise gRPC may enlarge its receive window until whole results fit, and no stream stalls.
    batch_client = StockClient(url, token, generic_options=[("grpc.http2.bdp_probe", 0)])
    editor_client = StockClient(url, token)
    streams = []

    def open_streams(**request):
        for _ in range(2000):
            streams.append(batch_client.open_stream(table="photos", columns=["*"], **request))

    for request in [{"vectors": QUERIES, "k": 1000}, {"vectors": QUERIES[:1], "k": 120}]:
        with pytest.raises(flight.FlightUnavailableError, match="OVERLOADED: "):
            open_streams(**request)
    assert len(editor_client.read_rows(table="photos", vectors=QUERIES[:1], k=120)) == 120
    for stream in streams:
        stream.cancel()


def test_searches_that_wait_for_the_catalog_do_not_count_toward_the_limit(tmp_path):
    # With a limit of 1, the coordinator never has spare capacity.
    with Cluster(tmp_path, "--max-concurrent-searches=1", node_count=1) as cluster:
        table = create_table(cluster.connect_client(), "photos", PHOTOS)

        def search():
            # A ranking is counted just before its permit is returned.
            while True:
                with suppress(pinrank.OverloadedError):
                    return table.search(QUERIES[0], columns=[]).to_arrow()

        def count_rankings():
            metrics = urlopen(cluster.nodes[0]["http"] + "/metrics").read().decode()
            return int(re.search(r'phase_seconds_count{phase="rank"} (\d+)', metrics)[1])

        expected = search()
        with ThreadPoolExecutor(3) as executor:
            with cluster.pause_catalog():
                searches = []
                for _ in range(3):
                    previous_count = count_rankings()
                    searches.append(executor.submit(search))
                    wait_until(lambda count=previous_count: count_rankings() > count, timeout=10)
            assert [search.result() for search in searches] == [expected] * 3
