//! The table of an import: an existing one, or one that the options and the input define.

use std::fmt::Display;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Fields};
use clap::Args;
use itertools::Itertools;
use pinrank_client::{Client, Table};
use pinrank_core::api::{CreateTable, TableDescription};
use pinrank_core::{ErrorCode, Metric, TableSchema};

use super::blobs::{BlobLoader, BlobOptions};
use super::survey::Survey;
use crate::commands::export::TableDefinition;
use crate::commands::input::{ColumnHints, Split, replace_null_types};
use crate::commands::table::{DEFAULT_ID_COLUMN, DEFAULT_VECTOR_COLUMN};

#[derive(Args, Clone)]
#[command(next_help_heading = "Options for a new table")]
pub(super) struct TableOptions {
    /// The ID column [default: id]
    #[arg(long, value_name = "NAME")]
    id_column: Option<String>,
    /// The vector column [default: the only list of floats; embedding for .npy]
    #[arg(long, value_name = "NAME")]
    vector_column: Option<String>,
    /// The similarity measure: cosine, dot or l2 [default: cosine]
    #[arg(long)]
    metric: Option<Metric>,
    /// A binary column to store on disk instead of in memory; may be repeated
    #[arg(long = "blob-column", value_name = "NAME")]
    blob_columns: Vec<String>,
}

impl TableOptions {
    /// Fails if an option differs from the existing table, on which it could have no effect.
    fn check_table(&self, table: &TableDefinition) -> Result<()> {
        fn check_option<T: PartialEq + Display>(
            name: &str,
            given: &Option<T>,
            actual: &T,
        ) -> Result<()> {
            match given {
                Some(given) if given != actual => {
                    bail!("{name} is {given}, but the existing table has {actual}")
                }
                _ => Ok(()),
            }
        }
        if let Some(name) = self.blob_columns.iter().find(|name| !table.blob_columns.contains(name))
        {
            bail!("'{name}' is not a blob column of the existing table");
        }
        check_option("--id-column", &self.id_column, &table.id_column)?;
        check_option("--vector-column", &self.vector_column, &table.vector_column)?;
        check_option("--metric", &self.metric, &table.metric)
    }

    fn apply_defaults(&mut self, defaults: TableDefinition) {
        self.id_column.get_or_insert(defaults.id_column);
        self.vector_column.get_or_insert(defaults.vector_column);
        self.metric.get_or_insert(defaults.metric);
        self.blob_columns.extend(defaults.blob_columns);
    }
}

pub(super) struct Target {
    client: Client,
    table: Table,
    options: TableOptions,
    existing: Option<(TableDescription, TableSchema)>,
}

impl Target {
    /// Completes `options` from the existing table, or else from the metadata of an export.
    pub async fn find(
        client: &Client,
        name: &str,
        options: &TableOptions,
        blob_options: &BlobOptions,
        splits: &[Split],
    ) -> Result<Self> {
        let (table, mut options) = (Table::new(client.clone(), name), options.clone());
        options
            .blob_columns
            .extend(blob_options.references.iter().map(|reference| reference.blob_column.clone()));
        let existing = match load_table(&table).await {
            Err(error) if error.code == ErrorCode::NotFound => None,
            outcome => Some(outcome?),
        };
        if let Some((description, _)) = &existing {
            options.check_table(&description.into())?;
            options.apply_defaults(description.into());
        } else if let Some(export) = splits.iter().find_map(|split| split.file.export.as_ref()) {
            options.apply_defaults(export.definition.clone());
        }
        Ok(Self { client: client.clone(), table, options, existing })
    }

    pub fn get_id_column(&self) -> &str {
        self.options.id_column.as_deref().unwrap_or(DEFAULT_ID_COLUMN)
    }

