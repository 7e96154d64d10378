"""Adapts the data that a write accepts to one stream of record batches."""

import inspect
import itertools
import sys
from collections.abc import Iterable, Iterator, Mapping, Set
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa

from ._inference import convert_ndarray, convert_objects, transpose_rows
from .errors import InvalidArgumentError

ArrowData: TypeAlias = Any
"""An Arrow stream, a scanner, a dataset, a mapping of columns, or an iterable of these or rows."""


def open_reader(data: ArrowData) -> pa.RecordBatchReader:
    """Return a reader that pulls from `data` on demand."""
    if isinstance(data, pa.RecordBatchReader):
        # Exporting it as a C stream would replace the exceptions of its source.
        return data
    if isinstance(data, pa.Schema):
        return pa.RecordBatchReader.from_batches(data, [])
    if isinstance(data, Mapping):
        return pa.table({name: convert_column(name, data[name]) for name in data}).to_reader()
    if "pandas" in sys.modules and isinstance(data, sys.modules["pandas"].DataFrame):
        return convert_frame(data).to_reader()
    if "lance" in sys.modules and isinstance(data, sys.modules["lance"].LanceDataset):
        # By default, Lance returns the position and size of a blob instead of its bytes.
        has_option = "blob_handling" in inspect.signature(data.scanner).parameters
        return open_reader(data.scanner(**{"blob_handling": "all_binary"} if has_option else {}))
    if hasattr(data, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(data)
    # These belong to Lance and pyarrow scanners, their datasets, and a Polars LazyFrame.
    for method_name in ("to_reader", "scanner", "collect_batches"):
        if hasattr(data, method_name):
            return open_reader(getattr(data, method_name)())
    if isinstance(data, Iterable) and not isinstance(data, str | bytes):
        return open_iterable(iter(data))
    raise InvalidArgumentError(f"data of type {type(data).__name__} is not Arrow data")


def is_in_memory(data: ArrowData) -> bool:
    """Return whether all rows of `data` are in memory already, unlike those of a stream."""
    if isinstance(data, list | tuple):
        return all(map(is_in_memory, data))
    frames = [sys.modules[name].DataFrame for name in ("pandas", "polars") if name in sys.modules]
    return isinstance(data, (pa.Table, pa.RecordBatch, Mapping, *frames))


def open_iterable(items: Iterator[Any]) -> pa.RecordBatchReader:
    first_items = list(itertools.islice(items, 1))
    if not first_items:
        raise InvalidArgumentError("data is an empty iterable, so it has no schema")
    # Unlike a mapping of columns, a row has a single value as its ID.
    if isinstance(first_items[0], Mapping) and any(map(np.isscalar, first_items[0].values())):
        rows = [*first_items, *items]
        if not all(isinstance(row, Mapping) for row in rows):
            raise InvalidArgumentError("data mixes rows with items that are not mappings")
        return open_reader(transpose_rows(rows))
    first_reader = open_reader(first_items[0])
    later_batches = itertools.chain.from_iterable(map(open_reader, items))
    batches = itertools.chain(first_reader, later_batches)
    return pa.RecordBatchReader.from_batches(first_reader.schema, batches)


def convert_frame(frame: Any) -> pa.Table:
    """Convert a pandas frame. Each named level of its index becomes a column."""
    index_names = [name for name in frame.index.names if name is not None]
    levels = [(name, frame.index.get_level_values(name)) for name in index_names]
    columns = [*frame.items(), *(level for level in levels if level[0] not in frame.columns)]
    arrays = [convert_column(name, column) for name, column in columns]
    return pa.table(arrays, names=[str(name) for name, _ in columns])


def convert_column(name: str, column: Any) -> Any:
    """Convert a column to Arrow without changing a value."""
    if column is None or np.isscalar(column):
        raise InvalidArgumentError(f"column {name!r} is a single value; pass a row as [row]")
    # pyarrow would store the keys or labels of these, or their values in an arbitrary order.
    if isinstance(column, Mapping | Set) or hasattr(type(column), "columns"):
        raise InvalidArgumentError(
            f"column {name!r} is a {type(column).__name__}; expected a sequence of values"
        )
    try:
        return convert_sequence(column)
    except (ValueError, TypeError, OverflowError, pa.ArrowNotImplementedError) as error:
        raise InvalidArgumentError(f"column {name!r}: {error}") from error


def convert_sequence(column: Any) -> Any:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    if isinstance(column, np.ndarray):
        if column.ndim == 2:
            items = convert_sequence(column.reshape(-1))
            return pa.FixedSizeListArray.from_arrays(items, column.shape[1])
        return convert_ndarray(column)
    if (pandas := sys.modules.get("pandas")) and isinstance(column, pandas.Series | pandas.Index):
        if column.dtype != object:
            return pa.array(column)
        pairs = zip(column, column.isna(), strict=True)
        return convert_objects([None if is_missing else value for value, is_missing in pairs])
    if hasattr(column, "__arrow_c_stream__"):
        return pa.chunked_array(column)
    if hasattr(column, "__arrow_c_array__") or hasattr(column, "__arrow_array__"):
        return pa.array(column)
    return convert_objects(list(column))
