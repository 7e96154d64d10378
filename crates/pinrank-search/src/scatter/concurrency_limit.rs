//! Refuses interactive searches while they meet a standing queue. See journal/search-overload.md.
//!
//! A search needs every shard, so nodes that refused parts independently would waste each other's
//! scans. Instead the coordinator refuses whole searches.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::Result;
use pinrank_rpc::plan::create_capacity_error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use super::{SearchCluster, is_interactive_size};

/// Enough concurrent searches to share scans efficiently.
const MIN_LIMIT: usize = 64;
/// The readmitted searches that run at once. The first commit after a catalog election outdates
/// every search that has waited for it. Together they would be a standing queue, although no more
/// searches arrive than usual.
const MAX_READMITTED_COUNT: usize = MIN_LIMIT / 2;
/// The queue after an election has drained by then. While pins take longer than rankings, more
/// searches can be outdated than [`MAX_READMITTED_COUNT`] serve, and only this bounds their queue.
const READMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// A queue is standing if every ranking that ends in such a window has met it. So neither a burst
/// nor a slow node that other replicas can relieve causes refusals.
const WINDOW: Duration = Duration::from_millis(200);
/// Until a search is refused, the limit falls only for a queue of this many times the target. One
/// that a stall has left behind drains by itself, while an overload soon fills the whole limit.
const TOLERATED_DELAY_FACTOR: u32 = 8;
const MAX_GROWTH_FACTOR: f64 = 1.5;

/// Counts as a running search until it is dropped.
#[derive(Debug)]
pub struct SearchPermit {
    _permit: OwnedSemaphorePermit,
}

impl SearchCluster {
    /// Admits a search for `k` rows for each of `query_count` vectors, before any work is done for
    /// it, or fails with `OVERLOADED`. A batch needs no permit, because it has its own queues.
    pub fn admit_search(&self, query_count: usize, k: usize) -> Result<Option<SearchPermit>> {
        let limit = &self.state.interactive_limit;
        is_interactive_size(query_count, k).then(|| limit.try_acquire_permit()).transpose()
    }

    /// Waits for a permit to repeat a search that has returned its own while it waited for the
    /// catalog. After [`READMISSION_TIMEOUT`], it is admitted or refused like a new search.
    pub async fn readmit_search(&self) -> Result<SearchPermit> {
        self.state.interactive_limit.acquire_repeat_permit().await
    }
}

/// An adaptive limit on the number of running searches.
pub(super) struct ConcurrencyLimit {
    /// Also bounds the coordinator's own work when no ranking completes.
    max_limit: usize,
    target_delay: Duration,
    permits: Arc<Semaphore>,
    readmissions: Arc<Semaphore>,
    state: Mutex<LimitState>,
}

struct LimitState {
    limit: usize,
    /// Whether a search was refused since the last ranking that met neither a queue nor a lower limit.
    has_refused: bool,
    window: Option<Window>,
}

/// The rankings that have ended since `start_time`.
struct Window {
    start_time: Instant,
    min_delay: Duration,
    total_latency: Duration,
}

impl ConcurrencyLimit {
    pub fn new(max_limit: usize, target_delay: Duration) -> Self {
        let max_limit = max_limit.min(Semaphore::MAX_PERMITS);
        Self {
            max_limit,
            target_delay,
            permits: Arc::new(Semaphore::new(max_limit)),
            readmissions: Arc::new(Semaphore::new(MAX_READMITTED_COUNT)),
            state: Mutex::new(LimitState { limit: max_limit, has_refused: false, window: None }),
        }
    }

    fn try_acquire_permit(&self) -> Result<SearchPermit> {
        let mut state = self.state.lock();
        let running_count = self.max_limit - self.permits.available_permits();
        match self.permits.clone().try_acquire_owned() {
            Ok(permit) if running_count < state.limit => Ok(SearchPermit { _permit: permit }),
            _ => {
                state.has_refused = true;
                Err(create_capacity_error(running_count))
            }
        }
    }

