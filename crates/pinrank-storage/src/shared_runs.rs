//! Lets concurrent callers share the runs of an idempotent task.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::timeout;

/// After this long, a run continues without excluding the next, so a hung one blocks no other.
const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(60);

/// The runs of a task that does all the work that was due when it started. They must be correct
/// also if they overlap or are cancelled.
pub struct SharedRuns<T> {
    lock: Mutex<()>,
    started_run_count: AtomicU64,
    /// The number and the outcome of the last run that finished.
    last_run: watch::Sender<Option<(u64, T)>>,
}

impl<T> Default for SharedRuns<T> {
    fn default() -> Self {
        let (lock, started_run_count, last_run) = Default::default();
        Self { lock, started_run_count, last_run }
    }
}

impl<T: Clone> SharedRuns<T> {
    /// Returns the outcome of a run that started after this call: that of `task` or another caller's.
    pub async fn run_task(&self, task: impl Future<Output = T>) -> T {
        let started_run_count = self.started_run_count.load(Ordering::SeqCst);
        let mut runs = self.last_run.subscribe();
        let mut lock = pin!(self.lock.lock());
        let mut guard = None;
        loop {
            if let Some((run_number, outcome)) = &*runs.borrow_and_update()
                && *run_number > started_run_count
            {
                return outcome.clone();
            }
            if guard.is_some() {
                break;
            }
            tokio::select! {
                acquired_guard = &mut lock => guard = Some(acquired_guard),
                _ = runs.changed() => {}
            }
        }
        let run_number = self.started_run_count.fetch_add(1, Ordering::SeqCst) + 1;
        let mut task = pin!(task);
        let outcome = match timeout(EXCLUSION_TIMEOUT, &mut task).await {
            Ok(outcome) => outcome,
            Err(_) => {
                drop(guard);
                task.await
            }
        };
        self.last_run.send_replace(Some((run_number, outcome.clone())));
        outcome
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending, ready};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_during_a_run_share_the_next_one() {
        let runs = SharedRuns::default();
        let calls = (0..5).map(|index| {
            runs.run_task(async move {
                sleep(Duration::from_secs(1)).await;
                index
            })
        });
        assert_eq!(join_all(calls).await, [0, 1, 1, 1, 1]);
        assert_eq!(runs.run_task(ready(5)).await, 5);
    }

    #[tokio::test(start_paused = true)]
    async fn hung_or_cancelled_run_does_not_block_the_next_one() {
        for cancellation_delay in [EXCLUSION_TIMEOUT / 2, EXCLUSION_TIMEOUT * 10] {
            let (runs, start_time) = (SharedRuns::default(), Instant::now());
            let hung_call = timeout(cancellation_delay, runs.run_task(pending()));
            let (_, delay) = tokio::join!(hung_call, runs.run_task(async { start_time.elapsed() }));
            assert_eq!(delay, cancellation_delay.min(EXCLUSION_TIMEOUT));
        }
    }
}
