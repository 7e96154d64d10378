//! Decides which groups move: off lost and draining workers, into the zones that they lack, and
//! from large to small workers.
//!
//! Planning only sets a group's target. It cannot lose data, because the members stay
//! responsible until the controller has seen the joiners catch up.

use std::collections::{BTreeMap, HashMap, HashSet};

use pinrank_core::{GroupId, NodeId};

use super::spread::{ZoneIndex, count_shared_pairs, count_zone_peers};
use super::{Epoch, Group, PlacementMap, WorkerSet};

/// Rebalancing stops when every worker is within this fraction of the mean.
const BALANCE_TOLERANCE: f64 = 0.1;
/// A worker that is joining this many groups takes no further one for its zone. The workers of a
/// zone start one after another, and the first would otherwise be given all of the zone's copies.
const MAX_JOINED_GROUP_COUNT: usize = 4;
/// The rebuild of a lost zone in other zones leaves one part in this many of each disk for writes.
const HEADROOM_DIVISOR: u64 = 10;

#[derive(Default)]
pub(crate) struct MoveInputs {
    pub replica_count: usize,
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
    /// The joiners that cannot copy the files of that group.
    pub blocked_joiners: HashSet<(GroupId, NodeId)>,
    /// The workers that may reach no other. They take only the replicas that no other worker can.
    pub isolated_workers: HashSet<NodeId>,
    /// The groups that are not spread yet, because their writers would replace them by new ones.
    pub used_groups: HashSet<GroupId>,
    /// The least difference between two workers that justifies a move. `None` disables rebalancing.
    pub rebalance_threshold_bytes: Option<u64>,
}

pub(crate) fn plan_moves(map: &mut PlacementMap, inputs: MoveInputs) {
    let mut planner = Planner::new(map, inputs);
    planner.replace_leaving_workers(map);
    planner.restore_spread(map);
    if let Some(threshold_bytes) = planner.inputs.rebalance_threshold_bytes {
        planner.rebalance_zones(map, threshold_bytes);
    }
}

/// A worker that can take groups.
struct Destination {
    id: NodeId,
    zone: ZoneIndex,
    /// What it will store when all moves have completed.
    planned_bytes: u64,
    available_bytes: u64,
    is_full: bool,
    is_isolated: bool,
    /// The groups with files that it is joining.
    joined_group_count: usize,
    /// The size of the lost workers' groups that this plan gives it, if there are any.
    rebuilt_bytes: Option<u64>,
}

impl Destination {
    fn can_join(&self, group: &Group, bytes: u64) -> bool {
        !self.is_full && self.available_bytes >= bytes && !group.has_holder(self.id)
    }

    fn has_headroom(&self, bytes: u64) -> bool {
        let capacity_bytes = self.planned_bytes.saturating_add(self.available_bytes);
        self.available_bytes.saturating_sub(bytes) >= capacity_bytes / HEADROOM_DIVISOR
    }

    fn count_peers(&self, zones: &[ZoneIndex]) -> usize {
        count_zone_peers(self.zone, zones.iter().copied())
    }
}

struct Planner {
    inputs: MoveInputs,
    epoch: Epoch,
    /// All workers of the map.
    workers: WorkerSet,
    /// Sorted by ID.
    destinations: Vec<Destination>,
}

impl Planner {
    fn new(map: &PlacementMap, inputs: MoveInputs) -> Self {
        let workers = map.select_workers(inputs.replica_count, |_, _| true);
        let create_destination = |(&id, &available_bytes)| Destination {
            id,
            zone: workers.get_zone(&id),
            planned_bytes: 0,
            available_bytes,
            is_full: inputs.full_workers.contains(&id),
            is_isolated: inputs.isolated_workers.contains(&id),
            joined_group_count: 0,
            rebuilt_bytes: None,
        };
        let destinations = inputs.available_bytes.iter().map(create_destination).collect();
        let mut planner = Self { inputs, epoch: map.epoch, workers, destinations };
        for (&group_id, group) in &map.groups {
            let bytes = planner.get_group_bytes(group_id);
            for member in group.get_planned_members() {
                let Some(destination) = planner.get_destination(*member) else { continue };
                destination.planned_bytes += bytes;
                destination.joined_group_count +=
                    usize::from(bytes > 0 && !group.members.contains(member));
            }
        }
        planner
    }

