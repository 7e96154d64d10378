//! Converts the cost of scan work to time.

use std::time::Duration;

/// The cost that one thread is assumed to scan per second at first: 1.5 billion rows of 128 dimensions.
const INITIAL_RATE: f64 = 1.5e9 * 128.0;
/// A sample of the rate covers work of this estimated time.
const SAMPLE_TIME: Duration = Duration::from_millis(10);
/// A sample also ends after this actual time, so that an underestimate is corrected soon.
const MAX_SAMPLE_TIME: Duration = Duration::from_millis(100);
const SAMPLE_WEIGHT: f64 = 0.2;
/// A sample counts as at most this many times its estimate, so a pause of the process distorts little.
const MAX_SAMPLE_RATIO: f64 = 3.0;

pub(super) struct ScanRate {
    seconds_per_cost: f64,
    sample_cost: u64,
    sample_time: Duration,
}

impl Default for ScanRate {
    fn default() -> Self {
        Self { seconds_per_cost: INITIAL_RATE.recip(), sample_cost: 0, sample_time: Duration::ZERO }
    }
}

impl ScanRate {
    pub fn estimate_thread_time(&self, cost: u64) -> Duration {
        Duration::from_secs_f64(cost as f64 * self.seconds_per_cost)
    }

    pub fn record_work(&mut self, cost: u64, busy_time: Duration) {
        self.sample_cost += cost;
        self.sample_time += busy_time;
        let estimate = self.estimate_thread_time(self.sample_cost);
        if estimate >= SAMPLE_TIME || (self.sample_time >= MAX_SAMPLE_TIME && !estimate.is_zero()) {
            let ratio = self.sample_time.div_duration_f64(estimate).min(MAX_SAMPLE_RATIO);
            self.seconds_per_cost *= 1.0 + SAMPLE_WEIGHT * (ratio - 1.0);
            (self.sample_cost, self.sample_time) = (0, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cost of 1 ms at the initial rate.
    const COST: u64 = (INITIAL_RATE / 1000.0) as u64;

    #[test]
    fn estimate_follows_a_slowdown_and_its_end() {
        let mut rate = ScanRate::default();
        for milliseconds in [1000, 4, 1] {
            let time = Duration::from_millis(milliseconds);
            (0..200).for_each(|_| rate.record_work(COST, time));
            let ratio = rate.estimate_thread_time(COST).div_duration_f64(time);
            assert!((0.9..1.1).contains(&ratio), "{milliseconds} ms: {ratio}");
        }
    }

    #[test]
    fn one_pause_changes_the_estimate_little() {
        let mut rate = ScanRate::default();
        rate.record_work(COST, Duration::from_secs(60));
        assert!(rate.estimate_thread_time(COST) < Duration::from_micros(1500));
    }
}
