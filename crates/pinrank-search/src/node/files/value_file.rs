//! The local file of patch values that do not fit in memory. It has no name, so neither a crash nor
//! an erasure can leave it behind.

use std::io::{BufWriter, Write};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use arrow::row::RowConverter;
use pinrank_core::{Error, Result};
use pinrank_table::{SegmentValues, ValueIndex};

use super::local_files::{SegmentFiles, WRITE_BUFFER_BYTES};
use super::records::RecordReader;
use super::row_file::{
    RowRecords, create_converter, measure_records, reserve_record_memory, split_positions,
    write_rows,
};

pub(crate) struct ValueFile {
    records: RecordReader,
    converter: RowConverter,
    schema: SchemaRef,
    /// The start of each row's record, and then their end.
    offsets: Vec<u32>,
    index: ValueIndex,
}

impl ValueFile {
    /// It blocks.
    pub fn write(files: &Arc<SegmentFiles>, values: &SegmentValues) -> Result<Self> {
        let SegmentValues { batch, index } = values;
        let mut file = files.create_unnamed_file(batch.get_array_memory_size())?;
        let converter = create_converter(batch)?;
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, &mut file);
        let mut offsets = write_rows(&mut writer, files, &converter, batch.columns())?;
        offsets.shrink_to_fit();
        writer.flush().map_err(Error::unavailable)?;
        drop(writer);
        let records = RecordReader::new(file, files.clone(), None);
        Ok(Self { records, converter, schema: batch.schema(), offsets, index: index.clone() })
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.offsets[..]) + self.index.memory_bytes()
    }

    /// Returns whether a read has failed.
    pub fn is_damaged(&self) -> bool {
        self.records.is_damaged()
    }

    /// Answers like [`SegmentValues::locate_rows`], with a batch of only those rows.
    pub fn locate_rows(&self, positions: &[u32]) -> Result<(RecordBatch, Vec<u32>)> {
        let batch = self.read_batch(&self.index.find_rows(positions)?)?;
        Ok((batch, Vec::from_iter(0..positions.len() as u32)))
    }

    /// Returns the size of the values of the row at `position`.
    pub fn measure_record(&self, position: u32) -> Result<usize> {
        Ok(measure_records(&self.index.find_rows(&[position])?, &self.offsets))
    }

    /// Reverses [`Self::write`]. It blocks.
    pub fn read_values(&self) -> Result<SegmentValues> {
        let rows = Vec::from_iter(0..self.offsets.len() as u32 - 1);
        let batches: Vec<_> = split_positions(&rows, &self.offsets)
            .map(|rows| self.read_batch(rows))
            .collect::<Result<_>>()?;
        Ok(SegmentValues {
            batch: concat_batches(&self.schema, &batches)?,
            index: self.index.clone(),
        })
    }

    fn read_batch(&self, rows: &[u32]) -> Result<RecordBatch> {
        let _memory = reserve_record_memory(measure_records(rows, &self.offsets));
        let mut records = RowRecords::default();
        records.read_rows(&self.records, 0, &self.offsets, rows)?;
        let columns = records.decode_rows(&self.converter)?;
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }
}
