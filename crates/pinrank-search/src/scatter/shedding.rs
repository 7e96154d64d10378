//! Takes shards from a node whose queue is longer than another replica's. It does no I/O and reads
//! no clock. See journal/search-routing.md.
//!
//! It follows the time that parts spend on a node, and not its latency: a slow link raises that too,
//! and shedding does not lower it. So nodes with short queues keep every shard.

use std::time::Duration;

use pinrank_table::ShardId;
use tokio::time::Instant;

/// A shard leaves a node whose queue is longer than another replica's by a factor in this range.
/// Each shard has its own factor, on which all coordinators agree. So a slow node sheds in
/// proportion to its slowness, and always the same shards, which its passes then need not read.
const SHEDDING_FACTORS: (f64, f64) = (1.1, 1.7);
/// Added to every delay. Smaller differences do not pay for another part.
const DELAY_TOLERANCE: Duration = Duration::from_millis(15);
/// A node whose parts take less than this sheds nothing: it is not what a search waits for.
const MIN_SHEDDING_DELAY: Duration = Duration::from_millis(20);
/// An older report says nothing, so a node that has been avoided gets another chance. Delays are
/// averaged over about as long: shedding that follows each swing of a queue amplifies it.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);

/// The delays that one node has reported.
#[derive(Default)]
pub(super) struct DelayEstimate {
    sample_time: Option<Instant>,
    /// Of the logarithms of seconds, with the tolerance.
    mean: f64,
}

impl DelayEstimate {
    pub fn record_delay(&mut self, delay: Duration, now: Instant) {
        let elapsed = self.sample_time.replace(now).map_or(MAX_SAMPLE_AGE, |time| now - time);
        let sample = (delay + DELAY_TOLERANCE).as_secs_f64().ln();
        self.mean += (sample - self.mean) * elapsed.div_duration_f64(MAX_SAMPLE_AGE).min(1.0);
    }

    /// Returns a cost for [`should_shed`].
    pub fn get_cost(&self, now: Instant) -> Option<f64> {
        self.sample_time.filter(|&time| now - time <= MAX_SAMPLE_AGE)?;
        Some(self.mean.exp())
    }
}

/// Returns whether `shard` goes to another replica than the preferred one.
pub(super) fn should_shed(
    shard: ShardId,
    preferred_cost: Option<f64>,
    other_cost: Option<f64>,
) -> bool {
    let (low, high) = SHEDDING_FACTORS;
    // 157 of 256 is near the golden ratio, so any run of shards has evenly spread factors.
    let factor = low + (high - low) * (shard.get_index() * 157 % 256) as f64 / 256.0;
    let min_cost = (MIN_SHEDDING_DELAY + DELAY_TOLERANCE).as_secs_f64();
    (preferred_cost.zip(other_cost))
        .is_some_and(|(preferred, other)| min_cost.max(other * factor) < preferred)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_queue_sheds_and_in_proportion() {
        let now = Instant::now();
        let get_cost = |delay_ms, age| {
            let mut estimate = DelayEstimate::default();
            estimate.record_delay(Duration::from_millis(delay_ms), now);
            estimate.get_cost(now + MAX_SAMPLE_AGE * age)
        };
        for (delays_ms, age, expected_count) in [
            ((19, 1), 0, 0),
            ((22, 20), 0, 0),
            ((34, 20), 0, 512),
            ((50, 20), 0, 1024),
            ((50, 20), 2, 0),
        ] {
            let costs = (get_cost(delays_ms.0, age), get_cost(delays_ms.1, 0));
            let shed_count =
                ShardId::list_all().filter(|&shard| should_shed(shard, costs.0, costs.1)).count();
            assert!(shed_count.abs_diff(expected_count) <= 4);
        }
    }
}
