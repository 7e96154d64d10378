//! Decides which segments and packs to rewrite. Each rewrite is an ordinary write.

mod background;
mod blocklist;
mod erased_values;
mod full_disk;
mod packs;
mod patches;
mod policy;
mod purge;
mod purge_step;
mod sparse_packs;

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pinrank_core::{Error, FileId, Result};

pub(crate) use self::blocklist::BlocklistCompaction;
pub(crate) use self::erased_values::ConfinedFiles;
use self::full_disk::IncrementalPurge;
pub(crate) use self::packs::move_blobs;
pub(crate) use self::patches::PatchCompaction;
#[cfg(test)]
pub(crate) use self::policy::tests::create_entry;
pub(crate) use self::policy::{
    Policy, TARGET_WEIGHT, compute_mergeable_weight, compute_weight, get_size_tier,
};
pub(crate) use self::purge::PurgeKind;
pub(crate) use self::purge_step::{PurgeEdit, PurgeStep};
pub(crate) use self::sparse_packs::PackScan;
use crate::commit::Mutation;
use crate::{SnapshotSelector, TableSelector, TableWriter};

/// Bounds the rounds that follow rows which concurrent updates move out of the selected segments.
const MAX_ROUND_COUNT: usize = 100;
/// From this round on, a job selects its segments by their packs. Moved rows then make it stale
/// instead of escaping it, so it eventually gets exclusive admission.
const FIRST_PACK_SELECTION_ROUND: usize = 2;
/// A worker writes two outputs at once, while two more wait for their search nodes.
const JOBS_PER_WORKER: usize = 4;
/// A search node indexes several outputs at once, and busy workers take as long to write them.
const JOBS_PER_SEARCH_NODE: usize = 8;

/// What one compaction rewrites.
struct Targets {
    /// Selects segments by their metadata.
    policy: Policy,
    /// Further segments.
    segments: BTreeSet<FileId>,
    /// The packs whose live blobs move. So their segments are rewritten too.
    packs: Vec<FileId>,
}

impl Targets {
    fn new(policy: Policy) -> Self {
        Self { policy, segments: BTreeSet::new(), packs: Vec::new() }
    }
}

impl TableWriter {
    /// Merges the small segments of `table`, rewrites segments and packs with many deleted
    /// rows, and returns the newest version.
    ///
    /// With `purge`, no file of the returned version holds any byte of a row or blob that was
    /// deleted or replaced before the call.
    pub async fn compact(&self, table: impl Into<TableSelector<'_>>, purge: bool) -> Result<u64> {
        let (tables, table) = (&self.context.tables, table.into());
        let table =
            TableSelector::with_id(table.name, tables.read_selected_head(table).await?.table_id);
        if purge {
            self.purge_all_rows(table, &PurgeKind::Manual).await?;
        } else {
            self.run_compaction(table, Policy::AllSegments).await?;
            self.compact_sparse_packs(table, &mut PackScan::default()).await?;
            self.run_compaction(table, Policy::AllSegments).await?;
            self.compact_metadata(table).await?;
        }
        Ok(tables.read_selected_head(table).await?.version)
    }

    /// Rewrites the packs that have become sparse since `scan`, and then advances that.
    pub(crate) async fn compact_sparse_packs(
        &self,
        table: TableSelector<'_>,
        scan: &mut PackScan,
    ) -> Result<()> {
        let tables = &self.context.tables;
        let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let found = scan.find_sparse_packs(tables, pin.snapshot()).await;
        let (packs, next_scan) = self.report_dropped_table(table, found).await?;
        drop(pin);
        if !packs.is_empty() {
            let targets = Targets { packs, ..Targets::new(Policy::SparsePacks) };
            self.run_rounds(table, &targets, None).await?;
        }
        *scan = next_scan;
        Ok(())
    }

    /// Replaces the error of a read by the drop of `table`, whose files no pin protects.
    async fn report_dropped_table<T>(
        &self,
        table: TableSelector<'_>,
        read: Result<T>,
    ) -> Result<T> {
        if read.is_err() {
            self.context.tables.read_selected_head(table).await?;
        }
        read
    }

    /// Compacts the patch lists, the bars and the dropped blob index that have grown too long.
    pub(crate) async fn compact_metadata(&self, table: TableSelector<'_>) -> Result<()> {
        let head = self.context.tables.get_head(table.name).await?;
        for segments in patches::plan_patch_compactions(&head) {
            self.commit_mutation(table, Mutation::CompactPatches { segments }).await?;
        }
        self.compact_blocklist(table, &head).await?;
        let newest = self.context.tables.get_head(table.name).await?;
        for segment_id in patches::plan_patch_rewrites(&head, &newest) {
            let (segments, packs) = (Some([segment_id].into()), BTreeSet::new());
            self.commit_mutation(table, Mutation::Compact { segments, packs, is_purge: false })
                .await?;
        }
        self.merge_index_files(table, false).await
    }

    /// A job occupies one worker, and then one node of each search group, which loads and indexes its
    /// output. Both limit their own work, so further jobs only keep them from idling.
    fn count_concurrent_jobs(&self) -> usize {
        let search_node_count = self.context.preloader.count_group_nodes();
        (JOBS_PER_SEARCH_NODE * search_node_count)
            .min(JOBS_PER_WORKER * self.list_rewriters().len())
            .max(1)
    }

    /// Returns when the segments that `policy` selects in the head are no longer in it.
    async fn run_compaction(&self, table: TableSelector<'_>, policy: Policy) -> Result<()> {
        self.run_rounds(table, &Targets::new(policy), None).await
    }

    /// With `incremental_purge`, it rewrites one segment at a time, and merges none.
    async fn run_rounds(
        &self,
        table: TableSelector<'_>,
        targets: &Targets,
        incremental_purge: Option<&IncrementalPurge<'_>>,
    ) -> Result<()> {
        let (tables, is_disk_full) = (&self.context.tables, incremental_purge.is_some());
        let packs = BTreeSet::from_iter(targets.packs.iter().copied());
        for round in 0..MAX_ROUND_COUNT {
            let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
            let referencing =
                tables.find_referencing_segments(pin.snapshot().list_segments(), &packs);
            let referencing = self.report_dropped_table(table, referencing.await).await?;
            let round_policy = if round == 0 { targets.policy } else { Policy::SparsePacks };
            let is_target = |id| referencing.contains_key(&id) || targets.segments.contains(&id);
            let plan_jobs =
                |segments| round_policy.plan_jobs(&pin.snapshot().schema, segments, is_target);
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
                async move {
                    if let Some(purge) = incremental_purge {
                        return self
                            .run_job_with_collection(table, purge, segments, packs)
                            .boxed()
                            .await;
                    }
                    self.commit_mutation(
                        table,
                        Mutation::Compact { segments, packs, is_purge: false },
                    )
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
        Err(create_round_limit_error(table))
    }
}

fn create_round_limit_error(table: TableSelector<'_>) -> Error {
    Error::conflict(format!(
        "concurrent updates of table '{}' moved rows in each of {MAX_ROUND_COUNT} compaction rounds",
        table.name
    ))
}
