//! The difference between two consecutive versions.

use std::sync::Arc;

use pinrank_core::{CommitId, FileId, FileRef, TableSchema};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{BlocklistEdit, DroppedBlobEdit, Patch, SegmentEntry, SegmentRef, Snapshot};

/// About what a change takes in an encoded entry, besides its positions, values and IDs.
const CHANGE_BYTES: usize = 24;

/// The changes of one commit. [`Snapshot::apply`] applies them in the order of the fields.
/// Store it with [`PayloadFormat`](crate::PayloadFormat): serde omits the last four.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    /// The commit's random ID.
    pub commit_id: CommitId,
    /// The kind of write, such as `upsert`. Those of several writes are joined by `+`.
    pub operation: String,
    /// The number of writes that share this version.
    pub write_count: u32,
    /// The new schema, if it changes.
    pub schema: Option<Arc<TableSchema>>,
    /// The segments to remove.
    pub removed_segments: Vec<FileId>,
    /// The segments to add, with no deleted rows.
    pub added_segments: Vec<SegmentRef>,
    /// For each segment, positions to add to its deletion bitmap.
    pub deleted_rows: Vec<(FileId, RoaringBitmap)>,
    /// The changes of segments' patch lists.
    #[serde(skip)]
    pub patch_edits: Vec<PatchEdit>,
    /// The changes of the barred IDs.
    #[serde(skip)]
    pub blocklist_edits: Vec<BlocklistEdit>,
    /// The new [`Snapshot::value_key`], if it changes.
    #[serde(skip)]
    pub value_key: Option<FileRef>,
    /// The change of [`Snapshot::dropped_blobs`]. An entry that removes a segment with blobs and
    /// has none discards that index.
    #[serde(skip)]
    pub dropped_blobs: Option<DroppedBlobEdit>,
}

/// Truncates the patch list of a segment, and appends to it.
#[derive(Clone, Debug, PartialEq)]
pub struct PatchEdit {
    /// The segment.
    pub segment_id: FileId,
    /// The number of patches to keep.
    pub kept_count: usize,
    /// The patches to append.
    pub added: Vec<Arc<Patch>>,
}

impl LogEntry {
    /// Returns an entry with a new commit ID and no changes.
    pub fn new(operation: &str) -> Self {
        Self {
            commit_id: CommitId::generate(),
            operation: operation.to_owned(),
            write_count: 1,
            schema: None,
            removed_segments: Vec::new(),
            added_segments: Vec::new(),
            deleted_rows: Vec::new(),
            patch_edits: Vec::new(),
            blocklist_edits: Vec::new(),
            value_key: None,
            dropped_blobs: None,
        }
    }

    /// Returns the entry that gives the version after `head` the rows and schema of `source`. It
    /// leaves the bars and the value key as they are.
    pub fn restore(head: &Snapshot, source: &Snapshot) -> Self {
        let mut entry = Self::new("restore");
        entry.schema = (head.schema != source.schema).then(|| source.schema.clone());
        for (old, new) in head.diff_segments(source) {
            entry.change_segment(old.map(|old| &**old), new.map(|new| &**new));
        }
        if !entry.removed_segments.is_empty() || !entry.added_segments.is_empty() {
            let index = Arc::new(source.dropped_blobs.create_restored_index(head.id.version + 1));
            entry.dropped_blobs = head.dropped_blobs.create_edit(&index, true);
        }
        entry
    }

    /// Adds the changes that turn the segment `old` into `new`. `None` is an absent segment.
    pub(crate) fn change_segment(
        &mut self,
        old: Option<&SegmentEntry>,
        new: Option<&SegmentEntry>,
    ) {
        // Only removing a segment and adding it again shrinks its deletion bitmap.
        let kept = old.filter(|old| new.is_some_and(|new| old.is_deleted_subset(new)));
        self.removed_segments.extend(old.filter(|_| kept.is_none()).map(|old| old.segment.file.id));
        let Some(new) = new else { return };
        let segment_id = new.segment.file.id;
        let (deleted, kept_count) = match kept {
            Some(old) if Arc::ptr_eq(&old.deleted, &new.deleted) => {
                (RoaringBitmap::new(), old.patches.count_common_patches(&new.patches))
            }
            Some(old) => {
                (&*new.deleted - &*old.deleted, old.patches.count_common_patches(&new.patches))
            }
            None => {
                self.added_segments.push(new.segment);
                (RoaringBitmap::clone(&new.deleted), 0)
            }
        };
        if !deleted.is_empty() {
            self.deleted_rows.push((segment_id, deleted));
        }
        if kept_count < new.patches.len().max(kept.map_or(0, |old| old.patches.len())) {
            self.patch_edits.push(PatchEdit {
                segment_id,
                kept_count,
                added: new.patches[kept_count..].to_vec(),
            });
        }
    }

    /// Returns whether the entry changes nothing.
    pub fn is_empty(&self) -> bool {
        self.schema.is_none() && self.value_key.is_none() && self.count_changes() == 0
    }

    pub(crate) fn count_changes(&self) -> usize {
        self.removed_segments.len()
            + self.added_segments.len()
            + self.deleted_rows.len()
            + self.patch_edits.len()
            + self.blocklist_edits.len()
            + usize::from(self.dropped_blobs.is_some())
    }

    /// Estimates the encoded size without the schema, in time that does not depend on the number of rows.
    pub(crate) fn estimate_bytes(&self) -> usize {
        let patches = || self.patch_edits.iter().flat_map(|edit| &edit.added);
        let deleted = self.deleted_rows.iter().map(|(_, positions)| positions);
        let positions = deleted.chain(patches().map(|patch| &patch.positions));
        // The patches of one update share their values, which are stored once.
        let value_bytes = patches().map(|patch| patch.values.count_inline_bytes()).max();
        let blocklist_bytes = self.blocklist_edits.iter().map(|edit| match edit {
            BlocklistEdit::Append(change) => {
                change.ids.count_bytes() + change.entry.as_ref().map_or(0, |bar| bar.reason.len())
            }
            _ => 0,
        });
        positions
            .map(RoaringBitmap::serialized_size)
            .chain(value_bytes)
            .chain(blocklist_bytes)
            .sum::<usize>()
            + size_of_val(&self.added_segments[..])
            + CHANGE_BYTES * self.count_changes()
    }

    /// Iterates over the patch, key, bar and index files that the entry names, with repetitions.
    pub(crate) fn list_auxiliary_files(&self) -> impl Iterator<Item = FileRef> {
        let patches = self.patch_edits.iter().flat_map(|edit| &edit.added);
        patches
            .filter_map(|patch| patch.values.get_required_file())
            .chain(self.blocklist_edits.iter().flat_map(BlocklistEdit::list_files))
            .chain(self.value_key)
            .chain(self.dropped_blobs.iter().flat_map(DroppedBlobEdit::list_files))
    }
}
