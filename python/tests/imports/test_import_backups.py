"""Every table has an export that other programs read, and that an import restores."""

import json
import shutil
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.cluster import BINARY_PATH, Cluster
from support.commands import Importer, create_rows


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


@pytest.fixture
def reference_importer(tmp_path):
    """Imports into `restored`. Row N of the table `photos` references the file `objects/N`."""
    paths = [tmp_path / f"objects/{index}" for index in range(20)]
    paths[0].parent.mkdir()
    for path in paths:
        path.write_text(path.name)
    option = f"--reference-prefix={paths[0].parent}"
    with Cluster(tmp_path / "cluster", option, node_count=1) as cluster:
        client, rows = cluster.connect_client(), create_rows(range(20), image=list(map(str, paths)))
        client.create_table("photos", rows, vector_column="embedding", reference_columns=["image"])
        importer = Importer(cluster, client, "restored", tmp_path)
        importer.run_command("export", "photos", "records")
        yield importer


def test_records_of_references_never_replace_blobs(reference_importer):
    importer = reference_importer
    importer.assert_refused("holds the records", "records", "--blob-column=image")
    importer.run_command("export", "photos", "copies", "--copy-objects")
    expected = importer.import_rows("copies")
    for command in ["import", "merge"]:
        message = importer.run_command(command, "restored", "records", expected_status=1)
        assert "holds the records" in message
        message = importer.run_command(command, "photos", "copies", expected_status=1)
        assert "holds the bytes" in message
    actual = importer.client.open_table("restored").scan(columns=["*"]).to_arrow()
    assert actual.sort_by("id") == expected


def test_changed_object_does_not_block_the_restore_of_other_rows(reference_importer, tmp_path):
    importer = reference_importer
    (tmp_path / "objects/0").unlink()
    (tmp_path / "objects/13").write_text("changed")
    message = importer.run_command("import", "restored", "records", expected_status=1)
    table = importer.client.open_table("restored")
    assert set(range(20)) - set(table.scan().to_arrow()["id"].to_pylist()) == {0, 13}
    for expected in ["ID 0 is not restored", "ID 13 is not restored", "except the 2 listed"]:
        assert expected in message

    table.delete([19])
    for name in ["0", "13"]:
        (tmp_path / "objects" / name).write_text(name)
    images = importer.import_rows("records")["image"].to_pylist()
    assert images == [str(index).encode() for index in range(19)]


@pytest.mark.parametrize(
    ("data_type", "value"),
    [
        (pa.date64(), 1_704_164_645_001),
        (pa.date64(), -(2**63)),
        (pa.timestamp("s"), 2**63 - 1),
        (pa.timestamp("s", "Europe/Paris"), -(2**63)),
        (pa.time32("s"), 2**31 - 1),
    ],
    ids=str,
)
def test_extreme_temporal_value_is_restored(importer, data_type, value):
    # Only the second of two files has the value.
    values = [None] + [0] * 1998 + [value]
    rows = create_rows(
        range(len(values)),
        scalar=pa.array(values, data_type),
        items=pa.array([[item] for item in values], pa.list_(data_type)),
        fields=pa.array([(item, "a") for item in values], pa.struct({"a": data_type, "b": "str"})),
        entries=pa.array([[("a", item)] for item in values], pa.map_(pa.string(), data_type)),
    )
    table = importer.client.create_table(importer.table_name, rows, vector_column="embedding")
    expected = table.scan(columns=["*"]).to_arrow().sort_by("id")
    importer.run_command("export", table.name, "backup")
    first_schema, second_schema = map(pq.read_schema, importer.directory.glob("backup/*"))
    assert first_schema == second_schema
    assert pq.read_table(importer.directory / "backup").num_rows == len(values)
    importer.client.drop_table(table.name)
    assert importer.import_rows().equals(expected)


def test_takedowns_are_outside_the_footer(importer):
    # The reasons also look like the boundary of two concatenated files.
    reasons, name = {f"{index} {'PAR1' * 250}" for index in range(20)}, importer.table_name
    table = importer.client.create_table(name, create_rows([0]), vector_column="embedding")
    for row_id, reason in enumerate(reasons):
        table.take_down([row_id], reason=reason)
    importer.run_command("export", name, path := importer.create_path("backup.parquet"))
    footer = pq.read_metadata(path)
    assert footer.serialized_size < 10_000
    byte_range = json.loads(footer.metadata[b"pinrank.takedowns_range"])
    embedded_file = path.read_bytes()[byte_range["start"] : byte_range["end"]]
    exported = pq.read_table(pa.BufferReader(embedded_file)).to_pylist()
    importer.client.drop_table(name)
    assert importer.import_rows().num_rows == pq.read_table(path).num_rows == 0
    for takedowns in [exported, importer.client.open_table(name).list_takedowns()["takedowns"]]:
        assert {takedown["reason"] for takedown in takedowns} == reasons


