//! Ends the work of a node that has lost the store while a substitute has it, instead of waiting for
//! the store's retries. A fault that the substitutes share ends nothing. See
//! journal/bugs/worker-without-store-keeps-work.md.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_rpc::policy::PeerState;
use pinrank_rpc::{PROBE_PADDING, Request, Router, is_unserved_error};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::context::Context;
use crate::health::probe_store_access;
use crate::{Storage, StoreAccess};

pub(crate) const STEP_TIMEOUT: Duration = Duration::from_millis(1500);
/// Covers a running probe and the next one. Pings detect a silent node sooner.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// Concurrent callers share a result for this long.
const RESULT_LIFETIME: Duration = Duration::from_millis(250);
/// The failed probes in a row after which work does not start, and those after which it ends.
const REFUSAL_FAILURE_COUNT: u32 = 2;
const ABORT_FAILURE_COUNT: u32 = 3;
const MAX_SUBSTITUTE_COUNT: usize = 3;
/// A worker that has lost the store is not considered for this long.
const EXCLUSION_DURATION: Duration = Duration::from_secs(30);
/// A node has lost the replicas if this many workers fail its pings, and none has replied for this long.
const MIN_UNREACHABLE_COUNT: usize = 3;
const MIN_WORKER_SILENCE: Duration = Duration::from_secs(2);

/// Returns whether the node can use the store, or else the other workers. The reply repeats the payload.
#[derive(Serialize, Deserialize)]
struct ProbeStore {}

impl Request for ProbeStore {
    const METHOD: &'static str = "storage.probe_store";
    type Response = bool;
}

#[derive(Default)]
pub(crate) struct StoreLossState {
    /// Whether this node's last probe has failed, or its running one has exceeded [`STEP_TIMEOUT`].
    pub has_probe_failed: AtomicBool,
    /// The end and the result of the last probe. The lock is held during a probe.
    last_result: tokio::sync::Mutex<Option<(Instant, bool)>>,
    /// The time of the last confirmed loss of each worker, by address.
    loss_times: Mutex<HashMap<String, Instant>>,
}

pub(crate) fn add_routes(context: &Arc<Context>, router: &mut Router) {
    let context = context.clone();
    router.add_with_payload(move |ProbeStore {}, padding| {
        let context = context.clone();
        async move { Ok((probe_local_node(&context).await, padding)) }
    });
}

impl Storage {
    /// Fails if the worker at `address` lacks the store or this node's packets, and one of `substitutes`
    /// does not. Otherwise it costs one call, in which the worker reads a small object.
    pub async fn check_worker(&self, address: &str, substitutes: &[String]) -> Result<()> {
        let check = check_node(&self.context, address, substitutes, REFUSAL_FAILURE_COUNT);
        check.boxed().await.inspect_err(|_| self.exclude_worker(address))
    }

    /// Returns once the worker at `address` fails a ping, or keeps failing [`Self::check_worker`].
    pub async fn wait_for_lost_worker(&self, address: &str, substitutes: &[String]) -> Error {
        tokio::select! {
            error = self.rpc_client().wait_for_failed_ping(address) => error,
            error = wait_for_loss(&self.context, address, || substitutes.to_vec()).boxed() => {
                self.exclude_worker(address);
                error
            }
        }
    }

    /// Returns whether the worker at `address` has recently failed [`Self::check_worker`].
    pub fn is_worker_excluded(&self, address: &str) -> bool {
        let loss_times = self.context.health.store_loss.loss_times.lock();
        loss_times.get(address).is_some_and(|time| time.elapsed() < EXCLUSION_DURATION)
    }

    /// Returns whether this node's last probe of the store has failed or is late, or it reaches no other
    /// worker, without I/O.
    pub fn may_have_lost_store(&self) -> bool {
        self.context.health.store_loss.has_probe_failed.load(Ordering::Relaxed)
            || has_lost_workers(&self.context)
    }

    fn exclude_worker(&self, address: &str) {
        let mut loss_times = self.context.health.store_loss.loss_times.lock();
        loss_times.retain(|_, time| time.elapsed() < EXCLUSION_DURATION);
        loss_times.insert(address.to_owned(), Instant::now());
    }
}

