//! The framing of the native protocol.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use futures::FutureExt;
use pinrank_core::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{Mutex, Notify, mpsc};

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
        check_frame_length(lengths[0] + lengths[1], max_bytes)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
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

/// The sending half of a connection.
pub(crate) struct FrameWriter<W> {
    writer: Mutex<BufWriter<W>>,
    /// Tells [`Self::write_frames`] that the buffer has bytes that nobody else flushes.
    flush_signal: Notify,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(writer: W) -> Self {
        let writer = Mutex::new(BufWriter::with_capacity(IO_BUFFER_BYTES, writer));
        Self { writer, flush_signal: Notify::new() }
    }

    /// Writes a small `frame` on the calling thread, which saves waking the connection's task. Returns
    /// the frame if the connection is busy. It may overtake queued frames.
    pub fn try_write_frame(&self, frame: Frame) -> Result<(), Frame> {
        let is_small = HEADER_BYTES + frame.message.len() + frame.payload.len() < IO_BUFFER_BYTES;
        let writer = self.writer.try_lock().ok();
        let Some(mut writer) = writer.filter(|writer| is_small && writer.buffer().is_empty())
        else {
            return Err(frame);
        };
        let outcome = frame.write(&mut *writer).now_or_never();
        assert!(matches!(outcome, Some(Ok(()))), "a frame that fits in the buffer needs no I/O");
        if !matches!(writer.flush().now_or_never(), Some(Ok(()))) {
            self.flush_signal.notify_one();
        }
        Ok(())
    }

    /// Writes frames until all senders are dropped. Frames that are queued together share a packet.
    pub async fn write_frames(&self, mut frames: mpsc::Receiver<Frame>) -> io::Result<()> {
        loop {
            let mut next_frame = tokio::select! {
                frame = frames.recv() => match frame {
                    None => return Ok(()),
                    frame => frame,
                },
                () = self.flush_signal.notified() => None,
            };
            let mut writer = self.writer.lock().await;
            while let Some(frame) = next_frame {
                frame.write(&mut *writer).await?;
                if frames.is_empty() {
                    // The runnable tasks were often woken by the same event, and each is about to
                    // queue a frame.
                    tokio::task::yield_now().await;
                }
                next_frame = frames.try_recv().ok();
            }
            writer.flush().await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn direct_and_queued_frames_arrive_whole_through_a_full_socket() {
        let (writer, mut reader) = tokio::io::duplex(1000);
        let (writer, (frames, queued_frames)) = (&FrameWriter::new(writer), mpsc::channel(4));
        let create_message = |call_id| vec![call_id as u8; [1, 700, 5000, 40_000][call_id % 7 % 4]];
        let send_frames = async {
            let mut direct_count = 0;
            for call_id in 0..200 {
                let message = create_message(call_id).into();
                let frame = Frame { call_id: call_id as u64, message, payload: Bytes::new() };
                match writer.try_write_frame(frame) {
                    Ok(()) => direct_count += 1,
                    Err(frame) => frames.send(frame).await.ok().unwrap(),
                }
                for _ in 0..call_id % 3 * 100 {
                    tokio::task::yield_now().await;
                }
            }
            assert!((1..200).contains(&direct_count), "{direct_count}");
        };
        let receive_frames = async {
            let mut call_ids = std::collections::BTreeSet::new();
            while call_ids.len() < 200 {
                let frame = Frame::read(&mut reader, MAX_FRAME_BYTES).await.unwrap();
                assert!(frame.message == create_message(frame.call_id as usize));
                assert!(call_ids.insert(frame.call_id));
            }
        };
        tokio::select! {
            outcome = writer.write_frames(queued_frames) => panic!("{outcome:?}"),
            _ = async { tokio::join!(send_frames, receive_frames) } => {}
        }
    }
}
