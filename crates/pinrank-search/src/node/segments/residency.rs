//! Keeps as many segments' rows and patch values in memory as the budget allows, and the others in
//! local files. See journal/search-memory.md.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{ErrorCode, FileId, Result};
use pinrank_table::SegmentRef;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::cache::{CacheState, Entry, SEGMENT_IDLE_TIMEOUT, SegmentCache};
use super::loaded_segment::LoadedSegment;
use super::loader::{TableSegment, is_quick_to_load};
use super::patches::MovableValues;
use crate::node::files::local_files::DiskSpace;
use crate::node::scheduler::run_at_low_priority;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);
/// Rows leave memory above this share of the budget. The rest lets most loads start at once.
const MAX_USED_PERCENT: usize = 85;
/// Running loads displace rows only down to this share. On a small budget they exceed it anyway.
const MIN_USED_PERCENT: usize = 40;
/// Rows return only up to this share, so that they do not move back and forth.
const MAX_REFILLED_PERCENT: usize = 80;
/// The same two shares while the owned rows do not all fit. Loads and the segments that compaction
/// replaces then reuse free memory, instead of waiting for moves and raising the resident size.
const MAX_PARTIAL_PERCENT: usize = 60;
const MAX_PARTIALLY_REFILLED_PERCENT: usize = 55;
/// Decoding a segment piece by piece takes about as much memory as a smaller load.
const MIN_STREAMED_LOAD_BYTES: usize = 16 << 20;
/// Fewer rows than this stay in memory until compaction merges them.
const MIN_MOVED_BYTES: usize = 16 << 10;
/// A replaced segment that has not been used for this long is dropped instead of written to a file.
const MIN_EVICTED_IDLE_TIME: Duration = Duration::from_secs(5);
/// The same below [`MAX_USED_PERCENT`]. A slow batch returns to each replica within this time.
const MIN_SURPLUS_IDLE_TIME: Duration = Duration::from_secs(15);
/// The same for replaced patch values, which load faster.
const MIN_DROPPED_IDLE_TIME: Duration = Duration::from_secs(1);
/// Narrower patch values are probably filtered on, so they leave memory last.
const MIN_WIDE_VALUE_BYTES: usize = 32;

/// What moves between memory and a file.
struct Move {
    segment: Arc<LoadedSegment>,
    /// The patch file whose values move, or `None` for the rows.
    patch_file: Option<FileId>,
}

