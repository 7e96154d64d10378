//! A cluster-wide clock that ignores every wall clock. See journal/cluster-clock.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use pinrank_core::{Error, Result};
use tokio::time::Instant;

use super::{SharedTask, spawn_shared_task};
use crate::{Catalog, Compare, Operation, Revision, Transaction, encode_value};

pub(super) const CLOCK_KEY: &str = "cluster/clock";
/// How often the elected node stores its time. It bounds the lag of the other nodes.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
const READ_INTERVAL: Duration = Duration::from_secs(15);
/// A node that is not elected stores its time if it is this far ahead of the stored time.
const MAX_LEAD_MS: i64 = 3000;
/// A longer time in which no time is stored is an outage. It covers the election of another node.
pub(super) const MAX_PUBLISH_GAP: Duration = Duration::from_secs(8);

/// Measures the time for which the cluster has been running with a writable catalog.
///
/// Each node extrapolates the highest stored time that it has read with its own monotonic clock,
/// so no node's time exceeds the real uptime, and nodes usually agree within about 2 s. A node that
/// outlives an outage returns to the stored time, where the nodes that restarted resume too.
#[derive(Clone)]
pub struct ClusterClock {
    local: Arc<LocalClock>,
    _task: SharedTask,
}

struct LocalClock {
    catalog: Catalog,
    origin: Instant,
    /// The cluster time at `origin`. It decreases only by the length of an outage.
    origin_ms: AtomicI64,
    /// The highest stored time that this node has read.
    stored_ms: AtomicI64,
}

impl ClusterClock {
    /// Bounds how far [`Self::read_time_ms`] can be ahead of another node's timestamp.
    pub const MAX_SKEW: Duration = MAX_PUBLISH_GAP.saturating_add(PUBLISH_INTERVAL);

    /// Reads the stored time, and synchronizes with it until the last clone is dropped.
    pub async fn start(catalog: Catalog) -> Result<Self> {
        let (time_ms, _) = read_stored_time(&catalog).await?;
        let (origin_ms, stored_ms) = (time_ms.into(), time_ms.into());
        let local = Arc::new(LocalClock { catalog, origin: Instant::now(), origin_ms, stored_ms });
        Ok(Self { _task: spawn_shared_task(local.clone().run_synchronization()), local })
    }

    /// Estimates the cluster's uptime in milliseconds, without I/O. The estimate includes an outage
    /// until this node reads the catalog again, so it must not decide an expiry. A timestamp can be
    /// ahead of it: subtract with `saturating_sub`.
    pub fn now_ms(&self) -> u64 {
        self.local.now_ms() as u64
    }

    /// Returns the cluster's uptime without outages. It reads the catalog at most once in about 6 s.
    pub async fn read_time_ms(&self) -> Result<u64> {
        if let Some(time_ms) = self.local.get_confirmed_time_ms() {
            return Ok(time_ms as u64);
        }
        Box::pin(self.local.follow_stored_time()).await?;
        let time_ms = self.local.get_confirmed_time_ms().map(|time_ms| time_ms as u64);
        time_ms.ok_or_else(|| Error::unavailable("the catalog returned the cluster time too late"))
    }

    /// Returns whether the cluster's uptime has reached `time_ms`. It needs no I/O before that.
    pub async fn has_reached(&self, time_ms: u64) -> Result<bool> {
        Ok(time_ms <= self.now_ms()
            && (time_ms <= self.local.stored_ms.load(Ordering::Relaxed) as u64
                || time_ms <= self.read_time_ms().await?))
    }
}

impl Catalog {
    /// Returns the last time that a [`ClusterClock`] has stored, which happens about every 2 s.
    pub async fn read_stored_time_ms(&self) -> Result<u64> {
        Ok(read_stored_time(self).await?.0 as u64)
    }
}

impl LocalClock {
    fn get_elapsed_ms(&self) -> i64 {
        self.origin.elapsed().as_millis() as i64
    }

