"""Objects that pyarrow would misread are stored unchanged or refused."""

import datetime

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows, create_table

INSTANT = pd.Timestamp(1_234_567_891)


@pytest.fixture
def store_column(client, table_name):
    def write_and_read(column):
        rows = {"id": range(len(column)), "embedding": np.ones((len(column), 1)), "value": column}
        table = client.create_table(table_name, rows, vector_column="embedding")
        return table.get(rows["id"]).to_arrow()["value"].to_pylist()

    return write_and_read


@pytest.mark.parametrize(
    "column",
    [
        [pd.Timestamp(np.datetime64("-0500-01-01", "s"))],
        [None, pd.Timestamp(np.datetime64("10000-01-01", "s")).tz_localize("UTC")],
        [pd.Timedelta(np.timedelta64(10**15, "s"))],
        [[pd.Timedelta(np.timedelta64(-(10**18), "ms"))]],
        pd.Series([datetime.date(2020, 1, 1), datetime.datetime(2020, 1, 2, 3)], dtype="category"),
    ],
)
def test_value_that_would_change_is_refused(store_column, column):
    with pytest.raises(pinrank.InvalidArgumentError, match=r"column 'value': .*value \d"):
        store_column(column)


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        ([{INSTANT}], [[INSTANT]]),
        ([{"key": INSTANT}.values()], [[INSTANT]]),
        (pl.Series(["pier"], dtype=pl.Object), ["pier"]),
        (pd.Series(["b", None, "a"], dtype=object).astype("category"), ["b", None, "a"]),
    ],
)
def test_value_in_a_container_is_unchanged(store_column, column, expected):
    assert store_column(column) == expected


@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_numpy_matrix_is_a_column_of_lists(store_column):
    assert store_column(np.matrix([[1.0, 2.0], [3.0, 4.0]]).T) == [[1.0, 3.0], [2.0, 4.0]]


@pytest.mark.parametrize("frame_class", [pl.DataFrame, pl.LazyFrame])
def test_polars_frame_of_objects_is_refused(client, table_name, frame_class):
    rows = {"id": [1], "embedding": [[1.0]], "value": pl.Series([b"pier"], dtype=pl.Object)}
    with pytest.raises(pinrank.InvalidArgumentError, match="'value' has the Polars type Object"):
        client.create_table(table_name, frame_class(rows), vector_column="embedding")


@pytest.mark.parametrize(("unit", "seconds"), [("10s", 50), ("200ms", 1), ("m", 300)])
def test_update_applies_the_unit_of_a_numpy_duration(client, table_name, unit, seconds):
    rows = create_rows([1], [[1.0]], exposure=pa.array([None], pa.duration("s")))
    table = create_table(client, table_name, rows)
    table.update({"exposure": np.timedelta64(5, unit)}, ids=[1])
    assert table.get([1]).to_arrow()["exposure"][0].value == seconds
    with pytest.raises(pinrank.InvalidArgumentError, match="unit"):
        table.update({"exposure": np.timedelta64(5, "M")}, ids=[1])
