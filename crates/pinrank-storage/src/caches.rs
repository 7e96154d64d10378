//! Carries deletions to the caches that nodes keep besides replicas and cached packs.
//!
//! Each tombstone is sent to every node that may have such a cache. If one misses it, a pending
//! deletion makes the controller compare all caches with the live files. A cache on a disk outlives
//! its process, so its node is recorded in the catalog, and keeps that deletion pending while it is
//! offline. A cache in memory counts only while its node is online.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
use pinrank_catalog::{
    Catalog, Compare, KeyValue, Mirror, Operation, Revision, Transaction, encode_value,
};
use pinrank_core::{Error, FileId, NodeId, Result};
use pinrank_rpc::{Request, Router};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use crate::OfflineNode;
use crate::context::{Context, FAN_OUT_CONCURRENCY};
use crate::disk::{OpenDirectory, ThreadLimit};
use crate::pending::PendingDeletion;
use crate::protocol::{ListCachedFiles, RemoveCachedFiles, RemoveQueryData};
use crate::worker::check_node_id;

pub(crate) const DISK_CACHES_PREFIX: &str = "storage/caches/";
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Data that a node has derived from immutable files. Its methods may block.
pub trait FileCache: Send + Sync + 'static {
    /// Lists the files of which it holds any data.
    fn list_files(&self) -> Vec<FileId>;

    /// Durably removes all data of `file_ids`, and stops the fills of them. Each is dead or a pack. A
    /// call follows every deletion, if only with no file, for data whose source the cache does not know.
    fn remove_files(&self, file_ids: &[FileId]) -> Result<()>;

    /// Starts to remove all that it has derived from the queries before its first call with at least
    /// this catalog revision. Returns whether that is complete.
    fn remove_query_data(&self, _revision: Revision) -> bool {
        true
    }
}

/// Where a [`FileCache`] keeps its data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CacheKind {
    /// In the process of a search node or a coordinator.
    Memory,
    /// In files. While the node is offline, it is a blocker of deletions unless it is declared destroyed.
    Disk,
}

#[derive(Default)]
pub(crate) struct LocalCaches {
    caches: Mutex<Vec<Weak<dyn FileCache>>>,
    /// The data directory, once a cache keeps files in it.
    directory: SetOnce<Arc<OpenDirectory>>,
    threads: ThreadLimit<16>,
}

impl LocalCaches {
    async fn list_files(&self) -> Result<Vec<FileId>> {
        Ok(self.visit_caches(|cache| Ok(cache.list_files())).await?.concat())
    }

    async fn remove_files(&self, file_ids: Vec<FileId>) -> Result<()> {
        self.visit_caches(move |cache| cache.remove_files(&file_ids)).await.map(drop)
    }

    async fn remove_query_data(&self, revision: Revision) -> Result<bool> {
        let outcomes = self.visit_caches(move |cache| Ok(cache.remove_query_data(revision)));
        Ok(!outcomes.await?.contains(&false))
    }

    /// Fails if the disk hangs, or if it is unmounted, which a cache cannot tell from absent files.
    async fn visit_caches<T: Send + 'static>(
        &self,
        visit: impl Fn(&dyn FileCache) -> Result<T> + Send + 'static,
    ) -> Result<Vec<T>> {
        let caches = Vec::from_iter(self.caches.lock().iter().filter_map(Weak::upgrade));
        if caches.is_empty() {
            return Ok(Vec::new());
        }
        let directory = self.directory.get().cloned();
        let visits = self.threads.run_blocking(move || {
            let verify_path = || directory.as_deref().map_or(Ok(()), OpenDirectory::verify_path);
            let initial_outcome = verify_path();
            let results = caches.iter().map(|cache| visit(cache.as_ref())).collect();
            initial_outcome.and(verify_path()).and(results)
        });
        let outcome = timeout(CALL_TIMEOUT, visits).await;
        outcome.map_err(|_| Error::unavailable(format!("the caches took over {CALL_TIMEOUT:?}")))?
    }
}

pub(crate) fn add_routes(context: &Arc<Context>, router: &mut Router) {
    context.add_route(router, |context, ListCachedFiles(node_id)| async move {
        check_node_id(&context, node_id)?;
        context.caches.list_files().await
    });
    context.add_route(router, |context, RemoveCachedFiles { node_id, file_ids }| async move {
        check_node_id(&context, node_id)?;
        context.caches.remove_files(file_ids).await
    });
    context.add_route(router, |context, RemoveQueryData { node_id, revision }| async move {
        check_node_id(&context, node_id)?;
        context.caches.remove_query_data(revision).await
    });
}

pub(crate) async fn register_cache(
    context: &Context,
    cache: Weak<dyn FileCache>,
    kind: CacheKind,
) -> Result<()> {
    context.caches.caches.lock().push(cache.clone());
    if kind == CacheKind::Memory {
        return Ok(());
    }
    let has_files = cache.upgrade().is_some_and(|cache| !cache.list_files().is_empty());
    record_disk_cache(context, has_files).await?;
    if let Some(directory) = &context.data_directory {
        // Another cache may have set it.
        let _ = context.caches.directory.set(directory.clone());
    }
    Ok(())
}

/// Restores this node's record whenever the running node has been declared destroyed.
pub(crate) async fn maintain_record(context: Arc<Context>) {
    context.caches.directory.wait().await;
    while let Err(error) = restore_deleted_record(&context).await {
        tracing::warn!(%error, "cannot maintain the record of this node's caches");
        context.sleep_intervals(1).await;
    }
}

