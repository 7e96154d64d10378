//! Remembers that a disk has refused new rows although it has space for smaller writes.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{UploadKind, WritePurpose};

/// Longer than the interval at which the cluster's state is evaluated.
const REPORT_DURATION: Duration = Duration::from_secs(300);

/// The space that each recent upload of new rows needed when it was refused, and that time.
/// A repeat can be refused at a smaller size, while the files of the first attempt still exist.
#[derive(Default)]
pub(crate) struct LastRefusal(Mutex<Vec<(u64, Instant)>>);

impl LastRefusal {
    /// `sum_bytes` returns the size of the refused file and of its upload's other files on the disk,
    /// which are deleted if the upload fails.
    pub fn record_upload(&self, purpose: WritePurpose, sum_bytes: impl FnOnce() -> u64) {
        if let WritePurpose::Upload(UploadKind::Insert) = purpose {
            let (byte_count, mut refusals) = (sum_bytes(), self.0.lock());
            refusals
                .retain(|(length, time)| *length > byte_count && time.elapsed() < REPORT_DURATION);
            refusals.push((byte_count, Instant::now()));
        }
    }

    /// Returns the largest size among the recent refusals, or 0.
    pub fn get_length(&self) -> u64 {
        let refusals = self.0.lock();
        let refusal = refusals.iter().find(|(_, time)| time.elapsed() < REPORT_DURATION);
        refusal.map_or(0, |(length, _)| *length)
    }
}
