//! The rows of one read.

use std::pin::Pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::Peekable;
use futures::{StreamExt, TryStreamExt};
use pinrank_client::{Error, Result};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::capsule::ExportedBatch;
use crate::pending::PendingCall;
use crate::runtime::{ProcessLocal, block_on};

/// Wraps [`pinrank_client::ResultStream`].
#[pyclass(frozen, module = "pinrank._native")]
pub struct ResultStream {
    schema: SchemaRef,
    state: ProcessLocal<Arc<Mutex<State>>>,
}

/// A failed or closed stream repeats its error, so that it never appears to be complete.
enum State {
    Open(Pin<Box<Peekable<pinrank_client::ResultStream>>>),
    Complete,
    Failed(Error),
}

impl ResultStream {
    pub fn new(py: Python<'_>, stream: pinrank_client::ResultStream) -> PyResult<Self> {
        let schema = stream.schema();
        let state = State::Open(Box::pin(stream.peekable()));
        Ok(Self { schema, state: ProcessLocal::new(py, Arc::new(state.into()))? })
    }
}

#[pymethods]
impl ResultStream {
    fn create_empty_batch(&self) -> ExportedBatch {
        ExportedBatch(RecordBatch::new_empty(self.schema.clone()))
    }

    /// Returns the next batch, or `None` at the end. An interrupted call loses no rows.
    fn read_batch(&self, py: Python<'_>) -> PyResult<Option<ExportedBatch>> {
        let state = self.state.get(py)?;
        Ok(block_on(py, async { state.lock().await.read_batch().await })?.map(ExportedBatch))
    }

    /// Completes once `read_batch` would not wait. It consumes nothing, so it can be cancelled.
    fn start_batch_wait(&self, py: Python<'_>) -> PyResult<PendingCall> {
        let state = self.state.get(py)?.clone();
        PendingCall::spawn(py, async move {
            if let State::Open(stream) = &mut *state.lock().await {
                stream.as_mut().peek().await;
            }
            Ok(None)
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let state = self.state.get(py)?;
        block_on(py, async {
            *state.lock().await = State::Failed(Error::invalid_argument("the result is closed"));
            Ok(())
        })
    }
}

impl State {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let outcome = match self {
            Self::Open(stream) => stream.try_next().await,
            Self::Complete => Ok(None),
            Self::Failed(error) => Err(error.clone()),
        };
        match &outcome {
            Ok(Some(_)) => {}
            Ok(None) => *self = Self::Complete,
            Err(error) => *self = Self::Failed(error.clone()),
        }
        outcome
    }
}
