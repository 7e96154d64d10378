//! The scheduling policy: which queries are admitted, and which form the next pass.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pinrank_core::{Error, Result};
use pinrank_index::{Hit, ScanQuery};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{BATCH_TIME_SLICE, MAX_INTERACTIVE_TIME_RATIO};
use crate::Priority;
use crate::SearchConfig;

/// The limit on the interactive work of a pass. Only a backlog reaches it, and shorter passes
/// would then hold too few queries to be efficient.
const INTERACTIVE_PASS_BUDGET: Duration = Duration::from_millis(80);
/// The limit on a batch pass with its pauses. Neither cancellation nor a small request interrupts it.
const BATCH_PASS_BUDGET: Duration = Duration::from_millis(400);
/// A batch pass of this many queries is compute-bound. It takes no further request, so that the
/// results of one request are sent while the next is scanned.
const MIN_BATCH_QUERY_COUNT: usize = 48;
/// A batch request of fewer queries, such as the first slice of a batch, waits for at most one pass
/// of larger ones. So batches that start together all get their first rows early.
const MIN_LARGE_QUERY_COUNT: usize = 16;

/// Selecting and rescoring one hit takes about as long as scanning this many rows.
const ROWS_PER_HIT: usize = 750;
/// The cost that one thread scans per second: 1.5 billion rows of 128 dimensions.
const NOMINAL_THREAD_RATE: f64 = 1.5e9 * 128.0;
/// Smaller passes are limited by memory bandwidth or overhead, and show only a lower bound on the rate.
const MIN_MEASURED_QUERY_COUNT: usize = 16;
const MIN_MEASURED_SECONDS: f64 = 0.002;
/// A rate below the nominal one expires after this long without a pass. The table or the
/// contention that caused it may be gone.
const SLOWDOWN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Scan codes are padded to a multiple of this many dimensions.
const DIMENSION_ALIGNMENT: usize = 64;

pub(super) struct Task {
    pub query: ScanQuery,
    pub row_count: usize,
    /// The estimated work, in rows times dimensions.
    pub cost: u64,
    priority: Priority,
    pub sender: oneshot::Sender<Vec<Hit>>,
}

#[derive(Default)]
struct TaskQueue {
    tasks: VecDeque<Task>,
    /// Indexed by [`Priority`].
    costs: [u64; 2],
}

impl TaskQueue {
    fn sum_costs(&self) -> f64 {
        self.costs.iter().sum::<u64>() as f64
    }

    /// Returns the smallest task count from `min_count` up that divides no request.
    fn find_request_end(&self, min_count: usize) -> usize {
        let get_targets = |index: usize| &self.tasks[index].query.targets;
        (min_count..self.tasks.len())
            .find(|&index| !Arc::ptr_eq(get_targets(index - 1), get_targets(index)))
            .unwrap_or(self.tasks.len())
    }

