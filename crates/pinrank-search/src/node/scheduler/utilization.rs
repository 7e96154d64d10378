//! How busy the scan threads have recently been, which decides what is left for other work.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The weight of past work falls by a factor of e in this time.
const DECAY_TIME: Duration = Duration::from_millis(500);

/// The recent share of the scan threads' time that work took.
#[derive(Default)]
pub(crate) struct ScanUtilization {
    /// The share at the end of the last work, and that time.
    last_share: Mutex<Option<(f64, Instant)>>,
}

impl ScanUtilization {
    /// Records work that would have kept all threads busy for `duration`.
    pub(super) fn record_work(&self, duration: Duration, end_time: Instant) {
        let mut last_share = self.last_share.lock();
        let share = decay_share(*last_share, end_time) + 1.0 - compute_decay(duration);
        *last_share = Some((share, end_time));
    }

    /// Returns a value from 0 to 1.
    pub(super) fn get_share(&self, now: Instant) -> f64 {
        decay_share(*self.last_share.lock(), now)
    }
}

fn decay_share(last_share: Option<(f64, Instant)>, now: Instant) -> f64 {
    last_share.map_or(0.0, |(share, time)| share * compute_decay(now.duration_since(time))).min(1.0)
}

fn compute_decay(duration: Duration) -> f64 {
    (-duration.div_duration_f64(DECAY_TIME)).exp()
}
