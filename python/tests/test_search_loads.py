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


@pytest.mark.xfail(strict=True, raises=MemoryLimitError, reason="chunks follow the mean row size")
def test_adjacent_large_rows_load_within_the_memory_limit(small_cluster):
    captions = [f"{index:04}" * 400_000 for index in range(100)] + [""] * 99_900
    check_peak_memory(small_cluster, *create_table(small_cluster, (100_000, 8), caption=captions))
