use std::time::Instant;

use pinrank_catalog::Zone;

use super::*;

const REPLICA_COUNT: usize = 3;

/// A map whose groups have fixed sizes, and whose moves complete at once.
struct Model {
    map: PlacementMap,
    group_bytes: HashMap<GroupId, u64>,
    lost_workers: HashSet<NodeId>,
    rng: StdRng,
}

fn create_zone(index: usize) -> Zone {
    format!("zone-{index}").parse().unwrap()
}

impl Model {
    fn new(map: PlacementMap, mut rng: StdRng) -> Self {
        let group_bytes = create_inputs(&map, &mut rng).group_bytes;
        Self { map, group_bytes, lost_workers: HashSet::new(), rng }
    }

    fn with_zones(zone_sizes: &[usize]) -> Self {
        let (mut map, mut rng) = (PlacementMap::default(), StdRng::seed_from_u64(1));
        for (index, &size) in zone_sizes.iter().enumerate() {
            for _ in 0..size {
                map.register_worker(NodeId(rng.random()), "node", Some(&create_zone(index)));
            }
        }
        let workers = map.select_workers(REPLICA_COUNT, |_, _| true);
        add_missing_groups(&mut map, &workers, &mut rng);
        Self::new(map, rng)
    }

    fn list_zone_workers(&self, index: usize) -> HashSet<NodeId> {
        let (workers, zone) = (self.map.workers.keys().copied(), create_zone(index));
        workers.filter(|worker| self.map.get_zone(worker) == Some(&zone)).collect()
    }

    /// Each disk has `capacity_bytes`.
    fn plan_round(&mut self, capacity_bytes: u64) {
        let mut available_bytes = sum_worker_bytes(&self.map, &self.group_bytes);
        available_bytes.retain(|worker, _| !self.lost_workers.contains(worker));
        available_bytes.values_mut().for_each(|bytes| *bytes = capacity_bytes - *bytes);
        let inputs = MoveInputs {
            replica_count: REPLICA_COUNT,
            group_bytes: self.group_bytes.clone(),
            available_bytes,
            leaving_workers: self.lost_workers.clone(),
            lost_workers: self.lost_workers.clone(),
            rebalance_threshold_bytes: Some(1),
            ..MoveInputs::default()
        };
        self.map = self.map.create_successor();
        plan_moves(&mut self.map, inputs);
    }

    /// Runs rounds until none plans a move, and returns the number of copies of groups.
    fn converge_map(&mut self) -> usize {
        let mut copy_count = 0;
        for _ in 0..100 {
            self.plan_round(u64::MAX);
            let joiner_count = self.map.groups.values().flat_map(Group::iter_joiners).count();
            if joiner_count == 0 {
                return copy_count;
            }
            copy_count += joiner_count;
            for group in self.map.groups.values_mut() {
                group.members = group.target.take().unwrap_or(group.members.clone());
            }
        }
        panic!("the moves did not converge");
    }

    fn list_pair_counts(&self) -> impl Iterator<Item = usize> {
        self.map.groups.values().map(|group| {
            count_shared_pairs(group.get_planned_members().iter().map(|id| self.map.get_zone(id)))
        })
    }

    fn compute_zone_imbalance(&self, index: usize) -> f64 {
        let (mut bytes, workers) =
            (sum_worker_bytes(&self.map, &self.group_bytes), self.list_zone_workers(index));
        bytes.retain(|worker, _| workers.contains(worker));
        compute_imbalance(&bytes)
    }
}

#[test]
fn new_and_rebalanced_groups_are_spread_and_each_zone_is_balanced() {
    for (zone_sizes, expected) in
        [(&[6, 6, 6][..], 0), (&[12, 5, 3], 0), (&[8, 8], 1), (&[4; 5], 0)]
    {
        let mut model = Model::with_zones(zone_sizes);
        assert!(model.list_pair_counts().all(|count| count == expected), "{zone_sizes:?}");
        model.map.register_worker(NodeId(model.rng.random()), "new", Some(&create_zone(0)));
        model.converge_map();
        assert!(model.list_pair_counts().all(|count| count == expected), "{zone_sizes:?}");
        assert!((0..zone_sizes.len()).all(|zone| model.compute_zone_imbalance(zone) < 0.15));
        assert_eq!(decode_value(&encode_value(&model.map)).as_ref(), Ok(&model.map));
    }
}

