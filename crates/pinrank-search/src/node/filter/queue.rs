//! Runs filter evaluations in time slices, so that a slow one delays no quick one and ends with its
//! request. See journal/filter-evaluation.md.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::sync::oneshot;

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
    /// On a thread of normal priority, in the order of arrival.
    Normal,
    /// On a thread of low priority, like every evaluation that has used up its first slice.
    Slow,
}

/// Slices by the time that their evaluation has run, and then by arrival.
type WaitingSlices = BTreeMap<(Duration, Instant, usize), Box<dyn FnOnce() + Send>>;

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
    slices: Arc<Mutex<WaitingSlices>>,
    mean_duration: Arc<Mutex<Duration>>,
}

impl FilterQueue {
    pub fn new(core_count: usize) -> Self {
        Self {
            first_slices: TrafficClass::new(core_count, 0),
            later_slices: TrafficClass::new(core_count, SLOW_THREAD_NICENESS),
        }
    }

    /// Runs `evaluation` until it ends, or until one slice after this future is dropped. Fails with
    /// `OVERLOADED` if earlier evaluations would delay its start by more than `max_backlog`.
    pub async fn run_evaluation<T: Send + 'static>(
        &self,
        mut evaluation: Evaluation<T>,
        cost_class: CostClass,
        max_backlog: Duration,
    ) -> Result<T> {
        if cost_class == CostClass::Trivial
            && let Poll::Ready(result) = run_slice(&mut evaluation, INLINE_SLICE)
        {
            return result;
        }
        // A slow evaluation counts as one that has used up a slice of each queue.
        let mut slice_count = if cost_class == CostClass::Slow { 2 } else { 0 };
        if slice_count == 0 && self.estimate_backlog() > max_backlog {
            return Err(Error::overloaded(format!(
                "the uncached filters of a search node exceed its queue budget of {max_backlog:?}"
            )));
        }
        loop {
            let queue = if slice_count == 0 { &self.first_slices } else { &self.later_slices };
            match queue.run_slice(evaluation, TIME_SLICE * slice_count).await? {
                (Poll::Ready(result), _) => return result,
                (Poll::Pending, suspended) => evaluation = suspended,
            }
            slice_count += 1;
        }
    }

    /// Estimates how long a new evaluation would wait for its first slice.
    pub fn estimate_backlog(&self) -> Duration {
        let TrafficClass { slices, mean_duration, thread_count, .. } = &self.first_slices;
        let slice_count = slices.lock().len() as u32;
        *mean_duration.lock() * slice_count / *thread_count as u32
    }
}

impl TrafficClass {
    fn new(thread_count: usize, niceness: i32) -> Self {
        let (slices, mean_duration) = Default::default();
        Self { thread_count, niceness, pool: OnceLock::new(), slices, mean_duration }
    }

    /// The evaluation with the least `run_time` goes first, so a short one overtakes any number of
    /// long ones.
    async fn run_slice<T: Send + 'static>(
        &self,
        mut evaluation: Evaluation<T>,
        run_time: Duration,
    ) -> Result<(Poll<Result<T>>, Evaluation<T>)> {
        let niceness = self.niceness;
        let create_pool = || create_background_pool("filter", self.thread_count, move |_| niceness);
        let pool = self.pool.get_or_init(create_pool).as_ref().map_err(Error::clone)?;
        let ((sender, receiver), mean_duration) = (oneshot::channel(), self.mean_duration.clone());
        // The address tells apart evaluations that arrive at the same time.
        let key = (run_time, Instant::now(), std::ptr::from_ref(&*evaluation).addr());
        let slice = move || {
            if sender.is_closed() {
                return;
            }
            let start_time = Instant::now();
            let _ = sender.send((run_slice(&mut evaluation, TIME_SLICE), evaluation));
            let mut mean_duration = mean_duration.lock();
            *mean_duration = (*mean_duration * 63 + start_time.elapsed()) / 64;
        };
        self.slices.lock().insert(key, Box::new(slice));
        let slices = self.slices.clone();
        pool.spawn(move || {
            let first = slices.lock().pop_first();
            first.into_iter().for_each(|(_, slice)| slice());
        });
        receiver.await.map_err(|_| Error::internal("a filter evaluation panicked"))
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
        let queue = FilterQueue::new(1);
        let (guard, mut guard_receiver) = tokio::sync::mpsc::channel::<()>(1);
        let classes = [CostClass::Trivial, CostClass::Normal, CostClass::Slow];
        let endless = join_all(classes.repeat(3).into_iter().map(|class| {
            queue.run_evaluation(create_evaluation(u64::MAX, guard.clone()), class, Duration::MAX)
        }));
        let finite = join_all(
            classes
                .map(|class| queue.run_evaluation(create_evaluation(4, ()), class, Duration::MAX)),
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
    async fn backlog_counts_waiting_first_slices_and_cancelled_ones_never_run() {
        let (queue, gate) = (FilterQueue::new(1), Arc::new(tokio::sync::Mutex::new(0)));
        *queue.first_slices.mean_duration.lock() = Duration::from_secs(1);
        let closed_gate = gate.lock().await;
        let run_evaluation = |max_backlog| {
            let gate = gate.clone();
            let evaluation = async move { *gate.blocking_lock() += 1 }.map(Ok).boxed();
            queue.run_evaluation(evaluation, CostClass::Normal, max_backlog)
        };
        let mut evaluations = join_all((0..10).map(|_| run_evaluation(Duration::MAX)));
        assert!(poll!(&mut evaluations).is_pending());
        // The thread may have started the first one.
        assert!((9..=10).contains(&queue.estimate_backlog().as_secs()));
        let refusal = run_evaluation(Duration::from_secs(8)).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Overloaded);
        drop((evaluations, closed_gate));
        run_evaluation(Duration::MAX).await.unwrap();
        assert!(*gate.lock().await <= 2);
    }
}