async fn restore_deleted_record(context: &Context) -> Result<()> {
    let mirror =
        Mirror::<OfflineNode>::start(context.catalog.clone(), &get_key(context.node_id)).await?;
    let mut states = mirror.subscribe();
    while states.wait_for(|state| state.entries.is_empty()).await.is_ok() {
        record_disk_cache(context, true).await?;
        mirror.refresh().await?;
    }
    Ok(())
}

async fn record_disk_cache(context: &Context, has_files: bool) -> Result<()> {
    let node = OfflineNode { node_id: context.node_id, address: context.address.clone() };
    record_node_cache(&context.catalog, node, has_files).await
}

pub(crate) async fn record_node_cache(
    catalog: &Catalog,
    node: OfflineNode,
    may_have_files: bool,
) -> Result<()> {
    let cause = describe_cause(node.node_id);
    let mut operations = vec![create_record(node)];
    // The disk may be older than deletions that the controller considers complete.
    if may_have_files {
        operations.push(PendingDeletion::Caches.create_record(&cause));
    }
    catalog.transact_idempotent(Transaction::new([], operations)).await.map(drop)
}

/// Returns the operation that records a cache on the disk of `node`.
pub(crate) fn create_record(node: OfflineNode) -> Operation {
    Operation::put(get_key(node.node_id), encode_value(&node))
}

/// Records that the disk of `node_id` is destroyed, and returns whether it had a cache.
pub(crate) async fn forget_disk_cache(catalog: &Catalog, node_id: NodeId) -> Result<bool> {
    let key = get_key(node_id);
    let transaction = Transaction::new([Compare::present(&key)], [Operation::delete(&key)]);
    Ok(catalog.transact_idempotent(transaction).await?.succeeded)
}

pub(crate) async fn list_disk_caches(catalog: &Catalog) -> Result<Vec<OfflineNode>> {
    catalog.list(DISK_CACHES_PREFIX).await?.entries.iter().map(KeyValue::decode).collect()
}

/// Removes dead files from all caches, or else records a pending deletion.
pub(crate) async fn remove_files(context: &Context, file_ids: &[FileId]) -> Result<()> {
    let remove = |node_id| remove_node_files(context, node_id, file_ids.to_vec());
    let Some((node_id, _)) = visit_nodes(context, remove).await?.pop() else { return Ok(()) };
    PendingDeletion::Caches.write_record(&context.catalog, &describe_cause(node_id)).await
}

/// Removes the selected files from all caches. Returns whether every node confirmed.
pub(crate) async fn sweep_caches<F: Future<Output = Result<HashSet<FileId>>>>(
    context: &Context,
    select_dead_files: &impl Fn(Vec<FileId>) -> F,
) -> Result<bool> {
    let sweep_node = |node_id| async move {
        let file_ids = match node_id == context.node_id {
            true => context.caches.list_files().await?,
            false => call_node(context, node_id, &ListCachedFiles(node_id)).await?,
        };
        let file_ids = Vec::from_iter(select_dead_files(file_ids).await?);
        remove_node_files(context, node_id, file_ids).await
    };
    Ok(visit_nodes(context, sweep_node).await?.is_empty())
}

/// Calls [`FileCache::remove_query_data`] on all caches, and describes the nodes that are not done.
pub(crate) async fn remove_query_data(
    context: &Context,
    revision: Revision,
) -> Result<Vec<String>> {
    let remove = |node_id| async move {
        let is_complete = match node_id == context.node_id {
            true => context.caches.remove_query_data(revision).await?,
            false => call_node(context, node_id, &RemoveQueryData { node_id, revision }).await?,
        };
        is_complete.then_some(()).ok_or_else(|| Error::unavailable("it is rebuilding its indexes"))
    };
    let describe_failure = |(node_id, error): (NodeId, Error)| {
        format!("node {node_id} may hold aggregates of earlier queries: {}", error.message)
    };
    let mut blockers =
        Vec::from_iter(visit_nodes(context, remove).await?.into_iter().map(describe_failure));
    blockers.sort_unstable();
    Ok(blockers)
}

/// Runs `visit` for every node that may have a cache, and returns its failures.
async fn visit_nodes<F: Future<Output = Result<()>>>(
    context: &Context,
    visit: impl Fn(NodeId) -> F,
) -> Result<Vec<(NodeId, Error)>> {
    let disk_caches = list_disk_caches(&context.catalog).await?;
    let mut node_ids = BTreeSet::from_iter(disk_caches.iter().map(|node| node.node_id));
    for node in context.get_nodes().iter() {
        node_ids.extend((node.roles.search || node.roles.coordinator).then_some(node.id));
    }
    let visits = stream::iter(node_ids).map(|node_id| {
        let outcome = visit(node_id);
        async move { Some((node_id, outcome.await.err()?)) }
    });
    Ok(visits.buffer_unordered(FAN_OUT_CONCURRENCY).filter_map(future::ready).collect().await)
}

async fn remove_node_files(
    context: &Context,
    node_id: NodeId,
    file_ids: Vec<FileId>,
) -> Result<()> {
    if node_id == context.node_id {
        return context.caches.remove_files(file_ids).await;
    }
    call_node(context, node_id, &RemoveCachedFiles { node_id, file_ids }).await
}

async fn call_node<R: Request>(
    context: &Context,
    node_id: NodeId,
    request: &R,
) -> Result<R::Response> {
    let address = context.get_address(node_id);
    let address =
        address.ok_or_else(|| Error::unavailable(format!("node {node_id} is offline")))?;
    context.call_node(&address, request, CALL_TIMEOUT).await
}

fn describe_cause(node_id: NodeId) -> String {
    format!("the caches of node {node_id} may hold data of deleted files")
}

fn get_key(node_id: NodeId) -> String {
    format!("{DISK_CACHES_PREFIX}{node_id}")
}
