//! Runs the parts of a message concurrently, and answers each as soon as it is done.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::poll_fn;
use futures::stream::FuturesUnordered;
use pinrank_core::Error;
use pinrank_rpc::Router;
use pinrank_rpc::trace::{RequestId, RequestTrace};

use super::protocol::{Operation, Part, PartMessage, PartReplies, PartResult};

/// A node, as the route of the operation `O` sees it.
pub(crate) trait PartServer: Send + Sync + 'static {
    /// Returns the value of [`PartReplies::backlog`].
    fn estimate_backlog(&self) -> Duration;

    /// Starts the work that parts have queued. It is called once all parts of a message have run as
    /// far as they can, so that they share a scan pass.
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
        let (server, mut remaining_count) = (server.clone(), parts.len());
        let run_part = |(index, part): (usize, Part<O>)| {
            let trace = RequestTrace::new(part.request_id.unwrap_or_else(RequestId::generate));
            let result = trace.run_request(O::METHOD, serve_part(server.clone(), part));
            async move { (index, result.await) }
        };
        let running = FuturesUnordered::from_iter(parts.into_iter().enumerate().map(run_part));
        let mut finished = running.ready_chunks(remaining_count.max(1));
        async move {
            loop {
                let next_results = poll_fn(|context| {
                    let results = finished.poll_next_unpin(context);
                    server.start_queued_work();
                    results
                });
                let results = (next_results.await)
                    .ok_or_else(|| Error::invalid_argument("the message has no parts"))?;
                remaining_count -= results.len();
                let mut replies = PartReplies { results, backlog: server.estimate_backlog() };
                let payload = replies.take_payload::<O>();
                if remaining_count == 0 {
                    return Ok((replies, payload));
                }
                sender.send_reply(replies, payload).await?;
            }
        }
    });
}
