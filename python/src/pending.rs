//! Reads that an event loop awaits through a file descriptor.
//!
//! The runtime's threads never take the GIL to report a completion, so Python code that holds it
//! cannot delay lease renewals or other reads.

use std::io::Write;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;

use pinrank_client::{Error, Result};
use pyo3::prelude::*;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::result::ResultStream;
use crate::runtime::{ProcessLocal, block_on, get_runtime};

type Outcome = Result<Option<pinrank_client::ResultStream>>;

/// A background task. Its descriptor becomes readable when it ends.
#[pyclass(frozen, module = "pinrank._native")]
pub struct PendingCall {
    receiver: UnixStream,
    task: ProcessLocal<Mutex<Option<AbortOnDropHandle<Outcome>>>>,
}

impl PendingCall {
    /// Starts `future`, which returns the stream that it has opened, if any.
    pub fn spawn(
        py: Python<'_>,
        future: impl Future<Output = Outcome> + Send + 'static,
    ) -> PyResult<Self> {
        let (mut sender, receiver) = UnixStream::pair()?;
        let task = get_runtime(py)?.spawn(async move {
            let outcome = future.await;
            // Closing would not signal while a forked child shares `sender`. A write fails only
            // if nobody waits.
            sender.write_all(&[0]).ok();
            outcome
        });
        let task = ProcessLocal::new(py, Mutex::new(Some(AbortOnDropHandle::new(task))))?;
        Ok(Self { receiver, task })
    }
}

#[pymethods]
impl PendingCall {
    fn fileno(&self) -> RawFd {
        self.receiver.as_raw_fd()
    }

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
