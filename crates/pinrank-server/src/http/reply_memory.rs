//! Charges a reply to the coordinator's memory budget until the socket has taken its last byte.

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::State;
use axum::response::Response;
use pinrank_core::Error;

use super::Api;
use super::error::HttpResult;

/// A smaller reply, such as an error, fits in the socket's send buffer.
const MIN_CHARGED_BYTES: usize = 16 << 10;

struct ChargedBytes<R> {
    bytes: Bytes,
    _reservation: R,
}

impl<R> AsRef<[u8]> for ChargedBytes<R> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Replaces `response`, whose body is one buffer, with `OVERLOADED` if the budget is exhausted.
pub(super) async fn reserve_reply_memory(
    State(api): State<Api>,
    response: Response,
) -> HttpResult<Response> {
    let (parts, body) = response.into_parts();
    let mut bytes = to_bytes(body, usize::MAX).await.map_err(Error::internal)?;
    if bytes.len() >= MIN_CHARGED_BYTES {
        // The connection keeps the buffer after it has dropped the body.
        let reservation = api.coordinator.reserve_memory(bytes.len())?;
        bytes = Bytes::from_owner(ChargedBytes { bytes, _reservation: reservation });
    }
    Ok(Response::from_parts(parts, Body::from(bytes)))
}
