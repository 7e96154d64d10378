//! Casts that fail, naming the row, instead of changing a value.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, LargeListArray, MapArray, StructArray, UInt64Array, new_null_array,
};
use arrow::compute::{CastOptions, cast, cast_with_options, take};
use arrow::datatypes::{ArrowNativeType, DataType, FieldRef, Fields};
use arrow::error::ArrowError;
use arrow::util::display::array_value_to_string;

use super::types::{create_type_error, get_list_item, is_binary};
use crate::Error;

/// Why an array is refused.
#[derive(Debug)]
pub(crate) struct ValueError {
    /// The first refused row, unless the array is refused as a whole.
    pub row: Option<usize>,
    pub reason: String,
}

impl ValueError {
    pub fn at_row(row: usize, reason: impl Into<String>) -> Self {
        Self { row: Some(row), reason: reason.into() }
    }

    /// Converts the index of a list's item to the index of the list.
    fn map_to_parent_row(self, offsets: &[impl ArrowNativeType]) -> Self {
        let find_parent = |item| offsets[1..].partition_point(|end| end.as_usize() <= item);
        Self { row: self.row.map(find_parent), ..self }
    }
}

impl From<ArrowError> for ValueError {
    fn from(error: ArrowError) -> Self {
        Self { row: None, reason: error.to_string() }
    }
}

impl From<Error> for ValueError {
    fn from(error: Error) -> Self {
        Self { row: None, reason: error.message }
    }
}

/// Converts `array` to the stored type `target`, provided that every value is preserved.
pub(crate) fn cast_losslessly(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ValueError> {
    let source = array.data_type();
    if source == target {
        return Ok(array.clone());
    }
    // pandas and Polars choose an arbitrary type for a column without values.
    if array.logical_null_count() == array.len() {
        return Ok(new_null_array(target, array.len()));
    }
    if let (Some(_), Some(target_item)) = (get_list_item(source), get_list_item(target)) {
        return cast_list(array, target, target_item);
    }
    match (source, target) {
        (DataType::Dictionary(..), _) => {
            let dictionary = array.as_any_dictionary();
            cast_losslessly(&take(dictionary.values(), dictionary.keys(), None)?, target)
        }
        (DataType::RunEndEncoded(_, values), _) => {
            cast_losslessly(&cast(array, values.data_type())?, target)
        }
        (DataType::Struct(_), DataType::Struct(fields)) => cast_struct(array.as_struct(), fields),
        (DataType::Map(..), DataType::Map(entries, _)) => cast_map(array, entries),
        _ if is_same_family(source, target) => cast_scalars(array, target),
        _ => Err(create_type_error(target, source).into()),
    }
}

/// Converts any kind of list to a large list with the same items.
pub(crate) fn convert_to_large_list(array: &dyn Array) -> crate::Result<LargeListArray> {
    let item = get_list_item(array.data_type())
        .ok_or_else(|| create_type_error("a list", array.data_type()))?;
    Ok(cast(array, &DataType::LargeList(item.clone()))?.as_list().clone())
}

/// Refuses a list that is not null and does not have `expected_length` items.
pub(super) fn validate_lengths(
    lists: &LargeListArray,
    expected_length: usize,
) -> Result<(), ValueError> {
    let mut lengths = lists.offsets().lengths().enumerate();
    match lengths.find(|&(row, length)| length != expected_length && lists.is_valid(row)) {
        Some((row, length)) => Err(ValueError::at_row(
            row,
            format!("expected length {expected_length}, but the length is {length}"),
        )),
        None => Ok(()),
    }
}

/// Returns the index of the first null.
pub(super) fn find_null(array: &dyn Array) -> Option<usize> {
    let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0)?;
    nulls.iter().position(|is_valid| !is_valid)
}

/// Converts `array` to the type of `field`, and checks the field's nullability.
pub(super) fn cast_to_field(array: &ArrayRef, field: &FieldRef) -> Result<ArrayRef, ValueError> {
    if !field.is_nullable()
        && let Some(row) = find_null(array)
    {
        return Err(ValueError::at_row(row, "the value must not be null"));
    }
    cast_losslessly(array, field.data_type())
}

