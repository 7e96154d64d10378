//! Decides which nodes are in which search group. It does no I/O.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use pinrank_catalog::Zone;
use pinrank_core::NodeId;
use pinrank_table::ShardId;

use super::assignment::{Group, Layout};
use super::planner::ClusterView;

/// A query sends one message to each node of a group, which limits the size of automatic groups.
const MAX_AUTOMATIC_GROUP_SIZE: usize = 64;
/// Nodes take over the shards of others only if those fill at most this share of their memory.
pub(super) const MAX_MEMORY_SHARE: f64 = 0.9;
/// A further automatic group needs this margin below that, so that groups do not come and go.
const MAX_MEMORY_SHARE_FOR_NEW_GROUP: f64 = 0.7;
/// With fewer groups, the shards of a paused node would have no replica.
const MIN_AUTOMATIC_GROUP_COUNT: usize = 2;

/// The number of a group's members in each zone.
type ZoneCounts<'a> = BTreeMap<Option<&'a Zone>, usize>;

/// Returns the number of groups that `node_count` nodes without a `search_group` form, if they have the
/// memory.
pub(crate) fn count_automatic_groups(node_count: usize) -> usize {
    node_count.div_ceil(MAX_AUTOMATIC_GROUP_SIZE).max(MIN_AUTOMATIC_GROUP_COUNT).min(node_count)
}

/// Returns whether [`update_members`] needs [`ClusterView::held_bytes`].
pub(super) fn may_shrink_groups(groups: &[Group], view: &ClusterView) -> bool {
    let is_departing = |&node: &NodeId| {
        view.drained_nodes.contains(&node) || !(view.is_live(node) || view.is_expected_back(node))
    };
    let automatic_nodes = view
        .live_nodes
        .iter()
        .filter(|(node, (number, _))| number.is_none() && !is_departing(node));
    let group_count = groups.iter().filter(|group| group.number.is_none()).count();
    count_automatic_groups(automatic_nodes.count()) > group_count.max(MIN_AUTOMATIC_GROUP_COUNT)
        || groups.iter().flat_map(|group| group.members.keys()).any(is_departing)
}

/// `addresses` has the last known address of each member.
pub(super) fn update_members(
    groups: &mut Vec<Group>,
    layout: &mut Layout,
    addresses: &BTreeMap<NodeId, String>,
    view: &ClusterView,
) {
    for Group { number, members, .. } in groups.iter_mut() {
        members.retain(|node, _| view.live_nodes.get(node).is_none_or(|live| live.0 == *number));
    }
    end_overfull_group(groups, view);
    let mut new_nodes = Vec::from_iter(view.live_nodes.keys().copied());
    new_nodes.retain(|node| {
        !view.drained_nodes.contains(node)
            && groups.iter().all(|group| !group.members.contains_key(node))
    });
    // An address is the best evidence, so no other node may take that predecessor first.
    for needs_address in [true, false] {
        new_nodes.retain(|&node| {
            let address = view.addresses.get(&node);
            let is_replaced = |member: &NodeId| match needs_address {
                true => address.is_some() && addresses.get(member) == address,
                false => !view.registered_nodes.contains(member),
            };
            !transfer_to_successor(groups, layout, node, is_replaced, view)
        });
    }
    // Such a node may yet turn out to be a successor.
    new_nodes.retain(|node| {
        let peers = groups.iter().filter(|group| group.number == view.live_nodes[node].0);
        !peers.flat_map(|group| group.members.keys()).any(|id| view.suspected_nodes.contains(id))
    });
    let mut automatic_nodes = Vec::new();
    for node in new_nodes {
        let number = view.live_nodes[&node].0;
        match groups.iter_mut().find(|group| group.number == number) {
            _ if number.is_none() => automatic_nodes.push(node),
            Some(group) => _ = group.members.insert(node, 0.0),
            None => {
                groups.push(Group { number, members: [(node, 0.0)].into(), ..Group::default() })
            }
        }
    }
    for number in groups.iter().map(|group| group.number).unique().collect_vec() {
        remove_departed_members(groups, number, view);
    }
    let mut automatic = groups.extract_if(.., |group| group.number.is_none()).collect_vec();
    divide_automatic_nodes(&mut automatic, automatic_nodes, layout, view);
    groups.sort_by_key(|group| group.number);
    groups.extend(automatic);
    groups.retain(|group| !group.members.is_empty());
}

