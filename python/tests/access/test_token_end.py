"""The end of a token ends the calls that it has open."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import IncompleteRead

import pyarrow as pa
import pytest

import pinrank
from support.cluster import Cluster, wait_until
from support.data import PHOTOS, create_table, generate_photos, replace_column
from support.flight import StockClient, expect_error
from support.http import open_connection, post_action, post_search


def test_search_whose_body_follows_the_revocation_is_refused(cluster, client, table):
    token, body = client.create_token("read"), json.dumps({"ids": [1]}).encode()
    with closing(open_connection(cluster)) as connection:
        connection.putrequest("POST", f"/v1/tables/{table.name}/search")
        connection.putheader("authorization", f"Bearer {token['token']}")
        connection.putheader("content-length", str(len(body)))
        connection.putheader("expect", "100-continue")
        connection.endheaders()
        assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")
        client.revoke_token(token["token_id"])
        connection.send(body)
        assert connection.getresponse().status == 401


def test_idle_upload_fails_when_its_token_is_revoked(cluster, client, table):
    token, rows = client.create_token("write"), generate_photos(400, 1000, blob_bytes=100_000)
    uploader = StockClient(cluster.urls[0], token["token"], timeout=60)
    writer, reader = uploader.start_write(rows.schema, mode="upsert", table=table.name)
    # The rows exceed the flow-control window, so this returns only once the upload has started.
    writer.write_table(rows, max_chunksize=10)
    client.revoke_token(token["token_id"])
    with suppress(pa.ArrowException):
        reader.read()
    with expect_error("UNAUTHENTICATED", "revoked"):
        writer.close()
    assert table.count_rows() == 100


def test_revocation_takes_precedence_over_buffered_rows(cluster, client, large_table):
    token = client.create_token("read")
    table = pinrank.connect(cluster.urls, token=token["token"]).open_table(large_table.name)
    row_count = 0

    def read_slowly():
        nonlocal row_count
        for index, batch in enumerate(table.scan(columns=["image"])):
            row_count += batch.num_rows
            time.sleep(1)
            if index == 1:
                client.revoke_token(token["token_id"])

    with pytest.raises(pinrank.UnauthenticatedError):
        read_slowly()
    assert row_count < large_table.count_rows()


def test_download_ends_with_its_token(cluster, client, table_name):
    blobs = pa.array([os.urandom(60 << 20)], pa.large_binary())
    create_table(client, table_name, replace_column(generate_photos(1), "image", blobs))
    token = client.create_token("read")
    with closing(open_connection(cluster)) as connection:
        headers = {"authorization": f"Bearer {token['token']}"}
        connection.request("GET", f"/v1/tables/{table_name}/rows/0/blobs/image", headers=headers)
        response = connection.getresponse()
        client.revoke_token(token["token_id"])
        with suppress(IncompleteRead, ConnectionError):
            while response.read(1 << 20):
                time.sleep(0.25)
        assert response.status == 200
        assert response.length > 0


@pytest.mark.parametrize("is_revoked", [False, True])
def test_page_token_ends_with_the_token_of_its_first_page(cluster, client, table, is_revoked):
    first, second, third = (client.create_token("read") for _ in range(3))
    page = post_search(cluster, table.name, first["token"], scan=True, limit=1).json()
    request = {"page_token": page["next_page_token"]}
    page = post_search(cluster, table.name, second["token"], **request).json()
    if is_revoked:
        client.revoke_token(first["token_id"])
    for page_token in [request["page_token"], page["next_page_token"]]:
        reply = post_search(cluster, table.name, third["token"], page_token=page_token)
        assert reply.json().get("code") == ("LEASE_LOST" if is_revoked else None)


def test_revocation_without_its_call_ends_the_leases_of_the_token(tmp_path):
    with Cluster(tmp_path / "cluster", node_count=2) as cluster, ThreadPoolExecutor(8) as executor:
        client = pinrank.connect(cluster.urls[0], cluster.token)
        table, token = create_table(client, "photos", PHOTOS), client.create_token("read")
        reader = StockClient(cluster.urls[0], token["token"])
        pin = {"table": "photos", "ttl_seconds": 3600}
        for task in [executor.submit(reader.call_action, "pin", **pin) for _ in range(500)]:
            task.result()
        with table.pin(ttl_seconds=3600):
            revoker = pinrank.connect(cluster.urls[1], cluster.token, retry_timeout=0.1)
            revocation = executor.submit(revoker.revoke_token, token["token_id"])
            while post_action(cluster, "list_tables", token["token"]):
                assert not revocation.done() or not revocation.exception()
            cluster.kill_node(1)
            revocation.exception()
            cluster.start_node(1)
            wait_until(lambda: len(table.list_leases()) == 1)


@pytest.mark.parametrize("kind", ["scan", "leased_scan", "feed"])
def test_flight_stream_drops_its_buffered_rows(cluster, client, table_name, kind):
    create_table(client, table_name, generate_photos(1500, blob_bytes=1000))
    token = client.create_token("read")
    reader = pinrank.connect(cluster.urls[0].replace("grpc", "flight"), token["token"])
    table = reader.open_table(table_name)
    if kind == "feed":
        result = table.changes(0, columns=["image"])
    else:
        result = (table.pin() if kind == "leased_scan" else table).scan(columns=["image"])
    next(result)
    time.sleep(1)
    client.revoke_token(token["token_id"])
    # A stream has a heartbeat each second.
    time.sleep(8)
    with pytest.raises((pinrank.UnauthenticatedError, pinrank.LeaseLostError)):
        next(result)
