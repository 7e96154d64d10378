"""The partitions of a result as a Ray dataset. Needs `pip install "pinrank[ray]"`."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import pyarrow as pa
from ray.data import Dataset, Datasource, ReadTask, read_datasource
from ray.data.block import BlockMetadata

from ._ray_dataset import assign_subclass
from .client import Client
from .snapshot import Partition, Snapshot

__all__ = ["read_partitions"]


def read_partitions(snapshot: Snapshot, partitions: Sequence[Partition], **options: Any) -> Dataset:
    """Return the rows of `partitions` in rank order, with one Ray task for each partition.

    The dataset keeps the lease of `snapshot` alive, until that is released. `options` are those of
    `ray.data.read_datasource`, such as `concurrency`.
    """
    options.setdefault("override_num_blocks", len(partitions))
    dataset: Dataset = read_datasource(_PartitionSource(snapshot, partitions), **options)
    # By default Ray emits blocks as they finish. Derived datasets inherit this context.
    assign_subclass(dataset.context).execution_options.preserve_order = True
    return assign_subclass(dataset)


class _PartitionSource(Datasource):
    def __init__(self, snapshot: Snapshot, partitions: Sequence[Partition]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._snapshot = snapshot
        self._partitions = list(partitions)

    def estimate_inmemory_data_size(self) -> None:
        return None

    def get_read_tasks(self, parallelism: int, *arguments: Any, **options: Any) -> list[ReadTask]:
        # A task gets no copy of the snapshot, which an idle Ray worker would renew without end.
        return [
            ReadTask(
                partial(_read_block, self._snapshot._client, partition),
                BlockMetadata(num_rows=partition.row_count, size_bytes=None, exec_stats=None),
            )
            for partition in self._partitions
        ]


def _read_block(client: Client, partition: Partition) -> list[pa.Table]:
    """Read a partition into one block, whose layout is the same on every attempt.

    Ray splits a task's output by its size, and skips the blocks that an earlier attempt delivered.
    The batches of a stream may end at other rows in a retry, which would repeat or omit rows.
    """
    return [partition.read(client).to_arrow().combine_chunks()]
