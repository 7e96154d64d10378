"""The remedy for `disk_full` works on a disk that refuses inserts."""

import pytest

import pinrank
from support.cluster import Cluster
from support.data import create_rows, generate_vectors


def create_photos(first_id, row_count, blob_bytes):
    ids = range(first_id, first_id + row_count)
    return create_rows(ids, generate_vectors(row_count), image=[b"x" * blob_bytes] * row_count)


def fill_disk(table):
    for row_id in range(100, 1000):
        table.upsert(create_photos(row_id, 1, 500_000))


JOB_EXCEEDS_RESERVE = pytest.mark.xfail(
    strict=True, raises=pinrank.OverloadedError, reason="one job copies over half of the reserve"
)


@pytest.mark.parametrize("row_count", [15, pytest.param(60, marks=JOB_EXCEEDS_RESERVE)])
def test_purge_runs_on_a_full_disk(tmp_path, row_count):
    options = ["--store=none", "--replicas=1", "--disk-capacity=40MiB"]
    with Cluster(tmp_path / "cluster", *options, node_count=1) as cluster:
        table = cluster.connect_client().create_table(
            "photos",
            create_photos(0, row_count, 100_000),
            vector_column="embedding",
            blob_columns=["image"],
        )
        table.set_retention(versions=1, seconds=0)
        with pytest.raises(pinrank.OverloadedError, match="full"):
            fill_disk(table)
        table.delete(ids=list(range(7)))
        table.compact(purge=True)
        assert table.count_rows(where="id < 100") == row_count - 7
