"""Adapts the data that a write accepts to one stream of record batches."""

import inspect
import itertools
import uuid
from collections.abc import Collection, Iterable, Iterator, Mapping, Set, ValuesView
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa

from ._inference import convert_ndarray, convert_objects, find_imported_module, transpose_rows
from ._polars import generate_frames
from .errors import InvalidArgumentError
from .result import Result

ArrowData: TypeAlias = Any
"""An Arrow stream, a scanner, a dataset, a mapping of columns, or an iterable of these or rows."""


def open_reader(data: ArrowData, *, fill_omitted: bool) -> pa.RecordBatchReader:
    """Return a reader that pulls from `data` on demand.

    A column that only some rows or files of `data` have is null in the others if `fill_omitted` is
    true. Otherwise it is an error, because that null would erase a stored value.
    """
    if isinstance(data, pa.RecordBatchReader):
        # Exporting it as a C stream would replace the exceptions of its source.
        return data
    if isinstance(data, Result):
        return data.to_reader()
    if isinstance(data, pa.Schema):
        return pa.RecordBatchReader.from_batches(data, [])
    if isinstance(data, Mapping):
        columns = {name: data[name] for name in data}
        check_series_order(columns)
        return pa.table(
            {name: convert_column(name, columns[name], fill_omitted) for name in columns}
        ).to_reader()
    classes = [data.__class__]
    if (pandas := find_imported_module("pandas", classes)) and isinstance(data, pandas.DataFrame):
        return convert_frame(data, fill_omitted).to_reader()
    if pandas and isinstance(data, pandas.Series) and data.dtype == object:
        # Its C stream is pyarrow's inference, which fills omitted keys and truncates values.
        return open_iterable([replace_missing_values(row, pandas) for row in data], fill_omitted)
    if (lance := find_imported_module("lance", classes)) and isinstance(data, lance.LanceDataset):
        # By default, Lance returns the position and size of a blob instead of its bytes.
        has_option = "blob_handling" in inspect.signature(data.scanner).parameters
        options = {"blob_handling": "all_binary"} if has_option else {}
        return data.scanner(**options).to_reader()
    datasets = find_imported_module("pyarrow.dataset", classes)
    # Lance's scanner is a subclass without fragments.
    if datasets and (isinstance(data, datasets.Dataset) or type(data) is datasets.Scanner):
        from ._datasets import open_dataset
        from .dataset import SnapshotDataset

        if isinstance(data, SnapshotDataset):
            # It has no fragments, and its scanner alters no value.
            return data.scanner().to_reader()
        return open_dataset(data, fill_omitted)
    if (polars := find_imported_module("polars", classes)) and isinstance(
        data, polars.DataFrame | polars.LazyFrame
    ):
        for name, dtype in data.collect_schema().items():
            # Polars exports the addresses of the objects.
            if dtype == polars.Object:
                raise InvalidArgumentError(
                    f"column {name!r} has the Polars type Object; convert it to the values' type"
                )
        if isinstance(data, polars.LazyFrame):
            return open_iterable(generate_frames(data), fill_omitted)
    if hasattr(data, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(data)
    # These belong to Lance and pyarrow scanners, and their datasets.
    for method_name in ("to_reader", "scanner"):
        if hasattr(data, method_name):
            return open_reader(getattr(data, method_name)(), fill_omitted=fill_omitted)
    if isinstance(data, Iterable) and not isinstance(data, str | bytes):
        return open_iterable(data, fill_omitted)
    raise InvalidArgumentError(f"data of type {type(data).__name__} is not Arrow data")


def is_in_memory(data: ArrowData) -> bool:
    """Return whether all rows of `data` are in memory already, unlike those of a stream."""
    if isinstance(data, list | tuple):
        return all(map(is_in_memory, data))
    modules = (find_imported_module(name, [data.__class__]) for name in ("pandas", "polars"))
    frames = [module.DataFrame for module in modules if module]
    return isinstance(data, (pa.Table, pa.RecordBatch, Mapping, *frames))


def copy_value(value: Any) -> Any:
    """Copy the mutable parts of a value, which an iterator may reuse for its next item.

    A lazy mapping runs the caller's code. `map` would take its `StopIteration` for the last item.
    """
    match value:
        case str() | int() | float() | bytes() | None:
            return value
        case np.ndarray():
            return np.frompyfunc(copy_value, 1, 1)(value) if value.dtype == object else value.copy()
        case bytearray() | memoryview():
            return bytes(value)
        case Mapping():
            return {key: copy_value(item) for key, item in value.items()}
        case list() | ValuesView():
            return [copy_value(item) for item in value]
        case tuple():
            return tuple(copy_value(item) for item in value)
        case set():
            return set(value)
        case pa.Array():
            return pa.concat_arrays([value])
        case pa.Scalar():
            return pa.concat_arrays([pa.repeat(value, 1)])[0]
    return value


def is_single_value(value: Any) -> bool:
    return isinstance(value, uuid.UUID) or np.isscalar(value)


def open_iterable(data: Iterable[Any], fill_omitted: bool) -> pa.RecordBatchReader:
    items = iter(data)
    first_items = list(itertools.islice(items, 1))
    if not first_items:
        raise InvalidArgumentError("data is an empty iterable, so it has no schema")
    # Unlike a mapping of columns, a row has a single value as its ID.
    if isinstance(first_items[0], Mapping) and any(map(is_single_value, first_items[0].values())):
        items = itertools.chain(first_items, items)
        rows = list(data) if isinstance(data, list | tuple) else [copy_value(row) for row in items]
        if not all(isinstance(row, Mapping) for row in rows):
            raise InvalidArgumentError("data mixes rows with items that are not mappings")
        if not fill_omitted:
            for index, row in enumerate(rows):
                check_same_columns(rows[0].keys(), row.keys(), "row", index)
        return open_reader(transpose_rows(rows), fill_omitted=fill_omitted)
    first_reader = open_reader(first_items[0], fill_omitted=fill_omitted)
    schema = first_reader.schema

    def generate_batches() -> Iterator[pa.RecordBatch]:
        yield from first_reader
        for index, item in enumerate(items, start=1):
            for batch in open_reader(item, fill_omitted=fill_omitted):
                check_same_columns(schema.names, batch.schema.names, "item", index)
                yield batch

    return pa.RecordBatchReader.from_batches(schema, generate_batches())


def check_same_columns(
    first_names: Collection[str], names: Collection[str], unit: str, index: int
) -> None:
    """Raise unless `names`, of the `unit` (row or item) at `index`, are those of the first."""
    if names != first_names and (difference := set(first_names).symmetric_difference(names)):
        raise InvalidArgumentError(
            f"only one of {unit}s 0 and {index} of data has column {min(difference, key=str)!r}; "
            f"every {unit} must have the same columns. Write each set of columns in its own call, "
            "or pass None to store a null"
        )


def check_series_order(columns: Mapping[str, Any]) -> None:
    """Raise if two pandas series have one label at different positions.

    Columns are joined by position, but their owner may expect pandas' join by label.
    """
    classes = {column.__class__ for column in columns.values()}
    if not (pandas := find_imported_module("pandas", classes)):
        return
    indexes = [
        (name, column.index)
        for name, column in columns.items()
        if isinstance(column, pandas.Series)
    ]
    for (first_name, first_index), (name, index) in itertools.combinations(indexes, 2):
        if len(index) != len(first_index) or index.equals(first_index):
            continue
        first_labels, labels = (
            first_index.to_flat_index().astype(object),
            index.to_flat_index().astype(object),
        )
        if labels[labels != first_labels].isin(first_labels).any():
            raise InvalidArgumentError(
                f"columns {first_name!r} and {name!r} are pandas series whose indexes have equal "
                "labels at different positions; pass pandas.DataFrame(data) to join them by label, "
                "or each series' to_numpy() to join them by position"
            )


def convert_frame(frame: Any, fill_omitted: bool) -> pa.Table:
    """Convert a pandas frame. Each named level of its index becomes a column."""
    index_names = [name for name in frame.index.names if name is not None]
    levels = [(name, frame.index.get_level_values(name)) for name in index_names]
    columns = [*frame.items(), *(level for level in levels if level[0] not in frame.columns)]
    arrays = [convert_column(name, column, fill_omitted) for name, column in columns]
    return pa.table(arrays, names=[str(name) for name, _ in columns])


def replace_missing_values(row: Any, pandas: Any) -> Any:
    """Return an item of a pandas series, with None for each value that is null in a frame."""
    if not isinstance(row, Mapping):
        return row
    return {
        name: None if pandas.api.types.is_scalar(value) and pandas.isna(value) else value
        for name, value in row.items()
    }


def convert_pandas_objects(column: Any, fill_omitted: bool) -> pa.Array:
    """Convert a pandas series, index or array value by value. A missing value becomes null."""
    pairs = zip(column, column.isna(), strict=True)
    values = [None if is_missing else value for value, is_missing in pairs]
    return convert_objects(values, fill_omitted)


def convert_column(name: str, column: Any, fill_omitted: bool) -> Any:
    """Convert a column to Arrow without changing a value."""
    if column is None or is_single_value(column):
        raise InvalidArgumentError(f"column {name!r} is a single value; pass a row as [row]")
    # pyarrow would store the keys or labels of these, or their values in an arbitrary order.
    if isinstance(column, Mapping | Set) or hasattr(type(column), "columns"):
        raise InvalidArgumentError(
            f"column {name!r} is a {type(column).__name__}; expected a sequence of values"
        )
    try:
        return convert_sequence(column, fill_omitted)
    except (ValueError, TypeError, OverflowError, pa.ArrowNotImplementedError) as error:
        raise InvalidArgumentError(f"column {name!r}: {error}") from error


def convert_sequence(column: Any, fill_omitted: bool) -> Any:
    if isinstance(column, pa.Array | pa.ChunkedArray):
        return column
    if isinstance(column, np.ndarray):
        if column.ndim == 2:
            # A `numpy.matrix` keeps two dimensions in every shape.
            matrix = np.asarray(column) if isinstance(column, np.matrix) else column
            items = convert_ndarray(matrix.reshape(-1), fill_omitted=True)
            return pa.FixedSizeListArray.from_arrays(items, column.shape[1])
        return convert_ndarray(column, fill_omitted)
    pandas = find_imported_module("pandas", [column.__class__])
    if pandas and isinstance(column, pandas.Series | pandas.Index):
        if (
            isinstance(column.dtype, pandas.CategoricalDtype)
            and column.dtype.categories.dtype == object
        ):
            codes, categories = (
                column.array.codes,
                convert_sequence(column.dtype.categories, fill_omitted),
            )
            return pa.DictionaryArray.from_arrays(codes, categories, mask=codes < 0)
        if column.dtype != object:
            return pa.array(column)
        return convert_pandas_objects(column, fill_omitted)
    if hasattr(column, "__arrow_c_stream__"):
        if (
            (polars := find_imported_module("polars", [column.__class__]))
            and isinstance(column, polars.Series)
            and column.dtype == polars.Object
        ):
            return convert_objects(column.to_list(), fill_omitted)
        return pa.chunked_array(column)
    if hasattr(column, "__arrow_c_array__") or hasattr(column, "__arrow_array__"):
        return pa.array(column)
    if pandas and isinstance(column, pandas.api.extensions.ExtensionArray):
        return convert_pandas_objects(column, fill_omitted)
    values = column if isinstance(column, list | tuple) else (copy_value(item) for item in column)
    return convert_objects(list(values), fill_omitted)
