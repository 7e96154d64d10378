//! Reads a segment's IDs without the rest of its file. See journal/load-compaction.md.
//!
//! A range of a file has no checksum, so the footer has one of the ID column's chunks.

use std::io::Cursor;
use std::ops::Range;

use arrow::array::ArrayRef;
use bytes::Bytes;
use futures::future::try_join_all;
use parquet::arrow::ProjectionMask;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, KeyValue, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use pinrank_core::{Error, Result, TableSchema, extend_checksum};
use pinrank_storage::Storage;

use super::encoding::decode_footer;
use super::{SegmentRef, run_cpu_task};

const CHECKSUM_KEY: &str = "pinrank.id_checksum";
/// Holds the footer of a full segment with about 40 columns.
const FIRST_READ_BYTES: u64 = 64 << 10;

/// Returns the footer entry for the `groups` that have been written to `file`.
pub(super) fn create_checksum_entry(
    file: &[u8],
    groups: &[RowGroupMetaData],
    id_column: usize,
) -> KeyValue {
    let ranges = list_chunk_ranges(groups, id_column).into_iter();
    let chunks = ranges.map(|range| &file[range.start as usize..range.end as usize]);
    KeyValue::new(CHECKSUM_KEY.to_owned(), format_checksum(chunks))
}

fn format_checksum<'a>(chunks: impl Iterator<Item = &'a [u8]>) -> String {
    format!("{:08x}", chunks.fold(0, extend_checksum))
}

/// A damaged footer may give any ranges.
fn list_chunk_ranges(groups: &[RowGroupMetaData], id_column: usize) -> Vec<Range<u64>> {
    let find_range = |group: &RowGroupMetaData| {
        let is_id = |&leaf: &usize| group.schema_descr().get_column_root_idx(leaf) == id_column;
        let chunk = group.column((0..group.num_columns()).find(is_id)?);
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
        Some(start..start.saturating_add(chunk.compressed_size() as u64))
    };
    groups.iter().filter_map(find_range).collect()
}

/// Returns the ID column of `segment`, or `None` if it was written before release 0.3.0. It reads one
/// copy, so an error does not mean that the file is lost.
pub(crate) async fn read_id_column(
    storage: &Storage,
    schema: &TableSchema,
    segment: &SegmentRef,
) -> Result<Option<ArrayRef>> {
    let length = segment.file.length;
    let read_range = async |range: Range<u64>| {
        if range.is_empty() || range.end > length {
            return Err(Error::data_corrupted(format!("the footer names the range {range:?}")));
        }
        Ok((range.start, storage.read_unverified_range(&segment.file, range).await?))
    };
    let mut tail = read_range(length.saturating_sub(FIRST_READ_BYTES)..length).await?;
    let footer_bytes = (tail.1.last_chunk().and_then(|bytes| FooterTail::try_new(bytes).ok()))
        .map_or(0, |tail| tail.metadata_length() + FOOTER_SIZE);
    if footer_bytes > tail.1.len() {
        tail = read_range(length.saturating_sub(footer_bytes as u64)..length).await?;
    }
    let (_, builder) = decode_footer(FileRanges { length, ranges: vec![tail.clone()] })?;
    let metadata = builder.metadata().clone();
    let mut entries = metadata.file_metadata().key_value_metadata().into_iter().flatten();
    let Some(expected) = entries.find(|entry| entry.key == CHECKSUM_KEY) else { return Ok(None) };

    let id_column = schema.id_column();
    let ranges = list_chunk_ranges(metadata.row_groups(), id_column);
    let mut ranges = try_join_all(Vec::from_iter(ranges.into_iter().map(read_range))).await?;
    if expected.value != Some(format_checksum(ranges.iter().map(|(_, bytes)| &bytes[..]))) {
        return Err(Error::data_corrupted("the ID column has a wrong checksum"));
    }
    let byte_count = ranges.iter().map(|(_, bytes)| bytes.len() as u64).sum();
    ranges.push(tail);
    let row_count = segment.row_count as usize;
    let data_type = schema.stored_schema().field(id_column).data_type().clone();
    run_cpu_task(byte_count, move || {
        let (_, builder) = decode_footer(FileRanges { length, ranges })?;
        let projection = ProjectionMask::roots(builder.parquet_schema(), [id_column]);
        let reader = builder.with_projection(projection).with_batch_size(row_count).build();
        let batch = reader.map_err(Error::data_corrupted)?.next().transpose();
        let ids = batch.map_err(Error::data_corrupted)?.map(|batch| batch.column(0).clone());
        (ids.filter(|ids| ids.len() == row_count && *ids.data_type() == data_type).map(Some))
            .ok_or_else(|| Error::data_corrupted("the footer contradicts the ID column"))
    })
    .await
}

/// Some ranges of a file, each with its offset.
struct FileRanges {
    length: u64,
    ranges: Vec<(u64, Bytes)>,
}

impl FileRanges {
    /// Returns the longest known bytes from `start` on, which must be at least `min_length`.
    fn find_bytes(&self, start: u64, min_length: usize) -> ParquetResult<Bytes> {
        let suffixes = self.ranges.iter().filter_map(|(offset, bytes)| {
            Some(bytes.slice_ref(bytes.get(start.checked_sub(*offset)? as usize..)?))
        });
        (suffixes.max_by_key(Bytes::len).filter(|bytes| bytes.len() >= min_length))
            .ok_or_else(|| ParquetError::EOF(format!("offset {start} has not been read")))
    }
}

impl Length for FileRanges {
    fn len(&self) -> u64 {
        self.length
    }
}

impl ChunkReader for FileRanges {
    type T = Cursor<Bytes>;

    fn get_read(&self, start: u64) -> ParquetResult<Self::T> {
        self.find_bytes(start, 0).map(Cursor::new)
    }

    fn get_bytes(&self, start: u64, length: usize) -> ParquetResult<Bytes> {
        Ok(self.find_bytes(start, length)?.slice(..length))
    }
}
