//! Replaces the last patches of a segment by one, so that lists and shared files stay small. It
//! writes only the patched columns of the patched rows. See journal/column-patches.md.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use crate::RowCondition;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use pinrank_core::{FileId, FileRef, Result};
use roaring::RoaringBitmap;

use crate::commit::{SliceReader, WriteFiles};
use crate::log::MAX_INLINE_BYTES;
use crate::patch::sort_by_id;
use crate::segment::{count_array_bytes, run_cpu_task};
use crate::{
    MAX_SEGMENT_BYTES, Patch, PatchEdit, PatchValues, RowAddress, SegmentEntry, SegmentValues,
    Snapshot, WriterContext,
};

/// Every node holds the patch lists of all segments, and a checkpoint stores them.
const MAX_TABLE_PATCH_COUNT: usize = 8192;
/// The bounds on the length at which a list is compacted.
const MIN_LIST_LIMIT: usize = 4;
const MAX_LIST_LIMIT: usize = 64;
/// A node that loads a segment reads whole patch files, so a larger one must not stay shared.
const MAX_SHARED_FILE_BYTES: u64 = 4 << 20;
/// The limit of a compacted patch. It has every patched column for every patched row, so it can be
/// far larger than the patches that it replaces.
const MAX_COMPACTED_PATCH_BYTES: u64 = 64 << 20;
/// A patch is kept if it is this many times as large as all later ones together, and not small.
const KEPT_SIZE_RATIO: u64 = 2;
const MIN_KEPT_BYTES: u64 = 64 << 10;
const MAX_JOB_SEGMENT_COUNT: usize = 16;
/// The positions of one job leave most of an inline log entry to later patches and other writes.
const MAX_JOB_BYTES: usize = MAX_INLINE_BYTES / 4;

/// Decides which patches of one snapshot's segments are compacted.
struct PatchPolicy {
    list_limit: usize,
    /// The number of patches that use each file.
    use_counts: HashMap<FileId, u64>,
}

impl PatchPolicy {
    fn new(snapshot: &Snapshot) -> Self {
        let list_limit = (MAX_TABLE_PATCH_COUNT / snapshot.segments.len().max(1))
            .clamp(MIN_LIST_LIMIT, MAX_LIST_LIMIT);
        let mut use_counts = HashMap::new();
        for file in snapshot.segments.iter().flat_map(|entry| entry.patches.list_value_files()) {
            *use_counts.entry(file.id).or_default() += 1;
        }
        Self { list_limit, use_counts }
    }

    fn needs_compaction(&self, entry: &SegmentEntry) -> bool {
        entry.patches.len() >= self.list_limit || self.find_first_wasteful_patch(entry).is_some()
    }

    fn compute_file_share(&self, patch: &Patch) -> u64 {
        patch.values.get_file().map_or(0, |file| file.length / self.use_counts[&file.id])
    }

    /// Estimates the bytes that rewriting `patch` takes: its IDs, and its share of its file.
    fn estimate_bytes(&self, patch: &Patch) -> u64 {
        self.compute_file_share(patch).max(patch.positions.len() * size_of::<i64>() as u64)
    }

    /// Returns the index of the first patch that must be rewritten however short the list is: its
    /// large file is shared, or large files set one of its columns twice for the average row.
    fn find_first_wasteful_patch(&self, entry: &SegmentEntry) -> Option<usize> {
        let mut totals = HashMap::<usize, (u64, u64)>::new();
        for patch in entry.patches.iter().filter(|patch| patch.values.get_file().is_some()) {
            for &column in &patch.columns {
                let (row_count, byte_count) = totals.entry(column).or_default();
                *row_count += patch.positions.len();
                *byte_count += self.estimate_bytes(patch);
            }
        }
        let is_overwritten = |column: &usize| {
            let (row_count, byte_count) = totals[column];
            row_count >= 2 * u64::from(entry.segment.row_count)
                && byte_count > MAX_SHARED_FILE_BYTES
        };
        entry.patches.iter().position(|patch| {
            patch.values.get_file().is_some_and(|file| {
                (file.length > MAX_SHARED_FILE_BYTES && self.use_counts[&file.id] > 1)
                    || patch.columns.iter().any(is_overwritten)
            })
        })
    }

