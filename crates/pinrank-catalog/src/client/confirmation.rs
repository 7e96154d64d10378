//! Compares each reply with a second member's state at the same revision.
//!
//! A checksum covers only an entry that is returned with its value. It does not reveal a lost key,
//! the lost newest record of a key, or a damaged revision. See journal/bugs/damaged-running-etcd-member.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pinrank_core::{Error, Result};
use pinrank_rpc::{Recovery, hedge};
use tokio::time::{sleep, timeout};

use super::failover::{Endpoint, EndpointPool};
use super::{ATTEMPT_TIMEOUT, PROBE_KEY, create_probe_query, is_data_write};
use crate::backend::{CallError, CallResult, Request, Response};
use crate::{KeyRange, KeyValue, Operation, RangeQuery, RangeResult, Revision, Transaction};

const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// Below the connect timeout, so that an unreachable host counts as unresponsive.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The strongest answer of the other members, in ascending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Unanswered,
    Compacted,
    Contradicted,
    Confirmed,
}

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
    /// Fails unless another endpoint confirms the `response` of endpoint `index`, or none answers and
    /// a quorum may be running without them.
    pub(super) async fn confirm_response(
        &self,
        index: usize,
        request: &Request,
        response: &Response,
    ) -> CallResult<()> {
        let (queries, results): (Vec<_>, Vec<_>) =
            list_reads(request, response).into_iter().unzip();
        let Some(first_query) = queries.first() else { return Ok(()) };
        let mut outcome = self.compare_results(index, &queries, &results, false).await;
        if outcome == Outcome::Unanswered {
            outcome = self.require_answer(index, &queries, &results).await?;
        }
        let revision = first_query.revision.unwrap_or_default();
        match outcome {
            Outcome::Contradicted => Err(CallError::Damaged(Error::unavailable(format!(
                "another member contradicts its reply for {:?} at revision {revision}; the \
                 database of one of them is damaged",
                first_query.range.start,
            )))),
            Outcome::Compacted => {
                let cause = format!(
                    "revision {revision} was compacted before another member confirmed the reply"
                );
                if request.is_read() {
                    return Err(CallError::NotApplied(cause));
                }
                // A write cannot be repeated, and every erasure compacts the history.
                let is_confirmed = self.compare_current_records(index, &queries, &results).await;
                if is_confirmed { Ok(()) } else { Err(CallError::Unknown(cause)) }
            }
            Outcome::Unanswered | Outcome::Confirmed => Ok(()),
        }
    }

    /// Returns whether another endpoint has the `results` of endpoint `index` in its current state.
    /// The reads are linearizable, because a lagging member can equal one that has lost a record.
    async fn compare_current_records(
        &self,
        index: usize,
        queries: &[RangeQuery],
        results: &[&RangeResult],
    ) -> bool {
        let queries = queries.iter().map(|query| RangeQuery { revision: None, ..query.clone() });
        let request = Request::Transact(Transaction::new([], queries.map(Operation::Get)));
        let other_indexes = (0..self.endpoints.len()).filter(|&other_index| other_index != index);
        let mut replies = FuturesUnordered::from_iter(other_indexes.map(|other_index| {
            timeout(CONFIRMATION_TIMEOUT, self.endpoints[other_index].backend.call(&request))
        }));
        while let Some(reply) = replies.next().await {
            if let Ok(Ok(response)) = reply
                && has_same_results(results, &response.into_transaction().reads)
            {
                return true;
            }
        }
        false
    }

    /// Fails while this node reaches no second member. Nothing is sent then, so its leases expire
    /// and other nodes take over its duties.
    pub(super) async fn check_not_isolated(&self, index: usize) -> CallResult<()> {
        if !self.is_isolated.load(Ordering::Relaxed) {
            return Ok(());
        }
        let outcome = Box::pin(self.require_answer(index, &[create_probe_query()], &[])).await;
        outcome.map(drop).map_err(|error| CallError::NotApplied(Error::from(error).message))
    }

    /// Waits for another endpoint if every quorum of endpoint `index` includes one. Any failure is
    /// `Unknown`.
    async fn require_answer(
        &self,
        index: usize,
        queries: &[RangeQuery],
        results: &[&RangeResult],
    ) -> CallResult<Outcome> {
        let is_required = self.has_second_quorum_member(index).await.map_err(|error| {
            CallError::Unknown(format!("cannot list etcd's members: {}", error.message))
        })?;
        let outcome = match is_required {
            true => self.compare_results(index, queries, results, true).await,
            false => Outcome::Unanswered,
        };
        let is_isolated = is_required && outcome == Outcome::Unanswered;
        let was_isolated = self.is_isolated.swap(is_isolated, Ordering::Relaxed);
        if !is_isolated {
            return Ok(outcome);
        }
        let cause = "no second etcd member answers, so its replies cannot be confirmed";
        if !was_isolated {
            tracing::warn!(endpoint = self.endpoints[index].address, "{cause}");
        }
        Err(CallError::Unknown(cause.into()))
    }

    /// Returns whether endpoint `index` and the voters that are no endpoints are too few for a quorum.
    async fn has_second_quorum_member(&self, index: usize) -> Result<bool> {
        let Endpoint { address, backend, .. } = &self.endpoints[index];
        let voters = timeout(ATTEMPT_TIMEOUT, backend.list_voter_urls()).await;
        let voters = voters.map_err(Error::unavailable)??;
        let addresses = Vec::from_iter(self.endpoints.iter().map(|other| other.address.as_str()));
        Ok(count_remaining_voters(&voters, &addresses, address).max(1) <= voters.len() / 2)
    }

    /// Compares the `results` of endpoint `index` with another endpoint's. With `is_required`, it also
    /// waits for endpoints that are unresponsive or fail.
    async fn compare_results(
        &self,
        index: usize,
        queries: &[RangeQuery],
        results: &[&RangeResult],
        is_required: bool,
    ) -> Outcome {
        let first_index = self.confirming_index.load(Ordering::Relaxed);
        let candidates = (first_index..self.endpoints.len()).chain(0..first_index);
        let candidates = Vec::from_iter(candidates.filter(|&other_index| {
            let is_unresponsive = &self.endpoints[other_index].is_unresponsive;
            other_index != index && (is_required || !is_unresponsive.load(Ordering::Relaxed))
        }));
        let compare_with = |other_index: usize| async move {
            let endpoint = &self.endpoints[other_index];
            let reply = match is_required {
                true => endpoint.wait_for_history(queries).await,
                false => endpoint.read_history(queries).await,
            };
            let other_results = reply.map_err(|error| match error {
                CallError::FutureRevision => Outcome::Contradicted,
                CallError::Compacted => Outcome::Compacted,
                _ => Outcome::Unanswered,
            })?;
            let is_equal = has_same_results(results, &other_results);
            if is_equal { Ok(other_index) } else { Err(Outcome::Contradicted) }
        };
        let mut outcome = Outcome::Unanswered;
        let classify_failure = |_, failure, _| {
            outcome = outcome.max(failure);
            (Recovery::TryNext, Error::unavailable("the reply is not confirmed"))
        };
        let delay = HEDGE_DELAY.max(self.get_min_hedge_delay());
        let result = hedge(candidates, |_, _| sleep(delay), compare_with, classify_failure).await;
        let Ok(other_index) = result else { return outcome };
        self.confirming_index.store(other_index, Ordering::Relaxed);
        Outcome::Confirmed
    }
}

