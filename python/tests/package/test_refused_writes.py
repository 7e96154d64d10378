"""A refusal spends its request ID, so that no earlier attempt can commit."""

import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows, create_table, generate_vectors


@pytest.fixture
def table(client, table_name):
    return create_table(client, table_name, create_rows([0], generate_vectors(1)))


def test_refused_rows_stay_refused_after_the_cause_has_gone(table):
    def merge_ratings(ratings, request_id):
        return table.merge(pa.table({"id": [0, 1], "rating": ratings}), request_id=request_id)

    with pytest.raises(pinrank.InvalidArgumentError, match="rating"):
        merge_ratings([3, 4], "a")
    table.add_columns({"rating": pa.int8()})
    for ratings in [3, 4], pa.array([3, 4], pa.int8()), [3, 5]:
        with pytest.raises(pinrank.InvalidArgumentError, match="use a new request_id"):
            merge_ratings(ratings, "a")
    assert merge_ratings([3, 4], "b").row_count == 1


def test_refused_json_rows_stay_refused_after_the_cause_has_gone(table, stock_client):
    def merge_rating():
        rows = [{"id": 0, "rating": 3}]
        stock_client.call_action("merge", table=table.name, rows=rows, request_id="a")

    with pytest.raises(pa.ArrowException, match="rating"):
        merge_rating()
    table.add_columns({"rating": pa.int8()})
    with pytest.raises(pa.ArrowException, match="use a new request_id"):
        merge_rating()


def test_failed_source_leaves_the_request_id_to_its_repeat(table):
    rows = create_rows([1], generate_vectors(1))

    def generate_rows():
        yield rows
        raise OSError("the feed is unreachable")

    with pytest.raises(OSError, match="unreachable"):
        table.upsert(generate_rows(), request_id="a")
    assert table.upsert(rows, request_id="a").row_count == 1
