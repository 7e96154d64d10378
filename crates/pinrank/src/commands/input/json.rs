//! JSON input: JSON Lines, or a document that is an array or a sequence of objects.

use std::io::BufRead;
use std::ops::Range;

use anyhow::{Context, Error, Result, anyhow, ensure};
use arrow::buffer::Buffer;
use arrow::datatypes::Fields;
use itertools::Itertools;
use pinrank_core::{MAX_BLOB_BYTES, describe_json_error};
use serde::de::IgnoredAny;
use serde_json::Deserializer;

use super::ambiguity::TextOptions;
use super::inference::Members;
use super::json_coercion::coerce_object;
use super::text::{BYTE_ORDER_MARK, decode_rows, locate_error};
use super::{Batches, Inspection, SPLIT_BYTES, SplitSummary};

/// Fits the largest blob in base64.
const MAX_OBJECT_BYTES: usize = 2 * MAX_BLOB_BYTES;

/// Yields the byte ranges of the objects that start within a split.
struct ObjectReader {
    bytes: Buffer,
    range: Range<usize>,
    is_document: bool,
}

impl ObjectReader {
    fn open(bytes: Buffer, range: Range<u64>, is_document: bool) -> Result<Self> {
        let mut range = range.start as usize..range.end as usize;
        // A document's splits start between objects, but those of JSON Lines start anywhere.
        if !is_document && let Some(previous_offset) = range.start.checked_sub(1) {
            range.start = previous_offset + (&bytes[previous_offset..]).skip_until(b'\n')?;
        }
        Ok(Self { bytes, range, is_document })
    }

    fn read_object(&mut self) -> Result<Option<Range<usize>>> {
        while !self.range.is_empty() {
            let (start, mut rest) = (self.range.start, &self.bytes[self.range.start..]);
            self.range.start += if !self.is_document {
                rest.skip_until(b'\n')?
            } else if rest[0].is_ascii_whitespace() || rest[0] == b',' {
                self.range.start += 1;
                continue;
            } else {
                let mut values = Deserializer::from_slice(rest).into_iter::<IgnoredAny>();
                values.next().transpose()?;
                values.byte_offset()
            };
            let text = &self.bytes[start..self.range.start];
            let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text).trim_ascii_start();
            if text.len() > MAX_OBJECT_BYTES {
                return Err(locate_error(
                    &self.bytes,
                    start,
                    anyhow!("the row exceeds {MAX_OBJECT_BYTES} bytes"),
                ));
            }
            if !text.is_empty() {
                return Ok(Some(self.range.start - text.len()..self.range.start));
            }
        }
        Ok(None)
    }
}

/// Returns whether the first line of `bytes` starts an array, or an object that it does not end.
pub(super) fn is_document(bytes: &[u8]) -> bool {
    let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii_start();
    let line = text.split(|&byte| byte == b'\n').next().unwrap_or_default();
    let is_incomplete =
        serde_json::from_slice::<IgnoredAny>(line).is_err_and(|error| error.is_eof());
    line.starts_with(b"[") || line.starts_with(b"{") && is_incomplete
}

/// Checks the syntax of a document, and divides it between objects.
pub(super) fn list_document_splits(bytes: Buffer) -> Result<Vec<Range<u64>>> {
    let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes);
    let values = Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    let value_count = values
        .process_results(|values| values.count())
        .map_err(|error| anyhow!("expected JSON objects: {}", describe_json_error(text, &error)))?;
    let mut range =
        (bytes.len() - text.trim_ascii_start().len()) as u64..bytes.trim_ascii_end().len() as u64;
    if text.trim_ascii_start().starts_with(b"[") {
        ensure!(
            value_count == 1,
            "expected JSON objects, or one array of them, but the file has several arrays"
        );
        range = range.start + 1..range.end - 1;
    }
    let (mut reader, mut ranges) = (ObjectReader::open(bytes, range.clone(), true)?, Vec::new());
    while let Some(object) = reader.read_object()? {
        if object.start as u64 - range.start > SPLIT_BYTES {
            ranges.push(range.start..object.start as u64);
            range.start = object.start as u64;
        }
    }
    ranges.push(range);
    Ok(ranges)
}

pub(super) fn read_batches(
    bytes: Buffer,
    range: Range<u64>,
    is_document: bool,
    fields: &Fields,
) -> Result<Batches> {
    let mut reader = ObjectReader::open(bytes, range, is_document)?;
    Ok(decode_rows(reader.bytes.clone(), fields.clone(), Some(coerce_object), move || {
        Ok(reader.read_object()?.map(|object| (object.start, reader.bytes[object].to_vec())))
    }))
}

pub(super) fn inspect_rows(
    bytes: Buffer,
    range: Range<u64>,
    is_document: bool,
    options: TextOptions,
    inspection: &Inspection,
) -> Result<SplitSummary> {
    let (mut reader, mut summary) =
        (ObjectReader::open(bytes, range, is_document)?, SplitSummary::default());
    while let Some(object) = reader.read_object()? {
        inspect_object(
            &reader.bytes[object.clone()],
            object.start,
            options,
            inspection,
            &mut summary,
        )
        .map_err(|error| locate_error(&reader.bytes, object.start, error))?;
    }
    Ok(summary)
}

fn inspect_object(
    object: &[u8],
    offset: usize,
    options: TextOptions,
    inspection: &Inspection,
    summary: &mut SplitSummary,
) -> Result<()> {
    let Members(members) = serde_json::from_slice(object.trim_ascii_end())
        .map_err(|error| describe_syntax_error(object, &error))?;
    let id_column = &inspection.id_column;
    match members.iter().find(|(name, _)| name == id_column) {
        Some((_, id)) => inspection
            .parse_id_json(id.get(), options, &mut summary.ids)
            .with_context(|| format!("column '{id_column}'"))?,
        None => ensure!(
            !inspection.is_id_required,
            "ID column '{id_column}' is missing{}",
            inspection.get_id_advice()
        ),
    }
    for (name, value) in members {
        let column = summary.columns.add_member(&name)?;
        column.key_count += 1;
        // JSON defines the point of a number, but not that of a string which is decoded as one.
        if let Some(text) = value.get().strip_prefix('"').and_then(|text| text.strip_suffix('"')) {
            column.ambiguities.add_value(offset, text);
        }
        inspection.check_nested_value(&name, value.get(), options)?;
        if !inspection.typed_columns.contains_key(&name) {
            column.add_json(value.get(), 0).with_context(|| format!("'{name}'"))?;
        }
    }
    summary.row_count += 1;
    Ok(())
}

fn describe_syntax_error(object: &[u8], error: &serde_json::Error) -> Error {
    let reason = describe_json_error(object, error).replace(" at line 1 column ", " at byte ");
    anyhow!("expected one JSON object for each row, in UTF-8: {reason:.300}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_belongs_to_exactly_one_split() -> Result<()> {
        let text = "\u{feff}a\r\n\nbb\n \n  ccc";
        for split_bytes in 1..=text.len() as u64 {
            let mut lines = Vec::new();
            for range in super::super::divide_range(text.len() as u64, split_bytes) {
                let mut reader = ObjectReader::open(text.as_bytes().into(), range, false)?;
                while let Some(line) = reader.read_object()? {
                    lines.push(&text[line]);
                }
            }
            assert_eq!(lines, ["a\r\n", "bb\n", "ccc"], "split_bytes = {split_bytes}");
        }
        Ok(())
    }
}
