//! The subcommands of `pinrank table` that change its columns.

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use pinrank_core::Metric;
use pinrank_core::api::{
    AddColumns, AddVectorColumn, ColumnDefinition, DropColumns, SetDefaultVectorColumn,
};

use super::connection::CommonOptions;
use super::parse_pair;
use super::write::WriteConditions;

#[derive(Subcommand)]
pub enum ColumnCommand {
    /// Append nullable columns, without rewriting any file.
    #[command(group = ArgGroup::new("added").required(true).multiple(true))]
    AddColumns {
        table: String,
        /// Columns with Arrow types, such as credit=Utf8 or 'tags=List(Utf8)'
        #[arg(group = "added", value_name = "NAME=TYPE", value_parser = parse_column)]
        columns: Vec<ColumnDefinition>,
        /// A blob column; may be repeated
        #[arg(long = "blob-column", group = "added", value_name = "NAME")]
        blob_columns: Vec<String>,
        /// A blob column that is written as s3:// URIs or absolute paths; may be repeated
        #[arg(long = "reference-column", group = "added", value_name = "NAME")]
        reference_columns: Vec<String>,
        #[command(flatten)]
        conditions: WriteConditions,
    },
    /// Append a vector column, such as for a new embedding model. `pinrank merge` fills it.
    AddVectorColumn {
        table: String,
        name: String,
        /// The number of components in a vector
        #[arg(long, value_name = "N")]
        dimension: usize,
        /// The similarity measure: cosine, dot or l2
        #[arg(long, default_value_t)]
        metric: Metric,
        #[command(flatten)]
        conditions: WriteConditions,
    },
    /// Choose the vector column that searches use by default. Every row must have its vector.
    SetDefaultVectorColumn {
        table: String,
        name: String,
        #[command(flatten)]
        conditions: WriteConditions,
    },
    /// Remove columns from later versions. Retained versions keep them.
    DropColumns {
        table: String,
        #[arg(required = true, value_name = "NAME")]
        columns: Vec<String>,
        #[command(flatten)]
        conditions: WriteConditions,
    },
}

impl ColumnCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        match self {
            Self::AddColumns { table, columns, blob_columns, reference_columns, conditions } => {
                let WriteConditions { request_id, base_version, table_id } = conditions;
                let action = AddColumns {
                    table,
                    columns,
                    blob_columns,
                    reference_columns,
                    request_id,
                    base_version,
                    table_id,
                };
                options.run_action(action).await
            }
            Self::AddVectorColumn { table, name, dimension, metric, conditions } => {
                let WriteConditions { request_id, base_version, table_id } = conditions;
                let action = AddVectorColumn {
                    table,
                    name,
                    dimension,
                    metric,
                    request_id,
                    base_version,
                    table_id,
                };
                options.run_action(action).await
            }
            Self::SetDefaultVectorColumn { table, name, conditions } => {
                let WriteConditions { request_id, base_version, table_id } = conditions;
                let action =
                    SetDefaultVectorColumn { table, name, request_id, base_version, table_id };
                options.run_action(action).await
            }
            Self::DropColumns { table, columns, conditions } => {
                let WriteConditions { request_id, base_version, table_id } = conditions;
                let action = DropColumns { table, columns, request_id, base_version, table_id };
                options.run_action(action).await
            }
        }
    }
}

pub(super) fn parse_column(text: &str) -> Result<ColumnDefinition> {
    parse_pair(text).map(|(name, data_type)| ColumnDefinition { name, data_type })
}
