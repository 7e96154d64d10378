//! Moves changes into bar files, and files into larger levels. See journal/bar-files.md.
//!
//! A step rewrites only the files that receive a record, so its cost and memory do not depend on the
//! number of bars.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::Result;
use pinrank_core::blocking::run_blocking;
use pinrank_storage::{Storage, Upload};

use super::file::EncodedFile;
use super::legacy_file::LegacyFile;
use super::{BlocklistFile, BlocklistReader, BlocklistRecord, LevelEdit, Levels, RecordOrder};

/// Each level holds this many times the records of the previous one.
const LEVEL_RATIO: u64 = 8;
/// Limits a file whose records have long reasons or IDs.
const MAX_FILE_HEAP_BYTES: usize = 64 << 20;
/// For each order. A merge takes a core, and about 100 bytes for each record of its file.
const CONCURRENT_MERGE_COUNT: usize = 2;

/// The sizes of levels and files, in records.
#[derive(Clone, Copy)]
pub(crate) struct LevelLimits {
    pub first_level_count: u64,
    pub file_count: usize,
}

impl LevelLimits {
    pub const DEFAULT: Self = Self { first_level_count: 4 << 10, file_count: 1 << 20 };

    fn get_capacity(self, level: u8) -> u64 {
        self.first_level_count.saturating_mul(LEVEL_RATIO.saturating_pow(level.into()))
    }

    /// Returns the files that move to the next level, at most one for each order. Each is the one of
    /// the first full level that makes the least rewriting there for each of its records.
    pub fn select_moved_files(self, levels: &Levels) -> Vec<Arc<BlocklistFile>> {
        let select_file = |order| {
            let files = levels
                .iter_levels(order)
                .find(|files| count_records(files.iter()) > self.get_capacity(files[0].level))?;
            let next_files = levels.get_level(order, files[0].level + 1);
            files.iter().min_by_key(|file| {
                let overlapping = next_files.iter().filter(|next| {
                    next.last_key >= file.first_key && next.first_key <= file.last_key
                });
                // The constant stands for the files at the two ends, and favors large files.
                ((count_records(overlapping) + self.file_count as u64) << 10) / file.record_count
            })
        };
        RecordOrder::ALL.into_iter().filter_map(select_file).cloned().collect()
    }
}

fn count_records<'a>(files: impl Iterator<Item = &'a Arc<BlocklistFile>>) -> u64 {
    files.map(|file| file.record_count).sum()
}

impl BlocklistReader {
    /// Makes room in a full level if there is one, and otherwise moves the changes into files.
    pub(crate) async fn merge_files(
        &self,
        upload: &Upload,
        limits: LevelLimits,
    ) -> Result<LevelEdit> {
        let moved_files = limits.select_moved_files(&self.levels);
        let mut edit = LevelEdit { id_count: self.levels.id_count, ..LevelEdit::default() };
        let outputs = if moved_files.is_empty() {
            (edit.change_count, edit.id_count) = (self.changes.len(), self.count_ids().await?);
            let count = self.get_delta().await?.records.len() + self.legacy_file.count_ids();
            let level =
                (0..).find(|&level| limits.get_capacity(level) >= count as u64).unwrap_or(0);
            let add_changes = |order| self.merge_changes(upload, limits, order, level);
            try_join_all(RecordOrder::ALL.map(add_changes)).await?
        } else {
            edit.removed.extend(moved_files.iter().map(|file| file.file.id));
            let move_file = |file| self.move_file(upload, limits, file);
            try_join_all(Vec::from_iter(moved_files.into_iter().map(move_file))).await?
        };
        for (replaced, added) in outputs.into_iter().flatten() {
            edit.removed.extend(replaced.map(|file| file.file.id));
            edit.added.extend(added);
        }
        self.store.evict_indexes(&edit.removed).await;
        Ok(edit)
    }

    /// Returns new files with all bars. The changes get a level of their own.
    pub(super) async fn copy_files(&self, storage: &Storage, upload: &Upload) -> Result<Levels> {
        let mut edit = LevelEdit { id_count: self.count_ids().await?, ..LevelEdit::default() };
        for order in RecordOrder::ALL {
            let outputs = self.merge_changes(upload, LevelLimits::DEFAULT, order, u8::MAX).await?;
            edit.added.extend(outputs.into_iter().flat_map(|(_, added)| added));
        }
        for file in &self.levels.files {
            let copy =
                upload.write_file(storage.read_file_in_background(&file.file).await?).await?;
            edit.added.push(BlocklistFile { file: copy, ..BlocklistFile::clone(file) }.into());
        }
        Ok(Levels::default().apply_edit(&edit).expect("the edit removes no file"))
    }

