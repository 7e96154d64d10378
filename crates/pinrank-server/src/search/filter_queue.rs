//! Runs the evaluations of uncached filters on a bounded number of threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pinrank_core::Result;
use pinrank_core::blocking::run_blocking;
use tokio::sync::Semaphore;

pub(super) struct FilterQueue {
    permits: Arc<Semaphore>,
    thread_count: u32,
    /// Each waiting or running evaluation holds one reference.
    mean_duration: Arc<Mutex<Duration>>,
}

impl FilterQueue {
    pub fn new(core_count: usize) -> Self {
        // The second thread lets a cheap predicate overtake an expensive one on a one-core node.
        let thread_count = core_count.max(2);
        let permits = Arc::new(Semaphore::new(thread_count));
        Self { permits, thread_count: thread_count as u32, mean_duration: Arc::default() }
    }

    /// Estimates how long a new evaluation would wait.
    pub fn estimate_backlog(&self) -> Duration {
        let evaluation_count = Arc::strong_count(&self.mean_duration) as u32 - 1;
        *self.mean_duration.lock() * evaluation_count / self.thread_count
    }

    /// Runs `evaluate` in its turn. Once started, it occupies its thread even if it is cancelled.
    pub async fn run_evaluation<T: Send + 'static>(
        &self,
        evaluate: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mean_duration = self.mean_duration.clone();
        let permit = self.permits.clone().acquire_owned().await;
        run_blocking(move || {
            let (_permit, start_time) = (permit, Instant::now());
            let output = evaluate();
            let mut mean_duration = mean_duration.lock();
            *mean_duration = (*mean_duration * 7 + start_time.elapsed()) / 8;
            output
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn backlog_counts_waiting_evaluations_and_cancelled_ones_that_still_run() {
        let (queue, gate) = (FilterQueue::new(2), Arc::new(tokio::sync::Mutex::new(())));
        *queue.mean_duration.lock() = Duration::from_secs(1);
        let _closed_gate = gate.lock().await;
        let mut evaluations = join_all((0..10).map(|_| {
            let gate = gate.clone();
            queue.run_evaluation(move || {
                drop(gate.blocking_lock());
                Ok(())
            })
        }));
        assert!(poll!(&mut evaluations).is_pending());
        assert_eq!(queue.estimate_backlog(), Duration::from_secs(5));
        drop(evaluations);
        assert_eq!(queue.estimate_backlog(), Duration::from_secs(1));
        assert_eq!(queue.permits.available_permits(), 0);
    }
}
