//! Sends the parts of concurrent requests in shared messages.
//!
//! A message batch is one message to each node that has waiting parts. A token bucket limits the rate
//! of messages: a batch waits only while the bucket is empty and an earlier batch is unanswered. So a
//! coordinator adds no latency below that rate, and spends a bounded share of a core above it.
//! One task sends a batch and receives its replies, because waking others would cost more than that.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pinrank_core::Error;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::deliveries::PartSender;
use super::metrics;
use super::remote_node::{PendingMessage, RemoteNode};
use super::reply_budget::ReplyBudget;
use super::traffic_class::TrafficClass;
use crate::protocol::{Operation, Part, PartMessage, PartReplies};

/// Longer than a full batch queue plus a cold load. Hedges and pings react much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(300);

/// The size of the token bucket, as the time in which it fills. It absorbs bursts of random arrivals.
const BURST_DURATION: Duration = Duration::from_millis(30);

/// A part with its destination.
pub(super) struct OutgoingPart<O: Operation> {
    pub node: Arc<RemoteNode>,
    pub part: Part<O>,
    pub sender: PartSender<O::Output>,
}

pub(super) struct MessageBatcher<O: Operation> {
    queue: mpsc::UnboundedSender<Vec<OutgoingPart<O>>>,
    batch_count: Arc<AtomicU64>,
    bulk_request_count: AtomicU64,
    bulk_budget: ReplyBudget,
}

impl<O: Operation> MessageBatcher<O> {
    /// `traffic_class` is that of the parts that are not bulk.
    pub fn start(traffic_class: TrafficClass, message_interval: Duration) -> Self {
        let (queue, receiver) = mpsc::unbounded_channel();
        let (batch_count, bulk_request_count) = <(Arc<AtomicU64>, _)>::default();
        tokio::spawn(send_batches(traffic_class, message_interval, receiver, batch_count.clone()));
        Self { queue, batch_count, bulk_request_count, bulk_budget: ReplyBudget::default() }
    }

    /// Returns the number from which a request chooses its replicas. All requests of one message
    /// batch get the same, so that they share their messages.
    pub fn get_draw_number(&self, traffic_class: TrafficClass) -> u64 {
        match traffic_class.is_bulk() {
            true => self.bulk_request_count.fetch_add(1, Ordering::Relaxed),
            false => self.batch_count.load(Ordering::Relaxed),
        }
    }

    /// Adds `parts` to the next message batch, or sends each by itself if `traffic_class` is bulk.
    pub fn send_parts(&self, parts: Vec<OutgoingPart<O>>, traffic_class: TrafficClass) {
        if !traffic_class.is_bulk() {
            return drop(self.queue.send(parts));
        }
        for part in parts {
            match part.part.operation.estimate_reply_bytes() {
                0 => tokio::spawn(send_message(traffic_class, vec![part])),
                reply_bytes => {
                    let call = async move { send_message(traffic_class, vec![part]).await };
                    tokio::spawn(self.bulk_budget.clone().run_call(reply_bytes, call))
                }
            };
        }
    }
}

async fn send_batches<O: Operation>(
    traffic_class: TrafficClass,
    message_interval: Duration,
    mut queue: mpsc::UnboundedReceiver<Vec<OutgoingPart<O>>>,
    batch_count: Arc<AtomicU64>,
) {
    let (mut calls, mut next_batch_time) = (FuturesUnordered::new(), Instant::now());
    loop {
        let mut parts = tokio::select! {
            biased;
            Some(_) = calls.next() => continue,
            parts = queue.recv() => match parts {
                Some(parts) => parts,
                None => return,
            },
        };
        if Instant::now() < next_batch_time {
            let all_replies = async { while calls.next().await.is_some() {} };
            timeout_at(next_batch_time, all_replies).await.ok();
        }
        batch_count.fetch_add(1, Ordering::Relaxed);
        parts.extend(std::iter::from_fn(|| queue.try_recv().ok()).flatten());
        let mut messages: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for part in parts.into_iter().filter(|part| !part.sender.is_cancelled()) {
            messages.entry(part.node.id).or_default().push(part);
        }
        let now = Instant::now();
        next_batch_time = next_batch_time.clamp(now - BURST_DURATION, now)
            + message_interval * messages.len() as u32;
        for parts in messages.into_values() {
            // A panic fails only the parts of its message.
            calls.push(AssertUnwindSafe(send_message(traffic_class, parts)).catch_unwind());
        }
    }
}

/// Sends `parts`, which have one destination, and cancels the call once all of them are cancelled.
/// The message counts as pending even before the future is polled.
fn send_message<O: Operation>(
    traffic_class: TrafficClass,
    parts: Vec<OutgoingPart<O>>,
) -> impl Future<Output = ()> {
    let node = parts[0].node.clone();
    let mut pending = Some(PendingMessage::new(node.clone(), traffic_class, parts.len()));
    let (parts, senders): (Vec<_>, Vec<_>) =
        parts.into_iter().map(|outgoing| (outgoing.part, Some(outgoing.sender))).unzip();
    async move {
        let senders = Mutex::new(senders);
        let deliver_replies = |mut replies: PartReplies<O::Output>, payload| {
            if let Some(pending) = pending.take() {
                pending.record_reply(replies.backlog);
            }
            replies.restore_payload::<O>(payload);
            for (index, result) in replies.results {
                if let Some(sender) = senders.lock().get_mut(index).and_then(Option::take) {
                    sender.send_result(result);
                }
            }
        };
        let cancellation = poll_fn(|context| {
            for slot in senders.lock().iter_mut() {
                // Closed senders are removed: tokio lets a task poll only so many before it yields.
                slot.take_if(|sender| sender.poll_cancellation(context).is_ready());
                if slot.is_some() {
                    return Poll::Pending;
                }
            }
            Poll::Ready(())
        });
        let message = PartMessage { parts, is_bulk: traffic_class.is_bulk() };
        let call = async {
            metrics::MESSAGES.inc();
            metrics::PARTS.inc_by(message.parts.len() as u64);
            let address = &node.address;
            node.rpc_client.call_streaming(address, &message, CALL_TIMEOUT, deliver_replies).await
        };
        if senders.lock().iter().flatten().all(PartSender::is_cancelled) {
            return;
        }
        let error = tokio::select! {
            biased;
            outcome = call => outcome.err(),
            () = cancellation => return,
        };
        for sender in senders.into_inner().into_iter().flatten() {
            let error = error.clone().unwrap_or_else(|| Error::internal("a part got no reply"));
            sender.send_result(Err(error.into()));
        }
    }
}
