//! The target's table and traffic on large machines whose hosts take time from them.

use std::time::Duration;

use pinrank_table::SHARD_COUNT;
use rand::Rng;
use rand::rngs::StdRng;
use twox_hash::XxHash3_64;

use super::read_variable;
use super::run::{Machines, OwnerChooser, PEAK_RATE, Report, Topology, simulate_cluster};

/// The queries a second of the target's batches.
const BATCH_RATE: f64 = 500.0;
/// A host mostly takes a machine for a few milliseconds, and rarely for up to 110.
const SHORT_STEAL_MS: (u64, u64) = (1, 7);
const LONG_STEAL_MS: (u64, u64) = (10, 110);
const LONG_STEAL_PROBABILITY: f64 = 0.01;
const MEAN_STEAL_MS: f64 = 4.56;
/// Times a machine's steal, this is the mean time that a reply waits for its network threads.
const STOLEN_NETWORK_DELAY: Duration = Duration::from_millis(50);

/// What slows the nodes down, from the start of a run.
#[derive(Clone, Copy)]
struct Conditions {
    /// A share of the target's searches and batches.
    load: f64,
    /// A tenth of the nodes are stopped for 15 to 50% of every 10 ms.
    has_slowed_nodes: bool,
    /// The share of the nodes that lose 25 to 44% to their hosts. If any do, the others lose up to 10%.
    stolen_share: f64,
    /// Every third node has half the speed.
    has_mixed_processors: bool,
    /// Node 1 is killed after 2 s.
    has_lost_node: bool,
}

fn draw_steal_duration(rng: &mut StdRng) -> Duration {
    let is_long = rng.random_bool(LONG_STEAL_PROBABILITY);
    let (min_ms, max_ms) = if is_long { LONG_STEAL_MS } else { SHORT_STEAL_MS };
    Duration::from_millis(rng.random_range(min_ms..=max_ms))
}

/// Returns the report of 5 s, which start with equal arcs and without estimates.
async fn simulate_hosts(topology: Topology, conditions: Conditions) -> Report {
    let (seed, mut slowdowns) = (read_variable("PINRANK_SIMULATION_SEED", 1), Vec::new());
    let apply_conditions = |elapsed_ms, machines: &mut Machines| {
        let Machines { nodes, rng, rate, batch_rate, .. } = machines;
        if elapsed_ms == 0 {
            (*rate, *batch_rate) = (PEAK_RATE * conditions.load, BATCH_RATE * conditions.load);
            let stolen_count = (conditions.stolen_share * nodes.len() as f64) as usize;
            let stolen_indexes =
                rand::seq::index::sample(rng, nodes.len(), stolen_count).into_vec();
            for (index, node) in nodes.iter().enumerate() {
                let steal = match stolen_count {
                    0 => 0.0,
                    _ if stolen_indexes.contains(&index) => rng.random_range(0.25..0.44),
                    _ => 0.1 * rng.random::<f64>().powi(2),
                };
                *node.network_delay.lock() = STOLEN_NETWORK_DELAY.mul_f64(steal);
                slowdowns.push((0, steal));
            }
            let slowed_count = nodes.len().div_ceil(10) * usize::from(conditions.has_slowed_nodes);
            let slowed_indexes = rand::seq::index::sample(rng, nodes.len(), slowed_count);
            for (index, stop_ms) in slowed_indexes.into_iter().zip([5, 3, 4, 2].into_iter().cycle())
            {
                slowdowns[index].0 = stop_ms;
            }
            for node in nodes.iter().step_by(3).filter(|_| conditions.has_mixed_processors) {
                node.machine.set_speed(0.5);
            }
        }
        for (node, &(stop_ms, steal)) in nodes.iter().zip(&slowdowns) {
            if elapsed_ms % 10 == 0 && stop_ms > 0 {
                // This millisecond's tick has run.
                node.machine.pause(Duration::from_millis(stop_ms + 1));
            }
            if rng.random_bool(-(1.0 - steal).ln() / MEAN_STEAL_MS) {
                node.machine.pause(draw_steal_duration(rng) + Duration::from_millis(1));
            }
        }
        if conditions.has_lost_node && elapsed_ms == 2000 {
            nodes[1].machine.kill();
        }
    };
    simulate_cluster(seed, topology, 5, apply_conditions).await.summarize(0..5)
}

const MEASURED_HOSTS: Conditions = Conditions {
    load: 1.0,
    has_slowed_nodes: true,
    stolen_share: 0.25,
    has_mixed_processors: false,
    has_lost_node: false,
};

#[tokio::test(start_paused = true)]
async fn searches_avoid_slowed_and_stolen_nodes_with_few_further_parts() {
    let report = simulate_hosts(Topology::with_large_machines(32, 4), MEASURED_HOSTS).await;
    println!("shared hosts: {report:?}");
    assert!(report.refused_count == 0 && report.part_ratio <= 1.2, "{report:?}");
    assert!(report.p99 <= Duration::from_millis(200), "{report:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "prints the table of journal/search-layout.md for `PINRANK_SIMULATION_CASE`"]
async fn compare_layouts() {
    let slowed = Conditions { stolen_share: 0.0, ..MEASURED_HOSTS };
    let (node_count, group_count, conditions) = [
        (16, 2, Conditions { load: 0.5, ..MEASURED_HOSTS }),
        (32, 4, MEASURED_HOSTS),
        (40, 4, MEASURED_HOSTS),
        (32, 4, slowed),
        (32, 2, slowed),
        (32, 4, Conditions { has_lost_node: true, ..slowed }),
        (32, 2, Conditions { has_lost_node: true, ..slowed }),
        (40, 4, Conditions { has_mixed_processors: true, ..slowed }),
    ][read_variable("PINRANK_SIMULATION_CASE", 1) as usize];
    let mirror_owners: OwnerChooser = |members| {
        (0..SHARD_COUNT).map(|index| members[index * members.len() / SHARD_COUNT]).collect()
    };
    let scatter_owners: OwnerChooser = |members| {
        let choose_owner =
            |seed| members.iter().max_by_key(|node| XxHash3_64::oneshot_with_seed(seed, &node.0));
        (0..SHARD_COUNT as u64).filter_map(choose_owner).copied().collect()
    };
    for (name, choose_owners) in
        [("ring", None), ("mirrored", Some(mirror_owners)), ("scattered", Some(scatter_owners))]
    {
        let topology = Topology::with_large_machines(node_count, group_count);
        println!(
            "{name}: {:?}",
            simulate_hosts(Topology { choose_owners, ..topology }, conditions).await
        );
    }
}
