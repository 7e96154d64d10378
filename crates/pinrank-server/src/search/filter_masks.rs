//! The cached masks of filters: one for each filter and segment, under its latest patches.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::quality::{FixedState, RandomState};
use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::try_join_all;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use pinrank_core::blocking::run_computation;
use pinrank_core::{FileId, Predicate, Result, TableSchema};
use pinrank_index::RowMask;
use pinrank_table::PatchList;
use roaring::RoaringBitmap;
use tokio::sync::Mutex;

use super::filter_queue::{CostClass, FilterQueue};
use super::loaded_segment::LoadedSegment;
use super::segment_cache::SEGMENT_IDLE_TIMEOUT;
use super::segment_rows::{SegmentRows, gather_rows};
use super::{Priority, metrics};

/// A longer text is parsed on a blocking thread.
const MAX_INLINE_TEXT_BYTES: usize = 4096;
/// An evaluation of at most this many rows starts without a thread switch.
const MAX_INLINE_ROW_COUNT: u64 = 4096;
/// The `Predicate::estimate_cost` of 16 `ILIKE`s. Above it, an evaluation has low priority at once.
const MAX_NORMAL_COST: u64 = 8192;
/// The cost of a few comparisons. Such a filter takes a tenth of the time of reordering its mask, so
/// its masks are kept only from its [`CHEAP_USE_COUNT`]th use on, and others' from their second.
/// Filters that differ on every request would otherwise also evict the rest.
const MAX_CHEAP_COST: u64 = 100;
const CHEAP_USE_COUNT: usize = 8;
/// Patched rows are read and evaluated in chunks of this many.
const PATCHED_CHUNK_ROW_COUNT: usize = 8192;
const ENTRY_OVERHEAD_BYTES: usize = 512;
/// A parsed predicate takes up to about this many times the size of its text.
const PREDICATE_BYTES_PER_TEXT_BYTE: usize = 16;
const PREDICATE_CACHE_BYTES: u64 = 24 << 20;
/// The bound on the filters that are evaluated on a segment before queries reach it.
const MAX_FREQUENT_FILTER_COUNT: u64 = 128;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Filter {
    text: Arc<str>,
    /// A restore removes columns, so schemas of equal width can bind a name differently.
    schema_hash: u64,
}

/// The latest mask of a filter on a segment, and the patches under which it holds. Queries that
/// need the same mask wait for the lock, and so share its evaluation.
type MaskSlot = Mutex<Option<(PatchList, Arc<RowMask>)>>;

/// The slots of one filter, each with its segment.
type FilterSlots = parking_lot::Mutex<HashMap<FileId, (Weak<LoadedSegment>, Arc<MaskSlot>)>>;

pub(super) struct FilterMaskCache {
    /// Each predicate with the number of requests that have used it.
    predicates: Cache<Filter, (Predicate, Arc<AtomicUsize>), RandomState>,
    /// Each filter's slots with their total size. One lookup serves all segments of a request.
    slots: Cache<Filter, (Arc<FilterSlots>, usize), RandomState>,
    /// The cache admits by frequency of use.
    frequent_filters: Cache<Filter, Predicate, RandomState>,
    queue: FilterQueue,
}

/// One request's use of a filter.
struct FilterRequest<'a> {
    predicate: Predicate,
    schema: &'a Arc<TableSchema>,
    /// Whether new masks serve only a few queries of this request.
    is_transient: bool,
    max_backlog: Duration,
}

impl FilterMaskCache {
    pub fn new(capacity_bytes: usize, thread_count: usize) -> Self {
        let predicates = Cache::builder()
            .max_capacity(PREDICATE_CACHE_BYTES)
            .time_to_idle(SEGMENT_IDLE_TIMEOUT)
            .weigher(|filter: &Filter, _| {
                compute_weight(filter.text.len() * PREDICATE_BYTES_PER_TEXT_BYTE)
            })
            .eviction_policy(EvictionPolicy::lru())
            .build_with_hasher(RandomState::default());
        // A slot keeps patch values in memory, so it must not outlive its segment by long.
        let slots = Cache::builder()
            .max_capacity(capacity_bytes as u64)
            .time_to_idle(SEGMENT_IDLE_TIMEOUT)
            .weigher(|filter: &Filter, (_, mask_bytes): &(_, usize)| {
                compute_weight(mask_bytes + filter.text.len())
            })
            .eviction_policy(EvictionPolicy::lru())
            .build_with_hasher(RandomState::default());
        let frequent_filters = Cache::builder()
            .max_capacity(MAX_FREQUENT_FILTER_COUNT)
            .time_to_idle(SEGMENT_IDLE_TIMEOUT)
            .build_with_hasher(RandomState::default());
        Self { predicates, slots, frequent_filters, queue: FilterQueue::new(thread_count) }
    }

