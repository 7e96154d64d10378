//! Restores the takedowns that apply to an export, before any of its rows is written.

mod bar_plan;
mod sources;
mod spool;

use std::pin::pin;
use std::sync::Arc;

use anyhow::{Result, bail};
use futures::TryStreamExt;
use itertools::Itertools;
use pinrank_client::{Client, Snapshot, Table};
use pinrank_core::api::{ExtendLineage, Lineage, RelatedTable, TableDescription};
use pinrank_core::{ErrorCode, IdType, RowId, RowIdRef};
use tokio::task::block_in_place;

use self::bar_plan::BarPlan;
use self::sources::{ExportTakedowns, describe_table, spool_takedowns};
use self::spool::{TakedownSpool, hash_id};
use crate::commands::input::InputFile;
use crate::commands::output::print_message;

/// The takedowns are restored in partitions of about this many IDs, which bounds the memory.
const PARTITION_ID_COUNT: u64 = 1 << 20;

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
    let id_count = exported.id_count + related.iter().map(|(_, spool)| spool.id_count).sum::<u64>();
    let existing = match id_count {
        0 => TakedownSpool::default(),
        _ => spool_takedowns(table, None, 0).await?,
    };
    let partition_count = (id_count + existing.id_count).div_ceil(PARTITION_ID_COUNT);
    let divide_ids =
        |spool: TakedownSpool| block_in_place(|| spool.divide_ids(id_type, partition_count));
    let related =
        related.into_iter().map(|(source, spool)| anyhow::Ok((source, divide_ids(spool)?)));
    let lists = TakedownLists {
        existing: divide_ids(existing)?,
        exported: divide_ids(exported)?,
        related: related.try_collect()?,
        is_target_related,
    };
    let create_outcomes = || vec![SourceOutcome::default(); lists.related.len()];
    let rows = (id_count > 0 && snapshot.scan().count_rows().await? > 0).then_some(snapshot);
    // Every refusal precedes the first write.
    for partition in (1..partition_count).filter(|_| rows.is_some()) {
        lists.plan_partition(rows, partition, &mut create_outcomes()).await?;
    }
    let (mut outcomes, mut id_count, mut digest) = (create_outcomes(), 0, 0);
    for partition in 0..partition_count {
        let plan = lists.plan_partition(rows, partition, &mut outcomes).await?;
        plan.write_takedowns(client, snapshot).await?;
        id_count += plan.barred_ids.len();
        digest = add_to_digest(digest, plan.barred_ids.iter().map(RowId::as_ref));
    }
    for ((source, spool), outcome) in lists.related.iter().zip(outcomes) {
        let (name, version) = (describe_table(source), sources.entry(source.table_id).or_default());
        match outcome.first_row_id {
            None => *version = spool.last_version.max(*version),
            Some(id) => print_message(format_args!(
                "{} rows of the table, such as ID {id}, stay although {name} bars them.",
                outcome.row_count
            )),
        }
        if let count @ 1.. = outcome.bar_count {
            print_message(format_args!("Barred {count} more IDs, which {name} bars."));
        }
    }

    let bar_count = id_count - lists.existing.id_count as usize;
    let mut lineage = Lineage { sources, copied_version: 0 };
    if lists.existing.id_count == 0 && bar_count > 0 {
        let (table_digest, last_version) = compute_bar_digest(table).await?;
        lineage.copied_version = if table_digest == digest { last_version } else { 0 };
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

/// The bars of the table and those to restore, in equal partitions.
struct TakedownLists {
    existing: TakedownSpool,
    exported: TakedownSpool,
    related: Vec<(RelatedTable, TakedownSpool)>,
    is_target_related: bool,
}

/// What became of the takedowns of one related table.
#[derive(Clone, Default)]
struct SourceOutcome {
    bar_count: usize,
    /// The rows that stay.
    row_count: usize,
    first_row_id: Option<RowId>,
}

impl TakedownLists {
    /// Also adds to `outcomes`, which has an entry for each related table.
    async fn plan_partition(
        &self,
        snapshot: Option<&Snapshot>,
        partition: u64,
        outcomes: &mut [SourceOutcome],
    ) -> Result<BarPlan> {
        let read_takedowns =
            |spool: &TakedownSpool| block_in_place(|| spool.read_partition(partition));
        let mut plan = BarPlan::new(&read_takedowns(&self.existing)?);
        if let Some(id) =
            plan.add_takedowns(snapshot, read_takedowns(&self.exported)?).await?.first()
        {
            bail!("the export bars ID {id}, {ROW_CONFLICT_ADVICE}");
        }
        for ((source, spool), outcome) in self.related.iter().zip(outcomes) {
            let previous_count = plan.barred_ids.len();
            let row_ids = plan.add_takedowns(snapshot, read_takedowns(spool)?).await?;
            // Like any takedown in another table, it does not reach a copy that is visible already.
            if let Some(id) = row_ids.first().filter(|_| !self.is_target_related) {
                bail!(
                    "{} bars ID {id} of the export, {ROW_CONFLICT_ADVICE}",
                    describe_table(source)
                );
            }
            outcome.bar_count += plan.barred_ids.len() - previous_count;
            outcome.row_count += row_ids.len();
            outcome.first_row_id = row_ids.into_iter().chain(outcome.first_row_id.take()).min();
        }
        Ok(plan)
    }
}

/// Returns the digest of the IDs that `table` bars, and the version of its newest takedown or 0.
async fn compute_bar_digest(table: &Table) -> Result<(u64, u64)> {
    let (mut digest, mut last_version) = (0, 0);
    let mut pages = pin!(table.stream_takedowns(None, None));
    while let Some(page) = pages.try_next().await? {
        for takedown in page {
            last_version = takedown.version.max(last_version);
            digest = add_to_digest(digest, takedown.ids.iter());
        }
    }
    Ok((digest, last_version))
}

/// The digest of a set of IDs does not depend on their order.
fn add_to_digest<'a>(digest: u64, ids: impl Iterator<Item = RowIdRef<'a>>) -> u64 {
    ids.map(hash_id).fold(digest, u64::wrapping_add)
}
