"""A Python value is stored exactly, or refused with its cause."""

import datetime
import decimal
import math
import uuid

import lance
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import pinrank
from support.data import PHOTOS, create_rows, create_table, get_ids
from support.oracle import assert_rows_equal

NOON = datetime.datetime(2024, 5, 1, 12)
NANOSECOND_TIME = pd.Timestamp("2024-05-01 12:00:00.000000001")
KEY = uuid.UUID(int=2**127 + 5)


@pytest.fixture
def create_column(client, table_name):
    """Create a table whose column `value` has two nulls."""
    return lambda data_type: create_table(
        client, table_name, create_rows([0, 1], [[1.0], [2.0]], value=pa.nulls(2, data_type))
    )


def read_values(table):
    return table.get([0, 1]).to_arrow()["value"].to_pylist()


CONSUMERS = [pinrank.Result.to_arrow, pinrank.Result.to_pandas, pa.table, pl.DataFrame, list]


@pytest.mark.parametrize("consume", CONSUMERS)
@pytest.mark.parametrize("ids", [[], [1, 2]])
def test_consumed_result_raises(table, consume, ids):
    result = table.get(ids)
    consume(result)
    for consume_again in CONSUMERS:
        with pytest.raises(pinrank.InvalidArgumentError, match="consumed"):
            consume_again(result)


def test_partly_consumed_result_continues_only_as_it_started(large_table):
    result = large_table.get(range(1000), columns=["image"])
    unread_reader = result.to_reader()
    first_batch = next(result)
    for consume in (result.to_arrow, result.to_reader, unread_reader.read_all):
        with pytest.raises(pinrank.InvalidArgumentError, match="consumed"):
            consume()
    assert get_ids(pa.Table.from_batches([first_batch, *result])) == list(range(1000))


@pytest.mark.parametrize(
    "ids",
    [
        pd.DataFrame([7, 8, 9]),
        pd.DataFrame([7, 8, 9]).to_dict(),
        pl.DataFrame([7, 8, 9]),
        pd.Series([True, False]),
        np.array([7], "datetime64[ns]"),
        np.ma.array([7, 8], mask=[True, False]),
        [7.5],
        b"\x07",
        "7",
    ],
    ids=lambda ids: type(ids).__name__,
)
def test_other_objects_are_never_read_as_ids(table, ids):
    for call in (table.delete, table.get, lambda ids: table.update({"caption": ""}, ids=ids)):
        with pytest.raises(pinrank.InvalidArgumentError):
            call(ids)
    assert table.describe()["version"] == 1


@pytest.mark.parametrize(
    ("data_type", "value", "expected"),
    [
        (pa.string(), pd.NaT, None),
        (pa.string(), pd.NA, None),
        (pa.string(), np.datetime64("NaT"), None),
        (pa.string(), KEY, str(KEY)),
        (pa.binary(16), KEY, KEY.bytes),
        (pa.decimal128(38, 0), 10**37 + 1, 10**37 + 1),
        (pa.decimal128(38, 0), decimal.Decimal("1e30"), 10**30),
        (pa.float64(), np.longdouble(0.5), 0.5),
        (pa.duration("ms"), np.timedelta64(2, "s"), datetime.timedelta(seconds=2)),
        (pa.timestamp("s"), "2024-05-01T12:00:00", NOON),
        (pa.list_(pa.timestamp("s")), np.array([NOON], "datetime64[ns]"), [NOON]),
        (pa.timestamp("ns"), pa.scalar(NANOSECOND_TIME, pa.timestamp("ns")), NANOSECOND_TIME),
        (pa.map_(pa.int8(), pa.binary()), {1: b"a"}, [(1, b"a")]),
    ],
    ids=str,
)
def test_update_stores_the_value(create_column, data_type, value, expected):
    table = create_column(data_type)
    table.update({"value": value}, ids=[0])
    assert read_values(table) == [expected, None]


@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.string(), math.nan),
        (pa.string(), b"\xff"),
        (pa.string(), NOON),
        (pa.string(), b"harbor"),
        (pa.string(), decimal.Decimal(1)),
        (pa.list_(pa.string()), [math.inf]),
        (pa.map_(pa.string(), pa.string()), b"a"),
        (pa.binary(), "00ff"),
        (pa.binary(), math.nan),
        (pa.float32(), 1e39),
        (pa.float64(), 2**53 + 1),
        (pa.int64(), 1.2345678901234567e18),
        (pa.list_(pa.int64()), np.array([NOON], "datetime64[ns]")),
        (pa.list_(pa.int64()), pd.DataFrame([[7, 8]])),
        (pa.duration("s"), datetime.timedelta(milliseconds=1)),
        (pa.time64("us"), pa.scalar(1, pa.time64("ns"))),
        (pa.date64(), NOON),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_update_refuses_a_value_that_would_change(create_column, data_type, value):
    with pytest.raises(pinrank.InvalidArgumentError, match=r"'value'|DataFrame"):
        create_column(data_type).update({"value": value}, ids=[0])


