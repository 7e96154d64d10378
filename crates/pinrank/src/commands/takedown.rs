//! `pinrank take-down`, `lift-takedown` and `list-takedowns`.

use anyhow::Result;
use clap::Args;
use pinrank_client::Table;
use pinrank_core::TableId;
use pinrank_core::api::{LiftTakedown, TakeDown};

use super::connection::CommonOptions;
use super::output::print_result;
use super::write::{IdOptions, WriteConditions};

#[derive(Args)]
#[command(mut_group("id_list", |group| group.required(true)))]
pub struct TakeDownCommand {
    /// The table's name
    table: String,
    #[command(flatten)]
    id_options: IdOptions,
    /// Why, for list-takedowns
    #[arg(long, value_name = "TEXT", default_value = "")]
    reason: String,
    #[command(flatten)]
    conditions: WriteConditions,
}

#[derive(Args)]
#[command(mut_group("id_list", |group| group.required(true)))]
pub struct LiftTakedownCommand {
    /// The table's name
    table: String,
    #[command(flatten)]
    id_options: IdOptions,
}

#[derive(Args)]
pub struct ListTakedownsCommand {
    /// The table's name
    table: String,
    #[command(flatten)]
    id_options: IdOptions,
    /// List those of the dropped table that had this ID; see `table list-dropped`
    #[arg(long, value_name = "ID")]
    dropped_table_id: Option<TableId>,
}

impl TakeDownCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let Self {
            table,
            id_options,
            reason,
            conditions: WriteConditions { request_id, base_version, table_id },
        } = self;
        let ids = id_options.load_ids()?.unwrap_or_default();
        options
            .run_action(TakeDown { table, ids, reason, request_id, base_version, table_id })
            .await
    }
}

impl LiftTakedownCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let ids = self.id_options.load_ids()?.unwrap_or_default();
        options.run_action(LiftTakedown { table: self.table, ids, request_id: None }).await
    }
}

impl ListTakedownsCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let ids = self.id_options.load_ids()?;
        let table = Table::new(options.connect().await?, &self.table);
        let list = match self.dropped_table_id {
            Some(table_id) => table.list_dropped_takedowns(table_id, ids).await?,
            None => table.list_takedowns(ids).await?,
        };
        print_result(&list, options.is_json)
    }
}
