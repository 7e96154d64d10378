//! The footer entries with which `import` recreates an exported table and detects a missing part.

use anyhow::{Context, Result, ensure};
use arrow::datatypes::{Fields, Schema};
use arrow::ipc::convert::try_schema_from_ipc_buffer;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::encode_arrow_schema;
use parquet::file::metadata::{FileMetaData, KeyValue};
use pinrank_core::api::{
    Lineage, SourceVersions, TableDescription, TableDisplay, VectorColumnDefinition,
};
use pinrank_core::{Metric, TableId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::takedowns::TakedownSummary;

const METADATA_KEY: &str = "pinrank.export";
/// The table's Arrow schema, which may have types that Parquet lacks.
const SCHEMA_KEY: &str = "pinrank.schema";
/// Version 1 has no takedowns. A release that would not find them refuses the version.
const FORMAT_VERSION: u64 = 4;

/// What defines a table besides its Arrow schema.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableDefinition {
    pub id_column: String,
    pub vector_column: String,
    pub metric: Metric,
    /// All vector columns, if there are several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vector_columns: Vec<VectorColumnDefinition>,
    pub blob_columns: Vec<String>,
    /// Those of `blob_columns` whose values are the records of references.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reference_columns: Vec<String>,
}

/// Equal in all files of one export.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExportMetadata {
    pub format_version: u64,
    pub table: String,
    pub table_id: TableId,
    pub version: u64,
    /// The number of rows in all files together.
    pub row_count: u64,
    /// `None` if they were omitted, and before format 4.
    pub takedowns: Option<TakedownSummary>,
    /// The sources in the table's lineage.
    #[serde(default)]
    pub sources: SourceVersions,
    /// The rest of that lineage, which release 0.3.0 ignores.
    #[serde(default)]
    lineage: Lineage,
    /// The columns that the web page shows.
    #[serde(default)]
    pub display: TableDisplay,
    #[serde(flatten)]
    pub definition: TableDefinition,
}

impl From<&TableDescription> for TableDefinition {
    fn from(description: &TableDescription) -> Self {
        let TableDescription {
            id_column,
            vector_column,
            metric,
            mut vector_columns,
            blob_columns,
            reference_columns,
            ..
        } = description.clone();
        if vector_columns.len() == 1 {
            vector_columns.clear();
        }
        Self { id_column, vector_column, metric, vector_columns, blob_columns, reference_columns }
    }
}

impl ExportMetadata {
    pub(super) fn new(
        description: &TableDescription,
        takedowns: Option<TakedownSummary>,
        mut lineage: Lineage,
    ) -> Self {
        let TableDescription { table_id, version, row_count, .. } = *description;
        Self {
            format_version: FORMAT_VERSION,
            table: description.table.clone(),
            table_id,
            version,
            row_count,
            takedowns,
            sources: std::mem::take(&mut lineage.sources),
            lineage,
            display: description.display.clone(),
            definition: description.into(),
        }
    }

    pub(super) fn encode(&self) -> KeyValue {
        KeyValue::new(METADATA_KEY.to_owned(), json!(self).to_string())
    }

    /// Returns the exported table and its sources, each with the version through which
    /// `takedowns`, the export's own, cover it.
    pub fn list_sources(&self, last_takedown_version: u64) -> SourceVersions {
        // The takedowns were listed after the rows' version was pinned.
        let listed_version = self.takedowns.as_ref().map_or(0, |summary| summary.version);
        let version = self.version.max(listed_version).max(last_takedown_version);
        let version = if self.format_version == 1 { 0 } else { version };
        self.get_lineage().list_sources(self.table_id, version)
    }

    /// Returns the lineage that the table had.
    pub fn get_lineage(&self) -> Lineage {
        Lineage { sources: self.sources.clone(), ..self.lineage.clone() }
    }

    /// Returns whether the format records the table's sources.
    pub fn has_sources(&self) -> bool {
        self.format_version >= 4
    }

    /// Returns `None` if `footer` is not that of an exported file.
    pub fn decode(footer: &FileMetaData) -> Result<Option<Self>> {
        let Some(text) = find_entry(footer, METADATA_KEY) else { return Ok(None) };
        let value: Value = text.parse().context(METADATA_KEY)?;
        let version = &value["format_version"];
        ensure!(
            version.as_u64().is_some_and(|version| (1..=FORMAT_VERSION).contains(&version)),
            "the export has format version {version}, but this release reads 1 to {FORMAT_VERSION}"
        );
        serde_json::from_value(value).context(METADATA_KEY)
    }
}

pub(super) fn encode_table_schema(schema: &Schema) -> KeyValue {
    KeyValue::new(SCHEMA_KEY.to_owned(), encode_arrow_schema(schema))
}

/// Returns the columns of the exported table, unless another program has rewritten the file.
pub fn decode_table_fields(footer: &FileMetaData) -> Result<Option<Fields>> {
    let text = find_entry(footer, SCHEMA_KEY).filter(|_| is_written_by_export(footer));
    let Some(text) = text else { return Ok(None) };
    Ok(Some(try_schema_from_ipc_buffer(&BASE64_STANDARD.decode(text)?)?.fields))
}

pub fn find_entry<'a>(footer: &'a FileMetaData, key: &str) -> Option<&'a str> {
    footer.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

/// Release 0.1.0 did not name itself as the writer.
pub fn is_written_by_export(footer: &FileMetaData) -> bool {
    footer.created_by().is_some_and(|name| name.starts_with("pinrank "))
}

/// Like [`is_written_by_export`], but includes the exports of release 0.1.0.
pub fn is_original_export(footer: &FileMetaData) -> bool {
    is_written_by_export(footer)
        || footer.created_by().is_some_and(|name| name.starts_with("parquet-rs "))
            && find_entry(footer, METADATA_KEY).is_some()
            && find_entry(footer, SCHEMA_KEY).is_none()
}
