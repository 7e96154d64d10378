//! Cuts the ring of shards into one arc for each member of a search group. It does no I/O.
//!
//! The cuts of every second group are half an arc later. So a node shares its shards with two nodes
//! of such a group, and a search that avoids it needs one part more. See journal/search-layout.md.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::ops::Range;

use itertools::Itertools;
use pinrank_catalog::Zone;
use pinrank_core::NodeId;
use pinrank_table::SHARD_COUNT;

use super::assignment::{Group, Layout, ShardArc};
use super::members::MAX_MEMORY_SHARE;
use super::planner::ClusterView;
use super::relief::relieve_arcs;

/// Balance alone changes the cuts only if they make the slowest node this many times slower than new
/// cuts would, beyond the error of its weight. New cuts move many shards, and searches even out less.
const MIN_GAIN: f64 = 1.15;
/// A change for balance leaves a node up to this many times the time of the best cuts, so that its
/// neighbours can take what an overloaded one gives up.
const RELIEF_TOLERANCE: f64 = 1.05;
/// A weight counts as the group's median if it is within this factor of it, beyond its error. So the
/// arcs of equal nodes are equal, and those of different groups stay aligned.
const WEIGHT_TOLERANCE: f64 = 1.03;
/// The steps of the search for the least load of the slowest node.
const BISECTION_COUNT: usize = 24;

/// Each member with its arc, in the order of the ring.
type Arcs = Vec<(NodeId, ShardArc)>;

/// Updates `layout.arcs`, and returns the planned owner of each shard in each group.
pub(super) fn update_arcs(
    groups: &[Group],
    layout: &mut Layout,
    view: &ClusterView,
) -> Vec<Vec<NodeId>> {
    let mut all_targets: Vec<Vec<NodeId>> = Vec::new();
    for group in groups {
        let find_arc = |&node: &NodeId| Some((node, *layout.arcs.get(&node)?));
        let mut arcs: Arcs = group.members.keys().filter_map(find_arc).collect();
        let mut cutter = Cutter::new(group, &arcs, &all_targets, &layout.zones, view);
        cutter.must_separate_zones =
            group.number.is_none() && all_targets.len() + 1 == groups.len();
        let covered = arcs.iter().flat_map(|(_, arc)| arc.list_indexes()).sorted();
        if arcs.len() < group.members.len() || !covered.eq(0..SHARD_COUNT) {
            arcs = cutter.cut_ring();
        } else if group.members.keys().all(|&node| view.is_live(node)) {
            arcs = cutter.improve_arcs(arcs);
        }
        let targets = list_holders(&arcs).into_iter().flatten().collect();
        all_targets.push(targets);
        layout.arcs.extend(arcs);
    }
    all_targets
}

fn list_holders(arcs: &Arcs) -> Vec<Option<NodeId>> {
    let mut holders = vec![None; SHARD_COUNT];
    for &(node, arc) in arcs {
        arc.list_indexes().for_each(|index| holders[index] = Some(node));
    }
    holders
}

/// Cuts the ring for one group.
struct Cutter<'a> {
    group: &'a Group,
    view: &'a ClusterView,
    zones: &'a BTreeMap<NodeId, Zone>,
    /// The planned owners in the preceding groups.
    other_targets: &'a [Vec<NodeId>],
    /// The member that each shard was planned for, or else its owner.
    holders: Vec<Option<NodeId>>,
    weights: BTreeMap<NodeId, f64>,
    /// The load of the shards before each index, for two turns of the ring.
    load_sums: Vec<f64>,
    /// The same with room for one more shard's load on each member, spread evenly. It gives every
    /// member unused shards, in which commits can put its share of new rows.
    size_sums: Vec<f64>,
    max_shard_load: f64,
    /// Whether this is an automatic group, and no later group can give a shard its second zone.
    must_separate_zones: bool,
}

