"""The suite of concurrent requests, which `pinrank-bench` sends and verifies."""

import json
import os
import subprocess
from argparse import Namespace
from pathlib import Path

from .cluster import Cluster, start_cluster
from .timing import print_row
from .workload import CORE_COUNT

FIGURES = ["editor rate", "editor errors", "editor p50", "editor p99", "takedown p99"]
COLUMNS = ["Engine", "Offered searches/s", *FIGURES, "M pairs/s/core"]
WRITE_OPTIONS = ["--takedown-rate=5", "--ingest-interval=2"]


def run_driver(cluster: Cluster, *arguments: str | Path) -> str:
    environment = os.environ | cluster.environment
    return subprocess.check_output(["pinrank-bench", *arguments], env=environment, text=True)


def measure_rate(cluster: Cluster, rate: int, options: Namespace) -> None:
    table = [f"--rows={options.rows}", "--vectors=random", "--metric=dot", "--blob-bytes=0"]
    run_driver(cluster, "load", "--commits=4", *table)
    cluster.wait_until_optimized()
    load = ["run", *table, "--editor-columns=ids", "--progress-interval=0"]
    run_path, oracle_path = cluster.directory / "run.bench", cluster.directory / "oracle.bench"
    # The first run fills the caches of filter masks.
    run_driver(cluster, *load, "--editor-rate=1000", "--duration=3", f"--output={run_path}")
    load += [f"--editor-rate={rate}", f"--duration={options.seconds}", *WRITE_OPTIONS]
    run_driver(cluster, *load, f"--output={run_path}")
    run_driver(cluster, "verify", run_path, f"--output={oracle_path}")
    report = json.loads(run_driver(cluster, "report", "--json", run_path, oracle_path))
    # A quantile that falls among failed requests is infinite, which is null in JSON.
    figures = ["failed" if report[name] is None else f"{report[name]:,.0f}" for name in FIGURES]
    pair_rate = report["editor rate"] * options.rows / CORE_COUNT / 1e6
    print_row(cluster.name, f"{rate:,}", *figures, f"{pair_rate:,.0f}")


def measure_concurrent_searches(options: Namespace) -> None:
    """Separate top-50 requests with mixed filters at each of --rates, beside live writes."""
    for _ in range(options.runs):
        for rate in options.rates:
            for node_count in options.nodes:
                with start_cluster(node_count) as cluster:
                    measure_rate(cluster, rate, options)
