//! Ranks a part with a limit on the rows of each group. See journal/grouped-search.md.
//!
//! A scan returns the best `depth` rows, and a walk over them skips the rows of full groups. If too few
//! remain, the next scan is deeper, and may omit the rows that the walk would skip.

use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::Array;
use foldhash::quality::RandomState;
use futures::executor::block_on;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::{Either, Itertools};
use moka::sync::Cache;
use pinrank_core::{Result, SortOrder, TableId, end_step};
use pinrank_index::Hit;
use roaring::RoaringBitmap;
use tokio::sync::Semaphore;

use super::SearchService;
use crate::node::admission::{PartPermit, SCAN_BYTES_PER_HIT};
use crate::node::files::records::run_record_reads;
use crate::node::filter::queue::{CostClass, Evaluation};
use crate::node::segments::bounded_gather::MAX_CHUNK_ROW_COUNT;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::shared_targets::SelectedTargets;
use crate::protocol::grouping::{
    GroupCounts, GroupKey, Grouping, NULL_GROUP_KEY, create_group_key,
};
use crate::protocol::{MAX_INTERACTIVE_HIT_COUNT, RankQuery, RankRows};
use crate::{Priority, metrics};

/// The depth of a first scan over its quota, before a query has shown what the table needs.
const INITIAL_DEPTH_RATIO: f64 = 4.0;
/// A query that needs more has met a burst, which a second scan omits for less than a deep first one costs.
const MAX_DEPTH_RATIO: f64 = 32.0;
/// The ratio is the greatest that a query has needed, with this margin, and decays with each later one.
const DEPTH_MARGIN: f64 = 1.1;
const DEPTH_DECAY: f64 = 0.99;
const DEPTH_GROWTH_FACTOR: usize = 4;
/// Bounds the hits of a part's first scan, and of the concurrent later ones, unless the quota is larger.
const MAX_HIT_COUNT: usize = 1 << 20;
/// Those hits also take at most this part of the node's memory for parts.
const HIT_MEMORY_DIVISOR: usize = 2;
const CONCURRENT_RESCAN_COUNT: usize = 16;
/// About this many rescans of the greatest depth fit in that bound.
const MIN_CONCURRENT_RESCAN_COUNT: usize = 5;
/// Walking this many hits takes about 0.2 ms.
const MAX_INLINE_HIT_COUNT: usize = 2048;
/// Groups with larger values are not omitted from scans, which then get deeper up to their limit.
const MAX_OMITTED_VALUE_BYTES: usize = 4096;
const MAX_DEPTH_RATIO_COUNT: u64 = 10_000;

/// The depth of a first scan over its quota, by table and grouping. It affects only speed.
pub(crate) struct DepthRatios(Cache<(TableId, Grouping), f64, RandomState>);

impl Default for DepthRatios {
    fn default() -> Self {
        Self(
            Cache::builder()
                .max_capacity(MAX_DEPTH_RATIO_COUNT)
                .build_with_hasher(RandomState::default()),
        )
    }
}

/// What the walks of one part share.
struct Walker {
    loaded: Arc<PartSegments>,
    grouping: Grouping,
    order: SortOrder,
    quota: usize,
    /// The limit on the hits of the concurrent scans, of which `hit_permits` has the unused ones.
    max_hit_count: usize,
    hit_permits: Semaphore,
    /// The sum of the depths of all its scans so far.
    total_depth: AtomicUsize,
}

/// The outcome of a walk over the hits of one scan.
#[derive(Default)]
struct Walk {
    hits: Vec<Hit>,
    group_keys: Vec<GroupKey>,
    /// Whether it has the quota, or all rows that the part can contribute.
    is_complete: bool,
    walked_count: usize,
    /// Unless it is complete: one row of each full group, and the offsets of the segments with skipped rows.
    full_group_rows: Vec<(usize, usize)>,
    skipped_offsets: Vec<usize>,
    /// Unless it is complete: the most walked rows of one group.
    max_group_row_count: usize,
    /// If it is incomplete at the greatest depth: the positions of the walked rows of each segment.
    walked_positions: Option<Vec<RoaringBitmap>>,
}

