//! What one request has tried for each of its shards, and which node it asks next.

use std::sync::Arc;
use std::time::Duration;

use pinrank_core::{Error, ErrorCode, Result};
use tokio::time::Instant;

use super::remote_node::{RemoteNode, ShardLoads};
use super::replica_choice::{Availability, ReplicaStatus, choose_replica};
use super::routes::Routes;
use crate::search::placement::{MIN_BALANCED_ROW_COUNT, Shard, ShardId, compute_weight};
use crate::search::protocol::Refusal;

/// After this many failures beyond its owners', a shard is presumed unreadable.
const MAX_SUBSTITUTE_COUNT: usize = 3;
/// A request fails after it has waited this long for unreachable nodes.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(30);

/// One part of a request.
pub(super) struct Attempt {
    pub node: Arc<RemoteNode>,
    /// Ascending indexes into the request's shards.
    pub shard_indexes: Vec<usize>,
    pub waits_for_loads: bool,
    pub start_time: Instant,
    pub state: AttemptState,
}

pub(super) enum AttemptState {
    Pending,
    /// The request no longer relies on it, but would still accept its reply.
    Replaced,
    Answered,
    Refused(Refusal),
}

impl Attempt {
    fn is_running(&self) -> bool {
        matches!(self.state, AttemptState::Pending | AttemptState::Replaced)
    }

    fn get_error(&self) -> Option<&Error> {
        match &self.state {
            AttemptState::Refused(Refusal::Failed(error)) => Some(error),
            _ => None,
        }
    }

    fn found_loading(&self, shard: ShardId) -> bool {
        matches!(&self.state, AttemptState::Refused(Refusal::Loading(ids)) if ids.contains(&shard))
    }
}

/// A node, as an index into the routes' nodes, with its availability for one shard.
type Choice = (usize, Availability);

/// Chooses nodes for a request from one view of the cluster.
pub(super) struct NodeChooser<'a> {
    routes: Routes,
    shards: &'a [Shard],
    attempts: &'a [Attempt],
    /// The search group that the request prefers.
    group_index: usize,
    /// Indexed like the routes' nodes.
    statuses: Vec<(ReplicaStatus, ShardLoads)>,
    now: Instant,
}

impl<'a> NodeChooser<'a> {
    pub fn new(
        routes: Routes,
        shards: &'a [Shard],
        attempts: &'a [Attempt],
        group_index: usize,
        get_status: impl Fn(&RemoteNode) -> ReplicaStatus,
    ) -> Self {
        let nodes = routes.node_set.nodes.iter();
        let statuses = nodes.map(|node| (get_status(node), node.loads.lock().clone())).collect();
        Self { routes, shards, attempts, group_index, statuses, now: Instant::now() }
    }

    /// Returns attempts for the ascending `shard_indexes`, and removes those that they cover. The
    /// others must wait for running attempts. Fails if no node can serve some shard.
    pub fn assign_shards(&self, shard_indexes: &mut Vec<usize>) -> Result<Vec<Attempt>> {
        let mut choices = Vec::with_capacity(shard_indexes.len());
        for index in std::mem::take(shard_indexes) {
            match self.choose_node(index)? {
                Some(choice) => choices.push((index, choice)),
                None => shard_indexes.push(index),
            }
        }
        Ok(self.create_attempts(choices))
    }

    /// Returns attempts that repeat `shard_indexes` on other replicas, unless one of them has no
    /// responsive replica left. A hedge to a stalled node would only lengthen its queue.
    pub fn plan_hedge(&self, shard_indexes: &[usize]) -> Option<Vec<Attempt>> {
        let choose = |&index: &usize| match self.choose_holder(index)? {
            (_, Availability::Late | Availability::Unreachable) => None,
            choice => Some((index, choice)),
        };
        Some(self.create_attempts(shard_indexes.iter().map(choose).collect::<Option<_>>()?))
    }

    fn create_attempts(&self, choices: Vec<(usize, Choice)>) -> Vec<Attempt> {
        let nodes = &self.routes.node_set.nodes;
        let mut attempts: Vec<Option<Attempt>> = nodes.iter().map(|_| None).collect();
        for (shard_index, (node_index, availability)) in choices {
            let attempt = attempts[node_index].get_or_insert_with(|| Attempt {
                node: nodes[node_index].clone(),
                shard_indexes: Vec::new(),
                waits_for_loads: false,
                start_time: self.now,
                state: AttemptState::Pending,
            });
            attempt.shard_indexes.push(shard_index);
            attempt.waits_for_loads |= availability >= Availability::Loading;
        }
        attempts.into_iter().flatten().collect()
    }

    fn list_history(&self, shard_index: usize) -> impl Iterator<Item = &Attempt> + Clone {
        (self.attempts.iter())
            .filter(move |attempt| attempt.shard_indexes.binary_search(&shard_index).is_ok())
    }

