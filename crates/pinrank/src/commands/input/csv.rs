//! CSV input: UTF-8 with a header row. An empty cell is null, and so are the
//! [markers](super::null_markers) that programs write for a missing value.

use std::collections::HashSet;
use std::io::Cursor;
use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, Fields};
use bytes::Bytes;
use csv::{ByteRecord, Reader, ReaderBuilder};
use itertools::{Itertools, izip};
use pinrank_core::IdType;

use super::ambiguity::{TextOptions, Whitespace, check_rows_not_joined};
use super::null_markers::{is_null_cell, is_text_type};
use super::spelling::replace_decimal_comma;
use super::text::{BYTE_ORDER_MARK, decode_rows, encode_object, locate_error};
use super::{Batches, Inspection, Layout, SPLIT_BYTES, SplitSummary};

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
    delimiter: u8,
    /// `None` refuses whitespace around the unquoted cells of a text column.
    whitespace: Option<Whitespace>,
}

struct Record<'a> {
    offset: usize,
    cells: Vec<&'a str>,
    /// Whether each cell is quoted. A quoted cell of a text column has one reading.
    is_quoted: Vec<bool>,
}

impl RecordReader {
    fn open(bytes: Buffer, range: Option<Range<u64>>, options: TextOptions) -> Self {
        let text = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes);
        let (declared_delimiter, text) = split_delimiter_line(text);
        let header =
            text.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
        let unquoted = Vec::from_iter(header.split(|&byte| byte == b'"').step_by(2).flatten());
        let delimiter = DELIMITERS
            .into_iter()
            .max_by_key(|delimiter| unquoted.iter().filter(|&&byte| byte == delimiter).count());
        let delimiter = declared_delimiter.or(delimiter).unwrap_or(b',');
        let is_header_padded = unquoted.contains(&&delimiter)
            && unquoted
                .iter()
                .tuple_windows()
                .all(|(&&byte, &&next)| byte != delimiter || next == b' ');
        let whitespace = options.whitespace.or(is_header_padded.then_some(Whitespace::Trim));
        let range = range.map_or(bytes.len() - text.len()..bytes.len(), |range| {
            range.start as usize..range.end as usize
        });
        let reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .delimiter(delimiter)
            .from_reader(Cursor::new(Bytes::from(bytes.clone()).slice(range.clone())));
        Self { bytes, reader, start: range.start, record: ByteRecord::new(), delimiter, whitespace }
    }

    fn get_offset(&self) -> usize {
        self.start + self.reader.position().byte() as usize
    }

    /// Passes the next record that is not blank to `visit_record`.
    fn read_record<T>(
        &mut self,
        visit_record: impl FnOnce(Record) -> Result<T>,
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
        let outcome = self.parse_record(start).and_then(visit_record);
        outcome.map(Some).map_err(|error| locate_error(&self.bytes, start, error))
    }

    /// Checks and decodes the record that was just read from `offset`.
    fn parse_record(&self, offset: usize) -> Result<Record<'_>> {
        let mut text = &self.bytes[offset..self.get_offset()];
        let mut record = Record { offset, cells: Vec::new(), is_quoted: Vec::new() };
        for (index, bytes) in self.record.iter().enumerate() {
            let mut cell = str::from_utf8(bytes)
                .map_err(|_| anyhow!("the text is not UTF-8; save the file as CSV UTF-8"))?;
            let mut length = cell.len();
            let is_quoted = text.starts_with(b"\"");
            if is_quoted {
                // The parser accepts any quoting: an unclosed quote makes one cell of all later rows.
                let expected = format!("\"{}\"", cell.replace('"', "\"\""));
                ensure!(
                    text.starts_with(expected.as_bytes()),
                    "cell {} starts with a quote but does not end with one; a quote inside it must be doubled",
                    index + 1
                );
                length = expected.len();
            } else if cell.trim() != cell && self.whitespace != Some(Whitespace::Keep) {
                // The parser takes such a quote for text.
                ensure!(
                    !cell.trim().starts_with('"'),
                    "cell {} has whitespace before its opening quote; remove that whitespace",
                    index + 1
                );
                if self.whitespace.is_some() {
                    cell = cell.trim();
                }
            }
            record.is_quoted.push(is_quoted);
            record.cells.push(cell);
            text = text.get(length + 1..).unwrap_or_default();
        }
        Ok(record)
    }
}

/// Returns the delimiter that a first line such as `sep=;` declares for Excel, and the other lines.
fn split_delimiter_line(text: &[u8]) -> (Option<u8>, &[u8]) {
    match text.split_at_checked(4) {
        Some((prefix, [delimiter, b'\r' | b'\n', rest @ ..]))
            if prefix.eq_ignore_ascii_case(b"sep=") =>
        {
            (Some(*delimiter), rest)
        }
        _ => (None, text),
    }
}

