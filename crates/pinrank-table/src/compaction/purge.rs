//! Purges: compactions that leave no byte of all deleted rows, or of the rows with some IDs.
//! See journal/targeted-erasure.md.

use std::collections::BTreeSet;

use futures::FutureExt;
use pinrank_catalog::FormatLevel;
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result, RowIds};
use tokio::sync::watch;

use super::sparse_packs::{find_purged_packs, list_stored_blobs};
use super::{Policy, PurgeStep, Targets};
use crate::commit::Mutation;
use crate::dropped_blobs::verify_files;
use crate::{DroppedBlobIndex, RowAddress, Snapshot, SnapshotSelector, TableSelector, TableWriter};

/// The last pass covers segments committed during the first. Those can hold the obsolete copy of a
/// deleted row; later ones cannot, because the copy's source segment is gone.
const PASS_COUNT: usize = 2;
/// Bounds the size of one request to a [`RowSource`](crate::RowSource).
const MAX_IDS_PER_LOOKUP: usize = 4096;

/// Who requested a purge.
pub(crate) enum PurgeKind {
    /// Earlier versions expire by the table's retention rule.
    Manual,
    /// Earlier versions expire whatever that rule is.
    Erasure {
        /// The first version that includes the takedown.
        version: u64,
        /// Receives the leases that the purge is waiting for.
        blockers: watch::Sender<Vec<String>>,
    },
}

impl TableWriter {
    /// Returns when no file of the head holds a byte of a deleted row with one of the sorted `ids`,
    /// and the head uses no earlier value key. Without `ids`, that covers every deleted row.
    ///
    /// A restore during the call can undo that.
    pub(crate) async fn erase_rows(
        &self,
        table: TableSelector<'_>,
        ids: Option<RowIds>,
        kind: PurgeKind,
    ) -> Result<()> {
        if let Some(ids) = &ids {
            self.discard_damaged_index(table, |index| index.list_covering_files(ids)).await?;
        }
        let head = self.context.tables.get_head(table.name).await?;
        let Some(ids) = ids.filter(|_| head.dropped_blobs.is_complete()) else {
            // The purge then removes every patch with an older key, so those keys become garbage.
            self.commit_mutation(table, Mutation::ReplaceValueKey).await?;
            return self.purge_all_rows(table, &kind).await;
        };
        self.run_purge_passes(table, Some(&ids), &kind).await?;
        self.erase_patch_values(table, &ids).await
    }

    /// Rewrites every segment and pack that holds a deleted row, a replaced value or a dead blob.
    /// That also completes the index of a table that an earlier release wrote.
    pub(super) async fn purge_all_rows(
        &self,
        table: TableSelector<'_>,
        kind: &PurgeKind,
    ) -> Result<()> {
        let tables = &self.context.tables;
        self.discard_damaged_index(table, |index| index.list_files().collect()).await?;
        let mut state = tables.get_head(table.name).await?.dropped_blobs.state;
        if state.is_none()
            && tables.catalog().read_format_level().await? >= FormatLevel::RELEASE_0_3
        {
            self.commit_purge_step(table, PurgeStep::StartIndex).await?;
            state = tables.get_head(table.name).await?.dropped_blobs.state;
        }
        self.run_purge_passes(table, None, kind).await?;
        if let Some(state) = state.filter(|state| !state.is_complete) {
            self.commit_purge_step(table, PurgeStep::CompleteIndex { epoch: state.epoch }).await?;
        }
        // The entries name the purged rows by hashes of their IDs.
        self.merge_index_files(table, true).await?;
        self.compact_metadata(table).await
    }

    /// Runs the merges of the dropped blob index that are due, or with `includes_all` one for each file.
    pub(super) async fn merge_index_files(
        &self,
        table: TableSelector<'_>,
        includes_all: bool,
    ) -> Result<()> {
        let index = self.context.tables.get_head(table.name).await?.dropped_blobs.clone();
        for files in index.plan_merges(includes_all) {
            let list_inputs = |index: &DroppedBlobIndex| {
                index.list_files().filter(|file| files.contains(&file.id)).collect()
            };
            self.discard_damaged_index(table, list_inputs).await?;
            self.commit_purge_step(table, PurgeStep::MergeIndex { files }).await?;
        }
        Ok(())
    }

