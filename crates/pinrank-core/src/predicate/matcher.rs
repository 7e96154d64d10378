//! Tests of one column against constants, in one pass over its values.

use std::ops::RangeInclusive;

use arrow::array::{Array, ArrayRef, AsArray, Scalar};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::{cast, ilike, like};
use arrow::datatypes::{ArrowNativeType, ArrowNativeTypeOp, DataType, Float64Type};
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
    /// Compares a string or binary value with a `LargeBinary` constant.
    Bytes(Operator, Scalar<ArrayRef>),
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
            Self::Bytes(operator, constant) => {
                operator.compare_arrays(&cast(array, &DataType::LargeBinary)?, constant)?
            }
            Self::BytesSet(set) => {
                let values = cast(array, &DataType::LargeBinary)?;
                let values = values.as_binary::<i64>();
                BooleanBuffer::collect_bool(row_count, |row| set.contains(values.value(row)))
            }
            Self::Like { pattern, ignores_case: false } => like(array, pattern)?.into_parts().0,
            Self::Like { pattern, ignores_case: true } => ilike(array, pattern)?.into_parts().0,
            Self::AnyItem(item_matcher) => {
                let (_, offsets, items, _) = convert_to_large_list(array)?.into_parts();
                let mut matches = item_matcher.match_values(&items)?;
                if let Some(nulls) = items.nulls() {
                    matches = &matches & nulls.inner();
                }
                BooleanBuffer::collect_bool(row_count, |row| {
                    (offsets[row]..offsets[row + 1]).any(|item| matches.value(item as usize))
                })
            }
        })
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
