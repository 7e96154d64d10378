//! How busy the scan threads have recently been, which decides what is left for other work.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::Priority;

/// The weight of a pass falls by a factor of e in this time.
const DECAY_TIME: Duration = Duration::from_millis(500);

/// The recent share of time that the passes of each priority took.
#[derive(Default)]
pub(crate) struct ScanUtilization {
    /// Indexed by [`Priority`]: the share at the end of the last pass, and that time.
    shares: Mutex<[Option<(f64, Instant)>; 2]>,
}

impl ScanUtilization {
    pub(super) fn record_pass(&self, priority: Priority, duration: Duration, end_time: Instant) {
        let share = self.get_share(priority, end_time) + 1.0 - compute_decay(duration);
        self.shares.lock()[priority as usize] = Some((share, end_time));
    }

    /// Returns a value from 0 to 1.
    pub(super) fn get_share(&self, priority: Priority, now: Instant) -> f64 {
        let decay_share = |(share, time)| share * compute_decay(now.duration_since(time));
        self.shares.lock()[priority as usize].map_or(0.0, decay_share).min(1.0)
    }
}

fn compute_decay(duration: Duration) -> f64 {
    (-duration.div_duration_f64(DECAY_TIME)).exp()
}
