//! The one loop that covers joining, rebalancing, corruption, and old or empty disks: compare the
//! disk with the live files of the worker's groups, and copy what is missing.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, FileRef, Result};
use pinrank_rpc::policy::PeerState;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::reconstruct::Reconstructor;
use super::{Worker, limit_rate};
use crate::context::Context;
use crate::disk::{IncomingFile, WritePurpose};
use crate::placement::locate_holders;
use crate::protocol::{GroupDigest, Reconcile, ReconcileReport};
use crate::{health, metrics, read};

const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Compares the disk with the request and queues the missing files for repair. Blocks.
pub(super) fn reconcile_disk(
    context: &Context,
    worker: &Worker,
    Reconcile { digests, files: expected_files, uploads, repair_sources, .. }: Reconcile,
) -> Result<ReconcileReport> {
    let _guard = lock_reconciliation(worker)?;
    worker.disk.refuse_closed_uploads(uploads);
    *worker.repair_sources.lock() = repair_sources;
    if let file_count @ 1.. = worker.disk.detect_missing_files()? {
        tracing::error!(file_count, "local files are missing");
        metrics::CORRUPTED_FILES.inc_by(file_count as u64);
    }
    let is_writable = check_disk(context, worker)?.is_none();
    let expected_ids: HashSet<_> = expected_files.iter().map(|file| file.id).collect();
    let mut local_digests: HashMap<_, _> =
        digests.iter().map(|&(group_id, _)| (group_id, GroupDigest::default())).collect();
    let mut unlisted_files = Vec::new();
    worker.disk.visit_files(|file, is_intact| match local_digests.get_mut(&file.group) {
        Some(digest) => digest.add_file(file.id, is_intact),
        None => unlisted_files.extend((!expected_ids.contains(&file.id)).then_some(*file)),
    });
    let differing = digests.iter().filter(|(group_id, digest)| local_digests[group_id] != *digest);
    let differing_groups = Vec::from_iter(differing.map(|&(group_id, _)| group_id));
    let mut missing_files = expected_files;
    missing_files
        .retain(|file| !worker.disk.is_intact(file.id) && !worker.disk.has_tombstone(file.id));
    // Otherwise the next request lists the files of the differing groups.
    if differing_groups.is_empty() || !expected_ids.is_empty() {
        worker.repair_queue.replace_files(missing_files.clone(), &context.placement.get_map());
    }
    let usage = worker.disk.measure_usage()?;
    Ok(ReconcileReport {
        differing_groups,
        sourceless_files: worker.repair_queue.select_sourceless_files(&missing_files),
        missing_files,
        unlisted_files,
        usage,
        is_writable,
        is_full: health::check_usage(context, usage.stored_bytes, usage.available_bytes).is_err(),
    })
}

/// Returns the IDs of the `files` that the disk has, and queues the others for repair. Fails if
/// it cannot store those, so that the caller replaces this worker. Blocks.
pub(super) fn confirm_files(
    context: &Context,
    worker: &Worker,
    files: Vec<FileRef>,
) -> Result<Vec<FileId>> {
    worker.disk.verify_directory()?;
    let (stored_files, mut missing_files): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| worker.disk.confirm_file(file));
    // A write that is still running asks for the files of its discarded upload.
    missing_files.retain(|file| !worker.disk.has_tombstone(file.id));
    if let Some(error) = check_disk(context, worker)?
        && !missing_files.is_empty()
    {
        return Err(error);
    }
    if let Some(length) = missing_files.iter().map(|file| file.length).max()
        && length > worker.disk.measure_usage()?.available_bytes
    {
        return Err(Error::overloaded(format!("the disk has no space for {length} bytes")));
    }
    worker.repair_queue.prioritize_files(&missing_files);
    Ok(stored_files.iter().map(|file| file.id).collect())
}

/// Returns why the disk takes no writes. Fails if its replicas are unreadable too, so that none counts.
fn check_disk(context: &Context, worker: &Worker) -> Result<Option<Error>> {
    let write_error = context.health.disk_error.lock().clone();
    if write_error.is_some() && context.store.is_none() {
        worker.disk.probe_reads()?;
    }
    Ok(write_error)
}

