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
}

/// Why a segment is loaded, which decides what it may evict.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LoadReason {
    /// A request needs it now. It may evict any segment that is not in use.
    Request,
    /// Requests will need it. It may evict only segments that the node does not own.
    Preload,
}

struct Entry {
    load: SegmentLoad,
    memory_bytes: usize,
    last_use_time: Instant,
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

    /// Returns the load of `segment`, starting it if necessary. Fails with `OVERLOADED` if the
    /// segment does not fit in the budget.
    pub fn start_load(
        self: &Arc<Self>,
        schema: &Arc<TableSchema>,
        segment: &SegmentRef,
        reason: LoadReason,
    ) -> Result<SegmentLoad> {
        let (id, last_use_time) = (segment.file.id, Instant::now());
        let mut state = self.state.lock();
        if let Some(entry) = state.entries.get_mut(&id) {
            if reason == LoadReason::Request {
                entry.last_use_time = last_use_time;
            }
            return Ok(entry.load.clone());
        }
        let memory_bytes = estimate_memory_bytes(schema, segment);
        let excess_bytes = (state.count_bytes() + memory_bytes).saturating_sub(self.budget_bytes);
        if excess_bytes > 0 && !state.try_evict(excess_bytes, reason) {
            return Err(Error::overloaded(format!(
                "segment {id} ({memory_bytes} bytes) does not fit in a search node's memory budget \
                 of {} bytes for segments; add search nodes or raise the budget",
                self.budget_bytes
            )));
        }
        let (cache, schema, segment) = (self.clone(), schema.clone(), *segment);
        let task = tokio::spawn(async move { cache.loader.load_segment(&schema, &segment).await });
        let load = task.map(|result| result.map_err(Error::internal)?).boxed().shared();
        state.entries.insert(id, Entry { load: load.clone(), memory_bytes, last_use_time });
        let cache = self.clone();
        tokio::spawn(load.clone().map(move |result| cache.finish_load(id, result)));
        Ok(load)
    }

    fn finish_load(&self, id: FileId, result: Result<Arc<LoadedSegment>>) {
        let entries = &mut self.state.lock().entries;
        match result {
            Ok(segment) => {
                entries.entry(id).and_modify(|entry| entry.memory_bytes = segment.memory_bytes());
            }
            Err(error) => {
                tracing::warn!(segment = %id, %error, "loading a segment failed");
                entries.remove(&id);
            }
        }
    }

    /// Replaces the set of segments that stay loaded while they are idle.
    pub fn set_owned_segments(&self, owned: HashSet<FileId>) {
        let state = &mut *self.state.lock();
        // The idle timeout of a segment starts when the node stops owning it.
        for &id in state.owned.difference(&owned) {
            state.entries.entry(id).and_modify(|entry| entry.last_use_time = Instant::now());
        }
        state.owned = owned;
    }

    /// Drops the segments that are neither owned nor recently used, and measures the others again,
    /// because optimization changes their size.
    pub fn drop_idle_segments(&self) {
        let mut state = self.state.lock();
        let CacheState { entries, owned } = &mut *state;
        let is_idle = |id: &FileId, entry: &mut Entry| {
            entry.memory_bytes =
                entry.get_loaded().map_or(entry.memory_bytes, |segment| segment.memory_bytes());
            !owned.contains(id)
                && !entry.is_in_use()
                && entry.last_use_time.elapsed() >= SEGMENT_IDLE_TIMEOUT
        };
        let idle_entries: Vec<_> = entries.extract_if(is_idle).collect();
        metrics::SEGMENT_BYTES.set(state.count_bytes() as i64);
        if !idle_entries.is_empty() {
            // Unmapping a large segment takes milliseconds.
            tokio::task::spawn_blocking(move || drop(idle_entries));
        }
    }

    pub fn get_status(&self) -> SearchStatus {
        let state = self.state.lock();
        let loaded: Vec<_> = state.entries.values().filter_map(Entry::get_loaded).collect();
        SearchStatus {
            owned_segment_count: state.owned.len(),
            loaded_segment_count: loaded.len(),
            loading_segment_count: state.entries.len() - loaded.len(),
            optimizing_segment_count: loaded.iter().filter(|loaded| loaded.is_optimizing()).count(),
            memory_bytes: state.count_bytes(),
        }
    }
}

/// Estimates the decoded rows, plus scan codes and an ID index.
fn estimate_memory_bytes(schema: &TableSchema, segment: &SegmentRef) -> usize {
    segment.memory_bytes as usize + segment.row_count as usize * (schema.dimension() + 32)
}
