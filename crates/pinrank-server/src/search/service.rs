//! The handlers of the requests that coordinators send to a search node.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use moka::sync::Cache;
use pinrank_core::api::RowSelector;
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{Error, Predicate, Result, TableSchema};
use pinrank_index::{Hit, ScanQuery, ScanTarget};
use pinrank_rpc::Router;
use pinrank_rpc::trace::measure_phase;
use pinrank_table::{SegmentRef, Snapshot, Tables, gather_rows};
use roaring::RoaringBitmap;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::SearchConfig;
use super::hit_lists::HitLists;
use super::loaded_segment::{LoadedSegment, is_quick_to_load};
use super::masks::MaskCache;
use super::protocol::{
    EncodedRows, EncodedSchema, FindPart, PartBatch, PreloadRequest, RankOutput, RankPart, Refusal,
    TakePart, add_part_route,
};
use super::scheduler::Scheduler;
use super::segment_cache::SegmentCache;

/// How long a part waits for the snapshot or the small segments of a recent commit, which other
/// groups are unlikely to have sooner.
const QUICK_LOAD_TIMEOUT: Duration = Duration::from_millis(25);
/// How long the parts of a message wait for the uncached filter of one of them.
const SHARED_FILTER_TIMEOUT: Duration = Duration::from_millis(10);
/// How long a preload evaluates frequent filters on each of its segments.
const MASK_PRECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Takes of at most this many rows run without a thread switch.
const MAX_INLINE_TAKE_ROW_COUNT: usize = 256;
/// Encoding this many hits takes about half a millisecond.
const MAX_INLINE_HIT_COUNT: usize = 1 << 17;
/// Most hits of a node are not in the result, so the coordinator takes larger rows separately.
const MAX_HIT_ROWS_BYTES: usize = 256 << 10;

/// The segments of a part, with their schema.
struct PartSegments {
    schema: Arc<TableSchema>,
    segments: Vec<Arc<LoadedSegment>>,
}

impl PartSegments {
    fn encode_rows(&self, rows: &[(usize, usize)], columns: &[usize]) -> Result<EncodedRows> {
        let segments: Vec<_> = self.segments.iter().map(|segment| &segment.rows).collect();
        EncodedRows::encode(&gather_rows(&segments, &self.schema, rows, columns)?)
    }

    /// Returns the value of [`RankOutput::rows`].
    fn encode_hit_rows(
        &self,
        hit_lists: &[Vec<Hit>],
        columns: &[usize],
    ) -> Result<Option<EncodedRows>> {
        if columns.is_empty() {
            return Ok(None);
        }
        let locate_hit = |hit: &Hit| (hit.target_index as usize, hit.position as usize);
        let rows =
            self.encode_rows(&Vec::from_iter(hit_lists.iter().flatten().map(locate_hit)), columns)?;
        Ok((rows.count_bytes() <= MAX_HIT_ROWS_BYTES).then_some(rows))
    }
}

pub(super) struct SearchService {
    pub config: SearchConfig,
    pub tables: Tables,
    pub segments: Arc<SegmentCache>,
    pub schemas: Cache<EncodedSchema, Arc<TableSchema>>,
    pub masks: MaskCache,
    pub scheduler: Scheduler,
}

