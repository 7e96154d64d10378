//! What JSON and CSV input share. Each row is decoded as a JSON object, so both have the same rules.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, bail};
use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, Fields, Schema};
use pinrank_core::describe_json_error;
use serde_json::value::RawValue;

use super::json_types::decode_objects;
use super::spelling::{convert_postgres_bytes, parse_postgres_array};
use super::{BATCH_BYTES, Batches, get_list_item};

pub(super) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

type RowCoercion = fn(&[u8], &Fields) -> Result<Vec<u8>>;

/// Prefixes `error` with the number of the line at `offset`.
pub(super) fn locate_error(bytes: &[u8], offset: usize, error: Error) -> Error {
    error.context(format!(
        "line {}",
        bytes[..offset].iter().filter(|&&byte| byte == b'\n').count() + 1
    ))
}

/// Decodes the JSON objects that `read_row` returns with their offsets in `bytes`.
/// If they cannot be decoded, they are passed through `coerce_row` and decoded again.
pub(super) fn decode_rows(
    bytes: Buffer,
    fields: Fields,
    coerce_row: Option<RowCoercion>,
    mut read_row: impl FnMut() -> Result<Option<(usize, Vec<u8>)>> + Send + 'static,
) -> Batches {
    // A null needs no text, but takes the whole width of its column.
    let null_row_bytes =
        new_null_array(&DataType::Struct(fields.clone()), 1).get_buffer_memory_size();
    let schema = Arc::new(Schema::new(fields));
    let empty_batch = RecordBatch::new_empty(schema.clone());
    let mut read_batch = move || {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES as usize
            && let Some(row) = read_row()?
        {
            byte_count += row.1.len().max(null_row_bytes);
            rows.push(row);
        }
        if rows.is_empty() {
            return Ok(None);
        }
        let decode = |rows: &[(usize, Vec<u8>)]| {
            decode_objects(rows.iter().map(|row| &row.1[..]), &schema).or_else(|error| {
                let coerce_row = coerce_row.ok_or(error)?;
                let objects = rows.iter().map(|row| coerce_row(&row.1, schema.fields()));
                let objects = objects.collect::<Result<Vec<_>>>()?;
                decode_objects(objects.iter().map(Vec::as_slice), &schema)
            })
        };
        decode(&rows).map(Some).map_err(|error| {
            // Arrow's errors name no row, so the rows are decoded again separately.
            let located = rows
                .chunks(1)
                .find_map(|row| Some(locate_error(&bytes, row[0].0, decode(row).err()?)));
            located.unwrap_or(error)
        })
    };
    Box::new(std::iter::from_fn(move || read_batch().transpose()).chain([Ok(empty_batch)]))
}

/// Encodes untyped values as a JSON object.
pub(super) fn encode_object<'a>(
    cells: impl Iterator<Item = (&'a Field, Option<impl AsRef<str>>)>,
) -> Result<Vec<u8>> {
    let mut object = vec![b'{'];
    for (field, cell) in cells {
        let Some(cell) = cell else { continue };
        if object.len() > 1 {
            object.push(b',');
        }
        serde_json::to_writer(&mut object, field.name())?;
        object.push(b':');
        encode_cell(cell.as_ref(), field.data_type(), &mut object)
            .with_context(|| format!("column '{}'", field.name()))?;
    }
    object.push(b'}');
    Ok(object)
}

pub(super) fn encode_cell(cell: &str, data_type: &DataType, output: &mut Vec<u8>) -> Result<()> {
    let text = cell.trim();
    match data_type {
        DataType::Utf8 | DataType::LargeUtf8 => serde_json::to_writer(output, cell)?,
        _ if text.is_empty() => output.extend(b"null"),
        DataType::Boolean => match text.to_ascii_lowercase().as_str() {
            "true" | "t" | "1" => output.extend(b"true"),
            "false" | "f" | "0" => output.extend(b"false"),
            _ => bail!("expected true or false, but the value is '{text:.64}'"),
        },
        DataType::Binary | DataType::LargeBinary | DataType::FixedSizeBinary(_)
            if let Some(base64) = convert_postgres_bytes(text) =>
        {
            serde_json::to_writer(output, &base64)?
        }
        _ if let Some(field) = get_list_item(data_type)
            && let Some(items) = parse_postgres_array(text) =>
        {
            output.push(b'[');
            for (index, item) in items.iter().enumerate() {
                output.extend((index > 0).then_some(b','));
                match item {
                    Some(item) => encode_cell(item, field.data_type(), output)?,
                    None => output.extend(b"null"),
                }
            }
            output.push(b']');
        }
        _ if data_type.is_nested() => {
            let value: &RawValue = serde_json::from_str(text).map_err(|error| {
                let reason = describe_json_error(text.as_bytes(), &error)
                    .replace(" at line 1 column ", " at byte ");
                anyhow!("expected JSON, such as [0.5, 1], but the value is '{text:.64}': {reason}")
            })?;
            write!(output, "{value}")?;
        }
        _ => serde_json::to_writer(output, text)?,
    }
    Ok(())
}

/// Converts an untyped value to an array of one row.
pub fn parse_cell(field: &Field, cell: Option<&str>) -> Result<ArrayRef> {
    let object = encode_object([(field, cell)].into_iter())?;
    let schema = Arc::new(Schema::new(vec![field.clone()]));
    Ok(decode_objects([&object[..]].into_iter(), &schema)?.column(0).clone())
}
