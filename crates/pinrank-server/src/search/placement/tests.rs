use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pinrank_catalog::{NodeInfo, Roles};
use pinrank_core::{FileId, FileRef, GroupId, NodeId};
use pinrank_table::SegmentRef;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const FULL_SEGMENT: RangeInclusive<u32> = 262_144..=262_144;

fn create_nodes(rng: &mut StdRng, count: usize, search_group: Option<u32>) -> Vec<NodeInfo> {
    let create_node = |index| NodeInfo {
        id: NodeId(rng.random()),
        address: format!("127.0.0.1:{index}"),
        http_url: String::new(),
        roles: Roles::ALL,
        search_group,
    };
    (0..count).map(create_node).collect()
}

fn create_segments(
    rng: &mut StdRng,
    count: usize,
    row_counts: RangeInclusive<u32>,
) -> Vec<SegmentRef> {
    let create_segment = |_| SegmentRef {
        file: FileRef { id: FileId(rng.random()), group: GroupId(0), length: 0, checksum: 0 },
        pack_list: None,
        row_count: rng.random_range(row_counts.clone()),
        min_id: 0,
        max_id: 0,
        blob_bytes: 0,
        memory_bytes: 0,
    };
    (0..count).map(create_segment).collect()
}

fn compute_placement(nodes: &[NodeInfo], segments: &[SegmentRef]) -> Arc<Placement> {
    Placement::compute(&Arc::new(Topology::new(nodes)), segments, None)
}

fn list_owners(placement: &Placement, segment: &SegmentRef) -> Vec<NodeId> {
    placement.list_owners(ShardId::from_segment(segment.file.id)).map(|owner| owner.id).collect()
}

fn count_moved_segments(old: &Placement, new: &Placement, segments: &[SegmentRef]) -> usize {
    segments.iter().filter(|segment| list_owners(old, segment) != list_owners(new, segment)).count()
}

#[test]
fn groups_follow_the_configuration_or_the_node_count() {
    let rng = &mut StdRng::seed_from_u64(1);
    let list_sizes = |nodes: &[NodeInfo]| -> Vec<_> {
        Topology::new(nodes).groups.iter().map(|group| group.len()).collect()
    };
    for (count, expected) in
        [(0, &[][..]), (1, &[1]), (2, &[1, 1]), (5, &[2, 3]), (250, &[62, 63, 62, 63])]
    {
        assert_eq!(list_sizes(&create_nodes(rng, count, None)), expected);
    }
    let mut nodes = [create_nodes(rng, 4, Some(7)), create_nodes(rng, 2, Some(9))].concat();
    nodes[0].roles.search = false;
    assert_eq!(list_sizes(&nodes), [3, 2]);
}

#[test]
fn rows_are_balanced_and_few_segments_move() {
    let rng = &mut StdRng::seed_from_u64(2);
    for (node_count, segment_count, row_counts) in [
        (4, 16, FULL_SEGMENT),
        (50, 191, FULL_SEGMENT),
        (62, 350, 20_000..=262_144),
        (64, 8000, FULL_SEGMENT),
    ] {
        let nodes = create_nodes(rng, node_count, Some(0));
        let segments = create_segments(rng, segment_count, row_counts);
        let placement = compute_placement(&nodes, &segments);
        let mut loads: HashMap<_, f64> = HashMap::new();
        for segment in &segments {
            *loads.entry(list_owners(&placement, segment)[0]).or_default() +=
                f64::from(segment.row_count);
        }
        let mean_load = loads.values().sum::<f64>() / node_count as f64;
        let imbalance = loads.into_values().fold(0.0, f64::max) / mean_load;
        let count_moves = |nodes, segments| {
            count_moved_segments(&placement, &compute_placement(nodes, segments), segments)
        };
        let (node_moves, segment_moves) =
            (count_moves(&nodes[1..], &segments), count_moves(&nodes, &segments[1..]));
        println!("{node_count} x {segment_count}: {imbalance:.3}, {node_moves}, {segment_moves}");
        assert!(imbalance <= 1.1);
        assert!(node_moves <= segment_count / 2 && segment_moves <= segment_count / 4);
    }
}

#[test]
fn small_segments_move_nothing_and_history_does_not_matter() {
    let rng = &mut StdRng::seed_from_u64(3);
    let nodes = create_nodes(rng, 10, None);
    let large = create_segments(rng, 40, FULL_SEGMENT);
    let mut previous = compute_placement(&nodes, &large);
    for version in 1..20 {
        let segments = [&large[version / 10..], &create_segments(rng, 30, 1..=1000)].concat();
        let next = Placement::compute(&previous.topology, &segments, Some(&previous));
        let expected = compute_placement(&nodes, &segments);
        assert_eq!(count_moved_segments(&next, &expected, &segments), 0);
        assert!(version == 10 || count_moved_segments(&previous, &expected, &segments) == 0);
        previous = next;
    }
}
