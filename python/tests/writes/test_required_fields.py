"""A null above non-nullable struct fields is read from segments and from imported files."""

import subprocess

import pyarrow as pa
import pytest

from support.cluster import BINARY_PATH


def create_required_struct(name, data_type):
    return pa.struct([pa.field(name, data_type, nullable=False)])


FACE_TYPE = create_required_struct("box", create_required_struct("x", pa.int32()))
FACE = {"box": {"x": 1}}
POINT_TYPE = pa.list_(pa.field("item", pa.int32(), nullable=False), 1)
COLUMNS = {
    "struct": (FACE_TYPE, [FACE, None]),
    "list": (pa.list_(FACE_TYPE), [[None, FACE], [], None]),
    "large list": (pa.large_list(FACE_TYPE), [[FACE, None], [], None]),
    "fixed-size list": (pa.list_(FACE_TYPE, 2), [[None, FACE], [FACE, FACE]]),
    "map": (pa.map_(pa.string(), FACE_TYPE), [[("a", None), ("b", FACE)], None]),
    "three structs": (
        pa.list_(create_required_struct("face", FACE_TYPE)),
        [[{"face": FACE}, None]],
    ),
    "string leaf": (
        pa.list_(create_required_struct("box", create_required_struct("x", pa.string()))),
        [[{"box": {"x": "a"}}, None]],
    ),
    "fixed-size list leaf": (
        pa.list_(create_required_struct("box", create_required_struct("x", POINT_TYPE))),
        [[{"box": {"x": [1]}}, None]],
    ),
}


@pytest.fixture(params=COLUMNS)
def rows(request):
    data_type, values = COLUMNS[request.param]
    ids, vectors = range(len(values)), [[1.0]] * len(values)
    return pa.table({"id": ids, "embedding": vectors, "value": pa.array(values, data_type)})


def check_reads(table, rows):
    for result in [table.get(rows["id"].to_pylist()), table.scan(), table.search([1.0], 10)]:
        assert result.to_arrow().sort_by("id")["value"].to_pylist() == rows["value"].to_pylist()


def test_written_rows_are_read_and_compacted(client, table_name, rows):
    table = client.create_table(table_name, rows, vector_column="embedding")
    check_reads(table, rows)
    table.upsert(rows.select(["id", "embedding"]))
    table.compact(purge=True)
    check_reads(table, rows)


def test_parquet_file_is_imported(cluster, client, table_name, rows, tmp_path):
    table = client.create_table(table_name, rows, vector_column="embedding")
    path, environment = tmp_path / "rows.parquet", cluster.get_environment()
    subprocess.run([BINARY_PATH, "export", table_name, path], env=environment, check=True)
    table.delete(rows["id"].to_pylist())
    subprocess.run([BINARY_PATH, "import", table_name, path], env=environment, check=True)
    check_reads(table, rows)
