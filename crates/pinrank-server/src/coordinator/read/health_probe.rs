//! Tells pings whether this coordinator can serve requests. One that is cut off from the catalog or
//! from the search nodes still answers pings, so its clients would otherwise wait for their calls to fail.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

/// Long enough for a read to be hedged to each of three etcd members.
const MAX_READ_DURATION: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A probe is repeated after this long, unless its node has stopped.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Probes only while somebody asks, and once at a time.
pub(super) struct HealthProbe {
    start_probe: Box<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>,
    /// The start of the last probe, and whether it has succeeded.
    last_probe: Mutex<Option<(Instant, bool)>>,
}

impl HealthProbe {
    pub fn new(
        start_probe: impl Fn() -> BoxFuture<'static, Result<()>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { start_probe: Box::new(start_probe), last_probe: Mutex::default() })
    }

    /// Fails while a probe is overdue. It never waits.
    pub fn check_health(self: &Arc<Self>) -> Result<()> {
        let last_probe = &mut *self.last_probe.lock();
        match last_probe.map(|(start_time, is_answered)| (start_time.elapsed(), is_answered)) {
            Some((age, false)) if age > MAX_READ_DURATION => {
                return Err(Error::unavailable(format!(
                    "the catalog or the search nodes have been silent for {age:.0?}"
                )));
            }
            Some((age, is_answered)) if !is_answered || age < PROBE_INTERVAL => {}
            _ => {
                *last_probe = Some((Instant::now(), false));
                tokio::spawn(self.clone().run_probe());
            }
        }
        Ok(())
    }

    async fn run_probe(self: Arc<Self>) {
        // The other reference is the router's, so the probe ends with its node.
        while !matches!(timeout(PROBE_TIMEOUT, (self.start_probe)()).await, Ok(Ok(())))
            && Arc::strong_count(&self) > 1
        {
            sleep(PROBE_INTERVAL).await;
        }
        self.last_probe.lock().iter_mut().for_each(|(_, is_answered)| *is_answered = true);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use pinrank_catalog::{Catalog, FaultConfig};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn check_fails_only_while_the_catalog_is_cut_off() {
        let (catalog, faults) = Catalog::in_memory().with_faults(1, FaultConfig::default());
        let probe = HealthProbe::new(move || {
            let catalog = catalog.clone();
            async move { catalog.get_revision().await.map(drop) }.boxed()
        });
        for is_partitioned in [false, true, false] {
            faults.set_partitioned(is_partitioned);
            for _ in 0..300 {
                probe.check_health().ok();
                sleep(Duration::from_millis(25)).await;
            }
            assert_eq!(probe.check_health().is_err(), is_partitioned);
        }
    }
}
