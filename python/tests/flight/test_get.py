"""`DoGet`, `GetFlightInfo` and `GetSchema` through a stock client."""

import json
import math
import time

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import flight

from support.cluster import wait_until
from support.data import PHOTOS, QUERIES, create_rows, generate_photos, generate_vectors, get_ids
from support.flight import StockClient, create_descriptor, expect_error
from support.oracle import assert_rows_equal, search_rows

EXPECTED_ROWS = search_rows(PHOTOS, QUERIES, 10)


@pytest.fixture
def search(photos):
    return {"table": photos, "vectors": QUERIES, "k": 10}


def get_row_counts(rows):
    return json.loads(rows.schema.metadata[b"pinrank.row_counts"])


def test_every_coordinator_returns_the_result_and_its_metadata(stock_clients, search):
    for stock_client in stock_clients:
        rows = stock_client.read_rows(**search, columns=["*"])
        assert_rows_equal(rows, EXPECTED_ROWS)
        assert rows.schema.types == EXPECTED_ROWS.schema.types
        table_id = stock_client.call_action("describe_table", table=search["table"])["table_id"]
        assert rows.schema.metadata[b"pinrank.table_id"].decode() == table_id
        assert rows.schema.metadata[b"pinrank.version"] == b"1"
        assert get_row_counts(rows) == [10] * 5


@pytest.mark.parametrize(
    ("columns", "expected_names"),
    [
        (None, ["caption", "agency_id"]),
        (["*"], ["embedding", "caption", "agency_id", "image"]),
        ([], []),
        (["image", "id", "caption"], ["image", "caption"]),
    ],
)
def test_columns_follow_the_ranking_and_the_id(stock_client, search, columns, expected_names):
    rows = stock_client.read_rows(**search, columns=columns)
    assert rows.column_names == ["_query_index", "_rank", "_score", "id", *expected_names]
    assert_rows_equal(rows, EXPECTED_ROWS)
    descriptor = create_descriptor(**search, columns=columns)
    assert (
        stock_client.connection.get_schema(descriptor, stock_client.options).schema == rows.schema
    )


@pytest.mark.parametrize(("offset", "limit"), [(0, 0), (7, 16), (45, 99), (50, 1), (99, None)])
def test_offset_and_limit_keep_the_whole_results_ranks(stock_client, search, offset, limit):
    rows = stock_client.read_rows(**search, columns=["*"], version=1, offset=offset, limit=limit)
    assert_rows_equal(rows, EXPECTED_ROWS[offset:][:limit])
    assert get_row_counts(rows) == [10] * 5


def test_ids_vector_ids_and_scan_read_the_selected_snapshot(stock_client, photos):
    stock_client.upsert_rows(photos, generate_photos(100, seed=1))
    snapshot = {"table": photos, "version": 1, "columns": ["*"]}
    assert_rows_equal(stock_client.read_rows(**snapshot, ids=[4, -1, "2"]), PHOTOS.take([4, 2]))
    assert_rows_equal(stock_client.read_rows(**snapshot, scan=True).sort_by("id"), PHOTOS)
    expected = search_rows(PHOTOS, [PHOTOS["embedding"][4].as_py()] * 2, 3)
    assert_rows_equal(stock_client.read_rows(**snapshot, vector_ids=[4, 4], k=3), expected)


def test_predicates_follow_sql_null_rules(stock_client, table_name):
    rows = create_rows(
        range(3),
        [[3], [2], [1]],
        year=[1990, 2000, None],
        caption=["Cat", "dog", None],
        tags=[["pet", "cat"], [], None],
        taken_at=pa.array(["2024-01-01 12:00", "2024-06-01", None]).cast(pa.timestamp("us")),
    )
    stock_client.create_table(table_name, rows)
    for predicate, expected_ids in {
        "year <> 1990": [1],
        "NOT (year > 1995)": [0],
        "year >= 1990 AND id < 1 OR year IS NULL": [0, 2],
        "year IN (2000, NULL)": [1],
        "year NOT IN (2000, NULL)": [],
        "year BETWEEN 1990 AND 2000": [0, 1],
        "caption LIKE 'c%'": [],
        "caption ILIKE 'c_t'": [0],
        "taken_at >= DATE '2024-06-01'": [1],
        "taken_at = TIMESTAMP '2024-01-01 12:00:00'": [0],
        "array_has(tags, 'cat')": [0],
        "NOT array_has(tags, 'cat')": [1],
    }.items():
        result = stock_client.read_rows(table=table_name, vectors=[[1]], k=3, where=predicate)
        assert get_ids(result) == expected_ids, predicate


