//! Tracks the live files that reads have found damaged or missing in the store.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use pinrank_core::FileId;
use tokio::time::timeout;

use super::live_index::LiveIndex;
use super::{SCHEDULE_TIMEOUT, get_controller_address};
use crate::context::Context;
use crate::protocol::VerifyStoredRange;
use crate::store::{Store, StoredRange};

const MAX_FILE_COUNT: usize = 16;
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StoreDamage {
    reported_ranges: Mutex<BTreeMap<FileId, StoredRange>>,
    damaged_ranges: Mutex<BTreeMap<FileId, StoredRange>>,
}

impl StoreDamage {
    /// Returns whether the report needs a round.
    pub fn add_report(&self, range: StoredRange) -> bool {
        let (mut reported, damaged) = (self.reported_ranges.lock(), self.damaged_ranges.lock());
        reported.len() + damaged.len() < MAX_FILE_COUNT
            && !damaged.contains_key(&range.file_id)
            && reported.insert(range.file_id, range).is_none()
    }

    /// Returns the ranges to verify. Call it before listing the live files, which then include theirs.
    pub fn take_ranges(&self) -> Vec<StoredRange> {
        let mut ranges = std::mem::take(&mut *self.reported_ranges.lock());
        ranges.extend(self.damaged_ranges.lock().clone());
        ranges.into_values().collect()
    }

    /// Reads `ranges` again, and returns the live files that are damaged.
    pub async fn verify_ranges(
        &self,
        context: &Context,
        mut ranges: Vec<StoredRange>,
        live_files: &LiveIndex,
    ) -> Vec<FileId> {
        let Some(store) = &context.store else { return Vec::new() };
        ranges.retain(|range| live_files.contains_file(range.file_id));
        let checks = ranges.into_iter().map(|range| async move {
            let is_damaged =
                match timeout(VERIFICATION_TIMEOUT, store.detect_damage(range.clone())).await {
                    Ok(Ok(is_damaged)) => is_damaged,
                    _ => self.damaged_ranges.lock().contains_key(&range.file_id),
                };
            is_damaged.then_some((range.file_id, range))
        });
        let damaged_ranges = BTreeMap::from_iter(join_all(checks).await.into_iter().flatten());
        let file_ids = damaged_ranges.keys().copied().collect();
        *self.damaged_ranges.lock() = damaged_ranges;
        file_ids
    }
}

/// Sends one report in each maintenance interval. The next failed read repeats a lost one.
pub(crate) async fn send_damage_reports(context: &Context, store: &Store) {
    loop {
        let request = VerifyStoredRange(store.damage_reports.take_item().await);
        if let Ok(address) = get_controller_address(context) {
            let _ = context.call_node(&address, &request, SCHEDULE_TIMEOUT).await;
        }
        context.sleep_intervals(1).await;
    }
}
