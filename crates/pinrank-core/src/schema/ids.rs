//! The types that an ID column may be declared and written with.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field, FieldRef};

use super::cast::{ValueError, cast_to_field};
use super::types::{create_type_error, get_decoded_type, is_binary};
use crate::row_id::check_length;
use crate::{IdType, Result, RowIdsBuilder};

impl IdType {
    /// Returns the ID type of a table whose ID column is declared as `data_type`, if it may be.
    pub fn from_declared_type(data_type: &DataType) -> Option<Self> {
        match get_decoded_type(data_type) {
            data_type if data_type.is_integer() => Some(Self::Integer),
            data_type if data_type.is_string() => Some(Self::String),
            data_type => Self::from_data_type(data_type),
        }
    }

    /// Returns the field of an ID column. With Arrow's extension type, clients read UUIDs as such.
    pub fn create_field(self, name: &str) -> Field {
        let extension = [("ARROW:extension:name", "arrow.uuid"), ("ARROW:extension:metadata", "")];
        let mut field = Field::new(name, self.get_data_type(), false);
        if self == Self::Uuid {
            field.metadata_mut().extend(extension);
        }
        field
    }
}

pub(super) fn create_id_field(field: &Field) -> Result<Field> {
    let expected = "integer IDs, string IDs, or UUIDs as FixedSizeBinary(16)";
    let id_type = IdType::from_declared_type(field.data_type())
        .ok_or_else(|| create_type_error(expected, field.data_type()))?;
    Ok(id_type.create_field(field.name()))
}

/// Converts `array` to the ID column `field`, whose type is `id_type`.
pub(super) fn normalize_ids(
    array: &ArrayRef,
    field: &FieldRef,
    id_type: IdType,
) -> Result<ArrayRef, ValueError> {
    let source = get_decoded_type(array.data_type());
    let refuse = |expected: &str| Err(create_type_error(expected, array.data_type()).into());
    match id_type {
        IdType::Integer => {
            let ids = cast_to_field(array, field)?;
            // A floating-point ID may already have been rounded to another row's ID.
            if source.is_floating() { refuse("integer IDs") } else { Ok(ids) }
        }
        IdType::Uuid if is_binary(source) || source.is_null() => cast_to_field(array, field),
        IdType::Uuid if source.is_string() => {
            let mut ids = RowIdsBuilder::with_capacity(id_type, array.len());
            check_texts(array, |text| id_type.parse_id(text, &mut ids))?;
            Ok(ids.finish().to_array(id_type))
        }
        IdType::Uuid => refuse("UUIDs, as 16 bytes or as hyphenated text"),
        IdType::String if source.is_string() || source.is_null() => {
            check_texts(array, |text| check_length(text).map(drop))
        }
        IdType::String => refuse("string IDs"),
    }
}

/// Returns `array` as `Utf8`, if it has no null and `check_text` accepts each value.
fn check_texts(
    array: &ArrayRef,
    mut check_text: impl FnMut(&str) -> Result<()>,
) -> Result<ArrayRef, ValueError> {
    let texts = cast_to_field(array, &IdType::String.create_field("").into())?;
    for (row, text) in texts.as_string::<i32>().iter().flatten().enumerate() {
        check_text(text).map_err(|error| ValueError::at_row(row, error.message))?;
    }
    Ok(texts)
}
