//! Executes one write on this node: prepare, preload and submit, until it commits.
//!
//! A takedown takes three round trips here: the lookup of its IDs or its predicate, the transaction,
//! and the confirmation by a second etcd member.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use pinrank_core::api::Acknowledgment;
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_rpc::trace::{measure_phase, record_note};
use tokio::time::sleep;

use super::busy_tables::STARVED_ATTEMPT_COUNT;
use super::change::Change;
use super::idempotency::fence::{Fence, convert_unfenced_error, needs_fence};
use super::idempotency::request_log::{RequestState, mark_outcome_unknown};
use super::queue::Outcome;
use super::request::{MAX_SMALL_WRITE_IDS, WriteClass, WriteRequest};
use super::write_lock::Permit;
use super::{Mutation, TableWriter, metrics};
use crate::{Pin, SnapshotSelector};

/// Replicas that were written or confirmed this recently need no confirmation.
pub(crate) const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(250);
/// The limit is longer once a write is admitted, because a confirmation then delays other writes.
const MAX_ADMITTED_CONFIRMATION_AGE: Duration = Duration::from_secs(60);
/// Most takedowns have committed by then, and make no catalog read.
const RECORD_READ_DELAY: Duration = Duration::from_millis(200);
/// Admission does not exclude the commits of other nodes. A write whose copies they keep making
/// unusable fails after this many attempts, which deletes those copies.
const MAX_STALE_COUNT: u32 = 12;

impl TableWriter {
    /// Commits `request` through this node's queue, unless it is committed already. This node has
    /// evidence of the commit when it returns the acknowledgment.
    pub(super) async fn execute_request(
        &self,
        request: &Arc<WriteRequest>,
    ) -> Result<Acknowledgment> {
        let mut may_commit_late = false;
        let mut result = self.commit_or_refuse(request, &mut may_commit_late).await;
        if result.is_ok() {
            measure_phase("evidence", self.context.tables.catalog().wait_for_commit_evidence())
                .await;
        }
        if let Err(error) = &result
            && needs_fence(error)
            && let Some(fence) = Fence::for_request(self, request)
        {
            let tables = &self.context.tables;
            // The records and fences under `table_id` are this write's only while it has the name.
            let refusal = async {
                tables.read_selected_head(request.get_table()).await?;
                fence.store_refusal(tables, error.code, &request.get_key()).await
            };
            match refusal.await {
                Ok(None) => return result,
                Ok(Some(record)) => result = record.acknowledge_request(self, request).await,
                Err(error) => result = Err(error),
            }
        }
        let result = request.get_key().make_refusal_final(&self.context.tables, result).await;
        // No transaction can take a taken request ID.
        result.map_err(convert_unfenced_error).map_err(|error| {
            match may_commit_late && error.code != ErrorCode::AlreadyExists {
                true => mark_outcome_unknown(error),
                false => error,
            }
        })
    }

    /// Sets `may_commit_late` if a transaction of this execution may still be applied.
    async fn commit_or_refuse(
        &self,
        request: &Arc<WriteRequest>,
        may_commit_late: &mut bool,
    ) -> Result<Acknowledgment> {
        let (tables, key) = (&self.context.tables, request.get_key());
        // A repeat waits for the running execution and then finds its record, so no work is doubled.
        let execution = self.executions.get_or_create(key.clone());
        let (_guard, is_repeat) = match execution.try_lock() {
            Ok(guard) => (guard, false),
            Err(_) => (execution.lock().await, true),
        };
        // The transaction tests the head and the request ID, so a takedown reads neither. But only
        // a snapshot that is known to be current can justify a refusal.
        if request.mutation.may_be_takedown()
            && !is_repeat
            && request.base_version.is_none()
            && let Some(pin) = tables.pin_newest_seen(&request.table_name, request.table_id)
        {
            // A predicate can take long, so a repeat looks for its record meanwhile.
            let find_record = async {
                sleep(RECORD_READ_DELAY).await;
                key.read_record(tables.catalog()).await
            };
            tokio::select! {
                biased;
                result = Box::pin(self.retry_until_committed(request, &pin, may_commit_late)) => {
                    match result {
                        Err(error) if !error.is_retryable() => {}
                        result => return result,
                    }
                }
                Ok(Some(record)) = find_record, if request.mutation.count_ids().is_none() => {
                    return record.acknowledge_request(self, request).await;
                }
            }
        }
        loop {
            let pin = tables.pin_selected_table(request.get_table(), SnapshotSelector::Latest);
            let (record, pin) = measure_phase("pin", async {
                tokio::join!(key.read_record(tables.catalog()), pin)
            })
            .await;
            let pin = pin?;
            if let Some(record) = record? {
                return record.acknowledge_request(self, request).await;
            }
            let error =
                match Box::pin(self.retry_until_committed(request, &pin, may_commit_late)).await {
                    Err(error) if !error.is_retryable() => error,
                    result => return result,
                };
            // Another execution of the request may have caused the refusal by committing.
            if let Some(record) = key.read_record(tables.catalog()).await? {
                return record.acknowledge_request(self, request).await;
            }
            // A node that was paused may have lost its lease, and with it the files that it read.
            if !pin.confirm().await.is_err_and(|error| error.code == ErrorCode::LeaseLost) {
                return Err(error);
            }
        }
    }

