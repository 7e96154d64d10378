//! Bounds the memory of a process's conversions between Arrow arrays and stored rows.
//!
//! Parquet and Arrow's row format convert at least a whole row at once, and take many bytes for each
//! list item, even for a boolean. So the size of the arrays does not bound that memory.

use std::ops::Range;

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use futures::executor::block_on;
use pinrank_core::decoded_size::locate_values;
use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use tokio::task::unconstrained;

/// What Parquet's reader or writer takes for each list item of a batch.
pub const LIST_ITEM_BYTES: usize = 16;

/// A conversion up to this size never waits.
const MAX_UNRESERVED_BYTES: usize = 16 << 20;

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

/// Waits until the encoder of a segment may take `byte_count` bytes. Encoders are a consumer of their
/// own: a cancelled write must stop waiting, and a blocked thread must never wait for a task.
pub(super) async fn reserve_encoder_memory(byte_count: usize) -> Option<PoolReservation> {
    if byte_count <= MAX_UNRESERVED_BYTES {
        return None;
    }
    Some(MemoryPool::get_global().reserve_bytes(Consumer::Encoders, byte_count).await)
}

/// The memory of a conversion other than the encoding of a segment. It is returned on drop.
pub struct ConversionMemory {
    _reservation: PoolReservation,
}

impl ConversionMemory {
    /// Blocks until a conversion may take `byte_count` bytes. While the caller holds the result, it must
    /// neither await nor reserve more.
    pub fn reserve_bytes(byte_count: usize) -> Option<Self> {
        (byte_count > MAX_UNRESERVED_BYTES).then(|| {
            let reservation =
                MemoryPool::get_global().reserve_bytes(Consumer::Conversions, byte_count);
            // A task that has used up its budget would otherwise wait for its own thread.
            Self { _reservation: block_on(unconstrained(reservation)) }
        })
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::convert_value;
    use serde_json::json;

    use super::*;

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
}
