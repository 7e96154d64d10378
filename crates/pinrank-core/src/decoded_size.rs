//! The size that values take in their column's type, computed without converting them. It can be far
//! above their size in a request: a dictionary repeats its values, and a null has its type's width.
//!
//! Sizes are in bits, because a boolean takes one. Validity bitmaps are not counted.

use std::ops::Range;

use arrow::array::{Array, AsArray, GenericListViewArray, OffsetSizeTrait, downcast_run_array};
use arrow::datatypes::{ArrowNativeType, DataType, FieldRef};
use arrow::downcast_dictionary_array;
use serde_json::Value;

use crate::schema::get_list_item;

/// Sizes saturate here, above every limit, so that sums neither overflow nor take long.
const MAX_MEASURED_BITS: u64 = 1 << 34;

/// Returns the size of a row of nulls with `fields`, which no row is below.
pub fn count_null_row_bits<'a>(fields: impl IntoIterator<Item = &'a FieldRef>) -> u64 {
    sum_bits(fields.into_iter().map(|field| count_null_bits(field.data_type())))
}

fn count_null_bits(data_type: &DataType) -> u64 {
    use DataType::*;
    match data_type {
        Null | Boolean => 1,
        Utf8 | Binary | Utf8View | BinaryView | List(_) | ListView(_) | Map(..) => 32,
        FixedSizeBinary(size) => multiply_bits(8, *size as usize),
        FixedSizeList(item, size) => {
            multiply_bits(count_null_bits(item.data_type()), *size as usize)
        }
        Struct(fields) => count_null_row_bits(fields),
        Dictionary(_, values) => count_null_bits(values),
        RunEndEncoded(_, values) => count_null_bits(values.data_type()),
        _ => 8 * data_type.primitive_width().unwrap_or(size_of::<i64>()) as u64,
    }
}

/// Returns whether all values of the stored type `data_type` have the size of a null.
pub fn has_fixed_size(data_type: &DataType) -> bool {
    match data_type {
        DataType::Null | DataType::Boolean | DataType::FixedSizeBinary(_) => true,
        DataType::FixedSizeList(item, _) => has_fixed_size(item.data_type()),
        DataType::Struct(fields) => fields.iter().all(|field| has_fixed_size(field.data_type())),
        _ => data_type.is_primitive(),
    }
}

/// Returns the size of `rows` of `array` once they are decoded or, if larger, cast to `target`.
pub fn count_decoded_bits(array: &dyn Array, target: &DataType, rows: Range<usize>) -> u64 {
    use DataType::*;
    let null_bits = count_null_bits(target).max(count_null_bits(array.data_type()));
    let null_bits = multiply_bits(null_bits, rows.len());
    let count_bytes = |range: Range<usize>| multiply_bits(8, range.len());
    // The low 32 bits of a view are its length.
    let count_views = |views: &[u128]| {
        sum_bits(views[rows.clone()].iter().map(|&view| 8 * u64::from(view as u32)))
    };
    let variable_bits = match array.data_type() {
        Utf8 => count_bytes(locate_values(array.as_string::<i32>().offsets(), rows)),
        LargeUtf8 => count_bytes(locate_values(array.as_string::<i64>().offsets(), rows)),
        Binary => count_bytes(locate_values(array.as_binary::<i32>().offsets(), rows)),
        LargeBinary => count_bytes(locate_values(array.as_binary::<i64>().offsets(), rows)),
        Utf8View => count_views(array.as_string_view().views()),
        BinaryView => count_views(array.as_binary_view().views()),
        List(_) => {
            let lists = array.as_list::<i32>();
            count_item_bits(lists.values(), target, locate_values(lists.offsets(), rows))
        }
        LargeList(_) => {
            let lists = array.as_list::<i64>();
            count_item_bits(lists.values(), target, locate_values(lists.offsets(), rows))
        }
        ListView(_) => count_list_view_bits(array.as_list_view::<i32>(), target, rows),
        LargeListView(_) => count_list_view_bits(array.as_list_view::<i64>(), target, rows),
        Map(..) => {
            let maps = array.as_map();
            let entries = locate_values(maps.offsets(), rows);
            let children = maps.entries().columns().iter().zip(get_entry_types(target));
            sum_bits(
                children.map(|(child, target)| count_decoded_bits(child, target, entries.clone())),
            )
        }
        &FixedSizeList(_, size) => {
            let items = rows.start * size as usize..rows.end * size as usize;
            return count_item_bits(array.as_fixed_size_list().values(), target, items)
                .max(null_bits);
        }
        Struct(fields) => {
            let sizes = fields.iter().zip(array.as_struct().columns()).enumerate();
            let sizes = sizes.map(|(index, (field, child))| {
                count_decoded_bits(child, get_field_type(target, index, field.name()), rows.clone())
            });
            return sum_bits(sizes).max(null_bits);
        }
        Dictionary(..) => downcast_dictionary_array!(
            array => {
                let count_row = |row| match array.key(row) {
                    Some(key) => count_decoded_bits(array.values(), target, key..key + 1),
                    None => null_bits / rows.len() as u64,
                };
                return sum_bits(rows.clone().map(count_row)).max(null_bits);
            }
            _ => unreachable!("the array is a dictionary")
        ),
        RunEndEncoded(..) => downcast_run_array!(
            array => {
                let runs = rows.map(|row| array.get_physical_index(row));
                return sum_bits(runs.map(|run| count_decoded_bits(array.values(), target, run..run + 1)));
            }
            _ => unreachable!("the array is run-end encoded")
        ),
        _ => 0,
    };
    sum_bits([null_bits, variable_bits])
}

