mod zones;

use std::collections::{BTreeMap, HashMap, HashSet};

use pinrank_catalog::{decode_value, encode_value};
use pinrank_core::{GroupId, NodeId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::growth::MIN_GROUPS_PER_WORKER;
use super::*;

/// Builds the map of a cluster whose workers join `batch_size` at a time.
fn grow_map(
    worker_count: usize,
    batch_size: usize,
    replica_count: usize,
    rng: &mut StdRng,
) -> PlacementMap {
    let mut map = PlacementMap::default();
    while map.workers.len() < worker_count {
        map = map.create_successor();
        for _ in 0..batch_size {
            map.register_worker(
                NodeId(rng.random()),
                &format!("node{}:7400", map.workers.len()),
                None,
            );
        }
        let workers = map.select_workers(replica_count, |_, _| true);
        add_missing_groups(&mut map, &workers, rng);
    }
    map
}

fn sum_worker_bytes(
    map: &PlacementMap,
    group_bytes: &HashMap<GroupId, u64>,
) -> BTreeMap<NodeId, u64> {
    let mut worker_bytes: BTreeMap<_, _> = map.workers.keys().map(|&worker| (worker, 0)).collect();
    for (group_id, bytes) in group_bytes {
        for member in map.groups[group_id].get_planned_members() {
            *worker_bytes.get_mut(member).unwrap() += bytes;
        }
    }
    worker_bytes
}

/// Returns the largest deviation of a worker from the mean, as a fraction of the mean.
fn compute_imbalance(worker_bytes: &BTreeMap<NodeId, u64>) -> f64 {
    let mean = worker_bytes.values().sum::<u64>() as f64 / worker_bytes.len() as f64;
    worker_bytes.values().map(|&bytes| (bytes as f64 / mean - 1.0).abs()).fold(0.0, f64::max)
}

/// Stores 128 packs for each of 400 workers, each in the emptiest of `candidate_count` groups.
fn simulate_bulk_load(batch_size: usize, candidate_count: usize) -> f64 {
    let mut rng = StdRng::seed_from_u64(1);
    let map = grow_map(400, batch_size, 2, &mut rng);
    let workers = map.select_workers(2, |_, _| true);
    let mut pack_counts = sum_worker_bytes(&map, &HashMap::new());
    let writable_groups = WritableGroups::new(&map, &workers);
    for _ in 0..400 * 128 {
        let candidates = writable_groups.sample_groups(candidate_count, &mut rng).into_iter();
        let get_cost =
            |group: &Group| group.members.iter().map(|member| pack_counts[member]).sum::<u64>();
        let (_, group) = candidates.min_by_key(|(_, group)| get_cost(group)).unwrap();
        group.members.iter().for_each(|member| *pack_counts.get_mut(member).unwrap() += 1);
    }
    compute_imbalance(&pack_counts)
}

fn create_inputs(map: &PlacementMap, rng: &mut StdRng) -> MoveInputs {
    MoveInputs {
        replica_count: map.groups.values().next().map_or(0, |group| group.members.len()),
        group_bytes: map
            .groups
            .keys()
            .map(|&group_id| (group_id, rng.random_range(1..1000)))
            .collect(),
        available_bytes: map.workers.keys().map(|&worker| (worker, u64::MAX)).collect(),
        ..MoveInputs::default()
    }
}

#[test]
fn map_of_1000_workers_is_small_and_round_trips() {
    let map = grow_map(1000, 20, 3, &mut StdRng::seed_from_u64(1));
    let bytes = encode_value(&map);
    println!("{} groups, {} bytes", map.groups.len(), bytes.len());
    assert!(bytes.len() < 320 << 10);
    assert_eq!(decode_value(&bytes).as_ref(), Ok(&map));
    assert!(
        map.groups.values().all(|group| group.members.iter().collect::<HashSet<_>>().len() == 3)
    );
    let groups_by_holder = map.index_groups_by_holder();
    assert!(
        map.workers.keys().all(|worker| groups_by_holder[worker].len() >= MIN_GROUPS_PER_WORKER)
    );
}

#[test]
fn bulk_load_is_balanced_without_moves() {
    for batch_size in [1, 8, 400] {
        let imbalances =
            [1, 2, 4].map(|candidate_count| simulate_bulk_load(batch_size, candidate_count));
        println!("batch_size {batch_size}: imbalance with 1, 2 and 4 candidates: {imbalances:.3?}");
        assert!(imbalances[2] < 0.1);
    }
}

#[test]
fn leaving_workers_are_replaced_by_many_distinct_workers() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut map = grow_map(40, 40, 3, &mut rng).create_successor();
    let leaving_workers: HashSet<_> =
        map.groups[&GroupId(0)].members[..2].iter().copied().collect();
    let mut inputs =
        MoveInputs { leaving_workers: leaving_workers.clone(), ..create_inputs(&map, &mut rng) };
    inputs.available_bytes.retain(|worker, _| !leaving_workers.contains(worker));
    plan_moves(&mut map, inputs);
    for group in map.groups.values() {
        let planned_members: HashSet<_> = group.get_planned_members().iter().copied().collect();
        assert!(planned_members.len() == 3 && planned_members.is_disjoint(&leaving_workers));
        assert_eq!(group.target.is_some(), group.epoch == map.epoch);
    }
    assert!(map.groups.values().flat_map(Group::iter_joiners).collect::<HashSet<_>>().len() >= 8);
}

