"""Reads stay within a coordinator's memory, and stalled ones do not keep it from others."""

import http.client
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from pyarrow import flight

from support.cluster import Cluster, wait_until
from support.data import (
    DIMENSION,
    QUERIES,
    create_rows,
    create_table,
    generate_photos,
    generate_vectors,
)
from support.flight import StockClient, expect_error
from support.http import open_connection, post_search, read_request_memory

TOKEN_SHARE_BYTES = 1 << 30


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--request-memory=2GiB", node_count=1) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return cluster.connect_client()


@contextmanager
def limit_memory_growth(cluster, max_bytes):
    """Require that the node's peak resident size grows by at most `max_bytes`."""

    def read_peak_bytes():
        status = Path(f"/proc/{cluster.nodes[0]['pid']}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10

    initial_bytes = read_peak_bytes()
    yield
    assert read_peak_bytes() - initial_bytes <= max_bytes


@contextmanager
def stall_streams(cluster, token, stream_count, **request):
    """Open `stream_count` Flight streams without reading them, or fewer if one is refused."""
    # Otherwise gRPC may enlarge its receive window until whole results fit.
    options = [("grpc.http2.bdp_probe", 0)]
    consumer, streams = StockClient(cluster.urls[0], token, -1, generic_options=options), []
    try:
        try:
            for _ in range(stream_count):
                streams.append(consumer.open_stream(table="photos", **request))
        except pa.ArrowException as error:
            if "OVERLOADED" not in str(error):
                raise
        yield streams
    finally:
        for stream in streams:
            stream.cancel()


def count_admitted_streams(cluster, token, stream_count, **request):
    with stall_streams(cluster, token, stream_count, **request) as streams:
        return len(streams)


def test_page_whose_json_exceeds_the_budget_is_sent_in_little_memory(cluster, client):
    row_count, labels = 100_000, pa.array(np.arange(100_000) % 3 == 0)
    columns = {f"label_{index:0240}": labels for index in range(70)}
    create_table(
        client, "photos", create_rows(range(row_count), generate_vectors(row_count), **columns)
    )
    with limit_memory_growth(cluster, 512 << 20):
        chunks = post_search(cluster, "photos", scan=True).iter_content(1 << 20)
        assert sum(chunk.count(b"}") for chunk in chunks) == row_count + 1
    rows = post_search(cluster, "photos", ids=list(range(500))).json()["rows"]
    assert rows == [{"id": str(id)} | dict.fromkeys(columns, id % 3 == 0) for id in range(500)]


@pytest.mark.parametrize("source", ["segment", "patch"])
def test_search_that_repeats_the_largest_rows_takes_little_memory(cluster, client, source):
    vectors, large_caption = generate_vectors(20_000), "x" * (1 << 20)
    vectors[:4] = 9
    captions = [large_caption if source == "segment" else "a"] * 4 + ["a"] * 19_996
    table = create_table(client, "photos", create_rows(range(20_000), vectors, caption=captions))
    if source == "patch":
        table.merge(pa.table({"id": range(20_000), "caption": [large_caption] * 4 + captions[4:]}))
    queries = np.repeat([[-1.0] * DIMENSION, [1.0] * DIMENSION], 300, axis=0)
    with limit_memory_growth(cluster, 512 << 20):
        lengths = [pc.binary_length(batch["caption"]) for batch in table.search(queries, k=4)]
        assert pa.chunked_array(lengths).to_pylist() == [1] * 1200 + [1 << 20] * 1200
        assert sum(batch.num_rows for batch in table.get([0] * 1000)) == 1000


@pytest.mark.parametrize("column", ["image", "narrow"])
def test_lookup_reserves_the_size_of_its_row(cluster, client, column):
    value = bytes(50 << 20)
    create_table(client, "photos", create_rows([0], QUERIES[:1], **{column: [value]}))
    with stall_streams(cluster, cluster.token, 3, ids=[0], columns=[column]) as streams:
        assert len(streams) == 3
        assert read_request_memory(cluster, "bulk_reads") >= 3 * len(value)
        assert streams[0].read_all()[column][0].as_py() == value


def test_unread_downloads_leave_memory_for_small_searches(cluster, client):
    create_table(client, "photos", generate_photos(1, blob_bytes=2_900_000))
    headers = {"authorization": f"Bearer {cluster.token}"}
    with ExitStack() as stack:
        for _ in range(600):
            connection = stack.enter_context(closing(open_connection(cluster)))
            connection.request("GET", "/v1/tables/photos/rows/0/blobs/image", headers=headers)
            response = stack.enter_context(connection.getresponse())
            if response.status != 200:
                assert json.load(response)["code"] == "OVERLOADED"
                break
        # No request is refused if the first ones have stalled for long enough to be evicted.
        assert read_request_memory(cluster, "bulk_reads") >= 0.99 * TOKEN_SHARE_BYTES
        editor = StockClient(cluster.urls[0], cluster.token)
        assert len(editor.read_rows(table="photos", vectors=QUERIES[:1], k=120)) == 1
        assert len(editor.read_rows(table="photos", vectors=QUERIES[:1] * 30, k=50)) == 30
        assert len(editor.read_rows(table="photos", scan=True, where="id = 0")) == 1
        assert client.open_table("photos").count_rows() == 1
        assert post_search(cluster, "photos", scan=True, limit=48, columns=["image"]).ok


@pytest.mark.parametrize("code", ["UNAUTHENTICATED", "LEASE_LOST", "DEADLINE_EXCEEDED"])
def test_ended_streams_free_their_memory_without_being_read(cluster, client, large_photos, code):
    table, token = create_table(client, "photos", large_photos), client.create_token("read")
    request = {"scan": True, "columns": ["image"]}
    timeout_ms = 10_000 if code == "DEADLINE_EXCEEDED" else None
    with stall_streams(cluster, token["token"], 8, **request, timeout_ms=timeout_ms) as streams:
        assert len(streams) == 8
        assert read_request_memory(cluster, "bulk_reads") >= len(streams) * (32 << 20)
        if code == "UNAUTHENTICATED":
            client.revoke_token(token["token_id"])
        for lease in table.list_leases() if code == "LEASE_LOST" else []:
            StockClient(cluster.urls[0], cluster.token).call_action(
                "release_lease", lease=lease["lease"]
            )
        # Each connection keeps its unsent frames.
        wait_until(lambda: read_request_memory(cluster, "bulk_reads") <= len(streams) << 20)
        with expect_error(code):
            streams[0].read_all()


def create_long_captions(client):
    rows = create_rows(range(500), generate_vectors(500), caption=["x" * 100_000] * 500)
    return create_table(client, "photos", rows)


def stall_page_until_timeout(cluster, **options):
    timeout_seconds, headers = 5, {"authorization": f"Bearer {cluster.token}"}
    body = json.dumps({"scan": True, "limit": 499, "timeout_ms": 1000 * timeout_seconds} | options)
    with closing(open_connection(cluster)) as connection:
        connection.request("POST", "/v1/tables/photos/search", body, headers)
        with connection.getresponse() as response:
            assert response.status == 200
            time.sleep(timeout_seconds)
            with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
                response.read()


@pytest.mark.parametrize("options", [{}, {"version": 1}], ids=["shared", "exclusive"])
def test_page_is_cut_off_at_its_timeout(cluster, client, options):
    table = create_long_captions(client)
    stall_page_until_timeout(cluster, **options)
    wait_until(lambda: not table.list_leases(), timeout=30)
    page = post_search(cluster, "photos", scan=True, limit=1, **options).json()
    assert post_search(cluster, "photos", page_token=page["next_page_token"]).ok


def test_cut_off_page_keeps_a_lease_that_another_page_shares(cluster, client):
    table = create_long_captions(client)
    page = post_search(cluster, "photos", scan=True, limit=1).json()
    [lease] = table.list_leases()
    stall_page_until_timeout(cluster)
    assert post_search(cluster, "photos", page_token=page["next_page_token"]).ok
    assert lease["lease"] in [item["lease"] for item in table.list_leases()]


def test_reads_of_a_tag_take_little_memory_after_a_large_takedown(cluster, client):
    id_count, reader_count = 1_000_000, 32
    table = create_table(client, "photos", create_rows([-1, id_count - 1], QUERIES[:2]))
    table.create_tag("edition")
    table.take_down(list(range(id_count)), reason="expired")
    reader = StockClient(cluster.urls[0], client.create_token("read")["token"])
    request = {"table": "photos", "tag": "edition", "vectors": QUERIES[:1], "k": 10}
    assert reader.read_rows(**request, where="id < 0")["id"].to_pylist() == [-1]

    def search_tag(_):
        with expect_error("PERMISSION_DENIED"):
            reader.read_rows(**request)

    with limit_memory_growth(cluster, 512 << 20), ThreadPoolExecutor(reader_count) as executor:
        list(executor.map(search_tag, range(reader_count)))


@pytest.mark.parametrize("barred_id", [0, 4095, 4096, 8191, 8192])
def test_barred_row_is_found_at_a_chunk_boundary(cluster, client, barred_id):
    table = create_table(client, "photos", create_rows([barred_id], QUERIES[:1]))
    table.create_tag("edition")
    for ids in [range(8190), range(8190, 8193)]:
        table.take_down(list(ids), reason="expired")
    reader = StockClient(cluster.urls[0], client.create_token("read")["token"])
    with expect_error("PERMISSION_DENIED"):
        reader.read_rows(table="photos", tag="edition", scan=True)
    assert not reader.read_rows(
        table="photos", tag="edition", scan=True, where=f"id != {barred_id}"
    )


@pytest.mark.parametrize("shares_token", [False, True])
def test_stalled_streams_leave_memory_to_other_clients(cluster, client, large_photos, shares_token):
    create_table(client, "photos", large_photos)
    request = {"scan": True, "columns": ["image"]}
    token = cluster.token if shares_token else client.create_token("read")["token"]
    with stall_streams(cluster, cluster.token, 50, **request) as streams:
        assert read_request_memory(cluster, "bulk_reads") >= 0.9 * TOKEN_SHARE_BYTES
        assert shares_token or count_admitted_streams(cluster, token, 1, **request) == 1
        # That is half of the streams that fit in a token's share.
        wait_until(lambda: count_admitted_streams(cluster, token, 12, **request) == 12)
        row_count = 0
        with suppress(pa.ArrowException):
            for chunk in streams[0]:
                row_count += chunk.data.num_rows
        assert row_count < len(large_photos)
    reader = StockClient(cluster.urls[0], token)
    rows = reader.read_rows(table="photos", **request, version=1, offset=row_count)
    assert row_count + len(rows) == len(large_photos)


def test_streams_beyond_the_share_of_a_token_are_refused_or_evicted(cluster, client, large_photos):
    """Which of the two depends on whether the first streams have stalled for 5 s."""
    create_table(client, "photos", large_photos)
    with stall_streams(cluster, cluster.token, 50, scan=True, columns=["image"]) as streams:
        complete_count = 0
        for stream in streams:
            try:
                assert sum(chunk.data.num_rows for chunk in stream) == len(large_photos)
                complete_count += 1
            except pa.ArrowException as error:
                if "OVERLOADED" not in str(error):
                    raise
    assert 12 <= complete_count <= TOKEN_SHARE_BYTES // (32 << 20)


def test_unfinished_request_bodies_count_toward_the_budget(cluster, client):
    create_table(client, "photos", generate_photos(1))
    body, connections = json.dumps({"scan": True}).ljust(60 << 20).encode(), []
    with ExitStack() as stack, limit_memory_growth(cluster, TOKEN_SHARE_BYTES):
        for _ in range(24):
            connections.append(connection := stack.enter_context(closing(open_connection(cluster))))
            headers = {"authorization": f"Bearer {cluster.token}", "content-length": len(body)}
            connection.request("POST", "/v1/tables/photos/search", body[:-1], headers)
        for connection in connections:
            connection.send(body[-1:])
        assert {connection.getresponse().status for connection in connections} == {200, 429}


def test_message_that_decompresses_beyond_2_gib_is_refused(cluster):
    values = pa.array([bytes(100 << 20)])
    rows = create_rows([0], QUERIES[:1], **{f"column_{index}": values for index in range(21)})
    options = flight.FlightCallOptions(
        headers=[(b"authorization", f"Bearer {cluster.token}".encode())],
        write_options=pa.ipc.IpcWriteOptions(compression="zstd"),
    )
    uploader = StockClient(cluster.urls[0], cluster.token)
    uploader.options = options
    with limit_memory_growth(cluster, 512 << 20), expect_error("INVALID_ARGUMENT", "smaller"):
        uploader.create_table("photos", rows)
