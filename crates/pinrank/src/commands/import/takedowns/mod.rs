//! Restores the takedowns that apply to an export, before any of its rows is written.

mod sources;

use std::collections::{BTreeMap, HashSet};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_client::{Client, Snapshot, Table};
use pinrank_core::api::{
    ExtendLineage, Lineage, MAX_LISTED_IDS, TableDescription, TakeDown, TakedownInfo,
};
use pinrank_core::{ErrorCode, IdType, RowId, RowIdRef, RowIds};

use self::sources::{ExportTakedowns, describe_table};
use crate::commands::input::InputFile;
use crate::commands::output::print_message;

/// Each reason needs its own write, and concurrent writes share a commit.
const CONCURRENT_WRITE_COUNT: usize = 64;

/// Returns the takedowns that apply to each export that `files` belong to. It writes nothing.
pub(super) async fn collect_takedowns(
    client: &Client,
    target_name: &str,
    files: &[Arc<InputFile>],
    is_omitted: bool,
) -> Result<Vec<ExportTakedowns>> {
    let exports = files.iter().filter_map(|file| Some((file.export.as_ref()?, file)));
    let mut takedowns = Vec::new();
    for (export, file) in exports.unique_by(|&(export, _)| export) {
        takedowns.push(match is_omitted {
            true => ExportTakedowns::omit(export),
            false => ExportTakedowns::collect(client, target_name, export, file).await?,
        });
    }
    Ok(takedowns)
}

/// Bars the IDs of `exports` that the table does not bar yet, records its lineage, and returns
/// the number of new bars.
pub(super) async fn restore_takedowns(
    client: &Client,
    description: &TableDescription,
    exports: Vec<ExportTakedowns>,
) -> Result<usize> {
    let table = Table::new(client.clone(), &description.table).with_table_id(description.table_id);
    let mut bar_count = 0;
    for takedowns in exports {
        let snapshot = table.pin().await?;
        let outcome =
            restore_export(client, &table, description.id_type, &snapshot, takedowns).await;
        // If the release fails, the lease expires.
        let _ = snapshot.release().await;
        bar_count += outcome?;
    }
    Ok(bar_count)
}

/// Never deletes a row, which may have been published again after its bar was lifted.
async fn restore_export(
    client: &Client,
    table: &Table,
    id_type: IdType,
    snapshot: &Snapshot,
    takedowns: ExportTakedowns,
) -> Result<usize> {
    let ExportTakedowns { exported, mut sources, related, is_target_related, is_omitted } =
        takedowns;
    let mut plan = BarPlan { id_type, ..BarPlan::default() };
    if !exported.is_empty() || related.iter().any(|(_, takedowns)| !takedowns.is_empty()) {
        plan.barred_ids = list_barred_ids(table).await?.0;
    }
    let existing_count = plan.barred_ids.len();
    if let Some(id) = plan.add_takedowns(snapshot, exported).await?.first() {
        bail!("the export bars ID {id}, {ROW_CONFLICT_ADVICE}");
    }
    let mut messages = Vec::new();
    for (source, takedowns) in related {
        let last_version = takedowns.first().map_or(0, |takedown| takedown.version);
        let (previous_count, name) = (plan.barred_ids.len(), describe_table(&source));
        let version = sources.entry(source.table_id).or_default();
        match &plan.add_takedowns(snapshot, takedowns).await?[..] {
            [] => *version = last_version.max(*version),
            // Like any takedown in another table, it does not reach a copy that is visible already.
            ids @ [id, ..] if is_target_related => messages.push(format!(
                "{} rows of the table, such as ID {id}, stay although {name} bars them.",
                ids.len()
            )),
            [id, ..] => bail!("{name} bars ID {id} of the export, {ROW_CONFLICT_ADVICE}"),
        }
        if let count @ 1.. = plan.barred_ids.len() - previous_count {
            messages.push(format!("Barred {count} more IDs, which {name} bars."));
        }
    }
    plan.write_takedowns(client, snapshot).await?;
    messages.into_iter().for_each(print_message);

    let bar_count = plan.barred_ids.len() - existing_count;
    let mut lineage = Lineage { sources, copied_version: 0 };
    if existing_count == 0 && bar_count > 0 {
        let (ids, last_version) = list_barred_ids(table).await?;
        lineage.copied_version = if ids.is_subset(&plan.barred_ids) { last_version } else { 0 };
    }
    match table.call_action(&ExtendLineage { table: table.name().to_owned(), lineage }).await {
        // The option must work with a token for this table alone, and with earlier coordinators.
        Err(error)
            if is_omitted
                && matches!(
                    error.code,
                    ErrorCode::PermissionDenied | ErrorCode::InvalidArgument
                ) => {}
        outcome => drop(outcome?),
    }
    Ok(bar_count)
}