impl SearchService {
    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        let service = self.clone();
        add_part_route(router, move |batch| service.clone().rank_parts(batch));
        let service = self.clone();
        add_part_route(
            router,
            move |PartBatch { parts, waits_for_loads, .. }: PartBatch<TakePart>| {
                let serve_part = |part| service.clone().take_rows(part, waits_for_loads);
                join_all(parts.into_iter().map(serve_part))
            },
        );
        let service = self.clone();
        add_part_route(
            router,
            move |PartBatch { parts, waits_for_loads, .. }: PartBatch<FindPart>| {
                let serve_part = |part| service.clone().find_rows(part, waits_for_loads);
                join_all(parts.into_iter().map(serve_part))
            },
        );
        let service = self.clone();
        router.add(move |request| service.clone().preload_segments(request));
    }

    async fn rank_parts(
        self: Arc<Self>,
        batch: PartBatch<RankPart>,
    ) -> Vec<Result<RankOutput, Refusal>> {
        let prepare_part = |part| self.create_scan_queries(part, &batch);
        let query_lists =
            measure_phase("prepare", join_all(batch.parts.iter().map(prepare_part))).await;
        let receiver_lists: Vec<Result<_, Refusal>> =
            self.scheduler.submit_queries(|push_queries| {
                let parts = query_lists.into_iter().zip(&batch.parts);
                let push_part = |(prepared, part): (Result<_, Refusal>, &RankPart)| {
                    let (segments, queries) = prepared?;
                    Ok((segments, push_queries(queries, part.priority)?))
                };
                parts.map(push_part).collect()
            });
        // The queues are FIFO, so waiting in order adds no delay.
        let mut outputs = Vec::with_capacity(batch.parts.len());
        for (receivers, part) in receiver_lists.into_iter().zip(&batch.parts) {
            outputs.push(async { Ok(self.collect_hits(part, receivers?).await?) }.await);
        }
        outputs
    }

    async fn collect_hits(
        &self,
        part: &RankPart,
        (segments, receivers): (PartSegments, Vec<oneshot::Receiver<Vec<Hit>>>),
    ) -> Result<RankOutput> {
        let mut hit_lists = Vec::with_capacity(receivers.len());
        for receiver in receivers {
            let hits = measure_phase("scan", receiver).await;
            hit_lists.push(hits.map_err(|_| Error::internal("a scan pass panicked"))?);
        }
        let rows = segments.encode_hit_rows(&hit_lists, &part.columns)?;
        let is_expensive = hit_lists.iter().map(Vec::len).sum::<usize>() > MAX_INLINE_HIT_COUNT;
        let hit_lists =
            run_computation(is_expensive, move || Ok(HitLists::encode(&hit_lists))).await?;
        let is_congested = self.scheduler.estimate_backlog() > self.config.interactive_queue_budget;
        Ok(RankOutput { quota: part.quota, hit_lists, rows, is_congested })
    }

    async fn create_scan_queries(
        &self,
        part: &RankPart,
        batch: &PartBatch<RankPart>,
    ) -> Result<(PartSegments, Vec<ScanQuery>), Refusal> {
        let waits_for_loads = batch.waits_for_loads;
        let snapshot = measure_phase("snapshot", self.get_snapshot(part, waits_for_loads)).await?;
        let entries: Vec<_> =
            part.segments.iter().map(|&id| snapshot.get_segment(id)).collect::<Result<_>>()?;
        let segments: Vec<_> = entries.iter().map(|entry| entry.segment).collect();
        let segments = self.get_segments(&snapshot.schema, &segments, waits_for_loads).await?;
        let mut targets = Vec::with_capacity(segments.len());
        for (segment, entry) in segments.iter().zip(entries) {
            let live = self.masks.get_live_mask(segment, &entry.deleted).await?;
            targets.push(ScanTarget { index: segment.get_index(), filter: None, live });
        }
        if let Some(filter) = &part.filter {
            let max_backlog = self.config.get_max_backlog(part.priority);
            let masks =
                self.masks.get_filter_masks(&segments, &snapshot.schema, filter, max_backlog);
            let masks = measure_phase("filter", masks);
            let masks = match batch.parts.len() {
                1 => masks.await,
                _ => timeout(SHARED_FILTER_TIMEOUT, masks).await.map_err(|_| Refusal::Slow)?,
            };
            targets.iter_mut().zip(masks?).for_each(|(target, mask)| target.filter = Some(mask));
        }
        let targets: Arc<[_]> = targets.into();
        let queries = part.queries.iter().map(|query| ScanQuery {
            vector: query.vector.clone(),
            k: part.quota,
            min_score: query.min_score,
            targets: targets.clone(),
        });
        Ok((PartSegments { schema: snapshot.schema.clone(), segments }, queries.collect()))
    }

    async fn take_rows(
        self: Arc<Self>,
        part: TakePart,
        waits_for_loads: bool,
    ) -> Result<EncodedRows, Refusal> {
        let schema = self.get_schema(&part.schema)?;
        let segments = self.get_segments(&schema, &part.segments, waits_for_loads).await?;
        let row_count: usize = part.positions.iter().map(Vec::len).sum();
        let encode_rows = move || {
            let rows: Vec<_> = (part.positions.iter().enumerate())
                .flat_map(|(index, positions)| {
                    positions.iter().map(move |&row| (index, row as usize))
                })
                .collect();
            PartSegments { schema, segments }.encode_rows(&rows, &part.columns)
        };
        Ok(run_computation(row_count > MAX_INLINE_TAKE_ROW_COUNT, encode_rows).await?)
    }

    async fn find_rows(
        self: Arc<Self>,
        part: FindPart,
        waits_for_loads: bool,
    ) -> Result<Vec<RoaringBitmap>, Refusal> {
        let schema = self.get_schema(&part.schema)?;
        let segments = self.get_segments(&schema, &part.segments, waits_for_loads).await?;
        let match_rows = move || match &part.selector {
            RowSelector::Ids(ids) => {
                Ok(segments.iter().map(|segment| segment.rows.find_ids(ids)).collect())
            }
            RowSelector::Predicate(text) => {
                let predicate = Predicate::parse(text, &schema)?;
                let match_segment = |segment: &Arc<LoadedSegment>| {
                    let selection = predicate.evaluate(&segment.rows.get_rows(&schema))?;
                    Ok(selection.set_indices_u32().collect())
                };
                segments.iter().map(match_segment).collect()
            }
        };
        Ok(run_blocking(match_rows).await?)
    }

    async fn preload_segments(self: Arc<Self>, request: PreloadRequest) -> Result<()> {
        let schema = self.get_schema(&request.schema)?;
        let start_preload = |segment| self.segments.start_preload(&schema, segment);
        let loads: Vec<_> = request.segments.iter().map(start_preload).collect();
        for segment in try_join_all(loads).await? {
            let precomputation = self.masks.precompute_masks(&segment, &schema);
            let _ = timeout(MASK_PRECOMPUTATION_TIMEOUT, precomputation).await;
        }
        Ok(())
    }

    fn get_schema(&self, encoded: &EncodedSchema) -> Result<Arc<TableSchema>> {
        self.schemas.try_get_with_by_ref(encoded, || encoded.decode()).map_err(Arc::unwrap_or_clone)
    }

    async fn get_snapshot(
        &self,
        part: &RankPart,
        waits_for_loads: bool,
    ) -> Result<Arc<Snapshot>, Refusal> {
        let (tables, snapshot_id) = (self.tables.clone(), part.snapshot);
        let mut load = Box::pin(async move { tables.get_snapshot(snapshot_id).await });
        if waits_for_loads {
            return Ok(load.await?);
        }
        if let Ok(snapshot) = timeout(QUICK_LOAD_TIMEOUT, &mut load).await {
            return Ok(snapshot?);
        }
        // The load continues, so that later requests find the snapshot cached.
        tokio::spawn(load);
        Err(Refusal::Loading(part.segments.clone()))
    }

    async fn get_segments(
        &self,
        schema: &Arc<TableSchema>,
        segments: &[SegmentRef],
        waits_for_loads: bool,
    ) -> Result<Vec<Arc<LoadedSegment>>, Refusal> {
        if let Some(loaded) = self.segments.find_loaded_segments(segments) {
            return Ok(loaded);
        }
        let loads: Vec<_> = (segments.iter())
            .map(|segment| self.segments.start_load(schema, segment))
            .collect::<Result<_>>()?;
        let missing: Vec<_> = (segments.iter().zip(&loads))
            .filter_map(|(segment, load)| load.peek().is_none().then_some(*segment))
            .collect();
        let all_loads = try_join_all(loads);
        if waits_for_loads || missing.is_empty() {
            return Ok(all_loads.await?);
        }
        if missing.iter().all(is_quick_to_load)
            && let Ok(loaded) = timeout(QUICK_LOAD_TIMEOUT, all_loads).await
        {
            return Ok(loaded?);
        }
        Err(Refusal::Loading(missing.iter().map(|segment| segment.file.id).collect()))
    }
}
