//! The segments that a search node holds, within its memory budget.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result, TableSchema};
use pinrank_table::SegmentRef;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::loaded_segment::{LoadedSegment, SegmentLoader};
use super::metrics;

/// A segment that the node does not own is dropped after this long without use. Until then it
/// serves older snapshots, and queries whose new owner is still loading it.
pub(crate) const SEGMENT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A running or finished load. It continues when all its clones are dropped.
pub(super) type SegmentLoad = Shared<BoxFuture<'static, Result<Arc<LoadedSegment>>>>;

/// What a search node holds in memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchStatus {
    /// The number of segments of the tables' latest versions that the node owns.
    pub owned_segment_count: usize,
    /// The number of segments in memory, owned or not.
    pub loaded_segment_count: usize,
    /// The number of segments that are being read and indexed.
    pub loading_segment_count: usize,
    /// The number of loaded segments whose index may still be replaced by a faster one.
    pub optimizing_segment_count: usize,
    /// The memory of loaded segments, plus an estimate for loading ones.
    pub memory_bytes: usize,
    /// An owned segment whose last load failed.
    #[serde(default)]
    pub unreadable_segment: Option<FileId>,
    /// An owned segment whose last load did not fit in the memory budget.
    #[serde(default)]
    pub oversized_segment: Option<FileId>,
}

/// Why a segment is loaded, which decides what it may evict.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LoadReason {
    /// A request needs it now. It may evict any segment that is not in use.
    Request,
    /// Requests will need it. It may evict only segments that the node does not own.
    Preload,
}

struct Entry {
    load: SegmentLoad,
    /// Zero while a preload waits for its turn.
    memory_bytes: usize,
    last_use_time: Instant,
    /// Whether the node has lost the segment's ownership since the load was last requested.
    is_obsolete: bool,
}

impl Entry {
    fn get_loaded(&self) -> Option<&Arc<LoadedSegment>> {
        self.load.peek()?.as_ref().ok()
    }

    /// Returns whether dropping the entry would leave its memory allocated.
    fn is_in_use(&self) -> bool {
        self.load.strong_count() != Some(1)
            || self.get_loaded().is_none_or(|segment| Arc::strong_count(segment) > 1)
    }
}

#[derive(Default)]
struct CacheState {
    entries: HashMap<FileId, Entry>,
    owned: HashSet<FileId>,
    /// Why the last load of each owned segment failed.
    failures: HashMap<FileId, LoadFailure>,
}

#[derive(Clone, Copy, PartialEq)]
enum LoadFailure {
    Unreadable,
    Oversized,
}

impl CacheState {
    fn count_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.memory_bytes).sum()
    }

    /// Evicts at least `required_bytes`, least useful segments first, or evicts nothing and fails.
    fn try_evict(&mut self, required_bytes: usize, reason: LoadReason) -> bool {
        let mut candidates: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| !entry.is_in_use())
            .map(|(id, entry)| (self.owned.contains(id), entry.last_use_time, *id))
            .filter(|(is_owned, ..)| !is_owned || reason == LoadReason::Request)
            .collect();
        candidates.sort_unstable();
        let mut freed_bytes = 0;
        let Some(last_index) = candidates.iter().position(|(.., id)| {
            freed_bytes += self.entries[id].memory_bytes;
            freed_bytes >= required_bytes
        }) else {
            return false;
        };
        for (.., id) in &candidates[..=last_index] {
            self.entries.remove(id);
        }
        true
    }
}

pub(super) struct SegmentCache {
    loader: SegmentLoader,
    budget_bytes: usize,
    state: Mutex<CacheState>,
}

impl SegmentCache {
    pub fn new(loader: SegmentLoader, budget_bytes: usize) -> Arc<Self> {
        Arc::new(Self { loader, budget_bytes, state: Mutex::default() })
    }

    /// Returns `segments` for a request if all of them are loaded.
    pub fn find_loaded_segments(&self, segments: &[SegmentRef]) -> Option<Vec<Arc<LoadedSegment>>> {
        let (now, entries) = (Instant::now(), &mut self.state.lock().entries);
        let use_segment = |segment: &SegmentRef| {
            let entry = entries.get_mut(&segment.file.id)?;
            entry.last_use_time = now;
            entry.get_loaded().cloned()
        };
        segments.iter().map(use_segment).collect()
    }

