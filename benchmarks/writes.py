"""Times takedowns, updates and merges on a temporary local cluster, and what patches cost reads.

`pinrank` must be on PATH. Run: python -m benchmarks.writes [SCENARIO ...]
"""

import argparse
import tempfile
import time
from collections.abc import Callable, Iterator

import lance
import numpy as np
import pyarrow as pa

import pinrank

from .cluster import LocalCluster, run_cluster

NODE_COUNT = 4
DIMENSION = 128
BATCH_ROW_COUNT = 50_000
REPEAT_COUNT = 3
FILTER = "rights = 'cleared' AND agency_id < 90"


def generate_rows(ids: np.ndarray) -> pa.Table:
    random = np.random.default_rng(int(ids[0]))
    components = random.standard_normal(len(ids) * DIMENSION, dtype=np.float32)
    return pa.table(
        {
            "id": ids,
            "embedding": pa.FixedSizeListArray.from_arrays(components, DIMENSION),
            "caption": [f"caption of photo {row_id}" for row_id in ids],
            "agency_id": random.integers(100, size=len(ids), dtype=np.int32),
            "rights": ["cleared"] * len(ids),
        }
    )


def generate_ids(row_count: int, seed: int = 0) -> np.ndarray:
    """Return IDs that are unrelated to their order, so that ID ranges skip no segment."""
    return np.random.default_rng(seed).choice(1 << 62, row_count, replace=False)


def generate_batches(ids: np.ndarray) -> Iterator[pa.Table]:
    for start in range(0, len(ids), BATCH_ROW_COUNT):
        yield generate_rows(ids[start : start + BATCH_ROW_COUNT])


def load_table(cluster: LocalCluster, ids: np.ndarray) -> pinrank.Table:
    table = cluster.client.create_table("photos", generate_batches(ids), vector_column="embedding")
    cluster.wait_until_optimized()
    return table


def measure_call(function: Callable[..., object], *arguments: object, **options: object) -> float:
    """Return the duration in seconds."""
    start_time = time.perf_counter()
    function(*arguments, **options)
    return time.perf_counter() - start_time


def print_percentiles(subject: str, seconds: list[float]) -> None:
    p50, p99 = np.percentile(seconds, [50, 99]) * 1000
    print(f"{subject}: p50 {p50:.1f} ms, p99 {p99:.1f} ms", flush=True)


def count_stored_bytes(cluster: LocalCluster) -> int:
    return sum(path.stat().st_size for path in cluster.directory.rglob("*") if path.is_file())


def measure_takedowns(cluster: LocalCluster) -> None:
    """Sequential writes of three IDs, on 1 million rows."""
    ids = generate_ids(1_000_000)
    table = load_table(cluster, ids)
    groups = np.random.default_rng(1).permutation(ids)[:1800].reshape(2, -1, 3)
    print_percentiles("delete", [measure_call(table.delete, group) for group in groups[0]])
    values = {"rights": "revoked"}
    seconds = [measure_call(table.update, values, ids=group) for group in groups[1]]
    print_percentiles("update", seconds)


def measure_update(cluster: LocalCluster) -> None:
    """One column in 25% of 4 million rows, and searches before and after."""
    table, random = load_table(cluster, generate_ids(4_000_000)), np.random.default_rng(1)

    def search(query_count: int, k: int) -> None:
        queries = random.standard_normal((query_count, DIMENSION), dtype=np.float32)
        table.search(queries, k, where=FILTER).to_arrow()

    def measure_searches(subject: str) -> None:
        print(f"{subject}: first search {measure_call(search, 1, 50) * 1000:.0f} ms")
        cluster.wait_until_optimized()
        print_percentiles("  top 50", [measure_call(search, 1, 50) for _ in range(200)])
        print_percentiles("  100 x 1,000", [measure_call(search, 100, 1000) for _ in range(9)])

    measure_searches("no patch")
    for index in range(REPEAT_COUNT):
        byte_count = count_stored_bytes(cluster)
        # The filter selects the same rows afterwards, so the searches stay comparable.
        where = f"agency_id >= {25 * index} AND agency_id < {25 * index + 25}"
        seconds = measure_call(table.update, {"rights": "cleared"}, where=where)
        megabytes = (count_stored_bytes(cluster) - byte_count) / 1e6
        print(f"update of 25%: {seconds:.3f} s, {megabytes:.1f} MB written to all replicas")
        measure_searches(f"{25 * index + 25}% patched")


def measure_merge(cluster: LocalCluster) -> None:
    """10,000 of 500,000 rows, alternating with Lance."""
    ids = generate_ids(500_000)
    table, random = load_table(cluster, ids), np.random.default_rng(1)
    with tempfile.TemporaryDirectory() as directory:
        dataset = lance.write_dataset(pa.concat_tables(generate_batches(ids)), directory)
        for _ in range(REPEAT_COUNT):
            rights = [f"license {number}" for number in random.integers(1000, size=10_000)]
            feed = pa.table({"id": random.choice(ids, 10_000, replace=False), "rights": rights})
            builder = dataset.merge_insert("id").when_matched_update_all()
            print(
                f"merge: {measure_call(table.merge, feed):.3f} s;"
                f" Lance {measure_call(builder.execute, feed):.3f} s"
            )


def measure_bars(cluster: LocalCluster) -> None:
    """Writes before and after 3 million IDs are barred."""
    table = load_table(cluster, generate_ids(500_000))

    def measure_writes(subject: str, seed: int) -> None:
        id_lists = generate_ids(100_000, seed).reshape(100, -1)
        seconds = [measure_call(table.upsert, generate_rows(ids)) for ids in id_lists]
        print_percentiles(f"{subject}: upsert of 1,000", seconds)
        seconds = [measure_call(table.take_down, ids[:3]) for ids in id_lists]
        print_percentiles(f"{subject}: take_down", seconds)

    measure_writes("no barred ID", 1)
    for ids in generate_ids(3_000_000, 3).reshape(10, -1):
        table.take_down(ids)
    table.compact()
    measure_writes("3 million barred IDs", 2)


SCENARIOS = {
    "takedowns": measure_takedowns,
    "update": measure_update,
    "merge": measure_merge,
    "bars": measure_bars,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=", ".join(SCENARIOS))
    for name in parser.parse_args().scenarios or SCENARIOS:
        with run_cluster(NODE_COUNT) as directory:
            SCENARIOS[name](LocalCluster(directory))


if __name__ == "__main__":
    main()