    fn replace_leaving_workers(&mut self, map: &mut PlacementMap) {
        for (&group_id, group) in &mut map.groups {
            let bytes = self.get_group_bytes(group_id);
            for index in 0..group.members.len() {
                let (member, planned) = (group.members[index], group.get_planned_members()[index]);
                let is_full_joiner =
                    planned != member && self.inputs.full_workers.contains(&planned);
                let is_retained =
                    planned != member && self.inputs.retained_joiners.contains(&planned);
                let must_leave = is_full_joiner || self.inputs.leaving_workers.contains(&planned);
                let is_blocked = self.inputs.blocked_joiners.contains(&(group_id, planned));
                if is_retained || !must_leave && !is_blocked {
                    continue;
                }
                let replacement = self.choose_replacement(group, index, bytes).unwrap_or(member);
                // A blocked joiner may recover, so it stays unless its successor is usable.
                let is_unusable = self.inputs.leaving_workers.contains(&replacement)
                    || replacement != member && self.inputs.isolated_workers.contains(&replacement);
                if replacement == planned || !must_leave && is_unusable {
                    continue;
                }
                if self.inputs.lost_workers.contains(&member)
                    && let Some(destination) = self.get_destination(replacement)
                {
                    *destination.rebuilt_bytes.get_or_insert(0) += bytes;
                }
                self.replace_member(group, planned, replacement, bytes);
            }
        }
    }

    /// Returns a worker for the member at `index`, if that one is leaving.
    fn choose_replacement(&self, group: &Group, index: usize, bytes: u64) -> Option<NodeId> {
        let member = self.inputs.leaving_workers.get(&group.members[index])?;
        let is_rebuild = self.inputs.lost_workers.contains(member);
        let zones = self.list_other_zones(group, index);
        let peer_count = count_zone_peers(self.workers.get_zone(member), zones.iter().copied());
        let candidates = self.destinations.iter().filter(|worker| {
            worker.can_join(group, bytes)
                && (!is_rebuild
                    || worker.count_peers(&zones) <= peer_count
                    || worker.has_headroom(bytes))
        });
        // A rebuild ends when its busiest destination has finished. So it is spread evenly, even if
        // one worker is much emptier than the others. Rebalancing fills that one later.
        let get_cost = |worker: &&Destination| {
            let rebuilt_bytes = worker.rebuilt_bytes.filter(|_| is_rebuild);
            (worker.is_isolated, worker.count_peers(&zones), rebuilt_bytes, worker.planned_bytes)
        };
        candidates.min_by_key(get_cost).map(|worker| worker.id)
    }

    /// Moves members that share a zone to zones with fewer of the group's copies. A worker without a
    /// zone takes none, because it may be about to get the same one.
    fn restore_spread(&mut self, map: &mut PlacementMap) {
        let is_destination = |id: &NodeId| {
            self.inputs.available_bytes.contains_key(id) && !self.inputs.full_workers.contains(id)
        };
        let min_pair_count = map
            .select_workers(self.inputs.replica_count, |id, zone| {
                zone.is_some() && is_destination(id)
            })
            .min_pair_count;
        for (&group_id, group) in &mut map.groups {
            while !self.inputs.used_groups.contains(&group_id) {
                let zones = group.get_planned_members().iter().map(|id| self.workers.get_zone(id));
                if count_shared_pairs(zones) <= min_pair_count {
                    break;
                }
                let bytes = self.get_group_bytes(group_id);
                let Some((source, destination)) = self.find_spreading_move(group, bytes) else {
                    break;
                };
                self.replace_member(group, source, destination, bytes);
            }
        }
    }

    /// Returns a planned member, and a replacement that shares its zone with fewer of the others.
    /// It prefers to cancel a move whose member has returned, and then the largest source.
    fn find_spreading_move(&self, group: &Group, bytes: u64) -> Option<(NodeId, NodeId)> {
        let find_move = |(index, &source): (usize, &NodeId)| {
            let zones = self.list_other_zones(group, index);
            let peer_count =
                count_zone_peers(self.workers.get_zone(&source), zones.iter().copied());
            let is_better = |worker: &&Destination| worker.count_peers(&zones) < peer_count;
            let get_worker = |id| Some(&self.destinations[self.find_index(id)?]);
            // A joiner is replaced only by its member: it may have the only copy of a file.
            if source != group.members[index] {
                let member = get_worker(group.members[index]).filter(is_better)?;
                return Some((u64::MAX, source, member.id));
            }
            let candidates = self.destinations.iter().filter(|worker| {
                (bytes == 0 || worker.joined_group_count < MAX_JOINED_GROUP_COUNT)
                    && worker.zone.is_some()
                    && !worker.is_isolated
                    && is_better(worker)
                    && worker.can_join(group, bytes)
            });
            let destination = candidates
                .min_by_key(|worker| (worker.count_peers(&zones), worker.planned_bytes))?;
            let source_bytes =
                get_worker(source).map_or(u64::MAX - 1, |worker| worker.planned_bytes);
            Some((source_bytes, source, destination.id))
        };
        let moves = group.get_planned_members().iter().enumerate().filter_map(find_move);
        moves.max().map(|(_, source, destination)| (source, destination))
    }