    /// Returns how many leading patches stay, so that small updates do not rewrite a large one.
    fn count_kept_patches(&self, entry: &SegmentEntry) -> usize {
        let max_count = (self.find_first_wasteful_patch(entry).unwrap_or(usize::MAX))
            .min(self.list_limit / MIN_LIST_LIMIT)
            .min(entry.patches.len().saturating_sub(1));
        let sizes = Vec::from_iter(entry.patches.iter().map(|patch| self.estimate_bytes(patch)));
        let is_kept = |&count: &usize| {
            let later_bytes: u64 = sizes[count..].iter().sum();
            sizes[count - 1] >= MIN_KEPT_BYTES.max(KEPT_SIZE_RATIO * later_bytes)
        };
        (1..=max_count).rfind(is_kept).unwrap_or(0)
    }
}

/// Returns the segments of `snapshot` whose patches should be compacted, as one list for each commit.
pub(super) fn plan_patch_compactions(snapshot: &Snapshot) -> Vec<Vec<FileId>> {
    let policy = PatchPolicy::new(snapshot);
    let needs_compaction = |entry: &&Arc<SegmentEntry>| policy.needs_compaction(entry);
    divide_into_jobs(snapshot.segments.iter().filter(needs_compaction).map(|entry| {
        let positions = list_positions(entry, policy.count_kept_patches(entry));
        (entry.segment.file.id, positions.serialized_size())
    }))
}

/// Returns the segments that only a rewrite can rid of their patches: those that the compactions
/// planned on `previous` have left as they were, and those whose patches outweigh a full segment.
/// A rewrite holds all patches of a segment in memory.
pub(super) fn plan_patch_rewrites(previous: &Snapshot, snapshot: &Snapshot) -> Vec<FileId> {
    let (previous_policy, policy) = (PatchPolicy::new(previous), PatchPolicy::new(snapshot));
    let needs_rewrite = |entry: &&Arc<SegmentEntry>| {
        let is_skipped = previous.find_segment(entry.segment.file.id).is_some_and(|previous| {
            previous_policy.needs_compaction(previous)
                && policy.needs_compaction(entry)
                && entry.patches.starts_with(&previous.patches)
        });
        let shares = entry.patches.iter().map(|patch| policy.compute_file_share(patch));
        is_skipped || shares.sum::<u64>() > MAX_SEGMENT_BYTES
    };
    snapshot.segments.iter().filter(needs_rewrite).map(|entry| entry.segment.file.id).collect()
}

/// Each of `segments` comes with the bytes that its compaction adds to a log entry.
fn divide_into_jobs(segments: impl Iterator<Item = (FileId, usize)>) -> Vec<Vec<FileId>> {
    let (mut jobs, mut entry_bytes) = (Vec::<Vec<FileId>>::new(), 0);
    for (segment_id, byte_count) in segments {
        entry_bytes += byte_count;
        match jobs.last_mut() {
            Some(job) if job.len() < MAX_JOB_SEGMENT_COUNT && entry_bytes <= MAX_JOB_BYTES => {
                job.push(segment_id)
            }
            _ => {
                jobs.push(vec![segment_id]);
                entry_bytes = byte_count;
            }
        }
    }
    jobs
}

/// Returns the live rows that the patches of `entry` after `kept_count` may set.
fn list_positions(entry: &SegmentEntry, kept_count: usize) -> RoaringBitmap {
    let replaced = entry.patches[kept_count..].iter();
    replaced.fold(RoaringBitmap::new(), |positions, patch| positions | &patch.positions)
        - &*entry.deleted
}

/// Returns the live rows that `patches` of `entry` set.
async fn read_positions(
    context: &WriterContext,
    snapshot: &Snapshot,
    entry: &SegmentEntry,
    patches: &[Arc<Patch>],
) -> Result<RoaringBitmap> {
    let mut positions = RoaringBitmap::new();
    for patch in patches {
        let PatchValues::SparseFile(file) = patch.values else {
            positions |= &patch.positions;
            continue;
        };
        let values = context.tables.patch_files().read_file(file).await?;
        let ids = SegmentValues::get_file_ids(&snapshot.schema, &values)?.unwrap_or_default();
        let (segments, selector) = ([entry.segment], RowCondition::Ids(ids));
        for found in context.row_source.find_rows(snapshot, &segments, &selector).await? {
            positions |= found & &patch.positions;
        }
    }
    Ok(positions - &*entry.deleted)
}

