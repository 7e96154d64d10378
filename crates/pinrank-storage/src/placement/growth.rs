//! Creation of groups for new workers, and the choice of a group for a new file.
//!
//! A new worker gets new, empty groups. These need no catch-up and wait for no upload, so the
//! worker takes writes after one change of the map. See journal/placement-groups.md.

use std::collections::{BTreeMap, HashMap};

use pinrank_core::{GroupId, NodeId};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::spread::{ZoneIndex, count_zone_peers};
use super::{Group, PlacementMap, WorkerSet};

/// The least number of groups that a worker belongs to. It bounds the granularity of rebalancing.
pub(super) const MIN_GROUPS_PER_WORKER: usize = 16;

/// Up to this many groups exist in order to spread rebuilds. Each adds about 12 bytes to the map,
/// which every node receives at each change.
pub(super) const MAX_SPREAD_GROUP_COUNT: usize = 16_384;

/// Adds groups until each of the registered `workers` belongs to one for each other worker, within
/// the two limits. Each group of a lost worker can be rebuilt from and onto a different worker.
pub(crate) fn add_missing_groups(map: &mut PlacementMap, workers: &WorkerSet, rng: &mut impl Rng) {
    let Some(mut builder) = GroupBuilder::new(workers, map.groups.values(), rng) else { return };
    let limits = GroupLimits::new(builder.workers.len(), workers.replica_count);
    builder.add_groups(map, MIN_GROUPS_PER_WORKER, limits.total_limit);
    builder.add_groups(map, limits.spread_count, limits.spread_limit);
}

/// Returns the number of groups up to which [`add_missing_groups`] extends `map`.
pub(crate) fn compute_group_limit(map: &PlacementMap, replica_count: usize) -> usize {
    let worker_count = map.workers.keys().filter(|&&worker| !map.is_draining(worker)).count();
    GroupLimits::new(worker_count.max(1), replica_count).total_limit
}

/// The limits keep the map from growing as workers are replaced. Past them, a new worker gets its
/// groups through repair and rebalancing.
struct GroupLimits {
    /// The number of groups for each worker that spread its rebuild.
    spread_count: usize,
    spread_limit: usize,
    total_limit: usize,
}

impl GroupLimits {
    fn new(worker_count: usize, replica_count: usize) -> Self {
        let spread_count =
            (MAX_SPREAD_GROUP_COUNT * replica_count / worker_count).min(worker_count - 1);
        let spread_limit = MAX_SPREAD_GROUP_COUNT.min(spread_count * worker_count);
        let total_limit = MIN_GROUPS_PER_WORKER * worker_count
            + if spread_count > MIN_GROUPS_PER_WORKER { spread_limit } else { 0 };
        Self { spread_count, spread_limit, total_limit }
    }
}

/// Gives each of the registered `workers` one new group, for a writer that has no writable one.
/// After the failure of a zone that is every writer, so a single group would be a bottleneck.
pub(crate) fn add_writable_groups(map: &mut PlacementMap, workers: &WorkerSet, rng: &mut impl Rng) {
    if let Some(mut builder) = GroupBuilder::new(workers, [], rng) {
        builder.add_groups(map, 1, usize::MAX);
    }
}

struct GroupBuilder {
    /// In random order.
    workers: Vec<(NodeId, ZoneIndex)>,
    group_counts: Vec<usize>,
    replica_count: usize,
}

impl GroupBuilder {
    /// Returns `None` if `workers` are too few for a group.
    fn new<'a>(
        workers: &WorkerSet,
        counted_groups: impl IntoIterator<Item = &'a Group>,
        rng: &mut impl Rng,
    ) -> Option<Self> {
        let (replica_count, mut workers) =
            (workers.replica_count, Vec::from_iter(workers.iter_workers()));
        // The order must depend only on `rng`.
        workers.sort_unstable();
        workers.shuffle(rng);
        let indexes: HashMap<_, usize> = workers.iter().map(|worker| worker.0).zip(0..).collect();
        let mut group_counts = vec![0; workers.len()];
        let members = counted_groups.into_iter().flat_map(Group::get_planned_members);
        members
            .filter_map(|member| indexes.get(member))
            .for_each(|&index| group_counts[index] += 1);
        (workers.len() >= replica_count).then_some(Self { workers, group_counts, replica_count })
    }

    /// Adds groups until each worker has `count`, or the map has `limit`.
    fn add_groups(&mut self, map: &mut PlacementMap, count: usize, limit: usize) {
        let Self { workers, group_counts, replica_count } = self;
        for worker_index in 0..workers.len() {
            let mut shared_group_counts = vec![0_usize; workers.len()];
            while group_counts[worker_index] < count && map.groups.len() < limit {
                let mut members = vec![worker_index];
                while members.len() < *replica_count {
                    let get_cost = |&index: &usize| {
                        let zones = members.iter().map(|&member| workers[member].1);
                        let peer_count = count_zone_peers(workers[index].1, zones);
                        (peer_count, shared_group_counts[index], group_counts[index])
                    };
                    let candidates = (0..workers.len()).filter(|index| !members.contains(index));
                    members.extend(candidates.min_by_key(get_cost));
                }
                for &index in &members {
                    group_counts[index] += 1;
                    shared_group_counts[index] += 1;
                }
                map.add_group(members.iter().map(|&index| workers[index].0).collect());
            }
        }
    }
}

/// The [writable](WorkerSet::is_writable) groups, listed under each member.
pub(crate) struct WritableGroups<'a>(Vec<(NodeId, Vec<(GroupId, &'a Group)>)>);

impl<'a> WritableGroups<'a> {
    pub fn new(map: &'a PlacementMap, healthy_workers: &WorkerSet) -> Self {
        let mut groups_by_member = BTreeMap::<_, Vec<_>>::new();
        for (&group_id, group) in
            map.groups.iter().filter(|(_, group)| healthy_workers.is_writable(group))
        {
            for member in &group.members {
                groups_by_member
                    .entry(u128::from_be_bytes(member.0))
                    .or_default()
                    .push((group_id, group));
            }
        }
        Self(
            groups_by_member
                .into_iter()
                .map(|(member, groups)| (NodeId(member.to_be_bytes()), groups))
                .collect(),
        )
    }

    /// Draws up to `sample_size` workers and one group of each, so that a worker with few groups
    /// is not disadvantaged.
    pub fn sample_groups(&self, sample_size: usize, rng: &mut impl Rng) -> Vec<(GroupId, Group)> {
        let groups =
            self.0.choose_multiple(rng, sample_size).filter_map(|(_, groups)| groups.choose(rng));
        groups.map(|&(group_id, group)| (group_id, group.clone())).collect()
    }

    /// Draws up to `sample_size` of the groups that `member` belongs to.
    pub fn sample_member_groups(
        &self,
        member: NodeId,
        sample_size: usize,
        rng: &mut impl Rng,
    ) -> Vec<(GroupId, Group)> {
        let Some((_, groups)) = self.0.iter().find(|(node_id, _)| *node_id == member) else {
            return Vec::new();
        };
        let groups = groups.choose_multiple(rng, sample_size);
        groups.map(|&(group_id, group)| (group_id, group.clone())).collect()
    }
}