    /// Returns the load of `segment` for a request, which may evict any segment that is not in use.
    /// Fails with `OVERLOADED` if the segment does not fit in the budget.
    pub fn start_load(
        self: &Arc<Self>,
        schema: &Arc<TableSchema>,
        segment: &SegmentRef,
    ) -> Result<SegmentLoad> {
        let state = &mut *self.state.lock();
        let entry = self.get_or_create_entry(state, schema, segment);
        entry.last_use_time = Instant::now();
        let load = entry.load.clone();
        self.reserve_memory(state, schema, segment, LoadReason::Request).map(|()| load)
    }

    /// Returns the load of `segment` ahead of requests. It evicts only unowned segments, and only
    /// when its turn comes, because a placement that changes back needs those segments again.
    pub fn start_preload(
        self: &Arc<Self>,
        schema: &Arc<TableSchema>,
        segment: &SegmentRef,
    ) -> SegmentLoad {
        self.get_or_create_entry(&mut self.state.lock(), schema, segment).load.clone()
    }

    fn get_or_create_entry<'a>(
        self: &Arc<Self>,
        state: &'a mut CacheState,
        schema: &Arc<TableSchema>,
        segment: &SegmentRef,
    ) -> &'a mut Entry {
        let id = segment.file.id;
        let entry = state.entries.entry(id).or_insert_with(|| {
            let task = tokio::spawn(self.clone().run_load(schema.clone(), *segment));
            let load = task.map(|result| result.map_err(Error::internal)?).boxed().shared();
            // A shared future stores its result only when it is polled.
            tokio::spawn(load.clone().map(drop));
            Entry { load, memory_bytes: 0, last_use_time: Instant::now(), is_obsolete: false }
        });
        entry.is_obsolete = false;
        entry
    }

    async fn run_load(
        self: Arc<Self>,
        schema: Arc<TableSchema>,
        segment: SegmentRef,
    ) -> Result<Arc<LoadedSegment>> {
        let _permits = self.loader.acquire_permits(&segment).await;
        self.reserve_memory(&mut self.state.lock(), &schema, &segment, LoadReason::Preload)?;
        let result = self.loader.load_segment(&schema, &segment).await;
        let (id, CacheState { entries, failures, .. }) = (segment.file.id, &mut *self.state.lock());
        match &result {
            Ok(loaded) => {
                entries.entry(id).and_modify(|entry| entry.memory_bytes = loaded.memory_bytes());
                failures.remove(&id);
            }
            Err(error) => {
                tracing::warn!(segment = %id, %error, "loading a segment failed");
                entries.remove(&id);
                failures.insert(id, LoadFailure::Unreadable);
            }
        }
        result
    }

    /// Charges the entry of `segment` to the budget, unless it is charged already.
    fn reserve_memory(
        &self,
        state: &mut CacheState,
        schema: &TableSchema,
        segment: &SegmentRef,
        reason: LoadReason,
    ) -> Result<()> {
        let (id, memory_bytes) = (segment.file.id, estimate_memory_bytes(schema, segment));
        if state.entries[&id].memory_bytes > 0 {
            return Ok(());
        }
        let excess_bytes = (state.count_bytes() + memory_bytes).saturating_sub(self.budget_bytes);
        let error = if state.entries[&id].is_obsolete {
            Error::conflict(format!("segment {id} moved to another node before it was loaded"))
        } else if excess_bytes > 0 && !state.try_evict(excess_bytes, reason) {
            state.failures.insert(id, LoadFailure::Oversized);
            Error::overloaded(format!(
                "segment {id} ({memory_bytes} bytes) does not fit in a search node's memory budget \
                 of {} bytes for segments; add search nodes or raise the budget",
                self.budget_bytes
            ))
        } else {
            state.entries.entry(id).and_modify(|entry| entry.memory_bytes = memory_bytes);
            return Ok(());
        };
        if reason == LoadReason::Preload {
            // The load ends here, and a request must not join it.
            state.entries.remove(&id);
        }
        Err(error)
    }

    /// Replaces the set of segments that stay loaded while they are idle.
    pub fn set_owned_segments(&self, owned: HashSet<FileId>) {
        let state = &mut *self.state.lock();
        for id in state.owned.difference(&owned) {
            let Some(entry) = state.entries.get_mut(id) else { continue };
            // The idle timeout of a segment starts when the node stops owning it.
            (entry.last_use_time, entry.is_obsolete) = (Instant::now(), true);
        }
        state.failures.retain(|id, _| owned.contains(id));
        state.owned = owned;
    }

    /// Drops the segments that are neither owned nor recently used, and measures the others again,
    /// because optimization changes their size.
    pub fn drop_idle_segments(&self) {
        let mut state = self.state.lock();
        let CacheState { entries, owned, .. } = &mut *state;
        let is_idle = |id: &FileId, entry: &mut Entry| {
            entry.memory_bytes =
                entry.get_loaded().map_or(entry.memory_bytes, |segment| segment.memory_bytes());
            !owned.contains(id)
                && !entry.is_in_use()
                && entry.last_use_time.elapsed() >= SEGMENT_IDLE_TIMEOUT
        };
        let idle_entries: Vec<_> = entries.extract_if(is_idle).collect();
        for segment in owned.iter().filter_map(|id| entries.get(id)?.get_loaded()) {
            self.loader.schedule_optimization(segment);
        }
        metrics::SEGMENT_BYTES.set(state.count_bytes() as i64);
        if !idle_entries.is_empty() {
            // Unmapping a large segment takes milliseconds.
            tokio::task::spawn_blocking(move || drop(idle_entries));
        }
    }

    pub fn get_status(&self) -> SearchStatus {
        let state = self.state.lock();
        let loaded: Vec<_> = state.entries.values().filter_map(Entry::get_loaded).collect();
        let find_failure = |kind| {
            let failures = state.failures.iter().filter(|(id, _)| state.owned.contains(id));
            failures.filter(|(_, failure)| **failure == kind).map(|(id, _)| *id).min()
        };
        SearchStatus {
            owned_segment_count: state.owned.len(),
            loaded_segment_count: loaded.len(),
            loading_segment_count: state.entries.len() - loaded.len(),
            optimizing_segment_count: loaded.iter().filter(|loaded| loaded.is_optimizing()).count(),
            memory_bytes: state.count_bytes(),
            unreadable_segment: find_failure(LoadFailure::Unreadable),
            oversized_segment: find_failure(LoadFailure::Oversized),
        }
    }
}

