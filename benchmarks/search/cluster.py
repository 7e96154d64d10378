"""A temporary `pinrank cluster up` with default options."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow as pa

import pinrank

from ..datasets.vector_files import Vectors
from .workload import Dataset, Ids, Scores, Search

POLL_INTERVAL_SECONDS = 0.1


class Cluster:
    def __init__(self, directory: Path) -> None:
        manifest = json.loads((directory / "cluster.json").read_text())
        urls = [node["flight"] for node in manifest["nodes"]]
        self.name = f"pinrank --nodes {len(urls)}"
        self.directory = directory
        self.environment = {"PINRANK_URL": ",".join(urls), "PINRANK_TOKEN": manifest["token"]}
        self.client = pinrank.connect(urls, manifest["token"])

    def sum_search_status(self, field: str) -> int:
        return sum(node["status"]["search"][field] for node in self.client.get_status()["nodes"])

    def wait_until_optimized(self) -> None:
        """Wait until all segments are in memory and their background optimization has ended."""
        fields = ["loading_segment_count", "optimizing_segment_count"]
        time.sleep(POLL_INTERVAL_SECONDS)
        while any(map(self.sum_search_status, fields)):
            time.sleep(POLL_INTERVAL_SECONDS)

    def load_dataset(self, dataset: Dataset) -> None:
        self.table = self.client.create_table(
            "vectors", dataset.create_batches(), vector_column="vector", metric=dataset.metric
        )
        self.wait_until_optimized()

    def send_request(self, search: Search, queries: Vectors) -> pa.Table:
        return self.table.search(queries, search.k, where=search.where, columns=[]).to_arrow()


def decode_replies(search: Search, replies: list[pa.Table]) -> tuple[Ids, Scores]:
    """Return the IDs and the scores, with one row for each query."""
    rows = pa.concat_tables(replies)
    shape = (len(search.queries), -1)
    return rows["id"].to_numpy().reshape(shape), rows["_score"].to_numpy().reshape(shape)


@contextmanager
def start_cluster(node_count: int) -> Iterator[Cluster]:
    with TemporaryDirectory() as directory:
        options = ["--port=0", f"--nodes={node_count}", f"--data-dir={directory}"]
        command = ["pinrank", "cluster", "up", *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not Path(directory, "cluster.json").exists():
                    if process.poll() is not None:
                        raise subprocess.CalledProcessError(process.returncode, command)
                    time.sleep(POLL_INTERVAL_SECONDS)
                yield Cluster(Path(directory))
            finally:
                process.terminate()
