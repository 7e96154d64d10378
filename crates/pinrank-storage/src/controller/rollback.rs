//! Starts the deletion of the files that a rolled-back catalog does not know.

use pinrank_catalog::{Catalog, MAX_TRANSACTION_OPERATIONS, Operation, Transaction, encode_value};
use pinrank_core::Result;

use super::known_disks::{KnownDisks, NodeAddresses, list_eligible_workers};
use crate::context::Context;
use crate::pending::PendingDeletion;
use crate::{OfflineNode, caches, tombstone};

/// Has the ID of the catalog's history, once a rollback has been accepted.
const HISTORY_KEY: &str = "storage/history";

/// The first node of a history records the disks of the restored catalog. Each node adds those in
/// its own file and in the store's, if that file is of an abandoned history.
pub(crate) async fn record_rollback(context: &Context, history_id: u64) -> Result<()> {
    let is_first_node = read_history_id(&context.catalog).await? != Some(history_id);
    let local_disks = KnownDisks::read(&context.config.data_directory).await?;
    let lists = local_disks.into_iter().chain(KnownDisks::read_from_store(context).await?);
    let abandoned_lists =
        Vec::from_iter(lists.filter(|disks| disks.history_id != Some(history_id)));
    if !is_first_node && abandoned_lists.is_empty() {
        return Ok(());
    }
    let (mut disks, map) = (KnownDisks::default(), context.placement.refresh_map().await?);
    for KnownDisks { workers, caches, .. } in abandoned_lists {
        disks.workers.extend(workers);
        disks.caches.extend(caches);
    }
    if is_first_node {
        // The abandoned history may have put any file on any of them.
        disks.workers.extend(list_eligible_workers(context, &map));
    }
    // Every node of a large cluster has nearly the same list.
    for marker in tombstone::list_markers(&context.catalog).await? {
        disks.workers.remove(&marker.node.node_id);
    }
    for node in caches::list_disk_caches(&context.catalog).await? {
        disks.caches.remove(&node.node_id);
    }
    let select_nodes = |addresses: NodeAddresses| {
        let nodes =
            addresses.into_iter().map(|(node_id, address)| OfflineNode { node_id, address });
        nodes.filter(|node| !tombstone::is_discarded(context, &map, node.node_id))
    };
    let mut records = Vec::from_iter(select_nodes(disks.caches).map(caches::create_record));
    if context.config.store.has_worker_copies() {
        records.extend(select_nodes(disks.workers).map(tombstone::create_marker));
    }
    tombstone::run_operations(&context.catalog, &records, MAX_TRANSACTION_OPERATIONS).await?;

    let cause =
        "the files that were written after the restored catalog's backup are not deleted yet";
    let mut kinds = vec![PendingDeletion::Orphans, PendingDeletion::Caches];
    kinds.extend(context.get_bucket_versions().map(|_| PendingDeletion::Versions));
    let records = kinds.into_iter().map(|kind| kind.create_record(cause));
    let operations = records.chain([Operation::put(HISTORY_KEY, encode_value(&history_id))]);
    context.catalog.transact_idempotent(Transaction::new([], operations)).await?;
    // A full disk must not keep the node from starting. The next start then repeats this call.
    let _ = KnownDisks { history_id: Some(history_id), ..Default::default() }.write(context).await;
    Ok(())
}

/// Returns `None` if no rollback has ever been accepted.
pub(crate) async fn read_history_id(catalog: &Catalog) -> Result<Option<u64>> {
    catalog.get(HISTORY_KEY).await?.map(|entry| entry.decode()).transpose()
}
