//! Refuses interactive searches while search nodes have a standing queue.
//! See journal/search-overload.md.
//!
//! A search needs every shard, so nodes that refused parts independently would waste each other's
//! scans. Instead they report their backlog, and the coordinator refuses whole searches.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::time::Instant;

/// Enough concurrent searches to share scan passes efficiently.
const MIN_LIMIT: usize = 32;
/// A queue is standing if every search that ends in such a window has met it. So neither a burst
/// nor a slow node that other replicas can relieve causes refusals.
const WINDOW: Duration = Duration::from_millis(200);

/// Counts as a running search until it is dropped.
#[derive(Debug)]
pub struct SearchPermit {
    _permits: Arc<()>,
}

/// An adaptive limit on the number of running searches. It does no I/O and reads no clock.
pub(super) struct ConcurrencyLimit {
    /// Also bounds the coordinator's own work when no ranking completes to report a backlog.
    max_limit: usize,
    target_backlog: Duration,
    /// Each permit holds one reference.
    permits: Arc<()>,
    state: Mutex<LimitState>,
}

struct LimitState {
    limit: usize,
    /// The start of the current window, and the least backlog in it.
    window: Option<(Instant, Duration)>,
}

impl ConcurrencyLimit {
    pub fn new(max_limit: usize, target_backlog: Duration) -> Self {
        let state = Mutex::new(LimitState { limit: max_limit, window: None });
        Self { max_limit, target_backlog, permits: Arc::default(), state }
    }

    pub fn try_acquire_permit(&self) -> Result<SearchPermit> {
        let limit = self.state.lock().limit;
        let running_count = self.count_permits();
        if running_count >= limit {
            return Err(Error::overloaded(format!(
                "the search nodes are at capacity, and {running_count} searches are waiting"
            )));
        }
        Ok(SearchPermit { _permits: self.permits.clone() })
    }

    /// Records the largest backlog among the nodes that answered a ranking.
    pub fn record_ranking(&self, backlog: Duration, now: Instant) {
        let LimitState { limit, window } = &mut *self.state.lock();
        let (start_time, min_backlog) = window.get_or_insert((now, backlog));
        *min_backlog = backlog.min(*min_backlog);
        if now - *start_time < WINDOW {
            return;
        }
        // The backlog is about proportional to the running searches.
        let next_limit = match self.target_backlog.div_duration_f64(*min_backlog) {
            ratio if ratio < 1.0 => (*limit).min((self.count_permits() as f64 * ratio) as usize),
            ratio => (*limit as f64 * ratio.sqrt().min(1.5)).ceil() as usize,
        };
        (*limit, *window) = (next_limit.max(MIN_LIMIT).min(self.max_limit), None);
    }

    fn count_permits(&self) -> usize {
        Arc::strong_count(&self.permits) - 1
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::ErrorCode;

    use super::*;

    fn acquire_permits(limit: &ConcurrencyLimit) -> Vec<SearchPermit> {
        (0..1000).map_while(|_| limit.try_acquire_permit().ok()).collect()
    }

    #[test]
    fn limit_falls_only_with_a_standing_queue_and_recovers_without() {
        let (limit, now) = (ConcurrencyLimit::new(384, Duration::from_millis(100)), Instant::now());
        let record_window = |backlogs: [u64; 3]| {
            for (backlog, time) in backlogs.into_iter().zip([now, now, now + WINDOW]) {
                limit.record_ranking(Duration::from_millis(backlog), time);
            }
        };
        let measure_next_limit = |backlogs| {
            let permits = acquire_permits(&limit);
            assert_eq!(limit.try_acquire_permit().unwrap_err().code, ErrorCode::Overloaded);
            record_window(backlogs);
            drop(permits);
            acquire_permits(&limit).len()
        };
        assert_eq!(measure_next_limit([900, 50, 900]), 384);
        assert_eq!(measure_next_limit([900, 400, 900]), 96);
        assert_eq!(measure_next_limit([900, 900, 900]), 32);
        assert_eq!(measure_next_limit([0, 0, 0]), 48);
    }
}
