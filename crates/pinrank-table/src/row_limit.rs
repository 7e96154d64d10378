//! Applies the limit on a row's size to the rows of writes. Stored rows are never checked.

use arrow::array::{ArrayRef, RecordBatch};
use pinrank_core::row_size::{MAX_ROW_BYTES, check_row_bytes, count_row_bytes, find_large_rows};
use pinrank_core::{Result, RowIds, TableSchema};

/// A write that sets no more in a row is not refused for the row's other values. So a small update
/// reads nothing, and works on any stored row.
const MAX_UNCHECKED_VALUE_BYTES: u64 = 128 << 10;

/// Refuses one of `rows`, which have the ID column and any others, that exceeds the limit.
pub(crate) fn check_input_rows(schema: &TableSchema, rows: &RecordBatch) -> Result<()> {
    let is_blob = |name| schema.find_column(name).is_ok_and(|c| schema.blob_columns().contains(&c));
    let columns = rows.schema_ref().fields().iter().zip(rows.columns());
    let columns = columns.filter(|(field, _)| !is_blob(field.name()));
    let columns = Vec::from_iter(columns.map(|(_, array)| array.clone()));
    let indexes = find_large_rows(&columns, MAX_ROW_BYTES);
    check_rows(&columns, &schema.get_ids(rows), indexes)
}

/// Refuses one of the whole stored `rows` that exceeds the limit with large values in `columns`.
pub(crate) fn check_assigned_rows(
    schema: &TableSchema,
    rows: &RecordBatch,
    columns: &[usize],
) -> Result<()> {
    let indexes = find_large_values(rows.project(columns)?.columns());
    check_rows(rows.columns(), &schema.get_ids(rows), indexes)
}

/// Returns the indexes of the rows whose new `values` require a check of the whole row.
pub(crate) fn find_large_values(values: &[ArrayRef]) -> Vec<usize> {
    find_large_rows(values, MAX_UNCHECKED_VALUE_BYTES)
}

fn check_rows(columns: &[ArrayRef], ids: &RowIds, indexes: Vec<usize>) -> Result<()> {
    indexes.into_iter().try_for_each(|index| {
        check_row_bytes(count_row_bytes(columns, index..index + 1))
            .map_err(|error| error.with_context(format_args!("ID {}", ids.get_id(index))))
    })
}