/// Returns the size of the result of [`convert_value`](crate::convert_value). A binary value counts
/// as its text.
pub fn count_json_bits(value: &Value, target: &DataType) -> u64 {
    let null_bits = count_null_bits(target);
    let [key_type, value_type] = get_entry_types(target);
    let content_bits = match (value, target) {
        _ if has_fixed_size(target) => 0,
        (Value::String(text), _) => multiply_bits(8, text.len()),
        (Value::Array(pairs), DataType::Map(..)) => sum_bits(pairs.iter().map(|pair| {
            count_json_bits(&pair[0], key_type) + count_json_bits(&pair[1], value_type)
        })),
        (Value::Object(members), DataType::Map(..)) => {
            sum_bits(members.iter().map(|(key, value)| {
                count_json_bits(&key.as_str().into(), key_type) + count_json_bits(value, value_type)
            }))
        }
        (Value::Array(items), _) => {
            sum_bits(items.iter().map(|item| count_json_bits(item, get_item_type(target))))
        }
        (Value::Object(_), DataType::Struct(fields)) => sum_bits(
            fields.iter().map(|field| count_json_bits(&value[field.name()], field.data_type())),
        ),
        // A tagged value.
        (Value::Object(members), _) => {
            sum_bits(members.values().map(|text| count_json_bits(text, target)))
        }
        _ => 0,
    };
    content_bits.max(null_bits)
}

/// Returns the largest row count up to `max_row_count` that `is_within_limit`, but at least 1.
pub fn count_fitting_rows(max_row_count: usize, is_within_limit: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high, mut row_count) = (1, max_row_count, max_row_count);
    while low < high {
        if is_within_limit(row_count) {
            low = row_count;
        } else {
            high = row_count - 1;
        }
        row_count = (low + high).div_ceil(2);
    }
    low
}

fn count_item_bits(items: &dyn Array, list_type: &DataType, range: Range<usize>) -> u64 {
    count_decoded_bits(items, get_item_type(list_type), range)
}

fn count_list_view_bits<O: OffsetSizeTrait>(
    lists: &GenericListViewArray<O>,
    target: &DataType,
    rows: Range<usize>,
) -> u64 {
    sum_bits(rows.map(|row| {
        let start = lists.value_offset(row).as_usize();
        count_item_bits(lists.values(), target, start..start + lists.value_size(row).as_usize())
    }))
}

