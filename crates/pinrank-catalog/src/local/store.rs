//! The catalog's state machine, with etcd's semantics and no I/O.

use std::cmp::Ordering;

use bytes::Bytes;

use super::history::History;
use super::leases::LeaseTable;
use crate::backend::{CallError, CallResult, Request, Response};
use crate::{
    CatalogLeaseId, Compare, CompareOperator, CompareTarget, Event, KeyRange, KeyValue, Operation,
    RangeQuery, RangeResult, Revision, Transaction, TransactionResult, WatchUpdate,
};

/// A change to the state that survives a restart.
pub(crate) enum Change {
    Key(Event),
    GrantLease {
        id: CatalogLeaseId,
        ttl_seconds: u32,
    },
    RevokeLease(CatalogLeaseId),
    /// No file may keep an overwritten or deleted value any longer.
    Compact,
}

/// The state that survives a restart. It excludes the history and the lease deadlines.
pub(crate) struct DurableState {
    pub(crate) revision: Revision,
    pub(crate) last_lease_id: i64,
    /// Each lease with its TTL in seconds.
    pub(crate) leases: Vec<(CatalogLeaseId, u32)>,
    pub(crate) entries: Vec<KeyValue>,
}

pub(super) struct Store {
    pub(super) revision: Revision,
    /// The changes that the owner has not yet taken.
    pub(super) changes: Vec<Change>,
    compacted_revision: Revision,
    last_lease_id: i64,
    history: History,
    leases: LeaseTable,
}

impl Store {
    pub(super) fn restore(state: DurableState) -> Self {
        let DurableState { revision, last_lease_id, .. } = state;
        let (mut history, mut leases) = (History::default(), LeaseTable::default());
        for (id, ttl_seconds) in state.leases {
            leases.insert(id, ttl_seconds);
        }
        for entry in state.entries {
            leases.move_key(&entry.key, None, entry.lease);
            history.restore_entry(entry);
        }
        let changes = Vec::new();
        Self { revision, changes, compacted_revision: revision, last_lease_id, history, leases }
    }

    /// Applies `request`, or changes nothing if it fails. Requests that only read keys observe
    /// `durable_revision`, so that they need not wait for the writes after it.
    pub(super) fn apply_request(
        &mut self,
        request: &Request,
        durable_revision: Revision,
    ) -> CallResult<Response> {
        match *request {
            Request::Read(ref query) => {
                self.check_retained(query.revision, durable_revision)?;
                Ok(Response::Range(self.read_range(query, durable_revision), 0))
            }
            Request::Transact(ref transaction) => {
                let revision =
                    if transaction.is_read_only() { durable_revision } else { self.revision };
                Ok(Response::Transaction(self.apply_transaction(transaction, revision)?, 0))
            }
            Request::GrantLease { ttl_seconds } => {
                self.last_lease_id += 1;
                let id = CatalogLeaseId(self.last_lease_id);
                self.leases.insert(id, ttl_seconds);
                self.changes.push(Change::GrantLease { id, ttl_seconds });
                self.leases.get_status(id).map(Response::Lease)
            }
            Request::RenewLease(id) => self.leases.reset_deadline(id).map(Response::Lease),
            Request::GetLeaseTtl(id) => self.leases.get_status(id).map(Response::Lease),
            Request::RevokeLease(id) => self.revoke_lease(id).map(|()| Response::Empty),
            Request::ListMembers => Ok(Response::Members(Default::default())),
            Request::Compact(revision) => {
                self.check_retained(Some(revision.saturating_sub(1)), durable_revision - 1)?;
                self.history.compact(revision);
                self.compacted_revision = revision;
                self.changes.push(Change::Compact);
                Ok(Response::Empty)
            }
        }
    }

    pub(super) fn find_expired_lease(&self) -> Option<CatalogLeaseId> {
        self.leases.find_expired()
    }

    pub(super) fn revoke_lease(&mut self, id: CatalogLeaseId) -> CallResult<()> {
        let revision = self.revision + 1;
        for key in self.leases.remove(id)? {
            self.record_event(Event::Delete { key, revision });
        }
        self.changes.push(Change::RevokeLease(id));
        Ok(())
    }

