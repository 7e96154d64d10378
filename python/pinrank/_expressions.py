"""Translates a pyarrow expression to a SQL predicate that accepts at least its rows.

The caller evaluates the expression on those rows, so a part without a translation costs only time.
Both order NaN above every number, as Polars expects. See journal/snapshot-dataset.md.
"""

from __future__ import annotations

import math
import re
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from . import _native
from .errors import InvalidArgumentError

# The limits of a predicate, with a margin for the parentheses of a single condition.
_MAX_BYTES, _MAX_CONDITION_COUNT, _MAX_DEPTH = 1 << 20, 10_000, 60
_OPERATORS = {
    "equal": "=",
    "not_equal": "<>",
    "less": "<",
    "less_equal": "<=",
    "greater": ">",
    "greater_equal": ">=",
}
_CONNECTIVES = {"and_kleene": "AND", "or_kleene": "OR"}


@dataclass
class _Call:
    name: str
    arguments: list[Any] = field(default_factory=list)
    """Each is a `_Condition`, a `pa.Field`, a `pa.Scalar`, or None for anything else."""
    options: Any = None
    expressions: list[pc.Expression] = field(default_factory=list)
    """The arguments, for pyarrow to evaluate."""


class Translation(NamedTuple):
    where: str | None
    expression: pc.Expression
    """The filter to apply to the rows of `where`."""
    column_names: set[str]


@dataclass(frozen=True)
class _Condition:
    """SQL that is true wherever a part of the expression is."""

    sql: str
    is_exact: bool
    """Whether it is also false and null in the same rows as that part, so it can be negated."""
    connective: str | None = None
    count: int = 1
    depth: int = 0


def translate_expression(expression: pc.Expression, schema: pa.Schema) -> Translation:
    """Divide `expression` between the search nodes and the client."""
    # Its pickled form is an IPC file: the metadata has the tree in prefix order, and the one row
    # has the literals and the options.
    _, (file,) = expression.__reduce__()
    values = pa.ipc.open_file(file).get_batch(0)
    tokens = iter(_native.list_ipc_metadata(file.to_pybytes()))
    calls, names = [_Call("root")], set()

    def append_argument(argument: Any, expression: pc.Expression) -> None:
        calls[-1].arguments.append(argument)
        calls[-1].expressions.append(expression)

    for key, value in tokens:
        if key == "call":
            calls.append(_Call(value))
        elif key == "end":
            call = calls.pop()
            append_argument(_translate_call(call), _build_expression(call, schema))
        elif key == "options":
            calls[-1].options = values.column(int(value))[0]
            if calls[-1].name == "is_in":
                _check_time_zone(calls[-1].options.type["value_set"].type.value_type)
        elif key == "literal":
            literal = values.column(int(value))[0]
            _check_time_zone(literal.type)
            append_argument(literal, pc.scalar(literal))
        elif key == "field_ref":
            names.add(value)
            append_argument(get_column(schema, value), pc.field(value))
        elif key == "nested_field_ref":
            path = [next(tokens)[1] for _ in range(int(value))]
            names.add(get_column(schema, path[0]).name)
            append_argument(None, pc.field(*path))
        else:
            raise NotImplementedError(f"the pyarrow expression has the unknown node '{key}'")
    condition = _convert_to_condition(calls[0].arguments[0])
    return Translation(condition.sql if condition else None, calls[0].expressions[0], names)


def get_column(schema: pa.Schema, name: str) -> pa.Field:
    """Return the column `name`, or refuse the name."""
    if name not in schema.names:
        raise InvalidArgumentError(f"column '{name}' does not exist")
    return schema.field(name)


def _check_time_zone(literal_type: pa.DataType) -> None:
    """Refuse a literal that Polars may have shifted by the offset of its zone."""
    if pa.types.is_timestamp(literal_type) and literal_type.tz not in (None, "UTC"):
        raise InvalidArgumentError(
            f"the filter has a time in the zone '{literal_type.tz}', but the dataset's zone is UTC;"
            " convert the time with astimezone(datetime.UTC)"
        )


def _resolve_argument_type(call: _Call, index: int, schema: pa.Schema) -> pa.DataType:
    if isinstance(argument := call.arguments[index], pa.Field | pa.Scalar):
        return argument.type
    columns = {"value": call.expressions[index]}
    return ds.Scanner.from_batches([], schema=schema, columns=columns).projected_schema.types[0]


def _build_expression(call: _Call, schema: pa.Schema) -> pc.Expression:
    options = None
    if call.options is not None:
        batch, sink = pa.record_batch([pa.repeat(call.options, 1)], [""]), pa.BufferOutputStream()
        with pa.ipc.new_file(sink, batch.schema) as writer:
            writer.write(batch)
        options = pc.FunctionOptions.deserialize(sink.getvalue())
    if call.name == "is_in":
        item_type = call.options.type["value_set"].type.value_type
        operand_type = _resolve_argument_type(call, 0, schema)
        if operand_type == pa.float16():
            return pc.Expression._call(call.name, [call.expressions[0].cast(pa.float32())], options)
        # pyarrow would truncate the times to dates.
        if pa.types.is_timestamp(item_type) and pa.types.is_date(operand_type):
            return pc.Expression._call(call.name, [call.expressions[0].cast(item_type)], options)
    if call.name in _OPERATORS:
        return _build_comparison(call, schema)
    return pc.Expression._call(call.name, call.expressions, options)


