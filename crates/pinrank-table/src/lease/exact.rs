//! Leases on exactly one version. They live only in the catalog, so any node can use them.

use std::time::Duration;

use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use pinrank_catalog::{ExpiryTimer, Operation, Transaction, encode_value};
use pinrank_core::api::{LeaseInfo, PinnedSnapshot};
use pinrank_core::{Error, ErrorCode, LeaseId, Result, SnapshotId, TokenId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::hold::{Hold, Holder, LeaseTerms};
use super::{Pin, make_retryable};
use crate::Tables;
use crate::keys::format_lease_key;

/// The shortest TTL of a lease.
pub const MIN_LEASE_TTL: Duration = Duration::from_secs(2);

/// The longest TTL of a lease. A tag retains a version for longer.
pub const MAX_LEASE_TTL: Duration = Duration::from_secs(30 * 24 * 3600);

/// A timer runs this much longer than its lease's TTL. So a node can skip the write of a renewal
/// that follows its own grant or renewal within this time, as the last one of a short stream does.
const RENEWAL_MARGIN: Duration = Duration::from_millis(400);
const MAX_CACHED_LEASE_COUNT: u64 = 4096;

/// What this node remembers of the leases that it used recently.
pub(crate) struct LeaseCache {
    /// Records never change. They do not show that a lease is live.
    records: Cache<LeaseId, LeaseRecord>,
    /// When this node sent its last successful grant or renewal.
    renewal_times: Cache<LeaseId, Instant>,
}

impl LeaseCache {
    pub fn new() -> Self {
        Self { records: create_cache(), renewal_times: create_cache() }
    }
}

fn create_cache<T: Clone + Send + Sync + 'static>() -> Cache<LeaseId, T> {
    Cache::builder()
        .max_capacity(MAX_CACHED_LEASE_COUNT)
        .eviction_policy(EvictionPolicy::lru())
        .build()
}

/// The value of a lease's key. The lease is live while its hold exists too.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LeaseRecord {
    pub table_name: String,
    pub snapshot: SnapshotId,
    pub hold_key: String,
    ttl_seconds: u64,
}

impl LeaseRecord {
    fn into_description(self, lease: LeaseId) -> PinnedSnapshot {
        let SnapshotId { table_id, version, .. } = self.snapshot;
        let Self { table_name: table, ttl_seconds, .. } = self;
        PinnedSnapshot { lease, table, table_id, version, ttl_seconds }
    }
}

impl Tables {
    /// Leases the version of `pin` until the lease is released or is not renewed for `ttl`.
    pub async fn grant_lease(&self, pin: &Pin, ttl: Duration) -> Result<PinnedSnapshot> {
        self.grant_lease_to(None, pin, ttl).await
    }

    /// Like [`Self::grant_lease`], and records the token that owns the lease, if any.
    pub async fn grant_lease_to(
        &self,
        owner: Option<TokenId>,
        pin: &Pin,
        ttl: Duration,
    ) -> Result<PinnedSnapshot> {
        let ttl_seconds = ttl.as_secs();
        if !(MIN_LEASE_TTL..=MAX_LEASE_TTL).contains(&ttl) {
            return Err(Error::invalid_argument(format!(
                "ttl_seconds is {ttl_seconds}; it must be from {} to {}",
                MIN_LEASE_TTL.as_secs(),
                MAX_LEASE_TTL.as_secs()
            )));
        }
        let (id, snapshot) = (LeaseId::generate(), pin.snapshot().id);
        let terms = LeaseTerms { id, ttl_seconds, granted_at_ms: self.clock().now_ms() };
        let holder = owner.map_or(Holder::Lease(terms), |owner| Holder::OwnedLease(terms, owner));
        let hold = Hold { snapshot, holder };
        let (table_name, hold_key) = (pin.table_name().to_owned(), hold.format_key());
        let record = LeaseRecord { table_name, snapshot, hold_key, ttl_seconds };
        let operations = [
            Operation::put(format_lease_key(id), encode_value(&record)),
            Operation::put(&record.hold_key, encode_value(&hold)),
        ];
        let timer = self.create_lease_timer(id, &record);
        loop {
            let guard = self.create_version_guard(snapshot.table_id, snapshot.version).await?;
            let (transaction, send_time) =
                (Transaction::new([guard], operations.clone()), Instant::now());
            if timer.create_keys(transaction).await.map_err(make_retryable)? {
                self.inner.lease_cache.records.insert(id, record.clone());
                self.inner.lease_cache.renewal_times.insert(id, send_time);
                return Ok(record.into_description(id));
            }
        }
    }

    /// Returns what the lease holds, or `LEASE_LOST`. The read is linearizable.
    pub async fn check_lease(&self, lease_id: LeaseId) -> Result<PinnedSnapshot> {
        Ok(self.read_lease(lease_id).await?.into_description(lease_id))
    }

