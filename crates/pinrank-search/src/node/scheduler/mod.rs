//! Merges all waiting queries into shared scan passes.
//!
//! Each priority has its own threads. A batch pass pauses while an interactive pass runs, and gets a
//! time slice after it. See journal/search-scheduling.md.

mod background;
mod queue;
pub(crate) mod speed;
mod utilization;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, RwLock};
use pinrank_core::{Error, Result};
use pinrank_index::{Hit, ScanQuery, Scanner};
use tokio::sync::oneshot;

pub(crate) use self::background::{BackgroundBudget, lower_thread_priority, run_at_low_priority};
use self::queue::{ScanQueue, Task};
use self::utilization::ScanUtilization;
use crate::Priority;
use crate::SearchConfig;
use crate::metrics;

const PRIORITIES: [Priority; 2] = [Priority::Interactive, Priority::Batch];
/// What a waiting batch adds to the wait of an interactive query. It gets this after each interactive
/// pass, but at most half of that pass's time. So batches slow down first as the load grows.
const BATCH_TIME_SLICE: Duration = Duration::from_millis(3);
/// However long interactive passes become, they get at most this many times a batch's time.
const MAX_INTERACTIVE_TIME_RATIO: u32 = 8;

/// The scan threads of a node. They stop when it is dropped.
pub(crate) struct Scheduler {
    shared: Arc<SharedState>,
}

#[derive(Default)]
struct SharedState {
    /// `None` once the scheduler has stopped.
    queue: Mutex<Option<ScanQueue>>,
    /// Indexed by [`Priority`].
    queue_changed: [Condvar; 2],
    /// The total duration of interactive passes. Each holds the write lock, and the threads of a
    /// batch pass pause by reading it.
    interactive_time: RwLock<Duration>,
    /// Held during a batch pass.
    batch_pass: Mutex<()>,
    utilization: Arc<ScanUtilization>,
}

impl Scheduler {
    pub fn start(config: &SearchConfig, background_budget: &BackgroundBudget) -> Result<Self> {
        let queue = Mutex::new(Some(ScanQueue::new(config.clone())));
        let utilization = background_budget.utilization.clone();
        let shared = SharedState { queue, utilization, ..SharedState::default() };
        let scheduler = Self { shared: Arc::new(shared) };
        for priority in PRIORITIES {
            let mut scanner = Scanner::new(config.thread_count);
            if priority == Priority::Batch {
                let shared = scheduler.shared.clone();
                scanner = scanner.with_checkpoint(move || shared.wait_for_interactive_pass());
            }
            let shared = scheduler.shared.clone();
            std::thread::Builder::new()
                .name(format!("scan-{priority:?}").to_lowercase())
                .spawn(move || scanner.run_on_scan_thread(|| shared.run_passes(priority, &scanner)))
                .map_err(|error| Error::internal(format!("starting a scan thread: {error}")))?;
        }
        Ok(scheduler)
    }

    /// Enqueues the queries of one part, and returns a receiver of hits for each. Dropping a
    /// receiver cancels its query. Idle threads wait for [`Self::start_passes`].
    pub fn push_queries(
        &self,
        queries: Vec<ScanQuery>,
        priority: Priority,
    ) -> Result<Vec<oneshot::Receiver<Vec<Hit>>>> {
        let mut guard = self.shared.queue.lock();
        let queue = guard.as_mut().expect("the queue exists until the scheduler is dropped");
        queue.push_queries(queries, priority)
    }

    /// Wakes the threads that have queries waiting.
    pub fn start_passes(&self) {
        let has_tasks = |&priority: &Priority| {
            self.shared.queue.lock().as_ref().is_some_and(|queue| queue.has_tasks(priority))
        };
        self.shared.wake_threads(PRIORITIES.into_iter().filter(has_tasks));
    }

    /// Estimates the scan time of the waiting interactive queries.
    pub fn estimate_backlog(&self) -> Duration {
        self.shared.queue.lock().as_ref().map(ScanQueue::estimate_backlog).unwrap_or_default()
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        *self.shared.queue.lock() = None;
        self.shared.wake_threads(PRIORITIES);
    }
}

