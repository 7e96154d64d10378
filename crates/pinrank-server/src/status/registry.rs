//! The nodes that have run and have not been removed, so that one that is down stays visible.

use std::collections::HashSet;

use pinrank_catalog::{Compare, KeyValue, NODE_PREFIX, NodeInfo, Operation, Transaction};
use pinrank_core::{Error, ErrorCode, NodeId, Result};

use crate::context::NodeContext;

/// Drains a node. Too few remaining workers refuse the drain of a running one, so the view must be current.
pub(crate) async fn drain_node(context: &NodeContext, node_id: NodeId) -> Result<()> {
    context.membership.resolve_liveness(node_id).await?;
    context.tables.storage().drain_node(node_id).await
}

/// Declares that the disk of a node that is down is destroyed, and forgets the node.
pub(crate) async fn declare_node_destroyed(context: &NodeContext, node_id: NodeId) -> Result<()> {
    context.membership.resolve_liveness(node_id).await?;
    let has_storage_record = context.tables.storage().declare_node_destroyed(node_id).await?;
    match remove_node(context, node_id).await {
        Err(error) if error.code == ErrorCode::NotFound && has_storage_record => Ok(()),
        outcome => outcome,
    }
}

/// Forgets a node that is down. It registers again if it restarts.
pub(crate) async fn remove_node(context: &NodeContext, node_id: NodeId) -> Result<()> {
    let (catalog, key) = (context.tables.catalog(), format!("{NODE_PREFIX}{node_id}"));
    let entry = catalog.get(&key).await?;
    let entry = entry.ok_or_else(|| Error::not_found(format!("node {node_id} is not listed")))?;
    if context.membership.resolve_liveness(node_id).await? {
        return Err(Error::conflict(format!("node {node_id} is running; stop it first")));
    }
    let compare = Compare::mod_revision(&key, entry.mod_revision);
    catalog
        .transact_idempotent(Transaction::new([compare], [Operation::delete(key)]))
        .await
        .map(drop)
}

/// Returns the members and the nodes that are down.
pub(super) async fn list_nodes(context: &NodeContext) -> Result<(Vec<NodeInfo>, Vec<NodeInfo>)> {
    let entries = context.tables.catalog().list(NODE_PREFIX).await?.entries;
    let members = context.membership.refresh().await?.to_vec();
    let member_ids: HashSet<_> = members.iter().map(|node| node.id).collect();
    let mut down_nodes: Vec<NodeInfo> =
        entries.iter().map(KeyValue::decode).collect::<Result<_>>()?;
    down_nodes.retain(|node| !member_ids.contains(&node.id));
    Ok((members, down_nodes))
}
