//! The one loop that covers joining, rebalancing, corruption, and old or empty disks: compare the
//! disk with the live files of the worker's groups, and copy what is missing.

use std::collections::HashSet;
use std::time::Duration;

use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, FileRef, Result};
use tokio::time::Instant;

use super::reconstruct::Reconstructor;
use super::{Worker, limit_rate};
use crate::context::Context;
use crate::disk::{IncomingFile, WritePurpose};
use crate::protocol::ReconcileReport;
use crate::{metrics, read};

const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Compares the disk with `expected_files` and queues the missing ones for repair. Blocks.
pub(super) fn reconcile_disk(
    context: &Context,
    worker: &Worker,
    expected_files: Vec<FileRef>,
) -> Result<ReconcileReport> {
    let guard = worker.reconcile_lock.try_lock_for(LOCK_TIMEOUT);
    let _guard = guard.ok_or_else(|| Error::overloaded("an earlier reconciliation is running"))?;
    if context.store.is_none() {
        remove_former_groups(context, worker)?;
    }
    let expected_ids: HashSet<_> = expected_files.iter().map(|file| file.id).collect();
    let mut unlisted_files = worker.disk.list_files();
    unlisted_files.retain(|file| !expected_ids.contains(&file.id));
    let mut missing_files = expected_files;
    missing_files.retain(|file| !worker.disk.is_intact(file.id));
    worker.repair_queue.replace_items(missing_files.clone());
    Ok(ReconcileReport { missing_files, unlisted_files, usage: worker.disk.measure_usage()? })
}

/// Returns the IDs of the `files` that the disk has, and queues the others for repair. Fails if
/// those do not fit, so that the caller replaces this worker. Blocks.
pub(super) fn confirm_files(worker: &Worker, files: Vec<FileRef>) -> Result<Vec<FileId>> {
    let (stored_files, missing_files): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| worker.disk.confirm_file(file));
    if let Some(length) = missing_files.iter().map(|file| file.length).max()
        && length > worker.disk.measure_usage()?.available_bytes
    {
        return Err(Error::overloaded(format!("the disk has no space for {length} bytes")));
    }
    worker.repair_queue.prioritize_items(&missing_files);
    Ok(stored_files.iter().map(|file| file.id).collect())
}

/// Deletes the files of the groups from which the catalog has removed this worker.
fn remove_former_groups(context: &Context, worker: &Worker) -> Result<()> {
    // The files must be listed first. A worker accepts a file only when its map has reached the
    // sender's epoch, so a map that is read afterwards cannot predate the worker's membership.
    let files = worker.disk.list_files();
    let map = context.placement.get_map();
    let is_holder = |file: &FileRef| {
        map.groups.get(&file.group).is_some_and(|group| group.has_holder(context.node_id))
    };
    let file_ids: Vec<_> =
        files.iter().filter(|file| !is_holder(file)).map(|file| file.id).collect();
    worker.disk.remove_files(&file_ids)
}

/// Copies one file at a time, which bounds memory. The next reconciliation retries failures.
pub(super) async fn repair_files(context: &Context, worker: &Worker) {
    let mut reconstructor = Reconstructor::default();
    loop {
        let file = worker.repair_queue.take_item().await;
        let start_time = Instant::now();
        let is_missing = !worker.disk.is_intact(file.id);
        if is_missing && let Err(error) = copy_file(context, worker, &mut reconstructor, file).await
        {
            tracing::warn!(file_id = %file.id, %error, "cannot repair a file");
        } else if worker.repair_queue.is_empty() {
            worker.disk_changed.notify_one();
        }
        if is_missing {
            limit_rate(start_time, file.length, context.config.repair_bytes_per_second).await;
        }
    }
}

async fn copy_file(
    context: &Context,
    worker: &Worker,
    reconstructor: &mut Reconstructor,
    file: FileRef,
) -> Result<()> {
    let disk = worker.disk.clone();
    // Space is reserved first, so that a full disk causes no transfer.
    let mut incoming_file =
        run_blocking(move || IncomingFile::create(&disk, file, WritePurpose::Repair)).await?;
    let bytes = match read::read_file(context, &file).await {
        Ok(bytes) => bytes,
        Err(error) => reconstructor.reconstruct_file(context, file).await?.ok_or(error)?,
    };
    run_blocking(move || {
        incoming_file.append_buffers(&[&bytes]).and_then(|()| incoming_file.publish_file())
    })
    .await?;
    metrics::REPAIRED_BYTES.inc_by(file.length);
    Ok(())
}
