"""Erasures in a cluster that has started with an unreadable table."""

import shutil

import pytest

from support.cluster import Cluster, find_files, wait_until
from support.data import create_table, generate_photos
from support.rollback import stop_cluster

PHOTOS = generate_photos(20, blob_bytes=20_000)
IMAGE = PHOTOS["image"][0].as_py()


@pytest.fixture
def stopped_cluster(tmp_path):
    """A cluster whose table "damaged" is unreadable, and whose table "photos" lacks photo 0."""

    def list_generations():
        return [int(path.stem) for path in store.glob("pinrank-generations/*.v1")] or [0]

    store = tmp_path / "cluster/store"
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        create_table(cluster.connect_client(), "damaged", PHOTOS.slice(1))
        paths, last_generation = list(store.glob("files/*")), max(list_generations())
        table = create_table(cluster.connect_client(), "photos", PHOTOS.slice(2))
        # The second generation begins after the uploads of "damaged", and so covers them.
        wait_until(lambda: min(list_generations()) > last_generation)
        table.upsert(PHOTOS.slice(1, 1))
        wait_until(lambda: min(list_generations()) > last_generation + 1)
        stop_cluster(cluster)
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        yield cluster


def erase_photo(cluster):
    table = cluster.connect_client().open_table("photos")
    table.upsert(PHOTOS.slice(0, 1))
    return table, table.erase([PHOTOS["id"][0].as_py()])["erasure_id"]


def test_unreadable_table_does_not_block_the_erasures_of_another(stopped_cluster):
    stopped_cluster.start_processes()
    table, erasure_id = erase_photo(stopped_cluster)
    table.wait_for_erasure(erasure_id, timeout_seconds=60)
    assert not find_files([stopped_cluster.data_directory], IMAGE)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_unreadable_last_write_does_not_block_the_erasures_of_another_table(tmp_path, is_compacted):
    store = tmp_path / "store"
    with Cluster(tmp_path, node_count=1) as cluster:
        table = create_table(cluster.connect_client(), "damaged", PHOTOS.slice(2))
        if is_compacted:
            table.upsert(PHOTOS.slice(1, 1))
            table.set_retention(versions=1, seconds=0)
            table.compact()
            wait_until(lambda: not table.collect_garbage()["blockers"])
        paths = list(store.glob("files/*"))
        create_table(cluster.connect_client(), "photos", PHOTOS.slice(2))
        stop_cluster(cluster)
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        # With an unrecorded generation, every upload counts as one of the last before the stop.
        (store / "pinrank-generations").mkdir(exist_ok=True)
        (store / "pinrank-generations/1000.v1").write_text("1000")
        cluster.start_processes()
        table, erasure_id = erase_photo(cluster)
        table.wait_for_erasure(erasure_id, timeout_seconds=60)
        assert not find_files([tmp_path], IMAGE)


@pytest.mark.parametrize("tag_count", [0, 300])
def test_erasure_deletes_newer_files_beside_an_unreadable_table(
    tmp_path, stopped_cluster, tag_count
):
    cluster, directory = stopped_cluster, stopped_cluster.data_directory
    backup = shutil.copytree(directory, tmp_path / "backup", symlinks=True)
    cluster.start_processes()
    table = cluster.connect_client().open_table("photos")
    # The tags decide whether the restored catalog reaches the revision of the photo's upload.
    for number in range(tag_count):
        table.create_tag(f"tag{number}")
    table.upsert(PHOTOS.slice(0, 1))
    stop_cluster(cluster)
    # As in a restore in place, the store keeps its inodes and its newer files.
    shutil.rmtree(backup / "store/files")
    for name in ["store/files", "store/pinrank-store.json"]:
        (directory / name).rename(backup / name)
    shutil.rmtree(directory)
    backup.rename(directory)
    cluster.start_processes()
    table, erasure_id = erase_photo(cluster)
    table.wait_for_erasure(erasure_id, timeout_seconds=60)
    assert not find_files([directory], IMAGE)


@pytest.mark.parametrize("store", ["none", "directory"])
def test_deletion_that_a_node_has_missed_blocks_only_an_unreadable_table(tmp_path, store):
    options = ["--store=none", "--replicas=2"] if store == "none" else []
    with Cluster(tmp_path, *options, node_count=2) as cluster:
        client = cluster.connect_client()
        rows = generate_photos(2000, blob_bytes=100, seed=1)
        create_table(client, "damaged", rows)
        pack_lists = {path: path.read_bytes() for path in find_files([tmp_path], b"PRPL\x01")}
        assert pack_lists
        table = create_table(client, "photos", PHOTOS)
        table.search(PHOTOS["embedding"][0].as_py(), k=1).to_arrow()
        table.create_tag("audit")
        erasure_id = table.erase([0])["erasure_id"]
        wait_until(lambda: table.describe_erasure(erasure_id)["state"] == "expiring")
        # The collection's own files need no second worker, because they fit in the catalog.
        cluster.kill_node(1)
        table.delete_tag("audit")
        wait_until(lambda: "offline node" in str(table.describe_erasure(erasure_id)["blockers"]))
        cluster.kill_processes()
        for path, contents in pack_lists.items():
            path.write_bytes(bytes(len(contents)))
        cluster.start_processes()

        client = cluster.connect_client()
        client.open_table("photos").wait_for_erasure(erasure_id, timeout_seconds=60)
        assert not find_files([tmp_path], IMAGE)
        damaged = client.open_table("damaged")
        assert "cannot be identified" in str(damaged.collect_garbage()["blockers"])
        images = damaged.scan(columns=["image"]).to_arrow().sort_by("id")["image"]
        assert images.to_pylist() == rows["image"].to_pylist()
        client.drop_table("damaged")
        wait_until(lambda: not find_files([tmp_path], rows["image"][0].as_py()))