    /// Lists the attempts for one shard on one node.
    fn list_node_history(
        &self,
        shard_index: usize,
        node_index: usize,
    ) -> impl Iterator<Item = &Attempt> {
        let node = &self.routes.node_set.nodes[node_index];
        (self.attempts.iter()).filter(move |attempt| {
            Arc::ptr_eq(&attempt.node, node)
                && attempt.shard_indexes.binary_search(&shard_index).is_ok()
        })
    }

    /// Returns the status of a node for a shard, unless it has failed the shard or is working on it.
    fn get_status(&self, shard_index: usize, node_index: usize) -> Option<ReplicaStatus> {
        let (shard, &(mut status, ref loads)) =
            (self.shards[shard_index].id, &self.statuses[node_index]);
        let mut is_loading = loads.contains_key(&(self.routes.table_id, shard));
        for attempt in self.list_node_history(shard_index, node_index) {
            if attempt.is_running() || attempt.get_error().is_some() {
                return None;
            }
            is_loading |= attempt.found_loading(shard);
        }
        // Moving a small shard would cost a part and relieve nobody.
        if self.shards[shard_index].live_row_count < MIN_BALANCED_ROW_COUNT.into() {
            status.expected_latency = None;
        }
        if is_loading {
            status.availability = status.availability.max(Availability::Loading);
        }
        Some(status)
    }

    /// Chooses among the owners of a shard, each followed by the former owner that it is replacing.
    fn choose_holder(&self, shard_index: usize) -> Option<Choice> {
        let shard = self.shards[shard_index].id;
        let owners = self.routes.get_owner_indexes(shard);
        let (later_owners, first_owners) = owners.split_at(self.group_index % owners.len());
        let holders = first_owners.iter().chain(later_owners).flat_map(|&owner| {
            let load = self.statuses[usize::from(owner)].1.get(&(self.routes.table_id, shard));
            let former_owner =
                load.and_then(|former| self.routes.node_set.find_index(former.as_ref()?));
            std::iter::once(owner.into()).chain(former_owner)
        });
        let replicas =
            holders.filter_map(|index| Some((index, self.get_status(shard_index, index)?)));
        choose_replica(shard, replicas).map(|(index, status)| (index, status.availability))
    }

    /// Chooses a node to load a shard whose owners are all unreachable. All coordinators choose the
    /// same one. Owners that are only slow or overloaded get no substitute.
    fn choose_substitute(&self, shard_index: usize) -> Option<Choice> {
        let (shard, nodes) = (self.shards[shard_index].id, &self.routes.node_set.nodes);
        let is_unreachable = |index: usize| {
            let error = self.list_node_history(shard_index, index).find_map(Attempt::get_error);
            error
                .map_or(self.statuses[index].0.availability == Availability::Unreachable, |error| {
                    error.code == ErrorCode::Unavailable
                })
        };
        let owners = self.routes.get_owner_indexes(shard);
        let failure_count = self.list_history(shard_index).filter_map(Attempt::get_error).count();
        if failure_count >= owners.len() + MAX_SUBSTITUTE_COUNT
            || !owners.iter().all(|&owner| is_unreachable(owner.into()))
        {
            return None;
        }
        (0..nodes.len())
            .filter(|&index| {
                self.get_status(shard_index, index).is_some() && !is_unreachable(index)
            })
            .max_by_key(|&index| compute_weight(shard, &nodes[index].member))
            .map(|index| (index, Availability::Loading))
    }

    /// Returns the best node that has not been tried, `None` if the request should wait for its
    /// running attempts, or an error if no node can serve the shard.
    fn choose_node(&self, shard_index: usize) -> Result<Option<Choice>> {
        let holder = self.choose_holder(shard_index);
        if holder.is_some_and(|(_, availability)| availability < Availability::Unreachable) {
            return Ok(holder);
        }
        let history = self.list_history(shard_index);
        let mut running = history.clone().filter(|attempt| attempt.is_running());
        if running
            .clone()
            .any(|attempt| attempt.node.get_availability() < Availability::Unreachable)
        {
            return Ok(None);
        }
        let choice = self.choose_substitute(shard_index).or(holder);
        if choice.is_some()
            || running.any(|attempt| self.now - attempt.start_time < UNREACHABLE_TIMEOUT)
        {
            return Ok(choice);
        }
        // An error that a node returned says more than a failure to reach another.
        let error = history
            .filter_map(Attempt::get_error)
            .min_by_key(|error| error.code == ErrorCode::Unavailable);
        Err(error.cloned().unwrap_or_else(|| {
            let shard = self.shards[shard_index].id.0;
            Error::unavailable(format!("no search node answers for shard {shard}"))
        }))
    }
}
