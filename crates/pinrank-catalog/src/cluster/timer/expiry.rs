//! Measures each timer's TTL on this node's monotonic clock, and ends the expired ones.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::future::try_join_all;
use pinrank_core::{LeaseId, Result};
use tokio::time::{Instant, sleep};

use super::{SUSPENSION_SUFFIX, TIMER_PREFIX, TimerValue};
use crate::cluster::clock::{CLOCK_KEY, MAX_PUBLISH_GAP};
use crate::{
    Catalog, ClusterClock, Compare, Mirror, Operation, Revision, Transaction, encode_value,
};

/// The remaining milliseconds of running timers, by the revision of their last restart. A node that
/// takes over continues from them. An outdated value only delays an expiry.
const CHECKPOINT_KEY: &str = "cluster/timer-checkpoint";
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CHECKPOINT_TIMER_COUNT: usize = 1024;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A longer time between two successful checks is an outage. An etcd election takes 1 s or more.
const MAX_CHECK_GAP: Duration = Duration::from_millis(800);
/// The least time that holders get after an outage, to repeat their failed restarts.
const RECOVERY_PERIOD: Duration = Duration::from_secs(3);
/// Added to a remaining time that is computed from the cluster clock, which also runs during short
/// outages and while no coordinator can renew a lease.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(60);
/// A transaction thus ends at most 16 timers.
const MAX_EXPIRIES_PER_CHECK: usize = 1024;
const CONCURRENT_EXPIRY_COUNT: usize = 64;

