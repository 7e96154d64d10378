//! One node's lease on all versions of a table from some version on.
//!
//! The lease starts at the table's floor and follows it, but never passes a registered pin. So a
//! pin needs no catalog write, and neither does a commit: only a move of the floor does.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use pinrank_catalog::{
    CatalogLeaseId, Compare, CompareOperator, CompareTarget, Event, ExpiryTimer, KeyValue,
    Operation, Transaction, WatchStream, WatchUpdate, encode_value,
};
use pinrank_core::{Error, ErrorCode, LeaseId, Result, TableId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::make_retryable;
use crate::Tables;
use crate::log::{TableLog, TableState};
use crate::tables::RETRY_DELAY;

/// The TTL of the catalog lease that suspends a range lease's timer, so that renewals write nothing.
const SUSPENSION_TTL: Duration = Duration::from_secs(6);
/// How long a range lease outlives that catalog lease: its node's time to replace a revoked one.
const RANGE_LEASE_TTL: Duration = Duration::from_secs(8);

/// This node's range lease on each table that it recently pinned.
#[derive(Clone, Default)]
pub(crate) struct RangeLeases {
    leases: Arc<Mutex<HashMap<TableId, Arc<RangeLease>>>>,
    acquisition_lock: Arc<tokio::sync::Mutex<()>>,
}

struct RangeLease {
    log: TableLog,
    key: String,
    timer: ExpiryTimer,
    idle_timeout: Duration,
    state: Mutex<RangeState>,
    /// Notified when the lease may be able to advance.
    pin_released: Notify,
}

struct RangeState {
    /// The oldest version that can be registered. It is raised before the stored value is.
    first_version: u64,
    /// The table's floor, as last seen.
    floor: u64,
    pin_counts: BTreeMap<u64, usize>,
    last_used: Instant,
    /// When the last successful grant or renewal was sent.
    renewed_at: Instant,
    is_closed: bool,
}

impl RangeState {
    /// Returns `false` also if the lease may have expired during a pause or a partition.
    fn is_active(&self) -> bool {
        !self.is_closed && self.renewed_at.elapsed() < RANGE_LEASE_TTL
    }
}

/// The catalog lease that suspends a range lease's timer.
enum Suspension {
    Absent,
    /// Its write may still be applied, which would detach the timer from any newer catalog lease.
    /// So it is not replaced before it has ended.
    Unconfirmed(CatalogLeaseId),
    Attached(CatalogLeaseId),
}

/// Keeps a range lease from advancing past `version`.
pub(crate) struct Registration {
    lease: Arc<RangeLease>,
    pub version: u64,
}

impl Registration {
    /// Returns whether the lease is known to be live.
    pub fn is_active(&self) -> bool {
        self.lease.state.lock().is_active()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut state = self.lease.state.lock();
        state.last_used = Instant::now();
        let pin_count = state.pin_counts.entry(self.version).or_insert(1);
        *pin_count -= 1;
        if *pin_count == 0 {
            state.pin_counts.remove(&self.version);
            if self.version < state.floor {
                self.lease.pin_released.notify_one();
            }
        }
    }
}

impl RangeLeases {
    pub(super) fn try_register(&self, table_id: TableId, version: u64) -> Option<Registration> {
        self.leases.lock().get(&table_id)?.try_register(version)
    }

    /// Renews and advances `lease` until it is idle or lost, or its table is dropped.
    async fn maintain_lease(self, lease: Arc<RangeLease>) {
        let table_id = lease.log.table_id();
        let follow_floor = async {
            while let Err(error) = lease.follow_floor().await {
                if matches!(error.code, ErrorCode::NotFound | ErrorCode::LeaseLost) {
                    return;
                }
                tracing::warn!(%table_id, %error, "cannot advance the range lease");
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            () = lease.renew_until_lost() => {}
            () = follow_floor => {}
        }
        self.leases.lock().retain(|_, other| !Arc::ptr_eq(other, &lease));
        lease.revoke().await;
    }
}

impl Tables {
    /// Registers `version` under this node's range lease. If the lease has passed `version`, it
    /// registers the lease's first version instead.
    pub(crate) async fn register_pin(
        &self,
        table_id: TableId,
        version: u64,
    ) -> Result<Registration> {
        let leases = &self.inner.range_leases;
        if let Some(registration) = leases.try_register(table_id, version) {
            return Ok(registration);
        }
        // A separate task, because a cancelled request would leave a lease that nobody advances.
        let tables = self.clone();
        let acquisition = tokio::spawn(async move {
            let leases = &tables.inner.range_leases;
            let _guard = leases.acquisition_lock.lock().await;
            loop {
                if let Some(registration) = leases.try_register(table_id, version) {
                    return Ok(registration);
                }
                let lease = Arc::new(RangeLease::acquire(&tables, table_id).await?);
                leases.leases.lock().insert(table_id, lease.clone());
                tables.spawn_task(leases.clone().maintain_lease(lease));
            }
        });
        acquisition.await.map_err(Error::unavailable)?
    }

    /// Releases this node's range leases, so that its shutdown does not delay garbage collection.
    pub async fn release_range_leases(&self) {
        let leases = std::mem::take(&mut *self.inner.range_leases.leases.lock());
        futures::future::join_all(leases.values().map(|lease| lease.revoke())).await;
    }
}

impl RangeLease {
    async fn acquire(tables: &Tables, table_id: TableId) -> Result<Self> {
        let (log, id, renewed_at) =
            (tables.open_log(table_id), LeaseId::generate(), Instant::now());
        let key = format!("{}{id}", log.keys.range_lease_prefix());
        let timer = tables.create_timer(id, RANGE_LEASE_TTL, vec![key.clone()]);
        let floor = loop {
            let (TableState { floor, .. }, revision) = log.read_state().await?;
            let transaction = Transaction::new(
                [Compare::mod_revision(log.keys.state_key(), revision)],
                [Operation::put(&key, encode_first_version(floor))],
            );
            if timer.create_keys(transaction).await.map_err(make_retryable)? {
                break floor;
            }
        };
        let state = Mutex::new(RangeState {
            first_version: floor,
            floor,
            pin_counts: BTreeMap::new(),
            last_used: Instant::now(),
            renewed_at,
            is_closed: false,
        });
        let idle_timeout = tables.inner.idle_timeout;
        Ok(Self { log, key, timer, idle_timeout, state, pin_released: Notify::new() })
    }

    fn try_register(self: &Arc<Self>, version: u64) -> Option<Registration> {
        let mut state = self.state.lock();
        if !state.is_active() {
            return None;
        }
        let version = version.max(state.first_version);
        *state.pin_counts.entry(version).or_default() += 1;
        Some(Registration { lease: self.clone(), version })
    }

    async fn renew_until_lost(&self) {
        let (mut suspension, mut delay) = (Suspension::Absent, Duration::ZERO);
        loop {
            sleep(delay).await;
            let sent_at = Instant::now();
            delay = match self.renew_suspension(&mut suspension).await {
                Ok(true) => {
                    self.state.lock().renewed_at = sent_at;
                    SUSPENSION_TTL / 3
                }
                Ok(false) => return,
                Err(_) => RETRY_DELAY,
            };
        }
    }

    /// Renews or replaces the catalog lease `suspension`. Returns `false` if this lease has ended.
    async fn renew_suspension(&self, suspension: &mut Suspension) -> Result<bool> {
        let catalog = &self.log.catalog;
        if let Suspension::Attached(catalog_lease) = *suspension {
            match catalog.renew_lease(catalog_lease).await {
                Err(error) if error.code == ErrorCode::LeaseLost => {
                    *suspension = Suspension::Absent
                }
                result => return result.map(|()| true),
            }
        }
        let catalog_lease = match *suspension {
            Suspension::Unconfirmed(catalog_lease) => catalog_lease,
            _ => catalog.grant_lease(SUSPENSION_TTL).await?,
        };
        let result = self.timer.suspend_during(catalog_lease).await;
        *suspension = match &result {
            Ok(_) => Suspension::Attached(catalog_lease),
            Err(error) if error.code == ErrorCode::LeaseLost => Suspension::Absent,
            Err(_) => Suspension::Unconfirmed(catalog_lease),
        };
        result
    }

    /// Returns `Ok` when the lease is idle, and `NOT_FOUND` when the table is dropped.
    async fn follow_floor(&self) -> Result<()> {
        let (mut table, mut updates) = self.watch_table_state().await?;
        let mut stored_version = 0;
        while !table.is_dropped() {
            let Some(first_version) = self.advance_locally(table.floor) else { return Ok(()) };
            if first_version > stored_version {
                self.store_first_version(first_version).await?;
                stored_version = first_version;
            }
            tokio::select! {
                update = updates.next() => {
                    let Some(WatchUpdate::Events(events)) = update else {
                        (table, updates) = self.watch_table_state().await?;
                        continue;
                    };
                    let Some(Event::Put(entry)) = events.last() else { break };
                    table = entry.decode()?;
                }
                () = self.pin_released.notified() => {}
                () = sleep(self.idle_timeout / 2) => {}
            }
        }
        Err(self.log.create_dropped_error())
    }

    /// Returns the table's state, and a watch that misses no later change.
    async fn watch_table_state(&self) -> Result<(TableState, WatchStream)> {
        let revision = self.log.catalog.get_revision().await?;
        let updates = self.log.catalog.watch(&self.log.keys.state_key(), revision + 1);
        Ok((self.log.read_state().await?.0, updates))
    }

    /// Returns the new first version, or closes the lease and returns `None` if it is idle.
    fn advance_locally(&self, floor: u64) -> Option<u64> {
        let mut state = self.state.lock();
        let oldest_pin = state.pin_counts.keys().next().copied();
        state.is_closed |= oldest_pin.is_none() && state.last_used.elapsed() >= self.idle_timeout;
        state.floor = floor;
        state.first_version = oldest_pin.map_or(floor, |version| version.min(floor));
        (!state.is_closed).then_some(state.first_version)
    }

    async fn store_first_version(&self, version: u64) -> Result<()> {
        // The condition keeps a delayed write from extending the lease to collected versions.
        let transaction = Transaction::new(
            [compare_starts_before(&self.key, version)],
            [Operation::put(&self.key, encode_first_version(version))],
        );
        self.log.catalog.transact_idempotent(transaction).await.map(drop)
    }

    async fn revoke(&self) {
        self.state.lock().is_closed = true;
        if let Err(error) = self.timer.delete_keys().await {
            tracing::debug!(%error, "cannot revoke a range lease; it will expire");
        }
    }
}

/// Big-endian, so that the catalog's byte comparison orders versions.
fn encode_first_version(version: u64) -> Bytes {
    encode_value(&version.to_be_bytes())
}

/// Returns the oldest version that the range lease `entry` covers.
pub(crate) fn decode_first_version(entry: &KeyValue) -> Result<u64> {
    entry.decode().map(u64::from_be_bytes)
}

/// Requires that the range lease `key` exists and that its first version is below `version`.
pub(super) fn compare_starts_before(key: &str, version: u64) -> Compare {
    Compare::new(key, CompareOperator::Less, CompareTarget::Value(encode_first_version(version)))
}
