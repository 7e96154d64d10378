//! Group commit: one task for each table orders the waiting writes and commits them together.
//!
//! The task waits for nothing but its own transaction. It starts from the newest version that this
//! node has seen, and the transaction's comparison proves that to be the head.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_catalog::{
    Catalog, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS, Operation, Transaction,
};
use pinrank_core::api::{Acknowledgment, Origin};
use pinrank_core::{Error, Result, SnapshotId, TableId};
use pinrank_rpc::trace::record_phase;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::change::Change;
use super::change::proposal::Proposal;
use super::column_change::upgrade_word_folding;
use super::draft::Draft;
use super::idempotency::replaced_schemas::keep_replaced_schema;
use super::idempotency::request_log::RequestRecord;
use super::{TableWriter, metrics};
use crate::history::{PreparedRecord, WriteRecord};
use crate::keys::format_head_key;
use crate::log::MAX_INLINE_BYTES;
use crate::selector::create_dropped_error;
use crate::{PreparedAppend, compare_head};

/// The part of a transaction that is reserved for the log entry, the history's record, one more
/// write and the checkpoint.
const RESERVED_OPERATION_COUNT: usize =
    24 + PreparedRecord::OPERATION_COUNT + Catalog::CHECKPOINT_OPERATION_COUNT;
/// A group whose acknowledgments list this many integer IDs is full. One more write can list 100,000.
const MAX_LISTED_ID_COUNT: usize = MAX_TRANSACTION_BYTES / 256;
/// The part of an inline log entry, and of the history's record, that row positions may take.
const MAX_POSITION_BYTES: usize = MAX_INLINE_BYTES / 8 * 7;
const MAX_CONTENTION_BACKOFF_MS: u64 = 50;

/// What became of a change in the queue.
pub(super) enum Outcome {
    Committed(Acknowledgment),
    /// Its rebase needs I/O. The writes that caused this are in the node's newest version by now.
    Stale,
    /// Its request ID is taken, possibly by an earlier attempt of the same transaction.
    Recorded(RequestRecord),
    /// The transaction failed, and the request ID is free.
    CompareFailed {
        is_head_unchanged: bool,
    },
}

struct Submission {
    change: Box<Change>,
    /// When the queue added the change to a group.
    admission_time: Option<Instant>,
    reply: oneshot::Sender<(Box<Change>, Option<Instant>, Result<Outcome>)>,
}

impl Submission {
    fn send_outcome(self, outcome: Result<Outcome>) {
        // The write may have been cancelled.
        let _ = self.reply.send((self.change, self.admission_time, outcome));
    }

    /// A repeat and the change feed read a write with the schema of its version, so no write may share
    /// a version with a change of the schema. A restore could also remove a segment of its own group,
    /// which no log entry would then name, and its precondition can fail and then hold again. A later
    /// write of a group can remove a patched segment, and with it a file that the history must read.
    fn needs_own_group(&self) -> bool {
        self.change.may_change_schema() || self.change.may_record_patch_files()
    }

    /// The lineage records an origin for a whole version, so all members of a group have the same.
    fn get_origin(&self) -> Option<&Origin> {
        self.change.request.mutation.get_origin()
    }
}

/// The commit queues of this node. A table has one only while writes are waiting.
#[derive(Default)]
pub(super) struct CommitQueues(Mutex<HashMap<TableId, mpsc::UnboundedSender<Submission>>>);