/// Returns once this node has lost the store and another coordinator has not. It sends no request
/// during the first [`ROUND_INTERVAL`].
pub(crate) fn wait_for_local_loss(context: &Context) -> BoxFuture<'_, Error> {
    let list_coordinators = move || {
        let nodes = context.get_nodes();
        nodes.iter().filter(|node| node.roles.coordinator).map(|it| it.address.clone()).collect()
    };
    wait_for_loss(context, &context.address, list_coordinators).boxed()
}

async fn wait_for_loss(
    context: &Context,
    address: &str,
    list_substitutes: impl Fn() -> Vec<String>,
) -> Error {
    loop {
        sleep(ROUND_INTERVAL).await;
        let substitutes = list_substitutes();
        if let Err(error) = check_node(context, address, &substitutes, ABORT_FAILURE_COUNT).await {
            return error;
        }
    }
}

/// A substitute's probe lies between two failures, so an outage that begins or ends proves nothing.
async fn check_node(
    context: &Context,
    address: &str,
    substitutes: &[String],
    failure_count: u32,
) -> Result<()> {
    let substitutes = substitutes.iter().filter(|substitute| *substitute != address);
    let substitutes = substitutes.choose_multiple(&mut rand::rng(), MAX_SUBSTITUTE_COUNT);
    if substitutes.is_empty() {
        return Ok(());
    }
    for round in 1..=failure_count {
        let start_time = Instant::now();
        if probe_node(context, address).await != Some(false) {
            return Ok(());
        }
        if round < failure_count {
            let probes = FuturesUnordered::new();
            for substitute in &substitutes {
                probes.push(probe_node(context, substitute));
            }
            if !probes.any(|result| std::future::ready(result == Some(true))).await {
                return Ok(());
            }
            sleep_until(start_time + ROUND_INTERVAL).await;
        }
    }
    Err(Error::unavailable(format!(
        "the node at {address} has failed {failure_count} probes of its access to the stored files, \
         unlike another node"
    )))
}

/// Returns `None` for a node of release 0.3.0 or earlier.
async fn probe_node(context: &Context, address: &str) -> Option<bool> {
    if address == context.address {
        return Some(probe_local_node(context).await);
    }
    let (rpc_client, padding) = (&context.rpc_client, Bytes::from_static(PROBE_PADDING));
    let outcome = tokio::select! {
        outcome = rpc_client.call_with_payload(address, &ProbeStore {}, padding, CALL_TIMEOUT) => outcome,
        error = rpc_client.wait_for_failed_ping(address) => Err(error),
    };
    match outcome {
        Ok((has_store, _)) => Some(has_store),
        Err(error) => (!is_unserved_error(&error)).then_some(false),
    }
}

/// Returns whether this worker cannot write replicas, by the pings that follow its failed calls.
fn has_lost_workers(context: &Context) -> bool {
    if context.store.is_some() || context.worker.is_none() || context.replica_count == 1 {
        return false;
    }
    let (nodes, rpc_client) = (context.get_nodes(), &context.rpc_client);
    let others = nodes.iter().filter(|node| node.roles.fetch && node.id != context.node_id);
    let addresses = Vec::from_iter(others.map(|node| &node.address));
    let is_unreachable =
        |address: &&&String| rpc_client.get_peer_state(address) == PeerState::Unreachable;
    let min_reply_time = Instant::now() - MIN_WORKER_SILENCE;
    addresses.iter().filter(is_unreachable).count()
        >= addresses.len().clamp(1, MIN_UNREACHABLE_COUNT)
        && !addresses.iter().any(|address| rpc_client.has_replied_since(address, min_reply_time))
}

async fn probe_local_node(context: &Context) -> bool {
    if context.store.is_none() {
        return !has_lost_workers(context);
    }
    let state = &context.health.store_loss;
    let mut last_result = state.last_result.lock().await;
    if let Some((_, has_store)) = last_result.filter(|(time, _)| time.elapsed() < RESULT_LIFETIME) {
        return has_store;
    }
    let has_store = probe_store_access(context, STEP_TIMEOUT).await == StoreAccess::Full;
    state.has_probe_failed.store(!has_store, Ordering::Relaxed);
    *last_result = Some((Instant::now(), has_store));
    has_store
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::check_call_fixtures;

    use super::*;

    #[test]
    fn messages_match_their_fixtures() {
        check_call_fixtures(&ProbeStore {}, &true);
    }
}
