"""A resumed import neither skips nor repeats a row after its input or its cluster has changed."""

import json
import os
import re
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from support.cluster import BINARY_PATH, Cluster, wait_until
from support.commands import Importer, create_rows

IDS = list(range(6))
ARGUMENTS = ["rows.parquet", "--blob-from=image=path", "--blob-root=images", "--chunk-size=1"]


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


def interrupt_import(importer, *options):
    """Commit all rows but the last, and return the table."""
    importer.write_parquet("rows.parquet", create_rows(IDS, path=list(map(str, IDS))))
    for row_id in IDS[:-1]:
        importer.write_text(f"images/{row_id}", "image")
    message = importer.run_command(
        "import", importer.table_name, *ARGUMENTS, *options, expected_status=1
    )
    assert "committed 5 rows" in message
    importer.write_text(f"images/{IDS[-1]}", "image")
    return importer.client.open_table(importer.table_name)


def rewrite_progress(tmp_path, convert_events):
    [path] = tmp_path.glob("state/pinrank/imports/*")
    events = convert_events(list(map(json.loads, path.read_text().splitlines())))
    path.write_text("".join(json.dumps(event, separators=(",", ":")) + "\n" for event in events))


def convert_to_format_1(events):
    """The cluster has no record of the new request IDs, as if they had expired."""
    yield events[0] | {"format_version": 1}
    for event in events[1:]:
        if chunk := event.get("chunk"):
            del chunk["content_hash"], chunk["value_options"]
            chunk["request_id"] = chunk["request_id"].replace("pinrank-import/", "import-")
        yield event


def remove_versions(events):
    """Release 0.1.0 did not record the versions of chunks."""
    return [{key: value for key, value in event.items() if key != "version"} for event in events]


def assert_restart_is_needed(importer, expected_message):
    table = importer.client.open_table(importer.table_name)
    row_count = table.count_rows()
    message = importer.run_command("import", table.name, *ARGUMENTS, expected_status=1)
    assert expected_message in message
    assert table.count_rows() == row_count
    assert importer.import_rows(*ARGUMENTS, "--restart")["id"].to_pylist()[-len(IDS) :] == IDS


@pytest.mark.parametrize("copy_function", [shutil.copy2, shutil.copy])
def test_input_at_another_path_is_not_written_again(importer, tmp_path, copy_function):
    interrupt_import(importer).delete([1])
    shutil.copytree(importer.directory, tmp_path / "moved", copy_function=copy_function)
    importer.directory = tmp_path / "moved"
    assert_restart_is_needed(importer, "an unfinished import read as")
    assert list(tmp_path.glob("state/pinrank/imports/*")) == []


@contextmanager
def restore_cluster_during_import(tmp_path):
    """Yield an importer whose committed chunks are lost, and its table."""
    data_directory, copy_directory = tmp_path / "cluster", tmp_path / "copy"
    with Cluster(data_directory, node_count=1) as cluster:
        importer = Importer(cluster, cluster.connect_client(), "photos", tmp_path)
        importer.run_command("table", "create", "photos", "--dimension=2", "--blob-column=image")

        def copy_stopped_cluster(source, destination):
            cluster.kill_processes()
            shutil.rmtree(destination, ignore_errors=True)
            shutil.copytree(source, destination, symlinks=True)
            cluster.start_processes()
            importer.client = cluster.connect_client()
            importer.environment |= cluster.get_environment()

        copy_stopped_cluster(data_directory, copy_directory)
        interrupt_import(importer)
        copy_stopped_cluster(copy_directory, data_directory)
        yield importer, importer.client.open_table("photos")


def expire_versions(importer):
    importer.run_command(
        "table", "set-retention", importer.table_name, "--versions=1", "--seconds=0"
    )
    wait_until(lambda: len(importer.client.open_table(importer.table_name).list_versions()) == 1)


@pytest.mark.parametrize(("write_count", "is_expired"), [(0, False), (20, False), (20, True)])
def test_chunks_that_a_restore_of_the_cluster_lost_are_not_skipped(
    tmp_path, write_count, is_expired
):
    with restore_cluster_during_import(tmp_path) as (importer, table):
        for index in range(write_count):
            table.upsert(create_rows([-1 - index]))
        if is_expired:
            expire_versions(importer)
        assert_restart_is_needed(importer, "restore of the cluster")


@pytest.mark.parametrize("write_count", [0, 20])
def test_lost_chunks_of_format_1_are_not_skipped(tmp_path, write_count):
    with restore_cluster_during_import(tmp_path) as (importer, table):
        rewrite_progress(tmp_path, convert_to_format_1)
        for index in range(write_count):
            table.upsert(create_rows([-1 - index]))
        expire_versions(importer)
        assert_restart_is_needed(importer, "restore of the cluster")


