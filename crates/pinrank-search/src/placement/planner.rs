//! Derives the next assignment from the last one and the nodes' reports. It does no I/O.
//!
//! A shard that a node serves changes its owner only by a move: the target loads and indexes it
//! first. At most one replica of a shard moves at a time.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use pinrank_catalog::{Trailer, Zone};
use pinrank_core::{FileId, NodeId};
use pinrank_rpc::Request;
use pinrank_table::{SHARD_COUNT, ShardId};
use serde::{Deserialize, Serialize};

use super::arcs::update_arcs;
use super::assignment::{Assignment, Group};
use super::members::update_members;
use super::moves::update_moves;

/// A group's weights are stored again when one of them has changed by this factor.
const WEIGHT_STEP: f64 = 1.05;
/// A node gets no more rows for its speed than fill this share of its memory.
const MAX_MEMORY_SHARE: f64 = 0.8;

/// Asks a search node for its [`NodeReport`]. A node with another ID answers `NOT_FOUND`.
#[derive(Serialize, Deserialize)]
pub struct GetNodeReport {
    pub node_id: NodeId,
    /// Whether the controller holds the node to be missing, so that it must catch up.
    pub was_missing: bool,
    /// The segments that the node should have loaded. It waits briefly for those that it lacks.
    #[serde(default)]
    pub segment_ids: Vec<FileId>,
}

impl Request for GetNodeReport {
    const METHOD: &'static str = "search.get_report";
    type Response = NodeReport;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// Proportional to the rows that the node scans in a second.
    pub speed: f64,
    /// The share of `speed` by which it may be wrong.
    pub speed_error: f64,
    /// Whether it is catching up, after its start or an absence.
    pub is_recovering: bool,
    /// The memory for segments, and what its shards need of it.
    pub budget_bytes: usize,
    pub required_bytes: usize,
    /// The shards of which it holds or is loading any segment, also for a running commit.
    pub held_shards: BTreeSet<ShardId>,
    /// The shards of which it has any published segment loaded.
    pub loaded_shards: BTreeSet<ShardId>,
    /// Those whose segments are all loaded and indexed.
    pub ready_shards: BTreeSet<ShardId>,
    /// How many of the request's `segment_ids` are neither loaded nor lost. Release 0.3.0 omits it.
    #[serde(default)]
    pub missing_segment_count: Option<usize>,
}

impl NodeReport {
    /// Returns the factor by which the node's weight may be wrong. A limit by memory is exact.
    pub(super) fn get_weight_uncertainty(&self) -> f64 {
        let is_full = self.required_bytes as f64 > MAX_MEMORY_SHARE * self.budget_bytes as f64;
        if is_full { 1.0 } else { 1.0 + self.speed_error }
    }
}

/// The segments of all tables in one shard.
#[derive(Clone, Copy, Default)]
pub(crate) struct ShardSize {
    /// Rows times dimensions.
    pub load: u64,
    /// The least memory in which they can be searched.
    pub required_bytes: usize,
}

/// The size of each shard.
#[derive(Clone)]
pub(crate) struct ShardSizes(pub Vec<ShardSize>);

impl Default for ShardSizes {
    fn default() -> Self {
        Self(vec![ShardSize::default(); SHARD_COUNT])
    }
}

impl ShardSizes {
    pub fn add_segment(&mut self, shard: ShardId, load: u64, required_bytes: usize) {
        let size = &mut self.0[shard.get_index()];
        size.load += load;
        size.required_bytes += required_bytes;
    }

    pub fn get_size(&self, shard: ShardId) -> ShardSize {
        self.0[shard.get_index()]
    }

    pub fn has_rows(&self, shard: ShardId) -> bool {
        self.get_size(shard).load > 0
    }

    /// Returns the least memory of one search group.
    pub fn count_required_bytes(&self) -> usize {
        self.0.iter().map(|size| size.required_bytes).sum()
    }

    /// Lists the shards that have rows.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        ShardId::list_all().filter(|&shard| self.has_rows(shard))
    }
}

