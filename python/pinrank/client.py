"""The connection to a cluster."""

import json
import os
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from functools import partial
from pathlib import Path
from typing import Any, cast

from . import _native
from ._encoding import encode_json
from ._sources import ArrowData, is_in_memory, open_reader
from .errors import InvalidArgumentError
from .records import Commit, CreatedToken, Metric, Role, TokenInfo, decode_commit
from .snapshot import Snapshot
from .table import Table

# The flag of the asyncio call that the current thread executes.
_WRITE_CANCELLATION: ContextVar[_native.CancellationFlag] = ContextVar("write_cancellation")


class Client:
    """A connection to a cluster, which `connect` returns.

    Threads may share it. A process that inherits it through a fork, or unpickles it, opens its own
    connections at the first call. Its pickled form includes the token.
    """

    def __init__(self, open_connection: Callable[..., _native.Client]) -> None:
        self._open_connection = open_connection
        self._connection: _native.Client | None = None

    def create_table(
        self,
        name: str,
        data: ArrowData,
        *,
        vector_column: str,
        id_column: str = "id",
        metric: Metric = "cosine",
        blob_columns: Sequence[str] = (),
        reference_columns: Sequence[str] = (),
        dimension: int | None = None,
        request_id: str | None = None,
    ) -> Table:
        """Create a table from a `pyarrow.Schema`, or from any rows that `Table.upsert` accepts.

        The ID column has integers, strings or UUIDs.
        `dimension` is needed only if the vector column is not a fixed-size list and has no rows.
        `reference_columns` are written as `s3://` URIs or absolute paths, and read as the bytes of
        those objects.
        """
        self._write_rows(
            data,
            mode="create",
            table=name,
            id_column=id_column,
            vector_column=vector_column,
            metric=metric,
            blob_columns=blob_columns,
            reference_columns=reference_columns,
            dimension=dimension,
            request_id=request_id,
        )
        return Table(self, name)

    def open_table(self, name: str) -> Table:
        """Return the table `name`, or raise `NotFoundError`."""
        table = Table(self, name)
        table.describe()
        return table

    def list_tables(self) -> list[str]:
        """List the names of the tables."""
        return list(self._call_action("list_tables")["tables"])

    def drop_table(self, name: str, *, drop_tags: bool = False) -> None:
        """Drop a table with all its versions. If it has tags, `drop_tags` must confirm that."""
        self._call_action("drop_table", table=name, drop_tags=drop_tags)

    def open_snapshot(self, lease: str) -> Snapshot:
        """Attach to a `Snapshot.lease`, for example after a restart, and renew it from now on."""
        return Snapshot(self, self._get_connection().open_snapshot(lease))

    def get_status(self) -> dict[str, Any]:
        """Report the cluster's `state` and `problems`, its nodes and its replicas."""
        return dict(self._call_action("get_cluster_status"))

    def drain_node(self, node_id: str) -> None:
        """Start moving a node's files and shards to others. Erasures still wait for its disk."""
        self._call_action("drain_node", node_id=node_id)

    def cancel_drain(self, node_id: str) -> None:
        """Let a draining or drained node hold files and shards again."""
        self._call_action("cancel_drain", node_id=node_id)

    def declare_node_destroyed(self, node_id: str) -> None:
        """Declare that a stopped node's disk is destroyed, so that erasures finish without it.

        pinrank cannot verify this. A disk that still exists keeps the erased rows until its node
        is started again.
        """
        self._call_action("declare_node_destroyed", node_id=node_id)

    def declare_unknown_nodes_destroyed(self) -> None:
        """Declare that each node which joined after the restored backup was started or destroyed.

        After an accepted rollback of the catalog with `--store none`, erasures wait for this.
        """
        self._call_action("declare_unknown_nodes_destroyed")

    def remove_node(self, node_id: str) -> None:
        """Stop listing a node that is down and will not return."""
        self._call_action("remove_node", node_id=node_id)

    def create_token(
        self,
        role: Role,
        name: str = "",
        *,
        tables: Sequence[str] | None = None,
        reference_prefixes: Sequence[str] | None = None,
        ttl_seconds: int | None = None,
    ) -> CreatedToken:
        """Create an access token, optionally limited to `tables` and to `ttl_seconds`.

        `name` describes it in `list_tokens`. A token with `tables` may store references only to
        the objects under `reference_prefixes`.
        """
        # A node of 0.2.0 refuses the field, even if it is empty.
        grant = {"reference_prefixes": reference_prefixes} if reference_prefixes else {}
        created = self._call_action(
            "create_token", role=role, name=name, tables=tables, ttl_seconds=ttl_seconds, **grant
        )
        return cast(CreatedToken, created)

    def list_tokens(self) -> list[TokenInfo]:
        """List the access tokens, without their secrets."""
        return list(self._call_action("list_tokens")["tokens"])

    def revoke_token(self, token_id: str) -> None:
        """Revoke an access token and end its leases."""
        self._call_action("revoke_token", token_id=token_id)

    def _get_connection(self) -> _native.Client:
        if self._connection is None or self._connection.is_inherited():
            self._connection = self._open_connection(is_lazy=True)
        return self._connection

    def _call_action(self, action: str, **body: object) -> Any:
        return json.loads(self._get_connection().call_action(action, encode_json(body)))

    def _write_rows(self, data: ArrowData, **command: object) -> Commit:
        # A new table has no values that a null could erase.
        reader = open_reader(data, fill_omitted=command["mode"] == "create")
        acknowledgment = self._get_connection().write_rows(
            encode_json(command), reader, is_in_memory(data), _WRITE_CANCELLATION.get(None)
        )
        return decode_commit(json.loads(acknowledgment))

    def __reduce__(self) -> tuple[object, ...]:
        return Client, (self._open_connection,)


