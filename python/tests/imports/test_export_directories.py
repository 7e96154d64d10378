"""The destinations and the rows of an export."""

import subprocess

import pytest

from support.cluster import BINARY_PATH
from support.commands import Importer, create_rows


@pytest.fixture
def importer(cluster, client, table_name, tmp_path):
    return Importer(cluster, client, table_name, tmp_path)


@pytest.fixture
def source(client, table_name):
    rows = create_rows(range(3000))
    source = client.create_table(f"{table_name}_source", rows, vector_column="embedding")
    source.take_down([0])
    return source


@pytest.mark.parametrize("names", [[], ["lost+found/#12", ".pinrank-incomplete-0/part.parquet"]])
def test_empty_directory_or_new_volume_receives_an_export(importer, source, names):
    (directory := importer.directory / "volume").mkdir()
    for name in names:
        importer.write_text(f"volume/{name}", "")
    # A mount point cannot be replaced.
    inode = directory.stat().st_ino
    importer.run_command("export", source.name, "volume")
    assert directory.stat().st_ino == inode
    assert importer.import_rows("volume")["id"].to_pylist() == list(range(1, 3000))
    assert "already exists" in importer.run_command(
        "export", source.name, "volume", expected_status=1
    )


def test_one_of_concurrent_exports_into_an_empty_directory_succeeds(importer, source):
    (importer.directory / "volume").mkdir()
    options = {"env": importer.environment, "cwd": importer.directory}
    processes = [
        subprocess.Popen(
            [BINARY_PATH, "export", source.name, "volume", f"--jobs={jobs}"], **options
        )
        for jobs in [1, 2, 3, 3]
    ]
    assert sorted(process.wait() for process in processes) == [0, 1, 1, 1]
    assert len(importer.import_rows("volume")) == 2999


def test_writer_exports_an_old_version_without_its_takedowns(importer, client, source):
    source.create_tag("december")
    source.take_down([1500, 2999], reason="rights claim")
    importer.environment["PINRANK_TOKEN"] = client.create_token("write")["token"]
    command = ["export", source.name, "december", "--tag=december"]
    assert "exclude_takedowns" in importer.run_command(*command, expected_status=1)
    importer.run_command(*command, "--exclude-takedowns")
    assert source.list_leases() == []
    rows = importer.import_rows("december")
    assert rows["id"].to_pylist() == [*range(1, 1500), *range(1501, 2999)]
    assert client.open_table(importer.table_name).upsert(create_rows([1500])).barred_ids == [1500]
