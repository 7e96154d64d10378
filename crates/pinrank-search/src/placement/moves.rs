//! Moves shards toward their planned owners, and finds substitutes for those that have no live owner.
//! It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use pinrank_core::NodeId;
use pinrank_table::ShardId;

use super::assignment::{Group, Move};
use super::members::MAX_MEMORY_SHARE;
use super::planner::{ClusterView, ShardSize};

/// A node is given no further move while it is preparing this load: about one full segment.
const MAX_MOVING_LOAD: u64 = 100_000 * 128;

/// The shards of a node, once the running moves have finished.
#[derive(Clone, Copy, Default)]
struct Holdings {
    load: i64,
    required_bytes: i64,
    /// The load that it has when all shards are where they are planned.
    planned_load: i64,
    moving_load: u64,
}

impl Holdings {
    fn add_shard(&mut self, size: ShardSize, sign: i64) {
        self.load += sign * size.load as i64;
        self.required_bytes += sign * size.required_bytes as i64;
    }

    fn get_excess_load(self) -> i64 {
        self.load - self.planned_load
    }
}

struct Mover<'a> {
    groups: &'a mut [Group],
    /// The planned owner of each shard in each group.
    targets: &'a [Vec<NodeId>],
    view: &'a ClusterView,
    holdings: BTreeMap<NodeId, Holdings>,
    /// The nodes that may be given shards, each with the index of its group.
    candidates: Vec<(usize, NodeId)>,
}

/// Returns the value of [`Layout::standby_shards`](super::assignment::Layout::standby_shards).
pub(super) fn update_moves(
    groups: &mut [Group],
    targets: &[Vec<NodeId>],
    view: &ClusterView,
) -> BTreeSet<ShardId> {
    for (group, targets) in groups.iter_mut().zip(targets) {
        reassign_unloaded_shards(group, targets, view);
    }
    let candidates = list_candidates(groups, view);
    let mut mover = Mover { groups, targets, view, holdings: BTreeMap::new(), candidates };
    (0..targets.len()).for_each(|group_index| mover.settle_moves(group_index));
    mover.count_holdings();
    for shard in view.sizes.list_shards() {
        if !view.has_live_owner(mover.groups, shard) {
            mover.assign_substitute(shard);
        }
    }
    mover.assign_empty_shards();
    mover.start_planned_moves();
    mover.list_standby_shards()
}

/// Returns the live members, or else the live drained nodes, which then serve as substitutes.
fn list_candidates(groups: &[Group], view: &ClusterView) -> Vec<(usize, NodeId)> {
    let members = (groups.iter().enumerate())
        .flat_map(|(index, group)| group.members.keys().map(move |&node| (index, node)));
    let members = members.filter(|&(_, node)| view.is_live(node)).collect_vec();
    if !members.is_empty() || groups.is_empty() {
        return members;
    }
    view.drained_nodes.iter().filter(|&&node| view.is_live(node)).map(|&node| (0, node)).collect()
}

/// A shard of which its owner holds nothing serves nobody, so it needs no move. One that is loaded for
/// a commit stays, because that commit may end before this round does. A former member keeps no shard
/// without rows, because reads of an older version would renew its segments for ever.
fn reassign_unloaded_shards(group: &mut Group, targets: &[NodeId], view: &ClusterView) {
    if group.owners.is_empty() {
        group.owners = targets.to_vec();
    }
    for ((shard, owner), &target) in ShardId::list_all().zip(&mut group.owners).zip(targets) {
        let is_held = view.find_report(*owner).map(|report| {
            report.held_shards.contains(&shard) || report.loaded_shards.contains(&shard)
        });
        let is_free = match view.sizes.has_rows(shard) {
            true => is_held == Some(false) && view.is_live(target),
            false => is_held != Some(true) || !group.members.contains_key(owner),
        };
        if is_free {
            *owner = target;
        }
    }
}