def test_lost_chunks_of_format_1_are_not_skipped_if_their_versions_are_retained(tmp_path):
    with restore_cluster_during_import(tmp_path) as (importer, table):
        rewrite_progress(tmp_path, convert_to_format_1)
        for index in range(20):
            table.upsert(create_rows([-1 - index]))
        assert_restart_is_needed(importer, "restore of the cluster")


def test_lost_chunks_are_not_skipped_if_their_ids_exist_and_their_versions_expired(tmp_path):
    with restore_cluster_during_import(tmp_path) as (importer, table):
        for row_id in IDS * 3:
            table.upsert(create_rows([row_id]))
        expire_versions(importer)
        assert_restart_is_needed(importer, "restore of the cluster")
        assert table.count_rows(where="image IS NOT NULL") == len(IDS)


@pytest.mark.parametrize("is_expired", [False, True])
def test_lost_chunks_of_format_1_are_not_skipped_if_their_versions_were_reused(
    tmp_path, is_expired
):
    with restore_cluster_during_import(tmp_path) as (importer, table):
        rewrite_progress(tmp_path, convert_to_format_1)
        for index in range(20):
            table.upsert(create_rows([index] if is_expired else IDS))
        if is_expired:
            expire_versions(importer)
        command = [BINARY_PATH, "import", table.name, *ARGUMENTS]
        status = subprocess.call(command, env=importer.environment, cwd=importer.directory)
        if status == 0 and table.count_rows(where="image IS NOT NULL") < len(IDS):
            pytest.fail("the import skipped lost rows")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the other rows look like later deletes"
)
def test_lost_chunks_of_format_1_are_not_skipped_if_an_equal_row_was_written(tmp_path):
    with restore_cluster_during_import(tmp_path) as (importer, table):
        rewrite_progress(tmp_path, convert_to_format_1)
        for _ in range(20):
            table.upsert(create_rows(IDS, image=[b"image"] * len(IDS)).slice(1))
        rewrite_progress(tmp_path, remove_versions)
        command = [BINARY_PATH, "import", table.name, *ARGUMENTS]
        status = subprocess.call(command, env=importer.environment, cwd=importer.directory)
        if status == 0 and table.count_rows() < len(IDS):
            pytest.fail("the import skipped a lost row")


def test_lost_chunks_without_recorded_versions_are_not_skipped(tmp_path):
    with restore_cluster_during_import(tmp_path) as (importer, _):
        rewrite_progress(tmp_path, convert_to_format_1)
        rewrite_progress(tmp_path, remove_versions)
        assert_restart_is_needed(importer, "restore of the cluster")


@pytest.mark.parametrize("is_expired", [False, True])
def test_chunks_of_format_1_are_not_resumed_with_another_blob_root(importer, tmp_path, is_expired):
    interrupt_import(importer, "--jobs=1").delete([0])
    rewrite_progress(tmp_path, convert_to_format_1)
    if is_expired:
        expire_versions(importer)
    for row_id in IDS:
        importer.write_text(f"originals/{row_id}", "original")
    command = ["import", importer.table_name, *ARGUMENTS[:2], "--blob-root=originals"]
    assert "--blob-root" in importer.run_command(*command, expected_status=1)
    assert importer.import_rows(*ARGUMENTS)["id"].to_pylist() == IDS[1:]


@pytest.mark.parametrize("change", ["none", "expired versions", "no versions", "removed file"])
def test_chunk_of_format_1_is_resumed_after_writes_to_some_of_its_rows(importer, tmp_path, change):
    values = {
        "ratio": pa.array([float("nan"), None, -0.0]),
        "tags": pa.array([["a", None], [], None]),
        "size": pa.array([{"width": 1}, None, {"width": None}]),
        "labels": pa.array([[("a", 1)], None, []], pa.map_(pa.string(), pa.int8())),
        "agency": pa.array(["ap", None, "ap"]).dictionary_encode(),
        "created": pa.array([1, None, 3], pa.timestamp("us", "UTC")),
    }
    columns = {name: pa.concat_arrays([array] * 2) for name, array in values.items()}
    rows = create_rows(IDS, path=list(map(str, IDS)), **columns)
    importer.write_parquet("rows/0.parquet", rows.slice(0, 5))
    importer.write_parquet("rows/1.parquet", rows.slice(5))
    for row_id in IDS[:-1]:
        importer.write_text(f"images/{row_id}", f"image {row_id}")
    command = ["import", importer.table_name, "rows", *ARGUMENTS[1:3], "--jobs=1"]
    assert "committed 5 rows" in importer.run_command(*command, expected_status=1)
    importer.write_text("images/5", "image")
    rewrite_progress(tmp_path, convert_to_format_1)
    table = importer.client.open_table(importer.table_name)
    table.take_down([0])
    importer.run_command("update", table.name, "--ids=1,2", "--set=ratio=2")
    if change == "expired versions":
        expire_versions(importer)
    elif change == "no versions":
        rewrite_progress(tmp_path, remove_versions)
    elif change == "removed file":
        (importer.directory / "images/0").unlink()
    assert importer.import_rows(*command[2:])["id"].to_pylist() == IDS[1:]
    assert table.count_rows(where="ratio = 2") == 2


