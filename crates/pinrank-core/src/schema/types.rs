//! The types that columns may be declared with, and the types in which they are stored.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::datatypes::{DataType, Field, FieldRef, Fields, TimeUnit};

use super::copy_pandas_type;
use crate::{Error, MAX_DIMENSION, Result};

const MAX_TYPE_DEPTH: usize = 16;

/// A null of a fixed-size type occupies its full width, so the width is limited.
const MAX_FIXED_WIDTH: i64 = 1 << 16;

/// Returns the item field of any kind of list.
pub(crate) fn get_list_item(data_type: &DataType) -> Option<&FieldRef> {
    use DataType::*;
    match data_type {
        List(item)
        | LargeList(item)
        | ListView(item)
        | LargeListView(item)
        | FixedSizeList(item, _) => Some(item),
        _ => None,
    }
}

/// The key of the field metadata that marks a blob column as a reference column.
pub(super) const REFERENCE_KEY: &str = "pinrank.reference";

pub(crate) fn is_binary(data_type: &DataType) -> bool {
    use DataType::*;
    matches!(data_type, Binary | LargeBinary | BinaryView | FixedSizeBinary(_))
}

/// Returns the value type of a dictionary or a run-end encoding, and any other type unchanged.
pub(super) fn get_decoded_type(data_type: &DataType) -> &DataType {
    match data_type {
        DataType::Dictionary(_, values) => get_decoded_type(values),
        DataType::RunEndEncoded(_, values) => get_decoded_type(values.data_type()),
        _ => data_type,
    }
}

pub(super) fn create_type_error(expected: impl std::fmt::Display, actual: &DataType) -> Error {
    Error::invalid_argument(format!(
        "expected {expected}, but the type is {:.255}",
        actual.to_string()
    ))
}

pub(super) fn validate_vector_type(data_type: &DataType) -> Result<()> {
    let item_type = get_list_item(data_type).map(|item| get_decoded_type(item.data_type()));
    if !item_type.is_some_and(|item_type| item_type.is_floating() || item_type.is_integer()) {
        return Err(create_type_error("a list of floats or integers", data_type));
    }
    Ok(())
}

pub(super) fn create_vector_field(field: &Field, dimension: Option<usize>) -> Result<Field> {
    let data_type = get_decoded_type(field.data_type());
    validate_vector_type(data_type)?;
    let dimension = match (data_type, dimension) {
        (&DataType::FixedSizeList(_, size), Some(dimension)) if size as usize != dimension => {
            return Err(create_type_error(format!("dimension {dimension}"), field.data_type()));
        }
        (&DataType::FixedSizeList(_, size), _) => size as usize,
        (_, Some(dimension)) => dimension,
        (_, None) => {
            return Err(Error::invalid_argument(
                "the dimension is unknown: use a fixed-size list, or create the table with rows",
            ));
        }
    };
    if !(1..=MAX_DIMENSION).contains(&dimension) {
        return Err(Error::invalid_argument(format!(
            "dimension {dimension} is not between 1 and {MAX_DIMENSION}"
        )));
    }
    Ok(Field::new(
        field.name(),
        DataType::new_fixed_size_list(DataType::Float32, dimension as i32, true),
        false,
    ))
}

pub(super) fn create_blob_field(field: &Field) -> Result<Field> {
    let data_type = get_decoded_type(field.data_type());
    if !is_binary(data_type) && !data_type.is_null() {
        return Err(create_type_error("binary blobs", field.data_type()));
    }
    Ok(Field::new(field.name(), DataType::LargeBinary, field.is_nullable()))
}

/// A reference is written as text, or as the bytes of that text.
pub(super) fn create_reference_field(field: &Field) -> Result<Field> {
    let data_type = get_decoded_type(field.data_type());
    if !data_type.is_string() && !is_binary(data_type) && !data_type.is_null() {
        return Err(create_type_error("URIs or paths as text", field.data_type()));
    }
    let field = Field::new(field.name(), DataType::LargeBinary, field.is_nullable());
    Ok(field.with_metadata([(REFERENCE_KEY.to_owned(), "true".to_owned())]))
}

pub(super) fn create_narrow_field(field: &Field) -> Result<Field> {
    if field.data_type().is_nested() && field.metadata().contains_key("lance-encoding:blob") {
        return Err(Error::invalid_argument(
            "it holds Lance's blob descriptors, not the bytes: scan with blob_handling='all_binary'",
        ));
    }
    let data_type = resolve_type(field.data_type(), Nesting::TOP_LEVEL)?;
    // Metadata, such as an extension type's name, describes only the declared type.
    if &data_type == field.data_type() {
        return Ok(field.clone());
    }
    Ok(copy_pandas_type(field, Field::new(field.name(), data_type, field.is_nullable())))
}

