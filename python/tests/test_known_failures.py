"""Failures that users have reported in other vector databases, table formats and data engines.

Three of them need an exact schedule that a client cannot impose. The tests here approximate it with
paused processes or concurrent calls, and these Rust tests force it:

- Fetches that finish in reverse order: `replies_in_reverse_order_are_emitted_in_rank_order`.
- A delete during a compaction: `compaction_does_not_revive_deleted_or_replaced_rows`.
- A commit that is applied after its timeout:
  `a_transaction_applied_after_its_timeout_commits_once_with_its_files`.
"""

import json
import math
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import flight

import pinrank
from support.cluster import wait_until
from support.data import (
    PHOTOS,
    QUERIES,
    create_rows,
    create_table,
    generate_photos,
    generate_vectors,
    get_ids,
)
from support.flight import StockClient, commit_write, expect_error
from support.oracle import assert_rows_equal, search_rows


def test_batches_always_arrive_in_global_order(client, table_name):
    rows, new_rows = generate_photos(9333, blob_bytes=8), generate_photos(900, blob_bytes=8, seed=1)
    table = create_table(client, table_name, rows)
    table.upsert(new_rows)
    expected = search_rows(pa.concat_tables([new_rows, rows[900:]]), QUERIES[:1], 9336)

    def search_table(_):
        return table.search(QUERIES[0], 9336, columns=["*"]).to_arrow()

    with ThreadPoolExecutor(4) as executor:
        for result in executor.map(search_table, range(100)):
            assert_rows_equal(result, expected)


def test_delayed_fetches_do_not_change_the_order(private_cluster, large_photos):
    table = create_table(private_cluster.connect_client(), "photos", large_photos)
    expected = search_rows(large_photos, QUERIES[:1], 300)
    for index in range(3):
        with private_cluster.pause_nodes(index):
            assert_rows_equal(table.search(QUERIES[0], 300, columns=["*"]).to_arrow(), expected)


def test_tied_rows_are_ordered_by_id_before_and_after_compaction(client, table_name):
    segments = [create_rows(range(29 - start, -1, -3), np.ones((10, 2))) for start in range(3)]
    table = create_table(client, table_name, segments[0])
    table.upsert(segments[1])
    for version in (table.upsert(segments[2]).version, table.compact()):
        for k in (10, 20, 30):
            assert get_ids(table.search([1, 2], k, version=version).to_arrow()) == list(range(k))
            page = table.search([1, 2], 30, version=version, offset=k - 10, limit=10)
            assert get_ids(page.to_arrow()) == list(range(k - 10, k))


@pytest.mark.parametrize("offset", [0, 1_000_000])
def test_scores_do_not_depend_on_the_batch_size(client, table_name, offset):
    rows = create_rows(range(3), np.array([[0, 0], [3, 4], [6, 8]]) + offset)
    table = create_table(client, table_name, rows, "l2")
    for query_count in (1, 500):
        scores = table.search(np.full((query_count, 2), offset), 3).to_arrow()["_score"]
        assert scores.to_numpy().tobytes() == np.tile([0.0, -25.0, -100.0], query_count).tobytes()


def test_filter_is_applied_before_the_limit(client, table_name):
    ids = np.arange(100)
    table = create_table(
        client, table_name, create_rows(ids, ids[:, None], licensed=ids > 96), "l2"
    )
    assert get_ids(table.search([0], 5, where="licensed").to_arrow()) == [97, 98, 99]


def test_restarting_node_is_never_omitted(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS[:20])
    for batch in PHOTOS[20:].to_batches(max_chunksize=20):
        table.upsert(batch)
    expected = search_rows(PHOTOS, QUERIES, 100)
    with ThreadPoolExecutor(1) as executor:
        for index in range(3):
            private_cluster.kill_node(index)
            restart = executor.submit(private_cluster.start_node, index)
            remaining_search_count = 50
            while remaining_search_count > 0:
                assert_rows_equal(table.search(QUERIES, 100).to_arrow(), expected)
                remaining_search_count -= restart.done()
            restart.result()


def test_retried_fetch_delivers_each_rank_once(private_cluster, large_photos):
    client = private_cluster.connect_client(buffer_bytes=1 << 20)
    result = create_table(client, "photos", large_photos).search(QUERIES[0], 100, columns=["*"])
    batches = []
    while sum(map(len, batches)) < 50:
        batches.append(next(result))
    private_cluster.kill_node(0)
    private_cluster.kill_node(1)
    rows = pa.Table.from_batches([*batches, *result])
    assert_rows_equal(rows, search_rows(large_photos, QUERIES[:1], 100))


def test_repeated_id_is_refused_in_one_commit_and_replaced_in_two(client, table_name):
    rows = create_rows([7, 7], [[1, 0], [0, 1]])
    table = create_table(client, table_name, rows[:0])
    with pytest.raises(pinrank.InvalidArgumentError, match="7"):
        table.upsert(rows)
    assert table.describe()["row_count"] == 0
    for row in (rows[:1], rows[1:]):
        table.upsert(row)
        assert table.describe()["row_count"] == 1
        assert_rows_equal(table.get([7], columns=["*"]).to_arrow(), row)
        assert_rows_equal(table.search([1, 0]).to_arrow(), search_rows(row, [[1, 0]], 10))