/// Numbers are never parsed from text or printed as text: that is usually a misplaced column.
fn is_same_family(source: &DataType, target: &DataType) -> bool {
    use DataType::*;
    let families: [fn(&DataType) -> bool; 5] = [
        DataType::is_numeric,
        |data_type| matches!(data_type, Utf8 | LargeUtf8 | Utf8View) || is_binary(data_type),
        |data_type| matches!(data_type, Timestamp(..) | Date32 | Date64),
        |data_type| matches!(data_type, Time32(_) | Time64(_)),
        |data_type| matches!(data_type, Duration(_)),
    ];
    families.iter().any(|is_member| is_member(source) && is_member(target))
}

/// A cast is lossless if the opposite cast restores every value.
fn cast_scalars(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ValueError> {
    let converted = convert_scalars(array, target)?;
    // Blobs are too large to compare, and `LargeBinary` holds any bytes.
    if *target == DataType::LargeBinary {
        return Ok(converted);
    }
    let restored = convert_scalars(&converted, array.data_type())?;
    if &restored == array {
        return Ok(converted);
    }
    let row =
        (0..array.len()).find(|&row| *restored.slice(row, 1) != *array.slice(row, 1)).unwrap_or(0);
    let value = array_value_to_string(array, row).unwrap_or_default();
    Err(ValueError::at_row(
        row,
        format!(
            "{} value {value:.64} cannot be stored as {target} without loss",
            array.data_type()
        ),
    ))
}

/// Casts `array`. A value that does not fit is rounded or becomes null.
fn convert_scalars(array: &ArrayRef, target: &DataType) -> Result<ArrayRef, ArrowError> {
    let intermediate = match (array.data_type(), target) {
        // Arrow would read a value without a time zone as local time in the target's zone.
        (_, DataType::Timestamp(unit, Some(_))) => {
            DataType::Timestamp(*unit, Some("+00:00".into()))
        }
        (DataType::Timestamp(unit, Some(_)), _) => DataType::Timestamp(*unit, None),
        (DataType::FixedSizeBinary(_), _) | (_, DataType::FixedSizeBinary(_)) => {
            DataType::LargeBinary
        }
        _ => return cast(array, target),
    };
    cast(&cast(array, &intermediate)?, target)
}

/// Copies `array` without the child values that only sliced-off or null rows reference.
fn compact_children(array: &dyn Array) -> Result<ArrayRef, ArrowError> {
    let indices = UInt64Array::new((0..array.len() as u64).collect(), array.nulls().cloned());
    take(array, &indices, None)
}

fn cast_list(
    array: &ArrayRef,
    target: &DataType,
    target_item: &FieldRef,
) -> Result<ArrayRef, ValueError> {
    let lists = compact_children(&convert_to_large_list(array)?)?.as_list::<i64>().clone();
    if let DataType::FixedSizeList(_, size) = target {
        validate_lengths(&lists, *size as usize)?;
    }
    let (_, offsets, items, nulls) = lists.into_parts();
    let items =
        cast_to_field(&items, target_item).map_err(|error| error.map_to_parent_row(&offsets))?;
    let lists = LargeListArray::try_new(target_item.clone(), offsets, items, nulls)?;
    Ok(cast_with_options(&lists, target, &CastOptions { safe: false, ..CastOptions::default() })?)
}

fn cast_struct(array: &StructArray, fields: &Fields) -> Result<ArrayRef, ValueError> {
    let children = fields.iter().map(|field| match array.column_by_name(field.name()) {
        Some(child) if array.num_columns() == fields.len() => {
            cast_losslessly(child, field.data_type())
        }
        _ => Err(create_type_error(DataType::Struct(fields.clone()), array.data_type()).into()),
    });
    let children = children.collect::<Result<_, _>>()?;
    Ok(Arc::new(StructArray::try_new(fields.clone(), children, array.nulls().cloned())?))
}

fn cast_map(array: &ArrayRef, target_entries: &FieldRef) -> Result<ArrayRef, ValueError> {
    let (_, offsets, entries, nulls, _) = compact_children(array)?.as_map().clone().into_parts();
    // Producers disagree on the names of the key and value fields.
    let pair = Vec::from_iter(["key", "value"].into_iter().zip(entries.columns().to_vec()));
    let entries: ArrayRef = Arc::new(StructArray::try_from(pair)?);
    let entries = cast_to_field(&entries, target_entries)
        .map_err(|error| error.map_to_parent_row(&offsets))?;
    Ok(Arc::new(MapArray::try_new(
        target_entries.clone(),
        offsets,
        entries.as_struct().clone(),
        nulls,
        false,
    )?))
}
