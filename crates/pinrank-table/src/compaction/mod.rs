//! Decides which segments and packs to rewrite. Each rewrite is an ordinary write.

mod blocklist;
mod full_disk;
mod packs;
mod patches;
mod policy;

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pinrank_core::{Error, ErrorCode, FileId, Result};

pub(crate) use self::blocklist::BlocklistCompaction;
use self::full_disk::IncrementalPurge;
pub(crate) use self::full_disk::PurgeKind;
use self::packs::find_sparse_packs;
pub(crate) use self::packs::{find_referencing_segments, move_blobs, read_pack_lists};
pub(crate) use self::patches::PatchCompaction;
#[cfg(test)]
pub(crate) use self::policy::tests::create_entry;
pub(crate) use self::policy::{
    Policy, TARGET_WEIGHT, compute_mergeable_weight, compute_weight, get_size_tier,
};
use crate::commit::Mutation;
use crate::{SnapshotSelector, TableSelector, TableWriter};

/// Bounds the rounds that follow rows which concurrent updates move out of the selected segments.
const MAX_ROUND_COUNT: usize = 100;
/// From this round on, a job selects its segments by their packs. Moved rows then make it stale
/// instead of escaping it, so it eventually gets exclusive admission.
const FIRST_PACK_SELECTION_ROUND: usize = 2;

impl TableWriter {
    /// Merges the small segments of `table`, rewrites segments and packs with many deleted
    /// rows, and returns the newest version.
    ///
    /// With `purge`, no file of the returned version holds any byte of a row or blob that was
    /// deleted or replaced before the call.
    pub async fn compact(&self, table: impl Into<TableSelector<'_>>, purge: bool) -> Result<u64> {
        self.run_passes(table.into(), purge.then_some(PurgeKind::Manual)).await
    }

    /// Like [`Self::compact`]. It purges if `purge` is set.
    pub(crate) async fn run_passes(
        &self,
        table: TableSelector<'_>,
        purge: Option<PurgeKind>,
    ) -> Result<u64> {
        let tables = &self.context.tables;
        let table =
            TableSelector::with_id(table.name, tables.read_selected_head(table).await?.table_id);
        // The last pass covers segments committed during the first. Those can hold the obsolete copy
        // of a deleted row; later ones cannot, because the copy's source segment is gone.
        let passes: &[Policy] = match purge {
            Some(_) => &[Policy::Purge, Policy::Purge],
            None => &[Policy::AllSegments, Policy::SparsePacks, Policy::AllSegments],
        };
        for &policy in passes {
            match (self.run_compaction(table, policy).await, &purge) {
                (Err(error), Some(kind)) if error.code == ErrorCode::Overloaded => {
                    self.purge_incrementally(table, kind, error).boxed().await?
                }
                (outcome, _) => outcome?,
            }
        }
        self.compact_metadata(table).await?;
        Ok(tables.read_selected_head(table).await?.version)
    }

    /// Compacts the patch lists and the bars that have grown too long.
    pub(crate) async fn compact_metadata(&self, table: TableSelector<'_>) -> Result<()> {
        let head = self.context.tables.get_head(table.name).await?;
        for segments in patches::plan_patch_compactions(&head) {
            self.commit_mutation(table, Mutation::CompactPatches { segments }).await?;
        }
        if blocklist::needs_compaction(&head.blocklist) {
            self.commit_mutation(table, Mutation::CompactBlocklist).await?;
        }
        let newest = self.context.tables.get_head(table.name).await?;
        for segment_id in patches::plan_patch_rewrites(&head, &newest) {
            let (segments, packs) = (Some([segment_id].into()), BTreeSet::new());
            self.commit_mutation(table, Mutation::Compact { segments, packs, is_purge: false })
                .await?;
        }
        Ok(())
    }

    /// A job occupies one worker, and then waits for the search nodes that index its output. Those
    /// limit their own background work, so one job for each only keeps them from idling.
    fn count_concurrent_jobs(&self) -> usize {
        let search_node_count =
            self.context.membership.get_nodes().iter().filter(|node| node.roles.search).count();
        search_node_count.min(self.list_rewriters().len()).max(1)
    }

    /// Returns when the segments and packs that `policy` selects in the head are no longer in it.
    pub(crate) async fn run_compaction(
        &self,
        table: TableSelector<'_>,
        policy: Policy,
    ) -> Result<()> {
        self.run_rounds(table, policy, None).await
    }

    /// With `incremental_purge`, it rewrites one segment at a time, and merges none.
    async fn run_rounds(
        &self,
        table: TableSelector<'_>,
        policy: Policy,
        incremental_purge: Option<&IncrementalPurge<'_>>,
    ) -> Result<()> {
        let (tables, is_disk_full) = (&self.context.tables, incremental_purge.is_some());
        let mut packs = BTreeSet::new();
        for round in 0..MAX_ROUND_COUNT {
            let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
            let search = async {
                if round == 0 {
                    packs.extend(find_sparse_packs(&self.context, pin.snapshot(), policy).await?);
                }
                let segments = pin.snapshot().list_segments();
                find_referencing_segments(tables.storage(), segments, &packs).await
            };
            let referencing = match search.await {
                // A pin does not protect the files of a dropped table.
                Err(error) => return tables.read_selected_head(table).await.and(Err(error)),
                Ok(referencing) => referencing,
            };
            let round_policy = if round == 0 { policy } else { Policy::SparsePacks };
            let plan_jobs =
                |segments| round_policy.plan_jobs(segments, |id| referencing.contains_key(&id));
            let jobs = match is_disk_full {
                true => pin.snapshot().segments.chunks(1).flat_map(plan_jobs).collect(),
                false => plan_jobs(&pin.snapshot().segments),
            };
            // Each job pins for itself, so that replaced files can be collected between jobs.
            drop(pin);
            let names_segments = round < FIRST_PACK_SELECTION_ROUND;
            let run_job = |segments: BTreeSet<FileId>| {
                let packs = segments
                    .iter()
                    .filter_map(|id| referencing.get(id))
                    .flatten()
                    .copied()
                    .collect();
                let segments = names_segments.then_some(segments);
                let is_purge = policy == Policy::Purge;
                async move {
                    if let Some(purge) = incremental_purge {
                        return self
                            .run_job_with_collection(table, purge, segments, packs)
                            .boxed()
                            .await;
                    }
                    self.commit_mutation(table, Mutation::Compact { segments, packs, is_purge })
                        .await
                        .map(drop)
                }
            };
            // Concurrent jobs that select by packs could rewrite the same segments.
            let job_count =
                if names_segments && !is_disk_full { self.count_concurrent_jobs() } else { 1 };
            stream::iter(jobs).map(Ok).try_for_each_concurrent(job_count, run_job).await?;
            if referencing.is_empty() {
                return Ok(());
            }
        }
        Err(Error::conflict(format!(
            "concurrent updates of table '{}' moved rows in each of {MAX_ROUND_COUNT} compaction rounds",
            table.name
        )))
    }
}
