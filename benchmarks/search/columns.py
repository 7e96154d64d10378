"""The suite of results that have columns but no blobs."""

import time
from argparse import Namespace

from .cluster import start_cluster
from .driver import Driver
from .timing import format_range, print_row
from .workload import Dataset, Search, create_batch_search, create_single_searches

COLUMNS = ["Columns", "Request", "Engine", "ms per request", "MB per request"]
#: The value of `columns` for each `--batch-columns` of `pinrank-bench`.
SELECTIONS = {"ids": [], "narrow": None, "all": ["*"]}


def measure_search(driver: Driver, selection: str, search: Search, run_count: int) -> None:
    table, requests, milliseconds = driver.table, search.split_requests(), []
    for _ in range(len(driver.cluster.urls) + run_count):
        start_time = time.perf_counter()
        replies = [
            table.search(queries, search.k, columns=SELECTIONS[selection]).to_arrow()
            for queries in requests
        ]
        milliseconds.append(1e3 * (time.perf_counter() - start_time) / len(requests))
        byte_count = replies[0].nbytes
        del replies
    summary = format_range(milliseconds[-run_count:])
    print_row(selection, search, driver.cluster.name, summary, f"{byte_count / 1e6:.3g}")


def measure_columns(options: Namespace) -> None:
    """Results with IDs only, with eight narrow columns, and with vectors too."""
    queries = Dataset.generate_random(row_count=1).queries
    for node_count in options.nodes:
        with start_cluster(node_count) as cluster:
            driver = Driver.load_table(cluster, options.rows)
            for selection in SELECTIONS:
                # Only `pinrank-bench` knows the rows, so it checks an equivalent batch of its own.
                driver.run_load("--batch-jobs=1", "--batch-count=1", f"--batch-columns={selection}")
                driver.verify_run()
                for search in (create_batch_search(queries), create_single_searches(queries)):
                    measure_search(driver, selection, search, options.runs)
