"""Erasure, checked by searching every file of the cluster for the rows' bytes."""

import itertools
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
import requests

import pinrank
from support.cluster import BINARY_PATH, Cluster, find_files, wait_until
from support.commands import Importer
from support.data import create_table, generate_photos, get_ids, replace_column
from support.flight import StockClient, expect_error
from support.ids import convert_ids, convert_rows

PHOTOS = generate_photos(300, blob_bytes=1000)


def get_image(rows, index):
    return rows["image"][index].as_py()


def get_vector_bytes(rows, index):
    return rows["embedding"][index].values.to_numpy().tobytes()


def wait_for_blocker(table, erasure, fragment):
    def get_blockers():
        return " ".join(table.describe_erasure(erasure["erasure_id"])["blockers"])

    wait_until(lambda: fragment in get_blockers())


def assert_erased(cluster, table, erasure, values):
    assert table.wait_for_erasure(erasure["erasure_id"], timeout_seconds=120)["blockers"] == []
    for value in values:
        assert find_files([cluster.data_directory], value) == []


@pytest.fixture
def replicated_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--store=none", "--replicas=2", node_count=4) as cluster:
        yield cluster


@pytest.mark.parametrize("id_type", ["string", "uuid"])
def test_erasure_finds_the_values_of_other_id_types(replicated_cluster, id_type):
    """A compaction has dropped one blob, and the caption is in a patch file with other rows'."""
    cluster, rows = replicated_cluster, convert_rows(id_type, PHOTOS)
    table = create_table(cluster.connect_client(), "photos", rows)
    replacement = generate_photos(1, first_id=7, blob_bytes=1000, seed=1)
    table.upsert(convert_rows(id_type, replacement))
    table.compact()
    captions = [f"merged {index} " * 20 for index in range(300)]
    table.merge(pa.table({"id": rows["id"], "caption": captions}))
    values = [get_image(PHOTOS, 7), get_image(replacement, 0), b"merged 7 ", b"merged 200 "]
    assert all(find_files([cluster.data_directory], value) for value in values)
    ids = convert_ids(id_type, [7, 200])
    assert_erased(cluster, table, table.erase(ids), values)
    remaining = table.get(rows["id"], columns=["caption"]).to_arrow()["caption"].to_pylist()
    assert remaining == captions[:7] + captions[8:200] + captions[201:]
    assert table.upsert(rows).barred_ids == ids


def test_command_erases_every_copy_on_a_quiet_table(replicated_cluster, tmp_path):
    cluster, client = replicated_cluster, replicated_cluster.connect_client()
    table = create_table(client, "photos", PHOTOS)
    replacement = generate_photos(1, first_id=7, blob_bytes=1000, seed=1)
    table.upsert(replacement)
    table.compact()
    captions = [f"merged {row_id} " * 20 for row_id in range(300)]
    table.merge(pa.table({"id": PHOTOS["id"], "caption": captions}))
    table.update({"caption": "the name of a person"}, ids=[7])
    values = [get_image(PHOTOS, 7), get_image(replacement, 0), get_vector_bytes(replacement, 0)]
    values += [b"merged 7 ", b"the name of a person"]
    assert all(find_files([cluster.data_directory], value) for value in values)
    old_version = table.describe()["version"]

    environment = Importer(cluster, client, "photos", tmp_path).environment
    command = [BINARY_PATH, "erase", "photos", "--ids=7,9999", "--wait", "--json"]
    status = json.loads(subprocess.check_output(command, env=environment, timeout=120))
    assert (status["state"], status["row_count"], status["id_count"]) == ("finished", 1, 2)
    assert_erased(cluster, table, status, values)
    assert table.list_erasures() == [status]
    with pytest.raises(pinrank.SnapshotExpiredError, match="an erasure expires"):
        table.get([7], version=old_version).to_arrow()

    assert table.upsert(PHOTOS).barred_ids == [7]
    assert_erased(cluster, table, status, values)
    rows = table.scan(columns=["image"]).to_arrow().sort_by("id")
    assert rows["image"].to_pylist() == [get_image(PHOTOS, i) for i in range(300) if i != 7]


