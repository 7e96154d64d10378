//! Resolves a request to one snapshot and protects it while the request runs.

use std::fmt;
use std::sync::Arc;

use pinrank_core::api::Retention;
use pinrank_core::{Error, ErrorCode, LeaseId, Result, SnapshotId, TableId};

use super::range::Registration;
use crate::{BlocklistReader, Snapshot, Tables};

/// The version of a table that a request reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SnapshotSelector {
    /// A version with every commit that was acknowledged before the call.
    Latest,
    /// A retained, leased or tagged version.
    Version(u64),
    /// The version that a tag names.
    Tag(String),
    /// The version that a lease holds.
    Lease(LeaseId),
}

/// A snapshot that is protected from garbage collection.
///
/// Unless it was selected by lease, a pin also protects all later versions. So a long read should
/// call [`Tables::grant_lease`] and drop the pin.
#[derive(Clone)]
pub struct Pin {
    tables: Tables,
    table_name: Arc<str>,
    snapshot: Arc<Snapshot>,
    protection: Arc<Protection>,
    /// Whether a lease or a tag made the version readable, so that it may not be retained.
    relies_on_hold: bool,
    /// The head when the pin began or, if it was selected by lease, when that was granted.
    pub(super) start_version: u64,
}

enum Protection {
    /// This node's range lease.
    Range(Registration),
    /// The caller's lease.
    Lease { id: LeaseId, hold_key: String, deadline_ms: Option<u64> },
    /// The version is below the floor, so only tags and other callers' leases protect it.
    OtherHolds,
}

impl Pin {
    /// Returns the pinned snapshot.
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }

    /// Returns the name of the snapshot's table.
    pub fn table_name(&self) -> &str {
        &self.table_name
    }

    pub(crate) fn tables(&self) -> &Tables {
        &self.tables
    }

    /// Fails with `LEASE_LOST` or `SNAPSHOT_EXPIRED` if the snapshot has lost its protection.
    /// It needs no I/O while this node's range lease covers the snapshot.
    pub async fn confirm(&self) -> Result<()> {
        let SnapshotId { table_id, version, .. } = self.snapshot.id;
        self.tables.confirm_protection(&self.protection, table_id, version).await
    }

    /// Returns the bars that the snapshot may have rows of, if there can be any, and the last version
    /// whose takedowns bind this reader. A later takedown does not affect a running read or a lease.
    pub async fn load_later_blocklist(&self) -> Result<Option<(BlocklistReader, u64)>> {
        let SnapshotId { table_id, version, .. } = self.snapshot.id;
        if self.start_version <= version {
            return Ok(None);
        }
        let head = self.tables.pin_head(&self.table_name).await?;
        if head.snapshot.id.table_id != table_id {
            return Err(self.tables.open_log(table_id).create_dropped_error());
        }
        if head.snapshot.blocklist.last_version <= version {
            return Ok(None);
        }
        Ok(Some((head.open_blocklist().await?, self.start_version)))
    }

    /// Returns the deadline of the lease that selected the snapshot, if there is one.
    pub(super) fn get_lease_deadline_ms(&self) -> Option<u64> {
        let Protection::Lease { deadline_ms, .. } = *self.protection else { return None };
        deadline_ms
    }

    /// Returns whether the version is readable without any lease.
    pub(super) async fn is_retained(&self) -> Result<bool> {
        if !self.relies_on_hold {
            return Ok(true);
        }
        let SnapshotId { table_id, version, .. } = self.snapshot.id;
        let (head, log) =
            (self.tables.read_head(&self.table_name).await?, self.tables.open_log(table_id));
        let (state, _) = log.read_state().await?;
        self.tables.is_retained(&log, &state, version, head.version).await
    }
}

impl fmt::Debug for Pin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Pin").field(&self.table_name).field(&self.snapshot.id).finish()
    }
}

impl Tables {
    /// Pins a version of table `name`. On a table in use, [`SnapshotSelector::Latest`] costs one
    /// catalog read, which concurrent calls share, and no write.
    pub async fn pin(&self, name: &str, selector: SnapshotSelector) -> Result<Pin> {
        match selector {
            SnapshotSelector::Latest => self.pin_head(name).await,
            SnapshotSelector::Version(version) => Box::pin(self.pin_version(name, version)).await,
            SnapshotSelector::Tag(tag) => Box::pin(self.pin_tag(name, &tag)).await,
            SnapshotSelector::Lease(lease_id) => Box::pin(self.pin_lease(name, lease_id)).await,
        }
    }

    /// Pins the newest version that this node has seen, if that takes no I/O. It may be stale.
    /// Tokens are limited by `name`, so the table with `table_id` must have that name.
    pub(crate) fn pin_newest_seen(&self, name: &str, table_id: TableId) -> Option<Pin> {
        let cache = self.inner.open_tables.find_cache(table_id)?;
        let snapshot = (cache.table_name == name).then(|| cache.head.borrow().clone())?;
        let registration = self.inner.range_leases.try_register(table_id, snapshot.id.version)?;
        let protection =
            Some(registration).filter(|registration| registration.version == snapshot.id.version);
        let protection = Arc::new(Protection::Range(protection?));
        Some(Pin {
            tables: self.clone(),
            table_name: name.into(),
            start_version: snapshot.id.version,
            snapshot,
            protection,
            relies_on_hold: false,
        })
    }

