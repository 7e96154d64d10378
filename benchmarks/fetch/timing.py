"""Times readers alternately, and prints the median and the range of each figure."""

import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Mapping

import numpy as np
import psutil

import pinrank

from .readers import Reader
from .workload import Archive, Search, create_search


class Report:
    def __init__(self) -> None:
        self.runs: dict[str, list[Mapping[str, float]]] = defaultdict(list)

    def add_run(self, case: str, figures: Mapping[str, float]) -> None:
        self.runs[case].append(figures)

    def print_summary(self) -> None:
        for case, runs in self.runs.items():
            cells = (f"{summarize_values([run[unit] for run in runs])} {unit}" for unit in runs[0])
            print(f"{case}: {'; '.join(cells)}", flush=True)


def summarize_values(values: list[float]) -> str:
    median = statistics.median(values)
    style = ".2f" if median < 20 else ".0f"
    return f"{median:{style}} ({min(values):{style}} to {max(values):{style}})"


def get_cpu_seconds() -> float:
    """Return the user and system time of this process and all its descendants, ended or not."""
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return float(sum(sum(process.cpu_times()[:4]) for process in processes))


def time_stream(archive: Archive, reader: Reader, search: Search) -> dict[str, float]:
    start_cpu_seconds = get_cpu_seconds()
    times = [time.perf_counter()]
    times += [time.perf_counter() for _ in archive.verify_stream(search, reader(search))]
    times.append(time.perf_counter())
    gigabytes = len(search.expected_ids) * archive.blob_bytes / 1e9
    return {
        "GB/s": gigabytes / (times[-1] - times[0]),
        "CPU s/GB": (get_cpu_seconds() - start_cpu_seconds) / gigabytes,
        "ms to the first row": 1e3 * (times[1] - times[0]),
        "ms longest gap": 1e3 * np.diff(times[1:]).max(),
    }


def compare_readers(
    archive: Archive,
    table: pinrank.Table,
    readers: Mapping[str, Reader],
    query_count: int,
    run_count: int,
    prepare_run: Callable[[], None] = lambda: None,
) -> None:
    """Each round has new queries. The first round is not reported."""
    report = Report()
    for seed in range(1 + run_count):
        search = create_search(table, query_count, seed)
        for name, reader in readers.items():
            prepare_run()
            figures = time_stream(archive, reader, search)
            if seed > 0:
                report.add_run(name, figures)
    report.print_summary()
