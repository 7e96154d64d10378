"""Every kind of column crosses the Arrow C interface and the cluster unchanged."""

import decimal

import polars as pl
import pyarrow as pa
import pytest

from support.data import create_rows, create_table, generate_vectors
from support.oracle import assert_rows_equal

ROW_COUNT = 40

VALUE_FACTORIES = {
    pa.bool_(): lambda index: index % 3 == 0,
    pa.uint64(): lambda index: 2**64 - 1 - index,
    pa.float16(): float,
    pa.decimal128(20, 2): decimal.Decimal,
    pa.decimal256(50, 2): decimal.Decimal,
    pa.date32(): int,
    pa.time64("ns"): int,
    pa.timestamp("ms", "Europe/Paris"): int,
    pa.duration("s"): int,
    pa.large_string(): lambda index: "é" * index,
    pa.string_view(): lambda index: "x" * index,
    pa.binary(2): lambda index: bytes([index, 0]),
    pa.dictionary(pa.int8(), pa.string()): lambda index: f"agency {index % 3}",
    pa.list_(pa.string()): lambda index: [str(index), None] * (index % 3),
    pa.list_(pa.int16(), 2): lambda index: [index, None],
    pa.map_(pa.string(), pa.int32()): lambda index: {"iso": index},
    pa.struct({"flag": pa.bool_(), "exif": pa.struct({"iso": pa.int32()})}): lambda index: {
        "flag": index % 3 == 0,
        "exif": {"iso": index} if index % 4 else None,
    },
    pa.list_(pa.struct({"x": pa.int8()}), 2): lambda index: [{"x": index}, {"x": -index}],
    pa.large_list(pa.struct({"x": pa.int8()})): lambda index: [{"x": index}] * (index % 3),
}


def generate_rows(data_type):
    create_value = VALUE_FACTORIES[data_type]
    values = [create_value(index) if index % 5 else None for index in range(ROW_COUNT)]
    column = pa.array(values, data_type)
    return create_rows(range(ROW_COUNT), generate_vectors(ROW_COUNT), value=column)


@pytest.mark.parametrize("data_type", VALUE_FACTORIES, ids=str)
def test_slices_round_trip(client, table_name, data_type):
    rows = generate_rows(data_type)
    table = create_table(client, table_name, rows[3:14])
    table.upsert(rows[14:].to_reader(max_chunksize=9))
    for version in (2, table.compact()):
        result = table.get(range(ROW_COUNT), columns=["*"], version=version)
        assert result.to_arrow().to_pylist() == rows[3:].to_pylist()


@pytest.mark.parametrize("data_type", VALUE_FACTORIES, ids=str)
def test_added_column_accepts_its_type(client, table_name, data_type):
    rows = generate_rows(data_type)
    table = create_table(client, table_name, rows.drop_columns("value"))
    table.add_columns({"value": data_type})
    table.upsert(rows[1:])
    assert table.get(range(ROW_COUNT), columns=["*"]).to_arrow().to_pylist() == rows.to_pylist()


def test_result_is_a_source_for_a_write(client, table_name, large_table, large_photos):
    table = create_table(client, table_name, large_table.scan(columns=["*"]))
    result = table.get(range(1000), columns=["*"])
    assert result.table_id == table.describe()["table_id"]
    assert_rows_equal(result.to_arrow(), large_photos)


def test_polars_categorical_and_null_columns_are_cast(table):
    columns = {"caption": pl.col("caption").cast(pl.Categorical), "agency_id": None, "image": None}
    frame = pl.DataFrame(table.get([1, 2], columns=["*"])).with_columns(**columns)
    table.upsert(frame)
    assert table.get([1, 2], columns=["*"]).to_arrow().to_pylist() == frame.to_dicts()
