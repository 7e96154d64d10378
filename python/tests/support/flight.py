"""The public Flight interface through stock pyarrow, without the pinrank package."""

import json
from contextlib import contextmanager

import pyarrow as pa
import pytest
from pyarrow import flight

COMMIT_MARKER = b'{"commit": true}'
MAX_MESSAGE_BYTES = 4 << 20

# pyarrow reports each gRPC status as an exception class, and as a phrase in the message.
STATUS_PHRASES = {
    "INVALID_ARGUMENT": "invalid argument",
    "NOT_FOUND": "not found",
    "ALREADY_EXISTS": "already exists",
    "SNAPSHOT_EXPIRED": "precondition failed",
    "LEASE_LOST": "precondition failed",
    "DEADLINE_EXCEEDED": "timeout",
    "UNAUTHENTICATED": "unauthenticated",
    "PERMISSION_DENIED": "unauthorized",
}


@contextmanager
def expect_error(code, *fragments):
    """Require the gRPC status of `code`, and a message with that prefix and all `fragments`."""
    with pytest.raises(pa.ArrowException) as failure:
        yield
    status, _, message = str(failure.value).replace("\\'", "'").partition("with message: ")
    assert message.startswith(f"{code}: "), failure.value
    assert STATUS_PHRASES[code] in status, failure.value
    for fragment in fragments:
        assert fragment in message


def create_descriptor(**command):
    return flight.FlightDescriptor.for_command(json.dumps(command))


class StockClient:
    """A client of one node. By default it refuses messages above gRPC's usual limit of 4 MiB."""

    def __init__(
        self,
        url,
        token,
        max_message_bytes=MAX_MESSAGE_BYTES,
        timeout=120,
        generic_options=(),
        **options,
    ):
        limit = ("grpc.max_receive_message_length", max_message_bytes)
        self.connection = flight.connect(url, generic_options=[limit, *generic_options], **options)
        headers = [(b"authorization", f"Bearer {token}".encode())] if token else []
        self.options = flight.FlightCallOptions(headers=headers, timeout=timeout)

    def open_stream(self, **request):
        return self.connection.do_get(flight.Ticket(json.dumps(request)), self.options)

    def read_rows(self, **request):
        return self.open_stream(**request).read_all()

    def read_ticket(self, ticket):
        return self.connection.do_get(ticket, self.options).read_all()

    def get_flight_info(self, **request):
        return self.connection.get_flight_info(create_descriptor(**request), self.options)

    def call_action(self, action, /, **body):
        (result,) = self.connection.do_action((action, json.dumps(body).encode()), self.options)
        return json.loads(result.body.to_pybytes())

    def start_write(self, schema, **command):
        return self.connection.do_put(create_descriptor(**command), schema, self.options)

    def write_rows(self, rows, **command):
        writer, reader = self.start_write(rows.schema, **command)
        with writer:
            writer.write_table(rows)
            return commit_write(writer, reader)

    def create_table(self, table, rows, **definition):
        blob_columns = [name for name in rows.column_names if name == "image"]
        defaults = {"vector_column": "embedding", "metric": "dot", "blob_columns": blob_columns}
        return self.write_rows(rows, mode="create", table=table, **defaults | definition)

    def upsert_rows(self, table, rows, **command):
        return self.write_rows(rows, mode="upsert", table=table, **command)

    def get_version(self, table):
        return self.call_action("describe_table", table=table)["version"]


def commit_write(writer, reader):
    writer.write_metadata(COMMIT_MARKER)
    writer.done_writing()
    results = []
    while (result := reader.read()) is not None:
        results.append(result)
    # pyarrow raises the call's error only here.
    writer.close()
    (acknowledgment,) = results
    return json.loads(acknowledgment.to_pybytes())