    /// Removes up to `max_count` tasks of up to `max_cost`, but at least one. Drops cancelled tasks.
    fn take_tasks(&mut self, max_cost: f64, max_count: usize) -> Vec<Task> {
        let (mut pass, mut pass_cost) = (Vec::new(), 0);
        while pass.len() < max_count
            && let Some(task) = (self.tasks)
                .pop_front_if(|task| pass_cost == 0 || (pass_cost + task.cost) as f64 <= max_cost)
        {
            self.costs[task.priority as usize] -= task.cost;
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
    /// It also has the batch requests that fit in one [`BATCH_TIME_SLICE`]. Most of a pass of so few
    /// queries is reading the rows, which they then share with the interactive ones.
    interactive: TaskQueue,
    /// The small and the large batch requests, whose passes alternate.
    batch: [TaskQueue; 2],
    /// The index in `batch` of the last pass.
    last_batch_index: usize,
    /// The measured scan time divided by the nominal one.
    slowdown: f64,
    /// Passes that were taken and are not recorded yet.
    running_pass_count: usize,
    last_pass_end_time: Instant,
}

impl ScanQueue {
    pub fn new(config: SearchConfig) -> Self {
        let (interactive, batch) = Default::default();
        Self {
            config,
            interactive,
            batch,
            last_batch_index: 1,
            slowdown: 1.0,
            running_pass_count: 0,
            last_pass_end_time: Instant::now(),
        }
    }

    /// Enqueues all of `queries`, or none if the queue of `priority` is past its budget.
    pub fn push_queries(
        &mut self,
        queries: Vec<ScanQuery>,
        priority: Priority,
    ) -> Result<Vec<oneshot::Receiver<Vec<Hit>>>> {
        if self.running_pass_count == 0
            && self.last_pass_end_time.elapsed() >= SLOWDOWN_IDLE_TIMEOUT
        {
            self.slowdown = self.slowdown.min(1.0);
        }
        let (rate, budget) = (self.get_scan_rate(), self.config.get_max_backlog(priority));
        let queues = self.get_queues(priority);
        if queues.iter().map(TaskQueue::sum_costs).sum::<f64>() > budget.as_secs_f64() * rate {
            return Err(Error::overloaded(format!(
                "the {} waiting queries of a search node exceed its queue budget of {budget:?}",
                queues.iter().map(|queue| queue.tasks.len()).sum::<usize>()
            )));
        }
        let create_task = |query: ScanQuery| {
            let (sender, receiver) = oneshot::channel();
            let row_count = query.targets.iter().map(|target| target.index.row_count()).sum();
            let cost = estimate_scan_cost(row_count, query.vector.len(), query.k);
            (Task { query, row_count, cost, priority, sender }, receiver)
        };
        let (tasks, receivers): (Vec<_>, _) = queries.into_iter().map(create_task).unzip();
        let cost: u64 = tasks.iter().map(|task| task.cost).sum();
        let is_large = tasks.len() >= MIN_LARGE_QUERY_COUNT;
        let shared_cost = self.interactive.costs[Priority::Batch as usize] + cost;
        let is_shared = !is_large && shared_cost as f64 <= BATCH_TIME_SLICE.as_secs_f64() * rate;
        let queue = match priority == Priority::Interactive || is_shared {
            true => &mut self.interactive,
            false => &mut self.batch[usize::from(is_large)],
        };
        queue.costs[priority as usize] += cost;
        queue.tasks.extend(tasks);
        Ok(receivers)
    }

    /// Removes the tasks of a pass of `priority`, possibly none. `interactive_share` is the part of
    /// the time for which a batch pass will be paused.
    pub fn take_pass(&mut self, priority: Priority, interactive_share: f64) -> Vec<Task> {
        let tasks = self.select_tasks(priority, interactive_share);
        self.running_pass_count += usize::from(!tasks.is_empty());
        tasks
    }

    fn select_tasks(&mut self, priority: Priority, interactive_share: f64) -> Vec<Task> {
        let rate = self.get_scan_rate();
        if priority == Priority::Interactive {
            let max_cost = INTERACTIVE_PASS_BUDGET.as_secs_f64() * rate;
            return self.interactive.take_tasks(max_cost, usize::MAX);
        }
        let share = (1.0 - interactive_share).max(f64::from(MAX_INTERACTIVE_TIME_RATIO).recip());
        let max_cost = BATCH_PASS_BUDGET.as_secs_f64() * share * rate;
        for index in [1 - self.last_batch_index, self.last_batch_index] {
            let queue = &mut self.batch[index];
            let max_count = match index {
                0 => usize::MAX,
                _ => queue.find_request_end(MIN_BATCH_QUERY_COUNT),
            };
            let pass = queue.take_tasks(max_cost, max_count);
            if !pass.is_empty() {
                self.last_batch_index = index;
                return pass;
            }
        }
        Vec::new()
    }

    /// Estimates the scan time of the waiting interactive queries.
    pub fn estimate_backlog(&self) -> Duration {
        Duration::from_secs_f64(self.interactive.sum_costs() / self.get_scan_rate())
    }

    pub fn has_tasks(&self, priority: Priority) -> bool {
        self.get_queues(priority).iter().any(|queue| !queue.tasks.is_empty())
    }

    fn get_queues(&self, priority: Priority) -> &[TaskQueue] {
        match priority {
            Priority::Interactive => std::slice::from_ref(&self.interactive),
            Priority::Batch => &self.batch,
        }
    }

    /// Calibrates the scan rate with a finished pass.
    pub fn record_pass(&mut self, query_count: usize, cost: u64, duration: Duration) {
        self.running_pass_count = self.running_pass_count.saturating_sub(1);
        self.last_pass_end_time = Instant::now();
        let nominal_seconds = cost as f64 / self.get_nominal_rate();
        if nominal_seconds * self.slowdown < MIN_MEASURED_SECONDS {
            return;
        }
        let (min_slowdown, max_slowdown) = match query_count >= MIN_MEASURED_QUERY_COUNT {
            // The limit keeps a pause of the process from distorting the estimate.
            true => (0.0, 3.0 * self.slowdown),
            // An overestimate makes every pass small, so those must be able to correct it.
            false => (self.slowdown.min(1.0), self.slowdown),
        };
        let slowdown = (duration.as_secs_f64() / nominal_seconds).clamp(min_slowdown, max_slowdown);
        self.slowdown += 0.2 * (slowdown - self.slowdown);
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
    ((row_count + ROWS_PER_HIT * k.min(row_count))
        * dimension.next_multiple_of(DIMENSION_ALIGNMENT)) as u64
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
        let mut queue = create_queue();
        let _batch = queue.push_queries(create_queries(500), Priority::Batch).unwrap();
        assert_eq!(queue.take_pass(Priority::Batch, 1.0).len(), 99);
        assert_eq!(queue.take_pass(Priority::Batch, 0.0).len(), 401);
    }

    #[test]
    fn batch_passes_merge_only_small_requests() {
        let mut queue = create_queue();
        let _receivers = [250, 20, 20, 20, 30]
            .map(|count| queue.push_queries(create_queries(count), Priority::Batch).unwrap());
        for expected_count in [250, 60, 30, 0] {
            assert_eq!(queue.take_pass(Priority::Batch, 0.0).len(), expected_count);
        }
    }

    #[test]
    fn small_and_large_batch_requests_take_turns() {
        let mut queue = create_queue();
        let mut receivers = Vec::new();
        for (counts, expected_count) in
            [(&[100, 200, 300, 7][..], 7), (&[8; 30], 100), (&[7], 247), (&[], 200), (&[], 300)]
        {
            for &count in counts {
                receivers.push(queue.push_queries(create_queries(count), Priority::Batch).unwrap());
            }
            assert_eq!(queue.take_pass(Priority::Batch, 0.0).len(), expected_count);
        }
    }

    #[test]
    fn interactive_pass_takes_the_batch_requests_that_fit_in_a_time_slice() {
        let mut queue = create_queue();
        for _ in 0..2 {
            let _search = queue.push_queries(create_queries(20), Priority::Interactive).unwrap();
            let _receivers = [4, 4, 1]
                .map(|count| queue.push_queries(create_queries(count), Priority::Batch).unwrap());
            assert_eq!(queue.take_pass(Priority::Batch, 0.0).len(), 4);
            assert_eq!(queue.take_pass(Priority::Interactive, 0.0).len(), 25);
        }
    }

    /// Returns a queue after passes that took 1,000 times their nominal time.
    fn create_slow_queue() -> ScanQueue {
        let mut queue = create_queue();
        let cost = (NOMINAL_THREAD_RATE / 100.0) as u64;
        (0..100).for_each(|_| queue.record_pass(100, cost, Duration::from_secs(10)));
        assert!(queue.slowdown > 900.0);
        queue
    }

    #[test]
    fn passes_of_one_query_correct_an_overestimate() {
        let mut queue = create_slow_queue();
        for _ in 0..40 {
            let _receivers = queue.push_queries(create_queries(1), Priority::Interactive).unwrap();
            let pass = queue.take_pass(Priority::Interactive, 0.0);
            queue.record_pass(1, pass[0].cost, Duration::from_millis(4));
        }
        let _receivers = queue.push_queries(create_queries(50), Priority::Interactive).unwrap();
        assert!((200..210).contains(&queue.estimate_backlog().as_millis()));
    }

    #[tokio::test(start_paused = true)]
    async fn idle_node_discards_an_overestimate() {
        let mut queue = create_slow_queue();
        tokio::time::advance(Duration::from_secs(10)).await;
        let _receivers = queue.push_queries(create_queries(50), Priority::Interactive).unwrap();
        assert_eq!(queue.estimate_backlog().as_millis(), 25);
    }

    #[test]
    fn cancelled_queries_are_skipped() {
        let mut queue = create_queue();
        drop(queue.push_queries(create_queries(200), Priority::Interactive).unwrap());
        let _receivers = queue.push_queries(create_queries(2), Priority::Interactive).unwrap();
        assert_eq!(queue.take_pass(Priority::Interactive, 0.0).len(), 2);
        assert!(!queue.has_tasks(Priority::Interactive));
    }

    #[test]
    fn each_priority_is_refused_past_its_own_budget() {
        let mut queue = create_queue();
        let _receivers = queue.push_queries(create_queries(2410), Priority::Interactive).unwrap();
        assert_eq!(queue.estimate_backlog().as_millis(), 1206);
        let error = queue.push_queries(create_queries(1), Priority::Interactive).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        assert!(queue.push_queries(create_queries(1), Priority::Batch).is_ok());
        queue.take_pass(Priority::Interactive, 0.0);
        assert!(queue.push_queries(create_queries(1), Priority::Interactive).is_ok());
    }
}
