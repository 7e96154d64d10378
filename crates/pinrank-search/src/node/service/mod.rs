//! The handlers of the requests that coordinators send to a search node.

pub(crate) mod aggregation;
pub(crate) mod code_filters;
pub(crate) mod code_updater;
pub(crate) mod grouped_ranking;
pub(crate) mod missing_vectors;
pub(crate) mod ownership;
pub(crate) mod part;
pub(crate) mod part_cache;
pub(crate) mod part_route;
pub(crate) mod preload;
pub(crate) mod recovery;
mod row_collector;
pub(crate) mod targets;

use std::sync::Arc;
use std::time::Duration;

use arrow::compute::concat_batches;
use itertools::Itertools;
use pinrank_catalog::Revision;
use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, FileId, IdType, Result};
use pinrank_index::{Hit, ScanQuery};
use pinrank_rpc::Router;
use pinrank_rpc::trace::measure_phase;
use pinrank_storage::FileCache;
use pinrank_table::RowCondition;
use pinrank_table::Tables;
use roaring::RoaringBitmap;
use tokio::sync::Semaphore;

use self::grouped_ranking::DepthRatios;
use self::part_cache::PartCache;
use self::part_route::{PartServer, add_part_route};
use super::admission::{PartAdmission, PartPermit};
use super::files::records::run_record_reads;
use super::filter::live_masks::LiveMaskCache;
use super::filter::masks::{FilterMaskCache, MaskRequest};
use super::filter::parser::FilterParser;
use super::filter::slots::MIN_USE_COUNT;
use super::ids::MAX_INLINE_ID_COUNT;
use super::scheduler::Scheduler;
use super::segments::cache::SegmentCache;
use super::segments::patch_loader::PatchLoader;
use crate::Priority;
use crate::SearchConfig;
use crate::metrics;
use crate::node::segments::part_segments::PartSegments;
use crate::node::segments::shared_targets::SelectedTargets;
use crate::placement::ShardMapCache;
use crate::protocol::hit_lists::HitLists;
use crate::protocol::{
    Bounded, EncodedRows, FindIds, FindRows, Part, PartOutput, PartResult, RankOutput, RankQuery,
    RankRows, TakeRows,
};

/// Takes of at most this many rows run without a thread switch.
const MAX_INLINE_TAKE_ROW_COUNT: usize = 256;
/// Encoding this many hits takes about half a millisecond.
const MAX_INLINE_HIT_COUNT: usize = 1 << 17;
/// The same with IDs that are not integers, each of which misses the cache.
const MAX_INLINE_ID_HIT_COUNT: usize = 1 << 13;
/// Most hits of a node are not in the result, so the coordinator takes larger rows separately.
const MAX_HIT_ROWS_BYTES: usize = 256 << 10;

pub(crate) struct SearchService {
    pub config: SearchConfig,
    pub tables: Tables,
    pub segments: Arc<SegmentCache>,
    pub patch_loader: PatchLoader,
    pub shard_maps: ShardMapCache,
    pub part_cache: PartCache,
    pub live_masks: LiveMaskCache,
    pub filter_masks: FilterMaskCache,
    pub filter_parser: FilterParser,
    /// Leaves half of the cores to other requests while many segments need filter codes.
    pub encoding_permits: Arc<Semaphore>,
    pub admission: Arc<PartAdmission>,
    pub depth_ratios: DepthRatios,
    pub scheduler: Scheduler,
}

impl PartServer for SearchService {
    fn estimate_backlog(&self) -> Duration {
        self.scheduler.estimate_backlog(Priority::Interactive)
            + self.filter_masks.queue.estimate_backlog()
    }

    fn start_queued_work(&self) {
        self.scheduler.wake_threads();
    }
}

impl FileCache for SearchService {
    fn list_files(&self) -> Vec<FileId> {
        let segments = self.segments.list_loaded_segments();
        let patch_files = segments.iter().flat_map(|segment| segment.patches.list_files());
        patch_files.unique().chain(self.segments.list_segments()).collect()
    }