impl TableWriter {
    /// Offers `change` to the next group of its table, and returns it with the outcome.
    pub(super) async fn submit_change(
        &self,
        change: Box<Change>,
    ) -> Result<(Box<Change>, Outcome)> {
        let ((reply, outcome), start_time) = (oneshot::channel(), Instant::now());
        {
            let (table_id, mut senders) = (change.request.table_id, self.queues.0.lock());
            if senders.get(&table_id).is_none_or(|sender| sender.is_closed()) {
                let (sender, receiver) = mpsc::unbounded_channel();
                let table_name = change.request.table_name.clone();
                let queue = TableQueue {
                    writer: self.clone(),
                    table_name,
                    table_id,
                    receiver,
                    deferred: None,
                };
                tokio::spawn(queue.commit_until_idle());
                senders.insert(table_id, sender);
            }
            senders[&table_id].send(Submission { change, admission_time: None, reply }).ok();
        }
        let (change, admission_time, outcome) =
            outcome.await.map_err(|_| Error::commit_unknown("the commit queue stopped"))?;
        admission_time.inspect(|&time| record_phase("queue", time - start_time));
        Ok((change, outcome?))
    }
}

struct Group {
    draft: Draft,
    members: Vec<(Submission, Proposal)>,
    stale: Vec<Submission>,
    /// The records of the members that change something.
    writes: Vec<WriteRecord>,
    /// The members' own comparisons and operations.
    transaction: Transaction,
    /// The size of the row positions in the members' entries.
    position_bytes: usize,
}

impl Group {
    fn can_admit(&self, submission: &Submission) -> bool {
        let Transaction { compares, success, .. } = &self.transaction;
        let operation_count = compares.len().max(success.len()) + self.members.len();
        let acknowledgments = self.members.iter().map(|(_, proposal)| &proposal.acknowledgment);
        let listed_id_bytes: usize = acknowledgments
            .map(|listed| listed.absent_ids.count_bytes() + listed.barred_ids.count_bytes())
            .sum();
        let request_id = &submission.change.request.request_id;
        operation_count + RESERVED_OPERATION_COUNT <= MAX_TRANSACTION_OPERATIONS
            && listed_id_bytes < MAX_LISTED_ID_COUNT * size_of::<i64>()
            && self.members.iter().all(|(member, _)| {
                member.change.request.request_id != *request_id
                    && member.get_origin() == submission.get_origin()
                    && !member.needs_own_group()
                    && !submission.needs_own_group()
            })
    }

    /// Returns `submission` if it must wait for the next group, because with it the log entry would
    /// need a file. The queue and every node would then wait for a worker.
    fn add_submission(
        &mut self,
        mut submission: Submission,
        writer: &TableWriter,
    ) -> Option<Submission> {
        submission.admission_time = Some(Instant::now());
        let (change, snapshot) = (&mut submission.change, self.draft.current().clone());
        if !change.rebase(&snapshot) {
            self.stale.push(submission);
            return None;
        }
        let mut proposal = change.create_proposal(&snapshot, self.draft.base().id.version + 1);
        let position_bytes = self.position_bytes + proposal.entry.count_position_bytes();
        if (1..=MAX_POSITION_BYTES).contains(&self.position_bytes)
            && position_bytes > MAX_POSITION_BYTES
        {
            return Some(submission);
        }
        let (tables, token_id) = (&writer.context.tables, change.request.token_id);
        let admission = writer.list_quota.admit_lists(tables, token_id, &proposal.acknowledgment);
        if let Err(error) = admission.and_then(|()| self.draft.apply_entry(&proposal.entry)) {
            submission.send_outcome(Err(error));
            return None;
        }
        self.position_bytes = position_bytes;
        if !proposal.entry.is_empty() {
            let sequence = self.members.len() as u32;
            let record = change.create_record(sequence, &snapshot, self.draft.current());
            self.writes.push(record);
        }
        for (segment_id, ids) in proposal.segment_ids.drain(..) {
            writer.recent_segments.insert_segment(segment_id, ids);
        }
        self.transaction.compares.extend(change.list_preconditions());
        if proposal.commits_uploads {
            self.transaction.success.extend(change.list_upload_operations());
        }
        self.transaction.success.append(&mut proposal.operations);
        self.members.push((submission, proposal));
        None
    }
}

struct TableQueue {
    writer: TableWriter,
    table_name: String,
    table_id: TableId,
    receiver: mpsc::UnboundedReceiver<Submission>,
    /// The submission that the previous group could not admit.
    deferred: Option<Submission>,
}