#[test]
fn existing_groups_are_spread_once_their_workers_have_zones() {
    let mut rng = StdRng::seed_from_u64(2);
    let mut model = Model::new(grow_map(30, 30, REPLICA_COUNT, &mut rng), rng);
    model.converge_map();
    for (index, worker) in model.map.workers.values_mut().enumerate() {
        worker.zone = Some(create_zone(index % 3));
    }
    let min_copy_count: usize = model.list_pair_counts().map(|count| count.min(2)).sum();
    let copy_count = model.converge_map();
    println!("{copy_count} copies, at least {min_copy_count}; {} groups", model.map.groups.len());
    assert!(model.list_pair_counts().all(|count| count == 0));
    assert!(min_copy_count > 100 && copy_count < min_copy_count * 5 / 4);
}

#[test]
fn lost_worker_is_rebuilt_in_its_own_zone() {
    let mut model = Model::with_zones(&[6, 6, 6]);
    model.lost_workers.extend(model.list_zone_workers(0).into_iter().min());
    assert!(model.converge_map() > 0 && model.list_pair_counts().all(|count| count == 0));
}

#[test]
fn rebuild_of_a_zone_leaves_space_for_writes_and_is_cancelled_by_its_return() {
    let mut model = Model::with_zones(&[6, 6, 6]);
    model.converge_map();
    let max_bytes = *sum_worker_bytes(&model.map, &model.group_bytes).values().max().unwrap();
    let capacity_bytes = max_bytes * 5 / 4;
    model.lost_workers = model.list_zone_workers(2);
    model.plan_round(capacity_bytes);
    let planned_bytes = sum_worker_bytes(&model.map, &model.group_bytes);
    assert!(planned_bytes.values().all(|&bytes| bytes <= capacity_bytes - capacity_bytes / 10));
    assert_eq!(model.list_pair_counts().max(), Some(1));

    model.lost_workers.clear();
    assert_eq!(model.converge_map(), 0);
}

#[test]
fn first_worker_of_a_returning_zone_does_not_get_all_its_copies() {
    let mut model = Model::with_zones(&[6, 6]);
    let worker = NodeId(model.rng.random());
    model.map.register_worker(worker, "new", Some(&create_zone(2)));
    model.plan_round(u64::MAX);
    model.plan_round(u64::MAX);
    let group_count = model.map.index_groups_by_holder()[&worker].len();
    assert!(group_count < model.map.groups.len() / 2, "{group_count}");
}

#[test]
fn writer_without_a_zone_of_workers_adds_groups_for_all_the_others() {
    let mut model = Model::with_zones(&[6, 6, 6]);
    let failed_workers = model.list_zone_workers(2);
    let workers = model.map.select_workers(REPLICA_COUNT, |id, _| !failed_workers.contains(id));
    assert_eq!(model.map.find_writable_group(&workers), None);
    add_writable_groups(&mut model.map, &workers, &mut model.rng);
    let groups = Vec::from_iter(model.map.groups.values().filter(|g| workers.is_writable(g)));
    assert_eq!(HashSet::<_>::from_iter(groups.iter().flat_map(|group| &group.members)).len(), 12);
    let all_workers = model.map.select_workers(REPLICA_COUNT, |_, _| true);
    assert!(groups.iter().all(|group| !all_workers.is_writable(group)));
}

#[test]
#[ignore = "a measurement; run it with --release"]
fn measure_placement_of_1000_workers() {
    for zone_sizes in [&[334, 333, 333][..], &[600, 300, 100], &[500, 500]] {
        let mut start_time = Instant::now();
        let mut print_step = |name: &str| {
            let duration = std::mem::replace(&mut start_time, Instant::now()).elapsed();
            println!("{zone_sizes:?} {name}: {duration:.1?}");
        };
        let mut model = Model::with_zones(zone_sizes);
        print_step(&format!("growth to {} bytes", encode_value(&model.map).len()));
        model.converge_map();
        print_step("rebalancing");
        model.plan_round(u64::MAX);
        print_step("idle round");
        let workers = model.map.select_workers(REPLICA_COUNT, |_, _| true);
        WritableGroups::new(&model.map, &workers).sample_groups(4, &mut model.rng);
        print_step("choice for a large file");
        model.lost_workers = model.list_zone_workers(1);
        model.plan_round(u64::MAX);
        print_step("rebuild of a zone");
    }
}
