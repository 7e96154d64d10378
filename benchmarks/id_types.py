"""Times equal tables with integer, string and UUID IDs in turn, on a temporary local cluster.

`pinrank` must be on PATH. Run: python -m benchmarks.id_types ROW_COUNT
"""

import argparse
import time
import uuid
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import pyarrow as pa

import pinrank

from .cluster import LocalCluster, run_cluster
from .table_size import BATCH_ROW_COUNT, convert_to_ids, read_cpu_seconds

DIMENSION = 128
ROUND_COUNT = 9
# Each maps a random 63-bit integer to an ID.
ID_FORMATS: dict[str, Callable[[int], Any]] = {
    "integer": int,
    "string-24": lambda number: f"JM-2019-{number:016x}",
    "string-256": lambda number: f"{number:/>256x}",
    "uuid": lambda number: uuid.UUID(int=number << 64),
}
# The number of calls in a round, and a call.
Request = tuple[int, Callable[[pinrank.Table, np.random.Generator], Callable[[], object]]]


def create_ids(table_name: str, row_numbers: Iterable[int]) -> list[Any]:
    numbers = convert_to_ids(np.fromiter(row_numbers, np.int64)).tolist()
    return list(map(ID_FORMATS[table_name], numbers))


def generate_rows(table_name: str, row_numbers: range) -> dict[str, Any]:
    random = np.random.default_rng(row_numbers.start)
    return {
        "id": create_ids(table_name, row_numbers),
        "vector": random.standard_normal((len(row_numbers), DIMENSION), dtype=np.float32),
        "rights": pa.array(random.integers(10, size=len(row_numbers), dtype=np.int32)),
    }


def list_requests(row_count: int) -> dict[str, Request]:
    """Each request prepares its arguments, and returns the call to time."""

    def create_search(query_count: int, k: int, columns: list[str]) -> Any:
        def prepare_search(table: pinrank.Table, random: np.random.Generator) -> Any:
            vectors = random.standard_normal((query_count, DIMENSION), dtype=np.float32)
            return lambda: table.search(vectors, k, columns=columns).to_arrow()

        return prepare_search

    def prepare_get(table: pinrank.Table, random: np.random.Generator) -> Any:
        ids = create_ids(table.name, random.choice(row_count, 1000, replace=False))
        return lambda: table.get(ids).to_arrow()

    def prepare_takedown(table: pinrank.Table, random: np.random.Generator) -> Any:
        ids = create_ids(table.name, random.choice(row_count, 3, replace=False))
        return lambda: table.take_down(ids)

    def prepare_upsert(table: pinrank.Table, random: np.random.Generator) -> Any:
        start = int(random.integers(row_count))
        rows = generate_rows(table.name, range(start, start + 1000))
        return lambda: table.upsert(rows)

    return {
        "search, K = 50, one column": (100, create_search(1, 50, ["rights"])),
        "search, K = 1,000": (50, create_search(1, 1000, [])),
        "search, 64 queries, K = 1,000": (5, create_search(64, 1000, [])),
        "get 1,000": (30, prepare_get),
        "take_down 3": (50, prepare_takedown),
        "upsert 1,000": (5, prepare_upsert),
    }


def measure_round(
    cluster: LocalCluster, table: pinrank.Table, request: Request, seed: int
) -> tuple[float, float]:
    """Return the median duration of a call and the nodes' mean CPU time, in milliseconds."""
    (call_count, prepare_call), random = request, np.random.default_rng(seed)
    calls, seconds = [prepare_call(table, random) for _ in range(call_count)], []
    initial_cpu_seconds = read_cpu_seconds(cluster)
    for call in calls:
        start_time = time.perf_counter()
        call()
        seconds.append(time.perf_counter() - start_time)
    cpu_seconds = (read_cpu_seconds(cluster) - initial_cpu_seconds) / call_count
    return float(np.median(seconds)) * 1000, cpu_seconds * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("row_count", type=int)
    parser.add_argument("--formats", nargs="+", choices=ID_FORMATS, default=list(ID_FORMATS))
    arguments = parser.parse_args()
    row_numbers = range(arguments.row_count)
    with run_cluster(1, "--replicas=1", "--search-memory=16GiB") as directory:
        cluster, tables = LocalCluster(directory), []
        for name in arguments.formats:
            starts = row_numbers[::BATCH_ROW_COUNT]
            batches = (generate_rows(name, row_numbers[n : n + BATCH_ROW_COUNT]) for n in starts)
            tables.append(cluster.client.create_table(name, batches, vector_column="vector"))
            tables[-1].compact()
        cluster.wait_until_optimized()
        for subject, request in list_requests(arguments.row_count).items():
            rounds = [
                [measure_round(cluster, table, request, seed) for table in tables]
                for seed in range(ROUND_COUNT)
            ]
            for name, (duration, cpu) in zip(arguments.formats, np.median(rounds, 0), strict=True):
                print(f"{subject:30} {name:10} p50 {duration:8.2f} ms, CPU {cpu:8.2f} ms")


if __name__ == "__main__":
    main()
