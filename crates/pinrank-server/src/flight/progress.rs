//! Tells a client that the bytes of its request are arriving. On a slow link, its HTTP/2 pings would
//! wait behind the rows and time out. It sends none while it receives messages.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use http_body::Frame;
use http_body_util::{BodyStream, StreamBody};
use tokio::time::sleep;
use tonic::Status;

use super::create_response;

/// Well below the idle time after which the Rust client sends a ping.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// A gRPC message without fields.
const EMPTY_MESSAGE: Bytes = Bytes::from_static(&[0; 5]);

/// Counts the reads from one connection.
#[derive(Clone, Default)]
pub(super) struct ReadCounter(Arc<AtomicU64>);

impl ReadCounter {
    pub fn count_read(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns after the first [`PROGRESS_INTERVAL`] in which the connection has received bytes.
    pub async fn wait_for_progress(&self) {
        let read_count = self.0.load(Ordering::Relaxed);
        loop {
            sleep(PROGRESS_INTERVAL).await;
            if self.0.load(Ordering::Relaxed) != read_count {
                return;
            }
        }
    }
}

/// Returns the response of `call`, after an empty message for each interval with progress before it.
pub(super) async fn report_progress(
    call: impl Future<Output = Response> + Send + 'static,
    reads: ReadCounter,
) -> Response {
    let mut call = call.boxed();
    tokio::select! {
        response = &mut call => return response,
        () = reads.wait_for_progress() => {}
    }
    let frames = stream::unfold(Some((call, reads)), |state| async {
        let (mut call, reads) = state?;
        let create_frames = |frame| stream::iter([Ok(frame)]).left_stream();
        let (parts, body) = tokio::select! {
            response = &mut call => response.into_parts(),
            () = reads.wait_for_progress() => {
                return Some((create_frames(Frame::data(EMPTY_MESSAGE)), Some((call, reads))));
            }
        };
        // The status of a response without messages is in its headers.
        Some(match parts.headers.contains_key(Status::GRPC_STATUS) {
            true => (create_frames(Frame::trailers(parts.headers)), None),
            false => (BodyStream::new(body).right_stream(), None),
        })
    });
    create_response(Ok(Body::new(StreamBody::new(frames.flatten()))))
}
