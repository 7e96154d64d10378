"""Valid writes that are refused. Each is a known issue in the README."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Thread
from urllib.parse import urlsplit

import pyarrow as pa
import pytest

import pinrank
from support.data import create_rows, create_table, generate_photos, generate_vectors

UPLINK_BYTES_PER_SECOND = 60_000


def forward_bytes(source, target, seconds_per_byte):
    """Read at once and send with a delay, as a tunnel with a large buffer does."""

    def send_chunk(chunk):
        target.sendall(chunk)
        time.sleep(len(chunk) * seconds_per_byte)

    with source, ThreadPoolExecutor(1) as sender:
        with suppress(OSError):
            while chunk := source.recv(4096):
                sender.submit(send_chunk, chunk)
        sender.shutdown(cancel_futures=True)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def serve_tunnel(listener, address):
    with suppress(OSError):
        while True:
            client = listener.accept()[0]
            server = socket.create_connection((address.hostname, address.port))
            for arguments in (client, server, 1 / UPLINK_BYTES_PER_SECOND), (server, client, 0):
                Thread(target=forward_bytes, args=arguments, daemon=True).start()


@pytest.mark.xfail(
    strict=True, raises=pinrank.CommitUnknownError, reason="the HTTP/2 ping waits behind the rows"
)
def test_write_through_a_slow_tunnel_commits(private_cluster):
    rows = generate_photos(80, blob_bytes=100_000)
    create_table(private_cluster.connect_client(), "photos", rows[:1])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = urlsplit(private_cluster.urls[0])
        Thread(target=serve_tunnel, args=(listener, address), daemon=True).start()
        url = f"grpc://127.0.0.1:{listener.getsockname()[1]}"
        table = pinrank.connect(url, private_cluster.token).open_table("photos")
        assert table.upsert(rows).row_count == 80


@pytest.mark.xfail(
    strict=True, raises=pinrank.InvalidArgumentError, reason="the fence covers all column types"
)
def test_corrected_write_reuses_its_request_id_after_two_refusals(client, table_name):
    table = create_table(client, table_name, create_rows([0], generate_vectors(1)))

    def upsert_value(value):
        return table.upsert(create_rows([1], generate_vectors(1), rating=[value]), request_id="a")

    with pytest.raises(pinrank.InvalidArgumentError, match="rating"):
        upsert_value(300)
    table.add_columns({"rating": pa.int8()})
    with pytest.raises(pinrank.InvalidArgumentError, match="rating"):
        upsert_value(300)
    assert upsert_value(3).row_count == 1
