//! Restores the takedowns that an export carries, before any of its rows is written.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_client::{Client, Snapshot, Table};
use pinrank_core::api::{MAX_LISTED_IDS, TakeDown, TakedownInfo};

use crate::commands::input::InputFile;
use crate::commands::output::print_message;

/// Each reason needs its own write, and concurrent writes share a commit.
const CONCURRENT_WRITE_COUNT: usize = 64;

/// Blocks. Returns the takedowns of the exports that `files` belong to.
pub(super) fn read_takedowns(files: &[Arc<InputFile>]) -> Result<Vec<TakedownInfo>> {
    let mut takedowns = Vec::new();
    for file in files.iter().filter(|file| file.export.is_some()).unique_by(|file| &file.export) {
        match file.read_takedowns().map_err(|error| file.locate_error(error))? {
            Some(list) => takedowns.extend(list),
            None => print_message(format_args!(
                "The export of {} does not record takedowns. Apply them again if the table lacks them.",
                file.path.display()
            )),
        }
    }
    Ok(takedowns)
}

/// Bars the IDs of `takedowns` that `table` does not bar yet, and returns their number.
pub(super) async fn restore_takedowns(
    client: &Client,
    table: &Table,
    takedowns: Vec<TakedownInfo>,
) -> Result<usize> {
    if takedowns.is_empty() {
        return Ok(0);
    }
    let existing = table.list_takedowns(None).await?.takedowns;
    let mut known_ids: HashSet<_> = existing.into_iter().flat_map(|info| info.ids).collect();
    let mut ids_by_reason = BTreeMap::<_, Vec<_>>::new();
    for TakedownInfo { reason, ids, .. } in takedowns {
        let new_ids = ids.into_iter().filter(|&id| known_ids.insert(id));
        ids_by_reason.entry(reason).or_default().extend(new_ids);
    }
    let snapshot = table.pin().await?;
    let outcome = bar_ids(client, &snapshot, &ids_by_reason).await;
    // If the release fails, the lease expires.
    let _ = snapshot.release().await;
    outcome.and(Ok(ids_by_reason.values().map(Vec::len).sum()))
}

/// Never deletes a row, which may have been published again after its bar was lifted.
async fn bar_ids(
    client: &Client,
    snapshot: &Snapshot,
    ids_by_reason: &BTreeMap<String, Vec<i64>>,
) -> Result<()> {
    let all_ids = ids_by_reason.values().flatten().copied().collect_vec();
    for ids in all_ids.chunks(MAX_LISTED_IDS) {
        let mut rows = snapshot.get(ids.to_vec()).columns([""; 0]).await?;
        while let Some(batch) = rows.try_next().await? {
            if let Some(id) = batch.column(0).as_primitive::<Int64Type>().values().first() {
                bail!(
                    "the export bars ID {id}, but the table has a row with it; take such rows down, \
                     or pass --omit-takedowns to keep the table's bars as they are"
                );
            }
        }
    }
    let mut writes = Vec::new();
    for (reason, ids) in ids_by_reason {
        writes.extend(ids.chunks(MAX_LISTED_IDS).map(|ids| TakeDown {
            table: snapshot.description().table.clone(),
            ids: ids.to_vec(),
            reason: reason.clone(),
            request_id: None,
            base_version: Some(snapshot.version()),
            table_id: Some(snapshot.description().table_id),
        }));
    }
    let writes = stream::iter(writes).map(Ok);
    let send_write = |write| async move { client.call_action(&write).await.map(drop) };
    Ok(writes.try_for_each_concurrent(CONCURRENT_WRITE_COUNT, send_write).await?)
}
