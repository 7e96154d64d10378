//! Starts the deletion of the files that a rolled-back catalog does not know.

use pinrank_catalog::{Catalog, Operation, Transaction, encode_value};
use pinrank_core::Result;

use crate::context::Context;
use crate::pending::PendingDeletion;
use crate::tombstone;

/// Has the ID of the catalog's history, once a rollback has been accepted.
const HISTORY_KEY: &str = "storage/history";

pub(crate) async fn record_rollback(context: &Context, history_id: u64) -> Result<()> {
    let entry = context.catalog.get(HISTORY_KEY).await?;
    if entry.map(|entry| entry.decode()).transpose()? == Some(history_id) {
        return Ok(());
    }
    // The abandoned history may have put any file on any worker.
    let map = context.placement.refresh_map().await?;
    tombstone::write_markers(context, &map, map.workers.keys().copied().collect()).await?;
    let cause =
        "the files that were written after the restored catalog's backup are not deleted yet";
    let mut kinds = vec![PendingDeletion::Orphans, PendingDeletion::Caches];
    kinds.extend(context.get_bucket_versions().map(|_| PendingDeletion::Versions));
    let records = kinds.into_iter().map(|kind| kind.create_record(cause));
    let operations = records.chain([Operation::put(HISTORY_KEY, encode_value(&history_id))]);
    context.catalog.transact_idempotent(Transaction::new([], operations)).await.map(drop)
}

/// Returns whether a rollback has ever been accepted.
pub(super) async fn has_rollback(catalog: &Catalog) -> Result<bool> {
    Ok(catalog.get(HISTORY_KEY).await?.is_some())
}
