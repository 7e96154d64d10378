//! Tells pings whether this coordinator can pin a snapshot. One that is cut off from the catalog
//! still answers pings, so its clients would otherwise wait for their calls to fail.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_catalog::Catalog;
use pinrank_core::{Error, Result};
use tokio::time::{Instant, sleep};

/// Long enough for a read to be hedged to each of three etcd members.
const MAX_READ_DURATION: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// Reads the catalog only while somebody asks, and once at a time.
pub(super) struct CatalogProbe {
    catalog: Catalog,
    /// The start of the last probe, and whether it has succeeded.
    last_probe: Mutex<Option<(Instant, bool)>>,
}

impl CatalogProbe {
    pub fn new(catalog: Catalog) -> Arc<Self> {
        Arc::new(Self { catalog, last_probe: Mutex::default() })
    }

    /// Fails while a probe is overdue. It never waits.
    pub fn check_catalog(self: &Arc<Self>) -> Result<()> {
        let last_probe = &mut *self.last_probe.lock();
        match last_probe.map(|(start_time, is_answered)| (start_time.elapsed(), is_answered)) {
            Some((age, false)) if age > MAX_READ_DURATION => {
                return Err(Error::unavailable(format!(
                    "the catalog has been silent for {age:.0?}"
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
        while self.catalog.get_revision().await.is_err() && Arc::strong_count(&self) > 1 {
            sleep(PROBE_INTERVAL).await;
        }
        self.last_probe.lock().iter_mut().for_each(|(_, is_answered)| *is_answered = true);
    }
}

#[cfg(test)]
mod tests {
    use pinrank_catalog::FaultConfig;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn check_fails_only_while_the_catalog_is_cut_off() {
        let (catalog, faults) = Catalog::in_memory().with_faults(1, FaultConfig::default());
        let probe = CatalogProbe::new(catalog);
        for is_partitioned in [false, true, false] {
            faults.set_partitioned(is_partitioned);
            for _ in 0..300 {
                probe.check_catalog().ok();
                sleep(Duration::from_millis(25)).await;
            }
            assert_eq!(probe.check_catalog().is_err(), is_partitioned);
        }
    }
}
