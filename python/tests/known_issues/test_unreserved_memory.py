"""Requests and caches whose memory neither --request-memory nor --search-memory counts."""

from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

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
