//! Writes a reply to a connection: with `sendfile`, or through a buffer for TLS and small blobs.
//!
//! Any file access can wait for the disk, so all of it runs on blocking threads. Those never wait
//! for the socket, so a slow receiver holds no thread.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pinrank_rpc::Stream;
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::buffers::{Buffer, BufferPool};
#[cfg(target_os = "linux")]
use super::prefetch::Prefetcher;
use super::reply::{Part, Reply};

/// A receiver that accepts nothing for this long loses its connection.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// Shorter replies, and those that find the pool empty, allocate at most this much.
const MAX_UNPOOLED_BYTES: usize = 256 << 10;

pub(super) struct Sender {
    buffers: BufferPool,
    #[cfg(target_os = "linux")]
    prefetcher: Prefetcher,
}

/// A reply, and what a blocking thread needs to read its files.
struct Transmission {
    sender: Arc<Sender>,
    reply: Reply,
    has_prefetched: bool,
}

impl Sender {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            buffers: BufferPool::default(),
            #[cfg(target_os = "linux")]
            prefetcher: Prefetcher::new(),
        })
    }

    /// Sends `reply`, and returns the connection for the next request.
    pub async fn send_reply(self: Arc<Self>, stream: Stream, reply: Reply) -> io::Result<Stream> {
        let transmission = Transmission { sender: self, reply, has_prefetched: false };
        set_cork(&stream, true)?;
        let stream = match stream {
            #[cfg(target_os = "linux")]
            Stream::Left(socket) if zero_copy::is_cheaper(&transmission.reply) => {
                Stream::Left(transmission.send_without_copies(socket).await?)
            }
            stream => transmission.send_copies(stream).await?,
        };
        set_cork(&stream, false).map(|()| stream)
    }
}

/// Without the cork, the end of every part and of every TLS write would leave in a small packet.
#[cfg(target_os = "linux")]
fn set_cork(stream: &Stream, is_corked: bool) -> io::Result<()> {
    socket2::SockRef::from(pinrank_rpc::get_socket(stream)).set_tcp_cork(is_corked)
}

#[cfg(not(target_os = "linux"))]
fn set_cork(_: &Stream, _: bool) -> io::Result<()> {
    Ok(())
}

impl Transmission {
    fn prefetch_files(&mut self) {
        if !std::mem::replace(&mut self.has_prefetched, true) {
            #[cfg(target_os = "linux")]
            (self.sender.prefetcher)
                .prefetch_parts(self.reply.parts.make_contiguous(), &self.sender.buffers);
        }
    }

    fn copy_file_parts(&mut self) -> io::Result<()> {
        self.prefetch_files();
        if !self.reply.has_file_part() {
            return Ok(());
        }
        let length = self.reply.count_unsent_bytes();
        let buffer = (length > MAX_UNPOOLED_BYTES).then(|| self.sender.buffers.acquire_buffer());
        let buffer = (buffer.flatten())
            .unwrap_or_else(|| Buffer::allocate_unpooled(length.min(MAX_UNPOOLED_BYTES)));
        self.reply.copy_file_parts(buffer)
    }

    async fn send_copies(mut self, mut stream: Stream) -> io::Result<Stream> {
        while let Some(part) = self.reply.parts.front() {
            // The header waits for the first blobs, so that they share a write.
            if matches!(part, Part::File(..)) || !self.has_prefetched && self.reply.has_file_part()
            {
                self = spawn_blocking(move || self.copy_file_parts().map(|()| self)).await??;
            }
            let slices = self.reply.list_leading_slices();
            let byte_count = match &mut stream {
                Stream::Left(socket) => timeout(SEND_TIMEOUT, socket.write_vectored(&slices)).await,
                Stream::Right(tls) => timeout(SEND_TIMEOUT, tls.write_vectored(&slices)).await,
            };
            match byte_count?? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => self.reply.advance(byte_count),
            }
        }
        timeout(SEND_TIMEOUT, stream.flush()).await??;
        Ok(stream)
    }
}

#[cfg(target_os = "linux")]
mod zero_copy {
    use std::fs::File;

    use pinrank_core::BlobHandle;
    use rustix::io::Errno;
    use tokio::io::Interest;
    use tokio::net::TcpStream;

    use super::super::reply::UnreadableBlob;
    use super::*;

    /// Below this mean part size, copying costs less than a `sendfile` call for each part.
    const MIN_MEAN_PART_BYTES: usize = 8 << 10;

    pub fn is_cheaper(reply: &Reply) -> bool {
        reply.count_unsent_bytes() >= MIN_MEAN_PART_BYTES * reply.parts.len()
    }

    impl Transmission {
        pub async fn send_without_copies(mut self, mut socket: TcpStream) -> io::Result<TcpStream> {
            loop {
                timeout(SEND_TIMEOUT, socket.writable()).await??;
                let outcome;
                if self.reply.has_file_part() {
                    (outcome, socket, self) =
                        spawn_blocking(move || (self.fill_socket(&socket), socket, self)).await?;
                } else {
                    outcome = self.fill_socket(&socket);
                }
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
        fn fill_socket(&mut self, socket: &TcpStream) -> io::Result<()> {
            self.prefetch_files();
            while let Some(part) = self.reply.parts.front() {
                let byte_count = match part {
                    Part::Memory(_) => {
                        socket.try_write_vectored(&self.reply.list_leading_slices())?
                    }
                    Part::File(file, unsent, handle) => socket
                        .try_io(Interest::WRITABLE, || {
                            send_range(socket, file, *unsent, *handle)
                        })?,
                };
                self.reply.advance(byte_count);
            }
            Ok(())
        }
    }

    fn send_range(
        socket: &TcpStream,
        file: &File,
        unsent: BlobHandle,
        handle: BlobHandle,
    ) -> io::Result<usize> {
        let mut offset = unsent.offset.into();
        let cause =
            match rustix::fs::sendfile(socket, file, Some(&mut offset), unsent.length as usize) {
                Ok(0) => io::ErrorKind::UnexpectedEof.into(),
                Err(Errno::IO) => Errno::IO.into(),
                outcome => return Ok(outcome?),
            };
        Err(io::Error::other(UnreadableBlob { handle, cause }))
    }
}