impl Mover<'_> {
    /// Routes shards to the targets that are ready, and drops the moves that have lost their purpose.
    fn settle_moves(&mut self, group_index: usize) {
        let view = self.view;
        for (shard, mut pending) in std::mem::take(&mut self.groups[group_index].moves) {
            let has_live_owner = view.has_live_owner(self.groups, shard);
            let group = &mut self.groups[group_index];
            let owner = group.get_owner(shard);
            let is_candidate = self.candidates.contains(&(group_index, pending.target));
            let report = view
                .find_report(pending.target)
                .filter(|_| is_candidate && pending.target != owner);
            let Some(report) = report.filter(|_| view.sizes.has_rows(shard)) else { continue };
            pending.is_substitute = pending.target != self.targets[group_index][shard.get_index()];
            if !pending.is_substitute && report.ready_shards.contains(&shard) {
                group.owners[shard.get_index()] = pending.target;
            } else if !(pending.is_substitute && has_live_owner) {
                group.moves.insert(shard, pending);
            }
        }
    }

    fn count_holdings(&mut self) {
        for (group, targets) in self.groups.iter().zip(self.targets) {
            for shard in self.view.sizes.list_shards() {
                let size = self.view.sizes.get_size(shard);
                let holdings = self.holdings.entry(group.get_next_owner(shard)).or_default();
                holdings.add_shard(size, 1);
                holdings.moving_load +=
                    if group.moves.contains_key(&shard) { size.load } else { 0 };
                self.holdings.entry(targets[shard.get_index()]).or_default().planned_load +=
                    size.load as i64;
            }
        }
    }

    fn get_holdings(&self, node: NodeId) -> Holdings {
        self.holdings.get(&node).copied().unwrap_or_default()
    }

    /// Returns the share of a live node's memory that it would need with `added_bytes` more.
    fn compute_memory_share(&self, node: NodeId, added_bytes: usize) -> f64 {
        let required_bytes = self.get_holdings(node).required_bytes as f64 + added_bytes as f64;
        required_bytes / self.view.live_nodes[&node].1.budget_bytes.max(1) as f64
    }

    fn has_disconnected_owner(&self, shard: ShardId) -> bool {
        self.groups
            .iter()
            .any(|group| self.view.disconnected_nodes.contains(&group.get_owner(shard)))
    }

    fn find_moving_group(&self, shard: ShardId) -> Option<usize> {
        self.groups.iter().position(|group| group.moves.contains_key(&shard))
    }

    /// Has a live node serve `shard`: a planned owner, or else the least loaded node. One without the
    /// memory is used only when no more nodes are starting, so that takedowns and exports work.
    /// For a disconnected owner it is used at once, because it then preloads nothing.
    fn assign_substitute(&mut self, shard: ShardId) {
        let (view, required_bytes) = (self.view, self.view.sizes.get_size(shard).required_bytes);
        let current = (self.find_moving_group(shard))
            .map(|group_index| (group_index, self.groups[group_index].moves[&shard]));
        if current.is_some_and(|(_, pending)| {
            !pending.is_substitute
                || self.compute_memory_share(pending.target, 0) <= MAX_MEMORY_SHARE
        }) {
            return;
        }
        let rank_member = |(group_index, target): (usize, NodeId)| {
            let is_substitute = target != self.targets[group_index][shard.get_index()];
            let share = self.compute_memory_share(target, required_bytes);
            let load =
                self.get_holdings(target).load as f64 + view.sizes.get_size(shard).load as f64;
            let cost = if share > MAX_MEMORY_SHARE {
                share
            } else {
                load / self.groups[group_index].members.get(&target).unwrap_or(&1.0)
            };
            ((share > MAX_MEMORY_SHARE, is_substitute, cost.to_bits()), group_index, target)
        };
        let Some(((is_full, is_substitute, _), group_index, target)) =
            self.candidates.iter().copied().map(rank_member).min()
        else {
            return;
        };
        let awaits_nodes = view.is_changing && !self.has_disconnected_owner(shard);
        if is_full && (current.is_some() || awaits_nodes) {
            return;
        }
        if let Some((group_index, pending)) = current {
            self.groups[group_index].moves.remove(&shard);
            let (size, owner) =
                (view.sizes.get_size(shard), self.groups[group_index].get_owner(shard));
            self.holdings.entry(pending.target).or_default().add_shard(size, -1);
            self.holdings.entry(owner).or_default().add_shard(size, 1);
        }
        self.start_move(group_index, shard, Move { target, is_substitute });
    }

    /// Any shard can have rows in an older version, so one without rows needs a substitute too. That
    /// loads nothing until a request does. Tables are spread evenly around the ring, so each candidate
    /// gets an equal run of these shards.
    fn assign_empty_shards(&mut self) {
        let view = self.view;
        let needs_substitute = |&shard: &ShardId| {
            !view.sizes.has_rows(shard) && !view.has_live_owner(self.groups, shard)
        };
        let shards = ShardId::list_all().filter(needs_substitute).collect_vec();
        for (index, &shard) in shards.iter().enumerate() {
            let candidate = self.candidates.get(index * self.candidates.len() / shards.len());
            let Some(&(group_index, target)) = candidate else { return };
            self.groups[group_index].moves.insert(shard, Move { target, is_substitute: true });
        }
    }

    /// Lists the shards of disconnected owners that do not fit in the memory of their substitutes.
    fn list_standby_shards(mut self) -> BTreeSet<ShardId> {
        let moves =
            (self.groups.iter().flat_map(|group| &group.moves)).filter(|&(&shard, pending)| {
                pending.is_substitute
                    && self.view.sizes.has_rows(shard)
                    && self.has_disconnected_owner(shard)
            });
        let mut shards = BTreeSet::new();
        for (shard, target) in moves.map(|(&shard, pending)| (shard, pending.target)).collect_vec()
        {
            if self.compute_memory_share(target, 0) > MAX_MEMORY_SHARE {
                self.holdings
                    .entry(target)
                    .or_default()
                    .add_shard(self.view.sizes.get_size(shard), -1);
                shards.insert(shard);
            }
        }
        shards
    }

    /// A node that has more than its planned load takes shards only from one with a greater excess. So
    /// an exchange of most shards, as after an upgrade, needs little extra memory, and cannot deadlock.
    fn start_planned_moves(&mut self) {
        let view = self.view;
        let mut candidates = (0..self.groups.len())
            .cartesian_product(view.sizes.list_shards().collect_vec())
            .map(|(index, shard)| {
                (
                    index,
                    shard,
                    self.groups[index].get_owner(shard),
                    self.targets[index][shard.get_index()],
                )
            })
            .filter(|&(_, shard, owner, target)| {
                owner != target && view.is_live(target) && view.has_live_owner(self.groups, shard)
            })
            .collect_vec();
        loop {
            candidates.retain(|&(_, shard, _, target)| {
                self.get_holdings(target).moving_load < MAX_MOVING_LOAD
                    && self.find_moving_group(shard).is_none()
            });
            let get_excess = |node| self.get_holdings(node).get_excess_load();
            let allowed = (candidates.iter())
                .filter(|&&(_, _, owner, target)| get_excess(target) <= get_excess(owner).max(0));
            let Some(&(group_index, shard, _, target)) =
                allowed.max_by_key(|&&(_, _, owner, _)| (!view.is_live(owner), get_excess(owner)))
            else {
                return;
            };
            self.start_move(group_index, shard, Move { target, is_substitute: false });
        }
    }

    fn start_move(&mut self, group_index: usize, shard: ShardId, pending: Move) {
        let (group, size) = (&mut self.groups[group_index], self.view.sizes.get_size(shard));
        self.holdings.entry(group.get_owner(shard)).or_default().add_shard(size, -1);
        let holdings = self.holdings.entry(pending.target).or_default();
        holdings.add_shard(size, 1);
        holdings.moving_load += size.load;
        group.moves.insert(shard, pending);
    }
}
