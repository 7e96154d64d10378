//! Copies rows of several segments into one batch.

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::compute::interleave;
use arrow::datatypes::DataType;
use pinrank_core::{Error, Result, TableSchema};

/// Returns `columns` of `rows`, in stored form and in the given order. Each row is an index into
/// `segments`, which holds each segment's stored columns, and a position in that segment.
pub fn gather_columns(
    segments: &[&[ArrayRef]],
    schema: &TableSchema,
    rows: &[(usize, usize)],
    columns: &[usize],
) -> Result<RecordBatch> {
    for &(segment_index, position) in rows {
        let row_count =
            segments.get(segment_index).and_then(|arrays| arrays.first()).map_or(0, Array::len);
        if position >= row_count {
            return Err(Error::internal(format!(
                "position {position} is outside a segment of {row_count} rows"
            )));
        }
    }
    let projection = schema.stored_schema().project(columns)?;
    let arrays = (columns.iter().zip(projection.fields()))
        .map(|(&column, field)| gather_column(segments, rows, column, field.data_type()))
        .collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(projection.into(), arrays, &options)?)
}

fn gather_column(
    segments: &[&[ArrayRef]],
    rows: &[(usize, usize)],
    column: usize,
    data_type: &DataType,
) -> Result<ArrayRef> {
    // Older segments still have the values of a dropped column.
    if data_type.is_null() {
        return Ok(new_null_array(data_type, rows.len()));
    }
    let list_arrays = || segments.iter().map(|segment| Some(&**segment.get(column)?));
    if let Some(arrays) = list_arrays().collect::<Option<Vec<&dyn Array>>>() {
        return Ok(interleave(&arrays, rows)?);
    }
    // All rows of a segment that is older than the column read the same null.
    let null = new_null_array(data_type, 1);
    let arrays: Vec<_> = list_arrays().map(|array| array.unwrap_or(&*null)).collect();
    let clamp_row =
        |&(index, position): &(usize, usize)| (index, position.min(arrays[index].len() - 1));
    Ok(interleave(&arrays, &Vec::from_iter(rows.iter().map(clamp_row)))?)
}
