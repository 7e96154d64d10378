"""Seeded values of every column type cross every path unchanged."""

import decimal
import json
import math
import os
import random
import struct
import subprocess

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import requests

import pinrank
from support.cluster import BINARY_PATH
from support.data import create_rows, create_table

SEED = int(os.environ.get("PINRANK_FUZZ_SEED", 1))
ROW_COUNT = 16
IDS = list(range(ROW_COUNT))
UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
DAY_MILLISECONDS = 86_400_000
STRINGS = ["", "NaN", "null", "AP8=", "$binary", "1", "2", "it's", '"\\', "é\u202e\n😀", "a\x00b"]

SCALAR_TYPES = [
    *[pa.type_for_alias(f"{kind}{width}") for kind in ("int", "uint") for width in (8, 16, 32, 64)],
    *[pa.bool_(), pa.float16(), pa.float32(), pa.float64(), pa.date32(), pa.date64()],
    *[pa.string(), pa.large_string(), pa.binary(), pa.large_binary(), pa.binary(3), pa.binary(16)],
    *[pa.decimal32(9, 2), pa.decimal64(18, 18), pa.decimal128(38, 0), pa.decimal128(38, 19)],
    *[pa.decimal256(76, 40), pa.time32("s"), pa.time32("ms"), pa.time64("us"), pa.time64("ns")],
    *[pa.timestamp(unit, zone) for unit in UNITS_PER_SECOND for zone in (None, "Europe/Paris")],
    *[pa.duration(unit) for unit in UNITS_PER_SECOND],
]


def generate_nested_type(generator, data_type, depth):
    """Return a random list, struct or map type that contains `data_type`."""
    for _ in range(depth):
        other_type = generator.choice([pa.string(), generator.choice(SCALAR_TYPES)])
        choices = [pa.list_(data_type), pa.large_list(data_type), pa.list_(data_type, 2)]
        choices += [pa.struct({"a": data_type, "b": other_type}), pa.map_(other_type, data_type)]
        data_type = generator.choice(choices)
    return data_type


NESTED_TYPES = [
    generate_nested_type(random.Random(f"{SEED} {index}"), data_type, 1 + index % 2)
    for index, data_type in enumerate(SCALAR_TYPES)
]
TYPES = dict(zip(map("c{}".format, range(1000)), SCALAR_TYPES + NESTED_TYPES, strict=False))


def generate_integer(generator, minimum, maximum):
    """Return a limit, a neighbor of 2^53, or an integer of a random magnitude."""
    magnitude = generator.getrandbits(generator.randint(0, maximum.bit_length()))
    choices = [minimum, maximum, 2**53 + 1, magnitude, -magnitude, magnitude, -magnitude]
    return min(max(generator.choice(choices), minimum), maximum)


def generate_value(generator, data_type, is_nullable=True):
    """Return a value as `pa.array` takes it. A temporal value is its physical integer."""
    if is_nullable and generator.random() < 0.15:
        return None
    length = getattr(data_type, "list_size", generator.randrange(4))
    if pa.types.is_struct(data_type):
        return {field.name: generate_value(generator, field.type) for field in data_type}
    if pa.types.is_map(data_type):
        keys = [generate_value(generator, data_type.key_type, False) for _ in range(length)]
        return [(key, generate_value(generator, data_type.item_type)) for key in keys]
    if pa.types.is_nested(data_type):
        return [generate_value(generator, data_type.value_type) for _ in range(length)]
    if pa.types.is_boolean(data_type):
        return generator.random() < 0.5
    if "string" in str(data_type):
        return generator.choice(STRINGS)
    if "binary" in str(data_type):
        is_fixed = pa.types.is_fixed_size_binary(data_type)
        return generator.randbytes(data_type.byte_width if is_fixed else length)
    if pa.types.is_floating(data_type):
        dtype = np.dtype(data_type.to_pandas_dtype())
        value = np.frombuffer(generator.randbytes(dtype.itemsize), dtype)[0]
        special_values = [math.nan, math.inf, -math.inf, -0.0, 0.1, 7.038531e-26]
        return dtype.type(generator.choice([value] * 6 + special_values))
    if pa.types.is_decimal(data_type):
        limit = 10**data_type.precision - 1
        return decimal.Decimal(f"{generate_integer(generator, -limit, limit)}e-{data_type.scale}")
    if pa.types.is_time(data_type):
        return abs(generate_integer(generator, 0, 86_400 * UNITS_PER_SECOND[data_type.unit] - 1))
    if pa.types.is_date64(data_type):
        return generate_integer(generator, -(2**36), 2**36) * DAY_MILLISECONDS
    if pa.types.is_unsigned_integer(data_type):
        return generate_integer(generator, 0, 2**data_type.bit_width - 1)
    limit = 2 ** (data_type.bit_width - 1)
    return generate_integer(generator, -limit, limit - 1)


