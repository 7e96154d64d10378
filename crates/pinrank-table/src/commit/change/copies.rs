//! The new segments of a write that copies rows, kept current as other writes commit.

use std::collections::HashMap;

use pinrank_core::{FileId, FileRef, Result};
use roaring::RoaringBitmap;

use super::matches::{RowMatches, SegmentMatches};
use super::part::WriteFiles;
use super::proposal::Proposal;
use crate::commit::TableWriter;
use crate::commit::rewrite::{CopiedSegment, SourceRows, Transform, rewrite_rows};
use crate::{Patch, Snapshot};

/// Uncommitted segments that hold exactly one copy of each matched row.
///
/// A row that is deleted, replaced or patched after being copied costs no I/O: the commit marks its
/// copy as deleted, or gives the copy the same patch.
pub(in crate::commit) struct RowCopies {
    pub transform: Transform,
    /// Whether each copy has the blob handles of its source, and there are some.
    pub keeps_blobs: bool,
    segments: Vec<CopiedSegment>,
    /// Files that the commit will not reference.
    pub discarded_files: Vec<FileRef>,
}

impl RowCopies {
    pub fn new(transform: Transform) -> Self {
        Self { transform, keeps_blobs: false, segments: Vec::new(), discarded_files: Vec::new() }
    }

    /// Returns whether every row of `matches` has a usable copy.
    pub fn is_complete(&self, matches: &RowMatches) -> bool {
        self.list_missing_rows(matches).is_empty()
    }

    pub fn has_unusable_copy(&self, matches: &RowMatches) -> bool {
        self.segments.iter().any(|copy| !is_usable(copy, matches))
    }

    /// Copies the rows of `matches` that have no usable copy.
    pub async fn prepare(
        &mut self,
        writer: &TableWriter,
        files: &WriteFiles,
        snapshot: &Snapshot,
        matches: &RowMatches,
    ) -> Result<()> {
        let unusable = self.segments.extract_if(.., |copy| !is_usable(copy, matches));
        self.discarded_files
            .extend(Vec::from_iter(unusable).iter().flat_map(CopiedSegment::list_files));
        let missing = self.list_missing_rows(matches);
        if missing.is_empty() {
            return Ok(());
        }
        let (transform, blob_columns) = (&self.transform, snapshot.schema.blob_columns());
        let drops_values =
            matches.iter().any(|rows| rows.entry.segment.has_dropped_values(&snapshot.schema));
        self.keeps_blobs = !blob_columns.is_empty()
            && !drops_values
            && matches!(transform, Transform::Assign { columns, .. }
                if !columns.iter().any(|column| blob_columns.contains(column)));
        self.segments.extend(
            match writer.delegate_rewrite(files, snapshot, transform, &missing).await {
                Some(copies) => copies,
                None => {
                    let upload = files.get_copy_upload(&writer.context.tables, snapshot).await?;
                    rewrite_rows(writer, upload, snapshot, transform, missing).await?
                }
            },
        );
        Ok(())
    }

    /// Adds the copies to `proposal`. They must be complete.
    pub fn propose_segments(&self, matches: &RowMatches, proposal: &mut Proposal) {
        proposal.discarded_files.extend(&self.discarded_files);
        for copy in &self.segments {
            if is_usable(copy, matches) {
                self.propose_segment(copy, matches, proposal);
            } else {
                proposal.discarded_files.extend(copy.list_files());
            }
        }
    }

    fn propose_segment(&self, copy: &CopiedSegment, matches: &RowMatches, proposal: &mut Proposal) {
        proposal.add_segment(copy.segment, &copy.ids);
        let (segment_id, mut first_position) = (copy.segment.file.id, 0);
        for SourceRows { entry, positions: copied } in &copy.sources {
            let source = matches.get_segment(entry.segment.file.id).expect("the copy is usable");
            let map_positions = |positions: RoaringBitmap| -> RoaringBitmap {
                if positions.len() == copied.len() {
                    let mut all = RoaringBitmap::new();
                    all.insert_range(first_position as u32..(first_position + copied.len()) as u32);
                    return all;
                }
                positions
                    .iter()
                    .map(|position| (first_position + copied.rank(position) - 1) as u32)
                    .collect()
            };
            proposal.delete_rows(segment_id, map_positions(copied - source.list_positions()));
            for patch in &source.entry.patches[entry.patches.len()..] {
                let mut columns = patch.columns.clone();
                columns.retain(|column| !self.transform.get_assigned_columns().contains(column));
                let positions = map_positions(copied & &patch.positions);
                proposal
                    .append_patch(segment_id, Patch::new(positions, columns, patch.values.clone()));
            }
            first_position += copied.len();
        }
    }

    /// Returns the number of segments that [`Self::propose_segments`] adds with blobs.
    pub fn count_blob_segments(&self, matches: &RowMatches) -> usize {
        let has_blobs = |copy: &&CopiedSegment| copy.segment.blob_bytes > 0;
        self.segments.iter().filter(has_blobs).filter(|copy| is_usable(copy, matches)).count()
    }

    /// Returns each segment of `matches`, with its rows that have no usable copy, deleted or not.
    pub fn list_uncopied_rows(&self, matches: &RowMatches) -> Vec<SourceRows> {
        self.subtract_copied_rows(matches, |matches| {
            let mut positions = RoaringBitmap::new();
            positions.insert_range(0..matches.entry.segment.row_count);
            positions
        })
    }

    fn list_missing_rows(&self, matches: &RowMatches) -> Vec<SourceRows> {
        let mut missing = self.subtract_copied_rows(matches, SegmentMatches::list_positions);
        missing.retain(|rows| !rows.positions.is_empty());
        missing
    }

    fn subtract_copied_rows(
        &self,
        matches: &RowMatches,
        list_positions: impl Fn(&SegmentMatches) -> RoaringBitmap,
    ) -> Vec<SourceRows> {
        let mut missing: HashMap<FileId, SourceRows> = matches
            .iter()
            .map(|matches| {
                (
                    matches.get_segment_id(),
                    SourceRows { entry: matches.entry.clone(), positions: list_positions(matches) },
                )
            })
            .collect();
        let copies = self.segments.iter().filter(|copy| is_usable(copy, matches));
        for copied in copies.flat_map(|copy| &copy.sources) {
            missing
                .entry(copied.entry.segment.file.id)
                .and_modify(|rows| rows.positions -= &copied.positions);
        }
        missing.into_values().collect()
    }
}

/// A copy is usable if it has a live row, and all its source segments are in the snapshot with the
/// patches that were copied.
///
/// Requiring the sources keeps the copy's packs live without relying on a lease, and prevents a
/// slow write from bringing back bytes that a completed purge removed.
fn is_usable(copy: &CopiedSegment, matches: &RowMatches) -> bool {
    let mut has_live_row = false;
    for SourceRows { entry, positions } in &copy.sources {
        let source = matches.get_segment(entry.segment.file.id);
        let Some(source) = source.filter(|source| source.entry.patches.starts_with(&entry.patches))
        else {
            return false;
        };
        has_live_row |= !source.list_positions().is_disjoint(positions);
    }
    has_live_row
}
