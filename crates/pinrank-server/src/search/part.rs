//! Resolves a part to loaded segments.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use pinrank_core::{Error, Result, SnapshotId};
use pinrank_rpc::trace::measure_phase;
use pinrank_table::{PatchList, SegmentEntry, SegmentRef, Snapshot};
use tokio::time::{sleep, timeout};

use super::loaded_segment::LoadedSegment;
use super::placement::compute_digest;
use super::protocol::{Part, PartOutput, PartResult, Refusal, SegmentSelection};
use super::segment_loader::{TableSegment, is_quick_to_load};
use super::segment_patches::PatchPin;
use super::segment_rows::gather_rows;
use super::service::SearchService;

/// How long a part waits for the snapshot or the small segments of a recent commit, which other
/// groups are unlikely to have sooner.
const QUICK_LOAD_TIMEOUT: Duration = Duration::from_millis(25);

/// A part that does not fit in memory is served in groups of segments that each take at most this
/// part of the budget.
const GROUP_BUDGET_DIVISOR: usize = 4;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What an operation reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// Only IDs, so it needs no patch.
    Ids,
    /// Columns of one segment at a time.
    Rows,
    /// All segments at once.
    Scan,
}

/// All segments of a part or consecutive ones, with their snapshot.
pub(super) struct PartSegments {
    pub snapshot: Arc<Snapshot>,
    /// The number of the part's segments before these.
    pub offset: usize,
    /// The index of each segment in the snapshot.
    pub indexes: Vec<u32>,
    pub segments: Vec<Arc<LoadedSegment>>,
    /// The loaded patches of each segment. It is empty under [`Access::Ids`].
    pub patch_lists: Vec<PatchList>,
    /// Keeps the values of `patch_lists` loaded.
    patch_pins: Vec<PatchPin>,
}

impl PartSegments {
    /// Returns segments whose patches are not loaded.
    pub fn new(
        snapshot: Arc<Snapshot>,
        offset: usize,
        indexes: Vec<u32>,
        segments: Vec<Arc<LoadedSegment>>,
    ) -> Self {
        let (patch_lists, patch_pins) = Default::default();
        Self { snapshot, offset, indexes, segments, patch_lists, patch_pins }
    }

    pub fn list_entries(&self) -> impl Iterator<Item = &SegmentEntry> {
        self.indexes.iter().map(|&index| &*self.snapshot.segments[index as usize])
    }

    /// Returns whether reading rows may wait for a disk.
    pub fn reads_files(&self) -> bool {
        self.segments.iter().any(|segment| segment.reads_files())
    }

    /// Returns `columns` of `rows`, each of which is an index into `segments` and a position.
    pub fn gather_rows(&self, rows: &[(usize, usize)], columns: &[usize]) -> Result<RecordBatch> {
        gather_rows(&self.segments, &self.patch_lists, &self.snapshot.schema, rows, columns)
    }
}

impl SearchService {
    /// Loads the segments of `part`, and returns the outputs of `serve`. There is one, unless the
    /// segments do not fit in memory together: takedowns and exports must work even then.
    pub async fn serve_part<O, T, F: Future<Output = Result<T>>>(
        &self,
        part: &Part<O>,
        access: Access,
        serve: impl Fn(Arc<PartSegments>) -> F,
    ) -> PartResult<Vec<T>> {
        let snapshot = self.get_snapshot(part.snapshot, part.waits_for_loads);
        let snapshot = measure_phase("snapshot", snapshot).await?;
        let indexes = self.select_segments(&snapshot, &part.selection);
        let get_reference = |&index: &u32| match snapshot.segments.get(index as usize) {
            Some(entry) => Ok(entry.segment),
            None => Err(Error::internal(format!("the snapshot has no segment {index}"))),
        };
        let references: Vec<_> = indexes.iter().map(get_reference).collect::<Result<_>>()?;
        let (mut outputs, mut offset) = (Vec::with_capacity(1), 0);
        while outputs.is_empty() || offset < references.len() {
            let waits_for_loads = part.waits_for_loads || offset > 0;
            let segments =
                self.get_segments(&snapshot, &references[offset..], access, waits_for_loads);
            let segments = measure_phase("load", segments).await?;
            let indexes = indexes[offset..][..segments.len()].to_vec();
            let mut loaded = PartSegments::new(snapshot.clone(), offset, indexes, segments);
            if access != Access::Ids {
                self.load_patches(&mut loaded).await?;
            }
            let loaded = Arc::new(loaded);
            match serve(loaded.clone()).await {
                // The next attempt loads those segments from the storage.
                Err(_) if loaded.segments.iter().any(|segment| segment.is_damaged()) => continue,
                output => outputs.push(output?),
            }
            offset += loaded.segments.len();
        }
        let segment_ids = references.iter().map(|segment| segment.file.id);
        Ok(PartOutput {
            digest: compute_digest(indexes.into_iter().zip(segment_ids)),
            output: outputs,
        })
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

    pub async fn load_patches(&self, loaded: &mut PartSegments) -> Result<()> {
        loaded.patch_lists = loaded.list_entries().map(|entry| entry.patches.clone()).collect();
        let PartSegments { snapshot, segments, patch_lists, .. } = &*loaded;
        loaded.patch_pins = self.patch_loader.load_patches(snapshot, segments, patch_lists).await?;
        Ok(())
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

    /// Returns all `segments`, or the first few if they do not fit in memory together.
    async fn get_segments(
        &self,
        snapshot: &Snapshot,
        mut segments: &[SegmentRef],
        access: Access,
        mut waits_for_loads: bool,
    ) -> Result<Vec<Arc<LoadedSegment>>, Refusal> {
        if let Some(loaded) = self.segments.find_loaded_segments(segments) {
            return Ok(loaded);
        }
        let estimate_bytes =
            |segments| self.segments.estimate_required_bytes(&snapshot.schema, segments);
        let (required_bytes, budget_bytes) = (estimate_bytes(segments), self.segments.budget_bytes);
        if required_bytes > budget_bytes {
            if access == Access::Scan {
                return Err(Refusal::Failed(Error::overloaded(format!(
                    "a search node needs {required_bytes} bytes for its segments of this table, but has \
                     {budget_bytes}; add search nodes, raise --search-memory or delete rows"
                ))));
            }
            while segments.len() > 1
                && estimate_bytes(segments) > budget_bytes / GROUP_BUDGET_DIVISOR
            {
                segments = &segments[..segments.len() / 2];
            }
            // Waiting for all of them to be loaded would never end.
            waits_for_loads = true;
        }
        let start_load = |&segment| self.segments.start_load(&TableSegment::new(snapshot, segment));
        let loads: Vec<_> = loop {
            match segments.iter().map(start_load).collect() {
                Ok(loads) => break loads,
                Err(error) if access == Access::Scan => return Err(error.into()),
                // Other requests use the memory. This one holds none while it waits.
                Err(_) => sleep(MEMORY_POLL_INTERVAL).await,
            }
            (segments, waits_for_loads) = (&segments[..segments.len().div_ceil(2)], true);
        };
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
        let shards = missing.iter().map(|segment| segment.shard);
        Err(Refusal::Loading(shards.collect()))
    }
}
