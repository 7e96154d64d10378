//! The nodes that probably hold each shard of a snapshot.

use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use parking_lot::Mutex;
use pinrank_catalog::Membership;
use pinrank_core::{Error, Result, SnapshotId, TableId};
use pinrank_rpc::RpcClient;
use pinrank_table::Snapshot;

use super::remote_node::RemoteNode;
use crate::search::placement::{Member, Placement, ShardId, Topology, TopologyTracker};

const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const TABLE_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The current search nodes.
#[derive(Default)]
pub(super) struct NodeSet {
    pub topology: Arc<Topology>,
    /// Indexed like [`Topology::members`].
    pub nodes: Vec<Arc<RemoteNode>>,
}

impl NodeSet {
    pub fn find_index(&self, member: &Member) -> Option<usize> {
        self.nodes.iter().position(|node| *node.member == *member)
    }

    fn find_node(&self, member: &Member) -> Option<&Arc<RemoteNode>> {
        Some(&self.nodes[self.find_index(member)?])
    }
}

/// The routes of one snapshot. Its topology has at least one group.
pub(super) struct Routes {
    pub node_set: Arc<NodeSet>,
    pub table_id: TableId,
    placement: Arc<Placement>,
    /// The placement of the newest version that this coordinator has seen.
    newest: Arc<Placement>,
}

impl Routes {
    /// Returns the owner of `shard` in each group, as an index into [`NodeSet::nodes`].
    pub fn get_owner_indexes(&self, shard: ShardId) -> &[u16] {
        // Nodes load by the latest version, so an older snapshot follows it where it can.
        match self.newest.has_same_rows(&self.placement, shard) {
            true => self.newest.get_owner_indexes(shard),
            false => self.placement.get_owner_indexes(shard),
        }
    }
}

pub(super) struct RouteCache {
    rpc_client: RpcClient,
    topology: TopologyTracker,
    node_set: Mutex<Arc<NodeSet>>,
    by_snapshot: Cache<SnapshotId, Arc<Placement>>,
    /// The newest version with its placement.
    by_table: Cache<TableId, (u64, Arc<Placement>)>,
}

impl RouteCache {
    pub fn new(membership: Membership, rpc_client: RpcClient) -> Self {
        Self {
            rpc_client,
            topology: TopologyTracker::new(membership),
            node_set: Mutex::default(),
            by_snapshot: Cache::builder().time_to_idle(SNAPSHOT_IDLE_TIMEOUT).build(),
            by_table: Cache::builder().time_to_idle(TABLE_IDLE_TIMEOUT).build(),
        }
    }

    /// Returns the current nodes, or `UNAVAILABLE` if there are none.
    pub fn get_node_set(&self) -> Result<Arc<NodeSet>> {
        let (node_set, topology) = (&mut *self.node_set.lock(), self.topology.get_topology());
        if !Arc::ptr_eq(&node_set.topology, &topology) {
            let get_node = |member: &Arc<Member>| {
                (node_set.find_node(member).cloned())
                    .unwrap_or_else(|| RemoteNode::new(member.clone(), self.rpc_client.clone()))
            };
            let nodes = topology.members.iter().map(get_node).collect();
            *node_set = Arc::new(NodeSet { topology, nodes });
        }
        if node_set.nodes.is_empty() {
            return Err(Error::unavailable("no live node has the search role"));
        }
        Ok(node_set.clone())
    }

    pub fn get_routes(&self, snapshot: &Snapshot) -> Result<Routes> {
        let SnapshotId { table_id, version, .. } = snapshot.id;
        let (node_set, previous) = (self.get_node_set()?, self.by_table.get(&table_id));
        let is_current =
            |placement: &Arc<Placement>| Arc::ptr_eq(&placement.topology, &node_set.topology);
        let placement =
            self.by_snapshot.get(&snapshot.id).filter(is_current).unwrap_or_else(|| {
                let segments = snapshot.segments.iter().map(|entry| &entry.segment);
                let previous = previous.as_ref().map(|(_, placement)| placement);
                let placement = Placement::compute(&node_set.topology, segments, previous);
                self.by_snapshot.insert(snapshot.id, placement.clone());
                placement
            });
        let newest = match previous {
            Some((newest_version, newest)) if newest_version >= version && is_current(&newest) => {
                newest
            }
            previous => {
                if let Some((_, old)) = previous.filter(|(_, old)| !Arc::ptr_eq(old, &placement)) {
                    track_moves(&node_set, snapshot.id, &placement, &old);
                }
                self.by_table.insert(table_id, (version, placement.clone()));
                placement.clone()
            }
        };
        Ok(Routes { node_set, table_id, placement, newest })
    }

    pub fn get_newest_placement(&self, table_id: TableId) -> Option<Arc<Placement>> {
        self.by_table.get(&table_id).map(|(_, placement)| placement)
    }
}

/// Keeps each moved shard on its former owner until the new one has loaded it.
fn track_moves(node_set: &NodeSet, snapshot: SnapshotId, placement: &Placement, old: &Placement) {
    for (shard, owner, former_owner) in placement.list_moves(old) {
        // A former owner that had not finished its own load passes on the one before it.
        let holder = former_owner.and_then(|former| {
            let load =
                node_set.find_node(former)?.loads.lock().get(&(snapshot.table_id, shard)).cloned();
            load.unwrap_or_else(|| Some(former.clone()))
        });
        if let Some(node) = node_set.find_node(owner) {
            node.track_loads(snapshot, [(shard, holder)]);
        }
    }
}
