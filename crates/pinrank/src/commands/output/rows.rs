//! Prints a result stream as a table or as JSON Lines, one batch at a time.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Array, ArrayRef, AsArray, LargeStringArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef};
use arrow::error::ArrowError;
use arrow::json::WriterBuilder;
use arrow::json::writer::{
    Encoder, EncoderFactory, EncoderOptions, LineDelimited, NullableEncoder,
};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use pinrank_client::ResultStream;
use tokio::task::spawn_blocking;

use super::text::{TextTable, escape_json};
use super::{print_message, write_output};

const MAX_CELL_CHARACTERS: usize = 80;
/// The number of batches that are converted to JSON at a time.
const ENCODER_COUNT: usize = 4;

/// Prints the rows to standard output, and then their count and version to standard error.
pub async fn print_rows(stream: ResultStream, is_json: bool) -> Result<()> {
    let (rows, version) = (stream.row_range(), stream.snapshot().version);
    if is_json {
        print_json_lines(stream).await?
    } else {
        print_table(stream).await?
    }
    print_message(format_args!("rows: {}, version: {version}", rows.end - rows.start));
    Ok(())
}

async fn print_table(mut stream: ResultStream) -> Result<()> {
    let mut table = TextTable::default();
    let mut rows =
        vec![stream.schema().fields().iter().map(|field| field.name().clone()).collect()];
    let options = FormatOptions::new().with_null("NULL");
    while let Some(batch) = stream.try_next().await? {
        let columns: Vec<_> = batch.columns().iter().map(summarize_binary).try_collect()?;
        let formatters: Vec<_> =
            columns.iter().map(|column| ArrayFormatter::try_new(column, &options)).try_collect()?;
        rows.extend((0..batch.num_rows()).map(|row| {
            formatters.iter().map(|column| truncate_cell(column.value(row).to_string())).collect()
        }));
        write_output(&table.format_rows(std::mem::take(&mut rows)))?;
    }
    write_output(&table.format_rows(rows))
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

async fn print_json_lines(stream: ResultStream) -> Result<()> {
    let mut texts =
        stream.map(|batch| spawn_blocking(|| encode_json_lines(batch?))).buffered(ENCODER_COUNT);
    while let Some(text) = texts.try_next().await? {
        write_output(&escape_json(&text?))?;
    }
    Ok(())
}

fn encode_json_lines(batch: RecordBatch) -> Result<String> {
    let (schema, mut columns, _) = batch.into_parts();
    // The ID is a result's first int64 column. Many JSON readers would round it as a number.
    if let Some(ids) = columns.iter_mut().find(|column| column.data_type() == &DataType::Int64) {
        *ids = cast(ids, &DataType::Utf8)?;
    }
    let mut writer = WriterBuilder::new()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(Base64EncoderFactory))
        .build::<_, LineDelimited>(Vec::new());
    let names = schema.fields().iter().map(|field| field.name());
    writer.write(&RecordBatch::try_from_iter(names.zip(columns))?)?;
    Ok(String::from_utf8(writer.into_inner())?)
}

/// Writes binary values as base64, which `import` and `update` read. Arrow's default is hexadecimal.
#[derive(Debug)]
struct Base64EncoderFactory;

impl EncoderFactory for Base64EncoderFactory {
    fn make_default_encoder<'a>(
        &self,
        _: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        if !is_binary(array.data_type()) {
            return Ok(None);
        }
        let encoder = Base64Encoder(cast(array, &DataType::LargeBinary)?);
        Ok(Some(NullableEncoder::new(Box::new(encoder), array.nulls().cloned())))
    }
}

struct Base64Encoder(ArrayRef);

impl Encoder for Base64Encoder {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        output.push(b'"');
        output.extend(BASE64_STANDARD.encode(self.0.as_binary::<i64>().value(index)).into_bytes());
        output.push(b'"');
    }
}
