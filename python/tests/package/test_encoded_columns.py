"""A dictionary or run-end encoded column is written like its decoded values."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.data import create_rows, create_table

YEARS = pd.Series([pd.Period("2024", "Y"), None]).astype("category")


@pytest.mark.parametrize("convert_frame", [lambda frame: frame, pa.table, lambda frame: [frame]])
def test_categorical_period_is_refused_by_an_integer_column(client, table_name, convert_frame):
    table = create_table(client, table_name, create_rows([0, 1], [[1.0]] * 2, year=[2000, 2001]))
    with pytest.raises(pinrank.InvalidArgumentError, match=r"pandas\.period"):
        table.merge(convert_frame(pd.DataFrame({"id": [0, 1], "year": YEARS})))


def test_categorical_period_creates_a_column_of_periods(client, table_name):
    rows = {"id": [0, 1], "embedding": np.ones((2, 1)), "year": YEARS}
    table = client.create_table(table_name, rows, vector_column="embedding")
    table.upsert(rows)
    years = table.scan().to_pandas()["year"]
    assert years.equals(YEARS.astype("period[Y]"))


def test_slices_of_a_run_end_encoded_column_keep_their_values(client, table_name):
    captions = pa.array([f"{row // 7:0500}" if row % 100 > 2 else None for row in range(20_010)])
    column = pc.run_end_encode(captions)[10:]
    rows = {"id": range(len(column)), "embedding": np.ones((len(column), 1)), "caption": column}
    table = client.create_table(table_name, rows, vector_column="embedding")
    assert table.scan().to_arrow()["caption"].to_pylist() == captions[10:].to_pylist()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the ordinal is stored")
def test_run_end_encoded_period_is_refused_by_an_integer_column(client, table_name):
    table = create_table(client, table_name, create_rows([0], [[1.0]], year=[2000]))
    years = pa.RunEndEncodedArray.from_arrays([1], pa.array(pd.Series([pd.Period("2024", "Y")])))
    with pytest.raises(pinrank.InvalidArgumentError):
        table.merge(pa.table({"id": [0], "year": years}))
