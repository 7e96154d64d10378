//! Runs the parts of a message concurrently, and answers those that end together in one reply.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::future::poll_fn;
use futures::stream::FuturesUnordered;
use pinrank_core::Error;
use pinrank_rpc::Router;
use pinrank_rpc::trace::{RequestId, RequestTrace};
use tokio::time::{Instant, timeout};

use crate::protocol::{Operation, Part, PartMessage, PartReplies, PartResult};

/// How long a finished part waits for the others of its message. A scan delivers its results one
/// by one, and each extra reply costs both machines a packet and its acknowledgment.
const REPLY_DELAY: Duration = Duration::from_millis(1);

/// A node, as the route of the operation `O` sees it.
pub(crate) trait PartServer: Send + Sync + 'static {
    /// Returns the value of [`PartReplies::backlog`].
    fn estimate_backlog(&self) -> Duration;

    /// Starts the work that parts have queued. It is called once all parts of a message have run as
    /// far as they can, so that they share their scans.
    fn start_queued_work(&self) {}
}

/// Adds the handler of the operation `O`.
pub(crate) fn add_part_route<S, O, F>(
    router: &mut Router,
    server: &Arc<S>,
    serve_part: fn(Arc<S>, Part<O>) -> F,
) where
    S: PartServer,
    O: Operation,
    F: Future<Output = PartResult<O::Output>> + Send + 'static,
{
    let server = server.clone();
    router.add_streaming(move |PartMessage { parts, .. }: PartMessage<O>, _, sender| {
        let (server, mut remaining_count, start_time) =
            (server.clone(), parts.len(), Instant::now());
        let run_part = |(index, part): (usize, Part<O>)| {
            let trace = RequestTrace::new(part.request_id.unwrap_or_else(RequestId::generate));
            // Each wrapper would otherwise copy this large future.
            let result = trace.run_request(O::METHOD, Box::pin(serve_part(server.clone(), part)));
            async move { (index, result.await) }
        };
        let mut running = FuturesUnordered::from_iter(parts.into_iter().enumerate().map(run_part));
        async move {
            let mut next_results = Vec::new();
            loop {
                let mut results = std::mem::take(&mut next_results);
                results.reserve(remaining_count - results.len());
                collect_results(&*server, &mut running, &mut results, 1).await;
                if results.is_empty() {
                    return Err(Error::invalid_argument("the message has no parts"));
                }
                let others = collect_results(&*server, &mut running, &mut results, remaining_count);
                timeout(REPLY_DELAY, others).await.ok();
                remaining_count -= results.len();
                let (backlog, service_time) = (server.estimate_backlog(), start_time.elapsed());
                let mut replies = PartReplies { results, backlog, service_time };
                let payload = replies.take_payload::<O>();
                if remaining_count == 0 {
                    return Ok((replies, payload));
                }
                // The other parts hold memory and locks, so they run while a coordinator reads nothing.
                let mut sending = pin!(sender.send_reply(replies, payload));
                let others = collect_results(&*server, &mut running, &mut next_results, usize::MAX);
                tokio::select! {
                    biased;
                    outcome = &mut sending => outcome?,
                    () = others => sending.await?,
                }
            }
        }
    });
}

/// Runs the parts until `results` has `min_count` results, or no part is left.
async fn collect_results<F: Future>(
    server: &impl PartServer,
    running: &mut FuturesUnordered<F>,
    results: &mut Vec<F::Output>,
    min_count: usize,
) {
    poll_fn(|context| {
        while let Poll::Ready(Some(result)) = running.poll_next_unpin(context) {
            results.push(result);
        }
        server.start_queued_work();
        if results.len() >= min_count || running.is_empty() {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    })
    .await
}
