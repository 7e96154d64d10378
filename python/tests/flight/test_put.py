"""`DoPut` through a stock client."""

import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

from support.data import PHOTOS, create_rows, generate_photos, replace_column
from support.flight import COMMIT_MARKER, expect_error
from support.oracle import assert_rows_equal

NEW_ROWS = generate_photos(3, first_id=99, seed=1)
VECTOR = [1.0] * 8


def read_table(stock_client, table):
    return stock_client.read_rows(table=table, scan=True, columns=["*"]).sort_by("id")


def assert_unchanged(stock_client, table):
    assert stock_client.get_version(table) == 1
    assert_rows_equal(read_table(stock_client, table), PHOTOS)


def test_create_and_upsert_are_acknowledged(stock_client, table_name):
    created = stock_client.create_table(table_name, PHOTOS[:0])
    assert created == {"version": 1, "sequence": 0, "row_count": 0}
    assert stock_client.upsert_rows(table_name, PHOTOS)["version"] == 2
    upserted = stock_client.upsert_rows(table_name, NEW_ROWS)
    assert upserted == {"version": 3, "sequence": 0, "row_count": 3}
    assert_rows_equal(
        read_table(stock_client, table_name), pa.concat_tables([PHOTOS[:99], NEW_ROWS])
    )
    with expect_error("ALREADY_EXISTS", table_name):
        stock_client.create_table(table_name, PHOTOS)


def test_a_length_without_data_is_refused(stock_client, photos):
    nulls = pa.Array.from_buffers(pa.null(), 2**31 - 1, [None])
    rows = pa.table([nulls] * PHOTOS.num_columns, names=PHOTOS.column_names)
    with expect_error("INVALID_ARGUMENT", "declares 2147483647 values"):
        stock_client.upsert_rows(photos, rows)
    assert_unchanged(stock_client, photos)


def test_columns_are_matched_by_name_and_cast(stock_client, photos):
    types = {
        "image": pa.binary(),
        "agency_id": pa.int64(),
        "caption": pa.large_string(),
        "embedding": pa.list_(pa.float64()),
        "id": pa.uint8(),
    }
    stock_client.upsert_rows(photos, NEW_ROWS.select(list(types)).cast(pa.schema(types)))
    assert_rows_equal(read_table(stock_client, photos)[99:], NEW_ROWS)


def test_empty_and_null_blobs_differ(stock_client, photos):
    stock_client.upsert_rows(photos, replace_column(NEW_ROWS, "image", [b"", None, b"x"]))
    assert read_table(stock_client, photos)["image"][99:].to_pylist() == [b"", None, b"x"]


@pytest.mark.parametrize(
    ("column", "values"),
    [
        ("id", [1, 2, None]),
        ("id", [1, 2, 1]),
        ("id", pa.array([1, 2, 2**63], pa.uint64())),
        ("embedding", [VECTOR, VECTOR, None]),
        ("embedding", [VECTOR, VECTOR, [None, *VECTOR[1:]]]),
        ("embedding", [VECTOR, VECTOR, VECTOR[1:]]),
        ("embedding", [VECTOR, VECTOR, [math.nan] * 8]),
        ("embedding", [VECTOR, VECTOR, [-math.inf] * 8]),
        ("embedding", [VECTOR, VECTOR, [1e39] * 8]),
        ("embedding", [VECTOR, VECTOR, [0.0] * 8]),
        ("embedding", [VECTOR, VECTOR, [1e-60] * 8]),
        ("agency_id", [1, 2, 2**40]),
        ("agency_id", [1.0, 2.0, 2.5]),
    ],
)
def test_bad_row_is_named_and_refuses_the_whole_write(stock_client, table_name, column, values):
    stock_client.create_table(table_name, PHOTOS, metric="cosine")
    batches = replace_column(NEW_ROWS, column, values).to_batches(max_chunksize=2)
    with expect_error("INVALID_ARGUMENT", "row 2", f"'{column}'"):
        stock_client.upsert_rows(table_name, pa.Table.from_batches(batches))
    assert_unchanged(stock_client, table_name)


