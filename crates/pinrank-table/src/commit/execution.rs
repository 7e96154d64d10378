//! Executes one write on this node: prepare, preload, then rebase and propose until it commits.

use std::time::Duration;

use pinrank_core::api::Acknowledgment;
use pinrank_core::{Error, ErrorCode, Result};
use tokio::time::{sleep, timeout};

use super::change::Change;
use super::queue::{Outcome, check_table_id};
use super::request::WriteRequest;
use super::request_log::{RequestState, mark_outcome_unknown};
use super::{Mutation, TableWriter, metrics};
use crate::{SegmentRef, Snapshot, SnapshotSelector};

/// The length of a write's first turn. Each timeout adds as much, so no write starves.
const TURN_TIMEOUT_STEP: Duration = Duration::from_millis(25);
/// How often a write is retried after failing on a draft, which may never be committed.
const MAX_SPECULATIVE_FAILURES: u32 = 8;

/// Replicas that were written or confirmed this recently, as a takedown's are, need no confirmation.
pub(super) const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(250);
/// The limit during a turn is longer, because a confirmation there delays other writes.
const MAX_CONFIRMATION_AGE_IN_TURN: Duration = Duration::from_secs(60);

const MIN_PRELOAD_TIMEOUT: Duration = Duration::from_millis(20);
const MAX_PRELOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// A low estimate of how fast a busy search node loads segments.
const PRELOAD_BYTES_PER_MS: u64 = 8 << 10;

impl TableWriter {
    /// Commits `request` through this node's queue, unless it is committed already.
    pub(super) async fn execute_request(&self, request: &WriteRequest) -> Result<Acknowledgment> {
        let (catalog, key) = (self.context.tables.catalog(), request.get_key());
        let pin = self.context.tables.pin(&request.table_name, SnapshotSelector::Latest);
        let (recorded, pin) = tokio::join!(key.read_record(catalog), pin);
        if let Some(record) = recorded? {
            return record.acknowledge_repeat(request.fingerprint);
        }
        // The pin protects the files of this and all later versions while the write reads them.
        let pin = pin?;
        check_table_id(pin.snapshot(), &request.table_name, request.table_id)?;
        let mut may_commit_late = false;
        match self.commit_request(request, pin.snapshot(), &mut may_commit_late).await {
            // No transaction can restore a version that has expired.
            Err(error) if may_commit_late && error.code != ErrorCode::SnapshotExpired => {
                Err(mark_outcome_unknown(error))
            }
            // Another execution of the request may have caused the refusal by committing.
            Err(error) if !error.is_retryable() => key
                .read_record(catalog)
                .await?
                .ok_or(error)?
                .acknowledge_repeat(request.fingerprint),
            result => result,
        }
    }

    async fn commit_request(
        &self,
        request: &WriteRequest,
        base: &Snapshot,
        may_commit_late: &mut bool,
    ) -> Result<Acknowledgment> {
        let mut change = Change::new(self, request).await?;
        change.rebase(base).await?;
        self.preload_change(&mut change, base).await;
        change.confirm_replicas(MAX_CONFIRMATION_AGE).await?;

        let mut turn_timeout = TURN_TIMEOUT_STEP;
        let mut speculative_failure_count = 0;
        loop {
            let turn = self
                .queues
                .request_turn(&self.context, request, base.id.version, turn_timeout)
                .await?;
            let snapshot = turn.snapshot.clone();
            // Search nodes cannot read a draft, so a rebase that needs them waits for the commit.
            if turn.is_speculative && change.needs_rows(&snapshot) {
                drop(turn);
                sleep(TURN_TIMEOUT_STEP / 5).await;
                continue;
            }
            if let Err(error) = change.rebase(&snapshot).await {
                speculative_failure_count += 1;
                if !turn.is_speculative || speculative_failure_count > MAX_SPECULATIVE_FAILURES {
                    return Err(error);
                }
                metrics::count_retry("rebase_failed");
                continue;
            }
            change.confirm_replicas(MAX_CONFIRMATION_AGE_IN_TURN).await?;
            match turn.submit_proposal(change.create_proposal(&snapshot)).await? {
                Outcome::Committed(acknowledgment) => {
                    change.mark_committed();
                    return Ok(acknowledgment);
                }
                Outcome::TimedOut => {
                    metrics::count_retry("turn_timeout");
                    turn_timeout += TURN_TIMEOUT_STEP;
                    self.preload_change(&mut change, &snapshot).await;
                }
                Outcome::CompareFailed => {
                    let key = request.get_key();
                    let state = key
                        .read_state(self.context.tables.catalog(), change.list_upload_compares());
                    match state.await.map_err(mark_outcome_unknown)? {
                        RequestState::Recorded(record) => {
                            return record.acknowledge_repeat(request.fingerprint);
                        }
                        RequestState::Pending => {
                            // The catalog client may have left an attempt of the transaction in
                            // flight. Only a restore has a comparison that can hold again.
                            *may_commit_late = matches!(request.mutation, Mutation::Restore { .. });
                            metrics::count_retry("compare_failed");
                        }
                        RequestState::Refused => {
                            return Err(Error::conflict(
                                "the upload expired and nothing was committed; repeat the write",
                            ));
                        }
                    }
                }
            }
        }
    }

    async fn preload_change(&self, change: &mut Change<'_>, snapshot: &Snapshot) {
        let added = change.take_segments_to_preload(snapshot);
        if !added.is_empty() {
            self.preload_segments(snapshot, change.list_retained_segments(snapshot), added).await;
        }
    }

    /// Waits for the `added` segments of `snapshot`'s table to load, for a time in proportion to
    /// their size. Loading continues after the timeout.
    pub(super) async fn preload_segments(
        &self,
        snapshot: &Snapshot,
        retained: Vec<SegmentRef>,
        added: Vec<SegmentRef>,
    ) {
        let byte_count: u64 = added.iter().map(|segment| segment.memory_bytes).sum();
        let preload_timeout =
            MIN_PRELOAD_TIMEOUT + Duration::from_millis(byte_count / PRELOAD_BYTES_PER_MS);
        let preloader = self.context.preloader.clone();
        let (table_id, schema) = (snapshot.id.table_id, snapshot.schema.clone());
        let preload = tokio::spawn(async move {
            preloader.preload_segments(table_id, &schema, &retained, &added).await
        });
        if timeout(preload_timeout.min(MAX_PRELOAD_TIMEOUT), preload).await.is_err() {
            metrics::PRELOAD_TIMEOUTS.inc();
        }
    }
}
