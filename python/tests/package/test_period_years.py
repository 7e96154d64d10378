"""A year is not stored as the ordinal of a yearly pandas period."""

import pandas as pd
import pyarrow as pa
import pytest

import pinrank
from support.commands import Importer
from support.data import create_rows, create_table


def create_periods(year):
    return pa.array(pd.Series([pd.Period(year, "Y")]))


def test_year_is_refused_by_a_column_of_yearly_periods(cluster, client, table_name, tmp_path):
    rows = create_rows([0], [[1.0]], expiry=create_periods("2030"))
    table = create_table(client, table_name, rows)
    importer = Importer(cluster, client, table_name, tmp_path)
    importer.write_text("feed.csv", "id,expiry\n0,2024\n")
    assert "ordinal" in importer.run_command("merge", table_name, "feed.csv", expected_status=1)
    with pytest.raises(pinrank.InvalidArgumentError, match="ordinal"):
        table.merge({"id": [0], "expiry": [2024]})
    with pytest.raises(pinrank.InvalidArgumentError, match="ordinal"):
        table.update({"expiry": 2024}, ids=[0])

    # JSON and CSV results hold ordinals, which can be written back.
    for values, expected in [([54], "2024"), ([None], "NaT"), (create_periods("9999"), "9999")]:
        table.merge({"id": [0], "expiry": values})
        assert str(table.get([0]).to_pandas()["expiry"][0]) == expected
