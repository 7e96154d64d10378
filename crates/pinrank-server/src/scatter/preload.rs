//! Has search nodes load the files of a version before it is published. If that fails, queries load
//! them on demand.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use itertools::Itertools;
use pinrank_core::{FileId, FileRef, Result, TableId, TableSchema};
use pinrank_rpc::Request;
use pinrank_table::{Preloader, SegmentRef, Snapshot};

use super::SearchCluster;
use super::replica_choice::Availability;
use super::routes::NodeSet;
use crate::search::capacity::{GetCapacity, estimate_required_bytes};
use crate::search::placement::{Placement, ShardId};
use crate::search::protocol::{PreloadPatchFiles, PreloadSegments};

/// Capacity is checked when a table grows past a multiple of this, so most small writes skip it.
const CAPACITY_CHECK_BYTES: usize = 1 << 20;
const CAPACITY_TIMEOUT: Duration = Duration::from_millis(500);

#[async_trait]
impl Preloader for SearchCluster {
    /// Accepts the write if any group can hold the table. A node that does not answer has room.
    async fn check_capacity(
        &self,
        table_id: TableId,
        schema: &TableSchema,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) -> Result<()> {
        let count_bytes = |segments: &[SegmentRef]| -> usize {
            segments.iter().map(|segment| estimate_required_bytes(schema, segment, true)).sum()
        };
        let retained_bytes = count_bytes(retained);
        let Ok(node_set) = self.state.routes.get_node_set() else { return Ok(()) };
        if retained_bytes % CAPACITY_CHECK_BYTES + count_bytes(added) < CAPACITY_CHECK_BYTES {
            return Ok(());
        }
        let capacities = join_all(node_set.nodes.iter().map(async |node| {
            let is_ready = node.get_availability() == Availability::Ready;
            let (address, request) =
                (is_ready.then_some(&node.member.address)?, GetCapacity(table_id));
            node.rpc_client.call(address, &request, CAPACITY_TIMEOUT).await.ok()
        }));
        let (capacities, segments) = (capacities.await, retained.iter().chain(added));
        let placement = Placement::compute(&node_set.topology, segments.clone(), None);
        let mut required_bytes = vec![0; capacities.len()];
        for segment in segments {
            for &owner in placement.get_owner_indexes(ShardId::from_segment(segment.file.id)) {
                let stores_rows =
                    capacities[usize::from(owner)].is_none_or(|node| node.stores_rows);
                required_bytes[usize::from(owner)] +=
                    estimate_required_bytes(schema, segment, stores_rows);
            }
        }
        let check_node = |index: usize| {
            let address = &node_set.nodes[index].member.address;
            capacities[index].map_or(Ok(()), |capacity| {
                capacity.check_table(address, schema, required_bytes[index])
            })
        };
        let groups = node_set.topology.groups.iter();
        groups
            .map(|group| group.clone().try_for_each(check_node))
            .reduce(Result::or)
            .unwrap_or(Ok(()))
    }

    /// Preloads the `added` segments, and then the `retained` ones that they displace to another
    /// node. The order matters: a displaced segment's previous owner still serves it, but every
    /// search waits for an added one, so that must not queue behind the others.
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
        for (segments, is_added) in [(added, true), (retained, false)] {
            let mut loads = Vec::new();
            for segment in segments {
                let shard = ShardId::from_segment(segment.file.id);
                let is_new =
                    |owner: &&u16| is_added || !current.get_owner_indexes(shard).contains(owner);
                let owners = next.get_owner_indexes(shard).iter().filter(is_new);
                loads.extend(owners.map(|&owner| (owner, *segment)));
            }
            let create_request =
                |segments| PreloadSegments { table_id, schema: schema.clone(), segments };
            send_preloads(&node_set, loads, create_request).await;
        }
    }

    async fn preload_patch_files(&self, snapshot: &Snapshot, files: &[(FileId, FileRef)]) {
        let Ok(routes) = self.state.routes.get_routes(snapshot) else { return };
        let loads = files.iter().flat_map(|&(segment_id, file)| {
            let owners = routes.get_owner_indexes(ShardId::from_segment(segment_id));
            owners.iter().map(move |&owner| (owner, (segment_id, file)))
        });
        let loads = loads.unique().collect();
        let create_request = |files| PreloadPatchFiles { schema: snapshot.schema.clone(), files };
        send_preloads(&routes.node_set, loads, create_request).await;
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