/// Reads the header, and divides the file between records, which may contain line breaks.
pub(super) fn read_layout(bytes: Buffer) -> Result<Layout> {
    let mut reader = RecordReader::open(bytes, None, TextOptions::default());
    let fields = reader
        .read_record(|record| parse_header(record.cells))?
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
    Ok(Layout { ranges, fields, ..Layout::default() })
}

/// Locales with a decimal comma separate cells by another character.
pub(super) fn allows_decimal_comma(bytes: Buffer) -> bool {
    RecordReader::open(bytes, None, TextOptions::default()).delimiter != b','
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

/// Refuses the header of another file, whose rows may have their columns in another order. Such a row
/// has the names of the ID column and of another one, and one of them is its ID. `column_names` are
/// in lower case.
fn check_not_header(
    cells: &[&str],
    id_index: usize,
    column_names: &HashSet<String>,
    inspection: &Inspection,
) -> Result<()> {
    let parse_name = |cell: &str| {
        let name = cell.trim_start_matches('\u{feff}').trim().trim_matches('"').to_lowercase();
        column_names.contains(&name).then_some(name)
    };
    // No name is a valid integer or UUID.
    if inspection.id_type != IdType::String || parse_name(cells[id_index]).is_none() {
        return Ok(());
    }
    let names: HashSet<_> = cells.iter().filter_map(|cell| parse_name(cell)).collect();
    ensure!(
        names.len() < 2 || !names.contains(&inspection.id_column.to_lowercase()),
        "the row is a second header; pass joined files separately"
    );
    Ok(())
}

/// `fields` are the columns of the header, with their types.
pub(super) fn read_batches(
    bytes: Buffer,
    range: Range<u64>,
    fields: Fields,
    options: TextOptions,
) -> Result<Batches> {
    let mut reader = RecordReader::open(bytes, Some(range), options);
    Ok(decode_rows(reader.bytes.clone(), fields.clone(), None, move || {
        reader.read_record(|Record { offset, cells, is_quoted }| {
            let cells = izip!(&fields, cells, is_quoted).map(|(field, cell, is_quoted)| {
                let is_text = is_text_type(field.data_type());
                let is_null = is_null_cell(cell, is_quoted, is_text, options.null_markers);
                let cell = match options.decimal_comma && field.data_type().is_numeric() {
                    true => replace_decimal_comma(cell),
                    false => cell.into(),
                };
                (field.as_ref(), (!is_null).then_some(cell))
            });
            Ok((offset, encode_object(cells)?))
        })
    }))
}

pub(super) fn inspect_rows(
    bytes: Buffer,
    range: Range<u64>,
    header: &Fields,
    options: TextOptions,
    inspection: &Inspection,
) -> Result<SplitSummary> {
    let (mut reader, mut summary) =
        (RecordReader::open(bytes, Some(range), options), SplitSummary::default());
    let (id_index, delimiter) = (inspection.find_id_column(header)?, reader.delimiter);
    let refuses_padding = reader.whitespace.is_none();
    for field in header {
        summary.columns.add_member(field.name())?;
    }
    let column_names =
        header.iter().map(|field| field.name()).chain(inspection.typed_columns.keys());
    let column_names = column_names.map(|name| name.to_lowercase()).collect();
    let mut inspect_cells = |Record { offset, cells, is_quoted }: Record| {
        check_cell_count(&cells, header)?;
        // Without IDs, joined rows differ in number from their vectors.
        if let Some(index) = id_index {
            check_not_header(&cells, index, &column_names, inspection)?;
            if !options.multiline_cells {
                check_rows_not_joined(&cells, delimiter, header.len(), index, inspection)?;
            }
            inspection
                .parse_id_cell(cells[index], is_quoted[index], options, &mut summary.ids)
                .with_context(|| format!("column '{}'", inspection.id_column))?;
        }
        for (field, cell, is_quoted) in izip!(header, cells, is_quoted) {
            let column = summary.columns.add_member(field.name())?;
            column.ambiguities.add_value(offset, cell);
            if !is_quoted && refuses_padding && cell.trim() != cell {
                column.ambiguities.add_padded_cell(offset, cell);
            }
            column.ambiguities.add_quoting(offset, cell, is_quoted, delimiter);
            if options.null_markers.is_none() {
                column.ambiguities.markers.add_cell(offset, cell, is_quoted);
            }
            // A marker does not decide whether its column is text.
            if is_null_cell(cell, is_quoted, false, options.null_markers) {
                continue;
            }
            inspection.check_nested_value(field.name(), cell, options)?;
            if !inspection.typed_columns.contains_key(field.name()) {
                match options.decimal_comma {
                    true => column.add_untyped(&replace_decimal_comma(cell)),
                    false => column.add_untyped(cell),
                }
            }
        }
        summary.row_count += 1;
        Ok(())
    };
    while reader.read_record(&mut inspect_cells)?.is_some() {}
    Ok(summary)
}