/// Returns the range of the bytes or items of `rows`.
pub fn locate_values(offsets: &[impl ArrowNativeType], rows: Range<usize>) -> Range<usize> {
    offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
}

/// Like the next two functions, it returns `Null` for a type to which the cast will fail.
fn get_item_type(list_type: &DataType) -> &DataType {
    get_list_item(list_type).map_or(&DataType::Null, |item| item.data_type())
}

fn get_entry_types(map_type: &DataType) -> [&DataType; 2] {
    match map_type {
        DataType::Map(entries, _) if let DataType::Struct(pair) = entries.data_type() => {
            [pair[0].data_type(), pair[1].data_type()]
        }
        _ => [&DataType::Null; 2],
    }
}

/// The field `name` is looked for at `expected_index` first.
fn get_field_type<'a>(
    struct_type: &'a DataType,
    expected_index: usize,
    name: &str,
) -> &'a DataType {
    let DataType::Struct(fields) = struct_type else { return &DataType::Null };
    let mut fields = fields.get(expected_index).into_iter().chain(fields);
    fields.find(|field| field.name() == name).map_or(&DataType::Null, |field| field.data_type())
}

fn multiply_bits(bit_count: u64, value_count: usize) -> u64 {
    bit_count.saturating_mul(value_count as u64).min(MAX_MEASURED_BITS)
}

fn sum_bits(bit_counts: impl IntoIterator<Item = u64>) -> u64 {
    let add_bits =
        |sum: u64, bit_count| Some(sum + bit_count).filter(|&sum| sum < MAX_MEASURED_BITS);
    bit_counts.into_iter().try_fold(0, add_bits).unwrap_or(MAX_MEASURED_BITS)
}

#[cfg(test)]
mod tests {
    use arrow::array::{NullArray, StringArray};
    use arrow::compute::cast;
    use arrow::datatypes::Field;
    use serde_json::json;

    use super::*;
    use crate::convert_value;

    #[test]
    fn encoding_does_not_change_the_size() {
        let texts = StringArray::from(vec![Some("unread"), Some("abc"), Some("abc"), None]);
        let run_ends = Field::new("run_ends", DataType::Int32, false).into();
        for data_type in [
            DataType::Utf8,
            DataType::Utf8View,
            DataType::Dictionary(DataType::Int8.into(), DataType::Utf8.into()),
            DataType::RunEndEncoded(run_ends, Field::new("values", DataType::Utf8, true).into()),
        ] {
            let array = cast(&texts, &data_type).unwrap().slice(1, 3);
            assert_eq!(count_decoded_bits(&array, &DataType::Utf8, 0..3), 8 * 18, "{data_type}");
        }
        let wide_type = DataType::FixedSizeBinary(1000);
        assert_eq!(count_decoded_bits(&NullArray::new(9), &wide_type, 2..9), 8 * 7000);
    }

    #[test]
    fn nested_nulls_count_at_their_full_width() {
        let create_field = |name| Field::new(name, DataType::FixedSizeBinary(1000), true);
        let list = DataType::List(create_field("item").into());
        let key = Field::new("key", DataType::Utf8, false);
        let map = Field::new_map("", "entries", key, create_field("value"), false, true);
        let fields = vec![create_field("omitted"), Field::new("items", list.clone(), true)];
        for (value, data_type) in [
            (json!([null, null, null]), list),
            (json!({"a": null, "b": null, "c": null}), map.data_type().clone()),
            (json!([["a", null], ["b", null], ["c", null]]), map.data_type().clone()),
            (json!({"items": [null, null]}), DataType::Struct(fields.into())),
        ] {
            let array = convert_value(&value, &data_type).unwrap();
            for bit_count in
                [count_json_bits(&value, &data_type), count_decoded_bits(&array, &data_type, 0..1)]
            {
                assert!((3000..3030).contains(&(bit_count / 8)), "{value}: {bit_count} bits");
            }
        }
    }

    #[test]
    fn longest_fitting_prefix_is_found() {
        for limit in 0..12 {
            assert_eq!(count_fitting_rows(10, |row_count| row_count <= limit), limit.clamp(1, 10));
        }
    }
}
