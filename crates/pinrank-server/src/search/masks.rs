//! Cached row masks: one for each segment and predicate, and one for each deletion bitmap.

use std::sync::Arc;

use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::{FileId, Predicate, Result, TableSchema};
use pinrank_index::{RowMask, ScanTarget};
use roaring::RoaringBitmap;
use tokio::sync::Semaphore;

use super::blocking::run_computation;
use super::loaded_segment::{LiveMask, LoadedSegment};
use super::metrics;

/// Masks that depend on at most this many rows are computed without a thread switch.
const MAX_INLINE_ROW_COUNT: usize = 4096;
const ENTRY_OVERHEAD_BYTES: usize = 256;

#[derive(PartialEq, Eq, Hash)]
struct FilterKey {
    segment: FileId,
    filter: Arc<str>,
    /// Columns are only appended, so their count identifies the schema.
    column_count: usize,
}

/// A segment and the address of a deletion bitmap. The cached value keeps the bitmap
/// allocated, so no other bitmap can have that address.
type LiveKey = (FileId, usize);

pub(super) struct MaskCache {
    filter_masks: Cache<FilterKey, Arc<RowMask>>,
    live_masks: Cache<LiveKey, LiveMask>,
    evaluation_permits: Semaphore,
}

impl MaskCache {
    pub fn new(capacity_bytes: usize, thread_count: usize) -> Self {
        let live_capacity_bytes = (capacity_bytes / 4).min(64 << 20);
        let filter_masks = Cache::builder()
            .max_capacity((capacity_bytes - live_capacity_bytes) as u64)
            .weigher(|key: &FilterKey, mask: &Arc<RowMask>| compute_weight(mask, key.filter.len()))
            .eviction_policy(EvictionPolicy::lru())
            .build();
        let live_masks = Cache::builder()
            .max_capacity(live_capacity_bytes as u64)
            .weigher(|_, live: &LiveMask| {
                compute_weight(&live.mask, live.deleted.serialized_size())
            })
            .eviction_policy(EvictionPolicy::lru())
            .build();
        // The second permit lets a cheap predicate overtake an expensive one on a one-core node.
        Self { filter_masks, live_masks, evaluation_permits: Semaphore::new(thread_count.max(2)) }
    }

    /// Returns the rows of `segment` that satisfy `filter` and are not `deleted`.
    pub async fn get_target(
        &self,
        segment: &Arc<LoadedSegment>,
        schema: &Arc<TableSchema>,
        filter: Option<&Arc<str>>,
        deleted: &Arc<RoaringBitmap>,
    ) -> Result<ScanTarget> {
        let mut target = ScanTarget { index: segment.get_index(), filter: None, live: None };
        if let Some(filter) = filter {
            target.filter = Some(self.get_filter_mask(segment, schema, filter).await?);
        }
        if !deleted.is_empty() {
            target.live = Some(self.get_live_mask(segment, deleted).await?);
        }
        Ok(target)
    }

    async fn get_filter_mask(
        &self,
        segment: &Arc<LoadedSegment>,
        schema: &Arc<TableSchema>,
        filter: &Arc<str>,
    ) -> Result<Arc<RowMask>> {
        let column_count = schema.stored_schema().fields().len();
        let key = FilterKey { segment: segment.id, filter: filter.clone(), column_count };
        let evaluation = async {
            metrics::FILTER_EVALUATIONS.inc();
            let (segment, index) = (segment.clone(), segment.get_index());
            let (schema, filter) = (schema.clone(), filter.clone());
            let is_expensive = index.row_count() + filter.len() > MAX_INLINE_ROW_COUNT;
            let _permit = self.evaluation_permits.acquire_many(is_expensive.into()).await;
            run_computation(is_expensive, move || {
                let rows = segment.rows.get_rows(&schema);
                let selection = Predicate::parse(&filter, &schema)?.evaluate(&rows)?;
                Ok(Arc::new(index.create_mask(&selection)))
            })
            .await
        };
        self.filter_masks.try_get_with(key, evaluation).await.map_err(Arc::unwrap_or_clone)
    }

    async fn get_live_mask(
        &self,
        segment: &LoadedSegment,
        deleted: &Arc<RoaringBitmap>,
    ) -> Result<Arc<RowMask>> {
        let derivation = async {
            let base = segment.last_live_mask.lock().clone();
            let base = base.filter(|base| base.deleted.is_subset(deleted));
            let positions = match &base {
                Some(base) => Arc::new(&**deleted - &*base.deleted),
                None => deleted.clone(),
            };
            let index = segment.get_index();
            let mask = run_computation(positions.len() > MAX_INLINE_ROW_COUNT as u64, move || {
                Ok(index.clear_positions(base.as_ref().map(|base| &*base.mask), positions.iter()))
            });
            let live = LiveMask { deleted: deleted.clone(), mask: Arc::new(mask.await?) };
            *segment.last_live_mask.lock() = Some(live.clone());
            Ok(live)
        };
        let key = (segment.id, Arc::as_ptr(deleted).addr());
        let live = self.live_masks.try_get_with(key, derivation).await;
        live.map(|live| live.mask).map_err(Arc::unwrap_or_clone)
    }
}

fn compute_weight(mask: &RowMask, other_bytes: usize) -> u32 {
    u32::try_from(mask.memory_bytes() + other_bytes + ENTRY_OVERHEAD_BYTES).unwrap_or(u32::MAX)
}
