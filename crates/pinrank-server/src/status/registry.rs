//! The nodes that have run and have not been removed, so that one that is down stays visible.

use std::collections::HashSet;

use pinrank_catalog::{
    Compare, FormatLevel, KeyValue, NODE_PREFIX, NodeInfo, Operation, Transaction,
};
use pinrank_core::{Error, ErrorCode, NodeId, Result};
use pinrank_search::set_search_drain;

use crate::context::NodeContext;

/// Drains a node. Too few remaining workers refuse the drain of a running one, so the view must be current.
pub(crate) async fn drain_node(context: &NodeContext, node_id: NodeId) -> Result<()> {
    context.membership.resolve_liveness(node_id).await?;
    let (has_search_role, has_fetch_role) = read_roles(context, node_id).await?;
    if has_search_role && !has_fetch_role {
        return set_search_drain(context.tables.catalog(), node_id, true).await.map(drop);
    }
    context.tables.storage().drain_node(node_id).await?;
    drain_search_role(context, node_id, has_search_role).await
}

/// Lets a node hold files and shards again.
pub(crate) async fn cancel_drain(context: &NodeContext, node_id: NodeId) -> Result<()> {
    let was_drained = set_search_drain(context.tables.catalog(), node_id, false).await?;
    let has_search_role = was_drained || read_roles(context, node_id).await?.0;
    match context.tables.storage().cancel_drain(node_id).await {
        Err(error) if error.code == ErrorCode::NotFound && has_search_role => Ok(()),
        outcome => outcome,
    }
}

/// Returns whether a listed node has the search role, and whether it has the fetch role.
async fn read_roles(context: &NodeContext, node_id: NodeId) -> Result<(bool, bool)> {
    let entry = context.tables.catalog().get(&format!("{NODE_PREFIX}{node_id}")).await?;
    let node: Option<NodeInfo> = entry.map(|entry| entry.decode()).transpose()?;
    Ok(node.map_or((false, false), |node| (node.roles.search, node.roles.fetch)))
}

/// Before an upgrade is finalized, the node keeps its shards, as it would under release 0.2.0.
async fn drain_search_role(context: &NodeContext, node_id: NodeId, has_role: bool) -> Result<()> {
    let catalog = context.tables.catalog();
    if has_role && catalog.read_format_level().await? >= FormatLevel::RELEASE_0_3 {
        set_search_drain(catalog, node_id, true).await?;
    }
    Ok(())
}

/// Declares that the disk of a node that is down is destroyed, and forgets the node.
pub(crate) async fn declare_node_destroyed(context: &NodeContext, node_id: NodeId) -> Result<()> {
    context.membership.resolve_liveness(node_id).await?;
    let has_storage_record = context.tables.storage().declare_node_destroyed(node_id).await?;
    drain_search_role(context, node_id, read_roles(context, node_id).await?.0).await?;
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
        return Err(Error::conflict(format!(
            "node {node_id} is running, or crashed less than 1.5 times its --member-ttl-seconds \
             ago; stop it, and wait until `status` lists it as down"
        )));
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