/// Deletes the keys of each [`ExpiryTimer`](super::ExpiryTimer) within half a second of its expiry.
/// Time in which the catalog is unavailable or refuses writes does not count. Never returns.
///
/// A few nodes should run it. Each watches the timers, and reads four times a second while one runs.
pub async fn run_timer_expiry(catalog: Catalog, clock: ClusterClock) {
    let (timers, start_time_ms, checkpoint) = loop {
        let timers = Mirror::start(catalog.clone(), TIMER_PREFIX);
        match tokio::try_join!(timers, clock.read_time_ms(), read_checkpoint(&catalog)) {
            Ok(start) => break start,
            Err(error) => tracing::warn!(%error, "cannot list the lease timers"),
        }
        sleep(RECOVERY_PERIOD).await;
    };
    let first_revision = timers.get_state().revision;
    let mut expiry = Expiry {
        catalog,
        timers,
        first_revision,
        start_time_ms,
        checkpoint,
        checkpoint_time: Instant::now(),
        deadlines: HashMap::new(),
        clock_write: None,
    };
    let mut previous_check_time = Instant::now();
    loop {
        let result = expiry.check_timers(previous_check_time).await;
        let gap = std::mem::replace(&mut previous_check_time, Instant::now()).elapsed();
        if result.is_err() || gap > MAX_CHECK_GAP {
            expiry.extend_deadlines(gap);
        } else {
            expiry.detect_refused_writes(gap);
        }
        if result != Ok(MAX_EXPIRIES_PER_CHECK) {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Runs the transactions of `timers` as one, or else singly: one may have been restarted or ended.
async fn end_timers(catalog: &Catalog, timers: &[Transaction]) -> Result<()> {
    if timers.len() > 1 {
        let compares = timers.iter().flat_map(|timer| timer.compares.clone());
        // Timers share their fence keys, and a transaction may write each key only once.
        let mut fence_keys = HashSet::new();
        let operations = timers.iter().flat_map(|timer| timer.success.clone()).filter(|operation| {
            !matches!(operation, Operation::Put { key, .. } if !fence_keys.insert(key.clone()))
        });
        let transaction = Transaction::new(compares, operations);
        if transaction.validate().is_ok() && catalog.transact(transaction).await?.succeeded {
            return Ok(());
        }
    }
    for timer in timers {
        catalog.transact(timer.clone()).await?;
    }
    Ok(())
}

async fn read_checkpoint(catalog: &Catalog) -> Result<HashMap<Revision, u64>> {
    let Some(entry) = catalog.get(CHECKPOINT_KEY).await? else { return Ok(HashMap::new()) };
    Ok(HashMap::from_iter(entry.decode::<Vec<(Revision, u64)>>()?))
}

struct Expiry {
    catalog: Catalog,
    timers: Mirror<TimerValue>,
    /// This node did not observe the writes up to this revision when they happened.
    first_revision: Revision,
    /// The cluster time at `first_revision`.
    start_time_ms: u64,
    /// The value of [`CHECKPOINT_KEY`] when this node started.
    checkpoint: HashMap<Revision, u64>,
    /// When this node last stored one.
    checkpoint_time: Instant,
    /// Absent while no timer runs.
    clock_write: Option<ClockWrite>,
    /// The deadline of each running timer, by its ID and the revision of its last restart.
    deadlines: HashMap<(LeaseId, Revision), Instant>,
}

/// The last write of the cluster clock, which shows that the catalog accepts renewals.
struct ClockWrite {
    revision: Revision,
    observed_at: Instant,
    /// The time since `observed_at` that has counted toward the TTLs.
    counted_time: Duration,
}

impl Expiry {
    /// Returns the number of timers that it has ended.
    async fn check_timers(&mut self, previous_check_time: Instant) -> Result<usize> {
        let expired_timers = self.update_deadlines();
        let timer_count = expired_timers.len();
        if self.deadlines.is_empty() {
            self.clock_write = None;
        } else {
            let revision = self.catalog.get(CLOCK_KEY).await?.map_or(0, |entry| entry.mod_revision);
            if self.clock_write.as_ref().is_none_or(|write| write.revision != revision) {
                let (observed_at, counted_time) = (Instant::now(), Duration::ZERO);
                self.clock_write = Some(ClockWrite { revision, observed_at, counted_time });
            }
        }
        if previous_check_time.elapsed() > MAX_CHECK_GAP {
            return Ok(0);
        }
        let batches = expired_timers.chunks(timer_count.div_ceil(CONCURRENT_EXPIRY_COUNT).max(1));
        try_join_all(batches.map(|timers| end_timers(&self.catalog, timers))).await?;
        self.store_checkpoint().await.map(|()| timer_count)
    }

    /// Stores the remaining times of the timers that expire first, if a checkpoint is due.
    async fn store_checkpoint(&mut self) -> Result<()> {
        let now = Instant::now();
        if self.deadlines.is_empty() || now < self.checkpoint_time + CHECKPOINT_INTERVAL {
            return Ok(());
        }
        let mut checkpoint =
            Vec::from_iter((self.deadlines.iter()).map(|(&(_, revision), &deadline)| {
                (revision, (deadline - now).as_millis() as u64)
            }));
        checkpoint.sort_unstable_by_key(|&(_, remaining_ms)| remaining_ms);
        checkpoint.truncate(MAX_CHECKPOINT_TIMER_COUNT);
        self.catalog.put(CHECKPOINT_KEY, encode_value(&checkpoint)).await?;
        self.checkpoint_time = Instant::now();
        Ok(())
    }

    /// Follows the stored timers, and returns a transaction for each one that has expired.
    fn update_deadlines(&mut self) -> Vec<Transaction> {
        let (timers, now) = (self.timers.get_state(), Instant::now());
        let previous_deadlines = std::mem::take(&mut self.deadlines);
        let mut transactions = Vec::new();
        for (name, entry) in &timers.entries {
            let TimerValue::Timer { definition, restarted_at_ms } = &entry.value else { continue };
            if timers.entries.contains_key(&format!("{name}{SUSPENSION_SUFFIX}")) {
                continue;
            }
            let restart = (definition.id, entry.mod_revision);
            let deadline = previous_deadlines.get(&restart).copied().unwrap_or_else(|| {
                now + self.estimate_remaining_time(definition.ttl, restart.1, *restarted_at_ms)
            });
            self.deadlines.insert(restart, deadline);
            if deadline <= now && transactions.len() < MAX_EXPIRIES_PER_CHECK {
                let compare = Compare::mod_revision(definition.format_key(), entry.mod_revision);
                transactions.push(Transaction::new([compare], definition.create_deletions()));
                // The next check may precede the watch's report of this deletion.
                self.deadlines.insert(restart, now + MAX_CHECK_GAP);
            }
        }
        transactions
    }

    /// A timer that the checkpoint lacks follows the cluster clock. Otherwise a TTL longer than the
    /// nodes' uptime might never pass.
    fn estimate_remaining_time(
        &self,
        ttl: Duration,
        restart_revision: Revision,
        restarted_at_ms: u64,
    ) -> Duration {
        if restart_revision > self.first_revision {
            return ttl;
        }
        if let Some(&remaining_ms) = self.checkpoint.get(&restart_revision) {
            return Duration::from_millis(remaining_ms).max(RECOVERY_PERIOD);
        }
        let age = Duration::from_millis(self.start_time_ms.saturating_sub(restarted_at_ms));
        ttl.min(ttl.saturating_sub(age) + CLOCK_TOLERANCE)
    }

    /// Counts `duration` toward the TTLs, unless the catalog has answered only reads for too long.
    fn detect_refused_writes(&mut self, duration: Duration) {
        let Some(write) = &mut self.clock_write else { return };
        write.counted_time += duration;
        if write.observed_at.elapsed() > MAX_PUBLISH_GAP {
            let outage = std::mem::take(&mut write.counted_time);
            self.extend_deadlines(outage);
        }
    }

    fn extend_deadlines(&mut self, outage: Duration) {
        let earliest_deadline = Instant::now() + RECOVERY_PERIOD;
        for deadline in self.deadlines.values_mut() {
            *deadline = earliest_deadline.max(*deadline + outage);
        }
    }
}
