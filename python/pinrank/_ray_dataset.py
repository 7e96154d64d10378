"""Subclasses of Ray's classes that deliver every row in order, or keep raising.

Ray has no public way to replace its splitter or its iterators, and its methods return its own
classes. So each object that derives from a pinrank dataset is given a subclass, and no other is.
"""

import copy
import dataclasses
import functools
import inspect
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from ray.data import DataContext, DataIterator
from ray.data._internal.execution.interfaces import RefBundle
from ray.data._internal.execution.operators.output_splitter import OutputSplitter
from ray.data._internal.execution.streaming_executor import StreamingExecutor
from ray.data._internal.iterator.iterator_impl import DataIteratorImpl
from ray.data._internal.iterator.stream_split_iterator import StreamSplitDataIterator
from ray.data._internal.util import create_streaming_split_dataset
from ray.data.dataset import Dataset, MaterializedDataset
from ray.data.grouped_data import GroupedData
from ray.data.iterator import _IterableFromIterator

from ._iteration import guard_iteration

_Value = TypeVar("_Value")
_Class = TypeVar("_Class", bound=type)

_SUBCLASSES: dict[type, type] = {}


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


@_register_subclass
class OrderedSplitter(OutputSplitter):
    """Keeps each shard in order. Equal shards differ by at most one row, and none is dropped."""

    # The number of shards that have received their last rows.
    _finished_count = 0

    def _add_input_inner(self, bundle: RefBundle, input_index: int) -> None:
        # A shard would read the blocks of one bundle from the last to the first.
        for block in bundle.blocks:
            part = dataclasses.replace(bundle, blocks=(block,))
            super()._add_input_inner(part, input_index)

    def _split_from_buffer(self, nrow: int) -> list[RefBundle]:
        """Return the last `nrow` rows of the next shard, and one of those that Ray would drop."""
        if self._finished_count == 0:
            row_count = sum(self._num_output) + self._buffer.num_rows()
            self._extra_row_count = row_count % len(self._num_output)
        bundle_count = len(self._buffer)
        bundles = super()._split_from_buffer(nrow + (self._finished_count < self._extra_row_count))
        self._finished_count += 1
        # Ray appends the remainder of a split bundle. Move the bundles that follow it behind it.
        for _ in range(bundle_count - len(bundles)):
            self._buffer.add(self._buffer.get_next())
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
    pass


@_propagate_subclasses
@_register_subclass
class GuardedShardIterator(StreamSplitDataIterator):
    pass


@_register_subclass
class GuardedIterable(_IterableFromIterator[Any]):
    def __iter__(self) -> Iterator[Any]:
        return guard_iteration(self.iterator_gen())
