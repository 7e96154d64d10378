//! Sends a Flight or HTTP reply whose memory is freed when it ends, even if nobody reads it.
//!
//! A connection polls a body only while its peer reads, and keeps each frame until it is sent. So a
//! task owns the reply's buffers, and the connection gets a bounded number of copied frames.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use pinrank_core::{Error, Result};
use tokio::sync::{Semaphore, mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;

use crate::coordinator::Reservation;

/// The limit on the frames of one reply that its connection has not written.
pub(crate) const MAX_UNSENT_BYTES: usize = 1 << 20;

/// Returns the memory in which [`send_reply`] sends a part of `byte_count` bytes.
pub(crate) fn estimate_reply_bytes(byte_count: usize) -> usize {
    byte_count + byte_count.min(MAX_UNSENT_BYTES)
}

/// Returns `parts` in frames of at most `frame_bytes`. The reply fails when `abort` returns or
/// `reservation` is evicted. After an empty part, `parts` is polled only once all frames are written.
pub(crate) fn send_reply(
    parts: impl Stream<Item = Result<Bytes>> + Send + 'static,
    frame_bytes: usize,
    reservation: Reservation,
    abort: impl Future<Output = Error> + Send + 'static,
) -> impl Stream<Item = Result<Bytes>> + Send + 'static {
    let (sender, frames) = mpsc::unbounded_channel();
    let task = AbortOnDropHandle::new(tokio::spawn(async move {
        let outcome = tokio::select! {
            biased;
            error = abort => Err(error),
            error = reservation.wait_for_eviction() => Err(error),
            outcome = copy_frames(parts, frame_bytes, &reservation, sender) => outcome,
        };
        reservation.release_buffers();
        outcome
    }));
    let error = task.map(|outcome| stream::iter(outcome.map_err(Error::internal).flatten().err()));
    UnboundedReceiverStream::new(frames).map(Ok).chain(error.flatten_stream().map(Err))
}

async fn copy_frames(
    parts: impl Stream<Item = Result<Bytes>>,
    frame_bytes: usize,
    reservation: &Reservation,
    frames: mpsc::UnboundedSender<Bytes>,
) -> Result<()> {
    let (mut parts, window) = (pin!(parts), &Arc::new(Semaphore::new(MAX_UNSENT_BYTES)));
    let acquire_window = |byte_count: usize| async move {
        reservation.set_stalled(true);
        let permit = window.clone().acquire_many_owned(byte_count as u32).await;
        reservation.set_stalled(false);
        permit.map_err(Error::internal)
    };
    while let Some(part) = parts.try_next().await? {
        if part.is_empty() {
            drop(acquire_window(MAX_UNSENT_BYTES).await?);
        }
        for chunk in part.chunks(frame_bytes) {
            let guard = (acquire_window(chunk.len()).await?, reservation.clone());
            // Dropping the receiver aborts this task.
            let _ = frames.send(attach_guard(Bytes::copy_from_slice(chunk), guard));
        }
    }
    Ok(())
}

/// Returns `bytes`, which keep `guard` until their connection has written or discarded them.
pub(crate) fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for GuardedBytes<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(GuardedBytes { bytes, _guard: guard })
}