def test_chunks_whose_versions_have_expired_are_skipped(importer):
    interrupt_import(importer, "--jobs=1").delete([0])
    expire_versions(importer)
    assert importer.import_rows(*ARGUMENTS)["id"].to_pylist() == IDS[1:]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="its request ID expires after an hour"
)
def test_repeat_of_an_expired_chunk_of_format_1_does_not_revive_a_deleted_row(importer, tmp_path):
    def expire_chunks(events):
        yield events[0]
        for event in filter(lambda event: "chunk" in event, events):
            event["chunk"]["start_seconds"] = 0
            yield event

    interrupt_import(importer).delete([0])
    rewrite_progress(tmp_path, convert_to_format_1)
    rewrite_progress(tmp_path, expire_chunks)
    if importer.import_rows(*ARGUMENTS, "--repeat-unconfirmed")["id"].to_pylist() == IDS:
        pytest.fail("the deleted row exists again")


def test_deleted_chunks_whose_versions_have_expired_are_skipped(importer):
    interrupt_import(importer).delete(IDS)
    expire_versions(importer)
    assert importer.import_rows(*ARGUMENTS)["id"].to_pylist() == IDS[-1:]


def test_finished_import_releases_only_its_own_request_records(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        importer = Importer(cluster, cluster.connect_client(), "photos", tmp_path)

        def count_released_records():
            data = b"".join(map(Path.read_bytes, cluster.data_directory.rglob("catalog.db*")))
            return len(set(re.findall(rb"releases/tables/\w+/imports/[0-9a-f]{64}", data)))

        interrupt_import(importer)
        importer.import_rows(importer.write_parquet("other.parquet", create_rows([-1])))
        wait_until(lambda: count_released_records() == 1)
        importer.import_rows(*ARGUMENTS, "--restart")
        wait_until(lambda: count_released_records() == 1 + len(IDS[:-1]) + len(IDS))


def test_import_that_cannot_print_its_result_keeps_its_progress(importer):
    table = interrupt_import(importer)
    with open("/dev/full", "w") as output:
        command = [BINARY_PATH, "import", table.name, *ARGUMENTS]
        status = subprocess.call(
            command, env=importer.environment, cwd=importer.directory, stdout=output
        )
    assert status == 1
    table.delete([0])
    assert importer.import_rows(*ARGUMENTS)["id"].to_pylist() == IDS[1:]


def test_progress_file_of_format_1_is_resumed(importer, tmp_path):
    interrupt_import(importer).delete([0])
    rewrite_progress(tmp_path, convert_to_format_1)
    assert importer.import_rows(*ARGUMENTS)["id"].to_pylist() == IDS[1:]


def test_import_that_declares_the_type_of_its_vectors_is_resumed(importer):
    option = "--column=embedding=List(Float32)"
    interrupt_import(importer, option).delete([0])
    assert importer.import_rows(*ARGUMENTS, option)["id"].to_pylist() == IDS[1:]


@pytest.mark.parametrize("name", ["rows.csv", "vectors.npy"])
def test_replaced_file_with_the_same_size_and_time_is_refused(importer, name):
    importer.write_text("rows.csv", "id,path\n0,0\n1,1")
    importer.write_text("images/0", "image")
    np.save(importer.create_path("vectors.npy"), np.ones((2, 2), np.int8))
    command = ["import", importer.table_name, "rows.csv", "vectors.npy", *ARGUMENTS[1:]]
    assert "committed 1 rows" in importer.run_command(*command, expected_status=1)
    importer.write_text("images/1", "image")
    path = importer.directory / name
    status = path.stat()
    path.write_bytes(path.read_bytes()[:-1] + b"0")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert "changed since" in importer.run_command(*command, expected_status=1)


def test_fingerprint_of_a_join_covers_an_empty_matrix_as_in_earlier_releases(importer):
    for index in range(2):
        importer.write_text(f"rows/{index}.csv", f"id,path\n{index},{index}.jpg")
        np.save(importer.create_path(f"rows/{index}.npy"), np.ones((1, 2)))
    np.save(importer.create_path("rows/2.npy"), np.ones((0, 2)))
    importer.write_text("images/0.jpg", "image")
    command = ["import", importer.table_name, "rows", *ARGUMENTS[1:], "--jobs=1"]
    assert "committed 1 rows" in importer.run_command(*command, expected_status=1)
    importer.write_text("images/1.jpg", "image")
    (importer.directory / "rows/2.npy").unlink()
    assert "changed since" in importer.run_command(*command, expected_status=1)


def test_omitted_key_does_not_erase_a_value_that_was_written_before_the_resume(importer):
    rows = create_rows([0, 1], path=["0", "1"]).to_pylist()
    importer.write_text("rows.json", json.dumps([rows[0] | {"rights": "cleared"}, rows[1]]))
    importer.write_text("images/0", "image")
    command = ["import", importer.table_name, "rows.json", *ARGUMENTS[1:]]
    assert "committed 1 rows" in importer.run_command(*command, expected_status=1)
    importer.write_text("images/1", "image")
    table = importer.client.open_table(importer.table_name)
    table.delete([0])
    table.upsert(create_rows([1], rights=["revoked"]))
    assert "--omitted-as-null" in importer.run_command(*command, expected_status=1)
    assert table.delete(where="rights = 'revoked'").row_count == 1
    assert importer.import_rows(*command[2:])["id"].to_pylist() == [1]


def test_interrupted_restart_of_rows_without_ids_is_resumed(importer):
    importer.write_text("rows/paths.csv", "path\n" + "\n".join(f"{row_id}.jpg" for row_id in IDS))
    np.save(importer.create_path("rows/vectors.npy"), np.ones((len(IDS), 2), np.float32))
    for row_id in IDS[:-1]:
        importer.write_text(f"images/{row_id}.jpg", "image")
    command = ["import", importer.table_name, "rows", *ARGUMENTS[1:]]
    assert "committed 5 rows" in importer.run_command(*command, expected_status=1)
    (importer.directory / "images/2.jpg").rename(importer.directory / "images/5.jpg")
    assert "committed 2 rows" in importer.run_command(*command, "--restart", expected_status=1)
    importer.write_text("images/2.jpg", "image")
    assert importer.import_rows(*command[2:])["id"].to_pylist() == IDS


@pytest.mark.parametrize("is_committed", [False, True])
def test_omitted_key_of_an_unconfirmed_chunk_does_not_erase_a_value(
    importer, tmp_path, is_committed
):
    def create_unconfirmed_chunk(events):
        start = next(event for event in events if "chunk" in event)
        chunk = start["chunk"] | {"rows": {"start": 1, "end": 2}, "request_id": "unsent"}
        return [events[0], start] if is_committed else [*events, start | {"chunk": chunk}]

    rows = create_rows([0, 1, 2], path=list("012")).to_pylist()
    importer.write_text("rows.json", json.dumps([*rows[:2], rows[2] | {"rights": "cleared"}]))
    importer.write_text("images/0", "image")
    command = ["import", importer.table_name, "rows.json", *ARGUMENTS[1:]]
    assert "committed 1 rows" in importer.run_command(*command, expected_status=1)
    table = importer.client.open_table(importer.table_name)
    table.upsert(create_rows([0 if is_committed else 1], rights=["revoked"]))
    if not is_committed:
        importer.write_text("images/1", "image")
    # The second iteration is the resume after a crash that followed the first one's lookup.
    for _ in range(2):
        rewrite_progress(tmp_path, create_unconfirmed_chunk)
        message = importer.run_command(*command, expected_status=1)
        assert ("committed 1 rows" if is_committed else "committed 0 rows") in message
    assert table.delete(where="rights = 'revoked'").row_count == 1
    for name in "12":
        importer.write_text(f"images/{name}", "image")
    expected_ids = [1, 2] if is_committed else [0, 1, 2]
    assert importer.import_rows(*command[2:])["id"].to_pylist() == expected_ids


@pytest.mark.parametrize(
    "options", [["--blob-root=originals"], ["--blob-root=images", "--whitespace=keep"]]
)
def test_resume_with_options_that_give_other_values_is_refused(importer, options):
    table = interrupt_import(importer)
    shutil.copytree(importer.directory / "images", importer.directory / "originals")
    arguments = [*ARGUMENTS[:2], *options]
    message = importer.run_command("import", table.name, *arguments, expected_status=1)
    assert "with the options" in message
    assert table.count_rows() == len(IDS) - 1
    assert importer.import_rows(*arguments, "--restart")["id"].to_pylist() == IDS


def test_resume_accepts_another_path_to_the_same_blob_root(importer):
    interrupt_import(importer).delete([0])
    rows = importer.import_rows(*ARGUMENTS[:2], "--blob-root=../input/images/")
    assert rows["id"].to_pylist() == IDS[1:]