    /// Returns the update for a watch on `range` that has seen everything before `next_revision`.
    pub(super) fn get_update(
        &self,
        range: &KeyRange,
        next_revision: Revision,
        durable_revision: Revision,
    ) -> Option<WatchUpdate> {
        if next_revision < self.compacted_revision {
            return Some(WatchUpdate::Compacted);
        }
        let events = self.history.list_events(range, next_revision, durable_revision);
        (!events.is_empty()).then_some(WatchUpdate::Events(events))
    }

    fn check_retained(&self, revision: Option<Revision>, latest: Revision) -> CallResult<()> {
        match revision {
            Some(revision) if revision < self.compacted_revision => Err(CallError::Compacted),
            Some(revision) if revision > latest => Err(CallError::FutureRevision),
            _ => Ok(()),
        }
    }

    fn read_range(&self, query: &RangeQuery, revision: Revision) -> RangeResult {
        let mut matches = self.history.scan_range(&query.range, query.revision.unwrap_or(revision));
        let mut entries: Vec<_> =
            matches.by_ref().take(query.limit.unwrap_or(usize::MAX)).cloned().collect();
        if query.keys_only {
            entries.iter_mut().for_each(|entry| entry.value = Bytes::new());
        }
        RangeResult { revision, key_count: (entries.len() + matches.count()) as u64, entries }
    }

    fn apply_transaction(
        &mut self,
        transaction: &Transaction,
        mut revision: Revision,
    ) -> CallResult<TransactionResult> {
        let succeeded = transaction.compares.iter().all(|compare| {
            let mut entries = self.history.scan_range(&compare.range, revision);
            evaluate_compare(compare, entries.next())
                && entries.all(|entry| evaluate_compare(compare, Some(entry)))
        });
        let operations = if succeeded { &transaction.success } else { &transaction.failure };
        for operation in operations {
            match operation {
                Operation::Get(query) => self.check_retained(query.revision, revision)?,
                Operation::Put { lease: Some(id), .. } => _ = self.leases.get_status(*id)?,
                _ => {}
            }
        }

        let write_revision = revision + 1;
        let mut reads = Vec::new();
        for operation in operations {
            if let Operation::Get(query) = operation {
                reads.push(self.read_range(query, revision));
            }
            for event in self.create_events(operation, write_revision) {
                self.record_event(event);
                revision = write_revision;
            }
        }
        Ok(TransactionResult { succeeded, revision, reads })
    }

    fn create_events(&self, operation: &Operation, revision: Revision) -> Vec<Event> {
        match operation {
            Operation::Get(_) => Vec::new(),
            Operation::Put { key, value, lease } => {
                let previous = self.history.get_latest(key);
                vec![Event::Put(KeyValue {
                    key: key.clone(),
                    // A slice would keep its whole receive buffer allocated.
                    value: Bytes::copy_from_slice(value),
                    create_revision: previous.map_or(revision, |entry| entry.create_revision),
                    mod_revision: revision,
                    lease: *lease,
                })]
            }
            Operation::Delete(range) => {
                let entries = self.history.scan_range(range, revision);
                entries.map(|entry| Event::Delete { key: entry.key.clone(), revision }).collect()
            }
        }
    }

    fn record_event(&mut self, event: Event) {
        let old_lease = self.history.get_latest(event.key()).and_then(|entry| entry.lease);
        let new_lease = if let Event::Put(entry) = &event { entry.lease } else { None };
        self.leases.move_key(event.key(), old_lease, new_lease);
        self.revision = event.revision();
        self.history.append_event(event.clone());
        self.changes.push(Change::Key(event));
    }
}

fn evaluate_compare(compare: &Compare, entry: Option<&KeyValue>) -> bool {
    let ordering = match (&compare.target, entry) {
        (CompareTarget::Value(_), None) => return false,
        (CompareTarget::Value(value), Some(entry)) => entry.value.cmp(value),
        (CompareTarget::CreateRevision(operand), Some(entry)) => entry.create_revision.cmp(operand),
        (CompareTarget::ModRevision(operand), Some(entry)) => entry.mod_revision.cmp(operand),
        (CompareTarget::CreateRevision(operand) | CompareTarget::ModRevision(operand), None) => {
            0.cmp(operand)
        }
    };
    match compare.operator {
        CompareOperator::Equal => ordering == Ordering::Equal,
        CompareOperator::Greater => ordering == Ordering::Greater,
        CompareOperator::Less => ordering == Ordering::Less,
        CompareOperator::NotEqual => ordering != Ordering::Equal,
    }
}
