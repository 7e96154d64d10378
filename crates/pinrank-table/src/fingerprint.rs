//! Hashes of writes, which tell a repeat from another write with the same request ID.
//!
//! Request records store them, so a change of these functions needs a new [`HashVersion`].

use std::ops::{AddAssign, Range};

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, ToByteSlice};
use crc_fast::CrcAlgorithm;
use pinrank_core::{BlobHandle, TableSchema};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use self::HashVersion::{Current, Legacy};
use crate::decode_handles;

/// From this length on, [`HashVersion::Legacy`] uses a CRC.
const MIN_CRC_BYTES: usize = 1024;
const CRC_ALGORITHM: CrcAlgorithm = CrcAlgorithm::Crc64Nvme;
const NULL_HASH: u64 = 0;
/// List items are hashed in slices of this length, because a boolean takes 1/64 of its hash.
const ITEM_SLICE_LENGTH: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq)]
enum HashVersion {
    /// That of earlier releases' records. Ordinary values collide: a null list item with zeros, and,
    /// because a CRC is linear, a large matrix with its transpose.
    Legacy,
    Current,
}

/// The hash of a set of named values. It is a sum, so it does not depend on their order or on how
/// they are grouped. It detects mistakes, and does not resist an attacker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub current: u64,
    /// Compared only with the records and fences of earlier releases.
    pub legacy: u64,
}

impl Fingerprint {
    /// Adds the request parameter `name`.
    pub fn add_parameter(&mut self, name: &str, value: &impl Serialize) {
        let bytes = postcard::to_extend(&("parameter", name, value), Vec::new());
        let hash = hash_bytes(bytes.expect("parameters are serializable"));
        *self += Self { current: hash, legacy: hash };
    }

    /// Adds the values of column `name` in the rows `ids`. They must have the column's type.
    pub fn add_column(&mut self, name: &str, ids: &[i64], values: &ArrayRef) {
        let name_hash = hash_bytes(name.as_bytes());
        let [current, legacy] = [Current, Legacy].map(|version| {
            let cells = ids.iter().zip(hash_values(values, version));
            cells
                .map(|(&id, hash)| hash_bytes([name_hash, id as u64, hash].to_byte_slice()))
                .fold(0, u64::wrapping_add)
        });
        *self += Self { current, legacy };
    }
}

impl AddAssign for Fingerprint {
    fn add_assign(&mut self, other: Self) {
        self.current = self.current.wrapping_add(other.current);
        self.legacy = self.legacy.wrapping_add(other.legacy);
    }
}

