//! What one request has tried for each of its shards, and which node it asks next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_table::ShardId;
use tokio::time::Instant;

use super::remote_node::{Availability, RemoteNode};
use super::replica_choice::PART_COST;
use super::routes::Routes;
use crate::placement::Shard;
use crate::protocol::Refusal;

/// A request waits this long for an unreachable owner to return, or for a substitute to be assigned.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A coordinator that reaches only its own search role is probably cut off, so it waits just long
/// enough for the controller to assign a substitute.
const ISOLATED_TIMEOUT: Duration = Duration::from_secs(5);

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
    pub fn is_running(&self) -> bool {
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
    pub routes: Arc<Routes>,
    pub shards: &'a [Shard],
    pub attempts: &'a [Attempt],
    /// Indexed like the routes' nodes, as is `costs`.
    pub availabilities: Vec<Availability>,
    /// Among equally available owners, the one with the lowest cost is chosen.
    pub costs: Vec<f64>,
    /// The nodes that were loading a shard when another search asked them.
    pub loading_nodes: BTreeMap<ShardId, Vec<usize>>,
    pub start_time: Instant,
    pub now: Instant,
}

impl NodeChooser<'_> {
    /// Returns attempts for the ascending `shard_indexes`, and removes those that they cover. The
    /// others must wait. Fails if no node can serve some shard.
    pub fn assign_shards(&self, shard_indexes: &mut Vec<usize>) -> Result<Vec<Attempt>> {
        let indexes = std::mem::take(shard_indexes);
        // In a first round, the same choice is best for adjacent shards with the same owners.
        let is_same_run = |&left: &usize, &right: &usize| {
            let shards = [left, right].map(|index| self.shards[index].id);
            self.attempts.is_empty()
                && self.routes.have_same_holders(shards)
                && shards.iter().all(|shard| !self.loading_nodes.contains_key(shard))
        };
        let mut runs = Vec::new();
        for run in indexes.chunk_by(is_same_run) {
            match self.choose_node(run[0])? {
                Some(choice) => runs.push((run, choice)),
                None => shard_indexes.extend(run),
            }
        }
        if self.attempts.is_empty() {
            self.remove_costly_parts(&mut runs);
        }
        let choices =
            runs.iter().flat_map(|&(run, choice)| run.iter().map(move |&index| (index, choice)));
        Ok(self.create_attempts(choices.collect()))
    }

    /// Gives all shards of a node to other chosen nodes, wherever that costs less than its part.
    fn remove_costly_parts(&self, runs: &mut [(&[usize], Choice)]) {
        let mut nodes = runs.iter().map(|(_, (node, _))| *node).sorted().dedup().collect_vec();
        let shards_per_part = self.shards.len() as f64 / nodes.len() as f64;
        nodes.sort_by(|&left, &right| self.costs[right].total_cmp(&self.costs[left]));
        for node in nodes.clone() {
            let offsets = runs.iter().positions(|(_, choice)| choice.0 == node);
            let find_alternative = |offset: usize| {
                let (run, (_, availability)) = runs[offset];
                let owners = self.routes.list_owners(self.shards[run[0]].id);
                let others = owners.filter(|other| *other != node && nodes.contains(other));
                Some((
                    offset,
                    self.choose_among(run[0], others).filter(|other| other.1 <= availability)?,
                ))
            };
            let Some(alternatives) = offsets.map(find_alternative).collect::<Option<Vec<_>>>()
            else {
                continue;
            };
            let increases = alternatives.iter().map(|&(offset, (other, _))| {
                runs[offset].0.len() as f64 * (self.costs[other] - self.costs[node])
            });
            if increases.sum::<f64>() < PART_COST * shards_per_part {
                nodes.retain(|&other| other != node);
                alternatives.into_iter().for_each(|(offset, choice)| runs[offset].1 = choice);
            }
        }
    }

    /// Returns attempts that repeat `shard_indexes` on other replicas, unless one of them has no
    /// replica left that responds, and usually within `max_delay`. A hedge to a stalled or slow node
    /// would only lengthen its queue.
    pub fn plan_hedge(
        &self,
        shard_indexes: &[usize],
        max_delay: Option<Duration>,
    ) -> Option<Vec<Attempt>> {
        let is_slow = |node_index: usize| {
            let delay = self.routes.nodes[node_index].delay.lock();
            max_delay.is_some_and(|max_delay| delay.exceeds(max_delay, self.now))
        };
        let choose = |&index: &usize| match self.choose_owner(index)? {
            (_, Availability::Late | Availability::Unreachable) => None,
            choice => (!is_slow(choice.0)).then_some((index, choice)),
        };
        Some(self.create_attempts(shard_indexes.iter().map(choose).collect::<Option<_>>()?))
    }

    /// Returns attempts on one more replica of each shard that has a responsive one.
    pub fn plan_duplicates(&self) -> Vec<Attempt> {
        let choose = |index| Some((index, self.choose_owner(index)?));
        let choices = (0..self.shards.len()).filter_map(choose);
        self.create_attempts(
            choices.filter(|(_, choice)| choice.1 == Availability::Ready).collect(),
        )
    }

    fn create_attempts(&self, choices: Vec<(usize, Choice)>) -> Vec<Attempt> {
        let nodes = &self.routes.nodes;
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

    /// Returns the best of `nodes` that has not failed the shard and is not working on it.
    fn choose_among(
        &self,
        shard_index: usize,
        nodes: impl Iterator<Item = usize>,
    ) -> Option<Choice> {
        let evaluate_node = |node_index: usize| {
            let (node, mut availability) =
                (&self.routes.nodes[node_index], self.availabilities[node_index]);
            let is_disconnected = self.routes.is_disconnected[node_index];
            if is_disconnected {
                // It precedes a substitute that has yet to load, and its part waits for no load.
                availability = availability.max(Availability::Late);
            } else if self.routes.is_unready[node_index] {
                availability = availability.max(Availability::Recovering);
            }
            let loading_nodes = self.loading_nodes.get(&self.shards[shard_index].id);
            if loading_nodes.is_some_and(|nodes| nodes.contains(&node_index)) {
                // The load may have ended, so the part does not wait for it unless it is refused.
                availability = availability.max(Availability::Late);
            }
            for attempt in
                self.list_history(shard_index).filter(|attempt| Arc::ptr_eq(&attempt.node, node))
            {
                if attempt.is_running() || attempt.get_error().is_some() {
                    return None;
                } else if attempt.found_loading(self.shards[shard_index].id) {
                    availability = availability.max(match is_disconnected {
                        true => Availability::Unreachable,
                        false => Availability::Loading,
                    });
                }
            }
            Some((node_index, availability))
        };
        nodes.filter_map(evaluate_node).min_by(|left, right| {
            left.1.cmp(&right.1).then(self.costs[left.0].total_cmp(&self.costs[right.0]))
        })
    }

    fn choose_owner(&self, shard_index: usize) -> Option<Choice> {
        self.choose_among(shard_index, self.routes.list_owners(self.shards[shard_index].id))
    }

    /// Returns the best node that has not been tried, `None` if the request should wait, or an error
    /// if no node can serve the shard. It never chooses a node to which the shard is not assigned.
    fn choose_node(&self, shard_index: usize) -> Result<Option<Choice>> {
        let is_reachable = |choice: &Choice| choice.1 < Availability::Unreachable;
        let owner = self.choose_owner(shard_index);
        if owner.as_ref().is_some_and(is_reachable) {
            return Ok(owner);
        }
        let (history, shard) = (self.list_history(shard_index), self.shards[shard_index].id);
        let mut running = history.clone().filter(|attempt| attempt.is_running());
        if running
            .clone()
            .any(|attempt| attempt.node.get_ping_availability() < Availability::Unreachable)
        {
            return Ok(None);
        }
        // A disconnected owner that lacks a segment cannot load it, and is about to get a substitute.
        let owner = owner.filter(|&(index, _)| {
            !(self.routes.is_disconnected[index]
                && history.clone().any(|attempt| attempt.found_loading(shard)))
        });
        let target =
            self.choose_among(shard_index, self.routes.list_holders(shard)).filter(is_reachable);
        if let Some(choice) = target.map(|(index, _)| (index, Availability::Loading)).or(owner) {
            return Ok(Some(choice));
        }
        // An error that a node returned says more than a failure to reach another.
        let failure = (history.filter_map(|attempt| Some((attempt.get_error()?, &attempt.node))))
            .map(|(error, node)| {
                let is_lost = error.code == ErrorCode::Unavailable
                    && node.get_ping_availability() > Availability::Ready;
                (is_lost, error)
            })
            .min_by_key(|&(is_lost, error)| (is_lost, error.code == ErrorCode::Unavailable));
        let can_substitute = |(index, &availability): (usize, &Availability)| {
            availability < Availability::Unreachable
                && (Some(index) != self.routes.local_index
                    || self.now - self.start_time < ISOLATED_TIMEOUT)
        };
        let may_get_substitute = failure.is_none_or(|(is_lost, _)| is_lost)
            && self.availabilities.iter().enumerate().any(can_substitute);
        if (may_get_substitute || running.next().is_some())
            && self.now - self.start_time < UNREACHABLE_TIMEOUT
        {
            return Ok(None);
        }
        Err(failure.map_or_else(
            || {
                Error::unavailable(format!(
                    "no search node answers for shard {}",
                    shard.get_index()
                ))
            },
            |(_, error)| error.clone(),
        ))
    }
}
