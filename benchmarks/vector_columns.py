"""Times a change of the embedding model under load, on a temporary local cluster of two nodes.

`pinrank` must be on PATH. Run: python -m benchmarks.vector_columns ROW_COUNT
With --baseline it only searches the first column, which any release can.
"""

import argparse
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import numpy as np
import pyarrow as pa

import pinrank

from .cluster import LocalCluster, run_cluster
from .table_size import convert_to_ids, format_durations, measure_calls, run_open_loop

DIMENSION = 128
BLOB_BYTES = 256
BATCH_ROW_COUNT = 50_000
SEARCH_COUNT = 2000
random = np.random.default_rng(0)


def generate_vectors(count: int) -> pa.Array:
    components = random.standard_normal(count * DIMENSION, dtype=np.float32)
    return pa.FixedSizeListArray.from_arrays(components, DIMENSION)


def generate_blobs(count: int) -> pa.Array:
    buffers = [None, pa.py_buffer(random.bytes(count * BLOB_BYTES))]
    return pa.Array.from_buffers(pa.binary(BLOB_BYTES), count, buffers)


def generate_rows(start: int, count: int) -> pa.Table:
    ids = convert_to_ids(np.arange(start, start + count))
    rights = random.integers(10, size=count, dtype=np.int32)
    vectors, images = generate_vectors(count), generate_blobs(count)
    return pa.table({"id": ids, "old": vectors, "rights": rights, "image": images})


def search_column(table: pinrank.Table, column: str | None, where: str = "rights > 2") -> None:
    query = random.standard_normal(DIMENSION, dtype=np.float32)
    table.search(query, 50, where=where, vector_column=column).to_arrow()


def measure_searches(
    cluster: LocalCluster, subject: str, table: pinrank.Table, *columns: str | None
) -> None:
    """Search `columns` in turn, one request at a time."""
    table.compact()
    cluster.wait_until_optimized()
    calls: list[Callable[[], object]] = [partial(search_column, table, name) for name in columns]
    for call in calls * 300:
        call()
    cluster.wait_until_optimized()
    measure_calls(cluster, subject, calls * (SEARCH_COUNT // len(calls)))


@contextmanager
def run_load(calls: dict[str, Callable[[], object]]) -> Iterator[None]:
    """Repeat each of `calls` open loop. A failure of one ends the benchmark."""
    is_finished = threading.Event()
    with ThreadPoolExecutor() as executor:
        loads = {name: executor.submit(run_open_loop, calls[name], is_finished) for name in calls}
        try:
            yield
        finally:
            is_finished.set()
        for name, load in loads.items():
            print(f"  {name} meanwhile: {format_durations(load.result())}")


def fill_column(table: pinrank.Table, name: str, generate: Callable[[int], pa.Array]) -> None:
    ids = table.scan(columns=[]).to_arrow()["id"]
    for start in range(0, len(ids), BATCH_ROW_COUNT):
        batch_ids = ids[start : start + BATCH_ROW_COUNT]
        table.merge({"id": batch_ids, name: generate(len(batch_ids))})


def measure_change(cluster: LocalCluster, table: pinrank.Table, row_count: int) -> None:
    def measure_call(subject: str, call: Callable[[], object]) -> None:
        measure_calls(cluster, subject, [call])

    takedown_ids = iter(convert_to_ids(random.permutation(row_count)[:30_000]).reshape(-1, 3))
    calls: dict[str, Callable[[], object]] = {
        "take_down": lambda: table.take_down(next(takedown_ids)),
        "search of the new column": partial(search_column, table, "new", "new IS NOT NULL"),
        "default search": partial(search_column, table, None),
    }
    measure_call("add_vector_column", partial(table.add_vector_column, "new", DIMENSION))
    with run_load(calls):
        measure_call("merges of the vectors", partial(fill_column, table, "new", generate_vectors))
        measure_call("compaction", table.compact)
    measure_searches(cluster, "search of the first of two columns", table, None)
    measure_searches(cluster, "search of the second", table, "new")
    measure_searches(cluster, "search of both in turn", table, None, "new")
    with run_load(calls):
        measure_call("set_default_vector_column", partial(table.set_default_vector_column, "new"))
        measure_call("drop_columns", partial(table.drop_columns, ["old"]))
        measure_call("compaction", table.compact)
    measure_searches(cluster, "search after the drop", table, None)
    table.add_columns(blob_columns=["thumbnail"])
    with run_load(calls):
        measure_call("merges of blobs", partial(fill_column, table, "thumbnail", generate_blobs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--baseline", action="store_true")
    arguments = parser.parse_args()
    row_count = arguments.row_count
    with run_cluster(2, "--retain-seconds=0", "--replicas=1", "--search-memory=4GiB") as directory:
        cluster, start_time = LocalCluster(directory), time.perf_counter()
        starts = range(0, row_count, BATCH_ROW_COUNT)
        rows = (generate_rows(start, min(BATCH_ROW_COUNT, row_count - start)) for start in starts)
        table = cluster.client.create_table(
            "photos", rows, vector_column="old", blob_columns=["image"]
        )
        print(f"load: {time.perf_counter() - start_time:.1f} s", flush=True)
        measure_searches(cluster, "search of one column", table, None)
        if not arguments.baseline:
            measure_change(cluster, table, row_count)


if __name__ == "__main__":
    main()