@pytest.mark.parametrize(
    ("fields", "code", "fragment"),
    [
        ({"k": 0}, "INVALID_ARGUMENT", "k is 0"),
        ({"k": None}, "INVALID_ARGUMENT", "k is required"),
        ({"k": 1_000_001}, "INVALID_ARGUMENT", "1000000"),
        ({"vectors": [QUERIES[0]] * 10_001}, "INVALID_ARGUMENT", "10000"),
        ({"vectors": [QUERIES[0]] * 11, "k": 909_091}, "INVALID_ARGUMENT", "10000000"),
        ({"vectors": []}, "INVALID_ARGUMENT", "0 query vectors"),
        ({"vectors": [QUERIES[0], [1.0]]}, "INVALID_ARGUMENT", "8"),
        ({"vectors": [[1e39] * 8]}, "INVALID_ARGUMENT", "inf"),
        ({"vectors": [[math.nan] * 8]}, "INVALID_ARGUMENT", "request"),
        ({"vectors": [[None] * 8]}, "INVALID_ARGUMENT", "null"),
        ({"vector_ids": [1]}, "INVALID_ARGUMENT", "exactly one"),
        ({"vectors": None, "vector_ids": [1, 777]}, "NOT_FOUND", "777"),
        ({"where": "caption ="}, "INVALID_ARGUMENT", "where"),
        ({"where": "missing = 1"}, "INVALID_ARGUMENT", "missing"),
        ({"where": "(" * 100_000}, "INVALID_ARGUMENT", "64"),
        ({"columns": ["missing"]}, "INVALID_ARGUMENT", "missing"),
        ({"offset": 1}, "INVALID_ARGUMENT", "offset"),
        ({"limit": -1}, "INVALID_ARGUMENT", "-1"),
        ({"version": 1, "tag": "release"}, "INVALID_ARGUMENT", "at most one"),
        ({"partitions": 0}, "INVALID_ARGUMENT", "partitions"),
        ({"filter": "id = 1"}, "INVALID_ARGUMENT", "filter"),
        ({"table": "missing"}, "NOT_FOUND", "missing"),
        ({"tag": "missing"}, "NOT_FOUND", "missing"),
        ({"version": 2}, "NOT_FOUND", "2"),
    ],
)
def test_bad_request_is_refused_and_leaves_no_lease(stock_client, search, fields, code, fragment):
    for call in (stock_client.read_rows, stock_client.get_flight_info):
        with expect_error(code, fragment):
            call(**search | fields)
    # The release follows the reply. A lease that was not released would outlast the timeout.
    wait_until(
        lambda: not stock_client.call_action("list_leases", table=search["table"])["leases"],
        timeout=20,
    )


@pytest.mark.parametrize("ticket", [b"", b"\xff", b"{", b"7", b"[" * 100_000], ids=len)
def test_malformed_ticket_is_refused(stock_client, ticket):
    with expect_error("INVALID_ARGUMENT"):
        stock_client.read_ticket(flight.Ticket(ticket))


@pytest.mark.parametrize(("query_count", "k"), [(10_000, 1000), (10, 1_000_000)])
def test_requests_at_the_limits_succeed(stock_client, photos, query_count, k):
    queries = generate_vectors(query_count).tolist()
    rows = stock_client.read_rows(table=photos, vectors=queries, k=k, where="id < 3")
    assert_rows_equal(rows, search_rows(PHOTOS[:3], queries, k))


