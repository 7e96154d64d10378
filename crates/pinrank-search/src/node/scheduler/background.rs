//! Limits loads and optimizations to the cores that scans leave. See journal/search-scheduling.md.

use std::sync::Arc;
use std::time::Instant;

use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use super::utilization::ScanUtilization;

/// Leaves a task a quarter of a core that also scans. A thread cannot raise its priority again, so
/// this also bounds the delay of whatever waits for that task or for a lock that it holds.
const BACKGROUND_NICENESS: i32 = 5;
/// Divisible by most task counts, so that little is lost to rounding.
const PERMIT_COUNT: u32 = 5040;

/// Admits background tasks of one thread each: one for each scan thread while no scan runs, and
/// a single one on a saturated node.
pub(crate) struct BackgroundBudget {
    pub(super) utilization: Arc<ScanUtilization>,
    thread_count: usize,
    permits: Arc<Semaphore>,
    /// Held by the first waiting task, so that a task is weighed when its turn comes.
    admission_lock: Mutex<()>,
}

impl BackgroundBudget {
    pub fn new(thread_count: usize) -> Self {
        let permits = Arc::new(Semaphore::new(PERMIT_COUNT as usize));
        Self { utilization: Arc::default(), thread_count, permits, admission_lock: ().into() }
    }

    /// Waits until another task may run. Tasks start in the order of their calls.
    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        let (_guard, now) = (self.admission_lock.lock().await, Instant::now());
        let busy_share = self.utilization.get_share(now);
        let task_count = (self.thread_count as f64 * (1.0 - busy_share)).round().max(1.0);
        let permit = self.permits.clone().acquire_many_owned(PERMIT_COUNT / task_count as u32);
        permit.await.expect("the semaphore is never closed")
    }
}

/// Runs `task` on a thread of low priority. It completes even if the future is dropped.
pub(crate) async fn run_at_low_priority<T: Send + 'static>(
    task: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let run_task = move || {
        lower_thread_priority(BACKGROUND_NICENESS);
        task()
    };
    // The runtime reuses its blocking threads, so they must keep their priority.
    run_blocking(move || {
        let thread = std::thread::Builder::new().name("background".into()).spawn(run_task);
        let result = thread.map_err(Error::internal)?.join();
        result.map_err(|_| Error::internal("a background task panicked"))?
    })
    .await
}

/// Adds `niceness` to that of the calling thread. Only Linux has per-thread niceness.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::warn!(%error, "a background thread runs at normal priority");
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    fn count_admitted_tasks(budget: &BackgroundBudget) -> usize {
        Vec::from_iter(std::iter::from_fn(|| budget.acquire_permit().now_or_never())).len()
    }

    #[test]
    fn tasks_get_the_threads_that_scans_leave_but_at_least_one() {
        let budget = BackgroundBudget::new(6);
        assert_eq!(count_admitted_tasks(&budget), 6);
        // Work that ends in the future has not decayed.
        let end_time = Instant::now() + Duration::from_secs(3600);
        budget.utilization.record_work(Duration::from_millis(350), end_time);
        assert_eq!(count_admitted_tasks(&budget), 3);
        budget.utilization.record_work(Duration::from_secs(9), end_time);
        assert_eq!(count_admitted_tasks(&budget), 1);
    }
}
