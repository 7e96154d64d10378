//! The framing of the native protocol.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use pinrank_core::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

pub(crate) const IO_BUFFER_BYTES: usize = 32 << 10;
pub(crate) const MAX_FRAME_BYTES: usize = i32::MAX as usize;
/// Set in the `call_id` of a reply that another reply to the same call follows.
pub(crate) const PARTIAL_REPLY_FLAG: u64 = 1 << 63;
const HEADER_BYTES: usize = 16;

/// A request's `message` is its header and body, and a reply's is a `Result`. An empty `message`
/// cancels the call.
#[derive(Default)]
pub(crate) struct Frame {
    pub call_id: u64,
    pub message: Bytes,
    pub payload: Bytes,
}

/// The start of a [`Frame`], which tells its size before it is allocated.
pub(crate) struct FrameHeader {
    call_id: u64,
    lengths: [usize; 2],
}

impl FrameHeader {
    pub async fn read(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Self> {
        let mut header = [0; HEADER_BYTES];
        reader.read_exact(&mut header).await?;
        let mut header = &header[..];
        let call_id = header.get_u64_le();
        let lengths = [header.get_u32_le() as usize, header.get_u32_le() as usize];
        check_frame_length(lengths[0] + lengths[1], max_bytes).map_err(io::Error::other)?;
        Ok(Self { call_id, lengths })
    }

    pub fn count_bytes(&self) -> usize {
        self.lengths.iter().sum()
    }

    pub async fn read_frame(self, reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame> {
        let Self { call_id, lengths } = self;
        let message = read_bytes(reader, lengths[0]).await?;
        Ok(Frame { call_id, message, payload: read_bytes(reader, lengths[1]).await? })
    }
}

impl Frame {
    pub async fn read(reader: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Self> {
        FrameHeader::read(reader, max_bytes).await?.read_frame(reader).await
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
            // The runnable tasks were often woken by the same event, and each is about to queue a frame.
            tokio::task::yield_now().await;
        }
        if frames.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}
