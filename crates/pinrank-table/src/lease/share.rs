//! Counts the reads that share a lease, so that it can be released if all of them fail.

use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_core::LeaseId;

#[derive(Clone)]
pub(super) struct SharedLease {
    pub id: LeaseId,
    /// `None` once the last share has been cancelled. The lease then gets no new one.
    share_count: Arc<Mutex<Option<u64>>>,
}

impl SharedLease {
    pub fn new(id: LeaseId) -> Self {
        Self { id, share_count: Arc::new(Mutex::new(Some(0))) }
    }

    pub fn add_share(self) -> Option<LeaseShare> {
        *self.share_count.lock().as_mut()? += 1;
        Some(LeaseShare(self))
    }
}

/// One read's use of a shared lease. Unless it is cancelled, the lease lasts for its TTL.
pub struct LeaseShare(SharedLease);

impl LeaseShare {
    /// Returns the ID of the lease.
    pub fn id(&self) -> LeaseId {
        self.0.id
    }

    /// Ends this use. If no other remains, returns the lease, which the caller must release.
    pub fn cancel(self) -> Option<LeaseId> {
        let mut share_count = self.0.share_count.lock();
        *share_count = share_count.filter(|&count| count > 1).map(|count| count - 1);
        share_count.is_none().then_some(self.0.id)
    }
}
