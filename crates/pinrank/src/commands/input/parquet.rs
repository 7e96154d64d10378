//! Parquet input.

use std::fs::File;
use std::ops::Range;

use anyhow::Result;
use arrow::array::{RecordBatch, RecordBatchReader};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::{BATCH_BYTES, Batches, find_id_column, group_by_size};
use crate::commands::export::ExportMetadata;

/// Limits a batch whose rows are larger than the mean, or were dictionary-encoded.
const MAX_BATCH_ROWS: u64 = 1024;
const ID_BATCH_ROWS: usize = 1 << 16;

pub(super) fn list_splits(file: &File) -> Result<(Vec<Range<u64>>, Option<ExportMetadata>)> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file.try_clone()?)?;
    let metadata = builder.metadata();
    let ranges = group_by_size(metadata.row_groups().iter().map(|group| group.total_byte_size()));
    Ok((ranges, ExportMetadata::decode(metadata.file_metadata())?))
}

/// Reads all columns, or only `id_column`.
pub(super) fn read_batches(
    file: File,
    row_groups: Range<u64>,
    id_column: Option<&str>,
) -> Result<Batches> {
    let row_groups = row_groups.start as usize..row_groups.end as usize;
    let builder = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let builder = if let Some(name) = id_column {
        let mask = ProjectionMask::roots(
            builder.parquet_schema(),
            [find_id_column(builder.schema(), name)?],
        );
        builder.with_projection(mask).with_batch_size(ID_BATCH_ROWS)
    } else {
        let groups = builder.metadata().row_groups()[row_groups.clone()].iter();
        let row_bytes =
            groups.map(|group| group.total_byte_size() / group.num_rows().max(1)).fold(1, i64::max);
        builder.with_batch_size((BATCH_BYTES / row_bytes as u64).clamp(1, MAX_BATCH_ROWS) as usize)
    };
    let reader = builder.with_row_groups(row_groups.collect()).build()?;
    let empty_batch = RecordBatch::new_empty(reader.schema());
    Ok(Box::new(reader.map(|batch| Ok(batch?)).chain([Ok(empty_batch)])))
}
