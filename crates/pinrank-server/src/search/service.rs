//! The handlers of the requests that coordinators send to a search node.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pinrank_core::api::RowSelector;
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{Error, Predicate, Result, TableSchema};
use pinrank_index::{Hit, ScanQuery};
use pinrank_rpc::Router;
use pinrank_rpc::trace::measure_phase;
use pinrank_table::{PatchValues, SegmentRef, Tables};
use roaring::RoaringBitmap;
use tokio::time::timeout;

use super::SearchConfig;
use super::hit_lists::HitLists;
use super::masks::MaskCache;
use super::part::PartSegments;
use super::part_route::{PartServer, add_part_route};
use super::placement::ShardMapCache;
use super::protocol::{
    EncodedRows, FindIds, FindRows, Part, PartResult, PreloadPatchFiles, PreloadSegments,
    PreloadShards, RankOutput, RankRows, SegmentSelection, TakeRows,
};
use super::scheduler::Scheduler;
use super::segment_cache::SegmentCache;

/// How long a preload evaluates frequent filters on each of its segments.
const MASK_PRECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(1);
/// Takes of at most this many rows run without a thread switch.
const MAX_INLINE_TAKE_ROW_COUNT: usize = 256;
/// Encoding this many hits, or looking up an ID in a segment a tenth as often, takes about half a
/// millisecond.
const MAX_INLINE_HIT_COUNT: usize = 1 << 17;
/// Most hits of a node are not in the result, so the coordinator takes larger rows separately.
const MAX_HIT_ROWS_BYTES: usize = 256 << 10;

pub(super) struct SearchService {
    pub config: SearchConfig,
    pub tables: Tables,
    pub segments: Arc<SegmentCache>,
    pub shard_maps: ShardMapCache,
    pub masks: MaskCache,
    pub scheduler: Scheduler,
}

impl PartServer for SearchService {
    fn estimate_backlog(&self) -> Duration {
        self.scheduler.estimate_backlog()
    }

    fn start_queued_work(&self) {
        self.scheduler.start_passes();
    }
}

