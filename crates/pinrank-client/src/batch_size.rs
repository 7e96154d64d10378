//! Splits record batches by the bytes that their rows occupy in an IPC message.
//!
//! Arrow's own size functions count the whole child array of a sliced list, and its Flight encoder
//! assumes rows of equal size. Neither bounds a message.

use std::ops::Range;

use arrow::array::{Array, AsArray, OffsetSizeTrait, RecordBatch};
use arrow::datatypes::DataType;

/// Returns the end of the longest range from `rows.start` that measures at most `max_bytes`, or
/// that has one row. `rows` must not be empty.
pub(crate) fn find_batch_end(
    rows: Range<usize>,
    max_bytes: usize,
    measure: impl Fn(Range<usize>) -> usize,
) -> usize {
    if measure(rows.clone()) <= max_bytes {
        return rows.end;
    }
    let (mut accepted_end, mut rejected_end) = (rows.start + 1, rows.end);
    while accepted_end + 1 < rejected_end {
        let end = accepted_end.midpoint(rejected_end);
        if measure(rows.start..end) <= max_bytes {
            accepted_end = end;
        } else {
            rejected_end = end;
        }
    }
    accepted_end
}

/// Slices `batch` into batches of at most `max_bytes`, or of one row.
pub(crate) fn split_batch(batch: &RecordBatch, max_bytes: usize) -> Vec<RecordBatch> {
    let mut slices = Vec::new();
    let mut start = 0;
    while start < batch.num_rows() {
        let end =
            find_batch_end(start..batch.num_rows(), max_bytes, |rows| measure_rows(batch, rows));
        slices.push(batch.slice(start, end - start));
        start = end;
    }
    slices
}

/// Returns the bytes of `rows`, without padding and without the values of dictionaries.
pub(crate) fn measure_rows(batch: &RecordBatch, rows: Range<usize>) -> usize {
    batch.columns().iter().map(|column| measure_array(column, rows.clone())).sum()
}

fn measure_array(array: &dyn Array, rows: Range<usize>) -> usize {
    let validity_bytes = rows.len().div_ceil(8);
    let value_bytes = match array.data_type() {
        DataType::Utf8 => measure_values(array.as_string::<i32>().offsets(), None, rows),
        DataType::LargeUtf8 => measure_values(array.as_string::<i64>().offsets(), None, rows),
        DataType::Binary => measure_values(array.as_binary::<i32>().offsets(), None, rows),
        DataType::LargeBinary => measure_values(array.as_binary::<i64>().offsets(), None, rows),
        DataType::Utf8View => measure_views(&array.as_string_view().views()[rows]),
        DataType::BinaryView => measure_views(&array.as_binary_view().views()[rows]),
        DataType::List(_) => measure_list::<i32>(array, rows),
        DataType::LargeList(_) => measure_list::<i64>(array, rows),
        DataType::Map(..) => {
            measure_values(array.as_map().offsets(), Some(array.as_map().entries()), rows)
        }
        DataType::FixedSizeList(_, length) => {
            let elements = rows.start * *length as usize..rows.end * *length as usize;
            measure_array(array.as_fixed_size_list().values(), elements)
        }
        DataType::Struct(_) => {
            array.as_struct().columns().iter().map(|field| measure_array(field, rows.clone())).sum()
        }
        DataType::Dictionary(..) => measure_array(array.as_any_dictionary().keys(), rows),
        DataType::FixedSizeBinary(width) => rows.len() * *width as usize,
        DataType::Boolean | DataType::Null => validity_bytes,
        data_type => match data_type.primitive_width() {
            Some(width) => rows.len() * width,
            None => {
                let data = array.slice(rows.start, rows.len()).to_data();
                data.get_slice_memory_size().unwrap_or_else(|_| data.get_buffer_memory_size())
            }
        },
    };
    validity_bytes + value_bytes
}

fn measure_list<O: OffsetSizeTrait>(array: &dyn Array, rows: Range<usize>) -> usize {
    let list = array.as_list::<O>();
    measure_values(list.offsets(), Some(list.values()), rows)
}

/// Measures values that `offsets` delimits in `child`, or else in a byte buffer.
fn measure_values<O: OffsetSizeTrait>(
    offsets: &[O],
    child: Option<&dyn Array>,
    rows: Range<usize>,
) -> usize {
    let elements = offsets[rows.start].as_usize()..offsets[rows.end].as_usize();
    rows.len() * size_of::<O>()
        + child.map_or(elements.len(), |child| measure_array(child, elements))
}

/// The low 32 bits of a view are the length of its value.
fn measure_views(views: &[u128]) -> usize {
    size_of_val(views) + views.iter().map(|&view| view as u32 as usize).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array, ListBuilder, StringArray, StringBuilder};
    use arrow::compute::concat_batches;
    use pinrank_core::ipc::encode_batch;

    use super::*;

    #[test]
    fn slices_of_uneven_rows_fit_the_limit_when_encoded() {
        const MAX_BYTES: usize = 64 << 10;
        const IPC_OVERHEAD_BYTES: usize = 2 << 10;
        let captions = (0..1000).map(|row| "x".repeat(if row % 400 == 7 { 100_000 } else { row }));
        let mut keywords = ListBuilder::new(StringBuilder::new());
        keywords.extend((0..1000).map(|row| Some(vec![Some("keyword"); row % 90])));
        let batch = RecordBatch::try_from_iter([
            ("id", Arc::new(Int64Array::from_iter_values(0..1000)) as ArrayRef),
            ("caption", Arc::new(StringArray::from_iter_values(captions))),
            ("keywords", Arc::new(keywords.finish())),
        ])
        .unwrap();

        let slices = split_batch(&batch, MAX_BYTES);

        assert_eq!(concat_batches(batch.schema_ref(), &slices).unwrap(), batch);
        assert!(slices.len() < 25, "{} slices", slices.len());
        for slice in slices.iter().filter(|slice| slice.num_rows() > 1) {
            assert!(encode_batch(slice).unwrap().len() <= MAX_BYTES + IPC_OVERHEAD_BYTES);
        }
    }
}
