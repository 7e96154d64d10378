//! Keeps what filters cache in segments within the memory budget.

use std::sync::Arc;
use std::time::Duration;

use pinrank_core::blocking::run_blocking;
use tokio::time::sleep;

use super::cache::{Entry, SegmentCache};
use super::loaded_segment::LoadedSegment;
use super::rows::SegmentRows;
use crate::protocol::capacity::FILTER_BYTES_PER_ROW;

/// The widest code of a value.
const MAX_CODE_BYTES: usize = 8;
/// New codes may exceed the budget by this part of it, until older ones are evicted. The builders of
/// postings have as much.
pub(super) const ENCODING_BUDGET_DIVISOR: usize = 8;
/// The general evaluator's columns and results are evicted like codes that were unused this long.
const EVALUATOR_IDLE_TIME: Duration = Duration::from_secs(5);
/// New postings leave this part of the budget free, so that the next write does not evict them.
const POSTINGS_HEADROOM_DIVISOR: usize = 20;
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Memory for codes that are being created.
pub(crate) struct EncodingReservation<'a> {
    cache: &'a SegmentCache,
    byte_count: usize,
}

impl Drop for EncodingReservation<'_> {
    fn drop(&mut self) {
        self.cache.state.lock().encoding_bytes -= self.byte_count;
    }
}

/// Memory for the blocks of postings that are being built. Only rows that can move to files yield to it.
pub(crate) struct PostingsReservation {
    cache: Arc<SegmentCache>,
    byte_count: usize,
}

impl PostingsReservation {
    /// Returns whether it now holds at least `byte_count`.
    pub fn try_grow_to(&mut self, byte_count: usize) -> bool {
        let Some(added_bytes @ 1..) = byte_count.checked_sub(self.byte_count) else { return true };
        let (mut state, budget_bytes) = (self.cache.state.lock(), self.cache.budget_bytes);
        let total_bytes = state.unmovable_bytes + state.postings_bytes + added_bytes;
        let is_fitting = total_bytes <= budget_bytes - budget_bytes / POSTINGS_HEADROOM_DIVISOR;
        if is_fitting {
            state.postings_bytes += added_bytes;
            self.byte_count = byte_count;
        }
        is_fitting
    }

    /// Records that a segment now has the postings.
    pub fn keep_bytes(self) {
        self.cache.state.lock().unmovable_bytes += self.byte_count;
    }
}

impl Drop for PostingsReservation {
    fn drop(&mut self) {
        self.cache.state.lock().postings_bytes -= self.byte_count;
    }
}

impl SegmentCache {
    pub fn create_postings_reservation(self: &Arc<Self>) -> PostingsReservation {
        PostingsReservation { cache: self.clone(), byte_count: 0 }
    }

    /// Updates `CacheState::unmovable_bytes`.
    pub fn measure_unmovable_bytes(&self) {
        let mut state = self.state.lock();
        let measure_entry = |entry: &Entry| match entry.get_loaded() {
            Some(segment) if state.stores_rows => segment.count_resident_bytes(),
            _ => entry.count_memory_bytes(),
        };
        state.unmovable_bytes = state.entries.values().map(measure_entry).sum();
    }

    /// Waits until other encodings leave room for the codes of `count_values()` values, a number that
    /// those encodings can lower. Returns `None` if they may not fit beside the scan structures.
    pub async fn reserve_codes(
        self: &Arc<Self>,
        count_values: impl Fn() -> usize,
    ) -> Option<EncodingReservation<'_>> {
        let limit_bytes = self.budget_bytes + self.budget_bytes / ENCODING_BUDGET_DIVISOR;
        loop {
            if self.count_bytes_above_budget() > 0 {
                // A cancelled request must not interrupt a move.
                let cache = self.clone();
                tokio::spawn(async move { cache.free_excess_memory().await }).await.ok();
            }
            {
                let byte_count = count_values() * MAX_CODE_BYTES;
                let mut state = self.state.lock();
                let free_bytes =
                    limit_bytes.checked_sub(state.count_required_bytes() + byte_count)?;
                if state.encoding_bytes <= free_bytes {
                    state.encoding_bytes += byte_count;
                    return Some(EncodingReservation { cache: self, byte_count });
                }
            }
            sleep(RESERVATION_POLL_INTERVAL).await;
        }
    }

    /// Drops the least recently used filter data until the segments fit in the budget. Each segment
    /// keeps [`FILTER_BYTES_PER_ROW`], which count as its required memory.
    pub async fn evict_filter_data(&self) {
        let mut excess_bytes = self.count_bytes_above_budget();
        if excess_bytes == 0 {
            return;
        }
        let segments = self.list_loaded_segments();
        let evict_data = move || {
            let mut candidates = Vec::new();
            for segment in &segments {
                for codes in segment.indexes.iter().map(|index| &index.filter_codes) {
                    let columns = codes.list_idle_times().into_iter();
                    candidates.extend(
                        columns.map(|(column, time)| (time, segment, Some((codes, column)))),
                    );
                }
                candidates.push((EVALUATOR_IDLE_TIME, segment, None));
            }
            candidates.sort_by_key(|&(idle_time, ..)| idle_time);
            while excess_bytes > 0
                && let Some((_, segment, column)) = candidates.pop()
            {
                let byte_count = segment.count_filter_bytes();
                if byte_count <= segment.row_count() * segment.indexes.len() * FILTER_BYTES_PER_ROW
                {
                    continue;
                }
                match column {
                    Some((codes, column)) => {
                        codes.remove_column(&column);
                        column.mark_unused();
                    }
                    None => segment.clear_evaluator_data(),
                }
                let freed_bytes = byte_count.saturating_sub(segment.count_filter_bytes());
                excess_bytes = excess_bytes.saturating_sub(freed_bytes);
            }
            Ok(())
        };
        run_blocking(evict_data).await.ok();
    }

    fn count_bytes_above_budget(&self) -> usize {
        let state = self.state.lock();
        let entries = state.entries.values().filter(|entry| !entry.is_overflow());
        entries.map(Entry::count_memory_bytes).sum::<usize>().saturating_sub(self.budget_bytes)
    }
}

impl LoadedSegment {
    fn count_filter_bytes(&self) -> usize {
        let column_bytes = match self.get_rows() {
            SegmentRows::File(rows) => rows.count_filter_bytes(),
            SegmentRows::Memory(_) => 0,
        };
        let code_sizes = self.indexes.iter().map(|index| index.filter_codes.memory_bytes());
        column_bytes + self.filter_cache.memory_bytes() + code_sizes.sum::<usize>()
    }

    fn clear_evaluator_data(&self) {
        self.filter_cache.clear();
        if let SegmentRows::File(rows) = self.get_rows() {
            rows.clear_filter_columns();
        }
    }
}
