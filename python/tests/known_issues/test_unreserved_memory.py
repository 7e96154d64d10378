"""Requests and caches whose memory neither --request-memory nor --search-memory counts."""

from contextlib import contextmanager, suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.data import create_rows, create_table
from support.role_cluster import RoleCluster

MIB = 1 << 20


class MemoryLimitError(Exception):
    pass


@pytest.fixture
def role_cluster(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        yield cluster


def start_search_node(cluster, search_memory_bytes):
    """Return a node with only that role, and the documented bound of its resident size."""
    cluster.start_node("coordinator,fetch", "--request-memory=8GiB")
    node = cluster.start_node("search", f"--search-memory={search_memory_bytes}")
    return node, search_memory_bytes * 5 // 4 + 250 * MIB


@contextmanager
def limit_memory_growth(node, max_bytes):
    """Check the growth of the peak resident size at the end, and yield the check."""

    def check_growth():
        growth_bytes = node.read_peak_bytes() - initial_bytes
        if growth_bytes > max_bytes:
            raise MemoryLimitError(f"the peak grew by {growth_bytes} bytes, above {max_bytes}")

    initial_bytes = node.read_peak_bytes()
    yield check_growth
    check_growth()


def generate_rows(ids, dimension=2, **columns):
    vectors = np.random.default_rng(0).standard_normal((len(ids), dimension), dtype=np.float32)
    return create_rows(np.arange(len(ids)), vectors, **columns).set_column(0, "id", [ids])


def count_rows_unless_refused(open_result):
    with suppress(pinrank.OverloadedError):
        return sum(map(len, open_result()))


@pytest.mark.xfail(
    strict=True,
    raises=MemoryLimitError,
    reason="a search node parses any number of filters at once, without a reservation",
)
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


@pytest.mark.xfail(
    strict=True,
    raises=MemoryLimitError,
    reason="the scans and rescans of grouped searches have no budget on a search node",
)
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


@pytest.mark.xfail(
    strict=True,
    raises=MemoryLimitError,
    reason="postings are built without a reservation, even if they cannot be kept",
)
def test_word_search_stays_within_the_search_memory(role_cluster):
    row_count, word_count = 100_000, 40
    node, max_bytes = start_search_node(role_cluster, 32 * MIB)
    words = pa.array(np.arange(row_count * word_count)).cast(pa.string())
    offsets = np.arange(0, len(words) + 1, word_count, dtype=np.int32)
    captions = pc.binary_join(pa.ListArray.from_arrays(offsets, words), " ")
    rows = generate_rows(np.arange(row_count), caption=captions)
    table = create_table(role_cluster.connect_client(), "photos", rows)
    role_cluster.wait_until_indexed()
    with limit_memory_growth(node, max_bytes):
        assert table.count_rows("match(caption, '12345')") == 1
