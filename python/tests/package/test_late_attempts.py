"""An attempt that arrives after its call has ended changes nothing."""

import asyncio
import json
import select
import socket
import socketserver
import threading
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

import pinrank
from pinrank import aio
from support.cluster import Cluster
from support.data import PHOTOS, create_rows, create_table
from support.flight import expect_error


@contextmanager
def record_requests(cluster):
    """Yield a client behind a proxy, and the bytes that it has sent on each connection."""
    address, requests = urlsplit(cluster.urls[0]), []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            requests.append(sent := bytearray())
            upstream = socket.create_connection((address.hostname, address.port))
            with upstream, suppress(ConnectionError):
                while True:
                    source = select.select([self.request, upstream], [], [])[0][0]
                    if not (data := source.recv(1 << 16)):
                        return
                    sent += data if source is self.request else b""
                    (upstream if source is self.request else self.request).sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        try:
            url = f"grpc://127.0.0.1:{proxy.server_address[1]}"
            yield pinrank.connect(url, cluster.token), requests
        finally:
            proxy.shutdown()


def find_body(requests, prefix):
    """Return the JSON object that starts with `prefix`."""
    text = b"".join(requests).decode("latin-1")
    return json.JSONDecoder().raw_decode(text, text.index(prefix))[0]


ACTIONS = {
    "delete": {"where": "agency_id = 0"},
    "update": {"values": {"agency_id": 1}, "ids": [0]},
    "take_down": {"ids": [1]},
    "erase": {"ids": [1]},
    "lift_takedown": {"ids": [1]},
    "restore_version": {"version": 1},
    "add_columns": {"columns": {"year": pa.int32()}},
    "create_tag": {"tag": "second"},
    "delete_tag": {"tag": "first"},
    "set_retention": {"versions": 1},
    "compact": {},
    "collect_garbage": {},
    "drop_table": {"drop_tags": True},
}


@pytest.mark.parametrize("action", ACTIONS)
def test_late_action_misses_a_recreated_table(cluster, client, stock_client, table, action):
    table.create_tag("first")
    with record_requests(cluster) as (recorded_client, requests):
        if action == "drop_table":
            recorded_client.drop_table(table.name, **ACTIONS[action])
        else:
            getattr(pinrank.Table(recorded_client, table.name), action)(**ACTIONS[action])
            client.drop_table(table.name, drop_tags=True)
    create_table(client, table.name, PHOTOS).create_tag("first")
    with expect_error("NOT_FOUND", "was dropped"):
        stock_client.call_action(action, **find_body(requests, '{"table":'))
    assert table.describe()["version"] == 1


@pytest.mark.parametrize("request_id", [None, "reused"])
def test_next_takedown_reaches_a_recreated_table(cluster, client, table, request_id):
    other_table = cluster.connect_client().open_table(table.name)
    for _ in range(3):
        assert other_table.take_down([1], request_id=request_id).row_count == 1
        assert table.count_rows() == len(PHOTOS) - 1
        client.drop_table(table.name)
        create_table(client, table.name, PHOTOS)
    client.drop_table(table.name)
    with pytest.raises(pinrank.NotFoundError):
        other_table.take_down([1], request_id=request_id)


@pytest.mark.parametrize("mode", ["upsert", "merge"])
def test_late_rows_miss_a_recreated_table(cluster, client, stock_client, table, mode):
    rows = PHOTOS.drop_columns("image")
    with record_requests(cluster) as (recorded_client, requests):
        getattr(pinrank.Table(recorded_client, table.name), mode)(rows)
    client.drop_table(table.name)
    create_table(client, table.name, PHOTOS)
    with expect_error("NOT_FOUND", "was dropped"):
        stock_client.write_rows(rows, **find_body(requests, '{"mode":'))


@pytest.mark.parametrize("is_repeat", [False, True])
def test_late_create_revives_no_table(cluster, client, stock_client, table_name, is_repeat):
    options = {"vector_column": "embedding", "request_id": "load"}
    if is_repeat:
        client.create_table(table_name, PHOTOS, **options)
    with record_requests(cluster) as (recorded_client, requests):
        recorded_client.create_table(table_name, PHOTOS, **options)
    client.drop_table(table_name)
    stock_client.write_rows(PHOTOS, **find_body(requests, '{"mode":'))
    assert table_name not in client.list_tables()
    assert client.create_table(table_name, PHOTOS, **options).count_rows() == len(PHOTOS)


def test_refused_reference_stays_refused_once_its_object_exists(tmp_path):
    (directory := tmp_path / "objects").mkdir()
    present_path, missing_path = directory / "present.jpg", directory / "missing.jpg"
    present_path.write_bytes(b"photo")

    def create_batches(first_path):
        """Only the first of several chunks can be refused."""
        images = pa.array([str(first_path)] + [None] * 9999)
        rows = create_rows(range(10_000), [[1.0]] * 10_000, image=images)
        return pa.Table.from_batches(rows.to_batches(500))

    with Cluster(tmp_path / "cluster", f"--reference-prefix={directory}", node_count=1) as cluster:
        client = cluster.connect_client()
        options = {"vector_column": "embedding", "reference_columns": ["image"]}
        table = client.create_table("photos", create_batches(present_path)[:1], **options)
        writes = [
            lambda rows, request_id: table.upsert(rows, request_id=request_id),
            lambda rows, request_id: client.create_table(
                "scans", rows, request_id=request_id, **options
            ),
        ]
        for message in ["missing.jpg", "another attempt with this request_id was refused"]:
            for write in writes:
                with pytest.raises(pinrank.InvalidArgumentError, match=message):
                    write(create_batches(missing_path), "load")
            missing_path.write_bytes(b"photo")
        assert (table.count_rows(), client.list_tables()) == (1, ["photos"])
        for write in writes:
            write(create_batches(present_path), "corrected")
        assert table.count_rows() == client.open_table("scans").count_rows() == 10_000


def test_version_of_a_dropped_table_selects_nothing_in_its_successor(client, table):
    def list_calls(version):
        return [
            lambda: table.search(vector_ids=[1], version=version, offset=5).to_arrow(),
            lambda: table.get([1], version=version).to_arrow(),
            lambda: table.count_rows(version=version),
            lambda: table.pin(version).release(),
            lambda: table.describe(version),
            lambda: table.create_tag("release", version),
            lambda: asyncio.run(aio.AsyncTable(table).scan(version=version)),
        ]

    old_version = table.get([1]).version
    client.drop_table(table.name)
    new_version = create_table(client, table.name, PHOTOS).get([1]).version
    for old_call, new_call in zip(list_calls(old_version), list_calls(new_version), strict=True):
        with pytest.raises(pinrank.NotFoundError, match=old_version.table_id):
            old_call()
        new_call()
