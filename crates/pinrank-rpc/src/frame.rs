//! The wire format of the native protocol.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use pinrank_core::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

/// The first byte of a native connection. An HTTP/2 connection starts with `P`.
pub(crate) const PREFACE: u8 = 0xf1;
pub(crate) const PROTOCOL_VERSION: u32 = 1;
pub(crate) const IO_BUFFER_BYTES: usize = 32 << 10;
/// The size limit of a frame before authentication.
pub(crate) const MAX_HELLO_BYTES: usize = 4096;
pub(crate) const MAX_FRAME_BYTES: usize = i32::MAX as usize;
const HEADER_BYTES: usize = 16;

/// The first message of a connection. The server answers with a `Result<()>`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub protocol_version: u32,
    pub token: String,
    /// The stream service that takes over the socket, or `None` for multiplexed calls.
    pub service: Option<String>,
}

/// A request's `message` is its method and body, and a reply's is a `Result`. An empty `message`
/// cancels the call.
#[derive(Default)]
pub(crate) struct Frame {
    pub call_id: u64,
    pub message: Bytes,
    pub payload: Bytes,
}

impl Frame {
    pub async fn read(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        reader.read_exact(&mut header).await?;
        let mut header = &header[..];
        let call_id = header.get_u64_le();
        let lengths = [header.get_u32_le() as usize, header.get_u32_le() as usize];
        check_frame_length(lengths[0] + lengths[1], max_bytes).map_err(io::Error::other)?;
        let message = read_bytes(reader, lengths[0]).await?;
        Ok(Self { call_id, message, payload: read_bytes(reader, lengths[1]).await? })
    }

    pub async fn write(self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut header = [0; HEADER_BYTES];
        let mut fields = &mut header[..];
        fields.put_u64_le(self.call_id);
        fields.put_u32_le(self.message.len() as u32);
        fields.put_u32_le(self.payload.len() as u32);
        writer.write_all_buf(&mut Buf::chain(&header[..], self.message).chain(self.payload)).await
    }
}

pub(crate) fn check_frame_length(length: usize, max_bytes: usize) -> Result<()> {
    if length > max_bytes {
        return Err(Error::invalid_argument(format!(
            "a message has {length} bytes; the limit is {max_bytes}"
        )));
    }
    Ok(())
}

async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), length: usize) -> io::Result<Bytes> {
    let mut buffer = Vec::with_capacity(length).limit(length);
    while buffer.has_remaining_mut() {
        if reader.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(buffer.into_inner().into())
}

/// Writes frames until all senders are dropped. Frames that are queued together share a packet.
pub(crate) async fn write_frames(
    writer: impl AsyncWrite + Unpin,
    mut frames: mpsc::Receiver<Frame>,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(IO_BUFFER_BYTES, writer);
    while let Some(frame) = frames.recv().await {
        frame.write(&mut writer).await?;
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}

pub(crate) fn encode_message(message: &impl Serialize) -> Result<Bytes> {
    let encoded = postcard::to_stdvec(message);
    encoded
        .map(Bytes::from)
        .map_err(|error| Error::internal(format!("cannot encode a message: {error}")))
}

pub(crate) fn encode_error(error: Error) -> Bytes {
    encode_message(&Err::<(), _>(error)).expect("an error consists of a code and a string")
}

pub(crate) fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        Error::invalid_argument(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
    })
}
