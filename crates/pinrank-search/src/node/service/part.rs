//! Resolves a part to loaded segments.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::try_join_all;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, SnapshotId};
use pinrank_rpc::trace::measure_phase;
use pinrank_table::{SegmentRef, Snapshot};
use tokio::sync::MutexGuard;
use tokio::time::timeout;

use super::SearchService;
use crate::node::admission::{PartOperation, PartPermit};
use crate::node::segments::loaded_segment::LoadedSegment;
use crate::node::segments::loader::{TableSegment, is_quick_to_load};
use crate::node::segments::part_segments::PartSegments;
use crate::placement::compute_digest;
use crate::protocol::{Part, PartOutput, PartResult, Refusal, SegmentSelection};

/// How long a part waits for the snapshot or the small segments of a recent commit, which other
/// groups are unlikely to have sooner.
const QUICK_LOAD_TIMEOUT: Duration = Duration::from_millis(25);

/// A scan loads the segments that do not fit in the budget one at a time. It is refused if its
/// segments need more than this many budgets, because each scan would then load most of them.
const MAX_SCANNED_BUDGET_MULTIPLE: usize = 2;
/// A request fails once it has found the local files of one segment damaged this often.
const MAX_DAMAGED_READ_COUNT: usize = 3;

/// What an operation reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    /// Only IDs, so it needs no patch.
    Ids,
    /// Columns under their patches.
    Rows,
    /// The same for a ranking, which unlike a takedown or an export may be refused.
    Scan,
}

impl SearchService {
    /// Loads the segments of `part`, and returns the outputs of `serve`. There is one, unless the
    /// segments do not fit in memory together. A part holds no permit while it waits for a load.
    pub async fn serve_part<O: PartOperation, T, F: Future<Output = Result<T>>>(
        &self,
        part: &Part<O>,
        serve: impl Fn(Arc<PartSegments>, PartPermit) -> F,
    ) -> PartResult<Vec<T>> {
        let access = O::ACCESS;
        let snapshot = self.get_snapshot(part.snapshot, part.waits_for_loads);
        let mut snapshot = measure_phase("snapshot", snapshot).await?;
        if let SegmentSelection::WithoutRows { rows, .. } = &part.selection {
            let rows = rows.clone();
            snapshot = run_blocking(move || snapshot.exclude_rows(rows)).await?;
        }
        let indexes = self.select_segments(&snapshot, &part.selection);
        let get_reference = |&index: &u32| match snapshot.segments.get(index as usize) {
            Some(entry) => Ok(entry.segment),
            None => Err(Error::internal(format!("the snapshot has no segment {index}"))),
        };
        let references: Vec<_> = indexes.iter().map(get_reference).collect::<Result<_>>()?;
        let (mut outputs, mut offset) = (Vec::with_capacity(1), 0);
        let mut damage_counts = HashMap::<_, usize>::default();
        while outputs.is_empty() || offset < references.len() {
            let waits_for_loads = part.waits_for_loads || offset > 0;
            let segments =
                self.get_segments(&snapshot, &references[offset..], access, waits_for_loads);
            let (segments, _overflow_guard) = measure_phase("load", segments).await?;
            let indexes = indexes[offset..][..segments.len()].to_vec();
            let mut loaded = PartSegments::new(snapshot.clone(), offset, indexes, segments);
            loaded.is_complete = loaded.segments.len() == references.len();
            if access != Access::Ids {
                self.load_patches(&mut loaded).await?;
            }
            let loaded = Arc::new(loaded);
            let permit = self.admit_part(part, &loaded).await?;
            let output = serve(loaded.clone(), permit).await;
            if output.is_err()
                && let Some(damaged) = loaded.segments.iter().find(|segment| segment.is_damaged())
            {
                let damage_count = damage_counts.entry(damaged.id).or_default();
                *damage_count += 1;
                if *damage_count < MAX_DAMAGED_READ_COUNT {
                    // The next attempt loads the damaged segments from the storage.
                    continue;
                }
            }
            outputs.push(output?);
            offset += loaded.segments.len();
        }
        let segment_ids = references.iter().map(|segment| segment.file.id);
        Ok(PartOutput {
            digest: compute_digest(indexes.into_iter().zip(segment_ids)),
            output: outputs,
        })
    }

