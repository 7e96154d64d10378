//! Writes a reply to a connection: with `sendfile`, or through a buffer for TLS and small blobs.
//!
//! Any file access can wait for the disk, so all of it runs on blocking threads. Those never wait
//! for the socket, so a slow receiver holds no thread.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bytes::{Buf, Bytes};
use pinrank_core::BlobHandle;
use pinrank_rpc::Stream;
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A receiver that accepts nothing for this long loses its connection.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
const COPY_BUFFER_BYTES: usize = 512 << 10;

/// Bytes of a reply that have not been sent.
pub(super) enum Part {
    Memory(Bytes),
    /// The handle's offset and length shrink to the unsent range.
    File(Arc<File>, BlobHandle),
}

impl Part {
    pub fn length(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::File(_, handle) => handle.length as usize,
        }
    }
}

/// The cause of an I/O error that came from a pack, not from the connection.
#[derive(Debug)]
pub(super) struct UnreadableBlob {
    pub handle: BlobHandle,
    cause: io::Error,
}

impl fmt::Display for UnreadableBlob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BlobHandle { pack, offset, .. } = self.handle;
        write!(formatter, "cannot read pack {pack} at offset {offset}: {}", self.cause)
    }
}

impl std::error::Error for UnreadableBlob {}

struct Reply {
    parts: VecDeque<Part>,
    has_prefetched: bool,
}

impl Reply {
    /// Returns the first part that has unsent bytes.
    fn get_next_part(&mut self) -> Option<&Part> {
        while self.parts.pop_front_if(|part| part.length() == 0).is_some() {}
        self.parts.front()
    }

    fn advance_part(&mut self, byte_count: usize) {
        match &mut self.parts[0] {
            Part::Memory(bytes) => bytes.advance(byte_count),
            Part::File(_, handle) => {
                handle.offset += byte_count as u32;
                handle.length -= byte_count as u32;
            }
        }
    }

    /// Queues the disk reads of all parts at once. Reading them in turn would leave the disk at
    /// queue depth 1. The advice only saves time, so its errors are ignored.
    fn prefetch_files(&mut self) {
        if std::mem::replace(&mut self.has_prefetched, true) {
            return;
        }
        #[cfg(target_os = "linux")]
        for part in &self.parts {
            if let Part::File(file, handle) = part
                && let length @ Some(_) = std::num::NonZero::new(handle.length.into())
            {
                let _ = rustix::fs::fadvise(
                    file,
                    handle.offset.into(),
                    length,
                    rustix::fs::Advice::WillNeed,
                );
            }
        }
    }

    fn count_unsent_bytes(&self) -> usize {
        self.parts.iter().map(Part::length).sum()
    }

    /// Copies the next bytes to `buffer`, and returns their count.
    fn fill_buffer(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.prefetch_files();
        let mut filled_count = 0;
        while let Some(part) = self.get_next_part().filter(|_| filled_count < buffer.len()) {
            let byte_count = part.length().min(buffer.len() - filled_count);
            let destination = &mut buffer[filled_count..][..byte_count];
            match *part {
                Part::Memory(ref bytes) => destination.copy_from_slice(&bytes[..byte_count]),
                Part::File(ref file, handle) => file
                    .read_exact_at(destination, handle.offset.into())
                    .map_err(|cause| io::Error::other(UnreadableBlob { handle, cause }))?,
            }
            self.advance_part(byte_count);
            filled_count += byte_count;
        }
        Ok(filled_count)
    }
}

/// Sends `parts` in order, and returns the connection for the next request.
pub(super) async fn send_parts(stream: Stream, parts: VecDeque<Part>) -> io::Result<Stream> {
    let reply = Reply { parts, has_prefetched: false };
    match stream {
        #[cfg(target_os = "linux")]
        Stream::Left(socket) if zero_copy::is_cheaper(&reply) => {
            zero_copy::send_reply(socket, reply).await.map(Stream::Left)
        }
        stream => copy_reply(stream, reply).await,
    }
}

async fn copy_reply(mut stream: Stream, mut reply: Reply) -> io::Result<Stream> {
    let mut buffer = vec![0; COPY_BUFFER_BYTES.min(reply.count_unsent_bytes())];
    while reply.get_next_part().is_some() {
        let byte_count;
        (byte_count, reply, buffer) =
            spawn_blocking(move || (reply.fill_buffer(&mut buffer), reply, buffer)).await?;
        timeout(SEND_TIMEOUT, stream.write_all(&buffer[..byte_count?])).await??;
    }
    timeout(SEND_TIMEOUT, stream.flush()).await??;
    Ok(stream)
}

#[cfg(target_os = "linux")]
mod zero_copy {
    use rustix::io::Errno;
    use socket2::SockRef;
    use tokio::io::Interest;
    use tokio::net::TcpStream;

    use super::*;

    /// Below this mean part size, copying costs less than a `sendfile` call for each part.
    const MIN_MEAN_PART_BYTES: usize = 8 << 10;

    pub fn is_cheaper(reply: &Reply) -> bool {
        reply.count_unsent_bytes() >= MIN_MEAN_PART_BYTES * reply.parts.len()
    }

    pub async fn send_reply(mut socket: TcpStream, mut reply: Reply) -> io::Result<TcpStream> {
        // Without the cork, the end of every part would leave in a small packet.
        SockRef::from(&socket).set_tcp_cork(true)?;
        loop {
            timeout(SEND_TIMEOUT, socket.writable()).await??;
            let outcome;
            (outcome, socket, reply) =
                spawn_blocking(move || (fill_socket(&socket, &mut reply), socket, reply)).await?;
            match outcome {
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted
                    ) => {}
                outcome => return outcome.map(|()| socket),
            }
        }
    }

    /// Sends the rest of the reply, or fails with `WouldBlock` once the socket's buffer is full.
    fn fill_socket(socket: &TcpStream, reply: &mut Reply) -> io::Result<()> {
        reply.prefetch_files();
        while let Some(part) = reply.get_next_part() {
            let byte_count = match part {
                Part::Memory(bytes) => socket.try_write(bytes)?,
                Part::File(file, handle) => {
                    socket.try_io(Interest::WRITABLE, || send_range(socket, file, *handle))?
                }
            };
            reply.advance_part(byte_count);
        }
        SockRef::from(socket).set_tcp_cork(false)
    }

    fn send_range(socket: &TcpStream, file: &File, handle: BlobHandle) -> io::Result<usize> {
        let mut offset = handle.offset.into();
        let cause =
            match rustix::fs::sendfile(socket, file, Some(&mut offset), handle.length as usize) {
                Ok(0) => io::ErrorKind::UnexpectedEof.into(),
                Err(Errno::IO) => Errno::IO.into(),
                outcome => return Ok(outcome?),
            };
        Err(io::Error::other(UnreadableBlob { handle, cause }))
    }
}
