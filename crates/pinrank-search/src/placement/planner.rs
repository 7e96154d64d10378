//! Derives the next assignment from the last one and the nodes' reports. It does no I/O.
//!
//! A shard that a node serves changes its owner only by a move: the target loads and indexes it
//! first. At most one replica of a shard moves at a time.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use pinrank_core::NodeId;
use pinrank_rpc::Request;
use pinrank_table::ShardId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::assignment::{Assignment, Group};
use super::balance::{ShardLoads, plan_moves};

/// A query sends one message to each node of a group, which limits the size of automatic groups.
const MAX_AUTOMATIC_GROUP_SIZE: usize = 64;
/// A group's weights are stored again when one of them has changed by this factor.
const WEIGHT_STEP: f64 = 1.05;
/// A node gets no more rows for its speed than fill this share of its memory.
const MAX_MEMORY_SHARE: f64 = 0.8;

/// Asks a search node for its [`NodeReport`]. A node with another ID answers `NOT_FOUND`.
#[derive(Serialize, Deserialize)]
pub struct GetNodeReport {
    pub node_id: NodeId,
    /// Whether the controller holds the node to be missing, so that it must catch up.
    pub was_missing: bool,
}

impl Request for GetNodeReport {
    const METHOD: &'static str = "search.get_report";
    type Response = NodeReport;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// Proportional to the rows that the node scans in a second.
    pub speed: f64,
    /// The share of `speed` by which it may be wrong.
    pub speed_error: f64,
    /// Whether it is catching up, after its start or an absence.
    pub is_recovering: bool,
    /// The memory for segments, and what its shards need of it.
    pub budget_bytes: usize,
    pub required_bytes: usize,
    /// The shards of which it holds or is loading any segment, also for a running commit.
    pub held_shards: BTreeSet<ShardId>,
    /// The shards of which it has any published segment loaded.
    pub loaded_shards: BTreeSet<ShardId>,
    /// Those whose segments are all loaded and indexed.
    pub ready_shards: BTreeSet<ShardId>,
}

impl NodeReport {
    /// Returns the factor by which the node's weight may be wrong. A limit by memory is exact.
    pub(super) fn get_weight_uncertainty(&self) -> f64 {
        let is_full = self.required_bytes as f64 > MAX_MEMORY_SHARE * self.budget_bytes as f64;
        if is_full { 1.0 } else { 1.0 + self.speed_error }
    }
}

/// What the controller knows.
#[derive(Clone, Default)]
pub(crate) struct ClusterView {
    /// The search nodes that answer, each with its `search_group`.
    pub live_nodes: BTreeMap<NodeId, (Option<u32>, NodeReport)>,
    /// Those of `live_nodes`.
    pub addresses: BTreeMap<NodeId, String>,
    /// The other nodes that are still expected back.
    pub awaited_nodes: BTreeSet<NodeId>,
    pub loads: ShardLoads,
}

impl ClusterView {
    pub fn find_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.live_nodes.get(&node).map(|(_, report)| report)
    }

    pub fn has_live_owner(&self, groups: &[Group], shard: ShardId) -> bool {
        groups.iter().any(|group| self.live_nodes.contains_key(&group.get_owner(shard)))
    }
}

/// Returns the number of groups that `node_count` nodes without a `search_group` form. There are at
/// least two, so that a paused node always has a substitute.
pub(crate) fn count_automatic_groups(node_count: usize) -> usize {
    node_count.div_ceil(MAX_AUTOMATIC_GROUP_SIZE).max(2).min(node_count)
}

pub(crate) fn plan_assignment(previous: &Assignment, view: &ClusterView) -> Assignment {
    let mut groups = previous.groups.clone();
    transfer_to_successors(&mut groups, previous, view);
    update_members(&mut groups, view);
    for group in &mut groups {
        update_weights(group, view);
        assign_unused_shards(group, view);
    }
    for index in 0..groups.len() {
        settle_moves(&mut groups, index, view);
    }
    for index in 0..groups.len() {
        plan_moves(&mut groups, index, view);
    }
    let members = groups.iter().flat_map(|group| group.members.keys());
    let find_address = |node| view.addresses.get(node).or(previous.addresses.get(node)).cloned();
    let addresses = members.filter_map(|node| Some((*node, find_address(node)?))).collect();
    let owners = (groups.iter())
        .flat_map(|group| view.loads.list_shards().map(|shard| group.get_owner(shard)));
    let is_unready = |&node: &NodeId| view.find_report(node).is_none_or(|node| node.is_recovering);
    let unready_nodes = owners.filter(is_unready).collect();
    Assignment { groups, unready_nodes, addresses }
}

/// A node that restarts with an empty disk has a new ID. It takes over the shards of the missing
/// member at its address, which would otherwise be awaited in vain.
fn transfer_to_successors(groups: &mut [Group], previous: &Assignment, view: &ClusterView) {
    let new_nodes = view.live_nodes.iter().filter(|(node, _)| !previous.has_member(**node));
    for (&successor, (number, _)) in new_nodes {
        let Some(address) = view.addresses.get(&successor) else { continue };
        let is_replaced = |node: &NodeId| {
            view.find_report(*node).is_none() && previous.addresses.get(node) == Some(address)
        };
        let replaced = (groups.iter_mut())
            .filter(|group| group.number == *number)
            .find_map(|group| Some((group.members.keys().copied().find(is_replaced)?, group)));
        let Some((node, group)) = replaced else { continue };
        group.members.remove(&node);
        group.members.insert(successor, 0.0);
        group
            .owners
            .iter_mut()
            .filter(|owner| **owner == node)
            .for_each(|owner| *owner = successor);
    }
}

