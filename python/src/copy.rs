//! Copies rows out of Python's memory, which the client must never hold: its owner may overwrite it
//! while a message waits in the transport, and freeing it takes the GIL.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use arrow::array::RecordBatch;
use pinrank_client::{Error, Result, copy_batch, find_batch_end, measure_rows};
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
            let copy = copy_batch(&batch.slice(start, self.row_index - start))?;
            self.cancellation.check_not_set()?;
            return Ok(Some(copy));
        }
        self.cancellation.check_not_set().map(|()| None)
    }
}
