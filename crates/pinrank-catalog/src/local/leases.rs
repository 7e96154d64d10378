//! Lease deadlines and the keys attached to each lease.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::CatalogLeaseId;
use crate::backend::{CallError, CallResult, LeaseStatus};

struct Lease {
    ttl: Duration,
    deadline: Instant,
    keys: BTreeSet<String>,
}

#[derive(Default)]
pub(super) struct LeaseTable {
    leases: BTreeMap<CatalogLeaseId, Lease>,
    deadlines: BTreeSet<(Instant, CatalogLeaseId)>,
}

impl LeaseTable {
    pub(super) fn insert(&mut self, id: CatalogLeaseId, ttl_seconds: u32) {
        let ttl = Duration::from_secs(ttl_seconds.into());
        let deadline = Instant::now() + ttl;
        self.leases.insert(id, Lease { ttl, deadline, keys: BTreeSet::new() });
        self.deadlines.insert((deadline, id));
    }

    /// Removes a lease and returns its keys.
    pub(super) fn remove(&mut self, id: CatalogLeaseId) -> CallResult<BTreeSet<String>> {
        let lease = self.leases.remove(&id).ok_or(CallError::LeaseNotFound)?;
        self.deadlines.remove(&(lease.deadline, id));
        Ok(lease.keys)
    }

    pub(super) fn reset_deadline(&mut self, id: CatalogLeaseId) -> CallResult<LeaseStatus> {
        let lease = self.leases.get_mut(&id).ok_or(CallError::LeaseNotFound)?;
        self.deadlines.remove(&(lease.deadline, id));
        lease.deadline = Instant::now() + lease.ttl;
        self.deadlines.insert((lease.deadline, id));
        Ok(LeaseStatus { id, remaining: lease.ttl })
    }

    pub(super) fn get_status(&self, id: CatalogLeaseId) -> CallResult<LeaseStatus> {
        let lease = self.leases.get(&id).ok_or(CallError::LeaseNotFound)?;
        Ok(LeaseStatus { id, remaining: lease.deadline.saturating_duration_since(Instant::now()) })
    }

    pub(super) fn find_expired(&self) -> Option<CatalogLeaseId> {
        let (deadline, id) = *self.deadlines.first()?;
        (deadline <= Instant::now()).then_some(id)
    }

    /// Detaches `key` from `old_lease` and attaches it to `new_lease`.
    pub(super) fn move_key(
        &mut self,
        key: &str,
        old_lease: Option<CatalogLeaseId>,
        new_lease: Option<CatalogLeaseId>,
    ) {
        if let Some(lease) = old_lease.and_then(|id| self.leases.get_mut(&id)) {
            lease.keys.remove(key);
        }
        if let Some(lease) = new_lease.and_then(|id| self.leases.get_mut(&id)) {
            lease.keys.insert(key.to_owned());
        }
    }
}