impl SearchService {
    /// Returns the hits of each query of `operation`, and the group keys of all of them in turn.
    pub async fn rank_groups(
        &self,
        loaded: &Arc<PartSegments>,
        permit: &PartPermit,
        selected: &SelectedTargets,
        operation: &RankRows,
        grouping: Grouping,
    ) -> Result<(Vec<Vec<Hit>>, Vec<GroupKey>)> {
        let RankRows { ref queries, quota, .. } = *operation;
        let order = SortOrder::from_column(&loaded.snapshot.schema, grouping.column)?;
        let max_hit_count =
            (self.admission.capacity_bytes() / HIT_MEMORY_DIVISOR / SCAN_BYTES_PER_HIT)
                .clamp(1, MAX_HIT_COUNT);
        let walker = &Arc::new(Walker {
            loaded: loaded.clone(),
            grouping,
            order,
            quota,
            max_hit_count,
            hit_permits: Semaphore::new(max_hit_count),
            total_depth: AtomicUsize::new(0),
        });
        let ratio_key = (loaded.snapshot.id.table_id, grouping);
        let get_ratio = || self.depth_ratios.0.get(&ratio_key).unwrap_or(INITIAL_DEPTH_RATIO);
        let max_depth = quota.max(max_hit_count / queries.len().max(1));
        let depth = max_depth.min((quota as f64 * get_ratio()).ceil() as usize);
        let walks = self.scan_and_walk(walker, permit, selected, queries, depth).await?;
        let completions = Vec::from_iter(walks.into_iter().zip(&**queries).map(|(walk, query)| {
            self.complete_walk(walker, permit, selected.clone(), query, (walk, depth))
        }));
        let walks: Vec<_> =
            stream::iter(completions).buffered(CONCURRENT_RESCAN_COUNT).try_collect().await?;
        let ratio = walks.iter().fold(get_ratio(), |ratio, walk| {
            let needed_ratio = DEPTH_MARGIN * walk.walked_count as f64 / quota as f64;
            let ratio = (ratio * DEPTH_DECAY).max(DEPTH_MARGIN);
            if needed_ratio <= MAX_DEPTH_RATIO { ratio.max(needed_ratio) } else { ratio }
        });
        self.depth_ratios.0.insert(ratio_key, ratio);
        let group_keys = walks.iter().flat_map(|walk| &walk.group_keys).copied().collect();
        Ok((walks.into_iter().map(|walk| walk.hits).collect(), group_keys))
    }

    /// Returns a walk over the best `depth` rows of each of `queries`. Once the part's scans are deeper
    /// than an interactive ranking may be, they have batch priority.
    async fn scan_and_walk(
        &self,
        walker: &Arc<Walker>,
        permit: &PartPermit,
        selected: &SelectedTargets,
        queries: &[RankQuery],
        depth: usize,
    ) -> Result<Vec<Walk>> {
        let hit_count = queries.len() * depth.min(walker.loaded.row_count);
        let _hits =
            walker.hit_permits.acquire_many(hit_count.min(walker.max_hit_count) as u32).await;
        let scan_permit = permit.create_child();
        scan_permit.reserve_bytes(hit_count * SCAN_BYTES_PER_HIT).await;
        let total_depth = walker.total_depth.fetch_add(hit_count, Ordering::Relaxed) + hit_count;
        let priority = match total_depth {
            ..=MAX_INTERACTIVE_HIT_COUNT => permit.flow.priority,
            _ => Priority::Batch,
        };
        let hit_lists = self.scan_targets(permit, selected, queries, depth, priority).await?;
        let is_expensive = hit_lists.iter().map(Vec::len).sum::<usize>() > MAX_INLINE_HIT_COUNT;
        let walker = walker.clone();
        if !is_expensive {
            let walk_lists = move || {
                hit_lists.iter().map(|hits| block_on(walker.walk_hits(hits, depth))).collect()
            };
            return run_record_reads(false, walk_lists).await;
        }
        let walk_lists = async move {
            let (_permit, mut walks) = (scan_permit, Vec::new());
            for hits in hit_lists {
                walks.push(walker.walk_hits(&hits, depth).await?);
            }
            Ok(walks)
        };
        self.run_step(permit, walk_lists.boxed()).await
    }

