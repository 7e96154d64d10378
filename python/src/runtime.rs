//! The Tokio runtime of this process. A forked child has none of its threads, so it starts another.

use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use pinrank_client::Result;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::error::create_exception;

/// The longest delay between Ctrl-C and its `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Batch jobs run many processes, which should not each start a thread for every core.
const MAX_THREAD_COUNT: usize = 8;

/// Requires the GIL, which a forking thread holds, so that no child inherits a held lock.
fn lock_runtime(_: Python<'_>) -> MutexGuard<'static, Option<&'static Runtime>> {
    static RUNTIME: Mutex<Option<&'static Runtime>> = Mutex::new(None);
    RUNTIME.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Returns the runtime, which starts at the first call.
pub fn get_runtime(py: Python<'_>) -> PyResult<&'static Runtime> {
    let mut current = lock_runtime(py);
    if let Some(runtime) = *current {
        return Ok(runtime);
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name("pinrank")
        .enable_all()
        .build()?;
    Ok(current.insert(Box::leak(Box::new(runtime))))
}

/// Abandons the parent's runtime and random state. Runs in a forked child.
#[pyfunction]
pub fn reset_after_fork(py: Python<'_>) -> PyResult<()> {
    *lock_runtime(py) = None;
    // Siblings would generate equal request IDs, and the cluster would apply only one's writes.
    rand::rng().reseed().map_err(|error| PyRuntimeError::new_err(error.to_string()))
}

/// Runs `future` on the calling thread without the GIL. An exception from a signal handler drops it.
pub fn block_on<T: Send>(
    py: Python<'_>,
    future: impl Future<Output = Result<T>> + Send,
) -> PyResult<T> {
    let runtime = get_runtime(py)?;
    let _context = runtime.enter();
    let mut future = pin!(future);
    loop {
        match py.detach(|| runtime.block_on(timeout(SIGNAL_CHECK_INTERVAL, &mut future))) {
            Ok(outcome) => return outcome.map_err(|error| create_exception(py, error)),
            Err(_) => py.check_signals()?,
        }
    }
}

/// A value that owns tasks or sockets. A forked child can neither use nor drop it, because it shares
/// those sockets, and their epoll registrations, with the parent.
pub struct ProcessLocal<T> {
    value: ManuallyDrop<T>,
    runtime: &'static Runtime,
}

impl<T> ProcessLocal<T> {
    pub fn new(py: Python<'_>, value: T) -> PyResult<Self> {
        Ok(Self { runtime: get_runtime(py)?, value: ManuallyDrop::new(value) })
    }

    /// Returns whether another process created the value.
    pub fn is_inherited(&self, py: Python<'_>) -> bool {
        lock_runtime(py).is_none_or(|runtime| !std::ptr::eq(runtime, self.runtime))
    }

    pub fn get(&self, py: Python<'_>) -> PyResult<&T> {
        if self.is_inherited(py) {
            return Err(PyRuntimeError::new_err(
                "this object was created before a fork, and only the parent process can use it",
            ));
        }
        Ok(&self.value)
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if Python::try_attach(|py| self.is_inherited(py)) == Some(false) {
            let _context = self.runtime.enter();
            // SAFETY: `value` is dropped only here, and is not used afterwards.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}
