"""Times lookups by ID, bars and rights feeds against a table's size, on a temporary local cluster.

`pinrank` must be on PATH. Run: python -m benchmarks.table_size SCENARIO SIZE
The vectors have 4 dimensions, so that one machine holds many rows. The IDs are random.
"""

import argparse
import re
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from os import environ
from pathlib import Path

import numpy as np
import pyarrow as pa

import pinrank

from .cluster import LocalCluster, run_cluster

DIMENSION = 4
BATCH_ROW_COUNT = 1 << 18
TAKEDOWN_ID_COUNT = 250_000
ID_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
REQUEST_INTERVAL_SECONDS = 0.2
FEED_VALUE = 100
random = np.random.default_rng(0)


def convert_to_ids(row_numbers: np.ndarray) -> np.ndarray:
    """Map row numbers to distinct IDs that are uniform over 63 bits."""
    return (row_numbers.astype(np.uint64) * ID_MULTIPLIER & np.uint64(2**63 - 1)).astype(np.int64)


def generate_rows(start: int, count: int) -> pa.Table:
    components = random.standard_normal(count * DIMENSION, dtype=np.float32)
    return pa.table(
        {
            "id": convert_to_ids(np.arange(start, start + count)),
            "vector": pa.FixedSizeListArray.from_arrays(components, DIMENSION),
            "rights": random.integers(10, size=count, dtype=np.int32),
        }
    )


def sample_ids(row_count: int, count: int) -> np.ndarray:
    return convert_to_ids(random.choice(row_count, count, replace=False))


def load_table(cluster: LocalCluster, row_count: int) -> pinrank.Table:
    starts, start_time = range(0, row_count, BATCH_ROW_COUNT), time.perf_counter()
    batches = (generate_rows(start, min(BATCH_ROW_COUNT, row_count - start)) for start in starts)
    table = cluster.client.create_table("photos", batches, vector_column="vector")
    print(f"load: {time.perf_counter() - start_time:.1f} s", flush=True)
    cluster.wait_until_optimized()
    return table


def read_cpu_seconds(cluster: LocalCluster) -> float:
    return sum(time.clock_gettime(~process_id << 3 | 2) for process_id in cluster.node_process_ids)


