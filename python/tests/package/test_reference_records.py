"""The records of a reference column never replace the photos of a blob column."""

import pytest

import pinrank
from support.cluster import Cluster
from support.data import create_rows, create_table

LOSES_METADATA = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="these rows have no field metadata"
)


@pytest.mark.parametrize(
    "read_rows",
    [
        pinrank.Result.to_arrow,
        pytest.param(pinrank.Result.to_pandas, marks=LOSES_METADATA),
        pytest.param(
            lambda rows: rows.to_arrow().to_pylist(), marks=LOSES_METADATA, id="to_pylist"
        ),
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
