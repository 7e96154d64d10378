//! The rows of one read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use pinrank_client::{Error, Result};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use tokio::sync::Mutex;
use tokio_util::sync::CancellationToken;

use crate::capsule::ExportedBatch;
use crate::pending::{CompletionQueue, PendingCall};
use crate::runtime::{ProcessLocal, get_runtime, run_until_signal_check};

/// Wraps [`pinrank_client::ResultStream`] as an iterator of `pyarrow.RecordBatch` objects.
#[pyclass(frozen, module = "pinrank._native")]
pub struct ResultStream {
    schema: SchemaRef,
    cursor: ProcessLocal<Arc<Cursor>>,
}

struct Cursor {
    state: Mutex<State>,
    /// The index of the first batch that has not been delivered.
    next_index: AtomicU64,
    /// Ends every wait for a batch, without the lock that such a wait holds.
    close_token: CancellationToken,
}

type IndexedBatch = (u64, RecordBatch);

/// A failed or closed stream repeats its error, so that it never appears to be complete.
enum State {
    Open { stream: BoxStream<'static, Result<RecordBatch>>, last_batch: Option<IndexedBatch> },
    Complete,
    Failed(Error),
}

impl ResultStream {
    pub fn new(py: Python<'_>, stream: pinrank_client::ResultStream) -> PyResult<Self> {
        Self::from_batches(py, stream.schema(), stream.boxed())
    }

    pub fn from_batches(
        py: Python<'_>,
        schema: SchemaRef,
        stream: BoxStream<'static, Result<RecordBatch>>,
    ) -> PyResult<Self> {
        let state = State::Open { stream, last_batch: None };
        let cursor = Cursor {
            state: state.into(),
            next_index: 0.into(),
            close_token: CancellationToken::new(),
        };
        Ok(Self { schema, cursor: ProcessLocal::new(py, Arc::new(cursor))? })
    }
}

#[pymethods]
impl ResultStream {
    fn create_empty_batch(&self) -> ExportedBatch {
        ExportedBatch(RecordBatch::new_empty(self.schema.clone()))
    }

    fn __iter__(this: PyRef<'_, Self>) -> PyRef<'_, Self> {
        this
    }

    /// Advances only after every step that can raise, so a call that raises consumes no batch.
    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        static IMPORT_BATCH: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let import_batch = IMPORT_BATCH.import(py, "pyarrow", "record_batch")?;
        let cursor = self.cursor.get(py)?;
        loop {
            // A signal handler may use this stream, so its lock is released between the waits.
            let Some(next_batch) = run_until_signal_check(py, cursor.peek_batch())? else {
                continue;
            };
            let Some((index, batch)) = next_batch else { return Ok(None) };
            let batch = import_batch.call1((ExportedBatch(batch),))?;
            // A signal that arrived during the wait would otherwise raise after `next` returns.
            py.check_signals()?;
            if cursor.consume_batch(index) {
                return Ok(Some(batch));
            }
        }
    }

    /// Completes once `__next__` would not wait. It consumes nothing, so it can be cancelled.
    fn start_batch_wait(&self, queue: &Bound<'_, CompletionQueue>) -> PyResult<PendingCall> {
        let cursor = self.cursor.get(queue.py())?.clone();
        PendingCall::spawn(queue, async move { cursor.peek_batch().await.map(|_| None) })
    }

    /// Never waits, so any thread, task or signal handler may call it.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let (cursor, runtime) = (self.cursor.get(py)?.clone(), get_runtime(py)?);
        let (_context, closed_state) = (runtime.enter(), State::Failed(create_closed_error()));
        cursor.close_token.cancel();
        if let Ok(mut state) = cursor.state.try_lock() {
            *state = closed_state;
            return Ok(());
        }
        runtime.spawn(async move { *cursor.state.lock().await = closed_state });
        Ok(())
    }
}

fn create_closed_error() -> Error {
    Error::invalid_argument("the result is closed")
}

impl Cursor {
    /// Returns the batch at `next_index`, or `None` at the end. It is cancellation safe.
    async fn peek_batch(&self) -> Result<Option<IndexedBatch>> {
        let outcome = self.close_token.run_until_cancelled(self.wait_for_batch()).await;
        outcome.unwrap_or_else(|| Err(create_closed_error()))
    }

    async fn wait_for_batch(&self) -> Result<Option<IndexedBatch>> {
        let mut state = self.state.lock().await;
        let (stream, last_batch) = match &mut *state {
            State::Open { stream, last_batch } => (stream, last_batch),
            State::Complete => return Ok(None),
            State::Failed(error) => return Err(error.clone()),
        };
        let next_index = self.next_index.load(Ordering::SeqCst);
        last_batch.take_if(|(index, _)| *index != next_index);
        if last_batch.is_some() {
            return Ok(last_batch.clone());
        }
        let outcome = stream.try_next().await.map(|batch| Some((next_index, batch?)));
        match &outcome {
            Ok(Some(batch)) => *last_batch = Some(batch.clone()),
            Ok(None) => *state = State::Complete,
            Err(error) => *state = State::Failed(error.clone()),
        }
        outcome
    }

    /// Returns `false` if another thread has consumed the batch at `index`.
    fn consume_batch(&self, index: u64) -> bool {
        let ordering = Ordering::SeqCst;
        self.next_index.compare_exchange(index, index + 1, ordering, ordering).is_ok()
    }
}
