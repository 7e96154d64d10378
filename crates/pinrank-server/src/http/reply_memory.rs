//! Charges a reply to the coordinator's memory budget until the socket has taken its last byte.

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use futures::{Stream, stream};
use pinrank_core::{Error, Result};

use crate::coordinator::Reservation;
use crate::reply::{attach_guard, send_reply};

/// A client must read this much for its reply to count as progressing.
const FRAME_BYTES: usize = 64 << 10;

/// Returns a reply of unknown length, which is cut off when `abort` returns.
pub(super) fn create_streamed_reply(
    parts: impl Stream<Item = Result<Bytes>> + Send + 'static,
    reservation: Reservation,
    abort: impl Future<Output = Error> + Send + 'static,
) -> Response {
    Response::new(Body::from_stream(send_reply(parts, FRAME_BYTES, reservation, abort)))
}

/// Like [`create_streamed_reply`], for a reply of one part.
pub(super) fn create_sized_reply(
    bytes: Bytes,
    reservation: Reservation,
    abort: impl Future<Output = Error> + Send + 'static,
) -> Response {
    if bytes.len() <= FRAME_BYTES {
        return Response::new(attach_guard(bytes, reservation).into());
    }
    let headers = [(CONTENT_LENGTH, bytes.len())];
    (headers, create_streamed_reply(stream::iter([Ok(bytes)]), reservation, abort)).into_response()
}