def test_request_may_have_64_mib(stock_client, search):
    ticket = json.dumps(search).ljust(64 << 20)
    assert_rows_equal(stock_client.read_ticket(flight.Ticket(ticket)), EXPECTED_ROWS)
    for excess_bytes in (1, 1 << 20):
        with expect_error("INVALID_ARGUMENT"):
            stock_client.read_ticket(flight.Ticket(ticket + " " * excess_bytes))


@pytest.mark.parametrize("column", ["image", "narrow"])
def test_only_a_single_row_exceeds_4_mib(cluster, stock_client, table_name, column):
    sizes = [1 << 20] * 9 + [0, (4 << 20) - 10_000, 10, 5 << 20]
    values = pa.array([bytes(size) for size in sizes], pa.large_binary())
    rows = create_rows(range(13), np.ones((13, 1)), **{column: values})
    stock_client.create_table(table_name, rows)
    request = {"table": table_name, "vectors": [[1]], "columns": ["*"]}
    assert_rows_equal(stock_client.read_rows(**request, k=12), search_rows(rows, [[1]], 12))
    tolerant_client = StockClient(cluster.urls[0], cluster.token, max_message_bytes=6 << 20)
    assert_rows_equal(tolerant_client.read_rows(**request, k=13), search_rows(rows, [[1]], 13))


def test_table_id_guards_against_drop_and_create(stock_client, photos, search):
    table_id = stock_client.call_action("describe_table", table=photos)["table_id"]
    assert_rows_equal(stock_client.read_rows(**search, table_id=table_id), EXPECTED_ROWS)
    stock_client.call_action("drop_table", table=photos)
    stock_client.create_table(photos, PHOTOS)
    with expect_error("NOT_FOUND", table_id):
        stock_client.read_rows(**search, table_id=table_id, version=1, offset=3)


def test_timeout_covers_the_whole_stream(stock_client, large_table):
    request = {"table": large_table.name, "vectors": QUERIES * 4, "k": 1000, "columns": ["*"]}
    with expect_error("DEADLINE_EXCEEDED", "300"):
        stream = stock_client.open_stream(**request, timeout_ms=300)
        time.sleep(0.6)
        stream.read_all()


@pytest.mark.parametrize("partition_count", [None, 3, 7, 1000])
def test_partitions_form_one_result_on_any_coordinator(stock_clients, search, partition_count):
    planner, table = stock_clients[0], search["table"]
    info = planner.get_flight_info(**search, columns=["*"], partitions=partition_count)
    assert (info.ordered, info.total_records) == (True, 50)
    assert len(info.endpoints) == min(partition_count or 1, 50)
    assert all(endpoint.expiration_time.value > time.time_ns() for endpoint in info.endpoints)
    planner.call_action("set_retention", table=table, versions=1, seconds=0)
    planner.call_action("delete", table=table, where="id >= 0")
    planner.call_action("compact", table=table, purge=True)
    planner.call_action("collect_garbage", table=table)
    for stock_client in stock_clients:
        parts = [stock_client.read_ticket(endpoint.ticket) for endpoint in info.endpoints]
        assert all(get_row_counts(part) == [10] * 5 for part in parts)
        assert parts[0].schema.equals(info.schema, check_metadata=True)
        assert_rows_equal(pa.concat_tables(parts), EXPECTED_ROWS)


@pytest.mark.parametrize(
    "fields",
    [
        {"vectors": QUERIES, "k": 10, "version": 1, "offset": 13, "limit": 22},
        {"vectors": QUERIES, "k": 10, "where": "id < 0"},
        {"vector_ids": [1, 2, 3], "k": 7},
        {"ids": [9, 777, 3, 5, 1]},
        {"scan": True, "where": "agency_id = 3"},
    ],
)
def test_every_kind_of_read_can_be_partitioned(stock_client, photos, fields):
    info = stock_client.get_flight_info(table=photos, partitions=4, **fields)
    parts = [stock_client.read_ticket(endpoint.ticket) for endpoint in info.endpoints]
    assert_rows_equal(pa.concat_tables(parts), stock_client.read_rows(table=photos, **fields))
