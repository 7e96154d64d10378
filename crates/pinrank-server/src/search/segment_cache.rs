//! The segments that a search node holds. The parts that must be in memory decide which segments
//! fit, and `residency` gives the rest of the budget to rows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result, TableId, TableSchema};
use pinrank_table::{SegmentRef, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::capacity::{Capacity, estimate_required_bytes};
use super::loaded_segment::LoadedSegment;
use super::segment_loader::{SegmentLoader, TableSegment};
use super::{Urgency, metrics};

/// A segment that the node does not own is dropped after this long without use. Until then it
/// serves older snapshots, and queries whose new owner is still loading it.
pub(crate) const SEGMENT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A running or finished load. It continues when all its clones are dropped.
pub(super) type SegmentLoad = Shared<BoxFuture<'static, Result<Arc<LoadedSegment>>>>;

/// What a search node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchStatus {
    /// The number of segments of the tables' latest versions that the node owns.
    pub owned_segment_count: usize,
    /// The number of segments that can be searched, owned or not.
    pub loaded_segment_count: usize,
    /// The number of loaded segments whose rows are in a local file instead of in memory.
    pub file_segment_count: usize,
    /// The number of segments that are being read and indexed.
    pub loading_segment_count: usize,
    /// The number of loaded segments whose index may still be replaced by a faster one.
    pub optimizing_segment_count: usize,
    /// The memory of loaded segments, plus an estimate for loading ones.
    pub memory_bytes: usize,
    /// The least memory in which the owned segments can be searched.
    pub required_bytes: usize,
    /// The memory for segments. Searches fail while `required_bytes` exceeds it.
    pub budget_bytes: usize,
    /// An owned segment whose last load failed.
    pub unreadable_segment: Option<FileId>,
}

/// Why a segment is loaded, which decides what it may evict.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LoadReason {
    /// A request needs it now. It may evict any segment that is not in use.
    Request,
    /// Requests will need it. It may evict only segments that the node does not own.
    Preload,
}

pub(super) struct Entry {
    load: SegmentLoad,
    source: TableSegment,
    /// Cancelled once a request or a commit waits for the load.
    promotion: CancellationToken,
    /// False while a preload waits for its turn.
    is_charged: bool,
    pub last_use_time: Instant,
    /// Whether the node has lost the segment's ownership since the load was last requested.
    pub is_obsolete: bool,
}

impl Entry {
    pub fn get_loaded(&self) -> Option<&Arc<LoadedSegment>> {
        self.load.peek()?.as_ref().ok()
    }

    /// Returns whether dropping the entry would leave its memory allocated.
    pub fn is_in_use(&self) -> bool {
        self.load.strong_count() != Some(1)
            || self.get_loaded().is_none_or(|segment| Arc::strong_count(segment) > 1)
    }

    /// Returns the memory that only eviction frees.
    fn count_required_bytes(&self, stores_rows: bool) -> usize {
        let stores_rows =
            stores_rows || self.get_loaded().is_some_and(|segment| !segment.is_in_memory());
        usize::from(self.is_charged) * self.source.estimate_required_bytes(stores_rows)
    }

    pub fn count_memory_bytes(&self) -> usize {
        let Some(segment) = self.get_loaded() else { return self.count_required_bytes(true) };
        segment.count_resident_bytes() + usize::from(segment.is_in_memory()) * segment.row_bytes
    }
}

#[derive(Default)]
pub(super) struct CacheState {
    pub entries: HashMap<FileId, Entry>,
    pub owned: HashMap<FileId, TableSegment>,
    /// The owned segments whose last load failed.
    unreadable_ids: HashSet<FileId>,
    /// Whether rows can move to local files. It is false while the disk is full.
    pub stores_rows: bool,
    /// The files and the decoded rows of the large segments that are being read.
    pub loading_bytes: usize,
}

impl CacheState {
    pub fn count_memory_bytes(&self) -> usize {
        self.entries.values().map(Entry::count_memory_bytes).sum()
    }

