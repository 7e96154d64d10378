//! A list of IDs of one type, in the layout of an Arrow array.

use std::fmt;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryArray, Int64Array, StringArray, new_empty_array,
};
use arrow::buffer::{Buffer, ScalarBuffer};
use arrow::datatypes::Int64Type;

use super::{IdType, RowId, RowIdRef, RowIdsBuilder, UUID_BYTES, Uuid, check_length};
use crate::{Error, Result};

/// An immutable list of IDs of one type. Clones and slices share its memory. Empty lists of all types
/// are equal.
#[derive(Clone)]
pub struct RowIds(pub(super) Values);

#[derive(Clone)]
pub(super) enum Values {
    Integers(ScalarBuffer<i64>),
    Strings(Arc<StringArray>),
    Uuids(Buffer),
}

/// Evaluates `$body` with `$get`, a function from an index to a value that is ordered like that ID.
/// It is compiled once for each type, so that a loop over integers has no dispatch.
macro_rules! specialize {
    ($ids:expr, |$get:ident| $body:expr) => {
        match &$ids.0 {
            Values::Integers(ids) => {
                let $get = |index: usize| ids[index];
                $body
            }
            Values::Strings(ids) => {
                let $get = |index: usize| ids.value(index);
                $body
            }
            Values::Uuids(bytes) => {
                let $get = |index: usize| u128::from_be_bytes(bytes.as_chunks().0[index]);
                $body
            }
        }
    };
}
pub(super) use specialize;

impl RowIds {
    /// Shares the memory of an ID column.
    ///
    /// # Panics
    /// If the column has no [`IdType`].
    pub fn from_array(array: &dyn Array) -> Self {
        Self(match IdType::from_data_type(array.data_type()).expect("the array is an ID column") {
            IdType::Integer => Values::Integers(array.as_primitive::<Int64Type>().values().clone()),
            IdType::String => Values::Strings(Arc::new(array.as_string().clone())),
            IdType::Uuid => Values::Uuids(array.as_fixed_size_binary().values().clone()),
        })
    }

    /// Returns the IDs as a column of `id_type`, which must be their type unless there are none.
    pub fn to_array(&self, id_type: IdType) -> ArrayRef {
        match &self.0 {
            _ if self.is_empty() => new_empty_array(&id_type.get_data_type()),
            Values::Integers(ids) => Arc::new(Int64Array::new(ids.clone(), None)),
            Values::Strings(ids) => ids.clone(),
            Values::Uuids(bytes) => {
                Arc::new(FixedSizeBinaryArray::new(UUID_BYTES as i32, bytes.clone(), None))
            }
        }
    }

    /// Returns the type of the IDs. That of an empty list is arbitrary.
    pub fn get_type(&self) -> IdType {
        match self.0 {
            Values::Integers(_) => IdType::Integer,
            Values::Strings(_) => IdType::String,
            Values::Uuids(_) => IdType::Uuid,
        }
    }

    /// Returns the IDs if they are integers, or if there are none.
    #[inline]
    pub fn as_integers(&self) -> Option<&[i64]> {
        match &self.0 {
            Values::Integers(ids) => Some(ids),
            _ => self.is_empty().then_some(&[]),
        }
    }

    /// Copies the IDs of a table with integer IDs, and panics for any other.
    pub fn to_integers(&self) -> Vec<i64> {
        self.as_integers().expect("the IDs are integers").to_vec()
    }

    /// Returns the number of IDs.
    #[inline]
    pub fn len(&self) -> usize {
        match &self.0 {
            Values::Integers(ids) => ids.len(),
            Values::Strings(ids) => ids.len(),
            Values::Uuids(bytes) => bytes.len() / UUID_BYTES,
        }
    }

    /// Returns whether there is no ID.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the sum of [`RowIdRef::count_bytes`].
    pub fn count_bytes(&self) -> usize {
        match &self.0 {
            Values::Integers(ids) => ids.inner().len(),
            Values::Strings(ids) => get_text(ids).len() + ids.len() * size_of::<i32>(),
            Values::Uuids(bytes) => bytes.len(),
        }
    }

