//! The takedowns of an export: one Parquet file, whose checksum is in the footer of every part.
//!
//! It lies beside the parts of a directory, and inside a single-file export, where no reader looks.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::iter::repeat_n;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, UInt64Array};
use arrow::datatypes::UInt64Type;
use bytes::Bytes;
use futures::TryStreamExt;
use itertools::izip;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::Compression;
use parquet::file::metadata::{FileMetaData, KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::Length;
use pinrank_client::Table;
use pinrank_core::api::TakedownInfo;
use pinrank_core::{IdType, RowIds, RowIdsBuilder};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::task::block_in_place;

use super::checksum::HashingFile;
use super::metadata::{ExportMetadata, find_entry, is_written_by_export};
use super::parts::MAX_ROW_GROUP_BYTES;
use crate::commands::input::{Contents, InputFile};

/// Readers of a directory skip a name with `_`, and the pattern `*.parquet` does not match it.
pub const TAKEDOWN_FILE_NAME: &str = "_takedowns";
/// The bytes of a part that hold the takedowns: Parquet, or JSON in format 3.
const RANGE_KEY: &str = "pinrank.takedowns_range";
/// That JSON itself, in format 2.
const JSON_KEY: &str = "pinrank.takedowns";
const BATCH_ROW_COUNT: usize = 8192;

/// Identifies the takedown file. An export has none if `id_count` is 0.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TakedownSummary {
    pub id_count: u64,
    blake3: String,
}

/// Writes and syncs the takedowns of `table`, one page at a time.
pub(super) async fn write_takedown_file(table: &Table, path: &Path) -> Result<TakedownSummary> {
    let id_type = table.describe().await?.id_type;
    let properties = WriterProperties::builder()
        .set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES))
        .set_compression(Compression::SNAPPY);
    let (file, schema) = (File::create_new(path)?, create_batch(id_type, &[])?.schema());
    let mut writer = ArrowWriter::try_new(file, schema, Some(properties.build()))?;
    let mut id_count = 0;
    let mut pages = pin!(table.stream_takedowns(None, None));
    while let Some(page) = pages.try_next().await? {
        let batch = create_batch(id_type, &page)?;
        id_count += batch.num_rows() as u64;
        block_in_place(|| writer.write(&batch))?;
    }
    block_in_place(|| {
        writer.into_inner()?.sync_all()?;
        let hash = blake3::Hasher::new().update_reader(File::open(path)?)?.finalize();
        Ok(TakedownSummary { id_count, blake3: hash.to_string() })
    })
}

fn create_batch(id_type: IdType, takedowns: &[TakedownInfo]) -> Result<RecordBatch> {
    let rows = Vec::from_iter(takedowns.iter().flat_map(|info| repeat_n(info, info.ids.len())));
    let columns: [(_, ArrayRef); 3] = [
        ("id", RowIds::concat(takedowns.iter().map(|info| &info.ids)).to_array(id_type)),
        ("version", Arc::new(UInt64Array::from_iter_values(rows.iter().map(|row| row.version)))),
        ("reason", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row.reason)))),
    ];
    Ok(RecordBatch::try_from_iter(columns)?)
}

/// Copies the takedown file at `path` into a part. Must precede the first row.
pub(super) fn embed_takedown_file(
    writer: &mut ArrowWriter<HashingFile>,
    path: &Path,
) -> Result<()> {
    let (start, mut reader) = (writer.bytes_written(), BufReader::new(File::open(path)?));
    while let bytes @ [_, ..] = reader.fill_buf()? {
        writer.write_all(bytes)?;
        let length = bytes.len();
        reader.consume(length);
    }
    let range = json!(start..writer.bytes_written()).to_string();
    writer.append_key_value_metadata(KeyValue::new(RANGE_KEY.to_owned(), range));
    Ok(())
}

/// Returns the takedowns of `export`, of which `part` is a file. Format 1 has none.
pub fn read_takedowns(export: &ExportMetadata, part: &InputFile) -> Result<Vec<TakedownInfo>> {
    const OMITTED_MESSAGE: &str = "it was made with --omit-takedowns";
    let file = part.open()?;
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&file)?;
    let footer = metadata.file_metadata();
    let range = find_entry(footer, RANGE_KEY).map(serde_json::from_str::<Range<u64>>);
    match (export.format_version, range.transpose().context(RANGE_KEY)?) {
        (1, _) => Ok(Vec::new()),
        (2 | 3, None) => {
            let json = find_entry(footer, JSON_KEY).context(OMITTED_MESSAGE)?;
            serde_json::from_str(json).context(JSON_KEY)
        }
        (3, Some(range)) if range.end.checked_sub(range.start) == Some("[]".len() as u64) => {
            Ok(Vec::new())
        }
        (3, Some(range)) => {
            serde_json::from_slice(&read_range(&file, footer, range)?).context(RANGE_KEY)
        }
        (_, range) => {
            let summary = export.takedowns.as_ref().context(OMITTED_MESSAGE)?;
            if summary.id_count == 0 {
                return Ok(Vec::new());
            }
            let path = part.path.with_file_name(TAKEDOWN_FILE_NAME);
            let bytes = match range {
                Some(range) => read_range(&file, footer, range)?,
                None => {
                    (part.open_sibling(&path).and_then(|file| Ok(file.read_range(0..file.len())?)))
                        .with_context(|| path.display().to_string())?
                }
            };
            ensure!(
                blake3::hash(&bytes).to_string() == summary.blake3,
                "{} is damaged or belongs to another export: it does not match the checksum in the part",
                path.display()
            );
            decode_takedown_file(bytes.into())
        }
    }
}

fn read_range(file: &Contents, footer: &FileMetaData, range: Range<u64>) -> Result<Vec<u8>> {
    if !is_written_by_export(footer) {
        bail!("another program has rewritten the file without them");
    }
    Ok(file.read_range(range)?)
}

fn decode_takedown_file(bytes: Bytes) -> Result<Vec<TakedownInfo>> {
    let mut takedowns = Vec::<(u64, String, RowIdsBuilder)>::new();
    for batch in ParquetRecordBatchReader::try_new(bytes, BATCH_ROW_COUNT)? {
        let batch = batch?;
        let id_type =
            batch.column_by_name("id").and_then(|ids| IdType::from_data_type(ids.data_type()));
        let schema = create_batch(id_type.unwrap_or_default(), &[])?.schema();
        ensure!(batch.schema().fields() == schema.fields(), "the takedowns have unknown columns");
        let ids = RowIds::from_array(&batch["id"]);
        let versions = batch["version"].as_primitive::<UInt64Type>().values();
        for (id, &version, reason) in
            izip!(ids.iter(), versions, batch["reason"].as_string::<i32>())
        {
            let reason = reason.unwrap_or_default();
            if takedowns.last().is_none_or(|last| (last.0, &*last.1) != (version, reason)) {
                takedowns.push((version, reason.into(), RowIdsBuilder::default()));
            }
            takedowns.last_mut().expect("it is not empty").2.push(id);
        }
    }
    let finish_takedown = |(version, reason, ids): (_, _, RowIdsBuilder)| TakedownInfo {
        version,
        reason,
        ids: ids.finish(),
    };
    Ok(takedowns.into_iter().map(finish_takedown).collect())
}
