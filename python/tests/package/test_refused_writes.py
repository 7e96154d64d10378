"""A refusal is final for its write, and leaves the request ID to a corrected one."""

import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows, create_table, generate_vectors


def test_corrected_write_reuses_its_request_id_after_two_refusals(client, table_name):
    table = create_table(client, table_name, create_rows([0], generate_vectors(1)))

    def upsert_value(value):
        return table.upsert(create_rows([1], generate_vectors(1), rating=[value]), request_id="a")

    with pytest.raises(pinrank.InvalidArgumentError, match="rating"):
        upsert_value(300)
    table.add_columns({"rating": pa.int8()})
    with pytest.raises(pinrank.InvalidArgumentError, match="rating"):
        upsert_value(300)
    assert upsert_value(3).row_count == 1


def test_refused_rows_stay_refused_in_any_order_and_batches(client, table_name):
    table = create_table(client, table_name, create_rows([0], generate_vectors(1)))

    def merge_values(ids, ratings, batch_row_count):
        batches = pa.table({"id": ids, "rating": ratings}).to_batches(batch_row_count)
        return table.merge(pa.Table.from_batches(batches), request_id="a")

    with pytest.raises(pinrank.InvalidArgumentError, match="rating"):
        merge_values([0, 1], [3, 4], 1)
    table.add_columns({"rating": pa.int8()})
    for ratings in [4, 3], pa.array([4, 3], pa.int8()):
        with pytest.raises(pinrank.InvalidArgumentError, match="another attempt"):
            merge_values([1, 0], ratings, 2)
    assert merge_values([0, 1], [3, 5], 1).row_count == 1


@pytest.mark.xfail(
    strict=True, raises=pinrank.InvalidArgumentError, reason="input above 32 MiB has no hash"
)
def test_corrected_large_write_reuses_its_request_id_after_add_columns(client, table_name):
    table = create_table(client, table_name, create_rows([0], generate_vectors(1)))

    def merge_value(value):
        rows = pa.table({"id": [0], "agency": [value * (33 << 20)]})
        return table.merge(rows, request_id="a")

    with pytest.raises(pinrank.InvalidArgumentError, match="agency"):
        merge_value("a")
    table.add_columns({"agency": pa.string()})
    assert merge_value("b").row_count == 1
