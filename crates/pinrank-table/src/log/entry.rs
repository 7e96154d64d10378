//! The difference between two consecutive versions.

use std::sync::Arc;

use pinrank_core::{CommitId, FileId, TableSchema};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{SegmentRef, Snapshot};

/// The changes of one commit. [`Snapshot::apply`] applies them in the order of the fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    /// The commit's random ID.
    pub commit_id: CommitId,
    /// The kind of write, such as `upsert`, for display only.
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
        }
    }

    /// Returns the entry that gives the version after `head` the rows and schema of `source`.
    pub fn restore(head: &Snapshot, source: &Snapshot) -> Self {
        let mut entry = Self::new("restore");
        entry.schema = (head.schema != source.schema).then(|| source.schema.clone());
        let head_ids = head.segments.iter().map(|current| current.segment.file.id);
        entry.removed_segments = head_ids.filter(|&id| source.find_segment(id).is_none()).collect();
        for restored in &source.segments {
            let segment_id = restored.segment.file.id;
            match head.find_segment(segment_id) {
                Some(current) if current.deleted == restored.deleted => continue,
                // Removing a segment and adding it again resets its deletion bitmap.
                Some(_) => entry.removed_segments.push(segment_id),
                None => {}
            }
            entry.added_segments.push(restored.segment);
            if !restored.deleted.is_empty() {
                entry.deleted_rows.push((segment_id, RoaringBitmap::clone(&restored.deleted)));
            }
        }
        entry
    }
}