/// The position of a type inside its column's type.
#[derive(Clone, Copy)]
struct Nesting {
    depth: usize,
    /// The product of the sizes of the enclosing fixed-size lists.
    width: i64,
}

impl Nesting {
    const TOP_LEVEL: Self = Self { depth: 0, width: 1 };

    fn enter_type(self, data_type: &DataType) -> Result<Self> {
        let width = match data_type {
            DataType::FixedSizeList(_, size) | DataType::FixedSizeBinary(size) => {
                self.width * i64::from(*size)
            }
            _ => self.width,
        };
        if !(1..=MAX_FIXED_WIDTH).contains(&width) {
            return Err(Error::invalid_argument(format!(
                "fixed size {width} is not between 1 and {MAX_FIXED_WIDTH}"
            )));
        }
        if self.depth == MAX_TYPE_DEPTH {
            return Err(Error::invalid_argument(format!(
                "the type is nested more than {MAX_TYPE_DEPTH} levels deep"
            )));
        }
        Ok(Self { depth: self.depth + 1, width })
    }
}

/// Returns the stored type for `data_type`: one that Parquet returns unchanged. Dictionaries and
/// views are decoded, because a few rows taken from them would keep a whole segment's values.
fn resolve_type(data_type: &DataType, nesting: Nesting) -> Result<DataType> {
    use DataType::*;
    let nesting = nesting.enter_type(data_type)?;
    let resolve_child = |name: &str, child: &Field| -> Result<Field> {
        Ok(Field::new(name, resolve_type(child.data_type(), nesting)?, child.is_nullable()))
    };
    let resolve_item = |item| resolve_child(Field::LIST_FIELD_DEFAULT_NAME, item).map(Arc::new);
    let create_error =
        || Error::invalid_argument(format!("type {:.255} is not supported", data_type.to_string()));
    Ok(match data_type {
        Null => {
            return Err(Error::invalid_argument(
                "type Null cannot hold a value: declare the column's type",
            ));
        }
        Dictionary(_, values) => resolve_type(values, nesting)?,
        RunEndEncoded(_, values) => resolve_type(values.data_type(), nesting)?,
        Utf8View => Utf8,
        BinaryView => Binary,
        List(item) | ListView(item) => List(resolve_item(item)?),
        LargeList(item) | LargeListView(item) => LargeList(resolve_item(item)?),
        FixedSizeList(item, size) => FixedSizeList(resolve_item(item)?, *size),
        Struct(fields) if has_distinct_names(fields) => Struct(
            fields.iter().map(|field| resolve_child(field.name(), field)).collect::<Result<_>>()?,
        ),
        Map(entries, _) => match entries.data_type() {
            Struct(pair) if pair.len() == 2 => {
                let pair = vec![
                    resolve_child("key", &pair[0])?.with_nullable(false),
                    resolve_child("value", &pair[1])?,
                ];
                Map(Arc::new(Field::new_struct("entries", pair, false)), false)
            }
            _ => return Err(create_error()),
        },
        Timestamp(unit, Some(zone)) if zone.is_empty() => Timestamp(*unit, None),
        _ if is_supported_scalar(data_type) => data_type.clone(),
        _ => return Err(create_error()),
    })
}

fn has_distinct_names(fields: &Fields) -> bool {
    let mut names = HashSet::new();
    !fields.is_empty() && fields.iter().all(|field| names.insert(field.name()))
}

fn is_supported_scalar(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Decimal32(precision @ 1..=9, scale)
        | Decimal64(precision @ 1..=18, scale)
        | Decimal128(precision @ 1..=38, scale)
        | Decimal256(precision @ 1..=76, scale) => (0..=*precision as i8).contains(scale),
        Timestamp(_, zone) => zone.as_ref().is_none_or(|zone| zone.parse::<Tz>().is_ok()),
        Time32(TimeUnit::Second | TimeUnit::Millisecond)
        | Time64(TimeUnit::Microsecond | TimeUnit::Nanosecond) => true,
        Boolean | Utf8 | LargeUtf8 | Date32 | Date64 | Duration(_) => true,
        _ => data_type.is_integer() || data_type.is_floating() || is_binary(data_type),
    }
}
