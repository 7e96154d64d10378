//! Copies rows out of Python's memory, which the client must never hold: its owner may overwrite it
//! while a message waits in the transport, and freeing it takes the GIL.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use arrow::array::{
    Array, ArrayData, AsArray, BinaryViewArray, MutableArrayData, RecordBatch, StringViewArray,
    StructArray, make_array,
};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow_select::dictionary::garbage_collect_any_dictionary;
use pinrank_client::{Error, Result, find_batch_end, measure_rows};
use pyo3::prelude::*;

/// The size of a write's messages.
const SLICE_BYTES: usize = 1 << 20;

/// Set when the caller of a write has stopped waiting for it, and so may change its rows.
#[pyclass(frozen, from_py_object, module = "pinrank._native")]
#[derive(Clone, Default)]
pub struct CancellationFlag(Arc<AtomicBool>);

#[pymethods]
impl CancellationFlag {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
    }
}

impl CancellationFlag {
    /// Succeeds only if all earlier reads of the rows preceded the cancellation.
    fn check_not_set(&self) -> Result<()> {
        fence(Ordering::SeqCst);
        match self.0.load(Ordering::Relaxed) {
            true => Err(Error::invalid_argument("the write was cancelled")),
            false => Ok(()),
        }
    }
}

/// A position in a list of batches, which are copied in slices so that memory stays bounded.
pub struct SliceCopier {
    batch_index: usize,
    row_index: usize,
    cancellation: CancellationFlag,
}

impl SliceCopier {
    pub fn new(cancellation: &CancellationFlag) -> Self {
        Self { batch_index: 0, row_index: 0, cancellation: cancellation.clone() }
    }

    /// Returns a copy of the next rows of `batches`, or `None` at their end.
    pub fn copy_next_slice(&mut self, batches: &[RecordBatch]) -> Result<Option<RecordBatch>> {
        while let Some(batch) = batches.get(self.batch_index) {
            let start = self.row_index;
            if start == batch.num_rows() {
                (self.batch_index, self.row_index) = (self.batch_index + 1, 0);
                continue;
            }
            let measure_slice = |rows| measure_rows(batch, rows);
            self.row_index = find_batch_end(start..batch.num_rows(), SLICE_BYTES, measure_slice);
            let rows = StructArray::from(batch.slice(start, self.row_index - start));
            let copy = copy_array(&rows.into_data()).map_err(|error| {
                Error::invalid_argument(format!("cannot copy a batch of data: {error}"))
            })?;
            self.cancellation.check_not_set()?;
            return Ok(Some(StructArray::from(copy).into()));
        }
        self.cancellation.check_not_set().map(|()| None)
    }
}

/// Returns an equal array that shares no buffer with `data`, and has only the values in use.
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
