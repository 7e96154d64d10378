//! Maps a group to the addresses that serve it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pinrank_catalog::{NodeInfo, Zone};
use pinrank_core::GroupId;
use rand::seq::SliceRandom;

use super::count_zone_peers;
use crate::context::Context;
use crate::tombstone::is_discarded;

/// With a store, groups only spread reads and caches over the workers.
const STORE_GROUP_COUNT: u32 = 1 << 16;

pub(crate) fn choose_store_group() -> GroupId {
    GroupId(rand::random_range(0..STORE_GROUP_COUNT))
}

pub(crate) fn locate_group(context: &Context, group_id: GroupId) -> Vec<String> {
    let mut addresses = match context.store {
        Some(_) => rank_workers(context, group_id),
        None => locate_replicas(context, group_id),
    };
    addresses.sort_by_cached_key(|address| context.rpc_client.is_suspect(address));
    addresses
}

fn locate_replicas(context: &Context, group_id: GroupId) -> Vec<String> {
    let map = context.placement.get_map();
    let Some(group) = map.groups.get(&group_id) else { return Vec::new() };
    let addresses = context.list_addresses(&group.members);
    if addresses.is_empty() { locate_holders(context, group_id) } else { addresses }
}

/// Returns every address that may have the group's files. An offline member may have lost only its
/// catalog lease, and a joiner may have copied the file already.
pub(crate) fn locate_holders(context: &Context, group_id: GroupId) -> Vec<String> {
    let map = context.placement.get_map();
    let Some(group) = map.groups.get(&group_id) else { return Vec::new() };
    let holders = group.iter_holders().filter(|&holder| !is_discarded(context, &map, holder));
    holders.map(|holder| context.get_holder_address(&map, holder)).collect()
}

/// Any worker can serve a store's files. Rendezvous hashing keeps each cache's share stable. Each
/// choice is the first worker of a zone with the fewest earlier choices.
fn rank_workers(context: &Context, group_id: GroupId) -> Vec<String> {
    let nodes = context.get_nodes();
    // Node IDs are uniformly random, so a multiplication by an odd number mixes them enough.
    let multiplier = BuildHasherDefault::<DefaultHasher>::new().hash_one(group_id) | 1;
    let mut workers: Vec<_> = (nodes.iter().filter(|node| node.roles.fetch))
        .map(|node| ((u128::from_be_bytes(node.id.0) as u64).wrapping_mul(multiplier), node))
        .collect();
    let mut chosen: Vec<&NodeInfo> = Vec::new();
    // A reader always gets a second address to hedge to.
    for _ in 0..context.replica_count.max(2).min(workers.len()) {
        let (mut min_cost, mut best_index) = ((usize::MAX, 0), 0);
        for (index, &(rank, node)) in workers.iter().enumerate() {
            // Most workers are excluded by their rank, without a comparison of zones.
            if (0, rank) < min_cost {
                let zones = chosen.iter().map(|node| node.zone.as_ref());
                let cost = (count_zone_peers(node.zone.as_ref(), zones), rank);
                (min_cost, best_index) = (min_cost, best_index).min((cost, index));
            }
        }
        chosen.push(workers.swap_remove(best_index).1);
    }
    chosen.into_iter().map(|node| node.address.clone()).collect()
}

/// Returns the members of a group of replicas in random order, but those of this node's zone first.
pub(crate) fn locate_nearest(context: &Context, group_id: GroupId) -> Vec<String> {
    let mut addresses = locate_replicas(context, group_id);
    addresses.shuffle(&mut rand::rng());
    let map = context.placement.get_map();
    if let Some((zone, group)) = context.zone.as_ref().zip(map.groups.get(&group_id)) {
        let members = group.members.iter().filter(|member| map.get_zone(member) == Some(zone));
        let nearest = Vec::from_iter(members.map(|&id| context.get_holder_address(&map, id)));
        addresses.sort_by_key(|address| !nearest.contains(address));
    }
    addresses
}

/// Returns the addresses of the live fetch workers in `zone`.
pub(crate) fn list_zone_workers(context: &Context, zone: &Zone) -> Vec<String> {
    let nodes = context.get_nodes();
    let workers = nodes.iter().filter(|node| node.roles.fetch && node.zone.as_ref() == Some(zone));
    workers.map(|node| node.address.clone()).collect()
}
