"""An import of an export obeys the takedowns that followed it, also after a drop."""

import json
import subprocess

import pytest

from support.cluster import BINARY_PATH, Cluster, find_files, wait_until
from support.commands import Importer, create_rows


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    """The table has IDs 1 to 5 and bars 0, and the export `first` has that state."""
    importer = Importer(cluster, client, table_name, tmp_path)
    client.create_table(table_name, create_rows(range(6)), vector_column="embedding").take_down([0])
    importer.run_command("export", table_name, "first")
    return importer


def restore_table(importer, suffix, *arguments):
    name = importer.table_name + suffix
    importer.run_command("import", name, *arguments)
    return importer.client.open_table(name)


def list_ids(table, **options):
    return sorted(table.scan(**options).to_arrow()["id"].to_pylist())


def list_dropped_tables(importer):
    command = [BINARY_PATH, "table", "list-dropped", "--json"]
    tables = json.loads(subprocess.check_output(command, env=importer.environment))["tables"]
    return [table for table in tables if table["table"] == importer.table_name]


@pytest.mark.parametrize(("suffix", "is_dropped"), [("", True), ("-b", True), ("-b", False)])
def test_later_takedown_applies_to_every_version(importer, client, table_name, suffix, is_dropped):
    client.open_table(table_name).take_down([3], reason="court order")
    if is_dropped:
        client.drop_table(table_name)
    table = restore_table(importer, suffix, "first")
    assert list_ids(table) == [1, 2, 4, 5]
    assert table.list_takedowns([3])["takedowns"][0]["reason"] == "court order"
    for version in range(1, table.describe()["version"]):
        assert 3 not in list_ids(table, version=version)


def test_unrelated_table_with_the_name_loses_no_row(importer, client, table_name):
    client.open_table(table_name).take_down([3])
    client.drop_table(table_name)
    importer.write_parquet("rows.parquet", create_rows(range(6)))
    table = restore_table(importer, "", "rows.parquet")
    importer.run_command("export", table_name, "unrelated")
    assert list_ids(restore_table(importer, "-b", "unrelated")) == list(range(6))
    table.delete([0])
    assert "bars ID 3" in importer.run_command("import", table_name, "first", expected_status=1)
    assert list_ids(table) == [1, 2, 3, 4, 5]


def test_takedown_in_a_restored_table_applies_to_the_next_restore(importer, client, table_name):
    for row_id, expected in [(1, [2, 3, 4, 5]), (2, [3, 4, 5]), (3, [4, 5])]:
        client.open_table(table_name).take_down([row_id])
        client.drop_table(table_name)
        assert list_ids(restore_table(importer, "", "first")) == expected


def test_takedown_in_the_original_applies_to_the_export_of_a_copy(importer, client, table_name):
    copy = restore_table(importer, "-b", "first")
    importer.run_command("export", copy.name, "second")
    client.open_table(table_name).take_down([3])
    for name in [copy.name, table_name]:
        client.drop_table(name)
    assert list_ids(restore_table(importer, "-c", "second")) == [1, 2, 4, 5]


@pytest.mark.parametrize("lifts_in_copy", [False, True])
def test_lifted_takedown_does_not_return_from_a_dropped_table(
    importer, client, table_name, lifts_in_copy
):
    original = client.open_table(table_name)
    original.take_down([3])
    copy = restore_table(importer, "-b", "first")
    table, other = (copy, original) if lifts_in_copy else (original, copy)
    client.drop_table(other.name)
    table.lift_takedown([0, 3])
    table.upsert(create_rows([0, 3]))
    importer.run_command("export", table.name, "second")
    client.drop_table(table.name)
    assert list_ids(restore_table(importer, "-c", "second")) == list(range(6))


def test_takedown_in_the_original_does_not_stop_a_repeated_import(importer, client, table_name):
    copy = restore_table(importer, "-b", "first")
    copy.delete([4])
    client.open_table(table_name).take_down([3, 4])
    assert "such as ID 3, stay" in importer.run_command("import", copy.name, "first", "--restart")
    assert list_ids(copy) == [1, 2, 3, 5]


def test_admin_lists_and_discards_kept_takedowns(importer, client, table_name):
    client.open_table(table_name).take_down([3])
    client.drop_table(table_name)
    [dropped] = list_dropped_tables(importer)
    assert (dropped["id_count"], dropped["gap"]) == (2, None)
    command = [BINARY_PATH, "list-takedowns", table_name, "--dropped-table-id", dropped["table_id"]]
    output = subprocess.check_output([*command, "--json"], env=importer.environment)
    assert [takedown["ids"] for takedown in json.loads(output)["takedowns"]] == [[3], [0]]
    arguments = ["table", "discard-takedowns", table_name, dropped["table_id"]]
    assert "--yes" in importer.run_command(*arguments, expected_status=1)
    importer.run_command(*arguments, "--yes")
    assert list_dropped_tables(importer) == []
    assert list_ids(restore_table(importer, "", "first")) == [1, 2, 3, 4, 5]


