"""Tables that share the memory of the search nodes."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np
import pyarrow as pa
import pytest

import pinrank
from support.cluster import Cluster, wait_until
from support.data import create_rows


@pytest.fixture
def client(tmp_path):
    """A client of two search groups, each of which accepts 96,600 rows."""
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=2) as cluster:
        yield cluster.connect_client()


def generate_rows(row_count):
    vectors = np.random.default_rng(0).standard_normal((row_count, 128), dtype=np.float32)
    return create_rows(np.arange(row_count), vectors)


def create_table(client, name, rows):
    return client.create_table(name, rows, vector_column="embedding")


def wait_until_owned(client, segment_count):
    def list_segment_counts():
        nodes = client.get_status()["nodes"]
        return [node["status"]["search"]["owned_segment_count"] for node in nodes if node["status"]]

    wait_until(lambda: list_segment_counts() == [segment_count] * 2)


@pytest.mark.parametrize("mode", ["create", "upsert"])
def test_writes_to_different_tables_do_not_pass_the_capacity_check_together(client, mode):
    names, rows = [f"table_{index}" for index in range(8)], generate_rows(40_000)
    barrier = Barrier(len(names))

    def generate_batches():
        yield from rows.to_batches()
        barrier.wait(120)

    def write_rows(name):
        reader = pa.RecordBatchReader.from_batches(rows.schema, generate_batches())
        if mode == "create":
            create_table(client, name, reader)
        else:
            create_table(client, name, rows[:1]).upsert(reader)

    with ThreadPoolExecutor(len(names)) as executor:
        futures = [executor.submit(write_rows, name) for name in names]
    errors = [future.exception() for future in futures if future.exception()]
    assert [type(error) for error in errors] == [pinrank.InvalidArgumentError] * 6


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a restore has no capacity check"
)
def test_restore_is_refused_while_another_table_has_its_memory(client):
    rows = generate_rows(60_000)
    table = create_table(client, "photos", rows)
    table.delete(where="id >= 10")
    table.compact(purge=True)
    wait_until_owned(client, 1)
    create_table(client, "videos", rows)
    with pytest.raises(pinrank.InvalidArgumentError, match=r"tag version 1.*would need"):
        table.restore_version(1)
    assert table.count_rows() == 10
    client.drop_table("videos")
    wait_until_owned(client, 1)
    assert table.restore_version(1).row_count == 60_000


def test_restore_that_replaces_all_rows_needs_no_additional_memory(client):
    rows = generate_rows(60_000)
    table = create_table(client, "photos", rows)
    table.update({"embedding": [1.0] * 128}, where="id >= 0")
    assert table.restore_version(1).row_count == 60_000
