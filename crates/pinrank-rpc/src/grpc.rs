//! Conversions between pinrank errors and gRPC statuses.

use pinrank_core::{Error, ErrorCode};
use tonic::{Code, Status};

/// The HTTP/2 frame size. Large frames halve the CPU cost of a bulk stream.
pub const HTTP2_FRAME_BYTES: u32 = 1 << 20;
/// The HTTP/2 flow-control window of one stream.
pub const HTTP2_STREAM_WINDOW_BYTES: u32 = 8 << 20;
/// The window of a connection, which is large so that stalled streams do not block the others.
pub const HTTP2_CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// With this header, empty messages precede the result of a `DoPut` or `DoAction` while bytes are arriving.
pub const PROGRESS_HEADER: &str = "pinrank-progress";
/// Marks a `COMMIT_UNKNOWN` that no repeat resolves.
pub const INCOMPARABLE_WRITE_TEXT: &str =
    "cannot be compared, because it is from release 0.1.0 or another secret";
const MAX_STATUS_MESSAGE_BYTES: usize = 2000;
/// The limit after percent-encoding. By default, nginx takes a server for failed if the headers of its
/// reply exceed 4 KiB.
const MAX_ENCODED_MESSAGE_BYTES: usize = 3000;

/// Converts `error` to the fitting status, whose message starts with the error code.
pub fn convert_to_status(error: Error) -> Status {
    let code = match error.code {
        ErrorCode::InvalidArgument => Code::InvalidArgument,
        ErrorCode::NotFound => Code::NotFound,
        ErrorCode::AlreadyExists => Code::AlreadyExists,
        ErrorCode::SnapshotExpired | ErrorCode::LeaseLost => Code::FailedPrecondition,
        ErrorCode::Conflict => Code::Aborted,
        ErrorCode::CommitUnknown => Code::Unknown,
        // Arrow's C++ client reports `RESOURCE_EXHAUSTED` as an invalid request.
        ErrorCode::Overloaded | ErrorCode::Unavailable => Code::Unavailable,
        ErrorCode::DeadlineExceeded => Code::DeadlineExceeded,
        ErrorCode::DataCorrupted => Code::DataLoss,
        ErrorCode::Unauthenticated => Code::Unauthenticated,
        ErrorCode::PermissionDenied => Code::PermissionDenied,
        ErrorCode::Internal => Code::Internal,
    };
    let mut message = error.to_string();
    let mut encoded_bytes = 0;
    let fitting_bytes = message.bytes().take(MAX_STATUS_MESSAGE_BYTES).take_while(|byte| {
        let is_literal = byte.is_ascii_alphanumeric() || b"_-.,:'()".contains(byte);
        encoded_bytes += if is_literal { 1 } else { 3 };
        encoded_bytes <= MAX_ENCODED_MESSAGE_BYTES
    });
    message.truncate(message.floor_char_boundary(fitting_bytes.count()));
    Status::new(code, message)
}

/// Recovers the error that a node sent. A status without an error code came from the transport.
pub fn convert_from_status(status: Status) -> Error {
    Error::parse(status.message()).unwrap_or_else(|| match status.code() {
        Code::OutOfRange => Error::invalid_argument(status.message()),
        _ => Error::unavailable(status.message()),
    })
}
