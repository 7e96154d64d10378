//! Refuses excess searches in the client while the coordinators are at capacity, so that they cost
//! no message. It does no I/O and reads no clock. See journal/search-overload.md.
//!
//! A refusal limits the client to a little less than the searches that it then has pending. The
//! limit grows with the square of the time since that refusal: slowly enough that
//! few searches are sent in vain, and soon so far that it has no effect.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::time::Instant;

/// The limit has doubled this long after the last refusal.
const DOUBLING_TIME: Duration = Duration::from_millis(400);
/// A lower limit grows as fast as this one. An overload can leave a client far less than its share,
/// which must not cause refusals once the overload has ended.
const MIN_GROWTH_BASE: usize = 32;
/// A refusal sets the limit below the pending searches by one in this many.
const DECREASE_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct SearchThrottle {
    pending_count: AtomicUsize,
    /// The time of the last refusal, and the limit that it set.
    last_refusal: Mutex<Option<(Instant, usize)>>,
}

impl SearchThrottle {
    /// Counts a search as pending, or fails with `OVERLOADED`.
    pub fn start_search(&self, now: Instant) -> Result<PendingCall<'_>> {
        let last_refusal = self.last_refusal.lock();
        let limit = last_refusal.map_or(usize::MAX, |(time, count)| {
            let growth_factor = (now - time).div_duration_f64(DOUBLING_TIME).powi(2);
            count + (count.max(MIN_GROWTH_BASE) as f64 * growth_factor) as usize
        });
        match self.pending_count.load(Ordering::Relaxed) {
            pending_count if pending_count < limit => Ok(PendingCall::new(&self.pending_count)),
            pending_count => Err(Error::overloaded(format!(
                "the coordinators have just refused a search, and this client has {pending_count} pending"
            ))),
        }
    }

    /// Records that the coordinators had no capacity for a search that is still counted.
    pub fn record_refusal(&self, now: Instant) {
        let other_count = self.pending_count.load(Ordering::Relaxed) - 1;
        let limit = other_count - other_count / DECREASE_DIVISOR;
        *self.last_refusal.lock() = Some((now, limit.max(1)));
    }
}

/// Counts a call until it ends or is cancelled.
pub(super) struct PendingCall<'a>(&'a AtomicUsize);