def test_blockers_are_named_and_a_restart_loses_nothing(replicated_cluster, tmp_path):
    cluster, client = replicated_cluster, replicated_cluster.connect_client()
    table = create_table(client, "photos", PHOTOS)
    table.create_tag("audit")
    with table.pin() as snapshot:
        erasure = table.erase([7], request_id="first")
        assert table.erase([7], request_id="first")["erasure_id"] == erasure["erasure_id"]
        wait_for_blocker(table, erasure, f"lease {snapshot.lease}")
        assert snapshot.get([7], columns=["image"]).to_arrow()["image"][0] == PHOTOS["image"][7]
    with pytest.raises(pinrank.DeadlineExceededError, match="tag 'audit' holds version 1"):
        table.wait_for_erasure(erasure["erasure_id"], timeout_seconds=0)
    arguments = ["photos", erasure["erasure_id"], "--wait", "--timeout-seconds=1"]
    importer = Importer(cluster, client, "photos", tmp_path)
    assert " Blocker: tag 'audit'" in importer.run_command(
        "erasure", "describe", *arguments, expected_status=1
    )

    cluster.kill_processes()
    cluster.start_processes()
    table = cluster.connect_client().open_table("photos")
    holder_path = find_files([cluster.data_directory], get_image(PHOTOS, 7))[0]
    holder_index = int(holder_path.parent.parent.name.removeprefix("node-"))
    cluster.kill_node(holder_index)
    table.delete_tag("audit")
    wait_for_blocker(table, erasure, "offline node")
    assert holder_path.exists()
    cluster.start_node(holder_index)
    assert_erased(cluster, table, erasure, [get_image(PHOTOS, 7), get_vector_bytes(PHOTOS, 7)])


