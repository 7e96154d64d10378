"""Times a purge that rewrites every segment, with a reader's and a writer's latency beside it.

`python -m benchmarks.compaction`, with `pinrank` on PATH.
"""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np

from .cluster import LocalCluster, run_cluster

COMMIT_ROW_COUNT = 125_000
DIMENSION = 128


def measure_p99_ms(call: Callable[[int], object], rate: float, purge: Future[int]) -> float:
    """Call `call` open loop until `purge` ends, and time each call from its scheduled start."""

    def time_call(index: int, start_time: float) -> float:
        call(index)
        return time.perf_counter() - start_time

    first_time = time.perf_counter()
    calls: list[Future[float]] = []
    with ThreadPoolExecutor(64) as executor:
        while not purge.done():
            start_time = first_time + len(calls) / rate
            time.sleep(max(0, start_time - time.perf_counter()))
            calls.append(executor.submit(time_call, len(calls), start_time))
    return 1000 * float(np.quantile([call.result() for call in calls], 0.99))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--rows", type=int, default=5_000_000)
    options = parser.parse_args()
    random = np.random.default_rng()
    ids = random.permutation(options.rows).reshape(-1, COMMIT_ROW_COUNT)
    vectors = random.standard_normal((COMMIT_ROW_COUNT, DIMENSION), dtype=np.float32)
    with run_cluster(options.nodes) as directory, ThreadPoolExecutor(4) as executor:
        cluster = LocalCluster(directory)
        chunks = [
            {"id": row_ids, "vector": np.roll(vectors, i, 1)} for i, row_ids in enumerate(ids)
        ]
        table = cluster.client.create_table("photos", chunks[0], vector_column="vector")
        list(executor.map(table.upsert, chunks[1:]))
        cluster.wait_until_optimized()
        table.delete(ids[:, 0])

        start_time = time.perf_counter()
        purge = executor.submit(table.compact, purge=True)
        search_p99 = executor.submit(
            measure_p99_ms, lambda index: table.search(vectors[index], 50).to_arrow(), 100, purge
        )
        delete_p99 = executor.submit(measure_p99_ms, lambda i: table.delete([-1 - i]), 5, purge)
        purge.result()
        seconds = time.perf_counter() - start_time
        description = table.describe()
        assert description["deleted_row_count"] == 0
        assert description["row_count"] == options.rows - len(ids)
        print(f"search p99 {search_p99.result():.0f} ms, delete p99 {delete_p99.result():.0f} ms")
        print(f"purge {seconds:.2f} s")


if __name__ == "__main__":
    main()
