//! The protocol by which an assembler reads blobs from a fetch worker.
//!
//! A connection to [`BLOB_SERVICE`] carries one exchange at a time: a [`FetchBlobs`], then a
//! [`FetchReply`] with the same request ID, then the available blobs in request order. Blobs have
//! no framing, because their handles give their lengths and checksums. So a worker can send them
//! with `sendfile`, and an assembler can receive them in place. A reference's handle lacks the
//! checksum of its object, so that precedes the object as a little-endian `u32`.

use std::io;

use bytes::Bytes;
use pinrank_core::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncRead;

use crate::codec::{decode_message, encode_message};
use crate::frame::Frame;
use crate::plan::{LeaseGrant, SignedHandle};
use crate::{Request, Role};

/// The name of the fetch workers' stream service.
pub const BLOB_SERVICE: &str = "blobs";
/// The limit on handles in one [`FetchBlobs`].
pub const MAX_FETCH_BLOB_COUNT: usize = 1024;
/// Fits a reply with an error for every blob.
const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// Requests blobs whose lengths total at most [`pinrank_core::MAX_BLOB_BYTES`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchBlobs {
    /// Shows that the lease of `handles` is alive.
    pub grant: LeaseGrant,
    /// The blobs, in the order in which to send them.
    pub handles: Vec<SignedHandle>,
}

/// A refusal of the whole request, or for each handle whether its blob follows. A reply without
/// statuses to a request with handles is a heartbeat, and another reply follows it.
pub type FetchReply = Result<Vec<Result<()>>>;

/// Tells a worker that a blob failed its checksum, so that it verifies its copy of the pack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportMismatch {
    /// Shows that the lease of `handle` is alive.
    pub grant: LeaseGrant,
    /// The blob.
    pub handle: SignedHandle,
}

impl Request for ReportMismatch {
    const METHOD: &'static str = "report_blob_mismatch";
    const ROLE: Role = Role::Read;
    type Response = ();
}

/// Returns the wire form of a [`FetchBlobs`] or a [`FetchReply`].
pub async fn encode_frame(request_id: u64, message: &impl Serialize) -> io::Result<Bytes> {
    let message = encode_message(message).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    Frame { call_id: request_id, message, ..Frame::default() }.write(&mut bytes).await?;
    Ok(bytes.into())
}

/// Reads the output of [`encode_frame`], and returns the request ID and the message.
pub async fn read_frame<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<(u64, T)> {
    let frame = Frame::read(reader, MAX_MESSAGE_BYTES).await?;
    Ok((frame.call_id, decode_message(&frame.message).map_err(io::Error::other)?))
}