impl TableQueue {
    async fn commit_until_idle(mut self) {
        let mut conflict_count = 0;
        loop {
            match self.collect_group().await {
                Ok(group) => {
                    conflict_count =
                        if self.commit_group(group).await { 0 } else { conflict_count + 1 }
                }
                Err(error) => {
                    while let Some(submission) = self.take_submission() {
                        submission.send_outcome(Err(error.clone()));
                    }
                }
            }
            // One conflict may only mean that this node's newest version was behind.
            if conflict_count > 1 {
                let max_backoff_ms = MAX_CONTENTION_BACKOFF_MS.min(4 * conflict_count);
                sleep(Duration::from_millis(rand::random_range(0..=max_backoff_ms))).await;
            }
            // Submissions are sent under this lock, so none can arrive after the check.
            let mut senders = self.writer.queues.0.lock();
            if self.deferred.is_none() && self.receiver.is_empty() {
                senders.remove(&self.table_id);
                return;
            }
        }
    }

    fn take_submission(&mut self) -> Option<Submission> {
        self.deferred.take().or_else(|| self.receiver.try_recv().ok())
    }

    async fn collect_group(&mut self) -> Result<Group> {
        let draft = Draft::new(self.writer.context.tables.get_newest_seen(self.table_id).await?);
        let mut group = Group {
            draft,
            members: Vec::new(),
            stale: Vec::new(),
            writes: Vec::new(),
            transaction: Transaction::default(),
            position_bytes: 0,
        };
        while let Some(submission) = self.take_submission() {
            if !group.can_admit(&submission) {
                self.deferred = Some(submission);
                break;
            }
            if !submission.reply.is_closed() {
                self.deferred = group.add_submission(submission, &self.writer);
                if self.deferred.is_some() {
                    break;
                }
            }
        }
        Ok(group)
    }

    /// Sends each submission its outcome. Returns false if another node committed first.
    async fn commit_group(&self, mut group: Group) -> bool {
        let outcomes = match group.members.is_empty() {
            true => Vec::new(),
            false => self
                .submit_transaction(&mut group)
                .await
                .unwrap_or_else(|error| group.members.iter().map(|_| Err(error.clone())).collect()),
        };
        let has_conflict = outcomes.iter().any(|outcome| {
            matches!(outcome, Ok(Outcome::CompareFailed { is_head_unchanged: false }))
        });
        for ((submission, proposal), outcome) in group.members.into_iter().zip(outcomes) {
            if proposal.commits_uploads && matches!(outcome, Ok(Outcome::Committed(_))) {
                submission.change.mark_committed();
            }
            submission.send_outcome(outcome);
        }
        group.stale.into_iter().for_each(|submission| submission.send_outcome(Ok(Outcome::Stale)));
        !has_conflict
    }

    /// Returns the outcome of each member.
    async fn submit_transaction(&self, group: &mut Group) -> Result<Vec<Result<Outcome>>> {
        let tables = &self.writer.context.tables;
        let append = self.complete_transaction(group).await?;
        // The request records make the transaction idempotent.
        let result =
            tables.catalog().commit_with_checkpoint(std::mem::take(&mut group.transaction)).await?;
        if result.succeeded {
            if let Some((append, record)) = append {
                record.mark_committed();
                tables.publish(append);
            }
            metrics::GROUP_WRITES.observe(group.members.len() as f64);
            let acknowledge = |(_, proposal): &(_, Proposal)| {
                Ok(Outcome::Committed(proposal.acknowledgment.clone()))
            };
            return Ok(group.members.iter().map(acknowledge).collect());
        }
        let head: Option<SnapshotId> =
            result.get_entry(0).map(|entry| entry.decode()).transpose()?;
        // The next group starts from there. A head that cannot be loaded may be superseded already.
        let load = match head.filter(|head| head.table_id == self.table_id) {
            None => Err(create_dropped_error(&self.table_name, self.table_id)),
            Some(head) if tables.get_snapshot(head).await.is_ok() => Ok(()),
            Some(_) => tables.get_head(&self.table_name).await.map(drop),
        };
        let is_head_unchanged = head == Some(group.draft.base().id);
        let get_outcome = |index| match result.get_entry(index) {
            Some(entry) => RequestRecord::decode(entry).map(Outcome::Recorded),
            None => load.clone().and(Ok(Outcome::CompareFailed { is_head_unchanged })),
        };
        Ok((1..=group.members.len()).map(get_outcome).collect())
    }

