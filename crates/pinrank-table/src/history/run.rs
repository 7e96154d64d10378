//! Runs: immutable sorted sequences of entries. A run has parts, and a part has blocks and their index.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::{BlobHandle, Error, FileRef, Result, compute_checksum};
use pinrank_storage::{Storage, UploadKind};
use serde::{Deserialize, Serialize};

use super::entry::{
    Entry, Key, RowChange, compress_record, decode_block, decompress_record, encode_block,
};
use crate::backup::FileRenaming;
use crate::log::PayloadUpload;

/// About 8 KiB, which is what the lookup of one ID reads from each run.
pub(super) const BLOCK_ENTRY_COUNT: usize = 1024;
/// A part of at most this size is stored in the catalog.
const MAX_INLINE_PART_BYTES: usize = if cfg!(test) { 4 << 10 } else { 32 << 10 };
const BLOCKS_PER_READ: usize = 16;
const CONCURRENT_READ_COUNT: usize = 4;
/// A decoded block is many times larger than a stored one, so only stored blocks are read ahead.
pub(super) const BLOCKS_PER_BATCH: usize = 4;

/// Ascending batches of entries. None is empty.
pub(super) type EntryStream = BoxStream<'static, Result<Vec<Entry>>>;
/// Ascending and disjoint.
pub(super) type KeyRanges = Arc<[RangeInclusive<Key>]>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Run {
    pub entry_count: u64,
    /// No entry has a later version.
    pub last_version: u64,
    pub parts: Vec<Part>,
    /// Set while this is the incomplete output of a merge, which queries ignore.
    pub merge: Option<MergeState>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MergeState {
    /// The catalog keys of the input runs.
    pub input_keys: Vec<String>,
    /// The output lacks the entries from this key on.
    pub next_key: Key,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    pub first_key: Key,
    /// The list of each block's first key and extent.
    index: Extent,
    contents: Contents,
}

#[derive(Clone, Serialize, Deserialize)]
enum Contents {
    Inline(Bytes),
    File(FileRef),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Extent {
    offset: u32,
    pub length: u32,
    checksum: u32,
}

impl Run {
    pub fn list_files(&self) -> impl Iterator<Item = FileRef> {
        self.parts.iter().filter_map(Part::get_file)
    }

    /// Lists the parts that can have an entry in `ranges`.
    pub fn list_parts(&self, ranges: &[RangeInclusive<Key>]) -> Vec<Part> {
        select_overlapping(&self.parts, |part| &part.first_key, ranges)
    }

    /// Streams the entries in `ranges`. It reads only the blocks that can have one.
    pub fn read_entries(&self, storage: &Storage, ranges: &KeyRanges) -> EntryStream {
        let parts = self.list_parts(ranges);
        let (index_storage, index_ranges) = (storage.clone(), ranges.clone());
        let reads = stream::iter(parts).map(move |part| {
            let (storage, ranges) = (index_storage.clone(), index_ranges.clone());
            async move {
                let blocks = part.list_blocks(&storage, &ranges).await?;
                let extents = blocks.chunks(BLOCKS_PER_READ).map(|blocks| {
                    Ok::<_, Error>((
                        part.clone(),
                        Vec::from_iter(blocks.iter().map(|block| block.1)),
                    ))
                });
                Ok::<_, Error>(stream::iter(Vec::from_iter(extents)))
            }
        });
        let (storage, ranges) = (storage.clone(), ranges.clone());
        let read_blocks = move |(part, extents): (Part, Vec<Extent>)| {
            let storage = storage.clone();
            async move {
                let blocks = part.read_extents(&storage, &extents).await?;
                let batches = blocks.chunks(BLOCKS_PER_BATCH).map(|blocks| Ok(blocks.to_vec()));
                Ok::<_, Error>(stream::iter(Vec::<Result<_>>::from_iter(batches)))
            }
        };
        let decode_batch = move |blocks: Vec<Bytes>| {
            let ranges = ranges.clone();
            run_bulk_computation(blocks.len() > 1, move || decode_blocks(&blocks, &ranges))
        };
        (reads.buffered(CONCURRENT_READ_COUNT).try_flatten())
            .map_ok(read_blocks)
            .try_buffered(CONCURRENT_READ_COUNT)
            .try_flatten()
            .and_then(decode_batch)
            .try_filter(|entries| std::future::ready(!entries.is_empty()))
            .boxed()
    }
}

impl Part {
    pub fn get_file(&self) -> Option<FileRef> {
        match self.contents {
            Contents::Inline(_) => None,
            Contents::File(file) => Some(file),
        }
    }

    pub fn rename_file(&mut self, renaming: &FileRenaming) -> Result<()> {
        match &mut self.contents {
            Contents::Inline(_) => Ok(()),
            Contents::File(file) => renaming.rename_file(file),
        }
    }

    /// Lists the first key and the extent of each block that can have an entry in `ranges`.
    pub async fn list_blocks(
        &self,
        storage: &Storage,
        ranges: &[RangeInclusive<Key>],
    ) -> Result<Vec<(Key, Extent)>> {
        let index = self.read_extents(storage, &[self.index]).await?.remove(0);
        let index: Vec<(Key, Extent)> = decompress_record(&index)?;
        Ok(select_overlapping(&index, |block| &block.0, ranges))
    }

    pub async fn read_extents(&self, storage: &Storage, extents: &[Extent]) -> Result<Vec<Bytes>> {
        let file = match &self.contents {
            Contents::File(file) => file,
            Contents::Inline(bytes) => {
                let slice = |&Extent { offset, length, .. }| {
                    let slice = bytes.get(offset as usize..offset as usize + length as usize);
                    slice.map(|slice| bytes.slice_ref(slice)).ok_or_else(|| {
                        Error::data_corrupted("a block of a history exceeds its part")
                    })
                };
                return extents.iter().map(slice).collect();
            }
        };
        let handles = Vec::from_iter(extents.iter().map(|&Extent { offset, length, checksum }| {
            BlobHandle { pack: file.id, group: file.group, offset, length, checksum }
        }));
        Box::pin(storage.read_blobs(&handles)).await
    }
}

/// Returns the entries of `blocks` that are in `ranges`.
pub(super) fn decode_blocks(
    blocks: &[Bytes],
    ranges: &[RangeInclusive<Key>],
) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for block in blocks {
        let is_selected = |entry: &Entry| {
            find_next_range(ranges, &entry.key).is_some_and(|range| *range.start() <= entry.key)
        };
        entries.extend(decode_block(block)?.into_iter().filter(is_selected));
    }
    Ok(entries)
}

/// Returns the first of `ranges` that does not end before `key`.
fn find_next_range<'a>(
    ranges: &'a [RangeInclusive<Key>],
    key: &Key,
) -> Option<&'a RangeInclusive<Key>> {
    ranges.get(ranges.partition_point(|range| range.end() < key))
}