    /// `pin` protects the files of its version and of all later ones while the write reads them.
    async fn retry_until_committed(
        &self,
        request: &Arc<WriteRequest>,
        pin: &Pin,
        may_commit_late: &mut bool,
    ) -> Result<Acknowledgment> {
        let (tables, first_snapshot) = (&self.context.tables, pin.snapshot());
        record_note(request.mutation.describe_rows());
        if let Some(fence) = Fence::for_request(self, request) {
            fence.check_earlier_refusals(self).await?;
        }
        if let Mutation::TakeDown { ids, .. } | Mutation::LiftTakedown { ids } = &*request.mutation
            && ids.len() > MAX_SMALL_WRITE_IDS
        {
            measure_phase("bars", Box::pin(self.wait_for_bar_compaction(request.table_id))).await?;
        }
        let admission = self.admissions.get_or_create(request.table_id);
        let mut change =
            Box::new(measure_phase("prepare", Change::new(self, request, first_snapshot)).await?);
        let (mut snapshot, mut preloaded_files, mut stale_count) =
            (first_snapshot.clone(), HashSet::new(), 0);
        let (mut permit, mut active_write, mut attempt_count) = (Permit::default(), None, 0);
        let mut conflict_count = 0;
        loop {
            self.preload_change(&change, &snapshot, &mut preloaded_files).await?;
            // The copies inherit the patches of a feed that ran during their long preload.
            if let Mutation::Compact { .. } = *request.mutation {
                snapshot = tables.get_newest_seen(request.table_id).await?;
                if change.rebase(&snapshot) {
                    self.preload_change(&change, &snapshot, &mut preloaded_files).await?;
                }
            }
            let class = change.get_class(stale_count);
            // Hundreds of other writes of a bulk load may have committed during the preload.
            if matches!(class, WriteClass::Bulk) {
                snapshot = tables.get_newest_seen(request.table_id).await?;
                measure_phase("prepare", Box::pin(change.repeat_lookups(&snapshot))).await?;
            }
            change.confirm_replicas(MAX_CONFIRMATION_AGE).await?;
            permit =
                measure_phase("admission", admission.admit_write(class, stale_count, permit)).await;
            snapshot = tables.get_newest_seen(request.table_id).await?;
            if permit.is_exclusive {
                measure_phase("prepare", change.prepare(&snapshot)).await?;
            }
            change.confirm_replicas(MAX_ADMITTED_CONFIRMATION_AGE).await?;
            if active_write.is_none() && !request.mutation.may_be_takedown() {
                active_write = Some(self.commit_activity.register_write(request.table_id));
            }
            // This rebase leaves little for the one in the queue, which other writes wait for.
            let outcome;
            (change, outcome) = match change.rebase(&snapshot) {
                true => measure_phase("commit", self.submit_change(change, conflict_count)).await?,
                false => (change, Outcome::Stale),
            };
            permit = permit.keep_exclusion();
            attempt_count += 1;
            active_write.take_if(|_| attempt_count < STARVED_ATTEMPT_COUNT);
            match outcome {
                Outcome::Committed(acknowledgment) => return Ok(acknowledgment),
                Outcome::Recorded(record) => {
                    return record.acknowledge_request(self, request).await;
                }
                Outcome::Stale => {
                    metrics::count_retry("stale");
                    stale_count += 1;
                    // A stale write sends no transaction that would show the end of its upload.
                    if let Some(acknowledgment) = self.check_uploads(&change).await? {
                        return Ok(acknowledgment);
                    }
                    if stale_count >= MAX_STALE_COUNT && change.has_unusable_copies() {
                        return Err(Error::unavailable(format!(
                            "concurrent writes moved the rows in {stale_count} attempts; repeat the write"
                        )));
                    }
                }
                Outcome::CompareFailed { is_head_unchanged } => {
                    metrics::count_retry("compare_failed");
                    conflict_count += 1;
                    // The catalog client may have left an attempt of the transaction in flight.
                    // Only a restore has a comparison that can hold again.
                    *may_commit_late = matches!(*request.mutation, Mutation::Restore { .. });
                    if is_head_unchanged {
                        if let Some(acknowledgment) = self.check_uploads(&change).await? {
                            return Ok(acknowledgment);
                        }
                        if let Some(record) = request.find_chunk_record() {
                            record.check_compares(tables.catalog()).await?;
                        }
                        change.check_fence().await?;
                    }
                }
            }
            snapshot = tables.get_newest_seen(request.table_id).await?;
            measure_phase("prepare", change.prepare(&snapshot)).await?;
        }
    }

    /// Fails if an upload of `change` is closed, unless a commit of the same write closed it.
    async fn check_uploads(&self, change: &Change) -> Result<Option<Acknowledgment>> {
        let (request, compares) = (&change.request, change.list_upload_compares());
        if compares.is_empty() {
            return Ok(None);
        }
        match request.get_key().read_state(self.context.tables.catalog(), compares).await? {
            RequestState::Recorded(record) => {
                record.acknowledge_request(self, request).await.map(Some)
            }
            RequestState::Pending => Ok(None),
            RequestState::Refused => Err(Error::unavailable(
                "the upload expired and nothing was committed; repeat the write",
            )),
        }
    }
}
