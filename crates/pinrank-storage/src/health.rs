//! The condition of this node's disk, and of its access to the store.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use parking_lot::Mutex;
use pinrank_catalog::NodeInfo;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_rpc::policy::PeerState;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::disk::{LastRefusal, OpenDirectory, Space, ThreadLimit};
use crate::store::{Store, StoreComparison};
use crate::store_loss::{STEP_TIMEOUT, StoreLossState};
use crate::{StoreLocation, controller, metrics};

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const STORE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A replica write without progress for this long has failed too.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an upload waits for a sign that a failed store or worker is back.
const ACCESS_TIMEOUT: Duration = Duration::from_secs(1);
const SPACE_TIMEOUT: Duration = Duration::from_secs(1);

/// A disk is full below this much space outside its reserve: a large upsert is refused by then.
/// The limit is lower on a small disk.
const MIN_AVAILABLE_BYTES: u64 = 64 << 20;

/// The result of [`Storage::check_local_health`](crate::Storage::check_local_health).
#[derive(Clone, Debug)]
pub struct LocalHealth {
    /// Why the disk takes no new rows. A cache never has this problem.
    pub space_error: Option<Error>,
    /// Why the disk is unusable: it is unmounted, refuses writes or hangs.
    pub disk_error: Option<Error>,
    /// Why this node cannot read or write the store.
    pub store_error: Option<Error>,
    /// Whether the disk is a directory store, rather than this worker's replicas.
    pub is_store: bool,
    /// The number of local files that have failed verification since the process started.
    pub corrupted_file_count: u64,
}

/// The result of [`Storage::probe_store_access`](crate::Storage::probe_store_access).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoreAccess {
    /// A read has failed.
    None,
    /// A write has failed, and so has its repeat.
    ReadOnly,
    /// Nothing has failed, except for a lack of space, which other nodes share.
    Full,
}

/// The results of the last probes.
#[derive(Default)]
pub(crate) struct HealthState {
    pub disk_error: Mutex<Option<Error>>,
    store_error: Mutex<Option<Error>>,
    /// Whether no other node has yet confirmed that it uses the same copy of the store.
    pub is_store_unverified: AtomicBool,
    pub store_loss: StoreLossState,
    threads: ThreadLimit<4>,
}

pub(crate) async fn check_local_health(context: &Context) -> LocalHealth {
    LocalHealth {
        // The probes report a disk that hangs.
        space_error: timeout(SPACE_TIMEOUT, check_space(context)).await.ok().and_then(Result::err),
        disk_error: context.health.disk_error.lock().clone(),
        store_error: context.health.store_error.lock().clone(),
        is_store: context.store.is_some(),
        corrupted_file_count: metrics::CORRUPTED_FILES.get(),
    }
}

/// Each call sends new requests, because the backoff of a running one would hide the end of an outage.
pub(crate) async fn probe_store_access(context: &Context, step_timeout: Duration) -> StoreAccess {
    let Some(store) = &context.store else { return StoreAccess::Full };
    if !matches!(timeout(step_timeout, store.probe_reads()).await, Ok(Ok(()))) {
        return StoreAccess::None;
    }
    if !store.has_write_error() {
        return StoreAccess::Full;
    }
    match timeout(step_timeout, store.probe_access(false)).await {
        Ok(Ok(())) => StoreAccess::Full,
        Ok(Err(error)) if error.code == ErrorCode::Overloaded => StoreAccess::Full,
        _ => StoreAccess::ReadOnly,
    }
}

/// Fails if this node has lost the store or all workers, and another coordinator may still reach them.
/// Only after such a report does it send a request, which keeps a stale report from refusing anything.
pub(crate) async fn check_upload_access(context: &Context) -> Result<()> {
    let nodes = context.get_nodes();
    if !nodes.iter().any(|node| node.roles.coordinator && node.id != context.node_id) {
        return Ok(());
    }
    let cause = match &context.store {
        Some(store) => {
            let Some(error) = context.health.store_error.lock().clone() else { return Ok(()) };
            match timeout(ACCESS_TIMEOUT, store.probe_access(false)).await {
                Ok(Err(error)) if error.code != ErrorCode::Overloaded => error.message,
                Ok(_) => return Ok(()),
                Err(_) => error.message,
            }
        }
        None => {
            let rpc_client = &context.rpc_client;
            let workers = Vec::from_iter(nodes.iter().filter(|node| node.roles.fetch));
            let is_unreachable = |node: &&NodeInfo| {
                rpc_client.get_peer_state(&node.address) == PeerState::Unreachable
            };
            if workers.is_empty() || !workers.iter().all(is_unreachable) {
                return Ok(());
            }
            let pings =
                workers.iter().map(|node| rpc_client.ping(&node.address, ACCESS_TIMEOUT).boxed());
            let Err(error) = select_ok(pings).await else { return Ok(()) };
            format!("no fetch worker answers: {}", error.message)
        }
    };
    Err(Error::unavailable(format!("node {} cannot store files: {cause}", context.node_id)))
}

