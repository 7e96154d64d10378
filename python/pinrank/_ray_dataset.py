"""Subclasses of Ray's classes that deliver every row in order, or keep raising.

Ray has no public way to replace its splitter or its iterators, and its methods return its own
classes. So each object that derives from a pinrank dataset is given a subclass, and no other is.
"""

import copy
import dataclasses
import functools
import inspect
import itertools
from collections.abc import Callable, Iterator
from typing import Any, TypeVar, cast

import ray
from ray.data import DataContext, DataIterator
from ray.data._internal.block_batching.interfaces import Batch, BatchMetadata
from ray.data._internal.block_batching.iter_batches import BatchIterator
from ray.data._internal.delegating_block_builder import DelegatingBlockBuilder
from ray.data._internal.execution.interfaces import BlockEntry, RefBundle
from ray.data._internal.execution.operators.output_splitter import OutputSplitter
from ray.data._internal.execution.streaming_executor import StreamingExecutor
from ray.data._internal.iterator.iterator_impl import DataIteratorImpl
from ray.data._internal.iterator.stream_split_iterator import StreamSplitDataIterator
from ray.data._internal.logical.interfaces import LogicalPlan
from ray.data._internal.logical.operators import InputData
from ray.data._internal.util import create_streaming_split_dataset
from ray.data.block import BlockAccessor, BlockMetadata
from ray.data.checkpoint.iterator import CheckpointingBatchIterator
from ray.data.dataset import Dataset, MaterializedDataset
from ray.data.grouped_data import GroupedData
from ray.data.iterator import _IterableFromIterator

from ._iteration import guard_iteration

_Value = TypeVar("_Value")
_Class = TypeVar("_Class", bound=type)

_SUBCLASSES: dict[type, type] = {}
# In the context of a shard of `split` that has an extra row, and so in those of its derivatives.
_ROW_COUNT_KEY = "pinrank_shard_row_count"


def assign_subclass(value: _Value) -> _Value:
    """Give `value`, or each item of a list or tuple, the subclass of its class, if there is one."""
    for item in value if isinstance(value, list | tuple) else [value]:
        if subclass := _SUBCLASSES.get(type(item)):
            item.__class__ = subclass
    return value


def _register_subclass(subclass: _Class) -> _Class:
    base = subclass.__bases__[0]
    for name, member in vars(subclass).items():
        # Ray would never call such a method, and would lose rows without an error.
        if inspect.isfunction(member) and not hasattr(base, name):
            raise ImportError(f"pinrank.ray needs a version of Ray with {base.__name__}.{name}")
    _SUBCLASSES[base] = subclass
    return subclass


def _propagate_subclasses(subclass: _Class) -> _Class:
    """Apply `assign_subclass` to the result of each public method."""

    def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def call_method(*arguments: Any, **options: Any) -> Any:
            value = method(*arguments, **options)
            is_generator = inspect.isgenerator(value) or isinstance(value, map)
            return guard_iteration(value) if is_generator else assign_subclass(value)

        return call_method

    for name in dir(subclass):
        member = inspect.getattr_static(subclass, name)
        if inspect.isfunction(member) and not name.startswith("_"):
            setattr(subclass, name, wrap_method(member))
    return subclass


@_register_subclass
class OrderedContext(DataContext):
    """Keeps `preserve_order` when `execution_options` is replaced, as Ray Train does."""

    def __setattr__(self, name: str, value: Any) -> None:
        if name == "execution_options" and self.execution_options.preserve_order:
            value = copy.copy(value)
            value.preserve_order = True
        super().__setattr__(name, value)


class ExtraRowMetadata(BlockMetadata):
    """Marks the block of the row that Ray would drop from an equal shard."""


def _mark_extra_row(bundle: RefBundle) -> RefBundle:
    """Mark the block of a bundle that has one row."""
    (block,) = (block for block in bundle.blocks if block.metadata.num_rows)
    block = BlockEntry(block.ref, ExtraRowMetadata(**vars(block.metadata)))
    return dataclasses.replace(bundle, blocks=(block,), slices=None)


