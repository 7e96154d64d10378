"""A read's lease lasts until the client can have its last row, and an abandoned read has none."""

import base64
import json

import numpy as np
import pyarrow as pa
import pytest
import requests
from pyarrow import flight

from support.cluster import Cluster, wait_until
from support.data import PHOTOS, QUERIES, create_rows, create_table, generate_vectors, get_ids
from support.flight import StockClient, expect_error
from support.http import post_search


def test_stream_resumes_after_the_server_has_sent_its_last_row(client, stock_client, table):
    request = {"table": table.name, "vectors": QUERIES * 10, "k": 100, "columns": ["image"]}
    table.set_retention(versions=1, seconds=0)
    rows = stock_client.read_rows(**request)
    table.delete(ids=[0])
    version = int(rows.schema.metadata[b"pinrank.version"])
    assert stock_client.read_rows(**request, version=version, offset=4990) == rows[4990:]


def test_refused_and_last_pages_can_be_repeated(cluster, client, table_name):
    row_count = 100_002
    images = pa.array([b"image"] * row_count, pa.large_binary())
    rows = create_rows(range(row_count), generate_vectors(row_count), image=images)
    create_table(client, table_name, rows)
    page = post_search(cluster, table_name, scan=True, limit=1, columns=["image"]).json()
    token = page["next_page_token"]
    assert post_search(cluster, table_name, page_token=token, limit=row_count).status_code == 400
    assert post_search(cluster, table_name, page_token=token).status_code == 200
    assert requests.get(page["rows"][0]["image"], timeout=60).content == b"image"

    token = post_search(cluster, table_name, ids=[1, 2], limit=1).json()["next_page_token"]
    for _ in range(2):
        assert post_search(cluster, table_name, page_token=token).json()["rows"] == [{"id": "2"}]


def test_page_that_times_out_leaves_no_lease(cluster, client, table_name):
    table = create_table(client, table_name, create_rows(range(50_000), generate_vectors(50_000)))
    search = {"vectors": generate_vectors(2000).round(2).tolist(), "k": 50}
    statuses = [
        post_search(cluster, table_name, **search, timeout_ms=timeout_ms).status_code
        for timeout_ms in (1, 5, 10, 20, 30, 40, 60, 80, 100)
    ]
    assert 504 in statuses
    wait_until(lambda: not table.list_leases(), timeout=30)


def test_tickets_and_page_tokens_of_a_large_search_are_accepted(cluster, client, table_name):
    dimension = 1024
    create_table(client, table_name, create_rows(range(20), np.eye(20, dimension)))
    # The JSON of the `float32` nearest to 0.1 has 19 characters.
    vectors = np.full((3500, dimension), 0.1)
    vectors[range(3500), np.arange(3500) % 20] = 1
    search = {"vectors": vectors.tolist(), "k": 1, "columns": []}
    stock_client = StockClient(cluster.urls[0], cluster.token, max_message_bytes=-1)
    [endpoint] = stock_client.get_flight_info(table=table_name, **search).endpoints
    ids = stock_client.read_ticket(endpoint.ticket)["id"]
    assert ids == pa.chunked_array([np.arange(3500) % 20])

    token = post_search(cluster, table_name, **search, limit=3499).json()["next_page_token"]
    [row] = json.loads(post_search(cluster, table_name, page_token=token).content)["rows"]
    assert (row["_query_index"], row["id"]) == (3499, "19")

    search |= {"vectors": search["vectors"][:500], "k": 20, "partitions": 5000}
    assert len(stock_client.get_flight_info(table=table_name, **search).endpoints) == 5000


def test_search_with_over_48_mib_of_vectors_can_be_paged(cluster, client, table_name):
    dimension = 4096
    create_table(client, table_name, create_rows(range(2), np.eye(2, dimension)))
    vectors = [[1] * dimension] * 3099 + [[-1e-7, 0.123456789] + [0] * (dimension - 2)]
    search = {"k": 2, "columns": []}
    expected = post_search(cluster, table_name, vectors=vectors[-1:], **search).json()["rows"]
    page = post_search(cluster, table_name, vectors=vectors, **search, limit=6198).json()
    assert "next_page_token" in page, page
    rows = post_search(cluster, table_name, page_token=page["next_page_token"]).json()["rows"]
    assert rows == [row | {"_query_index": 3099} for row in expected]


