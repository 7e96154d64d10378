//! Runs the evaluations of filters and aggregations in time slices, so that a slow one delays no quick
//! one, no flow delays another, and each ends with its request. See journal/filter-evaluation.md.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::sync::oneshot;

use super::fair_queue::FairQueue;
use crate::Priority;
use crate::node::admission::{Flow, PartPermit, Stage};
use crate::node::segments::loader::create_background_pool;

/// How long an evaluation on few rows runs without a thread switch.
const INLINE_SLICE: Duration = Duration::from_micros(100);
/// How long an evaluation runs before it gives up its thread.
const TIME_SLICE: Duration = Duration::from_millis(5);
/// Leaves a slow evaluation a quarter of a core that also scans.
const SLOW_THREAD_NICENESS: i32 = 5;

/// A computation that makes progress on each poll, and waits for nothing.
pub(crate) type Evaluation<T> = BoxFuture<'static, Result<T>>;

/// The expected duration of an evaluation, which decides where it starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CostClass {
    /// On the calling task.
    Trivial,
    /// On a thread of normal priority, in the order of arrival within its flow.
    Normal,
    /// On a thread of low priority, like every evaluation that has used up its first slice.
    Slow,
}

/// Runs a slice and returns its duration, unless its evaluation has been cancelled.
type Slice = Box<dyn FnOnce() -> Option<Duration> + Send>;

pub(crate) struct FilterQueue {
    first_slices: TrafficClass,
    later_slices: TrafficClass,
}

/// Threads that run slices. They take the next one by themselves, because handing a permit from
/// task to task costs more than a quick evaluation when all cores are busy.
struct TrafficClass {
    thread_count: usize,
    niceness: i32,
    /// It starts with the first slice.
    pool: OnceLock<Result<rayon::ThreadPool>>,
    slices: Arc<Mutex<FairQueue<Slice>>>,
}

impl FilterQueue {
    pub fn new(core_count: usize) -> Self {
        Self {
            first_slices: TrafficClass::new(core_count, 0),
            later_slices: TrafficClass::new(core_count, SLOW_THREAD_NICENESS),
        }
    }

    /// Runs `evaluation` until it ends, or until one slice after this future is dropped. Fails with
    /// `OVERLOADED` if it is the first of its part, and those of its flow exceed their queue budget.
    pub async fn run_evaluation<T: Send + 'static>(
        &self,
        mut evaluation: Evaluation<T>,
        cost_class: CostClass,
        permit: &PartPermit,
    ) -> Result<T> {
        if cost_class == CostClass::Trivial
            && let Poll::Ready(result) = run_slice(&mut evaluation, INLINE_SLICE)
        {
            return result;
        }
        // A slow evaluation counts as one that has used up a slice of each queue.
        let mut slice_count = if cost_class == CostClass::Slow { 2 } else { 0 };
        if slice_count == 0
            && let Some(max_backlog) = permit.enter_stage(Stage::Evaluation)
            && self.first_slices.estimate_backlog(|flow| flow == permit.flow) > max_backlog
        {
            return Err(Error::overloaded(format!(
                "the uncached filters of this token exceed a search node's queue budget of \
                 {max_backlog:?}"
            )));
        }
        loop {
            let queue = if slice_count == 0 { &self.first_slices } else { &self.later_slices };
            match queue.run_slice(evaluation, permit.flow, TIME_SLICE * slice_count).await? {
                (Poll::Ready(result), _) => return result,
                (Poll::Pending, suspended) => evaluation = suspended,
            }
            slice_count += 1;
        }
    }

    /// Estimates the time that the first slices of all interactive flows need.
    pub fn estimate_backlog(&self) -> Duration {
        self.first_slices.estimate_backlog(|flow| flow.priority == Priority::Interactive)
    }
}

impl TrafficClass {
    fn new(thread_count: usize, niceness: i32) -> Self {
        Self { thread_count, niceness, pool: OnceLock::new(), slices: Arc::default() }
    }

    fn estimate_backlog(&self, is_counted: impl Fn(Flow) -> bool) -> Duration {
        self.slices.lock().estimate_waiting_time(is_counted) / self.thread_count as u32
    }

