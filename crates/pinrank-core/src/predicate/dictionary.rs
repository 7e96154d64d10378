//! Dictionary codes for string and binary columns with few distinct values.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt8Array, UInt16Array, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{BinaryType, LargeBinaryType, LargeUtf8Type, Utf8Type};
use arrow::datatypes::{ByteArrayType, DataType};
use foldhash::HashMap;

use super::matcher::Matcher;
use crate::Result;

const MAX_VALUE_COUNT: usize = 16 << 10;
/// A dictionary must be this many times shorter than its column.
const MIN_REPETITION_COUNT: usize = 4;

/// A condition tests each distinct value once, and then only one or two bytes of each row.
pub(super) struct Dictionary {
    values: ArrayRef,
    /// The column, with an index into `values` in place of each string.
    pub codes: ArrayRef,
}

impl Dictionary {
    /// Returns `None` if `array` has another type or too many distinct values.
    pub fn build(array: &ArrayRef) -> Option<Self> {
        match array.data_type() {
            DataType::Utf8 => Self::encode_bytes::<Utf8Type>(array),
            DataType::LargeUtf8 => Self::encode_bytes::<LargeUtf8Type>(array),
            DataType::Binary => Self::encode_bytes::<BinaryType>(array),
            DataType::LargeBinary => Self::encode_bytes::<LargeBinaryType>(array),
            _ => None,
        }
    }

    fn encode_bytes<T: ByteArrayType>(array: &ArrayRef) -> Option<Self> {
        let strings = array.as_bytes::<T>();
        let max_value_count = MAX_VALUE_COUNT.min(array.len() / MIN_REPETITION_COUNT);
        let (mut codes_by_value, mut first_rows) = (HashMap::default(), Vec::new());
        let mut codes = Vec::with_capacity(array.len());
        for (row, value) in strings.iter().enumerate() {
            let value: Option<&[u8]> = value.map(AsRef::as_ref);
            codes.push(*codes_by_value.entry(value).or_insert_with(|| {
                first_rows.push(row as u32);
                (first_rows.len() - 1) as u16
            }));
            if first_rows.len() > max_value_count {
                return None;
            }
        }
        let nulls = array.nulls().cloned();
        let codes: ArrayRef = match first_rows.len() <= 1 << u8::BITS {
            true => {
                Arc::new(UInt8Array::new(codes.iter().map(|&code| code as u8).collect(), nulls))
            }
            false => Arc::new(UInt16Array::new(codes.into(), nulls)),
        };
        Some(Self { values: take(array, &UInt32Array::from(first_rows), None).ok()?, codes })
    }

    /// Returns the matcher that gives on the codes what `matcher` gives on the column.
    pub fn translate_matcher(&self, matcher: &Matcher) -> Result<Matcher> {
        let matches = matcher.match_values(&self.values)?;
        Ok(Matcher::from_keys(matches.set_indices().map(|code| code as i128).collect()))
    }

    pub fn memory_bytes(&self) -> usize {
        self.values.get_array_memory_size() + self.codes.get_array_memory_size()
    }
}