def test_restore_during_an_erasure_is_purged_too(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    table.create_tag("audit")
    erasure = table.erase([7])
    wait_for_blocker(table, erasure, "tag 'audit'")
    table.restore_version(1)
    table.delete_tag("audit")
    assert_erased(private_cluster, table, erasure, [get_image(PHOTOS, 7)])
    assert get_ids(table.get([6, 7]).to_arrow()) == [6]


def test_lift_does_not_let_a_restore_bring_an_erased_row_back(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    table.create_tag("audit")
    erasure = table.erase([7])
    table.lift_takedown([7])
    # The refusal must also hold on a node that starts from a checkpoint.
    table.set_retention(versions=1, seconds=0)
    table.collect_garbage()
    private_cluster.kill_processes()
    private_cluster.start_processes()
    table = private_cluster.connect_client().open_table("photos")
    with pytest.raises(pinrank.ConflictError, match="precedes the erasure"):
        table.restore_version(1)
    table.delete_tag("audit")
    assert_erased(private_cluster, table, erasure, [get_image(PHOTOS, 7)])
    assert get_ids(table.get([6, 7]).to_arrow()) == [6]


def test_restore_that_changes_nothing_does_not_stall_an_erasure(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    upload = generate_photos(1, first_id=1000, blob_bytes=1000, seed=1)
    table.upsert(upload)
    table.create_tag("before_upload", 1)
    erasure = table.erase([1000])
    wait_for_blocker(table, erasure, "tag 'before_upload'")
    version = table.describe()["version"]
    assert table.restore_version(1).version == version
    table.delete_tag("before_upload")
    assert_erased(private_cluster, table, erasure, [get_image(upload, 0)])


def test_short_values_reach_the_catalog_only_under_a_key_that_is_erased(private_cluster):
    directories = [private_cluster.data_directory]
    names = [b"Ann Upserted", b"Bea Updated", b"Cy Merged"]
    rows = replace_column(PHOTOS, "caption", pa.array([names[0].decode()] + ["other"] * 299))
    table = create_table(private_cluster.connect_client(), "photos", rows)
    key_paths = find_files(directories, b"PRVK\x01")
    assert key_paths
    # The compaction of these 64 patches leaves one row, with the caption of its upsert.
    table.update({"caption": "deleted"}, ids=[1])
    table.delete([1])
    for agency_id in range(10, 73):
        version = table.update({"agency_id": agency_id}, ids=[0]).version
    wait_until(lambda: table.describe()["version"] > version)
    table.update({"caption": names[1].decode()}, ids=[2])
    table.merge([{"id": 3, "caption": names[2].decode()}])
    captions = table.get([0, 2, 3], columns=["caption"]).to_arrow()["caption"]
    assert [caption.encode() for caption in captions.to_pylist()] == names
    for name in names:
        assert not [path for path in find_files(directories, name) if "catalog.db" in path.name]

    keys = [path.read_bytes() for path in key_paths]
    assert_erased(private_cluster, table, table.erase([0, 2, 3]), names + keys)


def test_write_that_began_before_the_takedown_is_purged_too(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    # The rows exceed a pack, so the first one is stored while the stream stays open.
    feed, may_finish = generate_photos(40, first_id=7, blob_bytes=1 << 20), threading.Event()
    image = get_image(feed, 0)

    def generate_batches():
        yield from feed.to_batches(max_chunksize=1)
        may_finish.wait()

    with ThreadPoolExecutor() as executor:
        write = executor.submit(table.upsert, generate_batches())
        try:
            wait_until(lambda: find_files([private_cluster.data_directory], image))
            erasure = table.erase([7])
            wait_for_blocker(table, erasure, "open upload")
        finally:
            may_finish.set()
        assert write.result().barred_ids == [7]
    assert_erased(private_cluster, table, erasure, [image, get_image(PHOTOS, 7)])


def test_erasure_finishes_after_the_drop_of_its_table(private_cluster):
    client = private_cluster.connect_client()
    table = create_table(client, "photos", PHOTOS)
    table.create_tag("audit")
    erasure = table.erase([7])
    wait_for_blocker(table, erasure, "tag 'audit'")
    client.drop_table("photos", drop_tags=True)
    other_rows = replace_column(PHOTOS, "image", pa.array([b"other"] * 300))
    create_table(client, "photos", other_rows)
    assert_erased(private_cluster, table, erasure, [get_image(PHOTOS, 7)])
    assert get_ids(table.get([7]).to_arrow()) == [7]


def test_flight_and_http_erase_for_admins_only(cluster, client, stock_client, table):
    writer = StockClient(cluster.urls[0], client.create_token("write")["token"])
    with expect_error("PERMISSION_DENIED"):
        writer.call_action("erase", table=table.name, ids=[1])
    with expect_error("INVALID_ARGUMENT", "ids is empty"):
        stock_client.call_action("erase", table=table.name, ids=[])
    with expect_error("NOT_FOUND", "no erasure"):
        stock_client.call_action("describe_erasure", table=table.name, erasure_id="0")
    response = requests.post(
        f"{cluster.nodes[0]['http']}/v1/actions/erase",
        json={"table": table.name, "ids": ["2"]},
        headers={"authorization": f"Bearer {cluster.token}"},
        timeout=60,
    )
    for erasure in [response.json(), stock_client.call_action("erase", table=table.name, ids=[1])]:
        assert table.wait_for_erasure(erasure["erasure_id"], timeout_seconds=120)["row_count"] == 1
    assert get_ids(table.get([0, 1, 2]).to_arrow()) == [0]


def test_erasure_of_a_lifted_id_finishes_beside_merges_that_name_it(replicated_cluster):
    rows = PHOTOS.select(["id", "embedding", "caption"])
    table = create_table(replicated_cluster.connect_client(), "photos", rows)
    old_caption, stop_event = "a caption from before the erasure", threading.Event()
    table.merge({"id": [7, 8], "caption": [old_caption, "kept"]})

    def merge_until_stopped(writer_index):
        for count in itertools.count():
            if stop_event.is_set():
                return
            captions = [None, f"{writer_index}-{count}", None]
            table.merge({"id": [7, 9, 10], "caption": captions})

    with ThreadPoolExecutor(12) as pool:
        merges = [pool.submit(merge_until_stopped, index) for index in range(12)]
        try:
            erasure = table.erase([7])
            table.lift_takedown([7])
            table.wait_for_erasure(erasure["erasure_id"], timeout_seconds=120)
        finally:
            stop_event.set()
    for merge in merges:
        merge.result()
    assert_erased(replicated_cluster, table, erasure, [old_caption.encode()])
