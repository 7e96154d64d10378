//! Cached row masks: one for each segment and predicate, and one for each deletion bitmap.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::FixedState;
use futures::FutureExt;
use futures::future::try_join_all;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, FileId, Result, TableSchema};
use pinrank_index::RowMask;
use pinrank_table::PatchList;
use roaring::RoaringBitmap;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::filter_masks::FilterMasks;
use super::filter_queue::FilterQueue;
use super::loaded_segment::{LiveMask, LoadedSegment};
use super::metrics;

/// Masks that depend on at most this many rows are computed without a thread switch.
const MAX_INLINE_ROW_COUNT: usize = 4096;
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The bounds on the filters that are evaluated on a segment before queries reach it.
const MAX_FREQUENT_FILTER_COUNT: u64 = 128;
const FREQUENT_FILTER_RETENTION: Duration = Duration::from_secs(60);
/// An evaluation outlives its cancelled query by this long, because a refused or hedged query is
/// usually repeated. See journal/search-latency.md.
const CANCELLATION_DELAY: Duration = Duration::from_secs(2);
/// Each delete adds a mask, so without this the cache would grow with the number of commits.
const LIVE_MASK_RETENTION: Duration = Duration::from_secs(30);

#[derive(PartialEq, Eq, Hash)]
struct FilterKey {
    segment: FileId,
    filter: Arc<str>,
    /// A restore removes columns, so schemas of equal width can bind a name differently.
    schema_hash: u64,
}

/// A segment and the address of a deletion bitmap. The cached value keeps the bitmap
/// allocated, so no other bitmap can have that address.
type LiveKey = (FileId, usize);

pub(super) struct MaskCache {
    filter_masks: Cache<FilterKey, Arc<FilterMasks>>,
    live_masks: Cache<LiveKey, LiveMask>,
    /// Filters with the hash of their schema. The cache admits by frequency of use.
    frequent_filters: Cache<(Arc<str>, u64), ()>,
    evaluations: Arc<FilterQueue>,
}

impl MaskCache {
    pub fn new(capacity_bytes: usize, thread_count: usize) -> Self {
        let live_capacity_bytes = (capacity_bytes / 4).min(64 << 20);
        let filter_masks = Cache::builder()
            .max_capacity((capacity_bytes - live_capacity_bytes) as u64)
            .weigher(|key: &FilterKey, masks: &Arc<FilterMasks>| {
                compute_weight(masks.memory_bytes(), key.filter.len())
            })
            .eviction_policy(EvictionPolicy::lru())
            .build();
        let live_masks = Cache::builder()
            .max_capacity(live_capacity_bytes as u64)
            .time_to_idle(LIVE_MASK_RETENTION)
            .weigher(|_, live: &LiveMask| {
                compute_weight(live.mask.memory_bytes(), live.deleted.serialized_size())
            })
            .eviction_policy(EvictionPolicy::lru())
            .build();
        let frequent_filters = Cache::builder()
            .max_capacity(MAX_FREQUENT_FILTER_COUNT)
            .time_to_idle(FREQUENT_FILTER_RETENTION)
            .build();
        Self {
            filter_masks,
            live_masks,
            frequent_filters,
            evaluations: Arc::new(FilterQueue::new(thread_count)),
        }
    }

    /// Returns the rows of each segment that satisfy `filter` under its loaded patches. Fails with
    /// `OVERLOADED` if a mask is not cached
    /// and earlier evaluations would delay it by more than `max_backlog`.
    pub async fn get_filter_masks(
        &self,
        segments: &[Arc<LoadedSegment>],
        patch_lists: &[PatchList],
        schema: &Arc<TableSchema>,
        filter: &Arc<str>,
        max_backlog: Duration,
    ) -> Result<Vec<Arc<RowMask>>> {
        let schema_hash = hash_schema(schema);
        self.frequent_filters.get_with((filter.clone(), schema_hash), async {}).await;
        let (mut masks, mut misses) = (Vec::with_capacity(segments.len()), Vec::new());
        for segment in segments {
            let key = FilterKey { segment: segment.id, filter: filter.clone(), schema_hash };
            let mask = self.filter_masks.get(&key).await;
            if mask.is_none() {
                if is_expensive(segment, filter)
                    && self.evaluations.estimate_backlog() > max_backlog
                {
                    return Err(Error::overloaded(format!(
                        "the uncached filters of a search node exceed its queue budget of \
                         {max_backlog:?}"
                    )));
                }
                misses.push(self.evaluate_filter(key, segment, schema));
            }
            masks.push(mask);
        }
        let mut evaluated = try_join_all(misses).await?.into_iter();
        let masks = Vec::from_iter(
            masks.into_iter().filter_map(|masks| masks.or_else(|| evaluated.next())),
        );
        let mut patched_masks = Vec::with_capacity(masks.len());
        for (index, masks) in masks.into_iter().enumerate() {
            patched_masks
                .push(masks.get_mask(&segments[index], schema, &patch_lists[index]).await?);
        }
        Ok(patched_masks)
    }

