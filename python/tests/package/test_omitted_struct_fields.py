"""A struct field that only some rows have erases no stored value."""

import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import pinrank


@pytest.fixture(params=["rows", "columns", "numpy", "pandas", "json_dataset"])
def create_data(request, tmp_path):
    def convert_values(values):
        columns = {"id": [0, 1], "embedding": [[1.0], [1.0]], "rights": values}
        rows = pd.DataFrame(columns).to_dict("records")
        for row in rows:
            (tmp_path / f"{row['id']}.jsonl").write_text(json.dumps(row) + "\n")
        return {
            "rows": rows,
            "columns": columns,
            "numpy": columns | {"rights": np.array(values)},
            "pandas": pd.DataFrame(columns),
            "json_dataset": ds.dataset(tmp_path, format="json"),
        }[request.param]

    return convert_values


@pytest.mark.parametrize(
    "nest_value",
    [lambda value: value, lambda value: {"eu": value}],
    ids=["column", "struct"],
)
def test_omitted_struct_field_erases_no_value(client, table_name, create_data, nest_value):
    complete = nest_value({"holder": "a", "is_revoked": True})
    omitted = nest_value({"holder": "b"})
    explicit = nest_value({"is_revoked": None, "holder": "b"})
    table = client.create_table(
        table_name, create_data([complete, omitted]), vector_column="embedding"
    )
    table.merge(create_data([complete, complete]))
    for write_rows in (table.merge, table.upsert):
        with pytest.raises(pinrank.InvalidArgumentError, match="is_revoked"):
            write_rows(create_data([complete, omitted]))
    assert table.get([1]).to_arrow()["rights"].to_pylist() == [complete]
    for value in (explicit, nest_value(None)):
        table.merge(create_data([complete, value]))
        assert table.get([1]).to_arrow()["rights"].to_pylist() == [value]


def test_items_of_a_list_may_omit_struct_fields(client, table_name, create_data):
    complete = [{"holder": "a", "is_revoked": True}]
    table = client.create_table(
        table_name, create_data([complete, complete]), vector_column="embedding"
    )
    for holder, write_rows in [("b", table.merge), ("c", table.upsert)]:
        write_rows(create_data([complete, [{"holder": holder}]]))
        expected = [complete, [{"holder": holder, "is_revoked": None}]]
        assert table.get([0, 1]).to_arrow()["rights"].to_pylist() == expected


@pytest.mark.parametrize("file_format", ["parquet", "json"])
def test_explicit_dataset_schema_erases_no_struct_field(client, table_name, tmp_path, file_format):
    exif_type = pa.struct({"iso": pa.int32(), "lens": pa.string()})
    schema = pa.schema({"id": pa.int64(), "embedding": pa.list_(pa.float32()), "exif": exif_type})

    def create_dataset(values):
        for index, value in enumerate(values):
            row, path = {"id": index, "embedding": [1.0], "exif": value}, tmp_path / str(index)
            if file_format == "json":
                path.write_text(json.dumps(row) + "\n")
            else:
                pq.write_table(pa.Table.from_pylist([row]), path)
        return ds.dataset(tmp_path, format=file_format, schema=schema)

    complete, omitted, explicit = {"iso": 1, "lens": "a"}, {"iso": 2}, {"iso": 2, "lens": None}
    table = client.create_table(
        table_name, create_dataset([omitted, complete]), vector_column="embedding"
    )
    table.merge(create_dataset([complete, complete]))
    for write_rows in (table.merge, table.upsert):
        for values in ([omitted, complete], [complete, omitted]):
            with pytest.raises(pinrank.InvalidArgumentError, match="lens"):
                write_rows(create_dataset(values))
    assert table.get([0, 1]).to_arrow()["exif"].to_pylist() == [complete, complete]
    table.merge(create_dataset([explicit, None]))
    assert table.get([0, 1]).to_arrow()["exif"].to_pylist() == [explicit, None]
