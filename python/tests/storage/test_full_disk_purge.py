"""The remedy for `disk_full` works on a disk that refuses inserts."""

import pytest

import pinrank
from support.cluster import Cluster, find_files, wait_until
from support.data import create_rows, create_table, generate_photos, generate_vectors
from support.flight import StockClient, commit_write

PHOTOS = generate_photos(200, blob_bytes=100_000)
DELETED_IDS = PHOTOS["id"].to_pylist()[::2]


def create_photos(first_id, row_count, blob_bytes):
    ids = range(first_id, first_id + row_count)
    return create_rows(ids, generate_vectors(row_count), image=[b"x" * blob_bytes] * row_count)


def fill_disk(table):
    for row_id in range(100, 1000):
        table.upsert(create_photos(row_id, 1, 500_000))


@pytest.mark.parametrize("row_count", [15, 60])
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
    options = ["--store=none", "--replicas=1", "--disk-capacity=40MiB"]
    with Cluster(tmp_path, *options, node_count=1) as cluster:
        table = create_table(cluster.connect_client(retry_timeout=1), "photos", PHOTOS.slice(0, 10))
        if not has_default_retention:
            table.set_retention(versions=1, seconds=0)
        for offset in range(10, len(PHOTOS), 10):
            table.upsert(PHOTOS.slice(offset, 10))
        other_table = cluster.connect_client(retry_timeout=1).create_table(
            "other", create_photos(0, 1, 1), vector_column="embedding", blob_columns=["image"]
        )
        with pytest.raises(pinrank.OverloadedError, match="full"):
            fill_disk(other_table)
        table = cluster.connect_client().open_table("photos")
        if is_erasure:
            table.wait_for_erasure(table.erase(DELETED_IDS)["erasure_id"], timeout_seconds=120)
        else:
            table.delete(ids=DELETED_IDS)
            table.compact(purge=True)
            wait_until(lambda: not table.collect_garbage()["blockers"])
        images = PHOTOS["image"].to_pylist()
        assert not any(find_files([tmp_path], image) for image in images[::10])
        rows = table.scan(columns=["image"]).to_arrow().sort_by("id")
        assert rows["image"].to_pylist() == images[1::2]
        # One pack of all ten would also need the room for its own purge.
        for row_id in range(10):
            other_table.upsert(create_photos(row_id, 1, 500_000))


@pytest.fixture
def full_cluster(tmp_path):
    """A cluster with a full disk, whose table "photos" needs several jobs for a purge."""
    options = ["--store=none", "--replicas=1", "--disk-capacity=40MiB"]
    with Cluster(tmp_path, *options, node_count=1) as cluster:
        client = cluster.connect_client(retry_timeout=1)
        create_table(client, "portraits", generate_photos(10, blob_bytes=100_000, seed=1))
        table = create_table(client, "photos", PHOTOS.slice(0, 10))
        for offset in range(10, len(PHOTOS), 10):
            table.upsert(PHOTOS.slice(offset, 10))
        other_table = client.create_table(
            "other", create_photos(0, 1, 1), vector_column="embedding", blob_columns=["image"]
        )
        with pytest.raises(pinrank.OverloadedError, match="full"):
            fill_disk(other_table)
        yield cluster


def erase_portrait(cluster):
    portraits = cluster.connect_client().open_table("portraits")
    portraits.wait_for_erasure(portraits.erase([0])["erasure_id"], timeout_seconds=60)


@pytest.mark.parametrize("blocker", ["retention", "tag"])
def test_refused_purge_leaves_the_reserve_to_an_erasure(full_cluster, blocker):
    table = full_cluster.connect_client(retry_timeout=1).open_table("photos")
    if blocker == "tag":
        table.create_tag("before")
        table.set_retention(versions=1, seconds=0)
    table.delete(ids=DELETED_IDS)
    with pytest.raises(pinrank.OverloadedError, match=f"smaller steps while .*{blocker}"):
        table.compact(purge=True)
    erase_portrait(full_cluster)


def test_erasure_finishes_beside_overlapping_leases(full_cluster):
    table = full_cluster.connect_client().open_table("photos")
    snapshots = [table.pin()]
    erasure_id = table.erase(DELETED_IDS)["erasure_id"]

    def replace_lease():
        snapshots.append(table.pin())
        with snapshots.pop(0) as snapshot:
            assert snapshot.get([1], columns=["image"]).to_arrow()["image"][0] == PHOTOS["image"][1]
        return table.describe_erasure(erasure_id)["state"] == "finished"

    wait_until(replace_lease, timeout=120)
    snapshots.pop().release()
    images = PHOTOS["image"].to_pylist()
    assert not any(find_files([full_cluster.data_directory], image) for image in images[::20])
    rows = table.scan(columns=["image"]).to_arrow().sort_by("id")
    assert rows["image"].to_pylist() == images[1::2]


@pytest.mark.parametrize("is_lease_newer", [False, True])
def test_erasure_beside_a_long_lease_leaves_the_reserve_to_another(full_cluster, is_lease_newer):
    table = full_cluster.connect_client().open_table("photos")
    snapshot = table.pin()
    erasure_id = table.erase(DELETED_IDS)["erasure_id"]
    if is_lease_newer:
        with snapshot:
            snapshot = table.pin()
    with snapshot:
        blocker = f"holds version {snapshot.version}"
        wait_until(lambda: blocker in str(table.describe_erasure(erasure_id)["blockers"]))
        erase_portrait(full_cluster)
    table.wait_for_erasure(erasure_id, timeout_seconds=120)


def test_waiting_erasures_name_the_lease_and_leave_the_reserve_after_restarts(full_cluster):
    table = full_cluster.connect_client().open_table("photos")
    with table.pin():
        erasure_ids = [table.erase(DELETED_IDS)["erasure_id"]]
        snapshot = table.pin(ttl_seconds=600)

    def is_blocked():
        blockers = [table.describe_erasure(erasure_id)["blockers"] for erasure_id in erasure_ids]
        return all(f"holds version {snapshot.version}" in str(lines) for lines in blockers)

    def sum_file_bytes():
        return sum(path.stat().st_size for path in full_cluster.data_directory.glob("*/files/*"))

    wait_until(is_blocked)
    stored_bytes = sum_file_bytes()
    for row_id in [1, 3]:
        erasure_ids.append(table.erase([row_id])["erasure_id"])
        wait_until(is_blocked)
        full_cluster.kill_node(0)
        full_cluster.start_node(0)
    erase_portrait(full_cluster)
    assert sum_file_bytes() <= stored_bytes
    snapshot.release()
    for erasure_id in erasure_ids:
        table.wait_for_erasure(erasure_id, timeout_seconds=120)


def test_erasure_that_waited_for_an_upload_names_the_lease_of_an_earlier_one(full_cluster):
    table = full_cluster.connect_client().open_table("photos")
    uploader = StockClient(full_cluster.urls[0], full_cluster.token)

    def wait_for_blocker(erasure, text):
        wait_until(lambda: text in str(table.describe_erasure(erasure["erasure_id"])["blockers"]))

    with table.pin():
        first_erasure = table.erase(DELETED_IDS)
        snapshot = table.pin(ttl_seconds=600)
        upload = uploader.start_write(create_photos(0, 1, 1).schema, mode="upsert", table="other")
        wait_until(lambda: "open upload" in str(table.collect_garbage()["blockers"]))
        second_erasure = table.erase([1])
        wait_for_blocker(second_erasure, "open upload")
    wait_for_blocker(first_erasure, f"holds version {snapshot.version}")
    commit_write(*upload)
    wait_for_blocker(second_erasure, f"holds version {snapshot.version}")