/// Deletes `files`, which the controller has proved unneeded. The proof is void if this worker has
/// since joined one of their groups, because a reconciliation may have counted its copies. Blocks.
pub(super) fn release_files(context: &Context, worker: &Worker, files: &[FileRef]) -> Result<()> {
    let _guard = lock_reconciliation(worker)?;
    let map = context.placement.get_map();
    if let Some(file) = files.iter().find(|file| map.is_holder(context.node_id, file.group)) {
        return Err(Error::conflict(format!("this worker holds group {}", file.group.0)));
    }
    worker.disk.remove_files(&Vec::from_iter(files.iter().map(|file| file.id)))
}

fn lock_reconciliation(worker: &Worker) -> Result<parking_lot::MutexGuard<'_, ()>> {
    let guard = worker.reconcile_lock.try_lock_for(LOCK_TIMEOUT);
    guard.ok_or_else(|| Error::overloaded("an earlier reconciliation is running"))
}

/// Copies the queued files in batches. Later reconciliations queue the failed ones again.
pub(super) async fn repair_files(context: &Context, worker: &Worker) {
    let (queue, reconstructor) = (&worker.repair_queue, &Mutex::default());
    loop {
        let mut files = queue.take_batch().await;
        let (start_time, file_count) = (Instant::now(), files.len());
        files.retain(|file| !worker.disk.is_intact(file.id));
        let copies = files.iter().map(|&file| async move {
            let has_source = has_source(context, worker, &file).await;
            let result = match has_source {
                true => copy_file(context, worker, reconstructor, file).await,
                false => Err(Error::unavailable("no worker that answers has a copy")),
            };
            if let Err(error) = &result
                && queue.record_failure(file.id, has_source)
            {
                tracing::warn!(file_id = %file.id, %error, "cannot repair a file");
            }
            (if has_source { file.length } else { 0 }, result.is_ok())
        });
        let results = join_all(copies).await;
        let has_progress = files.len() < file_count || results.iter().any(|result| result.1);
        if has_progress && queue.is_empty() {
            worker.disk_changed.notify_one();
        }
        let byte_count = results.iter().map(|result| result.0).sum();
        limit_rate(start_time, byte_count, context.config.repair_bytes_per_second).await;
    }
}

/// Returns whether a worker that answers has a copy of `file`. Unlike a read, it waits for no
/// unreachable worker, so a file without a source occupies its batch only briefly.
async fn has_source(context: &Context, worker: &Worker, file: &FileRef) -> bool {
    let client = &context.rpc_client;
    let mut addresses = locate_holders(context, file.group);
    addresses.extend(list_repair_sources(worker, file));
    addresses.retain(|address| client.get_peer_state(address) != PeerState::Unreachable);
    let probes = addresses.iter().map(|address| async move {
        tokio::select! {
            reply = read::read_chunk(context, address, file.id, 0, 0) => reply.is_ok(),
            () = client.wait_for_peer_state(address, PeerState::Unreachable) => false,
        }
    });
    file.length == 0 || FuturesUnordered::from_iter(probes).any(std::future::ready).await
}

fn list_repair_sources(worker: &Worker, file: &FileRef) -> Vec<String> {
    let sources = worker.repair_sources.lock();
    let sources = sources.iter().filter(|(group_id, _)| *group_id == file.group);
    sources.map(|(_, address)| address.clone()).collect()
}

async fn copy_file(
    context: &Context,
    worker: &Worker,
    reconstructor: &Mutex<Reconstructor>,
    file: FileRef,
) -> Result<()> {
    let disk = worker.disk.clone();
    // Space is reserved first, so that a full disk causes no transfer.
    let mut incoming_file =
        run_blocking(move || IncomingFile::create(&disk, file, WritePurpose::Repair)).await?;
    let bytes = match read_any_copy(context, worker, &file).await {
        Ok(bytes) => bytes,
        Err(error) => {
            reconstructor.lock().await.reconstruct_file(context, file).await?.ok_or(error)?
        }
    };
    run_blocking(move || {
        incoming_file.append_buffers(&[&bytes]).and_then(|()| incoming_file.publish_file())
    })
    .await?;
    metrics::REPAIRED_BYTES.inc_by(file.length);
    Ok(())
}

async fn read_any_copy(context: &Context, worker: &Worker, file: &FileRef) -> Result<Bytes> {
    let outcome = read::read_file(context, file).await;
    if outcome.is_ok() {
        return outcome;
    }
    let addresses = list_repair_sources(worker, file);
    if addresses.is_empty() {
        outcome
    } else {
        read::read_file_from(context, file, addresses).await
    }
}
