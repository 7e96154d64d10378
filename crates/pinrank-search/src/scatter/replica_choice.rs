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
/// Above this multiple of the median node's delay, it falls with a further power. Memory bandwidth sets
/// a slow node's cycle, so a small share does not shorten it, and that share would decide the p99.
const OUTLIER_DELAY_RATIO: f64 = 1.2;
const OUTLIER_EXPONENT: f64 = 24.0;
/// It also falls with this power of the coordinator's unanswered parts on it. Those change at once, so
/// they damp the swings that the averaged delay alone causes near capacity.
const PENDING_EXPONENT: f64 = 4.0;
const PENDING_TOLERANCE: f64 = 4.0;
/// What a request pays for one more part, as the cost of the nodes of a whole part. With the exponents,
/// a request accepts nodes that are 22% slower for that part to save one.
pub(super) const PART_COST: f64 = 2.0;
/// Added to every delay, so that the differences between idle nodes cause no further parts.
const DELAY_TOLERANCE: Duration = Duration::from_millis(15);
/// Delays are averaged over about this time. With 1 s, a node that slows down builds a long queue.
const AVERAGING_TIME: Duration = Duration::from_millis(400);
/// A part whose filter excludes its segments is quick even on a slow node, so no single sample clears one.
const MAX_DECREASE_WEIGHT: f64 = 0.5;
/// An older sample says nothing, so a node that has been avoided gets one more part.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);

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
        let change = square_delay(delay) - self.mean_square;
        let max_weight = if change < 0.0 { MAX_DECREASE_WEIGHT } else { 1.0 };
        self.mean_square += change * elapsed.div_duration_f64(AVERAGING_TIME).min(max_weight);
    }

    /// Records a message that was cancelled after `age`, which is only a lower bound of its delay.
    pub fn record_cancellation(&mut self, age: Duration, now: Instant) {
        if self.sample_time.is_some() && square_delay(age) > self.mean_square {
            self.record_delay(age, now);
        }
    }

    /// Returns whether a part would probably take longer than `duration`.
    pub fn exceeds(&self, duration: Duration, now: Instant) -> bool {
        self.get_load(0, now).delay_cost.is_some() && self.mean_square > square_delay(duration)
    }

    /// An old estimate still counts while a part that will renew it is pending.
    pub fn get_load(&self, pending_part_count: usize, now: Instant) -> NodeLoad {
        let is_valid = |&time: &Instant| pending_part_count > 0 || now - time <= MAX_SAMPLE_AGE;
        let delay_cost =
            self.sample_time.filter(is_valid).map(|_| DELAY_EXPONENT / 2.0 * self.mean_square.ln());
        NodeLoad { delay_cost, pending_part_count }
    }
}

fn square_delay(delay: Duration) -> f64 {
    (delay + DELAY_TOLERANCE).as_secs_f64().powi(2)
}

/// What a coordinator knows of one node's queue.
#[derive(Clone, Copy, Default)]
pub(super) struct NodeLoad {
    /// A node without one counts as the median one.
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
    let mut known_costs = Vec::from_iter(loads.iter().filter_map(|load| load.delay_cost));
    known_costs.sort_unstable_by(f64::total_cmp);
    let median_cost = known_costs.get(known_costs.len() / 2).copied().unwrap_or_default();
    let outlier_cost = median_cost + DELAY_EXPONENT * OUTLIER_DELAY_RATIO.ln();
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
        let delay_cost = load.delay_cost.unwrap_or(median_cost);
        let excess_cost = OUTLIER_EXPONENT / DELAY_EXPONENT * (delay_cost - outlier_cost).max(0.0);
        delay_cost + excess_cost + pending_cost + group_costs[group_index]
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
            estimate.get_load(0, now + age)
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
            ([60, 20], 3, 500..=500),
        ] {
            let count = count_first_choices(delays_ms, Duration::from_secs(age_seconds));
            assert!(expected.contains(&count), "{delays_ms:?}: {count}");
        }
    }

    #[test]
    fn slow_node_gets_one_part_at_a_time_until_several_are_quick() {
        let (mut now, mut estimate) = (Instant::now(), DelayEstimate::default());
        let count_choices = |load: NodeLoad| {
            let mut healthy = DelayEstimate::default();
            healthy.record_delay(Duration::from_millis(20), Instant::now());
            let healthy = healthy.get_load(3, Instant::now());
            let loads = [load, healthy, healthy, healthy];
            let costs = (0..10_000).map(|number| compute_node_costs(&loads, &[0, 1, 2, 3], number));
            costs.filter(|costs| costs[1..].iter().all(|&cost| costs[0] < cost)).count()
        };
        estimate.record_delay(Duration::from_millis(50), now);
        assert!(count_choices(estimate.get_load(0, now)) < 5);
        now += 2 * MAX_SAMPLE_AGE;
        assert!(count_choices(estimate.get_load(0, now)) > 2500);
        assert!(count_choices(estimate.get_load(1, now)) < 5);
        estimate.record_delay(Duration::from_millis(1), now);
        assert!(count_choices(estimate.get_load(0, now)) < 1000);
        for _ in 0..3 {
            now += AVERAGING_TIME;
            estimate.record_delay(Duration::from_millis(20), now);
        }
        assert!(count_choices(estimate.get_load(0, now)) > 2500);
    }
}
