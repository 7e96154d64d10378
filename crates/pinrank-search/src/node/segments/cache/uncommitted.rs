//! Loads the segments of a write before it commits, and refuses them unless their rows have really found
//! room in memory or in local files. See journal/search-memory.md.

use std::sync::Arc;

use futures::future::join_all;
use pinrank_core::{Error, ErrorCode, FileId, Result};

use super::state::Allocation;
use super::{CacheState, Entry, SegmentCache, SegmentLoad};
use crate::node::segments::loaded_segment::LoadedSegment;
use crate::node::segments::loader::TableSegment;
use crate::protocol::capacity::{FULL_DISK_CAUSE, MAX_FILLED_PERCENT};

impl SegmentCache {
    /// Fails with `INVALID_ARGUMENT` if the rows of `sources` fit in neither the memory nor the disk.
    pub async fn load_uncommitted_segments(
        self: &Arc<Self>,
        sources: &[TableSegment],
    ) -> Result<Vec<Arc<LoadedSegment>>> {
        let ids = Vec::from_iter(sources.iter().map(|source| source.segment.file.id));
        let loads = sources.iter().map(|source| self.start_uncommitted_load(source));
        let outcome = Result::<Vec<_>>::from_iter(join_all(loads).await);
        let max_bytes = self.get_max_filled_bytes();
        if outcome.is_ok() && self.state.lock().count_retained_bytes() <= max_bytes {
            return outcome;
        }
        self.free_excess_memory().await;
        let (error, refused_entries) = {
            // Concurrent writes decide under this lock, so a refused one does not fail another.
            let mut state = self.state.lock();
            let error = match outcome {
                Ok(_) if state.stores_rows || state.count_retained_bytes() <= max_bytes => {
                    return outcome;
                }
                Err(error) if state.stores_rows || error.code != ErrorCode::Overloaded => error,
                Ok(_) | Err(_) => self.create_refusal(),
            };
            (error, state.remove_uncommitted_entries(&ids))
        };
        self.drop_entries(refused_entries).await;
        Err(error)
    }

    /// Frees the reservations and the memory of the segments of a write that was refused.
    pub async fn release_uncommitted_segments(self: &Arc<Self>, ids: &[FileId]) {
        self.reservations.release_segments(ids.iter().copied());
        let entries = self.state.lock().remove_uncommitted_entries(ids);
        self.drop_entries(entries).await;
    }

    /// Ends the load of `source` if only an uncommitted write waits for it, and its rows do not fit in memory.
    pub fn check_memory_load(&self, source: &TableSegment) -> Result<()> {
        let (id, mut state) = (source.segment.file.id, self.state.lock());
        if !state.entries.get(&id).is_some_and(|entry| entry.is_uncommitted)
            || state.count_retained_bytes() + source.estimate_required_bytes(false)
                <= self.get_max_filled_bytes()
        {
            return Ok(());
        }
        // A request must not join the load.
        state.entries.remove(&id);
        Err(self.create_refusal())
    }

    fn start_uncommitted_load(self: &Arc<Self>, source: &TableSegment) -> SegmentLoad {
        let state = &mut *self.state.lock();
        let id = source.segment.file.id;
        let is_uncommitted = !state.owned.contains_key(&id)
            && state.entries.get(&id).is_none_or(|entry| entry.is_uncommitted);
        let entry = self.get_or_create_entry(state, source);
        entry.is_uncommitted = is_uncommitted;
        entry.promotion.cancel();
        entry.load.clone()
    }

    async fn drop_entries(self: &Arc<Self>, entries: Vec<Entry>) {
        if !entries.is_empty() {
            // Unmapping a large segment takes milliseconds.
            tokio::task::spawn_blocking(move || drop(entries));
            // This measures again whether whole rows count as required memory.
            self.free_excess_memory().await;
        }
    }

    fn get_max_filled_bytes(&self) -> usize {
        self.budget_bytes / 100 * MAX_FILLED_PERCENT
    }

    fn create_refusal(&self) -> Error {
        Error::invalid_argument(format!(
            "it would need more than its {} bytes of memory for segments: {FULL_DISK_CAUSE}",
            self.budget_bytes
        ))
    }
}

impl CacheState {
    /// Returns the memory of the owned and the uncommitted segments once their indexes are final.
    fn count_retained_bytes(&self) -> usize {
        let count_bytes = |(id, entry): (&FileId, &Entry)| {
            let is_retained = entry.allocation == Allocation::Budget
                && (entry.is_uncommitted || self.owned.contains_key(id));
            let segment = entry.get_loaded().filter(|_| is_retained)?;
            let final_bytes = entry.source.estimate_required_bytes(!segment.is_in_memory());
            Some(entry.count_memory_bytes().max(usize::from(segment.is_flat()) * final_bytes))
        };
        self.entries.iter().filter_map(count_bytes).sum()
    }

    /// A running load keeps its entry, which expires.
    fn remove_uncommitted_entries(&mut self, ids: &[FileId]) -> Vec<Entry> {
        let remove_entry = |id| {
            self.entries.get(id).filter(|entry| entry.is_uncommitted)?.get_loaded()?;
            self.entries.remove(id)
        };
        ids.iter().filter_map(remove_entry).collect()
    }
}
