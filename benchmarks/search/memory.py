"""The suite of new filters and batches, with a table's rows in memory or in local files."""

import os
import random
import statistics
import time
from argparse import Namespace
from collections.abc import Callable
from pathlib import Path

import numpy as np

from ..cluster import run_cluster
from .cluster import Cluster
from .driver import TABLE_NAME, Driver
from .timing import format_range, print_row

COLUMNS = ["Request", "ms", "Node's CPU ms", "Segment bytes a row", "Segments in files"]
REQUEST_COUNT = 100
WORDS = ["airport", "beach", "bridge", "castle", "desert", "festival", "forest", "harbor"]


def create_range_filter(generator: random.Random) -> str:
    start, end = generator.randrange(2000), 10_000 - generator.randrange(2000)
    return f"rights_status = 'cleared' AND license_fee >= {start} AND license_fee < {end}"


def create_caption_filter(generator: random.Random) -> str:
    start, number = generator.randrange(9990), generator.randrange(10**6)
    first, second, third = generator.sample(WORDS, 3)
    return (
        f"license_fee BETWEEN {start} AND {start + 9} AND caption ILIKE '%{first}%' AND "
        f"caption NOT ILIKE '%{second} {number}%' AND caption NOT ILIKE '%{number} {third}%'"
    )


def read_cpu_milliseconds(cluster: Cluster) -> float:
    fields = Path(f"/proc/{cluster.node_process_ids[0]}/stat").read_text().split()
    return 1e3 * (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_requests(
    cluster: Cluster, options: Namespace, name: str, send: Callable[[int], object], count: int
) -> None:
    """Print the median time and the mean CPU time of a request in each run."""
    medians, cpu_times = [], []
    for _ in range(options.runs):
        start_cpu_time, milliseconds = read_cpu_milliseconds(cluster), []
        for index in range(count):
            start_time = time.perf_counter()
            send(index)
            milliseconds.append(1e3 * (time.perf_counter() - start_time))
        medians.append(statistics.median(milliseconds))
        cpu_times.append((read_cpu_milliseconds(cluster) - start_cpu_time) / count)
    row_bytes = cluster.sum_search_status("memory_bytes") // options.rows
    file_count = cluster.sum_search_status("file_segment_count")
    print_row(name, format_range(medians), format_range(cpu_times), row_bytes, file_count)


def measure_memory(options: Namespace) -> None:
    """New against repeated filters, and batches, on one node with --search-memory."""
    memory_options = [f"--search-memory={options.search_memory}"] if options.search_memory else []
    with run_cluster(1, *memory_options) as directory:
        cluster = Cluster(directory)
        table_options = [f"--rows={options.rows}", f"--dimension={options.dimension}"]
        Driver(cluster, []).run_command("load", "--commits=4", "--blob-bytes=0", *table_options)
        cluster.wait_until_optimized()
        table, generator = cluster.client.open_table(TABLE_NAME), random.Random(1)
        rows = next(iter(table.scan(columns=["embedding"])))["embedding"]
        vectors, numbers = np.stack(rows.to_numpy(zero_copy_only=False)), np.random.default_rng(0)
        noise = 0.02 * numbers.standard_normal((500, options.dimension), dtype=np.float32)
        queries = numbers.choice(vectors, 500) + noise

        def measure_filter(name: str, get_text: Callable[[], str]) -> None:
            def send(index: int) -> object:
                return table.search(queries[index], 50, where=get_text()).to_arrow()

            measure_requests(cluster, options, name, send, REQUEST_COUNT)

        def measure_filters(name: str, create_filter: Callable[[random.Random], str]) -> None:
            repeated = create_filter(generator)
            measure_filter(f"{name}, repeated", lambda: repeated)
            measure_filter(f"{name}, new", lambda: create_filter(generator))

        def measure_batch(name: str, columns: list[str] | None) -> None:
            def send(_: int) -> object:
                return table.search(queries, 1000, columns=columns).to_arrow()

            measure_requests(cluster, options, name, send, 5)

        measure_filters("Status and fee range", create_range_filter)
        measure_filters("0.1% range and three ILIKEs", create_caption_filter)
        measure_batch("500 x 1,000, IDs", [])
        measure_batch("500 x 1,000, narrow columns", None)