/// Estimates the decoded rows, plus scan codes and an ID index.
fn estimate_memory_bytes(schema: &TableSchema, segment: &SegmentRef) -> usize {
    segment.memory_bytes as usize + segment.row_count as usize * (schema.dimension() + 32)
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{DataType, Field, Schema};
    use pinrank_catalog::Catalog;
    use pinrank_core::{ErrorCode, FileRef, GroupId, Metric};
    use pinrank_storage::Storage;

    use super::*;
    use crate::search::SearchConfig;

    const SEGMENT_BYTES: u64 = 40 << 20;

    /// Returns a cache with space for two segments, of which it loads one at a time.
    fn create_cache() -> (Arc<SegmentCache>, Arc<TableSchema>) {
        let config = SearchConfig { memory_budget_bytes: 100 << 20, ..SearchConfig::default() };
        let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
        let schema = Schema::new(vec![
            Field::new("id", DataType::Int64, false),
            Field::new("vector", DataType::new_fixed_size_list(DataType::Float32, 4, true), false),
        ]);
        let schema = TableSchema::new(&schema, "id", "vector", None, Metric::Dot, &[]).unwrap();
        (SegmentCache::new(loader, config.memory_budget_bytes), Arc::new(schema))
    }

    /// Returns a segment whose file does not exist.
    fn create_segment(index: u8) -> SegmentRef {
        let id = FileId([index; 16]);
        SegmentRef {
            file: FileRef { id, group: GroupId(0), length: SEGMENT_BYTES, checksum: 0 },
            pack_list: None,
            row_count: 1,
            min_id: 0,
            max_id: 0,
            blob_bytes: 0,
            memory_bytes: SEGMENT_BYTES,
        }
    }

    #[tokio::test]
    async fn waiting_preload_takes_no_memory_and_ends_with_its_ownership() {
        let ((cache, schema), segments) = (create_cache(), [0, 1, 2].map(create_segment));
        let permits = cache.loader.acquire_permits(&segments[0]).await;
        cache.set_owned_segments(segments.iter().map(|segment| segment.file.id).collect());
        let loads = segments.map(|segment| cache.start_preload(&schema, &segment));
        tokio::task::yield_now().await;
        assert_eq!(cache.get_status().memory_bytes, 0);

        cache.set_owned_segments(HashSet::from_iter([segments[0].file.id]));
        let _request = cache.start_load(&schema, &segments[1]).unwrap();
        assert_eq!(cache.get_status().memory_bytes, estimate_memory_bytes(&schema, &segments[1]));
        drop(permits);
        for (load, is_abandoned) in loads.into_iter().zip([false, false, true]) {
            let error = load.await.err().unwrap();
            assert_eq!(error.code == ErrorCode::Conflict, is_abandoned, "{error}");
        }
        assert_eq!(cache.get_status().loading_segment_count, 0);
    }
}
