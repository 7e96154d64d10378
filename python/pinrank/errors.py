"""One exception class for each error code."""

from typing import ClassVar


class PinrankError(Exception):
    """The base of the errors that pinrank reports. It is displayed as `CODE: message`."""

    code: ClassVar[str]
    is_retryable: ClassVar[bool] = False
    """Whether the same request could succeed later."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class InvalidArgumentError(PinrankError, ValueError):
    """The request is malformed or exceeds a limit."""

    code = "INVALID_ARGUMENT"


class NotFoundError(PinrankError, LookupError):
    """The table, version, tag or row does not exist."""

    code = "NOT_FOUND"


class AlreadyExistsError(PinrankError):
    """The table or tag already exists."""

    code = "ALREADY_EXISTS"


class SnapshotExpiredError(PinrankError):
    """The version is no longer retained."""

    code = "SNAPSHOT_EXPIRED"


class LeaseLostError(PinrankError):
    """The lease expired or was released."""

    code = "LEASE_LOST"


class ConflictError(PinrankError):
    """A concurrent change prevented the write, and nothing was committed."""

    code = "CONFLICT"


class CommitUnknownError(PinrankError):
    """The write may have been committed. Repeat it with the same request ID."""

    code = "COMMIT_UNKNOWN"
    is_retryable = True


class OverloadedError(PinrankError):
    """The node is past its memory or queue budget."""

    code = "OVERLOADED"
    is_retryable = True


class UnavailableError(PinrankError):
    """A node, the catalog or every replica of a file is unreachable."""

    code = "UNAVAILABLE"
    is_retryable = True


class DeadlineExceededError(PinrankError):
    """The caller's deadline passed."""

    code = "DEADLINE_EXCEEDED"


class DataCorruptedError(PinrankError):
    """Stored bytes failed their checksum or could not be decoded."""

    code = "DATA_CORRUPTED"


class UnauthenticatedError(PinrankError):
    """The token is missing, invalid or revoked."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(PinrankError):
    """The token's role does not allow the call."""

    code = "PERMISSION_DENIED"


class InternalError(PinrankError):
    """An invariant was violated."""

    code = "INTERNAL"


_ERROR_CLASSES = {error_class.code: error_class for error_class in PinrankError.__subclasses__()}


def _create_error(code: str, message: str) -> PinrankError:
    """Return the exception for `code`. The native module calls this."""
    return _ERROR_CLASSES[code](message)
