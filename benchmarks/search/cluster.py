"""A temporary cluster that holds one table of vectors."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa

from ..cluster import LocalCluster, run_cluster
from ..datasets.vector_files import Vectors
from .workload import Dataset, Ids, Scores, Search


class Cluster(LocalCluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.name = f"pinrank --nodes {len(self.urls)}"

    def create_table(self, dataset: Dataset) -> None:
        self.table = self.client.create_table(
            "vectors", dataset.create_batches(), vector_column="vector", metric=dataset.metric
        )

    def load_dataset(self, dataset: Dataset) -> None:
        """Create the table, and wait until its scan structures suit the queries of `dataset`."""
        self.create_table(dataset)
        self.wait_until_optimized()
        # The first search shows the nodes the queries, and the second starts refitting to them.
        for _ in range(2):
            self.send_request(Search(dataset.queries, len(dataset.queries), k=1), dataset.queries)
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
    with run_cluster(node_count) as directory:
        yield Cluster(directory)