/// Returns the `items` that overlap `ranges`. Each item extends to the first key of the next.
fn select_overlapping<T: Clone>(
    items: &[T],
    get_first_key: impl Fn(&T) -> &Key,
    ranges: &[RangeInclusive<Key>],
) -> Vec<T> {
    let (mut selected, mut next_index) = (Vec::new(), 0);
    for range in ranges {
        let [start, end] = [range.start(), range.end()]
            .map(|key| items.partition_point(|item| get_first_key(item) <= key));
        selected.extend_from_slice(&items[start.saturating_sub(1).max(next_index).min(end)..end]);
        next_index = next_index.max(end);
    }
    selected
}

/// Encodes one part.
#[derive(Default)]
pub(super) struct PartWriter {
    bytes: Vec<u8>,
    index: Vec<(Key, Extent)>,
    /// Fewer than one block.
    unwritten: Vec<Entry>,
    pub entry_count: u64,
}

impl PartWriter {
    /// Appends ascending `entries`, which follow all earlier ones.
    pub async fn append_entries(mut self, entries: Vec<Entry>) -> Result<Self> {
        run_bulk_computation(self.unwritten.len() + entries.len() >= BLOCK_ENTRY_COUNT, move || {
            entries.into_iter().try_for_each(|entry| self.append_entry(entry))?;
            Ok(self)
        })
        .await
    }