    /// JSON is decoded with the table's types, because a write never casts text to another type.
    pub fn create_hints(&self, survey: &Survey) -> Result<ColumnHints> {
        let id_column = self.get_id_column().to_owned();
        let vector_column = match &self.options.vector_column {
            Some(name) => name.clone(),
            None if survey.json_fields.is_empty() => DEFAULT_VECTOR_COLUMN.to_owned(),
            None => find_vector_column(&survey.json_fields)?,
        };
        let find_table_type = |name| {
            Some(
                self.existing
                    .as_ref()?
                    .1
                    .arrow_schema()
                    .field_with_name(name)
                    .ok()?
                    .data_type()
                    .clone(),
            )
        };
        let json_fields = survey.json_fields.iter().map(|field| {
            let data_type = match field.name() {
                name if *name == id_column => Some(DataType::Int64),
                name if *name == vector_column => Some(DataType::new_list(DataType::Float64, true)),
                name if self.options.blob_columns.contains(name) => Some(DataType::LargeBinary),
                name => find_table_type(name),
            };
            data_type.map_or_else(
                || replace_null_types(field),
                |data_type| Field::new(field.name(), data_type, true),
            )
        });
        Ok(ColumnHints { json_fields: json_fields.collect(), id_column, vector_column })
    }

    /// Creates the table from the first rows of the input, unless it exists.
    pub async fn open_table(
        self,
        survey: &Survey,
        hints: &ColumnHints,
        blob_loader: Option<&BlobLoader>,
    ) -> Result<(TableDescription, TableSchema)> {
        if let Some(existing) = self.existing {
            return Ok(existing);
        }
        let split = &survey
            .splits
            .iter()
            .find_or_first(|split| !split.rows.is_empty())
            .context("there is no input")?
            .split;
        self.create_table(split, hints, blob_loader)
            .await
            .map_err(|error| split.file.locate_error(error))?;
        let (description, schema) = load_table(&self.table).await?;
        self.options.check_table(&(&description).into())?;
        Ok((description, schema))
    }

    async fn create_table(
        &self,
        split: &Split,
        hints: &ColumnHints,
        blob_loader: Option<&BlobLoader>,
    ) -> Result<()> {
        let mut batch = split.read_batches(hints)?.next().context("the file has no schema")??;
        ensure!(batch.num_columns() > 0, "the file has no rows from which to create the table");
        if let Some(loader) = blob_loader {
            batch = loader.append_blobs(&batch, 0, 0).await?;
        }
        let TableOptions { vector_column, metric, blob_columns, .. } = self.options.clone();
        let vector_column =
            vector_column.map_or_else(|| find_vector_column(batch.schema_ref().fields()), Ok)?;
        let (dimension, metric) =
            (TableSchema::infer_dimension(&batch, &vector_column), metric.unwrap_or_default());
        // Invalid first rows usually mean wrong options, which must not leave a table behind.
        let schema = TableSchema::new(
            batch.schema_ref(),
            &hints.id_column,
            &vector_column,
            dimension,
            metric,
            &blob_columns,
        )?;
        schema.normalize_batch(&batch, 0)?;

        let (table, id_column) = (self.table.name().to_owned(), Some(hints.id_column.clone()));
        let definition = CreateTable {
            table,
            id_column,
            vector_column,
            dimension,
            metric,
            blob_columns,
            request_id: None,
        };
        match self
            .client
            .create_table(definition, RecordBatch::new_empty(schema.arrow_schema().clone()))
            .await
        {
            // Imports on several machines may race to create one table.
            Err(error) if error.code != ErrorCode::AlreadyExists => Err(error.into()),
            _ => Ok(()),
        }
    }
}

async fn load_table(table: &Table) -> pinrank_core::Result<(TableDescription, TableSchema)> {
    let (description, schema) = tokio::try_join!(table.describe(), table.get_schema())?;
    let TableDescription { id_column, vector_column, metric, blob_columns, .. } = &description;
    let schema = TableSchema::new(&schema, id_column, vector_column, None, *metric, blob_columns)?;
    Ok((description, schema))
}

/// Returns the only list of floats or, if there is none, the only list of integers.
fn find_vector_column(fields: &Fields) -> Result<String> {
    for is_component in [DataType::is_floating, DataType::is_integer] {
        let candidates = fields.iter().filter(|field| match field.data_type() {
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                is_component(item.data_type())
            }
            _ => false,
        });
        match candidates.map(|field| field.name()).at_most_one() {
            Ok(Some(name)) => return Ok(name.clone()),
            Ok(None) => {}
            Err(mut names) => bail!(
                "several columns could be the vector ({}); pass --vector-column",
                names.join(", ")
            ),
        }
    }
    bail!("there is no vector column: no column is a list of numbers")
}