def read_megabytes(cluster: LocalCluster) -> np.ndarray:
    statuses = (Path(f"/proc/{number}/status").read_text() for number in cluster.node_process_ids)
    return np.array([int(re.findall(r"RssAnon:\s+(\d+)", text)[0]) // 1000 for text in statuses])


def measure_calls(cluster: LocalCluster, subject: str, calls: list[Callable[[], object]]) -> None:
    initial_cpu_seconds, seconds = read_cpu_seconds(cluster), []
    for call in calls:
        start_time = time.perf_counter()
        call()
        seconds.append(time.perf_counter() - start_time)
    cpu_ms = (read_cpu_seconds(cluster) - initial_cpu_seconds) * 1000 / len(calls)
    print(f"{subject}: {format_durations(seconds)}, CPU {cpu_ms:.1f} ms", flush=True)


def format_durations(seconds: list[float]) -> str:
    p50, p99, maximum = np.percentile(seconds, [50, 99, 100]) * 1000
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms of {len(seconds)}"


def measure_lookups(cluster: LocalCluster, row_count: int) -> None:
    """SIZE rows on one node."""
    table = load_table(cluster, row_count)
    print(f"memory: {read_megabytes(cluster)} MB")

    def get_rows(ids: np.ndarray) -> None:
        assert table.get(ids, columns=["rights"]).to_arrow().num_rows == len(ids)

    calls: list[Callable[[], object]]
    calls = [partial(get_rows, sample_ids(row_count, 1000)) for _ in range(20)]
    measure_calls(cluster, "get 1,000", calls)
    calls = [partial(table.take_down, sample_ids(row_count, 3)) for _ in range(200)]
    measure_calls(cluster, "take_down 3", calls)
    starts = range(row_count, row_count + 10_000, 1000)
    calls = [partial(table.upsert, generate_rows(start, 1000)) for start in starts]
    measure_calls(cluster, "upsert 1,000", calls)
    calls = [partial(table.upsert, generate_rows(starts.stop, BATCH_ROW_COUNT))]
    measure_calls(cluster, "upsert 262,144", calls)


def measure_bars(cluster: LocalCluster, bar_count: int) -> None:
    """SIZE bars. Up to 25 million, it also exports and imports them."""
    table, start_time = load_table(cluster, 1000), time.perf_counter()
    for start in range(1000, 1000 + bar_count, TAKEDOWN_ID_COUNT):
        ids = convert_to_ids(np.arange(start, min(start + TAKEDOWN_ID_COUNT, 1000 + bar_count)))
        table.take_down(ids, reason=f"rights expired in batch {start}")
    while table.describe()["version"] != table.compact():
        pass
    print(f"additions: {time.perf_counter() - start_time:.1f} s", flush=True)
    starts = iter(range(1 << 40, 1 << 41, 1 << 20))

    def measure_upserts(subject: str, count: int) -> None:
        rows = [generate_rows(next(starts), 1000) for _ in range(count)]
        measure_calls(cluster, subject, [partial(table.upsert, batch) for batch in rows])

    measure_upserts("first upsert of 1,000", 1)
    measure_upserts("upsert 1,000", 30)
    rows = generate_rows(bar_count // 2 + 1000, 10)
    measure_calls(cluster, "upsert 10 barred", [partial(table.upsert, rows)])
    assert table.upsert(rows).barred_count == 10
    id_lists = [convert_to_ids(np.arange(3) + next(starts)) for _ in range(600)]
    measure_calls(cluster, "take_down 3", [partial(table.take_down, ids) for ids in id_lists])
    measure_upserts("upsert 1,000 after them", 1)
    time.sleep(3)
    print(f"memory: {read_megabytes(cluster)} MB", flush=True)
    # An export reads all pages.
    for arguments in [("export", "photos"), ("import", "restored")][: 1 + (bar_count <= 25e6)]:
        command = ["pinrank", *arguments, str(cluster.directory / "export")]
        options = {"env": environ | cluster.environment, "capture_output": True}
        measure_calls(
            cluster, arguments[0], [partial(subprocess.run, command, check=True, **options)]
        )


def run_open_loop(call: Callable[[], object], is_finished: threading.Event) -> list[float]:
    """Return the duration of each call from its scheduled time."""

    def measure_call(scheduled_time: float) -> float:
        call()
        return time.perf_counter() - scheduled_time

    futures, scheduled_time = [], time.perf_counter()
    with ThreadPoolExecutor(256) as executor:
        while not is_finished.wait(scheduled_time - time.perf_counter()):
            futures.append(executor.submit(measure_call, scheduled_time))
            scheduled_time += REQUEST_INTERVAL_SECONDS
    return [future.result() for future in futures]


def measure_feed(cluster: LocalCluster, row_count: int) -> None:
    """A merge into 10% of SIZE rows, beside takedowns and searches that filter on its column."""
    table, ids = load_table(cluster, row_count), sample_ids(row_count, row_count // 10)
    feed = pa.table({"id": ids, "rights": (FEED_VALUE + ids % 7).astype(np.int32)})
    takedown_ids = iter(sample_ids(row_count, 30_000).reshape(-1, 3))
    calls: dict[str, Callable[[], object]] = {
        "take_down": lambda: table.take_down(next(takedown_ids)),
        "search": lambda: table.search(np.ones(DIMENSION), 50, where="rights > 2").to_arrow(),
    }
    for _ in range(20):
        calls["search"]()
    initial_megabytes, is_finished = read_megabytes(cluster), threading.Event()
    with ThreadPoolExecutor() as executor:
        loads = {name: executor.submit(run_open_loop, calls[name], is_finished) for name in calls}
        samples: list[np.ndarray] = []
        executor.submit(run_open_loop, lambda: samples.append(read_megabytes(cluster)), is_finished)
        try:
            measure_calls(cluster, "merge", [partial(table.merge, feed)])
            measure_calls(cluster, "compaction after it", [table.compact])
            time.sleep(5)
        finally:
            is_finished.set()
        for name, load in loads.items():
            print(f"{name} meanwhile: {format_durations(load.result())}")
    print(f"peak growth of memory: {np.max(samples, axis=0) - initial_megabytes} MB")
    barred_ids = [
        id_ for takedown in table.list_takedowns()["takedowns"] for id_ in takedown["ids"]
    ]
    expected_count = len(ids) - np.isin(ids, barred_ids).sum()
    assert table.count_rows(where=f"rights >= {FEED_VALUE}") == expected_count
    rows = table.get(ids[:10_000], columns=["rights"]).to_arrow()
    assert (rows["rights"].to_numpy() == FEED_VALUE + rows["id"].to_numpy() % 7).all()


SCENARIOS = {"lookups": (measure_lookups, 1), "bars": (measure_bars, 1), "feed": (measure_feed, 4)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("size", type=int)
    arguments = parser.parse_args()
    measure, node_count = SCENARIOS[arguments.scenario]
    options = ["--retain-seconds=0", "--replicas=1", f"--search-memory={32 // node_count}GiB"]
    with run_cluster(node_count, *options) as directory:
        measure(LocalCluster(directory), arguments.size)


if __name__ == "__main__":
    main()
