"""The suite for concurrent batch jobs and stalled consumers."""

import multiprocessing
import statistics
import time
from argparse import Namespace
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from ..cluster import LocalCluster
from .readers import Reader, StockClient, create_package_reader
from .throughput import load_cluster
from .timing import Report
from .workload import Archive, Search, create_search

JOB_COUNT = 6
#: Of the package, and as many of stock pyarrow.
STALLED_CONSUMER_COUNT = 12
START_DELAY_SECONDS = 2
MEASURED_SECONDS = 4


def run_job(
    archive: Archive, directory: Path, table_name: str, start_time: float, search: Search
) -> float:
    """Repeat `search`, and return the GB/s in the `MEASURED_SECONDS` after `start_time`."""
    reader = create_package_reader(LocalCluster(directory).client.open_table(table_name))
    measured_row_count = 0
    while True:
        for row_count in archive.verify_stream(search, reader(search)):
            seconds = time.monotonic() - start_time
            if seconds > MEASURED_SECONDS:
                return measured_row_count * archive.blob_bytes / MEASURED_SECONDS / 1e9
            if seconds > 0:
                measured_row_count += row_count


@contextmanager
def stall_consumers(readers: list[Reader], search: Search) -> Iterator[None]:
    streams = [iter(reader(search)) for reader in readers]
    for stream in streams:
        next(stream)
    yield


def measure_sharing(options: Namespace) -> None:
    """the shares of 6 batch jobs in their own processes, with and without 24 stalled consumers"""
    report, context = Report(), multiprocessing.get_context("spawn")
    with (
        load_cluster(options) as (archive, cluster, table),
        ProcessPoolExecutor(JOB_COUNT, context) as executor,
    ):
        readers = [create_package_reader(table), StockClient(cluster, table.name).read_stream]
        for run_index in range(1 + options.runs):
            seeds = range(run_index * JOB_COUNT, (run_index + 1) * JOB_COUNT)
            searches = [create_search(table, options.queries, seed) for seed in seeds]
            for stalled_readers in [[], readers * STALLED_CONSUMER_COUNT]:
                with stall_consumers(stalled_readers, searches[0]):
                    start_time = time.monotonic() + START_DELAY_SECONDS
                    job = partial(run_job, archive, cluster.directory, table.name, start_time)
                    rates = list(executor.map(job, searches))
                if run_index > 0:
                    share = 100 * min(rates) / statistics.median(rates)
                    figures = {"GB/s in all": sum(rates), "% slowest of median": share}
                    report.add_run(f"{len(stalled_readers)} stalled consumers", figures)
    report.print_summary()