impl Endpoint {
    /// Like [`Self::read_history`], but retries until the attempt timeout.
    async fn wait_for_history(&self, queries: &[RangeQuery]) -> CallResult<Vec<RangeResult>> {
        let attempts = async {
            loop {
                match self.backend.read_history(queries).await {
                    Err(CallError::NotApplied(_) | CallError::Unknown(_)) => {
                        sleep(RETRY_DELAY).await
                    }
                    result => return result,
                }
            }
        };
        let result = timeout(ATTEMPT_TIMEOUT, attempts).await;
        result.map_err(|error| CallError::Unknown(error.to_string()))?
    }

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

/// Returns the number of voters, given by their client URLs, that are not identified by one of
/// `addresses` other than `own_address`. A URL that several voters advertise, such as that of a load
/// balancer, identifies none.
fn count_remaining_voters(voters: &[Vec<String>], addresses: &[&str], own_address: &str) -> usize {
    let find_voter = |address: &str| {
        let is_advertised = |url: &String| url.split('/').nth(2) == Some(address);
        let mut indexes =
            (0..voters.len()).filter(|&index| voters[index].iter().any(is_advertised));
        indexes.next().filter(|_| indexes.next().is_none())
    };
    let indexes = addresses.iter().filter_map(|address| find_voter(address));
    let other_indexes = indexes.filter(|&index| Some(index) != find_voter(own_address));
    voters.len() - BTreeSet::from_iter(other_indexes).len()
}

fn may_change_keys(operation: &Operation) -> bool {
    match operation {
        Operation::Get(_) => false,
        Operation::Put { .. } => true,
        Operation::Delete(range) => range.start != PROBE_KEY,
    }
}

fn has_same_results(results: &[&RangeResult], other_results: &[RangeResult]) -> bool {
    std::iter::zip(results, other_results).all(|(result, other)| has_same_records(result, other))
}

fn has_same_records(result: &RangeResult, other: &RangeResult) -> bool {
    fn get_record_id(entry: &KeyValue) -> (&str, Revision, Revision) {
        (&entry.key, entry.create_revision, entry.mod_revision)
    }
    result.key_count == other.key_count
        && result.entries.iter().map(get_record_id).eq(other.entries.iter().map(get_record_id))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endpoint_identifies_a_voter_only_if_no_other_voter_advertises_it() {
        for (hosts, addresses, expected) in [
            (["a", "b", "c"], vec!["a", "b", "c"], 1),
            (["a", "b", "c"], vec!["a", "b", "outdated"], 2),
            (["a shared", "b shared", "c shared"], vec!["a", "b", "c", "shared"], 1),
            (["shared", "shared", "shared"], vec!["unlisted", "shared"], 3),
            (["a shared", "b shared", "c shared"], vec!["a", "shared"], 3),
            (["a alias", "b", "c"], vec!["a", "alias", "b"], 2),
        ] {
            let format_urls =
                |hosts: &str| hosts.split(' ').map(|host| format!("http://{host}")).collect();
            let actual = count_remaining_voters(&hosts.map(format_urls), &addresses, addresses[0]);
            assert_eq!(actual, expected, "{hosts:?} {addresses:?}");
        }
    }
}
