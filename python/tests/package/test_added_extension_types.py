"""A known issue in the README."""

import pyarrow as pa

from support.data import create_rows, create_table, generate_vectors


def test_added_column_keeps_its_extension_type(client, table_name):
    table = create_table(client, table_name, create_rows([0], generate_vectors(1)))
    table.add_columns({"asset": pa.uuid()})
    assert table.scan(columns=["asset"]).to_arrow()["asset"].type == pa.uuid()