/// Ends one of three or more automatic groups if they lack the memory, so that its nodes join the others.
/// The last loaded replica of a shard keeps its group.
fn end_overfull_group(groups: &mut Vec<Group>, view: &ClusterView) {
    let indexes = groups.iter().positions(|group| group.number.is_none()).collect_vec();
    let mut members = indexes.iter().flat_map(|&index| groups[index].members.keys().copied());
    let automatic_nodes = view.live_nodes.iter().filter(|(_, (number, _))| number.is_none());
    let nodes = automatic_nodes.map(|(&node, _)| node);
    let nodes = nodes.filter(|node| !view.drained_nodes.contains(node)).collect_vec();
    let byte_count = view.count_searchable_bytes().unwrap_or(view.sizes.count_required_bytes());
    if indexes.len() <= MIN_AUTOMATIC_GROUP_COUNT
        || members.any(|node| !view.is_live(node) && view.is_expected_back(node))
        || compute_memory_share(&nodes, indexes.len(), byte_count, view) <= MAX_MEMORY_SHARE
    {
        return;
    }
    let is_redundant = |&index: &usize| {
        view.sizes.list_shards().all(|shard| {
            let is_ready = |group: &Group| {
                let report = view.find_report(group.get_owner(shard));
                report.is_some_and(|report| report.ready_shards.contains(&shard))
            };
            !groups.iter().positions(is_ready).eq([index])
        })
    };
    if let Some(index) = indexes.into_iter().rfind(is_redundant) {
        groups.remove(index);
    }
}

/// Gives `successor` the shards of a missing member that `is_replaced` accepts, preferably one of its
/// own zone, and returns whether there was one. A node that restarts with an empty disk has a new ID,
/// so that member would be awaited in vain.
fn transfer_to_successor(
    groups: &mut [Group],
    layout: &mut Layout,
    successor: NodeId,
    is_replaced: impl Fn(&NodeId) -> bool,
    view: &ClusterView,
) -> bool {
    let peers = groups.iter().filter(|group| group.number == view.live_nodes[&successor].0);
    let candidates = (peers.flat_map(|group| group.members.keys().copied()))
        .filter(|member| !view.is_live(*member) && is_replaced(member));
    let has_other_zone = |member: &NodeId| layout.zones.get(member) != layout.zones.get(&successor);
    let Some(predecessor) = candidates.min_by_key(has_other_zone) else { return false };
    for Group { members, owners, .. } in groups {
        if members.remove(&predecessor).is_some() {
            members.insert(successor, 0.0);
        }
        owners
            .iter_mut()
            .filter(|owner| **owner == predecessor)
            .for_each(|owner| *owner = successor);
    }
    if let Some(arc) = layout.arcs.remove(&predecessor) {
        layout.arcs.insert(successor, arc);
    }
    true
}

/// Removes the members of the groups with `number` that are drained or no longer expected back, unless
/// the other members lack the memory for their shards. The remaining replicas of a missing member then
/// serve alone. While only drained nodes are live, the groups stay, so that shards can have substitutes.
fn remove_departed_members(groups: &mut [Group], number: Option<u32>, view: &ClusterView) {
    let is_survivor = |node: &NodeId| view.is_live(*node) && !view.drained_nodes.contains(node);
    if !view.live_nodes.keys().any(is_survivor) {
        return;
    }
    let list_peers = || groups.iter().filter(|group| group.number == number);
    let members = list_peers().flat_map(|group| group.members.keys().copied());
    let survivors = members.filter(is_survivor).collect_vec();
    let group_count = match number {
        Some(_) => 1,
        None => list_peers().count().max(MIN_AUTOMATIC_GROUP_COUNT).min(survivors.len()),
    };
    let has_room = survivors.is_empty()
        || view.count_searchable_bytes().is_some_and(|byte_count| {
            compute_memory_share(&survivors, group_count, byte_count, view) <= MAX_MEMORY_SHARE
        });
    let owners = (list_peers().filter(|group| !group.owners.is_empty()))
        .flat_map(|group| view.sizes.list_shards().map(|shard| group.get_owner(shard)));
    let owners = BTreeSet::from_iter(owners);
    // A group without survivors may end, so its running members first need other groups to serve.
    let has_ready_replica = |shard: ShardId| {
        let owners = groups.iter().filter_map(|group| group.owners.get(shard.get_index()));
        (owners.filter(|owner| is_survivor(owner)))
            .any(|owner| view.live_nodes[owner].1.ready_shards.contains(&shard))
    };
    let may_end_group = view.sizes.list_shards().all(has_ready_replica);
    for group in groups.iter_mut().filter(|group| group.number == number) {
        let may_hand_over = has_room && (may_end_group || group.members.keys().any(is_survivor));
        group.members.retain(|node, _| match view.is_live(*node) {
            true => !(view.drained_nodes.contains(node) && may_hand_over),
            false => owners.contains(node) && (view.is_expected_back(*node) || !has_room),
        });
    }
}

/// Returns the share of its memory that the smallest of `group_count` equal groups of `nodes` needs for
/// `byte_count`.
fn compute_memory_share(
    nodes: &[NodeId],
    group_count: usize,
    byte_count: usize,
    view: &ClusterView,
) -> f64 {
    let reports = nodes.iter().filter_map(|&node| view.find_report(node));
    let mean_bytes = reports.clone().map(|report| report.budget_bytes as f64).sum::<f64>()
        / reports.count().max(1) as f64;
    byte_count as f64 / (mean_bytes * (nodes.len() / group_count) as f64).max(1.0)
}

