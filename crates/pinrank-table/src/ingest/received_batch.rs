//! Cuts a user's batch into slices by the size that they will have once converted.

use std::collections::HashMap;

use arrow::array::{Array, ArrayData, RecordBatch};
use arrow::datatypes::DataType;
use pinrank_core::decoded_size::{count_decoded_bits, count_fitting_rows, count_null_row_bits};
use pinrank_core::row_size::check_row_bytes;
use pinrank_core::{Result, TableSchema};

const MAX_SLICE_BYTES: u64 = 4 << 20;
const MAX_SLICE_ROWS: usize = 64 << 10;
/// Rows that were not copied keep their whole message in memory. Buffered rows are copied once they
/// retain this much.
pub(super) const MAX_RETAINED_BYTES: u64 = 128 << 20;

pub(super) struct ReceivedBatch {
    /// The rows that are in no slice yet.
    rows: RecordBatch,
    /// The index in the table of each column of `rows`.
    columns: Vec<usize>,
    /// The size of the nulls that are added to each row.
    omitted_row_bits: u64,
}

/// The size of the next slice.
pub(super) struct SliceSize {
    pub row_count: usize,
    /// The memory that the converted rows take or retain.
    pub memory_bytes: u64,
    /// The bytes that the conversion processes. Binary blobs are left out: they are only hashed, at
    /// the speed of memory.
    pub converted_bytes: u64,
}

impl ReceivedBatch {
    /// With `fills_columns`, the columns that `rows` lack count as nulls.
    pub fn new(schema: &TableSchema, rows: RecordBatch, fills_columns: bool) -> Result<Self> {
        let fields = rows.schema_ref().fields().iter();
        let columns: Vec<_> =
            fields.map(|field| schema.find_column(field.name())).collect::<Result<_>>()?;
        let omitted = (schema.stored_schema().fields().iter().enumerate())
            .filter(|(column, _)| fills_columns && !columns.contains(column));
        let omitted_row_bits = count_null_row_bits(omitted.map(|(_, field)| field));
        Ok(Self { rows, columns, omitted_row_bits })
    }

    pub fn is_empty(&self) -> bool {
        self.rows.num_rows() == 0
    }

    /// Fails if the bytes of the next row alone exceed the limit, before a conversion allocates them.
    pub fn measure_next_slice(&self, schema: &TableSchema) -> Result<SliceSize> {
        let row_count = count_fitting_rows(self.rows.num_rows().min(MAX_SLICE_ROWS), |row_count| {
            self.count_bits(schema, row_count, |_| true) <= 8 * MAX_SLICE_BYTES
        });
        let row_count = row_count.min(self.rows.num_rows());
        check_row_bytes(self.count_bits(schema, row_count.min(1), |_| false) / 8)?;
        let mut memory_bytes = self.count_bits(schema, row_count, |_| true) / 8;
        // Until its last slice, the stream that delivered the message accounts for it.
        if row_count == self.rows.num_rows() {
            memory_bytes =
                memory_bytes.max(count_allocated_bytes(&self.rows).min(MAX_RETAINED_BYTES));
        }
        let needs_cast =
            |data_type: &DataType| !matches!(data_type, DataType::Binary | DataType::LargeBinary);
        let converted_bytes = self.count_bits(schema, row_count, needs_cast) / 8;
        Ok(SliceSize { row_count, memory_bytes, converted_bytes })
    }

    /// Removes the first `row_count` rows, and returns them.
    pub fn take_slice(&mut self, row_count: usize) -> RecordBatch {
        let slice = self.rows.slice(0, row_count);
        self.rows = self.rows.slice(row_count, self.rows.num_rows() - row_count);
        slice
    }

    /// Measures the first `row_count` rows. `counts_blobs` selects blob columns by their input type.
    fn count_bits(
        &self,
        schema: &TableSchema,
        row_count: usize,
        counts_blobs: impl Fn(&DataType) -> bool,
    ) -> u64 {
        let arrays = self.rows.columns().iter().zip(&self.columns).filter(|(array, column)| {
            !schema.blob_columns().contains(column) || counts_blobs(array.data_type())
        });
        let sizes = arrays.map(|(array, &column)| {
            count_decoded_bits(array, schema.arrow_schema().field(column).data_type(), 0..row_count)
        });
        sizes.sum::<u64>() + self.omitted_row_bits * row_count as u64
    }
}

/// Returns the size of the distinct allocations of `rows`. Dictionaries are left out, because the
/// conversion copies their values.
fn count_allocated_bytes(rows: &RecordBatch) -> u64 {
    let columns = Vec::from_iter(rows.columns().iter().map(Array::to_data));
    let (mut arrays, mut capacities) = (Vec::<&ArrayData>::from_iter(&columns), HashMap::new());
    while let Some(array) = arrays.pop() {
        let buffers = array.buffers().iter().chain(array.nulls().map(|nulls| nulls.buffer()));
        capacities.extend(buffers.map(|buffer| (buffer.data_ptr(), buffer.capacity() as u64)));
        if !matches!(array.data_type(), DataType::Dictionary(..)) {
            arrays.extend(array.child_data());
        }
    }
    capacities.values().sum()
}
