//! The real routing, hedging and admission code against modelled machines, at the target's load for
//! each node. All times are simulated. `PINRANK_SIMULATION_NODES` and `PINRANK_SIMULATION_SEED`
//! select other runs than those of CI.

mod model;
mod run;
mod scan;
mod shared_hosts;

use std::time::Duration;

use rand::Rng;

use self::run::{History, Machines, PEAK_RATE, Topology, simulate_cluster};

/// A fault starts after one second, and ends after three more.
const FAULT_START_MS: u64 = 1000;
const FAULT_END_MS: u64 = 4000;
const MAX_WORK_RATIO: f64 = 1.15;

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Asserts that no second repeats much work, and that latency is normal 2 s after the fault.
async fn simulate_fault(name: &str, apply_faults: impl FnMut(u64, &mut Machines)) -> History {
    let node_count = read_variable("PINRANK_SIMULATION_NODES", 16) as usize;
    let (seed, topology) =
        (read_variable("PINRANK_SIMULATION_SEED", 1), Topology::with_small_machines(node_count));
    let history = simulate_cluster(seed, topology, 7, apply_faults).await;
    let (fault, recovery) = (history.summarize(1..4), history.summarize(6..7));
    println!("{name}: {fault:?}; afterwards p99 {:.0?}", recovery.p99);
    assert!(
        fault.work_ratio <= MAX_WORK_RATIO && history.summarize(0..7).work_ratio <= MAX_WORK_RATIO
    );
    assert!(
        recovery.refused_count == 0 && recovery.p99 <= Duration::from_millis(100),
        "{recovery:?}"
    );
    history
}

/// Also asserts that no search is refused, and that the p99 is within `max_p99_ms`.
async fn simulate_tolerated_fault(
    name: &str,
    max_p99_ms: u64,
    apply_faults: impl FnMut(u64, &mut Machines),
) -> History {
    let history = simulate_fault(name, apply_faults).await;
    assert_eq!(history.summarize(0..7).refused_count, 0);
    assert!(history.summarize(1..4).p99 <= Duration::from_millis(max_p99_ms));
    history
}

fn get_fault_value(elapsed_ms: u64, value: f64) -> f64 {
    if (FAULT_START_MS..FAULT_END_MS).contains(&elapsed_ms) { value } else { 1.0 }
}

#[tokio::test(start_paused = true)]
async fn healthy_cluster_repeats_no_work() {
    let history = simulate_fault("no fault", |_, _| {}).await;
    assert!(history.summarize(0..7).work_ratio < 1.005);
}

#[tokio::test(start_paused = true)]
async fn slow_nodes_shed_their_load() {
    let history = simulate_tolerated_fault("three slow nodes", 100, |elapsed_ms, machines| {
        for (node, speed) in machines.nodes.iter().zip([0.5, 0.71, 0.85]) {
            node.machine.set_speed(get_fault_value(elapsed_ms, speed));
        }
    })
    .await;
    // After its first second, slowness is a normal condition.
    assert!(history.summarize(2..4).p99 <= Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn brief_stalls_are_hedged() {
    simulate_tolerated_fault(
        "five stalls a second",
        100,
        |elapsed_ms, Machines { nodes, rng, .. }| {
            if (FAULT_START_MS..FAULT_END_MS).contains(&elapsed_ms) && elapsed_ms % 200 == 0 {
                let duration = Duration::from_millis(rng.random_range(50..=100));
                nodes[rng.random_range(0..nodes.len())].machine.pause(duration);
            }
        },
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn paused_node_is_avoided() {
    simulate_tolerated_fault("paused node", 250, |elapsed_ms, machines| {
        if elapsed_ms == FAULT_START_MS {
            machines.nodes[0].machine.pause(Duration::from_millis(FAULT_END_MS - FAULT_START_MS));
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn dead_node_is_replaced_by_many() {
    simulate_tolerated_fault("killed node", 250, |elapsed_ms, machines| {
        if elapsed_ms == FAULT_START_MS {
            machines.nodes[0].machine.kill();
        }
    })
    .await;
}

/// Every reply and every ping is then late, which once sent each part to every group.
#[tokio::test(start_paused = true)]
async fn stalling_coordinators_cause_no_storm_of_hedges() {
    simulate_fault("slow coordinators", |elapsed_ms, machines| {
        for coordinator in &machines.coordinators {
            coordinator.set_speed(get_fault_value(elapsed_ms, 0.4));
            if (FAULT_START_MS..FAULT_END_MS).contains(&elapsed_ms) && elapsed_ms % 400 == 0 {
                coordinator.pause(Duration::from_millis(150));
            }
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn bursts_are_queued_without_refusals() {
    simulate_tolerated_fault("bursts", 250, |elapsed_ms, machines| {
        let factor = if elapsed_ms % 1000 < 100 { 3.0 } else { 1.0 };
        machines.rate = PEAK_RATE * get_fault_value(elapsed_ms, factor);
    })
    .await;
}

/// Cold caches and the end of a catalog election both leave such a queue.
#[tokio::test(start_paused = true)]
async fn queue_after_a_slowdown_of_all_nodes_drains_without_refusals() {
    let history = simulate_fault("slowdown of all nodes", |elapsed_ms, machines| {
        let is_slow = (FAULT_START_MS..FAULT_START_MS + 400).contains(&elapsed_ms);
        for node in &machines.nodes {
            node.machine.set_speed(if is_slow { 0.3 } else { 1.0 });
        }
    })
    .await;
    assert_eq!(history.summarize(0..7).refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn overload_is_answered_at_capacity() {
    let history = simulate_fault("overload", |elapsed_ms, machines| {
        machines.rate = PEAK_RATE * get_fault_value(elapsed_ms, 3.0 * model::CAPACITY / PEAK_RATE);
    })
    .await;
    assert!(history.summarize(1..4).answered_per_second >= 0.9 * model::CAPACITY);
}

/// Near capacity, a queue reacts to shedding only after a delay, so shedding can oscillate.
#[tokio::test(start_paused = true)]
async fn uneven_and_noisy_nodes_stay_balanced_near_capacity() {
    let topology = Topology::with_small_machines(14);
    let history =
        simulate_cluster(1, topology, 7, |elapsed_ms, Machines { nodes, rng, rate, .. }| {
            *rate = 1.25 * PEAK_RATE;
            for (index, node) in nodes.iter().enumerate().filter(|_| elapsed_ms % 20 == 0) {
                let speed = [0.72, 1.3, 0.85, 1.1].get(index).unwrap_or(&1.0);
                node.machine.set_speed(speed * rng.random_range(0.6..1.4));
                if rng.random_bool(0.01) {
                    node.machine.pause(Duration::from_millis(rng.random_range(10..40)));
                }
            }
        })
        .await;
    let report = history.summarize(2..7);
    println!("noisy nodes: {report:?}");
    assert!(report.refused_count == 0 && report.work_ratio <= MAX_WORK_RATIO);
    assert!(report.p99 <= Duration::from_millis(150));
}