    /// Caches the masks of the frequent filters for `segment`. It evaluates one at a time, so that
    /// the evaluations of queries do not queue behind it.
    pub async fn precompute_masks(&self, segment: &Arc<LoadedSegment>, schema: &Arc<TableSchema>) {
        let schema_hash = hash_schema(schema);
        let filters: Vec<_> = (self.frequent_filters.iter())
            .filter(|(key, ())| key.1 == schema_hash && is_expensive(segment, &key.0))
            .map(|(key, ())| key.0.clone())
            .collect();
        for filter in filters {
            let key = FilterKey { segment: segment.id, filter, schema_hash };
            // A query that uses the filter reports its error.
            let _ = self.evaluate_filter(key, segment, schema).await;
        }
    }

    #[cfg(test)]
    pub fn count_filter_masks(&self, segment: FileId) -> usize {
        self.filter_masks.iter().filter(|(key, _)| key.segment == segment).count()
    }

    /// Evaluates and caches a filter. Concurrent calls with one `key` share the evaluation.
    async fn evaluate_filter(
        &self,
        key: FilterKey,
        segment: &Arc<LoadedSegment>,
        schema: &Arc<TableSchema>,
    ) -> Result<Arc<FilterMasks>> {
        let is_queued = is_expensive(segment, &key.filter);
        let (segment, schema, filter) = (segment.clone(), schema.clone(), key.filter.clone());
        let evaluate = move || {
            metrics::FILTER_EVALUATIONS.inc();
            FilterMasks::evaluate(&segment, &schema, &filter).map(Arc::new)
        };
        let (masks, queue) = (self.filter_masks.clone(), self.evaluations.clone());
        let evaluation = async move {
            let mask =
                async { if is_queued { queue.run_evaluation(evaluate).await } else { evaluate() } };
            masks.try_get_with(key, mask).await.map_err(Arc::unwrap_or_clone)
        };
        if is_queued { delay_cancellation(evaluation).await } else { evaluation.await }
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

/// Runs `work` in a task that ends at most [`CANCELLATION_DELAY`] after this future is dropped.
async fn delay_cancellation<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let token = CancellationToken::new();
    let _guard = token.clone().drop_guard();
    let task = tokio::spawn(async move {
        tokio::select! {
            output = work => output,
            () = token.cancelled().then(|()| sleep(CANCELLATION_DELAY)) => {
                Err(Error::internal("the evaluation was cancelled"))
            }
        }
    });
    task.await.map_err(Error::internal)?
}

fn hash_schema(schema: &TableSchema) -> u64 {
    FixedState::default().hash_one(schema.stored_schema().fields())
}

fn is_expensive(segment: &LoadedSegment, filter: &str) -> bool {
    segment.rows.row_count() + filter.len() > MAX_INLINE_ROW_COUNT
}

fn compute_weight(mask_bytes: usize, other_bytes: usize) -> u32 {
    u32::try_from(mask_bytes + other_bytes + ENTRY_OVERHEAD_BYTES).unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cancelled_work_completes_only_within_the_delay() {
        for (duration, expected) in
            [(CANCELLATION_DELAY / 2, true), (CANCELLATION_DELAY * 2, false)]
        {
            let (sender, receiver) = oneshot::channel();
            let work = sleep(duration).map(|()| Ok(sender.send(())));
            assert!(delay_cancellation(work).now_or_never().is_none());
            assert_eq!(receiver.await.is_ok(), expected);
        }
    }
}