    async fn pin_head(&self, name: &str) -> Result<Pin> {
        let (head, registration) = self.register_head(name).await?;
        self.load_identified_pin(name, head, Protection::Range(registration)).await
    }

    /// Protects the newest version of table `name`, without loading it.
    pub(crate) async fn register_head(&self, name: &str) -> Result<(SnapshotId, Registration)> {
        let mut head = self.read_head(name).await?;
        let mut registration = self.register_pin(head.table_id, head.version).await?;
        // The range lease passed `head` during the read. `registration` stops it for the next one.
        while registration.version != head.version {
            head = self.read_head(name).await?;
            registration = self.register_pin(head.table_id, head.version).await?;
        }
        Ok((head, registration))
    }

    async fn pin_version(&self, name: &str, version: u64) -> Result<Pin> {
        let head = self.read_head(name).await?;
        if !(1..=head.version).contains(&version) {
            return Err(Error::not_found(format!(
                "version {version} of table '{name}' does not exist; the latest is {}",
                head.version
            )));
        }
        let protection = self.protect_version(head.table_id, version).await?;
        if version == head.version {
            return self.load_identified_pin(name, head, protection).await;
        }
        let log = self.open_log(head.table_id);
        let (state, _) = log.read_state().await?;
        let relies_on_hold = !self.is_retained(&log, &state, version, head.version).await?;
        if !relies_on_hold || log.is_held(version).await? {
            let pin = self.load_pin(name, head.table_id, version, protection).await?;
            return Ok(Pin { relies_on_hold, start_version: head.version, ..pin });
        }
        let Retention { versions, seconds } = state.retention;
        Err(Error::snapshot_expired(format!(
            "version {version} of table '{name}' is no longer retained; the latest is {}. \
             The retention is {versions} versions and {seconds} seconds, and an erasure expires \
             versions regardless of it",
            head.version
        )))
    }

    async fn pin_tag(&self, name: &str, tag: &str) -> Result<Pin> {
        let head = self.read_head(name).await?;
        let id = self.resolve_tag(name, head.table_id, tag).await?;
        let protection = self.protect_version(id.table_id, id.version).await?;
        let pin = self.load_identified_pin(name, id, protection).await?;
        Ok(Pin { start_version: head.version.max(id.version), ..pin })
    }

    async fn pin_lease(&self, name: &str, id: LeaseId) -> Result<Pin> {
        let (record, hold) = self.read_lease_with_hold(id).await?;
        if record.table_name != name {
            return Err(Error::invalid_argument(format!(
                "lease {id} is on table '{}', not on table '{name:.255}'",
                record.table_name
            )));
        }
        let (hold_key, deadline_ms) = (record.hold_key, hold.get_deadline_ms());
        let protection = Protection::Lease { id, hold_key, deadline_ms };
        let pin = self.load_identified_pin(name, record.snapshot, protection).await?;
        Ok(Pin { relies_on_hold: true, start_version: hold.get_start_version(), ..pin })
    }

    async fn protect_version(&self, table_id: TableId, version: u64) -> Result<Protection> {
        let registration = self.register_pin(table_id, version).await?;
        let is_covered = registration.version == version;
        Ok(if is_covered { Protection::Range(registration) } else { Protection::OtherHolds })
    }

    /// Like `load_pin`, and also checks the commit ID.
    async fn load_identified_pin(
        &self,
        name: &str,
        id: SnapshotId,
        protection: Protection,
    ) -> Result<Pin> {
        let pin = self.load_pin(name, id.table_id, id.version, protection).await?;
        pin.snapshot.check_id(id)?;
        Ok(pin)
    }

    async fn load_pin(
        &self,
        name: &str,
        table_id: TableId,
        version: u64,
        protection: Protection,
    ) -> Result<Pin> {
        let result = async { self.open_cache(table_id).await?.get_version(version).await }.await;
        if result.is_err() {
            // If the protection was lost, that is the cause to report.
            self.confirm_protection(&protection, table_id, version).await?;
        }
        let (tables, protection) = (self.clone(), Arc::new(protection));
        Ok(Pin {
            tables,
            table_name: name.into(),
            snapshot: result?,
            start_version: version,
            protection,
            relies_on_hold: false,
        })
    }

    async fn confirm_protection(
        &self,
        protection: &Protection,
        table_id: TableId,
        version: u64,
    ) -> Result<()> {
        match protection {
            Protection::Range(registration) => {
                self.confirm_registration(registration, table_id).await
            }
            Protection::Lease { id, hold_key, .. } => self.check_hold(*id, hold_key).await,
            Protection::OtherHolds => {
                Box::pin(self.create_version_guard(table_id, version)).await.map(drop)
            }
        }
    }

    pub(crate) async fn confirm_registration(
        &self,
        registration: &Registration,
        table_id: TableId,
    ) -> Result<()> {
        if registration.is_active() {
            return Ok(());
        }
        // The range lease may have ended, and the floor or another lease may have taken over.
        match Box::pin(self.create_version_guard(table_id, registration.version)).await {
            Err(error)
                if matches!(error.code, ErrorCode::SnapshotExpired | ErrorCode::NotFound) =>
            {
                Err(Error::lease_lost(error.message).with_context("the node's lease ended"))
            }
            result => result.map(drop),
        }
    }
}