    /// Returns the rows of each segment that satisfy `text` under its loaded patches. Fails with
    /// `OVERLOADED` if a mask is not cached and earlier evaluations would delay it by more than
    /// `max_backlog`. Dropping the future stops its evaluations.
    pub async fn get_masks(
        &self,
        segments: &[Arc<LoadedSegment>],
        patch_lists: &[PatchList],
        schema: &Arc<TableSchema>,
        text: &Arc<str>,
        priority: Priority,
        max_backlog: Duration,
    ) -> Result<Vec<Arc<RowMask>>> {
        let filter = Filter { text: text.clone(), schema_hash: hash_schema(schema) };
        let (predicate, use_count) = self.use_predicate(&filter, schema).await?;
        let cached = self.slots.get(&filter).map(|(slots, _)| slots);
        let mut masks = vec![None; segments.len()];
        if let Some(slots) = cached.as_ref().map(|slots| slots.lock()) {
            for ((mask, segment), patches) in masks.iter_mut().zip(segments).zip(patch_lists) {
                let slot = slots.get(&segment.id).and_then(|(_, slot)| slot.try_lock().ok());
                let last = slot.as_deref().and_then(Option::as_ref);
                *mask = last.filter(|last| last.0 == *patches).map(|last| last.1.clone());
            }
        }
        let missing = Vec::from_iter((0..masks.len()).filter(|&index| masks[index].is_none()));
        if !missing.is_empty() {
            let is_cheap = predicate.estimate_cost() <= MAX_CHEAP_COST
                && priority == Priority::Interactive
                && segments.iter().all(|segment| segment.is_in_memory());
            let is_kept =
                cached.is_some() || use_count >= if is_cheap { CHEAP_USE_COUNT } else { 2 };
            let missing_segments = missing.iter().map(|&index| &segments[index]);
            let slots = match is_kept {
                true => self.create_slots(&filter, missing_segments),
                false => missing_segments.map(|_| Arc::default()).collect(),
            };
            let is_transient = !is_kept && priority == Priority::Interactive;
            let request = FilterRequest { predicate, schema, is_transient, max_backlog };
            let evaluations = missing.iter().zip(&slots).map(|(&index, slot)| {
                self.get_mask(&request, slot, &segments[index], &patch_lists[index])
            });
            for (&index, mask) in missing.iter().zip(try_join_all(evaluations).await?) {
                masks[index] = Some(mask);
            }
        }
        Ok(masks.into_iter().flatten().collect())
    }

    /// Returns the predicate of `filter`, and how many recent requests have used it.
    async fn use_predicate(
        &self,
        filter: &Filter,
        schema: &Arc<TableSchema>,
    ) -> Result<(Predicate, usize)> {
        let is_long = filter.text.len() > MAX_INLINE_TEXT_BYTES;
        let (predicate, use_count) = match self.predicates.get(filter) {
            Some(cached) => cached,
            None => {
                let (text, schema) = (filter.text.clone(), schema.clone());
                let predicate =
                    run_computation(is_long, move || Predicate::parse(&text, &schema)).await?;
                self.predicates.get_with_by_ref(filter, || (predicate, Arc::default()))
            }
        };
        if !is_long && predicate.estimate_cost() <= MAX_NORMAL_COST {
            self.frequent_filters.get_with_by_ref(filter, || predicate.clone());
        }
        Ok((predicate, use_count.fetch_add(1, Ordering::Relaxed) + 1))
    }

