//! The segments that a search node holds. The parts that must be in memory decide which segments
//! fit, and `residency` gives the rest of the budget to rows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result, TableId};
use pinrank_table::{SegmentRef, ShardId};
use serde::{Deserialize, Serialize};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::loaded_segment::LoadedSegment;
use super::loader::{SegmentLoader, TableSegment};
use super::reservations::Reservations;
use crate::metrics;
use crate::node::files::local_files::LocalFiles;
use crate::protocol::LoadPriority;
use crate::protocol::capacity::Capacity;

/// A segment that the node does not own is dropped after this long without use. Until then it
/// serves older snapshots, and queries whose new owner is still loading it.
pub(crate) const SEGMENT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The same for a lost segment that no ranking has read. Only requests that are under way still need it.
const UNRANKED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const OVERFLOW_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A running or finished load. It continues when all its clones are dropped.
pub(crate) type SegmentLoad = Shared<BoxFuture<'static, Result<Arc<LoadedSegment>>>>;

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
    /// The memory for segments. Searches are slow or refused while `required_bytes` exceeds it.
    pub budget_bytes: usize,
    /// An owned segment whose last load failed.
    pub unreadable_segment: Option<FileId>,
}

/// The memory that an entry occupies.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Allocation {
    /// None, because its preload waits for its turn.
    Pending,
    Budget,
    /// A part of the budget that an owned segment needs. Requests do not get the entry there, so its
    /// use ends and it can be evicted.
    Revoked,
    /// The slot for one segment above the budget. Requests whose segments do not fit take turns in it.
    Overflow,
}

pub(crate) struct Entry {
    load: SegmentLoad,
    pub source: TableSegment,
    /// Cancelled once a request or a commit waits for the load.
    promotion: CancellationToken,
    allocation: Allocation,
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

    fn is_idle(&self) -> bool {
        let is_unranked =
            self.is_obsolete && !self.get_loaded().is_some_and(|item| item.is_ranked());
        let timeout = if is_unranked { UNRANKED_IDLE_TIMEOUT } else { SEGMENT_IDLE_TIMEOUT };
        self.last_use_time.elapsed() >= timeout
    }

    pub fn is_overflow(&self) -> bool {
        self.allocation == Allocation::Overflow
    }

    pub fn count_memory_bytes(&self) -> usize {
        let Some(segment) = self.get_loaded() else {
            let is_loading = self.allocation != Allocation::Pending;
            return usize::from(is_loading) * self.source.estimate_required_bytes(true);
        };
        segment.count_resident_bytes() + usize::from(segment.is_in_memory()) * segment.row_bytes
    }
}

#[derive(Default)]
pub(crate) struct CacheState {
    pub entries: HashMap<FileId, Entry>,
    pub owned: HashMap<FileId, TableSegment>,
    /// The owned segments whose last load failed.
    unreadable_ids: HashSet<FileId>,
    /// Whether rows can move to local files. It is false while the disk is full.
    pub stores_rows: bool,
    /// The files and the decoded rows of the large segments that are being read.
    pub loading_bytes: usize,
    /// An upper bound on the filter codes that are being created.
    pub encoding_bytes: usize,
    /// How much patch values may grow before the segments must be measured again.
    pub headroom_bytes: usize,
    /// Whether `owned` has been set since the node started.
    pub is_ownership_known: bool,
    local_files: Option<Arc<LocalFiles>>,
}

impl CacheState {
    pub fn count_memory_bytes(&self) -> usize {
        self.entries.values().map(Entry::count_memory_bytes).sum()
    }

    /// Returns the part of the budget that only eviction frees.
    pub fn count_required_bytes(&self) -> usize {
        self.entries.values().map(|entry| self.count_charged_bytes(entry)).sum()
    }

    fn count_charged_bytes(&self, entry: &Entry) -> usize {
        match entry.allocation {
            Allocation::Budget | Allocation::Revoked => self.measure_entry(entry),
            Allocation::Pending | Allocation::Overflow => 0,
        }
    }

    /// Returns the estimate for `entry`, or its real size if that is smaller and its index is final.
    fn measure_entry(&self, entry: &Entry) -> usize {
        let Some(segment) = entry.get_loaded() else {
            return self.estimate_required_bytes(&entry.source);
        };
        let stores_rows = self.can_store_rows(segment.id) || !segment.is_in_memory();
        let estimated_bytes = entry.source.estimate_required_bytes(stores_rows);
        if segment.is_optimizing() || !segment.is_indexed() && self.owned.contains_key(&segment.id)
        {
            return estimated_bytes;
        }
        let row_bytes = usize::from(!stores_rows) * segment.row_bytes;
        estimated_bytes.min(segment.count_resident_bytes() + row_bytes)
    }

    /// A row file that exists needs no disk space.
    fn can_store_rows(&self, id: FileId) -> bool {
        self.stores_rows || self.local_files.as_ref().is_some_and(|files| files.has_row_file(id))
    }

    fn estimate_required_bytes(&self, source: &TableSegment) -> usize {
        source.estimate_required_bytes(self.can_store_rows(source.segment.file.id))
    }

