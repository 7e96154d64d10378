"""Lance served over Flight at the fastest settings that we found. It is given the ranking."""

import multiprocessing
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from tempfile import TemporaryDirectory

import lance
import numpy as np
import pyarrow as pa
from pyarrow import flight

from .readers import CONNECTION_COUNT, Reader, connect_flight, map_ahead
from .workload import COLUMNS, Archive, Search

BLOCK_ROWS = 512
FRAGMENT_COUNT = 8


class LanceServer(flight.FlightServerBase):
    """A ticket is an array of row indexes."""

    def __init__(self, path: str) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self.dataset = lance.dataset(path)

    def do_get(self, context: object, ticket: flight.Ticket) -> flight.GeneratorStream:
        indexes = np.frombuffer(ticket.ticket, np.int64).tolist()
        blocks = [
            indexes[start : start + BLOCK_ROWS] for start in range(0, len(indexes), BLOCK_ROWS)
        ]
        tables = map_ahead(self.dataset.take, blocks, thread_count=1, pending_count=2)
        batches = (table.combine_chunks() for table in tables)
        return flight.GeneratorStream(self.dataset.schema, batches)


@cache
def start_server(path: str) -> LanceServer:
    return LanceServer(path)


def get_server_url(path: str) -> str:
    return f"grpc://127.0.0.1:{start_server(path).port}"


def stop_server(path: str) -> None:
    start_server(path).shutdown()


def read_blocks(clients: list[flight.FlightClient], search: Search) -> Iterator[pa.RecordBatch]:
    """Each server sends every n-th block, and the client restores the order."""
    ids = search.expected_ids
    block_indexes = np.arange(len(ids)) // BLOCK_ROWS
    streams = [
        client.do_get(flight.Ticket(ids[block_indexes % len(clients) == index].tobytes()))
        for index, client in enumerate(clients)
    ]
    yield from map_ahead(
        lambda index: streams[index % len(streams)].read_chunk().data, range(block_indexes[-1] + 1)
    )
    for stream in streams:
        yield from stream.read_all().to_batches()


@contextmanager
def start_lance(archive: Archive) -> Iterator[Reader]:
    """Store the archive, and start one server process for each connection."""
    schema = next(archive.generate_batches()).select(["id", *COLUMNS]).schema
    image_field = pa.field(
        "image", pa.large_binary(), False, {"lance-encoding:compression": "none"}
    )
    schema = schema.set(schema.get_field_index("image"), image_field)
    batches = (batch.select(schema.names).cast(schema) for batch in archive.generate_batches())
    with ExitStack() as stack:
        path = stack.enter_context(TemporaryDirectory())
        fragment_rows = archive.row_count // FRAGMENT_COUNT
        lance.write_dataset(batches, path, schema, max_rows_per_file=fragment_rows)
        clients = []
        for _ in range(CONNECTION_COUNT):
            process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
            url = stack.enter_context(process).submit(get_server_url, path).result()
            stack.callback(process.submit, stop_server, path)
            clients.append(stack.enter_context(connect_flight(url)))
        yield partial(read_blocks, clients)
