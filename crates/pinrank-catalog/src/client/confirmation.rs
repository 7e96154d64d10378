//! Compares each reply with a second member's state at the same revision.
//!
//! A checksum covers only an entry that is returned with its value. It does not reveal a lost key,
//! the lost newest record of a key, or a damaged revision. See journal/bug-damaged-running-etcd-member.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pinrank_core::Error;
use pinrank_rpc::{Recovery, hedge};
use tokio::time::{sleep, timeout};

use super::failover::{Endpoint, EndpointPool};
use super::{PROBE_KEY, create_probe_query, is_data_write};
use crate::backend::{CallError, CallResult, Request, Response};
use crate::{KeyRange, KeyValue, Operation, RangeQuery, RangeResult, Revision, Transaction};

const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Below the connect timeout, so that an unreachable host counts as unresponsive.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Appends reads whose confirmation shows that another member has evaluated the compares alike. A
/// transaction that has no room for them stays unchanged.
pub(super) fn add_outcome_reads(transaction: &mut Transaction) {
    let Transaction { compares, success, failure } = transaction;
    if compares.is_empty() {
        return;
    }
    let lengths = (success.len(), failure.len());
    let create_read = |range| Operation::Get(RangeQuery::new(range).with_limit(1).with_keys_only());
    for branch in [success, failure] {
        match branch.iter().find(|operation| is_data_write(operation)) {
            Some(Operation::Put { key, .. }) => branch.push(create_read(KeyRange::key(key))),
            Some(Operation::Delete(range)) => branch.push(create_read(range.clone())),
            _ if branch.iter().any(may_change_keys) => {}
            _ => branch.extend(compares.iter().map(|compare| create_read(compare.range.clone()))),
        }
    }
    if transaction.validate().is_err() {
        transaction.success.truncate(lengths.0);
        transaction.failure.truncate(lengths.1);
    }
}

impl EndpointPool {
    /// Fails if another endpoint contradicts the `response` of endpoint `index`, and none confirms
    /// it. A node that reaches only one member keeps working.
    pub(super) async fn confirm_response(
        &self,
        index: usize,
        request: &Request,
        response: &Response,
    ) -> CallResult<()> {
        let (queries, results): (Vec<_>, Vec<_>) =
            list_reads(request, response).into_iter().unzip();
        let Some(first_query) = queries.first() else { return Ok(()) };
        let first_index = self.confirming_index.load(Ordering::Relaxed);
        let candidates = (first_index..self.endpoints.len()).chain(0..first_index);
        let candidates = Vec::from_iter(candidates.filter(|&other_index| {
            other_index != index
                && !self.endpoints[other_index].is_unresponsive.load(Ordering::Relaxed)
        }));
        let (queries, results) = (&queries, &results);
        // The error is whether the endpoint contradicts the response.
        let compare_results = |other_index: usize| async move {
            match self.endpoints[other_index].read_history(queries).await {
                Ok(other_results) => {
                    let mut pairs = std::iter::zip(results, &other_results);
                    let is_equal = pairs.all(|(result, other)| has_same_records(result, other));
                    if is_equal { Ok(other_index) } else { Err(true) }
                }
                Err(error) => Err(error == CallError::FutureRevision),
            }
        };
        let mut is_contradicted = false;
        let classify_failure = |_, is_contradiction, _| {
            is_contradicted |= is_contradiction;
            let error = Error::unavailable(format!(
                "another member contradicts its reply for {:?} at revision {}; the database of one \
                 of them is damaged",
                first_query.range.start,
                first_query.revision.unwrap_or_default()
            ));
            (Recovery::TryNext, error)
        };
        let delay = HEDGE_DELAY.max(self.get_min_hedge_delay());
        match hedge(candidates, |_, _| sleep(delay), compare_results, classify_failure).await {
            Ok(other_index) => self.confirming_index.store(other_index, Ordering::Relaxed),
            Err(error) if is_contradicted => return Err(CallError::Damaged(error)),
            Err(_) => {}
        }
        Ok(())
    }
}

impl Endpoint {
    /// After a timeout, the endpoint is unresponsive until it answers or refuses a probe in time.
    async fn read_history(&self, queries: &[RangeQuery]) -> CallResult<Vec<RangeResult>> {
        if let Ok(result) = timeout(CONFIRMATION_TIMEOUT, self.backend.read_history(queries)).await
        {
            return result;
        }
        if !self.is_unresponsive.swap(true, Ordering::Relaxed) {
            let (backend, flag) = (self.backend.clone(), Arc::downgrade(&self.is_unresponsive));
            tokio::spawn(async move {
                let probe = [create_probe_query()];
                while let Some(flag) = flag.upgrade() {
                    if timeout(CONFIRMATION_TIMEOUT, backend.read_history(&probe)).await.is_ok() {
                        return flag.store(false, Ordering::Relaxed);
                    }
                }
            });
        }
        Err(CallError::Unknown(format!("no reply within {CONFIRMATION_TIMEOUT:?}")))
    }
}

/// Lists each result in `response` that another member can reproduce, with a query that does so.
fn list_reads<'a>(request: &Request, response: &'a Response) -> Vec<(RangeQuery, &'a RangeResult)> {
    let mut reads = Vec::new();
    match (request, response) {
        (Request::Read(query), Response::Range(result)) => reads.push((query.clone(), result)),
        (Request::Transact(transaction), Response::Transaction(result)) => {
            let branch = if result.succeeded { &transaction.success } else { &transaction.failure };
            let mut results = result.reads.iter();
            for operation in branch {
                match operation {
                    Operation::Get(query) => reads.extend(Some(query.clone()).zip(results.next())),
                    // The earlier reads saw a state that has no revision of its own.
                    operation if may_change_keys(operation) => reads.clear(),
                    _ => {}
                }
            }
            // Every acknowledgment waits for a checkpoint, which reads only a hint.
            if branch.iter().any(may_change_keys) && !branch.iter().any(is_data_write) {
                reads.clear();
            }
        }
        _ => {}
    }
    reads.retain(|(query, _)| query.range.start != PROBE_KEY);
    for (query, _) in &mut reads {
        query.revision = query.revision.or(response.get_revision());
        query.keys_only = true;
    }
    reads
}

fn may_change_keys(operation: &Operation) -> bool {
    match operation {
        Operation::Get(_) => false,
        Operation::Put { .. } => true,
        Operation::Delete(range) => range.start != PROBE_KEY,
    }
}

fn has_same_records(result: &RangeResult, other: &RangeResult) -> bool {
    fn get_record_id(entry: &KeyValue) -> (&str, Revision, Revision) {
        (&entry.key, entry.create_revision, entry.mod_revision)
    }
    result.key_count == other.key_count
        && result.entries.iter().map(get_record_id).eq(other.entries.iter().map(get_record_id))
}
