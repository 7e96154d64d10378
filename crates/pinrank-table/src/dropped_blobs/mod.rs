//! The index from a row ID to the packs that hold its dropped blobs. See journal/targeted-erasure.md.
//!
//! A blob stays in its pack after compaction has dropped its row, or has moved it to another pack.
//! Only this index then tells an erasure which packs to rewrite.
//!
//! The files form a trie over the hashes of the IDs. A compaction adds a file to the root. A node
//! with too many files is merged, and a large result is split among its children.

mod file;
mod merge;
mod recorder;

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pinrank_core::{FileId, FileRef};
use serde::{Deserialize, Serialize};

pub(crate) use self::file::verify_files;
pub(crate) use self::merge::IndexMerge;
pub(crate) use self::recorder::{DroppedBlobRecorder, DroppedRows};
use crate::SegmentEntry;

/// The dropped blobs of one snapshot. Its files may also list packs that no longer exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedBlobIndex {
    /// `None` while the table has no index, as after an upgrade.
    pub(crate) state: Option<IndexState>,
    files: Vec<IndexFile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IndexState {
    /// The version that started the index, or the last restore. Within one epoch, a pack that a
    /// version lacks is in no later one.
    pub epoch: u64,
    /// Whether the index also covers the blobs that were dropped before it started.
    pub is_complete: bool,
    /// Whether two segments may reference one pack.
    pub has_shared_packs: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct IndexFile {
    /// The hashes of its trie node.
    keys: RangeInclusive<u64>,
    file: FileRef,
}

/// The change that a commit makes to a [`DroppedBlobIndex`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DroppedBlobEdit {
    state: Option<IndexState>,
    removed_files: Vec<FileId>,
    added_files: Vec<IndexFile>,
}

impl DroppedBlobIndex {
    /// Iterates over the files.
    pub fn list_files(&self) -> impl Iterator<Item = FileRef> {
        self.files.iter().map(|file| file.file)
    }

    /// Returns whether each blob in the snapshot's packs has a stored row or an entry.
    pub fn is_complete(&self) -> bool {
        self.state.is_some_and(|state| state.is_complete)
    }

    /// Returns whether only a compaction may remove `entry`, because its packs can outlast it.
    pub(crate) fn needs_compaction(&self, entry: &SegmentEntry) -> bool {
        entry.segment.blob_bytes > 0 && self.state.is_some_and(|state| state.has_shared_packs)
    }

    pub(crate) fn apply_edit(&self, edit: &DroppedBlobEdit) -> Self {
        let removed_ids = HashSet::<_>::from_iter(&edit.removed_files);
        let kept = self.files.iter().filter(|file| !removed_ids.contains(&file.file.id));
        Self { state: edit.state, files: kept.chain(&edit.added_files).cloned().collect() }
    }

    /// Returns the edit that yields `target`. A commit that `removes_segments` needs one even to
    /// keep the index as it is.
    pub(crate) fn create_edit(
        self: &Arc<Self>,
        target: &Arc<Self>,
        removes_segments: bool,
    ) -> Option<DroppedBlobEdit> {
        if self == target {
            return self.state.filter(|_| removes_segments).map(DroppedBlobEdit::set_state);
        }
        let [old, new] = [self, target].map(|index| HashSet::<_>::from_iter(&index.files));
        let removed = self.files.iter().filter(|file| !new.contains(file));
        Some(DroppedBlobEdit {
            state: target.state,
            removed_files: removed.map(|file| file.file.id).collect(),
            added_files: target.files.iter().filter(|file| !old.contains(file)).cloned().collect(),
        })
    }

    /// Returns the index for `version`, which restores the segments of this index's snapshot. An
    /// incomplete one is discarded, because the purge that would complete it is undone.
    pub(crate) fn create_restored_index(&self, version: u64) -> Self {
        match self.state.filter(|state| state.is_complete) {
            Some(state) => {
                Self { state: Some(IndexState { epoch: version, ..state }), ..self.clone() }
            }
            None => Self::default(),
        }
    }

    /// Returns the edit with which `version` starts an index, unless there is one.
    pub(crate) fn create_start_edit(&self, version: u64) -> Option<DroppedBlobEdit> {
        let state = IndexState { epoch: version, is_complete: false, has_shared_packs: true };
        self.state.is_none().then(|| DroppedBlobEdit::set_state(state))
    }

    /// Returns the edit that follows a whole purge within `epoch`, if that is still the index's.
    pub(crate) fn create_completion_edit(&self, epoch: u64) -> Option<DroppedBlobEdit> {
        let state = self.state.filter(|state| state.epoch == epoch && !state.is_complete)?;
        Some(DroppedBlobEdit::set_state(IndexState { is_complete: true, ..state }))
    }
}

impl DroppedBlobEdit {
    /// Returns the edit of version 1, whose segments share no pack and have dropped no row.
    pub(crate) fn for_new_table() -> Self {
        Self::set_state(IndexState { epoch: 1, is_complete: true, has_shared_packs: false })
    }

    fn set_state(state: IndexState) -> Self {
        Self { state: Some(state), ..Self::default() }
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = FileRef> {
        self.added_files.iter().map(|file| file.file)
    }
}
