//! Keeps as many segments' rows in memory as the budget allows, and the others in local files.
//! See journal/search-memory.md.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use pinrank_core::FileId;
use pinrank_core::blocking::run_blocking;
use tokio::time::sleep;

use super::loaded_segment::LoadedSegment;
use super::segment_cache::{CacheState, Entry, SegmentCache};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Rows leave memory above this share of the budget. The rest is for loads and optimizations.
const MAX_USED_PERCENT: usize = 85;
/// Rows return only up to this share, so that they do not move back and forth.
const MAX_REFILLED_PERCENT: usize = 80;
/// Fewer rows than this stay in memory until compaction merges them.
const MIN_MOVED_BYTES: usize = 16 << 10;
/// A replaced segment that has not been used for this long is dropped instead of written to a file.
const MIN_EVICTED_IDLE_TIME: Duration = Duration::from_secs(5);

impl SegmentCache {
    /// Follows changes of the segments' sizes and of the disk's free space. Never returns.
    pub async fn run_maintenance(self: Arc<Self>) {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let cache = self.clone();
            let remove_files = move || {
                cache
                    .loader
                    .local_files
                    .as_ref()
                    .map_or(Ok(()), |files| files.remove_unused_files())
            };
            if let Err(error) = run_blocking(remove_files).await {
                tracing::warn!(%error, "deleting unused search files failed");
            }
            self.free_excess_memory().await;
            while self.refill_memory().await {}
        }
    }

    /// Moves rows to files until the segments fit, or no more can move.
    pub async fn free_excess_memory(&self) {
        if self.loader.local_files.is_none() {
            return;
        }
        let _guard = self.residency_lock.lock().await;
        let (limit_bytes, mut failed_ids) =
            (self.budget_bytes / 100 * MAX_USED_PERCENT, HashSet::default());
        let mut last_error = None;
        while let Some(segment) = self.choose_segment_to_move(limit_bytes, &failed_ids) {
            let id = segment.id;
            if let Err(error) = run_blocking(move || segment.move_rows_to_file()).await {
                failed_ids.insert(id);
                last_error = Some(error);
            }
        }
        let mut state = self.state.lock();
        let error = last_error.filter(|_| state.count_memory_bytes() > limit_bytes);
        if let Some(error) = error.as_ref().filter(|_| state.stores_rows) {
            tracing::warn!(%error, "rows cannot move to local files, so they count as required memory");
        }
        state.stores_rows = error.is_none();
    }

    /// Returns the least useful segment whose rows are in memory, if the segments exceed
    /// `limit_bytes` even without the idle replaced ones.
    fn choose_segment_to_move(
        &self,
        limit_bytes: usize,
        excluded_ids: &HashSet<FileId>,
    ) -> Option<Arc<LoadedSegment>> {
        let mut state = self.state.lock();
        let mut excess_bytes = state.count_memory_bytes().checked_sub(limit_bytes + 1)? + 1;
        let CacheState { entries, owned, .. } = &mut *state;
        let is_evicted = |id: &FileId, entry: &mut Entry| {
            let is_evicted = excess_bytes > 0
                && entry.is_obsolete
                && !owned.contains_key(id)
                && !entry.is_in_use()
                && entry.last_use_time.elapsed() >= MIN_EVICTED_IDLE_TIME;
            if is_evicted {
                excess_bytes = excess_bytes.saturating_sub(entry.count_memory_bytes());
            }
            is_evicted
        };
        let evicted = Vec::from_iter(entries.extract_if(is_evicted));
        if !evicted.is_empty() {
            tokio::task::spawn_blocking(move || drop(evicted));
        }
        let candidates = (entries.values().filter(|_| excess_bytes > 0))
            .filter_map(|entry| Some((entry, entry.get_loaded()?)))
            .filter(|(_, segment)| segment.row_bytes >= MIN_MOVED_BYTES)
            .filter(|(_, segment)| segment.is_in_memory() && !excluded_ids.contains(&segment.id));
        // All segments of a table are used together, and few large files cost less than many small.
        let get_priority = |(entry, segment): &(&Entry, &Arc<LoadedSegment>)| {
            (entry.is_obsolete, entry.last_use_time.elapsed().as_secs() / 60, segment.row_bytes)
        };
        candidates.max_by_key(get_priority).map(|(_, segment)| segment.clone())
    }

    /// Reads the rows of the most recently used owned segment that fits back into memory. Returns
    /// whether it did.
    async fn refill_memory(&self) -> bool {
        let _guard = self.residency_lock.lock().await;
        let segment = {
            let state = self.state.lock();
            let free_bytes = (self.budget_bytes / 100 * MAX_REFILLED_PERCENT)
                .saturating_sub(state.count_memory_bytes());
            let candidates = (state.owned.keys().filter_map(|id| state.entries.get(id)))
                .filter_map(|entry| Some((entry.last_use_time, entry.get_loaded()?)))
                .filter(|(_, segment)| !segment.is_in_memory() && segment.row_bytes <= free_bytes);
            candidates.max_by_key(|&(time, _)| time).map(|(_, segment)| segment.clone())
        };
        let Some(segment) = segment else { return false };
        run_blocking(move || segment.move_rows_to_memory()).await.is_ok()
    }
}
