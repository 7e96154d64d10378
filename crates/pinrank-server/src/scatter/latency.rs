//! A running estimate of a latency, as in TCP's retransmission timer.

use std::time::Duration;

/// The exponentially smoothed mean and mean deviation of some latencies.
#[derive(Clone, Copy)]
pub(super) struct LatencyEstimate {
    pub mean: Duration,
    pub deviation: Duration,
}

impl LatencyEstimate {
    /// Returns `previous` updated with `sample`, or the estimate from a first sample.
    pub fn add_sample(previous: Option<Self>, sample: Duration) -> Self {
        let Self { mean, deviation } =
            previous.unwrap_or(Self { mean: sample, deviation: sample / 2 });
        Self {
            mean: (mean * 7 + sample) / 8,
            deviation: (deviation * 7 + mean.abs_diff(sample)) / 8,
        }
    }
}
