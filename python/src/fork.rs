//! Suspends the client's work during a fork.
//!
//! A child has only the forking thread, so a lock that another thread held stays locked. Some locks
//! are global, and the child's own clients use them: those of `parking_lot`'s table of waiters, of
//! the metrics, of `tracing`, and of any static that is being initialized.

use std::cell::Cell;
use std::sync::{OnceLock, PoisonError, RwLockWriteGuard, mpsc};
use std::time::{Duration, Instant};

use crate::runtime::{Runtime, forget_runtime, get_started_runtime};

/// A fork continues after this time, even if a worker is still in a task.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(5);

thread_local! {
    static SUSPENSION: Cell<Option<Suspension>> = const { Cell::new(None) };
}

/// While it exists, no thread polls a future of the runtime.
struct Suspension {
    _poll_guard: RwLockWriteGuard<'static, ()>,
    /// Each worker waits until its sender is dropped.
    _resume_senders: Vec<mpsc::Sender<()>>,
}

impl Suspension {
    /// The caller holds the GIL, which no poll needs.
    fn new(runtime: &'static Runtime) -> Self {
        let _poll_guard = runtime.poll_lock.write().unwrap_or_else(PoisonError::into_inner);
        let (arrival_sender, arrivals) = mpsc::channel();
        let deadline = Instant::now() + SUSPENSION_TIMEOUT;
        let occupy_worker = |_| {
            let ((resume_sender, resumption), arrival) = (mpsc::channel(), arrival_sender.clone());
            runtime.spawn(async move {
                arrival.send(()).ok();
                resumption.recv().ok();
            });
            arrivals.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
            resume_sender
        };
        let _resume_senders = (0..runtime.metrics().num_workers()).map(occupy_worker).collect();
        Self { _poll_guard, _resume_senders }
    }
}

/// Registers the handlers, once. With `os.register_at_fork`, other libraries' handlers would run
/// during the suspension, and could wait for a suspended thread.
pub fn register_fork_handlers() -> std::io::Result<()> {
    extern "C" fn suspend_runtime() {
        SUSPENSION.set(get_started_runtime().map(Suspension::new));
    }
    extern "C" fn resume_runtime() {
        SUSPENSION.take();
    }
    extern "C" fn abandon_runtime() {
        std::mem::forget(SUSPENSION.take());
        forget_runtime();
    }
    static STATUS: OnceLock<i32> = OnceLock::new();
    // SAFETY: the handlers stay valid, because Python never unloads an extension module. That of the
    // child neither allocates nor locks.
    match *STATUS.get_or_init(|| unsafe {
        libc::pthread_atfork(Some(suspend_runtime), Some(resume_runtime), Some(abandon_runtime))
    }) {
        0 => Ok(()),
        code => Err(std::io::Error::from_raw_os_error(code)),
    }
}
