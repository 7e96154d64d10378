//! Fills the disk cache of an S3 store in the background. A miss is served by a ranged read.

use std::collections::HashSet;

use futures::future::join_all;
use parking_lot::Mutex;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, FileRef, GroupId, Result, compute_checksum};

use super::Worker;
use crate::context::Context;
use crate::disk::{Disk, IncomingFile, WritePurpose};
use crate::store::Store;

/// Files used within this many maintenance intervals are not evicted. A working set that exceeds
/// the cache would otherwise download a whole pack for each blob.
const MIN_IDLE_INTERVALS: u32 = 60;

/// A single download gets too small a share of a store that is busy with ranged reads. Each holds
/// one pack in memory. See journal/object-stores.md.
const CONCURRENT_DOWNLOAD_COUNT: usize = 4;

#[derive(Default)]
struct Downloads {
    file_ids: Mutex<HashSet<FileId>>,
    /// Held from an eviction until its space is used, so that no download takes another's.
    space: tokio::sync::Mutex<()>,
}

pub(super) async fn fill_cache(context: &Context, worker: &Worker, store: &Store) {
    let (disk, capacity_bytes) = (worker.disk.clone(), context.config.cache_bytes);
    if let Err(error) = run_blocking(move || evict_excess_files(&disk, capacity_bytes)).await {
        tracing::warn!(%error, "cannot shrink the cache");
    }
    let downloads = Downloads::default();
    let start_downloads = |_| download_files(context, worker, store, &downloads);
    join_all((0..CONCURRENT_DOWNLOAD_COUNT).map(start_downloads)).await;
}

async fn download_files(context: &Context, worker: &Worker, store: &Store, downloads: &Downloads) {
    loop {
        let (file_id, group) = worker.cache_queue.take_item().await;
        if worker.disk.is_intact(file_id) || !downloads.file_ids.lock().insert(file_id) {
            continue;
        }
        let is_cached = cache_file(context, worker, store, downloads, file_id, group)
            .await
            .unwrap_or_else(|error| {
                tracing::warn!(%file_id, %error, "cannot cache a file");
                false
            });
        downloads.file_ids.lock().remove(&file_id);
        if !is_cached {
            context.sleep_intervals(1).await;
        }
    }
}

/// Returns false if the cache has no space for the file.
async fn cache_file(
    context: &Context,
    worker: &Worker,
    store: &Store,
    downloads: &Downloads,
    id: FileId,
    group: GroupId,
) -> Result<bool> {
    let length = store.get_length(id).await?;
    let reserve_space = async || -> Result<_> {
        let (guard, disk) = (downloads.space.lock().await, worker.disk.clone());
        let idle_files =
            disk.list_idle_files(context.config.maintenance_interval * MIN_IDLE_INTERVALS);
        Ok(run_blocking(move || evict_files(&disk, &idle_files, length)).await?.then_some(guard))
    };
    // This avoids a download that cannot be kept. The space is not held while the store answers.
    if reserve_space().await?.is_none() {
        return Ok(false);
    }
    let mut bytes = store.read_range(id, 0, length as usize).await?;
    let Some(_space) = reserve_space().await? else { return Ok(false) };
    let disk = worker.disk.clone();
    let cipher = worker.cache_key.as_ref().map(|key| key.derive_cipher(&id.0));
    let (mut incoming_file, bytes) = run_blocking(move || {
        if let Some(cipher) = cipher {
            let mut ciphertext = Vec::from(bytes);
            cipher.apply_keystream(0, &mut ciphertext);
            bytes = ciphertext.into();
        }
        let file = FileRef { id, group, length, checksum: compute_checksum(&bytes) };
        Ok((IncomingFile::create(&disk, file, WritePurpose::Cache)?, bytes))
    })
    .await?;
    // This worker may have missed the file's tombstone. A deletion from now on finds the copy.
    store.get_length(id).await?;
    run_blocking(move || {
        incoming_file.append_buffers(&[&bytes])?;
        incoming_file.publish_file().map(|()| true)
    })
    .await
}

/// Shrinks a cache that an earlier process with a higher limit has filled.
fn evict_excess_files(disk: &Disk, capacity_bytes: u64) -> Result<()> {
    let (mut byte_count, mut evicted_ids) = (0, Vec::new());
    for file in disk.list_files() {
        byte_count += file.length;
        evicted_ids.extend((byte_count > capacity_bytes).then_some(file.id));
    }
    disk.remove_files(&evicted_ids)
}

/// Evicts the shortest prefix of `candidates` that leaves space for `length` bytes, if any does.
fn evict_files(disk: &Disk, candidates: &[FileRef], length: u64) -> Result<bool> {
    let mut available_bytes = disk.measure_usage()?.available_bytes;
    let mut candidates = candidates.iter();
    let mut evicted_ids = Vec::new();
    while available_bytes < length {
        let Some(file) = candidates.next() else { return Ok(false) };
        available_bytes += file.length;
        evicted_ids.push(file.id);
    }
    disk.remove_files(&evicted_ids).map(|()| true)
}