impl<'a> Cutter<'a> {
    fn new(
        group: &'a Group,
        arcs: &Arcs,
        other_targets: &'a [Vec<NodeId>],
        zones: &'a BTreeMap<NodeId, Zone>,
        view: &'a ClusterView,
    ) -> Self {
        let holders = (list_holders(arcs).into_iter().enumerate())
            .map(|(index, holder)| holder.or(group.owners.get(index).copied()));
        let sorted_weights =
            group.members.values().copied().sorted_by(f64::total_cmp).collect_vec();
        let median = sorted_weights[sorted_weights.len() / 2];
        let round_weight = |(&node, &weight): (&NodeId, &f64)| {
            let tolerance = WEIGHT_TOLERANCE * get_uncertainty(view, node);
            let is_typical = (median / tolerance..median * tolerance).contains(&weight);
            (node, if is_typical { median } else { weight })
        };
        let loads = view.sizes.0.iter().map(|size| size.load as f64);
        let max_shard_load = loads.clone().fold(1.0, f64::max);
        let mut load_sums = vec![0.0];
        for (index, load) in loads.cycle().take(2 * SHARD_COUNT).enumerate() {
            load_sums.push(load_sums[index] + load);
        }
        let room = max_shard_load * group.members.len() as f64 / SHARD_COUNT as f64;
        let size_sums = load_sums.iter().enumerate().map(|(index, sum)| sum + room * index as f64);
        Self {
            group,
            view,
            zones,
            other_targets,
            holders: holders.collect(),
            weights: group.members.iter().map(round_weight).collect(),
            size_sums: size_sums.collect(),
            load_sums,
            max_shard_load,
            must_separate_zones: false,
        }
    }

    /// Returns balanced arcs that keep the members' order, and as many rows where they are as it allows.
    fn cut_ring(&self) -> Arcs {
        let (mut order, new_nodes) = self.order_members();
        let is_offset = self.other_targets.len() % 2 == 1;
        let offset_size = self.size_sums[SHARD_COUNT] / (2 * self.group.members.len()) as f64;
        let offset = if is_offset { find_nearest_index(&self.size_sums, offset_size) } else { 0 };
        let choose_rotation = |order: &[NodeId], origin| {
            let rotations =
                (0..order.len()).map(|start| [&order[start..], &order[..start]].concat());
            let candidates = rotations.map(|order| self.cut_arcs(&order, origin));
            candidates.min_by_key(|arcs| (self.count_shared_zones(arcs), self.rank_by_moves(arcs)))
        };
        if !new_nodes.is_empty() {
            order =
                choose_rotation(&order, offset).into_iter().flatten().map(|arc| arc.0).collect();
        }
        for node in new_nodes {
            let candidates =
                (0..=order.len()).map(|index| [&order[..index], &[node], &order[index..]].concat());
            let rank_order = |order: &Vec<NodeId>| {
                (self.count_zone_runs(order), self.rank_by_moves(&self.cut_arcs(order, offset)))
            };
            order = candidates.min_by_key(rank_order).expect("there is a candidate");
        }
        // Separate zones matter more than the offset.
        let candidates =
            [offset, 0].into_iter().dedup().filter_map(|origin| choose_rotation(&order, origin));
        let arcs = candidates
            .min_by_key(|arcs| self.count_shared_zones(arcs))
            .expect("the group has a member");
        if !self.must_separate_zones || self.count_shared_zones(&arcs) == 0 {
            return arcs;
        }
        let zones = arcs.iter().filter_map(|(node, _)| self.zones.get(node)).unique();
        let separated = zones.filter_map(|zone| self.confine_zone(&arcs, zone));
        separated.min_by_key(|arcs| self.count_shared_zones(arcs)).unwrap_or(arcs)
    }

    /// Returns arcs in which the members in `zone` have only shards that another zone has too, however
    /// fast they are. Returns `None` if that gains nothing, or if the other members lack the memory.
    fn confine_zone(&self, arcs: &Arcs, zone: &Zone) -> Option<Arcs> {
        let is_allowed = |index: &usize| !self.is_only_in_zone(index % SHARD_COUNT, zone);
        let runs = (0..2 * SHARD_COUNT).chunk_by(is_allowed);
        let runs = runs.into_iter().filter(|(is_allowed, _)| *is_allowed);
        let runs = runs.filter_map(|(_, mut run)| Some((run.next()?, 1 + run.count())));
        let (origin, length) = runs.min_by_key(|&(_, length)| Reverse(length))?;
        let is_inside = |node: &NodeId| self.zones.get(node) == Some(zone);
        let mut order = arcs.iter().map(|arc| arc.0).collect_vec();
        let mut neighbours = order.iter().circular_tuple_windows();
        let last_outside =
            neighbours.position(|(left, right)| !is_inside(left) && is_inside(right))?;
        order.rotate_left(last_outside + 1);
        order.sort_by_key(|node| !is_inside(node));
        let (inside, outside) = order.split_at(order.partition_point(is_inside));
        let mut confined = self.cut_arcs(&order, origin);
        if confined[..inside.len()].iter().map(|(_, arc)| arc.length).sum::<usize>() > length {
            confined = self.cut_range(inside, origin..origin + length);
            confined.extend(self.cut_range(outside, origin + length..origin + SHARD_COUNT));
        }
        let has_memory = |&(node, arc): &(NodeId, ShardArc)| {
            let sizes = arc.list_indexes().map(|index| self.view.sizes.0[index].required_bytes);
            let required_bytes = sizes.sum::<usize>() as f64;
            (self.view.find_report(node)).is_none_or(|report| {
                required_bytes <= MAX_MEMORY_SHARE * report.budget_bytes as f64
            })
        };
        let is_better = self.count_shared_zones(&confined) < self.count_shared_zones(arcs);
        (is_better && confined[inside.len()..].iter().all(has_memory)).then_some(confined)
    }

