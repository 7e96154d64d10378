"""The ways to read one ordered result from pinrank."""

import json
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import cycle, islice
from typing import TypeVar

import pyarrow as pa
from pyarrow import flight

import pinrank

from ..cluster import LocalCluster
from .workload import COLUMNS, K, Search

#: The best count for Lance on 8 cores.
CONNECTION_COUNT = 6

Reader = Callable[[Search], Iterable[pa.RecordBatch]]
Input = TypeVar("Input")
Output = TypeVar("Output")


def map_ahead(
    function: Callable[[Input], Output],
    inputs: Iterable[Input],
    thread_count: int = CONNECTION_COUNT,
    pending_count: int = CONNECTION_COUNT,
) -> Iterator[Output]:
    """Yield the outputs in order, with at most `pending_count` calls started but not yielded."""
    pending: deque[Future[Output]] = deque()
    with ThreadPoolExecutor(thread_count) as executor:
        for value in inputs:
            pending.append(executor.submit(function, value))
            if len(pending) == pending_count:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()


def connect_flight(url: str) -> flight.FlightClient:
    """Return a client that does not share its connection with other clients of `url`."""
    return flight.connect(url, generic_options=[("grpc.use_local_subchannel_pool", 1)])


def create_package_reader(table: pinrank.Table | pinrank.Snapshot) -> Reader:
    return lambda search: table.search(search.vectors, K, columns=COLUMNS)


class StockClient:
    """Uses only pyarrow, so blobs pass through a coordinator."""

    def __init__(self, cluster: LocalCluster, table_name: str) -> None:
        self.table_name = table_name
        self.clients = [
            connect_flight(url) for url in islice(cycle(cluster.urls), CONNECTION_COUNT)
        ]
        header = (b"authorization", f"Bearer {cluster.token}".encode())
        self.options = flight.FlightCallOptions(headers=[header])

    def encode_request(self, search: Search, **fields: int) -> str:
        request = {"table": self.table_name, "k": K, "columns": COLUMNS, **fields}
        return json.dumps({**request, "vectors": search.vectors.tolist()})

    def read_stream(self, search: Search) -> Iterator[pa.RecordBatch]:
        ticket = flight.Ticket(self.encode_request(search))
        return (chunk.data for chunk in self.clients[0].do_get(ticket, self.options))

    def read_partitions(self, search: Search) -> Iterator[pa.RecordBatch]:
        """Read one endpoint for each query, on all connections, and yield them in order."""
        command = self.encode_request(search, partitions=len(search.vectors))
        descriptor = flight.FlightDescriptor.for_command(command)
        endpoints = self.clients[0].get_flight_info(descriptor, self.options).endpoints

        def read_endpoint(index: int) -> pa.Table:
            client = self.clients[index % CONNECTION_COUNT]
            return client.do_get(endpoints[index].ticket, self.options).read_all()

        for rows in map_ahead(read_endpoint, range(len(endpoints))):
            yield from rows.to_batches()
