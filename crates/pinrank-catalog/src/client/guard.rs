//! Verifies the catalog's history after a period without replies.
//!
//! The revision check of each reply misses a rollback once other writes, such as the expiry of
//! leases, have raised the revision again. A node that was paused or partitioned meanwhile
//! therefore evaluates its guard before it writes or returns a reply. A node that watches the
//! catalog gets a reply within each member TTL, so its requests never wait for the guard.

use pinrank_core::{Error, Result};
use tokio::time::Instant;

use super::{Catalog, Policy, create_probe_query};
use crate::backend::Request;
use crate::{Compare, Operation, Transaction};

pub(super) struct Guard {
    /// These hold in every catalog that this process may use.
    compares: Vec<Compare>,
    last_reply_time: Instant,
}

impl Catalog {
    /// Replaces the guard with `compares`, which the caller has just seen to hold.
    pub(crate) fn set_guard(&self, compares: Vec<Compare>) {
        *self.shared.guard.lock() = Some(Guard { compares, last_reply_time: Instant::now() });
    }

    /// Evaluates the guard if the last reply is older than the member TTL, and records a reply.
    pub(super) async fn check_guard_after_reply(&self) -> Result<()> {
        self.check_guard().await?;
        if let Some(guard) = &mut *self.shared.guard.lock() {
            guard.last_reply_time = Instant::now();
        }
        Ok(())
    }

    /// Evaluates the guard if the last reply is older than the member TTL.
    pub(super) async fn check_guard(&self) -> Result<()> {
        let compares = match &*self.shared.guard.lock() {
            Some(guard) if guard.last_reply_time.elapsed() >= self.get_member_ttl() => {
                guard.compares.clone()
            }
            _ => return Ok(()),
        };
        let read = Transaction::new(compares, [Operation::Get(create_probe_query())]);
        let (request, revision) = (Request::Transact(read), self.get_highest_revision());
        let response =
            Box::pin(self.call_endpoints(&request, Policy::POINT_READ, revision)).await?;
        if !response.into_transaction().succeeded {
            return Err(self.report_failed_guard());
        }
        if let Some(guard) = &mut *self.shared.guard.lock() {
            guard.last_reply_time = Instant::now();
        }
        Ok(())
    }

    /// Makes every later call fail, and returns the error.
    pub(crate) fn report_failed_guard(&self) -> Error {
        let error = Error::unavailable("the catalog no longer confirms this node's identity");
        self.report_mismatch(error.clone());
        error
    }
}