def create_sources(values):
    columns = {"id": [0, 1], "embedding": [[1], [2]], "value": values}
    yield columns
    yield [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
    yield pd.DataFrame(columns | {"value": pd.Series(values, dtype=object)})


@pytest.mark.parametrize(
    ("data_type", "values"),
    [
        (pa.int64(), [2**53 + 1, None]),
        (pa.uint64(), [2**64 - 1, 1]),
        (pa.float64(), [1, 0.5]),
        (pa.timestamp("ns"), [NOON, NANOSECOND_TIME]),
        (pa.date32(), [np.datetime64("2024-05-01"), None]),
        (pa.duration("ns"), [pd.Timedelta(1), None]),
        (pa.list_(pa.timestamp("ns")), [[NANOSECOND_TIME], []]),
        (pa.struct({"a": pa.uint64()}), [{"a": 2**63}, None]),
        (pa.binary(), np.array([b"a\x00b", b""])),
    ],
    ids=str,
)
def test_inferred_types_hold_the_values(create_column, data_type, values):
    table = create_column(data_type)
    for source in create_sources(values):
        table.restore_version(1)
        table.upsert(source)
        assert read_values(table) == list(values)


@pytest.mark.parametrize(
    ("data_type", "values"),
    [
        (pa.float64(), [2**53 + 1, 0.5]),
        (pa.float64(), [np.int64(2**53 + 1), np.float64(0.5)]),
        (pa.int64(), [float(2**53 + 1), None]),
        (pa.int64(), [2**64, 1]),
        (pa.timestamp("s"), [NOON.date(), NOON]),
        (pa.timestamp("s"), [np.datetime64(1, "10s"), None]),
        (pa.date32(), [np.datetime64(2**40, "D"), None]),
        (pa.time32("s"), [datetime.time(1, tzinfo=datetime.timezone.utc), None]),
        (pa.string(), [uuid.UUID(int=7), None]),
        (pa.list_(pa.string()), [[uuid.UUID(int=0)], None]),
        (pa.timestamp("us"), [np.datetime64(NOON), np.float32(1)]),
        (pa.timestamp("us"), [np.datetime64(NOON), np.int64(1)]),
        (pa.list_(pa.timestamp("us")), [[np.datetime64(NOON), np.int64(1)], 1]),
    ],
    ids=str,
)
def test_upsert_refuses_values_that_would_change(create_column, data_type, values):
    table = create_column(data_type)
    for source in create_sources(values):
        with pytest.raises(pinrank.InvalidArgumentError, match="'value'"):
            table.upsert(source)


@pytest.mark.parametrize("first_row", [{"id": 0}, {"id": 0, "value": NOON.date()}])
def test_series_of_rows_is_checked_like_a_list(create_column, first_row):
    table = create_column(pa.timestamp("ns"))
    with pytest.raises(pinrank.InvalidArgumentError, match="'value'"):
        table.merge(pd.Series([first_row, {"id": 1, "value": NOON}]))


@pytest.mark.parametrize(
    ("data_type", "value"),
    [(pa.timestamp("ns"), NANOSECOND_TIME), (pa.float64(), 0.5), (pa.string(), "a")],
    ids=str,
)
def test_series_of_rows_keeps_values_and_nulls(create_column, data_type, value):
    table = create_column(data_type)
    table.merge(pd.Series([{"id": 0, "value": value}, {"id": 1, "value": math.nan}]))
    assert read_values(table) == [value, None]


def test_series_of_typed_structs_is_written_as_rows(create_column):
    table, rows = create_column(pa.int64()), pa.array([{"id": 0, "value": 7}])
    for series in (pd.Series(rows, dtype=pd.ArrowDtype(rows.type)), pl.Series(rows)):
        table.restore_version(1)
        table.merge(series)
        assert read_values(table) == [7, None]


@pytest.mark.parametrize("dtype", ["category", "float64", "object", "Sparse[float64]", "Float64"])
def test_missing_value_of_a_pandas_array_is_null(create_column, dtype):
    table = create_column(pa.float64())
    table.merge({"id": [0, 1], "value": pd.Series([7.5, math.nan], dtype=dtype).array})
    assert read_values(table) == [7.5, None]


def test_nested_mapping_is_not_read_as_columns(table):
    with pytest.raises(pinrank.InvalidArgumentError, match="'id' is a dict"):
        table.upsert(PHOTOS.to_pandas().to_dict())


@pytest.mark.parametrize(
    "values", [[True, False], [7, None], [0.5, 1.5], [b"a", b"b"], [NOON, None], [NOON.date()] * 2]
)
def test_categorical_of_any_type_creates_a_column(client, table_name, values):
    frame = pd.DataFrame({"id": [0, 1], "image": [b"a", None], "value": pd.Categorical(values)})
    frame = frame.astype("category").assign(embedding=list(np.array([[-128], [127]], np.int8)))
    table = client.create_table(
        table_name, frame, vector_column="embedding", blob_columns=["image"]
    )
    expected = {"id": [0, 1], "image": [b"a", None], "value": values, "embedding": [[-128], [127]]}
    assert table.get([0, 1], columns=["*"]).to_arrow().to_pydict() == expected


def test_pandas_frame_keeps_ordinary_dtypes(table):
    table.update({"agency_id": None}, ids=[0])
    frame = table.get([0, 1], columns=["*"]).to_pandas()
    assert (frame["id"].dtype, frame["agency_id"].dtype) == (np.int64, pd.Int32Dtype())
    assert np.stack(frame["embedding"]).dtype == np.float32


def test_lance_blob_column_is_stored_as_its_bytes(client, table_name, tmp_path):
    field = PHOTOS.field("image").with_metadata({"lance-encoding:blob": "true"})
    rows = PHOTOS.cast(PHOTOS.schema.set(PHOTOS.column_names.index("image"), field))
    dataset = lance.write_dataset(rows, tmp_path, data_storage_version="2.1")
    with pytest.raises(pinrank.InvalidArgumentError, match="all_binary"):
        client.create_table(table_name, dataset.scanner(), vector_column="embedding")
    table = create_table(client, table_name, dataset)
    assert_rows_equal(table.get(range(100), columns=["*"]).to_arrow(), PHOTOS)


@pytest.mark.parametrize(
    ("key_type", "value_type", "pairs"),
    [
        (pa.string(), pa.string(), [("iso", "100"), ("flash", None), ("iso", "200")]),
        (pa.string(), pa.string(), []),
        (pa.string(), pa.int8(), [("iso", None)]),
        (pa.string(), pa.uint64(), [("serial", 2**64 - 1), ("iso", 100)]),
        (pa.string(), pa.binary(), [("maker", b"\xff")]),
        (pa.int64(), pa.float64(), [(1, 0.1)]),
        (pa.int64(), pa.float64(), [(2**53 + 1, 0.1)]),
        (pa.int8(), pa.bool_(), [(1, True)]),
        (pa.int8(), pa.decimal128(5, 2), [(1, decimal.Decimal("0.25"))]),
        (pa.int8(), pa.timestamp("us"), [(1, NOON)]),
        (pa.date32(), pa.int8(), [(NOON.date(), 1)]),
        (pa.date32(), pa.timestamp("ns"), [(NOON.date(), NANOSECOND_TIME)]),
        (pa.string(), pa.list_(pa.string()), [("tags", ["sea", "pier"])]),
        (pa.string(), pa.struct({"x": pa.int8()}), [("focus", {"x": 1})]),
        (pa.string(), pa.map_(pa.string(), pa.string()), [("exif", [("iso", "100")]), ("gps", [])]),
    ],
)
def test_map_is_written_back_from_dictionaries(create_column, key_type, value_type, pairs):
    table = create_column(pa.map_(key_type, value_type))
    table.merge([{"id": 0, "value": None}, {"id": 1, "value": pairs}])
    assert read_values(table) == [None, pairs]
    rows = table.get([1], columns=["*"]).to_arrow().to_pylist()
    table.upsert([rows[0] | {"id": 0}, rows[0] | {"value": []}])
    assert read_values(table) == [pairs, []]


@pytest.mark.parametrize(
    "value",
    [["ab"], [("a", "b", "c")], [("a",)], [None], [("a", "b"), None], [(None, "b")], [("a", 1)]],
)
def test_list_of_invalid_pairs_is_not_a_map(create_column, value):
    table = create_column(pa.map_(pa.string(), pa.string()))
    with pytest.raises(pinrank.InvalidArgumentError, match="column 'value'"):
        table.merge([{"id": 0, "value": value}])
