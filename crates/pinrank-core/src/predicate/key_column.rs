//! Columns whose values a predicate can test as integer keys.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use foldhash::HashMap;

use super::column::Column;
use super::comparison::is_byte_string;
use super::key_dictionary::{KeyDictionary, KeyLease};
use super::matcher::{collect_keys, visit_bytes};
use crate::scalar::KeyDomain;
use crate::{Result, TableSchema};
use arrow::datatypes::DataType;

/// Strings with more distinct values than this, or larger ones in total, get no keys.
const MAX_DISTINCT_COUNT: usize = 16 << 10;
const MAX_DISTINCT_BYTES: usize = 1 << 20;

/// A column or struct field of numbers, times, Booleans, strings or binary values. The keys of the
/// last two come from a [`KeyDictionary`]. All others have the order of their values.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyColumn(Column);

/// The keys of some rows.
pub struct ColumnKeys {
    keys: Vec<i128>,
    nulls: Option<NullBuffer>,
    /// Holds the keys that come from a dictionary.
    pub lease: Arc<KeyLease>,
}

impl KeyColumn {
    pub(super) fn new(column: &Column) -> Option<Self> {
        let data_type = column.field.data_type();
        let has_keys = is_byte_string(data_type) || KeyDomain::from_type(data_type).is_some();
        (column.is_narrow && has_keys).then(|| Self(column.clone()))
    }

    /// Returns the index of the table's column that is or contains this one.
    pub fn column_index(&self) -> usize {
        self.0.path[0]
    }

    /// Returns whether `schema` has this column, with the same index, name and type.
    pub fn exists_in(&self, schema: &TableSchema) -> bool {
        let column = schema.arrow_schema().fields().get(self.column_index());
        let field = self.0.path[1..].iter().fold(column, |parent, &index| {
            let DataType::Struct(fields) = parent?.data_type() else { return None };
            fields.get(index)
        });
        field == Some(&self.0.field)
    }

    /// Returns the keys of `array`, which holds rows of the column at [`Self::column_index`], or
    /// `None` if its strings are too many for `dictionary`.
    pub fn read_keys(
        &self,
        array: &ArrayRef,
        dictionary: &Arc<KeyDictionary>,
    ) -> Result<Option<ColumnKeys>> {
        let (values, nulls) = self.0.select_values(array);
        if !is_byte_string(values.data_type()) {
            let keys = collect_keys(values)?;
            let create_keys = |(_, lease)| ColumnKeys { keys, nulls, lease: Arc::new(lease) };
            return Ok(dictionary.add_values(&[]).map(create_keys));
        }
        let (mut indexes_by_value, mut distinct, mut byte_count) =
            (HashMap::default(), Vec::new(), 0);
        let mut keys = Vec::with_capacity(values.len());
        let is_complete = visit_bytes(values, |value| {
            let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(keys.len()));
            let add_value = || {
                distinct.push(value);
                byte_count += value.len();
                distinct.len() as i128 - 1
            };
            keys.push(match is_null {
                true => 0,
                false => *indexes_by_value.entry(value).or_insert_with(add_value),
            });
            distinct.len() <= MAX_DISTINCT_COUNT && byte_count <= MAX_DISTINCT_BYTES
        });
        let added = is_complete.then(|| dictionary.add_values(&distinct)).flatten();
        Ok(added.map(|(distinct_keys, lease)| {
            for key in &mut keys {
                *key = distinct_keys.get(*key as usize).map_or(0, |&key| key.into());
            }
            ColumnKeys { keys, nulls, lease: Arc::new(lease) }
        }))
    }
}

impl ColumnKeys {
    /// Returns the key of a row, or `None` if the row is null.
    #[inline]
    pub fn get_key(&self, row_index: usize) -> Option<i128> {
        let is_valid = self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
        is_valid.then(|| self.keys[row_index])
    }
}
