//! Orders the replicas for one request. It does no I/O and reads no clock. See
//! journal/search-layout.md.
//!
//! A request draws one random cost for each search group, and adds a cost for each node's load.
//! Each shard goes to its cheapest owner. So a request stays in one group, except at the nodes that
//! are slower than their neighbours by more than its draw, and a node's share of the requests falls
//! smoothly with its delay.

use std::time::Duration;

use tokio::time::Instant;
use twox_hash::XxHash3_64;

/// A node's share of the requests falls with about this power of its delay.
const DELAY_EXPONENT: f64 = 8.0;
/// It also falls with this power of the coordinator's unanswered parts on it. Those change at once, so
/// they damp the swings that the averaged delay alone causes near capacity.
const PENDING_EXPONENT: f64 = 4.0;
const PENDING_TOLERANCE: f64 = 4.0;
/// What a request pays for one more part, as the cost of the nodes of a whole part. With the exponent,
/// a request accepts nodes that are 13% slower for that part to save one.
pub(super) const PART_COST: f64 = 1.0;
/// Added to every delay, so that the differences between idle nodes cause no further parts.
const DELAY_TOLERANCE: Duration = Duration::from_millis(15);
/// Delays are averaged over about this time. With 1 s, a node that slows down builds a long queue.
const AVERAGING_TIME: Duration = Duration::from_millis(400);
/// An older sample says nothing, so a node that has been avoided gets another chance.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

/// How long the coordinator waits for one node. A node cannot measure that itself: when its host takes
/// time from it, its messages wait as much as its scans.
#[derive(Default)]
pub(super) struct DelayEstimate {
    sample_time: Option<Instant>,
    /// The mean of [`square_delay`]. A search waits for its slowest part, so long delays count more.
    mean_square: f64,
}

impl DelayEstimate {
    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        let elapsed = self.sample_time.replace(now).map_or(AVERAGING_TIME, |time| now - time);
        let weight = elapsed.div_duration_f64(AVERAGING_TIME).min(1.0);
        self.mean_square += (square_delay(delay) - self.mean_square) * weight;
    }

    /// Records a message that was cancelled after `age`, which is only a lower bound of its delay.
    pub fn record_cancellation(&mut self, age: Duration, now: Instant) {
        if self.sample_time.is_some() && square_delay(age) > self.mean_square {
            self.record_delay(age, now);
        }
    }

    /// Returns whether a part would probably take longer than `duration`.
    pub fn exceeds(&self, duration: Duration, now: Instant) -> bool {
        self.get_cost(now).is_some() && self.mean_square > square_delay(duration)
    }

    /// Returns [`NodeLoad::delay_cost`].
    pub fn get_cost(&self, now: Instant) -> Option<f64> {
        self.sample_time.filter(|&time| now - time <= MAX_SAMPLE_AGE)?;
        Some(DELAY_EXPONENT / 2.0 * self.mean_square.ln())
    }
}

fn square_delay(delay: Duration) -> f64 {
    (delay + DELAY_TOLERANCE).as_secs_f64().powi(2)
}

/// What a coordinator knows of one node's queue.
#[derive(Clone, Copy, Default)]
pub(super) struct NodeLoad {
    /// A node without one counts as an average one.
    pub delay_cost: Option<f64>,
    pub pending_part_count: usize,
}

/// Returns the cost of each node for the request with `draw_number`. `loads` and `group_indexes` are
/// indexed by node.
pub(super) fn compute_node_costs(
    loads: &[NodeLoad],
    group_indexes: &[usize],
    draw_number: u64,
) -> Vec<f64> {
    let known_costs = loads.iter().filter_map(|load| load.delay_cost);
    let mean_cost = known_costs.clone().sum::<f64>() / known_costs.count().max(1) as f64;
    let group_count = group_indexes.iter().max().map_or(0, |index| index + 1);
    let group_costs = Vec::from_iter((0..group_count).map(|group_index| {
        // Each group has its own quantile, in rotation. That spreads equal groups exactly, and
        // keeps their costs apart, so that small differences of delay rarely divide a request.
        let quantile = (draw_number.wrapping_add(group_index as u64) % group_count as u64) as f64;
        let hash = XxHash3_64::oneshot_with_seed(draw_number, &group_index.to_le_bytes());
        let uniform = (quantile + f64::from(hash as u32) / 2f64.powi(32)) / group_count as f64;
        // The logarithm of an exponential variate, as in weighted rendezvous hashing.
        (-(1.0 - uniform).ln()).ln()
    }));
    let compute_cost = |(load, &group_index): (&NodeLoad, &usize)| {
        let pending_cost =
            PENDING_EXPONENT * (load.pending_part_count as f64 + PENDING_TOLERANCE).ln();
        load.delay_cost.unwrap_or(mean_cost) + pending_cost + group_costs[group_index]
    };
    loads.iter().zip(group_indexes).map(compute_cost).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 1,000 requests prefer the first of two replicas.
    fn count_first_choices(delays_ms: [u64; 2], first_age: Duration) -> usize {
        let now = Instant::now();
        let costs = [(delays_ms[0], first_age), (delays_ms[1], Duration::ZERO)].map(|(ms, age)| {
            let mut estimate = DelayEstimate::default();
            estimate.record_delay(Duration::from_millis(ms), now);
            NodeLoad { delay_cost: estimate.get_cost(now + age), pending_part_count: 0 }
        });
        let costs = (0..1000).map(|draw_number| compute_node_costs(&costs, &[0, 1], draw_number));
        costs.filter(|costs| costs[0] < costs[1]).count()
    }

    #[test]
    fn share_of_a_node_falls_with_its_delay_until_its_report_is_old() {
        for (delays_ms, age_seconds, expected) in [
            ([20, 20], 0, 500..=500),
            ([3, 2], 0, 430..=500),
            ([30, 20], 0, 80..=300),
            ([60, 20], 0, 0..=20),
            ([60, 20], 2, 500..=500),
        ] {
            let count = count_first_choices(delays_ms, Duration::from_secs(age_seconds));
            assert!(expected.contains(&count), "{delays_ms:?}: {count}");
        }
    }
}
