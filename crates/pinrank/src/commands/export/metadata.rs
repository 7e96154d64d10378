//! The footer entries with which `import` recreates an exported table and detects a missing part.

use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use arrow::datatypes::{Fields, Schema};
use arrow::ipc::convert::try_schema_from_ipc_buffer;
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::{ArrowWriter, encode_arrow_schema};
use parquet::file::metadata::{FileMetaData, KeyValue, ParquetMetaDataReader};
use pinrank_core::api::{TableDescription, TakedownInfo};
use pinrank_core::{Metric, TableId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::checksum::HashingFile;

const METADATA_KEY: &str = "pinrank.export";
/// The table's Arrow schema, which may have types that Parquet lacks.
const SCHEMA_KEY: &str = "pinrank.schema";
/// The bytes of the file that hold all takedowns as JSON. Every file has them, so that a partial
/// import restores them too. They are outside the footer, whose size other readers limit.
const TAKEDOWNS_RANGE_KEY: &str = "pinrank.takedowns_range";
/// That JSON itself, in format version 2.
const TAKEDOWNS_KEY: &str = "pinrank.takedowns";
/// Version 1 has no takedowns. A release that would not find them refuses the version.
const FORMAT_VERSION: u64 = 3;

/// What defines a table besides its Arrow schema.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableDefinition {
    pub id_column: String,
    pub vector_column: String,
    pub metric: Metric,
    pub blob_columns: Vec<String>,
    /// Those of `blob_columns` whose values are the records of references.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reference_columns: Vec<String>,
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
        let TableDescription {
            id_column,
            vector_column,
            metric,
            blob_columns,
            reference_columns,
            ..
        } = description.clone();
        Self { id_column, vector_column, metric, blob_columns, reference_columns }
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

/// Must precede the first row.
pub(super) fn write_takedowns(writer: &mut ArrowWriter<HashingFile>, json: &[u8]) -> Result<()> {
    let range = json!(writer.bytes_written()..writer.bytes_written() + json.len());
    writer.append_key_value_metadata(KeyValue::new(
        TAKEDOWNS_RANGE_KEY.to_owned(),
        range.to_string(),
    ));
    Ok(writer.write_all(json)?)
}

/// Returns `None` if the exported `file` does not record takedowns.
pub fn read_takedowns(mut file: &File) -> Result<Option<Vec<TakedownInfo>>> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(file)?;
    let footer = metadata.file_metadata();
    // A program that rewrites the file may keep the entry, but not the bytes.
    let Some(text) =
        find_entry(footer, TAKEDOWNS_RANGE_KEY).filter(|_| is_written_by_export(footer))
    else {
        let takedowns = find_entry(footer, TAKEDOWNS_KEY).map(serde_json::from_str);
        return takedowns.transpose().context(TAKEDOWNS_KEY);
    };
    let range: Range<u64> = serde_json::from_str(text).context(TAKEDOWNS_RANGE_KEY)?;
    file.seek(SeekFrom::Start(range.start))?;
    let reader = BufReader::new(file.take(range.end.saturating_sub(range.start)));
    serde_json::from_reader(reader).map(Some).context(TAKEDOWNS_RANGE_KEY)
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
