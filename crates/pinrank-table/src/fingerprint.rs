//! Hashes of writes, which tell a repeat from another write with the same request ID.
//!
//! Request records store them, so a change of these functions needs a new record format.

use std::ops::{Add, AddAssign, Range};

use arrow::array::{Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, ToByteSlice};
use pinrank_core::{BlobHandle, RowIdRef, RowIds, TableSchema};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::decode_handles;

const NULL_HASH: u64 = 0;
/// List items are hashed in slices of this length, because a boolean takes 1/64 of its hash.
const ITEM_SLICE_LENGTH: usize = 1 << 16;

/// The hash of a set of named values. It is a sum, so it does not depend on their order or on how
/// they are grouped. It detects mistakes, and does not resist an attacker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "FingerprintMessage", into = "FingerprintMessage")]
pub(crate) struct Fingerprint(pub u64);

/// The form in which writes are forwarded.
#[derive(Serialize, Deserialize)]
struct FingerprintMessage {
    current: u64,
    /// A node of 0.2.0 requires it, and compares it only with the records of builds before it.
    #[serde(default)]
    legacy: u64,
}

impl From<FingerprintMessage> for Fingerprint {
    fn from(message: FingerprintMessage) -> Self {
        Self(message.current)
    }
}

impl From<Fingerprint> for FingerprintMessage {
    fn from(Fingerprint(hash): Fingerprint) -> Self {
        Self { current: hash, legacy: hash }
    }
}

impl Fingerprint {
    /// Adds the request parameter `name`.
    pub fn add_parameter(&mut self, name: &str, value: &impl Serialize) {
        let bytes = postcard::to_extend(&("parameter", name, value), Vec::new());
        *self += Self(hash_bytes(bytes.expect("parameters are serializable")));
    }

    /// Adds the values of column `name` in the rows `ids`. They must have the column's type.
    pub fn add_column(&mut self, name: &str, ids: &RowIds, values: &ArrayRef) {
        let name_hash = hash_bytes(name.as_bytes());
        for (id, hash) in ids.iter().zip(hash_values(values)) {
            let id_word = match id {
                RowIdRef::Integer(id) => id as u64,
                _ => id.visit_bytes(|bytes| XxHash3_64::oneshot_with_seed(name_hash, bytes)),
            };
            *self += Self(hash_bytes([name_hash, id_word, hash].to_byte_slice()));
        }
    }
}

