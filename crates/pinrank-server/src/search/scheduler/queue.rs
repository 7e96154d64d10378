//! The scheduling policy: which queries are admitted, and which form the next pass.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pinrank_core::{Error, Result};
use pinrank_index::{Hit, ScanQuery};
use tokio::sync::oneshot;

use crate::search::{Priority, SearchConfig};

/// The limit on the interactive work of a pass. Only a backlog reaches it, and shorter passes
/// would then hold too few queries to be efficient.
const INTERACTIVE_PASS_BUDGET: Duration = Duration::from_millis(80);
/// The limit on a batch pass, which cancellation cannot interrupt.
const BATCH_PASS_BUDGET: Duration = Duration::from_millis(400);
/// The same limit during interactive traffic, which can pause a pass for 8/9 of its time.
const PREEMPTED_BATCH_PASS_BUDGET: Duration = Duration::from_millis(60);
/// Interactive traffic is assumed to continue for this long after an interactive query.
const INTERACTIVE_TRAFFIC_WINDOW: Duration = Duration::from_millis(100);
/// A batch pass of this many queries is compute-bound. It takes no further request, so that the
/// results of one request are sent while the next is scanned.
const MIN_BATCH_QUERY_COUNT: usize = 48;
/// A request that is too small to measure, such as the first slice of a batch, overtakes larger ones
/// that have waited less than this.
/// So batches that start together all get their first rows early.
const MAX_OVERTAKING_DURATION: Duration = Duration::from_secs(1);

/// Selecting and rescoring one hit takes about as long as scanning this many rows.
const ROWS_PER_HIT: usize = 750;
/// The cost that one thread scans per second: 1.5 billion rows of 128 dimensions.
const NOMINAL_THREAD_RATE: f64 = 1.5e9 * 128.0;
/// Smaller passes are limited by memory bandwidth or overhead, and do not show the scan rate.
const MIN_MEASURED_QUERY_COUNT: usize = 16;
const MIN_MEASURED_SECONDS: f64 = 0.002;

pub(super) struct Task {
    pub query: ScanQuery,
    pub row_count: usize,
    /// The queue is sorted by this.
    due_time: Instant,
    is_large: bool,
    /// The estimated work, in rows times dimensions.
    pub cost: u64,
    pub sender: oneshot::Sender<Vec<Hit>>,
}

#[derive(Default)]
struct TaskQueue {
    tasks: VecDeque<Task>,
    total_cost: u64,
}

impl TaskQueue {
    /// Returns the smallest task count from `min_count` up that divides no request.
    fn find_request_end(&self, min_count: usize) -> usize {
        let get_targets = |index: usize| &self.tasks[index].query.targets;
        (min_count..self.tasks.len())
            .find(|&index| !Arc::ptr_eq(get_targets(index - 1), get_targets(index)))
            .unwrap_or(self.tasks.len())
    }

    /// Returns the most tasks of a batch pass. A large request would delay small ones by its whole
    /// pass, so it does not join them.
    fn limit_batch_pass(&self) -> usize {
        match self.tasks.iter().take_while(|task| !task.is_large).count() {
            0 => self.find_request_end(MIN_BATCH_QUERY_COUNT),
            small_count => small_count.min(self.find_request_end(MIN_BATCH_QUERY_COUNT)),
        }
    }

    /// Removes up to `max_count` tasks of up to `max_cost`, but at least one. Drops cancelled tasks.
    fn take_tasks(&mut self, max_cost: f64, max_count: usize) -> Vec<Task> {
        let (mut pass, mut pass_cost) = (Vec::new(), 0);
        while pass.len() < max_count
            && let Some(task) = (self.tasks)
                .pop_front_if(|task| pass_cost == 0 || (pass_cost + task.cost) as f64 <= max_cost)
        {
            self.total_cost -= task.cost;
            if !task.sender.is_closed() {
                pass_cost += task.cost;
                pass.push(task);
            }
        }
        pass
    }
}

pub(super) struct ScanQueue {
    config: SearchConfig,
    interactive: TaskQueue,
    batch: TaskQueue,
    last_interactive_time: Option<Instant>,
    /// The measured scan time divided by the nominal one.
    slowdown: f64,
}

