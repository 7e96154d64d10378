//! Group commit: one task for each table orders the waiting writes and commits them together.
//!
//! The task does no work for a write. It offers the draft, and the write's own task rebases and
//! answers within a timeout. A write that misses it finishes its rebase outside the queue and
//! asks again, so a slow write delays the others by no more than its timeout.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_catalog::{Compare, MAX_TRANSACTION_OPERATIONS, Operation, Transaction};
use pinrank_core::api::Acknowledgment;
use pinrank_core::{Error, Result, TableId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::draft::Draft;
use super::request::WriteRequest;
use super::request_log::{RequestKey, RequestRecord};
use super::{Mutation, WriterContext, metrics};
use crate::fingerprint::Fingerprint;
use crate::{LogEntry, Snapshot, compare_head};

/// A group stops admitting writes after this long, which bounds the wait of its first write.
const MAX_GROUP_DURATION: Duration = Duration::from_millis(20);
/// The part of a transaction that is reserved for the log entry and for one more write.
const RESERVED_OPERATION_COUNT: usize = 16;
const MAX_CONTENTION_BACKOFF_MS: u64 = 50;

/// The effect of one write on the draft that it was offered.
pub(super) struct Proposal {
    pub entry: LogEntry,
    pub row_count: u64,
    /// What the write requires of the catalog, besides the head.
    pub preconditions: Vec<Compare>,
    /// What the commit must also do for the write.
    pub operations: Vec<Operation>,
}

/// What became of a [`Proposal`].
pub(super) enum Outcome {
    Committed(Acknowledgment),
    /// It arrived after the turn's timeout and was not submitted.
    TimedOut,
    /// A comparison failed, possibly because an earlier attempt of the same transaction succeeded.
    CompareFailed,
}

type OutcomeSender = oneshot::Sender<Result<Outcome>>;

/// A write's exclusive access to the draft.
pub(super) struct Turn {
    pub snapshot: Arc<Snapshot>,
    /// Whether `snapshot` includes writes that are not committed yet.
    pub is_speculative: bool,
    reply: oneshot::Sender<(Proposal, OutcomeSender)>,
}

impl Turn {
    /// Adds `proposal` to the group and waits for the group's transaction.
    pub async fn submit_proposal(self, proposal: Proposal) -> Result<Outcome> {
        let (sender, receiver) = oneshot::channel();
        if self.reply.send((proposal, sender)).is_err() {
            return Ok(Outcome::TimedOut);
        }
        receiver.await.map_err(|_| Error::commit_unknown("the commit queue stopped"))?
    }
}

struct TurnRequest {
    key: RequestKey,
    fingerprint: Fingerprint,
    timeout: Duration,
    /// The version that the write pinned. A group that began earlier may have an older base.
    min_version: u64,
    /// A restore could remove a segment of its own group, which no log entry would then name. Its
    /// precondition can also fail and then hold again, which no other write must depend on.
    is_exclusive: bool,
    reply: oneshot::Sender<Result<Turn>>,
}

/// The commit queues of this node. A table has one only while writes are waiting.
#[derive(Clone, Default)]
pub(super) struct CommitQueues {
    senders: Arc<Mutex<HashMap<TableId, mpsc::UnboundedSender<TurnRequest>>>>,
}

impl CommitQueues {
    /// Waits for a turn that lasts `timeout`, on a draft based on `min_version` or a later version.
    pub async fn request_turn(
        &self,
        context: &Arc<WriterContext>,
        request: &WriteRequest,
        min_version: u64,
        timeout: Duration,
    ) -> Result<Turn> {
        let (reply, turn) = oneshot::channel();
        let is_exclusive = matches!(request.mutation, Mutation::Restore { .. });
        let turn_request = TurnRequest {
            key: request.get_key(),
            fingerprint: request.fingerprint,
            timeout,
            min_version,
            is_exclusive,
            reply,
        };
        {
            let mut senders = self.senders.lock();
            if senders.get(&request.table_id).is_none_or(|sender| sender.is_closed()) {
                let (sender, receiver) = mpsc::unbounded_channel();
                let queue = TableQueue {
                    context: context.clone(),
                    table_name: request.table_name.clone(),
                    table_id: request.table_id,
                    receiver,
                    deferred: None,
                };
                tokio::spawn(queue.commit_until_idle(self.clone()));
                senders.insert(request.table_id, sender);
            }
            senders[&request.table_id].send(turn_request).ok();
        }
        turn.await.map_err(|_| Error::unavailable("the commit queue stopped"))?
    }
}

struct Member {
    key: RequestKey,
    fingerprint: Fingerprint,
    is_exclusive: bool,
    row_count: u64,
    reply: OutcomeSender,
}

struct Group {
    draft: Draft,
    members: Vec<Member>,
    transaction: Transaction,
}

impl Group {
    fn can_admit(&self, request: &TurnRequest) -> bool {
        let operation_count = self.transaction.compares.len().max(self.transaction.success.len())
            + self.members.len();
        operation_count + RESERVED_OPERATION_COUNT <= MAX_TRANSACTION_OPERATIONS
            && request.min_version <= self.draft.base().id.version
            && self.members.iter().all(|member| {
                member.key != request.key && !member.is_exclusive && !request.is_exclusive
            })
    }

    async fn offer_turn(&mut self, request: TurnRequest) {
        let (reply, mut receiver) = oneshot::channel();
        let turn = Turn {
            snapshot: self.draft.current().clone(),
            is_speculative: self.draft.has_changes(),
            reply,
        };
        request.reply.send(Ok(turn)).ok();
        let answer = match timeout(request.timeout, &mut receiver).await {
            Ok(answer) => answer.ok(),
            Err(_) => {
                // After `close`, a proposal is either received here or refused to its sender.
                receiver.close();
                receiver.try_recv().ok()
            }
        };
        let Some((proposal, reply)) = answer else { return };
        if let Err(error) = self.draft.apply_entry(&proposal.entry) {
            reply.send(Err(error)).ok();
            return;
        }
        self.transaction.compares.extend(proposal.preconditions);
        self.transaction.success.extend(proposal.operations);
        self.members.push(Member {
            key: request.key,
            fingerprint: request.fingerprint,
            is_exclusive: request.is_exclusive,
            row_count: proposal.row_count,
            reply,
        });
    }
}

struct TableQueue {
    context: Arc<WriterContext>,
    table_name: String,
    table_id: TableId,
    receiver: mpsc::UnboundedReceiver<TurnRequest>,
    /// The request that the previous group could not admit.
    deferred: Option<TurnRequest>,
}

impl TableQueue {
    async fn commit_until_idle(mut self, queues: CommitQueues) {
        let mut failure_count = 0;
        loop {
            match self.read_head().await {
                Ok(head) => {
                    let group = self.collect_group(head).await;
                    failure_count =
                        if self.commit_group(group).await { 0 } else { failure_count + 1 };
                }
                Err(error) => {
                    while let Some(request) = self.take_request() {
                        request.reply.send(Err(error.clone())).ok();
                    }
                }
            }
            if failure_count > 0 {
                let max_backoff_ms = MAX_CONTENTION_BACKOFF_MS.min(4 * failure_count);
                sleep(Duration::from_millis(rand::random_range(0..=max_backoff_ms))).await;
            }
            // Requests are sent under this lock, so none can arrive after the check.
            let mut senders = queues.senders.lock();
            if self.deferred.is_none() && self.receiver.is_empty() {
                senders.remove(&self.table_id);
                return;
            }
        }
    }

    fn take_request(&mut self) -> Option<TurnRequest> {
        self.deferred.take().or_else(|| self.receiver.try_recv().ok())
    }

    async fn read_head(&self) -> Result<Arc<Snapshot>> {
        let head = self.context.tables.get_head(&self.table_name).await?;
        check_table_id(&head, &self.table_name, self.table_id)?;
        Ok(head)
    }

    async fn collect_group(&mut self, head: Arc<Snapshot>) -> Group {
        let deadline = Instant::now() + MAX_GROUP_DURATION;
        let mut group = Group {
            draft: Draft::new(head),
            members: Vec::new(),
            transaction: Transaction::default(),
        };
        while let Some(request) = self.take_request() {
            if Instant::now() >= deadline || !group.can_admit(&request) {
                self.deferred = Some(request);
                break;
            }
            group.offer_turn(request).await;
        }
        group
    }

    /// Sends each member its outcome. Returns false if a comparison failed.
    async fn commit_group(&self, mut group: Group) -> bool {
        if group.members.is_empty() {
            return true;
        }
        let result = self.submit_transaction(&mut group).await;
        for (index, member) in group.members.into_iter().enumerate() {
            let outcome = match &result {
                Ok(Some(acknowledgments)) => Ok(Outcome::Committed(acknowledgments[index])),
                Ok(None) => Ok(Outcome::CompareFailed),
                Err(error) => Err(error.clone()),
            };
            member.reply.send(outcome).ok();
        }
        result != Ok(None)
    }

    /// Returns the members' acknowledgments, or `None` if a comparison failed.
    async fn submit_transaction(&self, group: &mut Group) -> Result<Option<Vec<Acknowledgment>>> {
        let tables = &self.context.tables;
        let base = group.draft.base();
        let mut transaction = std::mem::take(&mut group.transaction);
        let (append, version, first_sequence) =
            match group.draft.create_entry(group.members.len() as u32) {
                Some(entry) => {
                    let append = tables.prepare_append(&self.table_name, base, entry).await?;
                    transaction.compares.extend(append.compares());
                    transaction.success.extend(append.operations());
                    (Some(append), base.id.version + 1, 0)
                }
                // Writes that change nothing are ordered after the writes that created the head.
                None => {
                    transaction.compares.push(compare_head(&self.table_name, base.id));
                    (None, base.id.version, base.summary.write_count)
                }
            };
        let mut acknowledgments = Vec::with_capacity(group.members.len());
        for (member, sequence) in group.members.iter().zip(first_sequence..) {
            let acknowledgment = Acknowledgment { version, sequence, row_count: member.row_count };
            transaction.compares.push(member.key.compare_absent());
            let record = RequestRecord {
                acknowledgment,
                cluster_time_ms: tables.clock().now_ms(),
                fingerprint: Some(member.fingerprint),
            };
            transaction.success.push(member.key.put_record(&record));
            acknowledgments.push(acknowledgment);
        }
        // The request records make the transaction idempotent.
        if !tables.catalog().transact_idempotent(transaction).await?.succeeded {
            return Ok(None);
        }
        if let Some(append) = append {
            tables.publish(append);
        }
        metrics::GROUP_WRITES.observe(acknowledgments.len() as f64);
        Ok(Some(acknowledgments))
    }
}

/// Refuses a snapshot of another table that has taken the name.
pub(super) fn check_table_id(
    snapshot: &Snapshot,
    table_name: &str,
    table_id: TableId,
) -> Result<()> {
    if snapshot.id.table_id != table_id {
        return Err(Error::not_found(format!(
            "table '{table_name}' with ID {table_id} was dropped"
        )));
    }
    Ok(())
}