def test_token_for_another_table_cannot_affect_the_original(importer, client, table_name):
    name, admin_token = f"{table_name}-b", importer.environment["PINRANK_TOKEN"]
    importer.environment["PINRANK_TOKEN"] = client.create_token("write", tables=[name])["token"]
    assert "related table" in importer.run_command("import", name, "first", expected_status=1)
    assert name not in client.list_tables()
    restore_table(importer, "-b", "first", "--omit-takedowns").take_down([3])
    importer.environment["PINRANK_TOKEN"] = admin_token
    assert list_ids(restore_table(importer, "-c", "first")) == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("is_readable", [True, False])
def test_many_takedowns_survive_a_drop_and_a_restart(tmp_path, is_readable):
    def list_bar_files():
        return [path for path in store.glob("files/*") if path.read_bytes().startswith(b"PRBR")]

    store = tmp_path / "cluster/store"
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        client = cluster.connect_client()
        importer = Importer(cluster, client, "photos", tmp_path)
        table = client.create_table("photos", create_rows(range(4)), vector_column="embedding")
        importer.run_command("export", "photos", "first")
        version = table.take_down(range(3, 60_000)).version
        table.set_retention(versions=1, seconds=0)
        wait_until(lambda: table.describe()["version"] > version and list_bar_files())
        table.collect_garbage()
        importer.run_command("export", "photos", "second")
        table.take_down([2])
        contents = {path: path.read_bytes() for path in list_bar_files()}
        assert len(contents) == 2
        if is_readable:
            client.drop_table("photos")
            wait_until(lambda: not any(path.exists() for path in contents))
        cluster.kill_processes()
        if not is_readable:
            for path, data in contents.items():
                for copy in (tmp_path / "cluster").rglob(f"*{path.stem}*"):
                    copy.write_bytes(bytes(len(data)))
        cluster.start_processes()
        client = importer.client = cluster.connect_client()
        importer.environment |= cluster.get_environment()
        if not is_readable:
            client.drop_table("photos")
            importer.assert_refused("are unreadable", "first")
            # The later export has all takedowns of the damaged files.
            assert list_ids(restore_table(importer, "-b", "second")) == [0, 1]
            client.drop_table("photos-b")
            for path, data in contents.items():
                path.write_bytes(data)
        assert list_ids(restore_table(importer, "", "first")) == [0, 1]


def test_erasure_waits_for_the_files_of_a_dropped_source(tmp_path):
    store, image = tmp_path / "cluster/store", b"the image of the erased row"
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        client = cluster.connect_client()
        importer = Importer(cluster, client, "photos", tmp_path)
        rows = [{"id": 1, "embedding": [1.0, 0.0], "image": image}]
        table = client.create_table(
            "photos", rows, vector_column="embedding", blob_columns=["image"]
        )
        table.take_down(range(3, 60_000))
        table.compact()
        table.set_retention(versions=1, seconds=0)
        table.collect_garbage()
        importer.run_command("export", "photos", "first")
        cluster.kill_processes()
        for path in store.glob("files/*"):
            if path.read_bytes().startswith(b"PRBR"):
                path.write_bytes(bytes(path.stat().st_size))
        cluster.start_processes()
        client = importer.client = cluster.connect_client()
        importer.environment |= cluster.get_environment()
        client.drop_table("photos")
        table = restore_table(importer, "", "first")
        erasure_id = table.erase([1])["erasure_id"]

        def get_blocked_status():
            status = table.describe_erasure(erasure_id)
            is_blocked = any("dropped table 'photos'" in text for text in status["blockers"])
            return (is_blocked or status["state"] == "finished") and status

        assert wait_until(get_blocked_status)["state"] == "deleting"
        [dropped_table] = list_dropped_tables(importer)
        importer.run_command(
            "table", "discard-takedowns", "photos", dropped_table["table_id"], "--yes"
        )
        table.wait_for_erasure(erasure_id, timeout_seconds=120)
        assert find_files([store], image) == []


def test_takedowns_of_several_partitions_are_checked_before_any_is_restored(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        client = cluster.connect_client()
        importer = Importer(cluster, client, "photos", tmp_path)
        table = client.create_table("photos", create_rows(range(6)), vector_column="embedding")
        table.take_down(range(10, 600_010), reason="expired")
        importer.run_command("export", "photos", "first")
        table.take_down([3], reason="court order")
        # The export and its table list 1.2 million IDs together, which are two partitions.
        other = client.create_table("photos-b", create_rows([0]), vector_column="embedding")
        for row_id in range(10, 14):
            other.upsert(create_rows([row_id]))
            message = importer.run_command("import", "photos-b", "first", expected_status=1)
            assert f"the export bars ID {row_id}," in message
            assert other.list_takedowns()["id_count"] == 0
            other.delete([row_id])
        other.take_down([20], reason="earlier")
        assert list_ids(restore_table(importer, "-b", "first")) == [0, 1, 2, 4, 5]
        assert other.list_takedowns()["id_count"] == 600_001
        takedowns = other.list_takedowns([3, 20, 21])["takedowns"]
        reasons = {row_id: entry["reason"] for entry in takedowns for row_id in entry["ids"]}
        assert reasons == {3: "court order", 20: "earlier", 21: "expired"}
