//! The commits of a purge that change no row. They need format level 2.

use std::collections::BTreeSet;
use std::sync::Arc;

use pinrank_core::{FileId, FileRef, Result, RowIds};
use serde::{Deserialize, Serialize};

use super::erased_values::{PatchFileReplacement, Reencryption};
use crate::commit::WriteFiles;
use crate::dropped_blobs::IndexMerge;
use crate::{LogEntry, Snapshot, Tables, WriterContext};

#[derive(Serialize, Deserialize)]
pub(crate) enum PurgeStep {
    /// Has compactions record the blobs that they drop, unless they do already.
    StartIndex,
    /// Removes an index with a damaged file.
    DiscardIndex,
    /// Records that a whole purge has run since the index's `epoch` began.
    CompleteIndex { epoch: u64 },
    /// Merges `files` of one node of the index.
    MergeIndex { files: BTreeSet<FileId> },
    /// Replaces the patch `files` by copies without the sorted `ids`.
    ErasePatchRows { ids: RowIds, files: Vec<FileRef> },
    /// Replaces the value key, and encrypts all inline values with the new one.
    ReencryptValues,
}

/// A [`PurgeStep`] whose files are written.
pub(crate) enum PurgeEdit {
    StartIndex,
    DiscardIndex,
    CompleteIndex { epoch: u64 },
    MergeIndex(IndexMerge),
    ReplacePatchFiles(Vec<PatchFileReplacement>),
    Reencrypt(Reencryption),
}

impl PurgeEdit {
    /// Writes the files of `step`, from the committed `snapshot`.
    pub async fn new(
        context: &WriterContext,
        files: &WriteFiles,
        snapshot: &Snapshot,
        step: &PurgeStep,
    ) -> Result<Self> {
        Ok(match step {
            PurgeStep::StartIndex => Self::StartIndex,
            PurgeStep::DiscardIndex => Self::DiscardIndex,
            &PurgeStep::CompleteIndex { epoch } => Self::CompleteIndex { epoch },
            PurgeStep::MergeIndex { files: inputs } => {
                Self::MergeIndex(IndexMerge::write(&context.tables, files, snapshot, inputs).await?)
            }
            PurgeStep::ErasePatchRows { ids, files: inputs } => Self::ReplacePatchFiles(
                PatchFileReplacement::write_all(context, files, snapshot, ids, inputs).await?,
            ),
            PurgeStep::ReencryptValues => Self::Reencrypt(Reencryption::generate_key(files).await?),
        })
    }

    /// Does the I/O after which the edit [applies](Self::is_applicable) to the committed `snapshot`.
    pub async fn prepare(&mut self, tables: &Tables, snapshot: &Snapshot) -> Result<()> {
        match self {
            Self::Reencrypt(reencryption) => reencryption.read_keys(tables, snapshot).await,
            _ => Ok(()),
        }
    }

    pub fn is_applicable(&self, snapshot: &Snapshot) -> bool {
        !matches!(self, Self::Reencrypt(reencryption) if !reencryption.has_keys(snapshot))
    }

    /// Adds to `entry` the effect on `snapshot`, if `version` commits it. Returns the written files.
    pub fn propose(&self, snapshot: &Snapshot, version: u64, entry: &mut LogEntry) -> Vec<FileRef> {
        let index = &snapshot.dropped_blobs;
        match self {
            Self::StartIndex => entry.dropped_blobs = index.create_start_edit(version),
            Self::DiscardIndex => entry.dropped_blobs = index.create_edit(&Arc::default(), false),
            Self::CompleteIndex { epoch } => {
                entry.dropped_blobs = index.create_completion_edit(*epoch)
            }
            Self::MergeIndex(merge) => {
                entry.dropped_blobs = merge.create_edit(index);
                return merge.list_files().collect();
            }
            Self::ReplacePatchFiles(replacements) => {
                entry.patch_edits = PatchFileReplacement::create_edits(replacements, snapshot);
                return replacements.iter().map(|replacement| replacement.file).collect();
            }
            Self::Reencrypt(reencryption) => {
                entry.patch_edits = reencryption.create_edits(snapshot);
                entry.value_key = Some(reencryption.new_key.file);
            }
        }
        Vec::new()
    }
}
