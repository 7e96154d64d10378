"""A table that outgrows --search-memory."""

import uuid

import numpy as np
import pyarrow as pa
import pytest

import pinrank
from support.cluster import Cluster, find_files, wait_until

CHUNK_ROW_COUNT = 20_000


def generate_rows(chunk_index):
    generator = np.random.default_rng(chunk_index)
    return {
        "id": np.arange(CHUNK_ROW_COUNT) + chunk_index * CHUNK_ROW_COUNT,
        "embedding": generator.standard_normal((CHUNK_ROW_COUNT, 128), dtype=np.float32),
    }


def test_full_node_refuses_upserts_but_searches_and_erases(tmp_path):
    # The scan codes of two chunks fit, and the vectors of none.
    with Cluster(tmp_path / "cluster", "--search-memory=16MB", node_count=1) as cluster:
        client = cluster.connect_client()
        table = client.create_table("photos", generate_rows(0), vector_column="embedding")
        table.upsert(generate_rows(1))
        with pytest.raises(pinrank.InvalidArgumentError, match="scan codes of 128 dimensions"):
            table.upsert(generate_rows(2))
        with pytest.raises(pinrank.InvalidArgumentError, match="--search-memory"):
            client.create_table("other", generate_rows(2), vector_column="embedding")

        vector = generate_rows(1)["embedding"][7]
        row_id, search_directory = CHUNK_ROW_COUNT + 7, cluster.data_directory / "node-0" / "search"
        wait_until(lambda: len(list(search_directory.glob("*.rows"))) == 2)
        assert find_files([search_directory], vector.tobytes())
        assert table.search(vector, k=1).to_arrow()["id"].to_pylist() == [row_id]

        erasure = table.erase([row_id])
        assert table.wait_for_erasure(erasure["erasure_id"], timeout_seconds=120)["blockers"] == []
        assert find_files([cluster.data_directory], vector.tobytes()) == []
        assert table.scan().to_arrow().num_rows == 2 * CHUNK_ROW_COUNT - 1


@pytest.mark.parametrize("convert_id", ["{:08}".format, lambda number: uuid.UUID(int=number)])
def test_rows_in_files_keep_their_string_or_uuid_ids(tmp_path, convert_id):
    with Cluster(tmp_path / "cluster", "--search-memory=16MB", node_count=1) as cluster:
        rows = generate_rows(0)
        ids = rows["id"] = list(map(convert_id, range(CHUNK_ROW_COUNT)))
        table = cluster.connect_client().create_table("photos", rows, vector_column="embedding")
        wait_until(lambda: list(cluster.data_directory.glob("node-0/search/*.rows")))
        for index in (7, 8):
            result = table.search(rows["embedding"][index], k=1, where=f"id <= '{ids[9]}'")
            assert result.to_arrow()["id"].to_pylist() == [ids[index]]
            assert table.take_down([ids[index]]).row_count == 1
            cluster.kill_node(0)
            cluster.start_node(0)
        assert table.get(ids[:10]).to_arrow()["id"].to_pylist() == ids[:7] + ids[9:10]


def test_long_ids_count_against_the_memory(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=16MB", node_count=1) as cluster:
        first, second = map(generate_rows, range(2))
        for rows in (first, second):
            rows["id"] = [f"{number:0256}" for number in rows["id"]]
        table = cluster.connect_client().create_table("photos", first, vector_column="embedding")
        with pytest.raises(pinrank.InvalidArgumentError, match="besides its ID"):
            table.upsert(second)


def test_rows_in_files_keep_their_types_across_restores(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=16MB", node_count=1) as cluster:
        rows = generate_rows(0)
        table = cluster.connect_client().create_table(
            "photos", generate_rows(1), vector_column="embedding"
        )
        table.add_columns({"year": pa.int64(), "rating": pa.int64()})
        version = table.upsert({**rows, "year": rows["id"], "rating": rows["id"]}).version
        search_directory = cluster.data_directory / "node-0" / "search"
        wait_until(lambda: len(list(search_directory.glob("*.rows"))) == 2)
        table.restore_version(1)
        table.add_columns({"year": pa.int32(), "rating": pa.int64()})
        cluster.kill_node(0)
        cluster.start_node(0)

        table.restore_version(version)
        assert table.get([7], columns=["year", "rating"]).to_arrow()["rating"].to_pylist() == [7]
        assert table.count_rows("rating IS NULL") == CHUNK_ROW_COUNT


def test_no_index_is_fitted_to_the_vector_of_one_row(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=1) as cluster:
        table = cluster.connect_client().create_table(
            "photos", generate_rows(0), vector_column="embedding", metric="l2"
        )
        table.search(vector_ids=[7] * 256, k=1).to_arrow()
        table.upsert(generate_rows(1))
        wait_until(lambda: len(list(cluster.data_directory.glob("node-0/search/*.index"))) == 2)
        assert (
            find_files(
                [cluster.data_directory],
                generate_rows(0)["embedding"][7].astype(np.float64).tobytes(),
            )
            == []
        )
