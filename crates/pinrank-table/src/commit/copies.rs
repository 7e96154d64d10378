//! The new segments of an update or a compaction, kept current as other writes commit.

use std::collections::HashMap;

use pinrank_catalog::Operation;
use pinrank_core::{FileId, FileRef, Result};
use pinrank_storage::{Storage, Upload, UploadKind, UploadTicket};
use roaring::RoaringBitmap;

use super::TableWriter;
use super::matches::{RowMatches, SegmentMatches};
use super::rewrite::{CopiedSegment, Transform, rewrite_rows};
use crate::{SegmentRef, Snapshot};

/// Uncommitted segments that hold exactly one copy of each matched row.
///
/// They may also hold obsolete copies, of rows that were deleted or replaced after being copied.
/// The commit marks those as deleted.
#[derive(Default)]
pub(super) struct RowCopies {
    upload: Option<Upload>,
    segments: Vec<CopiedSegment>,
    /// Files of `upload` that the commit will not reference.
    discarded_files: Vec<FileRef>,
}

impl RowCopies {
    /// Copies the rows of `matches` that have no copy yet.
    pub async fn rebase(
        &mut self,
        writer: &TableWriter,
        snapshot: &Snapshot,
        matches: &RowMatches,
        transform: &Transform<'_>,
    ) -> Result<()> {
        for copy in self.segments.extract_if(.., |copy| !is_usable(copy, matches)) {
            self.discarded_files.push(copy.segment.file);
            self.discarded_files.extend(copy.segment.pack_list.into_iter().chain(copy.new_packs));
        }
        let missing = self.list_missing_rows(matches);
        if missing.is_empty() {
            return Ok(());
        }
        let upload = match &self.upload {
            Some(upload) => upload,
            None => self.upload.insert(
                writer
                    .context
                    .tables
                    .storage()
                    .begin_upload()
                    .await?
                    .with_kind(UploadKind::Rewrite),
            ),
        };
        self.segments.extend(rewrite_rows(writer, upload, snapshot, transform, missing).await?);
        Ok(())
    }

    fn list_missing_rows(&self, matches: &RowMatches) -> Vec<SegmentMatches> {
        let mut missing: HashMap<FileId, SegmentMatches> = matches
            .iter()
            .filter(|matches| !matches.positions.is_empty())
            .map(|matches| (matches.entry.segment.file.id, matches.clone()))
            .collect();
        for (source_id, copied) in self.segments.iter().flat_map(|copy| &copy.sources) {
            missing.entry(*source_id).and_modify(|matches| matches.positions -= copied);
        }
        missing.into_values().filter(|matches| !matches.positions.is_empty()).collect()
    }

    pub fn list_segments(&self) -> Vec<SegmentRef> {
        self.segments.iter().map(|copy| copy.segment).collect()
    }

    /// Maps the copied rows that are no longer in `matches` to their positions in the copies.
    pub fn list_obsolete_rows(&self, matches: &RowMatches) -> Vec<(FileId, RoaringBitmap)> {
        let mut obsolete_rows = Vec::new();
        for copy in &self.segments {
            let mut positions = RoaringBitmap::new();
            let mut first_position = 0;
            for (source_id, copied) in &copy.sources {
                let matched = matches
                    .get_positions(*source_id)
                    .expect("a rebase discards copies of removed segments");
                let obsolete = copied - matched;
                positions.extend(
                    obsolete
                        .iter()
                        .map(|position| (first_position + copied.rank(position) - 1) as u32),
                );
                first_position += copied.len();
            }
            if !positions.is_empty() {
                obsolete_rows.push((copy.segment.file.id, positions));
            }
        }
        obsolete_rows
    }

    pub fn create_ticket(&self) -> Option<UploadTicket> {
        self.upload.as_ref().map(Upload::create_ticket)
    }

    pub fn create_tombstones(&self, storage: &Storage) -> Vec<Operation> {
        storage.create_tombstones(&self.discarded_files)
    }

    pub fn mark_committed(&self) {
        self.upload.iter().for_each(Upload::mark_committed);
    }
}

/// A copy is usable if it has a live row and all its source segments are in the snapshot.
///
/// The second condition keeps the copy's packs live without relying on a lease, and prevents a
/// slow write from bringing back bytes that a completed purge removed.
fn is_usable(copy: &CopiedSegment, matches: &RowMatches) -> bool {
    let mut has_live_row = false;
    for (source_id, copied) in &copy.sources {
        let Some(matched) = matches.get_positions(*source_id) else { return false };
        has_live_row |= !matched.is_disjoint(copied);
    }
    has_live_row
}
