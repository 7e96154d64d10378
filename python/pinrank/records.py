"""The results of writes and actions."""

import uuid
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias, TypedDict

Metric = Literal["cosine", "dot", "l2"]
Role = Literal["read", "write", "admin"]
IdType = Literal["integer", "string", "uuid"]
RowId: TypeAlias = Any
"""An `int`, a `str` or a `uuid.UUID`, according to the table's `IdType`."""

_ID_CLASSES = {"integer": int, "string": str, "uuid": uuid.UUID}


def decode_ids(record: dict[str, Any], *keys: str) -> Any:
    """Return a JSON `record` with Python objects in its lists of IDs, which have `keys`."""
    id_class = _ID_CLASSES[record.pop("id_type", "integer")]
    return record | {key: list(map(id_class, record[key])) for key in keys if key in record}


class TableVersion(int):
    """A version number that names its table and its commit.

    A table of the same name, or a recovered catalog, can reuse the number.
    """

    table_id: str
    commit_id: str | None = None

    def __new__(
        cls, number: int, table_id: str = "", commit_id: str | None = None
    ) -> "TableVersion":
        """Unpickling passes only `number`, and then restores the IDs."""
        version = super().__new__(cls, number)
        version.table_id, version.commit_id = table_id, commit_id
        return version


@dataclass(frozen=True)
class Commit:
    """Confirms that a write is durable and visible."""

    version: int
    """The first version that includes the write."""
    sequence: int
    """The order of the write among those that share `version`."""
    row_count: int
    """The number of rows affected."""
    absent_count: int = 0
    """The number of a merge's IDs that have no row and are not barred."""
    absent_ids: list[RowId] = field(default_factory=list, repr=False, hash=False)
    """The smallest of those IDs, ascending: 50,000 integers, or 400 kB of other IDs."""
    barred_count: int = 0
    """The number of rows that were not written, because their IDs are taken down."""
    barred_ids: list[RowId] = field(default_factory=list, repr=False, hash=False)
    """Like `absent_ids`, for those IDs."""


def decode_commit(acknowledgment: dict[str, Any]) -> Commit:
    """Convert the JSON of an acknowledgment."""
    return Commit(**decode_ids(acknowledgment, "absent_ids", "barred_ids"))


class TakedownInfo(TypedDict):
    """Barred `ids`, and the `version` and `reason` of their takedown."""

    version: int
    reason: str
    ids: list[RowId]


class TakedownList(TypedDict):
    """The number of barred IDs, and their takedowns, newest first."""

    id_count: int
    takedowns: list[TakedownInfo]


class LostRows(TypedDict):
    """The lost rows of one segment. `ids` is empty if the segment itself is lost."""

    segment: str
    row_count: int
    ids: list[RowId]
    id_range: list[RowId]


class WriteInfo(TypedDict):
    """One write in a table's history. `token` is a token's ID, and `time` is RFC 3339."""

    version: int
    sequence: int
    time: str
    token: str | None
    token_name: str | None
    operation: str
    reason: str
    ids: list[RowId]


class History(list[WriteInfo]):
    """Writes in commit order."""

    first_version: int = 1
    """Every write from this version on is recorded. It exceeds 1 after an upgrade or lost files."""


class Retention(TypedDict):
    """How many of the newest versions are retained, and for how long a superseded one is."""

    versions: int
    seconds: int


class TableDisplay(TypedDict):
    """The columns that the web page shows, and the rights with which a row is usable."""

    caption_column: str | None
    thumbnail_column: str | None
    image_column: str | None
    rights_column: str | None
    usable_values: list[str | bool | int]


class ColumnDefinition(TypedDict):
    """A column's name and Arrow type."""

    name: str
    type: str


class VectorColumnDefinition(TypedDict):
    """A column that can be searched."""

    name: str
    dimension: int
    metric: Metric


class RestoreInfo(TypedDict):
    """A `restore_version`, which replaced `from_version` with the rows of `to_version`."""

    from_version: int
    to_version: int


class TableDescription(TypedDict):
    """One version of a table."""

    table: str
    table_id: str
    version: int
    commit_id: str
    row_count: int
    deleted_row_count: int
    segment_count: int
    id_column: str
    id_type: IdType
    vector_column: str
    dimension: int
    metric: Metric
    vector_columns: list[VectorColumnDefinition]
    blob_columns: list[str]
    reference_columns: list[str]
    columns: list[ColumnDefinition]
    retention: Retention
    display: TableDisplay
    omitted_display_fields: list[str]
    restores: list[RestoreInfo]


class ErasureStatus(TypedDict):
    """An erasure. `blockers` names what kept it in `state` at its last attempt."""

    erasure_id: str
    table: str
    table_id: str
    version: int
    sequence: int
    row_count: int
    id_count: int
    ids_digest: str
    state: Literal["purging", "expiring", "deleting", "finished"]
    blockers: list[str]
    started_at: str
    finished_at: str | None


class VersionInfo(TypedDict):
    """A retained version."""

    version: int
    commit_id: str
    committed_at: str
    row_count: int


class LeaseInfo(TypedDict):
    """A live lease."""

    lease: str
    version: int
    ttl_seconds: int
    age_seconds: int
    max_age_seconds: int | None
    token_id: str | None


class TagInfo(TypedDict):
    """A named version."""

    tag: str
    version: int


class GarbageReport(TypedDict):
    """What a garbage collection deleted, and what keeps other superseded data on a disk."""

    deleted_file_count: int
    deleted_bytes: int
    blockers: list[str]


class TokenInfo(TypedDict):
    """An access token, without its secret."""

    token_id: str
    role: Role
    name: str
    tables: list[str] | None
    reference_prefixes: list[str]
    expires_at: str | None


class CreatedToken(TypedDict):
    """A new access token. The cluster does not store `token`."""

    token_id: str
    token: str
