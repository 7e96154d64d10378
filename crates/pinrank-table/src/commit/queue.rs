//! Group commit: one task for each table orders the waiting writes and commits them together.
//!
//! The task starts from the newest version that this node has seen, and the transaction's comparison
//! proves that to be the head. A small write waits for no upload: its group needs none, and a group
//! whose upload delays it continues outside the queue.

use std::collections::{HashMap, HashSet, VecDeque};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_catalog::{
    Catalog, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS, Operation, Transaction,
};
use pinrank_core::api::{Acknowledgment, Origin};
use pinrank_core::{Error, Result, SnapshotId, TableId};
use pinrank_rpc::trace::record_phase;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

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
/// The estimated size of the log entry, and of the history's record, up to which writes share a group.
const MAX_GROUP_BYTES: usize = MAX_INLINE_BYTES / 8 * 7;
/// The same if all of them are small writes, whose acknowledgments list no IDs. One such write alone
/// can have 310 KiB.
const MAX_SMALL_GROUP_BYTES: usize = 256 << 10;
/// How long a small write waits for the uploads of other groups. It is multiplied by
/// [`UPLOAD_TIMEOUT_FACTOR`] for each conflict of the uploading write, so that a slow upload can commit.
const MIN_UPLOAD_TIMEOUT: Duration = Duration::from_millis(500);
const UPLOAD_TIMEOUT_FACTOR: u32 = 4;
const MAX_UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// A group that needs no upload is prepared sooner.
const MIN_DETACHMENT_DELAY: Duration = Duration::from_millis(100);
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
    is_small_write: bool,
    submission_time: Instant,
    /// How long small writes wait for the upload of its log entry.
    upload_timeout: Duration,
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
    /// `conflict_count` is the number of its transactions that have failed.
    pub(super) async fn submit_change(
        &self,
        change: Box<Change>,
        conflict_count: u32,
    ) -> Result<(Box<Change>, Outcome)> {
        let ((reply, outcome), start_time) = (oneshot::channel(), Instant::now());
        let factor = UPLOAD_TIMEOUT_FACTOR.saturating_pow(conflict_count);
        let submission = Submission {
            is_small_write: change.get_class(0).is_small_write(),
            submission_time: start_time,
            upload_timeout: (MIN_UPLOAD_TIMEOUT * factor).min(MAX_UPLOAD_TIMEOUT),
            change,
            admission_time: None,
            reply,
        };
        {
            let (table_id, mut senders) =
                (submission.change.request.table_id, self.queues.0.lock());
            if senders.get(&table_id).is_none_or(|sender| sender.is_closed()) {
                let (sender, receiver) = mpsc::unbounded_channel();
                let table_name = submission.change.request.table_name.clone();
                let committer =
                    GroupCommitter { writer: self.clone(), table_name, table_id }.into();
                let queue = TableQueue { committer, receiver, waiting: VecDeque::new() };
                tokio::spawn(queue.commit_until_idle());
                senders.insert(table_id, sender);
            }
            senders[&table_id].send(submission).ok();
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
    /// The sum, over the members, of the larger of the estimates of their entry and their record.
    byte_count: usize,
    small_write_count: usize,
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

    /// Returns whether `submission`, with `byte_count` bytes, makes no write of the group need a file
    /// that it would not need alone, and does not make a small write need one.
    fn has_room_for(&self, submission: &Submission, byte_count: usize) -> bool {
        let total_bytes = self.byte_count + byte_count;
        match self.small_write_count + usize::from(submission.is_small_write) {
            _ if self.members.is_empty() => true,
            0 => self.byte_count > MAX_GROUP_BYTES || total_bytes <= MAX_GROUP_BYTES,
            count if count <= self.members.len() => total_bytes <= MAX_GROUP_BYTES,
            _ => total_bytes <= MAX_SMALL_GROUP_BYTES,
        }
    }

    /// Returns the size up to which the entry and the record are stored in the catalog. With a small
    /// write, it exceeds any error of the estimate.
    fn get_max_inline_bytes(&self) -> usize {
        match self.small_write_count {
            0 => MAX_INLINE_BYTES,
            _ => MAX_INLINE_BYTES + 2 * self.byte_count,
        }
    }

    /// Returns how long small writes wait for the group's upload, unless it has none.
    fn get_upload_timeout(&self) -> Option<Duration> {
        let timeouts = self.members.iter().map(|(member, _)| member.upload_timeout);
        timeouts.max().filter(|_| self.small_write_count == 0)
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
        let entry_bytes = proposal.entry.estimate_bytes();
        if !self.has_room_for(&submission, entry_bytes) {
            return Some(submission);
        }
        let (change, sequence) = (&submission.change, self.members.len() as u32);
        let effect = (!proposal.entry.is_empty()).then(|| {
            let next = snapshot.apply(&proposal.entry)?;
            Ok((change.create_record(sequence, &snapshot, &next), next))
        });
        let record_bytes = effect.iter().flatten().map(|(record, _)| record.estimate_bytes()).sum();
        let byte_count = entry_bytes.max(record_bytes);
        if !self.has_room_for(&submission, byte_count) {
            return Some(submission);
        }
        let (tables, token_id) = (&writer.context.tables, change.request.token_id);
        let admission = writer.list_quota.admit_lists(tables, token_id, &proposal.acknowledgment);
        match admission.and(effect.transpose()) {
            Err(error) => {
                submission.send_outcome(Err(error));
                return None;
            }
            Ok(Some((record, next))) => {
                self.draft.add_entry(&proposal.entry, next);
                self.writes.push(record);
            }
            Ok(None) => {}
        }
        self.byte_count += byte_count;
        self.small_write_count += usize::from(submission.is_small_write);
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
    committer: Arc<GroupCommitter>,
    receiver: mpsc::UnboundedReceiver<Submission>,
    /// The submissions that precede those of `receiver`.
    waiting: VecDeque<Submission>,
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
            let mut senders = self.committer.writer.queues.0.lock();
            if self.waiting.is_empty() && self.receiver.is_empty() {
                senders.remove(&self.committer.table_id);
                return;
            }
        }
    }

    fn take_submission(&mut self) -> Option<Submission> {
        self.waiting.pop_front().or_else(|| self.receiver.try_recv().ok())
    }

    async fn collect_group(&mut self) -> Result<Group> {
        let GroupCommitter { writer, table_id, .. } = &*self.committer;
        let draft = Draft::new(writer.context.tables.get_newest_seen(*table_id).await?);
        let mut group = Group {
            draft,
            members: Vec::new(),
            stale: Vec::new(),
            writes: Vec::new(),
            transaction: Transaction::default(),
            byte_count: 0,
            small_write_count: 0,
        };
        while let Some(submission) = self.take_submission() {
            let deferred = match group.can_admit(&submission) {
                false => Some(submission),
                true if submission.reply.is_closed() => None,
                true => group.add_submission(submission, &self.committer.writer),
            };
            if let Some(submission) = deferred {
                self.waiting.push_front(submission);
                break;
            }
        }
        Ok(group)
    }

    /// Sends each submission its outcome. Returns false if another node committed first.
    ///
    /// A group whose upload delays a small write is detached from the queue. Its transaction then
    /// competes with the later ones, like that of another node.
    async fn commit_group(&mut self, mut group: Group) -> bool {
        let (stale, mut has_no_conflict) = (std::mem::take(&mut group.stale), true);
        if !group.members.is_empty() {
            let (committer, upload_timeout) = (self.committer.clone(), group.get_upload_timeout());
            let mut preparation = Box::pin(async move {
                let version = committer.complete_transaction(&mut group).await;
                (committer, group, version)
            });
            tokio::select! {
                biased;
                (committer, group, version) = &mut preparation => {
                    has_no_conflict = committer.commit_group(group, version).await
                }
                () = self.wait_for_delayed_write(&stale, upload_timeout) => {
                    metrics::DETACHED_GROUPS.inc();
                    tokio::spawn(async move {
                        let (committer, group, version) = preparation.await;
                        committer.commit_group(group, version).await
                    });
                }
            }
        }
        stale.into_iter().for_each(|submission| submission.send_outcome(Ok(Outcome::Stale)));
        has_no_conflict
    }

    /// Returns once a small write, in `stale` or behind the current group, has waited for `timeout`.
    async fn wait_for_delayed_write(&mut self, stale: &[Submission], timeout: Option<Duration>) {
        let Some(timeout) = timeout else { return pending().await };
        sleep(MIN_DETACHMENT_DELAY).await;
        loop {
            if let Some(oldest) = stale.iter().chain(&self.waiting).find(|item| item.is_small_write)
            {
                return sleep_until(oldest.submission_time + timeout).await;
            }
            let Some(submission) = self.receiver.recv().await else { return pending().await };
            self.waiting.push_back(submission);
        }
    }
}