def test_upsert_needs_the_required_columns_and_no_others(stock_client, photos):
    with expect_error("INVALID_ARGUMENT", "embedding"):
        stock_client.upsert_rows(photos, NEW_ROWS.drop_columns("embedding"))
    with expect_error("INVALID_ARGUMENT", "extra"):
        stock_client.upsert_rows(photos, NEW_ROWS.append_column("extra", NEW_ROWS["id"]))
    with expect_error("NOT_FOUND", "missing"):
        stock_client.upsert_rows("missing", NEW_ROWS)
    with expect_error("INVALID_ARGUMENT", "append"):
        stock_client.write_rows(NEW_ROWS, table=photos, mode="append")
    assert_unchanged(stock_client, photos)


@pytest.mark.parametrize(
    ("definition", "fragment"),
    [
        ({"metric": "hamming"}, "hamming"),
        ({"id_column": "missing"}, "missing"),
        ({"id_column": "image"}, "image"),
        ({"vector_column": "caption"}, "caption"),
        ({"blob_columns": ["agency_id"]}, "agency_id"),
        ({"dimension": 9}, "9"),
        ({"shards": 2}, "shards"),
    ],
)
def test_bad_definition_creates_no_table(stock_client, table_name, definition, fragment):
    with expect_error("INVALID_ARGUMENT", fragment):
        stock_client.create_table(table_name, PHOTOS, **definition)
    assert table_name not in stock_client.call_action("list_tables")["tables"]


def test_dimension_is_limited_to_4096(stock_client, table_name):
    with expect_error("INVALID_ARGUMENT", "4096"):
        stock_client.create_table(table_name, create_rows([1], np.ones((1, 4097))))
    created = stock_client.create_table(table_name, create_rows([1], np.ones((1, 4096))))
    assert created["row_count"] == 1


@pytest.mark.parametrize("metadata", [None, b'{"commit": false}', b"commit"])
def test_stream_without_the_commit_marker_commits_nothing(stock_client, photos, metadata):
    writer, _ = stock_client.start_write(NEW_ROWS.schema, table=photos, mode="upsert")
    with expect_error("INVALID_ARGUMENT", "nothing was committed"), writer:
        writer.write_table(NEW_ROWS)
        if metadata:
            writer.write_metadata(metadata)
    assert_unchanged(stock_client, photos)


def test_commit_marker_may_accompany_the_last_batch(stock_client, photos):
    writer, _ = stock_client.start_write(NEW_ROWS.schema, table=photos, mode="upsert")
    with writer:
        writer.write_table(NEW_ROWS[:2])
        assert_unchanged(stock_client, photos)
        writer.write_with_metadata(NEW_ROWS[2:].to_batches()[0], COMMIT_MARKER)
    assert_rows_equal(read_table(stock_client, photos)[99:], NEW_ROWS)


def test_repeated_request_id_returns_the_first_acknowledgment(stock_clients, photos):
    acknowledgment = stock_clients[0].upsert_rows(photos, NEW_ROWS, request_id="load")
    stock_clients[0].call_action("delete", table=photos, where="id >= 99")
    for stock_client in stock_clients:
        assert stock_client.upsert_rows(photos, NEW_ROWS, request_id="load") == acknowledgment
        assert_rows_equal(read_table(stock_client, photos), PHOTOS[:99])


def test_chosen_request_id_with_the_generated_prefix_is_compared(stock_clients, photos):
    options = {"table": photos, "request_id": "pinrank-call/mine"}
    stock_clients[0].call_action("take_down", ids=[1], **options)
    with expect_error("ALREADY_EXISTS", "different write"):
        stock_clients[0].call_action("take_down", ids=[2], **options)


def test_acknowledgments_give_the_order_of_concurrent_writes(stock_clients, photos):
    def write_caption(index):
        row = replace_column(PHOTOS[:1], "caption", [str(index)])
        acknowledgment = stock_clients[index % 3].upsert_rows(photos, row)
        return acknowledgment["version"], acknowledgment["sequence"]

    with ThreadPoolExecutor(12) as executor:
        positions = list(executor.map(write_caption, range(48)))
    assert len(set(positions)) == 48
    rows = stock_clients[0].read_rows(table=photos, ids=[0])
    assert rows["caption"].to_pylist() == [str(positions.index(max(positions)))]