    fn now_ms(&self) -> i64 {
        self.origin_ms.load(Ordering::Relaxed) + self.get_elapsed_ms()
    }

    /// Returns the local time, unless it is so far ahead of the stored time that it may include an outage.
    fn get_confirmed_time_ms(&self) -> Option<i64> {
        let limit_ms = self.stored_ms.load(Ordering::Relaxed) + MAX_PUBLISH_GAP.as_millis() as i64;
        Some(self.now_ms()).filter(|&time_ms| time_ms <= limit_ms)
    }

    async fn run_synchronization(self: Arc<Self>) {
        let publish = || self.synchronize_periodically(PUBLISH_INTERVAL, 0);
        let follow = async {
            self.catalog.sleep_with_jitter(READ_INTERVAL).await;
            self.synchronize_periodically(READ_INTERVAL, MAX_LEAD_MS).await;
        };
        let campaign = async {
            // Otherwise all nodes that start together would find no leader and request a lease.
            self.catalog.sleep_between(Duration::ZERO, PUBLISH_INTERVAL / 2).await;
            self.catalog.run_as_leader("clock", publish).await;
        };
        tokio::join!(campaign, follow);
    }

    async fn synchronize_periodically(&self, interval: Duration, max_lead_ms: i64) {
        loop {
            if let Err(error) = self.synchronize_time(max_lead_ms).await {
                tracing::debug!(%error, "cannot synchronize the cluster clock");
            }
            self.catalog.sleep_with_jitter(interval).await;
        }
    }

    /// Follows the stored time, or advances it to the local time.
    async fn synchronize_time(&self, max_lead_ms: i64) -> Result<()> {
        let (stored_ms, mod_revision) = self.follow_stored_time().await?;
        if let Some(now_ms) = self.get_confirmed_time_ms()
            && now_ms > stored_ms + max_lead_ms
        {
            let compare = Compare::mod_revision(CLOCK_KEY, mod_revision);
            let put = Operation::put(CLOCK_KEY, encode_value(&(now_ms as u64)));
            self.catalog.transact(Transaction::new([compare], [put])).await?;
        }
        Ok(())
    }

    /// Like [`Self::advance_to_stored_time`], and removes an outage from the local time.
    async fn follow_stored_time(&self) -> Result<(i64, Revision)> {
        let stored_time = self.advance_to_stored_time().await?;
        if self.get_confirmed_time_ms().is_some() {
            return Ok(stored_time);
        }
        // The first read may have been sent during the outage. Only the time before a read is
        // removed, because the stored time may have advanced while its reply was delayed.
        let send_ms = self.get_elapsed_ms();
        let (stored_ms, mod_revision) = self.advance_to_stored_time().await?;
        if self.get_confirmed_time_ms().is_none() {
            self.origin_ms.store(stored_ms - send_ms, Ordering::Relaxed);
        }
        Ok((stored_ms, mod_revision))
    }

    /// Advances the local time to the stored time, and returns that with its `mod_revision`.
    async fn advance_to_stored_time(&self) -> Result<(i64, Revision)> {
        let (stored_ms, mod_revision) = read_stored_time(&self.catalog).await?;
        // Rounding up keeps nodes from gaining a fraction of a millisecond on each exchange.
        self.origin_ms.fetch_max(stored_ms - (self.get_elapsed_ms() + 1), Ordering::Relaxed);
        self.stored_ms.fetch_max(stored_ms, Ordering::Relaxed);
        Ok((stored_ms, mod_revision))
    }
}

/// Returns the stored time in milliseconds and its `mod_revision`, or zeros in a new cluster.
async fn read_stored_time(catalog: &Catalog) -> Result<(i64, Revision)> {
    let Some(entry) = catalog.get_in_background(CLOCK_KEY).await? else { return Ok((0, 0)) };
    Ok((entry.decode::<u64>()? as i64, entry.mod_revision))
}