    /// In `flow`, the evaluation with the least `run_time` goes first, so a short one overtakes any
    /// number of long ones.
    async fn run_slice<T: Send + 'static>(
        &self,
        mut evaluation: Evaluation<T>,
        flow: Flow,
        run_time: Duration,
    ) -> Result<(Poll<Result<T>>, Evaluation<T>)> {
        let niceness = self.niceness;
        let create_pool = || create_background_pool("filter", self.thread_count, move |_| niceness);
        let pool = self.pool.get_or_init(create_pool).as_ref().map_err(Error::clone)?;
        let (sender, receiver) = oneshot::channel();
        let slice = move || {
            let start_time = (!sender.is_closed()).then(Instant::now)?;
            let _ = sender.send((run_slice(&mut evaluation, TIME_SLICE), evaluation));
            Some(start_time.elapsed())
        };
        self.slices.lock().push_slice(flow, run_time, Box::new(slice));
        let slices = self.slices.clone();
        pool.spawn(move || {
            let Some((flow, slice)) = slices.lock().pop_slice() else { return };
            let duration = catch_unwind(AssertUnwindSafe(slice)).unwrap_or_default();
            slices.lock().complete_slice(flow, duration);
        });
        receiver.await.map_err(|_| Error::internal("an evaluation on a search node panicked"))
    }
}

fn run_slice<T>(evaluation: &mut Evaluation<T>, duration: Duration) -> Poll<Result<T>> {
    let (deadline, context) = (Instant::now() + duration, &mut Context::from_waker(Waker::noop()));
    loop {
        let state = evaluation.as_mut().poll(context);
        if state.is_ready() || Instant::now() >= deadline {
            return state;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, poll_fn};
    use futures::{FutureExt, poll};
    use pinrank_core::ErrorCode;

    use super::*;
    use crate::node::admission::tests::create_test_permit;

    /// Returns an evaluation whose steps each fill a slice. It keeps `guard` until it is dropped.
    fn create_evaluation(mut step_count: u64, guard: impl Send + 'static) -> Evaluation<()> {
        let run_step = move |_: &mut Context| {
            let _ = &guard;
            std::thread::sleep(TIME_SLICE);
            step_count -= 1;
            if step_count == 0 { Poll::Ready(Ok(())) } else { Poll::Pending }
        };
        poll_fn(run_step).boxed()
    }

    #[tokio::test]
    async fn endless_evaluations_block_no_other_and_end_with_their_requests() {
        let (queue, permit) = (FilterQueue::new(1), create_test_permit(1, Priority::Batch, None));
        let (guard, mut guard_receiver) = tokio::sync::mpsc::channel::<()>(1);
        let classes = [CostClass::Trivial, CostClass::Normal, CostClass::Slow];
        let endless = join_all(classes.repeat(3).into_iter().map(|class| {
            queue.run_evaluation(create_evaluation(u64::MAX, guard.clone()), class, &permit)
        }));
        let finite = join_all(
            classes.map(|class| queue.run_evaluation(create_evaluation(4, ()), class, &permit)),
        );
        drop(guard);
        tokio::select! {
            biased;
            _ = endless => unreachable!(),
            results = finite => assert!(results.iter().all(Result::is_ok)),
        }
        assert_eq!(guard_receiver.recv().await, None);
    }

    #[tokio::test]
    async fn backlog_counts_the_first_slices_of_a_flow_and_cancelled_ones_never_run() {
        let (queue, gate) = (FilterQueue::new(1), Arc::new(tokio::sync::Mutex::new(0)));
        queue.first_slices.slices.lock().set_mean_duration(Duration::from_secs(1));
        let closed_gate = gate.lock().await;
        let run_evaluation = |permit| {
            let gate = gate.clone();
            let evaluation = async move { *gate.blocking_lock() += 1 }.map(Ok).boxed();
            queue.run_evaluation(evaluation, CostClass::Normal, permit)
        };
        let create_permit = |token_index, priority| {
            create_test_permit(token_index, priority, Some(Duration::from_secs(8)))
        };
        let [first, second, other_token] =
            [1, 1, 2].map(|token_index| create_permit(token_index, Priority::Interactive));
        let batch = create_permit(1, Priority::Batch);
        // A part is not refused for its own evaluations.
        let mut evaluations = join_all((0..20).map(|_| run_evaluation(&first)));
        assert!(poll!(&mut evaluations).is_pending());
        // The thread may have started the first one.
        assert!((19..=20).contains(&queue.estimate_backlog().as_secs()));
        assert_eq!(run_evaluation(&second).await.unwrap_err().code, ErrorCode::Overloaded);
        let mut others = join_all([&other_token, &batch].map(run_evaluation));
        assert!(poll!(&mut others).is_pending());
        drop((evaluations, closed_gate));
        assert!(others.await.iter().all(Result::is_ok));
        run_evaluation(&first).await.unwrap();
        assert!(*gate.lock().await <= 4);
    }
}
