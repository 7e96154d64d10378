//! The fetch worker's side of storage: it serves, reconciles, repairs and verifies its disk.

mod cache;
mod local_file;
mod reconstruct;
mod repair;
mod repair_queue;
mod replica;
mod scrub;
mod service;

use std::sync::Arc;
use std::time::Duration;

pub use local_file::LocalFile;
use parking_lot::Mutex;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, GroupId, Result};
pub(crate) use reconstruct::Reconstructor;
pub(crate) use replica::IncomingReplica;
pub(crate) use service::{add_routes, check_node_id};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

use self::repair_queue::RepairQueue;
use crate::context::Context;
use crate::disk::{Disk, ThreadLimit};
use crate::{CacheKey, StorageConfig, StoreLocation, controller};

/// These limits bound a worker's buffers at 64 MiB for writes and 64 MiB for reads.
const MAX_CONCURRENT_STREAMS: usize = 64;
const MAX_CONCURRENT_READS: usize = 32;

/// Hedged writes are cancelled while they wait for this limit. Without it, they would fill the
/// blocking thread pool of a worker with a slow disk.
const MAX_CONCURRENT_SMALL_WRITES: usize = 16;

const MAX_QUEUE_LENGTH: usize = 256;

pub(crate) struct Worker {
    pub disk: Arc<Disk>,
    /// Encrypts the cached files. The checksums in their names are those of the ciphertext.
    cache_key: Option<CacheKey>,
    stream_permits: Arc<Semaphore>,
    small_write_permits: Arc<Semaphore>,
    read_permits: Semaphore,
    inspection_threads: ThreadLimit<32>,
    /// Keeps a reconciliation from reporting a file that a release is about to delete.
    reconcile_lock: Mutex<()>,
    repair_queue: RepairQueue,
    /// The `repair_sources` of the last reconciliation.
    repair_sources: Mutex<Vec<(GroupId, String)>>,
    verification_queue: WorkQueue<FileId>,
    cache_queue: WorkQueue<(FileId, GroupId)>,
    /// Notified when the controller's view of this disk is out of date.
    pub disk_changed: Notify,
}

impl Worker {
    /// Returns `None` for a directory store, which is read in place.
    pub async fn open(config: &StorageConfig) -> Result<Option<Self>> {
        let capacity_bytes = match config.store {
            StoreLocation::None => config.capacity_bytes.unwrap_or(u64::MAX),
            StoreLocation::S3 { .. } => config.cache_bytes,
            StoreLocation::Directory(_) => return Ok(None),
        };
        let (data_directory, reserved_bytes) =
            (config.get_cache_directory(), config.reserved_bytes);
        let mut disk =
            run_blocking(move || Disk::open(&data_directory, capacity_bytes, reserved_bytes))
                .await?;
        disk.has_replicas = config.store == StoreLocation::None;
        Ok(Some(Self {
            disk: Arc::new(disk),
            cache_key: config.cache_key.clone(),
            stream_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_STREAMS)),
            small_write_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_SMALL_WRITES)),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            inspection_threads: ThreadLimit::default(),
            reconcile_lock: Mutex::new(()),
            repair_queue: RepairQueue::new(config.maintenance_interval),
            repair_sources: Mutex::default(),
            verification_queue: WorkQueue::new(),
            cache_queue: WorkQueue::new(),
            disk_changed: Notify::new(),
        }))
    }

    pub fn schedule_verification(&self, file_id: FileId) {
        self.verification_queue.offer_item(file_id);
    }
}

/// Makes sure that a node without the fetch role, or with an ephemeral disk, has no plaintext files,
/// because no deletion would reach them.
/// A cache is deleted. Replicas may be the only copies, so they make it fail. Blocks.
pub(crate) fn check_former_worker(config: &StorageConfig) -> Result<()> {
    let directory = config.data_directory.join("files");
    if !config.store.has_worker_copies() || !directory.exists() {
        return Ok(());
    }
    let disk = Disk::open(&config.data_directory, 0, 0)?;
    let file_ids = Vec::from_iter(disk.list_files().iter().map(|file| file.id));
    if config.store == StoreLocation::None && !file_ids.is_empty() {
        return Err(Error::invalid_argument(format!(
            "--roles lacks fetch, but {} has {} replicas; start the node with the fetch role, drain \
             it, and remove the role once `pinrank status --wait-replicated` has returned",
            directory.display(),
            file_ids.len()
        )));
    }
    disk.remove_files(&file_ids)
}

/// Runs the worker's background tasks, if this node is a worker.
pub(crate) async fn run_worker(context: Arc<Context>) {
    let Some(worker) = &context.worker else { return };
    let copy_files = async {
        match &context.store {
            Some(store) => cache::fill_cache(&context, worker, store).await,
            None => repair::repair_files(&context, worker).await,
        }
    };
    tokio::join!(
        copy_files,
        scrub::scrub_files(&context, worker),
        scrub::verify_reported_files(&context, worker),
        request_rounds(&context, worker),
    );
}

/// Asks for a reconciliation round at start, since the disk may be old, and after each change.
async fn request_rounds(context: &Context, worker: &Worker) {
    loop {
        while controller::schedule_round(context).await.is_err() {
            context.sleep_intervals(1).await;
        }
        worker.disk_changed.notified().await;
    }
}

/// Sleeps until work on `byte_count` bytes that began at `start_time` has met its rate limit.
async fn limit_rate(start_time: Instant, byte_count: u64, bytes_per_second: u64) {
    sleep_until(
        start_time + Duration::from_secs_f64(byte_count as f64 / bytes_per_second.max(1) as f64),
    )
    .await;
}

/// Background work, newest first. Items are hints: a lost one is offered again later.
pub(crate) struct WorkQueue<T> {
    items: Mutex<Vec<T>>,
    item_added: Notify,
}

impl<T: Clone + PartialEq> WorkQueue<T> {
    pub fn new() -> Self {
        Self { items: Mutex::default(), item_added: Notify::new() }
    }

    /// Adds `item` unless it is already queued or the queue is full.
    pub fn offer_item(&self, item: T) {
        let mut items = self.items.lock();
        if items.len() < MAX_QUEUE_LENGTH && !items.contains(&item) {
            items.push(item);
            self.item_added.notify_one();
        }
    }

    /// Makes the first of `urgent_items` the next to be taken, however long the queue is.
    fn prioritize_items(&self, urgent_items: &[T]) {
        let urgent_items = &urgent_items[..urgent_items.len().min(MAX_QUEUE_LENGTH)];
        let mut items = self.items.lock();
        items.retain(|item| !urgent_items.contains(item));
        items.extend(urgent_items.iter().rev().cloned());
        self.item_added.notify_one();
    }

    fn replace_items(&self, items: Vec<T>) {
        *self.items.lock() = items;
        self.item_added.notify_one();
    }

    fn is_empty(&self) -> bool {
        self.items.lock().is_empty()
    }

    fn take_item_if(&self, predicate: impl FnOnce(&mut T) -> bool) -> Option<T> {
        self.items.lock().pop_if(predicate)
    }

    pub async fn take_item(&self) -> T {
        loop {
            if let Some(item) = self.items.lock().pop() {
                return item;
            }
            self.item_added.notified().await;
        }
    }
}
