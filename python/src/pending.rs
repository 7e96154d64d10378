//! Reads that an event loop awaits through a file descriptor.
//!
//! The runtime's threads never take the GIL to report a completion, so Python code that holds it
//! cannot delay lease renewals or other reads.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pinrank_client::{Error, Result};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::result::ResultStream;
use crate::runtime::{ProcessLocal, block_on, get_runtime};

type Outcome = Result<Option<pinrank_client::ResultStream>>;

/// The IDs of the calls that have ended. Its descriptor is readable while it is not empty, so all
/// calls of an event loop share one socket pair.
#[pyclass(frozen, module = "pinrank._native")]
pub struct CompletionQueue {
    receiver: UnixStream,
    state: ProcessLocal<Arc<Mutex<QueueState>>>,
}

struct QueueState {
    sender: UnixStream,
    call_ids: VecDeque<u64>,
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        let state = Arc::new(Mutex::new(QueueState { sender, call_ids: VecDeque::new() }));
        Ok(Self { receiver, state: ProcessLocal::new(py, state)? })
    }

    fn fileno(&self) -> RawFd {
        self.receiver.as_raw_fd()
    }

    /// Sets the event of each ID in `events`. An ID stays in the queue if that raises, as on Ctrl-C.
    fn dispatch_completions(&self, events: &Bound<'_, PyDict>) -> PyResult<()> {
        let state = self.state.get(events.py())?;
        let call_ids = state.blocking_lock().call_ids.clone();
        for call_id in call_ids {
            if let Some(event) = events.get_item(call_id)? {
                event.call_method0("set")?;
            }
            let mut state = state.blocking_lock();
            if state.call_ids.pop_front().is_some() && state.call_ids.is_empty() {
                (&self.receiver).read_exact(&mut [0])?;
            }
        }
        Ok(())
    }
}

/// A background task, which adds its ID to a [`CompletionQueue`] when it ends.
#[pyclass(frozen, module = "pinrank._native")]
pub struct PendingCall {
    #[pyo3(get)]
    call_id: u64,
    task: ProcessLocal<Mutex<Option<AbortOnDropHandle<Outcome>>>>,
}

impl PendingCall {
    /// Starts `future`, which returns the stream that it has opened, if any.
    pub fn spawn(
        queue: &Bound<'_, CompletionQueue>,
        future: impl Future<Output = Outcome> + Send + 'static,
    ) -> PyResult<Self> {
        static NEXT_CALL_ID: AtomicU64 = AtomicU64::new(0);
        let (py, call_id) = (queue.py(), NEXT_CALL_ID.fetch_add(1, Ordering::Relaxed));
        let state = queue.get().state.get(py)?.clone();
        let task = get_runtime(py)?.spawn(async move {
            let outcome = future.await;
            let mut state = state.lock().await;
            if state.call_ids.is_empty() {
                // A write fails only if nobody waits.
                state.sender.write_all(&[0]).ok();
            }
            state.call_ids.push_back(call_id);
            outcome
        });
        let task = ProcessLocal::new(py, Mutex::new(Some(AbortOnDropHandle::new(task))))?;
        Ok(Self { call_id, task })
    }
}

#[pymethods]
impl PendingCall {
    /// Waits for the task, and returns its stream or raises its error.
    fn take_stream(&self, py: Python<'_>) -> PyResult<Option<ResultStream>> {
        let task = self.task.get(py)?;
        let stream = block_on(py, async {
            let task = task.lock().await.take();
            task.ok_or_else(|| Error::internal("the call has ended"))?
                .await
                .map_err(Error::internal)?
        })?;
        stream.map(|stream| ResultStream::new(py, stream)).transpose()
    }

    /// Stops the task, and drops its stream unless that was taken.
    fn cancel(&self, py: Python<'_>) -> PyResult<()> {
        let _context = get_runtime(py)?.enter();
        self.task.get(py)?.blocking_lock().take();
        Ok(())
    }
}
