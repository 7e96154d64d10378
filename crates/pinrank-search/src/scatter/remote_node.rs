//! One search node as a coordinator sees it: its unanswered messages and its health.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, NodeId, Result};
use pinrank_rpc::policy::PeerState;
use pinrank_rpc::{Request, RpcClient};
use tokio::time::Instant;

use super::shedding::DelayEstimate;
use super::traffic_class::{ClassLatencies, TrafficClass};

/// A load takes as long as it takes. Pings detect a failed node long before this.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(3600);

/// Whether a node can serve a shard now, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Ready,
    /// It has been silent for unusually long.
    Late,
    /// It lacks the shard's segments or the snapshot.
    Loading,
    /// It is missing or catching up, according to the assignment.
    Recovering,
    /// It is presumed dead.
    Unreachable,
}

pub(super) struct RemoteNode {
    pub id: NodeId,
    pub address: String,
    pub rpc_client: RpcClient,
    pub latencies: Arc<ClassLatencies>,
    pub delay: Mutex<DelayEstimate>,
    pub activities: [Mutex<ClassActivity>; TrafficClass::COUNT],
    /// Whether its membership has ended. It may still answer pings, but learns of no new version.
    pub has_left: AtomicBool,
}

#[derive(Default)]
pub(super) struct ClassActivity {
    /// The shards of the messages that have had no reply.
    pending_shard_count: usize,
    /// When the node last replied or, if that is later, was sent a message while none was pending.
    silence_start: Option<Instant>,
}

/// Counts a message as unanswered until it is dropped.
pub(super) struct PendingMessage {
    node: Arc<RemoteNode>,
    traffic_class: TrafficClass,
    shard_count: usize,
    send_time: Instant,
}

impl PendingMessage {
    pub fn new(node: Arc<RemoteNode>, traffic_class: TrafficClass, shard_count: usize) -> Self {
        let (send_time, mut activity) =
            (Instant::now(), node.activities[traffic_class as usize].lock());
        if activity.pending_shard_count == 0 {
            activity.silence_start = Some(send_time);
        }
        activity.pending_shard_count += shard_count;
        drop(activity);
        Self { node, traffic_class, shard_count, send_time }
    }

    /// `delay` is the time that the node says a part takes on it.
    pub fn record_reply(self, delay: Duration) {
        let (Self { node, traffic_class, send_time, .. }, now) = (&self, Instant::now());
        node.activities[*traffic_class as usize].lock().silence_start = Some(now);
        node.latencies.record_latency(*traffic_class, now - *send_time);
        if *traffic_class == TrafficClass::Search {
            node.delay.lock().record_delay(delay, now);
        }
    }
}

impl Drop for PendingMessage {
    fn drop(&mut self) {
        self.node.activities[self.traffic_class as usize].lock().pending_shard_count -=
            self.shard_count;
    }
}

impl RemoteNode {
    pub fn count_pending_shards(&self, traffic_class: TrafficClass) -> usize {
        self.activities[traffic_class as usize].lock().pending_shard_count
    }

    /// Returns the availability for the shards that the node holds. A node with a long queue keeps
    /// replying, so it is not late: repeating its parts would only lengthen other queues.
    pub fn get_availability(&self, traffic_class: TrafficClass, now: Instant) -> Availability {
        let is_late = |traffic_class: TrafficClass| {
            let ClassActivity { pending_shard_count, silence_start } =
                *self.activities[traffic_class as usize].lock();
            pending_shard_count > 0
                && silence_start
                    .is_some_and(|start| now - start > self.latencies.get_limit(traffic_class))
        };
        // Searches notice a stall first. But it costs a bulk scan less than repeating it would.
        match self.get_ping_availability() {
            Availability::Ready
                if is_late(traffic_class)
                    || traffic_class != TrafficClass::BulkScan && is_late(TrafficClass::Search) =>
            {
                Availability::Late
            }
            availability => availability,
        }
    }

    /// Returns what pings and the membership show.
    pub fn get_ping_availability(&self) -> Availability {
        match self.rpc_client.get_peer_state(&self.address) {
            _ if self.has_left.load(Ordering::Relaxed) => Availability::Unreachable,
            PeerState::Responsive | PeerState::Degraded => Availability::Ready,
            PeerState::Late => Availability::Late,
            PeerState::Unreachable => Availability::Unreachable,
        }
    }

    /// Returns when the node has answered `request`. Fails once it is unreachable, so that a commit
    /// stops waiting for a dead node.
    pub async fn preload(&self, request: &impl Request<Response = ()>) -> Result<()> {
        let (rpc_client, address) = (&self.rpc_client, &self.address);
        if self.get_ping_availability() != Availability::Unreachable {
            tokio::select! {
                biased;
                result = rpc_client.call(address, request, PRELOAD_TIMEOUT) => return result,
                () = rpc_client.wait_for_peer_state(address, PeerState::Unreachable) => {}
            }
        }
        Err(Error::unavailable(format!("{address} does not answer")))
    }
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::create_client;
    use tokio::time::advance;

    use super::*;

    fn create_node() -> Arc<RemoteNode> {
        Arc::new(RemoteNode {
            id: NodeId([0; 16]),
            address: String::new(),
            rpc_client: create_client(),
            latencies: Arc::default(),
            delay: Mutex::default(),
            activities: Default::default(),
            has_left: false.into(),
        })
    }

    fn is_late_after(node: &RemoteNode, milliseconds: u64) -> bool {
        let time = Instant::now() + Duration::from_millis(milliseconds);
        node.get_availability(TrafficClass::Search, time) == Availability::Late
    }

    #[tokio::test(start_paused = true)]
    async fn silence_makes_a_node_late_but_a_long_queue_does_not() {
        let node = create_node();
        // The other nodes answer in 20 ms, so the limit of a silence is 40 ms.
        (0..200).for_each(|_| {
            node.latencies.record_latency(TrafficClass::Search, Duration::from_millis(20))
        });
        let mut messages = Vec::from_iter(
            (0..11).map(|_| PendingMessage::new(node.clone(), TrafficClass::Search, 1)),
        );
        for message in messages.drain(1..) {
            advance(Duration::from_millis(30)).await;
            assert!(!is_late_after(&node, 0));
            message.record_reply(Duration::from_millis(400));
        }
        assert!(!is_late_after(&node, 40) && is_late_after(&node, 60));
        drop(messages);
        assert!(!is_late_after(&node, 60));
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_messages_do_not_postpone_lateness() {
        let node = create_node();
        let limit = node.latencies.get_limit(TrafficClass::Search);
        for _ in 0..5 {
            let _message = PendingMessage::new(node.clone(), TrafficClass::Search, 1);
            advance(2 * limit).await;
            assert!(is_late_after(&node, 0));
        }
        assert_eq!(node.latencies.get_limit(TrafficClass::Search), limit);
    }
}
