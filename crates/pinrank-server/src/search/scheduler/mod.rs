//! Merges all waiting queries into shared scan passes.

mod affinity;
mod queue;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use pinrank_catalog::Membership;
use pinrank_core::{Error, Result};
use pinrank_index::{Hit, ScanQuery, Scanner};
use tokio::sync::oneshot;

use self::affinity::CoreBinding;
pub(crate) use self::queue::estimate_scan_cost;
use self::queue::{Lane, ScanQueue, Task};
use super::{Priority, SearchConfig, metrics};

/// Waiting batch work changes lanes as time passes, so an idle lane checks again this often.
const LANE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Enqueues the queries of one part, and returns a receiver of hits for each. Dropping a receiver
/// cancels its query.
type PushQueries<'a> =
    dyn FnMut(Vec<ScanQuery>, Priority) -> Result<Vec<oneshot::Receiver<Vec<Hit>>>> + 'a;

/// The scan threads of a node. They stop when it is dropped.
pub(super) struct Scheduler {
    shared: Arc<SharedState>,
}

struct SharedState {
    /// `None` once the scheduler has stopped.
    queue: Mutex<Option<ScanQueue>>,
    /// Indexed by [`Lane`].
    queue_changed: [Condvar; 2],
}

impl Scheduler {
    pub fn start(config: &SearchConfig, membership: &Membership) -> Result<Self> {
        let queue = Mutex::new(Some(ScanQueue::new(config.clone())));
        let scheduler =
            Self { shared: Arc::new(SharedState { queue, queue_changed: Default::default() }) };
        for lane in [Lane::Foreground, Lane::Background] {
            let (shared, scanner) = (scheduler.shared.clone(), Scanner::new(config.thread_count));
            let binding = CoreBinding::new(config, membership);
            std::thread::Builder::new()
                .name(format!("scan-{lane:?}").to_lowercase())
                .spawn(move || {
                    scanner.run_on_scan_thread(|| shared.run_lane(lane, &scanner, binding))
                })
                .map_err(|error| Error::internal(format!("starting a scan thread: {error}")))?;
        }
        Ok(scheduler)
    }

    /// Calls `push_all` while no pass can start, so that the queries it pushes share one.
    pub fn submit_queries<T>(&self, push_all: impl FnOnce(&mut PushQueries) -> T) -> T {
        let mut guard = self.shared.queue.lock();
        let queue = guard.as_mut().expect("the queue exists until the scheduler is dropped");
        let output = push_all(&mut |queries, priority| queue.push_queries(queries, priority));
        let has_batch_work = queue.has_batch_work();
        drop(guard);
        self.shared.wake_lane(Lane::Foreground);
        if has_batch_work {
            self.shared.wake_lane(Lane::Background);
        }
        output
    }

    /// Estimates the scan time of the waiting interactive queries.
    pub fn estimate_backlog(&self) -> Duration {
        self.shared.queue.lock().as_ref().map(ScanQueue::estimate_backlog).unwrap_or_default()
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        *self.shared.queue.lock() = None;
        self.shared.wake_lane(Lane::Foreground);
        self.shared.wake_lane(Lane::Background);
    }
}

impl SharedState {
    fn wake_lane(&self, lane: Lane) {
        self.queue_changed[lane as usize].notify_one();
    }

    fn run_lane(&self, lane: Lane, scanner: &Scanner, mut binding: CoreBinding) {
        while let Some(tasks) = self.wait_for_pass(lane) {
            binding.update_threads(scanner);
            let cost = tasks.iter().map(|task| task.cost).sum();
            let (queries, senders): (Vec<_>, Vec<_>) =
                tasks.into_iter().map(|task| (task.query, task.sender)).unzip();
            let start_time = Instant::now();
            // A panic drops the senders, which fails the queries of this pass only.
            let Ok(hit_lists) = catch_unwind(AssertUnwindSafe(|| scanner.rank(&queries))) else {
                continue;
            };
            let duration = start_time.elapsed();
            for (sender, hits) in senders.into_iter().zip(hit_lists) {
                sender.send(hits).ok();
            }
            metrics::PASS_SECONDS.observe(duration.as_secs_f64());
            metrics::PASS_QUERIES.observe(queries.len() as f64);
            if let Some(queue) = &mut *self.queue.lock() {
                queue.record_pass(queries.len(), cost, duration);
            }
        }
    }

    fn wait_for_pass(&self, lane: Lane) -> Option<Vec<Task>> {
        let mut guard = self.queue.lock();
        loop {
            let queue = guard.as_mut()?;
            let tasks = queue.take_pass(lane, Instant::now());
            if !tasks.is_empty() {
                return Some(tasks);
            }
            if queue.is_empty() {
                self.queue_changed[lane as usize].wait(&mut guard);
            } else {
                self.queue_changed[lane as usize].wait_for(&mut guard, LANE_POLL_INTERVAL);
            }
        }
    }
}