impl ScanQueue {
    pub fn new(config: SearchConfig) -> Self {
        let (interactive, batch) = Default::default();
        Self { config, interactive, batch, last_interactive_time: None, slowdown: 1.0 }
    }

    /// Enqueues all of `queries`, or none if the queue of `priority` is past its budget.
    pub fn push_queries(
        &mut self,
        queries: Vec<ScanQuery>,
        priority: Priority,
        now: Instant,
    ) -> Result<Vec<oneshot::Receiver<Vec<Hit>>>> {
        let (rate, budget) = (self.get_scan_rate(), self.config.get_max_backlog(priority));
        let queue = match priority {
            Priority::Interactive => &mut self.interactive,
            Priority::Batch => &mut self.batch,
        };
        if queue.total_cost as f64 > budget.as_secs_f64() * rate {
            return Err(Error::overloaded(format!(
                "the {} waiting queries of a search node exceed its queue budget of {budget:?}",
                queue.tasks.len()
            )));
        }
        let is_large = queries.len() >= MIN_MEASURED_QUERY_COUNT && priority == Priority::Batch;
        let due_time = if is_large { now + MAX_OVERTAKING_DURATION } else { now };
        let mut later_tasks =
            queue.tasks.split_off(queue.tasks.partition_point(|task| task.due_time <= due_time));
        let push_query = |query: ScanQuery| {
            let (sender, receiver) = oneshot::channel();
            let row_count = query.targets.iter().map(|target| target.index.row_count()).sum();
            let cost = estimate_scan_cost(row_count, query.vector.len(), query.k);
            queue.total_cost += cost;
            queue.tasks.push_back(Task { query, row_count, due_time, is_large, cost, sender });
            receiver
        };
        let receivers = queries.into_iter().map(push_query).collect();
        queue.tasks.append(&mut later_tasks);
        Ok(receivers)
    }

    /// Removes the tasks of a pass of `priority` that starts at `now`, possibly none.
    pub fn take_pass(&mut self, priority: Priority, now: Instant) -> Vec<Task> {
        let rate = self.get_scan_rate();
        let (max_count, budget, queue) = match priority {
            Priority::Interactive => (usize::MAX, INTERACTIVE_PASS_BUDGET, &mut self.interactive),
            Priority::Batch => {
                let is_recent = |time| now < time + INTERACTIVE_TRAFFIC_WINDOW;
                let budget = match self.last_interactive_time.is_some_and(is_recent) {
                    true => PREEMPTED_BATCH_PASS_BUDGET,
                    false => BATCH_PASS_BUDGET,
                };
                (self.batch.limit_batch_pass(), budget, &mut self.batch)
            }
        };
        let pass = queue.take_tasks(budget.as_secs_f64() * rate, max_count);
        if priority == Priority::Interactive && !pass.is_empty() {
            self.last_interactive_time = Some(now);
        }
        pass
    }

    /// Estimates the scan time of the waiting interactive queries.
    pub fn estimate_backlog(&self) -> Duration {
        Duration::from_secs_f64(self.interactive.total_cost as f64 / self.get_scan_rate())
    }

    pub fn has_tasks(&self, priority: Priority) -> bool {
        match priority {
            Priority::Interactive => !self.interactive.tasks.is_empty(),
            Priority::Batch => !self.batch.tasks.is_empty(),
        }
    }

    /// Calibrates the scan rate with a finished pass.
    pub fn record_pass(&mut self, query_count: usize, cost: u64, duration: Duration) {
        let nominal_seconds = cost as f64 / self.get_nominal_rate();
        let is_measurable = nominal_seconds * self.slowdown >= MIN_MEASURED_SECONDS;
        if query_count >= MIN_MEASURED_QUERY_COUNT && is_measurable {
            // The limit keeps a pause of the process from distorting the estimate.
            let slowdown = (duration.as_secs_f64() / nominal_seconds).min(3.0 * self.slowdown);
            self.slowdown += 0.2 * (slowdown - self.slowdown);
        }
    }

    fn get_nominal_rate(&self) -> f64 {
        NOMINAL_THREAD_RATE * self.config.thread_count as f64
    }

