"""Converts arguments to the JSON bodies and vector matrices that the native module takes."""

import base64
import datetime
import decimal
import json
import math
from collections.abc import Iterable, Mapping
from typing import Any, SupportsIndex, TypeAlias

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from .errors import InvalidArgumentError

RowIds: TypeAlias = Iterable[SupportsIndex]
Vectors: TypeAlias = npt.ArrayLike


def convert_value(value: Any) -> Any:
    """Return the JSON form of a Python, NumPy or Arrow value."""
    match value:
        case None | int() | str():
            return value
        case float():
            return value if math.isfinite(value) else str(value).replace("nan", "NaN")
        case bytes() | bytearray() | memoryview():
            return base64.b64encode(value).decode()
        case datetime.date() | datetime.time():
            return value.isoformat()
        case decimal.Decimal() | np.datetime64():
            return str(value)
        case datetime.timedelta() | np.timedelta64():
            raise InvalidArgumentError(f"pass {value!r} as a number in the column's unit")
        case np.generic() | np.ndarray():
            return value.tolist() if value.dtype.kind in "iu" else convert_value(value.tolist())
        case pa.Scalar():
            return convert_value(value.as_py())
        case Mapping():
            return {key: convert_value(item) for key, item in value.items()}
        case Iterable():
            return [convert_value(item) for item in value]
    raise InvalidArgumentError(f"a value of type {type(value).__name__} cannot be sent")


encode_json = json.JSONEncoder(default=convert_value, separators=(",", ":")).encode


def encode_request(
    fields: Mapping[str, object], vectors: Vectors | None = None
) -> tuple[str, bytes, int]:
    """Return a read request as JSON, its `vectors` as a float32 matrix, and their dimension."""
    body = encode_json({name: value for name, value in fields.items() if value is not None})
    if vectors is None:
        return body, b"", 0
    matrix = convert_vectors(vectors)
    return body, matrix.tobytes(), matrix.shape[-1]


def convert_vectors(vectors: Vectors) -> npt.NDArray[np.float32]:
    """Round one vector, or a sequence of vectors, to float32."""
    try:
        matrix = np.asarray(vectors)
        if matrix.dtype == object:
            # Arrow and pandas columns convert to arrays of arrays.
            matrix = np.array(matrix.tolist(), dtype=np.float64)
        matrix = matrix.astype(np.float32, casting="same_kind", copy=False)
    except (TypeError, ValueError) as error:
        raise InvalidArgumentError(f"vectors is not a matrix of numbers: {error}") from error
    if matrix.ndim not in (1, 2) or matrix.size == 0:
        raise InvalidArgumentError(
            f"vectors has shape {matrix.shape}; expected one vector or a non-empty matrix"
        )
    return matrix
