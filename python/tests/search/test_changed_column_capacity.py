"""The search memory and the files that dropped and updated columns take."""

import numpy as np
import pytest

import pinrank
from support.cluster import Cluster, find_files, wait_until
from support.data import PHOTOS, QUERIES, create_rows, create_table, generate_vectors
from support.promises import list_causes


@pytest.fixture
def small_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=1) as cluster:
        yield cluster


def generate_rows(ids, **columns):
    return create_rows(ids, generate_vectors(len(ids)), **columns)


@pytest.mark.parametrize("batch_row_count", [80_000, 8000])
def test_updates_and_a_purge_keep_a_table_within_the_capacity(small_cluster, batch_row_count):
    # Without this directory, the search node has no disk space.
    (small_cluster.data_directory / "node-0/search").rmdir()
    client = small_cluster.connect_client()
    rows = generate_rows(range(80_000), caption=["photo"] * 80_000)
    table = create_table(client, "photos", rows)

    def update_all_rows(caption):
        for start in range(0, len(rows), batch_row_count):
            where = f"id >= {start} AND id < {start + batch_row_count}"
            table.update({"caption": caption}, where=where)

    # Each value replaces the last one, and they would not fit together.
    for letter in "abcd":
        update_all_rows(letter * 60)
    with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
        update_all_rows("x" * 500)
    update_all_rows("revoked")
    table.compact(purge=True)
    assert len(table.search(QUERIES[0]).to_arrow()) == 10
    assert "search_memory_full" not in list_causes(client)


def test_drop_of_a_narrow_column_takes_no_capacity(small_cluster):
    table = create_table(small_cluster.connect_client(), "photos", PHOTOS[:1].drop(["image"]))
    table.add_vector_column("old_model", 1024)
    table.drop_columns(["old_model"])
    table.compact()
    table.upsert(generate_rows(range(1, 50_000)))
    table.drop_columns(["agency_id"])
    assert table.upsert(generate_rows(range(50_000, 70_000))).row_count == 20_000


def test_background_compaction_frees_a_dropped_column(small_cluster):
    table = create_table(small_cluster.connect_client(), "photos", PHOTOS[:0].drop(["image"]))
    table.set_retention(versions=1, seconds=0)
    table.add_vector_column("old_model", 128)
    vectors = np.random.default_rng(1).standard_normal((1000, 128), dtype=np.float32)
    table.upsert(generate_rows(range(1000), old_model=create_rows(range(1000), vectors)[1]))

    def find_dropped_vectors():
        table.collect_garbage()
        return find_files([small_cluster.data_directory / "store"], vectors[0].tobytes())

    assert find_dropped_vectors()
    table.drop_columns(["old_model"])
    wait_until(lambda: not find_dropped_vectors())
