"""A dictionary or run-end encoded column is written like its decoded values."""

from functools import partial

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import pinrank
from support.commands import Importer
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


PERIODS = pa.array(pd.Series([pd.Period("2024", "Y")]))
ENCODED_PERIODS = pytest.mark.parametrize(
    "periods",
    [pa.DictionaryArray.from_arrays([0], PERIODS), pa.RunEndEncodedArray.from_arrays([1], PERIODS)],
    ids=["dictionary", "run_ends"],
)


@pytest.fixture(params=["python", "flight", "import"])
def write_rows(request, cluster, client, stock_client, table_name, tmp_path):
    """A function that creates the table or upserts into it. It returns the error of a refusal."""

    def import_rows(rows, is_refused=False):
        importer = Importer(cluster, client, table_name, tmp_path)
        with pa.ipc.new_file(importer.create_path("rows.arrow"), rows.schema) as writer:
            writer.write_table(rows)
        return importer.run_command("import", table_name, ".", expected_status=int(is_refused))

    def send_rows(rows, is_refused=False):
        is_stock = request.param == "flight"
        if not is_refused:
            writer = stock_client if is_stock else client
            return writer.create_table(table_name, rows, id_column="id", vector_column="embedding")
        table = client.open_table(table_name)
        upsert_rows = partial(stock_client.upsert_rows, table_name) if is_stock else table.upsert
        with pytest.raises((pinrank.InvalidArgumentError, pa.ArrowInvalid)) as failure:
            upsert_rows(rows)
        return str(failure.value)

    return import_rows if request.param == "import" else send_rows


@ENCODED_PERIODS
@pytest.mark.parametrize(
    "nest_values",
    [
        lambda values: values,
        lambda values: pa.ListArray.from_arrays([0, 1], values),
        lambda values: pa.StructArray.from_arrays([values], ["year"]),
        lambda values: pa.MapArray.from_arrays([0, 1], ["year"], values),
        lambda values: pa.RunEndEncodedArray.from_arrays(
            [1], pa.FixedSizeListArray.from_arrays(values, 1)
        ),
    ],
    ids=["column", "list", "struct", "map", "encoded_list"],
)
def test_encoded_period_is_refused_by_an_integer_column(
    client, table_name, write_rows, periods, nest_values
):
    create_table(client, table_name, create_rows([0], [[1.0]], year=nest_values(pa.array([2000]))))
    rows = create_rows([0], [[1.0]], year=nest_values(periods))
    assert "pandas.period" in write_rows(rows, is_refused=True)


@ENCODED_PERIODS
def test_encoded_period_creates_a_column_of_periods(client, table_name, write_rows, periods):
    write_rows(create_rows([0], [[1.0]], year=periods))
    assert client.open_table(table_name).scan().to_arrow()["year"] == pa.chunked_array([PERIODS])


@pytest.mark.parametrize("first_value", [2000, pd.Period("2024-06", "M")])
def test_later_item_with_another_period_type_is_refused(client, table_name, first_value):
    first_rows, rows = (
        create_rows([row_id], [[1.0]], date=pa.array(pd.Series([value])))
        for row_id, value in enumerate([first_value, pd.Period("2024-06-01", "D")])
    )
    table = create_table(client, table_name, first_rows)
    for items in ([first_rows, rows], iter([first_rows, rows])):
        with pytest.raises(pinrank.InvalidArgumentError, match=r"pandas\.period"):
            table.upsert(items)
