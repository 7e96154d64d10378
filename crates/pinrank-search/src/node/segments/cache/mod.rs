//! The segments that a search node holds. The parts that must be in memory decide which segments
//! fit, and `residency` gives the rest of the budget to rows.

mod state;
mod status;
#[cfg(test)]
mod tests;
mod uncommitted;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result, TableId};
use pinrank_table::SegmentRef;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::state::Allocation;
pub(crate) use self::state::{CacheState, Entry};
pub use self::status::SearchStatus;
use super::loaded_segment::LoadedSegment;
use super::loader::{SegmentLoader, TableSegment};
use super::reservations::Reservations;
use crate::metrics;
use crate::protocol::LoadPriority;
use crate::protocol::capacity::Capacity;

/// A segment that the node does not own is dropped after this long without use. Until then it
/// serves older snapshots, and queries whose new owner is still loading it.
pub(crate) const SEGMENT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const OVERFLOW_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A running or finished load. It continues when all its clones are dropped.
pub(crate) type SegmentLoad = Shared<BoxFuture<'static, Result<Arc<LoadedSegment>>>>;

pub(crate) struct SegmentCache {
    pub loader: SegmentLoader,
    pub budget_bytes: usize,
    pub state: Mutex<CacheState>,
    pub reservations: Reservations,
    /// Held while rows move between memory and a file.
    pub residency_lock: tokio::sync::Mutex<()>,
    /// Held by the request that uses [`Allocation::Overflow`].
    overflow_lock: tokio::sync::Mutex<()>,
}

impl SegmentCache {
    pub fn new(loader: SegmentLoader, budget_bytes: usize) -> Arc<Self> {
        let state = CacheState::new(loader.local_files.clone()).into();
        let (residency_lock, overflow_lock, reservations) = Default::default();
        Arc::new(Self { loader, budget_bytes, state, reservations, residency_lock, overflow_lock })
    }

    /// Returns `segments` for a request if all of them are loaded within the budget.
    pub fn find_loaded_segments(&self, segments: &[SegmentRef]) -> Option<Vec<Arc<LoadedSegment>>> {
        let (now, entries) = (Instant::now(), &mut self.state.lock().entries);
        let use_segment = |segment: &SegmentRef| {
            let entry = entries.get_mut(&segment.file.id);
            let entry = entry.filter(|entry| entry.allocation == Allocation::Budget)?;
            (entry.last_use_time, entry.is_uncommitted) = (now, false);
            entry.get_loaded().filter(|segment| !segment.is_damaged()).cloned()
        };
        segments.iter().map(use_segment).collect()
    }

    /// Returns the least memory in which `sources` can be loaded together.
    pub fn estimate_required_bytes(&self, sources: &[TableSegment]) -> usize {
        let state = self.state.lock();
        sources.iter().map(|source| state.estimate_required_bytes(source)).sum()
    }

    /// Returns what remains for `table_id` beside the owned segments of other tables.
    pub fn get_capacity(&self, table_id: TableId) -> Capacity {
        let state = self.state.lock();
        let available_bytes =
            self.budget_bytes.saturating_sub(state.count_owned_bytes(Some(table_id)));
        Capacity { available_bytes, stores_rows: state.stores_rows }
    }

    /// Returns the loads of as many of the first `sources` of a request as fit in the budget.
    pub fn start_loads(self: &Arc<Self>, sources: &[TableSegment]) -> Vec<SegmentLoad> {
        let state = &mut *self.state.lock();
        // These references keep one segment of the request from evicting another.
        let find_load =
            |source: &TableSegment| Some(state.entries.get(&source.segment.file.id)?.load.clone());
        let _existing_loads = Vec::from_iter(sources.iter().filter_map(find_load));
        let start_load = |source: &TableSegment| {
            let id = source.segment.file.id;
            let has_room = state.is_in_budget(id)
                || state.evict_segments(source, state.compute_request_limit(id, self.budget_bytes));
            has_room.then(|| self.request_load(state, source, Allocation::Budget))
        };
        sources.iter().map_while(start_load).collect()
    }