impl SharedState {
    fn wake_threads(&self, priorities: impl IntoIterator<Item = Priority>) {
        for priority in priorities {
            self.queue_changed[priority as usize].notify_one();
        }
    }

    fn run_passes(&self, priority: Priority, scanner: &Scanner) {
        while let Some(tasks) = self.wait_for_pass(priority) {
            let (query_count, cost) = (tasks.len(), tasks.iter().map(|task| task.cost).sum());
            metrics::SCANNED_PAIRS.inc_by(tasks.iter().map(|task| task.row_count as u64).sum());
            let duration = match priority {
                Priority::Interactive => self.run_interactive_pass(|| rank_tasks(scanner, tasks)),
                Priority::Batch => self.run_batch_pass(|| rank_tasks(scanner, tasks)),
            };
            self.utilization.record_pass(priority, duration, Instant::now());
            metrics::PASS_SECONDS.observe(duration.as_secs_f64());
            metrics::PASS_QUERIES.observe(query_count as f64);
            if let Some(queue) = &mut *self.queue.lock() {
                queue.record_pass(query_count, cost, duration);
            }
        }
    }

    /// Runs `pass`, and returns its duration once a batch pass has had its time slice or ended.
    fn run_interactive_pass(&self, pass: impl FnOnce()) -> Duration {
        let (mut total_time, start_time) = (self.interactive_time.write(), Instant::now());
        pass();
        let duration = start_time.elapsed();
        *total_time += duration;
        drop(total_time);
        drop(self.batch_pass.try_lock_for(compute_batch_time_slice(duration)));
        duration
    }

    fn wait_for_interactive_pass(&self) {
        // Unlike a read lock, this check writes no cache line that the scan threads share.
        if self.interactive_time.is_locked_exclusive() {
            drop(self.interactive_time.read());
        }
    }

    /// Runs `pass`, and returns its duration without the pauses.
    fn run_batch_pass(&self, pass: impl FnOnce()) -> Duration {
        let _guard = self.batch_pass.lock();
        let (earlier_time, start_time) = (*self.interactive_time.read(), Instant::now());
        pass();
        let paused_time = *self.interactive_time.read() - earlier_time;
        start_time.elapsed().saturating_sub(paused_time)
    }

    fn wait_for_pass(&self, priority: Priority) -> Option<Vec<Task>> {
        let mut guard = self.queue.lock();
        loop {
            let interactive_share =
                self.utilization.get_share(Priority::Interactive, Instant::now());
            let tasks = guard.as_mut()?.take_pass(priority, interactive_share);
            if !tasks.is_empty() {
                return Some(tasks);
            }
            self.queue_changed[priority as usize].wait(&mut guard);
        }
    }
}

fn rank_tasks(scanner: &Scanner, tasks: Vec<Task>) {
    let (queries, senders): (Vec<_>, Vec<_>) =
        tasks.into_iter().map(|task| (task.query, task.sender)).unzip();
    // A panic drops the senders, which fails the queries of this pass only.
    let hit_lists = catch_unwind(AssertUnwindSafe(|| scanner.rank(&queries))).unwrap_or_default();
    for (sender, hits) in senders.into_iter().zip(hit_lists) {
        sender.send(hits).ok();
    }
}

fn compute_batch_time_slice(interactive_duration: Duration) -> Duration {
    BATCH_TIME_SLICE
        .clamp(interactive_duration / MAX_INTERACTIVE_TIME_RATIO, interactive_duration / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_thread_resumes_only_after_the_interactive_pass() {
        let (shared, has_ended) = (SharedState::default(), Mutex::new(false));
        std::thread::scope(|scope| {
            shared.run_interactive_pass(|| {
                scope.spawn(|| {
                    shared.wait_for_interactive_pass();
                    assert!(*has_ended.lock());
                });
                std::thread::sleep(Duration::from_millis(2));
                *has_ended.lock() = true;
            })
        });
    }

    #[test]
    fn batch_gets_from_a_ninth_to_a_third_of_a_saturated_node() {
        for (pass_us, expected_us) in [(200, 100), (12_000, 3_000), (80_000, 10_000)] {
            let time_slice = compute_batch_time_slice(Duration::from_micros(pass_us));
            assert_eq!(time_slice, Duration::from_micros(expected_us));
        }
    }
}
