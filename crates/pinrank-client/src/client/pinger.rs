//! Tells a paused or cut-off coordinator from a busy one, by pinging it while a call is pending.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_rpc::RpcClient;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

/// A pending call pings at intervals of a quarter of its age, within these bounds.
const MIN_PING_INTERVAL: Duration = Duration::from_millis(20);
const MAX_PING_INTERVAL: Duration = Duration::from_millis(250);
/// A ping is late after this margin plus twice the mean round trip.
const LATENESS_MARGIN: Duration = Duration::from_millis(25);
/// Lateness is counted in steps, so that a stall of this process counts as only one of them.
const LATENESS_STEP_COUNT: u32 = 8;
const PING_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Pinger {
    address: Arc<str>,
    /// Has its own connections, so that a ping never queues behind a large request.
    rpc_client: RpcClient,
    mean_round_trip: Arc<Mutex<Duration>>,
    last_ping: Mutex<Option<Ping>>,
}

#[derive(Clone)]
struct Ping {
    start_time: Instant,
    is_timely: Shared<BoxFuture<'static, bool>>,
    task: AbortHandle,
    outcome: Shared<BoxFuture<'static, Result<()>>>,
}

impl Pinger {
    pub fn new(address: &str, rpc_client: RpcClient) -> Self {
        let (mean_round_trip, last_ping) = Default::default();
        Self { address: address.into(), rpc_client, mean_round_trip, last_ping }
    }

    pub async fn send_ping(&self, ping_timeout: Duration) -> Result<()> {
        self.rpc_client.ping(&self.address, ping_timeout).await
    }

    /// Returns when a ping is late or fails.
    pub async fn wait_for_late_ping(&self) {
        let start_time = Instant::now();
        loop {
            sleep((start_time.elapsed() / 4).clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL)).await;
            if !self.share_ping().is_timely.await {
                return;
            }
        }
    }

    /// Returns the error of the first ping that fails or times out.
    pub async fn wait_for_failed_ping(&self) -> Error {
        loop {
            sleep(MAX_PING_INTERVAL).await;
            if let Err(error) = self.share_ping().outcome.await {
                return error;
            }
        }
    }

    /// Returns a pending or recent ping, so that concurrent calls do not multiply the pings.
    fn share_ping(&self) -> Ping {
        let mut last_ping = self.last_ping.lock();
        last_ping.take_if(|ping| {
            ping.task.is_finished() && ping.start_time.elapsed() >= MIN_PING_INTERVAL
        });
        last_ping.get_or_insert_with(|| self.start_ping()).clone()
    }

    fn start_ping(&self) -> Ping {
        let (address, rpc_client) = (self.address.clone(), self.rpc_client.clone());
        let (start_time, mean_round_trip) = (Instant::now(), self.mean_round_trip.clone());
        let max_round_trip = LATENESS_MARGIN + 2 * *mean_round_trip.lock();
        let task = tokio::spawn(async move {
            rpc_client.ping(&address, PING_TIMEOUT).await?;
            // The cap keeps one pause from hiding the next.
            let sample = start_time.elapsed().min(2 * max_round_trip);
            let mut mean = mean_round_trip.lock();
            *mean = (7 * *mean + sample) / 8;
            Ok(())
        });
        let abort_handle = task.abort_handle();
        let outcome = task.map(|outcome| outcome.map_err(Error::internal)?).boxed().shared();
        let is_timely = check_timeliness(outcome.clone(), max_round_trip).boxed().shared();
        Ping { start_time, is_timely, task: abort_handle, outcome }
    }
}

/// Returns whether `ping` succeeds before this process has run for `max_round_trip`.
async fn check_timeliness(
    mut ping: impl Future<Output = Result<()>> + Unpin,
    max_round_trip: Duration,
) -> bool {
    for _ in 0..LATENESS_STEP_COUNT {
        if let Ok(outcome) = timeout(max_round_trip / LATENESS_STEP_COUNT, &mut ping).await {
            return outcome.is_ok();
        }
    }
    false
}