    /// The allocator keeps megabytes for each thread, so the steps use a fixed number of threads.
    async fn run_step<T: Send + 'static>(
        &self,
        permit: &PartPermit,
        step: Evaluation<T>,
    ) -> Result<T> {
        self.filter_masks.queue.run_evaluation(step, CostClass::Normal, permit).await
    }

    /// Repeats the scan of one query until its walk is complete. A scan that omits nothing follows one
    /// that found at least half of the missing rows. The first rescan is no deeper if it omits a burst,
    /// because the first depth is what recent queries needed without theirs.
    async fn complete_walk(
        &self,
        walker: &Arc<Walker>,
        permit: &PartPermit,
        mut selected: SelectedTargets,
        query: &RankQuery,
        (mut walk, mut depth): (Walk, usize),
    ) -> Result<Walk> {
        let (mut earlier_count, mut is_first_rescan) = (0, true);
        // It holds the masks of the omitted rows.
        let mask_permit = &permit.create_child();
        while !walk.is_complete {
            metrics::GROUP_RESCANS.inc();
            let is_stalled = walk.hits.len() - earlier_count < walker.quota - walk.hits.len();
            let mut max_depth = walker.get_max_depth();
            if (is_stalled || walk.walked_positions.is_some())
                && let Some(narrowed) =
                    self.omit_full_groups(walker, mask_permit, &selected, &walk).await?
            {
                selected = narrowed;
                max_depth = match is_first_rescan && 2 * walk.max_group_row_count > depth {
                    true => depth,
                    false => depth.max(MAX_HIT_COUNT / CONCURRENT_RESCAN_COUNT).min(max_depth),
                };
            }
            is_first_rescan = false;
            (earlier_count, depth) = (walk.hits.len(), max_depth.min(depth * DEPTH_GROWTH_FACTOR));
            let queries = slice::from_ref(query);
            walk = self.scan_and_walk(walker, permit, &selected, queries, depth).await?.remove(0);
        }
        Ok(walk)
    }

    /// Returns `selected` without the rows that `walk` has skipped, and the later rows of its full groups
    /// in their segments. If the values of those groups are too large, it omits only the skipped rows of a
    /// walk at the greatest depth, and otherwise returns `None`.
    async fn omit_full_groups(
        &self,
        walker: &Arc<Walker>,
        permit: &PartPermit,
        selected: &SelectedTargets,
        walk: &Walk,
    ) -> Result<Option<SelectedTargets>> {
        let (rows, shared_walker) = (walk.full_group_rows.clone(), walker.clone());
        let create_test = move || {
            let Walker { loaded, order, .. } = &*shared_walker;
            let values = loaded.gather_bounded_rows(
                &rows,
                order.columns(),
                Some(MAX_OMITTED_VALUE_BYTES),
            )?;
            values.ok().map(|values| order.create_value_test(&values)).transpose()
        };
        let is_expensive = walk.full_group_rows.len() > MAX_INLINE_HIT_COUNT;
        let (loaded, offsets) = (&walker.loaded, &walk.skipped_offsets);
        let predicate = run_record_reads(is_expensive, create_test).await?;
        let omitted_rows: Vec<_> = match (predicate, &walk.walked_positions) {
            (Some(predicate), _) => {
                let masks = self.filter_masks.evaluate_once(loaded, permit, offsets, predicate);
                masks.await?.into_iter().map(Either::Left).collect()
            }
            (None, Some(positions)) => {
                offsets.iter().map(|&offset| Either::Right(positions[offset].clone())).collect()
            }
            (None, None) => return Ok(None),
        };
        let mut kept =
            walk.hits.iter().map(|hit| (hit.target_index, (hit.position, true))).into_group_map();
        let updates = offsets.iter().zip(omitted_rows).map(|(&offset, omitted)| {
            let index = selected.offsets.partition_point(|&other| (other as usize) < offset);
            let target = selected.targets[index].clone();
            let kept_bits = kept.remove(&(offset as u32)).unwrap_or_default();
            let update = async move {
                let positions =
                    omitted.as_ref().map_either(|mask| mask.iter_positions(), RoaringBitmap::iter);
                let live = target.index.clear_positions(target.live.as_deref(), positions);
                Ok((index, Arc::new(live.assign_positions(kept_bits))))
            };
            self.run_step(permit, update.boxed())
        });
        let mut targets = selected.targets.to_vec();
        for (index, live) in try_join_all(updates.collect_vec()).await? {
            targets[index].live = Some(live);
        }
        Ok(Some(SelectedTargets { targets: targets.into(), ..selected.clone() }))
    }
}

