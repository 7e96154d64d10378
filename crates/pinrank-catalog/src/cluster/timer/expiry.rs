//! Measures each timer's TTL on this node's monotonic clock, and ends the expired ones.

use std::collections::HashMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::{LeaseId, Result};
use tokio::time::{Instant, sleep};

use super::{SUSPENSION_SUFFIX, TIMER_PREFIX, TimerValue};
use crate::{Catalog, ClusterClock, Compare, Mirror, Revision, Transaction};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A longer time between two successful checks is an outage. An etcd election takes 1 s or more.
const MAX_CHECK_GAP: Duration = Duration::from_millis(800);
/// The least time that holders get after an outage, to repeat their failed restarts.
const RECOVERY_PERIOD: Duration = Duration::from_secs(3);
/// Added to a remaining time that is computed from another node's cluster clock.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(60);
const MAX_EXPIRIES_PER_CHECK: usize = 1024;
const CONCURRENT_EXPIRY_COUNT: usize = 64;

/// Deletes the keys of each [`ExpiryTimer`](super::ExpiryTimer) within half a second of its expiry.
/// Time in which the catalog is unavailable does not count. Never returns.
///
/// A few nodes should run it. Each watches the timers, and reads four times a second while one runs.
pub async fn run_timer_expiry(catalog: Catalog, clock: ClusterClock) {
    let timers = loop {
        match Mirror::start(catalog.clone(), TIMER_PREFIX).await {
            Ok(timers) => break timers,
            Err(error) => tracing::warn!(%error, "cannot list the lease timers"),
        }
        sleep(RECOVERY_PERIOD).await;
    };
    let first_revision = timers.get_state().revision;
    let mut expiry = Expiry { catalog, clock, timers, first_revision, deadlines: HashMap::new() };
    let mut previous_check_time = Instant::now();
    loop {
        let result = expiry.check_timers(previous_check_time).await;
        let gap = std::mem::replace(&mut previous_check_time, Instant::now()).elapsed();
        if result.is_err() || gap > MAX_CHECK_GAP {
            expiry.extend_deadlines(gap);
        }
        sleep(CHECK_INTERVAL).await;
    }
}

struct Expiry {
    catalog: Catalog,
    clock: ClusterClock,
    timers: Mirror<TimerValue>,
    /// This node did not observe the writes up to this revision when they happened.
    first_revision: Revision,
    /// The deadline of each running timer, by its ID and the revision of its last restart.
    deadlines: HashMap<(LeaseId, Revision), Instant>,
}

impl Expiry {
    async fn check_timers(&mut self, previous_check_time: Instant) -> Result<()> {
        let transactions = self.update_deadlines();
        if !self.deadlines.is_empty() {
            self.catalog.get_revision().await?;
        }
        if previous_check_time.elapsed() > MAX_CHECK_GAP {
            return Ok(());
        }
        let catalog = &self.catalog;
        let end_timer = |transaction| async move { catalog.transact(transaction).await.map(drop) };
        stream::iter(transactions)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_EXPIRY_COUNT, end_timer)
            .await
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
            }
        }
        transactions
    }

    /// Without the cluster clock, a TTL longer than the nodes' uptime would never pass.
    fn estimate_remaining_time(
        &self,
        ttl: Duration,
        restart_revision: Revision,
        restarted_at_ms: u64,
    ) -> Duration {
        if restart_revision > self.first_revision {
            return ttl;
        }
        let age = Duration::from_millis(self.clock.now_ms().saturating_sub(restarted_at_ms));
        ttl.min(ttl.saturating_sub(age) + CLOCK_TOLERANCE)
    }

    fn extend_deadlines(&mut self, outage: Duration) {
        let earliest_deadline = Instant::now() + RECOVERY_PERIOD;
        for deadline in self.deadlines.values_mut() {
            *deadline = earliest_deadline.max(*deadline + outage);
        }
    }
}
