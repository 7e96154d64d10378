//! Deletions reach the caches of nodes that hold no replica.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_catalog::{Operation, Roles, Transaction, encode_value};
use pinrank_core::{FileId, FileRef, Result};
use pinrank_storage::{CacheKind, FileCache};

use crate::harness::{CHECKPOINT_KEY, Cluster, Node, wait_until};

struct FileSet(Mutex<BTreeSet<FileId>>);

impl FileCache for FileSet {
    fn list_files(&self) -> Vec<FileId> {
        self.0.lock().iter().copied().collect()
    }

    fn remove_files(&self, file_ids: &[FileId]) -> Result<()> {
        self.0.lock().retain(|file_id| !file_ids.contains(file_id));
        Ok(())
    }
}

async fn start_node(cluster: &Cluster, node: &mut Node, cache: &Arc<FileSet>, kind: CacheKind) {
    node.start_process().await.unwrap();
    node.get_storage().register_cache(Arc::downgrade(cache) as _, kind).await.unwrap();
    cluster.wait_for_membership(node, true).await;
}

/// Starts a search node that has cached four files.
async fn start_cluster(kind: CacheKind) -> (Cluster, Node, Arc<FileSet>, Vec<FileRef>) {
    let cluster = Cluster::start_replicated(1, 1).await;
    let (mut node, files) = (cluster.create_worker(), cluster.commit_files(1..5).await);
    node.info.roles = Roles { search: true, ..Roles::default() };
    let cache = Arc::new(FileSet(Mutex::new(files.iter().map(|file| file.id).collect())));
    start_node(&cluster, &mut node, &cache, kind).await;
    (cluster, node, cache, files)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offline_disk_cache_is_a_blocker_until_it_is_swept_or_declared_destroyed() {
    let (cluster, mut node, cache, files) = start_cluster(CacheKind::Disk).await;
    let blocker = format!("offline node {}", node.info.id);
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    node.kill_process().await;
    cluster.wait_for_membership(&node, false).await;
    assert_eq!(cluster.list_blockers().await, [""; 0]);
    cluster.delete_file(files[0]).await;
    assert!(cluster.list_blockers().await.concat().contains(&blocker));

    start_node(&cluster, &mut node, &cache, CacheKind::Disk).await;
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert_eq!(cache.list_files(), Vec::from_iter(files[1..].iter().map(|file| file.id)));

    node.kill_process().await;
    cluster.wait_for_membership(&node, false).await;
    cluster.delete_file(files[1]).await;
    assert!(cluster.list_blockers().await.concat().contains(&blocker));
    cluster.get_storage().declare_node_destroyed(node.info.id).await.unwrap();
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn memory_cache_loses_deleted_files_and_ends_with_its_node() {
    let (cluster, mut node, cache, files) = start_cluster(CacheKind::Memory).await;
    cluster.delete_file(files[0]).await;
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert_eq!(cache.list_files(), Vec::from_iter(files[1..].iter().map(|file| file.id)));
    node.kill_process().await;
    cluster.delete_file(files[1]).await;
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_node_restores_the_cache_record_that_a_declaration_has_deleted() {
    let (cluster, mut node, _cache, files) = start_cluster(CacheKind::Disk).await;
    // A declaration does this while the node is paused or cut off.
    let (catalog, key) = (&cluster.table.0, format!("storage/caches/{}", node.info.id));
    catalog.delete(&key).await.unwrap();
    wait_until(async || catalog.get(&key).await.unwrap().is_some()).await;
    node.kill_process().await;
    cluster.delete_file(files[0]).await;
    assert!(cluster.list_blockers().await.concat().contains(&node.info.id.to_string()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_cache_is_swept_although_a_pack_list_is_unreadable() {
    let (cluster, mut node, cache, files) = start_cluster(CacheKind::Disk).await;
    let (pack_list, packs) = cluster.commit_pack_list(2).await;
    cluster.destroy_pack_list(&pack_list).await;
    node.kill_process().await;
    cluster.wait_for_membership(&node, false).await;
    cluster.delete_file(files[0]).await;
    assert!(cluster.list_blockers().await.concat().contains(&node.info.id.to_string()));

    start_node(&cluster, &mut node, &cache, CacheKind::Disk).await;
    wait_until(async || cluster.list_blockers().await.is_empty()).await;
    assert_eq!(cache.list_files(), Vec::from_iter(files[1..].iter().map(|file| file.id)));
    cluster.assert_readable(&packs).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "may hold data of deleted files")]
async fn restarted_cache_is_no_blocker_although_a_checkpoint_is_unreadable() {
    let (cluster, mut node, cache, _) = start_cluster(CacheKind::Disk).await;
    let put = Operation::put(CHECKPOINT_KEY, encode_value(&true));
    cluster.table.0.transact(Transaction::new([], [put])).await.unwrap();
    let (checkpoint, segments) = cluster.commit_pack_list(1).await;
    cache.0.lock().insert(segments[0].id);
    cluster.destroy_pack_list(&checkpoint).await;
    node.kill_process().await;
    start_node(&cluster, &mut node, &cache, CacheKind::Disk).await;
    // Each call waits for a round, and together they outlast the delay of an eviction.
    for _ in 0..30 {
        cluster.list_blockers().await;
        tokio::time::sleep(node.config.maintenance_interval).await;
    }
    assert!(cache.list_files().contains(&segments[0].id), "a live segment was evicted");
    assert_eq!(cluster.list_blockers().await, [""; 0]);
}