    fn remove_files(&self, file_ids: &[FileId]) -> Result<()> {
        self.segments.loader.peers.iter().for_each(|peers| peers.record_deletion(file_ids));
        // A query can be the vector of any deleted row, also of a segment on another node.
        self.segments.loader.list_query_samples().iter().for_each(|sample| sample.clear_queries());
        self.filter_masks.slots.remove_slots(file_ids);
        for segment in self.segments.list_loaded_segments() {
            segment.patches.remove_values(file_ids);
        }
        self.segments.remove_segments(file_ids)
    }

    fn remove_query_data(&self, revision: Revision) -> bool {
        let samples = self.segments.loader.list_query_samples();
        samples.iter().for_each(|sample| sample.advance_epoch(revision));
        !samples.iter().any(|sample| sample.has_aggregates_before(revision))
    }
}

impl SearchService {
    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        add_part_route(router, self, Self::rank_rows);
        add_part_route(router, self, Self::take_rows);
        add_part_route(router, self, Self::find_rows);
        add_part_route(router, self, Self::find_ids);
        add_part_route(router, self, Self::aggregate_rows);
        self.add_preload_routes(router);
    }

    async fn rank_rows(self: Arc<Self>, part: Part<RankRows>) -> PartResult<RankOutput> {
        let accepts_packed_ids = part.operation.accepts_packed_ids;
        let mut reply = self.rank_part(part).await?;
        if !accepts_packed_ids {
            reply.output.hit_lists.unpack_ids()?;
        }
        Ok(reply)
    }

    async fn rank_part(self: Arc<Self>, part: Part<RankRows>) -> PartResult<RankOutput> {
        let _timer = (part.operation.priority == Priority::Interactive)
            .then(|| metrics::PART_SECONDS.start_timer());
        if let Some((loaded, digest)) = self.part_cache.find_part(part.snapshot, &part.selection) {
            let permit = self.admit_part(&part, &loaded).await?;
            match self.rank_segments(loaded.clone(), permit, &part.operation).await {
                Err(_) if loaded.segments.iter().any(|segment| segment.is_damaged()) => {}
                output => return Ok(PartOutput { digest, output: output? }),
            }
        }
        let rank = |loaded: Arc<PartSegments>, permit: PartPermit| {
            loaded.segments.iter().for_each(|segment| segment.mark_ranked());
            if loaded.is_complete {
                self.part_cache.insert_part(&part.selection, &loaded);
            }
            self.rank_segments(loaded, permit, &part.operation)
        };
        let PartOutput { digest, mut output } = self.serve_part(&part, rank).await?;
        if output.len() == 1 {
            return Ok(PartOutput { digest, output: output.remove(0) });
        }
        let parts = output.into_iter().map(|output| output.hit_lists).collect_vec();
        let is_expensive =
            parts.iter().map(HitLists::count_hits).sum::<usize>() > MAX_INLINE_HIT_COUNT;
        let RankRows { quota, grouping, .. } = part.operation;
        let merge =
            run_computation(is_expensive, move || HitLists::merge_lists(parts, quota, grouping));
        Ok(PartOutput { digest, output: RankOutput { hit_lists: merge.await?, rows: None } })
    }

    async fn rank_segments(
        &self,
        loaded: Arc<PartSegments>,
        permit: PartPermit,
        operation: &RankRows,
    ) -> Result<RankOutput> {
        let selected =
            measure_phase("masks", self.select_targets(&loaded, &permit, operation)).await?;
        let (hit_lists, group_keys) = match operation.grouping {
            // Its future would enlarge that of every search.
            Some(grouping) => {
                Box::pin(self.rank_groups(&loaded, &permit, &selected, operation, grouping)).await?
            }
            None => {
                let RankRows { ref queries, quota, priority, .. } = *operation;
                (self.scan_targets(&permit, &selected, queries, quota, priority).await?, Vec::new())
            }
        };
        let (columns, attached_count) = (operation.columns.clone(), operation.attached_count);
        let max_inline_count = match loaded.snapshot.schema.id_type() {
            IdType::Integer => MAX_INLINE_HIT_COUNT,
            _ => MAX_INLINE_ID_HIT_COUNT,
        };
        let is_expensive = hit_lists.iter().map(Vec::len).sum::<usize>() > max_inline_count
            || attached_count * hit_lists.len() > MAX_INLINE_TAKE_ROW_COUNT;
        let encode_hits = move || {
            let _permit = &permit;
            let rows = encode_attached_rows(&loaded, &hit_lists, &columns, attached_count)?;
            let ids = loaded.list_hit_ids(&hit_lists);
            let hit_lists = HitLists::encode(&hit_lists, &loaded.indexes, &ids);
            Ok(RankOutput { hit_lists: hit_lists.with_group_keys(&group_keys), rows })
        };
        run_record_reads(is_expensive, encode_hits).await
    }

    /// Returns the best `k` rows for each query. A hit's target index is its segment's offset in the part.
    /// The caller has reserved the memory of the hits.
    async fn scan_targets(
        &self,
        permit: &PartPermit,
        selected: &SelectedTargets,
        queries: &[RankQuery],
        k: usize,
        priority: Priority,
    ) -> Result<Vec<Vec<Hit>>> {
        if queries.is_empty() {
            return Ok(Vec::new());
        }
        let queries = queries.iter().map(|query| ScanQuery {
            vector: query.decode_vector(),
            k,
            min_score: query.min_score,
            targets: selected.targets.clone(),
        });
        let (scan, _record) = self.scheduler.push_queries(queries.collect(), priority, permit)?;
        let mut hit_lists =
            (measure_phase("scan", scan).await).map_err(|_| Error::internal("a scan panicked"))?;
        if selected.targets.iter().any(|target| target.index.has_failed_read()) {
            return Err(Error::unavailable("a scan could not read the vectors of a segment"));
        }
        selected.convert_hits(&mut hit_lists);
        Ok(hit_lists)
    }

    async fn take_rows(self: Arc<Self>, part: Part<TakeRows>) -> PartResult<Bounded<EncodedRows>> {
        let TakeRows { ref positions, ref columns, max_row_bytes, .. } = part.operation;
        let take = |loaded: Arc<PartSegments>, permit: PartPermit| {
            let position_lists = positions.iter().skip(loaded.offset).take(loaded.segments.len());
            let rows = Vec::from_iter(position_lists.enumerate().flat_map(|(index, positions)| {
                positions.iter().map(move |&position| (index, position as usize))
            }));
            let is_expensive = rows.len() > MAX_INLINE_TAKE_ROW_COUNT;
            let columns = columns.clone();
            run_record_reads(is_expensive, move || {
                let _permit = &permit;
                Ok(match loaded.gather_bounded_rows(&rows, &columns, max_row_bytes)? {
                    Ok(batch) => Ok((batch.schema(), EncodedRows::encode(&batch)?)),
                    Err(oversized) => Err(oversized),
                })
            })
        };
        let PartOutput { digest, output } = self.serve_part(&part, take).await?;
        let mut output: Vec<_> = match output.into_iter().collect() {
            Ok(output) => output,
            Err(oversized) => return Ok(PartOutput { digest, output: Err(oversized) }),
        };
        if output.len() == 1 {
            return Ok(PartOutput { digest, output: Ok(output.remove(0).1) });
        }
        let batches = output.iter().map(|(schema, rows)| rows.decode(schema.clone()));
        let batches: Vec<_> = batches.collect::<Result<_>>()?;
        let batch = concat_batches(&output[0].0, &batches).map_err(Error::from)?;
        Ok(PartOutput { digest, output: Ok(EncodedRows::encode(&batch)?) })
    }

    async fn find_rows(self: Arc<Self>, part: Part<FindRows>) -> PartResult<Vec<RoaringBitmap>> {
        let find = |loaded, permit| self.match_rows(loaded, permit, &part.operation.selector);
        let PartOutput { digest, output } = self.serve_part(&part, find).await?;
        Ok(PartOutput { digest, output: output.concat() })
    }

    async fn match_rows(
        &self,
        loaded: Arc<PartSegments>,
        permit: PartPermit,
        selector: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>> {
        match selector {
            RowCondition::Ids(ids) => {
                let (is_expensive, ids) = (ids.len() > MAX_INLINE_ID_COUNT, ids.clone());
                let find_positions = move || {
                    let _permit = permit;
                    let list_positions =
                        |rows: Vec<(u32, u32)>| rows.iter().map(|row| row.0).collect();
                    Ok(loaded.find_id_rows(&ids).into_iter().map(list_positions).collect())
                };
                run_computation(is_expensive, find_positions).await
            }
            RowCondition::Predicate(text) => {
                self.match_predicate(&loaded, &permit, &text.as_str().into()).await
            }
        }
    }

    /// Returns the rows of each segment that satisfy the filter `text`, deleted ones included.
    async fn match_predicate(
        &self,
        loaded: &Arc<PartSegments>,
        permit: &PartPermit,
        text: &Arc<str>,
    ) -> Result<Vec<RoaringBitmap>> {
        let filter =
            &self.filter_parser.parse_filter(text, &loaded.snapshot.schema, permit).await?;
        let mut matches = self.match_codes(loaded, filter).await?;
        let request = MaskRequest {
            filter,
            predicate: &filter.predicate,
            is_cached: self.filter_masks.slots.record_use(&filter.predicate, MIN_USE_COUNT),
            is_scanned: false,
            permit,
        };
        let offsets = matches.iter().positions(Option::is_none).collect_vec();
        let masks = self.filter_masks.get_masks(loaded, &offsets, request).await?;
        let is_expensive =
            masks.iter().map(|mask| mask.row_count()).sum::<usize>() > MAX_INLINE_HIT_COUNT;
        let convert_masks = move || {
            for (offset, mask) in offsets.into_iter().zip(masks) {
                matches[offset] = Some(mask.iter_positions().collect());
            }
            Ok(matches.into_iter().flatten().collect())
        };
        run_computation(is_expensive, convert_masks).await
    }

    /// A takedown waits for this, so it uses no queue, no patch and usually no other thread.
    async fn find_ids(self: Arc<Self>, part: Part<FindIds>) -> PartResult<Vec<(i64, u32, u32)>> {
        let find_live_rows = |loaded: Arc<PartSegments>, permit: PartPermit| {
            let ids = part.operation.ids.clone();
            run_computation(ids.len() > MAX_INLINE_ID_COUNT, move || {
                let (_permit, mut rows) = (permit, Vec::new());
                for (id_rows, &index) in loaded.find_id_rows(&ids).iter().zip(&loaded.indexes) {
                    for &(position, id_index) in id_rows {
                        if !loaded.snapshot.segments[index as usize].deleted.contains(position) {
                            let key = ids
                                .as_integers()
                                .map_or(id_index.into(), |ids| ids[id_index as usize]);
                            rows.push((key, index, position));
                        }
                    }
                }
                Ok(rows)
            })
        };
        let PartOutput { digest, output } = self.serve_part(&part, find_live_rows).await?;
        Ok(PartOutput { digest, output: output.concat() })
    }
}

/// Returns the value of [`RankOutput::rows`].
fn encode_attached_rows(
    loaded: &PartSegments,
    hit_lists: &[Vec<Hit>],
    columns: &[usize],
    attached_count: usize,
) -> Result<Option<EncodedRows>> {
    if attached_count == 0 {
        return Ok(None);
    }
    let hits = hit_lists.iter().flat_map(|hits| hits.iter().take(attached_count));
    let rows = hits.map(|hit| (hit.target_index as usize, hit.position as usize)).collect_vec();
    let max_row_bytes = MAX_HIT_ROWS_BYTES.checked_div(rows.len());
    let rows = loaded.gather_bounded_rows(&rows, columns, max_row_bytes)?;
    rows.ok().as_ref().map(EncodedRows::encode).transpose()
}
