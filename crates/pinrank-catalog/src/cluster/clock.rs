//! A cluster-wide clock that ignores every wall clock. See journal/cluster-clock.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use pinrank_core::Result;
use tokio::time::Instant;

use super::{SharedTask, spawn_shared_task};
use crate::{Catalog, Compare, Operation, Revision, Transaction, encode_value};

const CLOCK_KEY: &str = "cluster/clock";
/// How often the elected node stores its time. It bounds the lag of the other nodes.
const PUBLISH_INTERVAL: Duration = Duration::from_secs(2);
const READ_INTERVAL: Duration = Duration::from_secs(15);
/// A node that is not elected stores its time if it is this far ahead of the stored time.
const MAX_LEAD_MS: u64 = 3000;

/// Measures the time for which the cluster has been running.
///
/// Each node extrapolates the highest stored time that it has read with its own monotonic clock,
/// so no node's time exceeds the real uptime, and nodes agree within about 2 s. The clock keeps
/// running while the catalog is unreachable, and stops while no node runs.
#[derive(Clone)]
pub struct ClusterClock {
    local: Arc<LocalClock>,
    _task: SharedTask,
}

struct LocalClock {
    catalog: Catalog,
    origin: Instant,
    /// The cluster time at `origin`. It only increases.
    origin_ms: AtomicU64,
}

impl ClusterClock {
    /// Reads the stored time, and synchronizes with it until the last clone is dropped.
    pub async fn start(catalog: Catalog) -> Result<Self> {
        let origin_ms = AtomicU64::new(read_stored_time(&catalog).await?.0);
        let local = Arc::new(LocalClock { catalog, origin: Instant::now(), origin_ms });
        Ok(Self { _task: spawn_shared_task(local.clone().run_synchronization()), local })
    }

    /// Returns the cluster's uptime in milliseconds. It never decreases in one process, but a
    /// timestamp from another process can be ahead of it: subtract with `saturating_sub`.
    pub fn now_ms(&self) -> u64 {
        self.local.now_ms()
    }
}

impl LocalClock {
    fn now_ms(&self) -> u64 {
        self.origin_ms.load(Ordering::Relaxed) + self.origin.elapsed().as_millis() as u64
    }

    async fn run_synchronization(self: Arc<Self>) {
        let publish = || self.synchronize_periodically(PUBLISH_INTERVAL, 0);
        let follow = self.synchronize_periodically(READ_INTERVAL, MAX_LEAD_MS);
        let campaign = async {
            // Otherwise all nodes that start together would find no leader and request a lease.
            self.catalog.sleep_between(Duration::ZERO, PUBLISH_INTERVAL / 2).await;
            self.catalog.run_as_leader("clock", publish).await;
        };
        tokio::join!(campaign, follow);
    }

    async fn synchronize_periodically(&self, interval: Duration, max_lead_ms: u64) {
        loop {
            self.catalog.sleep_with_jitter(interval).await;
            if let Err(error) = self.synchronize_time(max_lead_ms).await {
                tracing::debug!(%error, "cannot synchronize the cluster clock");
            }
        }
    }

    /// Advances the local time to the stored time, or the stored time to the local time.
    async fn synchronize_time(&self, max_lead_ms: u64) -> Result<()> {
        let (stored_ms, mod_revision) = read_stored_time(&self.catalog).await?;
        // Rounding up keeps nodes from gaining a fraction of a millisecond on each exchange.
        let elapsed_ms = self.origin.elapsed().as_millis() as u64 + 1;
        self.origin_ms.fetch_max(stored_ms.saturating_sub(elapsed_ms), Ordering::Relaxed);
        let now_ms = self.now_ms();
        if now_ms > stored_ms + max_lead_ms {
            let compare = Compare::mod_revision(CLOCK_KEY, mod_revision);
            let put = Operation::put(CLOCK_KEY, encode_value(&now_ms));
            self.catalog.transact(Transaction::new([compare], [put])).await?;
        }
        Ok(())
    }
}

/// Returns the stored time in milliseconds and its `mod_revision`, or zeros in a new cluster.
async fn read_stored_time(catalog: &Catalog) -> Result<(u64, Revision)> {
    let Some(entry) = catalog.get_in_background(CLOCK_KEY).await? else { return Ok((0, 0)) };
    Ok((entry.decode()?, entry.mod_revision))
}
