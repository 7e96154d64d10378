"""Reads of tables in which a few rows are far larger than the others."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pytest

from support.cluster import Cluster
from support.data import create_rows, create_table, generate_vectors
from support.flight import StockClient


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", "--request-memory=2GiB", node_count=1) as cluster:
        yield cluster


def test_rows_before_a_large_value_are_read_in_few_blocks(cluster):
    captions, vectors = [f"caption {index}" for index in range(3000)], generate_vectors(3000)
    captions[2000] = "x" * 2_200_000
    rows = create_rows(range(3000), vectors, caption=captions)
    create_table(cluster.connect_client(), "photos", rows)
    reader = StockClient(cluster.urls[0], cluster.token)
    for request in [{"scan": True}, {"vectors": [(-vectors[2000]).tolist()], "k": 3000}]:
        stream = reader.open_stream(table="photos", columns=["caption"], **request)
        batches = [chunk.data for chunk in stream]
        assert pa.Table.from_batches(batches).sort_by("id")["caption"].to_pylist() == captions
        assert len(batches) < 40


def test_flight_stream_returns_several_rows_near_the_size_limit(cluster):
    captions = ["x" * (63 << 20), "a", "b", "c", "d"]
    rows = [
        create_rows(range(id, id + 5), generate_vectors(5), caption=captions)
        for id in range(0, 30, 5)
    ]
    create_table(cluster.connect_client(), "photos", rows[0]).upsert(pa.concat_tables(rows[1:]))
    reader = StockClient(cluster.urls[0], cluster.token, -1)
    result = reader.open_stream(table="photos", scan=True, columns=["caption"]).read_all()
    assert pc.binary_length(result["caption"]).to_pylist() == 6 * list(map(len, captions))


def test_streams_that_fill_the_limit_of_their_token_all_pass_a_large_blob(cluster):
    row_count, stream_count = 40_000, 24
    images = [bytes(2000)] * (row_count - 1) + [bytes(128 << 20)]
    captions = ["x" * 500] * row_count
    rows = create_rows(
        range(row_count), generate_vectors(row_count), image=images, caption=captions
    )
    create_table(cluster.connect_client(), "photos", rows)
    # Each stream has its own connection, whose receive window stays small.
    options = [("grpc.http2.bdp_probe", 0), ("grpc.use_local_subchannel_pool", 1)]
    readers = [
        StockClient(cluster.urls[0], cluster.token, -1, generic_options=options)
        for _ in range(stream_count)
    ]
    request = {"table": "photos", "scan": True, "columns": ["caption", "image"]}
    streams = [reader.open_stream(**request) for reader in readers]
    with ThreadPoolExecutor(stream_count) as executor:
        row_counts = executor.map(
            lambda stream: sum(chunk.data.num_rows for chunk in stream), streams
        )
        assert list(row_counts) == [row_count] * stream_count
