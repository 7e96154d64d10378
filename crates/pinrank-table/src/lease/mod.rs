//! Everything that protects a version from garbage collection.
//!
//! A version is *protected* while it is at or above the table's floor, a range lease covers it, or
//! a lease or a tag holds it. Each new protection is written in a transaction that compares an
//! existing one, so a version that is unprotected at one revision is unprotected at all later ones.

mod exact;
mod hold;
mod owner;
mod pin;
mod range;
mod share;
mod tag;

use std::time::Duration;

use pinrank_catalog::{ExpiryTimer, run_timer_expiry};
use pinrank_core::{Error, ErrorCode, LeaseId};

pub(crate) use self::exact::LeaseCache;
pub use self::exact::{MAX_LEASE_TTL, MIN_LEASE_TTL};
#[cfg(test)]
pub(crate) use self::hold::Holder;
pub(crate) use self::hold::{Hold, LeaseTerms};
pub use self::owner::{LeaseRequester, REVOKED_TOKEN_PREFIX};
pub use self::pin::{Pin, SnapshotSelector};
pub(crate) use self::range::{RangeLeases, Registration, decode_first_version};
pub use self::share::LeaseShare;
pub(crate) use self::tag::create_tag_entries;
use crate::Tables;

impl Tables {
    /// Ends the leases of all tables as they expire, or as their token is revoked. Never returns. No
    /// lease expires while no node runs it.
    pub fn run_lease_expiry(&self) -> impl Future<Output = ()> + use<> {
        let expiry = run_timer_expiry(self.catalog().clone(), self.clock().clone());
        let revocations = self.clone().release_revoked_leases();
        async move { tokio::join!(expiry, revocations).0 }
    }

    fn create_timer(&self, id: LeaseId, ttl: Duration, keys: Vec<String>) -> ExpiryTimer {
        ExpiryTimer::new(self.catalog().clone(), self.clock().clone(), id, ttl, keys)
    }
}

/// Maps the unknown outcome of a lease's write, which is safe to repeat: an unused lease expires.
fn make_retryable(error: Error) -> Error {
    match error.code {
        ErrorCode::CommitUnknown => {
            Error::unavailable(format!("cannot store a lease: {}", error.message))
        }
        _ => error,
    }
}
