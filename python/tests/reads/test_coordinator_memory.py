"""Caches, pages and large results stay within --request-memory and --search-memory."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pyarrow as pa
import pytest
import requests

import pinrank
from support.cluster import Cluster, pause_processes, wait_until
from support.data import create_rows, create_table
from support.flight import MAX_MESSAGE_BYTES, StockClient
from support.memory import (
    MEASURED_ENVIRONMENT,
    MIB,
    MemoryLimitError,
    generate_long_ids,
    generate_rows,
    limit_memory_growth,
)
from support.role_cluster import RoleCluster, sum_metric

REQUEST_MEMORY_BYTES = 256 * MIB


@pytest.fixture
def role_cluster(tmp_path):
    with RoleCluster(tmp_path, "--replicas=1") as cluster:
        yield cluster


@pytest.fixture
def coordinator(role_cluster):
    """A node with only that role and with `REQUEST_MEMORY_BYTES`, beside one with the others."""
    option = f"--request-memory={REQUEST_MEMORY_BYTES}"
    node = role_cluster.start_node("coordinator", option, environment=MEASURED_ENVIRONMENT)
    role_cluster.start_node("search,fetch")
    return node


def create_updated_table(cluster, ids, update_count):
    """Create a table whose history has `update_count` updates of every row."""
    rows = generate_rows(ids, rating=np.zeros(len(ids), np.int32))
    table = create_table(cluster.connect_client(), "photos", rows)
    for index in range(update_count):
        table.update({"rating": index + 1}, where="rating >= 0")
    assert len(table.history(ids[:1])) == update_count + 1
    wait_for_history_tasks(cluster)
    return table


def create_indexed_table(cluster, rows):
    """Create a table, and wait until its history is indexed."""
    table = create_table(cluster.connect_client(), "photos", rows)
    assert len(table.history(rows["id"][:1].to_pylist())) == 1
    wait_for_history_tasks(cluster)
    return table


def wait_for_history_tasks(cluster):
    """Steps and merges of the history have their own memory, which reduces that of reads."""
    wait_until(
        lambda: not sum_metric(cluster.coordinators[0].http_url, "pinrank_history_tasks"), 120
    )


def post_action(cluster, action, **body):
    """Require a reply or OVERLOADED."""
    url = f"{cluster.coordinators[0].http_url}/v1/actions/{action}"
    headers = {"authorization": f"Bearer {cluster.token}"}
    response = requests.post(url, json={"table": "photos"} | body, headers=headers, timeout=120)
    assert response.ok or "OVERLOADED" in response.text, response.text


def count_rows_unless_refused(open_result):
    with suppress(pinrank.OverloadedError):
        return sum(map(len, open_result()))


def open_table_without_retries(cluster, node):
    url = node.url.replace("grpc://", "flight://")
    return pinrank.connect(url, cluster.token, retry_timeout=0.001).open_table("photos")


def count_rows_concurrently(node, open_result, request_count):
    """Return the row count of each request. A pause of `node` makes their starts coincide."""

    def try_request(index):
        try:
            return [len(open_result(index).to_arrow())]
        except (pinrank.OverloadedError, pinrank.UnavailableError) as error:
            # A busy machine can cause the other errors.
            if "--request-memory" in str(error):
                raise MemoryLimitError(error) from error
            return None

    def count_rows(index):
        return wait_until(lambda: try_request(index), 120)[0]

    with ThreadPoolExecutor(request_count) as executor:
        with pause_processes([node.process.pid]):
            row_counts = executor.map(count_rows, range(request_count))
            time.sleep(0.3)
        return list(row_counts)


def test_versions_of_scattered_takedowns_count_against_the_search_memory(role_cluster):
    row_count, search_memory_bytes = 2_000_000, 32 * MIB
    role_cluster.start_node("coordinator,fetch,search", "--search-group=0")
    client, generator = role_cluster.connect_client(), np.random.default_rng(0)
    rows = generate_rows(np.arange(row_count), 1, agency=generator.integers(0, 10, row_count, "i1"))
    table = create_table(client, "photos", rows)
    table.delete(where="agency = 0")
    # The growth of a node without segments is that of its cache.
    node = role_cluster.start_node(
        "search",
        "--search-group=0",
        f"--search-memory={search_memory_bytes}",
        environment=MEASURED_ENVIRONMENT,
    )
    client.drain_node(node.get_id(client))
    assert role_cluster.run_wait_replicated(role_cluster.nodes[0], 120)
    node.restart_process()
    with limit_memory_growth(node, search_memory_bytes * 5 // 4):
        for _ in range(256):
            table.take_down(generator.integers(0, row_count, 100))


def test_small_pages_of_the_feed_stay_within_the_request_memory(role_cluster, coordinator):
    # Each write fills one run, and seven runs are too few for a merge.
    create_updated_table(role_cluster, generate_long_ids(1 << 17), 6)
    coordinator.restart_process()

    def read_page(_):
        post_action(role_cluster, "list_changes", from_version=0, page_row_count=10)

    with limit_memory_growth(coordinator, REQUEST_MEMORY_BYTES) as check_growth:
        # The requests of one round may fail to overlap.
        for _ in range(20):
            with pause_processes([coordinator.process.pid]):
                pages = role_cluster.executor.map(read_page, range(40))
                time.sleep(0.3)
            list(pages)
            check_growth()


def test_page_of_the_history_of_ids_stays_within_the_request_memory(role_cluster, coordinator):
    ids = generate_long_ids(10_000)
    create_updated_table(role_cluster, ids, 110)
    coordinator.restart_process()
    with limit_memory_growth(coordinator, REQUEST_MEMORY_BYTES):
        post_action(role_cluster, "list_history", ids=ids)


def test_threshold_search_of_long_ids_stays_within_the_request_memory(role_cluster, coordinator):
    ids = generate_long_ids(1000) + [f"{index:06}" for index in range(100_000)]
    client = role_cluster.connect_client(retry_timeout=2)
    table = create_table(client, "photos", generate_rows(ids, is_long=np.arange(len(ids)) < 1000))
    queries = np.random.default_rng(1).standard_normal((1000, 2))
    options = {"min_score": -1000.0, "where": "is_long", "columns": []}
    with limit_memory_growth(coordinator, REQUEST_MEMORY_BYTES):
        row_count = count_rows_unless_refused(lambda: table.search(queries, 1000, **options))
    assert row_count in (1_000_000, None)


def test_threshold_search_fits_although_all_rows_would_not(role_cluster, coordinator):
    row_count = 260_000
    vectors = np.column_stack([np.arange(row_count), np.zeros(row_count)]).astype(np.float32)
    ids = generate_long_ids(row_count)
    rows = create_rows(np.arange(row_count), vectors).set_column(0, "id", [ids])
    table = create_indexed_table(role_cluster, rows)
    for k, match_count in [(None, 20_000), (None, 140_000), (1_000_000, 20_000)]:
        result = table.search([1, 0], k, min_score=row_count - match_count - 0.5, columns=[])
        assert result.to_arrow()["id"].to_pylist() == ids[::-1][:match_count]


def test_concurrent_threshold_batches_without_matches_are_not_refused(role_cluster):
    node = role_cluster.start_node("coordinator", "--request-memory=2GiB")
    role_cluster.start_node("search,fetch")
    rows = generate_rows([f"p{index}" for index in range(20_000)])
    create_indexed_table(role_cluster, rows)
    table = open_table_without_retries(role_cluster, node)
    queries = np.random.default_rng(1).standard_normal((1000, 2))
    row_counts = count_rows_concurrently(node, lambda _: table.search(queries, min_score=1e9), 16)
    assert row_counts == [0] * 16


def test_concurrent_small_orders_without_limit_are_not_refused(role_cluster, coordinator):
    ids = np.arange(140_000)
    rows = generate_rows(ids, shoot=ids % 2800, taken_at=-ids)
    writable_table = create_indexed_table(role_cluster, rows)
    table = open_table_without_retries(role_cluster, coordinator)

    def scan_shoot(index):
        return table.scan(order_by="taken_at", where=f"shoot = {index}", columns=[])

    assert count_rows_concurrently(coordinator, scan_shoot, 14) == [50] * 14
    # The reply of this filter exceeds the first round.
    result = writable_table.scan(order_by="taken_at", where="shoot >= 0", columns=[]).to_arrow()
    assert np.array_equal(result["id"], ids[::-1])


def test_ordered_scan_needs_no_more_memory_on_more_search_nodes(role_cluster):
    role_cluster.start_node("coordinator,fetch", f"--request-memory={REQUEST_MEMORY_BYTES}")
    for _ in range(4):
        role_cluster.start_node("search", "--search-group=0")
    chunk_row_count, limit = 140_000, 50_000
    rows = generate_rows(np.arange(4 * chunk_row_count))
    table = create_table(role_cluster.connect_client(retry_timeout=2), "photos", rows[:0])
    for start in range(0, len(rows), chunk_row_count):
        table.upsert(rows.slice(start, chunk_row_count))
    table.add_columns({"caption": pa.string()})
    table.update({"caption": "x" * 150}, where="id >= 0")
    role_cluster.wait_until_indexed()
    assert len(table.scan(order_by="caption", limit=limit, columns=[]).to_arrow()) == limit


def test_feed_with_an_added_column_has_messages_of_at_most_4_mib(cluster, client, table_name):
    table = create_table(client, table_name, generate_rows(np.arange(5000)))
    table.add_vector_column("embedding_v2", 1536)
    request = {"table": table_name, "from_version": 0, "columns": ["embedding_v2"]}
    stream = StockClient(cluster.urls[0], cluster.token, -1).open_stream(changes=request)
    sizes = [(chunk.data.num_rows, chunk.data.nbytes) for chunk in stream]
    assert sum(row_count for row_count, _ in sizes) == 5000
    assert max(byte_count for _, byte_count in sizes) <= MAX_MESSAGE_BYTES


def test_stalled_feeds_leave_memory_to_other_tokens(tmp_path, large_photos):
    def open_table(token):
        url = cluster.urls[0].replace("grpc://", "flight://")
        client = pinrank.connect(url, token, retry_timeout=0.001)
        return client.open_table("photos")

    def open_feeds_until_refusal(token):
        with suppress(pinrank.OverloadedError):
            for _ in range(20):
                # Each has its own connection.
                next(feeds.enter_context(open_table(token).changes(0, columns=["image"])))

    with (
        Cluster(tmp_path / "cluster", "--request-memory=256MiB", node_count=1) as cluster,
        ExitStack() as feeds,
    ):
        client = cluster.connect_client()
        create_table(client, "photos", large_photos)
        *consumer_tokens, token = [client.create_token("read")["token"] for _ in range(4)]
        for consumer_token in consumer_tokens:
            open_feeds_until_refusal(consumer_token)
        # It reserves more than the refused feed, and may evict one that has stalled for 5 s.
        row_count = wait_until(
            lambda: count_rows_unless_refused(lambda: open_table(token).scan(columns=["image"]))
        )
        assert row_count == len(large_photos)


@pytest.mark.parametrize("k", [None, 300, 1000])
def test_threshold_search_in_steps_equals_separate_searches(role_cluster, coordinator, k):
    # A step of this pool has about 32,768 rows.
    ids = [f"{index:0{4 + index % 200}}" for index in range(2000)]
    rows = generate_rows(ids, 4, rating=np.arange(len(ids)))
    table = create_table(role_cluster.connect_client(), "photos", rows, "cosine")
    queries = np.random.default_rng(1).standard_normal((300, 4))

    def search_rows(vectors):
        result = table.search(vectors, k, min_score=0.65, columns=["rating"]).to_arrow()
        return result.drop_columns("_query_index")

    expected = pa.concat_tables(map(search_rows, np.split(queries, 30)))
    assert len(expected) > 50_000
    assert search_rows(queries).equals(expected)
