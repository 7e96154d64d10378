//! Has search nodes load the files of a version before it is published. If that fails, queries load
//! them on demand.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::join_all;
use itertools::Itertools;
use pinrank_core::{FileId, FileRef, TableId, TableSchema};
use pinrank_rpc::Request;
use pinrank_table::{Preloader, SegmentRef, Snapshot};

use super::SearchCluster;
use super::routes::NodeSet;
use crate::search::placement::{Placement, ShardId};
use crate::search::protocol::{PreloadPatchFiles, PreloadSegments};

#[async_trait]
impl Preloader for SearchCluster {
    /// Preloads the `added` segments, and the `retained` ones that they displace to another node.
    async fn preload_segments(
        &self,
        table_id: TableId,
        schema: &Arc<TableSchema>,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) {
        let Ok(node_set) = self.state.routes.get_node_set() else { return };
        let topology = &node_set.topology;
        let current = (self.state.routes.get_newest_placement(table_id))
            .filter(|current| Arc::ptr_eq(&current.topology, topology))
            .unwrap_or_else(|| Placement::compute(topology, retained, None));
        let next = Placement::compute(topology, retained.iter().chain(added), Some(&current));
        let mut loads = Vec::new();
        for (index, segment) in retained.iter().chain(added).enumerate() {
            let shard = ShardId::from_segment(segment.file.id);
            let is_new = |owner: &&u16| {
                index >= retained.len() || !current.get_owner_indexes(shard).contains(owner)
            };
            loads.extend(
                next.get_owner_indexes(shard).iter().filter(is_new).map(|&owner| (owner, *segment)),
            );
        }
        send_preloads(&node_set, loads, |segments| PreloadSegments {
            schema: schema.clone(),
            segments,
        })
        .await;
    }

    async fn preload_patch_files(&self, snapshot: &Snapshot, files: &[(FileId, FileRef)]) {
        let Ok(routes) = self.state.routes.get_routes(snapshot) else { return };
        let loads = files.iter().flat_map(|&(segment_id, file)| {
            let owners = routes.get_owner_indexes(ShardId::from_segment(segment_id));
            owners.iter().map(move |&owner| (owner, file))
        });
        let loads = loads.unique().collect();
        send_preloads(&routes.node_set, loads, |files| PreloadPatchFiles { files }).await;
    }
}

/// Sends each node one request for its items. `loads` pairs node indexes with items.
async fn send_preloads<T, R: Request<Response = ()>>(
    node_set: &NodeSet,
    loads: Vec<(u16, T)>,
    create_request: impl Fn(Vec<T>) -> R,
) {
    let calls = loads.into_iter().into_group_map().into_iter().map(|(index, items)| {
        let (node, request) = (&node_set.nodes[usize::from(index)], create_request(items));
        async move {
            if let Err(error) = node.preload(&request).await {
                tracing::debug!(%error, "preloading failed; queries will load on demand");
            }
        }
    });
    join_all(calls).await;
}
