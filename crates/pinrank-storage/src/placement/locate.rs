//! Maps a group to the addresses that serve it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pinrank_core::GroupId;

use crate::context::Context;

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
    let addresses: Vec<_> =
        group.members.iter().filter_map(|&member| context.get_address(member)).collect();
    if addresses.is_empty() { locate_holders(context, group_id) } else { addresses }
}

/// Returns every address that may have the group's files. An offline member may have lost only its
/// catalog lease, and a joiner may have copied the file already.
pub(crate) fn locate_holders(context: &Context, group_id: GroupId) -> Vec<String> {
    let map = context.placement.get_map();
    let Some(group) = map.groups.get(&group_id) else { return Vec::new() };
    group.iter_holders().map(|holder| context.get_holder_address(&map, holder)).collect()
}

/// Any worker can serve a store's files. Rendezvous hashing keeps each cache's share stable.
fn rank_workers(context: &Context, group_id: GroupId) -> Vec<String> {
    let nodes = context.get_nodes();
    // Node IDs are uniformly random, so a multiplication by an odd number mixes them enough.
    let multiplier = BuildHasherDefault::<DefaultHasher>::new().hash_one(group_id) | 1;
    let mut workers: Vec<_> = nodes
        .iter()
        .filter(|node| node.roles.fetch)
        .map(|node| {
            ((u128::from_be_bytes(node.id.0) as u64).wrapping_mul(multiplier), &node.address)
        })
        .collect();
    // A reader always gets a second address to hedge to.
    let address_count = context.replica_count.max(2);
    if workers.len() > address_count {
        workers.select_nth_unstable(address_count);
        workers.truncate(address_count);
    }
    workers.sort_unstable();
    workers.into_iter().map(|(_, address)| address.clone()).collect()
}
