//! Decides which segments and packs to rewrite. Each rewrite is an ordinary write.

mod bars;
mod packs;
mod patches;
mod policy;

use std::collections::BTreeSet;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use pinrank_core::{Error, FileId, Result};

pub(crate) use self::bars::BarCompaction;
use self::packs::{find_referencing_segments, find_sparse_packs};
pub(crate) use self::packs::{move_blobs, read_pack_lists};
pub(crate) use self::patches::PatchCompaction;
#[cfg(test)]
pub(crate) use self::policy::tests::create_entry;
pub(crate) use self::policy::{Policy, TARGET_WEIGHT, compute_mergeable_weight, get_size_tier};
use crate::commit::Mutation;
use crate::{SnapshotSelector, TableWriter};

/// Bounds the rounds that follow rows which concurrent updates move out of the selected segments.
const MAX_ROUND_COUNT: usize = 100;

impl TableWriter {
    /// Merges the small segments of table `name`, rewrites segments and packs with many deleted
    /// rows, and returns the newest version.
    ///
    /// With `purge`, no file of the returned version holds any byte of a row or blob that was
    /// deleted or replaced before the call.
    pub async fn compact(&self, name: &str, purge: bool) -> Result<u64> {
        // The last pass covers segments committed during the first. Those can hold the obsolete copy
        // of a deleted row; later ones cannot, because the copy's source segment is gone.
        let passes: &[Policy] = match purge {
            true => &[Policy::Purge, Policy::Purge],
            false => &[Policy::AllSegments, Policy::SparsePacks, Policy::AllSegments],
        };
        for &policy in passes {
            self.run_compaction(name, policy).await?;
        }
        self.compact_metadata(name).await?;
        Ok(self.context.tables.read_head(name).await?.version)
    }

    /// Compacts the patch lists and the bars that have grown too long.
    pub(crate) async fn compact_metadata(&self, name: &str) -> Result<()> {
        let head = self.context.tables.get_head(name).await?;
        for segments in patches::plan_patch_compactions(&head) {
            self.commit_mutation(name, Mutation::CompactPatches { segments }).await?;
        }
        if bars::needs_compaction(&head.bars) {
            self.commit_mutation(name, Mutation::CompactBars).await?;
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
    pub(crate) async fn run_compaction(&self, name: &str, policy: Policy) -> Result<()> {
        let tables = &self.context.tables;
        let mut packs = BTreeSet::new();
        for round in 0..MAX_ROUND_COUNT {
            let pin = tables.pin(name, SnapshotSelector::Latest).await?;
            if round == 0 {
                packs = find_sparse_packs(&self.context, pin.snapshot(), policy).await?;
            }
            let referencing =
                find_referencing_segments(tables.storage(), pin.snapshot(), &packs).await?;
            let round_policy = if round == 0 { policy } else { Policy::SparsePacks };
            let jobs = round_policy.plan_jobs(&pin.snapshot().segments, |segment_id| {
                referencing.contains_key(&segment_id)
            });
            // Each job pins for itself, so that replaced files can be collected between jobs.
            drop(pin);
            let run_job = |segments: BTreeSet<FileId>| {
                let packs = segments
                    .iter()
                    .filter_map(|id| referencing.get(id))
                    .flatten()
                    .copied()
                    .collect();
                self.commit_mutation(name, Mutation::Compact { segments, packs }).map_ok(drop)
            };
            stream::iter(jobs)
                .map(Ok)
                .try_for_each_concurrent(self.count_concurrent_jobs(), run_job)
                .await?;
            if referencing.is_empty() {
                return Ok(());
            }
        }
        Err(Error::conflict(format!(
            "concurrent updates of table '{name}' moved rows in each of {MAX_ROUND_COUNT} compaction rounds"
        )))
    }
}