    /// Returns the cached slots of `filter` for `segments`, and adds those that are missing.
    fn create_slots<'a>(
        &self,
        filter: &Filter,
        segments: impl Iterator<Item = &'a Arc<LoadedSegment>>,
    ) -> Vec<Arc<MaskSlot>> {
        let (all_slots, _) = self.slots.get_with_by_ref(filter, Default::default);
        let (mut slots, mut has_grown) = (all_slots.lock(), false);
        let create_slot = |segment: &Arc<LoadedSegment>| {
            let (_, slot) = slots.entry(segment.id).or_insert_with(|| {
                has_grown = true;
                (Arc::downgrade(segment), Arc::default())
            });
            slot.clone()
        };
        let created = segments.map(create_slot).collect();
        if has_grown {
            slots.retain(|_, (segment, _)| segment.strong_count() > 0);
            // A mask and its reordered copy each take one bit a row.
            let segments = slots.values().filter_map(|(segment, _)| segment.upgrade());
            let mask_bytes =
                segments.map(|segment| segment.row_count() / 4 + ENTRY_OVERHEAD_BYTES).sum();
            self.slots.insert(filter.clone(), (all_slots.clone(), mask_bytes));
        }
        created
    }

    /// Caches the masks of the frequent filters for `segment`. It evaluates one at a time, so that
    /// the evaluations of queries do not queue behind it.
    pub async fn precompute_masks(&self, segment: &Arc<LoadedSegment>, schema: &Arc<TableSchema>) {
        if segment.row_count() as u64 <= MAX_INLINE_ROW_COUNT {
            return;
        }
        let schema_hash = hash_schema(schema);
        let filters =
            self.frequent_filters.iter().filter(|(key, _)| key.schema_hash == schema_hash);
        for (filter, predicate) in Vec::from_iter(filters) {
            let slot = self.create_slots(&filter, [segment].into_iter()).remove(0);
            let request = FilterRequest {
                predicate,
                schema,
                is_transient: false,
                max_backlog: Duration::MAX,
            };
            // A query that uses the filter reports its error.
            let _ = self.get_mask(&request, &slot, segment, &PatchList::default()).await;
        }
    }

    /// Estimates how long the evaluation of an uncached filter would wait.
    pub fn estimate_backlog(&self) -> Duration {
        self.queue.estimate_backlog()
    }

    /// Drops the masks of `segments`, and those that have expired, with the patches that they hold.
    pub fn remove_masks(&self, segments: &[FileId]) {
        let segments = HashSet::from_iter(segments);
        for (_, (slots, _)) in &self.slots {
            slots.lock().retain(|id, _| !segments.contains(id));
        }
        self.slots.run_pending_tasks();
    }

    #[cfg(test)]
    pub fn count_masks(&self, segment: FileId) -> usize {
        self.slots.iter().filter(|(_, (slots, _))| slots.lock().contains_key(&segment)).count()
    }

    async fn get_mask(
        &self,
        request: &FilterRequest<'_>,
        slot: &MaskSlot,
        segment: &Arc<LoadedSegment>,
        patches: &PatchList,
    ) -> Result<Arc<RowMask>> {
        let mut slot = slot.lock().await;
        let (last_patches, mask) = match &mut *slot {
            Some(last) => last,
            None => {
                slot.insert((PatchList::default(), self.evaluate_rows(request, segment).await?))
            }
        };
        let positions = patches.list_differing_rows(last_patches, request.predicate.columns());
        if !positions.is_empty() {
            *mask = self.evaluate_positions(request, segment, patches, mask, positions).await?;
        }
        last_patches.clone_from(patches);
        Ok(mask.clone())
    }

    /// Returns the mask of `segment` as it was written.
    async fn evaluate_rows(
        &self,
        request: &FilterRequest<'_>,
        segment: &Arc<LoadedSegment>,
    ) -> Result<Arc<RowMask>> {
        metrics::FILTER_EVALUATIONS.inc();
        let (segment, predicate) = (segment.clone(), request.predicate.clone());
        segment.usage.filter_columns.lock().extend(predicate.columns());
        if let SegmentRows::File(rows) = segment.get_rows() {
            rows.load_filter_columns(predicate.columns()).await?;
        }
        let cost_class = classify_cost(&segment, &predicate, segment.row_count() as u64);
        let is_transient = request.is_transient;
        let evaluation = async move {
            let matches = segment.evaluate_filter(&predicate).await?;
            let index = segment.get_index();
            Ok(Arc::new(match is_transient {
                true => index.create_transient_mask(&matches),
                false => index.create_mask(&matches),
            }))
        };
        self.queue.run_evaluation(evaluation.boxed(), cost_class, request.max_backlog).await
    }

    /// Returns `mask` with `positions` evaluated again under `patches`, so a takedown costs a filter
    /// only a few rows.
    async fn evaluate_positions(
        &self,
        request: &FilterRequest<'_>,
        segment: &Arc<LoadedSegment>,
        patches: &PatchList,
        mask: &Arc<RowMask>,
        positions: RoaringBitmap,
    ) -> Result<Arc<RowMask>> {
        let (segment, patches, mask) = (segment.clone(), patches.clone(), mask.clone());
        let (predicate, schema) = (request.predicate.clone(), request.schema.clone());
        let cost_class = classify_cost(&segment, &predicate, positions.len());
        let evaluation = async move {
            let (segments, patch_lists, mut bits) = ([segment], [patches], Vec::new());
            let rows = Vec::from_iter(positions.iter().map(|position| (0, position as usize)));
            for rows in rows.chunks(PATCHED_CHUNK_ROW_COUNT) {
                let batch =
                    gather_rows(&segments, &patch_lists, &schema, rows, predicate.columns())?;
                let batch = predicate.expand_projection(&batch)?;
                let matches = predicate.evaluate_in_steps(&batch, None).await?;
                let assigned = rows.iter().map(|&(_, position)| position as u32).zip(&matches);
                bits.extend(
                    assigned.filter(|&(position, is_match)| mask.contains(position) != is_match),
                );
            }
            Ok(if bits.is_empty() { mask } else { Arc::new(mask.assign_positions(bits)) })
        };
        self.queue.run_evaluation(evaluation.boxed(), cost_class, request.max_backlog).await
    }
}

fn classify_cost(segment: &LoadedSegment, predicate: &Predicate, row_count: u64) -> CostClass {
    if predicate.estimate_cost() > MAX_NORMAL_COST {
        CostClass::Slow
    } else if row_count > MAX_INLINE_ROW_COUNT || !segment.is_in_memory() {
        CostClass::Normal
    } else {
        CostClass::Trivial
    }
}

fn hash_schema(schema: &TableSchema) -> u64 {
    FixedState::default().hash_one(schema.stored_schema().fields())
}

/// Returns the weight of a cache entry that refers to `byte_count` bytes.
pub(super) fn compute_weight(byte_count: usize) -> u32 {
    u32::try_from(byte_count + ENTRY_OVERHEAD_BYTES).unwrap_or(u32::MAX)
}
