//! Purges a table in small jobs when the disks have no space for the output of ordinary ones.

use std::collections::BTreeSet;

use pinrank_catalog::Revision;
use pinrank_core::{Error, ErrorCode, FileId, Result, RowIds};

use super::{Policy, PurgeKind, Targets};
use crate::commit::Mutation;
use crate::{TableSelector, TableWriter};

const MAX_PACKS_PER_JOB: usize = 64;

pub(super) struct IncrementalPurge<'a> {
    kind: &'a PurgeKind,
    /// The `OVERLOADED` error of the ordinary jobs.
    cause: Error,
}

impl TableWriter {
    /// Like one pass of a purge of `ids` or of all rows, without merges. The jobs that precede a failure stay
    /// committed, so a repeat continues once their sources have been collected.
    pub(super) async fn purge_incrementally(
        &self,
        table: TableSelector<'_>,
        ids: Option<&RowIds>,
        kind: &PurgeKind,
        cause: Error,
    ) -> Result<()> {
        let purge = &IncrementalPurge { kind, cause };
        let mut packs = self.find_purge_targets(table, ids).await?.packs;
        // A job also copies the segments that reference its packs, so it takes as many as fit.
        let mut pack_count = 1;
        while !packs.is_empty() {
            pack_count = pack_count.min(packs.len()).min(MAX_PACKS_PER_JOB);
            let job_packs = packs[..pack_count].iter().copied().collect();
            match self.run_job_with_collection(table, purge, None, job_packs).await {
                Ok(()) => {
                    packs.drain(..pack_count);
                    pack_count *= 2;
                }
                Err(error) if error.code == ErrorCode::Overloaded && pack_count > 1 => {
                    pack_count /= 2
                }
                // The smallest step is one pack and one of its segments.
                Err(error) if error.code == ErrorCode::Overloaded => {
                    let packs = vec![packs.remove(0)];
                    let targets = Targets { packs, ..Targets::new(Policy::SparsePacks) };
                    self.run_rounds(table, &targets, Some(purge)).await?
                }
                Err(error) => return Err(error),
            }
        }
        self.run_rounds(table, &self.find_purge_targets(table, ids).await?, Some(purge)).await
    }

    /// Commits one job of a purge. If it does not fit, it is repeated once after a collection.
    ///
    /// It refuses a job whose sources could not be collected afterwards. The output would stay in
    /// the disks' reserve, which repairs and the erasures of other tables need.
    ///
    /// Steady readers always have a lease. So an erasure accepts those that follow its takedown, and
    /// waits before each job for the leases of earlier sources. A lease thus keeps those of only one job,
    /// also across restarts and erasures.
    pub(super) async fn run_job_with_collection(
        &self,
        table: TableSelector<'_>,
        purge: &IncrementalPurge<'_>,
        segments: Option<BTreeSet<FileId>>,
        packs: BTreeSet<FileId>,
    ) -> Result<()> {
        let tables = &self.context.tables;
        let erasure_version = match purge.kind {
            PurgeKind::Manual => None,
            PurgeKind::Erasure { version, .. } => Some(*version),
        };
        let run_job = || async {
            if let Some(blocker) = tables.find_collection_blocker(table, erasure_version).await? {
                return Err(Error::overloaded(format!(
                    "{}; table '{}' cannot be purged in smaller steps while {blocker}",
                    purge.cause.message, table.name
                )));
            }
            if let PurgeKind::Erasure { blockers, .. } = purge.kind {
                tables.wait_for_earlier_leases(table, blockers).await?;
            }
            let (segments, packs) = (segments.clone(), packs.clone());
            let mutation = Mutation::Compact { segments, packs, is_purge: true };
            self.commit_mutation(table, mutation).await.map(drop)
        };
        match run_job().await {
            Err(error) if error.code == ErrorCode::Overloaded => {}
            outcome => return outcome,
        }
        // This waits for the fence of the failed upload, whose tombstones the collection then applies.
        tables.storage().list_upload_blockers(Revision::MAX).await?;
        tables.collect_replaced_files(table, erasure_version.is_some()).await?;
        run_job().await
    }
}
