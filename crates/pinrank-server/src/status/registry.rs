//! The nodes that have run and have not been removed, so that one that is down stays visible.

use std::collections::HashSet;

use pinrank_catalog::{
    Catalog, Compare, NODE_PREFIX, NodeInfo, Operation, Transaction, encode_value,
};
use pinrank_core::{Error, ErrorCode, NodeId, Result};

use crate::context::NodeContext;

/// Call it after `node` has become a member, so that it never appears to be down.
pub(crate) async fn register_node(catalog: &Catalog, node: &NodeInfo) -> Result<()> {
    let put = Operation::put(format!("{NODE_PREFIX}{}", node.id), encode_value(node));
    catalog.transact_idempotent(Transaction::new([], [put])).await.map(drop)
}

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

/// Returns the members and the nodes that are down. A node whose address now belongs to a member
/// was replaced by it, and is removed.
pub(super) async fn list_nodes(context: &NodeContext) -> Result<(Vec<NodeInfo>, Vec<NodeInfo>)> {
    let catalog = context.tables.catalog();
    let entries = catalog.list(NODE_PREFIX).await?.entries;
    let members = context.membership.refresh().await?.to_vec();
    let (ids, addresses): (HashSet<_>, HashSet<_>) =
        members.iter().map(|node| (node.id, &node.address)).collect();
    let mut down_nodes = Vec::new();
    for entry in entries {
        match entry.decode::<NodeInfo>()? {
            node if ids.contains(&node.id) => {}
            node if addresses.contains(&node.address) => {
                let compare = Compare::mod_revision(&entry.key, entry.mod_revision);
                // The status must not depend on a write. The next call tries again.
                let _ = catalog
                    .transact(Transaction::new([compare], [Operation::delete(entry.key)]))
                    .await;
            }
            node => down_nodes.push(node),
        }
    }
    Ok((members, down_nodes))
}
