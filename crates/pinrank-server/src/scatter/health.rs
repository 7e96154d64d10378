//! What a coordinator has recently learned about each search node.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use parking_lot::{Mutex, RwLock};
use pinrank_core::{FileId, NodeId};
use pinrank_rpc::RpcClient;
use tokio::time::{Instant, timeout};

use crate::search::placement::Member;

/// A node that does not answer a ping in this time is suspect until it answers again.
const PING_TIMEOUT: Duration = Duration::from_millis(100);
/// A node is avoided already when a ping has taken this long. That is weak evidence, which a stall
/// of the coordinator would give for every node, so only one node at a time is avoided for it.
const LATE_PING_DELAY: Duration = Duration::from_millis(15);
/// More simultaneously late pings than this indicate congestion at the coordinator. Avoiding those
/// nodes would send every part twice, and sustain it. See journal/full-scale.md.
const MAX_LATE_NODE_COUNT: usize = 3;
/// Under such congestion, only a node that is silent for this long is suspect.
const CONGESTED_PING_TIMEOUT: Duration = Duration::from_secs(2);
/// After a node reports that it is loading a segment, other owners are preferred for this long.
const LOADING_BACKOFF: Duration = Duration::from_millis(250);
const CONTACT_RETENTION: Duration = Duration::from_secs(60);

/// Why a node may be slow to serve a segment, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Ready,
    Loading,
    Suspect,
}

pub(super) struct NodeHealth {
    pub rpc_client: RpcClient,
    loading_segments: Cache<(NodeId, FileId), ()>,
    /// The nodes that appear in `loading_segments`.
    loading_nodes: Cache<NodeId, ()>,
    /// The nodes whose ping has exceeded [`LATE_PING_DELAY`], the earliest first.
    late_nodes: RwLock<Vec<NodeId>>,
    /// The time of the last reply from, or ping to, each node.
    contact_times: Cache<NodeId, Arc<Mutex<Option<Instant>>>>,
}

impl NodeHealth {
    pub fn new(rpc_client: RpcClient) -> Self {
        Self {
            rpc_client,
            loading_segments: Cache::builder().time_to_live(LOADING_BACKOFF).build(),
            loading_nodes: Cache::builder().time_to_live(LOADING_BACKOFF).build(),
            late_nodes: RwLock::default(),
            contact_times: Cache::builder().time_to_idle(CONTACT_RETENTION).build(),
        }
    }

    pub fn is_suspect(&self, node: &Member) -> bool {
        self.rpc_client.is_suspect(&node.address)
    }

    /// Returns whether `node` is suspect, or probably about to be.
    pub fn is_unresponsive(&self, node: &Member) -> bool {
        self.late_nodes.read().first() == Some(&node.id) || self.is_suspect(node)
    }

    /// Returns whether `node` is [`Availability::Ready`] for every segment.
    pub fn is_ready(&self, node: &Member) -> bool {
        !self.is_unresponsive(node) && !self.loading_nodes.contains_key(&node.id)
    }

    pub fn get_availability(&self, node: &Member, segment: FileId) -> Availability {
        if self.is_unresponsive(node) {
            Availability::Suspect
        } else if self.loading_segments.contains_key(&(node.id, segment)) {
            Availability::Loading
        } else {
            Availability::Ready
        }
    }

    pub fn record_loading(&self, node: &Member, segment: FileId) {
        self.loading_segments.insert((node.id, segment), ());
        self.loading_nodes.insert(node.id, ());
    }

    pub fn record_contact(&self, node: &Member) {
        *self.contact_times.get_with(node.id, Arc::default).lock() = Some(Instant::now());
    }

    /// Pings `node` unless it has replied or been pinged within `max_silence`. This tells a paused
    /// or unreachable node, which becomes suspect, from one that is only busy.
    pub fn probe_if_silent(self: &Arc<Self>, node: &Arc<Member>, max_silence: Duration) {
        let contact_time = self.contact_times.get_with(node.id, Arc::default);
        let mut contact_time = contact_time.lock();
        if contact_time.is_none_or(|time| time.elapsed() >= max_silence)
            && !self.late_nodes.read().contains(&node.id)
        {
            *contact_time = Some(Instant::now());
            tokio::spawn(self.clone().ping_node(node.clone()));
        }
    }

    async fn ping_node(self: Arc<Self>, node: Arc<Member>) {
        let mut ping = pin!(self.rpc_client.ping(&node.address, CONGESTED_PING_TIMEOUT));
        if timeout(LATE_PING_DELAY, &mut ping).await.is_ok() {
            return;
        }
        self.late_nodes.write().push(node.id);
        while timeout(PING_TIMEOUT - LATE_PING_DELAY, &mut ping).await.is_err() {
            if self.late_nodes.read().len() <= MAX_LATE_NODE_COUNT {
                self.rpc_client.mark_suspect(&node.address);
                break;
            }
        }
        self.late_nodes.write().retain(|id| *id != node.id);
    }
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::{bind_loopback, create_client};
    use tokio::time::sleep;

    use super::*;

    /// Pings `node_count` nodes that never reply, and counts the suspect ones after `delay`.
    async fn count_suspect_nodes(node_count: usize, delay: Duration) -> usize {
        let health = Arc::new(NodeHealth::new(create_client()));
        let (_listeners, nodes): (Vec<_>, Vec<_>) = std::iter::repeat_with(bind_loopback)
            .take(node_count)
            .map(|(listener, address)| {
                (listener, Arc::new(Member { id: NodeId::generate(), address }))
            })
            .unzip();
        for node in &nodes {
            health.probe_if_silent(node, Duration::ZERO);
        }
        sleep(delay).await;
        nodes.iter().filter(|node| health.is_suspect(node)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn few_late_pings_make_their_nodes_suspect() {
        for node_count in [1, MAX_LATE_NODE_COUNT] {
            assert_eq!(count_suspect_nodes(node_count, PING_TIMEOUT / 2).await, 0);
            assert_eq!(count_suspect_nodes(node_count, 2 * PING_TIMEOUT).await, node_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_late_pings_make_no_node_suspect_before_the_congested_timeout() {
        let node_count = MAX_LATE_NODE_COUNT + 1;
        for (delay, expected_count) in [
            (CONGESTED_PING_TIMEOUT - PING_TIMEOUT, 0),
            (CONGESTED_PING_TIMEOUT + PING_TIMEOUT, node_count),
        ] {
            assert_eq!(count_suspect_nodes(node_count, delay).await, expected_count);
        }
    }
}
