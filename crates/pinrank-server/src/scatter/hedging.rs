//! When a part counts as slow, and how many slow parts may be repeated.

use std::time::Duration;

use super::latency::LatencyEstimate;

/// The delay of a class of requests that has not been timed yet.
const INITIAL_DELAY: Duration = Duration::from_secs(1);
/// The least margin above the mean latency: about one scan pass.
const MIN_MARGIN: Duration = Duration::from_millis(10);
/// Hedges add at most this fraction to the parts, so they cannot multiply an overload.
const HEDGES_PER_PART: f64 = 0.05;
const MAX_HEDGE_BURST: f64 = 32.0;

/// The latency estimate and the hedge budget of requests of similar size.
#[derive(Default)]
pub(super) struct HedgePolicy {
    latency: Option<LatencyEstimate>,
    spent_budget: f64,
}

impl HedgePolicy {
    /// Returns the age at which an unanswered part is hedged.
    pub fn get_delay(&self) -> Duration {
        self.latency.map_or(INITIAL_DELAY, |LatencyEstimate { mean, deviation }| {
            mean + MIN_MARGIN.max(mean / 4).max(deviation * 4)
        })
    }

    /// Records a request of `part_count` parts that completed after `latency`.
    pub fn record_request(&mut self, part_count: usize, latency: Duration) {
        self.spent_budget = (self.spent_budget - HEDGES_PER_PART * part_count as f64).max(0.0);
        // The limit keeps one cold load or pause from disabling hedges for long.
        let latency = latency.min(self.get_delay() * 2);
        self.latency = Some(LatencyEstimate::add_sample(self.latency, latency));
    }

    /// Takes one hedge from the budget, if it has one.
    pub fn try_acquire_hedge(&mut self) -> bool {
        let is_allowed = self.spent_budget + 1.0 <= MAX_HEDGE_BURST;
        self.spent_budget += f64::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_latency_and_resists_outliers() {
        let mut policy = HedgePolicy::default();
        (0..100).for_each(|_| policy.record_request(1, Duration::from_millis(20)));
        assert_eq!(policy.get_delay(), Duration::from_millis(30));
        policy.record_request(1, Duration::from_secs(60));
        assert_eq!(policy.get_delay().as_millis(), 45);
    }

    #[test]
    fn budget_is_replenished_by_completed_parts() {
        let mut policy = HedgePolicy::default();
        assert_eq!((0..100).filter(|_| policy.try_acquire_hedge()).count(), 32);
        policy.record_request(62, Duration::ZERO);
        assert_eq!((0..100).filter(|_| policy.try_acquire_hedge()).count(), 3);
    }
}
