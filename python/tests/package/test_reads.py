"""Searches, lookups and scans through the package."""

import pickle

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.cluster import wait_until
from support.data import PHOTOS, QUERIES, generate_vectors, get_ids
from support.oracle import assert_rows_equal, search_rows


def test_search_streams_ranked_batches(table):
    with table.search(QUERIES, k=30, where="agency_id < 2", columns=["*"]) as result:
        assert (result.version, result.row_counts) == (1, [20] * 5)
        assert result.table_id == table.describe()["table_id"]
        rows = pa.Table.from_batches(result)
    expected = search_rows(PHOTOS.filter(pc.field("agency_id") < 2), QUERIES, 30)
    assert rows.column_names == result.schema.names == expected.column_names
    assert_rows_equal(rows, expected)


@pytest.mark.parametrize(
    "convert",
    [
        np.float16,
        np.float64,
        np.int32,
        np.asfortranarray,
        np.ndarray.tolist,
        list,
        lambda matrix: matrix.astype(">f4"),
        lambda matrix: matrix.repeat(2, axis=1)[:, ::2],
        lambda matrix: pa.array(list(matrix)),
        lambda matrix: pd.Series(list(matrix)),
        pl.Series,
    ],
)
def test_queries_may_be_any_matrix(table, convert):
    queries = np.round(generate_vectors(3) * 10)
    assert_rows_equal(table.search(convert(queries), 4).to_arrow(), search_rows(PHOTOS, queries, 4))


def test_one_vector_is_one_query(table):
    rows = table.search(QUERIES[0], k=np.int64(3)).to_arrow()
    assert_rows_equal(rows, search_rows(PHOTOS, QUERIES[:1], 3))


def test_vector_ids_query_with_stored_vectors(table):
    expected = search_rows(PHOTOS, PHOTOS["embedding"].take([7, 3]).to_pylist(), 5)
    assert_rows_equal(table.search(vector_ids=[7, 3], k=5).to_arrow(), expected)


@pytest.mark.parametrize("convert", [list, iter, np.array, pa.array, pd.Series, pl.Series])
def test_get_keeps_the_order_and_omits_missing_ids(table, convert):
    rows = table.get(convert([9, 1000, 2]), columns=["*"]).to_arrow()
    assert_rows_equal(rows, PHOTOS.take([9, 2]))


def test_scan_filters_and_selects_columns(table):
    rows = table.scan(where="id >= 98", columns=["caption"]).to_arrow().sort_by("id")
    assert rows.to_pydict() == {"id": [98, 99], "caption": ["photo 98", "photo 99"]}


def test_empty_result_has_a_schema(table):
    result = table.search(QUERIES, where="id < 0", columns=["image"])
    assert result.row_counts == [0] * 5
    assert result.to_arrow().shape == (0, 5)


def test_pages_form_the_result(table):
    pages = [table.search(QUERIES, 10, version=1, offset=start, limit=20) for start in (0, 20, 40)]
    rows = pa.concat_tables(page.to_arrow() for page in pages)
    assert_rows_equal(rows, search_rows(PHOTOS, QUERIES, 10))


def test_other_libraries_consume_a_result(table):
    for convert in (pa.table, pl.DataFrame, pinrank.Result.to_pandas):
        assert np.array_equal(convert(table.get([5, 6]))["id"], [5, 6])


def test_batches_are_not_copied_and_outlive_their_result(large_table, large_photos):
    allocated_bytes = pa.total_allocated_bytes()
    with large_table.get(range(1000), columns=["image"]) as result:
        rows = result.to_arrow()
    assert pa.total_allocated_bytes() - allocated_bytes < rows.nbytes / 100
    large_table.search(QUERIES, 200, columns=["image"]).to_arrow()
    assert_rows_equal(rows, large_photos)


def test_closed_result_releases_its_lease_and_never_appears_complete(large_table):
    earlier_leases = {lease["lease"] for lease in large_table.list_leases()}

    def count_new_leases():
        return sum(lease["lease"] not in earlier_leases for lease in large_table.list_leases())

    with large_table.search(generate_vectors(50), 1000, columns=["*"]) as result:
        next(result)
        # A hedge of the read has its own lease, until the client has released it.
        wait_until(lambda: count_new_leases() <= 1, timeout=30)
        assert count_new_leases() == 1
    with pytest.raises(pinrank.InvalidArgumentError, match="closed"):
        next(result)
    wait_until(lambda: count_new_leases() == 0, timeout=30)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"vectors": []}, "shape"),
        ({"vectors": np.zeros((2, 2, 8))}, "shape"),
        ({"vectors": [[1.0], [1.0, 2.0]]}, "not a matrix"),
        ({"vectors": ["1"] * 8}, "not a matrix"),
        ({"vectors": [1.0, 2.0]}, "8"),
        ({"vectors": [None, *[1.0] * 7]}, "component 0"),
        ({"vectors": None}, "exactly one of"),
        ({"k": -1}, "-1"),
        ({"columns": "caption"}, "expected a sequence"),
        ({"were": "id = 1"}, "unknown field `were`"),
        ({"where": object()}, "type object"),
    ],
)
def test_bad_arguments_name_their_cause(table, arguments, message):
    with pytest.raises(pinrank.InvalidArgumentError, match=message):
        table.search(**{"vectors": QUERIES} | arguments)


def test_errors_have_a_class_and_survive_pickling(client):
    with pytest.raises(pinrank.NotFoundError, match=r"^NOT_FOUND: .*missing") as failure:
        client.open_table("missing")
    copy = pickle.loads(pickle.dumps(failure.value))
    assert (type(copy), str(copy)) == (pinrank.NotFoundError, str(failure.value))
    assert not copy.is_retryable


def test_connection_defaults_come_from_the_environment(cluster, table, monkeypatch):
    monkeypatch.delenv("PINRANK_URL", raising=False)
    with pytest.raises(pinrank.InvalidArgumentError, match="PINRANK_URL"):
        pinrank.connect()
    for variable, value in cluster.get_environment().items():
        monkeypatch.setenv(variable, value)
    assert get_ids(pinrank.connect().open_table(table.name).get([1]).to_arrow()) == [1]
    with pytest.raises(pinrank.UnauthenticatedError):
        pinrank.connect(token="invalid")
