//! Drains of search nodes, and whether every shard has all its replicas.

use std::collections::BTreeSet;

use pinrank_catalog::{
    Catalog, Compare, FormatLevel, KeyValue, NODE_PREFIX, NodeInfo, Operation, Transaction,
    encode_record,
};
use pinrank_core::{NodeId, Result};
use serde::{Deserialize, Serialize};

use super::assignment::{ASSIGNMENT_KEY, Assignment};

const DRAINS_KEY: &str = "search/drains";
/// The prefix of [`ASSIGNMENT_KEY`] and [`DRAINS_KEY`].
const SEARCH_PREFIX: &str = "search/";

#[derive(Default, Serialize, Deserialize)]
struct DrainRecord {
    drained_nodes: BTreeSet<NodeId>,
}

/// The assignment and the drains, as of one revision of the catalog.
pub(super) struct StoredPlacement {
    pub assignment: Assignment,
    /// The `mod_revision` of each key, or 0 if it is absent.
    pub assignment_revision: i64,
    drains_revision: i64,
    pub drained_nodes: BTreeSet<NodeId>,
}

impl StoredPlacement {
    /// Both are only hints, so a value that cannot be decoded counts as empty, and is replaced.
    pub async fn read(catalog: &Catalog) -> Result<Self> {
        let entries = catalog.list(SEARCH_PREFIX).await?.entries;
        let [assignment, drains] =
            [ASSIGNMENT_KEY, DRAINS_KEY].map(|key| entries.iter().find(|entry| entry.key == key));
        let get_revision = |entry: Option<&KeyValue>| entry.map_or(0, |entry| entry.mod_revision);
        let record: Option<DrainRecord> = drains.and_then(|entry| entry.decode_record().ok());
        Ok(Self {
            assignment: assignment.and_then(|entry| entry.decode().ok()).unwrap_or_default(),
            assignment_revision: get_revision(assignment),
            drains_revision: get_revision(drains),
            drained_nodes: record.unwrap_or_default().drained_nodes,
        })
    }
}

/// Starts or cancels the handover of a search node's shards, and returns whether it was drained before.
/// A drain lasts until it is cancelled, also if the node restarts.
pub async fn set_search_drain(
    catalog: &Catalog,
    node_id: NodeId,
    is_drained: bool,
) -> Result<bool> {
    loop {
        let StoredPlacement { assignment, drains_revision, mut drained_nodes, .. } =
            StoredPlacement::read(catalog).await?;
        if drained_nodes.contains(&node_id) == is_drained {
            return Ok(is_drained);
        }
        catalog
            .require_format_level(FormatLevel::RELEASE_0_3, "the drain of a search node")
            .await?;
        // Nodes that were removed leave the record, so that it does not grow with each replacement.
        let entries = catalog.list(NODE_PREFIX).await?.entries;
        let listed: Vec<NodeInfo> = entries.iter().map(KeyValue::decode).collect::<Result<_>>()?;
        drained_nodes.retain(|&node| {
            node != node_id
                && (assignment.has_member(node) || listed.iter().any(|info| info.id == node))
        });
        drained_nodes.extend(is_drained.then_some(node_id));
        let put = Operation::put(DRAINS_KEY, encode_record(&DrainRecord { drained_nodes }));
        let compare = Compare::mod_revision(DRAINS_KEY, drains_revision);
        if catalog.transact(Transaction::new([compare], [put])).await?.succeeded {
            return Ok(!is_drained);
        }
    }
}

/// Whether another search node may be stopped.
#[derive(Debug, Serialize)]
pub struct SearchReplication {
    /// Whether `blockers` is empty.
    pub is_replicated: bool,
    /// Each node that lacks shards which it owns, or owns shards although it is drained.
    pub blockers: Vec<String>,
    /// The nodes that [`set_search_drain`] has drained.
    pub drained_nodes: BTreeSet<NodeId>,
}

/// `members` are the live nodes.
pub async fn get_search_replication(
    catalog: &Catalog,
    members: &[&NodeInfo],
) -> Result<SearchReplication> {
    let StoredPlacement { assignment, drained_nodes, .. } = StoredPlacement::read(catalog).await?;
    let live_nodes =
        BTreeSet::from_iter(members.iter().filter(|node| node.roles.search).map(|node| node.id));
    let holders = BTreeSet::from_iter(
        assignment
            .groups
            .iter()
            .flat_map(|group| group.members.keys().chain(&group.owners))
            .copied(),
    );
    let describe_blocker = |&node: &NodeId| {
        let (is_drained, is_member) = (drained_nodes.contains(&node), assignment.has_member(node));
        let cause = match (holders.contains(&node), live_nodes.contains(&node)) {
            (false, _) if is_drained => return None,
            (false, _) => "has not been given its shards",
            (true, _) if is_drained && is_member => {
                "is drained, and keeps its shards until the other search nodes have the memory for them"
            }
            (true, true) if is_drained => "is handing over its shards",
            (true, true) if assignment.unready_nodes.contains(&node) => {
                "is loading its shards, or does not answer the assignment controller"
            }
            (true, true) => return None,
            (true, false) if is_member => {
                "is down; its shards move after 60 to 120 s, if the other search nodes have the memory"
            }
            (true, false) => "is down, and its shards are being loaded elsewhere",
        };
        Some(format!("search node {node} {cause}"))
    };
    let blockers = Vec::from_iter(holders.union(&live_nodes).filter_map(describe_blocker));
    Ok(SearchReplication { is_replicated: blockers.is_empty(), blockers, drained_nodes })
}
