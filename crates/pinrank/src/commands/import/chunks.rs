//! Cuts the uncommitted rows of consecutive splits into chunks that have the table's types.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use bytesize::ByteSize;
use futures::TryStreamExt;
use itertools::Itertools;
use pinrank_client::{Table, measure_rows};
use pinrank_core::api::MAX_LISTED_IDS;
use pinrank_core::{RowIds, TableSchema};

use super::columns::RowAssembler;
use super::profile::CountedSplit;
use super::progress::Progress;
use crate::commands::input::{Batches, ColumnHints, InputFile};

/// The rows of a full segment.
pub(super) const MAX_CHUNK_ROWS: u64 = 1 << 18;
/// A chunk may grow by this fraction of its size to take the last rows of its reader, which would
/// otherwise cost a whole commit.
const CHUNK_EXTENSION_DIVISOR: usize = 4;

/// Returns the default size of a chunk. It fills a segment, unless blobs make that unaffordable.
pub(super) fn choose_chunk_size(schema: &TableSchema) -> ByteSize {
    let stores_blobs = schema.blob_columns().len() > schema.list_reference_columns().len();
    ByteSize::mib(if stores_blobs { 60 } else { 180 })
}

/// The rows of one commit. They stay in memory, so that another coordinator can take over.
pub(super) struct Chunk {
    pub file: Arc<InputFile>,
    pub rows: Range<u64>,
    pub batches: Vec<RecordBatch>,
}

impl Chunk {
    pub fn list_ids(&self, id_column: &str) -> RowIds {
        RowIds::concat(self.batches.iter().map(|batch| RowIds::from_array(&batch[id_column])))
    }

