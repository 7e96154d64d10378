//! A socket that sends a small gRPC request in one packet. See journal/search-overload.md.
//!
//! HTTP/2 flushes a request's headers before another task has queued its body. Each search needs
//! a catalog read, and the second packet of each also costs an acknowledgment.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// Buffers writes, and lets the runnable tasks add theirs before each flush.
pub(super) struct CoalescingSocket<S> {
    socket: BufWriter<S>,
    has_yielded: bool,
}

impl<S: AsyncWrite> CoalescingSocket<S> {
    pub fn new(socket: S) -> Self {
        Self { socket: BufWriter::new(socket), has_yielded: false }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for CoalescingSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CoalescingSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !self.socket.buffer().is_empty() && !std::mem::replace(&mut self.has_yielded, true) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let outcome = ready!(Pin::new(&mut self.socket).poll_flush(context));
        self.has_yielded = false;
        Poll::Ready(outcome)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn flush_includes_what_is_written_while_it_yields() {
        let mut socket = CoalescingSocket::new(Vec::new());
        for request_count in 1..=2 {
            socket.write_all(b"headers").await.unwrap();
            assert!(socket.flush().now_or_never().is_none());
            socket.write_all(b"body").await.unwrap();
            socket.flush().now_or_never().unwrap().unwrap();
            assert_eq!(*socket.socket.get_ref(), b"headersbody".repeat(request_count));
        }
    }
}
