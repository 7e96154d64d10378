//! The one error type. Its code tells the caller what to do next.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The result of a fallible pinrank operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error that is displayed as `CODE: message` on every interface.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    /// The class of the failure.
    pub code: ErrorCode,
    /// The cause, naming the parameters and values involved.
    pub message: String,
}

macro_rules! define_error_codes {
    ($($(#[$doc:meta])* $variant:ident, $name:literal, $constructor:ident;)*) => {
        /// The class of an [`Error`].
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $($(#[$doc])* #[serde(rename = $name)] $variant,)*
        }

        impl ErrorCode {
            /// Every code.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name that prefixes error messages.
            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }

        impl Error {
            $($(#[$doc])*
            pub fn $constructor(message: impl fmt::Display) -> Self {
                Self { code: ErrorCode::$variant, message: message.to_string() }
            })*
        }
    };
}

define_error_codes! {
    /// The request is malformed or exceeds a limit.
    InvalidArgument, "INVALID_ARGUMENT", invalid_argument;
    /// The table, version, tag or row does not exist.
    NotFound, "NOT_FOUND", not_found;
    /// The table or tag already exists.
    AlreadyExists, "ALREADY_EXISTS", already_exists;
    /// The version is no longer retained.
    SnapshotExpired, "SNAPSHOT_EXPIRED", snapshot_expired;
    /// The lease expired or was released.
    LeaseLost, "LEASE_LOST", lease_lost;
    /// A concurrent change prevented the write, and nothing was committed.
    Conflict, "CONFLICT", conflict;
    /// The write may have been committed. Repeat it with the same request ID.
    CommitUnknown, "COMMIT_UNKNOWN", commit_unknown;
    /// The node is past its memory or queue budget.
    Overloaded, "OVERLOADED", overloaded;
    /// A node, the catalog or every replica of a file is unreachable.
    Unavailable, "UNAVAILABLE", unavailable;
    /// The caller's deadline passed.
    DeadlineExceeded, "DEADLINE_EXCEEDED", deadline_exceeded;
    /// Stored bytes failed their checksum or could not be decoded.
    DataCorrupted, "DATA_CORRUPTED", data_corrupted;
    /// The token is missing, invalid or revoked.
    Unauthenticated, "UNAUTHENTICATED", unauthenticated;
    /// The token's role does not allow the call.
    PermissionDenied, "PERMISSION_DENIED", permission_denied;
    /// An invariant was violated.
    Internal, "INTERNAL", internal;
}

impl Error {
    /// Returns whether the same request could succeed later or on another node.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self.code,
            ErrorCode::Overloaded | ErrorCode::Unavailable | ErrorCode::CommitUnknown
        )
    }

    /// Prefixes the message with `context` and keeps the code.
    pub fn with_context(self, context: impl fmt::Display) -> Self {
        Self { code: self.code, message: format!("{context}: {}", self.message) }
    }

    /// Parses the displayed form, or returns `None` if `text` does not start with a code.
    pub fn parse(text: &str) -> Option<Self> {
        let (name, message) = text.split_once(": ")?;
        let code = *ErrorCode::ALL.iter().find(|code| code.as_str() == name)?;
        Some(Self { code, message: message.to_owned() })
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.code.as_str(), self.message)
    }
}

impl std::error::Error for Error {}

/// For kernels on validated data. Map errors in user input or stored bytes explicitly.
impl From<arrow::error::ArrowError> for Error {
    fn from(error: arrow::error::ArrowError) -> Self {
        Self::internal(error)
    }
}
