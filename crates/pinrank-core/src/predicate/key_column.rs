//! Columns whose values a predicate can test as integer keys.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::NullBuffer;
use foldhash::HashMap;

use super::column::Column;
use super::comparison::is_byte_string;
use super::key_dictionary::{KeyDictionary, KeyLease};
use super::matcher::{Matcher, collect_keys, iter_bytes};
use crate::scalar::KeyDomain;
use crate::{Result, TableSchema};
use arrow::datatypes::DataType;

/// Rows with more distinct values than this, or larger ones in total, get no keys from a dictionary.
const MAX_DISTINCT_COUNT: usize = 16 << 10;
const MAX_DISTINCT_BYTES: usize = 1 << 20;

/// A column or struct field of numbers, times, Booleans, strings or binary values.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyColumn {
    column: Column,
    /// Whether the keys come from a [`KeyDictionary`]. Otherwise they have the order of the values.
    pub(super) uses_dictionary: bool,
}

/// The keys of some rows.
pub struct ColumnKeys {
    /// Each key is `base` plus its offset.
    base: i128,
    offsets: Offsets,
    nulls: Option<NullBuffer>,
    /// Holds the keys that come from a dictionary.
    pub lease: Arc<KeyLease>,
}

enum Offsets {
    Short(Vec<u16>),
    Long(Vec<u64>),
}

impl KeyColumn {
    /// Returns the forms in which filters commonly test the columns of `schema`, except its IDs.
    pub fn list_common_forms(schema: &TableSchema) -> Vec<Self> {
        let (mut forms, set) = (Vec::new(), Matcher::KeySet(Default::default()));
        for index in schema.list_columns().filter(|&index| index != schema.id_column()) {
            let column = Column::from_index(schema, index);
            let set_form = Self::new(&column, Some(&set)).filter(|form| form.uses_dictionary);
            forms.extend(Self::new(&column, None));
            forms.extend(set_form.filter(|_| column.field.data_type().is_integer()));
        }
        forms
    }

    /// Returns the form of `column` in which `matcher` tests it. The keys of a set span at most two
    /// bytes, so a wider type then uses a dictionary, as strings always do.
    pub(super) fn new(column: &Column, matcher: Option<&Matcher>) -> Option<Self> {
        let data_type = column.field.data_type();
        let is_set = matches!(matcher, Some(Matcher::KeyTable { .. } | Matcher::KeySet(_)));
        let is_wide = data_type.is_floating() || data_type.primitive_width() > Some(2);
        let uses_dictionary = is_byte_string(data_type) || is_set && is_wide;
        let has_keys = is_byte_string(data_type) || KeyDomain::from_type(data_type).is_some();
        (column.is_narrow && has_keys).then(|| Self { column: column.clone(), uses_dictionary })
    }

    /// Returns the index of the table's column that is or contains this one.
    pub fn column_index(&self) -> usize {
        self.column.path[0]
    }

    /// Returns whether `schema` has this column, with the same index, name and type.
    pub fn exists_in(&self, schema: &TableSchema) -> bool {
        let column = schema.arrow_schema().fields().get(self.column_index());
        let field = self.column.path[1..].iter().fold(column, |parent, &index| {
            let DataType::Struct(fields) = parent?.data_type() else { return None };
            fields.get(index)
        });
        field == Some(&self.column.field)
    }

    /// Returns the keys of `array`, which holds rows of the column at [`Self::column_index`], or
    /// `None` if its values are too many for `dictionary` or span more than 64 bits.
    pub fn read_keys(
        &self,
        array: &ArrayRef,
        dictionary: &Arc<KeyDictionary>,
    ) -> Result<Option<ColumnKeys>> {
        let (values, nulls) = self.column.select_values(array);
        if is_byte_string(values.data_type()) {
            return Ok(ColumnKeys::from_values(iter_bytes(values), nulls, dictionary));
        }
        let keys = collect_keys(values)?;
        if self.uses_dictionary {
            let values = Vec::from_iter(keys.into_iter().map(i128::to_le_bytes));
            return Ok(ColumnKeys::from_values(
                values.iter().map(|key| &key[..]),
                nulls,
                dictionary,
            ));
        }
        Ok(ColumnKeys::from_keys(&keys, nulls, dictionary))
    }
}

impl ColumnKeys {
    fn from_keys(
        keys: &[i128],
        nulls: Option<NullBuffer>,
        dictionary: &Arc<KeyDictionary>,
    ) -> Option<Self> {
        let is_valid = |&row: &usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let valid_keys = (0..keys.len()).filter(is_valid).map(|row| keys[row]);
        let (base, end) = (valid_keys.clone().min().unwrap_or(0), valid_keys.max().unwrap_or(0));
        let offsets = keys.iter().map(|key| key.wrapping_sub(base) as u64);
        let offsets = match u64::try_from(end.abs_diff(base)).ok()? {
            ..=0xFFFF => Offsets::Short(offsets.map(|offset| offset as u16).collect()),
            _ => Offsets::Long(offsets.collect()),
        };
        Some(Self { base, offsets, nulls, lease: dictionary.add_values(&[])?.1.into() })
    }

    fn from_values<'a>(
        values: impl Iterator<Item = &'a [u8]>,
        nulls: Option<NullBuffer>,
        dictionary: &Arc<KeyDictionary>,
    ) -> Option<Self> {
        let (mut indexes_by_value, mut distinct) = (HashMap::default(), Vec::new());
        let (mut indexes, mut byte_count) = (Vec::with_capacity(values.size_hint().0), 0);
        for (row_index, value) in values.enumerate() {
            let add_value = || {
                distinct.push(value);
                byte_count += value.len();
                distinct.len() - 1
            };
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
            indexes
                .push(is_valid.then(|| *indexes_by_value.entry(value).or_insert_with(add_value)));
            if distinct.len() > MAX_DISTINCT_COUNT || byte_count > MAX_DISTINCT_BYTES {
                return None;
            }
        }
        let (keys, lease) = dictionary.add_values(&distinct)?;
        let keys = indexes.into_iter().map(|index| index.map_or(0, |index| keys[index]));
        Some(Self { base: 0, offsets: Offsets::Short(keys.collect()), nulls, lease: lease.into() })
    }

    /// Returns the key of a row, or `None` if the row is null.
    #[inline]
    pub fn get_key(&self, row_index: usize) -> Option<i128> {
        let is_valid = self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row_index));
        is_valid.then(|| match &self.offsets {
            Offsets::Short(offsets) => self.base + i128::from(offsets[row_index]),
            Offsets::Long(offsets) => self.base + i128::from(offsets[row_index]),
        })
    }
}
