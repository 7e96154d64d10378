//! Creation of groups for new workers, and the choice of a group for a new file.
//!
//! A new worker gets new, empty groups. These need no catch-up and wait for no upload, so the
//! worker takes writes after one change of the map. See journal/placement-groups.md.

use std::collections::{BTreeSet, HashMap, HashSet};

use pinrank_core::{GroupId, NodeId};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{Group, PlacementMap};

/// The least number of groups that a worker belongs to. It bounds the parallelism of the worker's
/// repair and the granularity of rebalancing.
pub(super) const GROUPS_PER_WORKER: usize = 16;

/// Adds groups until each of the registered `workers` belongs to [`GROUPS_PER_WORKER`].
pub(crate) fn add_missing_groups(
    map: &mut PlacementMap,
    mut workers: Vec<NodeId>,
    replica_count: usize,
    rng: &mut impl Rng,
) {
    if workers.len() < replica_count {
        return;
    }
    workers.shuffle(rng);
    let indexes: HashMap<NodeId, usize> = workers.iter().copied().zip(0..).collect();
    let mut group_counts = vec![0; workers.len()];
    let members = map.groups.values().flat_map(Group::get_planned_members);
    members.filter_map(|member| indexes.get(member)).for_each(|&index| group_counts[index] += 1);

    // The limit keeps the map from growing as workers are replaced. Past it, a new worker gets its
    // groups through repair and rebalancing.
    let max_group_count = GROUPS_PER_WORKER * workers.len();
    for worker_index in 0..workers.len() {
        let mut shared_group_counts = vec![0_usize; workers.len()];
        while group_counts[worker_index] < GROUPS_PER_WORKER && map.groups.len() < max_group_count {
            let mut members = vec![worker_index];
            while members.len() < replica_count {
                let candidates = (0..workers.len()).filter(|index| !members.contains(index));
                members.extend(
                    candidates
                        .min_by_key(|&index| (shared_group_counts[index], group_counts[index])),
                );
            }
            for &index in &members {
                group_counts[index] += 1;
                shared_group_counts[index] += 1;
            }
            map.add_group(members.iter().map(|&index| workers[index]).collect());
        }
    }
}

/// Returns up to `sample_size` groups that are not moving and whose members are all in
/// `healthy_workers`. It draws workers first, so that one with few groups is not disadvantaged.
pub(crate) fn sample_writable_groups(
    map: &PlacementMap,
    healthy_workers: &HashSet<NodeId>,
    sample_size: usize,
    rng: &mut impl Rng,
) -> Vec<(GroupId, Group)> {
    let is_writable = |group: &Group| {
        group.target.is_none()
            && group.members.iter().all(|member| healthy_workers.contains(member))
    };
    let mut workers: Vec<_> =
        map.workers.keys().filter(|worker| healthy_workers.contains(worker)).collect();
    workers.shuffle(rng);
    let group_ids = workers.into_iter().filter_map(|worker| {
        let groups = map
            .groups
            .iter()
            .filter(|(_, group)| group.members.contains(worker) && is_writable(group));
        Some(*groups.choose(rng)?.0)
    });
    let group_ids: BTreeSet<_> = group_ids.take(sample_size).collect();
    let mut groups: Vec<_> =
        group_ids.into_iter().map(|group_id| (group_id, map.groups[&group_id].clone())).collect();
    groups.shuffle(rng);
    groups
}
