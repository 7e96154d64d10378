"""Valid writes that are refused. Each is a known issue in the README."""

import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows, create_table, generate_vectors


@pytest.mark.xfail(
    strict=True, raises=pinrank.InvalidArgumentError, reason="the fence covers all column types"
)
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
