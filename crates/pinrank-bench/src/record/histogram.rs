//! A sparse latency histogram, small enough to store one for each second.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The ratio between the upper bounds of adjacent buckets.
const BUCKET_RATIO: f64 = 1.01;
/// The bucket of failed requests, which count as slower than any limit.
const FAILURE_BUCKET: u16 = u16::MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u16, u64>);

impl Histogram {
    pub fn add_latency(&mut self, latency: Duration) {
        let bucket = (latency.as_secs_f64() * 1e6).log(BUCKET_RATIO).ceil() as u16;
        *self.0.entry(bucket).or_default() += 1;
    }

    pub fn add_failure(&mut self) {
        *self.0.entry(FAILURE_BUCKET).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        for (&bucket, count) in &other.0 {
            *self.0.entry(bucket).or_default() += count;
        }
    }

    pub fn count_successes(&self) -> u64 {
        self.0.range(..FAILURE_BUCKET).map(|(_, count)| count).sum()
    }

    pub fn count_failures(&self) -> u64 {
        self.0.get(&FAILURE_BUCKET).copied().unwrap_or(0)
    }

    /// Returns a quantile in milliseconds, rounded up by at most 1%. It is infinite if it falls on a
    /// failure, and NaN if the histogram is empty.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (self.0.values().sum::<u64>() as f64 * quantile).ceil() as u64;
        let mut cumulative_count = 0;
        let entry = self.0.iter().find(|&(_, count)| {
            cumulative_count += count;
            cumulative_count >= rank
        });
        match entry {
            None => f64::NAN,
            Some((&FAILURE_BUCKET, _)) => f64::INFINITY,
            Some((&bucket, _)) => BUCKET_RATIO.powi(bucket.into()) / 1e3,
        }
    }
}

impl<'a> std::iter::Sum<&'a Self> for Histogram {
    fn sum<I: Iterator<Item = &'a Self>>(histograms: I) -> Self {
        let mut total = Self::default();
        histograms.for_each(|histogram| total.merge(histogram));
        total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_round_up_and_count_failures_as_misses() {
        let mut histogram = Histogram::default();
        (1..=98).for_each(|latency| histogram.add_latency(Duration::from_millis(latency)));
        (0..2).for_each(|_| histogram.add_failure());
        let merged: Histogram = [&histogram, &histogram].into_iter().sum();
        assert!((50.0..=50.5).contains(&merged.get_quantile_ms(0.5)));
        assert!((98.0..=99.0).contains(&merged.get_quantile_ms(0.98)));
        assert_eq!(merged.get_quantile_ms(0.99), f64::INFINITY);
        assert_eq!((merged.count_successes(), merged.count_failures()), (196, 4));
    }
}