    /// Waits for the overflow slot, and returns the load of `source` in it. The caller has the slot
    /// until it drops the guard, and must hold no segment while it waits.
    pub async fn start_overflow_load(
        self: &Arc<Self>,
        source: &TableSegment,
    ) -> (SegmentLoad, MutexGuard<'_, ()>) {
        let (id, guard) = (source.segment.file.id, self.overflow_lock.lock().await);
        let replace_entry = || {
            let state = &mut *self.state.lock();
            if state.is_in_budget(id) {
                return Some(self.request_load(state, source, Allocation::Budget));
            }
            let is_free = state.free_overflow_slot(id, self.budget_bytes);
            is_free.then(|| self.request_load(state, source, Allocation::Overflow))
        };
        loop {
            match replace_entry() {
                Some(load) => return (load, guard),
                None => sleep(OVERFLOW_POLL_INTERVAL).await,
            }
        }
    }

    fn request_load(
        self: &Arc<Self>,
        state: &mut CacheState,
        source: &TableSegment,
        allocation: Allocation,
    ) -> SegmentLoad {
        let entry = self.get_or_create_entry(state, source);
        (entry.last_use_time, entry.allocation) = (Instant::now(), allocation);
        entry.promotion.cancel();
        entry.load.clone()
    }

    /// Returns the load of a segment ahead of requests. It evicts only unowned segments, and only
    /// when its turn comes, because a placement that changes back needs those segments again.
    pub fn start_preload(
        self: &Arc<Self>,
        source: &TableSegment,
        load_priority: LoadPriority,
    ) -> SegmentLoad {
        let state = &mut *self.state.lock();
        let entry = self.get_or_create_entry(state, source);
        if load_priority == LoadPriority::NewRows {
            entry.promotion.cancel();
        }
        entry.load.clone()
    }

    /// Returns segment `id` if it is loaded. This does not count as a use.
    pub fn find_segment(&self, id: FileId) -> Option<Arc<LoadedSegment>> {
        let segment = self.state.lock().entries.get(&id)?.get_loaded()?.clone();
        (!segment.is_damaged()).then_some(segment)
    }

    /// Waits until the first optimization of `segment` has ended, if it needs one.
    pub async fn wait_until_optimized(&self, segment: &Arc<LoadedSegment>) {
        if !segment.is_indexed() {
            self.loader.schedule_optimization(segment);
            let has_ended = |is_optimizing: &bool| !is_optimizing || segment.is_indexed();
            segment.is_optimizing.subscribe().wait_for(has_ended).await.ok();
        }
    }