    /// Discards the head's index if one of the files that `select_files` returns has no intact copy.
    /// The next whole purge replaces it. A file that is only unavailable is an error.
    async fn discard_damaged_index(
        &self,
        table: TableSelector<'_>,
        select_files: impl FnOnce(&DroppedBlobIndex) -> Vec<FileRef>,
    ) -> Result<()> {
        let tables = &self.context.tables;
        let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let read = verify_files(tables.storage(), select_files(&pin.snapshot().dropped_blobs));
        match self.report_dropped_table(table, read.boxed().await).await {
            Err(error) if error.code == ErrorCode::DataCorrupted => {
                // Without its pin, the file may have been collected instead.
                pin.confirm().await?;
                tracing::warn!(table = table.name, %error, "the next erasure purges the whole table");
                self.commit_purge_step(table, PurgeStep::DiscardIndex).await
            }
            outcome => outcome,
        }
    }

    pub(super) async fn commit_purge_step(
        &self,
        table: TableSelector<'_>,
        step: PurgeStep,
    ) -> Result<()> {
        self.commit_mutation(table, Mutation::Purge(step)).await.map(drop)
    }

    async fn run_purge_passes(
        &self,
        table: TableSelector<'_>,
        ids: Option<&RowIds>,
        kind: &PurgeKind,
    ) -> Result<()> {
        for _ in 0..PASS_COUNT {
            let targets = self.find_purge_targets(table, ids).await?;
            match self.run_rounds(table, &targets, None).await {
                Err(error) if error.code == ErrorCode::Overloaded => {
                    self.purge_incrementally(table, ids, kind, error).boxed().await?
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Finds the files of the head that hold the deleted rows with `ids`, or any deleted row.
    pub(super) async fn find_purge_targets(
        &self,
        table: TableSelector<'_>,
        ids: Option<&RowIds>,
    ) -> Result<Targets> {
        let tables = &self.context.tables;
        let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let targets = match ids {
            Some(ids) => self.find_erased_rows(pin.snapshot(), ids).await,
            None => (find_purged_packs(&self.context, pin.snapshot()).await)
                .map(|packs| Targets { packs, ..Targets::new(Policy::Purge) }),
        };
        self.report_dropped_table(table, targets).await
    }

    async fn find_erased_rows(&self, snapshot: &Snapshot, ids: &RowIds) -> Result<Targets> {
        if !snapshot.dropped_blobs.is_complete() {
            return Err(Error::conflict(format!(
                "version {} has no complete index of dropped blobs, so it needs a whole purge",
                snapshot.id.version
            )));
        }
        let (context, segments) = (&self.context, snapshot.list_segments());
        let mut rows = Vec::new();
        for ids in ids.chunks(MAX_IDS_PER_LOOKUP) {
            let found = context.row_source.find_stored_rows(snapshot, &segments, &ids).await?;
            for (entry, positions) in snapshot.segments.iter().zip(found) {
                let positions = positions & &*entry.deleted;
                rows.extend(RowAddress::list_rows(entry.segment.file.id, &positions));
            }
        }
        let mut packs = snapshot.dropped_blobs.find_packs(context.tables.storage(), ids).await?;
        packs.extend(list_stored_blobs(context, snapshot, &rows).await?.iter().map(|blob| blob.0));
        let referencing = context.tables.find_referencing_segments(segments, &packs).await?;
        let packs = BTreeSet::<FileId>::from_iter(referencing.into_values().flatten());
        Ok(Targets {
            packs: Vec::from_iter(packs),
            segments: rows.iter().map(|row| row.segment).collect(),
            ..Targets::new(Policy::SparsePacks)
        })
    }
}
