//! Starts and cancels drains. The controller then moves the groups.

use pinrank_catalog::NodeInfo;
use pinrank_core::{Error, ErrorCode, NodeId, Result};

use super::PlacementMap;
use super::map::{WorkerRecord, WorkerState};
use crate::context::Context;
use crate::{OfflineNode, caches, controller, tombstone, upload};

/// Records whether `node_id` is drained. Draining an offline node, whatever its roles, also
/// declares that its process has terminated and that its disk is destroyed.
pub(crate) async fn set_draining(
    context: &Context,
    node_id: NodeId,
    is_draining: bool,
) -> Result<()> {
    // All steps use one view, so that they agree on whether the node is offline.
    let nodes = context.get_nodes();
    let is_offline = nodes.iter().all(|node| node.id != node_id);
    let is_discarded = is_draining && is_offline;
    let had_uploads = is_discarded && upload::close_uploads(context, node_id).await?;
    let had_cache = is_discarded && caches::forget_disk_cache(&context.catalog, node_id).await?;
    let map = context.placement.refresh_map().await?;
    // The disk exists after all, and its missed deletions were not recorded.
    let is_disk_restored = !is_draining && map.is_discarded(node_id);
    // No marker covers the node's search files. A running node restores this record itself.
    if is_disk_restored && is_offline && !context.config.store.has_worker_copies() {
        let node = OfflineNode { node_id, address: map.workers[&node_id].address.clone() };
        caches::record_node_cache(&context.catalog, node, true).await?;
    }
    match set_worker_state(context, &nodes, node_id, is_draining).await {
        Err(error) if error.code == ErrorCode::NotFound && (had_uploads || had_cache) => {}
        outcome => outcome?,
    }
    if is_disk_restored {
        tombstone::write_markers(context, &context.placement.get_map(), vec![node_id]).await?;
    }
    // The controller's periodic round covers a failure of this call.
    let _ = controller::schedule_round(context).await;
    Ok(())
}

async fn set_worker_state(
    context: &Context,
    nodes: &[NodeInfo],
    node_id: NodeId,
    is_draining: bool,
) -> Result<()> {
    let workers = || nodes.iter().filter(|node| node.roles.fetch);
    let online_worker = workers().find(|node| node.id == node_id);
    let state = match (is_draining, nodes.iter().find(|node| node.id == node_id)) {
        (false, _) => WorkerState::Active,
        (true, Some(_)) => WorkerState::Draining,
        (true, None) => WorkerState::Discarded,
    };
    // A lost worker that has left the map is still known by its marker.
    let markers = tombstone::list_markers(&context.catalog).await?;
    let marker = markers.iter().find(|marker| marker.node.node_id == node_id);
    let edit = |map: &mut PlacementMap| {
        let address = (online_worker.map(|node| &node.address))
            .or(map.workers.get(&node_id).map(|worker| &worker.address))
            .or(marker.map(|marker| &marker.node.address))
            .ok_or_else(|| Error::not_found(format!("node {node_id} is not a fetch worker")))?;
        map.workers.insert(node_id, WorkerRecord { address: address.clone(), state });
        let remaining_count = workers().filter(|node| !map.is_draining(node.id)).count();
        let removes_replicas = is_draining && online_worker.is_some() && context.store.is_none();
        if removes_replicas && remaining_count < context.replica_count {
            return Err(Error::invalid_argument(format!(
                "draining node {node_id} would leave {remaining_count} online fetch workers for {} replicas",
                context.replica_count
            )));
        }
        Ok(())
    };
    context.placement.update_map(edit).await
}