impl<'a> PendingCall<'a> {
    pub fn new(pending_count: &'a AtomicUsize) -> Self {
        pending_count.fetch_add(1, Ordering::Relaxed);
        Self(pending_count)
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pinrank_rpc::Router;
    use pinrank_rpc::plan::create_capacity_error;
    use pinrank_rpc::testing::create_client;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tokio::sync::Semaphore;
    use tokio::task::JoinSet;
    use tokio::time::{sleep, sleep_until};

    use super::*;
    use crate::client::coordinator::Coordinator;
    use crate::client::failover::{CallKind, CoordinatorSet};

    const COORDINATOR_COUNT: usize = 16;
    const CLIENT_COUNT: usize = 10;
    const PERMIT_COUNT: usize = 32;
    const ONE_WAY_DELAY: Duration = Duration::from_millis(5);
    const MEAN_LATENCY_MS: u64 = 160;
    /// In searches a second.
    const CAPACITY: usize = COORDINATOR_COUNT * PERMIT_COUNT * 1000 / MEAN_LATENCY_MS as usize;

    /// Coordinators with a fixed limit, and their clients, on tokio's paused clock.
    struct Model {
        permits: Vec<Semaphore>,
        clients: Vec<CoordinatorSet>,
        /// Searches and pings.
        message_count: Arc<AtomicUsize>,
        _router: Arc<Router>,
    }

    #[derive(Debug, Default)]
    struct Outcome {
        answer_count: usize,
        refusal_count: usize,
        message_count: usize,
    }

    impl Model {
        fn new() -> Arc<Self> {
            let (mut router, message_count) = (Router::new(), Arc::<AtomicUsize>::default());
            let ping_count = message_count.clone();
            router.set_health_check(move || {
                ping_count.fetch_add(1, Ordering::Relaxed);
                async { Ok(()) }
            });
            let router = Arc::new(router);
            let create_coordinator = |index: usize| {
                let (address, client) = (index.to_string(), create_client());
                client.set_local_router(&address, &router);
                Arc::new(Coordinator::new(address, client.clone(), client).unwrap())
            };
            let create_set = |_| {
                let coordinators = (0..COORDINATOR_COUNT).map(create_coordinator).collect();
                CoordinatorSet::new(coordinators, Duration::from_secs(30))
            };
            let clients = (0..CLIENT_COUNT).map(create_set).collect();
            let permits = (0..COORDINATOR_COUNT).map(|_| Semaphore::new(PERMIT_COUNT)).collect();
            Arc::new(Self { permits, clients, message_count, _router: router })
        }

        async fn run_search(self: Arc<Self>, client_index: usize, latency: Duration) -> bool {
            let attempt = async |coordinator: Arc<Coordinator>| {
                self.message_count.fetch_add(1, Ordering::Relaxed);
                sleep(ONE_WAY_DELAY).await;
                let permits = &self.permits[coordinator.address.parse::<usize>().unwrap()];
                let permit = permits.try_acquire().map_err(|_| create_capacity_error(PERMIT_COUNT));
                if permit.is_ok() {
                    sleep(latency).await;
                }
                let outcome = permit.map(drop);
                sleep(ONE_WAY_DELAY).await;
                outcome
            };
            let client = &self.clients[client_index];
            client.call_any(CallKind::InteractiveSearch, None, attempt).await.is_ok()
        }

        /// Sends `rate` searches a second for `seconds`, and waits for their outcomes.
        async fn send_searches(self: &Arc<Self>, rate: usize, seconds: usize) -> Outcome {
            let (mut random, mut searches) = (StdRng::seed_from_u64(1), JoinSet::new());
            let start_time = Instant::now();
            for index in 0..rate * seconds {
                sleep_until(start_time + Duration::from_millis((index * 1000 / rate) as u64)).await;
                let latency_ms = random.random_range(MEAN_LATENCY_MS - 60..=MEAN_LATENCY_MS + 60);
                let client_index = random.random_range(0..CLIENT_COUNT);
                let latency = Duration::from_millis(latency_ms);
                searches.spawn(self.clone().run_search(client_index, latency));
            }
            let answer_count = searches.join_all().await.into_iter().filter(|&is_ok| is_ok).count();
            let message_count = self.message_count.swap(0, Ordering::Relaxed);
            Outcome { answer_count, refusal_count: rate * seconds - answer_count, message_count }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_is_answered_at_capacity_with_few_messages_and_ends_at_once() {
        let model = Model::new();
        let outcome = model.send_searches(3 * CAPACITY, 3).await;
        println!("{outcome:?}");
        assert!(outcome.answer_count >= 3 * CAPACITY * 9 / 10, "{outcome:?}");
        assert!(outcome.message_count <= outcome.answer_count * 3 / 2, "{outcome:?}");
        assert_eq!(model.send_searches(CAPACITY / 3, 1).await.refusal_count, 0);
    }

    #[test]
    fn low_limit_recovers_within_the_doubling_time() {
        let (throttle, now) = (SearchThrottle::default(), Instant::now());
        let refused_search = throttle.start_search(now).unwrap();
        throttle.record_refusal(now);
        assert!(throttle.start_search(now).is_err());
        drop(refused_search);
        let searches = std::iter::from_fn(|| throttle.start_search(now + DOUBLING_TIME).ok());
        assert!(Vec::from_iter(searches).len() > PERMIT_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn one_full_coordinator_causes_no_refusal_even_after_an_overload() {
        let model = Model::new();
        model.permits[0].forget_permits(PERMIT_COUNT);
        assert_ne!(model.send_searches(3 * CAPACITY, 1).await.refusal_count, 0);
        assert_eq!(model.send_searches(CAPACITY / 3, 2).await.refusal_count, 0);
    }
}