    /// Returns the members that hold shards, by their positions and with each zone together, and the others.
    fn order_members(&self) -> (Vec<NodeId>, Vec<NodeId>) {
        let mut directions = BTreeMap::<NodeId, (f64, f64)>::new();
        for (index, holder) in self.holders.iter().enumerate() {
            if let Some(node) = holder.filter(|node| self.group.members.contains_key(node)) {
                let (sine, cosine) = (TAU * index as f64 / SHARD_COUNT as f64).sin_cos();
                let sum = directions.entry(node).or_default();
                *sum = (sum.0 + sine, sum.1 + cosine);
            }
        }
        let get_angle =
            |node: &NodeId| directions[node].0.atan2(directions[node].1).rem_euclid(TAU);
        let (mut order, new_nodes): (Vec<_>, Vec<_>) =
            self.group.members.keys().partition(|node| directions.contains_key(node));
        order.sort_by(|left, right| get_angle(left).total_cmp(&get_angle(right)));
        let zone_count = order.iter().map(|node| self.zones.get(node)).unique().count();
        if self.count_zone_runs(&order) > zone_count {
            order.sort_by_key(|node| self.zones.get(node));
        }
        (order, new_nodes)
    }

    fn cut_arcs(&self, order: &[NodeId], origin: usize) -> Arcs {
        self.cut_range(order, origin..origin + SHARD_COUNT)
    }

    /// Returns the arcs of some shards that minimize the load of the slowest node. Within that limit,
    /// each cut is as near as possible to the position that the weights give.
    fn cut_range(&self, order: &[NodeId], Range { start: origin, end }: Range<usize>) -> Arcs {
        let (sums, total_size) =
            (&self.load_sums[..=end], self.size_sums[end] - self.size_sums[origin]);
        let weights = order.iter().map(|node| self.weights[node]).collect_vec();
        let total_weight: f64 = weights.iter().sum();
        // The earliest start of each arc from which the rest of the ring fits, if `limit` bounds the
        // load over the weight. It is in reverse order.
        let list_earliest_starts = |limit: f64| {
            weights.iter().rev().scan(end, move |start, weight| {
                let min_sum = sums[*start] - (limit * weight).floor();
                *start = sums.partition_point(|&sum| sum < min_sum).max(origin);
                Some(*start)
            })
        };
        let mut low = (sums[end] - sums[origin]) / total_weight;
        let mut high = low + (self.max_shard_load + 2.0) * order.len() as f64 / total_weight;
        for _ in 0..BISECTION_COUNT {
            let limit = low.midpoint(high);
            let fits = list_earliest_starts(limit).last() == Some(origin);
            *(if fits { &mut high } else { &mut low }) = limit;
        }
        let mut earliest_ends = [end].into_iter().chain(list_earliest_starts(high)).collect_vec();
        earliest_ends.pop();
        let (mut start, mut size_sum) = (origin, self.size_sums[origin]);
        let members = order.iter().zip(&weights).zip(earliest_ends.into_iter().rev());
        Vec::from_iter(members.map(|((&node, weight), earliest_end)| {
            size_sum += total_size * weight / total_weight;
            let max_sum = sums[start] + (high * weight).floor();
            let latest_end = sums.partition_point(|&sum| sum <= max_sum) - 1;
            let cut = find_nearest_index(&self.size_sums, size_sum).min(latest_end);
            let length = cut.max(earliest_end).max(start) - start;
            start += length;
            (node, ShardArc { start: (start - length) % SHARD_COUNT, length })
        }))
    }

    fn get_load(&self, ShardArc { start, length }: ShardArc) -> f64 {
        self.load_sums[start + length] - self.load_sums[start]
    }

