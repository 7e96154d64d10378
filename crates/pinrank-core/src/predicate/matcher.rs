//! Tests of one column against constants, in one pass over its values.

use std::ops::RangeInclusive;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanBufferBuilder, GenericListArray, OffsetSizeTrait, Scalar,
};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::{cast, ilike, like};
use arrow::datatypes::{
    ArrowNativeType, ArrowNativeTypeOp, BinaryType, ByteArrayType, DataType, Float64Type,
    LargeBinaryType, LargeUtf8Type, Utf8Type,
};
use foldhash::HashSet;

use super::comparison::Operator;
use crate::Result;
use crate::scalar::compute_float_key;
use crate::schema::convert_to_large_list;

/// A test of a value that is not null.
#[derive(Debug)]
pub(super) enum Matcher {
    KeyRange(RangeInclusive<i128>),
    KeySet(HashSet<i128>),
    /// Compares a string or binary value with a constant.
    Bytes(Operator, Vec<u8>),
    BytesSet(HashSet<Vec<u8>>),
    Like {
        pattern: Scalar<ArrayRef>,
        ignores_case: bool,
    },
    /// Matches a list with a matching item.
    AnyItem(Box<Matcher>),
}

/// Evaluates `$body` with `$keys` bound to the keys of `$array`, in their narrowest integer type.
macro_rules! with_keys {
    ($array:expr, |$keys:ident| $body:expr) => {{
        use DataType::*;
        let array: &dyn Array = $array;
        macro_rules! evaluate {
            ($values:expr) => {{
                let $keys = $values;
                $body
            }};
        }
        match array.data_type() {
            Boolean => evaluate!(get_native_values::<u8>(&cast(array, &UInt8)?)),
            Float16 | Float32 | Float64 => evaluate!(compute_float_keys(array)?),
            UInt8 => evaluate!(get_native_values::<u8>(array)),
            UInt16 => evaluate!(get_native_values::<u16>(array)),
            UInt32 => evaluate!(get_native_values::<u32>(array)),
            UInt64 => evaluate!(get_native_values::<u64>(array)),
            Int8 => evaluate!(get_native_values::<i8>(array)),
            Int16 => evaluate!(get_native_values::<i16>(array)),
            Int32 | Date32 | Time32(_) | Decimal32(..) => {
                evaluate!(get_native_values::<i32>(array))
            }
            Decimal128(..) => evaluate!(get_native_values::<i128>(array)),
            _ => evaluate!(get_native_values::<i64>(array)),
        }
    }};
}

impl Matcher {
    /// Returns the matching rows of `array`. The result for a null is arbitrary.
    pub fn match_values(&self, array: &ArrayRef) -> Result<BooleanBuffer> {
        let row_count = array.len();
        Ok(match self {
            Self::KeyRange(range) => with_keys!(array, |keys| match_range(&keys, range)),
            Self::KeySet(set) => with_keys!(array, |keys| {
                BooleanBuffer::collect_bool(row_count, |row| set.contains(&widen_key(keys[row])))
            }),
            // The last bytes reject most values of equal length without a call of `memcmp`.
            Self::Bytes(Operator::Equal, constant) => match_bytes(array, |value| {
                ((value.len() == constant.len()) & (value.last() == constant.last()))
                    && value == constant
            }),
            Self::Bytes(operator, constant) => {
                match_bytes(array, |value| operator.accepts_order(value.cmp(constant)))
            }
            Self::BytesSet(set) => match_bytes(array, |value| set.contains(value)),
            Self::Like { pattern, ignores_case: false } => like(array, pattern)?.into_parts().0,
            Self::Like { pattern, ignores_case: true } => ilike(array, pattern)?.into_parts().0,
            Self::AnyItem(item_matcher) => match array.as_list_opt::<i32>() {
                Some(lists) => item_matcher.match_any_item(lists)?,
                None => item_matcher.match_any_item(&convert_to_large_list(array)?)?,
            },
        })
    }

    fn match_any_item<O: OffsetSizeTrait>(
        &self,
        lists: &GenericListArray<O>,
    ) -> Result<BooleanBuffer> {
        let (items, offsets) = (lists.values(), lists.value_offsets());
        let mut matches = self.match_values(items)?;
        if let Some(nulls) = items.nulls() {
            matches = &matches & nulls.inner();
        }
        let mut matching_items = matches.set_indices();
        let mut find_match =
            |start: O| matching_items.find(|&item| item >= start.as_usize()).unwrap_or(usize::MAX);
        let mut next_match = find_match(offsets[0]);
        let mut rows = BooleanBufferBuilder::new(lists.len());
        rows.append_n(lists.len(), false);
        for (row, &end) in offsets[1..].iter().enumerate() {
            if next_match < end.as_usize() {
                rows.set_bit(row, true);
                next_match = find_match(end);
            }
        }
        Ok(rows.finish())
    }
}

/// Tests each value of a string or binary array in place.
fn match_bytes(array: &dyn Array, is_match: impl Fn(&[u8]) -> bool) -> BooleanBuffer {
    fn match_typed<T: ByteArrayType>(
        array: &dyn Array,
        is_match: impl Fn(&[u8]) -> bool,
    ) -> BooleanBuffer {
        let values = array.as_bytes::<T>();
        BooleanBuffer::collect_bool(values.len(), |row| is_match(values.value(row).as_ref()))
    }
    match array.data_type() {
        DataType::Utf8 => match_typed::<Utf8Type>(array, is_match),
        DataType::LargeUtf8 => match_typed::<LargeUtf8Type>(array, is_match),
        DataType::Binary => match_typed::<BinaryType>(array, is_match),
        DataType::LargeBinary => match_typed::<LargeBinaryType>(array, is_match),
        _ => {
            let values = array.as_fixed_size_binary();
            BooleanBuffer::collect_bool(values.len(), |row| is_match(values.value(row)))
        }
    }
}

/// Returns the keys of an array whose type has keys.
pub(super) fn collect_keys(array: &ArrayRef) -> Result<Vec<i128>> {
    Ok(with_keys!(array, |keys| keys.iter().copied().map(widen_key).collect()))
}

/// Returns the values of a float array of any width.
pub(super) fn collect_floats(array: &dyn Array) -> Result<ScalarBuffer<f64>> {
    Ok(cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().values().clone())
}

fn widen_key(key: impl Into<i128>) -> i128 {
    key.into()
}

fn compute_float_keys(array: &dyn Array) -> Result<ScalarBuffer<i64>> {
    Ok(collect_floats(array)?.iter().copied().map(compute_float_key).collect())
}

fn get_native_values<T: ArrowNativeType>(array: &dyn Array) -> ScalarBuffer<T> {
    let data = array.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

/// Narrows `range` to `T` first, so that the loop needs no 128-bit arithmetic.
fn match_range<T>(keys: &[T], range: &RangeInclusive<i128>) -> BooleanBuffer
where
    T: ArrowNativeTypeOp + Into<i128> + TryFrom<i128>,
{
    let start = T::try_from(*range.start().max(&T::MIN_TOTAL_ORDER.into()));
    let end = T::try_from(*range.end().min(&T::MAX_TOTAL_ORDER.into()));
    let (Ok(start), Ok(end)) = (start, end) else {
        return BooleanBuffer::new_unset(keys.len());
    };
    BooleanBuffer::collect_bool(keys.len(), |row| (start <= keys[row]) & (keys[row] <= end))
}
