//! The limit on the size of a row without its blobs. See journal/row-limit.md.
//!
//! No step of a write, a load or a compaction can cut a row, so the limit is the same on every node.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::datatypes::{DataType, Fields};

use crate::decoded_size::{count_decoded_bits, count_null_row_bits, locate_values};
use crate::{Error, Result};

/// The limit of [`count_row_bytes`].
pub const MAX_ROW_BYTES: u64 = 64 << 20;
/// What Parquet's reader or writer takes for each list item of a batch, even for a boolean.
pub const LIST_ITEM_BYTES: usize = 16;

/// Refuses a row that takes at least `byte_count` bytes, if that exceeds the limit.
pub fn check_row_bytes(byte_count: u64) -> Result<()> {
    if byte_count > MAX_ROW_BYTES {
        return Err(Error::invalid_argument(format!(
            "a row would take {byte_count} bytes or more without its blobs, but the limit is \
             {MAX_ROW_BYTES} bytes; each list item counts {LIST_ITEM_BYTES} bytes more, and a null of \
             a fixed-size type takes that type's size; store large values as blobs"
        )));
    }
    Ok(())
}

/// Refuses stored `fields` with which every row would exceed the limit.
pub fn check_null_row(fields: &Fields) -> Result<()> {
    // This bounds the allocation of the nulls.
    check_row_bytes(count_null_row_bits(fields) / 8)?;
    let nulls = Vec::from_iter(fields.iter().map(|field| new_null_array(field.data_type(), 1)));
    check_row_bytes(count_row_bytes(&nulls, 0..1))
}

/// Returns the bytes of `rows` of stored `columns`, plus [`LIST_ITEM_BYTES`] for each list item.
pub fn count_row_bytes(columns: &[ArrayRef], rows: Range<usize>) -> u64 {
    let count_bits = |array: &ArrayRef| {
        count_decoded_bits(array, array.data_type(), rows.clone())
            + (8 * LIST_ITEM_BYTES * count_list_items(array, rows.clone())) as u64
    };
    columns.iter().map(count_bits).sum::<u64>() / 8
}

/// Returns the ascending indexes of the rows of stored `columns` that exceed `max_bytes`.
pub fn find_large_rows(columns: &[ArrayRef], max_bytes: u64) -> Vec<usize> {
    let mut ranges = Vec::from_iter(columns.first().map(|array| 0..array.len()));
    let mut indexes = Vec::new();
    while let Some(rows) = ranges.pop() {
        let middle = rows.start.midpoint(rows.end);
        match rows.len() {
            _ if count_row_bytes(columns, rows.clone()) <= max_bytes => {}
            1 => indexes.push(rows.start),
            _ => ranges.extend([middle..rows.end, rows.start..middle]),
        }
    }
    indexes
}

/// Returns the number of list items and map entries in `rows` of a stored column. An item that is a
/// struct counts once for each field.
pub fn count_list_items(array: &dyn Array, rows: Range<usize>) -> usize {
    count_values(array, rows, false)
}

fn count_values(array: &dyn Array, rows: Range<usize>, is_in_list: bool) -> usize {
    let value_count = usize::from(is_in_list) * rows.len();
    let (items, range): (&dyn Array, _) = match array.data_type() {
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            (lists.values(), locate_values(lists.offsets(), rows))
        }
        DataType::LargeList(_) => {
            let lists = array.as_list::<i64>();
            (lists.values(), locate_values(lists.offsets(), rows))
        }
        DataType::Map(..) => {
            (array.as_map().entries(), locate_values(array.as_map().offsets(), rows))
        }
        &DataType::FixedSizeList(_, size) => (
            array.as_fixed_size_list().values(),
            rows.start * size as usize..rows.end * size as usize,
        ),
        DataType::Struct(_) => {
            let fields = array.as_struct().columns().iter();
            return fields.map(|field| count_values(field, rows.clone(), is_in_list)).sum();
        }
        _ => return value_count,
    };
    value_count + count_values(items, range, true)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::convert_value;

    #[test]
    fn items_are_counted_at_every_depth() {
        for (data_type, value, expected_count) in [
            ("Utf8", json!("text"), 0),
            ("FixedSizeList(3 x Boolean)", json!(null), 3),
            ("LargeList(List(Boolean))", json!([[true, null], []]), 4),
            (r#"Struct("a": Int8, "b": List(Int8))"#, json!({"a": 1, "b": [2]}), 1),
            (r#"List(Struct("a": Int8, "b": Int8))"#, json!([null, null, null]), 6),
        ] {
            let array = convert_value(&value, &data_type.parse().unwrap()).unwrap();
            assert_eq!(count_list_items(&array, 0..1), expected_count, "{data_type}");
            assert_eq!(count_list_items(&array, 1..1), 0, "{data_type}");
        }
    }

    #[test]
    fn large_rows_are_found_by_their_bytes_and_items() {
        let convert = |value, data_type: &str| {
            let lists = convert_value(&value, &format!("List({data_type})").parse().unwrap());
            lists.unwrap().as_list::<i32>().values().clone()
        };
        let texts = convert(json!(["a", "x".repeat(200), "", null, "x".repeat(100)]), "Utf8");
        let masks = convert(json!([[], [], null, vec![true; 12], vec![true; 6]]), "List(Boolean)");
        assert_eq!(find_large_rows(&[texts.clone(), masks], 200), [1, 3, 4]);
        assert_eq!(find_large_rows(&[texts.slice(1, 4)], 200), [0]);
    }
}
