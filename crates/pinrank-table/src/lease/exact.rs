//! Leases on exactly one version. They live only in the catalog, so any node can use them.

use std::time::Duration;

use pinrank_catalog::{CatalogLeaseId, Operation, Transaction, encode_value};
use pinrank_core::api::{LeaseInfo, PinnedSnapshot};
use pinrank_core::{Error, ErrorCode, LeaseId, Result, SnapshotId};
use serde::{Deserialize, Serialize};

use super::hold::{Hold, Holder};
use super::{Pin, make_retryable};
use crate::Tables;
use crate::keys::format_lease_key;

/// The shortest TTL of a lease.
pub const MIN_LEASE_TTL: Duration = Duration::from_secs(2);

/// The longest TTL of a lease. A tag retains a version for longer.
pub const MAX_LEASE_TTL: Duration = Duration::from_secs(30 * 24 * 3600);

/// The value of a lease's key. The lease is live while its hold exists too.
#[derive(Serialize, Deserialize)]
pub(super) struct LeaseRecord {
    pub table_name: String,
    pub snapshot: SnapshotId,
    pub hold_key: String,
    ttl_seconds: u64,
    catalog_lease: CatalogLeaseId,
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
        let ttl_seconds = ttl.as_secs();
        if !(MIN_LEASE_TTL..=MAX_LEASE_TTL).contains(&ttl) {
            return Err(Error::invalid_argument(format!(
                "ttl_seconds is {ttl_seconds}; it must be from {} to {}",
                MIN_LEASE_TTL.as_secs(),
                MAX_LEASE_TTL.as_secs()
            )));
        }
        let (id, snapshot) = (LeaseId::generate(), pin.snapshot().id);
        let create_guard = || self.create_version_guard(snapshot.table_id, snapshot.version);
        let (catalog_lease, mut guard) =
            tokio::try_join!(self.catalog().grant_lease(ttl), create_guard())?;
        let holder = Holder::Lease { id, ttl_seconds, granted_at_ms: self.clock().now_ms() };
        let hold = Hold { snapshot, holder };
        let (table_name, hold_key) = (pin.table_name().to_owned(), hold.format_key());
        let record = LeaseRecord { table_name, snapshot, hold_key, ttl_seconds, catalog_lease };
        let operations = [
            Operation::put_with_lease(format_lease_key(id), encode_value(&record), catalog_lease),
            Operation::put_with_lease(&record.hold_key, encode_value(&hold), catalog_lease),
        ];
        loop {
            let transaction = Transaction::new([guard], operations.clone());
            let result = self.catalog().transact_idempotent(transaction).await;
            if result.map_err(make_retryable)?.succeeded {
                return Ok(record.into_description(id));
            }
            guard = create_guard().await?;
        }
    }

    /// Returns what the lease holds, or `LEASE_LOST`. The read is linearizable.
    pub async fn check_lease(&self, lease_id: LeaseId) -> Result<PinnedSnapshot> {
        Ok(self.read_lease(lease_id).await?.into_description(lease_id))
    }

    /// Restarts the lease's TTL, or fails with `LEASE_LOST`.
    pub async fn renew_lease(&self, lease_id: LeaseId) -> Result<()> {
        let record = self.read_lease(lease_id).await?;
        match self.catalog().renew_lease(record.catalog_lease).await {
            Err(error) if error.code == ErrorCode::LeaseLost => Err(create_lost_error(lease_id)),
            result => result,
        }
    }

    /// Ends the lease. Succeeds also if it has already ended.
    pub async fn release_lease(&self, lease_id: LeaseId) -> Result<()> {
        match self.inner.reader.read_value::<LeaseRecord>(format_lease_key(lease_id)).await? {
            Some(record) => self.catalog().revoke_lease(record.catalog_lease).await,
            None => Ok(()),
        }
    }

    /// Lists the live leases on table `name`, by version.
    pub async fn list_leases(&self, name: &str) -> Result<Vec<LeaseInfo>> {
        let log = self.open_log(self.read_head(name).await?.table_id);
        let entries = self.catalog().list(&log.keys.hold_prefix()).await?.entries;
        let holds: Vec<Hold> = entries.iter().map(|entry| entry.decode()).collect::<Result<_>>()?;
        Ok(holds.iter().filter_map(|hold| self.describe_lease(hold)).collect())
    }

    /// Returns `None` if `hold` belongs to a tag.
    pub(crate) fn describe_lease(&self, hold: &Hold) -> Option<LeaseInfo> {
        let Holder::Lease { id, ttl_seconds, granted_at_ms } = hold.holder else { return None };
        let age_seconds = self.clock().now_ms().saturating_sub(granted_at_ms) / 1000;
        Some(LeaseInfo { lease: id, version: hold.snapshot.version, ttl_seconds, age_seconds })
    }

    pub(super) async fn read_lease(&self, lease_id: LeaseId) -> Result<LeaseRecord> {
        let record = self.inner.reader.read_value(format_lease_key(lease_id)).await?;
        let record: LeaseRecord = record.ok_or_else(|| create_lost_error(lease_id))?;
        self.check_hold(lease_id, &record.hold_key).await?;
        Ok(record)
    }

    pub(super) async fn check_hold(&self, lease_id: LeaseId, hold_key: &str) -> Result<()> {
        let hold = self.inner.reader.read_value::<Hold>(hold_key.to_owned()).await?;
        hold.map(drop).ok_or_else(|| create_lost_error(lease_id))
    }
}

fn create_lost_error(lease_id: LeaseId) -> Error {
    Error::lease_lost(format!("lease {lease_id} expired or was released, or its table was dropped"))
}