#[test]
fn lost_worker_is_rebuilt_from_and_onto_all_workers_that_the_map_allows() {
    for (worker_count, replica_count, expected) in
        [(64, 2, 63), (200, 3, 199), (370, 2, 88), (1000, 3, 49)]
    {
        let mut rng = StdRng::seed_from_u64(3);
        let mut map =
            grow_map(worker_count, worker_count, replica_count, &mut rng).create_successor();
        let lost_worker = *map.workers.keys().next().unwrap();
        // The emptiest worker must not take more than its share.
        map.register_worker(NodeId(rng.random()), "empty", None);
        let mut inputs = create_inputs(&map, &mut rng);
        inputs.available_bytes.remove(&lost_worker);
        inputs.leaving_workers.insert(lost_worker);
        inputs.lost_workers.insert(lost_worker);
        plan_moves(&mut map, inputs);
        let groups = map.groups.values().filter(|group| group.target.is_some());
        let destinations = HashSet::<_>::from_iter(groups.clone().flat_map(Group::iter_joiners));
        let sources = HashSet::<_>::from_iter(groups.flat_map(|group| &group.members));
        let counts = [sources.len() - 1, destinations.len()];
        println!("{worker_count} workers: {counts:?}; {} bytes", encode_value(&map).len());
        assert!(counts[0] >= expected / 2 && counts[1] >= expected - 1);
    }
}

#[test]
fn rebalancing_converges_and_is_cancelled_for_a_full_joiner() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut map = grow_map(12, 4, 3, &mut rng);
        let new_workers: HashSet<_> = (0..4).map(|_| NodeId(rng.random())).collect();
        new_workers.iter().for_each(|&worker| map.register_worker(worker, "new", None));
        let get_inputs = |map: &PlacementMap| MoveInputs {
            rebalance_threshold_bytes: Some(1),
            ..create_inputs(map, &mut rng.clone())
        };
        let inputs = get_inputs(&map);
        let group_bytes = inputs.group_bytes.clone();
        plan_moves(&mut map, inputs);
        assert!(compute_imbalance(&sum_worker_bytes(&map, &group_bytes)) < 0.15, "seed {seed}");

        let mut successor = map.create_successor();
        plan_moves(&mut successor, get_inputs(&map));
        assert!(successor.has_same_content(&map), "seed {seed}");

        plan_moves(
            &mut successor,
            MoveInputs { full_workers: new_workers.clone(), ..get_inputs(&map) },
        );
        assert!(
            successor.index_groups_by_holder().keys().all(|holder| !new_workers.contains(holder))
        );
    }
}

#[test]
fn blocked_joiner_is_replaced_only_by_a_worker_that_is_not_isolated() {
    let mut rng = StdRng::seed_from_u64(4);
    let mut map = grow_map(4, 4, 2, &mut rng).create_successor();
    let (group_id, lost_worker) = (GroupId(0), map.groups[&GroupId(0)].members[0]);
    let mut isolated_workers = HashSet::new();
    let mut joiners = Vec::new();
    for _ in 0..3 {
        let mut inputs = create_inputs(&map, &mut rng);
        inputs.available_bytes.remove(&lost_worker);
        inputs.leaving_workers.insert(lost_worker);
        inputs.blocked_joiners.extend(joiners.last().map(|&joiner| (group_id, joiner)));
        isolated_workers.extend(joiners.last().copied());
        plan_moves(&mut map, MoveInputs { isolated_workers: isolated_workers.clone(), ..inputs });
        joiners.extend(map.groups[&group_id].iter_joiners());
    }
    assert!(joiners.len() == 3 && joiners[0] != joiners[1] && joiners[1] == joiners[2]);
}
