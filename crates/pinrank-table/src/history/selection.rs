//! Selects the first entries of any number of runs in bounded memory. See
//! journal/bugs/history-pages-without-memory-limit.md.
//!
//! A few runs are read at a time. Once the selection is full, its last key ends the read of every run.

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::api::MAX_LISTED_ID_BYTES;
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use pinrank_core::{MAX_ID_BYTES, Result};
use pinrank_storage::Storage;
use tokio::sync::Mutex;

use super::entry::{Entry, Key};
use super::run::{BLOCK_ENTRY_COUNT, BLOCKS_PER_BATCH, Extent, KeyRanges, Run, decode_blocks};

const CONCURRENT_RUN_COUNT: usize = 8;
/// Limits the stored blocks of one read, unless it has only one.
const MAX_READ_BYTES: usize = 512 << 10;
/// Each read of a run has this many times the blocks of the previous one.
const READ_GROWTH_FACTOR: usize = 4;
/// The IDs of one list of a result and of several more rows, each of which has up to two entries.
const MAX_SELECTED_ID_BYTES: usize = 2 * (MAX_LISTED_ID_BYTES + 8 * MAX_ID_BYTES);
/// A part's index, one read, and one decoded batch of the longest IDs.
const RUN_BYTES: usize = 2 << 20;
/// A selection holds 1.5 times its limit, in a vector that doubles. Sorting it takes a copy.
const ENTRY_COPY_COUNT: usize = 4;

/// Waits for the memory in which a page of `row_count` rows is selected.
pub(super) async fn reserve_page_memory(row_count: usize) -> PoolReservation {
    let byte_count =
        CONCURRENT_RUN_COUNT * RUN_BYTES + 2 * row_count * ENTRY_COPY_COUNT * size_of::<Entry>();
    MemoryPool::get_global().reserve_bytes(Consumer::HistoryPages, byte_count).await
}

/// Keeps the smallest entries, up to a count and [`MAX_SELECTED_ID_BYTES`].
#[derive(Default)]
pub(super) struct Selection {
    max_entry_count: usize,
    /// If set, each [`Key::Row`] becomes a [`Key::Change`], and those before this key are dropped.
    first_change: Option<Key>,
    entries: Vec<Entry>,
    id_bytes: usize,
    /// The key of the last kept entry, once the selection has been full.
    max_key: Option<Key>,
}

impl Selection {
    /// `_memory` is from [`reserve_page_memory`], for at least half of `max_entry_count`.
    pub fn new(max_entry_count: usize, _memory: &PoolReservation) -> Self {
        Self { max_entry_count, ..Self::default() }
    }

    /// Selects a time or a write. That reads one block of each run, so writes that look up a commit
    /// wait for no page.
    pub fn of_first_entry() -> Self {
        Self { max_entry_count: 1, ..Self::default() }
    }

    /// Selects the entries of rows in commit order. That is not the runs' order, so all are read.
    pub fn convert_rows_from(self, first_change: Key) -> Self {
        Self { first_change: Some(first_change), ..self }
    }

    /// Returns the selected entries of `runs` in `ranges`, ascending.
    pub async fn read_runs(
        self,
        storage: &Storage,
        mut runs: Vec<&Run>,
        ranges: KeyRanges,
    ) -> Result<Vec<Entry>> {
        // The oldest runs have the first writes and changes.
        runs.sort_by_key(|run| run.last_version);
        let selection = Mutex::new(self);
        let reads =
            Vec::from_iter(runs.iter().map(|run| read_run(&selection, storage, run, &ranges)));
        stream::iter(reads).buffer_unordered(CONCURRENT_RUN_COUNT).try_collect::<()>().await?;
        Ok(selection.into_inner().remove_excess().await?.entries)
    }

    /// Returns whether no entry of a run from `key` on can be selected.
    fn excludes_from(&self, key: &Key) -> bool {
        self.first_change.is_none() && self.max_key.as_ref().is_some_and(|max_key| key > max_key)
    }

