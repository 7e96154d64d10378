//! Cached row masks: one for each segment and predicate, and one for each deletion bitmap.

use std::sync::Arc;
use std::time::Duration;

use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::blocking::run_computation;
use pinrank_core::{FileId, Result, TableSchema};
use pinrank_index::RowMask;
use pinrank_table::PatchList;
use roaring::RoaringBitmap;

use super::filter_masks::{FilterMaskCache, compute_weight};
use super::loaded_segment::{LiveMask, LoadedSegment};

/// Masks that depend on at most this many rows are computed without a thread switch.
const MAX_INLINE_ROW_COUNT: usize = 4096;
/// Each delete adds a mask, so without this the cache would grow with the number of commits.
const LIVE_MASK_RETENTION: Duration = Duration::from_secs(30);

/// A segment and the address of a deletion bitmap. The cached value keeps the bitmap
/// allocated, so no other bitmap can have that address.
type LiveKey = (FileId, usize);

pub(super) struct MaskCache {
    filters: FilterMaskCache,
    live_masks: Cache<LiveKey, LiveMask>,
}

impl MaskCache {
    pub fn new(capacity_bytes: usize, thread_count: usize) -> Self {
        let live_capacity_bytes = (capacity_bytes / 8).min(64 << 20);
        let live_masks = Cache::builder()
            .max_capacity(live_capacity_bytes as u64)
            .time_to_idle(LIVE_MASK_RETENTION)
            .weigher(|_, live: &LiveMask| {
                compute_weight(live.mask.memory_bytes() + live.deleted.serialized_size())
            })
            .eviction_policy(EvictionPolicy::lru())
            .build();
        let filters = FilterMaskCache::new(capacity_bytes - live_capacity_bytes, thread_count);
        Self { filters, live_masks }
    }

    /// See [`FilterMaskCache::get_masks`].
    pub async fn get_filter_masks(
        &self,
        segments: &[Arc<LoadedSegment>],
        patch_lists: &[PatchList],
        schema: &Arc<TableSchema>,
        filter: &Arc<str>,
        max_backlog: Duration,
    ) -> Result<Vec<Arc<RowMask>>> {
        self.filters.get_masks(segments, patch_lists, schema, filter, max_backlog).await
    }

    /// See [`FilterMaskCache::precompute_masks`].
    pub async fn precompute_masks(&self, segment: &Arc<LoadedSegment>, schema: &Arc<TableSchema>) {
        self.filters.precompute_masks(segment, schema).await;
    }

    #[cfg(test)]
    pub fn count_filter_masks(&self, segment: FileId) -> usize {
        self.filters.count_masks(segment)
    }

    /// Returns the rows of `segment` that are not `deleted`, or `None` for all rows.
    pub async fn get_live_mask(
        &self,
        segment: &LoadedSegment,
        deleted: &Arc<RoaringBitmap>,
    ) -> Result<Option<Arc<RowMask>>> {
        if deleted.is_empty() {
            return Ok(None);
        }
        if let Some(last) = &*segment.last_live_mask.lock()
            && Arc::ptr_eq(&last.deleted, deleted)
        {
            return Ok(Some(last.mask.clone()));
        }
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
        live.map(|live| Some(live.mask)).map_err(Arc::unwrap_or_clone)
    }
}