impl SegmentCache {
    /// Follows changes of the segments' sizes and of the disk's free space. Never returns.
    pub async fn run_maintenance(self: Arc<Self>) {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            self.drop_idle_values(SEGMENT_IDLE_TIMEOUT).await;
            self.loader.id_index.run_maintenance().await;
            self.free_disk_space(None).await;
            self.free_excess_memory().await;
            while self.refill_memory().await {}
        }
    }

    pub fn list_loaded_segments(&self) -> Vec<Arc<LoadedSegment>> {
        self.state.lock().entries.values().filter_map(Entry::get_loaded).cloned().collect()
    }

    /// Frees memory for the file and the rows of `source`, or else decodes it into its row file. Returns
    /// what it has added to `CacheState::loading_bytes`. Only an uncommitted segment is refused.
    pub async fn prepare_load(
        self: &Arc<Self>,
        source: &TableSegment,
        promotion: &CancellationToken,
    ) -> Result<usize> {
        let byte_count = self.free_memory_for_load(&source.segment).await;
        {
            let mut state = self.state.lock();
            if byte_count < MIN_STREAMED_LOAD_BYTES
                || state.count_memory_bytes() + state.loading_bytes <= self.budget_bytes
            {
                return Ok(byte_count);
            }
            state.loading_bytes -= byte_count;
        }
        let Err(error) = self.loader.prepare_row_file(source, promotion).await else {
            return Ok(0);
        };
        let lacks_space = || {
            let files = self.loader.local_files.as_ref();
            files.is_some_and(|files| files.measure_available_bytes() < byte_count as u64)
        };
        if lacks_space() {
            self.free_disk_space(Some(DiskSpace::Full)).await;
            if lacks_space() {
                self.check_memory_load(source)?;
            } else if self.loader.prepare_row_file(source, promotion).await.is_ok() {
                return Ok(0);
            }
        }
        // A read of the whole file needs no disk space, and can identify and avoid a damaged copy.
        tracing::warn!(segment = %source.segment.file.id, %error, "loading a segment above the memory budget");
        Ok(self.free_memory_for_load(&source.segment).await)
    }

    /// Makes room for reading `segment`. Returns what it has added to `CacheState::loading_bytes`.
    async fn free_memory_for_load(self: &Arc<Self>, segment: &SegmentRef) -> usize {
        if is_quick_to_load(segment) {
            return 0;
        }
        // The load then reuses the memory of the segments that an earlier compaction replaced.
        self.drop_idle_segments();
        let byte_count = (segment.file.length + segment.memory_bytes) as usize;
        self.state.lock().loading_bytes += byte_count;
        if self.count_excess_bytes(&self.state.lock()) > 0 {
            self.free_excess_memory().await;
        }
        byte_count
    }

    fn compute_memory_limit(&self, state: &CacheState) -> usize {
        (self.budget_bytes.saturating_sub(state.loading_bytes))
            .clamp(self.get_share(MIN_USED_PERCENT), self.get_share(MAX_USED_PERCENT))
    }

    fn count_excess_bytes(&self, state: &CacheState) -> usize {
        state.count_memory_bytes().saturating_sub(self.compute_memory_limit(state))
    }

    /// Returns the memory above [`MAX_PARTIAL_PERCENT`], if that applies. It can exceed all rows, so
    /// nothing that searches would miss is removed for it.
    fn count_surplus_bytes(&self, state: &CacheState) -> usize {
        match self.can_hold_owned_rows(state) {
            true => 0,
            false => state.count_memory_bytes().saturating_sub(self.get_share(MAX_PARTIAL_PERCENT)),
        }
    }

    fn can_hold_owned_rows(&self, state: &CacheState) -> bool {
        let segments = state.owned.keys().filter_map(|id| state.entries.get(id)?.get_loaded());
        let sizes = segments.map(|segment| segment.count_resident_bytes() + segment.row_bytes);
        sizes.sum::<usize>() <= self.get_share(MAX_USED_PERCENT)
    }

    fn get_share(&self, percent: usize) -> usize {
        self.budget_bytes / 100 * percent
    }

    /// Drops replaced data, moves rows to files, and then drops what filters have cached, until the
    /// segments fit or no more can be freed.
    pub async fn free_excess_memory(self: &Arc<Self>) {
        let _guard = self.residency_lock.lock().await;
        if self.count_excess_bytes(&self.state.lock()) > 0 {
            self.drop_idle_values(MIN_DROPPED_IDLE_TIME).await;
        }
        if self.loader.local_files.is_some() {
            self.move_excess_to_files().await;
        }
        self.evict_filter_data().await;
        self.measure_unmovable_bytes();
        let mut state = self.state.lock();
        state.headroom_bytes =
            self.compute_memory_limit(&state).saturating_sub(state.count_memory_bytes());
    }

    /// Like [`Self::free_excess_memory`] after patch values have grown by `byte_count`, but in constant
    /// time while they fit.
    pub async fn charge_patch_bytes(self: &Arc<Self>, byte_count: usize) {
        let headroom_bytes = {
            let mut state = self.state.lock();
            state.headroom_bytes = state.headroom_bytes.saturating_sub(byte_count);
            state.headroom_bytes
        };
        if headroom_bytes == 0 {
            self.free_excess_memory().await;
        }
    }

    async fn move_excess_to_files(self: &Arc<Self>) {
        let (mut failed_moves, mut last_error) = (HashSet::default(), None);
        let mut remedies = [DiskSpace::Low, DiskSpace::Full].into_iter();
        while let Some(Move { segment, patch_file }) = self.choose_move(&failed_moves) {
            let key = (segment.id, patch_file);
            let move_to_file = move || match patch_file {
                Some(file_id) => segment.patches.move_values(file_id),
                None => segment.move_rows_to_file(),
            };
            let Err(error) = run_at_low_priority(move_to_file).await else { continue };
            if error.code == ErrorCode::Overloaded
                && let Some(space) = remedies.next()
            {
                self.free_disk_space(Some(space)).await;
            } else {
                failed_moves.insert(key);
                last_error = Some(error);
            }
        }
        let mut state = self.state.lock();
        let error =
            last_error.filter(|_| state.count_memory_bytes() > self.get_share(MAX_USED_PERCENT));
        if let Some(error) = error.as_ref().filter(|_| state.stores_rows) {
            tracing::warn!(%error, "rows cannot move to local files, so they count as required memory");
        }
        state.stores_rows = error.is_none();
    }

    async fn drop_idle_values(&self, max_idle_time: Duration) {
        let segments = self.list_loaded_segments();
        let drop_values = move || {
            segments.iter().for_each(|segment| segment.patches.drop_idle_values(max_idle_time));
            Ok(())
        };
        run_blocking(drop_values).await.ok();
    }

    /// Deletes the files that the measured free space calls for, or `assumed_space` after a write
    /// did not fit. On a short disk, replaced segments are dropped early, so that their files go too.
    pub async fn free_disk_space(self: &Arc<Self>, assumed_space: Option<DiskSpace>) {
        let cache = self.clone();
        let remove_files = move || -> Result<()> {
            let Some(files) = &cache.loader.local_files else { return Ok(()) };
            let space = assumed_space.map_or_else(|| files.measure_disk_space(), Ok)?;
            let min_idle_time = match space {
                DiskSpace::Sufficient => Duration::MAX,
                DiskSpace::Low => MIN_EVICTED_IDLE_TIME,
                DiskSpace::Full => Duration::ZERO,
            };
            let mut state = cache.state.lock();
            // A full disk could not take the row file of an owned segment again.
            if !state.is_ownership_known {
                return Ok(());
            }
            let evicted = state.evict_obsolete_entries(usize::MAX, min_idle_time);
            let owned_ids = state.owned.keys().copied().collect();
            drop(state);
            drop(evicted);
            files.remove_unused_files(space, &owned_ids)
        };
        if let Err(error) = run_blocking(remove_files).await {
            tracing::warn!(%error, "deleting unused search files failed");
        }
    }

    /// Returns the least useful data in memory, if the segments exceed their limit even without
    /// the idle replaced ones.
    fn choose_move(&self, excluded: &HashSet<(FileId, Option<FileId>)>) -> Option<Move> {
        let mut state = self.state.lock();
        let excess_bytes = self.count_excess_bytes(&state);
        let mut evicted = state.evict_obsolete_entries(excess_bytes, MIN_EVICTED_IDLE_TIME);
        let surplus_bytes = self.count_surplus_bytes(&state);
        evicted.extend(state.evict_obsolete_entries(surplus_bytes, MIN_SURPLUS_IDLE_TIME));
        if !evicted.is_empty() {
            tokio::task::spawn_blocking(move || drop(evicted));
        }
        let has_excess = self.count_excess_bytes(&state) > 0;
        if !has_excess && self.count_surplus_bytes(&state) == 0 {
            return None;
        }
        let mut candidates = Vec::new();
        for entry in state.entries.values() {
            let Some(segment) = entry.get_loaded() else { continue };
            let is_in_memory = segment.is_in_memory();
            let mut add_candidate = |class: u8, byte_count, patch_file| {
                // All segments of a table are used together, and few large files cost less than
                // many small.
                let idle_minutes = entry.last_use_time.elapsed().as_secs() / 60;
                if byte_count >= MIN_MOVED_BYTES && !excluded.contains(&(segment.id, patch_file)) {
                    let priority = (class, entry.is_obsolete, idle_minutes, byte_count);
                    candidates.push((priority, segment, patch_file));
                }
            };
            if is_in_memory {
                add_candidate(1, segment.row_bytes, None);
            }
            for MovableValues { file_id, byte_count, row_count } in
                segment.patches.list_values(true)
            {
                // Wide values follow their rows, whose reads wait for a disk anyway.
                let is_wide = byte_count >= row_count * MIN_WIDE_VALUE_BYTES;
                let class = if is_wide && !is_in_memory { 2 } else { 0 };
                if class > 0 || has_excess {
                    add_candidate(class, byte_count, Some(file_id));
                }
            }
        }
        let (_, segment, patch_file) =
            candidates.into_iter().max_by_key(|&(priority, ..)| priority)?;
        Some(Move { segment: segment.clone(), patch_file })
    }

    /// Reads the data that fits back into memory: that of the most recently used owned segment, and
    /// its patch values before its rows. Returns whether it did.
    async fn refill_memory(&self) -> bool {
        let _guard = self.residency_lock.lock().await;
        let chosen = {
            let state = self.state.lock();
            let max_percent = match self.can_hold_owned_rows(&state) {
                true => MAX_REFILLED_PERCENT,
                false => MAX_PARTIALLY_REFILLED_PERCENT,
            };
            let free_bytes = (self.get_share(max_percent))
                .saturating_sub(state.count_memory_bytes() + state.loading_bytes);
            let find_move = |entry: &Entry| {
                let segment = entry.get_loaded().filter(|segment| segment.reads_files())?;
                let values = segment.patches.list_values(false);
                let byte_count = usize::from(!segment.is_in_memory()) * segment.row_bytes
                    + values.iter().map(|values| values.byte_count).sum::<usize>();
                let patch_file = values.first().map(|values| values.file_id);
                (byte_count <= free_bytes)
                    .then(|| (entry.last_use_time, Move { segment: segment.clone(), patch_file }))
            };
            let entries = state.owned.keys().filter_map(|id| state.entries.get(id));
            entries.filter_map(find_move).max_by_key(|&(time, _)| time)
        };
        let Some((_, Move { segment, patch_file })) = chosen else { return false };
        let move_to_memory = move || match patch_file {
            Some(file_id) => segment.patches.move_values(file_id),
            None => segment.move_rows_to_memory(),
        };
        run_at_low_priority(move_to_memory).await.is_ok()
    }
}

impl CacheState {
    /// Removes segments that the node has lost and not used for `min_idle_time`, until they add up
    /// to `byte_count`. Dropping the result takes milliseconds.
    fn evict_obsolete_entries(
        &mut self,
        mut byte_count: usize,
        min_idle_time: Duration,
    ) -> Vec<Entry> {
        let is_evicted = |id: &FileId, entry: &mut Entry| {
            let is_evicted = byte_count > 0
                && entry.is_obsolete
                && !self.owned.contains_key(id)
                && !entry.is_in_use()
                && entry.last_use_time.elapsed() >= min_idle_time;
            if is_evicted {
                byte_count = byte_count.saturating_sub(entry.count_memory_bytes());
            }
            is_evicted
        };
        self.entries.extract_if(is_evicted).map(|(_, entry)| entry).collect()
    }
}
