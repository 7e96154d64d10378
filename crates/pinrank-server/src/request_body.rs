//! Receives the body of a Flight or HTTP request within the coordinator's memory budget.

use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes};
use futures::TryStreamExt;
use pinrank_core::{Error, Result};
use tokio::time::timeout;

use crate::coordinator::Reservation;

/// A body that receives nothing for this long is refused, which frees its memory.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(65);
/// A body up to this size, such as a takedown's, is never refused.
const MAX_UNCHARGED_BYTES: usize = 1 << 20;
/// The body, and the values that are parsed from it.
const MEMORY_FACTOR: usize = 3;

/// Returns `body` once it has arrived. One that exceeds `max_bytes` is cut after the excess, for
/// the handler to refuse.
pub(crate) async fn receive_body(
    body: Body,
    max_bytes: usize,
    reservation: &Reservation,
) -> Result<Body> {
    let (mut chunks, mut byte_count) = (body.into_data_stream(), 0);
    // A refused body is read too, because many clients read no reply until they have sent it.
    let mut buffer = Ok(Vec::new());
    while byte_count <= max_bytes
        && let Some(chunk) = receive_chunk(&mut chunks).await?
    {
        byte_count += chunk.len();
        buffer = buffer.and_then(|mut buffer| {
            if byte_count > MAX_UNCHARGED_BYTES {
                reservation.grow_to(MEMORY_FACTOR * byte_count)?;
            }
            buffer.extend_from_slice(&chunk);
            Ok(buffer)
        });
    }
    buffer.map(Body::from)
}

/// Returns the next chunk of an incomplete message, or `None` at the end of the body.
pub(crate) async fn receive_chunk(chunks: &mut BodyDataStream) -> Result<Option<Bytes>> {
    let chunk = timeout(BODY_IDLE_TIMEOUT, chunks.try_next()).await.map_err(|_| {
        Error::unavailable(format!("the request's body stalled for {BODY_IDLE_TIMEOUT:?}"))
    })?;
    chunk.map_err(Error::unavailable)
}