const ROW_CONFLICT_ADVICE: &str = "but the table has a row with it; take such rows down, or pass \
                                   --omit-takedowns to keep the table's bars as they are";

#[derive(Default)]
struct BarPlan {
    id_type: IdType,
    /// The IDs that the table bars, or will after the writes.
    barred_ids: HashSet<RowId>,
    ids_by_reason: BTreeMap<String, Vec<RowId>>,
}

impl BarPlan {
    /// Adds the IDs of `takedowns` that have no row in `snapshot`, and returns the others.
    async fn add_takedowns(
        &mut self,
        snapshot: &Snapshot,
        mut takedowns: Vec<TakedownInfo>,
    ) -> Result<Vec<RowId>> {
        let id_type = self.id_type;
        for TakedownInfo { ids, .. } in &mut takedowns {
            *ids = ids
                .iter()
                .filter_map(|id| id.convert_by_text(id_type))
                .collect_vec()
                .iter()
                .collect();
        }
        let ids = takedowns.iter().flat_map(|takedown| takedown.ids.iter().map(RowIdRef::to_id));
        let new_ids = ids.filter(|id| !self.barred_ids.contains(id)).collect_vec();
        let mut row_ids = HashSet::new();
        for ids in new_ids.chunks(MAX_LISTED_IDS) {
            let mut rows = snapshot.get(RowIds::from_iter(ids)).columns([""; 0]).await?;
            while let Some(batch) = rows.try_next().await? {
                row_ids.extend(RowIds::from_array(batch.column(0)).iter().map(RowIdRef::to_id));
            }
        }
        for TakedownInfo { reason, ids, .. } in takedowns {
            let is_new = |id: &RowId| !row_ids.contains(id) && self.barred_ids.insert(id.clone());
            let new_ids = ids.iter().map(RowIdRef::to_id).filter(is_new);
            self.ids_by_reason.entry(reason).or_default().extend(new_ids);
        }
        Ok(row_ids.into_iter().sorted().collect())
    }

    /// Fails with `CONFLICT` if a row with one of the IDs was written after `snapshot`.
    async fn write_takedowns(&self, client: &Client, snapshot: &Snapshot) -> Result<()> {
        let writes = self.ids_by_reason.iter().flat_map(|(reason, ids)| {
            ids.chunks(MAX_LISTED_IDS).map(|ids| TakeDown {
                table: snapshot.description().table.clone(),
                ids: ids.iter().collect(),
                reason: reason.clone(),
                request_id: None,
                base_version: Some(snapshot.version()),
                table_id: Some(snapshot.description().table_id),
            })
        });
        let send_write = |write| async move { client.call_action(&write).await.map(drop) };
        let writes = stream::iter(writes).map(Ok);
        Ok(writes.try_for_each_concurrent(CONCURRENT_WRITE_COUNT, send_write).await?)
    }
}

/// Returns the IDs that `table` bars, and the version of its newest takedown or 0.
async fn list_barred_ids(table: &Table) -> Result<(HashSet<RowId>, u64)> {
    let (mut ids, mut last_version) = (HashSet::new(), 0);
    let mut pages = pin!(table.stream_takedowns(None, None));
    while let Some(page) = pages.try_next().await? {
        for takedown in page {
            last_version = takedown.version.max(last_version);
            ids.extend(takedown.ids.iter().map(RowIdRef::to_id));
        }
    }
    Ok((ids, last_version))
}
