//! Collects the takedowns that apply to an export: its own, and the later ones of the tables in
//! this cluster that are related to it. See journal/dropped-takedowns.md.

use std::pin::pin;

use anyhow::{Context, Result, bail};
use futures::TryStreamExt;
use pinrank_client::{Client, Table};
use pinrank_core::TableId;
use pinrank_core::api::{ListRelatedTables, RelatedTable, SourceVersions, TakedownGap};
use tokio::task::block_in_place;

use super::spool::TakedownSpool;
use crate::commands::export::{ExportMetadata, read_takedowns};
use crate::commands::input::InputFile;
use crate::commands::output::print_message;

/// The takedowns that apply to one export.
#[derive(Default)]
pub(in crate::commands::import) struct ExportTakedowns {
    pub(super) exported: TakedownSpool,
    /// The versions that `exported` covers.
    pub(super) sources: SourceVersions,
    /// Each related table but the target, with the takedowns that `exported` may lack.
    pub(super) related: Vec<(RelatedTable, TakedownSpool)>,
    /// Whether the target is one of the related tables, so that its rows may be the export's.
    pub(super) is_target_related: bool,
    pub(super) is_omitted: bool,
}

impl ExportTakedowns {
    pub(super) fn omit(export: &ExportMetadata) -> Self {
        let sources = export.list_sources(0).into_keys().map(|id| (id, 0)).collect();
        Self { sources, is_omitted: true, ..Self::default() }
    }

    /// `file` is a part of `export`.
    pub(super) async fn collect(
        client: &Client,
        target_name: &str,
        export: &ExportMetadata,
        file: &InputFile,
    ) -> Result<Self> {
        let mut exported = TakedownSpool::default();
        block_in_place(|| read_takedowns(export, file, |page| exported.append_page(page)))
            .with_context(|| {
                format!(
                    "cannot read the takedowns of the export {} (--omit-takedowns imports its rows \
                 without any, also those that were taken down)",
                    file.path.display()
                )
            })?;
        if export.format_version == 1 {
            print_message(format_args!(
                "The export {} has format 1, which does not record takedowns.",
                file.path.display()
            ));
        }
        let mut takedowns = Self {
            sources: export.list_sources(exported.last_version),
            exported,
            ..Self::default()
        };
        takedowns.add_related_tables(client, target_name, export).await.with_context(|| {
            format!(
                "cannot read the takedowns that followed the export of table '{}' \
                 (--omit-takedowns imports its rows without any takedown)",
                export.table
            )
        })?;
        Ok(takedowns)
    }

    async fn add_related_tables(
        &mut self,
        client: &Client,
        target_name: &str,
        export: &ExportMetadata,
    ) -> Result<()> {
        let source_ids = self.sources.keys().copied().collect();
        let action = ListRelatedTables { table: target_name.to_owned(), source_ids };
        let tables = client.call_action(&action).await?.tables;
        for table in &tables {
            if !table.is_dropped && table.table == target_name {
                self.is_target_related = true;
                continue;
            }
            let covered_version = table.get_covered_version(&self.sources, &tables);
            check_gap(table, covered_version)?;
            // All current takedowns of the exported table apply, so its versions need not be
            // trusted: a restore of the catalog reuses them.
            let skipped_version =
                if table.table_id == export.table_id { 0 } else { covered_version };
            let takedowns = list_later_takedowns(client, table, skipped_version)
                .await
                .with_context(|| describe_table(table))?;
            self.related.push((table.clone(), takedowns));
        }
        Ok(())
    }
}

fn check_gap(table: &RelatedTable, covered_version: u64) -> Result<()> {
    let Some(TakedownGap { last_version, cause }) = &table.gap else { return Ok(()) };
    if last_version.is_none_or(|version| version > covered_version) {
        let RelatedTable { table: name, table_id, .. } = table;
        bail!(
            "some takedowns of {} are unreadable ({cause}); repair that file, or save the others \
             with `pinrank list-takedowns {name} --dropped-table-id {table_id}`, run `pinrank table \
             discard-takedowns {name} {table_id} --yes`, and apply them again after the import",
            describe_table(table)
        );
    }
    Ok(())
}

async fn list_later_takedowns(
    client: &Client,
    table: &RelatedTable,
    version: u64,
) -> Result<TakedownSpool> {
    let handle = Table::new(client.clone(), &table.table).with_table_id(table.table_id);
    spool_takedowns(&handle, table.is_dropped.then_some(table.table_id), version).await
}

/// Returns the takedowns of `table` after `version`.
pub(super) async fn spool_takedowns(
    table: &Table,
    dropped_table_id: Option<TableId>,
    version: u64,
) -> Result<TakedownSpool> {
    let (mut pages, mut spool) =
        (pin!(table.stream_takedowns(None, dropped_table_id)), TakedownSpool::default());
    while let Some(page) = pages.try_next().await? {
        let later_count = page.partition_point(|takedown| takedown.version > version);
        block_in_place(|| spool.append_page(&page[..later_count]))?;
        if later_count < page.len() {
            break;
        }
    }
    Ok(spool)
}

pub(super) fn describe_table(table: &RelatedTable) -> String {
    let state = if table.is_dropped { "dropped " } else { "" };
    format!("{state}table '{}' with ID {}", table.table, table.table_id)
}
