//! Splits record batches by the bytes that their rows occupy in an IPC message.
//!
//! Arrow's own size functions count the whole child array of a sliced list, and its Flight encoder
//! assumes rows of equal size. Neither bounds a message.

use std::ops::Range;

use arrow::array::{
    AnyDictionaryArray, Array, AsArray, OffsetSizeTrait, RecordBatch, downcast_run_array,
};
use arrow::datatypes::DataType;

/// Returns the end of the longest range from `rows.start` that measures at most `max_bytes`, or
/// that has one row. `rows` must not be empty. `measure` must be additive; it is called only
/// on rows near the range, because its cost can be linear.
pub fn find_batch_end(
    rows: Range<usize>,
    max_bytes: usize,
    measure: impl Fn(Range<usize>) -> usize,
) -> usize {
    let (mut end, mut byte_count) = (rows.start + 1, measure(rows.start..rows.start + 1));
    let (mut step, mut growth_factor) = (1, 8);
    while step > 0 && end < rows.end {
        step = step.min(rows.end - end);
        let extended_bytes = byte_count + measure(end..end + step);
        if extended_bytes <= max_bytes {
            (end, byte_count, step) = (end + step, extended_bytes, step * growth_factor);
        } else {
            (step, growth_factor) = (step / 2, 1);
        }
    }
    end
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

/// Returns the bytes of `rows`, without padding, once dictionaries and runs are decoded.
pub fn measure_rows(batch: &RecordBatch, rows: Range<usize>) -> usize {
    batch.columns().iter().map(|column| measure_array(column, rows.clone())).sum()
}

/// Like [`measure_rows`], for one column.
pub fn measure_array(array: &dyn Array, rows: Range<usize>) -> usize {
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
        DataType::ListView(_) => measure_list_view::<i32>(array, rows),
        DataType::LargeListView(_) => measure_list_view::<i64>(array, rows),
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
        DataType::Dictionary(..) => {
            measure_dictionary(array.slice(rows.start, rows.len()).as_any_dictionary())
        }
        DataType::RunEndEncoded(..) => downcast_run_array!(
            array => rows
                .map(|row| array.get_physical_index(row))
                .map(|run| measure_array(array.values(), run..run + 1))
                .sum(),
            _ => unreachable!("run ends are 16-, 32- or 64-bit integers")
        ),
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

fn measure_dictionary(dictionary: &dyn AnyDictionaryArray) -> usize {
    let values = dictionary.values();
    if values.is_empty() {
        return measure_array(dictionary.keys(), 0..dictionary.len());
    }
    dictionary.normalized_keys().into_iter().map(|key| measure_array(values, key..key + 1)).sum()
}

fn measure_list<O: OffsetSizeTrait>(array: &dyn Array, rows: Range<usize>) -> usize {
    let list = array.as_list::<O>();
    measure_values(list.offsets(), Some(list.values()), rows)
}

fn measure_list_view<O: OffsetSizeTrait>(array: &dyn Array, rows: Range<usize>) -> usize {
    let list = array.as_list_view::<O>();
    let measure_row = |row| {
        let start = list.value_offset(row).as_usize();
        let elements = start..start + list.value_size(row).as_usize();
        2 * size_of::<O>() + measure_array(list.values(), elements)
    };
    rows.map(measure_row).sum()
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

    use arrow::array::{
        ArrayRef, DictionaryArray, Int64Array, ListBuilder, RunArray, StringArray, StringBuilder,
    };
    use arrow::compute::concat_batches;
    use pinrank_core::ipc::encode_batch;

    use super::*;

    #[test]
    fn dictionary_rows_are_measured_by_their_values() {
        let values = Arc::new(StringArray::from_iter_values(["x".repeat(10_000), "y".into()]));
        let keys = Int64Array::from_iter_values((0..1000).map(|row| i64::from(row >= 100)));
        let column: ArrayRef = Arc::new(DictionaryArray::new(keys, values));
        let batch = RecordBatch::try_from_iter([("caption", column)]).unwrap();
        let slices = split_batch(&batch, 405_000);
        assert_eq!(Vec::from_iter(slices.iter().map(RecordBatch::num_rows)), [40, 40, 920]);
    }

    #[test]
    fn run_end_encoded_rows_are_measured_by_their_values() {
        let values = StringArray::from_iter_values([500_000, 10_000, 1].map(|n| "x".repeat(n)));
        let runs = RunArray::try_new(&Int64Array::from(vec![1, 101, 1001]), &values).unwrap();
        let column: ArrayRef = Arc::new(runs.slice(1, 1000));
        let batch = RecordBatch::try_from_iter([("caption", column)]).unwrap();
        let slices = split_batch(&batch, 405_000);
        assert_eq!(Vec::from_iter(slices.iter().map(RecordBatch::num_rows)), [40, 40, 920]);
    }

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
