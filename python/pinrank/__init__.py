"""The client of pinrank: exact, snapshot-pinned top-K vector search."""

import os

from . import _native
from .client import Client, connect
from .errors import (
    AlreadyExistsError,
    CommitUnknownError,
    ConflictError,
    DataCorruptedError,
    DeadlineExceededError,
    InternalError,
    InvalidArgumentError,
    LeaseLostError,
    NotFoundError,
    OverloadedError,
    PermissionDeniedError,
    PinrankError,
    SnapshotExpiredError,
    UnauthenticatedError,
    UnavailableError,
)
from .records import (
    Commit,
    CreatedToken,
    ErasureStatus,
    GarbageReport,
    History,
    LeaseInfo,
    LostRows,
    RestoreInfo,
    Retention,
    TableDescription,
    TableDisplay,
    TagInfo,
    TakedownInfo,
    TakedownList,
    TokenInfo,
    VersionInfo,
    WriteInfo,
)
from .result import Result
from .snapshot import Partition, Snapshot
from .table import Table

__all__ = [
    "AlreadyExistsError",
    "Client",
    "Commit",
    "CommitUnknownError",
    "ConflictError",
    "CreatedToken",
    "DataCorruptedError",
    "DeadlineExceededError",
    "ErasureStatus",
    "GarbageReport",
    "History",
    "InternalError",
    "InvalidArgumentError",
    "LeaseInfo",
    "LeaseLostError",
    "LostRows",
    "NotFoundError",
    "OverloadedError",
    "Partition",
    "PermissionDeniedError",
    "PinrankError",
    "RestoreInfo",
    "Result",
    "Retention",
    "Snapshot",
    "SnapshotExpiredError",
    "Table",
    "TableDescription",
    "TableDisplay",
    "TagInfo",
    "TakedownInfo",
    "TakedownList",
    "TokenInfo",
    "UnauthenticatedError",
    "UnavailableError",
    "VersionInfo",
    "WriteInfo",
    "connect",
]

os.register_at_fork(after_in_child=_native.reset_after_fork)
