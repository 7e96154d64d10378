//! Decides which groups move: off lost and draining workers, and from large to small ones.
//!
//! Planning only sets a group's target. It cannot lose data, because the members stay
//! responsible until the controller has seen the joiners catch up.

use std::collections::{BTreeMap, HashMap, HashSet};

use pinrank_core::{GroupId, NodeId};

use super::{Group, PlacementMap};

/// Rebalancing stops when every worker is within this fraction of the mean.
const BALANCE_TOLERANCE: f64 = 0.1;

#[derive(Default)]
pub(crate) struct MoveInputs {
    /// The size of each group's live files.
    pub group_bytes: HashMap<GroupId, u64>,
    /// The workers that can take groups, with the space that their unfinished repairs leave.
    pub available_bytes: BTreeMap<NodeId, u64>,
    /// The workers that must leave all groups.
    pub leaving_workers: HashSet<NodeId>,
    /// The leaving workers that are offline or have failed. Their groups must be rebuilt soon.
    pub lost_workers: HashSet<NodeId>,
    /// The workers that cannot store the groups that they are joining.
    pub full_workers: HashSet<NodeId>,
    /// The leaving workers that still complete their moves, because the members may be lost.
    pub retained_joiners: HashSet<NodeId>,
    /// The least difference between two workers that justifies a move. `None` disables rebalancing.
    pub rebalance_threshold_bytes: Option<u64>,
}

pub(crate) fn plan_moves(map: &mut PlacementMap, inputs: MoveInputs) {
    let mut planner = Planner {
        planned_bytes: inputs.available_bytes.keys().map(|&worker| (worker, 0)).collect(),
        inputs,
    };
    for (&group_id, group) in &map.groups {
        let bytes = planner.get_group_bytes(group_id);
        for &member in group.get_planned_members() {
            planner.planned_bytes.entry(member).and_modify(|planned| *planned += bytes);
        }
    }
    planner.replace_leaving_workers(map);
    if let Some(threshold_bytes) = planner.inputs.rebalance_threshold_bytes {
        planner.rebalance_workers(map, threshold_bytes);
    }
}

struct Planner {
    inputs: MoveInputs,
    /// What each worker that can take groups will store when all moves have completed.
    planned_bytes: BTreeMap<NodeId, u64>,
}

impl Planner {
    fn replace_leaving_workers(&mut self, map: &mut PlacementMap) {
        // A rebuild ends when its busiest destination has finished. So it is spread evenly, even if
        // one worker is much emptier than the others. Rebalancing fills that one later.
        let mut rebuilt_bytes = HashMap::<NodeId, u64>::new();
        for (&group_id, group) in &mut map.groups {
            let bytes = self.get_group_bytes(group_id);
            for index in 0..group.members.len() {
                let (member, planned) = (group.members[index], group.get_planned_members()[index]);
                let is_full_joiner =
                    planned != member && self.inputs.full_workers.contains(&planned);
                let is_retained =
                    planned != member && self.inputs.retained_joiners.contains(&planned);
                if is_retained || !is_full_joiner && !self.inputs.leaving_workers.contains(&planned)
                {
                    continue;
                }
                let candidates = self
                    .planned_bytes
                    .iter()
                    .filter(|(worker, _)| self.can_join(**worker, group, bytes));
                let is_rebuild = self.inputs.lost_workers.contains(&member);
                let get_cost = |&(worker, &planned_bytes): &(&NodeId, &u64)| {
                    (rebuilt_bytes.get(worker).copied().filter(|_| is_rebuild), planned_bytes)
                };
                let replacement = match candidates.min_by_key(get_cost) {
                    Some((&worker, _)) if self.inputs.leaving_workers.contains(&member) => worker,
                    _ => member,
                };
                if replacement != planned {
                    if is_rebuild {
                        *rebuilt_bytes.entry(replacement).or_default() += bytes;
                    }
                    self.replace_member(group, planned, replacement, bytes);
                    group.epoch = map.epoch;
                }
            }
        }
    }

    /// Repeatedly moves a group from the largest worker to the smallest.
    fn rebalance_workers(&mut self, map: &mut PlacementMap, threshold_bytes: u64) {
        let mut workers: Vec<_> = self.planned_bytes.keys().copied().collect();
        let mean_bytes = self.planned_bytes.values().sum::<u64>() / workers.len().max(1) as u64;
        let tolerance_bytes = (mean_bytes as f64 * BALANCE_TOLERANCE) as u64;
        loop {
            workers.sort_by_cached_key(|worker| self.planned_bytes[worker]);
            let [smallest, .., largest] = workers[..] else { return };
            let (min_bytes, max_bytes) =
                (self.planned_bytes[&smallest], self.planned_bytes[&largest]);
            let (deficit, excess) =
                (mean_bytes.saturating_sub(min_bytes), max_bytes.saturating_sub(mean_bytes));
            let difference = max_bytes - min_bytes;
            if difference < threshold_bytes || deficit.max(excess) <= tolerance_bytes {
                return;
            }
            // A group of more than 3/4 of the difference would mostly swap the two workers' roles.
            let candidates = map
                .groups
                .iter_mut()
                .filter(|(_, group)| {
                    group.members.contains(&largest)
                        && group.get_planned_members().contains(&largest)
                })
                .map(|(&group_id, group)| (self.get_group_bytes(group_id), group))
                .filter(|(bytes, group)| {
                    (1..=difference / 4 * 3).contains(bytes)
                        && self.can_join(smallest, group, *bytes)
                });
            match candidates.min_by_key(|(bytes, _)| bytes.abs_diff(difference / 2)) {
                Some((bytes, group)) => {
                    self.replace_member(group, largest, smallest, bytes);
                    group.epoch = map.epoch;
                }
                None if self.inputs.available_bytes[&smallest] < difference => {
                    workers.retain(|&worker| worker != smallest)
                }
                None => workers.retain(|&worker| worker != largest),
            }
        }
    }

    fn get_group_bytes(&self, group_id: GroupId) -> u64 {
        self.inputs.group_bytes.get(&group_id).copied().unwrap_or(0)
    }

    fn can_join(&self, worker: NodeId, group: &Group, bytes: u64) -> bool {
        !group.has_holder(worker)
            && !self.inputs.full_workers.contains(&worker)
            && self.inputs.available_bytes[&worker] >= bytes
    }

    /// Replaces the planned member `source` of a group of `bytes` with `destination`.
    fn replace_member(
        &mut self,
        group: &mut Group,
        source: NodeId,
        destination: NodeId,
        bytes: u64,
    ) {
        group.plan_replacement(source, destination);
        self.planned_bytes.entry(source).and_modify(|planned| *planned -= bytes);
        self.planned_bytes.entry(destination).and_modify(|planned| *planned += bytes);
        self.inputs
            .available_bytes
            .entry(destination)
            .and_modify(|available| *available = available.saturating_sub(bytes));
    }
}