impl Add for Fingerprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for Fingerprint {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// Returns random bytes for a file with values. etcd's own files keep its CRC-32C after an erasure,
/// and 32 adjacent random bits make that independent of the values.
pub(crate) fn generate_file_salt() -> [u8; 4] {
    rand::random()
}

/// Hashes each of `rows`, which have all columns of `schema` in stored form. A row keeps its hash
/// when its blobs move, and when a column is added.
pub(crate) fn hash_stored_rows(schema: &TableSchema, rows: &RecordBatch) -> Vec<u64> {
    let mut row_hashes = vec![0u64; rows.num_rows()];
    for (index, (field, values)) in
        schema.stored_schema().fields().iter().zip(rows.columns()).enumerate()
    {
        // A dropped blob column has handles until a compaction.
        if schema.is_dropped(index) {
            continue;
        }
        let hash_blob = |blob: BlobHandle| hash_bytes([blob.length, blob.checksum].to_byte_slice());
        let value_hashes = match schema.blob_columns().contains(&index) {
            true => {
                decode_handles(values).map(|handle| handle.map_or(NULL_HASH, hash_blob)).collect()
            }
            false => hash_values(values),
        };
        let name_hash = hash_bytes(format!("{}: {}", field.name(), field.data_type()));
        for (row_hash, value_hash) in row_hashes.iter_mut().zip(value_hashes) {
            if value_hash != NULL_HASH {
                *row_hash =
                    row_hash.wrapping_add(hash_bytes([name_hash, value_hash].to_byte_slice()));
            }
        }
    }
    row_hashes
}

fn hash_bytes(bytes: impl AsRef<[u8]>) -> u64 {
    XxHash3_64::oneshot(bytes.as_ref())
}

/// Hashes each value of `array`, whatever its offset and whatever its null slots contain.
fn hash_values(array: &dyn Array) -> Vec<u64> {
    fn hash_each<T: AsRef<[u8]>>(values: impl IntoIterator<Item = Option<T>>) -> Vec<u64> {
        values.into_iter().map(|value| value.map_or(NULL_HASH, hash_bytes)).collect()
    }
    let mut hashes = match array.data_type() {
        DataType::Null => vec![NULL_HASH; array.len()],
        DataType::Boolean => hash_each(array.as_boolean().iter().map(|bit| Some([bit? as u8]))),
        DataType::Utf8 => hash_each(array.as_string::<i32>()),
        DataType::LargeUtf8 => hash_each(array.as_string::<i64>()),
        DataType::Binary => hash_each(array.as_binary::<i32>()),
        DataType::LargeBinary => hash_each(array.as_binary::<i64>()),
        DataType::FixedSizeBinary(_) => hash_each(array.as_fixed_size_binary()),
        DataType::List(_) => {
            hash_offset_lists(array.as_list::<i32>().values(), array.as_list::<i32>().offsets())
        }
        DataType::LargeList(_) => {
            hash_offset_lists(array.as_list::<i64>().values(), array.as_list::<i64>().offsets())
        }
        DataType::Map(..) => hash_offset_lists(array.as_map().entries(), array.as_map().offsets()),
        &DataType::FixedSizeList(_, size) => {
            let ranges = (0..array.len()).map(|row| row * size as usize..(row + 1) * size as usize);
            hash_lists(array.as_fixed_size_list().values(), ranges)
        }
        DataType::Struct(_) => {
            let fields = array.as_struct().columns().iter().map(|field| hash_values(field));
            fields.fold(vec![NULL_HASH; array.len()], |hashes, field_hashes| {
                let pairs = hashes.into_iter().zip(field_hashes);
                pairs.map(|(left, right)| hash_bytes([left, right].to_byte_slice())).collect()
            })
        }
        _ => hash_primitive_runs(array, (0..array.len()).map(|row| row..row + 1)),
    };
    for (hash, is_valid) in hashes.iter_mut().zip(array.nulls().into_iter().flatten()) {
        if !is_valid {
            *hash = NULL_HASH;
        }
    }
    hashes
}

fn hash_offset_lists<O: OffsetSizeTrait>(items: &dyn Array, offsets: &OffsetBuffer<O>) -> Vec<u64> {
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    let ranges =
        offsets.windows(2).map(|pair| pair[0].as_usize() - start..pair[1].as_usize() - start);
    hash_lists(&items.slice(start, end - start), ranges)
}

/// A list of primitives without a null, such as a vector, is hashed in one call. `ranges` ascend.
fn hash_lists(items: &dyn Array, ranges: impl Iterator<Item = Range<usize>> + Clone) -> Vec<u64> {
    let is_primitive = items.data_type().is_primitive();
    let mut hashes = match is_primitive {
        true => hash_primitive_runs(items, ranges.clone()),
        false => ranges.clone().map(|_| NULL_HASH).collect(),
    };
    if !is_primitive || items.null_count() > 0 {
        let (mut start, mut item_hashes) = (0, Vec::new());
        for (hash, range) in hashes.iter_mut().zip(ranges) {
            if is_primitive && range.clone().all(|index| items.is_valid(index)) {
                continue;
            }
            if range.len() > ITEM_SLICE_LENGTH {
                *hash = hash_long_list(&items.slice(range.start, range.len()));
            } else {
                if range.end > start + item_hashes.len() {
                    start = range.start;
                    item_hashes = hash_item_slice(items, start);
                }
                let list = &item_hashes[range.start - start..range.end - start];
                *hash = hash_bytes(list.to_byte_slice());
            }
            // The hashes of these items can be the bytes of a list without nulls.
            if is_primitive {
                *hash = !*hash;
            }
        }
    }
    hashes
}

fn hash_long_list(items: &dyn Array) -> u64 {
    let starts = (0..items.len()).step_by(ITEM_SLICE_LENGTH);
    let hash_slice = |start| hash_bytes(hash_item_slice(items, start).to_byte_slice());
    let slice_hashes = Vec::from_iter(starts.map(hash_slice));
    XxHash3_64::oneshot_with_seed(items.len() as u64, slice_hashes.to_byte_slice())
}

fn hash_item_slice(items: &dyn Array, start: usize) -> Vec<u64> {
    hash_values(&items.slice(start, ITEM_SLICE_LENGTH.min(items.len() - start)))
}

fn hash_primitive_runs(array: &dyn Array, ranges: impl Iterator<Item = Range<usize>>) -> Vec<u64> {
    let width =
        array.data_type().primitive_width().expect("other stored types are matched earlier");
    let data = array.to_data();
    let bytes = &data.buffers()[0][data.offset() * width..];
    ranges.map(|range| hash_bytes(&bytes[range.start * width..range.end * width])).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use arrow::array::{BooleanArray, Int32Array, ListArray};
    use arrow::datatypes::{Field, Schema};
    use arrow::json::ReaderBuilder;

    use super::*;

    fn parse_values(data_type: DataType, values: &[&str]) -> ArrayRef {
        let schema = Arc::new(Schema::new(vec![Field::new("value", data_type, true)]));
        let text = String::from_iter(values.iter().map(|value| format!(r#"{{"value": {value}}}"#)));
        let mut reader = ReaderBuilder::new(schema).build(text.as_bytes()).unwrap();
        reader.next().unwrap().unwrap().column(0).clone()
    }

    #[test]
    fn slices_of_items_do_not_change_the_hash_of_a_list() {
        let limit = ITEM_SLICE_LENGTH;
        let lengths = [0, 3, limit - 3, 0, 1, limit, limit + 1, 0, 200, 2 * limit + 5, 7, 0];
        let (offsets, indexes) = (OffsetBuffer::from_lengths(lengths), 0..lengths.iter().sum());
        let values =
            indexes.map(|index: usize| index.is_multiple_of(2).then_some(index as i32 % 7));
        let bits = BooleanArray::from_iter(values.clone().map(|value| Some(value? < 3)));
        for items in [Arc::new(bits) as ArrayRef, Arc::new(Int32Array::from_iter(values))] {
            let field = Field::new_list_field(items.data_type().clone(), true);
            let lists = ListArray::new(field.into(), offsets.clone(), items, None);
            let hash_alone = |index| hash_values(&lists.slice(index, 1))[0];
            assert_eq!(hash_values(&lists), Vec::from_iter((0..lists.len()).map(hash_alone)));
        }
    }

    #[test]
    fn a_value_has_one_hash_in_every_batch_and_no_other_value_has_it() {
        let create_field = |name, data_type| Field::new(name, data_type, true);
        let pair = vec![create_field("a", DataType::Int32), create_field("b", DataType::Int32)];
        let (key, value) =
            (Field::new("key", DataType::Utf8, false), create_field("value", DataType::Int8));
        let map = Field::new_map("map", "entries", key, value, false, true);
        let long_texts = ["a", "b"].map(|last| format!(r#""{}{last}""#, "a".repeat(1024)));
        let cases: [(DataType, &[&str]); _] = [
            (DataType::Boolean, &["null", "true", "false"]),
            (DataType::Float64, &["0.0", "null", "-0.0", "1.5"]),
            (DataType::Utf8, &[r#""""#, "null", &long_texts[0], &long_texts[1]]),
            (
                DataType::new_list(DataType::Int16, true),
                &["[1]", "[]", "null", "[0]", "[null]", "[1, 0]", "[0, 0, 0, 0]"],
            ),
            (
                DataType::new_large_list(DataType::Utf8, true),
                &[r#"["a", "b"]"#, r#"["ab"]"#, "[]", "null"],
            ),
            (
                DataType::new_fixed_size_list(DataType::Float32, 2, true),
                &["[1, 0]", "null", "[0, 1]", "[1, null]"],
            ),
            (DataType::Struct(pair.into()), &[r#"{"a": 1}"#, r#"{"b": 1}"#, "{}", "null"]),
            (map.data_type().clone(), &[r#"{"a": 1}"#, r#"{"a": 2}"#, r#"{"b": 1}"#, "{}", "null"]),
        ];
        let mut all_hashes = Vec::new();
        for (data_type, values) in cases {
            let array = parse_values(data_type.clone(), values);
            let hashes = hash_values(&array);
            assert_eq!(HashSet::<_>::from_iter(&hashes).len(), values.len(), "{data_type}");
            for (index, &hash) in hashes.iter().enumerate() {
                assert_eq!(hash_values(&array.slice(index, 1)), [hash], "{data_type}");
                let alone = parse_values(data_type.clone(), &values[index..=index]);
                assert_eq!(hash_values(&alone), [hash], "{data_type}");
            }
            all_hashes.extend(hashes);
        }
        // Request records store these hashes.
        assert_eq!(hash_bytes(all_hashes.to_byte_slice()), 16884437239989011082);
    }
}
