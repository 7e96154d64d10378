"""Searches with a score threshold, and row counts."""

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.data import PHOTOS, QUERIES
from support.oracle import assert_rows_equal, search_rows

RANKED = search_rows(PHOTOS, QUERIES, 30)


def select_rows(min_score):
    rows = RANKED.filter(pc.field("_score") >= min_score)
    query_indexes = rows["_query_index"].to_pylist()
    return rows, [query_indexes.count(index) for index in range(len(QUERIES))]


@pytest.mark.parametrize("score_index", [0, 3, 40, 149])
def test_min_score_is_inclusive_and_counts_each_query(table, score_index):
    scores = table.search(QUERIES, k=30).to_arrow()["_score"].to_pylist()
    min_score = sorted(scores, reverse=True)[score_index]
    result = table.search(QUERIES, k=30, min_score=min_score, columns=["*"])
    expected, row_counts = select_rows(min_score)
    assert result.row_counts == row_counts
    assert sum(row_counts) == score_index + 1
    assert_rows_equal(result.to_arrow(), expected)


def test_pages_and_partitions_follow_the_unequal_counts(client, table):
    min_score = sorted(RANKED["_score"].to_pylist())[100]
    expected, _ = select_rows(min_score)
    with table.pin() as snapshot:
        options = {"k": 30, "min_score": min_score, "columns": ["*"]}
        page = snapshot.search(QUERIES, offset=17, limit=20, **options)
        assert_rows_equal(page.to_arrow(), expected.slice(17, 20))
        partitions = snapshot.plan_search(QUERIES, partitions=3, **options)
        tables = [partition.read(client).to_arrow() for partition in partitions]
        assert_rows_equal(pa.concat_tables(tables), expected)


def test_min_score_may_exclude_every_row_but_must_be_finite(table):
    result = table.search(QUERIES, min_score=1e30)
    assert (result.row_counts, result.to_arrow().num_rows) == ([0] * len(QUERIES), 0)
    for min_score in [float("nan"), float("inf")]:
        with pytest.raises(pinrank.InvalidArgumentError):
            table.search(QUERIES, min_score=min_score)


def test_count_rows_counts_the_matches_of_one_version(table):
    assert table.count_rows() == len(PHOTOS)
    assert table.count_rows(where="agency_id < 2") == 20
    assert table.count_rows(where="agency_id < 0", version=1) == 0
    with pytest.raises(pinrank.InvalidArgumentError, match="missing"):
        table.count_rows(where="missing = 1")
