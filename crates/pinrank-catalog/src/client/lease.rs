//! Catalog leases.

use std::time::Duration;

use pinrank_core::{Error, ErrorCode, Result};

use super::{Catalog, Policy};
use crate::CatalogLeaseId;
use crate::backend::Request;

/// etcd's minimum with its default election timeout.
const MIN_TTL_SECONDS: u32 = 2;

impl Catalog {
    /// Grants a lease. `ttl` is rounded up to whole seconds, and to at least 2. A restart or a
    /// leader change of the catalog renews every lease.
    pub async fn grant_lease(&self, ttl: Duration) -> Result<CatalogLeaseId> {
        let ttl_seconds = u32::try_from(ttl.as_millis().div_ceil(1000)).map_err(|_| {
            Error::invalid_argument(format!("lease ttl {ttl:?} exceeds {} seconds", u32::MAX))
        })?;
        // A repeated grant leaves a lease without keys, which expires by itself.
        let request = Request::GrantLease { ttl_seconds: ttl_seconds.max(MIN_TTL_SECONDS) };
        Ok(self.call(&request, Policy::IDEMPOTENT_WRITE).await?.into_lease().id)
    }

    /// Restarts the TTL of `lease`, or fails with `LEASE_LOST` if it has ended. etcd does not
    /// order renewals with transactions: to prove that a lease is live, read one of its keys.
    pub async fn renew_lease(&self, lease: CatalogLeaseId) -> Result<()> {
        self.call(&Request::RenewLease(lease), Policy::BACKGROUND).await.map(drop)
    }

    /// Returns the remaining time of `lease` to within a second, or `None` if it has ended.
    pub async fn get_lease_ttl(&self, lease: CatalogLeaseId) -> Result<Option<Duration>> {
        let result = self.call(&Request::GetLeaseTtl(lease), Policy::BACKGROUND).await;
        Ok(ignore_lease_lost(result)?.map(|response| response.into_lease().remaining))
    }

    /// Ends `lease` and deletes its keys. Succeeds also if it has already ended.
    pub async fn revoke_lease(&self, lease: CatalogLeaseId) -> Result<()> {
        let result = self.call(&Request::RevokeLease(lease), Policy::IDEMPOTENT_WRITE).await;
        ignore_lease_lost(result).map(drop)
    }

    /// Renews `lease` three to four times in each `ttl`, with jitter. Returns only when the
    /// catalog reports that the lease has ended, not while the catalog is unreachable.
    pub async fn keep_lease_alive(&self, lease: CatalogLeaseId, ttl: Duration) {
        loop {
            self.sleep_with_jitter(ttl / 3).await;
            match ignore_lease_lost(self.renew_lease(lease).await) {
                Ok(Some(())) => {}
                Ok(None) => return,
                Err(error) => tracing::warn!(%error, ?lease, "cannot renew a catalog lease"),
            }
        }
    }
}

fn ignore_lease_lost<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code == ErrorCode::LeaseLost => Ok(None),
        result => result.map(Some),
    }
}
