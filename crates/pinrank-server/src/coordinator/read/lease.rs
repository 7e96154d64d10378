//! The lease that a coordinator holds on behalf of a read.

use std::time::Duration;

use pinrank_core::{CursorId, LeaseId};
use pinrank_table::{LeaseShare, Tables};
use tokio::runtime::Handle;

use super::Cursors;

/// The lease that the server holds for a read that is not complete after its first block.
pub(crate) struct LeasePolicy {
    pub ttl: Duration,
    /// Whether the read is a page, which also needs a lease for its blob URLs and for the rows
    /// beyond its `limit`.
    pub is_page: bool,
    /// Whether other reads of the version use the same lease. No client may then learn its ID.
    pub is_shared: bool,
}

/// Closes the session of a read that fails or is cancelled before its caller has the reply.
#[derive(Default)]
pub(crate) struct SessionGuard(Option<(Cursors, CursorId, LeaseGuard)>);

impl SessionGuard {
    pub(super) fn new(cursors: &Cursors, cursor: CursorId, lease: LeaseGuard) -> Self {
        Self(Some((cursors.clone(), cursor, lease)))
    }

    /// Returns the lease, unless it is the caller's.
    pub fn keep_session(mut self) -> Option<NewLease> {
        self.0.take()?.2.keep_lease()
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        if let Some((cursors, cursor, _)) = &self.0 {
            cursors.remove_cursor(*cursor);
        }
    }
}

/// A lease that the server has taken for a read.
pub(crate) enum NewLease {
    Exclusive(Tables, LeaseId),
    Shared(Tables, LeaseShare),
}

impl NewLease {
    /// Releases the lease in the background, unless other reads share it.
    pub fn release_lease(self) {
        let (tables, lease) = match self {
            Self::Exclusive(tables, lease) => (tables, Some(lease)),
            Self::Shared(tables, share) => (tables, share.cancel()),
        };
        if let (Some(lease), Ok(runtime)) = (lease, Handle::try_current()) {
            // If this fails, the lease expires after its TTL.
            runtime.spawn(async move { tables.release_lease(lease).await });
        }
    }
}

/// Releases a new lease if its read fails or is cancelled before any caller has received it.
#[derive(Default)]
pub(crate) struct LeaseGuard(Option<NewLease>);

impl LeaseGuard {
    pub(super) fn new(lease: NewLease) -> Self {
        Self(Some(lease))
    }

    pub fn keep_lease(mut self) -> Option<NewLease> {
        self.0.take()
    }
}

impl Drop for LeaseGuard {
    fn drop(&mut self) {
        if let Some(lease) = self.0.take() {
            lease.release_lease();
        }
    }
}
