"""The records of a reference column never replace the photos of a blob column."""

import json

import pyarrow as pa
import pytest

import pinrank
from support.cluster import Cluster
from support.commands import Importer
from support.data import create_rows, create_table

RECORD = b'{"uri":"s3://photos/1.jpg","size":5,"etag":"\\"a1\\"","version":"7"}'


@pytest.mark.parametrize(
    "read_rows",
    [
        pinrank.Result.to_arrow,
        pinrank.Result.to_pandas,
        pytest.param(lambda rows: rows.to_arrow().to_pylist(), id="to_pylist"),
    ],
)
def test_records_are_refused_by_a_blob_column(tmp_path, read_rows):
    path = tmp_path / "photos" / "1.jpg"
    path.parent.mkdir()
    path.write_bytes(b"photo")
    with Cluster(
        tmp_path / "cluster", f"--reference-prefix={path.parent}", node_count=1
    ) as cluster:
        client = cluster.connect_client()
        rows = create_rows([1], [[1.0]], image=[str(path)])
        source = client.create_table(
            "source", rows, vector_column="embedding", reference_columns=["image"]
        )
        target = create_table(client, "target", source.scan(columns=["*"]).to_arrow())
        records = read_rows(source.scan(columns=["*"], references=True))
        source.upsert(records)
        with pytest.raises(pinrank.InvalidArgumentError, match="'image' holds the records"):
            target.upsert(records)
        assert target.scan(columns=["image"]).to_arrow()["image"].to_pylist() == [b"photo"]


def test_blobs_that_only_resemble_records_are_stored(client, table_name):
    blobs = [json.dumps(json.loads(RECORD)).encode(), RECORD[:-1] + b',"a":1}', RECORD[:-1], None]
    table = create_table(client, table_name, create_rows(range(4), [[1.0]] * 4, image=blobs))
    assert table.scan(columns=["image"]).to_arrow()["image"].to_pylist() == blobs


def test_import_accepts_a_record_as_a_blob_only_from_an_export(
    cluster, client, table_name, tmp_path
):
    importer = Importer(cluster, client, table_name, tmp_path)
    rows = create_rows([1], [[1.0]], image=[RECORD])
    field = rows.field("image").with_metadata({"pinrank.records": "false"})
    create_table(client, table_name, rows.set_column(2, field, rows["image"]))
    path = importer.write_parquet("rows.parquet", rows)
    message = importer.run_command("import", table_name, path, expected_status=1)
    assert "'image' holds the records" in message

    importer.run_command("export", table_name, "backup.parquet")
    client.drop_table(table_name)
    assert importer.import_rows("backup.parquet")["image"].to_pylist() == [RECORD]


@pytest.mark.parametrize("data_type", [pa.binary(), pa.large_binary(), pa.binary_view()], ids=str)
def test_records_are_refused_by_a_narrow_binary_column(
    cluster, client, table_name, tmp_path, data_type
):
    rows = create_rows([1], [[1.0]], image=pa.array([b"photo"], data_type))
    table = client.create_table(table_name, rows, vector_column="embedding", blob_columns=[])
    with pytest.raises(pinrank.InvalidArgumentError, match="'image' holds the records"):
        table.merge({"id": [1], "image": [RECORD]})
    with pytest.raises(pinrank.InvalidArgumentError, match="'image' holds the records"):
        table.update({"image": RECORD}, ids=[1])

    field = pa.field("image", pa.binary(), metadata={"pinrank.records": "false"})
    table.merge(pa.table({"id": [1]}).append_column(field, [[RECORD]]))
    importer = Importer(cluster, client, table_name, tmp_path)
    importer.run_command("export", table_name, "backup.parquet")
    client.drop_table(table_name)
    assert importer.import_rows("backup.parquet")["image"].to_pylist() == [RECORD]