    async fn acquire_repeat_permit(&self) -> Result<SearchPermit> {
        match timeout(READMISSION_TIMEOUT, self.readmissions.clone().acquire_owned()).await {
            Ok(Ok(permit)) => Ok(SearchPermit { _permit: permit }),
            _ => self.try_acquire_permit(),
        }
    }

    /// Records a ranking, with the largest `backlog` among its nodes. The latency shows a queue
    /// anywhere on its path, and the backlog one that it has bypassed, such as that of filters.
    pub fn record_ranking(&self, latency: Duration, backlog: Duration, now: Instant) {
        let LimitState { limit, has_refused, window } = &mut *self.state.lock();
        let delay = latency.max(backlog);
        let tolerated_factor = if *has_refused { 1 } else { TOLERATED_DELAY_FACTOR };
        if delay <= self.target_delay * tolerated_factor && *limit == self.max_limit {
            return (*has_refused, *window) = (false, None);
        }
        let Window { start_time, min_delay, total_latency } = window.get_or_insert(Window {
            start_time: now,
            min_delay: delay,
            total_latency: Duration::ZERO,
        });
        (*min_delay, *total_latency) = (delay.min(*min_delay), *total_latency + latency);
        if now - *start_time < WINDOW {
            return;
        }
        // The delay is about proportional to the concurrency that these rankings met, which Little's
        // law gives. The present concurrency may already be lower, and would be cut twice.
        let concurrency = total_latency.div_duration_f64(now - *start_time);
        let next_limit = match self.target_delay.div_duration_f64(*min_delay) {
            ratio if ratio < 1.0 => (*limit).min((concurrency * ratio) as usize),
            ratio => (*limit as f64 * ratio.sqrt().min(MAX_GROWTH_FACTOR)).ceil() as usize,
        };
        (*limit, *window) = (next_limit.max(MIN_LIMIT).min(self.max_limit), None);
    }
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::plan::is_capacity_error;

    use super::*;

    fn count_permits(limit: &ConcurrencyLimit) -> usize {
        let permits = Vec::from_iter(std::iter::from_fn(|| limit.try_acquire_permit().ok()));
        assert!(is_capacity_error(&limit.try_acquire_permit().unwrap_err()));
        permits.len()
    }

    #[tokio::test(start_paused = true)]
    async fn repeats_beyond_their_own_permits_are_admitted_or_refused_like_new_searches() {
        let limit = ConcurrencyLimit::new(100, Duration::from_millis(100));
        let repeats = futures::future::join_all((0..200).map(|_| limit.acquire_repeat_permit()));
        let outcomes = timeout(2 * READMISSION_TIMEOUT, repeats).await.unwrap();
        let refusals = outcomes.iter().filter(|item| item.as_ref().is_err_and(is_capacity_error));
        assert_eq!(refusals.count(), 100 - MAX_READMITTED_COUNT);
    }

    #[test]
    fn limit_falls_only_with_a_standing_queue_and_recovers_without() {
        let (limit, now) = (ConcurrencyLimit::new(384, Duration::from_millis(100)), Instant::now());
        // 200 rankings end in the window, so a target of 100 ms is a concurrency of 100.
        let measure_next_limit = |get_latency_and_backlog: fn(u32) -> [u64; 2]| {
            for index in 0..200 {
                let [latency, backlog] = get_latency_and_backlog(index).map(Duration::from_millis);
                limit.record_ranking(latency, backlog, now + WINDOW * (index / 199));
            }
            count_permits(&limit)
        };
        // Each measurement ends with a refusal, so only the first queue is tolerated.
        assert_eq!(measure_next_limit(|_| [800, 0]), 384);
        assert_eq!(measure_next_limit(|index| [if index == 199 { 50 } else { 900 }, 0]), 384);
        assert_eq!(measure_next_limit(|_| [800, 0]), 100);
        assert_eq!(measure_next_limit(|_| [400, 0]), 100);
        assert_eq!(measure_next_limit(|_| [50, 900]), MIN_LIMIT);
        assert_eq!(measure_next_limit(|_| [10, 0]), 96);
    }
}
