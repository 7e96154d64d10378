//! Directories that are replaced, emptied or copied while their nodes run.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use pinrank_catalog::Transaction;
use pinrank_core::{ErrorCode, FileId, FileRef, GroupId, Result, UploadId};
use pinrank_storage::{CacheKind, FileCache, StoreLocation};
use tokio::time::timeout;

use crate::harness::{Cluster, generate_bytes, wait_until};

/// Replaces the directory at `path` with one that has only an empty `files`, as an unmount may.
/// Returns the new path of the original.
fn unmount_directory(path: &Path) -> PathBuf {
    let original = path.with_extension("unmounted");
    std::fs::rename(path, &original).unwrap();
    std::fs::create_dir_all(path.join("files")).unwrap();
    original
}

async fn start_store_cluster() -> (Cluster, PathBuf) {
    let cluster = Cluster::start(0, |config, directory| {
        config.store = StoreLocation::Directory(directory.join("store"))
    })
    .await;
    let path = cluster.directory.path().join("store");
    (cluster, path)
}

/// Copies a store that has no files.
fn copy_store(path: &Path) -> StoreLocation {
    let copy = path.with_extension("copy");
    std::fs::create_dir_all(copy.join("files")).unwrap();
    std::fs::copy(path.join("pinrank-store.json"), copy.join("pinrank-store.json")).unwrap();
    StoreLocation::Directory(copy)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removed_files_are_not_counted_without_scrubbing() {
    let cluster = Cluster::start_replicated(2, 2).await;
    let files = cluster.commit_files(1..20).await;
    cluster.wait_for_copies(&files, 2).await;
    cluster.workers[0].list_paths().iter().for_each(|path| std::fs::remove_file(path).unwrap());
    wait_until(async || cluster.get_storage().get_status().await.unwrap().is_replicated).await;
    assert!(files.iter().all(|file| cluster.find_holders(file).len() == 2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unmounted_disk_takes_no_file_and_confirms_no_deletion() {
    let mut cluster = Cluster::start_replicated(2, 2).await;
    let files = cluster.commit_files([10, 20]).await;
    let path = cluster.workers[0].config.data_directory.clone();
    let original = unmount_directory(&path);
    assert_eq!(cluster.delete_file(files[0]).await.offline_nodes.len(), 1);
    assert!(!cluster.get_storage().get_status().await.unwrap().is_replicated);
    cluster.add_worker().await;
    for file in cluster.commit_files(1..20).await {
        assert_eq!(cluster.find_holders(&file), [1, 2].into());
    }

    cluster.workers[0].kill_process().await;
    std::fs::remove_dir_all(&path).unwrap();
    std::fs::rename(original, path).unwrap();
    cluster.workers[0].start_process().await.unwrap();
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert_eq!(cluster.workers[0].find_path(files[0].id), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_worker_with_a_failed_disk_is_replaced() {
    let cluster = Cluster::start(3, |config, _| {
        config.replica_count = Some(2);
        config.replacement_delay = Duration::from_millis(200);
    })
    .await;
    let files = cluster.commit_files(1..30).await;
    let path = &cluster.workers[0].config.data_directory;
    std::fs::rename(path, path.with_extension("failed")).unwrap();
    cluster.wait_for_copies(&files, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unmounted_store_takes_no_file_and_confirms_no_deletion() {
    let (cluster, path) = start_store_cluster().await;
    let (storage, file) = (cluster.get_storage(), cluster.commit_files([10]).await[0]);
    let original = unmount_directory(&path);
    let upload = storage.begin_upload().await.unwrap();
    let error = upload.write_file(generate_bytes(20)).await.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("mounted"), "{error}");
    drop(upload);
    cluster.table.delete_file(storage, file).await.unwrap_err();

    std::fs::remove_dir(path.join("files")).unwrap();
    std::fs::rename(original, path).unwrap();
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert_eq!(storage.list_stored_files().await.unwrap(), []);
    cluster.assert_readable(&cluster.commit_files([30]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remount_during_a_deletion_leaves_no_file() {
    let (cluster, path) = start_store_cluster().await;
    // The catalog never reaches the revision of this upload, so no sweep deletes its files.
    let files = Vec::from_iter((0..4000).map(|index| {
        let id = FileId::new(UploadId([u8::MAX; 12]), index);
        std::fs::write(path.join(format!("files/{id}")), []).unwrap();
        FileRef { id, group: GroupId(0), length: 0, checksum: 0 }
    }));
    let first_path = path.join(format!("files/{}", files[0].id));
    let remount = std::thread::spawn(move || {
        while first_path.exists() {}
        std::fs::rename(&path, path.with_extension("unmounted")).unwrap();
        std::thread::sleep(Duration::from_millis(2));
        std::fs::rename(path.with_extension("unmounted"), &path).unwrap();
    });
    let tombstones = cluster.get_storage().create_tombstones(&files);
    cluster.table.0.transact(Transaction::new([], tombstones)).await.unwrap();
    // The controller applies them. A second deletion would hide the files that the first misses.
    let catalog = &cluster.table.0;
    wait_until(async || catalog.list("storage/tombstones/").await.unwrap().entries.is_empty())
        .await;
    remount.join().unwrap();
    assert_eq!(cluster.get_storage().list_stored_files().await.unwrap().len(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_of_the_store_is_refused_while_another_node_runs() {
    let (cluster, path) = start_store_cluster().await;
    let mut worker = cluster.create_worker();
    worker.config.store = copy_store(&path);
    let error = worker.start_process().await.unwrap_err();
    assert!(
        error.code == ErrorCode::InvalidArgument && error.message.contains("a copy"),
        "{error}"
    );

    let link = path.with_extension("link");
    std::os::unix::fs::symlink(&path, &link).unwrap();
    worker.config.store = StoreLocation::Directory(link);
    worker.start_process().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_started_unverified_on_a_copy_of_the_store_writes_nothing() {
    let (cluster, path) = start_store_cluster().await;
    let mut worker = cluster.create_worker();
    worker.config.store = copy_store(&path);
    let pause = cluster.coordinator.pause_process();
    worker.start_process().await.unwrap();
    drop(pause);
    let error = worker.get_storage().begin_upload().await.err().expect("the upload began");
    assert!(error.message.contains("a copy"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outdated_copy_of_the_store_is_refused_until_the_operator_accepts_it() {
    let (mut cluster, path) = start_store_cluster().await;
    let copy = copy_store(&path);
    cluster.commit_files([10]).await;
    wait_until(async || cluster.table.0.get("storage/generation").await.unwrap().is_some()).await;
    let node = &mut cluster.coordinator;
    node.kill_process().await;
    node.start_process().await.unwrap();
    node.kill_process().await;

    node.config.store = copy;
    let (error, name) =
        (node.start_process().await.unwrap_err(), "pinrank-generations/1-accept-loss.v1");
    assert!(error.code == ErrorCode::InvalidArgument && error.message.contains(name), "{error}");
    let object_path = path.with_extension("copy").join(name);
    std::fs::create_dir(object_path.parent().unwrap()).unwrap();
    std::fs::write(object_path, "").unwrap();
    node.start_process().await.unwrap();
}

/// A write is acknowledged before its generation is recorded.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_from_just_before_the_last_write_is_refused() {
    let (mut cluster, path) = start_store_cluster().await;
    let copy = copy_store(&path);
    // A file in place of the directory makes sure that the node dies before its next generation.
    std::fs::write(path.join("pinrank-generations"), "").unwrap();
    cluster.commit_files([10]).await;
    cluster.coordinator.kill_process().await;
    cluster.coordinator.config.store = copy;
    assert!(cluster.coordinator.start_process().await.is_err(), "the copy was accepted");
}

/// A generation does not show whether a copy has the files that preceded it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_with_the_last_generation_and_older_files_is_refused() {
    let (mut cluster, path) = start_store_cluster().await;
    let copy = copy_store(&path);
    cluster.commit_files([10]).await;
    wait_until(async || cluster.table.0.get("storage/generation").await.unwrap().is_some()).await;
    cluster.coordinator.kill_process().await;
    let name = "pinrank-generations";
    std::fs::rename(path.join(name), path.with_extension("copy").join(name)).unwrap();
    cluster.coordinator.config.store = copy;
    assert!(cluster.coordinator.start_process().await.is_err(), "the copy was accepted");
}

/// Replaces a file with a FIFO, so that opening it blocks until this is dropped.
struct HungFile(PathBuf);

impl HungFile {
    fn new(path: PathBuf) -> Self {
        let fifo_path = path.with_extension("fifo");
        assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
        std::fs::hard_link(&path, path.with_extension("original")).unwrap();
        std::fs::rename(fifo_path, &path).unwrap();
        Self(path)
    }
}

impl Drop for HungFile {
    fn drop(&mut self) {
        let _writer = File::options().read(true).write(true).open(&self.0).unwrap();
        std::fs::rename(self.0.with_extension("original"), &self.0).unwrap();
        // A thread that has resolved the path needs a writer when it opens the FIFO.
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_local_read_is_hedged_to_another_replica() {
    let cluster = Cluster::start_replicated(2, 2).await;
    let file = cluster.commit_files([10]).await[0];
    let _hung_file = HungFile::new(cluster.workers[0].find_path(file.id).unwrap());
    let read = timeout(Duration::from_secs(60), cluster.workers[0].get_storage().read_file(&file));
    assert_eq!(read.await.expect("the read hangs").unwrap(), generate_bytes(10));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_directory_keeps_a_bounded_number_of_cancelled_writes() {
    let (cluster, path) = start_store_cluster().await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let hung_file = HungFile::new(path.join("pinrank-store.json"));
    let buffer = Arc::<[u8]>::from(vec![0; 1 << 20]);
    // On one thread, the task of each write sees its cancellation before the next write starts.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let (runtime, shared_buffer) = (runtime.unwrap(), buffer.clone());
    let cancel_writes = runtime.spawn(async move {
        for _ in 0..200 {
            let write = upload.write_file(Bytes::from_owner(shared_buffer.clone()));
            timeout(Duration::from_millis(1), write).await.expect_err("the write ended");
            tokio::task::yield_now().await;
        }
    });
    cancel_writes.await.unwrap();
    let retained_count = Arc::strong_count(&buffer) - 1;
    drop(hung_file);
    wait_until(async || Arc::strong_count(&buffer) == 1).await;
    let files = cluster.commit_files([10]).await;
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    runtime.shutdown_background();
    assert!((64..70).contains(&retained_count), "cancelled writes kept {retained_count} MiB");
    assert_eq!(cluster.get_storage().list_stored_files().await.unwrap(), [files[0].id]);
}

/// A cache on a hung disk: its removals return only once the sender is dropped.
struct HungCache(Mutex<mpsc::Receiver<()>>);

impl FileCache for HungCache {
    fn list_files(&self) -> Vec<FileId> {
        Vec::new()
    }

    fn remove_files(&self, _: &[FileId]) -> Result<()> {
        self.0.lock().iter().for_each(drop);
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_cache_on_the_controller_stops_neither_deletion_nor_repair() {
    let mut cluster = Cluster::start_replicated(3, 2).await;
    let files = cluster.commit_files(1..20).await;
    let (_sender, receiver) = mpsc::channel();
    let cache: Arc<dyn FileCache> = Arc::new(HungCache(Mutex::new(receiver)));
    let storage = cluster.get_storage().clone();
    storage.register_cache(Arc::downgrade(&cache), CacheKind::Disk).await.unwrap();
    let deletion = timeout(Duration::from_secs(60), cluster.delete_file(files[0]));
    deletion.await.expect("the deletion hangs");

    cluster.workers[1].kill_process().await;
    cluster.wait_for_membership(&cluster.workers[1], false).await;
    storage.drain_node(cluster.workers[1].info.id).await.unwrap();
    wait_until(async || files[1..].iter().all(|file| cluster.find_holders(file).len() == 2)).await;
    assert!(cluster.list_blockers().await.concat().contains("caches"));

    // Each round waits for the cache, and so outlasts a status call.
    let start_time = Instant::now();
    wait_until(async || {
        let wait_duration = start_time.elapsed();
        let status = storage.get_status().await.unwrap().replication.unwrap_or_default();
        status.was_replicated && Duration::from_millis(status.age_ms) < wait_duration
    })
    .await;
}
