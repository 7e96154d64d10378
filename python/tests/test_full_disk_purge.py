"""The remedy for `disk_full` works on a disk that refuses inserts."""

import pytest

import pinrank
from support.cluster import Cluster, find_files, wait_until
from support.data import create_rows, create_table, generate_photos, generate_vectors


def create_photos(first_id, row_count, blob_bytes):
    ids = range(first_id, first_id + row_count)
    return create_rows(ids, generate_vectors(row_count), image=[b"x" * blob_bytes] * row_count)


def fill_disk(table):
    for row_id in range(100, 1000):
        table.upsert(create_photos(row_id, 1, 500_000))


JOB_EXCEEDS_RESERVE = pytest.mark.xfail(
    strict=True, raises=pinrank.OverloadedError, reason="one pack's copy exceeds the free space"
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


@pytest.mark.parametrize(
    ("is_erasure", "has_default_retention"), [(False, False), (True, False), (True, True)]
)
def test_purge_of_many_packs_frees_a_full_disk(tmp_path, is_erasure, has_default_retention):
    photos = generate_photos(200, blob_bytes=100_000)
    deleted_ids = photos["id"].to_pylist()[::2]
    options = ["--store=none", "--replicas=1", "--disk-capacity=40MiB"]
    with Cluster(tmp_path, *options, node_count=1) as cluster:
        table = create_table(cluster.connect_client(retry_timeout=1), "photos", photos.slice(0, 10))
        if not has_default_retention:
            table.set_retention(versions=1, seconds=0)
        for offset in range(10, len(photos), 10):
            table.upsert(photos.slice(offset, 10))
        other_table = cluster.connect_client(retry_timeout=1).create_table(
            "other", create_photos(0, 1, 1), vector_column="embedding", blob_columns=["image"]
        )
        with pytest.raises(pinrank.OverloadedError, match="full"):
            fill_disk(other_table)
        table = cluster.connect_client().open_table("photos")
        if is_erasure:
            table.wait_for_erasure(table.erase(deleted_ids)["erasure_id"], timeout_seconds=120)
        else:
            table.delete(ids=deleted_ids)
            table.compact(purge=True)
            wait_until(lambda: not table.collect_garbage()["blockers"])
        images = photos["image"].to_pylist()
        assert not any(find_files([tmp_path], image) for image in images[::10])
        rows = table.scan(columns=["image"]).to_arrow().sort_by("id")
        assert rows["image"].to_pylist() == images[1::2]
        other_table.upsert(create_photos(0, 10, 500_000))


@pytest.mark.parametrize("blocker", ["retention", "tag"])
def test_refused_purge_leaves_the_reserve_to_an_erasure(tmp_path, blocker):
    photos = generate_photos(200, blob_bytes=100_000)
    options = ["--store=none", "--replicas=1", "--disk-capacity=40MiB"]
    with Cluster(tmp_path, *options, node_count=1) as cluster:
        client = cluster.connect_client(retry_timeout=1)
        create_table(client, "portraits", photos.slice(0, 10))
        table = create_table(client, "photos", photos.slice(0, 10))
        for offset in range(10, len(photos), 10):
            table.upsert(photos.slice(offset, 10))
        if blocker == "tag":
            table.create_tag("before")
            table.set_retention(versions=1, seconds=0)
        other_table = client.create_table(
            "other", create_photos(0, 1, 1), vector_column="embedding", blob_columns=["image"]
        )
        with pytest.raises(pinrank.OverloadedError, match="full"):
            fill_disk(other_table)
        table.delete(ids=photos["id"].to_pylist()[::2])
        with pytest.raises(pinrank.OverloadedError, match=f"smaller steps while .*{blocker}"):
            table.compact(purge=True)
        portraits = cluster.connect_client().open_table("portraits")
        portraits.wait_for_erasure(portraits.erase([0])["erasure_id"], timeout_seconds=60)
