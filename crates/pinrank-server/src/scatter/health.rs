//! Tells a stalled search node from a busy one, by pinging it when a reply is late.
//! See journal/search-stalls.md.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use moka::sync::Cache;
use parking_lot::{Mutex, RwLock};
use pinrank_core::{NodeId, Result};
use pinrank_rpc::RpcClient;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::latency::LatencyEstimate;
use crate::search::placement::Member;
use crate::search::protocol::{Part, PartBatch, PartResults};

/// Longer than a full batch queue plus a cold load. Hedges and probes react much sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(300);
/// The bounds on the time for which a call is unanswered before its node is pinged.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(10);
const MAX_PROBE_DELAY: Duration = Duration::from_millis(200);
/// The first such delay of a call whose latency is unknown. With [`PING_TIMEOUT`], it bounds the gap
/// that a paused node leaves in a stream.
const DEFAULT_PROBE_DELAY: Duration = Duration::from_millis(25);
/// A node is avoided, without becoming suspect, while a ping has taken longer than this.
const LATE_PING_DELAY: Duration = Duration::from_millis(15);
/// A node that does not answer a ping in this time is suspect until it answers again.
const PING_TIMEOUT: Duration = Duration::from_millis(100);
/// More simultaneously late pings than this indicate congestion at the coordinator. Avoiding those
/// nodes would send every part twice, and sustain it. See journal/full-scale.md.
const MAX_LATE_NODE_COUNT: usize = 3;
/// Under such congestion, only a node that is silent for this long is suspect.
const CONGESTED_PING_TIMEOUT: Duration = Duration::from_secs(2);
/// A stall of the coordinator makes every ping late. So at most one in this many nodes, but at
/// least one, is avoided for a late ping.
const NODES_PER_AVOIDED_NODE: usize = 8;
const RECORD_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct NodeRecord {
    /// The time of the last reply from, or ping to, the node.
    contact_time: Option<Instant>,
    /// The latency of its short calls, by method.
    latencies: HashMap<&'static str, LatencyEstimate>,
}

pub(super) struct NodeHealth {
    pub rpc_client: RpcClient,
    /// The nodes whose ping has exceeded [`LATE_PING_DELAY`], the earliest first.
    late_nodes: RwLock<Vec<NodeId>>,
    stalls: watch::Sender<()>,
    records: Cache<NodeId, Arc<Mutex<NodeRecord>>>,
}

impl NodeHealth {
    pub fn new(rpc_client: RpcClient) -> Self {
        let (late_nodes, stalls) = Default::default();
        let records = Cache::builder().time_to_idle(RECORD_RETENTION).build();
        Self { rpc_client, late_nodes, stalls, records }
    }

    pub fn is_suspect(&self, node: &Member) -> bool {
        self.rpc_client.is_suspect(&node.address)
    }

    /// Returns whether `node` is suspect, or probably about to be.
    pub fn is_unresponsive(&self, node: &Member) -> bool {
        let avoided_count = (self.records.entry_count() as usize / NODES_PER_AVOIDED_NODE)
            .clamp(1, MAX_LATE_NODE_COUNT);
        let is_avoided = self.late_nodes.read().iter().take(avoided_count).any(|id| *id == node.id);
        is_avoided || self.is_suspect(node)
    }

    /// Returns a receiver that is notified when the set of unresponsive nodes may have grown.
    pub fn subscribe_stalls(&self) -> watch::Receiver<()> {
        self.stalls.subscribe()
    }

    /// Calls `node`, and probes it while the reply is late. A call that `is_short` is expected to
    /// take as long as the node's earlier short calls of the same method.
    pub async fn call_node<P: Part, const IS_BULK: bool>(
        self: &Arc<Self>,
        node: &Arc<Member>,
        batch: &PartBatch<P, IS_BULK>,
        is_short: bool,
    ) -> Result<PartResults<P>> {
        let (record, start_time) = (self.get_record(node), Instant::now());
        let get_latency = |record: &NodeRecord| record.latencies.get(P::METHOD).copied();
        let expected_latency = (get_latency(&record.lock()).filter(|_| is_short))
            .map_or(DEFAULT_PROBE_DELAY, |latency| latency.mean + latency.deviation * 2)
            .max(MIN_PROBE_DELAY);
        let mut call = pin!(batch.call_node(&self.rpc_client, &node.address, CALL_TIMEOUT));
        let response = loop {
            let probe_delay = expected_latency.max(start_time.elapsed() / 2).min(MAX_PROBE_DELAY);
            match timeout(probe_delay, &mut call).await {
                Ok(response) => break response?,
                Err(_) => self.probe_if_silent(node, probe_delay / 2),
            }
        };
        let mut record = record.lock();
        record.contact_time = Some(Instant::now());
        if is_short {
            // The limit keeps one stall from hiding the next.
            let sample = start_time.elapsed().min(expected_latency * 3 / 2);
            let latency = LatencyEstimate::add_sample(get_latency(&record), sample);
            record.latencies.insert(P::METHOD, latency);
        }
        Ok(response)
    }

    /// Pings `node` unless it has replied or been pinged within `max_silence`.
    pub fn probe_if_silent(self: &Arc<Self>, node: &Arc<Member>, max_silence: Duration) {
        let record = self.get_record(node);
        let contact_time = &mut record.lock().contact_time;
        if contact_time.is_none_or(|time| time.elapsed() >= max_silence)
            && !self.late_nodes.read().contains(&node.id)
            && !self.is_suspect(node)
        {
            *contact_time = Some(Instant::now());
            tokio::spawn(self.clone().ping_node(node.clone()));
        }
    }

    fn get_record(&self, node: &Member) -> Arc<Mutex<NodeRecord>> {
        self.records.get_with(node.id, Arc::default)
    }

    async fn ping_node(self: Arc<Self>, node: Arc<Member>) {
        let mut ping = pin!(self.rpc_client.ping(&node.address, CONGESTED_PING_TIMEOUT));
        if timeout(LATE_PING_DELAY, &mut ping).await.is_ok() {
            return;
        }
        self.late_nodes.write().push(node.id);
        self.stalls.send_replace(());
        while timeout(PING_TIMEOUT - LATE_PING_DELAY, &mut ping).await.is_err() {
            if self.late_nodes.read().len() <= MAX_LATE_NODE_COUNT {
                self.rpc_client.mark_suspect(&node.address);
                break;
            }
        }
        self.late_nodes.write().retain(|id| *id != node.id);
        self.stalls.send_replace(());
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