    /// Returns a file of format version 1 with all bars.
    pub(crate) async fn encode_legacy_file(&self) -> Result<Bytes> {
        debug_assert!(self.levels.files.is_empty());
        let records = self.list_unmerged_records(RecordOrder::Id).await?;
        run_blocking(move || LegacyFile::encode(Arc::unwrap_or_clone(records))).await
    }

    /// Returns the records that the levels lack: the changes, and a file of format version 1.
    async fn list_unmerged_records(&self, order: RecordOrder) -> Result<Arc<Vec<BlocklistRecord>>> {
        let (delta, legacy_file) = (self.get_delta().await?.clone(), self.legacy_file.clone());
        run_blocking(move || {
            let is_before = |left: &_, right: &_| order.compare_keys(left, right).is_lt();
            if legacy_file.count_ids() == 0 && delta.records.is_sorted_by(is_before) {
                return Ok(delta.records.clone());
            }
            let mut records = Vec::with_capacity(legacy_file.count_ids() + delta.records.len());
            records.extend(legacy_file.iter_records().chain(delta.records.iter().cloned()));
            Ok(order.combine_records(records).into())
        })
        .await
    }

    async fn merge_changes(
        &self,
        upload: &Upload,
        limits: LevelLimits,
        order: RecordOrder,
        level: u8,
    ) -> Result<Vec<MergeOutput>> {
        let records = self.list_unmerged_records(order).await?;
        self.merge_records(upload, limits, order, level, records).await
    }

    async fn move_file(
        &self,
        upload: &Upload,
        limits: LevelLimits,
        file: Arc<BlocklistFile>,
    ) -> Result<Vec<MergeOutput>> {
        let records = self.store.read_records(file.clone()).await?;
        self.merge_records(upload, limits, file.order, file.level + 1, records.into()).await
    }

    /// Adds `records`, which are sorted in `order`, to `level`. Each goes to the last file that starts
    /// at or before it, or else to the first, so the level's files stay disjoint.
    async fn merge_records(
        &self,
        upload: &Upload,
        limits: LevelLimits,
        order: RecordOrder,
        level: u8,
        records: Arc<Vec<BlocklistRecord>>,
    ) -> Result<Vec<MergeOutput>> {
        let files = self.levels.get_level(order, level);
        let (mut merges, mut start) = (Vec::new(), 0);
        for index in 0..files.len().max(1) {
            let end = files.get(index + 1).map_or(records.len(), |next| {
                records
                    .partition_point(|record| order.compare_keys(record, &next.first_key).is_lt())
            });
            let (range, file, records) = (start..end, files.get(index).cloned(), records.clone());
            start = end;
            merges.extend((!range.is_empty()).then_some(async move {
                let mut merged = match file.clone() {
                    Some(file) => self.store.read_records(file).await?,
                    None => Vec::new(),
                };
                let encode = move || {
                    if merged.is_empty() {
                        return encode_files(order, limits, &records[range]);
                    }
                    merged.reserve_exact(range.len());
                    merged.extend_from_slice(&records[range]);
                    encode_files(order, limits, &order.combine_records(merged))
                };
                let mut added = Vec::new();
                for encoded in run_blocking(encode).await? {
                    added.push(self.store.write_file(upload, level, encoded).await?);
                }
                Ok((file, added))
            }));
        }
        let outputs =
            stream::iter(merges).buffer_unordered(CONCURRENT_MERGE_COUNT).try_collect().await;
        // Freeing millions of records takes milliseconds.
        tokio::task::spawn_blocking(move || drop(records));
        outputs
    }
}

/// A file, and those that replace it.
type MergeOutput = (Option<Arc<BlocklistFile>>, Vec<Arc<BlocklistFile>>);

/// Divides `records` evenly among the fewest files.
fn encode_files(
    order: RecordOrder,
    limits: LevelLimits,
    records: &[BlocklistRecord],
) -> Result<Vec<EncodedFile>> {
    let heap_bytes: usize = records.iter().map(BlocklistRecord::count_heap_bytes).sum();
    let file_count =
        records.len().div_ceil(limits.file_count).max(heap_bytes.div_ceil(MAX_FILE_HEAP_BYTES));
    let chunks = order.split_records(records, records.len().div_ceil(file_count.max(1)));
    chunks.map(|records| EncodedFile::new(order, records)).collect()
}
