"""A column that part of a write's data omits never erases a stored value."""

from collections import UserDict, deque

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import pinrank
from support.data import create_table

STORED_ROWS = [
    {"id": 1, "embedding": [1.0], "rights": "cleared", "caption": "a"},
    {"id": 2, "embedding": [2.0], "rights": "revoked", "caption": "b"},
]
COMPLETE_ROW = STORED_ROWS[0] | {"caption": "pier"}
PARTIAL_ROW = {"id": 2, "embedding": [2.0], "caption": "dock"}

SOURCES = {
    "list": list,
    "tuple": tuple,
    "iterator": iter,
    "deque": deque,
    "mappings": lambda rows: [UserDict(row) for row in rows],
    "nested_list": lambda rows: [rows],
    "pages": lambda rows: ([row] for row in rows),
    "columns": lambda rows: [{name: [row[name]] for name in row} for row in rows],
    "tables": lambda rows: [pa.Table.from_pylist([row]) for row in rows],
    "batches": lambda rows: (pa.RecordBatch.from_pylist([row]) for row in rows),
    "pandas": lambda rows: (pd.DataFrame([row]) for row in rows),
    "polars": lambda rows: [pl.LazyFrame([row]) for row in rows],
}


@pytest.fixture
def table(client, table_name):
    return create_table(client, table_name, pa.Table.from_pylist(STORED_ROWS))


@pytest.fixture(params=["merge", "upsert"])
def write_rows(request, table):
    return getattr(table, request.param)


def read_rows(table):
    return table.get([1, 2], columns=["*"]).to_arrow().to_pylist()


def write_files(directory, rows):
    for index, row in enumerate(rows):
        pq.write_table(pa.Table.from_pylist([row]), directory / f"{index}.parquet")


@pytest.mark.parametrize("create_source", SOURCES.values(), ids=SOURCES)
def test_only_parts_with_the_same_columns_are_written(table, write_rows, create_source):
    for rows in [COMPLETE_ROW, PARTIAL_ROW], [PARTIAL_ROW, COMPLETE_ROW]:
        with pytest.raises(pinrank.InvalidArgumentError, match="column 'rights'"):
            write_rows(create_source(rows))
    assert read_rows(table) == STORED_ROWS

    rows = [PARTIAL_ROW | {"id": 1, "embedding": [1.0]}, PARTIAL_ROW]
    write_rows(create_source(rows))
    assert read_rows(table) == [row | {"caption": "dock"} for row in STORED_ROWS]


def test_explicit_none_stores_a_null_in_any_key_order(table, write_rows):
    write_rows(iter([COMPLETE_ROW, PARTIAL_ROW | {"rights": None}]))
    assert [row["rights"] for row in read_rows(table)] == ["cleared", None]


def test_reader_whose_batches_differ_from_its_schema_is_refused(table, write_rows):
    batches = [pa.RecordBatch.from_pylist([row]) for row in (COMPLETE_ROW, PARTIAL_ROW)]
    with pytest.raises(ValueError, match="schema"):
        write_rows(pa.RecordBatchReader.from_batches(batches[0].schema, batches))
    assert read_rows(table) == STORED_ROWS


@pytest.mark.parametrize(
    "create_source",
    [
        ds.dataset,
        lambda directory: ds.dataset(directory).scanner(),
        lambda directory: [ds.dataset(directory)],
        lambda directory: ds.dataset([ds.dataset(path) for path in sorted(directory.iterdir())]),
    ],
    ids=["dataset", "scanner", "list", "union"],
)
def test_dataset_file_without_a_column_is_refused(table, write_rows, tmp_path, create_source):
    write_files(tmp_path, [COMPLETE_ROW, PARTIAL_ROW])
    with pytest.raises(pinrank.InvalidArgumentError, match=r"1\.parquet .* column 'rights'"):
        write_rows(create_source(tmp_path))
    assert read_rows(table) == STORED_ROWS


def test_column_that_the_first_file_lacks_is_not_dropped(write_rows, tmp_path):
    write_files(tmp_path, [PARTIAL_ROW, COMPLETE_ROW])
    with pytest.raises(pinrank.InvalidArgumentError, match="adds column 'rights'"):
        write_rows(ds.dataset(tmp_path))


def test_scanner_of_the_common_columns_is_written(table, write_rows, tmp_path):
    write_files(tmp_path, [COMPLETE_ROW, PARTIAL_ROW])
    write_rows(ds.dataset(tmp_path).scanner(columns=list(PARTIAL_ROW)))
    assert read_rows(table) == [COMPLETE_ROW, STORED_ROWS[1] | PARTIAL_ROW]


def test_partition_keys_are_columns_of_each_file(table, write_rows, tmp_path):
    rows = [COMPLETE_ROW | {"rights": "editorial"}, PARTIAL_ROW | {"rights": None}]
    pq.write_to_dataset(pa.Table.from_pylist(rows), tmp_path, partition_cols=["rights"])
    write_rows(ds.dataset(tmp_path, partitioning="hive"))
    assert read_rows(table) == rows


def test_new_table_has_nulls_for_omitted_keys(client, table_name):
    table = client.create_table(table_name, [PARTIAL_ROW, COMPLETE_ROW], vector_column="embedding")
    assert read_rows(table) == [COMPLETE_ROW, PARTIAL_ROW | {"rights": None}]


@pytest.mark.parametrize("other_columns", [{}, {"rights": "outdated"}])
def test_file_without_the_input_of_a_renamed_column_is_refused(
    table, write_rows, tmp_path, other_columns
):
    row = PARTIAL_ROW | other_columns
    write_files(tmp_path, [row | {"id": 1, "status": "editorial"}, row])
    columns = {
        "id": ds.field("id"),
        "embedding": ds.field("embedding"),
        "rights": ds.field("status"),
    }
    with pytest.raises(pinrank.InvalidArgumentError, match=r"1\.parquet .* lacks column 'status'"):
        write_rows(ds.dataset(tmp_path).scanner(columns=columns))
    assert read_rows(table) == STORED_ROWS

    write_files(tmp_path, [row | {"id": 1, "status": "editorial"}, row | {"status": None}])
    write_rows(ds.dataset(tmp_path).scanner(columns=columns))
    assert [row["rights"] for row in read_rows(table)] == ["editorial", None]


@pytest.mark.parametrize("condition", [None, ds.field("day") == 1], ids=["all", "last_partition"])
def test_scanner_does_not_drop_an_added_column(write_rows, tmp_path, condition):
    for day, row in enumerate([PARTIAL_ROW, COMPLETE_ROW]):
        pq.write_to_dataset(
            pa.Table.from_pylist([row | {"day": day}]), tmp_path, partition_cols=["day"]
        )
    with pytest.raises(pinrank.InvalidArgumentError, match="adds column 'rights'"):
        write_rows(ds.dataset(tmp_path, partitioning="hive").scanner(filter=condition))


def test_selected_column_may_be_null_in_a_file_without_another_column(table, write_rows, tmp_path):
    write_files(tmp_path, [COMPLETE_ROW, PARTIAL_ROW | {"caption": None}])
    write_rows(ds.dataset(tmp_path).scanner(columns=list(PARTIAL_ROW)))
    assert read_rows(table) == [COMPLETE_ROW, STORED_ROWS[1] | {"caption": None}]