def test_takedowns_are_written_once_and_required(importer):
    name, directory = importer.table_name, importer.directory / "backup"
    table = importer.client.create_table(name, create_rows(range(3000)), vector_column="embedding")
    importer.run_command("export", name, "before")
    table.take_down(range(-50_000, 0), reason="rights expired")
    importer.run_command("export", name, "backup")
    importer.client.drop_table(name)
    part_paths, path = sorted(directory.glob("*.parquet")), directory / "_takedowns"
    assert len(part_paths) == 3
    for part_path in part_paths:
        earlier_path = importer.directory / "before" / part_path.name
        assert part_path.stat().st_size < earlier_path.stat().st_size + 100
    assert pq.read_table(directory).num_rows == 3000
    assert pq.read_table(path)["id"].to_pylist() == list(range(-50_000, 0))

    contents = path.read_bytes()
    for damaged in [contents[:-1], contents[:999] + bytes([contents[999] ^ 1]) + contents[1000:]]:
        path.write_bytes(damaged)
        importer.assert_refused("does not match the checksum", "backup")
    path.unlink()
    importer.assert_refused("cannot read the takedowns", "backup")
    path.write_bytes(contents)
    for index, arguments in enumerate([[path, *part_paths], [part_paths[1], "--allow-partial"]]):
        importer.run_command("import", f"{name}-{index}", *arguments)
        assert importer.client.open_table(f"{name}-{index}").list_takedowns()["id_count"] == 50_000


def test_rewritten_export_that_lost_its_takedowns_is_refused(importer):
    name = importer.table_name
    table = importer.client.create_table(name, create_rows([1, 2]), vector_column="embedding")
    table.take_down([2])
    importer.run_command("export", name, "backup.parquet")
    importer.client.drop_table(name)
    rows = pq.ParquetFile(importer.directory / "backup.parquet").read()
    path = importer.write_parquet("edited.parquet", rows)
    importer.assert_refused("another program has rewritten", path)
    assert importer.import_rows(path, "--omit-takedowns").num_rows == 1


def test_files_that_are_derived_from_an_export_keep_their_partitions(importer):
    rows = create_rows([1], rights=["cleared"])
    importer.client.create_table(importer.table_name, rows, vector_column="embedding")
    importer.run_command("export", importer.table_name, "backup.parquet")
    rows = pq.ParquetFile(importer.directory / "backup.parquet").read()
    assert b"pinrank.export" in rows.schema.metadata
    importer.write_parquet("edited/rights=revoked/0.parquet", rows.drop_columns("rights"))
    assert importer.import_rows("edited")["rights"].to_pylist() == ["revoked"]


def test_export_with_the_maximum_job_count_does_not_overload_a_coordinator(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        client, rows = cluster.connect_client(), create_rows(range(300_000))
        client.create_table("photos", rows, vector_column="embedding")
        importer = Importer(cluster, client, "photos", tmp_path)
        importer.run_command("export", "photos", "parts", "--jobs=256")
        assert pq.read_table(importer.directory / "parts").sort_by("id")["id"] == rows["id"]


def test_large_barred_id_is_printed_as_a_string(importer):
    row_id = 2**53 + 1
    path = importer.write_parquet("rows.parquet", create_rows([row_id]))
    importer.import_rows()
    importer.client.open_table(importer.table_name).take_down([row_id])
    command = [BINARY_PATH, "import", importer.table_name, path, "--restart", "--json"]
    summary = json.loads(subprocess.check_output(command, env=importer.environment))
    assert summary["barred_ids"] == [str(row_id)]


@pytest.mark.skipif(shutil.which("strace") is None, reason="strace is not on PATH")
@pytest.mark.parametrize(
    ("name", "system_calls"),
    [("backup", "renameat2"), ("a.parquet", "renameat2"), ("a.parquet", "renameat2,linkat")],
)
def test_export_needs_neither_rename_noreplace_nor_hard_links(importer, name, system_calls):
    rows, destination = create_rows([1]), importer.directory / name
    importer.client.create_table(importer.table_name, rows, vector_column="embedding")
    command = ["strace", "-f", f"--trace={system_calls}", f"--inject={system_calls}:error=EINVAL"]
    command += [BINARY_PATH, "export", importer.table_name, destination]
    process = subprocess.run(command, env=importer.environment, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    assert process.stderr.count("INJECTED") == len(system_calls.split(","))
    assert pq.read_table(destination).to_pylist() == rows.to_pylist()
    assert list(importer.directory.iterdir()) == [destination]