    /// Returns whether `table` has a row with one of the chunk's IDs.
    pub async fn overlaps_table(&self, table: &Table, id_column: &str) -> Result<bool> {
        for ids in self.list_ids(id_column).chunks(MAX_LISTED_IDS) {
            let mut rows = table.get(ids).columns([""; 0]).await?;
            while let Some(batch) = rows.try_next().await? {
                if batch.num_rows() > 0 {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns `rows`, which must be among the chunk's, as a chunk that has not been sent.
    pub fn slice_rows(&self, rows: Range<u64>) -> Self {
        let (mut batches, mut batch_start) = (Vec::new(), self.rows.start);
        for batch in &self.batches {
            let [start, end] = [rows.start, rows.end]
                .map(|row| (row.saturating_sub(batch_start) as usize).min(batch.num_rows()));
            batches.extend((start < end).then(|| batch.slice(start, end - start)));
            batch_start += batch.num_rows() as u64;
        }
        Self { file: self.file.clone(), rows, batches }
    }
}

pub(super) struct RowConverter {
    pub schema: TableSchema,
    pub assembler: RowAssembler,
    pub chunk_bytes: usize,
}

impl RowConverter {
    /// Returns a converter that reads no referenced file.
    pub fn create_dry_run(&self) -> Self {
        Self { schema: self.schema.clone(), assembler: self.assembler.create_dry_run(), ..*self }
    }

    /// Converts the first rows of `batch`: at least one, and about `max_bytes` at most. The server
    /// validates them again, but only here can an error name the row within the file.
    pub fn convert_prefix(
        &self,
        source: &CountedSplit,
        batch: &RecordBatch,
        first_row: u64,
        max_bytes: usize,
    ) -> Result<RecordBatch> {
        let batch = self.assembler.complete_prefix(source, batch, first_row, max_bytes)?;
        let is_stored = |name| {
            self.schema.find_column(name).is_ok()
                || !self.assembler.is_optional(&source.split.file, name)
        };
        let fields = batch.schema_ref().fields().iter();
        let batch =
            batch.project(&fields.positions(|field| is_stored(field.name())).collect_vec())?;
        let rows = self.schema.normalize_columns(&batch, first_row as usize)?;
        // An export states which of its columns hold records, and must restore any blob.
        let is_export = source.split.file.export.is_some();
        Ok(if is_export { self.schema.mark_blob_fields(rows)? } else { rows })
    }
}

pub(super) struct ChunkReader {
    /// Consecutive splits of one file. The first has the rows of `batch`.
    splits: VecDeque<CountedSplit>,
    /// The rows that are in no chunk yet.
    remaining_rows: Range<u64>,
    /// Opened on first use, so that a committed split is not read.
    batches: Option<Batches>,
    batch: RecordBatch,
    /// The rows of `batch` within the file.
    batch_rows: Range<u64>,
}

impl ChunkReader {
    /// `splits` is not empty.
    pub fn new(splits: Vec<CountedSplit>) -> Self {
        let remaining_rows = splits[0].rows.start..splits[splits.len() - 1].rows.end;
        let batch = RecordBatch::new_empty(Schema::empty().into());
        Self { splits: splits.into(), remaining_rows, batches: None, batch, batch_rows: 0..0 }
    }

    /// Blocks. Its rows depend only on the input, the chunk size and the rows that are committed.
    pub fn read_chunk(
        &mut self,
        converter: &RowConverter,
        progress: &Progress,
    ) -> Result<Option<Chunk>> {
        let file = self.splits[0].split.file.clone();
        let Some(rows) = progress.find_uncommitted_rows(&file, self.remaining_rows.clone()) else {
            return Ok(None);
        };
        self.remaining_rows.start = rows.start;
        let batches = self
            .convert_chunk(
                converter,
                rows.end.min(rows.start + MAX_CHUNK_ROWS),
                converter.chunk_bytes,
            )
            .map_err(|error| file.locate_error(error))?;
        Ok(Some(Chunk { file, rows: rows.start..self.remaining_rows.start, batches }))
    }

    /// Consumes about `max_bytes` of rows, and the rest up to row `end` if those are few.
    fn convert_chunk(
        &mut self,
        converter: &RowConverter,
        end: u64,
        max_bytes: usize,
    ) -> Result<Vec<RecordBatch>> {
        let start = self.remaining_rows.start;
        let mut batches = self.convert_rows(converter, end, max_bytes)?;
        let next_row = self.remaining_rows.start;
        if end - next_row <= (next_row - start) / CHUNK_EXTENSION_DIVISOR as u64 {
            batches.extend(self.convert_rows(
                converter,
                end,
                max_bytes / CHUNK_EXTENSION_DIVISOR,
            )?);
        }
        Ok(batches)
    }

    /// Consumes rows until row `end` or `max_bytes` is reached.
    fn convert_rows(
        &mut self,
        converter: &RowConverter,
        end: u64,
        max_bytes: usize,
    ) -> Result<Vec<RecordBatch>> {
        let (mut batches, mut free_bytes) = (Vec::new(), max_bytes.max(1));
        while self.remaining_rows.start < end && free_bytes > 0 {
            let start = self.remaining_rows.start;
            let batch = self.read_rows(start..end, &converter.assembler.hints)?;
            let batch = converter.convert_prefix(&self.splits[0], &batch, start, free_bytes)?;
            free_bytes = free_bytes.saturating_sub(measure_rows(&batch, 0..batch.num_rows()));
            self.remaining_rows.start += batch.num_rows() as u64;
            batches.push(batch);
        }
        Ok(batches)
    }

    /// Returns a prefix of `rows` that is not empty.
    fn read_rows(&mut self, rows: Range<u64>, hints: &ColumnHints) -> Result<RecordBatch> {
        while self.splits[0].rows.end <= rows.start {
            self.splits.pop_front();
            self.batches = None;
        }
        let batches = match &mut self.batches {
            Some(batches) => batches,
            None => {
                let CountedSplit { split, rows, .. } = &self.splits[0];
                self.batch_rows = rows.start..rows.start;
                self.batches.insert(split.read_batches(hints)?)
            }
        };
        while self.batch_rows.end <= rows.start {
            self.batch = batches
                .next()
                .with_context(|| format!("the file ends before row {}", rows.start))??;
            self.batch_rows =
                self.batch_rows.end..self.batch_rows.end + self.batch.num_rows() as u64;
        }
        let row_count = rows.end.min(self.batch_rows.end) - rows.start;
        Ok(self.batch.slice((rows.start - self.batch_rows.start) as usize, row_count as usize))
    }
}
