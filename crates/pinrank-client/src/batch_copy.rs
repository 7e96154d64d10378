//! Copies a record batch into buffers of its own, without the bytes that its rows do not use.

use arrow::array::{
    Array, ArrayData, AsArray, BinaryViewArray, MutableArrayData, RecordBatch, RecordBatchOptions,
    StringViewArray, make_array,
};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow_select::dictionary::garbage_collect_any_dictionary;
use pinrank_core::{Error, Result};

/// Returns an equal batch that shares no buffer with `batch`.
pub fn copy_batch(batch: &RecordBatch) -> Result<RecordBatch> {
    let columns =
        batch.columns().iter().map(|column| copy_array(&column.to_data()).map(make_array));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    (columns.collect::<Result<_, _>>())
        .and_then(|columns| RecordBatch::try_new_with_options(batch.schema(), columns, &options))
        .map_err(|error| Error::invalid_argument(format!("cannot copy a batch: {error}")))
}

/// Copies a batch that has views, whose IPC message would carry the values of sliced-off rows too.
pub(crate) fn compact_views(batch: RecordBatch) -> Result<RecordBatch> {
    match batch.columns().iter().any(|column| has_views(&column.to_data())) {
        true => copy_batch(&batch),
        false => Ok(batch),
    }
}

fn has_views(data: &ArrayData) -> bool {
    use DataType::{BinaryView, LargeListView, ListView, Utf8View};
    matches!(data.data_type(), Utf8View | BinaryView | ListView(_) | LargeListView(_))
        || data.child_data().iter().any(has_views)
}

fn copy_array(data: &ArrayData) -> Result<ArrayData, ArrowError> {
    let mut copy = MutableArrayData::try_new(vec![data], false, data.len())?;
    copy.try_extend(0, 0, data.len())?;
    copy_shared_buffers(copy.freeze())
}

/// `MutableArrayData` shares the values of dictionaries and views with its source.
fn copy_shared_buffers(data: ArrayData) -> Result<ArrayData, ArrowError> {
    match data.data_type() {
        DataType::Utf8View => Ok(StringViewArray::from(data).gc().into_data()),
        DataType::BinaryView => Ok(BinaryViewArray::from(data).gc().into_data()),
        DataType::Dictionary(..) => {
            let array = garbage_collect_any_dictionary(make_array(data).as_any_dictionary())?;
            let dictionary = array.as_any_dictionary();
            let values = copy_array(&dictionary.values().to_data())?;
            Ok(dictionary.with_values(make_array(values)).into_data())
        }
        _ if data.child_data().is_empty() => Ok(data),
        _ => {
            let children = data.child_data().iter().cloned().map(copy_shared_buffers);
            let children = children.collect::<Result<_, _>>()?;
            data.into_builder().child_data(children).build()
        }
    }
}
