//! Keeps a cluster in which no node runs from starting until every coordinator has verified its catalog.
//!
//! A catalog that is restored from a copy of its files shows no sign of that. Only the coordinator that
//! acknowledged a later write is certain to have evidence of it. See journal/catalog-history.md.

use std::collections::HashSet;
use std::time::Duration;

use pinrank_core::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use super::admission::Admission;
use super::verifier::{WITNESS_PREFIX, check_no_rollback, format_witness_key};
use crate::{
    KeyRange, NODE_PREFIX, NodeInfo, Operation, RangeQuery, Revision, Transaction, encode_record,
};

/// Followed by the ID of a starting node that has verified the catalog for a coordinator.
const CONFIRMATION_PREFIX: &str = "cluster/cold-start/";
/// One attempt outlasts the pause between the attempts of another node, so that the two overlap.
const POLL_DELAYS_MS: [u64; 11] = [10, 20, 40, 80, 100, 200, 200, 400, 400, 800, 800];

#[derive(Serialize, Deserialize)]
struct Confirmation {
    node_id: NodeId,
    /// A node that has taken the address of a coordinator replaces it.
    address: String,
}

/// The registered coordinators that have run on the catalog's present history.
pub(super) struct Coordinators {
    nodes: Vec<NodeInfo>,
    /// The revision of the listing. An earlier confirmation may be part of a backup.
    revision: Revision,
    /// Changes whenever a coordinator starts, so an option that is left in place has no effect.
    override_id: u64,
}

impl Admission<'_> {
    /// Returns once another node serves, or every coordinator has confirmed the catalog since this
    /// call began. Call it after this node's own evidence has verified the catalog.
    pub async fn wait_for_coordinators(&self) -> Result<()> {
        if self.has_serving_peer().await? {
            return Ok(());
        }
        let (catalog, coordinators) = (&self.verifier.catalog, self.list_coordinators().await?);
        let mut missing_nodes = Vec::from_iter(&coordinators.nodes);
        missing_nodes.retain(|node| !is_represented_by(node, self.node_id, &self.options.address));
        for delay in POLL_DELAYS_MS.map(Duration::from_millis) {
            if missing_nodes.is_empty() {
                return Ok(());
            }
            for entry in catalog.list(CONFIRMATION_PREFIX).await?.entries {
                let Confirmation { node_id, address } = entry.decode_record()?;
                if entry.mod_revision > coordinators.revision {
                    missing_nodes.retain(|node| !is_represented_by(node, node_id, &address));
                }
            }
            // It follows the listing, so that each node in that also sees a new confirmation.
            self.confirm_catalog(&coordinators).await?;
            check_no_rollback(&self.verifier.read_view(self.node_id).await?.state)?;
            if missing_nodes.is_empty() || self.has_serving_peer().await? {
                return Ok(());
            }
            catalog.sleep_with_jitter(delay).await;
        }
        let override_id = coordinators.override_id;
        if self.options.lost_coordinators_id == Some(override_id) {
            tracing::warn!(?missing_nodes, "starting without these coordinators");
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "no other node is running, and the catalog may lack writes that are known to the \
             coordinators that have not started ({} in all, including {}); start them, or, if they \
             are lost and the catalog was not restored, start one node with \
             --lost-coordinators={override_id}",
            missing_nodes.len(),
            missing_nodes[0].address
        )))
    }

    /// Tells the other starting nodes that this one does not disprove the catalog, if they wait for it.
    pub async fn confirm_catalog(&self, coordinators: &Coordinators) -> Result<()> {
        let (node_id, address) = (self.node_id, self.options.address.clone());
        if coordinators.nodes.iter().any(|node| is_represented_by(node, node_id, &address)) {
            let record = encode_record(&Confirmation { node_id, address });
            let put = Operation::put(format!("{CONFIRMATION_PREFIX}{node_id}"), record);
            self.verifier.catalog.transact_idempotent(Transaction::new([], [put])).await?;
        }
        Ok(())
    }

    pub async fn list_coordinators(&self) -> Result<Coordinators> {
        let catalog = &self.verifier.catalog;
        // The acceptance of a rollback deletes these keys, so nothing is awaited after it.
        let query = RangeQuery::new(KeyRange::prefix(WITNESS_PREFIX)).with_keys_only();
        let witnesses = catalog.read_range(query).await?;
        let keys = HashSet::<_>::from_iter(witnesses.entries.into_iter().map(|entry| entry.key));
        let (mut nodes, mut hasher) = (Vec::new(), blake3::Hasher::new());
        for entry in catalog.list(NODE_PREFIX).await?.entries {
            let node: NodeInfo = entry.decode()?;
            if node.roles.coordinator && keys.contains(&format_witness_key(node.id)) {
                hasher.update(&node.id.0).update(&entry.mod_revision.to_le_bytes());
                nodes.push(node);
            }
        }
        let hash = hasher.finalize();
        let override_id = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
        Ok(Coordinators { nodes, revision: witnesses.revision, override_id })
    }
}

/// Returns whether the node `node_id` at `address` is `coordinator`, or has replaced its directory.
fn is_represented_by(coordinator: &NodeInfo, node_id: NodeId, address: &str) -> bool {
    coordinator.id == node_id || coordinator.address == address
}