    /// Restarts the lease's TTL, or fails with `LEASE_LOST`.
    pub async fn renew_lease(&self, lease_id: LeaseId) -> Result<()> {
        let record = self.get_lease_record(lease_id).await?;
        let renewal_times = &self.inner.lease_cache.renewal_times;
        if renewal_times.get(&lease_id).is_some_and(|time| time.elapsed() < RENEWAL_MARGIN) {
            return self.check_hold(lease_id, &record.hold_key).await;
        }
        let send_time = Instant::now();
        let timer = self.create_lease_timer(lease_id, &record);
        if !timer.restart_ttl().await.map_err(make_retryable)? {
            return Err(create_lost_error(lease_id));
        }
        renewal_times.insert(lease_id, send_time);
        Ok(())
    }

    /// Ends the lease. Succeeds also if it has already ended.
    pub async fn release_lease(&self, lease_id: LeaseId) -> Result<()> {
        let record = match self.get_lease_record(lease_id).await {
            Err(error) if error.code == ErrorCode::LeaseLost => return Ok(()),
            result => result?,
        };
        self.create_lease_timer(lease_id, &record).delete_keys().await.map_err(make_retryable)
    }

    /// Like [`Self::check_lease`], and fails with `PERMISSION_DENIED` unless `owner` owns the lease.
    /// `None` stands for the server.
    pub async fn check_lease_owner(&self, lease_id: LeaseId, owner: Option<TokenId>) -> Result<()> {
        let record = self.get_lease_record(lease_id).await?;
        if self.read_lease_key::<Hold>(lease_id, record.hold_key).await?.get_owner() != owner {
            return Err(Error::permission_denied(format!(
                "releasing lease {lease_id} requires the token that pinned it, or role admin"
            )));
        }
        Ok(())
    }

    /// Lists the live leases on table `name`, by version: all of them, or those of `owner`.
    pub async fn list_leases(&self, name: &str, owner: Option<TokenId>) -> Result<Vec<LeaseInfo>> {
        let log = self.open_log(self.read_head(name).await?.table_id);
        let entries = self.catalog().list(&log.keys.hold_prefix()).await?.entries;
        let mut holds: Vec<Hold> =
            entries.iter().map(|entry| entry.decode()).collect::<Result<_>>()?;
        holds.retain(|hold| owner.is_none() || hold.get_owner() == owner);
        Ok(holds.iter().filter_map(|hold| self.describe_lease(hold)).collect())
    }

    fn create_lease_timer(&self, id: LeaseId, record: &LeaseRecord) -> ExpiryTimer {
        let ttl = Duration::from_secs(record.ttl_seconds) + RENEWAL_MARGIN;
        self.create_timer(id, ttl, vec![format_lease_key(id), record.hold_key.clone()])
    }

    /// Returns `None` if `hold` belongs to a tag.
    pub(crate) fn describe_lease(&self, hold: &Hold) -> Option<LeaseInfo> {
        let (Holder::Lease(terms) | Holder::OwnedLease(terms, _)) = hold.holder else {
            return None;
        };
        let LeaseTerms { id, ttl_seconds, granted_at_ms } = terms;
        let age_seconds = self.clock().now_ms().saturating_sub(granted_at_ms) / 1000;
        Some(LeaseInfo { lease: id, version: hold.snapshot.version, ttl_seconds, age_seconds })
    }

    pub(super) async fn read_lease(&self, lease_id: LeaseId) -> Result<LeaseRecord> {
        let record = self.get_lease_record(lease_id).await?;
        self.check_hold(lease_id, &record.hold_key).await?;
        Ok(record)
    }

    pub(super) async fn check_hold(&self, lease_id: LeaseId, hold_key: &str) -> Result<()> {
        self.read_lease_key::<Hold>(lease_id, hold_key.to_owned()).await.map(drop)
    }

    async fn get_lease_record(&self, lease_id: LeaseId) -> Result<LeaseRecord> {
        let records = &self.inner.lease_cache.records;
        if let Some(record) = records.get(&lease_id) {
            return Ok(record);
        }
        let record: LeaseRecord = self.read_lease_key(lease_id, format_lease_key(lease_id)).await?;
        records.insert(lease_id, record.clone());
        Ok(record)
    }

    async fn read_lease_key<T: DeserializeOwned>(&self, id: LeaseId, key: String) -> Result<T> {
        self.inner.reader.read_value(key).await?.ok_or_else(|| create_lost_error(id))
    }
}

fn create_lost_error(lease_id: LeaseId) -> Error {
    Error::lease_lost(format!("lease {lease_id} expired or was released, or its table was dropped"))
}
