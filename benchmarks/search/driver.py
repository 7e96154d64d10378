"""The table of `pinrank-bench`, with random vectors and no blobs, and runs against it."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import pinrank

from .cluster import Cluster

TABLE_NAME = "photos"
TABLE_OPTIONS = [
    f"--table={TABLE_NAME}",
    "--profile=baseline",
    "--vectors=random",
    "--metric=dot",
    "--blob-bytes=0",
]


class Driver:
    def __init__(self, cluster: Cluster, table_options: list[str]) -> None:
        self.cluster, self.table_options = cluster, table_options
        self.run_path = cluster.directory / "run.bench"
        self.csv_path = cluster.directory / "run.csv"

    @classmethod
    def load_table(cls, cluster: Cluster, row_count: int, *options: str) -> "Driver":
        driver = cls(cluster, [f"--rows={row_count}", *TABLE_OPTIONS, *options])
        driver.run_command("load", "--commits=4", *driver.table_options)
        cluster.wait_until_optimized()
        return driver

    @property
    def table(self) -> pinrank.Table:
        return self.cluster.client.open_table(TABLE_NAME)

    def run_command(self, *arguments: str | Path) -> str:
        environment = os.environ | self.cluster.environment
        return subprocess.check_output(["pinrank-bench", *arguments], env=environment, text=True)

    def run_load(self, *options: str) -> None:
        output_options = ["--progress-interval=0", f"--output={self.run_path}"]
        self.run_command("run", *self.table_options, *options, *output_options)

    def verify_run(self) -> dict[str, Any]:
        """Check the last run, write its seconds to `csv_path`, and return its figures."""
        oracle_path = self.cluster.directory / "oracle.bench"
        self.run_command("verify", self.run_path, f"--output={oracle_path}")
        options = ["--json", f"--csv={self.csv_path}"]
        return dict(json.loads(self.run_command("report", *options, self.run_path, oracle_path)))