/// The log entry and the history's record of a group, unless it changes nothing.
type PreparedVersion = Option<(PreparedAppend, PreparedRecord)>;

struct GroupCommitter {
    writer: TableWriter,
    table_name: String,
    table_id: TableId,
}

impl GroupCommitter {
    /// Sends each member its outcome. Returns false if another transaction committed first.
    async fn commit_group(&self, mut group: Group, version: Result<PreparedVersion>) -> bool {
        let outcomes = async { self.submit_transaction(&mut group, version?).await }.await;
        let outcomes = outcomes
            .unwrap_or_else(|error| group.members.iter().map(|_| Err(error.clone())).collect());
        let has_conflict = outcomes.iter().any(|outcome| {
            matches!(outcome, Ok(Outcome::CompareFailed { is_head_unchanged: false }))
        });
        for ((submission, proposal), outcome) in group.members.into_iter().zip(outcomes) {
            if proposal.commits_uploads && matches!(outcome, Ok(Outcome::Committed(_))) {
                submission.change.mark_committed();
            }
            submission.send_outcome(outcome);
        }
        !has_conflict
    }

    /// Returns the outcome of each member.
    async fn submit_transaction(
        &self,
        group: &mut Group,
        append: PreparedVersion,
    ) -> Result<Vec<Result<Outcome>>> {
        let tables = &self.writer.context.tables;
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
    async fn complete_transaction(&self, group: &mut Group) -> Result<PreparedVersion> {
        let max_inline_bytes = group.get_max_inline_bytes();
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
                    tables.prepare_append_with_limit(
                        &self.table_name,
                        base,
                        entry,
                        max_inline_bytes
                    ),
                    PreparedRecord::with_limit(
                        tables,
                        self.table_id,
                        std::mem::take(writes),
                        max_inline_bytes
                    )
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
