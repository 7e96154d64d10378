//! The measurements of one round. Their number does not grow with the size of the cluster.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use pinrank_catalog::{NodeInfo, Roles};
use pinrank_rpc::policy::PeerState;
use pinrank_rpc::{PROBE_PADDING, Request, Router, is_unserved_error};
use pinrank_storage::StoreAccess;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::ROUND_INTERVAL;
use super::verdict::is_delay_notable;
use super::wakeup_delay::WakeupDelays;
use crate::context::NodeContext;

pub(crate) const LINK_PROBE_METHOD: &str = ProbeLink::METHOD;
/// It leaves a peer the time to reply within the round.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A reply within this time shows that the link works and the node is slow, so that a peer does better
/// only by chance. The node then counts as reachable for as long again.
const LATE_REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// A node always probes this many search nodes, and as many workers. Its other calls reveal the rest.
const SAMPLE_SIZE: usize = 3;
/// The size of a sample once all of it has failed, and the most failed nodes of a role that are probed.
const MAX_SAMPLE_SIZE: usize = 32;
const MAX_PEER_COUNT: usize = 16;

/// Something that a node needs for its work.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Dependency {
    StoreReads,
    StoreWrites,
    /// The address of a search node or a worker.
    Node(String),
}

/// A node's own results in one round.
#[derive(Default)]
pub(super) struct Findings {
    pub failed: BTreeSet<Dependency>,
    /// The part of `failed` without which it can serve no request: the store's reads, and the probed
    /// nodes of a role if none of them has answered.
    pub essential: BTreeSet<Dependency>,
    pub wakeup_delay: Option<Duration>,
}

/// What the peers say about the findings of the previous round.
#[derive(Default)]
pub(super) struct Comparison {
    /// The failed dependencies that some peer can use.
    pub usable: BTreeSet<Dependency>,
    /// Whether a peer has not answered, so that `usable` may be incomplete.
    pub has_missing_reply: bool,
    pub wakeup_delays: Vec<Duration>,
    /// Set if the catalog answers but no peer does: the rounds after which dead peers have left the view.
    pub silent_round_count: Option<u32>,
}

/// Returns its payload. Unlike a ping, it makes no coordinator read the catalog.
#[derive(Serialize, Deserialize)]
struct ProbeLink {}

impl Request for ProbeLink {
    const METHOD: &'static str = "health.probe_link";
    type Response = ();
}

/// Asks a peer for its own results.
#[derive(Serialize, Deserialize)]
struct CompareHealth {
    dependencies: BTreeSet<Dependency>,
}

#[derive(Serialize, Deserialize)]
struct PeerFindings {
    usable: Vec<Dependency>,
    wakeup_delay: Option<Duration>,
}

impl Request for CompareHealth {
    const METHOD: &'static str = "health.compare";
    type Response = PeerFindings;
}

pub(super) struct Prober {
    context: Arc<NodeContext>,
    wakeup_delays: WakeupDelays,
    /// Peers get the last result, so that an outage of the store does not multiply its requests.
    store_access: Mutex<Option<StoreAccess>>,
    /// When each address last answered a probe after [`PROBE_TIMEOUT`].
    late_reply_times: Arc<Mutex<HashMap<String, Instant>>>,
}

