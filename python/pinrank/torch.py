"""The partitions of a result as a PyTorch dataset. Needs `pip install "pinrank[torch]"`."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import pyarrow as pa
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from ._iteration import guard_iteration
from .snapshot import Partition, Snapshot

__all__ = ["PartitionDataset", "PartitionLoader"]


class PartitionDataset(IterableDataset[Any]):
    """Yields one item for each partition: its `pyarrow.Table`, or `transform` of that table.

    A `DataLoader` with `batch_size=None` returns the items in rank order for any `num_workers`: it
    takes one item from each worker in turn, and the partitions are assigned in the same rotation.
    An item is never partial, so a job that has consumed `n` items resumes with `partitions[n:]`.
    After an exception from a read or from `transform`, the iteration keeps raising and never ends.

    The dataset and each copy of it keep the lease of `snapshot` alive, until that is released. A
    copy that a forked child inherits does so from its first iteration on.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        partitions: Sequence[Partition],
        transform: Callable[[pa.Table], Any] | None = None,
    ) -> None:
        self._snapshot = snapshot
        self._partitions = list(partitions)
        self._transform = transform

    def __len__(self) -> int:
        return len(self._partitions)

    def __iter__(self) -> Iterator[Any]:
        self._snapshot._attach_lease()
        # A retry of the failed partition would shift this worker's items in the rotation.
        return guard_iteration(self._generate_items())

    def _generate_items(self) -> Iterator[Any]:
        worker = get_worker_info()
        start, step = (worker.id, worker.num_workers) if worker else (0, 1)
        for partition in self._partitions[start::step]:
            rows = partition.read(self._snapshot._client).to_arrow()
            yield self._transform(rows) if self._transform else rows


class PartitionLoader(DataLoader[Any]):
    """A `DataLoader` whose iterator keeps raising after any exception, and never ends then.

    That of `DataLoader` skips the items of a dead worker or a failed `collate_fn`, and ends.
    """

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        return guard_iteration(super().__iter__())
