"""Leased versions, and the partitions of their results."""

from __future__ import annotations

import json
import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from . import _native
from ._encoding import RowIds, Vectors, create_rank_fields, encode_request
from .errors import InvalidArgumentError, PinrankError
from .reader import Reader
from .records import TableVersion
from .result import Result

if TYPE_CHECKING:
    from .client import Client
    from .dataset import SnapshotDataset


class Snapshot(Reader):
    """One version of a table, which a lease protects from garbage collection.

    A background thread renews the lease. Leaving a `with` block releases it. If the object or its
    process ends without that, `Client.open_snapshot` can attach to `lease` for `ttl_seconds`.
    Unpickling a snapshot does that, so its pickled form includes the client's token. A copy that
    a forked child inherits does that at its first use.
    """

    def __init__(self, client: Client, handle: _native.Snapshot) -> None:
        self._set_description(client, handle.get_description())
        self._handle: _native.Snapshot | None = handle

    def _set_description(self, client: Client, encoded_description: str) -> None:
        description = json.loads(encoded_description)
        super().__init__(client, {key: description[key] for key in ("table", "table_id", "lease")})
        self._encoded_description = encoded_description
        self._process_id = os.getpid()
        self.table_name: str = description["table"]
        self.table_id: str = description["table_id"]
        commit_id = description.get("commit_id")
        self.version: int = TableVersion(description["version"], self.table_id, commit_id)
        self.lease: str = description["lease"]
        self.ttl_seconds: int = description["ttl_seconds"]

    def plan_search(
        self,
        vectors: Vectors | None = None,
        k: int | None = None,
        *,
        partitions: int = 1,
        vector_ids: RowIds | None = None,
        vector_column: str | None = None,
        min_score: float | None = None,
        group_by: str | None = None,
        group_size: int | None = None,
        where: str | None = None,
        columns: Sequence[str] | None = None,
        exclude_takedowns: bool = False,
    ) -> list[Partition]:
        """Divide a search into at most `partitions` groups of consecutive queries.

        Reading the partitions in order gives the same rows as `search`.
        """
        fields = {
            **create_rank_fields(k, min_score, group_by, group_size),
            "vector_ids": vector_ids,
            "where": where,
            "columns": columns,
        }
        options = {"vector_column": vector_column, "exclude_takedowns": exclude_takedowns}
        return self._plan_read({**fields, **options}, partitions, vectors)

    def plan_scan(
        self,
        *,
        partitions: int = 1,
        order_by: str | None = None,
        where: str | None = None,
        columns: Sequence[str] | None = None,
        exclude_takedowns: bool = False,
    ) -> list[Partition]:
        """Divide a scan into at most `partitions` ranges of rows, whose sizes differ by at most 1.

        Reading the partitions in order gives the same rows as `scan`.
        """
        options = {"where": where, "columns": columns, "exclude_takedowns": exclude_takedowns}
        return self._plan_read({"scan": True, "order_by": order_by, **options}, partitions)

    def to_dataset(self, *, exclude_takedowns: bool = False) -> SnapshotDataset:
        """Return a pyarrow dataset, from which DuckDB and Polars read only what they need.

        With `exclude_takedowns`, all its reads omit the rows whose IDs are barred at this call.
        """
        # Importing `pyarrow.dataset` would slow the import of this package.
        from .dataset import SnapshotDataset

        if not exclude_takedowns:
            return SnapshotDataset(self)
        with self.get([], columns=[], exclude_takedowns=True) as result:
            return SnapshotDataset(self, result.takedown_version)

    def _plan_read(
        self, fields: Mapping[str, object], partitions: int, vectors: Vectors | None = None
    ) -> list[Partition]:
        if partitions < 1:
            raise InvalidArgumentError(f"partitions is {partitions}; it must be at least 1")
        request = encode_request({**fields, **self._selector}, vectors)
        return [
            Partition(*parts) for parts in self._attach_lease().plan_search(request, partitions)
        ]

    def _attach_lease(self) -> _native.Snapshot:
        """Return the handle that renews the lease in this process. It waits for no request."""
        if self._handle is None or self._handle.is_inherited():
            self._handle = self._client._get_connection().attach_snapshot(self._encoded_description)
        return self._handle

    def _get_connection(self) -> _native.Client:
        self._attach_lease()
        return super()._get_connection()

    def release(self) -> None:
        """End the lease, unless it has ended. Its open reads then raise `LeaseLostError`."""
        # A forked child that exits through the parent's `with` block must not end the lease.
        if self._process_id != os.getpid():
            raise RuntimeError(
                "the snapshot was created before a fork, and only the parent process can release it"
            )
        self._attach_lease().release_lease()

    def __enter__(self) -> Snapshot:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release()

    def __getstate__(self) -> tuple[Client, str]:
        return self._client, self._encoded_description

    def __setstate__(self, state: tuple[Client, str]) -> None:
        self._set_description(*state)
        self._handle = None
        # A process pool loses a task whose unpickling raises. The first use raises the error again.
        with suppress(PinrankError):
            self._attach_lease()

    def __repr__(self) -> str:
        return f"Snapshot(table={self.table_name!r}, version={self.version}, lease={self.lease!r})"


@dataclass(frozen=True)
class Partition:
    """Consecutive rows of a result, which any process can read while the snapshot's lease lives.

    It is picklable, and holds no token. `_query_index` and `_rank` are those of the whole result.
    """

    _ticket: str = field(repr=False)
    start_row: int
    """The index of the partition's first row in the whole result."""
    row_count: int

    def read(self, client: Client, offset: int = 0) -> Result:
        """Read the partition, skipping its first `offset` rows without fetching them."""
        if offset < 0:
            raise InvalidArgumentError(f"offset is {offset}; it must be at least 0")
        return Result(client._get_connection().read_partition(self._ticket, offset))
