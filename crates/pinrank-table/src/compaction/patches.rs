//! Replaces the patches of a segment by one, so that lists and shared files stay small. It writes
//! only the patched columns of the patched rows.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use pinrank_core::{FileId, FileRef, Result};

use crate::commit::WriteFiles;
use crate::patch::sort_by_id;
use crate::segment::{count_array_bytes, run_cpu_task};
use crate::{
    Patch, PatchEdit, PatchList, PatchValues, RowAddress, SegmentEntry, Snapshot, WriterContext,
};

/// Every node holds the patch lists of all segments, and a checkpoint stores them.
const MAX_TABLE_PATCH_COUNT: usize = 8192;
/// The bounds on the length at which a list is compacted.
const MIN_LIST_LIMIT: usize = 4;
const MAX_LIST_LIMIT: usize = 64;
/// A node that loads a segment reads whole patch files, so a larger one must not stay shared.
const MAX_SHARED_FILE_BYTES: u64 = 4 << 20;

/// Returns the segments of `snapshot` whose patches should be compacted.
pub(super) fn list_overpatched_segments(snapshot: &Snapshot) -> Vec<FileId> {
    let limit = (MAX_TABLE_PATCH_COUNT / snapshot.segments.len().max(1))
        .clamp(MIN_LIST_LIMIT, MAX_LIST_LIMIT);
    let mut use_counts = HashMap::<_, usize>::new();
    for file in snapshot.list_auxiliary_files().filter(|file| file.length > MAX_SHARED_FILE_BYTES) {
        *use_counts.entry(file.id).or_default() += 1;
    }
    let needs_compaction = |entry: &&Arc<SegmentEntry>| {
        entry.patches.len() >= limit
            || entry.patches.list_files().any(|file| use_counts.get(&file.id) > Some(&1))
    };
    snapshot.segments.iter().filter(needs_compaction).map(|entry| entry.segment.file.id).collect()
}

/// One patch with the effect that all patches of `entry` have on its live rows.
pub(crate) struct PatchCompaction {
    entry: Arc<SegmentEntry>,
    /// `None` if no patched row is live.
    patch: Option<Arc<Patch>>,
}

impl PatchCompaction {
    /// Compacts the patches of those of `segment_ids` that `snapshot` has.
    pub async fn write_all(
        context: &WriterContext,
        files: &WriteFiles,
        snapshot: &Snapshot,
        segment_ids: &[FileId],
    ) -> Result<Vec<Self>> {
        let mut compactions = Vec::new();
        for entry in segment_ids.iter().filter_map(|&id| snapshot.find_segment(id)) {
            let columns =
                BTreeSet::from_iter(entry.patches.iter().flat_map(|patch| &patch.columns));
            let columns = Vec::from_iter(columns.into_iter().copied());
            let positions = entry.patches.list_differing_rows(&PatchList::default(), &columns)
                - &*entry.deleted;
            let mut patch = None;
            if !positions.is_empty() {
                let addresses =
                    Vec::from_iter(RowAddress::list_rows(entry.segment.file.id, &positions));
                let (schema, read_columns) = (
                    snapshot.schema.clone(),
                    [&[snapshot.schema.id_column()], &columns[..]].concat(),
                );
                let rows =
                    context.row_source.take_rows(snapshot, &addresses, &read_columns).await?;
                let rows = run_cpu_task(count_array_bytes(rows.columns())?, move || {
                    sort_by_id(&schema, &rows)
                })
                .await?;
                patch = Some(Patch::new(
                    positions,
                    columns,
                    PatchValues::write_file(rows, files.get_upload().await?).await?,
                ));
            }
            compactions.push(Self { entry: entry.clone(), patch });
        }
        Ok(compactions)
    }

    pub fn get_file(&self) -> Option<FileRef> {
        self.patch.as_ref()?.values.get_file()
    }

    /// Returns the edit for `snapshot`, unless more has happened to the segment than new patches and
    /// deletions.
    pub fn create_edit(&self, snapshot: &Snapshot) -> Option<PatchEdit> {
        let segment_id = self.entry.segment.file.id;
        let current = snapshot
            .find_segment(segment_id)
            .filter(|current| self.entry.is_deleted_subset(current))?;
        let later_patches = current.patches.strip_prefix(&self.entry.patches[..])?;
        Some(PatchEdit {
            segment_id,
            kept_count: 0,
            added: self.patch.iter().chain(later_patches).cloned().collect(),
        })
    }
}
