//! Converts plan rows, whose blob columns hold handles, to result rows, which hold the blobs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, LargeBinaryArray, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use bytes::Bytes;
use pinrank_core::{Error, Result};
use pinrank_rpc::plan::SignedHandle;

use crate::batch_size::{find_batch_end, measure_rows};

const HANDLE_TYPE: DataType = DataType::FixedSizeBinary(SignedHandle::ENCODED_LENGTH as i32);

pub(super) fn create_result_schema(
    plan_schema: &SchemaRef,
    blob_columns: &[usize],
) -> Result<SchemaRef> {
    let mut fields = plan_schema.fields().to_vec();
    for &index in blob_columns {
        let Some(field) = fields.get_mut(index).filter(|field| field.data_type() == &HANDLE_TYPE)
        else {
            return Err(Error::internal(format!(
                "column {index} of the plan holds no blob handles"
            )));
        };
        Arc::make_mut(field).set_data_type(DataType::LargeBinary);
    }
    Ok(Arc::new(Schema::new_with_metadata(fields, plan_schema.metadata().clone())))
}

/// The rows of a plan block that are not in a batch yet.
pub(super) struct BlockRemainder {
    rows: RecordBatch,
    /// The blob bytes before each row, and their total. Empty without blob columns.
    blob_offsets: Vec<usize>,
    next_row: usize,
}

impl BlockRemainder {
    pub fn new(rows: RecordBatch, blob_columns: &[usize]) -> Self {
        let offset_count = if blob_columns.is_empty() { 0 } else { rows.num_rows() + 1 };
        let mut blob_offsets = vec![0; offset_count];
        for &index in blob_columns {
            let mut column_bytes = 0;
            for (offset, length) in
                blob_offsets[1..].iter_mut().zip(read_lengths(rows.column(index)))
            {
                column_bytes += length;
                *offset += column_bytes;
            }
        }
        Self { rows, blob_offsets, next_row: 0 }
    }

    /// Takes one row, and as many more as fit in `max_bytes` together with their blobs. Returns
    /// that size too.
    pub fn take_rows(&mut self, max_bytes: usize) -> Option<(RecordBatch, usize)> {
        let start = self.next_row;
        if start == self.rows.num_rows() {
            return None;
        }
        let get_blob_offset = |row: usize| self.blob_offsets.get(row).unwrap_or(&0);
        let measure = |rows: Range<usize>| {
            get_blob_offset(rows.end) - get_blob_offset(rows.start) + measure_rows(&self.rows, rows)
        };
        self.next_row = find_batch_end(start..self.rows.num_rows(), max_bytes, measure);
        Some((self.rows.slice(start, self.next_row - start), measure(start..self.next_row)))
    }
}

/// Lists the handles of the non-empty blobs, column by column.
pub(super) fn list_handles(rows: &RecordBatch, blob_columns: &[usize]) -> Vec<SignedHandle> {
    let handles = blob_columns.iter().flat_map(|&index| read_handles(rows.column(index)));
    handles.flatten().filter(|signed| signed.handle.length > 0).collect()
}

/// Replaces the handles with slices of `blobs`, which is in the order of [`list_handles`].
pub(super) fn attach_blobs(
    rows: &RecordBatch,
    blob_columns: &[usize],
    mut blobs: Bytes,
    schema: SchemaRef,
) -> Result<RecordBatch> {
    let mut columns = rows.columns().to_vec();
    for &index in blob_columns {
        let offsets = OffsetBuffer::<i64>::from_lengths(read_lengths(&columns[index]));
        let values = blobs.split_to(offsets[rows.num_rows()] as usize);
        let nulls = columns[index].nulls().cloned();
        columns[index] = Arc::new(LargeBinaryArray::try_new(offsets, values.into(), nulls)?);
    }
    Ok(RecordBatch::try_new(schema, columns)?)
}

fn read_handles(column: &dyn Array) -> impl Iterator<Item = Option<SignedHandle>> {
    column.as_fixed_size_binary().iter().map(|value| value.map(SignedHandle::from_bytes))
}

fn read_lengths(column: &dyn Array) -> impl Iterator<Item = usize> {
    read_handles(column).map(|value| value.map_or(0, |signed| signed.handle.length as usize))
}
