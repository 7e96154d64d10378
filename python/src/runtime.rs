//! The Tokio runtime of this process. A forked child has none of its threads, so it starts another.

use std::future::poll_fn;
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::{PoisonError, RwLock};
use std::time::Duration;

use pinrank_client::Result;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::Builder;
use tokio::time::timeout;

use crate::error::create_exception;
use crate::fork::register_fork_handlers;

/// The longest delay between Ctrl-C and its `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Batch jobs run many processes, which should not each start a thread for every core.
const MAX_THREAD_COUNT: usize = 8;

/// Null, or a leaked runtime. A lock could be held at a fork.
static RUNTIME: AtomicPtr<Runtime> = AtomicPtr::new(std::ptr::null_mut());

pub struct Runtime {
    executor: tokio::runtime::Runtime,
    /// Shared by each poll on a calling thread, and exclusive during a fork.
    pub poll_lock: RwLock<()>,
}

impl std::ops::Deref for Runtime {
    type Target = tokio::runtime::Runtime;

    fn deref(&self) -> &Self::Target {
        &self.executor
    }
}

pub fn get_started_runtime() -> Option<&'static Runtime> {
    // SAFETY: a pointer that is not null comes from `Box::leak`, and is never used for mutation.
    unsafe { RUNTIME.load(Ordering::Acquire).as_ref() }
}

/// Returns the runtime, which starts at the first call. The GIL excludes a concurrent start.
pub fn get_runtime(_: Python<'_>) -> PyResult<&'static Runtime> {
    if let Some(runtime) = get_started_runtime() {
        return Ok(runtime);
    }
    register_fork_handlers()?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let executor = Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_THREAD_COUNT))
        .thread_name("pinrank")
        .enable_all()
        .build()?;
    let runtime = &*Box::leak(Box::new(Runtime { executor, poll_lock: RwLock::default() }));
    RUNTIME.store(std::ptr::from_ref(runtime).cast_mut(), Ordering::Release);
    Ok(runtime)
}

/// Abandons the parent's runtime. Runs in a forked child.
pub fn forget_runtime() {
    RUNTIME.store(std::ptr::null_mut(), Ordering::Release);
}

/// Abandons the parent's random state. Runs in a forked child.
#[pyfunction]
pub fn reset_after_fork() -> PyResult<()> {
    // Siblings would prefer the same coordinators and workers, and retry at the same times.
    rand::rng().reseed().map_err(|error| PyRuntimeError::new_err(error.to_string()))
}

/// Runs `future` on the calling thread without the GIL. An exception from a signal handler drops it.
pub fn block_on<T: Send>(
    py: Python<'_>,
    future: impl Future<Output = Result<T>> + Send,
) -> PyResult<T> {
    let _context = get_runtime(py)?.enter();
    let mut future = pin!(future);
    loop {
        if let Some(value) = run_until_signal_check(py, &mut future)? {
            return Ok(value);
        }
    }
}

/// Like [`block_on`], but returns `None` after [`SIGNAL_CHECK_INTERVAL`]. It drops `future` before it
/// runs the signal handlers, so they may take the locks that `future` held.
pub fn run_until_signal_check<T: Send>(
    py: Python<'_>,
    future: impl Future<Output = Result<T>> + Send,
) -> PyResult<Option<T>> {
    let runtime = get_runtime(py)?;
    let run_future = async {
        let mut future = pin!(async { timeout(SIGNAL_CHECK_INTERVAL, future).await });
        poll_fn(|context| {
            let _guard = runtime.poll_lock.read().unwrap_or_else(PoisonError::into_inner);
            future.as_mut().poll(context)
        })
        .await
    };
    match py.detach(|| runtime.block_on(run_future)) {
        Ok(outcome) => outcome.map(Some).map_err(|error| create_exception(py, error)),
        Err(_) => py.check_signals().map(|()| None),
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
    pub fn is_inherited(&self) -> bool {
        get_started_runtime().is_none_or(|runtime| !std::ptr::eq(runtime, self.runtime))
    }

    pub fn get(&self, _: Python<'_>) -> PyResult<&T> {
        if self.is_inherited() {
            return Err(PyRuntimeError::new_err(
                "this object was created before a fork, and only the parent process can use it",
            ));
        }
        Ok(&self.value)
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if Python::try_attach(|_| self.is_inherited()) == Some(false) {
            let _context = self.runtime.enter();
            // SAFETY: `value` is dropped only here, and is not used afterwards.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}