impl SearchService {
    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        add_part_route(router, self, Self::rank_rows);
        add_part_route(router, self, Self::take_rows);
        add_part_route(router, self, Self::find_rows);
        add_part_route(router, self, Self::find_ids);
        let service = self.clone();
        router.add(move |PreloadSegments { schema, segments }| {
            service.clone().preload_segments(schema, segments)
        });
        let service = self.clone();
        router.add(move |request| service.clone().preload_shards(request));
        let patch_files = self.tables.patch_files().clone();
        router.add(move |PreloadPatchFiles { files }| {
            let patch_files = patch_files.clone();
            async move {
                let read = async |file| patch_files.read_values(&PatchValues::File(file)).await;
                try_join_all(files.into_iter().map(read)).await.map(drop)
            }
        });
    }

    async fn rank_rows(self: Arc<Self>, part: Part<RankRows>) -> PartResult<RankOutput> {
        let (loaded, operation) = (self.load_part(&part).await?, &part.operation);
        let targets = measure_phase("masks", self.create_targets(&loaded, operation)).await?;
        let queries = operation.queries.iter().map(|query| ScanQuery {
            vector: query.decode_vector(),
            k: operation.quota,
            min_score: query.min_score,
            targets: targets.clone(),
        });
        let receivers = self.scheduler.push_queries(queries.collect(), operation.priority)?;
        let scan = async {
            let mut hit_lists = Vec::with_capacity(receivers.len());
            for receiver in receivers {
                hit_lists.push(receiver.await.ok()?);
            }
            Some(hit_lists)
        };
        let hit_lists = (measure_phase("scan", scan).await)
            .ok_or_else(|| Error::internal("a scan pass panicked"))?;
        let rows = encode_attached_rows(&loaded, &hit_lists, operation)?;
        let is_expensive = hit_lists.iter().map(Vec::len).sum::<usize>() > MAX_INLINE_HIT_COUNT;
        let encode_hits = move || {
            let hit_lists = HitLists::encode(&hit_lists, &loaded.indexes);
            Ok(loaded.create_output(RankOutput { hit_lists, rows }))
        };
        Ok(run_computation(is_expensive, encode_hits).await?)
    }

    async fn take_rows(self: Arc<Self>, part: Part<TakeRows>) -> PartResult<EncodedRows> {
        let (loaded, TakeRows { positions, columns, .. }) =
            (self.load_part(&part).await?, part.operation);
        let row_count: usize = positions.iter().map(Vec::len).sum();
        let encode_rows = move || {
            let rows: Vec<_> = (positions.iter().enumerate())
                .flat_map(|(index, positions)| {
                    positions.iter().map(move |&row| (index, row as usize))
                })
                .collect();
            Ok(loaded.create_output(loaded.encode_rows(&rows, &columns)?))
        };
        Ok(run_computation(row_count > MAX_INLINE_TAKE_ROW_COUNT, encode_rows).await?)
    }

    async fn find_rows(self: Arc<Self>, part: Part<FindRows>) -> PartResult<Vec<RoaringBitmap>> {
        let loaded = self.load_part(&part).await?;
        let match_rows = move || {
            let PartSegments { snapshot, segments, patch_lists, .. } = &loaded;
            let matches = match &part.operation.selector {
                RowSelector::Ids(ids) => {
                    segments.iter().map(|segment| segment.rows.find_ids(ids)).collect()
                }
                RowSelector::Predicate(text) => {
                    let predicate = Predicate::parse(text, &snapshot.schema)?;
                    (segments.iter().zip(patch_lists))
                        .map(|(segment, patches)| {
                            segment.rows.find_matches(&snapshot.schema, patches, &predicate)
                        })
                        .collect::<Result<_>>()?
                }
            };
            Ok(loaded.create_output(matches))
        };
        Ok(run_blocking(match_rows).await?)
    }

    /// A takedown waits for this, so it uses no queue, no patch and usually no other thread.
    async fn find_ids(self: Arc<Self>, part: Part<FindIds>) -> PartResult<Vec<(i64, u32, u32)>> {
        let (loaded, ids) = (self.load_segments(&part).await?, part.operation.ids);
        let is_expensive = ids.len() * loaded.segments.len() > MAX_INLINE_HIT_COUNT / 10;
        let find_live_rows = move || {
            let mut rows = Vec::new();
            for ((segment, entry), &index) in
                loaded.segments.iter().zip(loaded.list_entries()).zip(&loaded.indexes)
            {
                let positions = segment.rows.find_ids(&ids) - &*entry.deleted;
                let get_id = |position: u32| segment.rows.ids()[position as usize];
                rows.extend(positions.iter().map(|position| (get_id(position), index, position)));
            }
            Ok(loaded.create_output(rows))
        };
        Ok(run_computation(is_expensive, find_live_rows).await?)
    }

    async fn preload_shards(self: Arc<Self>, request: PreloadShards) -> Result<()> {
        let snapshot = self.tables.get_snapshot(request.snapshot).await?;
        let selection = SegmentSelection::Shards { ids: request.shards, excluded: Arc::default() };
        let indexes = self.select_segments(&snapshot, &selection);
        let segments = indexes.iter().map(|&index| snapshot.segments[index as usize].segment);
        self.preload_segments(snapshot.schema.clone(), segments.collect()).await
    }

    async fn preload_segments(
        self: Arc<Self>,
        schema: Arc<TableSchema>,
        segments: Vec<SegmentRef>,
    ) -> Result<()> {
        let start_preload = |segment| self.segments.start_preload(&schema, segment);
        let loads: Vec<_> = segments.iter().map(start_preload).collect();
        for segment in try_join_all(loads).await? {
            let precomputation = self.masks.precompute_masks(&segment, &schema);
            let _ = timeout(MASK_PRECOMPUTATION_TIMEOUT, precomputation).await;
        }
        Ok(())
    }
}

/// Returns the value of [`RankOutput::rows`].
fn encode_attached_rows(
    loaded: &PartSegments,
    hit_lists: &[Vec<Hit>],
    RankRows { columns, attached_count, .. }: &RankRows,
) -> Result<Option<EncodedRows>> {
    if *attached_count == 0 {
        return Ok(None);
    }
    let hits = hit_lists.iter().flat_map(|hits| hits.iter().take(*attached_count));
    let rows = hits.map(|hit| (hit.target_index as usize, hit.position as usize));
    let rows = loaded.encode_rows(&Vec::from_iter(rows), columns)?;
    Ok((rows.count_bytes() <= MAX_HIT_ROWS_BYTES).then_some(rows))
}
