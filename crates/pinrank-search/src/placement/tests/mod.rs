mod failures;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use pinrank_catalog::{decode_value, encode_value};
use pinrank_core::NodeId;
use pinrank_table::{SHARD_COUNT, ShardId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::planner::{ClusterView, ShardSizes, plan_assignment};
use super::{Assignment, NodeReport};
use crate::node::scheduler::speed::SpeedWindow;

const SEGMENT_ROW_COUNT: u64 = 160_000;

/// Nodes that load whatever they are assigned within one round.
struct Model {
    assignment: Assignment,
    view: ClusterView,
    row_counts: Vec<u64>,
    rng: StdRng,
}

impl Model {
    fn new(speeds: impl IntoIterator<Item = f64>, segment_count: usize) -> Self {
        Self::with_groups(speeds.into_iter().map(|speed| (None, speed)), segment_count)
    }

    /// `nodes` has the `search_group` and the speed of each node.
    fn with_groups(nodes: impl Iterator<Item = (Option<u32>, f64)>, segment_count: usize) -> Self {
        let view = ClusterView { held_bytes: Some(0), ..ClusterView::default() };
        let mut model = Self {
            assignment: Assignment::default(),
            view,
            row_counts: vec![0; SHARD_COUNT],
            rng: StdRng::seed_from_u64(1),
        };
        for (search_group, speed) in nodes {
            let node = model.add_node(speed);
            model.view.live_nodes.get_mut(&node).unwrap().0 = search_group;
        }
        model.run_round();
        (0..segment_count).for_each(|_| model.add_rows(SEGMENT_ROW_COUNT));
        model
    }

    fn add_rows(&mut self, row_count: u64) {
        let shard =
            self.assignment.choose_shard(&self.row_counts, &Default::default(), ShardId::default());
        self.row_counts[shard.get_index()] += row_count;
    }

    fn add_node(&mut self, speed: f64) -> NodeId {
        let (node, report) = (
            NodeId(self.rng.random()),
            NodeReport { speed, budget_bytes: 1 << 40, ..NodeReport::default() },
        );
        self.view.live_nodes.insert(node, (None, report));
        self.view.addresses.insert(node, node.to_string());
        node
    }

    fn remove_node(&mut self, node: NodeId) -> String {
        self.view.live_nodes.remove(&node);
        self.view.awaited_nodes.insert(node);
        self.view.addresses.remove(&node).unwrap()
    }

    /// Runs a round for each of `sample_count` samples of every node. A sample is up to 30% off the
    /// speed that `get_speed` returns for the node's index. Returns the number of moved replicas.
    fn run_noisy_rounds(
        &mut self,
        windows: &mut [SpeedWindow],
        sample_count: usize,
        get_speed: impl Fn(usize) -> f64,
    ) -> usize {
        let mut moved_count = 0;
        for _ in 0..sample_count {
            for (index, (_, report)) in self.view.live_nodes.values_mut().enumerate() {
                windows[index].add_sample(get_speed(index) * self.rng.random_range(0.7..1.3));
                let estimate = windows[index].estimate_speed();
                (report.speed, report.speed_error) = (estimate.mean, estimate.relative_error);
            }
            moved_count += self.run_round();
        }
        for (index, (_, report)) in self.view.live_nodes.values_mut().enumerate() {
            report.speed = get_speed(index);
        }
        moved_count
    }

    fn list_shards(&self) -> Vec<ShardId> {
        ShardId::list_all().filter(|shard| self.row_counts[shard.get_index()] > 0).collect()
    }

    /// Asserts the invariants of a move, and returns how many replicas changed their owner.
    fn run_round(&mut self) -> usize {
        let (shards, previous) = (self.list_shards(), self.assignment.clone());
        self.view.sizes = ShardSizes::default();
        for &shard in &shards {
            let row_count = self.row_counts[shard.get_index()];
            self.view.sizes.add_segment(shard, row_count * 128, row_count as usize);
        }
        for (node, (_, report)) in &mut self.view.live_nodes {
            report.loaded_shards = shards
                .iter()
                .copied()
                .filter(|&shard| previous.list_holders(shard).contains(node))
                .collect();
            report.ready_shards = report.loaded_shards.clone();
        }
        self.assignment =
            decode_value(&encode_value(&plan_assignment(&previous, &self.view))).unwrap();
        let mut changed_count = 0;
        for (old, new) in previous.groups.iter().zip(&self.assignment.groups) {
            for &shard in
                shards.iter().filter(|&&shard| old.get_owner(shard) != new.get_owner(shard))
            {
                assert_eq!(
                    old.get_next_owner(shard),
                    new.get_owner(shard),
                    "the new owner was not prepared"
                );
                changed_count += 1;
            }
        }
        let moves = self.assignment.groups.iter().flat_map(|group| &group.moves);
        assert!(moves.clone().map(|(shard, _)| shard).all_unique());
        assert!(
            moves
                .filter(|(_, pending)| !pending.is_substitute)
                .filter(|(shard, _)| self.row_counts[shard.get_index()] >= SEGMENT_ROW_COUNT)
                .map(|(_, pending)| pending.target)
                .all_unique()
        );
        changed_count
    }

    /// Runs rounds until nothing changes, and returns the number of moved replicas.
    fn settle(&mut self) -> usize {
        let mut moved_count = 0;
        for _ in 0..100 {
            let previous = self.assignment.clone();
            moved_count += self.run_round();
            if self.assignment == previous {
                return moved_count;
            }
        }
        panic!("the moves do not end");
    }

    fn count_rows(&self, node: NodeId) -> u64 {
        let owned = self.list_shards().into_iter().filter(|&shard| {
            self.assignment.groups.iter().any(|group| group.get_owner(shard) == node)
        });
        owned.map(|shard| self.row_counts[shard.get_index()]).sum()
    }

    /// Returns the longest scan time of a node over the mean of its group.
    fn measure_imbalance(&self) -> f64 {
        let measure_group = |members: &BTreeMap<NodeId, f64>| {
            let get_speed = |node: &NodeId| self.view.live_nodes[node].1.speed;
            let mean = self.row_counts.iter().sum::<u64>() as f64
                / members.keys().map(get_speed).sum::<f64>();
            members
                .keys()
                .map(|node| self.count_rows(*node) as f64 / get_speed(node) / mean)
                .fold(0.0, f64::max)
        };
        self.assignment.groups.iter().map(|group| measure_group(&group.members)).fold(0.0, f64::max)
    }
}

#[test]
fn groups_follow_the_configuration_or_the_node_count() {
    let list_sizes = |search_groups: &[Option<u32>]| {
        let mut model = Model::new([], 0);
        for &search_group in search_groups {
            let node = model.add_node(1.0);
            model.view.live_nodes.get_mut(&node).unwrap().0 = search_group;
        }
        model.run_round();
        model.assignment.groups.iter().map(|group| group.members.len()).sorted().collect_vec()
    };
    for (count, expected) in
        [(0, &[][..]), (1, &[1]), (2, &[1, 1]), (5, &[2, 3]), (250, &[62, 62, 63, 63])]
    {
        assert_eq!(list_sizes(&vec![None; count]), expected);
    }
    assert_eq!(list_sizes(&[7, 9, 7, 9, 7].map(Some)), [2, 3]);
}

#[test]
fn commits_balance_rows_by_speed_without_moves() {
    let mut model = Model::new((0..34).map(|index| if index % 6 == 0 { 0.6 } else { 1.0 }), 312);
    assert_eq!(model.settle(), 0);
    assert!(model.measure_imbalance() < 1.12, "{}", model.measure_imbalance());
}

#[test]
fn each_node_shares_half_of_its_rows_with_each_of_two_neighbours() {
    let model = Model::new([1.0; 16], 192);
    let [first, second] = &model.assignment.groups[..] else { panic!("expected two groups") };
    let shards = model.list_shards().into_iter();
    let counts = shards.map(|shard| (first.get_owner(shard), second.get_owner(shard))).counts();
    assert_eq!(counts.into_values().collect_vec(), [12; 16]);
}

#[test]
fn scattered_shards_of_the_previous_release_move_into_arcs_with_little_extra_memory() {
    let mut model = Model::new([1.0; 16], 0);
    for group in &mut model.assignment.groups {
        let members = group.members.keys().copied().collect_vec();
        group.owners.fill_with(|| members[model.rng.random_range(0..members.len())]);
    }
    (0..192).for_each(|_| model.add_rows(SEGMENT_ROW_COUNT));
    // That release stores the fields before the trailer.
    let Assignment { groups, unready_nodes, addresses, .. } = &model.assignment;
    model.assignment = decode_value(&encode_value(&(groups, unready_nodes, addresses))).unwrap();
    let count_max_rows =
        |model: &Model| model.view.live_nodes.keys().map(|&node| model.count_rows(node)).max();
    let row_limit = count_max_rows(&model).map(|row_count| row_count + 2 * SEGMENT_ROW_COUNT);
    for _ in 0..60 {
        model.run_round();
        assert!(count_max_rows(&model) <= row_limit);
    }
    for group in &model.assignment.groups {
        assert_eq!(group.owners.iter().circular_tuple_windows().filter(|(a, b)| a != b).count(), 8);
    }
    assert!(model.measure_imbalance() < 1.05, "{}", model.measure_imbalance());
    // A controller of that release drops the layout, which moves nothing again.
    model.assignment.layout = Default::default();
    assert_eq!(model.settle(), 0);
}

#[test]
fn commits_balance_three_and_four_groups_without_moves() {
    for (group_count, group_size) in [(3, 22), (4, 16), (4, 22)] {
        let nodes = (0..group_count * group_size).map(|index| {
            (
                Some(index / group_size),
                if index % 10 == 0 { 0.5 + f64::from(index) / 250.0 } else { 1.0 },
            )
        });
        let mut model = Model::with_groups(nodes, 312);
        println!("{group_count} x {group_size}: {:.3}", model.measure_imbalance());
        assert_eq!(model.settle(), 0);
        assert!(model.measure_imbalance() < 1.08, "{}", model.measure_imbalance());
    }
}

#[test]
fn only_a_lasting_slowdown_moves_shards_when_samples_are_noisy() {
    let mut model = Model::with_groups((0..48).map(|index| (Some(index % 3), 1.0)), 312);
    model.add_rows(5000);
    let mut windows = Vec::from_iter((0..48).map(|_| SpeedWindow::default()));
    let get_slowed_speed = |index| [0.5, 0.6, 0.7, 0.8].get(index).copied().unwrap_or(1.0);
    // A steady period, a slowdown of 10 s, and one that is common to all nodes.
    let mut moved_counts = vec![
        model.run_noisy_rounds(&mut windows, 100, |_| 1.0),
        model.run_noisy_rounds(&mut windows, 5, get_slowed_speed),
        model.run_noisy_rounds(&mut windows, 30, |_| 1.0),
        model.run_noisy_rounds(&mut windows, 30, |_| 0.7),
    ];
    for sample_count in [60, 100] {
        let get_speed = |index| 0.7 * get_slowed_speed(index);
        moved_counts.push(model.run_noisy_rounds(&mut windows, sample_count, get_speed));
        println!("moves {moved_counts:?}, imbalance {:.3}", model.measure_imbalance());
        assert!(model.measure_imbalance() < 1.2, "{}", model.measure_imbalance());
    }
    // The slow nodes have about 26 segments too many.
    assert!(matches!(moved_counts[..], [0, 0, 0, 0, 18..=30, 0..=3]), "{moved_counts:?}");
}

/// Runs 32 nodes in four groups for ten minutes after a quiet start. Returns the number of moved
/// replicas and the last imbalance.
fn count_moves_under_steal(
    seed: u64,
    mut get_speeds: impl FnMut(&mut StdRng) -> [f64; 32],
) -> (usize, f64) {
    let mut model = Model::with_groups((0..32).map(|index| (Some(index % 4), 1.0)), 200);
    let mut windows = Vec::from_iter((0..32).map(|_| SpeedWindow::default()));
    let mut rng = StdRng::seed_from_u64(seed);
    model.run_noisy_rounds(&mut windows, 45, |_| 1.0);
    let run_round = |_| {
        let speeds = get_speeds(&mut rng);
        model.run_noisy_rounds(&mut windows, 1, |index| speeds[index])
    };
    ((0..300).map(run_round).sum(), model.measure_imbalance())
}

#[test]
fn steal_that_comes_and_goes_moves_nothing() {
    for seed in 0..3 {
        // Each node alternately loses 20 to 50% for 10 to 60 s, and nothing for 20 to 120 s.
        let (mut speeds, mut remaining_counts) = ([1.0; 32], [0; 32]);
        let get_speeds = |rng: &mut StdRng| {
            for (speed, count) in speeds.iter_mut().zip(&mut remaining_counts) {
                if *count == 0 {
                    (*speed, *count) = match *speed < 1.0 {
                        true => (1.0, rng.random_range(10..60)),
                        false => (rng.random_range(0.5..0.8), rng.random_range(5..30)),
                    };
                }
                *count -= 1;
            }
            speeds
        };
        assert_eq!(count_moves_under_steal(seed, get_speeds).0, 0);
    }
}

#[test]
fn lasting_steal_moves_few_shards() {
    for seed in 0..3 {
        // A quarter of the nodes lose 25 to 44%.
        let mut speeds = None;
        let get_speeds = |rng: &mut StdRng| {
            let choose_speed =
                |index: usize| if index < 8 { rng.random_range(0.56..0.75) } else { 1.0 };
            *speeds.get_or_insert_with(|| std::array::from_fn(choose_speed))
        };
        let (moved_count, imbalance) = count_moves_under_steal(seed, get_speeds);
        assert!((40..=80).contains(&moved_count) && imbalance < 1.2, "{moved_count} {imbalance}");
    }
}

#[test]
fn a_new_or_slower_node_moves_under_three_times_its_share() {
    let mut model = Model::new([1.0; 16], 160);
    let node = model.add_node(1.0);
    // Its share is 18 segments. With arcs, each of the 8 others gives up 2 only through 40 moves.
    // See journal/placement-stability.md.
    let added_count = model.settle();
    assert!(
        model
            .view
            .live_nodes
            .keys()
            .all(|&other| model.count_rows(other) <= 20 * SEGMENT_ROW_COUNT)
    );
    model.view.live_nodes.get_mut(&node).unwrap().1.speed = 0.5;
    let moved_counts = [added_count, model.settle()];
    assert!(matches!(moved_counts, [40..=45, 12..=21]), "{moved_counts:?}");
    assert!(model.measure_imbalance() < 1.12, "{}", model.measure_imbalance());
}

#[test]
fn noisy_speeds_move_nothing() {
    let mut model = Model::new([1.0; 16], 160);
    for _ in 0..50 {
        model
            .view
            .live_nodes
            .values_mut()
            .for_each(|(_, report)| report.speed = model.rng.random_range(0.93..1.07));
        assert_eq!(model.settle(), 0);
    }
}

#[test]
fn a_missing_node_keeps_its_shards_until_its_grace_period_ends() {
    let mut model = Model::new([1.0; 8], 40);
    let (node, _) = model.view.live_nodes.pop_first().unwrap();
    model.view.awaited_nodes.insert(node);
    assert_eq!((model.settle(), model.count_rows(node)), (0, 10 * SEGMENT_ROW_COUNT));
    assert!(model.assignment.groups.iter().all(|group| group.moves.is_empty()));
    model.view.awaited_nodes.clear();
    // Its 10 segments move, and so do the cuts between the three other nodes of its group.
    assert!((12..=20).contains(&model.settle()));
    assert!(model.measure_imbalance() < 1.06, "{}", model.measure_imbalance());
    assert_eq!(model.count_rows(node), 0);
}

#[test]
fn a_new_node_at_the_address_of_a_missing_one_takes_over_its_shards() {
    let mut model = Model::new([1.0; 8], 40);
    model.settle();
    let node = model.assignment.groups[0].owners[0];
    let address = model.remove_node(node);
    model.settle();
    assert_eq!(model.assignment.unready_nodes, [node].into());
    let successor = model.add_node(1.0);
    model.view.addresses.insert(successor, address);
    model.view.live_nodes.get_mut(&successor).unwrap().1.is_recovering = true;
    model.assignment = plan_assignment(&model.assignment, &model.view);
    assert_eq!((model.count_rows(node), model.count_rows(successor)), (0, 10 * SEGMENT_ROW_COUNT));
    assert_eq!(model.assignment.unready_nodes, [successor].into());
    model.view.live_nodes.get_mut(&successor).unwrap().1.is_recovering = false;
    assert_eq!((model.settle(), model.assignment.unready_nodes.len()), (0, 0));
}

#[test]
fn substitutes_serve_only_while_every_owner_is_down() {
    let mut model = Model::new([1.0; 8], 40);
    model.settle();
    let (original, live_nodes, shard) =
        (model.assignment.clone(), model.view.live_nodes.clone(), model.list_shards()[0]);
    model.view.awaited_nodes = BTreeSet::from_iter(original.list_holders(shard));
    model.view.live_nodes.retain(|node, _| !model.view.awaited_nodes.contains(node));
    assert_eq!(model.settle(), 0);
    for shard in model.list_shards() {
        assert!(
            model
                .assignment
                .list_holders(shard)
                .any(|node| model.view.live_nodes.contains_key(&node))
        );
    }
    model.view.live_nodes = live_nodes;
    assert_eq!((model.settle(), &model.assignment), (0, &original));
}

#[test]
fn automatic_groups_stay_equal_when_one_loses_nodes() {
    let mut model = Model::new([1.0; 12], 60);
    for node in model.assignment.groups[0].members.keys().take(4) {
        model.view.live_nodes.remove(node);
    }
    model.settle();
    assert!(model.assignment.groups.iter().all(|group| group.members.len() == 4));
    assert!(model.measure_imbalance() < 1.12, "{}", model.measure_imbalance());
}

#[test]
fn a_fast_node_gets_no_more_rows_than_its_memory_holds() {
    let mut model = Model::new([3.0, 1.0, 1.0, 1.0, 1.0, 1.0], 60);
    let row_limit = 25 * SEGMENT_ROW_COUNT;
    for node in model.view.live_nodes.keys().copied().collect_vec() {
        let required_bytes = model.count_rows(node) as usize;
        let report = &mut model.view.live_nodes.get_mut(&node).unwrap().1;
        (report.required_bytes, report.budget_bytes) = (required_bytes, row_limit as usize);
    }
    model.settle();
    assert!(model.view.live_nodes.keys().all(|&node| model.count_rows(node) <= row_limit));
}