def connect(
    urls: str | Sequence[str] | None = None,
    token: str | None = None,
    *,
    tls_ca: str | os.PathLike[str] | None = None,
    retry_timeout: float | None = None,
    buffer_bytes: int | None = None,
) -> Client:
    """Connect to a cluster, and return once a coordinator has accepted the token.

    - `urls`: coordinators as `grpc://HOST:PORT` or `grpc+tls://HOST:PORT`, in a sequence or
      separated by commas. Calls fail over among them. The default is `PINRANK_URL`. For a gRPC
      proxy, the scheme is `flight` or `flight+tls`.
    - `token`: the access token. The default is `PINRANK_TOKEN`.
    - `tls_ca`: a PEM file of the authorities to trust, which requires TLS in `urls`. The default
      is `PINRANK_TLS_CA`, or else the authorities of the operating system.
    - `retry_timeout`: the seconds for which a call is retried after its first failure (default 30).
    - `buffer_bytes`: the memory limit of each open result (default 256 MiB). Batches that the
      caller keeps do not count.
    """
    if urls is None:
        urls = _read_default("urls", "PINRANK_URL")
    if token is None:
        token = _read_default("token", "PINRANK_TOKEN")
    urls = [url.strip() for url in urls.split(",")] if isinstance(urls, str) else list(urls)
    uses_tls = any("+tls://" in str(url) for url in urls)
    tls_ca = tls_ca or (uses_tls and os.environ.get("PINRANK_TLS_CA")) or None
    # A reconnection reads the file again, possibly in another working directory.
    tls_ca = tls_ca and Path(tls_ca).absolute()
    client = Client(partial(_native.Client, urls, token, tls_ca, retry_timeout, buffer_bytes))
    client._connection = client._open_connection(is_lazy=False)
    return client


def _read_default(parameter: str, variable: str) -> str:
    if not (value := os.environ.get(variable)):
        raise InvalidArgumentError(f"{parameter} is required, because {variable} is not set")
    return value