    fn get_or_create_entry<'a>(
        self: &Arc<Self>,
        state: &'a mut CacheState,
        source: &TableSegment,
    ) -> &'a mut Entry {
        let id = source.segment.file.id;
        if state.entries.get(&id).and_then(Entry::get_loaded).is_some_and(|old| old.is_damaged()) {
            state.entries.remove(&id);
        }
        let entry = state.entries.entry(id).or_insert_with(|| {
            let promotion = CancellationToken::new();
            let task = tokio::spawn(self.clone().run_load(source.clone(), promotion.clone()));
            let load = task.map(|result| result.map_err(Error::internal)?).boxed().shared();
            // A shared future stores its result only when it is polled.
            tokio::spawn(load.clone().map(drop));
            let (source, last_use_time) = (source.clone(), Instant::now());
            let allocation = Allocation::Pending;
            Entry {
                load,
                source,
                promotion,
                allocation,
                last_use_time,
                is_obsolete: false,
                is_uncommitted: false,
            }
        });
        (entry.is_obsolete, entry.is_uncommitted) = (false, false);
        entry
    }

    async fn run_load(
        self: Arc<Self>,
        source: TableSegment,
        promotion: CancellationToken,
    ) -> Result<Arc<LoadedSegment>> {
        let id = source.segment.file.id;
        let permits = self.loader.acquire_permits(&source.segment, &promotion).await;
        self.admit_preload(&source)?;
        // This keeps a new row file from being deleted as unused.
        let _files = self.loader.local_files.as_ref().map(|files| files.get_files(id));
        let loading_bytes = self.prepare_load(&source, &promotion).await?;
        let result = self.loader.load_segment(&source, &promotion).await;
        let mut state = self.state.lock();
        state.loading_bytes -= loading_bytes;
        if let Err(error) = &result {
            tracing::warn!(segment = %id, %error, "loading a segment failed");
            state.entries.remove(&id);
            state.unreadable_ids.insert(id, error.code);
            return result;
        }
        state.unreadable_ids.remove(&id);
        // An optimization would keep the overflow slot occupied for seconds.
        if let Ok(segment) = &result
            && !state.entries.get(&id).is_some_and(Entry::is_overflow)
        {
            self.loader.schedule_optimization(segment);
        }
        let (cache, load) = (self.clone(), state.entries.get(&id).map(|entry| entry.load.clone()));
        // The next load waits until the rows of this one fit in the budget.
        tokio::spawn(async move {
            if let Some(load) = load {
                drop(load.await);
            }
            cache.free_excess_memory().await;
            drop(permits);
        });
        result
    }

    /// Charges the entry of `source` to the budget, unless it is charged already.
    fn admit_preload(&self, source: &TableSegment) -> Result<()> {
        let (id, state) = (source.segment.file.id, &mut *self.state.lock());
        let Some(entry) = state.entries.get(&id) else {
            return Err(Error::conflict(format!("segment {id} was deleted before it was loaded")));
        };
        if entry.allocation != Allocation::Pending {
            return Ok(());
        }
        let error = if entry.is_obsolete {
            Error::conflict(format!("segment {id} moved to another node before it was loaded"))
        } else if state.evict_segments(source, self.budget_bytes) {
            state.entries.entry(id).and_modify(|entry| entry.allocation = Allocation::Budget);
            return Ok(());
        } else {
            Error::overloaded(format!(
                "segment {id} ({} bytes) does not fit in a search node's memory budget of {} bytes \
                 for segments; add search nodes or raise --search-memory",
                state.estimate_required_bytes(source),
                self.budget_bytes
            ))
        };
        // The load ends here, and a request must not join it.
        state.entries.remove(&id);
        Err(error)
    }

    /// Replaces the set of segments that stay loaded while they are idle.
    pub fn set_owned_segments(&self, segments: &[TableSegment]) {
        let owned: HashMap<_, _> =
            segments.iter().map(|source| (source.segment.file.id, source.clone())).collect();
        let state = &mut *self.state.lock();
        for id in state.owned.keys().filter(|id| !owned.contains_key(id)) {
            let Some(entry) = state.entries.get_mut(id) else { continue };
            // The idle timeout of a segment starts when the node stops owning it.
            (entry.last_use_time, entry.is_obsolete) = (Instant::now(), true);
        }
        state.unreadable_ids.retain(|id, _| owned.contains_key(id));
        (state.owned, state.is_ownership_known) = (owned, true);
    }

    /// Drops the segments that are neither owned nor recently used.
    pub fn drop_idle_segments(&self) {
        let mut state = self.state.lock();
        let CacheState { entries, owned, .. } = &mut *state;
        let is_idle = |id: &FileId, entry: &mut Entry| {
            !owned.contains_key(id) && !entry.is_in_use() && entry.is_idle()
        };
        let idle_entries: Vec<_> = entries.extract_if(is_idle).collect();
        metrics::SEGMENT_BYTES.set(state.count_memory_bytes() as i64);
        if !idle_entries.is_empty() {
            // Unmapping a large segment takes milliseconds.
            tokio::task::spawn_blocking(move || drop(idle_entries));
        }
    }

    /// Lists the segments of which the node holds anything, in memory or in files.
    pub fn list_segments(&self) -> Vec<FileId> {
        let mut ids = Vec::from_iter(self.state.lock().entries.keys().copied());
        ids.extend(self.loader.local_files.iter().flat_map(|files| files.list_segments()));
        ids
    }

    /// Drops dead segments, and durably deletes their files. It blocks.
    pub fn remove_segments(&self, file_ids: &[FileId]) -> Result<()> {
        let remove_entry = |id| self.state.lock().entries.remove(id);
        file_ids.iter().filter_map(remove_entry).for_each(drop);
        self.loader.local_files.as_ref().map_or(Ok(()), |files| files.remove_segments(file_ids))
    }
}
