//! Reads that pass through etcd's Raft log, for when its ordinary reads are blocked or stale.
//!
//! An etcd member that loses a read's request in a leader change can block all its reads for 7 s,
//! while it already accepts writes. See journal/logged-reads.md.

use std::sync::atomic::Ordering;
use std::time::Duration;

use pinrank_core::{Error, ErrorCode, Result};
use tokio::time::sleep;

use super::failover::{EndpointPool, Policy};
use super::{PROBE_KEY, metrics};
use crate::backend::{Request, Response};
use crate::{Operation, RangeResult, Transaction};

/// Most elections have ended by then. A logged read costs etcd an fsync, so it must be rare.
const LOGGED_READ_DELAY: Duration = Duration::from_millis(1500);
/// The delay while ordinary reads are known to be blocked: the time to try each of three endpoints.
const REPEATED_LOGGED_READ_DELAY: Duration = Duration::from_millis(75);

impl EndpointPool {
    /// Like [`Self::call`] for a read, which is also sent through the log if no endpoint answers.
    pub(super) async fn read_with_fallback(
        &self,
        request: &Request,
        policy: Policy,
    ) -> Result<Response> {
        let logged_read = async {
            let is_blocked = self.are_reads_blocked.load(Ordering::Relaxed);
            sleep(if is_blocked { REPEATED_LOGGED_READ_DELAY } else { LOGGED_READ_DELAY }).await;
            Box::pin(self.read_through_log(request)).await
        };
        let (response, is_blocked) = tokio::select! {
            biased;
            result = self.call(request, policy) => (result?, false),
            Ok(response) = logged_read => (response, true),
        };
        self.are_reads_blocked.store(is_blocked, Ordering::Relaxed);
        Ok(response)
    }

    /// Sends the read `request` as a transaction that etcd must log, although it changes nothing.
    pub(super) async fn read_through_log(&self, request: &Request) -> Result<Response> {
        metrics::RETRIES.with_label_values(&["logged_read"]).inc();
        let mut transaction = match request {
            Request::Read(query) => Transaction::new([], [Operation::Get(query.clone())]),
            Request::Transact(transaction) => transaction.clone(),
            _ => unreachable!("{} is not a read", request.name()),
        };
        transaction.failure.push(Operation::delete(PROBE_KEY));
        let result = self.call(&Request::Transact(transaction), Policy::LOGGED_READ).await;
        let response = result.map_err(|error| match error.code {
            ErrorCode::CommitUnknown => Error::unavailable(error.message),
            _ => error,
        })?;
        if matches!(request, Request::Transact(_)) {
            return Ok(response);
        }
        let member_id = response.get_member_id().unwrap_or_default();
        let mut result = response.into_transaction();
        let range =
            result.reads.pop().ok_or_else(|| Error::internal("a logged read has no result"))?;
        Ok(Response::Range(RangeResult { revision: result.revision, ..range }, member_id))
    }
}
