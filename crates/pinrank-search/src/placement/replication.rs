//! Whether every shard has all its replicas. The stored assignment says only who should have them, so
//! each owner is asked for the segments of the tables' latest versions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use pinrank_catalog::NodeInfo;
use pinrank_core::{NodeId, Result};
use pinrank_rpc::RpcClient;
use pinrank_table::{SegmentRef, ShardId, Tables};
use serde::Serialize;
use tokio::time::timeout;

use super::assignment::Assignment;
use super::drain::StoredPlacement;
use super::planner::{GetNodeReport, NodeReport};

const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether another search node may be stopped.
#[derive(Debug, Serialize)]
pub struct SearchReplication {
    /// Whether `blockers` is empty.
    pub is_replicated: bool,
    /// Each node that lacks shards which it owns, or owns shards although it is drained, and whatever
    /// else leaves a shard with fewer replicas or zones than planned.
    pub blockers: Vec<String>,
    /// The nodes that [`set_search_drain`](super::set_search_drain) has drained.
    pub drained_nodes: BTreeSet<NodeId>,
    /// Whether some rows cannot be searched, because all live search nodes are drained and none holds them.
    #[serde(skip)]
    pub has_only_drained_nodes: bool,
}

/// `members` are the live nodes.
pub async fn get_search_replication(
    tables: &Tables,
    rpc_client: &RpcClient,
    members: &[&NodeInfo],
) -> Result<SearchReplication> {
    let (segments, table_blockers) = list_latest_segments(tables).await?;
    let StoredPlacement { assignment, drained_nodes, .. } =
        StoredPlacement::read(tables.catalog()).await?;
    let search_nodes = members.iter().filter(|node| node.roles.search);
    let live_nodes = BTreeMap::from_iter(search_nodes.map(|&node| (node.id, node)));
    let groups = assignment.groups.iter();
    let holders = groups.flat_map(|group| group.members.keys().chain(&group.owners));
    let holders = BTreeSet::from_iter(holders.copied());
    let describe_blocker = async |node: NodeId| {
        let (is_drained, is_member) = (drained_nodes.contains(&node), assignment.has_member(node));
        let cause = match (holders.contains(&node), live_nodes.get(&node)) {
            (false, _) if is_drained => return None,
            (false, _) => "has not been given its shards",
            (true, None) if is_member && is_drained => {
                "is drained and down; its shards move once other search nodes have the memory for them"
            }
            (true, _) if is_member && is_drained => {
                "is drained, and keeps its shards until the other search nodes have the memory for \
                 them, also in leased and tagged versions"
            }
            (true, Some(_)) if is_drained => "is handing over its shards",
            (true, Some(_)) if assignment.unready_nodes.contains(&node) => {
                "is loading its shards, or does not answer the assignment controller"
            }
            (true, Some(info)) if has_unplanned_zone(&assignment, info) => {
                "has not been given the shards for its zone"
            }
            (true, Some(info)) => check_owner(rpc_client, &assignment, info, &segments).await?,
            (true, None) if is_member => {
                "is down; its shards move after 60 to 120 s, if the other search nodes have the \
                 memory for them, also in leased and tagged versions"
            }
            (true, None) => "is down, and its shards are being loaded elsewhere",
        };
        Some(format!("search node {node} {cause}"))
    };
    let nodes = holders.iter().chain(live_nodes.keys()).copied().sorted().dedup();
    let node_blockers = join_all(nodes.map(describe_blocker)).await;
    let mut blockers = Vec::from_iter(node_blockers.into_iter().flatten().chain(table_blockers));
    let shards = BTreeSet::from_iter(segments.iter().map(|segment| segment.shard));
    if assignment.groups.is_empty() && !shards.is_empty() {
        blockers.push(format!("{} shards have no search node", shards.len()));
    } else if let count @ 1.. = count_unspread_shards(&assignment, &shards) {
        blockers.push(format!("{count} shards are moving to separate search nodes or zones"));
    }
    let is_unserved = |&shard: &ShardId| {
        !assignment.list_holders(shard).any(|node| live_nodes.contains_key(&node))
    };
    let has_only_drained_nodes = !live_nodes.is_empty()
        && live_nodes.keys().all(|node| drained_nodes.contains(node))
        && shards.iter().any(is_unserved);
    let is_replicated = blockers.is_empty();
    Ok(SearchReplication { is_replicated, blockers, drained_nodes, has_only_drained_nodes })
}