    fn count_required_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.count_required_bytes(self.stores_rows)).sum()
    }

    /// Returns the required memory of the owned segments of all tables but `excluded_table`.
    fn count_owned_bytes(&self, excluded_table: Option<TableId>) -> usize {
        let counted = self.owned.values().filter(|source| Some(source.table_id) != excluded_table);
        counted.map(|source| source.estimate_required_bytes(self.stores_rows)).sum()
    }

    /// Evicts the least useful segments until `excess_bytes` are free, and returns whether they are.
    /// A preload evicts nothing in vain.
    fn evict_segments(&mut self, excess_bytes: usize, reason: LoadReason) -> bool {
        let mut candidates: Vec<_> = (self.entries.iter())
            .filter(|(_, entry)| !entry.is_in_use())
            .map(|(id, entry)| (self.owned.contains_key(id), entry.last_use_time, *id))
            .filter(|(is_owned, ..)| !is_owned || reason == LoadReason::Request)
            .collect();
        candidates.sort_unstable();
        let mut freed_bytes = 0;
        let last_index = candidates.iter().position(|(.., id)| {
            freed_bytes += self.entries[id].count_required_bytes(self.stores_rows);
            freed_bytes >= excess_bytes
        });
        if last_index.is_some() || reason == LoadReason::Request {
            candidates.truncate(last_index.map_or(usize::MAX, |index| index + 1));
            candidates.iter().for_each(|(.., id)| drop(self.entries.remove(id)));
        }
        last_index.is_some()
    }
}

pub(super) struct SegmentCache {
    pub loader: SegmentLoader,
    pub budget_bytes: usize,
    pub state: Mutex<CacheState>,
    /// Held while rows move between memory and a file.
    pub residency_lock: tokio::sync::Mutex<()>,
}

impl SegmentCache {
    pub fn new(loader: SegmentLoader, budget_bytes: usize) -> Arc<Self> {
        let stores_rows = loader.local_files.is_some();
        let state = CacheState { stores_rows, ..CacheState::default() };
        Arc::new(Self { loader, budget_bytes, state: state.into(), residency_lock: ().into() })
    }

    /// Returns `segments` for a request if all of them are loaded.
    pub fn find_loaded_segments(&self, segments: &[SegmentRef]) -> Option<Vec<Arc<LoadedSegment>>> {
        let (now, entries) = (Instant::now(), &mut self.state.lock().entries);
        let use_segment = |segment: &SegmentRef| {
            let entry = entries.get_mut(&segment.file.id)?;
            entry.last_use_time = now;
            entry.get_loaded().filter(|segment| !segment.is_damaged()).cloned()
        };
        segments.iter().map(use_segment).collect()
    }

    /// Returns the least memory in which `segments` can be loaded together.
    pub fn estimate_required_bytes(&self, schema: &TableSchema, segments: &[SegmentRef]) -> usize {
        let stores_rows = self.state.lock().stores_rows;
        segments.iter().map(|segment| estimate_required_bytes(schema, segment, stores_rows)).sum()
    }

    /// Returns what remains for `table_id` beside the owned segments of other tables.
    pub fn get_capacity(&self, table_id: TableId) -> Capacity {
        let state = self.state.lock();
        let available_bytes =
            self.budget_bytes.saturating_sub(state.count_owned_bytes(Some(table_id)));
        Capacity { available_bytes, stores_rows: state.stores_rows }
    }

    /// Returns the load of a segment for a request, which may evict any segment that is not in use,
    /// and may exceed the budget. Fails with `OVERLOADED` if the segments in use already exceed it.
    pub fn start_load(self: &Arc<Self>, source: &TableSegment) -> Result<SegmentLoad> {
        let state = &mut *self.state.lock();
        let entry = self.get_or_create_entry(state, source);
        entry.last_use_time = Instant::now();
        entry.promotion.cancel();
        let load = entry.load.clone();
        self.reserve_memory(state, source, LoadReason::Request).map(|()| load)
    }

    /// Returns the load of a segment ahead of requests. It evicts only unowned segments, and only
    /// when its turn comes, because a placement that changes back needs those segments again.
    pub fn start_preload(self: &Arc<Self>, source: &TableSegment, urgency: Urgency) -> SegmentLoad {
        let state = &mut *self.state.lock();
        let entry = self.get_or_create_entry(state, source);
        if urgency == Urgency::NewRows {
            entry.promotion.cancel();
        }
        entry.load.clone()
    }

