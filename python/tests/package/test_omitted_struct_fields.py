"""A struct field that only some rows have erases no stored value."""

import json

import numpy as np
import pandas as pd
import pyarrow.dataset as ds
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
    [lambda value: value, lambda value: [value], lambda value: {"eu": value}],
    ids=["column", "list", "struct"],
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
