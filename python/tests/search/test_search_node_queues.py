"""A search node queues by token, so one token's requests refuse and hold back no other's."""

import itertools
import threading
import time
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows, create_table
from support.role_cluster import RoleCluster

ROW_COUNT, DIMENSION = 200_000, 32


@pytest.fixture(scope="module")
def vectors():
    """Shoots of 40 similar rows."""
    generator = np.random.default_rng(0)
    centers = generator.standard_normal((ROW_COUNT // 40, DIMENSION), np.float32)
    noise = generator.standard_normal((ROW_COUNT, DIMENSION), np.float32)
    return centers.repeat(40, axis=0) + 0.2 * noise


@pytest.fixture
def role_cluster(tmp_path, vectors):
    """Its search node refuses at a backlog of 24 ms instead of 1.2 s, which a small table fills."""
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        cluster.start_node("coordinator,fetch")
        cluster.start_node("search", "--search-threads=1", "--search-queue-ms=2")
        ids = np.arange(ROW_COUNT)
        captions = pa.array(f"photo w{index * 7919 % 10_007} of the archive" for index in ids)
        rows = create_rows(ids, vectors, photographer=ids // 400, caption=captions)
        create_table(cluster.connect_client(), "photos", rows, "cosine")
        cluster.wait_until_indexed()
        yield cluster


def open_table_with_new_token(cluster):
    token = cluster.connect_client().create_token("read")["token"]
    return cluster.connect_client(token=token, retry_timeout=0.001).open_table("photos")


@contextmanager
def run_flood(cluster, thread_count, send_request):
    """Call `send_request(table, index)` on all threads, and yield the indexes that have ended."""
    table, indexes = open_table_with_new_token(cluster), itertools.count()
    ended_indexes, is_stopped = [], threading.Event()

    def send_requests():
        while not is_stopped.is_set():
            try:
                send_request(table, index := next(indexes))
            except pinrank.OverloadedError:
                time.sleep(0.01)
            ended_indexes.append(index)

    futures = [cluster.executor.submit(send_requests) for _ in range(thread_count)]
    try:
        yield ended_indexes
    finally:
        is_stopped.set()
    for future in futures:
        future.result()


def test_idle_node_answers_a_grouped_search(role_cluster, vectors):
    table = open_table_with_new_token(role_cluster)
    for index in range(10):
        queries = vectors[index :: ROW_COUNT // 16]
        assert len(table.search(queries, 500, group_by="photographer").to_arrow()) == 16 * 500


def test_flood_of_grouped_searches_gets_no_other_token_refused(role_cluster, vectors):
    def search_groups(table, index):
        query = vectors[index * 997 % ROW_COUNT]
        table.search(query, 500, group_by="photographer", columns=[]).to_arrow()

    table = open_table_with_new_token(role_cluster)
    with run_flood(role_cluster, 6, search_groups):
        for query in vectors[:300]:
            assert len(table.search(query, 10).to_arrow()) == 10
            time.sleep(0.02)


def test_flood_of_text_filters_gets_no_other_token_refused(role_cluster, vectors):
    def count_matches(table, index):
        table.count_rows(f"caption ILIKE '%w{index}%archive'")

    table = open_table_with_new_token(role_cluster)
    assert table.count_rows("match(caption, 'w0')") > 0
    with run_flood(role_cluster, 60, count_matches):
        for index in range(1, 300):
            where = f"match(caption, 'w{index}')"
            assert len(table.search(vectors[0], 10, where=where).to_arrow()) == 10


def test_small_count_overtakes_the_ordered_scans_of_another_token(role_cluster):
    def scan_in_order(table, _):
        table.scan(order_by="caption", limit=50_000, columns=[]).to_arrow()

    table = open_table_with_new_token(role_cluster)
    scan_counts = []
    with run_flood(role_cluster, 24, scan_in_order) as ended_indexes:
        for _ in range(20):
            initial_count = len(ended_indexes)
            assert len(table.count_rows(group_by="photographer")) == 500
            scan_counts.append(len(ended_indexes) - initial_count)
    # In one FIFO queue, each count waits for all 24. Scans that share their time end together,
    # which can coincide with one count.
    assert np.median(scan_counts) <= 12, scan_counts
