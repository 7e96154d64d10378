"""Writes and filters on a search node that is nearly full."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import pinrank
from support.cluster import Cluster, wait_until

DIMENSION = 128


def generate_rows(first_id, row_count, seed=0):
    generator = np.random.default_rng([seed, first_id])
    return {
        "id": np.arange(row_count) + first_id,
        "embedding": generator.standard_normal((row_count, DIMENSION), dtype=np.float32),
    }


def get_search_status(client):
    return client.get_status()["nodes"][0]["status"]["search"]


def find_best_id(table, vector):
    return table.search(vector, k=1).to_arrow()["id"][0].as_py()


def restart_node(cluster, index, search_memory="32MB"):
    cluster.kill_node(index)
    command = cluster.nodes[index]["command"]
    command[:] = [item for item in command if not item.startswith("--search-memory=")]
    command.append(f"--search-memory={search_memory}")
    cluster.start_node(index)


@pytest.fixture
def client(tmp_path):
    """A client of one node that accepts 96,600 rows."""
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=1) as cluster:
        yield cluster.connect_client()


def test_copies_of_rows_are_refused_unless_compaction_frees_their_memory(client):
    rows = generate_rows(0, 95_500)
    table = client.create_table("photos", rows, vector_column="embedding")
    with pytest.raises(pinrank.InvalidArgumentError, match="compact --purge"):
        table.merge(generate_rows(0, 7_500, seed=1))
    with pytest.raises(pinrank.InvalidArgumentError, match="compact --purge"):
        table.update({"embedding": [1.0] * DIMENSION}, where="id < 7500")
    assert find_best_id(table, rows["embedding"][7]) == 7

    # Together, the two small merges exceed what the node accepts.
    for seed, row_count in enumerate([1000, 1000, 95_500], start=2):
        rows = generate_rows(0, row_count, seed)
        assert table.merge(rows).row_count == row_count
        assert find_best_id(table, rows["embedding"][7]) == 7


def test_concurrent_upserts_do_not_pass_the_capacity_check_together(client):
    table = client.create_table("photos", generate_rows(0, 10), vector_column="embedding")
    batches = [generate_rows(index * 40_000, 40_000) for index in range(1, 9)]
    with ThreadPoolExecutor(len(batches)) as executor:
        futures = [executor.submit(table.upsert, rows) for rows in batches]
    errors = [future.exception() for future in futures if future.exception()]
    assert [type(error) for error in errors] == [pinrank.InvalidArgumentError] * 6
    assert table.count_rows() == 80_010


def test_first_upsert_after_a_restart_is_checked(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=1) as cluster:
        table = cluster.connect_client().create_table(
            "photos", generate_rows(0, 10), vector_column="embedding"
        )
        restart_node(cluster, 0)
        with pytest.raises(pinrank.InvalidArgumentError, match="would need"):
            table.upsert(generate_rows(10, 110_000))
        assert table.count_rows() == 10


def test_status_is_failing_only_if_no_replica_has_the_memory_to_search(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=2) as cluster:
        client, rows = cluster.connect_client(), generate_rows(0, 40_000)
        table = client.create_table("photos", rows, vector_column="embedding")

        def list_memory_states():
            problems = client.get_status()["problems"]
            return [item["state"] for item in problems if item["cause"] == "search_memory_full"]

        restart_node(cluster, 0, "4MB")
        wait_until(lambda: list_memory_states() == ["degraded"])
        assert find_best_id(table, rows["embedding"][7]) == 7

        restart_node(cluster, 1, "4MB")
        wait_until(lambda: list_memory_states() == ["failing", "failing"])

        table.delete(np.arange(5_000, 40_000))
        assert find_best_id(table, rows["embedding"][7]) == 7
        wait_until(lambda: "failing" not in list_memory_states())


def test_filters_on_many_columns_stay_within_the_budget(client):
    row_count, generator = 80_000, np.random.default_rng(0)
    scores = {f"score_{index}": generator.random(row_count) for index in range(40)}
    rows = generate_rows(0, row_count) | scores
    table = client.create_table("photos", rows, vector_column="embedding")
    query = rows["embedding"][0]
    ranked_ids = table.search(query, k=5000, columns=["id"]).to_arrow()["id"].to_numpy()

    def verify_filter(names, limit):
        where = " AND ".join(f"{name} > {limit}" for name in names)
        is_match = np.all([scores[name][ranked_ids] > limit for name in names], axis=0)
        result = table.search(query, k=10, where=where, columns=["id"]).to_arrow()
        assert result["id"].to_pylist() == ranked_ids[is_match][:10].tolist()

    def is_within_budget():
        status = get_search_status(client)
        return status["memory_bytes"] <= status["budget_bytes"]

    for name in [*scores, *scores]:
        verify_filter([name], 0.5)
    wait_until(is_within_budget)
    verify_filter(scores, 0.03)
    status = get_search_status(client)
    assert status["memory_bytes"] <= status["budget_bytes"] * 1.25
    wait_until(is_within_budget)


@pytest.mark.parametrize("shape", [(180_000, 128), (42_000, 768)])
def test_load_of_a_full_segment_stays_within_the_memory_limit(tmp_path, shape):
    budget_mib = 64
    with Cluster(tmp_path / "cluster", f"--search-memory={budget_mib}MiB", node_count=2) as cluster:
        for index, roles in enumerate(["coordinator,fetch", "search"]):
            cluster.kill_node(index)
            cluster.nodes[index]["command"].append(f"--roles={roles}")
            cluster.start_node(index)
        vectors = np.random.default_rng(0).standard_normal(shape, dtype=np.float32)
        rows = {"id": np.arange(len(vectors)), "embedding": vectors}
        captions = [vector[:60].tobytes().hex() for vector in rows["embedding"]]
        client = pinrank.connect(cluster.urls[0], cluster.token)
        table = client.create_table(
            "photos", rows | {"caption": captions}, vector_column="embedding"
        )
        assert find_best_id(table, rows["embedding"][7]) == 7

        def is_optimized():
            statuses = [node["status"] for node in client.get_status()["nodes"]]
            searches = [status["search"] for status in statuses if status and status["search"]]
            return [search["optimizing_segment_count"] for search in searches] == [0]

        wait_until(is_optimized)
        status = Path(f"/proc/{cluster.nodes[1]['pid']}/status").read_text()
        peak_mib = int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) >> 10
        assert peak_mib <= budget_mib * 1.25 + 250


@pytest.mark.parametrize("length", [450, 5000])
def test_merges_are_refused_once_they_fill_a_node_that_cannot_write_files(client, tmp_path, length):
    [directory] = tmp_path.rglob("search")
    directory.rmdir()
    rows = generate_rows(0, 26_000)
    table = client.create_table(
        "photos", rows | {"caption": [""] * 26_000}, vector_column="embedding"
    )

    def merge_captions(first_id, end_id, length):
        table.merge(
            {"id": rows["id"][first_id:end_id], "caption": ["c" * length] * (end_id - first_id)}
        )

    def fill_node():
        for first_id in range(2000, 26_000, 1200):
            merge_captions(first_id, first_id + 1200, length)
            assert find_best_id(table, rows["embedding"][7]) == 7

    merge_captions(0, 2000, 450)
    with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
        fill_node()
    merge_captions(25_000, 26_000, 2000)


def create_caption_table(client):
    rows = generate_rows(0, 26_000) | {"caption": [""] * 26_000}
    return client.create_table("photos", rows, vector_column="embedding")


def merge_long_captions(table, row_count):
    return table.merge({"id": np.arange(row_count), "caption": ["c" * 3000] * row_count})


def test_first_merge_that_exceeds_memory_and_disk_space_is_refused(client, tmp_path):
    [directory] = tmp_path.rglob("search")
    directory.rmdir()
    table, query = create_caption_table(client), generate_rows(0, 8)["embedding"][7]
    with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
        merge_long_captions(table, 26_000)
    assert find_best_id(table, query) == 7
    merge_long_captions(table, 1100)


def test_merge_that_exceeds_only_memory_is_accepted(client):
    table, query = create_caption_table(client), generate_rows(0, 8)["embedding"][7]
    assert merge_long_captions(table, 26_000).row_count == 26_000
    assert find_best_id(table, query) == 7


def test_merge_check_ignores_a_search_group_without_live_nodes(tmp_path):
    with Cluster(tmp_path / "cluster", "--search-memory=32MB", node_count=2) as cluster:
        (tmp_path / "cluster/node-0/search").rmdir()
        client = pinrank.connect(cluster.urls[0], cluster.token)
        table = create_caption_table(client)
        cluster.kill_node(1)
        oversized_rows = generate_rows(26_000, 110_000)

        def is_group_ignored():
            with pytest.raises(pinrank.UnavailableError) as error:
                table.upsert(oversized_rows)
            return "a search node is down" in str(error.value)

        wait_until(is_group_ignored)
        with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
            merge_long_captions(table, 26_000)


def test_first_upsert_that_exceeds_memory_and_disk_space_is_refused(client, tmp_path):
    [directory] = tmp_path.rglob("search")
    directory.rmdir()
    table = create_caption_table(client)
    with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
        table.upsert(generate_rows(26_000, 26_000) | {"caption": ["c" * 3000] * 26_000})
    assert table.upsert(generate_rows(26_000, 5000)).row_count == 5000


def test_upsert_that_exceeds_only_memory_is_accepted(client):
    table, rows = create_caption_table(client), generate_rows(26_000, 26_000)
    table.upsert(rows | {"caption": ["c" * 3000] * 26_000})
    assert find_best_id(table, rows["embedding"][7]) == 26_007


@pytest.fixture
def full_disk_table(client, tmp_path):
    [directory] = tmp_path.rglob("search")
    directory.rmdir()
    return create_caption_table(client)


def test_upsert_that_fits_only_without_the_rows_in_memory_is_refused(full_disk_table):
    with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
        full_disk_table.upsert(generate_rows(26_000, 15_000))
    assert full_disk_table.upsert(generate_rows(26_000, 5000)).row_count == 5000


def test_table_that_exceeds_memory_and_disk_space_is_not_created(client, tmp_path):
    [directory] = tmp_path.rglob("search")
    directory.rmdir()
    with pytest.raises(pinrank.InvalidArgumentError, match="its disk is full"):
        client.create_table("photos", generate_rows(0, 60_000), vector_column="embedding")
    assert client.list_tables() == []
    assert get_search_status(client)["memory_bytes"] == 0


class RefusedMergeError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RefusedMergeError, reason="replaced values count too")
def test_merge_that_shortens_values_is_accepted_by_a_full_node(client, full_disk_table):
    full_disk_table.merge({"id": np.arange(4000), "caption": ["c" * 450] * 4000})
    # Each of these is too small to be checked.
    for first_id in range(4000, 8000, 1000):
        full_disk_table.merge({"id": np.arange(1000) + first_id, "caption": ["c" * 3000] * 1000})
    wait_until(lambda: get_search_status(client)["required_bytes"] > 26_000 * DIMENSION * 4)
    try:
        full_disk_table.merge({"id": np.arange(4000), "caption": ["c" * 300] * 4000})
    except pinrank.InvalidArgumentError as error:
        raise RefusedMergeError from error