    async fn add_entries(&mut self, entries: Vec<Entry>) -> Result<()> {
        for mut entry in entries {
            entry.key = match entry.key {
                Key::Row(id, write, change_type) if self.first_change.is_some() => {
                    Key::Change(write, id, change_type)
                }
                key => key,
            };
            if self.first_change.as_ref().is_none_or(|first| entry.key >= *first)
                && self.max_key.as_ref().is_none_or(|max_key| entry.key < *max_key)
            {
                self.id_bytes += count_id_bytes(&entry);
                self.entries.push(entry);
            }
        }
        // After the first sort, the margin makes the time linear in the number of added entries.
        let half_count = if self.max_key.is_some() { 3 } else { 2 };
        if 2 * self.entries.len() >= half_count * self.max_entry_count
            || 2 * self.id_bytes >= half_count * MAX_SELECTED_ID_BYTES
        {
            *self = std::mem::take(self).remove_excess().await?;
        }
        Ok(())
    }

    async fn remove_excess(mut self) -> Result<Self> {
        run_bulk_computation(self.entries.len() > BLOCK_ENTRY_COUNT, move || {
            // The stable sort merges the ascending slices that its input consists of.
            self.entries.sort_by(|left, right| left.key.cmp(&right.key));
            self.id_bytes = 0;
            let last_index = self.entries.iter().enumerate().position(|(index, entry)| {
                self.id_bytes += count_id_bytes(entry);
                index + 1 >= self.max_entry_count || self.id_bytes >= MAX_SELECTED_ID_BYTES
            });
            if let Some(index) = last_index {
                self.max_key = Some(self.entries[index].key.clone());
                self.entries.truncate(index + 1);
            }
            Ok(self)
        })
        .await
    }
}

fn count_id_bytes(entry: &Entry) -> usize {
    match &entry.key {
        Key::Change(_, id, _) | Key::Row(id, _, _) => id.as_ref().count_bytes(),
        Key::Time(_) | Key::Write(_) => 0,
    }
}

async fn read_run(
    selection: &Mutex<Selection>,
    storage: &Storage,
    run: &Run,
    ranges: &KeyRanges,
) -> Result<()> {
    let mut max_block_count = 1;
    for part in run.list_parts(ranges) {
        if selection.lock().await.excludes_from(&part.first_key) {
            return Ok(());
        }
        let blocks = part.list_blocks(storage, ranges).await?;
        let mut blocks = &blocks[..];
        while !blocks.is_empty() {
            let extents = select_extents(&*selection.lock().await, blocks, max_block_count);
            if extents.is_empty() {
                return Ok(());
            }
            for batch in part.read_extents(storage, &extents).await?.chunks(BLOCKS_PER_BATCH) {
                if selection.lock().await.excludes_from(&blocks[0].0) {
                    return Ok(());
                }
                blocks = &blocks[batch.len()..];
                let (batch, ranges) = (batch.to_vec(), ranges.clone());
                let entries =
                    run_bulk_computation(batch.len() > 1, move || decode_blocks(&batch, &ranges));
                let entries = entries.await?;
                selection.lock().await.add_entries(entries).await?;
            }
            max_block_count = READ_GROWTH_FACTOR * extents.len();
        }
    }
    Ok(())
}

/// Returns the extents of the first of `blocks` that the next read should have.
fn select_extents(
    selection: &Selection,
    blocks: &[(Key, Extent)],
    max_count: usize,
) -> Vec<Extent> {
    let mut byte_count = 0;
    let selected = blocks.iter().take(max_count).take_while(|(first_key, extent)| {
        byte_count += extent.length as usize;
        !selection.excludes_from(first_key)
            && byte_count <= MAX_READ_BYTES.max(extent.length as usize)
    });
    selected.map(|block| block.1).collect()
}