fn update_members(groups: &mut Vec<Group>, view: &ClusterView) {
    let is_live = |node: &&NodeId| view.live_nodes.contains_key(node);
    for Group { number, members, owners, .. } in groups.iter_mut() {
        members.retain(|node, _| match view.live_nodes.get(node) {
            Some((node_number, _)) => node_number == number,
            None => {
                view.awaited_nodes.contains(node)
                    && view.loads.list_shards().any(|shard| owners[shard.get_index()] == *node)
            }
        });
    }
    let automatic_count = view.live_nodes.values().filter(|(number, _)| number.is_none()).count();
    let existing_count = groups.iter().filter(|group| group.number.is_none()).count();
    groups.extend(
        (existing_count..count_automatic_groups(automatic_count)).map(|_| Group::default()),
    );
    for (&node, &(number, _)) in &view.live_nodes {
        if groups.iter().any(|group| group.members.contains_key(&node)) {
            continue;
        }
        if groups.iter().all(|group| group.number != number) {
            groups.push(Group { number, ..Group::default() });
        }
        let candidates = groups.iter_mut().filter(|group| group.number == number);
        let smallest = candidates.min_by_key(|group| group.members.keys().filter(is_live).count());
        smallest.expect("the group exists").members.insert(node, 0.0);
    }
    let mut automatic = groups.iter_mut().filter(|group| group.number.is_none()).collect_vec();
    if automatic.iter().flat_map(|group| group.members.keys()).all(|node| is_live(&node)) {
        equalize_sizes(&mut automatic);
    }
    groups.retain(|group| !group.members.is_empty());
    groups.sort_by_key(|group| (group.number.is_none(), group.number));
}

fn equalize_sizes(groups: &mut [&mut Group]) {
    loop {
        groups.sort_by_key(|group| group.members.len());
        match groups {
            [smallest, .., largest] if smallest.members.len() + 1 < largest.members.len() => {
                smallest.members.extend(largest.members.pop_last())
            }
            _ => return,
        }
    }
}

fn update_weights(group: &mut Group, view: &ClusterView) {
    let reports = group.members.keys().filter_map(|&node| view.find_report(node)).collect_vec();
    let required_bytes: f64 = reports.iter().map(|report| report.required_bytes as f64).sum();
    let compute_weight = |report: &NodeReport, total_weight: f64| {
        let max_share = MAX_MEMORY_SHARE * report.budget_bytes as f64 / required_bytes;
        report.speed.min(max_share * total_weight).max(f64::MIN_POSITIVE.sqrt())
    };
    // Limiting one node lowers the total, and so raises every share. A few steps come close enough.
    let total_weight = (0..8).fold(f64::INFINITY, |total_weight, _| {
        reports.iter().map(|report| compute_weight(report, total_weight)).sum()
    });
    let get_weight = |&node| Some((node, compute_weight(view.find_report(node)?, total_weight)));
    let weights = group.members.keys().filter_map(get_weight).collect_vec();
    // All or none, so that a change that is common to the nodes never looks like an imbalance.
    let is_outdated = |(node, weight): &(NodeId, f64)| {
        !(weight / WEIGHT_STEP..weight * WEIGHT_STEP).contains(&group.members[node])
    };
    if weights.iter().any(is_outdated) {
        group.members.extend(weights);
    }
}

/// Spreads the shards without rows, and all shards of a new group, by rendezvous hashing. So groups
/// pair their nodes independently, and a commit finds an empty shard on any node. A shard that
/// its owner has loaded for a commit stays, because that commit may end before this round does.
fn assign_unused_shards(group: &mut Group, view: &ClusterView) {
    let live_members = group.members.keys().filter(|node| view.live_nodes.contains_key(node));
    let choose_owner = |shard: ShardId| {
        let hash_node =
            |node: &&NodeId| XxHash3_64::oneshot_with_seed(shard.get_index() as u64, &node.0);
        let is_held = |owner: &NodeId| {
            group.members.contains_key(owner)
                && view
                    .find_report(*owner)
                    .is_some_and(|report| report.held_shards.contains(&shard))
        };
        match group.owners.get(shard.get_index()) {
            Some(owner) if view.loads.has_rows(shard) || is_held(owner) => Some(owner),
            owner => live_members.clone().max_by_key(hash_node).or(owner),
        }
    };
    group.owners = ShardId::list_all().filter_map(choose_owner).copied().collect();
}

/// Routes shards to the targets that are ready, and drops the moves that have lost their purpose.
fn settle_moves(groups: &mut [Group], group_index: usize, view: &ClusterView) {
    for (shard, mut pending) in std::mem::take(&mut groups[group_index].moves) {
        let has_live_owner = view.has_live_owner(groups, shard);
        let group = &mut groups[group_index];
        let report = view.find_report(pending.target);
        let Some(report) = report.filter(|_| group.members.contains_key(&pending.target)) else {
            continue;
        };
        pending.is_substitute &= group.members.contains_key(&group.get_owner(shard));
        if !pending.is_substitute && report.ready_shards.contains(&shard) {
            group.owners[shard.get_index()] = pending.target;
        } else if view.loads.has_rows(shard) && !(pending.is_substitute && has_live_owner) {
            group.moves.insert(shard, pending);
        }
    }
}