    /// Returns the ID at `index`, and panics if there is none.
    #[inline]
    pub fn get_id(&self, index: usize) -> RowIdRef<'_> {
        match &self.0 {
            Values::Integers(ids) => RowIdRef::Integer(ids[index]),
            Values::Strings(ids) => RowIdRef::String(ids.value(index)),
            Values::Uuids(bytes) => RowIdRef::Uuid(&bytes.as_chunks().0[index]),
        }
    }

    /// Returns the ID at `index`, if there is one.
    #[inline]
    pub fn get(&self, index: usize) -> Option<RowIdRef<'_>> {
        (index < self.len()).then(|| self.get_id(index))
    }

    /// Iterates over the IDs.
    #[inline]
    pub fn iter(
        &self,
    ) -> impl DoubleEndedIterator<Item = RowIdRef<'_>> + ExactSizeIterator + Clone + Send {
        (0..self.len()).map(|index| self.get_id(index))
    }

    /// Returns the IDs in `range`, without copying them.
    pub fn slice(&self, range: impl RangeBounds<usize>) -> Self {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&start) => start + 1,
            Bound::Unbounded => 0,
        };
        let length = match range.end_bound() {
            Bound::Included(&end) => end + 1,
            Bound::Excluded(&end) => end,
            Bound::Unbounded => self.len(),
        } - start;
        Self(match &self.0 {
            Values::Integers(ids) => Values::Integers(ids.slice(start, length)),
            Values::Strings(ids) => {
                Values::Strings(Arc::new(StringArray::slice(ids, start, length)))
            }
            Values::Uuids(bytes) => {
                Values::Uuids(bytes.slice_with_length(start * UUID_BYTES, length * UUID_BYTES))
            }
        })
    }

    /// Yields consecutive slices of up to `length` IDs.
    pub fn chunks(&self, length: usize) -> impl Iterator<Item = Self> + Send {
        let starts = (0..self.len()).step_by(length);
        starts.map(move |start| self.slice(start..self.len().min(start + length)))
    }

    /// Copies the IDs at `indexes`.
    pub fn take(&self, indexes: impl IntoIterator<Item = usize>) -> Self {
        match &self.0 {
            Values::Integers(ids) => indexes.into_iter().map(|index| ids[index]).collect(),
            _ => indexes.into_iter().map(|index| self.get_id(index)).collect(),
        }
    }

    /// Copies the IDs of all `lists`, which have one type.
    pub fn concat(lists: impl IntoIterator<Item = impl std::borrow::Borrow<Self>>) -> Self {
        let mut builder = RowIdsBuilder::default();
        lists.into_iter().for_each(|ids| builder.append(ids.borrow()));
        builder.finish()
    }

    /// Returns the IDs of a request as IDs of a table with `id_type`. A string can denote an ID of
    /// every type, and any other value only itself.
    pub fn convert_to(&self, id_type: IdType) -> Result<Self> {
        match &self.0 {
            Values::Strings(texts) if id_type == IdType::String => {
                texts.iter().flatten().try_for_each(|text| check_length(text).map(drop))?;
                Ok(self.clone())
            }
            Values::Strings(texts) => {
                let mut ids = RowIdsBuilder::default();
                texts.iter().flatten().try_for_each(|text| id_type.parse_id(text, &mut ids))?;
                Ok(ids.finish())
            }
            _ if self.is_empty() || self.get_type() == id_type => Ok(self.clone()),
            _ => Err(Error::invalid_argument(format!(
                "row ID {} has the type {}, but the table's IDs have the type {id_type}",
                self.get_id(0),
                self.get_type()
            ))),
        }
    }
}

/// Returns the concatenation of `strings`.
pub(super) fn get_text(strings: &StringArray) -> &[u8] {
    let offsets = strings.value_offsets();
    &strings.value_data()[offsets[0] as usize..offsets[strings.len()] as usize]
}

impl Default for RowIds {
    fn default() -> Self {
        Vec::<i64>::new().into()
    }
}

impl fmt::Debug for RowIds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let literals = self.iter().map(|id| fmt::from_fn(move |output| write!(output, "{id}")));
        formatter.debug_list().entries(literals).finish()
    }
}

impl PartialEq for RowIds {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for RowIds {}

impl std::hash::Hash for RowIds {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.iter().for_each(|id| id.hash(state));
    }
}

impl<const N: usize> PartialEq<[i64; N]> for RowIds {
    fn eq(&self, other: &[i64; N]) -> bool {
        self.as_integers() == Some(other)
    }
}

impl PartialEq<Vec<i64>> for RowIds {
    fn eq(&self, other: &Vec<i64>) -> bool {
        self.as_integers() == Some(other)
    }
}

impl From<Vec<i64>> for RowIds {
    fn from(ids: Vec<i64>) -> Self {
        Self(Values::Integers(ids.into()))
    }
}

impl From<&[i64]> for RowIds {
    fn from(ids: &[i64]) -> Self {
        ids.to_vec().into()
    }
}

impl<const N: usize> From<[i64; N]> for RowIds {
    fn from(ids: [i64; N]) -> Self {
        ids.to_vec().into()
    }
}

impl<const N: usize> From<[&str; N]> for RowIds {
    fn from(ids: [&str; N]) -> Self {
        ids.into_iter().collect()
    }
}

impl FromIterator<i64> for RowIds {
    fn from_iter<T: IntoIterator<Item = i64>>(ids: T) -> Self {
        Vec::from_iter(ids).into()
    }
}

impl<'a> FromIterator<RowIdRef<'a>> for RowIds {
    fn from_iter<T: IntoIterator<Item = RowIdRef<'a>>>(ids: T) -> Self {
        let mut builder = RowIdsBuilder::default();
        builder.extend(ids);
        builder.finish()
    }
}

impl<'a> FromIterator<&'a RowId> for RowIds {
    fn from_iter<T: IntoIterator<Item = &'a RowId>>(ids: T) -> Self {
        ids.into_iter().map(RowId::as_ref).collect()
    }
}

impl<'a> FromIterator<&'a str> for RowIds {
    fn from_iter<T: IntoIterator<Item = &'a str>>(ids: T) -> Self {
        ids.into_iter().map(RowIdRef::String).collect()
    }
}

impl<'a> FromIterator<&'a Uuid> for RowIds {
    fn from_iter<T: IntoIterator<Item = &'a Uuid>>(ids: T) -> Self {
        ids.into_iter().map(RowIdRef::Uuid).collect()
    }
}
