//! The footer entry with which `import` recreates an exported table and detects a missing part.

use anyhow::{Context, Result, ensure};
use parquet::file::metadata::{FileMetaData, KeyValue};
use pinrank_core::api::TableDescription;
use pinrank_core::{Metric, TableId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const METADATA_KEY: &str = "pinrank.export";
const FORMAT_VERSION: u32 = 1;

/// What defines a table besides its Arrow schema.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableDefinition {
    pub id_column: String,
    pub vector_column: String,
    pub metric: Metric,
    pub blob_columns: Vec<String>,
}

/// Equal in all files of one export.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExportMetadata {
    pub table: String,
    pub table_id: TableId,
    pub version: u64,
    /// The number of rows in all files together.
    pub row_count: u64,
    #[serde(flatten)]
    pub definition: TableDefinition,
}

impl From<&TableDescription> for TableDefinition {
    fn from(description: &TableDescription) -> Self {
        let TableDescription { id_column, vector_column, metric, blob_columns, .. } =
            description.clone();
        Self { id_column, vector_column, metric, blob_columns }
    }
}

impl ExportMetadata {
    pub(super) fn new(description: &TableDescription) -> Self {
        let TableDescription { table_id, version, row_count, .. } = *description;
        Self {
            table: description.table.clone(),
            table_id,
            version,
            row_count,
            definition: description.into(),
        }
    }

    pub(super) fn encode(&self) -> KeyValue {
        let mut value = json!(self);
        value["format_version"] = FORMAT_VERSION.into();
        KeyValue::new(METADATA_KEY.to_owned(), value.to_string())
    }

    /// Returns `None` if `footer` is not that of an exported file.
    pub fn decode(footer: &FileMetaData) -> Result<Option<Self>> {
        let mut entries = footer.key_value_metadata().into_iter().flatten();
        let Some(entry) = entries.find(|entry| entry.key == METADATA_KEY) else { return Ok(None) };
        let value: Value =
            entry.value.as_deref().unwrap_or_default().parse().context(METADATA_KEY)?;
        let version = &value["format_version"];
        ensure!(
            version == FORMAT_VERSION,
            "the export has format version {version}, but this release reads {FORMAT_VERSION}"
        );
        serde_json::from_value(value).context(METADATA_KEY)
    }
}
