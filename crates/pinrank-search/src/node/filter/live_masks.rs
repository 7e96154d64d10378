//! The cached masks of rows that are not deleted: one for each segment and deletion bitmap.

use std::sync::Arc;
use std::time::Duration;

use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::blocking::run_computation;
use pinrank_core::{FileId, Result};
use pinrank_index::RowMask;
use roaring::RoaringBitmap;

use super::slots::compute_weight;
use crate::node::segments::loaded_segment::{LiveMask, LoadedSegment};

/// Masks that depend on at most this many rows are computed without a thread switch.
const MAX_INLINE_ROW_COUNT: usize = 4096;
/// Each delete adds a mask, so without this the cache would grow with the number of commits.
const LIVE_MASK_RETENTION: Duration = Duration::from_secs(30);

/// A segment and the address of a deletion bitmap. The cached value keeps the bitmap
/// allocated, so no other bitmap can have that address.
type LiveKey = (FileId, usize);

pub(crate) struct LiveMaskCache {
    live_masks: Cache<LiveKey, LiveMask>,
}

impl LiveMaskCache {
    pub fn new(capacity_bytes: usize) -> Self {
        let live_masks = Cache::builder()
            .max_capacity(capacity_bytes as u64)
            .time_to_idle(LIVE_MASK_RETENTION)
            .weigher(|_, live: &LiveMask| {
                compute_weight(live.mask.memory_bytes() + live.deleted.serialized_size())
            })
            .eviction_policy(EvictionPolicy::lru())
            .build();
        Self { live_masks }
    }

    /// Returns the rows of `segment` that are not `deleted`, or `None` for all rows.
    pub async fn get_mask(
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
