"""Runs the command line on the files of one test."""

import os
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq

from support.cluster import BINARY_PATH


def create_rows(ids, **columns):
    embeddings = pa.array([[1.0, float(row_id)] for row_id in ids], pa.list_(pa.float32(), 2))
    return pa.table({"id": pa.array(ids, pa.int64()), "embedding": embeddings, **columns})


class Importer:
    """Imports the files in `directory` into one table."""

    def __init__(self, cluster, client, table_name, root_directory):
        self.client, self.table_name, self.directory = client, table_name, root_directory / "input"
        self.environment = (
            os.environ
            | cluster.get_environment()
            | {"XDG_STATE_HOME": str(root_directory / "state")}
        )
        self.directory.mkdir()

    def create_path(self, name):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        return path

    def write_text(self, name, text):
        self.create_path(name).write_bytes(text.encode())

    def write_parquet(self, name, rows, **options):
        pq.write_table(rows, self.create_path(name), **options)
        return self.directory / name

    def run_command(self, *arguments, expected_status=0):
        """Return the standard error."""
        command = [BINARY_PATH, *arguments]
        process = subprocess.run(
            command, env=self.environment, cwd=self.directory, capture_output=True, text=True
        )
        assert process.returncode == expected_status, process.stderr
        assert "panicked" not in process.stderr
        return process.stderr

    def import_rows(self, *arguments):
        """Return the table's rows in ID order."""
        self.run_command("import", self.table_name, *(arguments or ["."]))
        return self.client.open_table(self.table_name).scan(columns=["*"]).to_arrow().sort_by("id")

    def assert_refused(self, expected_message, *arguments):
        """Also asserts that the import created no table."""
        assert expected_message in self.run_command(
            "import", self.table_name, *(arguments or ["."]), expected_status=1
        )
        assert self.table_name not in self.client.list_tables()