/// Sums the hashes of `rows`, whose types must be [hashable](is_hashable) but need not be a table's.
pub(crate) fn hash_input_rows(rows: &RecordBatch) -> u64 {
    let mut row_hashes = vec![0u64; rows.num_rows()];
    for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
        let name_hash = hash_bytes(field.name());
        for (row_hash, value_hash) in row_hashes.iter_mut().zip(hash_values(values, Current)) {
            *row_hash = row_hash.wrapping_add(hash_bytes([name_hash, value_hash].to_byte_slice()));
        }
    }
    row_hashes.iter().map(|hash| hash_bytes(hash.to_le_bytes())).fold(0, u64::wrapping_add)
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
        let hash_blob = |blob: BlobHandle| hash_bytes([blob.length, blob.checksum].to_byte_slice());
        let value_hashes = match schema.blob_columns().contains(&index) {
            true => {
                decode_handles(values).map(|handle| handle.map_or(NULL_HASH, hash_blob)).collect()
            }
            false => hash_values(values, Current),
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

fn hash_value(bytes: &[u8], version: HashVersion) -> u64 {
    match version {
        Legacy if bytes.len() >= MIN_CRC_BYTES => crc_fast::checksum(CRC_ALGORITHM, bytes),
        _ => hash_bytes(bytes),
    }
}

/// Returns whether [`hash_values`] accepts `data_type`, as it does every type that a table stores.
pub(crate) fn is_hashable(data_type: &DataType) -> bool {
    use DataType::*;
    match data_type {
        Null | Boolean | Utf8 | LargeUtf8 | Binary | LargeBinary | FixedSizeBinary(_) => true,
        List(item) | LargeList(item) | FixedSizeList(item, _) | Map(item, _) => {
            is_hashable(item.data_type())
        }
        Struct(fields) => fields.iter().all(|field| is_hashable(field.data_type())),
        _ => data_type.is_primitive(),
    }
}

/// Returns an upper bound on the hashes that [`hash_values`] computes for one nesting level of `data`.
pub(crate) fn count_hashes(data: &ArrayData) -> usize {
    let children = data.child_data().iter();
    children
        .filter(|child| !child.data_type().is_primitive() || child.null_count() > 0)
        .map(count_hashes)
        .fold(data.len(), usize::max)
}

/// Hashes each value of `array`, whatever its offset and whatever its null slots contain.
fn hash_values(array: &dyn Array, version: HashVersion) -> Vec<u64> {
    fn hash_each<T: AsRef<[u8]>>(
        version: HashVersion,
        values: impl IntoIterator<Item = Option<T>>,
    ) -> Vec<u64> {
        let hash_valid = |value: T| hash_value(value.as_ref(), version);
        values.into_iter().map(|value| value.map_or(NULL_HASH, hash_valid)).collect()
    }
    let mut hashes = match array.data_type() {
        DataType::Null => vec![NULL_HASH; array.len()],
        DataType::Boolean => {
            hash_each(version, array.as_boolean().iter().map(|bit| Some([bit? as u8])))
        }
        DataType::Utf8 => hash_each(version, array.as_string::<i32>()),
        DataType::LargeUtf8 => hash_each(version, array.as_string::<i64>()),
        DataType::Binary => hash_each(version, array.as_binary::<i32>()),
        DataType::LargeBinary => hash_each(version, array.as_binary::<i64>()),
        DataType::FixedSizeBinary(_) => hash_each(version, array.as_fixed_size_binary()),
        DataType::List(_) => hash_offset_lists(
            array.as_list::<i32>().values(),
            array.as_list::<i32>().offsets(),
            version,
        ),
        DataType::LargeList(_) => hash_offset_lists(
            array.as_list::<i64>().values(),
            array.as_list::<i64>().offsets(),
            version,
        ),
        DataType::Map(..) => {
            hash_offset_lists(array.as_map().entries(), array.as_map().offsets(), version)
        }
        &DataType::FixedSizeList(_, size) => {
            let ranges = (0..array.len()).map(|row| row * size as usize..(row + 1) * size as usize);
            hash_lists(array.as_fixed_size_list().values(), ranges, version)
        }
        DataType::Struct(_) => {
            let fields =
                array.as_struct().columns().iter().map(|field| hash_values(field, version));
            fields.fold(vec![NULL_HASH; array.len()], |hashes, field_hashes| {
                let pairs = hashes.into_iter().zip(field_hashes);
                pairs.map(|(left, right)| hash_bytes([left, right].to_byte_slice())).collect()
            })
        }
        _ => hash_primitive_runs(array, (0..array.len()).map(|row| row..row + 1), version),
    };
    for (hash, is_valid) in hashes.iter_mut().zip(array.nulls().into_iter().flatten()) {
        if !is_valid {
            *hash = NULL_HASH;
        }
    }
    hashes
}

fn hash_offset_lists<O: OffsetSizeTrait>(
    items: &dyn Array,
    offsets: &OffsetBuffer<O>,
    version: HashVersion,
) -> Vec<u64> {
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    let ranges =
        offsets.windows(2).map(|pair| pair[0].as_usize() - start..pair[1].as_usize() - start);
    hash_lists(&items.slice(start, end - start), ranges, version)
}

/// A list of primitives without a null, such as a vector, is hashed in one call. `ranges` ascend.
fn hash_lists(
    items: &dyn Array,
    ranges: impl Iterator<Item = Range<usize>> + Clone,
    version: HashVersion,
) -> Vec<u64> {
    let is_primitive = items.data_type().is_primitive();
    let mut hashes = match is_primitive {
        true => hash_primitive_runs(items, ranges.clone(), version),
        false => ranges.clone().map(|_| NULL_HASH).collect(),
    };
    if !is_primitive || items.null_count() > 0 {
        let (mut start, mut item_hashes) = (0, Vec::new());
        for (hash, range) in hashes.iter_mut().zip(ranges) {
            if is_primitive && range.clone().all(|index| items.is_valid(index)) {
                continue;
            }
            if range.len() > ITEM_SLICE_LENGTH {
                *hash = hash_long_list(&items.slice(range.start, range.len()), version);
            } else {
                if range.end > start + item_hashes.len() {
                    start = range.start;
                    item_hashes = hash_item_slice(items, start, version);
                }
                let list = &item_hashes[range.start - start..range.end - start];
                *hash = hash_value(list.to_byte_slice(), version);
            }
            // The hashes of these items can be the bytes of a list without nulls.
            if is_primitive && version == Current {
                *hash = !*hash;
            }
        }
    }
    hashes
}

fn hash_long_list(items: &dyn Array, version: HashVersion) -> u64 {
    let starts = (0..items.len()).step_by(ITEM_SLICE_LENGTH);
    let slices = starts.map(|start| hash_item_slice(items, start, version));
    if version == Current {
        let slice_hashes = Vec::from_iter(slices.map(|slice| hash_bytes(slice.to_byte_slice())));
        return XxHash3_64::oneshot_with_seed(items.len() as u64, slice_hashes.to_byte_slice());
    }
    let mut digest = crc_fast::Digest::new(CRC_ALGORITHM);
    slices.for_each(|slice| digest.update(slice.to_byte_slice()));
    digest.finalize()
}

fn hash_item_slice(items: &dyn Array, start: usize, version: HashVersion) -> Vec<u64> {
    hash_values(&items.slice(start, ITEM_SLICE_LENGTH.min(items.len() - start)), version)
}

fn hash_primitive_runs(
    array: &dyn Array,
    ranges: impl Iterator<Item = Range<usize>>,
    version: HashVersion,
) -> Vec<u64> {
    let width =
        array.data_type().primitive_width().expect("other stored types are matched earlier");
    let data = array.to_data();
    let bytes = &data.buffers()[0][data.offset() * width..];
    ranges
        .map(|range| hash_value(&bytes[range.start * width..range.end * width], version))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use arrow::array::{BooleanArray, Int32Array, ListArray};
    use arrow::datatypes::{Field, Int32Type, Schema};
    use arrow::json::ReaderBuilder;

    use super::*;

    fn parse_values(data_type: DataType, values: &[&str]) -> ArrayRef {
        let schema = Arc::new(Schema::new(vec![Field::new("value", data_type, true)]));
        let text = String::from_iter(values.iter().map(|value| format!(r#"{{"value": {value}}}"#)));
        let mut reader = ReaderBuilder::new(schema).build(text.as_bytes()).unwrap();
        reader.next().unwrap().unwrap().column(0).clone()
    }

    #[test]
    fn slices_of_items_do_not_change_the_legacy_hash_of_a_list() {
        let limit = ITEM_SLICE_LENGTH;
        let lengths = [0, 3, limit - 3, 0, 1, limit, limit + 1, 0, 200, 2 * limit + 5, 7, 0];
        let (offsets, indexes) = (OffsetBuffer::from_lengths(lengths), 0..lengths.iter().sum());
        let values =
            indexes.map(|index: usize| index.is_multiple_of(2).then_some(index as i32 % 7));
        let bits = BooleanArray::from_iter(values.clone().map(|value| Some(value? < 3)));
        for items in [Arc::new(bits) as ArrayRef, Arc::new(Int32Array::from_iter(values))] {
            let field = Field::new_list_field(items.data_type().clone(), true);
            let lists = ListArray::new(field.into(), offsets.clone(), items, None);
            let hash_list = |list: ArrayRef| match list.as_primitive_opt::<Int32Type>() {
                Some(list) if list.null_count() == 0 => {
                    hash_value(list.values().to_byte_slice(), Legacy)
                }
                _ => hash_value(hash_values(&list, Legacy).to_byte_slice(), Legacy),
            };
            assert_eq!(
                hash_values(&lists, Legacy),
                Vec::from_iter(lists.iter().flatten().map(hash_list))
            );
        }
    }

    #[test]
    fn a_value_has_one_hash_in_every_batch_and_no_other_value_has_it() {
        let create_field = |name, data_type| Field::new(name, data_type, true);
        let pair = vec![create_field("a", DataType::Int32), create_field("b", DataType::Int32)];
        let (key, value) =
            (Field::new("key", DataType::Utf8, false), create_field("value", DataType::Int8));
        let map = Field::new_map("map", "entries", key, value, false, true);
        let long_texts = ["a", "b"].map(|last| format!(r#""{}{last}""#, "a".repeat(MIN_CRC_BYTES)));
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
        let mut legacy_hashes = Vec::new();
        for (data_type, values) in cases {
            let array = parse_values(data_type.clone(), values);
            let distinct_hashes = HashSet::<_>::from_iter(hash_values(&array, Current));
            assert_eq!(distinct_hashes.len(), values.len(), "{data_type}");
            legacy_hashes.extend(hash_values(&array, Legacy));
            for version in [Current, Legacy] {
                for (index, hash) in hash_values(&array, version).into_iter().enumerate() {
                    assert_eq!(hash_values(&array.slice(index, 1), version), [hash], "{data_type}");
                    let alone = parse_values(data_type.clone(), &values[index..=index]);
                    assert_eq!(hash_values(&alone, version), [hash], "{data_type}");
                }
            }
        }
        // Computed with `hash_values` of commit feafbf5, whose records have these hashes.
        assert_eq!(hash_bytes(legacy_hashes.to_byte_slice()), 0x09e304ef1ab60f6b);
    }
}
