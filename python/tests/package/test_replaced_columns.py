"""A conditional write whose `where` reads columns that replaced those of its base version."""

import numpy as np
import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows


@pytest.fixture
def restored(client, table_name):
    """Return a table without `rank` and `views`, and a version that has them, set in row 0."""
    rows = create_rows(np.arange(2), np.ones((2, 1)))
    table = client.create_table(table_name, rows, vector_column="embedding")
    table.add_columns({"rank": pa.int8(), "views": pa.int8()})
    table.update({"rank": 1, "views": 2}, ids=[0])
    base_version = table.get([0]).version
    table.restore_version(1)
    return table, base_version


def test_column_that_the_base_version_lacks_counts_as_null(restored):
    table, base_version = restored
    table.add_columns({"rating": pa.int8()})
    with pytest.raises(pinrank.ConflictError, match="ID 0"):
        table.delete(where="rating IS NULL", base_version=base_version)
    assert table.delete(where="rating = 1", base_version=base_version).row_count == 0
    assert table.delete(where="rating IS NULL AND id > 0", base_version=base_version).row_count == 1


def test_columns_of_the_base_version_are_matched_by_name(restored):
    table, base_version = restored
    table.add_columns({"rating": pa.int8(), "views": pa.int8(), "rank": pa.int8()})
    with pytest.raises(pinrank.ConflictError, match="ID 0"):
        table.delete(where="rating IS NULL AND rank = 1 AND views = 2", base_version=base_version)
    where = "rating IS NULL AND (id = 1 OR rank = 2 OR views = 1)"
    assert table.delete(where=where, base_version=base_version).row_count == 1


def test_where_reads_a_new_column_and_one_of_another_type(restored):
    table, base_version = restored
    table.add_columns({"rating": pa.int8(), "rank": pa.int16()})
    where = "rating IS NULL AND rank IS NULL AND id = 1"
    assert table.delete(where=where, base_version=base_version).row_count == 1


@pytest.mark.xfail(
    strict=True, raises=pinrank.InvalidArgumentError, reason="`rank` is an integer in the base"
)
def test_where_may_be_invalid_for_the_type_of_the_base_version(restored):
    table, base_version = restored
    table.add_columns({"rank": pa.string()})
    assert table.delete(where="id = 1 OR rank = 'low'", base_version=base_version).row_count == 1
