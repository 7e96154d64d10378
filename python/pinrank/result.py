"""The stream of record batches that a read returns."""

from __future__ import annotations

import json
from functools import cached_property
from typing import Any

import pyarrow as pa

from . import _native


class Result:
    """The rows of one read, in order and from one snapshot. It can be consumed once.

    Iteration yields `pyarrow.RecordBatch` objects, and ends without an exception only after all
    rows. Memory stays bounded, because a slow consumer slows the fetches.
    """

    def __init__(self, stream: _native.ResultStream) -> None:
        self._stream = stream

    @cached_property
    def schema(self) -> pa.Schema:
        """The schema of every batch."""
        return pa.record_batch(self._stream.create_empty_batch()).schema

    @property
    def table_id(self) -> str:
        """The ID of the table."""
        return str(self.schema.metadata[b"pinrank.table_id"], "ascii")

    @property
    def version(self) -> int:
        """The version that every row comes from."""
        return int(self.schema.metadata[b"pinrank.version"])

    @cached_property
    def row_counts(self) -> list[int]:
        """The row count of each query in the whole result, whatever `offset` and `limit` are."""
        return list(json.loads(self.schema.metadata[b"pinrank.row_counts"]))

    def __iter__(self) -> Result:
        return self

    def __next__(self) -> pa.RecordBatch:
        batch = self._stream.read_batch()
        if batch is None:
            raise StopIteration
        return pa.record_batch(batch)

    def to_arrow(self) -> pa.Table:
        """Read the remaining rows into a `pyarrow.Table`."""
        batches = list(self)
        return pa.Table.from_batches(batches, None if batches else self.schema)

    def to_pandas(self) -> Any:
        """Read the remaining rows into a `pandas.DataFrame`."""
        return self.to_arrow().to_pandas()

    def to_reader(self) -> pa.RecordBatchReader:
        """Return a `pyarrow.RecordBatchReader` of the remaining rows."""
        return pa.RecordBatchReader.from_batches(self.schema, self)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.to_reader().__arrow_c_stream__(requested_schema)

    def close(self) -> None:
        """Stop the read, and free its buffers and the lease that the server holds for it."""
        self._stream.close()

    def __enter__(self) -> Result:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"Result(version={self.version}, columns={self.schema.names})"
