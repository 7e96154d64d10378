//! An open read on the coordinators. Its calls repeat until they succeed or fail permanently, so
//! the caller bounds their duration.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use pinrank_rpc::plan::{
    CloseRead, KEEP_INTERVAL, KeepRead, LeaseGrant, NextBlock, OpenRead, PlanBlock, PlanService,
    ReadHeader, ReadSession,
};
use tokio::time::{sleep, timeout};

use crate::backoff::wait_before_retry;
use crate::statistics::Recorder;

/// A cursor or a lease that is not closed in this time is left to expire.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Session {
    service: Arc<dyn PlanService>,
    request: ReadRequest,
    pub header: ReadHeader,
    pub recorder: Recorder,
    current: Mutex<ReadSession>,
    grant: Mutex<LeaseGrant>,
}

impl Session {
    pub fn new(
        service: Arc<dyn PlanService>,
        request: ReadRequest,
        header: ReadHeader,
        (current, grant): (ReadSession, LeaseGrant),
        recorder: Recorder,
    ) -> Arc<Self> {
        Arc::new(Self {
            service,
            request,
            header,
            recorder,
            current: current.into(),
            grant: grant.into(),
        })
    }

    pub fn get_grant(&self) -> LeaseGrant {
        *self.grant.lock()
    }

    fn get_current(&self) -> ReadSession {
        *self.current.lock()
    }

    /// Returns the block at row `offset`, which is where the previous block ended.
    /// If the cursor's coordinator is late, a new cursor on another one competes with it.
    pub async fn pull_block(self: Arc<Self>, offset: u64) -> Result<PlanBlock> {
        let (cursor, close_cursor) = (self.get_current().cursor, self.close_read(false));
        let hedge = async {
            self.service.wait_until_late(cursor).await;
            self.open_cursor(offset).await
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.service.next_block(NextBlock { cursor, offset }) => outcome,
            outcome = hedge => {
                tokio::spawn(close_cursor);
                return outcome;
            }
        };
        match outcome {
            Err(error) if error.is_retryable() => {
                self.recorder.record_error(error);
                // A reopened read may start with an empty block and then fail in the same way.
                wait_before_retry(0).await;
                self.reopen_read(offset).await
            }
            outcome => outcome,
        }
    }

    /// Replaces the cursor with one at row `offset`, and returns its first block.
    pub async fn reopen_read(self: Arc<Self>, offset: u64) -> Result<PlanBlock> {
        tokio::spawn(self.close_read(false));
        self.open_cursor(offset).await
    }

    /// Changes nothing unless it succeeds, so the future may be dropped.
    async fn open_cursor(&self, offset: u64) -> Result<PlanBlock> {
        let request = OpenRead::resume_at(&self.request, &self.header, &self.get_current(), offset);
        let (header, block) = self.retry_call(|| self.service.open_read(request.clone())).await?;
        if header.snapshot != self.header.snapshot
            || header.row_counts != self.header.row_counts
            || header.range != (offset..self.header.range.end)
        {
            return Err(Error::internal(format!(
                "the read resumed at row {offset} has a different result"
            )));
        }
        if let Some((current, grant)) = header.session {
            *self.current.lock() = current;
            *self.grant.lock() = grant;
        }
        self.recorder.record_reopen();
        Ok(block)
    }

    /// Succeeds if the lease is alive, and refreshes the grant.
    pub async fn confirm_lease(&self) -> Result<()> {
        let grant =
            self.retry_call(|| self.service.keep_read(KeepRead(self.get_current()))).await?;
        *self.grant.lock() = grant;
        Ok(())
    }

    /// Confirms the lease periodically, and returns the first permanent error.
    pub async fn send_heartbeats(&self) -> Error {
        loop {
            sleep(KEEP_INTERVAL).await;
            if let Err(error) = self.confirm_lease().await {
                return error;
            }
        }
    }

    /// Frees the present cursor, and optionally a server-held lease, sooner than they would expire.
    pub fn close_read(&self, release_lease: bool) -> impl Future<Output = ()> + use<> {
        let (service, session) = (self.service.clone(), self.get_current());
        async move {
            let _ =
                timeout(CLOSE_TIMEOUT, service.close_read(CloseRead { session, release_lease }))
                    .await;
        }
    }

    async fn retry_call<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T> {
        let mut retry_index = 0;
        loop {
            match call().await {
                Err(error) if error.is_retryable() => self.recorder.record_error(error),
                outcome => return outcome,
            }
            wait_before_retry(retry_index).await;
            retry_index += 1;
        }
    }
}