/// Probes the disk and the store, and reports damage in the store to the controller. Never returns.
pub(crate) async fn run_probes(context: Arc<Context>) {
    let (context, health) = (&context, &context.health);
    let maintain_store = async {
        let Some(store) = &context.store else { return };
        tokio::join!(
            controller::send_damage_reports(context, store),
            store.advance_generations(&context.catalog)
        );
    };
    tokio::join!(
        repeat_probe(context, DISK_PROBE_INTERVAL, &health.disk_error, || probe_disk(
            context.clone()
        )),
        repeat_probe(context, STORE_PROBE_INTERVAL, &health.store_error, || probe_stores(context)),
        maintain_store,
    );
}

async fn probe_stores(context: &Context) -> Result<()> {
    if let Some(store) = &context.store {
        let outcome = verify_shared_store(context).await.and(probe_own_store(context, store).await);
        outcome.map_err(|error| {
            error.with_context(format_args!("--store {}", context.config.store))
        })?;
    }
    context.references.probe_buckets().await
}

async fn probe_own_store(context: &Context, store: &Store) -> Result<()> {
    let has_probe_failed = &context.health.store_loss.has_probe_failed;
    let mut probe = pin!(store.probe_access(context.is_coordinator));
    let outcome = match timeout(STEP_TIMEOUT, &mut probe).await {
        Ok(outcome) => outcome,
        Err(_) => {
            has_probe_failed.store(true, Ordering::Relaxed);
            probe.await
        }
    };
    let has_failed = outcome.as_ref().is_err_and(|error| error.code != ErrorCode::Overloaded);
    has_probe_failed.store(has_failed, Ordering::Relaxed);
    outcome
}

/// Fails if this node's store is a copy of the other nodes'. Nodes that start together cannot find
/// that out before they join.
pub(crate) async fn verify_shared_store(context: &Context) -> Result<()> {
    let Context { catalog, rpc_client, health, .. } = context;
    if let Some(store) = &context.store
        && health.is_store_unverified.load(Ordering::Relaxed)
        && store.compare_with_peers(catalog, rpc_client, context.node_id, |_| true).await?
            != StoreComparison::Unknown
    {
        health.is_store_unverified.store(false, Ordering::Relaxed);
    }
    Ok(())
}

async fn probe_disk(context: Arc<Context>) -> Result<()> {
    run_blocking(move || {
        context.data_directory.as_deref().map_or(Ok(()), OpenDirectory::verify_path)?;
        match context.worker.iter().try_for_each(|worker| worker.disk.probe_writes()) {
            // A worker whose cache has no space reads from the store.
            Err(error) if error.code == ErrorCode::Overloaded && context.store.is_some() => Ok(()),
            outcome => outcome,
        }
    })
    .await
}

/// Runs one `probe` at a time, so that a hung disk occupies only one thread.
async fn repeat_probe<F: Future<Output = Result<()>>>(
    context: &Context,
    interval: Duration,
    last_error: &Mutex<Option<Error>>,
    probe: impl Fn() -> F,
) {
    let record_error = |error: Option<Error>| {
        let was_failed = std::mem::replace(&mut *last_error.lock(), error.clone()).is_some();
        if let Some(error) = error.filter(|_| !was_failed) {
            tracing::error!(%error, "a probe of the disk or the store failed");
            context.worker.iter().for_each(|worker| worker.disk_changed.notify_one());
        }
    };
    loop {
        let mut running_probe = pin!(probe());
        let outcome = match timeout(PROBE_TIMEOUT, &mut running_probe).await {
            Ok(outcome) => outcome,
            Err(_) => {
                record_error(Some(Error::unavailable(format!(
                    "no reply within {PROBE_TIMEOUT:?}"
                ))));
                running_probe.await
            }
        };
        // A full disk has its own cause, unless it lacks inodes or quota instead of bytes.
        let is_full = outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
            && check_space(context).await.is_err();
        record_error(outcome.err().filter(|_| !is_full));
        sleep(interval).await;
    }
}

async fn check_space(context: &Context) -> Result<()> {
    let (used_bytes, available_bytes) = match (&context.config.store, &context.worker) {
        (StoreLocation::Directory(path), _) => {
            let path = path.clone();
            let space = context.health.threads.run_blocking(move || Space::measure(&path)).await?;
            let reserved_bytes = space.cap_reserve(context.config.reserved_bytes);
            (space.total_bytes - space.free_bytes, space.free_bytes.saturating_sub(reserved_bytes))
        }
        (StoreLocation::None, Some(worker)) => {
            let disk = worker.disk.clone();
            let usage = context.health.threads.run_blocking(move || disk.measure_usage()).await?;
            (usage.stored_bytes, usage.available_bytes)
        }
        _ => return Ok(()),
    };
    check_usage(context, used_bytes, available_bytes)
}

/// Fails if this node's disk is full with that usage.
pub(crate) fn check_usage(context: &Context, used_bytes: u64, available_bytes: u64) -> Result<()> {
    let directory = context.store.as_ref().and_then(|store| store.directory.as_ref());
    let refused_bytes = (directory.map(|directory| &directory.last_refusal))
        .or(context.worker.as_ref().map(|worker| &worker.disk.last_refusal))
        .map_or(0, LastRefusal::get_length);
    let mut message = format!("its disk has {available_bytes} bytes left for new rows");
    if refused_bytes > available_bytes {
        message += &format!(", and has refused a write of at least {refused_bytes}");
    } else if available_bytes > MIN_AVAILABLE_BYTES.min(used_bytes / 20) {
        return Ok(());
    }
    Err(Error::overloaded(message))
}