def generate_rows():
    generator = random.Random(SEED)
    columns = {
        name: pa.array([generate_value(generator, data_type) for _ in IDS], data_type)
        for name, data_type in TYPES.items()
    }
    vectors = [[7.038531e-26, generator.gauss(0, 1) * 10 ** (2 * row_id)] for row_id in IDS]
    return create_rows(IDS, vectors, **columns)


ROWS = generate_rows()


def get_physical_value(scalar):
    """Return a form of `scalar` that is equal only for the same bits, or for two NaNs."""
    if not scalar.is_valid:
        return None
    if pa.types.is_nested(scalar.type):
        is_struct = pa.types.is_struct(scalar.type)
        return list(map(get_physical_value, scalar.values() if is_struct else scalar.values))
    if pa.types.is_floating(scalar.type):
        return "NaN" if math.isnan(scalar.as_py()) else struct.pack("d", scalar.as_py())
    return scalar.value if pa.types.is_temporal(scalar.type) else scalar.as_py()


def assert_stored(table, read_rows=lambda table: table.get(IDS, columns=["*"]).to_arrow()):
    rows = read_rows(table)
    assert rows.schema.types == ROWS.schema.types
    for name in ROWS.column_names:
        actual, expected = (list(map(get_physical_value, side[name])) for side in (rows, ROWS))
        assert actual == expected, f"column {name} of type {ROWS[name].type}"


@pytest.fixture(scope="module")
def source(client):
    return create_table(client, "round-trips", ROWS)


@pytest.fixture
def target(client, table_name):
    """A table with the IDs and the schema of `ROWS`, and none of its values."""
    table = create_table(client, table_name, create_rows(IDS, [[1, 1]] * ROW_COUNT))
    table.add_columns(TYPES)
    return table


@pytest.fixture
def post_json(cluster):
    """Post as JavaScript would, with a `float64` for every number of the response."""

    def post(path, **body):
        url, headers = cluster.nodes[0]["http"] + path, {"authorization": f"Bearer {cluster.token}"}
        response = requests.post(url, json=body, headers=headers, timeout=60)
        assert response.ok, response.text
        return response.json(parse_int=lambda text: int(float(text)))

    return post


@pytest.fixture
def read_json_rows(source, post_json):
    return lambda: post_json(f"/v1/tables/{source.name}/search", ids=IDS, columns=["*"])["rows"]


@pytest.fixture
def run_command(cluster):
    def run(*arguments):
        environment = cluster.get_environment()
        process = subprocess.run([BINARY_PATH, *arguments], env=environment, capture_output=True)
        assert process.returncode == 0, process.stderr
        return process.stdout.decode()

    return run


def test_flight_rows_round_trip(target, stock_client):
    stock_client.upsert_rows(target.name, ROWS)
    target.compact(purge=True)
    assert_stored(
        target, lambda _: stock_client.read_rows(table=target.name, ids=IDS, columns=["*"])
    )


def test_dictionary_encoded_rows_round_trip(target, stock_client):
    indices = pa.array(IDS[::-1], pa.int8())
    columns = [
        pa.DictionaryArray.from_arrays(indices, column.combine_chunks()[::-1])
        for column in ROWS.columns
    ]
    rows = pa.table(columns, names=ROWS.column_names)
    for upsert in (target.upsert, lambda rows: stock_client.upsert_rows(target.name, rows)):
        target.restore_version(2)
        upsert(rows)
        assert_stored(target)


def test_pandas_frames_round_trip(source, target):
    # A frame's dtypes depend on its values, so single rows take other branches than all rows.
    for ids in [IDS, *([row_id] for row_id in IDS)]:
        target.upsert(source.get(ids, columns=["*"]).to_pandas())
        if ids in (IDS, IDS[-1:]):
            assert_stored(target)


