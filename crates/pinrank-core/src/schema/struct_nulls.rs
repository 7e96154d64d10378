//! Completes the validity bitmaps of structs that are read from Parquet.
//!
//! The reader gives a non-nullable struct no bitmap, although its non-nullable fields are null
//! wherever an ancestor is. Arrow's kernels refuse such an array.

use arrow::array::{Array, ArrayData, RecordBatch, make_array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

/// Makes each struct in `batch` null wherever one of its non-nullable fields is. No value changes,
/// since an ancestor is null there.
pub fn restore_struct_nulls(mut batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
    for index in 0..batch.num_columns() {
        if let Some(data) = restore_array_nulls(&batch.column(index).to_data())? {
            let (schema, mut columns, _) = batch.into_parts();
            columns[index] = make_array(data);
            batch = RecordBatch::try_new(schema, columns)?;
        }
    }
    Ok(batch)
}

/// Returns `None` if `data` needs no change.
fn restore_array_nulls(data: &ArrayData) -> Result<Option<ArrayData>, ArrowError> {
    let (mut children, mut has_changed_child) = (data.child_data().to_vec(), false);
    for child in &mut children {
        if let Some(restored) = restore_array_nulls(child)? {
            (*child, has_changed_child) = (restored, true);
        }
    }
    let mut nulls = data.nulls().cloned();
    if let DataType::Struct(fields) = data.data_type() {
        for (_, child) in fields.iter().zip(&children).filter(|(field, _)| !field.is_nullable()) {
            nulls = NullBuffer::union(nulls.as_ref(), child.nulls());
        }
    }
    if !has_changed_child && nulls.as_ref().map_or(0, NullBuffer::null_count) == data.null_count() {
        return Ok(None);
    }
    data.clone().into_builder().nulls(nulls).child_data(children).build().map(Some)
}