    /// Encodes the `entries` of times and writes, and those of `rows`. Both may have any order. It also returns
    /// the emptied `rows`.
    pub async fn from_unsorted(
        mut entries: Vec<Entry>,
        mut rows: Vec<RowChange>,
    ) -> Result<(Self, Vec<RowChange>)> {
        run_bulk_computation(entries.len() + 2 * rows.len() > BLOCK_ENTRY_COUNT, move || {
            let mut writer = Self::default();
            entries.sort_unstable_by(|left, right| left.key.cmp(&right.key));
            entries.into_iter().try_for_each(|entry| writer.append_entry(entry))?;
            rows.sort_unstable();
            for (write, id, change_type) in &rows {
                writer.append_entry(Key::Change(*write, id.clone(), *change_type).into())?;
            }
            rows.sort_unstable_by(|left, right| {
                (&left.1, left.0, left.2).cmp(&(&right.1, right.0, right.2))
            });
            for (write, id, change_type) in rows.drain(..) {
                writer.append_entry(Key::Row(id, write, change_type).into())?;
            }
            Ok((writer, rows))
        })
        .await
    }

    fn append_entry(&mut self, entry: Entry) -> Result<()> {
        self.entry_count += 1;
        self.unwritten.push(entry);
        if self.unwritten.len() == BLOCK_ENTRY_COUNT { self.write_block() } else { Ok(()) }
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Stores the part, unless it has no entry.
    pub async fn finish(
        mut self,
        storage: &Storage,
        kind: UploadKind,
    ) -> Result<(Option<Part>, PayloadUpload)> {
        if !self.unwritten.is_empty() {
            self.write_block()?;
        }
        let Some((first_key, _)) = self.index.first().cloned() else {
            return Ok((None, PayloadUpload(None)));
        };
        let index = compress_record(&self.index)?;
        let (index, bytes) = (self.append_bytes(&index), Bytes::from(self.bytes));
        let (contents, upload) = if bytes.len() <= MAX_INLINE_PART_BYTES {
            (Contents::Inline(bytes), None)
        } else {
            let upload = storage.begin_upload().await?.with_kind(kind);
            (Contents::File(upload.write_file(bytes).await?), Some(upload))
        };
        Ok((Some(Part { first_key, index, contents }), PayloadUpload(upload)))
    }

    fn write_block(&mut self) -> Result<()> {
        let extent = self.append_bytes(&encode_block(&self.unwritten)?);
        self.index.push((self.unwritten[0].key.clone(), extent));
        self.unwritten.clear();
        Ok(())
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> Extent {
        let (offset, length) = (self.bytes.len() as u32, bytes.len() as u32);
        self.bytes.extend_from_slice(bytes);
        Extent { offset, length, checksum: compute_checksum(bytes) }
    }
}

/// Merges `streams`, whose keys are distinct.
pub(super) fn merge_streams(streams: Vec<EntryStream>) -> EntryStream {
    let inputs = Vec::from_iter(streams.into_iter().map(|stream| (stream, Vec::new().into_iter())));
    stream::try_unfold(inputs, |mut inputs| async move {
        let refills = inputs.iter_mut().filter(|(_, buffer)| buffer.len() == 0).map(
            |(stream, buffer)| async move {
                *buffer = stream.try_next().await?.unwrap_or_default().into_iter();
                Ok::<_, Error>(())
            },
        );
        futures::future::try_join_all(Vec::from_iter(refills)).await?;
        inputs.retain(|(_, buffer)| buffer.len() > 0);
        // No input has an unread entry up to this key.
        let last_keys =
            inputs.iter().filter_map(|(_, buffer)| Some(&buffer.as_slice().last()?.key));
        let Some(last_key) = last_keys.min().cloned() else { return Ok(None) };
        let count_entries =
            |buffer: &[Entry]| buffer.partition_point(|entry| entry.key <= last_key);
        let counts = inputs.iter().map(|(_, buffer)| count_entries(buffer.as_slice()));
        let mut entries = Vec::with_capacity(counts.sum());
        for (_, buffer) in &mut inputs {
            let count = count_entries(buffer.as_slice());
            entries.extend(buffer.take(count));
        }
        Ok(Some((sort_entries(entries).await?, inputs)))
    })
    .boxed()
}

async fn sort_entries(mut entries: Vec<Entry>) -> Result<Vec<Entry>> {
    run_bulk_computation(entries.len() > BLOCK_ENTRY_COUNT, move || {
        // The stable sort merges the ascending slices that its input consists of.
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        Ok(entries)
    })
    .await
}
