//! Prints a result stream as a table or as JSON Lines, one batch at a time.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Array, ArrayRef, AsArray, LargeStringArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema};
use arrow::json::writer::LineDelimited;
use futures::{Stream, StreamExt, TryStreamExt};
use itertools::Itertools;
use pinrank_client::ResultStream;
use pinrank_core::{JsonRowWriter, format_id_column, format_values};
use tokio::task::spawn_blocking;

use super::text::{TextTable, escape_json};
use super::{print_message, write_output};

const MAX_CELL_CHARACTERS: usize = 80;
/// The number of batches that are converted to JSON at a time.
const ENCODER_COUNT: usize = 4;

/// Prints the rows to standard output, and then their count and version to standard error.
pub async fn print_rows(stream: ResultStream, is_json: bool) -> Result<()> {
    let (rows, version) = (stream.row_range(), stream.snapshot().version);
    let takedowns = stream
        .takedown_version()
        .map(|version| format!(", without the takedowns of version {version}"));
    print_batches(&stream.schema(), stream, is_json).await?;
    print_message(format_args!(
        "rows: {}, version: {version}{}",
        rows.end - rows.start,
        takedowns.unwrap_or_default()
    ));
    Ok(())
}

/// Prints the rows of `stream` to standard output.
pub async fn print_batches(
    schema: &Schema,
    stream: impl Stream<Item = pinrank_core::Result<RecordBatch>> + Unpin,
    is_json: bool,
) -> Result<()> {
    if is_json { print_json_lines(stream).await } else { print_table(schema, stream).await }
}

async fn print_table(
    schema: &Schema,
    mut stream: impl Stream<Item = pinrank_core::Result<RecordBatch>> + Unpin,
) -> Result<()> {
    let mut table = TextTable::default();
    let mut rows = vec![schema.fields().iter().map(|field| field.name().clone()).collect()];
    while let Some(batch) = stream.try_next().await? {
        let batch = format_id_column(&batch)?;
        let mut columns: Vec<_> = batch.columns().iter().map(format_cells).try_collect()?;
        rows.extend(
            (0..batch.num_rows()).map(|row| {
                columns.iter_mut().map(|cells| std::mem::take(&mut cells[row])).collect()
            }),
        );
        write_output(&table.format_rows(std::mem::take(&mut rows)))?;
    }
    write_output(&table.format_rows(rows))
}

fn format_cells(column: &ArrayRef) -> Result<Vec<String>> {
    let texts = format_values(&summarize_binary(column)?)?.into_iter();
    Ok(texts.map(|text| text.map_or_else(|| "NULL".into(), truncate_cell)).collect())
}

fn is_binary(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_))
}

/// Replaces binary values by their lengths.
fn summarize_binary(column: &ArrayRef) -> Result<ArrayRef> {
    if !is_binary(column.data_type()) {
        return Ok(column.clone());
    }
    let column = cast(column, &DataType::LargeBinary)?;
    let summaries =
        column.as_binary::<i64>().iter().map(|value| Some(format!("<{} bytes>", value?.len())));
    Ok(Arc::new(summaries.collect::<LargeStringArray>()))
}

fn truncate_cell(mut cell: String) -> String {
    if cell.len() > MAX_CELL_CHARACTERS
        && let Some((offset, _)) = cell.char_indices().nth(MAX_CELL_CHARACTERS)
    {
        cell.replace_range(offset.., "...");
    }
    cell
}

async fn print_json_lines(
    stream: impl Stream<Item = pinrank_core::Result<RecordBatch>> + Unpin,
) -> Result<()> {
    let mut texts =
        stream.map(|batch| spawn_blocking(|| encode_json_lines(batch?))).buffered(ENCODER_COUNT);
    while let Some(text) = texts.try_next().await? {
        write_output(&escape_json(&text?))?;
    }
    Ok(())
}

fn encode_json_lines(batch: RecordBatch) -> Result<String> {
    let mut writer = JsonRowWriter::<LineDelimited>::default();
    writer.write_batch(&batch)?;
    Ok(writer.into_text()?)
}
