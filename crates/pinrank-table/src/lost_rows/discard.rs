//! The write that deletes lost rows. It names them by position, because their IDs may be lost too.

use std::collections::BTreeSet;

use pinrank_core::FileId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::inspection::SegmentLoss;
use crate::{LogEntry, PatchEdit, Snapshot};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RowDiscard {
    rows: Vec<(FileId, RoaringBitmap)>,
    /// The lost patch and key files. A patch that needs one is removed with its rows.
    patch_files: BTreeSet<FileId>,
    /// Whether a file of the index of dropped blobs is lost. The next erasure builds a new index.
    pub(super) discards_index: bool,
}

impl RowDiscard {
    pub(super) fn add_loss(&mut self, loss: SegmentLoss) {
        self.rows.push((loss.segment.file.id, loss.positions));
        self.patch_files.extend(loss.patch_files);
    }

    pub(super) fn count_rows(&self) -> u64 {
        self.rows.iter().map(|(_, positions)| positions.len()).sum()
    }

    /// Adds the effect on `snapshot` to `entry`, and returns the number of deleted rows.
    pub fn edit_entry(&self, snapshot: &Snapshot, entry: &mut LogEntry) -> u64 {
        if self.discards_index {
            entry.dropped_blobs = snapshot.dropped_blobs.create_edit(&Default::default(), false);
        }
        let mut row_count = 0;
        for (segment_id, positions) in &self.rows {
            let Some(segment) = snapshot.find_segment(*segment_id) else { continue };
            let deleted = &*segment.deleted | positions;
            row_count += deleted.len() - segment.deleted.len();
            if deleted.len() == u64::from(segment.segment.row_count) {
                // No compaction could read it.
                entry.removed_segments.push(*segment_id);
                continue;
            }
            if deleted.len() > segment.deleted.len() {
                entry.deleted_rows.push((*segment_id, positions - &*segment.deleted));
            }
            // A patch with a live row stays, or that row would show its earlier values.
            let mut patches = segment.patches.to_vec();
            patches.retain(|patch| {
                let file = patch.values.get_required_file();
                file.is_none_or(|file| !self.patch_files.contains(&file.id))
                    || !patch.positions.is_subset(&deleted)
            });
            if patches.len() < segment.patches.len() {
                let edit = PatchEdit { segment_id: *segment_id, kept_count: 0, added: patches };
                entry.patch_edits.push(edit);
            }
        }
        row_count
    }
}