    /// Waits for the memory that `part` needs for `loaded`. No queue refuses the part of a write.
    pub async fn admit_part<O: PartOperation>(
        &self,
        part: &Part<O>,
        loaded: &PartSegments,
    ) -> Result<PartPermit> {
        let has_token = part.token_id.is_some();
        let demand = part.operation.estimate_demand(loaded, has_token);
        self.admission
            .admit_part(part.token_id, demand, has_token || O::ACCESS == Access::Scan)
            .await
    }

    /// Returns the indexes of the selected segments.
    pub fn select_segments(&self, snapshot: &Snapshot, selection: &SegmentSelection) -> Vec<u32> {
        match selection {
            SegmentSelection::Segments(indexes) => indexes.clone(),
            SegmentSelection::WithoutRows { selection, .. } => {
                self.select_segments(snapshot, selection)
            }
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

    /// Returns all `segments`, or the first few if they do not fit in memory together. If not even
    /// one fits, it comes with the guard of the overflow slot.
    async fn get_segments(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        access: Access,
        waits_for_loads: bool,
    ) -> Result<(Vec<Arc<LoadedSegment>>, Option<MutexGuard<'_, ()>>), Refusal> {
        if let Some(loaded) = self.segments.find_loaded_segments(segments) {
            return Ok((loaded, None));
        }
        let sources =
            Vec::from_iter(segments.iter().map(|&item| TableSegment::new(snapshot, item)));
        if access == Access::Scan {
            self.check_scan_size(snapshot, &sources)?;
        }
        let loads = self.segments.start_loads(&sources);
        if loads.len() < segments.len() && !waits_for_loads {
            // Another replica may have these segments in memory.
            let missing = segments.iter().filter(|&segment| {
                self.segments.find_loaded_segments(slice::from_ref(segment)).is_none()
            });
            return Err(Refusal::Loading(missing.map(|segment| segment.shard).collect()));
        }
        if loads.is_empty() {
            let max_wait = match access {
                Access::Scan => self.config.batch_queue_budget,
                Access::Ids | Access::Rows => Duration::MAX,
            };
            let outcome = timeout(max_wait, self.segments.start_overflow_load(&sources[0])).await;
            let (load, guard) = outcome.map_err(|_| {
                Error::overloaded(format!(
                    "a search waited {max_wait:?} for the memory of a search node; add search nodes \
                     or raise --search-memory"
                ))
            })?;
            return Ok((vec![load.await?], Some(guard)));
        }
        let missing: Vec<_> = (segments.iter().zip(&loads))
            .filter_map(|(segment, load)| load.peek().is_none().then_some(*segment))
            .collect();
        let all_loads = try_join_all(loads);
        if waits_for_loads || missing.is_empty() {
            return Ok((all_loads.await?, None));
        }
        if missing.iter().all(is_quick_to_load)
            && let Ok(loaded) = timeout(QUICK_LOAD_TIMEOUT, all_loads).await
        {
            return Ok((loaded?, None));
        }
        let shards = missing.iter().map(|segment| segment.shard);
        Err(Refusal::Loading(shards.collect()))
    }

    /// Applies [`MAX_SCANNED_BUDGET_MULTIPLE`] to the rows that the capacity check of writes counts.
    fn check_scan_size(&self, snapshot: &Snapshot, sources: &[TableSegment]) -> Result<()> {
        let entries = sources.iter().filter_map(|item| snapshot.find_segment(item.segment.file.id));
        let compacted =
            entries.map(|entry| TableSegment::new(snapshot, entry.estimate_compacted_segment()));
        let required_bytes = self.segments.estimate_required_bytes(&Vec::from_iter(compacted));
        let budget_bytes = self.segments.budget_bytes;
        if required_bytes / MAX_SCANNED_BUDGET_MULTIPLE <= budget_bytes {
            return Ok(());
        }
        Err(Error::overloaded(format!(
            "a search node needs {required_bytes} bytes for its segments of this table, but has \
             {budget_bytes}; add search nodes, raise --search-memory or delete rows"
        )))
    }
}
