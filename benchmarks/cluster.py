"""A temporary `pinrank cluster up`. `pinrank` must be on PATH. Data is stored under TMPDIR."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import pinrank

POLL_INTERVAL_SECONDS = 0.1


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        manifest = json.loads((directory / "cluster.json").read_text())
        self.directory = directory
        self.token: str = manifest["token"]
        self.urls: list[str] = [node["flight"] for node in manifest["nodes"]]
        self.node_process_ids: list[int] = [node["pid"] for node in manifest["nodes"]]
        self.client = pinrank.connect(self.urls, self.token)
        self.environment = {"PINRANK_URL": ",".join(self.urls), "PINRANK_TOKEN": self.token}

    def sum_search_status(self, field: str) -> int:
        return sum(node["status"]["search"][field] for node in self.client.get_status()["nodes"])

    def wait_until_optimized(self) -> None:
        """Wait until all segments are in memory and their background optimization has ended."""
        fields = ["loading_segment_count", "optimizing_segment_count"]
        time.sleep(POLL_INTERVAL_SECONDS)
        while any(map(self.sum_search_status, fields)):
            time.sleep(POLL_INTERVAL_SECONDS)


@contextmanager
def run_cluster(node_count: int, *options: str) -> Iterator[Path]:
    """Yield the cluster's data directory once all its nodes serve."""
    with TemporaryDirectory() as directory:
        command = ["pinrank", "cluster", "up", "--port=0", *options]
        command += [f"--nodes={node_count}", f"--data-dir={directory}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not Path(directory, "cluster.json").exists():
                    if process.poll() is not None:
                        raise subprocess.CalledProcessError(process.returncode, command)
                    time.sleep(POLL_INTERVAL_SECONDS)
                yield Path(directory)
            finally:
                process.terminate()