/// Also returns a blocker for each table whose latest version may become readable later.
async fn list_latest_segments(tables: &Tables) -> Result<(Vec<SegmentRef>, Vec<String>)> {
    let heads = tables.list_intact_heads().await?;
    let loads = heads.iter().map(|&(_, id)| timeout(READ_TIMEOUT, tables.get_snapshot(id)));
    let (mut segments, mut blockers) = (Vec::new(), Vec::new());
    for ((table, _), outcome) in heads.iter().zip(join_all(loads).await) {
        match outcome {
            Ok(Ok(head)) => segments.extend(head.list_segments()),
            Ok(Err(error)) if !error.is_retryable() => {}
            _ => blockers.push(format!("the latest version of table '{table}' cannot be read")),
        }
    }
    Ok((segments, blockers))
}

/// Returns why `node` does not count as a replica of its part of `segments`, if it does not.
async fn check_owner(
    rpc_client: &RpcClient,
    assignment: &Assignment,
    node: &NodeInfo,
    segments: &[SegmentRef],
) -> Option<&'static str> {
    let is_owned = |segment: &&SegmentRef| {
        assignment.groups.iter().any(|group| group.get_owner(segment.shard) == node.id)
    };
    let owned = segments.iter().filter(is_owned);
    let segment_ids = owned.clone().map(|segment| segment.file.id).collect();
    let request = GetNodeReport { node_id: node.id, was_missing: false, segment_ids };
    let Ok(report) = rpc_client.call(&node.address, &request, READ_TIMEOUT).await else {
        return Some("does not answer");
    };
    let NodeReport { missing_segment_count, loaded_shards, .. } = &report;
    let is_complete = match missing_segment_count {
        Some(count) => *count == 0,
        None => owned.map(|segment| segment.shard).all(|shard| loaded_shards.contains(&shard)),
    };
    // A node that lacks the memory loads segments for each request, and no wait changes that.
    let is_full = report.required_bytes > report.budget_bytes;
    (report.is_recovering || !(is_complete || is_full)).then_some("is loading its shards")
}

/// Returns whether the controller has yet to see the zone of `node`. One of release 0.2.0 has no arcs.
fn has_unplanned_zone(assignment: &Assignment, node: &NodeInfo) -> bool {
    let layout = &assignment.layout.0;
    layout.arcs.contains_key(&node.id) && layout.zones.get(&node.id) != node.zone.as_ref()
}

/// Counts the `shards` whose owners are fewer nodes than their planned owners, or are in one zone
/// unlike those.
fn count_unspread_shards(assignment: &Assignment, shards: &BTreeSet<ShardId>) -> usize {
    let layout = &assignment.layout.0;
    let measure_spread = |nodes: Vec<NodeId>| {
        let is_in_one_zone = nodes.iter().map(|node| layout.zones.get(node)).all_equal();
        (nodes.iter().unique().count(), !is_in_one_zone)
    };
    let is_unspread = |shard: &&ShardId| {
        let planned = layout.arcs.iter().filter(|(_, arc)| arc.contains_shard(**shard));
        let planned = measure_spread(planned.map(|(&node, _)| node).collect());
        let owners = assignment.groups.iter().map(|group| group.get_owner(**shard));
        let current = measure_spread(owners.collect());
        current.0 < planned.0 || !current.1 && planned.1
    };
    shards.iter().filter(is_unspread).count()
}