/// Adds `new_nodes` to `groups`. While no member is missing, it also moves members between them.
fn divide_automatic_nodes(
    groups: &mut Vec<Group>,
    mut new_nodes: Vec<NodeId>,
    layout: &mut Layout,
    view: &ClusterView,
) {
    let members = groups.iter().flat_map(|group| group.members.keys());
    let nodes = members.chain(&new_nodes).copied().collect_vec();
    let live_nodes = nodes.iter().copied().filter(|&node| view.is_live(node)).collect_vec();
    let has_memory = |&group_count: &usize| {
        group_count <= MIN_AUTOMATIC_GROUP_COUNT
            || view.count_searchable_bytes().is_some_and(|byte_count| {
                compute_memory_share(&live_nodes, group_count, byte_count, view)
                    <= MAX_MEMORY_SHARE_FOR_NEW_GROUP
            })
    };
    let mut larger_counts = groups.len() + 1..=count_automatic_groups(live_nodes.len());
    let group_count = larger_counts.rfind(has_memory).unwrap_or(groups.len());
    groups.resize_with(group_count, Group::default);
    let mut quotas = plan_zone_counts(&nodes, group_count.min(nodes.len()), &layout.zones, view);
    quotas.resize_with(group_count, ZoneCounts::new);
    let mut quotas = match_quotas(groups, quotas, &layout.zones);
    // Returns whether the group had room for another member of that node's zone.
    let use_quota = |quota: &mut ZoneCounts, node: &NodeId| {
        let counts = quota.iter_mut().find(|(zone, _)| **zone == layout.zones.get(node));
        counts.filter(|(_, count)| **count > 0).map(|(_, count)| *count -= 1).is_some()
    };
    for (group, quota) in groups.iter_mut().zip(&mut quotas) {
        group.members.retain(|node, _| {
            let stays = use_quota(quota, node) || live_nodes.len() < nodes.len();
            new_nodes.extend((!stays).then_some(*node));
            stays
        });
    }
    for node in new_nodes {
        let index = quotas.iter_mut().position(|quota| use_quota(quota, &node));
        groups[index.expect("the quotas count every node")].members.insert(node, 0.0);
        layout.arcs.remove(&node);
    }
}

/// Divides `nodes` into groups of equal size, zone by zone. A zone that is divided has part of a ring
/// in two groups, which need not overlap. A zone that is too large for that is a group of its own.
fn plan_zone_counts<'a>(
    nodes: &[NodeId],
    group_count: usize,
    zones: &'a BTreeMap<NodeId, Zone>,
    view: &ClusterView,
) -> Vec<ZoneCounts<'a>> {
    let mut nodes = nodes.iter().copied().sorted_by_key(|node| zones.get(node)).collect_vec();
    let mut quotas = Vec::new();
    for remaining_count in (1..=group_count).rev() {
        let mut size = nodes.len().div_ceil(remaining_count);
        let zone_sizes = nodes.iter().filter_map(|node| zones.get(node)).dedup_with_count();
        if let Some((zone_size, zone)) = zone_sizes.max()
            && zone_size * remaining_count >= nodes.len()
        {
            nodes.sort_by_key(|node| zones.get(node) != Some(zone));
            let others = &nodes[zone_size..];
            if (1..=others.len()).contains(&(remaining_count - 1))
                && compute_memory_share(
                    others,
                    remaining_count - 1,
                    view.sizes.count_required_bytes(),
                    view,
                ) <= MAX_MEMORY_SHARE
            {
                size = zone_size;
            }
        }
        quotas
            .push(nodes.drain(..size).map(|node| zones.get(&node)).counts().into_iter().collect());
    }
    quotas
}

/// Returns `quotas` in the order of the groups whose members resemble them most.
fn match_quotas<'a>(
    groups: &[Group],
    quotas: Vec<ZoneCounts<'a>>,
    zones: &BTreeMap<NodeId, Zone>,
) -> Vec<ZoneCounts<'a>> {
    let rank_pair = |&(group_index, quota_index): &(usize, usize)| {
        let members = &groups[group_index].members;
        let counts = members.keys().map(|node| zones.get(node)).counts();
        let overlaps = quotas[quota_index]
            .iter()
            .map(|(zone, &count)| count.min(counts.get(zone).copied().unwrap_or(0)));
        Reverse((overlaps.sum::<usize>(), members.len()))
    };
    let pairs =
        (0..groups.len()).cartesian_product(0..quotas.len()).sorted_by_cached_key(rank_pair);
    let mut quotas = quotas.into_iter().map(Some).collect_vec();
    let mut matched = vec![None; groups.len()];
    for (group_index, quota_index) in pairs {
        if matched[group_index].is_none() {
            matched[group_index] = quotas[quota_index].take();
        }
    }
    matched.into_iter().flatten().collect()
}