def test_compaction_does_not_revive_concurrently_deleted_rows(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    first_version_without_id = {}
    with ThreadPoolExecutor(1) as executor:
        for row_id in range(15):
            table.upsert(generate_photos(1, first_id=100 + row_id))
            compaction = executor.submit(table.compact, purge=True)
            first_version_without_id[row_id] = table.delete([row_id]).version
            compaction.result()
    private_cluster.kill_processes()
    private_cluster.start_processes()
    table = private_cluster.connect_client().open_table("photos")
    for version in range(1, table.describe()["version"] + 1):
        expected_ids = [row_id for row_id, end in first_version_without_id.items() if version < end]
        assert get_ids(table.get(range(15), version=version).to_arrow()) == expected_ids


def test_acknowledged_delete_is_visible_on_another_node(stock_clients, photos):
    ranked_ids = get_ids(search_rows(PHOTOS, QUERIES[:1], 100))
    for index in range(60):
        writer, reader = stock_clients[index % 3], stock_clients[(index + 1) % 3]
        version = writer.call_action("delete", table=photos, ids=[ranked_ids[index]])["version"]
        rows = reader.read_rows(table=photos, vectors=QUERIES[:1], k=1)
        assert get_ids(rows) == [ranked_ids[index + 1]]
        assert int(rows.schema.metadata[b"pinrank.version"]) >= version


@pytest.mark.parametrize("is_lease_expired", [False, True])
def test_collection_never_corrupts_a_paused_stream(
    client, stock_client, table_name, large_photos, is_lease_expired
):
    table = create_table(client, table_name, large_photos)
    table.set_retention(versions=6, seconds=0)
    ttl_seconds = 2 if is_lease_expired else 600
    lease = stock_client.call_action("pin", table=table_name, ttl_seconds=ttl_seconds)["lease"]
    search = {"vectors": QUERIES[:3], "k": 1000, "columns": ["*"]}
    stream = stock_client.open_stream(table=table_name, lease=lease, **search)
    table.delete(where="id >= 10")
    table.compact(purge=True)
    for row_id in range(10):
        table.delete([row_id])
    table.compact(purge=True)
    if is_lease_expired:
        wait_until(lambda: not table.list_leases())
        table.collect_garbage()
        with expect_error("LEASE_LOST"):
            stream.read_all()
    else:
        table.collect_garbage()
        assert_rows_equal(stream.read_all(), search_rows(large_photos, QUERIES[:3], 1000))


def test_collection_keeps_the_files_of_a_paused_writer(private_cluster):
    def count_stored_files():
        return sum(path.is_file() for path in private_cluster.data_directory.glob("store/**/*"))

    table = create_table(private_cluster.connect_client(), "photos", PHOTOS)
    table.set_retention(versions=1, seconds=0)
    stock_client = StockClient(private_cluster.urls[0], private_cluster.token)
    rows, initial_file_count = generate_photos(150, blob_bytes=1 << 20), count_stored_files()
    writer, reader = stock_client.start_write(rows.schema, table="photos", mode="upsert")
    writer.write_table(rows, max_chunksize=3)
    wait_until(lambda: count_stored_files() > initial_file_count)
    for row_id in range(3):
        table.delete([row_id])
        table.collect_garbage()
    assert commit_write(writer, reader)["row_count"] == 150
    assert_rows_equal(table.get(range(150), columns=["*"]).to_arrow(), rows)


def test_commit_delayed_past_the_client_timeout_applies_once(private_cluster):
    table = create_table(private_cluster.connect_client(), "photos", PHOTOS[:0])
    table.set_retention(versions=1, seconds=0)
    stock_client = StockClient(private_cluster.urls[0], private_cluster.token, timeout=2)
    command = {"table": "photos", "mode": "upsert", "request_id": "load"}
    writer, reader = stock_client.start_write(PHOTOS.schema, **command)
    writer.write_table(PHOTOS)
    with (
        private_cluster.pause_catalog(),
        pytest.raises((flight.FlightTimedOutError, flight.FlightCancelledError)),
    ):
        commit_write(writer, reader)
    assert table.upsert(PHOTOS, request_id="load") == pinrank.Commit(2, 0, 100)
    table.collect_garbage()
    assert table.describe()["version"] == 2
    assert_rows_equal(table.get(range(100), columns=["*"]).to_arrow(), PHOTOS)


def test_zero_vector_is_refused_under_cosine(client, table_name):
    table = create_table(client, table_name, create_rows([1], [[1, 0]]), "cosine")
    for call in [
        lambda: table.upsert(create_rows([2], [[0, 0]])),
        lambda: table.update({"embedding": [0, 0]}, ids=[1]),
        lambda: table.search([0, 0]),
    ]:
        with pytest.raises(pinrank.InvalidArgumentError, match="zero"):
            call()
    assert table.search([1, 0]).to_arrow()["_score"].to_pylist() == [1.0]


@pytest.mark.parametrize("vector", [[math.nan, 0.0], [math.inf, 0.0], [1.0, None], None], ids=str)
def test_non_finite_and_null_vectors_are_refused_on_every_path(client, table_name, vector):
    rows = pa.table({"id": [1, 2], "embedding": [[1.0, 0.0], vector]})
    with pytest.raises(pinrank.InvalidArgumentError, match="row 1"):
        create_table(client, table_name, rows)
    table = create_table(client, table_name, rows[:1])
    with pytest.raises(pinrank.InvalidArgumentError, match="row 1"):
        table.upsert(rows)
    with pytest.raises(pinrank.InvalidArgumentError, match="embedding"):
        table.update({"embedding": vector}, ids=[1])
    with pytest.raises(pinrank.InvalidArgumentError):
        table.search([vector])
    assert table.describe()["version"] == 1


@pytest.mark.parametrize("metric", ["dot", "cosine", "l2"])
def test_largest_finite_vectors_rank_exactly(client, table_name, metric):
    vectors = [[3e38, 3e38], [-3e38, 3e38], [1, 0]]
    rows = create_rows(range(3), vectors)
    result = create_table(client, table_name, rows, metric).search(vectors).to_arrow()
    assert np.isfinite(result["_score"]).all()
    assert_rows_equal(result, search_rows(rows, vectors, 3, metric))


def count_verified_blobs(result, large_photos):
    """Check that each row of `result` has the blob of `large_photos` at its ID modulo 1,000."""
    images, row_count = large_photos["image"].chunk(0), 0
    for batch in result:
        assert batch.nbytes <= 4 << 20
        assert batch["image"].equals(images.take(batch["id"].to_numpy() % 1000))
        row_count += len(batch)
    return row_count


def test_result_may_exceed_2_gib(large_table, large_photos):
    result = large_table.search(generate_vectors(33), 1000, columns=["image"])
    assert count_verified_blobs(result, large_photos) == 33_000


def test_compaction_may_exceed_2_gib(client, table_name, large_photos):
    table = create_table(client, table_name, large_photos)
    id_ranges = np.arange(1000, 34_000).reshape(33, 1000)
    table.upsert(large_photos.set_column(0, "id", [ids]) for ids in id_ranges)
    # Every pack then holds a deleted blob, so the purge moves all the others.
    table.delete(range(0, 34_000, 34))
    table.compact(purge=True)
    assert table.describe()["deleted_row_count"] == 0
    assert count_verified_blobs(table.scan(columns=["image"]), large_photos) == 33_000


def test_result_fits_a_client_limited_to_4_mib(stock_client, large_table, large_photos):
    rows = stock_client.read_rows(table=large_table.name, vectors=QUERIES, k=100, columns=["*"])
    assert len(rows.to_batches()) > 1
    assert_rows_equal(rows, search_rows(large_photos, QUERIES, 100))


@pytest.mark.parametrize("list_size", [-1, 2], ids=["variable", "fixed"])
@pytest.mark.parametrize("component_type", [pa.float16(), pa.float32(), pa.float64()], ids=str)
def test_every_float_list_type_gives_the_same_result(client, table_name, component_type, list_size):
    vectors = pa.array([[1.0, 2.0]]).cast(pa.list_(component_type, list_size))
    table = create_table(client, table_name, pa.table({"id": [1], "embedding": vectors}))
    uneven_vectors = pa.array([[1.0, 2.0], [1.0]]).cast(pa.list_(component_type))
    with pytest.raises(pinrank.InvalidArgumentError, match="row 1"):
        table.upsert({"id": [2, 3], "embedding": uneven_vectors})
    expected = search_rows(create_rows([1], [[1, 2]]), [[0.1, 0.7]], 10)
    assert_rows_equal(table.search([0.1, 0.7], columns=["*"]).to_arrow(), expected)


def test_large_ids_survive_a_json_parser_that_has_only_doubles(cluster, stock_client, table_name):
    def search_ids_over_http():
        request = urllib.request.Request(
            f"{cluster.nodes[0]['http']}/v1/tables/{table_name}/search",
            data=json.dumps({"vectors": [[1]], "k": 3}).encode(),
            headers={
                "Authorization": f"Bearer {cluster.token}",
                "Content-Type": "application/json",
            },
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return [row["id"] for row in json.load(response, parse_int=float)["rows"]]

    ids = [2**53, 2**53 + 1, 2**63 - 1]
    stock_client.create_table(table_name, create_rows(ids, np.ones((3, 1))))
    id_strings = search_ids_over_http()
    assert id_strings == list(map(str, ids))
    assert (
        stock_client.call_action("delete", table=table_name, ids=id_strings[1:2])["row_count"] == 1
    )
    assert search_ids_over_http() == id_strings[::2]