def test_python_objects_round_trip(target):
    """An Arrow scalar stands in for a value that no Python object can hold."""

    def convert_scalar(scalar):
        try:
            is_exact = pa.scalar(scalar.as_py(), scalar.type).equals(scalar)
        except (OverflowError, TypeError, ValueError):
            is_exact = False
        return scalar.as_py() if is_exact else scalar

    for row_id in IDS:
        values = {name: convert_scalar(ROWS[name][row_id]) for name in ["embedding", *TYPES]}
        target.update(values, ids=[row_id])
    assert_stored(target)


def test_http_rows_round_trip(target, read_json_rows, post_json, stock_client):
    for index, row in enumerate(read_json_rows()):
        update = {"table": target.name, "ids": [row.pop("id")], "values": row}
        if index % 2:
            post_json("/v1/actions/update", **update)
        else:
            stock_client.call_action("update", **update)
    assert_stored(target)


def test_command_line_rows_round_trip(source, target, run_command, read_json_rows):
    arguments = ["get", source.name, ",".join(map(str, IDS)), "--columns=*"]
    assert "ERROR" not in run_command(*arguments)
    rows = list(map(json.loads, run_command(*arguments, "--json").splitlines()))
    assert rows == read_json_rows()
    for row in rows:
        options = [f"--ids={row.pop('id')}"]
        for name, value in row.items():
            text = value if isinstance(value, str) else json.dumps(value)
            if "\x00" in text:
                # No command-line argument can hold a zero byte.
                target.update({name: value}, ids=[int(options[0].removeprefix("--ids="))])
            else:
                options.append(f"--set-null={name}" if value is None else f"--set={name}={text}")
        run_command("update", target.name, *options)
    assert_stored(target)


@pytest.mark.parametrize(
    "name",
    [
        name
        for name, data_type in TYPES.items()
        if data_type in SCALAR_TYPES and not pa.types.is_decimal256(data_type)
    ],
    ids=lambda name: str(TYPES[name]),
)
def test_returned_value_is_a_literal_that_selects_its_rows(source, read_json_rows, name):
    # In a predicate, the two zeros are equal.
    values = [
        0
        if pa.types.is_floating(scalar.type) and scalar.as_py() == 0
        else get_physical_value(scalar)
        for scalar in ROWS[name]
    ]
    for value, row in zip(values, read_json_rows(), strict=True):
        if value is None:
            continue
        if "binary" in str(TYPES[name]):
            literal = f"X'{value.hex()}'"
        elif isinstance(row[name], str):
            literal = "'" + row[name].replace("'", "''") + "'"
        else:
            literal = json.dumps(row[name])
        rows = source.get(IDS, where=f"{name} = {literal}", columns=[]).to_arrow()
        assert rows["id"].to_pylist() == [i for i in IDS if values[i] == value], literal


def test_export_round_trips(source, client, table_name, run_command, tmp_path):
    run_command("export", source.name, tmp_path / "backup")
    run_command("import", table_name, tmp_path / "backup")
    assert_stored(client.open_table(table_name))


def convert_like_javascript(value):
    """`JSON.stringify` prints a float below 1e21 as its shortest digits, padded with zeros."""
    is_integer = isinstance(value, float) and value.is_integer() and abs(value) < 1e21
    return int(decimal.Decimal(repr(value))) if is_integer else value


RESERVED_KEY = "$serde_json::private::RawValue"
INVALID_TIME_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its text is refused like a typing error"
)


