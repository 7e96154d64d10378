//! Zones, replaced and drained nodes, and limited memory.

use itertools::Itertools;
use pinrank_core::NodeId;
use pinrank_table::ShardId;

use super::{Model, SEGMENT_ROW_COUNT};
use crate::placement::members::may_shrink_groups;
use crate::placement::plan_assignment;

const SEGMENT_COUNT: usize = 48;

/// Starts the nodes one by one, in the zones that the characters of `zones` name.
fn create_model(zones: &str, budget_segment_count: u64) -> Model {
    let mut model = Model::new([], 0);
    for zone in zones.chars() {
        add_node(&mut model, zone, budget_segment_count);
        model.run_round();
    }
    (0..SEGMENT_COUNT).for_each(|_| model.add_rows(SEGMENT_ROW_COUNT));
    model.settle();
    model
}

fn add_node(model: &mut Model, zone: char, budget_segment_count: u64) -> NodeId {
    let node = model.add_node(1.0);
    model.view.live_nodes.get_mut(&node).unwrap().1.budget_bytes =
        (budget_segment_count * SEGMENT_ROW_COUNT) as usize;
    model
        .view
        .zones
        .extend(zone.to_string().parse().ok().filter(|_| zone != '-').map(|zone| (node, zone)));
    node
}

fn set_budgets(model: &mut Model, segment_count: u64) {
    for (_, report) in model.view.live_nodes.values_mut() {
        report.budget_bytes = (segment_count * SEGMENT_ROW_COUNT) as usize;
    }
}

fn remove_zone(model: &mut Model, zone: char) {
    let zones = model.view.zones.extract_if(.., |_, other| other.to_string() == zone.to_string());
    zones.collect_vec().into_iter().for_each(|(node, _)| _ = model.remove_node(node));
}

fn assert_separate_zones(model: &Model) {
    for shard in model.list_shards() {
        let zones =
            model.assignment.groups.iter().map(|group| &model.view.zones[&group.get_owner(shard)]);
        assert_eq!(zones.unique().count(), 2, "{:?}", model.view.zones.values().counts());
    }
}

/// Returns the most segments that a live node owns or is preparing.
fn count_max_segments(model: &Model) -> usize {
    let shards = model.list_shards();
    let count_shards = |node| {
        shards.iter().filter(|&&shard| model.assignment.list_holders(shard).contains(node)).count()
    };
    model.view.live_nodes.keys().map(count_shards).max().unwrap()
}

#[test]
fn replicas_of_a_shard_are_in_separate_zones_whatever_the_order_of_the_starts() {
    for zones in
        ["ab", "abc", "aabc", "abcab", "aaaaabbb", "abcabcabcabc", "ccccbbbbaaaa", "abcdabcdab"]
    {
        let mut model = create_model(zones, 100);
        assert_separate_zones(&model);
        add_node(&mut model, 'b', 100);
        model.settle();
        assert_separate_zones(&model);
    }
}

#[test]
fn nodes_that_are_given_zones_exchange_their_shards() {
    let mut model = create_model(&"-".repeat(12), 100);
    let zones = ["a", "b", "c"].into_iter().cycle().map(|zone| zone.parse().unwrap());
    model.view.zones = model.view.live_nodes.keys().copied().zip(zones).collect();
    model.settle();
    assert_separate_zones(&model);
    assert!(model.measure_imbalance() < 1.15, "{}", model.measure_imbalance());
}

#[test]
fn shards_of_a_lost_zone_move_only_if_the_other_zones_have_the_memory() {
    for zone in ['a', 'b', 'c'] {
        // Each node has 8 segments, and would have 12 without that zone.
        for (budget_segment_count, expected_count) in [(10, 8), (14, 12)] {
            let mut model = create_model(&"abc".repeat(4), budget_segment_count);
            remove_zone(&mut model, zone);
            assert_eq!(model.settle(), 0);
            model.view.awaited_nodes.clear();
            for _ in 0..60 {
                model.run_round();
                assert!(count_max_segments(&model) as u64 <= budget_segment_count);
            }
            assert_eq!(count_max_segments(&model), expected_count);
            if expected_count == 12 {
                assert_separate_zones(&model);
            }
        }
    }
}

#[test]
fn empty_nodes_at_new_addresses_succeed_missing_ones_and_substitutes_fit_in_memory() {
    let mut model = create_model(&"-".repeat(8), 16);
    model
        .view
        .live_nodes
        .keys()
        .copied()
        .collect_vec()
        .into_iter()
        .for_each(|node| _ = model.remove_node(node));
    model.view.is_changing = true;
    for _ in 0..8 {
        let node = add_node(&mut model, '-', 16);
        model.assignment = plan_assignment(&model.assignment, &model.view);
        assert_eq!(model.count_rows(node), 12 * SEGMENT_ROW_COUNT);
        assert_eq!(model.settle(), 0);
        assert!(count_max_segments(&model) <= 16);
    }
    assert!(model.assignment.unready_nodes.is_empty() && count_max_segments(&model) == 12);
}

#[test]
fn substitute_without_memory_serves_only_once_no_more_nodes_are_starting() {
    let mut model = create_model(&"-".repeat(8), 16);
    let nodes = model.view.live_nodes.keys().copied().collect_vec();
    nodes[1..].iter().for_each(|&node| _ = model.remove_node(node));
    for (is_changing, expected_count) in [(true, 14), (false, SEGMENT_COUNT)] {
        model.view.is_changing = is_changing;
        model.settle();
        assert_eq!(count_max_segments(&model), expected_count);
    }
}

