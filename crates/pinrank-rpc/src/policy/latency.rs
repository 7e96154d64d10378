//! A running estimate of a duration, as in TCP's retransmission timer.

use std::time::Duration;

/// Each sample has a weight of one in this many.
const SMOOTHING_DIVISOR: u32 = 8;
/// A sample counts as at most this multiple of the mean plus [`OUTLIER_MARGIN`], so that one pause
/// does not hide the next.
const OUTLIER_FACTOR: u32 = 3;
const OUTLIER_MARGIN: Duration = Duration::from_millis(25);

/// The exponentially smoothed mean and mean deviation of some durations.
#[derive(Clone, Copy, Debug, Default)]
pub struct LatencyEstimate {
    mean: Option<Duration>,
    deviation: Duration,
}

impl LatencyEstimate {
    /// Returns an estimate that starts at `mean` instead of at its first sample.
    pub fn with_mean(mean: Duration) -> Self {
        Self { mean: Some(mean), deviation: Duration::ZERO }
    }

    /// Adds one measurement.
    pub fn record_sample(&mut self, sample: Duration) {
        let smooth = |old, new| (old * (SMOOTHING_DIVISOR - 1) + new) / SMOOTHING_DIVISOR;
        let Some(mean) = self.mean else {
            return *self = Self { mean: Some(sample), deviation: sample / 2 };
        };
        let sample = sample.min(mean * OUTLIER_FACTOR + OUTLIER_MARGIN);
        self.deviation = smooth(self.deviation, mean.abs_diff(sample));
        self.mean = Some(smooth(mean, sample));
    }

    /// Returns `None` before the first sample.
    pub fn get_mean(&self) -> Option<Duration> {
        self.mean
    }

    /// Returns a duration that few samples exceed: the mean plus four deviations, or plus
    /// `min_margin` if that is more.
    pub fn get_upper_bound(&self, min_margin: Duration) -> Option<Duration> {
        Some(self.mean? + min_margin.max(self.deviation * 4))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_samples_and_resists_outliers() {
        let (mut estimate, margin) = (LatencyEstimate::default(), Duration::from_millis(10));
        assert_eq!(estimate.get_upper_bound(margin), None);
        (0..100).for_each(|_| estimate.record_sample(Duration::from_millis(20)));
        assert_eq!(estimate.get_upper_bound(margin), Some(Duration::from_millis(30)));
        estimate.record_sample(Duration::from_secs(60));
        assert_eq!(estimate.get_upper_bound(margin).unwrap().as_millis(), 60);
        (0..100).for_each(|_| estimate.record_sample(Duration::from_secs(1)));
        assert_eq!(estimate.get_mean().unwrap().as_millis(), 999);
    }
}
