//! Drains of search nodes.

use std::collections::BTreeSet;
use std::time::Duration;

use pinrank_catalog::{
    Catalog, Compare, FormatLevel, KeyValue, Operation, Transaction, encode_record,
};
use pinrank_core::{NodeId, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::assignment::{ASSIGNMENT_KEY, Assignment};

const DRAINS_KEY: &str = "search/drains";
/// The prefix of [`ASSIGNMENT_KEY`] and [`DRAINS_KEY`].
const SEARCH_PREFIX: &str = "search/";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);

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
        let StoredPlacement { drains_revision, mut drained_nodes, .. } =
            StoredPlacement::read(catalog).await?;
        if drained_nodes.contains(&node_id) == is_drained {
            return Ok(is_drained);
        }
        catalog
            .require_format_level(FormatLevel::RELEASE_0_3, "the drain of a search node")
            .await?;
        // A node that is no longer listed stays in the record, because it may start again.
        drained_nodes.remove(&node_id);
        drained_nodes.extend(is_drained.then_some(node_id));
        let put = Operation::put(DRAINS_KEY, encode_record(&DrainRecord { drained_nodes }));
        let compare = Compare::mod_revision(DRAINS_KEY, drains_revision);
        if catalog.transact(Transaction::new([compare], [put])).await?.succeeded {
            if !is_drained {
                wait_for_cancellation(catalog, node_id).await;
            }
            return Ok(!is_drained);
        }
    }
}

/// Returns once the controller has seen that a live node is no longer drained, so that the node's
/// readiness covers the shards that it gets. Without a controller, it returns after a timeout.
async fn wait_for_cancellation(catalog: &Catalog, node_id: NodeId) {
    let is_drained =
        |stored: StoredPlacement| stored.assignment.layout.0.drained_nodes.contains(&node_id);
    let poll_assignment = async {
        while StoredPlacement::read(catalog).await.is_ok_and(is_drained) {
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(CONTROLLER_TIMEOUT, poll_assignment).await.ok();
}