/// What the controller knows.
#[derive(Clone, Default)]
pub(crate) struct ClusterView {
    /// The search nodes that answer, each with its `search_group`.
    pub live_nodes: BTreeMap<NodeId, (Option<u32>, NodeReport)>,
    /// Those of `live_nodes`, as are `zones`.
    pub addresses: BTreeMap<NodeId, String>,
    pub zones: BTreeMap<NodeId, Zone>,
    /// The other nodes that are still expected back.
    pub awaited_nodes: BTreeSet<NodeId>,
    /// The nodes that renew their membership. Only the controller's link to one may have failed.
    pub registered_nodes: BTreeSet<NodeId>,
    /// The registered nodes that have just stopped answering, and whose membership may yet end.
    pub suspected_nodes: BTreeSet<NodeId>,
    pub drained_nodes: BTreeSet<NodeId>,
    /// The registered nodes that can load nothing. They are not live, but serve the segments that they have.
    pub disconnected_nodes: BTreeSet<NodeId>,
    /// Whether nodes have recently come or gone, so that more nodes may be about to start.
    pub is_changing: bool,
    /// Those of the tables' latest versions.
    pub sizes: ShardSizes,
    /// The least memory of a group with the largest leased or tagged version of each table. It is
    /// measured only while a group may shrink, and no group shrinks before it is known.
    pub held_bytes: Option<usize>,
}

impl ClusterView {
    pub fn find_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.live_nodes.get(&node).map(|(_, report)| report)
    }

    pub fn is_live(&self, node: NodeId) -> bool {
        self.live_nodes.contains_key(&node)
    }

    /// Returns whether a node that is not live keeps its shards in any case.
    pub fn is_expected_back(&self, node: NodeId) -> bool {
        (self.awaited_nodes.contains(&node) || self.registered_nodes.contains(&node))
            && !self.drained_nodes.contains(&node)
    }

    /// Returns the memory that a group needs for every version that must stay searchable.
    pub fn count_searchable_bytes(&self) -> Option<usize> {
        Some(self.held_bytes?.max(self.sizes.count_required_bytes()))
    }

    pub fn has_live_owner(&self, groups: &[Group], shard: ShardId) -> bool {
        groups.iter().any(|group| self.is_live(group.get_owner(shard)))
    }
}

pub(crate) fn plan_assignment(previous: &Assignment, view: &ClusterView) -> Assignment {
    let (mut groups, mut layout) = (previous.groups.clone(), previous.layout.0.clone());
    layout.zones.retain(|&node, _| !view.is_live(node));
    layout.zones.extend(view.zones.clone());
    layout.drained_nodes =
        view.drained_nodes.iter().copied().filter(|&node| view.is_live(node)).collect();
    update_members(&mut groups, &mut layout, &previous.addresses, view);
    groups.iter_mut().for_each(|group| update_weights(group, view));
    let targets = update_arcs(&groups, &mut layout, view);
    layout.standby_shards = update_moves(&mut groups, &targets, view);
    let members = BTreeSet::from_iter(groups.iter().flat_map(|group| group.members.keys()));
    layout.arcs.retain(|node, _| members.contains(node));
    layout.zones.retain(|node, _| members.contains(node));
    let find_address = |node| view.addresses.get(node).or(previous.addresses.get(node)).cloned();
    let addresses = members.iter().filter_map(|&node| Some((*node, find_address(node)?))).collect();
    let owners = (groups.iter())
        .flat_map(|group| view.sizes.list_shards().map(|shard| group.get_owner(shard)));
    let is_unready = |&node: &NodeId| view.find_report(node).is_none_or(|node| node.is_recovering);
    let unready_nodes = owners.filter(is_unready).collect();
    Assignment { groups, unready_nodes, addresses, layout: Trailer(layout) }
}

fn update_weights(group: &mut Group, view: &ClusterView) {
    let reports = group.members.keys().filter_map(|&node| view.find_report(node)).collect_vec();
    // The reports omit the shards of members that have left.
    let reported_bytes: usize = reports.iter().map(|report| report.required_bytes).sum();
    let required_bytes = reported_bytes.max(view.sizes.count_required_bytes()) as f64;
    let compute_weight = |report: &NodeReport, total_weight: f64| {
        let max_share = MAX_MEMORY_SHARE * report.budget_bytes as f64 / required_bytes;
        report.speed.min(max_share * total_weight).max(f64::MIN_POSITIVE.sqrt())
    };
    // Limiting one node lowers the total, and so raises every share. A few steps come close enough.
    let total_weight = (0..8).fold(f64::INFINITY, |total_weight, _| {
        reports.iter().map(|report| compute_weight(report, total_weight)).sum()
    });
    let get_weight = |&node| Some((node, compute_weight(view.find_report(node)?, total_weight)));
    let weights = group.members.keys().filter_map(get_weight).collect_vec();
    // All or none, so that a change that is common to the nodes never looks like an imbalance.
    let is_outdated = |(node, weight): &(NodeId, f64)| {
        !(weight / WEIGHT_STEP..weight * WEIGHT_STEP).contains(&group.members[node])
    };
    if weights.iter().any(is_outdated) {
        group.members.extend(weights);
    }
}
