//! Remembers that a disk has refused new rows although it has space for smaller files.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{UploadKind, WritePurpose};

/// Longer than the interval at which the cluster's state is evaluated.
const REPORT_DURATION: Duration = Duration::from_secs(300);

/// The length of the last file of new rows that did not fit, and the time of its refusal.
#[derive(Default)]
pub(crate) struct LastRefusal(Mutex<Option<(u64, Instant)>>);

impl LastRefusal {
    pub fn record_file(&self, length: u64, purpose: WritePurpose) {
        if let WritePurpose::Upload(UploadKind::Insert) = purpose {
            *self.0.lock() = Some((length, Instant::now()));
        }
    }

    /// Returns 0 unless the refusal is recent.
    pub fn get_length(&self) -> u64 {
        let refusal = self.0.lock().filter(|(_, time)| time.elapsed() < REPORT_DURATION);
        refusal.map_or(0, |(length, _)| length)
    }
}
