//! Bounds the bulk replies that are on their way to one coordinator, because interactive replies
//! queue behind them on its link. See journal/search-columns.md.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

/// A small machine receives this much in 2 ms.
const BUDGET_BYTES: usize = 1 << 20;
/// A later reply stops counting, so that neither a paused node nor a long round trip limits a
/// coordinator to less than about 100 MB/s.
const MAX_RESERVATION_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub(super) struct ReplyBudget(Arc<Semaphore>);

impl Default for ReplyBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl ReplyBudget {
    /// Starts `call` once `reply_bytes` fit in the budget. Calls start in order of arrival.
    pub async fn run_call(self, reply_bytes: usize, call: impl Future<Output = ()>) {
        let reservation = self.0.acquire_many(reply_bytes.min(BUDGET_BYTES) as u32).await;
        let mut call = pin!(call);
        if timeout(MAX_RESERVATION_DURATION, &mut call).await.is_err() {
            drop(reservation);
            call.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns when each call started. A call is its reply's size and its duration in milliseconds.
    async fn measure_start_times(calls: &[(usize, u64)]) -> Vec<u128> {
        let (budget, origin) = (ReplyBudget::default(), Instant::now());
        join_all(calls.iter().map(async |&(reply_bytes, duration_ms)| {
            let mut start_ms = 0;
            let call = async {
                start_ms = origin.elapsed().as_millis();
                sleep(Duration::from_millis(duration_ms)).await;
            };
            budget.clone().run_call(reply_bytes, call).await;
            start_ms
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn only_calls_beyond_the_budget_wait() {
        let half = BUDGET_BYTES / 2;
        let calls = [(half, 3), (half, 5), (half, 3), (10 * half, 3), (0, 3)];
        assert_eq!(measure_start_times(&calls).await, [0, 0, 3, 6, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_node_loses_its_reservation() {
        assert_eq!(measure_start_times(&[(BUDGET_BYTES, 60_000), (1, 1)]).await, [0, 10]);
    }
}