@pytest.mark.parametrize(
    "values",
    [
        pa.array([1700000000123456789.0, -1.2345678901234567e19, 9.876543210987654e20]),
        pa.array([1e17, 1e20], pa.float32()),
        pytest.param(pa.array([1_714_566_600_001, -1], pa.date64()), marks=INVALID_TIME_FAILURE),
        pytest.param(pa.array([86_400, -1, 2**31 - 1], pa.time32("s")), marks=INVALID_TIME_FAILURE),
        pytest.param(
            pa.array([86_400 * 10**9 + 1, -(2**63)], pa.time64("ns")), marks=INVALID_TIME_FAILURE
        ),
        pa.array([[(RESERVED_KEY, "1")]], pa.map_(pa.string(), pa.string())),
    ],
    ids=lambda values: str(values.type),
)
def test_rare_values_round_trip_through_javascript(client, table_name, post_json, values):
    ids = list(range(len(values)))
    table = create_table(client, table_name, create_rows(ids, [[1, 1]] * len(ids), value=values))
    rows = post_json(f"/v1/tables/{table_name}/search", ids=ids)["rows"]
    table.update({"value": None}, ids=ids)
    for row in rows:
        update = {"ids": [row["id"]], "values": {"value": convert_like_javascript(row["value"])}}
        post_json("/v1/actions/update", table=table_name, **update)
    assert table.get(ids).to_arrow()["value"].combine_chunks().equals(values)


def test_struct_field_with_a_reserved_name_is_returned(client, table_name, post_json):
    value = {RESERVED_KEY: json.dumps({RESERVED_KEY: 1})}
    create_table(client, table_name, create_rows([0], [[1, 1]], value=[value]))
    assert post_json(f"/v1/tables/{table_name}/search", ids=[0])["rows"][0]["value"] == value


def test_struct_field_with_a_reserved_name_is_updated(client, stock_client, table_name):
    table = create_table(client, table_name, create_rows([0], [[1, 1]], value=[{RESERVED_KEY: 1}]))
    table.update({"value": {RESERVED_KEY: 2}}, ids=[0])
    assert table.get([0]).to_arrow()["value"].to_pylist() == [{RESERVED_KEY: 2}]
    values = {"value": {RESERVED_KEY: "3"}}
    stock_client.call_action("update", table=table_name, ids=[0], values=values)
    assert table.get([0]).to_arrow()["value"].to_pylist() == [{RESERVED_KEY: 3}]


@pytest.mark.parametrize(
    ("data_type", "integer"),
    [
        (pa.float32(), 123456790),
        (pa.float32(), 30000000000),
        (pa.float64(), 1234567890123456800),
        (pa.float64(), 10**40),
    ],
)
def test_integer_is_not_rounded_into_a_float_column(client, table_name, data_type, integer):
    table = create_table(
        client, table_name, create_rows([0], [[1, 1]], value=pa.nulls(1, data_type))
    )

    def merge_decimal(value):
        table.merge({"id": [0], "value": pa.array([decimal.Decimal(value)], pa.decimal256(50, 2))})

    with pytest.raises(pinrank.InvalidArgumentError, match="without loss"):
        merge_decimal(integer)
    with pytest.raises(pinrank.InvalidArgumentError, match="is not a value"):
        table.update({"value": integer}, ids=[0])
    for text in ["0.1", "-16777216", "0"]:
        merge_decimal(text)
        assert table.count_rows(where=f"value = {text}") == 1


@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.int64(), "007"),
        (pa.float64(), "NaN"),
        (pa.decimal128(10, 2), "5"),
        (pa.duration("s"), "5"),
        (pa.list_(pa.int8()), ["5"]),
        (pa.string(), b"a"),
    ],
    ids=str,
)
def test_tagged_value_of_another_kind_is_refused(client, table_name, data_type, value):
    table = create_table(
        client, table_name, create_rows([0], [[1, 1]], value=pa.nulls(1, data_type))
    )
    with pytest.raises(pinrank.InvalidArgumentError, match="is not a value"):
        table.update({"value": value}, ids=[0])


def test_period_is_stored_only_in_a_column_of_its_frequency(client, table_name):
    def create_frame(name, frequency):
        return pd.DataFrame({"id": [0], name: [pd.Period("2024-05-01", frequency)]})

    frame = create_frame("month", "M").assign(embedding=[[1.0, 2.0]], year=2000)
    table = client.create_table(table_name, frame, vector_column="embedding")
    for name, frequency in [("year", "Y"), ("month", "D")]:
        with pytest.raises(pinrank.InvalidArgumentError, match="extension type"):
            table.merge(create_frame(name, frequency))
    table.merge(create_frame("month", "M"))
    table.upsert(table.get([0], columns=["*"]).to_pandas())
    assert table.get([0]).to_pandas()["month"][0] == pd.Period("2024-05", "M")