impl Walker {
    /// An incomplete walk at this depth skips all rows beyond the quota, and the next scan omits them.
    fn get_max_depth(&self) -> usize {
        self.quota + self.max_hit_count.div_ceil(MIN_CONCURRENT_RESCAN_COUNT)
    }

    /// `hits` has the best `depth` rows of a query, or all of them. It yields after each chunk.
    async fn walk_hits(&self, hits: &[Hit], depth: usize) -> Result<Walk> {
        let get_row = |hit: &Hit| (hit.target_index as usize, hit.position as usize);
        let (mut walk, mut counts) = (Walk::default(), GroupCounts::new(self.grouping));
        let mut is_skipped = vec![false; self.loaded.segments.len()];
        let mut chunk_length = MAX_CHUNK_ROW_COUNT;
        while walk.hits.len() < self.quota && walk.walked_count < hits.len() {
            // A step reads the values of at most as many hits as the earlier ones together.
            let step_length = walk.walked_count.max(self.quota).min(chunk_length);
            let step_hits = hits[walk.walked_count..].iter().take(step_length);
            let rows = Vec::from_iter(step_hits.map(get_row));
            let values =
                self.loaded.gather_chunk(&rows, self.order.columns(), &mut chunk_length)?;
            for (index, sort_key) in self.order.encode_keys(&values)?.iter().enumerate() {
                if walk.hits.len() == self.quota {
                    break;
                }
                let key = match values.column(0).is_null(index) {
                    true => NULL_GROUP_KEY,
                    false => create_group_key(sort_key.data()),
                };
                let hit = hits[walk.walked_count];
                walk.walked_count += 1;
                if counts.admit_row(&key) {
                    walk.hits.push(hit);
                    walk.group_keys.push(key);
                } else {
                    is_skipped[hit.target_index as usize] = true;
                }
            }
            drop((rows, values));
            end_step().await;
        }
        walk.is_complete = walk.hits.len() == self.quota || hits.len() < depth;
        if !walk.is_complete {
            walk.max_group_row_count = counts.find_max_count();
            let rows =
                walk.hits.iter().zip(&walk.group_keys).filter(|(_, key)| counts.is_full(key));
            walk.full_group_rows =
                rows.unique_by(|&(_, key)| key).map(|(hit, _)| get_row(hit)).collect();
            walk.skipped_offsets =
                is_skipped.into_iter().positions(|is_skipped| is_skipped).collect();
            walk.walked_positions = (depth >= self.get_max_depth()).then(|| {
                let mut positions = vec![RoaringBitmap::new(); self.loaded.segments.len()];
                for hit in hits {
                    positions[hit.target_index as usize].insert(hit.position);
                }
                positions
            });
        }
        Ok(walk)
    }
}
