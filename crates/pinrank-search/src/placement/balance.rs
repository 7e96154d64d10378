//! Chooses the shards that move within a search group, and their targets. It does no I/O.
//!
//! A search scans one table, so each table is balanced, and so is their sum. Every move lowers the
//! sum of the squared loads over the weights, so with constant weights the moves come to an end.
//! Measured weights are never constant, so a move also needs an imbalance beyond their errors.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use pinrank_core::NodeId;
use pinrank_table::ShardId;

use super::assignment::{Group, Move};
use super::planner::ClusterView;

/// A shard moves only from a node whose load is above this range, or to one whose load is below it,
/// relative to the group's mean. A search waits for the slowest node, so the upper limit is tighter.
const BALANCED_LOADS: Range<f64> = 0.85..1.1;
/// Its owner must also be this many times as loaded as the target would be with it.
const MIN_MOVE_GAIN: f64 = 1.08;
/// A node is given no further move while it is preparing this load: about one full segment.
const MAX_MOVING_LOAD: f64 = 100_000.0 * 128.0;

/// The rows times dimensions of each table in each shard that has any.
#[derive(Clone, Default)]
pub(crate) struct ShardLoads {
    /// Pairs of an index and a load. Index 0, which comes first, is the sum of the tables.
    shards: BTreeMap<ShardId, Vec<(usize, f64)>>,
    table_count: usize,
}

impl ShardLoads {
    /// Adds a table, given the shard and the load of each of its segments.
    pub fn add_table(&mut self, segments: impl Iterator<Item = (ShardId, f64)>) {
        self.table_count += 1;
        for (shard, load) in segments.filter(|&(_, load)| load > 0.0).into_grouping_map().sum() {
            let loads = self.shards.entry(shard).or_insert_with(|| vec![(0, 0.0)]);
            loads[0].1 += load;
            loads.push((self.table_count, load));
        }
    }

    pub fn has_rows(&self, shard: ShardId) -> bool {
        self.shards.contains_key(&shard)
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }
}

/// A live member, as it will be once the group's moves have finished.
struct NodeLoad {
    weight: f64,
    /// The factor by which `weight` may be wrong.
    uncertainty: f64,
    /// Indexed like [`ShardLoads::shards`].
    table_loads: Vec<f64>,
    moving_load: f64,
}

impl NodeLoad {
    fn new(weight: f64, uncertainty: f64, loads: &ShardLoads) -> Self {
        Self {
            weight,
            uncertainty,
            table_loads: vec![0.0; loads.table_count + 1],
            moving_load: 0.0,
        }
    }

    fn add_shard(&mut self, shard: &[(usize, f64)], factor: f64) {
        shard.iter().for_each(|&(index, load)| self.table_loads[index] += factor * load);
    }

    /// Returns how slow the node would be for the tables of `shard`, with `factor` more of it.
    fn compute_cost(&self, shard: &[(usize, f64)], factor: f64) -> f64 {
        let costs =
            shard.iter().map(|&(index, load)| load * (self.table_loads[index] + factor * load));
        costs.sum::<f64>() / self.weight
    }
}

struct Balancer<'a> {
    view: &'a ClusterView,
    group: &'a mut Group,
    nodes: BTreeMap<NodeId, NodeLoad>,
}

/// Adds moves for shards that have lost their owner, and then for those of overloaded nodes.
pub(super) fn plan_moves(groups: &mut [Group], group_index: usize, view: &ClusterView) {
    let is_moving = |shard| groups.iter().any(|group| group.moves.contains_key(&shard));
    let (mut served, unserved): (Vec<_>, Vec<_>) = (view.loads.list_shards())
        .filter(|&shard| !is_moving(shard))
        .partition(|&shard| view.has_live_owner(groups, shard));
    let mut balancer = Balancer::new(view, &mut groups[group_index]);
    for shard in unserved {
        let is_substitute = balancer.has_member_owner(shard);
        if let Some((target, _)) = balancer.find_best_target(shard) {
            balancer.start_move(shard, Move { target, is_substitute });
        }
    }
    for shard in served.extract_if(.., |shard| !balancer.has_member_owner(*shard)).collect_vec() {
        if let Some((target, _)) = balancer.find_best_target(shard)
            && balancer.nodes[&target].moving_load < MAX_MOVING_LOAD
        {
            balancer.start_move(shard, Move { target, is_substitute: false });
        }
    }
    while let Some((index, target)) = balancer.find_best_move(&served) {
        balancer.rebalance_shard(served.swap_remove(index), target);
    }
}