    /// Returns the required memory of the owned segments of all tables but `excluded_table`.
    fn count_owned_bytes(&self, excluded_table: Option<TableId>) -> usize {
        let counted = self.owned.values().filter(|source| Some(source.table_id) != excluded_table);
        counted.map(|source| self.estimate_required_bytes(source)).sum()
    }

    fn is_in_budget(&self, id: FileId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.allocation == Allocation::Budget)
    }

    /// Returns how much of `budget_bytes` a request may fill with segment `id`. An unowned one leaves
    /// the memory for the owned ones that are not loaded yet.
    fn compute_request_limit(&self, id: FileId, budget_bytes: usize) -> usize {
        if self.owned.contains_key(&id) {
            return budget_bytes;
        }
        let missing = self.owned.iter().filter(|&(&other_id, _)| !self.is_in_budget(other_id));
        budget_bytes
            .saturating_sub(missing.map(|(_, other)| self.estimate_required_bytes(other)).sum())
    }

    /// Frees the overflow slot for segment `id`, and returns whether it could. The slot's segment stays
    /// loaded if its real size fits in `budget_bytes`.
    fn free_overflow_slot(&mut self, id: FileId, budget_bytes: usize) -> bool {
        let occupant = self.entries.iter().find(|(_, entry)| entry.is_overflow());
        let Some((&other_id, entry)) = occupant.filter(|&(&other_id, _)| other_id != id) else {
            return true;
        };
        let total_bytes = self.count_required_bytes() + self.measure_entry(entry);
        if total_bytes <= self.compute_request_limit(other_id, budget_bytes) {
            self.entries.entry(other_id).and_modify(|entry| entry.allocation = Allocation::Budget);
        } else if entry.is_in_use() {
            return false;
        } else {
            self.entries.remove(&other_id);
        }
        true
    }

    /// Evicts the least recently used unowned segments until `source` fits in `limit_bytes` beside
    /// the others, and returns whether it does. It evicts nothing in vain, and no owned segment.
    fn evict_segments(&mut self, source: &TableSegment, limit_bytes: usize) -> bool {
        let id = source.segment.file.id;
        let is_owned = self.owned.contains_key(&id);
        let mut total_bytes = match self.entries.get(&id) {
            Some(entry) => self.measure_entry(entry),
            None => self.estimate_required_bytes(source),
        };
        let mut candidates = Vec::new();
        for (&other_id, entry) in self.entries.iter().filter(|&(&other_id, _)| other_id != id) {
            let (byte_count, is_in_use) = (self.count_charged_bytes(entry), entry.is_in_use());
            total_bytes += byte_count;
            if byte_count > 0 && !self.owned.contains_key(&other_id) && (is_owned || !is_in_use) {
                candidates.push((is_in_use, entry.last_use_time, other_id, byte_count));
            }
        }
        if total_bytes <= limit_bytes {
            return true;
        }
        candidates.sort_unstable();
        let Some(last_index) = candidates.iter().position(|(.., byte_count)| {
            total_bytes -= byte_count;
            total_bytes <= limit_bytes
        }) else {
            return false;
        };
        for &(is_in_use, _, id, _) in &candidates[..=last_index] {
            if is_in_use {
                self.entries.entry(id).and_modify(|entry| entry.allocation = Allocation::Revoked);
            } else {
                self.entries.remove(&id);
            }
        }
        !candidates[last_index].0
    }
}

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
        let stores_rows = loader.local_files.is_some();
        let local_files = loader.local_files.clone();
        let state = CacheState { stores_rows, local_files, ..CacheState::default() }.into();
        let (residency_lock, overflow_lock, reservations) = Default::default();
        Arc::new(Self { loader, budget_bytes, state, reservations, residency_lock, overflow_lock })
    }

    /// Returns `segments` for a request if all of them are loaded within the budget.
    pub fn find_loaded_segments(&self, segments: &[SegmentRef]) -> Option<Vec<Arc<LoadedSegment>>> {
        let (now, entries) = (Instant::now(), &mut self.state.lock().entries);
        let use_segment = |segment: &SegmentRef| {
            let entry = entries.get_mut(&segment.file.id);
            let entry = entry.filter(|entry| entry.allocation == Allocation::Budget)?;
            entry.last_use_time = now;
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
            Entry { load, source, promotion, allocation, last_use_time, is_obsolete: false }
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
        self.admit_preload(&source)?;
        // This keeps a new row file from being deleted as unused.
        let _files = self.loader.local_files.as_ref().map(|files| files.get_files(id));
        let loading_bytes = self.prepare_load(&source, &promotion).await;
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
        state.unreadable_ids.retain(|id| owned.contains_key(id));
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
    use pinrank_core::{ErrorCode, FileRef, GroupId, Metric, TableSchema};
    use pinrank_storage::Storage;
    use tempfile::TempDir;

    use super::*;
    use crate::LocalDirectory;
    use crate::SearchConfig;
    use crate::node::files::local_files::DiskSpace;
    use crate::node::files::local_files::tests::create_schema;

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
        load_priority: LoadPriority,
    ) -> impl Sized + use<> {
        let promotion = CancellationToken::new();
        if load_priority == LoadPriority::NewRows {
            promotion.cancel();
        }
        cache.loader.acquire_permits(&source.segment, &promotion).await
    }

    #[tokio::test]
    async fn new_rows_and_requests_overtake_background_loads() {
        let (cache, schema) = create_cache();
        let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
        let _permits = acquire_permits(&cache, &segments[0], LoadPriority::Background).await;
        let loads = segments
            .each_ref()
            .map(|segment| cache.start_preload(segment, LoadPriority::Background));
        tokio::task::yield_now().await;
        assert!(cache.start_preload(&segments[1], LoadPriority::NewRows).await.is_err());
        assert!(cache.start_loads(&segments[2..]).remove(0).await.is_err());
        assert!(loads[0].peek().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn full_disk_keeps_the_row_files_of_segments_that_may_be_owned() {
        let (directory, schema) = (TempDir::new().unwrap(), Arc::new(create_schema(Metric::Dot)));
        let segments = [0, 1].map(|index| create_segment(&schema, index));
        let paths = segments
            .each_ref()
            .map(|source| directory.path().join(format!("{}.rows", source.segment.file.id)));
        paths.iter().for_each(|path| std::fs::write(path, []).unwrap());
        let local_directory = Some(LocalDirectory {
            path: directory.path().to_owned(),
            reserved_bytes: 0,
            cache_key: None,
        });
        let config = SearchConfig { local_directory, ..SearchConfig::default() };
        let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
        let cache = SegmentCache::new(loader, config.memory_budget_bytes);

        cache.free_disk_space(Some(DiskSpace::Full)).await;
        assert_eq!(paths.each_ref().map(|path| path.exists()), [true, true]);
        cache.set_owned_segments(&segments[..1]);
        cache.free_disk_space(Some(DiskSpace::Full)).await;
        assert_eq!(paths.each_ref().map(|path| path.exists()), [true, false]);
        cache.state.lock().stores_rows = false;
        assert_eq!(cache.get_status().required_bytes, segments[0].estimate_required_bytes(true));
    }

    #[tokio::test]
    async fn owned_segment_revokes_the_memory_of_unowned_ones_that_are_in_use() {
        let (cache, schema) = create_cache();
        let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
        let old_loads = cache.start_loads(&segments[..2]);
        assert_eq!(old_loads.len(), 2);
        cache.set_owned_segments(&segments[2..]);
        assert!(cache.start_loads(&segments[2..]).is_empty());
        assert!(cache.start_loads(&segments[..2]).len() < 2);
    }

    #[tokio::test]
    async fn compressible_segments_are_loaded_one_at_a_time() {
        let (cache, schema) = create_cache();
        let mut source = create_segment(&schema, 0);
        source.segment.file.length = 1000;
        let _permits = acquire_permits(&cache, &source, LoadPriority::NewRows).await;
        assert!(acquire_permits(&cache, &source, LoadPriority::NewRows).now_or_never().is_none());
    }

    #[tokio::test]
    async fn large_load_prepares_the_allocator_before_it_reads() {
        static PREPARED_BYTES: Mutex<u64> = Mutex::new(0);
        let prepare_allocation = |byte_count| *PREPARED_BYTES.lock() = byte_count;
        let config = SearchConfig { prepare_allocation, ..SearchConfig::default() };
        let loader = SegmentLoader::new(Storage::in_memory(Catalog::in_memory()), &config).unwrap();
        let source = create_segment(&Arc::new(create_schema(Metric::Dot)), 0);
        assert!(loader.load_segment(&source, &CancellationToken::new()).await.is_err());
        assert!(*PREPARED_BYTES.lock() >= 2 * SEGMENT_BYTES);
    }

    #[tokio::test]
    async fn waiting_preload_takes_no_memory_and_ends_with_its_ownership() {
        let (cache, schema) = create_cache();
        let segments = [0, 1, 2].map(|index| create_segment(&schema, index));
        let permits = (
            acquire_permits(&cache, &segments[0], LoadPriority::Background).await,
            acquire_permits(&cache, &segments[0], LoadPriority::NewRows).await,
        );
        cache.set_owned_segments(&segments);
        let loads = segments
            .each_ref()
            .map(|segment| cache.start_preload(segment, LoadPriority::Background));
        tokio::task::yield_now().await;
        assert_eq!(cache.get_status().memory_bytes, 0);

        cache.set_owned_segments(&segments[..1]);
        let _request = cache.start_loads(&segments[1..2]).remove(0);
        assert_eq!(cache.get_status().memory_bytes, segments[1].estimate_required_bytes(true));
        drop(permits);
        for (load, is_abandoned) in loads.into_iter().zip([false, false, true]) {
            let error = load.await.err().unwrap();
            assert_eq!(error.code == ErrorCode::Conflict, is_abandoned, "{error}");
        }
        assert_eq!(cache.get_status().loading_segment_count, 0);
    }
}
