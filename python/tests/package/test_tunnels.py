"""Writes through a proxy that acknowledges every byte at once, so that TCP shows no fault."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event, Thread
from urllib.parse import urlsplit

import pytest

import pinrank
from support.data import create_table, generate_photos

UPLINK_BYTES_PER_SECOND = 60_000


def forward_bytes(source, target, send_chunk):
    with source, ThreadPoolExecutor(1) as sender:
        with suppress(OSError):
            while chunk := source.recv(4096):
                sender.submit(send_chunk, target, chunk)
        sender.shutdown(cancel_futures=True)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def serve_tunnel(listener, address, send_uplink_chunk):
    with suppress(OSError):
        while True:
            client = listener.accept()[0]
            server = socket.create_connection((address.hostname, address.port))
            uplink = (client, server, send_uplink_chunk)
            for arguments in uplink, (server, client, socket.socket.sendall):
                Thread(target=forward_bytes, args=arguments, daemon=True).start()


@contextmanager
def open_tunneled_table(cluster, name, send_uplink_chunk):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        arguments = (listener, urlsplit(cluster.urls[0]), send_uplink_chunk)
        Thread(target=serve_tunnel, args=arguments, daemon=True).start()
        url = f"grpc://127.0.0.1:{listener.getsockname()[1]}"
        yield pinrank.connect(url, cluster.token).open_table(name)


def send_slowly(target, chunk):
    target.sendall(chunk)
    time.sleep(len(chunk) / UPLINK_BYTES_PER_SECOND)


def test_write_through_a_slow_tunnel_commits(cluster, client, table_name):
    rows = generate_photos(80, blob_bytes=100_000)
    create_table(client, table_name, rows[:1])
    with open_tunneled_table(cluster, table_name, send_slowly) as table:
        assert table.upsert(rows).row_count == 80


def test_refusal_follows_the_progress_of_a_slow_write(cluster, client, table_name):
    rows = generate_photos(8, blob_bytes=100_000)
    direct_table = create_table(client, table_name, rows[:1])
    version = direct_table.scan().version
    direct_table.upsert(rows)
    with (
        open_tunneled_table(cluster, table_name, send_slowly) as table,
        pytest.raises(pinrank.ConflictError),
    ):
        table.upsert(rows, base_version=version)


def test_action_through_a_slow_tunnel_commits(cluster, client, table_name):
    direct_table = create_table(client, table_name, generate_photos(3))
    ids = direct_table.scan(columns=["id"]).to_arrow()["id"].to_pylist()
    with open_tunneled_table(cluster, table_name, send_slowly) as table:
        assert table.delete([*ids, *range(10**17, 10**17 + 220_000)]).row_count == 3


def test_refusal_follows_the_progress_of_a_slow_action(cluster, client, table_name):
    create_table(client, table_name, generate_photos(3))
    with (
        open_tunneled_table(cluster, table_name, send_slowly) as table,
        pytest.raises(pinrank.InvalidArgumentError, match="unknown_column"),
    ):
        table.update({"unknown_column": 1}, ids=range(10**17, 10**17 + 25_000))


def test_write_leaves_a_connection_that_dies_beyond_a_proxy(cluster, client, table_name):
    rows, dead_connections, has_died = generate_photos(3), set(), Event()

    def drop_first_write(target, chunk):
        if b"marked-write" in chunk and not has_died.is_set():
            has_died.set()
            dead_connections.add(target)
            target.sendall(chunk[: chunk.index(b"marked-write")])
        if target not in dead_connections:
            target.sendall(chunk)

    create_table(client, table_name, rows[:1])
    with open_tunneled_table(cluster, table_name, drop_first_write) as table:
        assert table.upsert(rows, request_id="marked-write").row_count == 3
    assert has_died.is_set()
