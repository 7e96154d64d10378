//! Recognizes an etcd cluster that was restored from a snapshot.
//!
//! An entry of the Raft log raises the revision by at most 1, so the log's index minus the revision
//! never decreases. A restore keeps the revision and starts a new log, which lowers that offset.

use std::time::Duration;

use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::failover::Endpoint;
use super::guard::create_guard_error;
use super::{ATTEMPT_TIMEOUT, Catalog};
use crate::Revision;
use crate::backend::{CallError, CallResult, LogPosition};

/// A lower bound of the offset of every member that has passed `revision`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LogOffset {
    offset: i64,
    revision: Revision,
}

impl LogOffset {
    pub(crate) fn is_violated_by(self, position: LogPosition) -> bool {
        position.revision > self.revision && position.index - position.revision < self.offset
    }
}

impl Catalog {
    /// Asks the endpoint that has answered last. Returns `None` unless it is etcd.
    pub(crate) async fn get_log_position(&self) -> Result<Option<LogPosition>> {
        self.shared.pool.get_set().get_preferred_endpoint().get_log_position(ATTEMPT_TIMEOUT).await
    }

    /// Reads the revision after `position.index`, so that concurrent writes only lower the bound.
    pub(crate) async fn measure_log_offset(&self, position: LogPosition) -> Result<LogOffset> {
        let revision = self.get_revision().await?;
        Ok(LogOffset { offset: position.index - revision, revision })
    }

    /// Makes the guard refuse a member that violates `offset`.
    pub(crate) fn require_log_offset(&self, offset: LogOffset) {
        let _ = self.shared.log_offset.set(offset);
    }

    /// Like [`Self::evaluate_log_offset`], but a restore makes every later call fail.
    pub(super) async fn check_not_restored(
        &self,
        endpoint: &Endpoint,
        limit: Duration,
    ) -> CallResult<()> {
        let result = self.evaluate_log_offset(endpoint, limit).await;
        result.inspect_err(|error| self.report_if_damaged(error))
    }

    /// A restore is `Damaged`, and any other failure is `Unknown`.
    pub(super) async fn evaluate_log_offset(
        &self,
        endpoint: &Endpoint,
        limit: Duration,
    ) -> CallResult<()> {
        let Some(offset) = self.shared.log_offset.get() else { return Ok(()) };
        match endpoint.get_log_position(limit).await {
            Ok(Some(position)) if offset.is_violated_by(position) => {
                Err(CallError::Damaged(create_guard_error()))
            }
            Ok(_) => Ok(()),
            Err(error) => Err(CallError::Unknown(error.message)),
        }
    }
}

impl Endpoint {
    async fn get_log_position(&self, limit: Duration) -> Result<Option<LogPosition>> {
        let result = match timeout(limit, self.backend.get_log_position()).await {
            Ok(result) => result.map_err(Error::from),
            Err(error) => Err(Error::unavailable(error)),
        };
        result.map_err(|error| error.with_context(format!("catalog status at {}", self.address)))
    }
}
