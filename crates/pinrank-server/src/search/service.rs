//! The handlers of the requests that coordinators send to a search node.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use moka::sync::Cache;
use pinrank_core::api::RowSelector;
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{Error, FileId, Predicate, Result, SnapshotId, TableSchema};
use pinrank_index::{Hit, ScanQuery, ScanTarget};
use pinrank_rpc::Router;
use pinrank_rpc::trace::measure_phase;
use pinrank_table::{PatchList, PatchValues, SegmentRef, Snapshot, Tables, gather_patched_rows};
use roaring::RoaringBitmap;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::SearchConfig;
use super::hit_lists::HitLists;
use super::loaded_segment::{LoadedSegment, is_quick_to_load};
use super::masks::MaskCache;
use super::protocol::{
    EncodedRows, EncodedSchema, FindPart, PartBatch, PreloadPatchFiles, PreloadRequest, RankOutput,
    RankPart, Refusal, TakePart, add_part_route,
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

/// The segments of a part, with their snapshot and their loaded patches.
struct PartSegments {
    snapshot: Arc<Snapshot>,
    segments: Vec<Arc<LoadedSegment>>,
    patch_lists: Vec<PatchList>,
}

impl PartSegments {
    fn encode_rows(&self, rows: &[(usize, usize)], columns: &[usize]) -> Result<EncodedRows> {
        let segments: Vec<_> = self.segments.iter().map(|segment| &segment.rows).collect();
        let (patch_lists, schema) = (Vec::from_iter(&self.patch_lists), &self.snapshot.schema);
        EncodedRows::encode(&gather_patched_rows(&segments, &patch_lists, schema, rows, columns)?)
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
        let patch_files = self.tables.patch_files().clone();
        router.add(move |PreloadPatchFiles { files }| {
            let patch_files = patch_files.clone();
            async move {
                let read = async |file| patch_files.read_values(&PatchValues::File(file)).await;
                try_join_all(files.into_iter().map(read)).await.map(drop)
            }
        });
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
        let loaded = self.load_part(part.snapshot, &part.segments, batch.waits_for_loads).await?;
        let PartSegments { snapshot, segments, patch_lists } = &loaded;
        let mut targets = Vec::with_capacity(segments.len());
        for segment in segments {
            let entry = snapshot.get_segment(segment.id)?;
            let live = self.masks.get_live_mask(segment, &entry.deleted).await?;
            targets.push(ScanTarget { index: segment.get_index(), filter: None, live });
        }
        if let Some(filter) = &part.filter {
            let max_backlog = self.config.get_max_backlog(part.priority);
            let masks = self.masks.get_filter_masks(
                segments,
                patch_lists,
                &snapshot.schema,
                filter,
                max_backlog,
            );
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
        Ok((loaded, queries.collect()))
    }

    async fn take_rows(
        self: Arc<Self>,
        part: TakePart,
        waits_for_loads: bool,
    ) -> Result<EncodedRows, Refusal> {
        let loaded = self.load_part(part.snapshot, &part.segments, waits_for_loads).await?;
        let row_count: usize = part.positions.iter().map(Vec::len).sum();
        let encode_rows = move || {
            let rows: Vec<_> = (part.positions.iter().enumerate())
                .flat_map(|(index, positions)| {
                    positions.iter().map(move |&row| (index, row as usize))
                })
                .collect();
            loaded.encode_rows(&rows, &part.columns)
        };
        Ok(run_computation(row_count > MAX_INLINE_TAKE_ROW_COUNT, encode_rows).await?)
    }

    async fn find_rows(
        self: Arc<Self>,
        part: FindPart,
        waits_for_loads: bool,
    ) -> Result<Vec<RoaringBitmap>, Refusal> {
        let PartSegments { snapshot, segments, patch_lists } =
            self.load_part(part.snapshot, &part.segments, waits_for_loads).await?;
        let match_rows = move || match &part.selector {
            RowSelector::Ids(ids) => {
                Ok(segments.iter().map(|segment| segment.rows.find_ids(ids)).collect())
            }
            RowSelector::Predicate(text) => {
                let predicate = Predicate::parse(text, &snapshot.schema)?;
                (segments.iter().zip(&patch_lists))
                    .map(|(segment, patches)| {
                        segment.rows.find_matches(&snapshot.schema, patches, &predicate)
                    })
                    .collect()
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

    async fn load_part(
        &self,
        snapshot_id: SnapshotId,
        segment_ids: &[FileId],
        waits_for_loads: bool,
    ) -> Result<PartSegments, Refusal> {
        let snapshot = self.get_snapshot(snapshot_id, segment_ids, waits_for_loads).await?;
        let entries = segment_ids.iter().map(|&id| {
            snapshot.get_segment(id).map(|entry| (entry.segment, entry.patches.clone()))
        });
        let (references, patch_lists): (Vec<_>, Vec<_>) = entries.collect::<Result<_>>()?;
        let segments = self.get_segments(&snapshot.schema, &references, waits_for_loads).await?;
        let unloaded =
            segments.iter().zip(&patch_lists).filter(|(_, patches)| !patches.is_loaded());
        let loads = Vec::from_iter(unloaded.map(|(segment, patches)| {
            patches.load_values(self.tables.patch_files(), &snapshot.schema, &segment.rows)
        }));
        try_join_all(loads).await?;
        Ok(PartSegments { snapshot, segments, patch_lists })
    }

    async fn get_snapshot(
        &self,
        snapshot_id: SnapshotId,
        segment_ids: &[FileId],
        waits_for_loads: bool,
    ) -> Result<Arc<Snapshot>, Refusal> {
        let tables = self.tables.clone();
        let mut load = Box::pin(async move { tables.get_snapshot(snapshot_id).await });
        if waits_for_loads {
            return Ok(load.await?);
        }
        if let Ok(snapshot) = timeout(QUICK_LOAD_TIMEOUT, &mut load).await {
            return Ok(snapshot?);
        }
        // The load continues, so that later requests find the snapshot cached.
        tokio::spawn(load);
        Err(Refusal::Loading(segment_ids.to_vec()))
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