/// Returns the ID and `columns` of the rows at `addresses`, ordered by ID, unless they exceed
/// [`MAX_COMPACTED_PATCH_BYTES`].
async fn read_patched_values(
    context: &WriterContext,
    snapshot: &Snapshot,
    addresses: &[RowAddress],
    columns: &[usize],
) -> Result<Option<RecordBatch>> {
    let schema = snapshot.schema.clone();
    let columns = [&[schema.id_column()], columns].concat();
    let mut reader = SliceReader::new(&*context.row_source, snapshot, addresses, &columns);
    let (mut slices, mut byte_count) = (Vec::new(), 0);
    while let Some(slice) = reader.read_slice().await? {
        byte_count += count_array_bytes(slice.columns())?;
        if byte_count > MAX_COMPACTED_PATCH_BYTES {
            return Ok(None);
        }
        slices.push(slice);
    }
    run_cpu_task(byte_count, move || {
        let rows = concat_batches(slices[0].schema_ref(), &slices)?;
        drop(slices);
        sort_by_id(&schema, &rows).map(Some)
    })
    .await
}

/// One patch with the effect that the patches of `entry` after `kept_count` have on its live rows.
pub(crate) struct PatchCompaction {
    entry: Arc<SegmentEntry>,
    kept_count: usize,
    /// `None` if no patched row is live.
    patch: Option<Arc<Patch>>,
}

impl PatchCompaction {
    /// Compacts the patches of those of `segment_ids` that `snapshot` has. It skips a segment whose
    /// patch would exceed [`MAX_COMPACTED_PATCH_BYTES`].
    pub async fn write_all(
        context: &WriterContext,
        files: &WriteFiles,
        snapshot: &Snapshot,
        segment_ids: &[FileId],
    ) -> Result<Vec<Self>> {
        let (policy, mut compactions) = (PatchPolicy::new(snapshot), Vec::new());
        for entry in segment_ids.iter().filter_map(|&id| snapshot.find_segment(id)) {
            let kept_count = policy.count_kept_patches(entry);
            let replaced = &entry.patches[kept_count..];
            let columns = BTreeSet::from_iter(replaced.iter().flat_map(|patch| &patch.columns));
            let columns = Vec::from_iter(columns.into_iter().copied());
            let positions = read_positions(context, snapshot, entry, replaced).await?;
            let mut patch = None;
            if !positions.is_empty() {
                let addresses =
                    Vec::from_iter(RowAddress::list_rows(entry.segment.file.id, &positions));
                let Some(rows) =
                    read_patched_values(context, snapshot, &addresses, &columns).await?
                else {
                    continue;
                };
                let upload = files.get_copy_upload(&context.tables, snapshot).await?;
                let is_sparse =
                    replaced.iter().any(|patch| matches!(patch.values, PatchValues::SparseFile(_)));
                patch = Some(match PatchValues::write_file(rows, upload).await? {
                    PatchValues::File(file) if is_sparse => {
                        Patch::create_sparse(&entry.segment, columns, file)
                    }
                    values => Patch::new(positions, columns, values),
                });
            }
            compactions.push(Self { entry: entry.clone(), kept_count, patch });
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
            kept_count: self.kept_count,
            added: self.patch.iter().chain(later_patches).cloned().collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_entry_of_each_job_fits_in_the_catalog() {
        let list_job_lengths = |byte_count| {
            let jobs = divide_into_jobs((0..20).map(|_| (FileId::generate(), byte_count)));
            Vec::from_iter(jobs.iter().map(Vec::len))
        };
        let whole_segment_bytes =
            RoaringBitmap::from_iter((0..1 << 17).step_by(2)).serialized_size();
        assert!(whole_segment_bytes < MAX_INLINE_BYTES);
        assert_eq!(list_job_lengths(whole_segment_bytes), [1; 20]);
        assert_eq!(list_job_lengths(2000), [8, 8, 4]);
        assert_eq!(list_job_lengths(100), [16, 4]);
    }
}