#[test]
fn node_that_renews_its_membership_is_neither_evicted_nor_succeeded() {
    let mut model = create_model(&"-".repeat(8), 100);
    let node = model.assignment.groups[0].owners[0];
    model.remove_node(node);
    (model.view.registered_nodes, model.view.awaited_nodes) = ([node].into(), [].into());
    assert_eq!(model.settle(), 0);
    model.view.suspected_nodes = [node].into();
    let new_node = add_node(&mut model, '-', 100);
    assert_eq!((model.settle(), model.assignment.has_member(new_node)), (0, false));
    model.view.suspected_nodes.clear();
    model.settle();
    assert!(model.assignment.has_member(node) && model.assignment.has_member(new_node));
}

#[test]
fn drained_node_hands_over_its_shards_only_to_nodes_with_the_memory() {
    for (node_count, budget_segment_count, keeps_shards) in
        [(8, 20, false), (8, 16, true), (3, 100, false), (2, 100, false), (1, 100, true)]
    {
        let mut model = create_model(&"-".repeat(node_count), budget_segment_count);
        let node = model.assignment.groups.last().unwrap().owners[0];
        model.view.drained_nodes.insert(node);
        model.settle();
        assert_eq!(model.count_rows(node) > 0, keeps_shards, "{node_count} nodes");
        assert_eq!(model.assignment.groups.len(), (node_count - 1).clamp(1, 2));
        model.view.drained_nodes.clear();
        for _ in 0..2 {
            model.assignment = plan_assignment(&model.assignment, &model.view);
        }
        model.settle();
        assert!(model.count_rows(node) > 0);
    }
}

#[test]
fn replicas_are_in_separate_zones_whatever_the_speeds() {
    for (zones, segment_count) in ["aabbcc", "abc", "aaabbbccc", "aabbbcccc", "aabbccdde"]
        .into_iter()
        .cartesian_product([1, 5, 48])
    {
        for fast_zone in ["a", "b", "c"] {
            let mut model = Model::new([], 0);
            zones.chars().for_each(|zone| _ = add_node(&mut model, zone, 100));
            model.run_round();
            (0..segment_count).for_each(|_| model.add_rows(SEGMENT_ROW_COUNT));
            for speed in [4.0, 1.0, 0.3] {
                for (node, (_, report)) in &mut model.view.live_nodes {
                    report.speed =
                        if model.view.zones[node].to_string() == fast_zone { speed } else { 1.0 };
                }
                model.settle();
                assert_separate_zones(&model);
            }
        }
    }
}

#[test]
fn every_shard_has_a_live_holder_although_the_latest_versions_have_no_rows_in_it() {
    let mut model = Model::with_groups([(Some(0), 1.0); 4].into_iter(), 8);
    let node = model.assignment.groups[0].owners[0];
    model.remove_node(node);
    model.settle();
    let group = &model.assignment.groups[0];
    let counts = ShardId::list_all().map(|shard| group.get_next_owner(shard)).counts();
    assert!(counts.keys().sorted().eq(model.view.live_nodes.keys()));
    assert!(counts.values().all(|count| (320..=360).contains(count)), "{counts:?}");
}

#[test]
fn drain_waits_for_the_size_of_held_versions_and_for_their_memory() {
    let mut model = create_model(&"-".repeat(8), 20);
    let node = model.assignment.groups[0].owners[0];
    assert!(!may_shrink_groups(&model.assignment.groups, &model.view));
    model.view.drained_nodes.insert(node);
    assert!(may_shrink_groups(&model.assignment.groups, &model.view));
    for (segment_count, keeps_shards) in [(None, true), (Some(55), true), (Some(53), false)] {
        model.view.held_bytes = segment_count.map(|count| count * SEGMENT_ROW_COUNT as usize);
        model.settle();
        assert_eq!(model.count_rows(node) > 0, keeps_shards, "{segment_count:?}");
    }
}

#[test]
fn substitute_of_a_disconnected_node_preloads_only_what_fits() {
    for (is_disconnected, expected_count) in [(true, 12), (false, 0)] {
        let mut model = Model::with_groups([(Some(0), 1.0); 2].into_iter(), SEGMENT_COUNT);
        set_budgets(&mut model, 41);
        let node = model.assignment.groups[0].owners[0];
        model.remove_node(node);
        model.view.disconnected_nodes.extend(is_disconnected.then_some(node));
        model.view.is_changing = is_disconnected;
        model.settle();
        assert_eq!(count_max_segments(&model), SEGMENT_COUNT);
        assert_eq!(model.assignment.layout.0.standby_shards.len(), expected_count);
    }
}

#[test]
fn automatic_groups_are_added_and_kept_only_while_they_hold_the_tables() {
    let run_rounds = |model: &mut Model| {
        for _ in 0..3 {
            model.assignment = plan_assignment(&model.assignment, &model.view);
        }
        model.settle();
        model.assignment.groups.len()
    };
    let mut model = Model::new([1.0; 128], 256);
    model.run_round();
    let node = model.add_node(1.0);
    // In three groups, a node has 6 segments.
    for (budget_segment_count, expected_count) in [(6, 2), (8, 2), (9, 3), (7, 3), (6, 2), (9, 3)] {
        set_budgets(&mut model, budget_segment_count);
        assert_eq!(run_rounds(&mut model), expected_count, "{budget_segment_count}");
    }
    set_budgets(&mut model, 7);
    model.view.drained_nodes =
        model.view.live_nodes.keys().copied().take(20).chain([node]).collect();
    assert_eq!(run_rounds(&mut model), 2);
    assert_eq!(model.count_rows(node), 0);
}
