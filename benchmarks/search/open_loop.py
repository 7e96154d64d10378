"""The suites of concurrent requests, which `pinrank-bench` sends and verifies."""

import csv
from argparse import Namespace
from itertools import product

from .cluster import start_cluster
from .driver import Driver
from .timing import format_range, print_row
from .workload import CORE_COUNT

FIGURES = ["editor rate", "editor errors", "editor p50", "editor p99", "takedown p99"]
RATE_COLUMNS = ["Engine", "Offered searches/s", *FIGURES, "M pairs/s/core"]
COMMIT_COLUMNS = ["Engine", "Offered searches/s", "Writes", "p99 of each second", "New segments"]
EDITOR_OPTIONS = ["--editor-columns=ids"]
WRITE_OPTIONS = ["--takedown-rate=5", "--ingest-interval=2"]
#: Eight of these commits start a compaction.
LARGE_COMMIT_ROW_COUNT = 15_000
COMMIT_CASES = {
    "None": [],
    "Every 2 s": ["--takedown-rate=5", "--ingest-interval=2"],
    "Every 0.5 s": ["--takedown-rate=5", "--ingest-interval=0.5"],
}


def fill_filter_caches(driver: Driver) -> None:
    driver.run_load(*EDITOR_OPTIONS, "--editor-rate=1000", "--duration=3")


def list_editor_options(rate: int, options: Namespace) -> list[str]:
    return [*EDITOR_OPTIONS, f"--editor-rate={rate}", f"--duration={options.seconds}"]


def measure_concurrent_searches(options: Namespace) -> None:
    """Separate top-50 requests with mixed filters at each of --rates, beside live writes."""
    for _, rate, node_count in product(range(options.runs), options.rates, options.nodes):
        with start_cluster(node_count) as cluster:
            driver = Driver.load_table(cluster, options.rows)
            fill_filter_caches(driver)
            driver.run_load(*list_editor_options(rate, options), *WRITE_OPTIONS)
            report = driver.verify_run()
        # A quantile that falls among failed requests is infinite, which is null in JSON.
        figures = ["failed" if report[name] is None else f"{report[name]:,.0f}" for name in FIGURES]
        pair_rate = report["editor rate"] * options.rows / CORE_COUNT / 1e6
        print_row(cluster.name, f"{rate:,}", *figures, f"{pair_rate:,.0f}")


def read_editor_p99s(driver: Driver) -> list[float]:
    """Return the p99 of each whole second of the verified run."""
    with driver.csv_path.open() as file:
        rows = [row for row in csv.DictReader(file) if row["kind"] == "editor"]
    return [float(row["p99_ms"]) for row in rows[1:-1]]


def measure_commits(options: Namespace) -> None:
    """The same requests without writes, and beside large commits and their compaction."""
    cases = product(range(options.runs), options.rates, options.nodes, COMMIT_CASES)
    for _, rate, node_count, case in cases:
        with start_cluster(node_count) as cluster:
            driver = Driver.load_table(
                cluster, options.rows, f"--ingest-rows={LARGE_COMMIT_ROW_COUNT}"
            )
            fill_filter_caches(driver)
            segment_count = driver.table.describe()["segment_count"]
            driver.run_load(*list_editor_options(rate, options), *COMMIT_CASES[case])
            driver.verify_run()
            added_count = driver.table.describe()["segment_count"] - segment_count
            summary = format_range(read_editor_p99s(driver))
        print_row(cluster.name, f"{rate:,}", case, summary, added_count)
