"""The peak memory of a small search node while it loads segments."""

import re
from pathlib import Path

import numpy as np
import pytest

import pinrank
from support.cluster import Cluster

BUDGET_MIB = 64


class MemoryLimitError(Exception):
    pass


@pytest.fixture
def small_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", f"--search-memory={BUDGET_MIB}MiB", node_count=2) as cluster:
        for index, roles in enumerate(["coordinator,fetch", "search"]):
            cluster.kill_node(index)
            cluster.nodes[index]["command"].append(f"--roles={roles}")
            cluster.start_node(index)
        yield cluster


def create_table(cluster, shape, **columns):
    vectors = np.random.default_rng(0).standard_normal(shape, dtype=np.float32)
    rows = {"id": np.arange(len(vectors)), "embedding": vectors, **columns}
    client = pinrank.connect(cluster.urls[0], cluster.token)
    return client.create_table("photos", rows, vector_column="embedding"), vectors[0]


def check_peak_memory(cluster, table, first_vector):
    assert table.search(first_vector, k=1, columns=["id"]).to_arrow()["id"].to_pylist() == [0]
    status = Path(f"/proc/{cluster.nodes[1]['pid']}/status").read_text()
    peak_mib = int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) >> 10
    if peak_mib > BUDGET_MIB * 1.25 + 250:
        raise MemoryLimitError(f"the search node peaked at {peak_mib} MiB")


def test_unusable_row_file_is_rebuilt_within_the_memory_limit(small_cluster, tmp_path):
    table, first_vector = create_table(small_cluster, (42_000, 768))
    check_peak_memory(small_cluster, table, first_vector)
    small_cluster.kill_node(1)
    [path] = tmp_path.rglob("*.rows")
    path.write_bytes(b"")
    small_cluster.start_node(1)
    check_peak_memory(small_cluster, table, first_vector)


def create_skewed_table(cluster, **columns):
    captions = [f"{index:04}" * 400_000 for index in range(100)] + [""] * 99_900
    return create_table(cluster, (100_000, 8), caption=captions, **columns)


def test_adjacent_large_rows_load_within_the_memory_limit(small_cluster):
    check_peak_memory(small_cluster, *create_skewed_table(small_cluster))


@pytest.mark.parametrize("where", ["rating = 0", "caption LIKE '%1'", "caption = ''"])
def test_adjacent_large_rows_are_filtered_within_the_memory_limit(small_cluster, where):
    table, first_vector = create_skewed_table(small_cluster, rating=np.arange(100_000) % 5)
    assert table.search(first_vector, k=1, where=where, columns=["id"]).to_arrow().num_rows == 1
    check_peak_memory(small_cluster, table, first_vector)


@pytest.mark.xfail(strict=True, raises=MemoryLimitError, reason="it is decoded in memory")
def test_segment_loads_within_the_memory_limit_on_a_full_disk(small_cluster, tmp_path):
    table, first_vector = create_skewed_table(small_cluster)
    table.delete(where="id >= 0")
    table.compact(purge=True)
    small_cluster.kill_node(1)
    small_cluster.start_node(1)
    table.upsert({"id": [0], "embedding": first_vector[None]})
    assert table.search(first_vector, k=1).to_arrow().num_rows == 1
    (tmp_path / "cluster/node-1/search").rename(tmp_path / "removed")
    table.restore_version(1)
    check_peak_memory(small_cluster, table, first_vector)
