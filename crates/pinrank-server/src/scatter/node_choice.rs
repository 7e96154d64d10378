//! Chooses the next node to ask for a segment.

use std::sync::Arc;
use std::time::Duration;

use pinrank_core::{Error, ErrorCode, FileId, NodeId, Result};
use tokio::time::Instant;

use super::health::NodeHealth;
use super::loading::LoadTracker;
use super::routes::Routes;
use crate::search::placement::{Member, compute_weight};
use crate::search::protocol::Refusal;

/// How long a request waits for silent owners before another node loads their segment.
const SUBSTITUTE_DELAY: Duration = Duration::from_secs(1);
/// After this many failures beyond its owners', a segment is presumed unreadable.
const MAX_SUBSTITUTE_COUNT: usize = 3;
/// A request fails after only suspect nodes have remained for one of its segments for this long.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a node may be slow to serve a segment, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Ready,
    Loading,
    Suspect,
}

/// What one request has tried for one segment.
pub(super) struct SegmentHistory {
    segment: FileId,
    pending_nodes: Vec<Arc<Member>>,
    loading_nodes: Vec<NodeId>,
    failures: Vec<(NodeId, Error)>,
    /// Whether a node has refused to serve the segment in a shared message.
    is_slow: bool,
    /// Since when every pending node has been suspect, with no other node left to ask.
    unreachable_since: Option<Instant>,
}

impl SegmentHistory {
    pub fn new(segment: FileId, pending_node: Option<Arc<Member>>) -> Self {
        let pending_nodes = Vec::from_iter(pending_node);
        let (loading_nodes, failures, is_slow) = Default::default();
        Self { segment, pending_nodes, loading_nodes, failures, is_slow, unreachable_since: None }
    }

    pub fn record_start(&mut self, node: &Arc<Member>) {
        self.pending_nodes.push(node.clone());
    }

    pub fn record_refusal(&mut self, node: &Member, refusal: &Refusal) {
        self.pending_nodes.retain(|pending| pending.id != node.id);
        match refusal {
            Refusal::Loading(segments) if segments.contains(&self.segment) => {
                self.loading_nodes.push(node.id)
            }
            Refusal::Loading(_) => {}
            Refusal::Slow => self.is_slow = true,
            Refusal::Failed(error) => self.failures.push((node.id, error.clone())),
        }
    }

    /// Returns whether `node` would refuse the segment again in a shared message.
    pub fn needs_own_message(&self, node: &Member) -> bool {
        self.is_slow || self.loading_nodes.contains(&node.id)
    }

    fn get_failure(&self, node: &Member) -> Option<ErrorCode> {
        self.failures.iter().find(|(id, _)| *id == node.id).map(|(_, error)| error.code)
    }

    fn is_eligible(&self, node: &Member) -> bool {
        self.get_failure(node).is_none()
            && self.pending_nodes.iter().all(|pending| pending.id != node.id)
    }
}

pub(super) struct NodeChooser<'a> {
    pub routes: Routes,
    pub health: &'a NodeHealth,
    pub loads: &'a LoadTracker,
    /// The group that the request prefers.
    pub group_index: usize,
    pub start_time: Instant,
}

impl NodeChooser<'_> {
    /// Returns whether `node` is [`Availability::Ready`] for every segment.
    pub fn is_ready(&self, node: &Member) -> bool {
        !self.health.is_unresponsive(node) && !self.loads.has_loads(node)
    }

    fn get_availability(&self, node: &Member, segment: FileId) -> Availability {
        if self.health.is_unresponsive(node) {
            Availability::Suspect
        } else if self.loads.is_loading(node, segment) {
            Availability::Loading
        } else {
            Availability::Ready
        }
    }

    /// Returns the best node that has not been tried, `None` if the request should wait for its
    /// pending attempts, or an error if no node can serve the segment.
    pub fn choose_node(
        &self,
        history: &mut SegmentHistory,
    ) -> Result<Option<(Availability, Arc<Member>)>> {
        let expects_reply = history.pending_nodes.iter().any(|node| !self.health.is_suspect(node));
        // A hedge to a node that has stalled too would only lengthen its backlog.
        let choice = (self.choose_holder(history))
            .filter(|(availability, _)| !expects_reply || *availability != Availability::Suspect)
            .or_else(|| Some((Availability::Loading, self.choose_substitute(history)?)));
        if choice.is_some() || expects_reply {
            history.unreachable_since = None;
            return Ok(choice);
        }
        let unreachable_since = *history.unreachable_since.get_or_insert_with(Instant::now);
        if !history.pending_nodes.is_empty() && unreachable_since.elapsed() < UNREACHABLE_TIMEOUT {
            return Ok(None);
        }
        // An error that a node returned says more than a failure to reach another.
        let errors = history.failures.iter().map(|(_, error)| error);
        let error = errors.min_by_key(|error| error.code == ErrorCode::Unavailable).cloned();
        Err(error.unwrap_or_else(|| {
            Error::unavailable(format!("no search node answers for segment {}", history.segment))
        }))
    }

    /// Chooses the first of the most available holders. Former owners precede those of other
    /// groups, because a wave usually has a message for them already.
    fn choose_holder(&self, history: &SegmentHistory) -> Option<(Availability, Arc<Member>)> {
        let mut owners = self.routes.list_owners(history.segment, self.group_index);
        let former_owners = self.routes.list_former_owners(history.segment);
        let holders = owners.next().into_iter().chain(former_owners).chain(owners);
        let mut delayed_holders = Vec::new();
        for node in holders.filter(|node| history.is_eligible(node)) {
            let availability = self.get_availability(&node, history.segment);
            if availability == Availability::Ready && !history.loading_nodes.contains(&node.id) {
                return Some((availability, node));
            }
            delayed_holders.push((availability.max(Availability::Loading), node));
        }
        delayed_holders.into_iter().min_by_key(|(availability, _)| *availability)
    }

    /// Chooses a node to load the segment if none of its owners is reachable. All coordinators
    /// choose the same one. Owners that are only slow or overloaded get no substitute.
    fn choose_substitute(&self, history: &SegmentHistory) -> Option<Arc<Member>> {
        let groups = &self.routes.topology().groups;
        let is_unreachable = |owner: Arc<Member>| match history.get_failure(&owner) {
            Some(code) => code == ErrorCode::Unavailable,
            None => self.health.is_suspect(&owner) && self.start_time.elapsed() >= SUBSTITUTE_DELAY,
        };
        if history.failures.len() >= groups.len() + MAX_SUBSTITUTE_COUNT
            || !self.routes.list_owners(history.segment, 0).all(is_unreachable)
        {
            return None;
        }
        (groups.iter().flatten())
            .filter(|node| history.is_eligible(node) && !self.health.is_suspect(node))
            .max_by_key(|node| compute_weight(history.segment, node))
            .cloned()
    }
}
