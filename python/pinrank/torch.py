"""The partitions of a result for PyTorch. Needs `pip install "pinrank[torch]"`."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import pyarrow as pa
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from ._iteration import guard_iteration
from .errors import InvalidArgumentError
from .snapshot import Partition, Snapshot

__all__ = ["PartitionLoader"]

# The options of `DataLoader` that would regroup, reorder or drop items.
_REFUSED_OPTIONS = frozenset({"batch_size", "collate_fn", "drop_last", "in_order"})


class PartitionLoader:
    """Yields one item for each partition, in rank order: its table, or `transform` of that table.

    `options`, such as `num_workers` and `pin_memory`, go to a `torch.utils.data.DataLoader`, whose
    workers read and transform the partitions. An item is never partial, so a job that has consumed
    `n` items resumes with `partitions[n:]`. After any exception, the iterator keeps raising and
    never ends.

    The loader and each copy of it keep the lease of `snapshot` alive, until that is released. A
    copy that a forked child inherits does so from its first iteration on.
    """

    def __init__(
        self,
        snapshot: Snapshot,
        partitions: Sequence[Partition],
        transform: Callable[[pa.Table], Any] | None = None,
        **options: Any,
    ) -> None:
        if refused_names := _REFUSED_OPTIONS.intersection(options):
            raise InvalidArgumentError(
                f"PartitionLoader has no option {min(refused_names)!r}: it yields each partition "
                "as one item, in order. The plan's `partitions` sets the size of the items, and "
                "`transform` converts them"
            )
        self._dataset = _PartitionDataset(snapshot, list(partitions), transform)
        self._loader = DataLoader(self._dataset, batch_size=None, **options)

    def __len__(self) -> int:
        return len(self._dataset.partitions)

    def __iter__(self) -> Iterator[Any]:
        self._dataset.snapshot._attach_lease()
        return guard_iteration(self._check_items(iter(self._loader)))

    def _check_items(self, pairs: Iterator[Any]) -> Iterator[Any]:
        """PyTorch can skip items and end normally, as when two iterators share their workers."""
        for expected_index in range(len(self)):
            index, item = next(pairs, (None, None))
            if index != expected_index:
                raise InvalidArgumentError(
                    f"the DataLoader skipped partition {expected_index}; with persistent_workers, "
                    "only the newest iterator may be used"
                )
            yield item
        # This ends the workers.
        next(pairs, None)


class _PartitionDataset(IterableDataset[Any]):
    """Yields each item with its index, in the rotation in which a `DataLoader` takes them."""

    def __init__(
        self,
        snapshot: Snapshot,
        partitions: list[Partition],
        transform: Callable[[pa.Table], Any] | None,
    ) -> None:
        self.snapshot, self.partitions, self.transform = snapshot, partitions, transform

    def __iter__(self) -> Iterator[Any]:
        worker = get_worker_info()
        start, step = (worker.id, worker.num_workers) if worker else (0, 1)
        for index in range(start, len(self.partitions), step):
            rows = self.partitions[index].read(self.snapshot._client).to_arrow()
            yield index, self.transform(rows) if self.transform else rows
