//! The masks of the conditions that a scan cannot evaluate on filter codes, and of predicates that
//! select rows without ranking them.

use std::sync::Arc;

use foldhash::quality::RandomState;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use moka::sync::Cache;
use pinrank_core::{Predicate, Result, TableSchema};
use pinrank_index::RowMask;
use pinrank_table::PatchList;
use roaring::RoaringBitmap;

use super::parser::{MAX_INLINE_TEXT_BYTES, ParsedFilter, hash_schema};
use super::queue::{CostClass, FilterQueue};
use super::slots::{FilterSlot, FilterSlotCache};
use crate::metrics;
use crate::node::admission::PartPermit;
use crate::node::segments::cache::SEGMENT_IDLE_TIMEOUT;
use crate::node::segments::loaded_segment::LoadedSegment;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::postings::PostingsLoader;
use crate::node::segments::rows::{SegmentRows, evaluate_chunk, gather_rows};

/// An evaluation of at most this many rows starts without a thread switch.
const MAX_INLINE_ROW_COUNT: u64 = 4096;
/// The `Predicate::estimate_cost` of 16 `ILIKE`s. Above it, an evaluation has low priority at once.
pub(crate) const MAX_NORMAL_COST: u64 = 8192;
/// A mask, its copy in the order of a scan, and the bitmaps of an evaluation between two slices.
const ROWS_PER_MASK_BYTE: usize = 2;
/// What an evaluation above [`MAX_NORMAL_COST`] also holds between two slices: a chunk of a row file.
const SLOW_EVALUATION_BYTES: usize = 2 << 20;
/// Patched rows are read and evaluated in chunks of this many.
const PATCHED_CHUNK_ROW_COUNT: usize = 8192;
/// The bound on the filters that are evaluated on a segment before queries reach it.
const MAX_FREQUENT_FILTER_COUNT: u64 = 128;

pub(crate) struct FilterMaskCache {
    pub slots: FilterSlotCache,
    /// Each predicate with a filter that it is part of. The cache admits by frequency of use.
    frequent_filters: Cache<Predicate, Arc<ParsedFilter>, RandomState>,
    pub queue: FilterQueue,
    postings: PostingsLoader,
    thread_count: usize,
}

/// One request's use of a predicate.
pub(crate) struct MaskRequest<'a> {
    pub filter: &'a Arc<ParsedFilter>,
    /// All conjuncts of `filter`, or its residual ones.
    pub predicate: &'a Predicate,
    pub is_cached: bool,
    /// Whether a scan will read the masks, in its own row order.
    pub is_scanned: bool,
    /// It gets the memory of the masks that are not cached.
    pub permit: &'a PartPermit,
}

impl FilterMaskCache {
    pub fn new(capacity_bytes: usize, thread_count: usize, postings: PostingsLoader) -> Self {
        let frequent_filters = Cache::builder()
            .max_capacity(MAX_FREQUENT_FILTER_COUNT)
            .time_to_idle(SEGMENT_IDLE_TIMEOUT)
            .build_with_hasher(RandomState::default());
        let (slots, queue) = (FilterSlotCache::new(capacity_bytes), FilterQueue::new(thread_count));
        Self { slots, frequent_filters, queue, postings, thread_count }
    }

    /// Returns the rows that satisfy the predicate under their patches, for the segments of `loaded`
    /// at `offsets`. Dropping the future stops its evaluations.
    pub async fn get_masks(
        &self,
        loaded: &PartSegments,
        offsets: &[usize],
        request: MaskRequest<'_>,
    ) -> Result<Vec<Arc<RowMask>>> {
        let MaskRequest { filter, predicate, .. } = request;
        if request.is_scanned
            && filter.text_bytes <= MAX_INLINE_TEXT_BYTES
            && predicate.estimate_cost() <= MAX_NORMAL_COST
        {
            self.frequent_filters.get_with_by_ref(predicate, || filter.clone());
        }
        let segments = offsets.iter().map(|&offset| &loaded.segments[offset]);
        let slots = match request.is_cached {
            true => self.slots.get_slots(predicate, filter.estimate_memory_bytes(), segments),
            false => segments.map(|_| Arc::default()).collect(),
        };
        let (mut masks, mut evaluations) = (Vec::with_capacity(slots.len()), Vec::new());
        let mut evaluated_row_count = 0;
        for (slot, &offset) in slots.iter().zip(offsets) {
            let (segment, patches) = (&loaded.segments[offset], &loaded.patch_lists[offset]);
            let guard = slot.mask.try_lock().ok();
            let last = guard.as_deref().and_then(Option::as_ref).filter(|last| last.0 == *patches);
            masks.push(last.map(|last| last.1.clone()));
            if last.is_none() {
                let schema = &loaded.snapshot.schema;
                evaluations.push(self.get_mask(&request, schema, slot, segment, patches));
                evaluated_row_count += segment.row_count();
            }
        }
        if evaluations.is_empty() {
            return Ok(masks.into_iter().flatten().collect());
        }
        let (mut byte_count, mut concurrency) =
            (evaluated_row_count / ROWS_PER_MASK_BYTE, evaluations.len());
        if predicate.estimate_cost() > MAX_NORMAL_COST {
            concurrency = concurrency.min(self.thread_count);
            byte_count += concurrency * SLOW_EVALUATION_BYTES;
        }
        // No evaluation has locked its slot yet.
        request.permit.reserve_bytes(byte_count).await;
        let evaluated: Vec<_> =
            stream::iter(evaluations).buffered(concurrency).try_collect().await?;
        let mut evaluated = evaluated.into_iter();
        Ok(masks.into_iter().filter_map(|mask| mask.or_else(|| evaluated.next())).collect())
    }