    /// Balances each zone, and then all workers as far as the spread allows. With a zone for each
    /// replica, every zone stores all files, whatever its size.
    fn rebalance_zones(&mut self, map: &mut PlacementMap, threshold_bytes: u64) {
        let groups_by_holder = map.index_groups_by_holder();
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for (index, worker) in self.destinations.iter().enumerate() {
            worker.zone.iter().for_each(|&zone| zones.entry(zone).or_default().push(index));
        }
        for indexes in zones.into_values().chain([Vec::from_iter(0..self.destinations.len())]) {
            self.rebalance_workers(map, &groups_by_holder, indexes, threshold_bytes);
        }
    }

    /// Repeatedly moves a group from the largest of the destinations at `indexes` to the smallest.
    fn rebalance_workers(
        &mut self,
        map: &mut PlacementMap,
        groups_by_holder: &HashMap<NodeId, Vec<GroupId>>,
        mut indexes: Vec<usize>,
        threshold_bytes: u64,
    ) {
        indexes.retain(|&index| !self.destinations[index].is_isolated);
        let byte_count: u64 = indexes.iter().map(|&i| self.destinations[i].planned_bytes).sum();
        let mean_bytes = byte_count / indexes.len().max(1) as u64;
        let tolerance_bytes = (mean_bytes as f64 * BALANCE_TOLERANCE) as u64;
        loop {
            indexes.sort_by_key(|&index| self.destinations[index].planned_bytes);
            let [first, .., last] = indexes[..] else { return };
            let (smallest, largest) = (&self.destinations[first], &self.destinations[last]);
            let deficit = mean_bytes.saturating_sub(smallest.planned_bytes);
            let excess = largest.planned_bytes.saturating_sub(mean_bytes);
            let difference = largest.planned_bytes - smallest.planned_bytes;
            if difference < threshold_bytes || deficit.max(excess) <= tolerance_bytes {
                return;
            }
            let measure_candidate = |&group_id: &GroupId| {
                let (group, bytes) = (&map.groups[&group_id], self.get_group_bytes(group_id));
                let index = group.get_planned_members().iter().position(|&id| id == largest.id)?;
                let zones = self.list_other_zones(group, index);
                // A group of more than 3/4 of the difference would mostly swap the workers' roles.
                let is_movable = group.members.contains(&largest.id)
                    && (1..=difference / 4 * 3).contains(&bytes)
                    && smallest.can_join(group, bytes)
                    && smallest.count_peers(&zones) <= largest.count_peers(&zones);
                is_movable.then_some((bytes, group_id))
            };
            let group_ids = groups_by_holder.get(&largest.id).into_iter().flatten();
            let candidates = group_ids.filter_map(measure_candidate);
            match candidates.min_by_key(|(bytes, _)| bytes.abs_diff(difference / 2)) {
                Some((bytes, group_id)) => {
                    let group = map.groups.get_mut(&group_id).expect("the index is of this map");
                    self.replace_member(group, largest.id, smallest.id, bytes);
                }
                None if smallest.available_bytes < difference => drop(indexes.remove(0)),
                None => drop(indexes.pop()),
            }
        }
    }

    fn get_group_bytes(&self, group_id: GroupId) -> u64 {
        self.inputs.group_bytes.get(&group_id).copied().unwrap_or(0)
    }

    fn find_index(&self, worker: NodeId) -> Option<usize> {
        self.destinations.binary_search_by_key(&worker, |destination| destination.id).ok()
    }

    fn get_destination(&mut self, worker: NodeId) -> Option<&mut Destination> {
        self.find_index(worker).map(|index| &mut self.destinations[index])
    }

    /// Returns the zones of the planned members, except for the one at `index`.
    fn list_other_zones(&self, group: &Group, index: usize) -> Vec<ZoneIndex> {
        let members = group.get_planned_members();
        let others = members[..index].iter().chain(&members[index + 1..]);
        others.map(|member| self.workers.get_zone(member)).collect()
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
        group.epoch = self.epoch;
        if let Some(source) = self.get_destination(source) {
            source.planned_bytes -= bytes;
        }
        if let Some(worker) = self.get_destination(destination) {
            worker.planned_bytes += bytes;
            worker.available_bytes = worker.available_bytes.saturating_sub(bytes);
            worker.joined_group_count +=
                usize::from(bytes > 0 && !group.members.contains(&destination));
        }
    }
}
