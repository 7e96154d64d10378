"""Adapts the data that a write accepts to one stream of record batches."""

import itertools
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa

from .errors import InvalidArgumentError

ArrowData: TypeAlias = Any
"""An Arrow stream, a scanner, a dataset, a mapping of columns, or an iterable of any of these."""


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
        return pa.Table.from_pandas(data, preserve_index=any(data.index.names)).to_reader()
    if hasattr(data, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(data)
    # These belong to Lance and pyarrow scanners, their datasets, and a Polars LazyFrame.
    for method_name in ("to_reader", "scanner", "collect_batches"):
        if hasattr(data, method_name):
            return open_reader(getattr(data, method_name)())
    if isinstance(data, Iterable) and not isinstance(data, str | bytes):
        return concatenate_readers(open_reader(item) for item in data)
    raise InvalidArgumentError(f"data of type {type(data).__name__} is not Arrow data")


def concatenate_readers(readers: Iterator[pa.RecordBatchReader]) -> pa.RecordBatchReader:
    first_reader = next(readers, None)
    if first_reader is None:
        raise InvalidArgumentError("data is an empty iterable, so it has no schema")
    batches = itertools.chain(first_reader, itertools.chain.from_iterable(readers))
    return pa.RecordBatchReader.from_batches(first_reader.schema, batches)


def convert_column(name: str, column: Any) -> Any:
    """Convert a NumPy matrix to a fixed-size list array, and leave the rest to pyarrow."""
    if column is None or np.isscalar(column):
        raise InvalidArgumentError(
            f"column {name!r} is a single value; convert rows with pyarrow.Table.from_pylist"
        )
    if isinstance(column, np.ndarray) and column.ndim == 2:
        return pa.FixedSizeListArray.from_arrays(column.reshape(-1), column.shape[1])
    return column
