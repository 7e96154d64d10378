//! Resolves a part to loaded segments, and those to the targets of a scan.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pinrank_core::{Error, Result, SnapshotId, TableSchema};
use pinrank_index::ScanTarget;
use pinrank_rpc::trace::measure_phase;
use pinrank_table::{PatchList, SegmentEntry, SegmentRef, Snapshot, gather_patched_rows};
use tokio::time::timeout;

use super::loaded_segment::{LoadedSegment, is_quick_to_load};
use super::placement::{ShardId, compute_digest};
use super::protocol::{EncodedRows, Part, PartOutput, RankRows, Refusal, SegmentSelection};
use super::service::SearchService;

/// How long a part waits for the snapshot or the small segments of a recent commit, which other
/// groups are unlikely to have sooner.
const QUICK_LOAD_TIMEOUT: Duration = Duration::from_millis(25);

/// The segments of a part, with their snapshot.
pub(super) struct PartSegments {
    pub snapshot: Arc<Snapshot>,
    /// The index of each segment in the snapshot.
    pub indexes: Vec<u32>,
    pub segments: Vec<Arc<LoadedSegment>>,
    /// The loaded patches of each segment. It is empty until [`SearchService::load_patches`].
    pub patch_lists: Vec<PatchList>,
}

impl PartSegments {
    pub fn list_entries(&self) -> impl Iterator<Item = &SegmentEntry> {
        self.indexes.iter().map(|&index| &*self.snapshot.segments[index as usize])
    }

    /// Encodes `columns` of `rows`, each of which is an index into `segments` and a position.
    pub fn encode_rows(&self, rows: &[(usize, usize)], columns: &[usize]) -> Result<EncodedRows> {
        let segments: Vec<_> = self.segments.iter().map(|segment| &segment.rows).collect();
        let (patch_lists, schema) = (Vec::from_iter(&self.patch_lists), &self.snapshot.schema);
        EncodedRows::encode(&gather_patched_rows(&segments, &patch_lists, schema, rows, columns)?)
    }

    /// Returns `output` with the proof that it comes from these segments.
    pub fn create_output<T>(&self, output: T) -> PartOutput<T> {
        let segment_ids = self.segments.iter().map(|segment| segment.id);
        PartOutput { digest: compute_digest(self.indexes.iter().copied().zip(segment_ids)), output }
    }
}

impl SearchService {
    /// Returns the segments of `part` with their patches.
    pub async fn load_part<O>(&self, part: &Part<O>) -> Result<PartSegments, Refusal> {
        let mut loaded = self.load_segments(part).await?;
        self.load_patches(&mut loaded).await?;
        Ok(loaded)
    }

    /// Returns the segments of `part` without their patches.
    pub async fn load_segments<O>(&self, part: &Part<O>) -> Result<PartSegments, Refusal> {
        let snapshot = self.get_snapshot(part.snapshot, part.waits_for_loads);
        let snapshot = measure_phase("snapshot", snapshot).await?;
        let indexes = self.select_segments(&snapshot, &part.selection);
        let get_reference = |&index: &u32| match snapshot.segments.get(index as usize) {
            Some(entry) => Ok(entry.segment),
            None => Err(Error::internal(format!("the snapshot has no segment {index}"))),
        };
        let references: Vec<_> = indexes.iter().map(get_reference).collect::<Result<_>>()?;
        let segments = self.get_segments(&snapshot.schema, &references, part.waits_for_loads);
        let segments = measure_phase("load", segments).await?;
        Ok(PartSegments { snapshot, indexes, segments, patch_lists: Vec::new() })
    }

    /// Returns the indexes of the selected segments.
    pub fn select_segments(&self, snapshot: &Snapshot, selection: &SegmentSelection) -> Vec<u32> {
        match selection {
            SegmentSelection::Segments(indexes) => indexes.clone(),
            SegmentSelection::Shards { ids, excluded } => {
                let shards = self.shard_maps.get_shards(snapshot);
                (ids.iter().filter_map(|&id| shards.find_shard(id)))
                    .flat_map(|shard| shard.segment_indexes.iter().copied())
                    .filter(|index| excluded.binary_search(index).is_err())
                    .collect()
            }
        }
    }

    async fn load_patches(&self, loaded: &mut PartSegments) -> Result<()> {
        loaded.patch_lists = loaded.list_entries().map(|entry| entry.patches.clone()).collect();
        let PartSegments { snapshot, segments, patch_lists, .. } = &*loaded;
        let unloaded = segments.iter().zip(patch_lists).filter(|(_, patches)| !patches.is_loaded());
        let loads = Vec::from_iter(unloaded.map(|(segment, patches)| {
            patches.load_values(self.tables.patch_files(), &snapshot.schema, &segment.rows)
        }));
        try_join_all(loads).await.map(drop)
    }

    /// Returns the live rows of each segment that match the filter of `operation`.
    pub async fn create_targets(
        &self,
        loaded: &PartSegments,
        operation: &RankRows,
    ) -> Result<Arc<[ScanTarget]>> {
        let PartSegments { snapshot, segments, patch_lists, .. } = loaded;
        let mut targets = Vec::with_capacity(segments.len());
        for (segment, &index) in segments.iter().zip(&loaded.indexes) {
            let deleted = &snapshot.segments[index as usize].deleted;
            let live = self.masks.get_live_mask(segment, deleted).await?;
            targets.push(ScanTarget { index: segment.get_index(), filter: None, live });
        }
        if let Some(filter) = &operation.filter {
            let max_backlog = self.config.get_max_backlog(operation.priority);
            let masks = self.masks.get_filter_masks(
                segments,
                patch_lists,
                &snapshot.schema,
                filter,
                max_backlog,
            );
            let masks = masks.await?;
            targets.iter_mut().zip(masks).for_each(|(target, mask)| target.filter = Some(mask));
        }
        Ok(targets.into())
    }

    async fn get_snapshot(
        &self,
        snapshot_id: SnapshotId,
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
        Err(Refusal::Loading(Vec::new()))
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
        let shards = missing.iter().map(|segment| ShardId::from_segment(segment.file.id));
        Err(Refusal::Loading(shards.collect()))
    }
}
