//! The requests of one kind, second by second.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::time::Duration;

use pinrank_client::{Error, ErrorCode};
use serde::{Deserialize, Serialize};

use super::Histogram;
use crate::clock::Timestamp;

/// The resolution of outages.
const SLOT_MS: u64 = 20;
const SLOTS_PER_SECOND: u64 = 1000 / SLOT_MS;
/// A rate counts as capacity if it lasts this long.
const PEAK_SECONDS: u64 = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// The requests that were scheduled in this second.
    pub latencies: Histogram,
    /// The time until each failure among them.
    pub failure_latencies: Histogram,
    /// How long after its scheduled time the generator sent each of them.
    pub lateness: Histogram,
    /// The bytes that arrived in this second.
    pub byte_count: u64,
    /// The queries whose rows arrived in this second, in proportion to those rows.
    pub query_count: f64,
    /// One bit for each slot in which a client waited for a reply.
    waiting_slots: u64,
    /// One bit for each slot in which a successful reply or a part of one arrived.
    success_slots: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series {
    /// Keyed by Unix time.
    pub seconds: BTreeMap<u64, Second>,
    /// The count and the first message of each error code.
    pub errors: BTreeMap<ErrorCode, (u64, String)>,
}

impl Second {
    fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.failure_latencies.merge(&other.failure_latencies);
        self.lateness.merge(&other.lateness);
        self.byte_count += other.byte_count;
        self.query_count += other.query_count;
        self.waiting_slots |= other.waiting_slots;
        self.success_slots |= other.success_slots;
    }
}

impl Series {
    pub fn record_request(
        &mut self,
        start_time: Timestamp,
        end_time: Timestamp,
        error: Option<&Error>,
    ) {
        let second = self.seconds.entry(start_time.as_secs()).or_default();
        let latency = end_time.saturating_sub(start_time);
        match error {
            None => second.latencies.add_latency(latency),
            Some(error) => {
                second.latencies.add_failure();
                second.failure_latencies.add_latency(latency);
                self.errors.entry(error.code).or_insert_with(|| (0, error.message.clone())).0 += 1;
            }
        }
        self.record_wait(start_time, end_time);
        if error.is_none() {
            self.record_delivery(end_time, 0, 0.0);
        }
    }

    pub fn record_sending(&mut self, scheduled_time: Timestamp, send_time: Timestamp) {
        let second = self.seconds.entry(scheduled_time.as_secs()).or_default();
        second.lateness.add_latency(send_time.saturating_sub(scheduled_time));
    }

    pub fn record_wait(&mut self, start_time: Timestamp, end_time: Timestamp) {
        for slot in get_slot(start_time)..=get_slot(end_time) {
            self.seconds.entry(slot / SLOTS_PER_SECOND).or_default().waiting_slots |=
                1 << (slot % SLOTS_PER_SECOND);
        }
    }

    pub fn record_delivery(&mut self, time: Timestamp, byte_count: u64, query_count: f64) {
        let second = self.seconds.entry(time.as_secs()).or_default();
        second.byte_count += byte_count;
        second.query_count += query_count;
        second.success_slots |= 1 << (get_slot(time) % SLOTS_PER_SECOND);
    }

    pub fn merge(&mut self, other: &Self) {
        for (&time, other) in &other.seconds {
            self.seconds.entry(time).or_default().merge(other);
        }
        for (&code, (count, message)) in &other.errors {
            self.errors.entry(code).or_insert_with(|| (0, message.clone())).0 += count;
        }
    }

    pub fn sum_seconds(&self, seconds: impl RangeBounds<u64>) -> Second {
        let mut total = Second::default();
        self.seconds.range(seconds).for_each(|(_, second)| total.merge(second));
        total
    }

    /// Returns the most queries a second that were answered for [`PEAK_SECONDS`] within `seconds`.
    pub fn find_peak_rate(&self, seconds: Range<u64>) -> f64 {
        let compute_rate = |start| {
            let seconds = self.seconds.range(start..start + PEAK_SECONDS);
            seconds.map(|(_, second)| second.query_count).sum::<f64>() / PEAK_SECONDS as f64
        };
        (seconds.start..=seconds.end - PEAK_SECONDS).map(compute_rate).fold(0.0, f64::max)
    }

    /// Returns the longest period in which clients waited or failed, and none got a successful reply.
    pub fn find_longest_outage(&self, seconds: impl RangeBounds<u64>) -> Duration {
        let (mut first_slot, mut longest_slot_count) = (None, 0);
        for (time, second) in self.seconds.range(seconds) {
            for offset in 0..SLOTS_PER_SECOND {
                let slot = time * SLOTS_PER_SECOND + offset;
                if second.success_slots >> offset & 1 == 1 {
                    first_slot = None;
                } else if second.waiting_slots >> offset & 1 == 1 {
                    longest_slot_count =
                        longest_slot_count.max(slot + 1 - *first_slot.get_or_insert(slot));
                }
            }
        }
        Duration::from_millis(longest_slot_count * SLOT_MS)
    }
}

fn get_slot(time: Timestamp) -> u64 {
    time.as_millis() as u64 / SLOT_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_series(requests: &[(u64, u64, bool)]) -> Series {
        let mut series = Series::default();
        for &(start_ms, end_ms, is_success) in requests {
            let error = (!is_success).then(|| Error::unavailable("no coordinator"));
            series.record_request(
                Duration::from_millis(start_ms),
                Duration::from_millis(end_ms),
                error.as_ref(),
            );
        }
        series
    }

    #[test]
    fn outage_spans_failures_but_not_idle_time() {
        let mut series = create_series(&[
            (0, 40, true),
            (9000, 9010, false),
            (9500, 9510, false),
            (10_000, 11_000, true),
        ]);
        assert_eq!(series.find_longest_outage(..), Duration::from_secs(2));
        series.merge(&create_series(&[(10_400, 10_500, true)]));
        assert_eq!(series.find_longest_outage(..), Duration::from_millis(1500));
        assert_eq!(series.errors[&ErrorCode::Unavailable].0, 2);
    }
}
