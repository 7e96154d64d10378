//! Lists bars, newest first. A page costs its length plus the changes that are not in files yet.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use pinrank_core::Result;
use pinrank_core::blocking::run_computation;

use super::file::BLOCK_RECORD_COUNT;
use super::{BlocklistFile, BlocklistReader, BlocklistRecord, RecordOrder};
use crate::segment::run_cpu_task;

/// Bounds the records that one step reads from each level.
const MAX_STEP_RECORD_COUNT: usize = 1 << 16;

impl BlocklistReader {
    /// Returns the first `limit` bars of `range`, and removes them from it. It is empty afterwards
    /// only if no bar remains, and otherwise starts with the next one.
    pub async fn read_page(
        &self,
        range: &mut Range<BlocklistRecord>,
        limit: usize,
    ) -> Result<Vec<BlocklistRecord>> {
        let mut records = Vec::new();
        while records.len() <= limit && !range.is_empty() {
            let count = (limit - records.len()).min(MAX_STEP_RECORD_COUNT) + 1;
            let step = range.start.clone()..self.find_step_end(range.clone(), count).await?;
            records.extend(self.read_range(&step).await?);
            range.start = step.end;
        }
        if let Some(next) = records.get(limit) {
            range.start = next.clone();
        }
        records.truncate(limit);
        Ok(records)
    }

    /// Returns the bars of `version` and all later ones.
    pub(crate) async fn list_records_since(&self, version: u64) -> Result<Vec<BlocklistRecord>> {
        self.read_page(&mut BlocklistRecord::select_versions(version..=u64::MAX), usize::MAX).await
    }

    /// Returns a key after the start of `range`, below which no source has much more than `count`
    /// of its records.
    async fn find_step_end(
        &self,
        range: Range<BlocklistRecord>,
        count: usize,
    ) -> Result<BlocklistRecord> {
        let levels = self.levels.iter_levels(RecordOrder::Version);
        let ends = levels.map(|files| self.find_level_end(files, &range, count));
        let mut ends = try_join_all(ends).await?;
        let delta = &self.get_delta().await?.records;
        ends.push(
            delta.get(delta.partition_point(|record| *record < range.start) + count).cloned(),
        );
        let (legacy_file, start) = (self.legacy_file.clone(), range.start);
        let is_expensive = legacy_file.count_ids() > 0;
        let find_end = move || Ok(legacy_file.iter_records_from(&start).nth(count));
        ends.push(run_computation(is_expensive, find_end).await?);
        Ok(ends.into_iter().flatten().fold(range.end, Ord::min))
    }

    async fn find_level_end(
        &self,
        files: &[Arc<BlocklistFile>],
        range: &Range<BlocklistRecord>,
        count: usize,
    ) -> Result<Option<BlocklistRecord>> {
        let mut files = select_files(files, range);
        let Some(file) = files.next() else { return Ok(None) };
        let index = self.store.read_index(file).await?;
        let end = index.select_range_blocks(range).start + count.div_ceil(BLOCK_RECORD_COUNT) + 1;
        let block_key = index.blocks.get(end).map(|block| &block.first_key);
        Ok(block_key.or(files.next().map(|file| &file.first_key)).cloned())
    }

    async fn read_range(&self, range: &Range<BlocklistRecord>) -> Result<Vec<BlocklistRecord>> {
        let files = select_files(&self.levels.files, range);
        let reads = files.map(|file| async move {
            let index = self.store.read_index(file).await?;
            let entries = index.blocks[index.select_range_blocks(range)].iter().collect();
            self.store.read_blocks(&file.file, entries).await
        });
        let blocks = try_join_all(Vec::from_iter(reads)).await?.concat();
        let (delta, legacy_file) = (self.get_delta().await?.clone(), self.legacy_file.clone());
        let count = blocks.len() * BLOCK_RECORD_COUNT
            + select_records(&delta.records, range).len()
            + legacy_file.count_ids();
        let range = range.clone();
        run_cpu_task((count * size_of::<BlocklistRecord>()) as u64, move || {
            let legacy_records = legacy_file.iter_records_from(&range.start);
            let mut records =
                Vec::from_iter(legacy_records.take_while(|record| *record < range.end));
            for run in blocks.iter().map(|block| &block[..]).chain([&delta.records[..]]) {
                records.extend_from_slice(select_records(run, &range));
            }
            Ok(RecordOrder::Version.combine_records(records))
        })
        .await
    }
}

fn select_records<'a>(
    run: &'a [BlocklistRecord],
    range: &Range<BlocklistRecord>,
) -> &'a [BlocklistRecord] {
    let find_index = |key| run.partition_point(|record| record < key);
    &run[find_index(&range.start)..find_index(&range.end)]
}

/// Yields the files in version order whose keys overlap `range`.
fn select_files<'a>(
    files: &'a [Arc<BlocklistFile>],
    range: &'a Range<BlocklistRecord>,
) -> impl Iterator<Item = &'a Arc<BlocklistFile>> + Send {
    files.iter().filter(|file| {
        file.order == RecordOrder::Version
            && file.last_key >= range.start
            && file.first_key < range.end
    })
}
