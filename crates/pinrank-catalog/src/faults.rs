//! Seeded fault injection between one client and the catalog.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use parking_lot::Mutex;
use pinrank_core::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::backend::{Backend, CallResult, Request, Response};
use crate::client::ATTEMPT_TIMEOUT;
use crate::{Catalog, KeyRange, RangeQuery, Revision, WatchStream};

impl Catalog {
    /// Revokes every lease that has a key, as an etcd leader before 3.4.31 or 3.5.13 does when it
    /// resumes from a pause. For simulations.
    pub async fn revoke_all_leases(&self) -> Result<()> {
        let listing = self.read_range(RangeQuery::new(KeyRange::new("\0", char::MAX))).await?;
        for lease in listing.entries.iter().filter_map(|entry| entry.lease) {
            self.revoke_lease(lease).await?;
        }
        Ok(())
    }
}

/// The faults of one [`Catalog`] handle. The default injects none.
/// A lost message costs a timeout of 2 s, so run simulations with tokio's time paused.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultConfig {
    /// The upper bound of the delay of each request, reply and watch update.
    pub max_delay: Duration,
    /// The probability that a request is never applied.
    pub lost_request_probability: f64,
    /// The probability that a reply is lost, or that a watch disconnects before an update.
    pub lost_reply_probability: f64,
    /// The probability that a request is applied only after its caller has timed out.
    pub late_apply_probability: f64,
    /// The upper bound of the time between the timeout and a late application.
    pub max_late_delay: Duration,
}

/// Controls the faults of a handle returned by [`Catalog::with_faults`].
#[derive(Clone)]
pub struct FaultInjector {
    generator: Arc<Mutex<(FaultConfig, StdRng)>>,
    is_partitioned: watch::Sender<bool>,
    /// Watches that were opened in an earlier generation are stalled.
    watch_generation: Arc<AtomicUsize>,
    loses_writes: Arc<AtomicBool>,
    call_count: Arc<AtomicUsize>,
}

/// The faults drawn for one call or watch update.
struct Faults {
    request_delay: Duration,
    reply_delay: Duration,
    is_request_lost: bool,
    is_reply_lost: bool,
}

impl FaultInjector {
    pub(crate) fn new(seed: u64, config: FaultConfig) -> Self {
        let generator = Arc::new(Mutex::new((config, StdRng::seed_from_u64(seed))));
        Self {
            generator,
            is_partitioned: watch::Sender::new(false),
            watch_generation: Arc::default(),
            loses_writes: Arc::default(),
            call_count: Arc::default(),
        }
    }

    /// Replaces the faults of later calls.
    pub fn set_config(&self, config: FaultConfig) {
        self.generator.lock().0 = config;
    }

    /// Starts or ends a partition, which loses every call and stalls every watch.
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.is_partitioned.send_replace(is_partitioned);
    }

    /// Stalls the open watches forever, as a paused endpoint does. Calls and new watches succeed.
    pub fn stall_open_watches(&self) {
        self.watch_generation.fetch_add(1, Ordering::Relaxed);
    }

    /// Answers only reads from now on, as etcd does while it has an alarm.
    pub fn lose_writes(&self) {
        self.loses_writes.store(true, Ordering::Relaxed);
    }

    /// Returns the number of requests that the handle has sent, apart from watches.
    pub fn count_calls(&self) -> usize {
        self.call_count.load(Ordering::Relaxed)
    }

    pub(crate) fn wrap_backend(&self, inner: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(FaultyBackend { inner, injector: self.clone() })
    }

    fn draw_faults(&self) -> Faults {
        let (config, random) = &mut *self.generator.lock();
        let mut request_delay = config.max_delay.mul_f64(random.random());
        let is_late = random.random::<f64>() < config.late_apply_probability;
        if is_late {
            request_delay = ATTEMPT_TIMEOUT + config.max_late_delay.mul_f64(random.random());
        }
        Faults {
            request_delay,
            reply_delay: config.max_delay.mul_f64(random.random()),
            is_request_lost: random.random::<f64>() < config.lost_request_probability,
            is_reply_lost: is_late || random.random::<f64>() < config.lost_reply_probability,
        }
    }

    async fn stall_if_lost(&self, is_lost: bool) {
        if is_lost || *self.is_partitioned.borrow() {
            pending().await
        }
    }

    async fn wait_until_connected(&self) {
        let mut receiver = self.is_partitioned.subscribe();
        receiver.wait_for(|is_partitioned| !is_partitioned).await.expect("self owns the sender");
    }
}

/// Unlike `sleep`, takes no timer tick when `delay` is zero.
async fn apply_delay(delay: Duration) {
    if !delay.is_zero() {
        sleep(delay).await;
    }
}

struct FaultyBackend {
    inner: Arc<dyn Backend>,
    injector: FaultInjector,
}

#[async_trait]
impl Backend for FaultyBackend {
    async fn call(&self, request: &Request) -> CallResult<Response> {
        self.injector.call_count.fetch_add(1, Ordering::Relaxed);
        let faults = self.injector.draw_faults();
        let is_lost_write =
            self.injector.loses_writes.load(Ordering::Relaxed) && !request.is_read();
        self.injector.stall_if_lost(faults.is_request_lost || is_lost_write).await;
        // As on a network, a request in flight is applied even if its caller is dropped.
        let (inner, request) = (self.inner.clone(), request.clone());
        let delivery = tokio::spawn(async move {
            apply_delay(faults.request_delay).await;
            inner.call(&request).await
        });
        let Ok(result) = delivery.await else { return pending().await };
        apply_delay(faults.reply_delay).await;
        self.injector.stall_if_lost(faults.is_reply_lost).await;
        result
    }

    async fn watch(&self, range: &KeyRange, from_revision: Revision) -> CallResult<WatchStream> {
        self.injector.wait_until_connected().await;
        let state = (self.inner.watch(range, from_revision).await?, self.injector.clone());
        let generation = self.injector.watch_generation.load(Ordering::Relaxed);
        let updates = futures::stream::unfold(state, move |(mut updates, injector)| async move {
            let update = updates.next().await?;
            if injector.watch_generation.load(Ordering::Relaxed) != generation {
                pending().await
            }
            let faults = injector.draw_faults();
            apply_delay(faults.reply_delay).await;
            injector.wait_until_connected().await;
            (!faults.is_reply_lost).then_some((update, (updates, injector)))
        });
        Ok(updates.boxed())
    }
}