def _build_comparison(call: _Call, schema: pa.Schema) -> pc.Expression:
    types = [_resolve_argument_type(call, index, schema) for index in range(len(call.arguments))]
    # pyarrow compares no float16.
    operands = [
        operand.cast(pa.float32()) if data_type == pa.float16() else operand
        for operand, data_type in zip(call.expressions, types, strict=True)
    ]
    if pa.uint64() in types and any(map(pa.types.is_signed_integer, types)):
        # pyarrow would cast both sides to int64, which fails from 2^63 on.
        operands = [operand.cast(pa.decimal128(20, 0)) for operand in operands]
    expression = pc.Expression._call(call.name, operands)
    if not any(map(pa.types.is_floating, types)):
        return expression
    # If either side is NaN, the flags compare as the sides must.
    left, right = (operand.is_nan() for operand in operands)
    return pc.if_else(left | right, pc.Expression._call(call.name, [left, right]), expression)


def _translate_call(call: _Call) -> _Condition | None:
    conditions = list(map(_convert_to_condition, call.arguments))
    if call.name in _CONNECTIVES:
        return _join_conditions(_CONNECTIVES[call.name], conditions)
    if call.name == "if_else":
        # DuckDB's IN.
        either = _join_conditions("OR", conditions[1:])
        return either and _Condition(either.sql, False, "OR", either.count, either.depth)
    if call.name == "invert":
        [operand] = conditions
        if operand is None or not operand.is_exact or operand.depth + 2 > _MAX_DEPTH:
            return None
        return _Condition(f"NOT ({operand.sql})", True, None, operand.count, operand.depth + 2)
    if not call.arguments or not isinstance(column := call.arguments[0], pa.Field):
        return None
    name = _quote_name(column)
    if call.name == "is_valid":
        return _Condition(f"{name} IS NOT NULL", True)
    if call.name == "is_null" and not (call.options and call.options["nan_is_null"].as_py()):
        return _Condition(f"{name} IS NULL", True)
    if call.name == "is_in":
        items = [_format_literal(item, column.type) for item in call.options["value_set"].values]
        if items and None not in items:
            sql = f"({name} IN ({', '.join(map(str, items))}) AND {name} IS NOT NULL)"
            return _limit_size(_Condition(sql, not pa.types.is_floating(column.type), count=2))
    if call.name in _OPERATORS and (literal := _format_literal(call.arguments[1], column.type)):
        return _limit_size(_Condition(f"{name} {_OPERATORS[call.name]} {literal}", True))
    return None


def _convert_to_condition(argument: Any) -> _Condition | None:
    if isinstance(argument, pa.Field) and argument.type == pa.bool_():
        return _Condition(_quote_name(argument), True)
    if isinstance(argument, pa.BooleanScalar):
        return _Condition("TRUE" if argument.as_py() else "FALSE", argument.is_valid)
    return argument if isinstance(argument, _Condition) else None


def _join_conditions(connective: str, operands: list[_Condition | None]) -> _Condition | None:
    known = [operand for operand in operands if operand is not None]
    if not known or (connective == "OR" and len(known) < len(operands)):
        return None
    # A chain of one connective needs no parentheses.
    nested = [(operand, operand.connective not in (None, connective)) for operand in known]
    parts = [f"({operand.sql})" if is_nested else operand.sql for operand, is_nested in nested]
    return _limit_size(
        _Condition(
            f" {connective} ".join(parts),
            len(known) == len(operands) and all(operand.is_exact for operand in known),
            connective,
            sum(operand.count for operand in known),
            max(operand.depth + is_nested for operand, is_nested in nested),
        )
    )


def _limit_size(condition: _Condition) -> _Condition | None:
    is_small = condition.count <= _MAX_CONDITION_COUNT and condition.depth <= _MAX_DEPTH
    return condition if is_small and len(condition.sql.encode()) <= _MAX_BYTES else None


def _quote_name(column: pa.Field) -> str:
    return '"{}"'.format(column.name.replace('"', '""'))


def _format_literal(value: Any, data_type: pa.DataType) -> str | None:
    """Return `value` in SQL, if a column of `data_type` can hold it exactly."""
    if not isinstance(value, pa.Scalar) or not value.is_valid:
        return None
    kind = _classify_type(data_type)
    if kind is None or _classify_type(value.type) not in (kind, kind == "float" and "integer"):
        return None
    try:
        converted = value.cast(data_type)
        if converted.cast(value.type) != value:
            return None
    except pa.ArrowInvalid:
        return None
    if kind == "float":
        return repr(converted.as_py()) if math.isfinite(converted.as_py()) else None
    text: str = converted.cast(pa.string()).as_py()
    if kind in ("integer", "boolean", "decimal"):
        return text
    if kind != "string" and not re.match(r"[1-9]\d{3}-", text):
        return None
    return "'{}'".format(text.replace("'", "''"))


def _classify_type(data_type: pa.DataType) -> str | None:
    if pa.types.is_timestamp(data_type):
        return "zoned timestamp" if data_type.tz else "timestamp"
    kinds = {
        "integer": pa.types.is_integer(data_type),
        "float": data_type in (pa.float32(), pa.float64()),
        "boolean": pa.types.is_boolean(data_type),
        "decimal": pa.types.is_decimal128(data_type),
        "string": data_type in (pa.string(), pa.large_string()),
        "date": pa.types.is_date32(data_type),
    }
    return next((kind for kind, is_match in kinds.items() if is_match), None)