    fn get_scan_rate(&self) -> f64 {
        self.get_nominal_rate() / self.slowdown
    }
}

/// Estimates the work of one query, in rows times dimensions.
fn estimate_scan_cost(row_count: usize, dimension: usize, k: usize) -> u64 {
    ((row_count + ROWS_PER_HIT * k.min(row_count)) * dimension) as u64
}

#[cfg(test)]
mod tests {
    use pinrank_core::{ErrorCode, Metric};
    use pinrank_index::{ScanTarget, SegmentIndex};

    use super::*;

    /// Creates queries with an estimated scan time of 0.5003 ms each.
    fn create_queries(count: usize) -> Vec<ScanQuery> {
        let index =
            SegmentIndex::build(Metric::Dot, 128, vec![1.0; 128_000].into(), (0..1000).collect());
        let targets = [ScanTarget::new(Arc::new(index))].into();
        vec![ScanQuery { vector: vec![1.0; 128], k: 1000, min_score: None, targets }; count]
    }

    fn create_queue() -> ScanQueue {
        ScanQueue::new(SearchConfig { thread_count: 1, ..SearchConfig::default() })
    }

    #[test]
    fn batch_passes_are_short_only_during_interactive_traffic() {
        let (mut queue, now) = (create_queue(), Instant::now());
        let _batch =
            queue.push_queries(create_queries(500), Priority::Batch, Instant::now()).unwrap();
        let _interactive =
            queue.push_queries(create_queries(3), Priority::Interactive, Instant::now()).unwrap();
        assert_eq!(queue.take_pass(Priority::Interactive, now).len(), 3);
        assert_eq!(queue.take_pass(Priority::Batch, now).len(), 119);
        let later = now + INTERACTIVE_TRAFFIC_WINDOW;
        assert_eq!(queue.take_pass(Priority::Interactive, later).len(), 0);
        assert_eq!(queue.take_pass(Priority::Batch, later).len(), 381);
    }

    #[test]
    fn batch_passes_merge_only_small_requests() {
        let mut queue = create_queue();
        let _receivers = [250, 20, 20, 20, 30].map(|count| {
            queue.push_queries(create_queries(count), Priority::Batch, Instant::now()).unwrap()
        });
        for expected_count in [250, 60, 30, 0] {
            assert_eq!(queue.take_pass(Priority::Batch, Instant::now()).len(), expected_count);
        }
    }

    #[test]
    fn small_batch_request_overtakes_only_recent_large_ones() {
        let (mut queue, now) = (create_queue(), Instant::now());
        let later = now + MAX_OVERTAKING_DURATION;
        let _receivers = [(100, now), (200, later), (8, later)].map(|(count, time)| {
            queue.push_queries(create_queries(count), Priority::Batch, time).unwrap()
        });
        assert_eq!(queue.take_pass(Priority::Batch, later).len(), 100);
        assert_eq!(queue.take_pass(Priority::Batch, later).len(), 8);
    }

    #[test]
    fn cancelled_queries_are_skipped() {
        let mut queue = create_queue();
        drop(
            queue.push_queries(create_queries(200), Priority::Interactive, Instant::now()).unwrap(),
        );
        let _receivers =
            queue.push_queries(create_queries(2), Priority::Interactive, Instant::now()).unwrap();
        assert_eq!(queue.take_pass(Priority::Interactive, Instant::now()).len(), 2);
        assert!(!queue.has_tasks(Priority::Interactive));
    }

    #[test]
    fn each_priority_is_refused_past_its_own_budget() {
        let mut queue = create_queue();
        let _receivers = queue
            .push_queries(create_queries(2410), Priority::Interactive, Instant::now())
            .unwrap();
        assert_eq!(queue.estimate_backlog().as_millis(), 1206);
        let error = queue
            .push_queries(create_queries(1), Priority::Interactive, Instant::now())
            .unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        assert!(queue.push_queries(create_queries(1), Priority::Batch, Instant::now()).is_ok());
        queue.take_pass(Priority::Interactive, Instant::now());
        assert!(
            queue.push_queries(create_queries(1), Priority::Interactive, Instant::now()).is_ok()
        );
    }
}
