//! CSV input: UTF-8 with a header row. An empty cell is null.

use std::fs::File;
use std::io::Cursor;
use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, Fields};
use bytes::Bytes;
use csv::{ByteRecord, Reader, ReaderBuilder};
use itertools::Itertools;

use super::json_types::parse_id;
use super::text::{BYTE_ORDER_MARK, decode_rows, encode_object, locate_error};
use super::{Batches, Inspection, Layout, SPLIT_BYTES, SplitSummary, map_file};

/// Of delimiters that are equally frequent in the header, the last one is used.
const DELIMITERS: [u8; 4] = [b'|', b';', b'\t', b','];
/// pandas saves its index as a first column without a name. In Parquet, it has this name.
const INDEX_COLUMN: &str = "__index_level_0__";

struct RecordReader {
    bytes: Buffer,
    reader: Reader<Cursor<Bytes>>,
    /// The offset in `bytes` at which `reader` starts.
    start: usize,
    record: ByteRecord,
}

impl RecordReader {
    fn open(file: &File, range: Option<Range<u64>>) -> Result<Self> {
        let bytes = map_file(file)?;
        let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes);
        let header =
            text.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
        let unquoted = Vec::from_iter(header.split(|&byte| byte == b'"').step_by(2).flatten());
        let delimiter = DELIMITERS
            .into_iter()
            .max_by_key(|delimiter| unquoted.iter().filter(|&&byte| byte == delimiter).count());
        let range = range.map_or(bytes.len() - text.len()..bytes.len(), |range| {
            range.start as usize..range.end as usize
        });
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(delimiter.unwrap_or(b','))
            .from_reader(Cursor::new(Bytes::from(bytes.clone()).slice(range.clone())));
        Ok(Self { bytes, reader, start: range.start, record: ByteRecord::new() })
    }

    fn get_offset(&self) -> usize {
        self.start + self.reader.position().byte() as usize
    }

    /// Passes the offset and the cells of the next record that is not blank to `visit_cells`.
    fn read_record<T>(
        &mut self,
        visit_cells: impl FnOnce(usize, Vec<&str>) -> Result<T>,
    ) -> Result<Option<T>> {
        let start = loop {
            let start = self.get_offset();
            if !self.reader.read_byte_record(&mut self.record)? {
                return Ok(None);
            }
            if !self.record.as_slice().trim_ascii().is_empty() {
                break start
                    + self.bytes[start..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
            }
        };
        let visit_record = || {
            check_quotes(&self.bytes[start..self.get_offset()], &self.record)?;
            let cells = self.record.iter().map(str::from_utf8).try_collect();
            visit_cells(
                start,
                cells.map_err(|_| anyhow!("the text is not UTF-8; save the file as CSV UTF-8"))?,
            )
        };
        visit_record().map(Some).map_err(|error| locate_error(&self.bytes, start, error))
    }
}

/// The parser accepts any quoting: a quote that is never closed makes one cell of all later rows.
fn check_quotes(mut text: &[u8], record: &ByteRecord) -> Result<()> {
    for (index, cell) in record.iter().enumerate() {
        let mut length = cell.len();
        if text.starts_with(b"\"") {
            let parts = Vec::from_iter(cell.split(|&byte| byte == b'"'));
            let expected = [b"\"", &parts.join(&b"\"\""[..])[..], b"\""].concat();
            ensure!(
                text.starts_with(&expected),
                "cell {} starts with a quote but does not end with one; a quote inside it must be doubled",
                index + 1
            );
            length = expected.len();
        }
        text = text.get(length + 1..).unwrap_or_default();
    }
    Ok(())
}

/// Reads the header, and divides the file between records, which may contain line breaks.
pub(super) fn read_layout(file: &File) -> Result<Layout> {
    let mut reader = RecordReader::open(file, None)?;
    let fields = reader
        .read_record(|_, names| parse_header(names))?
        .context("the file has no header row")?;
    let (mut range, mut ranges) =
        (reader.get_offset() as u64..reader.bytes.len() as u64, Vec::new());
    while range.end - range.start > SPLIT_BYTES
        && reader.reader.read_byte_record(&mut reader.record)?
    {
        let offset = reader.get_offset() as u64;
        if offset - range.start > SPLIT_BYTES {
            ranges.push(range.start..offset);
            range.start = offset;
        }
    }
    ranges.push(range);
    Ok(Layout { ranges, fields, export: None })
}

fn parse_header(names: Vec<&str>) -> Result<Fields> {
    let mut names = Vec::from_iter(names.into_iter().map(str::trim));
    // Spreadsheets append columns without a name or a value.
    while names.pop_if(|name| name.is_empty()).is_some() {}
    if let Some(name @ &mut "") = names.first_mut() {
        *name = INDEX_COLUMN;
    }
    ensure!(!names.contains(&""), "a column has no name; the first row must be the header");
    if let Some(name) = names.iter().duplicates().next() {
        return Err(anyhow!("column '{name:.255}' is repeated; the first row must be the header"));
    }
    Ok(names.into_iter().map(|name| Field::new(name, DataType::Null, true)).collect())
}

fn check_cell_count(cells: &[&str], header: &Fields) -> Result<()> {
    ensure!(
        cells.get(header.len()..).is_some_and(|surplus| surplus.iter().all(|cell| cell.is_empty())),
        "the row has {} cells, but the header has {}",
        cells.len(),
        header.len()
    );
    Ok(())
}

/// `fields` are the columns of the header, with their types.
pub(super) fn read_batches(file: &File, range: Range<u64>, fields: Fields) -> Result<Batches> {
    let mut reader = RecordReader::open(file, Some(range))?;
    Ok(decode_rows(reader.bytes.clone(), fields.clone(), move || {
        reader.read_record(|offset, cells| {
            let cells = cells.into_iter().map(|cell| (!cell.is_empty()).then_some(cell));
            Ok((offset, encode_object(fields.iter().map(AsRef::as_ref).zip(cells))?))
        })
    }))
}

pub(super) fn inspect_rows(
    file: &File,
    range: Range<u64>,
    header: &Fields,
    inspection: &Inspection,
) -> Result<SplitSummary> {
    let (mut reader, mut summary) =
        (RecordReader::open(file, Some(range))?, SplitSummary::default());
    let id_index = inspection.find_id_column(header)?;
    for field in header {
        summary.columns.add_member(field.name())?;
    }
    let mut inspect_cells = |_, cells: Vec<&str>| {
        check_cell_count(&cells, header)?;
        if let Some(index) = id_index {
            summary.ids.push(
                parse_id(cells[index])
                    .with_context(|| format!("column '{}'", inspection.id_column))?,
            );
        }
        for (field, cell) in header.iter().zip(cells) {
            if !inspection.typed_columns.contains(field.name()) {
                summary.columns.add_member(field.name())?.add_untyped(cell);
            }
        }
        summary.row_count += 1;
        Ok(())
    };
    while reader.read_record(&mut inspect_cells)?.is_some() {}
    Ok(summary)
}
