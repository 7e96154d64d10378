//! The division of the live search nodes into search groups.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_catalog::{Membership, NodeInfo};
use pinrank_core::NodeId;

/// A query sends one message to each node of a group, which limits the size of automatic groups.
const MAX_AUTOMATIC_GROUP_SIZE: usize = 64;

/// A live node with the search role.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Member {
    pub id: NodeId,
    pub address: String,
}

/// The search nodes and their groups.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Topology {
    pub members: Vec<Arc<Member>>,
    /// Ranges of `members`. Each is nonempty, is sorted by node ID and holds every shard once.
    pub groups: Vec<Range<usize>>,
}

impl Topology {
    /// Groups the search nodes among `nodes` by `search_group`. Those without one form at least
    /// two groups, so that a paused node always has a substitute.
    pub fn new(nodes: &[NodeInfo]) -> Self {
        let mut nodes: Vec<_> = nodes.iter().filter(|node| node.roles.search).collect();
        nodes.sort_by_key(|node| node.id);
        let mut members_by_group: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in nodes {
            let member = Arc::new(Member { id: node.id, address: node.address.clone() });
            members_by_group.entry(node.search_group).or_default().push(member);
        }
        let ungrouped = members_by_group.remove(&None).unwrap_or_default();
        let node_count = ungrouped.len();
        let group_count = count_automatic_groups(node_count);
        // With contiguous ranges, a join or a leave moves at most one node over each boundary.
        let get_boundary = |group_index: usize| group_index * node_count / group_count;
        let automatic_groups = (0..group_count)
            .map(|index| ungrouped[get_boundary(index)..get_boundary(index + 1)].to_vec());
        let mut topology = Self::default();
        for group in members_by_group.into_values().chain(automatic_groups) {
            topology.groups.push(topology.members.len()..topology.members.len() + group.len());
            topology.members.extend(group);
        }
        topology
    }
}

/// Returns the number of groups that `node_count` nodes without a `search_group` form.
pub(crate) fn count_automatic_groups(node_count: usize) -> usize {
    node_count.div_ceil(MAX_AUTOMATIC_GROUP_SIZE).max(2).min(node_count)
}

/// Derives the [`Topology`] from the membership. The `Arc` changes only when the groups do.
pub(crate) struct TopologyTracker {
    membership: Membership,
    current: Mutex<(Arc<Vec<NodeInfo>>, Arc<Topology>)>,
}

impl TopologyTracker {
    pub fn new(membership: Membership) -> Self {
        Self { membership, current: Mutex::default() }
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        let (known_nodes, topology) = &mut *self.current.lock();
        let nodes = self.membership.get_nodes();
        if !Arc::ptr_eq(known_nodes, &nodes) {
            let new_topology = Topology::new(&nodes);
            if new_topology != **topology {
                *topology = Arc::new(new_topology);
            }
            *known_nodes = nodes;
        }
        topology.clone()
    }
}
