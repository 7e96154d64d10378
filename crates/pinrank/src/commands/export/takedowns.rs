//! The takedowns of an export: one Parquet file, whose checksum is in the footer of every part.
//!
//! It lies beside the parts of a directory, and inside a single-file export, where no reader looks.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::iter::repeat_n;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray, UInt64Array};
use arrow::datatypes::UInt64Type;
use futures::TryStreamExt;
use itertools::{Itertools, izip};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::Compression;
use parquet::file::metadata::{FileMetaData, KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::Length;
use pinrank_client::Table;
use pinrank_core::api::{TableDescription, TakedownInfo};
use pinrank_core::{IdType, RowIds};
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
const BATCH_ROW_COUNT: usize = 65_536;

/// Identifies the takedown file. An export has none if `id_count` is 0.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TakedownSummary {
    pub id_count: u64,
    blake3: String,
    /// The table's latest version before they were listed. Release 0.3.0 stores none.
    #[serde(default)]
    pub version: u64,
}

/// Writes and syncs the takedowns of `table`, one page at a time.
pub(super) async fn write_takedown_file(table: &Table, path: &Path) -> Result<TakedownSummary> {
    let TableDescription { id_type, version, .. } = table.describe().await?;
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
        Ok(TakedownSummary { id_count, blake3: hash.to_string(), version })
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

/// Passes the takedowns of `export`, of which `part` is a file, to `add_page`. Format 1 has none.
pub fn read_takedowns(
    export: &ExportMetadata,
    part: &InputFile,
    mut add_page: impl FnMut(&[TakedownInfo]) -> Result<()>,
) -> Result<()> {
    const OMITTED_MESSAGE: &str = "it was made with --omit-takedowns";
    let file = part.open()?;
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&file)?;
    let footer = metadata.file_metadata();
    let range = find_entry(footer, RANGE_KEY).map(serde_json::from_str::<Range<u64>>);
    match (export.format_version, range.transpose().context(RANGE_KEY)?) {
        (1, _) => Ok(()),
        (2 | 3, None) => {
            let json = find_entry(footer, JSON_KEY).context(OMITTED_MESSAGE)?;
            let takedowns: Vec<_> = serde_json::from_str(json).context(JSON_KEY)?;
            check_integer_ids(export, part, &takedowns).and_then(|()| add_page(&takedowns))
        }
        (3, Some(range)) if range.end.checked_sub(range.start) == Some("[]".len() as u64) => Ok(()),
        (3, Some(range)) => {
            check_embedded_range(&file, footer, &range)?;
            let takedowns: Vec<_> =
                serde_json::from_slice(&file.read_range(range)?).context(RANGE_KEY)?;
            check_integer_ids(export, part, &takedowns).and_then(|()| add_page(&takedowns))
        }
        (_, range) => {
            let summary = export.takedowns.as_ref().context(OMITTED_MESSAGE)?;
            if summary.id_count == 0 {
                return Ok(());
            }
            // In the caches of DVC and Hugging Face, only the symlinks lie side by side.
            let listed_path = part.listed_path.with_file_name(TAKEDOWN_FILE_NAME);
            let path = match listed_path.exists() {
                true => listed_path,
                false => part.path.with_file_name(TAKEDOWN_FILE_NAME),
            };
            let copy = match range {
                Some(range) => {
                    check_embedded_range(&file, footer, &range)?;
                    copy_range(&file, range)?
                }
                None => {
                    (part.open_sibling(&path).and_then(|file| copy_range(&file, 0..file.len())))
                        .with_context(|| path.display().to_string())?
                }
            };
            ensure!(
                blake3::Hasher::new().update_reader(&copy)?.finalize().to_string()
                    == summary.blake3,
                "{} is damaged or belongs to another export: it does not match the checksum in the part",
                path.display()
            );
            let mut batches = ParquetRecordBatchReader::try_new(copy, BATCH_ROW_COUNT)?;
            batches.try_for_each(|batch| add_page(&decode_batch(&batch?)?))
        }
    }
}

/// The releases that wrote formats 2 and 3 parsed every barred ID as an integer.
fn check_integer_ids(
    export: &ExportMetadata,
    part: &InputFile,
    takedowns: &[TakedownInfo],
) -> Result<()> {
    let id_field = part.fields.find(&export.definition.id_column);
    ensure!(
        takedowns.is_empty() || id_field.is_none_or(|(_, field)| field.data_type().is_integer()),
        "release 0.2.0 or an earlier one wrote its barred string IDs as integers, so 7 may stand \
         for '007'; export the table again with this release"
    );
    Ok(())
}

fn check_embedded_range(file: &Contents, footer: &FileMetaData, range: &Range<u64>) -> Result<()> {
    ensure!(is_written_by_export(footer), "another program has rewritten the file without them");
    Ok(file.check_range(range)?)
}

/// Returns a temporary file, so that the bytes that are decoded are those that were checked.
fn copy_range(file: &Contents, range: Range<u64>) -> Result<File> {
    let mut copy = tempfile::tempfile().context("cannot create a temporary file in TMPDIR")?;
    std::io::copy(&mut file.with_read_ahead(range.end).open_range(range), &mut copy)?;
    copy.rewind()?;
    Ok(copy)
}

fn decode_batch(batch: &RecordBatch) -> Result<Vec<TakedownInfo>> {
    let id_type =
        batch.column_by_name("id").and_then(|ids| IdType::from_data_type(ids.data_type()));
    let schema = create_batch(id_type.unwrap_or_default(), &[])?.schema();
    ensure!(batch.schema().fields() == schema.fields(), "the takedowns have unknown columns");
    let ids = RowIds::from_array(&batch["id"]);
    let versions = batch["version"].as_primitive::<UInt64Type>().values();
    let groups = izip!(ids.iter(), versions, batch["reason"].as_string::<i32>())
        .chunk_by(|&(_, &version, reason)| (version, reason.unwrap_or_default()));
    let takedowns = groups.into_iter().map(|((version, reason), rows)| TakedownInfo {
        version,
        reason: reason.into(),
        ids: rows.map(|row| row.0).collect(),
    });
    Ok(takedowns.collect())
}
