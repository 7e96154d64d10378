"""The suites for memory and for paused nodes."""

import os
import signal
import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import count, takewhile

import psutil
import pyarrow as pa

from .readers import Reader, StockClient, create_package_reader
from .throughput import load_cluster
from .timing import time_stream
from .workload import Search, create_search

PAUSE_SECONDS = 2
RECOVERY_SECONDS = 0.5
STALL_SECONDS = 2
MEMORY_SAMPLE_INTERVAL_SECONDS = 0.05


def stall_reader(reader: Reader) -> Reader:
    def read_batches(search: Search) -> Iterator[pa.RecordBatch]:
        batches = iter(reader(search))
        yield next(batches)
        time.sleep(STALL_SECONDS)
        yield from batches

    return read_batches


def get_resident_mebibytes(process_ids: list[int]) -> list[int]:
    return [psutil.Process(process_id).memory_info().rss >> 20 for process_id in process_ids]


def measure_memory(options: Namespace) -> None:
    """the growth of resident memory in one stream whose consumer stalls after the first batch"""
    with load_cluster(options) as (archive, cluster, table), ThreadPoolExecutor(1) as executor:
        process_ids = [os.getpid(), *cluster.node_process_ids]
        reader = create_package_reader(table)
        if options.stock_client:
            reader = StockClient(cluster, table.name).read_stream
        search = create_search(table, options.queries, seed=0)
        initial_sizes = peak_sizes = get_resident_mebibytes(process_ids)
        stream = executor.submit(time_stream, archive, stall_reader(reader), search)
        while not stream.done():
            peak_sizes = list(map(max, peak_sizes, get_resident_mebibytes(process_ids)))
            time.sleep(MEMORY_SAMPLE_INTERVAL_SECONDS)
        print(f"{stream.result()['GB/s']:.2f} GB/s, including the stall")
        print(f"MiB of the client and each node: {initial_sizes} before, {peak_sizes} at the peak")


def pause_each_process(process_ids: list[int]) -> None:
    for process_id in process_ids:
        time.sleep(RECOVERY_SECONDS)
        os.kill(process_id, signal.SIGSTOP)
        try:
            time.sleep(PAUSE_SECONDS)
        finally:
            os.kill(process_id, signal.SIGCONT)


def find_longest_call(call: Callable[[int], object], pauses: Future[None]) -> float:
    """Repeat `call` with increasing indexes until `pauses` ends, and return milliseconds."""
    durations = []
    for index in takewhile(lambda _: not pauses.done(), count()):
        start_time = time.perf_counter()
        call(index)
        durations.append(time.perf_counter() - start_time)
    return 1e3 * max(durations)


def measure_pauses(options: Namespace) -> None:
    """the longest stream gap, search and delete while each node in turn is paused for 2 s"""
    with load_cluster(options) as (archive, cluster, table), ThreadPoolExecutor(3) as executor:
        search = create_search(table, options.queries, seed=0)
        reader = create_package_reader(table.pin())
        deleted_ids = count()

        def search_top_rows(index: int) -> pa.Table:
            return table.search(search.vectors[index % options.queries], 50).to_arrow()

        for _ in range(options.runs):
            pauses = executor.submit(pause_each_process, cluster.node_process_ids)
            calls = [search_top_rows, lambda _: table.delete([next(deleted_ids)])]
            searches, deletes = (executor.submit(find_longest_call, call, pauses) for call in calls)
            gaps = []
            while not pauses.done():
                gaps.append(time_stream(archive, reader, search)["ms longest gap"])
            print(
                f"longest gap {max(gaps):.0f} ms, search {searches.result():.0f} ms, "
                f"delete {deletes.result():.0f} ms",
                flush=True,
            )