    /// Adds the log entry, the history's record, the request records and the reads that explain a failure.
    async fn complete_transaction(
        &self,
        group: &mut Group,
    ) -> Result<Option<(PreparedAppend, PreparedRecord)>> {
        let Group { draft, members, writes, transaction, .. } = group;
        let (tables, base) = (&self.writer.context.tables, draft.base());
        let entry = draft.create_entry(members.len() as u32);

        let named_files =
            HashSet::<_>::from_iter(entry.iter().flat_map(|entry| entry.list_auxiliary_files()));
        let mut garbage = HashSet::new();
        for (_, proposal) in &*members {
            garbage.extend(
                proposal
                    .auxiliary_files
                    .iter()
                    .filter(|file| !named_files.contains(file))
                    .chain(&proposal.discarded_files),
            );
        }
        transaction.success.extend(tables.storage().create_tombstones(&Vec::from_iter(garbage)));

        let (append, version, first_sequence) = match entry {
            Some(mut entry) => {
                if let Some(schema) = &entry.schema {
                    let now_ms = tables.clock().now_ms();
                    transaction.success.extend(keep_replaced_schema(base, schema, now_ms));
                }
                // A wide schema makes the entry a file, which a takedown must not need.
                if !entry.added_segments.is_empty() {
                    let schema = entry.schema.as_ref().unwrap_or(&base.schema);
                    entry.schema = upgrade_word_folding(tables, schema).or(entry.schema);
                }
                if let Some(origin) = members[0].0.get_origin() {
                    tables.record_copy(base, origin, transaction).await?;
                }
                let (append, record) = tokio::try_join!(
                    tables.prepare_append(&self.table_name, base, entry),
                    PreparedRecord::new(tables, self.table_id, std::mem::take(writes))
                )?;
                *transaction = record.attach_to(std::mem::take(transaction), append.snapshot());
                if append.create_ticket().or(record.create_ticket()).is_some() {
                    let write_count = members.len();
                    tracing::info!(
                        table = self.table_name,
                        write_count,
                        "a log entry needed a file"
                    );
                }
                transaction.compares.extend(append.list_compares());
                transaction.success.extend(append.list_operations());
                (Some((append, record)), base.id.version + 1, 0)
            }
            // Writes that change nothing are ordered after the writes that created the head.
            None => {
                transaction.compares.push(compare_head(&self.table_name, base.id));
                (None, base.id.version, base.summary.write_count)
            }
        };
        transaction.failure.push(Operation::get(format_head_key(&self.table_name)?));
        for ((submission, Proposal { acknowledgment, .. }), sequence) in
            members.iter_mut().zip(first_sequence..)
        {
            (acknowledgment.version, acknowledgment.sequence) = (version, sequence);
            let (change, key) = (&submission.change, submission.change.request.get_key());
            let (identity, map_order) = change.create_identities();
            let record =
                RequestRecord::new(acknowledgment, identity, map_order, tables.clock().now_ms());
            transaction.compares.push(key.compare_absent());
            transaction.success.push(key.encode_record(&record));
            transaction.failure.push(key.get_record());
            let chunk_record = change.request.find_chunk_record();
            transaction.success.extend(chunk_record.map(|record| record.create_put(version)));
        }
        Ok(append)
    }
}
