//! Chooses the group for a new file.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::future::join_all;
use pinrank_catalog::NodeInfo;
use pinrank_core::{GroupId, NodeId, Result};
use rand::seq::IndexedRandom;

use crate::context::Context;
use crate::placement::{Group, PlacementMap, WritableGroups};
use crate::protocol::{GetUsage, SMALL_FILE_BYTES};

/// A large file goes to the emptiest of this many groups. See journal/placement-groups.md.
const CANDIDATE_COUNT: usize = 4;
/// A writer that is a worker also considers this many of its own groups, because its own replica
/// does not cross the network.
const LOCAL_CANDIDATE_COUNT: usize = 2;
/// It prefers them unless their members hold this many more files of the same length, and also
/// this fraction more bytes. Without the fraction, writers that are slightly ahead would send
/// every copy to the slower ones.
const LOCAL_EXCESS_FILE_COUNT: u64 = 8;
const LOCAL_EXCESS_DIVISOR: u128 = 8;
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns a writable group without `avoided_workers`, creating one if necessary, or `None` if too
/// few workers remain.
pub(super) async fn select_group(
    context: &Context,
    length: u64,
    avoided_workers: &HashSet<NodeId>,
) -> Result<Option<(GroupId, Group)>> {
    let (nodes, map) = (context.get_nodes(), context.placement.get_map());
    let (suspects, mut workers): (Vec<&NodeInfo>, Vec<_>) = nodes
        .iter()
        .filter(|node| {
            node.roles.fetch && !avoided_workers.contains(&node.id) && !map.is_draining(node.id)
        })
        .partition(|node| context.rpc_client.is_suspect(&node.address));
    if workers.len() < context.replica_count {
        workers.extend(suspects);
    }
    if workers.len() < context.replica_count {
        return Ok(None);
    }
    let worker_ids = workers.iter().map(|node| node.id).collect();
    let sample_groups = |map: &PlacementMap| {
        if length <= SMALL_FILE_BYTES {
            return Vec::from_iter(map.find_writable_group(&worker_ids));
        }
        let (groups, rng) = (WritableGroups::new(map, &worker_ids), &mut rand::rng());
        let local_groups = groups.sample_member_groups(context.node_id, LOCAL_CANDIDATE_COUNT, rng);
        [groups.sample_groups(CANDIDATE_COUNT, rng), local_groups].concat()
    };
    let mut candidates = sample_groups(&map);
    if candidates.is_empty() {
        // The writer adds the group itself, so that writes do not depend on the controller.
        let add_group = |map: &mut PlacementMap| {
            // A drain may have begun since `workers` was computed.
            let workers = Vec::from_iter(workers.iter().filter(|node| !map.is_draining(node.id)));
            if workers.len() >= context.replica_count && sample_groups(map).is_empty() {
                let members: Vec<_> =
                    workers.choose_multiple(&mut rand::rng(), context.replica_count).collect();
                members.iter().for_each(|node| map.register_worker(node.id, &node.address));
                map.add_group(members.iter().map(|node| node.id).collect());
            }
            Ok(())
        };
        context.placement.update_map(add_group).await?;
        candidates = sample_groups(&context.placement.get_map());
    }
    if candidates.len() <= 1 {
        return Ok(candidates.pop());
    }
    Ok(select_emptiest_group(context, length, candidates).await)
}

/// Asks the members for their usage. A member that is silent or full makes its group the last choice.
async fn select_emptiest_group(
    context: &Context,
    length: u64,
    candidates: Vec<(GroupId, Group)>,
) -> Option<(GroupId, Group)> {
    let members: HashSet<NodeId> =
        candidates.iter().flat_map(|(_, group)| &group.members).copied().collect();
    let probes = members.into_iter().map(|member| async move {
        let usage = context
            .rpc_client
            .call(&context.get_address(member)?, &GetUsage, PROBE_TIMEOUT)
            .await
            .ok()?;
        (usage.available_bytes >= length).then_some((member, usage.stored_bytes))
    });
    let stored_bytes: HashMap<_, _> = join_all(probes).await.into_iter().flatten().collect();
    let get_bytes = |member: &NodeId| u128::from(*stored_bytes.get(member).unwrap_or(&u64::MAX));
    candidates.into_iter().min_by_key(|(_, group)| {
        let byte_count: u128 = group.members.iter().map(get_bytes).sum();
        let excess_bytes =
            u128::from(LOCAL_EXCESS_FILE_COUNT * length).max(byte_count / LOCAL_EXCESS_DIVISOR);
        byte_count + if group.members.contains(&context.node_id) { 0 } else { excess_bytes }
    })
}