    /// Returns the greatest weight that the error of a member's speed allows.
    fn get_max_weight(&self, node: NodeId) -> f64 {
        self.group.members[&node] * get_uncertainty(self.view, node)
    }

    /// Returns `current`, unless other arcs are worth their moves.
    fn improve_arcs(&self, current: Arcs) -> Arcs {
        let measure_slowest = |arcs: &Arcs, get_weight: &dyn Fn(NodeId) -> f64| {
            let times = arcs.iter().map(|&(node, arc)| self.get_load(arc) / get_weight(node));
            times.fold(0.0, f64::max)
        };
        let (members, best) = (&self.group.members, self.cut_ring());
        let current_time = measure_slowest(&current, &|node| self.get_max_weight(node));
        let best_time = measure_slowest(&best, &|node| self.weights[&node]);
        // Smaller gains come and go with the rounding to whole shards.
        let min_decrease =
            self.max_shard_load / 2.0 * members.len() as f64 / members.values().sum::<f64>();
        if current_time > (MIN_GAIN * best_time).max(best_time + min_decrease) {
            let relieved = self.relieve_members(current, RELIEF_TOLERANCE * best_time);
            let rank_arcs = |arcs: &Arcs| (self.count_shared_zones(arcs), self.rank_by_moves(arcs));
            return relieved.filter(|arcs| rank_arcs(arcs) < rank_arcs(&best)).unwrap_or(best);
        }
        let separates_zones =
            self.count_shared_zones(&best) == 0 && self.count_shared_zones(&current) > 0;
        if separates_zones { best } else { current }
    }

    /// Shifts the cuts near the members that certainly need over `max_time`. One that only may, as
    /// during a short slowdown, keeps its load and gets no more.
    fn relieve_members(&self, mut arcs: Arcs, max_time: f64) -> Option<Arcs> {
        arcs.sort_by_key(|(_, arc)| (arc.start, arc.length));
        let get_max_load = |&(node, arc): &(NodeId, ShardArc)| {
            let load = self.get_load(arc);
            let is_tolerated = load <= max_time * self.get_max_weight(node);
            (max_time * self.weights[&node]).max(if is_tolerated { load } else { 0.0 })
        };
        let max_loads = arcs.iter().map(get_max_load).collect_vec();
        let (nodes, arcs): (Vec<_>, _) = arcs.into_iter().unzip();
        Some(nodes.into_iter().zip(relieve_arcs(arcs, &max_loads, &self.load_sums)?).collect())
    }

    /// The best arcs keep the most load where it is, and then the most shards.
    fn rank_by_moves(&self, arcs: &Arcs) -> Reverse<(u64, usize)> {
        let kept_indexes = (arcs.iter()).flat_map(|&(node, arc)| {
            arc.list_indexes().filter(move |&index| self.holders[index] == Some(node))
        });
        let loads = kept_indexes.map(|index| self.view.sizes.0[index].load);
        Reverse(loads.fold((0, 0), |(sum, count), load| (sum + load, count + 1)))
    }

    /// Counts the shards whose replicas in this and the preceding groups would all be in one zone.
    fn count_shared_zones(&self, arcs: &Arcs) -> usize {
        let zoned_arcs = (arcs.iter().filter(|_| !self.other_targets.is_empty()))
            .filter_map(|(node, arc)| Some((self.zones.get(node)?, arc)));
        let counts = zoned_arcs.map(|(zone, arc)| {
            arc.list_indexes().filter(|&index| self.is_only_in_zone(index, zone)).count()
        });
        counts.sum()
    }

    /// Returns whether all replicas of the shard at `index` in the preceding groups are in `zone`.
    fn is_only_in_zone(&self, index: usize, zone: &Zone) -> bool {
        self.other_targets.iter().all(|others| self.zones.get(&others[index]) == Some(zone))
    }

    /// Counts the changes of the zone in one turn of the ring.
    fn count_zone_runs(&self, order: &[NodeId]) -> usize {
        let zones = order.iter().map(|node| self.zones.get(node));
        zones.circular_tuple_windows().filter(|(left, right)| left != right).count()
    }
}

fn get_uncertainty(view: &ClusterView, node: NodeId) -> f64 {
    view.find_report(node).map_or(1.0, |report| report.get_weight_uncertainty())
}

/// `sums` must be ascending.
fn find_nearest_index(sums: &[f64], sum: f64) -> usize {
    let index = sums.partition_point(|&other| other < sum).clamp(1, sums.len() - 1);
    if sum - sums[index - 1] < sums[index] - sum { index - 1 } else { index }
}