impl Prober {
    pub fn new(context: Arc<NodeContext>) -> Arc<Self> {
        Arc::new(Self {
            context,
            wakeup_delays: Default::default(),
            store_access: Mutex::default(),
            late_reply_times: Arc::default(),
        })
    }

    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_with_payload(|ProbeLink {}, padding| std::future::ready(Ok(((), padding))));
        let prober = self.clone();
        router.add(move |CompareHealth { dependencies }| {
            let prober = prober.clone();
            async move { Ok(prober.answer_peer(dependencies).await) }
        });
    }

    /// Never returns on a coordinator. The speed of a search node is the assignment's concern.
    pub async fn measure_delays(&self) {
        if self.context.membership.local_node().roles.coordinator {
            self.wakeup_delays.record_samples().await;
        }
    }

    pub fn get_wakeup_delay(&self) -> Option<Duration> {
        self.wakeup_delays.get_mean()
    }

    pub async fn probe_dependencies(&self, previous: &Findings) -> Findings {
        let storage = self.context.tables.storage();
        let is_coordinator = self.context.membership.local_node().roles.coordinator;
        let needs_workers = is_coordinator || !storage.has_store();
        let (store_access, search_findings, worker_findings) = tokio::join!(
            storage.probe_store_access(PROBE_TIMEOUT),
            self.probe_nodes(|roles| roles.search && is_coordinator, previous),
            self.probe_nodes(|roles| roles.fetch && needs_workers, previous),
        );
        *self.store_access.lock() = Some(store_access);
        let mut findings = Findings { wakeup_delay: self.get_wakeup_delay(), ..search_findings };
        findings.failed.extend(worker_findings.failed);
        findings.essential.extend(worker_findings.essential);
        if store_access == StoreAccess::None {
            findings.failed.insert(Dependency::StoreReads);
            findings.essential.insert(Dependency::StoreReads);
        } else if store_access == StoreAccess::ReadOnly && is_coordinator {
            findings.failed.insert(Dependency::StoreWrites);
        }
        findings
    }

    /// Probes a fixed sample of the other nodes with a role, and those that have failed a call.
    async fn probe_nodes(&self, has_role: impl Fn(Roles) -> bool, previous: &Findings) -> Findings {
        let nodes = self.list_other_nodes(has_role);
        let create_dependency = |node: &NodeInfo| Dependency::Node(node.address.clone());
        let has_failed = |node: &NodeInfo| {
            previous.failed.contains(&create_dependency(node))
                || self.context.rpc_client.get_peer_state(&node.address) == PeerState::Unreachable
        };
        let has_sample_failed = nodes.iter().take(SAMPLE_SIZE).all(has_failed);
        let sample_size = if has_sample_failed { MAX_SAMPLE_SIZE } else { SAMPLE_SIZE };
        let (sample, others) = nodes.split_at(sample_size.min(nodes.len()));
        let others = others.iter().filter(|node| has_failed(node)).take(MAX_SAMPLE_SIZE);
        let probed = Vec::from_iter(sample.iter().chain(others));
        self.late_reply_times.lock().retain(|_, time| time.elapsed() < LATE_REPLY_TIMEOUT);
        let is_reachable = async |node: &&NodeInfo| {
            self.probe_link(&node.address).await
                || self.late_reply_times.lock().contains_key(&node.address)
        };
        let outcomes = join_all(probed.iter().map(is_reachable)).await;
        let failed = probed.iter().zip(&outcomes).filter(|(_, has_replied)| !**has_replied);
        let failed = BTreeSet::from_iter(failed.map(|(node, _)| create_dependency(node)));
        let is_essential = has_sample_failed && !outcomes.contains(&true);
        let essential = if is_essential { failed.clone() } else { BTreeSet::new() };
        Findings { failed, essential, wakeup_delay: None }
    }

    /// Any reply counts, also that to another call on a saturated link, and an earlier release's refusal.
    /// Early ones do not: they precede the dropped packet that stalls the connection.
    async fn probe_link(&self, address: &str) -> bool {
        let start_time = Instant::now();
        let (rpc_client, late_reply_times) =
            (self.context.rpc_client.clone(), self.late_reply_times.clone());
        let target = address.to_owned();
        let call = tokio::spawn(async move {
            let padding = Bytes::from_static(PROBE_PADDING);
            let call =
                rpc_client.call_with_payload(&target, &ProbeLink {}, padding, LATE_REPLY_TIMEOUT);
            let outcome = call.await;
            if outcome.is_ok() && start_time.elapsed() > PROBE_TIMEOUT {
                late_reply_times.lock().insert(target, Instant::now());
            }
            outcome.err().is_none_or(|error| is_unserved_error(&error))
        });
        if let Ok(Ok(true)) = timeout(PROBE_TIMEOUT, call).await {
            return true;
        }
        let min_reply_time = start_time + start_time.elapsed().min(PROBE_TIMEOUT) / 2;
        let has_replied = self.context.rpc_client.has_replied_since(address, min_reply_time);
        if !has_replied {
            self.context.rpc_client.mark_suspect(address);
        }
        has_replied
    }

    /// Sends nothing unless `findings` are bad.
    pub async fn ask_peers(&self, findings: &Findings) -> Comparison {
        let mut comparison = Comparison::default();
        if findings.failed.is_empty() && !findings.wakeup_delay.is_some_and(is_delay_notable) {
            return comparison;
        }
        let (peers, catalog) = (self.list_peers(), self.context.tables.catalog());
        let request = CompareHealth { dependencies: findings.failed.clone() };
        let (rpc_client, start_time) = (&self.context.rpc_client, Instant::now());
        let calls =
            peers.iter().map(|peer| rpc_client.call(&peer.address, &request, ROUND_INTERVAL));
        let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        comparison.has_missing_reply = replies.len() < peers.len();
        // An earlier release refuses the comparison, which is no silence.
        let is_silent = |peer: &NodeInfo| !rpc_client.has_replied_since(&peer.address, start_time);
        // A node that is cut off from the catalog too does not see its peers leave.
        if replies.is_empty()
            && peers.iter().all(is_silent)
            && !findings.failed.is_empty()
            && let Some(ttl) = peers.iter().map(|peer| peer.roles.get_default_member_ttl()).max()
            && let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, catalog.get_revision()).await
        {
            let removal_time = ttl.max(catalog.get_member_ttl()) * 3 / 2;
            let round_count = removal_time.div_duration_f64(ROUND_INTERVAL).ceil() as u32;
            comparison.silent_round_count = Some(round_count + 1);
        }
        for reply in replies {
            comparison.usable.extend(reply.usable);
            comparison.wakeup_delays.extend(reply.wakeup_delay);
        }
        comparison
    }

    async fn answer_peer(&self, dependencies: BTreeSet<Dependency>) -> PeerFindings {
        let store_access = *self.store_access.lock();
        let probes = dependencies.into_iter().map(|dependency| async move {
            let is_usable = match &dependency {
                Dependency::StoreReads => store_access >= Some(StoreAccess::ReadOnly),
                Dependency::StoreWrites => store_access == Some(StoreAccess::Full),
                Dependency::Node(address) => self.probe_link(address).await,
            };
            is_usable.then_some(dependency)
        });
        let usable = join_all(probes).await.into_iter().flatten().collect();
        PeerFindings { usable, wakeup_delay: self.get_wakeup_delay() }
    }

    /// Returns nodes that could take this one's work.
    fn list_peers(&self) -> Vec<NodeInfo> {
        let local_roles = self.context.membership.local_node().roles;
        let mut peers = self.list_other_nodes(|roles| roles.coordinator && local_roles.coordinator);
        if peers.is_empty() {
            peers = self.list_other_nodes(|roles| roles.search && local_roles.search);
        }
        peers.truncate(MAX_PEER_COUNT);
        peers
    }

    /// The list starts after this node's ID, so that different nodes take different samples.
    fn list_other_nodes(&self, has_role: impl Fn(Roles) -> bool) -> Vec<NodeInfo> {
        let membership = &self.context.membership;
        let (nodes, local_id) = (membership.get_nodes(), membership.local_node().id);
        let (earlier, later) = nodes.split_at(nodes.partition_point(|node| node.id <= local_id));
        let others = later.iter().chain(earlier).filter(|node| node.id != local_id);
        others.filter(|node| has_role(node.roles)).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::check_call_fixtures;

    use super::*;

    #[test]
    fn messages_match_their_fixtures() {
        let node = Dependency::Node("host:1".into());
        let usable = vec![Dependency::StoreReads, Dependency::StoreWrites, node];
        let request = CompareHealth { dependencies: usable.iter().cloned().collect() };
        let wakeup_delay = Some(Duration::from_millis(3));
        check_call_fixtures(&request, &PeerFindings { usable, wakeup_delay });
        check_call_fixtures(&ProbeLink {}, &());
    }
}
