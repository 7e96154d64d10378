//! Casts that fail, naming the row, instead of changing a value.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, LargeListArray, MapArray, StructArray, UInt64Array, new_null_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{CastOptions, cast, cast_with_options, take};
use arrow::datatypes::{ArrowNativeType, DataType, Field, FieldRef, Fields};
use arrow::error::ArrowError;

use super::scalar_cast::{cast_scalars, is_same_family};
use super::types::{create_type_error, get_decoded_type, get_list_item};
use crate::Error;
use crate::scalar::get_decimal_scale;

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
    let array = &decode_array(array)?;
    let source = array.data_type();
    if source == target && !contains_decimal(source) {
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
        (DataType::Struct(_), DataType::Struct(fields)) => cast_struct(array.as_struct(), fields),
        (DataType::Map(..), DataType::Map(entries, _)) => cast_map(array, entries),
        (_, DataType::Map(entries, _)) if may_hold_pairs(source) => cast_pairs(array, entries),
        _ if is_same_family(source, target) => cast_scalars(array, target),
        _ => Err(create_type_error(target, source).into()),
    }
}

/// Replaces a dictionary or a run-end encoding by its values.
pub(super) fn decode_array(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    match array.data_type() {
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            decode_array(&take(dictionary.values(), dictionary.keys(), None)?)
        }
        DataType::RunEndEncoded(_, values) => decode_array(&cast(array, values.data_type())?),
        _ => Ok(array.clone()),
    }
}

/// A decimal can exceed the precision of its own type, so it is validated even without a cast.
fn contains_decimal(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().any(|field| contains_decimal(field.data_type())),
        DataType::Map(entries, _) => contains_decimal(entries.data_type()),
        _ if let Some(item) = get_list_item(data_type) => contains_decimal(item.data_type()),
        _ => get_decimal_scale(data_type).is_some(),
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

/// Returns whether `source` is a list of lists, or the type that empty lists are inferred as.
fn may_hold_pairs(source: &DataType) -> bool {
    let item_type = get_list_item(source).map(|item| item.data_type());
    item_type.is_some_and(|item_type| item_type.is_null() || get_list_item(item_type).is_some())
}

/// Converts lists of `[key, value]` lists to maps. A client cannot tell the two apart in Python objects.
fn cast_pairs(array: &ArrayRef, target_entries: &FieldRef) -> Result<ArrayRef, ValueError> {
    let lists = compact_children(&convert_to_large_list(array)?)?.as_list::<i64>().clone();
    let (_, offsets, pairs, nulls) = lists.into_parts();
    let item_type =
        get_list_item(pairs.data_type()).map_or(&DataType::Null, |item| item.data_type());
    let pair_type = DataType::new_fixed_size_list(get_decoded_type(item_type).clone(), 2, true);
    let pairs = cast_to_field(&pairs, &Field::new_list_field(pair_type, false).into())
        .map_err(|error| error.map_to_parent_row(&offsets))?;
    let items = pairs.as_fixed_size_list().values();
    let take_items = |start: u64| {
        take(items, &UInt64Array::from_iter_values((start..items.len() as u64).step_by(2)), None)
    };
    i32::try_from(pairs.len()).map_err(|_| ArrowError::OffsetOverflowError(pairs.len()))?;
    let offsets = OffsetBuffer::from_lengths(offsets.lengths());
    create_map(vec![take_items(0)?, take_items(1)?], offsets, nulls, target_entries)
}

fn cast_map(array: &ArrayRef, target_entries: &FieldRef) -> Result<ArrayRef, ValueError> {
    let (_, offsets, entries, nulls, _) = compact_children(array)?.as_map().clone().into_parts();
    create_map(entries.columns().to_vec(), offsets, nulls, target_entries)
}

/// `columns` are the keys and the values of all entries.
fn create_map(
    columns: Vec<ArrayRef>,
    offsets: OffsetBuffer<i32>,
    nulls: Option<NullBuffer>,
    target_entries: &FieldRef,
) -> Result<ArrayRef, ValueError> {
    // Producers disagree on the names of the key and value fields.
    let pair = Vec::from_iter(["key", "value"].into_iter().zip(columns));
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
