"""Converts a result to pandas without changing a value."""

import datetime
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_EPOCH = datetime.date(1970, 1, 1)
_DAY_MILLISECONDS = 86_400_000


def convert_to_pandas(table: pa.Table) -> Any:
    """Use pyarrow's default dtype for each column that it preserves, and else a nullable one."""
    import pandas as pd

    def convert_column(column: pa.ChunkedArray) -> Any:
        if all(map(_has_exact_default, column.chunks)):
            return column.to_pandas()
        if pa.types.is_integer(column.type):
            dtype = pd.array(column[:0].drop_null().to_numpy()).dtype
            return column.to_pandas(types_mapper=lambda _: dtype)
        return pd.Series(pd.arrays.ArrowExtensionArray(column))

    columns = dict(zip(table.column_names, map(convert_column, table.columns), strict=True))
    return pd.DataFrame(columns, copy=False)


def _has_exact_default(array: pa.Array, is_nested: bool = False) -> bool:
    data_type = array.type
    if isinstance(array, pa.ExtensionArray):
        # Unlike its integer storage, a period has a null: NaT.
        is_period = not is_nested and data_type.extension_name == "pandas.period"
        return is_period or _has_exact_default(array.storage, is_nested)
    if pa.types.is_integer(data_type):
        return bool(array.null_count == 0)
    if pa.types.is_floating(data_type):
        # NaN is pandas' null, so a stored NaN would be written back as a null.
        return not (is_nested and array.null_count) and not pc.any(pc.is_nan(array)).as_py()
    if pa.types.is_temporal(data_type):
        return not is_nested and _has_exact_temporal_default(array)
    if pa.types.is_struct(data_type):
        return all(_has_exact_default(field, is_nested=True) for field in array.flatten())
    if pa.types.is_fixed_size_binary(data_type) or pa.types.is_decimal(data_type):
        # Inside a list, pyarrow converts no other of these types.
        return not is_nested or bool(pa.types.is_decimal128(data_type))
    if pa.types.is_map(data_type):
        return False
    # pyarrow also converts the items of null and sliced-off lists, which `flatten` would omit.
    return not pa.types.is_nested(data_type) or _has_exact_default(array.values, is_nested=True)


def _has_exact_temporal_default(array: pa.Array) -> bool:
    data_type = array.type
    extremes = pc.min_max(array.view(pa.int32() if data_type.bit_width == 32 else pa.int64()))
    minimum, maximum = (extremes[name].as_py() or 0 for name in ("min", "max"))
    if pa.types.is_date(data_type):
        keys_per_day = _DAY_MILLISECONDS if pa.types.is_date64(data_type) else 1
        first_day, last_day = (datetime.date.min - _EPOCH).days, (datetime.date.max - _EPOCH).days
        return first_day * keys_per_day <= minimum and maximum <= last_day * keys_per_day
    if pa.types.is_time(data_type):
        keys_per_second = {"s": 1, "ms": 10**3, "us": 10**6}.get(data_type.unit, 0)
        return minimum >= 0 and maximum < 86_400 * keys_per_second
    # The smallest int64 is NaT.
    return minimum > -(2**63)