def test_truncated_tickets_and_page_tokens_are_refused(cluster, client, stock_client, table_name):
    create_table(client, table_name, create_rows(range(3), np.eye(3)))
    search = {"vectors": np.eye(3).tolist(), "k": 3}
    [endpoint] = stock_client.get_flight_info(table=table_name, **search).endpoints
    ticket = endpoint.ticket.ticket
    for length in range(len(ticket)):
        with expect_error("INVALID_ARGUMENT"):
            stock_client.read_ticket(flight.Ticket(ticket[:length]))
    assert len(stock_client.read_ticket(flight.Ticket(json.dumps(json.loads(ticket))))) == 9

    token = post_search(cluster, table_name, **search, limit=1).json()["next_page_token"]
    for length in range(len(token)):
        assert post_search(cluster, table_name, page_token=token[:length]).status_code == 400
    assert post_search(cluster, table_name, page_token=token).json()["row_counts"] == [3, 3, 3]


def test_count_has_no_next_page_and_no_lease(cluster, table):
    page = post_search(cluster, table.name, scan=True, where="id < 7", limit=0).json()
    assert (page["row_counts"], "next_page_token" in page) == ([7], False)
    assert table.list_leases() == []


def test_pages_share_a_lease_that_no_token_reveals(cluster, client, table):
    reader = client.create_token("read")["token"]
    pages = [
        post_search(cluster, table.name, reader, scan=True, limit=60).json() for _ in range(20)
    ]
    [lease] = table.list_leases()
    token = pages[0]["next_page_token"]
    request = json.loads(base64.urlsafe_b64decode(token + "=="))
    assert lease["lease"] not in json.dumps(request)
    assert bytes.fromhex(lease["lease"]) not in base64.urlsafe_b64decode(
        request["shared_lease"] + "=="
    )
    request["request"]["table"] = "other"
    forged_token = base64.urlsafe_b64encode(json.dumps(request).encode()).decode().rstrip("=")
    assert "signature" in post_search(cluster, "other", page_token=forged_token).json()["message"]

    # Neither a later takedown nor another reader's last page ends the lease.
    table.take_down([99])
    table.set_retention(versions=1, seconds=0)
    table.compact(purge=True)
    table.collect_garbage()
    for page in pages[:3]:
        rest = post_search(cluster, table.name, reader, page_token=page["next_page_token"]).json()
        assert sorted(int(row["id"]) for row in page["rows"] + rest["rows"]) == list(range(100))
    assert len(table.list_leases()) == 1


def test_pages_under_a_shared_lease_end_at_the_maximum_lease_age(tmp_path):
    with Cluster(tmp_path / "cluster", "--max-lease-age-seconds=5", node_count=1) as cluster:
        client = cluster.connect_client()
        create_table(client, "photos", PHOTOS)
        reader = client.create_token("read")["token"]
        admin_page, page = (
            post_search(cluster, "photos", token, scan=True, limit=1).json()
            for token in (None, reader)
        )
        page = post_search(cluster, "photos", reader, page_token=page["next_page_token"]).json()
        next_page = {"page_token": page["next_page_token"]}
        wait_until(lambda: post_search(cluster, "photos", reader, **next_page).status_code == 410)
        assert post_search(cluster, "photos", page_token=admin_page["next_page_token"]).ok


@pytest.mark.parametrize("has_liftings", [False, True])
def test_partition_keeps_its_takedowns_after_their_version_expires(client, table, has_liftings):
    table.set_retention(versions=1, seconds=0)
    with table.pin() as snapshot:
        table.take_down([0, 1, 2, 3])
        takedown_version = table.lift_takedown([3]).version
        options = {"exclude_takedowns": True, "takedown_version": takedown_version}
        [partition] = snapshot.plan_search(QUERIES[:1], 100, partitions=1, exclude_takedowns=True)
        expected_ids = get_ids(partition.read(client).to_arrow())
        assert sorted(expected_ids) == list(range(3, len(PHOTOS)))
        table.take_down([0, 3, 4, 5])
        if has_liftings:
            table.lift_takedown([0, 1, 3, 4])
            table.take_down([1])

        def is_expired():
            table.collect_garbage()
            return takedown_version not in [item["version"] for item in table.list_versions()]

        wait_until(is_expired)
        assert get_ids(partition.read(client).to_arrow()) == expected_ids
        assert get_ids(snapshot.get(range(7), **options).to_arrow()) == [3, 4, 5, 6]
