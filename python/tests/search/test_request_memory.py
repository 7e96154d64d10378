"""Concurrent requests stay within the documented memory of a search node."""

import time
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.data import create_rows, create_table
from support.memory import MEASURED_ENVIRONMENT, MIB, generate_rows, limit_memory_growth
from support.role_cluster import RoleCluster, sum_metric


@pytest.fixture
def role_cluster(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        yield cluster


def start_search_node(cluster, search_memory_bytes):
    """Return a node with only that role, and the documented bound of its resident size."""
    cluster.start_node("coordinator,fetch", "--request-memory=8GiB")
    options = f"--search-memory={search_memory_bytes}", "--search-threads=2"
    environment = MEASURED_ENVIRONMENT | {"RAYON_NUM_THREADS": "2"}
    node = cluster.start_node("search", *options, environment=environment)
    return node, search_memory_bytes * 5 // 4 + 250 * MIB


def count_rows_unless_refused(open_result):
    with suppress(pinrank.OverloadedError):
        return sum(map(len, open_result()))


def test_concurrent_large_filters_stay_within_the_search_memory(role_cluster):
    node, max_bytes = start_search_node(role_cluster, 16 * MIB)
    client = role_cluster.connect_client(retry_timeout=2)
    table = create_table(client, "photos", generate_rows(np.arange(1000)))
    values = ",".join(str(index % 10) for index in range(500_000))

    def search_rows(index):
        where = f"id IN ({100 + index},{values})"
        return count_rows_unless_refused(lambda: table.search([1, 2], 10, where=where, columns=[]))

    with limit_memory_growth(node, max_bytes) as check_growth:
        # The requests of one round may fail to overlap.
        for indexes in np.arange(100).reshape(20, 5):
            assert set(role_cluster.executor.map(search_rows, indexes)) <= {10, None}
            check_growth()


def test_concurrent_searches_with_a_large_k_stay_within_the_search_memory(role_cluster):
    row_count = 300_000
    node, max_bytes = start_search_node(role_cluster, 64 * MIB)
    client = role_cluster.connect_client(retry_timeout=2)
    table = create_table(client, "photos", generate_rows(np.arange(row_count)))
    role_cluster.wait_until_indexed()

    def search_rows(index):
        return count_rows_unless_refused(lambda: table.search([1, index], row_count, columns=[]))

    with limit_memory_growth(node, max_bytes):
        assert set(role_cluster.executor.map(search_rows, range(60))) <= {row_count, None}


def test_concurrent_grouped_batches_stay_within_the_search_memory(role_cluster):
    row_count, generator = 200_000, np.random.default_rng(0)
    shoots = np.arange(row_count) // 40
    centers = generator.standard_normal((row_count // 40, 4))
    vectors = centers[shoots] + 0.01 * generator.standard_normal((row_count, 4))
    node, max_bytes = start_search_node(role_cluster, 64 * MIB)
    client = role_cluster.connect_client(retry_timeout=2)
    table = create_table(
        client, "photos", create_rows(np.arange(row_count), vectors, shoot=shoots), "cosine"
    )
    role_cluster.wait_until_indexed()

    def search_groups(queries):
        options = {"group_by": "shoot", "columns": [], "timeout_ms": 120_000}
        return count_rows_unless_refused(lambda: table.search(queries, 1000, **options))

    with limit_memory_growth(node, max_bytes) as check_growth:
        # The requests of one round may fail to overlap.
        for batches in vectors[generator.integers(0, row_count, (10, 14, 17))]:
            assert set(role_cluster.executor.map(search_groups, batches)) <= {17_000, None}
            check_growth()


@pytest.mark.parametrize("search_memory_mib", [32, 512])
def test_word_search_stays_within_the_search_memory_and_builds_postings_once(
    role_cluster, search_memory_mib
):
    """The postings take about 100 MB, in several blocks."""
    row_count, word_count = 100_000, 40
    node, _ = start_search_node(role_cluster, search_memory_mib * MIB)
    words = pa.array(np.arange(row_count * word_count)).cast(pa.string())
    offsets = np.arange(0, len(words) + 1, word_count, dtype=np.int32)
    captions = pc.binary_join(pa.ListArray.from_arrays(offsets, words), " ")
    rows = generate_rows(np.arange(row_count), caption=captions)
    table = create_table(role_cluster.connect_client(), "photos", rows)
    role_cluster.wait_until_indexed()
    build_counts = set()
    with limit_memory_growth(node, 290 * MIB):
        for word in [12345, 2_000_001, row_count * word_count - 1]:
            matches = table.scan(where=f"match(caption, '{word}')", columns=[]).to_arrow()
            assert matches["id"].to_pylist() == [word // word_count]
            build_counts.add(sum_metric(node.http_url, "pinrank_search_postings_builds_total"))
            # A node evicts what exceeds its budget every 2 s.
            time.sleep(2.5)
    assert len(build_counts) == 1
    assert build_counts != {0}