    /// Returns segment `id` if it is loaded. This does not count as a use.
    pub fn find_segment(&self, id: FileId) -> Option<Arc<LoadedSegment>> {
        let segment = self.state.lock().entries.get(&id)?.get_loaded()?.clone();
        (!segment.is_damaged()).then_some(segment)
    }

    /// Waits until the index of `segment` needs no more work, or its optimization has failed.
    pub async fn wait_until_optimized(&self, segment: &Arc<LoadedSegment>) {
        self.loader.schedule_optimization(segment);
        segment.is_optimizing.subscribe().wait_for(|is_optimizing| !is_optimizing).await.ok();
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
            Entry { load, source, promotion, is_charged: false, last_use_time, is_obsolete: false }
        });
        entry.is_obsolete = false;
        entry
    }

    async fn run_load(
        self: Arc<Self>,
        source: TableSegment,
        promotion: CancellationToken,
    ) -> Result<Arc<LoadedSegment>> {
        let id = source.segment.file.id;
        let permits = self.loader.acquire_permits(&source.segment, &promotion).await;
        self.reserve_memory(&mut self.state.lock(), &source, LoadReason::Preload)?;
        let loading_bytes = self.free_memory_for_load(&source.segment).await;
        let result = self.loader.load_segment(&source, &promotion).await;
        let mut state = self.state.lock();
        state.loading_bytes -= loading_bytes;
        if let Err(error) = &result {
            tracing::warn!(segment = %id, %error, "loading a segment failed");
            state.entries.remove(&id);
            state.unreadable_ids.insert(id);
            return result;
        }
        state.unreadable_ids.remove(&id);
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
    fn reserve_memory(
        &self,
        state: &mut CacheState,
        source: &TableSegment,
        reason: LoadReason,
    ) -> Result<()> {
        let id = source.segment.file.id;
        let Some(entry) = state.entries.get(&id) else {
            return Err(Error::conflict(format!("segment {id} was deleted before it was loaded")));
        };
        if entry.is_charged {
            return Ok(());
        }
        let required_bytes = source.estimate_required_bytes(state.stores_rows);
        let excess_bytes =
            (state.count_required_bytes() + required_bytes).saturating_sub(self.budget_bytes);
        let error = if entry.is_obsolete {
            Error::conflict(format!("segment {id} moved to another node before it was loaded"))
        } else if excess_bytes == 0
            || state.evict_segments(excess_bytes, reason)
            // A takedown must be able to load a segment however small the budget is.
            || (reason == LoadReason::Request && state.count_required_bytes() <= self.budget_bytes)
        {
            state.entries.entry(id).and_modify(|entry| entry.is_charged = true);
            return Ok(());
        } else {
            Error::overloaded(format!(
                "segment {id} ({required_bytes} bytes) does not fit in a search node's memory budget \
                 of {} bytes for segments; add search nodes or raise --search-memory",
                self.budget_bytes
            ))
        };
        if reason == LoadReason::Preload {
            // The load ends here, and a request must not join it.
            state.entries.remove(&id);
        }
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
        state.unreadable_ids.retain(|id| owned.contains_key(id));
        state.owned = owned;
    }

    /// Drops the segments that are neither owned nor recently used, and optimizes the indexes of
    /// owned ones again if their queries have changed.
    pub fn drop_idle_segments(&self) {
        let mut state = self.state.lock();
        let CacheState { entries, owned, .. } = &mut *state;
        let is_idle = |id: &FileId, entry: &mut Entry| {
            !owned.contains_key(id)
                && !entry.is_in_use()
                && entry.last_use_time.elapsed() >= SEGMENT_IDLE_TIMEOUT
        };
        let idle_entries: Vec<_> = entries.extract_if(is_idle).collect();
        for segment in owned.keys().filter_map(|id| entries.get(id)?.get_loaded()) {
            self.loader.schedule_optimization(segment);
        }
        metrics::SEGMENT_BYTES.set(state.count_memory_bytes() as i64);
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
            file_segment_count: loaded.iter().filter(|loaded| !loaded.is_in_memory()).count(),
            loading_segment_count: state.entries.len() - loaded.len(),
            optimizing_segment_count: loaded.iter().filter(|loaded| loaded.is_optimizing()).count(),
            memory_bytes: state.count_memory_bytes(),
            required_bytes: state.count_owned_bytes(None),
            budget_bytes: self.budget_bytes,
            unreadable_segment: (state.unreadable_ids.iter().copied())
                .filter(|id| state.owned.contains_key(id))
                .min(),
        }
    }

    /// Lists the shards of the segments that are loaded or loading, published or not.
    pub fn list_held_shards(&self) -> BTreeSet<ShardId> {
        self.state.lock().entries.values().map(|entry| entry.source.segment.shard).collect()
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

#[cfg(test)]
mod tests {
    use pinrank_catalog::Catalog;
    use pinrank_core::{ErrorCode, FileRef, GroupId, Metric};
    use pinrank_storage::Storage;

    use super::*;
    use crate::search::SearchConfig;
    use crate::search::local_files::tests::create_schema;

    const SEGMENT_BYTES: u64 = 40 << 20;

    /// Returns a cache with space for two segments, of which it loads one at a time.
    fn create_cache() -> (Arc<SegmentCache>, Arc<TableSchema>) {
        let config = SearchConfig { memory_budget_bytes: 100 << 20, ..SearchConfig::default() };
        let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
        (
            SegmentCache::new(loader, config.memory_budget_bytes),
            Arc::new(create_schema(Metric::Dot)),
        )
    }

    /// Returns a segment whose file does not exist.
    fn create_segment(schema: &Arc<TableSchema>, index: u8) -> TableSegment {
        let id = FileId([index; 16]);
        let segment = SegmentRef {
            file: FileRef { id, group: GroupId(0), length: SEGMENT_BYTES, checksum: 0 },
            pack_list: None,
            row_count: 1,
            min_id: 0,
            max_id: 0,
            blob_bytes: 0,
            memory_bytes: SEGMENT_BYTES,
            shard: Default::default(),
        };
        TableSegment { table_id: TableId([0; 16]), schema: schema.clone(), segment }
    }

    async fn acquire_permits(
        cache: &SegmentCache,
        source: &TableSegment,
        urgency: Urgency,
    ) -> impl Sized + use<> {
        let promotion = CancellationToken::new();
        if urgency == Urgency::NewRows {
            promotion.cancel();
        }
        cache.loader.acquire_permits(&source.segment, &promotion).await
    }

    #[tokio::test]
    async fn new_rows_and_requests_overtake_background_loads() {
        let (cache, schema) = create_cache();
        let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
        let _permits = acquire_permits(&cache, &segments[0], Urgency::Background).await;
        let loads =
            segments.each_ref().map(|segment| cache.start_preload(segment, Urgency::Background));
        tokio::task::yield_now().await;
        assert!(cache.start_preload(&segments[1], Urgency::NewRows).await.is_err());
        assert!(cache.start_load(&segments[2]).unwrap().await.is_err());
        assert!(loads[0].peek().is_none());
    }

    #[tokio::test]
    async fn waiting_preload_takes_no_memory_and_ends_with_its_ownership() {
        let (cache, schema) = create_cache();
        let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
        let permits = (
            acquire_permits(&cache, &segments[0], Urgency::Background).await,
            acquire_permits(&cache, &segments[0], Urgency::NewRows).await,
        );
        cache.set_owned_segments(&segments);
        let loads =
            segments.each_ref().map(|segment| cache.start_preload(segment, Urgency::Background));
        tokio::task::yield_now().await;
        assert_eq!(cache.get_status().memory_bytes, 0);

        cache.set_owned_segments(&segments[..1]);
        let _request = cache.start_load(&segments[1]).unwrap();
        assert_eq!(cache.get_status().memory_bytes, segments[1].estimate_required_bytes(true));
        drop(permits);
        for (load, is_abandoned) in loads.into_iter().zip([false, false, true]) {
            let error = load.await.err().unwrap();
            assert_eq!(error.code == ErrorCode::Conflict, is_abandoned, "{error}");
        }
        assert_eq!(cache.get_status().loading_segment_count, 0);
    }
}
