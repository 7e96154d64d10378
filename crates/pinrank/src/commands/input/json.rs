//! JSON Lines input. A line belongs to the split that contains its first byte.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, bail};
use arrow::array::RecordBatch;
use arrow::datatypes::{Fields, Schema, SchemaRef};
use arrow::json::ReaderBuilder;
use pinrank_core::MAX_BLOB_BYTES;
use serde_json::{Map, Value};

use super::json_types::{ExactDecoderFactory, convert_id, infer_fields, merge_fields};
use super::{BATCH_BYTES, Batches, SplitSummary};

/// Fits the largest blob in base64.
const MAX_LINE_BYTES: u64 = 2 * MAX_BLOB_BYTES as u64;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

struct Line {
    offset: u64,
    bytes: Vec<u8>,
}

struct LineReader {
    reader: BufReader<File>,
    /// From the next line's offset to the end of the split.
    range: Range<u64>,
}

impl LineReader {
    fn open(file: File, mut range: Range<u64>) -> Result<Self> {
        let mut reader = BufReader::with_capacity(256 << 10, file);
        if let Some(previous_offset) = range.start.checked_sub(1) {
            reader.seek(SeekFrom::Start(previous_offset))?;
            range.start = previous_offset + reader.skip_until(b'\n')? as u64;
        }
        Ok(Self { reader, range })
    }

    /// Returns the next line that is not blank.
    fn read_line(&mut self) -> Result<Option<Line>> {
        while !self.range.is_empty() {
            let (offset, mut bytes) = (self.range.start, Vec::new());
            match self.reader.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes)? as u64 {
                0 => bail!("the file was truncated during the import"),
                MAX_LINE_BYTES => {
                    return Err(self
                        .locate_error(offset, anyhow!("the line exceeds {MAX_LINE_BYTES} bytes")));
                }
                length => self.range.start += length,
            }
            if bytes.starts_with(BYTE_ORDER_MARK) {
                bytes.drain(..BYTE_ORDER_MARK.len());
            }
            if !bytes.trim_ascii().is_empty() {
                return Ok(Some(Line { offset, bytes }));
            }
        }
        Ok(None)
    }

    /// Prefixes `error` with the number of the line at `offset`, and ends the split.
    fn locate_error(&mut self, offset: u64, error: Error) -> Error {
        self.range.start = self.range.end;
        if self.reader.rewind().is_err() {
            return error;
        }
        let preceding_lines = self.reader.by_ref().take(offset).split(b'\n').map_while(Result::ok);
        error.context(format!("line {}", preceding_lines.count() + 1))
    }

    fn read_batch(&mut self, schema: &SchemaRef) -> Result<Option<RecordBatch>> {
        let (mut lines, end_offset) = (Vec::new(), self.range.start + BATCH_BYTES);
        while (lines.is_empty() || self.range.start < end_offset)
            && let Some(line) = self.read_line()?
        {
            lines.push(line);
        }
        decode_lines(&lines, schema).map_err(|error| {
            // Arrow's errors name no row, so the lines are decoded again separately.
            let find_error =
                |line: &[Line]| Some((line[0].offset, decode_lines(line, schema).err()?));
            lines
                .chunks(1)
                .find_map(find_error)
                .map_or(error, |(offset, error)| self.locate_error(offset, error))
        })
    }
}

pub(super) fn read_batches(file: File, range: Range<u64>, fields: &Fields) -> Result<Batches> {
    let (mut reader, schema) =
        (LineReader::open(file, range)?, Arc::new(Schema::new(fields.clone())));
    let empty_batch = RecordBatch::new_empty(schema.clone());
    Ok(Box::new(
        std::iter::from_fn(move || reader.read_batch(&schema).transpose()).chain([Ok(empty_batch)]),
    ))
}

fn decode_lines(lines: &[Line], schema: &SchemaRef) -> Result<Option<RecordBatch>> {
    let mut decoder = ReaderBuilder::new(schema.clone())
        .with_batch_size(lines.len() + 1)
        .with_strict_mode(true)
        .with_decoder_factory(Arc::new(ExactDecoderFactory))
        .build_decoder()?;
    for line in lines {
        decoder.decode(&line.bytes)?;
    }
    Ok(decoder.flush()?)
}

pub(super) fn inspect_rows(
    file: File,
    range: Range<u64>,
    id_column: &str,
    visit_ids: impl Fn(Vec<i64>) -> Result<()>,
) -> Result<SplitSummary> {
    let mut reader = LineReader::open(file, range)?;
    let (mut ids, mut json_fields) = (Vec::new(), Fields::empty());
    while let Some(line) = reader.read_line()? {
        let id = inspect_line(&line.bytes, id_column, &mut json_fields);
        ids.push(id.map_err(|error| reader.locate_error(line.offset, error))?);
    }
    let row_count = ids.len() as u64;
    visit_ids(ids)?;
    Ok(SplitSummary { row_count, json_fields })
}

/// Widens `fields` to hold the line's values, and returns its ID.
fn inspect_line(line: &[u8], id_column: &str, fields: &mut Fields) -> Result<i64> {
    let row: Map<String, Value> =
        serde_json::from_slice(line.trim_ascii_end()).map_err(|error| {
            let reason = error.to_string().replace(" at line 1 column ", " at byte ");
            anyhow!("expected one JSON object on each line, in UTF-8: {reason:.200}")
        })?;
    let id = row
        .get(id_column)
        .with_context(|| format!("ID column '{id_column}' is missing; see --id-column"))?;
    let id = convert_id(id).with_context(|| format!("column '{id_column}'"))?;
    // IDs may be numbers in some lines and strings in others.
    let members = row
        .iter()
        .map(|(name, value)| (name, if name == id_column { &Value::Null } else { value }));
    *fields = merge_fields(fields, &infer_fields(members)?)?;
    Ok(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_belongs_to_exactly_one_split() -> Result<()> {
        let text = "\u{feff}a\r\n\nbb\n \nccc";
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        for split_bytes in 1..=text.len() as u64 {
            let mut lines = Vec::new();
            for range in super::super::divide_range(text.len() as u64, split_bytes) {
                let mut reader = LineReader::open(file.reopen()?, range)?;
                while let Some(line) = reader.read_line()? {
                    lines.push(String::from_utf8(line.bytes)?);
                }
            }
            assert_eq!(lines, ["a\r\n", "bb\n", "ccc"], "split_bytes = {split_bytes}");
        }
        Ok(())
    }
}