    /// Like [`Self::get_masks`], for a predicate that a node has derived and will not see again.
    pub async fn evaluate_once(
        &self,
        loaded: &PartSegments,
        permit: &PartPermit,
        offsets: &[usize],
        predicate: Predicate,
    ) -> Result<Vec<Arc<RowMask>>> {
        let filter =
            &Arc::new(ParsedFilter::new(predicate, 0, hash_schema(&loaded.snapshot.schema)));
        let predicate = &filter.predicate;
        let request =
            MaskRequest { filter, predicate, is_cached: false, is_scanned: false, permit };
        self.get_masks(loaded, offsets, request).await
    }

    /// Caches the masks of the frequent filters for `segment`. It evaluates one at a time, so that
    /// the evaluations of queries do not queue behind it.
    pub async fn precompute_masks(
        &self,
        segment: &Arc<LoadedSegment>,
        schema: &Arc<TableSchema>,
        permit: &PartPermit,
    ) {
        if segment.row_count() as u64 <= MAX_INLINE_ROW_COUNT {
            return;
        }
        let schema_hash = hash_schema(schema);
        let filters =
            self.frequent_filters.iter().filter(|(_, filter)| filter.schema_hash == schema_hash);
        for (predicate, filter) in &Vec::from_iter(filters) {
            let slot = self
                .slots
                .get_slots(predicate, filter.estimate_memory_bytes(), [segment])
                .remove(0);
            let request =
                MaskRequest { filter, predicate, is_cached: true, is_scanned: true, permit };
            // A query that uses the filter reports its error.
            let _ = self.get_mask(&request, schema, &slot, segment, &PatchList::default()).await;
        }
    }

    async fn get_mask(
        &self,
        request: &MaskRequest<'_>,
        schema: &Arc<TableSchema>,
        slot: &FilterSlot,
        segment: &Arc<LoadedSegment>,
        patches: &PatchList,
    ) -> Result<Arc<RowMask>> {
        let mut slot = slot.mask.lock().await;
        let (last_patches, mask) = match &mut *slot {
            Some(last) => last,
            None => {
                slot.insert((PatchList::default(), self.evaluate_rows(request, segment).await?))
            }
        };
        let positions = patches.list_differing_rows(last_patches, request.predicate.columns());
        if !positions.is_empty() {
            *mask =
                self.evaluate_positions(request, schema, segment, patches, mask, positions).await?;
        }
        last_patches.clone_from(patches);
        Ok(mask.clone())
    }

    /// Returns the mask of `segment` as it was written.
    async fn evaluate_rows(
        &self,
        request: &MaskRequest<'_>,
        segment: &Arc<LoadedSegment>,
    ) -> Result<Arc<RowMask>> {
        metrics::FILTER_EVALUATIONS.inc();
        let (segment, predicate) = (segment.clone(), request.predicate.clone());
        let indexed = self.postings.attach_postings(&segment, &predicate).await?;
        segment.usage.filter_columns.lock().extend(indexed.columns());
        if let SegmentRows::File(rows) = segment.get_rows() {
            rows.load_filter_columns(indexed.columns()).await?;
        }
        let cost_class = classify_cost(&segment, &indexed, segment.row_count() as u64);
        let is_scanned = request.is_scanned;
        let evaluation = async move {
            let matches = segment.evaluate_filter(&predicate, &indexed).await?;
            Ok(Arc::new(match is_scanned {
                true => segment.get_index().create_mask(&matches),
                false => RowMask::from_selection(&matches),
            }))
        };
        self.queue.run_evaluation(evaluation.boxed(), cost_class, request.permit).await
    }

    /// Returns `mask` with `positions` evaluated again under `patches`, so a takedown costs a filter
    /// only a few rows.
    async fn evaluate_positions(
        &self,
        request: &MaskRequest<'_>,
        schema: &Arc<TableSchema>,
        segment: &Arc<LoadedSegment>,
        patches: &PatchList,
        mask: &Arc<RowMask>,
        positions: RoaringBitmap,
    ) -> Result<Arc<RowMask>> {
        let (segment, patches, mask) = (segment.clone(), patches.clone(), mask.clone());
        let (predicate, schema) = (request.predicate.clone(), schema.clone());
        let cost_class = classify_cost(&segment, &predicate, positions.len());
        let evaluation = async move {
            let (segments, patch_lists, mut bits) = ([segment], [patches], Vec::new());
            let rows = Vec::from_iter(positions.iter().map(|position| (0, position as usize)));
            for rows in rows.chunks(PATCHED_CHUNK_ROW_COUNT) {
                let batch =
                    gather_rows(&segments, &patch_lists, &schema, rows, predicate.columns())
                        .and_then(|batch| predicate.expand_projection(&batch))?;
                let matches = evaluate_chunk(&predicate, batch).await?;
                let assigned = rows.iter().map(|&(_, position)| position as u32).zip(&matches);
                bits.extend(
                    assigned.filter(|&(position, is_match)| mask.contains(position) != is_match),
                );
            }
            Ok(if bits.is_empty() { mask } else { Arc::new(mask.assign_positions(bits)) })
        };
        self.queue.run_evaluation(evaluation.boxed(), cost_class, request.permit).await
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
