//! The lease that a coordinator holds on behalf of a read.

use std::time::Duration;

use pinrank_core::{CursorId, LeaseId};
use pinrank_table::Tables;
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

    pub fn keep_session(mut self) {
        if let Some((_, _, lease)) = self.0.take() {
            lease.keep_lease();
        }
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        if let Some((cursors, cursor, _)) = &self.0 {
            cursors.remove_cursor(*cursor);
        }
    }
}

/// Releases a new lease if its read fails or is cancelled before any caller has received it.
pub(crate) struct LeaseGuard(Option<(Tables, LeaseId)>);

impl LeaseGuard {
    /// Guards `new_lease`, if there is one.
    pub fn new(tables: &Tables, new_lease: Option<LeaseId>) -> Self {
        Self(new_lease.map(|lease| (tables.clone(), lease)))
    }

    pub fn keep_lease(mut self) {
        self.0 = None;
    }
}

impl Drop for LeaseGuard {
    fn drop(&mut self) {
        if let (Some((tables, lease)), Ok(runtime)) = (self.0.take(), Handle::try_current()) {
            // If this fails, the lease expires after its TTL.
            runtime.spawn(async move { tables.release_lease(lease).await });
        }
    }
}