@_register_subclass
class ShardBatchIterator(BatchIterator):
    """Appends a shard's extra row to its last batch.

    A worker that had one more batch than the others would block in its collective operations.
    """

    # The row count of a shard of `split`, with its extra row. A streaming shard marks that row.
    row_count: int | None = None
    _extra_block: Any = None

    def _pipeline(self, ref_bundles: Iterator[RefBundle]) -> Iterator[Any]:
        def remove_extra_row() -> Iterator[RefBundle]:
            for bundle in ref_bundles:
                blocks = list(bundle.blocks)
                if blocks and isinstance(blocks[-1].metadata, ExtraRowMetadata):
                    self._extra_block = ray.get(blocks.pop().ref)  # type: ignore[call-overload]
                if blocks:
                    yield dataclasses.replace(bundle, blocks=tuple(blocks), slices=None)

        # In a shard of `split`, a mark is that of an earlier streaming split.
        return super()._pipeline(ref_bundles if self.row_count else remove_extra_row())

    def _blocks_to_batches(self, blocks: Iterator[Any]) -> Iterator[Batch]:
        def remove_extra_row() -> Iterator[Any]:
            row_count = 0
            for resolved in blocks:
                accessor = BlockAccessor.for_block(resolved.block)
                if not (length := accessor.num_rows()):
                    continue
                # A row that is not the last, as in a union of shards, keeps its position.
                if row_count == self.row_count:
                    yield dataclasses.replace(resolved, block=self._extra_block)
                    self._extra_block = None
                row_count += length
                if row_count == self.row_count:
                    self._extra_block = accessor.slice(length - 1, length)
                    yield dataclasses.replace(resolved, block=accessor.slice(0, length - 1))
                else:
                    yield resolved

        last_batch = None
        for batch in super()._blocks_to_batches(remove_extra_row()):
            if last_batch:
                yield last_batch
            last_batch = batch
        if self._extra_block is not None and not self._drop_last:
            builder = DelegatingBlockBuilder()  # type: ignore[no-untyped-call]
            if last_batch:
                builder.add_block(last_batch.data)
            builder.add_block(self._extra_block)
            metadata = last_batch.metadata if last_batch else BatchMetadata(batch_idx=0)
            metadata.num_rows += 1
            last_batch = Batch(metadata, builder.build())
        if last_batch:
            yield last_batch


@_register_subclass
class CheckpointingShardBatchIterator(CheckpointingBatchIterator, ShardBatchIterator):
    """`ShardBatchIterator` is last, so that a checkpoint records the extra row."""


@_register_subclass
class OrderedSplitter(OutputSplitter):
    """Keeps each shard in order. Equal shards differ by at most one row, and none is dropped."""

    # The number of shards that have received their last rows.
    _finished_count = 0

    def _add_input_inner(self, bundle: RefBundle, input_index: int) -> None:
        # A shard would read the blocks of one bundle from the last to the first.
        for block, block_slice in zip(bundle.blocks, bundle.slices or (), strict=True):
            # The mark of an earlier split is not this one's, and a shard keeps only one such row.
            if isinstance(block.metadata, ExtraRowMetadata):
                block = BlockEntry(block.ref, BlockMetadata(**vars(block.metadata)))
            part = dataclasses.replace(bundle, blocks=(block,), slices=(block_slice,))
            super()._add_input_inner(part, input_index)

    def _split_from_buffer(self, nrow: int) -> list[RefBundle]:
        """Return the last `nrow` rows of the next shard, and one of those that Ray would drop."""

        def take_rows(row_count: int) -> list[RefBundle]:
            bundle_count = len(self._buffer)
            bundles = OutputSplitter._split_from_buffer(self, row_count)
            # Ray appends the remainder of a split bundle. Move the later bundles behind it.
            for _ in range(bundle_count - len(bundles)):
                self._buffer.add(self._buffer.get_next())
            return bundles

        if self._finished_count == 0:
            row_count = sum(self._num_output) + self._buffer.num_rows()
            self._extra_row_count = row_count % len(self._num_output)
        bundles = take_rows(nrow)
        if self._finished_count < self._extra_row_count:
            bundles += take_rows(1)
            bundles[-1] = _mark_extra_row(bundles[-1])
        self._finished_count += 1
        return bundles


