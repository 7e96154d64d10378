//! The form of the requests that the server hands out, as Flight tickets and HTTP page tokens.
//!
//! It is JSON without `vectors`. Those follow after a zero byte, as their dimension and then their
//! components, in four little-endian bytes each. As JSON they could be longer than the client's own.

use bytes::Bytes;
use pinrank_core::api::{MAX_QUERY_COUNT, MAX_REQUEST_BYTES};
use pinrank_core::{Error, Result};
use serde::Serialize;

type Vectors = Option<Vec<Vec<f32>>>;

/// Encodes `request` and the `vectors` that were taken from it, which have equal lengths.
pub(crate) fn encode_ticket(request: &impl Serialize, vectors: Vectors) -> Result<Vec<u8>> {
    let mut bytes = serde_json::to_vec(request).map_err(Error::internal)?;
    if let Some(vectors) = vectors {
        bytes.push(0);
        bytes.extend((vectors.first().map_or(0, Vec::len) as u32).to_le_bytes());
        bytes.extend(vectors.iter().flatten().flat_map(|value| value.to_le_bytes()));
    }
    Ok(bytes)
}

/// Refuses to hand out a request of `byte_count` bytes that the server would not accept.
pub(crate) fn check_ticket_size(subject: &str, byte_count: usize) -> Result<()> {
    if byte_count > MAX_REQUEST_BYTES {
        return Err(Error::invalid_argument(format!(
            "{subject} would have {byte_count} bytes, but the limit of a request is \
             {MAX_REQUEST_BYTES}; send fewer query vectors"
        )));
    }
    Ok(())
}

/// Returns the JSON and the vectors of `ticket`.
pub(crate) fn split_ticket(ticket: Bytes) -> Result<(Bytes, Vectors)> {
    let Ok(json) = std::ffi::CStr::from_bytes_until_nul(&ticket) else { return Ok((ticket, None)) };
    let json_bytes = json.count_bytes();
    if let ([dimension, components @ ..], []) = ticket[json_bytes + 1..].as_chunks()
        && let dimension @ 1.. = u32::from_le_bytes(*dimension) as usize
        && components.len().div_ceil(dimension) <= MAX_QUERY_COUNT
    {
        let decode_vector = |words: &[_]| words.iter().copied().map(f32::from_le_bytes).collect();
        let vectors = components.chunks(dimension).map(decode_vector).collect();
        return Ok((ticket.slice(..json_bytes), Some(vectors)));
    }
    Err(Error::invalid_argument(format!("request: byte {json_bytes} is zero, which is not JSON")))
}