impl<'a> Balancer<'a> {
    fn new(view: &'a ClusterView, group: &'a mut Group) -> Self {
        let mut nodes = BTreeMap::from_iter(group.members.iter().filter_map(|(&node, &weight)| {
            let uncertainty = view.find_report(node)?.get_weight_uncertainty();
            Some((node, NodeLoad::new(weight, uncertainty, &view.loads)))
        }));
        for (shard, loads) in &view.loads.shards {
            if let Some(node) = nodes.get_mut(&group.get_next_owner(*shard)) {
                node.add_shard(loads, 1.0);
                node.moving_load += if group.moves.contains_key(shard) { loads[0].1 } else { 0.0 };
            }
        }
        Self { view, group, nodes }
    }

    fn has_member_owner(&self, shard: ShardId) -> bool {
        self.group.members.contains_key(&self.group.get_owner(shard))
    }

    /// Returns whether the owner of `shard` has loaded any of it. If not, nothing needs to move.
    fn is_loaded(&self, shard: ShardId) -> bool {
        let report = self.view.find_report(self.group.get_owner(shard));
        report.is_some_and(|report| report.loaded_shards.contains(&shard))
    }

    fn find_best_target(&self, shard: ShardId) -> Option<(NodeId, f64)> {
        let loads = &self.view.loads.shards[&shard];
        let costs = self.nodes.iter().map(|(&node, load)| (node, load.compute_cost(loads, 1.0)));
        costs.min_by(|left, right| left.1.total_cmp(&right.1))
    }

    /// Returns the live members as one node, whose costs are their means.
    fn sum_nodes(&self) -> NodeLoad {
        let mut sum = NodeLoad::new(0.0, 1.0, &self.view.loads);
        for node in self.nodes.values() {
            sum.weight += node.weight;
            sum.add_shard(&node.table_loads.iter().copied().enumerate().collect_vec(), 1.0);
        }
        sum
    }

    /// Returns the index of the shard whose move lowers the sum of squares most, and its target.
    fn find_best_move(&self, shards: &[ShardId]) -> Option<(usize, NodeId)> {
        let mean = self.sum_nodes();
        let evaluate_move = |(index, &shard): (usize, &ShardId)| {
            let owner = self.nodes.get(&self.group.get_owner(shard))?;
            let (target_id, next_cost) = self.find_best_target(shard)?;
            let (target, loads) = (&self.nodes[&target_id], &self.view.loads.shards[&shard]);
            let [owner_cost, target_cost, mean_cost] =
                [owner, target, &mean].map(|node| node.compute_cost(loads, 0.0));
            let is_needed = owner_cost / owner.uncertainty > BALANCED_LOADS.end * mean_cost
                || target_cost * target.uncertainty < BALANCED_LOADS.start * mean_cost;
            let min_gain = MIN_MOVE_GAIN.max(owner.uncertainty * target.uncertainty);
            let is_allowed = target.moving_load < MAX_MOVING_LOAD || !self.is_loaded(shard);
            let decrease = owner_cost + owner.compute_cost(loads, -1.0) - target_cost - next_cost;
            (is_needed && owner_cost > min_gain * next_cost && is_allowed)
                .then_some((decrease, (index, target_id)))
        };
        let moves = shards.iter().enumerate().filter_map(evaluate_move);
        moves.max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, best)| best)
    }

    fn rebalance_shard(&mut self, shard: ShardId, target: NodeId) {
        let loads = &self.view.loads.shards[&shard];
        self.nodes
            .entry(self.group.get_owner(shard))
            .and_modify(|owner| owner.add_shard(loads, -1.0));
        if self.is_loaded(shard) {
            return self.start_move(shard, Move { target, is_substitute: false });
        }
        self.nodes.entry(target).and_modify(|target| target.add_shard(loads, 1.0));
        self.group.owners[shard.get_index()] = target;
    }

    fn start_move(&mut self, shard: ShardId, pending: Move) {
        let loads = &self.view.loads.shards[&shard];
        self.nodes.entry(pending.target).and_modify(|target| {
            target.add_shard(loads, 1.0);
            target.moving_load += loads[0].1;
        });
        self.group.moves.insert(shard, pending);
    }
}
