//! `pinrank delete` and `update`.

use anyhow::{Context, Result, ensure};
use arrow::datatypes::DataType;
use clap::{ArgGroup, Args};
use pinrank_client::Table;
use pinrank_core::api::{Acknowledgment, Delete, Update};
use pinrank_core::{TableId, parse_exact_json};
use serde_json::{Map, Value, json};

use super::connection::CommonOptions;
use super::ids::IdOptions;
use super::output::print_result;
use super::parse_pair;

#[derive(Args)]
pub struct DeleteCommand {
    #[command(flatten)]
    write: WriteOptions,
}

#[derive(Args)]
#[command(group = ArgGroup::new("values").required(true).multiple(true))]
pub struct UpdateCommand {
    /// A new value: plain text, JSON for a list, struct or map, base64 for binary; may be repeated
    #[arg(long, group = "values", value_name = "COLUMN=VALUE", value_parser = parse_pair)]
    set: Vec<(String, String)>,
    /// A column to set to null; may be repeated
    #[arg(long, group = "values", value_name = "COLUMN")]
    set_null: Vec<String>,
    #[command(flatten)]
    write: WriteOptions,
}

#[derive(Args)]
#[command(group = ArgGroup::new("rows").required(true).multiple(true).args(["ids", "ids_file", "filter"]))]
struct WriteOptions {
    /// The table's name
    table: String,
    #[command(flatten)]
    id_options: IdOptions,
    /// Select rows by a SQL predicate; with IDs, a row must satisfy both
    #[arg(long = "where", value_name = "PREDICATE")]
    filter: Option<String>,
    /// Count the selected rows and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    conditions: WriteConditions,
}

#[derive(Args)]
pub struct WriteConditions {
    /// Makes a repeat within an hour return the first result and change nothing
    #[arg(long, value_name = "TEXT")]
    pub request_id: Option<String>,
    /// Fail if something that the write replaces has changed since this version
    #[arg(long, value_name = "VERSION", requires = "table_id")]
    pub base_version: Option<u64>,
    /// Fail unless the table has this ID, which `table describe` prints
    #[arg(long, value_name = "ID")]
    pub table_id: Option<TableId>,
}

impl DeleteCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let WriteOptions { table, id_options, filter, dry_run, conditions } = self.write;
        let WriteConditions { request_id, base_version, table_id } = conditions;
        let client = options.connect().await?;
        let ids = id_options.load_ids(&client, &table).await?;
        let action = Delete { table, ids, filter, request_id, base_version, table_id, dry_run };
        print_acknowledgment(client.call_action(&action).await?, dry_run, options)
    }
}

impl UpdateCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let WriteOptions { table, id_options, filter, dry_run, conditions } = self.write;
        let WriteConditions { request_id, base_version, table_id } = conditions;
        let client = options.connect().await?;
        let ids = id_options.load_ids(&client, &table).await?;
        let schema = Table::new(client.clone(), &table).get_schema().await?;
        let mut values = Map::from_iter(self.set_null.into_iter().map(|name| (name, Value::Null)));
        for (name, text) in self.set {
            ensure!(!values.contains_key(&name), "column '{name}' is set twice");
            // The server parses every other type from text, without rounding.
            let value = match schema.field_with_name(&name).map(|field| field.data_type()) {
                Ok(data_type) if data_type.is_nested() || data_type == &DataType::Boolean => {
                    parse_exact_json("--set", &text).with_context(|| {
                        format!("column '{name}' needs a JSON value of type {data_type}")
                    })?
                }
                _ => Value::String(text),
            };
            values.insert(name, value);
        }
        let action =
            Update { table, ids, filter, values, request_id, base_version, table_id, dry_run };
        print_acknowledgment(client.call_action(&action).await?, dry_run, options)
    }
}

fn print_acknowledgment(
    acknowledgment: Acknowledgment,
    dry_run: bool,
    options: &CommonOptions,
) -> Result<()> {
    let mut result = json!(acknowledgment);
    if dry_run {
        result["dry_run"] = true.into();
    }
    print_result(&result, options.is_json)
}