@_register_subclass
class OrderedExecutor(StreamingExecutor):
    def execute(self, dag: Any, *arguments: Any, **options: Any) -> Any:
        return super().execute(assign_subclass(dag), *arguments, **options)


@_propagate_subclasses
@_register_subclass
class OrderedDataset(Dataset):
    def streaming_split(
        self, n: int, *, equal: bool = False, locality_hints: list[str] | None = None
    ) -> list[DataIterator]:
        dataset = create_streaming_split_dataset(
            self, n, equal=equal, locality_hints=locality_hints
        )
        return [*StreamSplitDataIterator.create(assign_subclass(dataset), n, locality_hints)]

    def split(
        self, n: int, *, equal: bool = False, locality_hints: list[Any] | None = None
    ) -> list[MaterializedDataset[Any]]:
        # Ray would reorder the blocks for `locality_hints`.
        if not equal or n <= 0:
            return list(super().split(n))
        dataset = self.materialize()
        row_count, extra_row_count = divmod(dataset.count(), n)
        sizes = [row_count + (index < extra_row_count) for index in range(n)]
        parts = dataset.split_at_indices(list(itertools.accumulate(sizes)))[:n]
        shards: list[MaterializedDataset[Any]] = []
        for part, size in zip(parts, sizes, strict=True):
            part.context.set_config(_ROW_COUNT_KEY, size if size > row_count else None)
            # One bundle, as in Ray's shards: a union would interleave several.
            plan = LogicalPlan(InputData(input_data=[part._execute()]), part.context)
            shards.append(MaterializedDataset(plan, part.context, part._raw_stats()))
        return shards

    def _create_executor(self) -> StreamingExecutor:
        return assign_subclass(super()._create_executor())


@_register_subclass
class OrderedMaterializedDataset(MaterializedDataset[Any], OrderedDataset):
    """`OrderedDataset` is last, because its wrappers would hide the other base's overrides."""


@_propagate_subclasses
@_register_subclass
class OrderedGroupedData(GroupedData):
    pass


@_propagate_subclasses
@_register_subclass
class GuardedDataIterator(DataIteratorImpl):
    def _create_batch_iterator(self, *arguments: Any, **options: Any) -> BatchIterator:
        batches = super()._create_batch_iterator(*arguments, **options)
        if row_count := self.get_context().get_config(_ROW_COUNT_KEY):
            cast(ShardBatchIterator, assign_subclass(batches)).row_count = row_count
        return batches


@_propagate_subclasses
@_register_subclass
class GuardedShardIterator(StreamSplitDataIterator):
    def _create_batch_iterator(self, *arguments: Any, **options: Any) -> BatchIterator:
        batches = super()._create_batch_iterator(*arguments, **options)
        return assign_subclass(batches) if batches._batch_size else batches

    def materialize(self) -> MaterializedDataset[Any]:
        dataset = super().materialize()
        # From here on it is like a shard of `split`, because a transformation loses the mark.
        blocks = dataset._execute().blocks
        has_extra_row = any(isinstance(block.metadata, ExtraRowMetadata) for block in blocks)
        dataset.context.set_config(_ROW_COUNT_KEY, dataset.count() if has_extra_row else None)
        return dataset


@_register_subclass
class GuardedIterable(_IterableFromIterator[Any]):
    def __iter__(self) -> Iterator[Any]:
        return guard_iteration(self.iterator_gen())
