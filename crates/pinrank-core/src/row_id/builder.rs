//! Collects IDs into a [`RowIds`].

use std::sync::Arc;

use arrow::array::StringArray;
use arrow::buffer::{Buffer, OffsetBuffer};

use super::list::{Values, get_text};
use super::{IdType, RowIdRef, RowIds, UUID_BYTES};

/// Collects IDs of one type. Only the fields of that type are used.
#[derive(Clone, Default)]
pub struct RowIdsBuilder {
    integers: Vec<i64>,
    /// The strings or the UUIDs.
    bytes: Vec<u8>,
    /// The end of each string in `bytes`.
    string_ends: Vec<i32>,
}

impl RowIdsBuilder {
    /// Returns a builder that expects `id_count` IDs of `id_type`.
    pub fn with_capacity(id_type: IdType, id_count: usize) -> Self {
        let mut builder = Self::default();
        match id_type {
            IdType::Integer => builder.integers.reserve_exact(id_count),
            IdType::String => builder.string_ends.reserve_exact(id_count),
            IdType::Uuid => builder.bytes.reserve_exact(id_count * UUID_BYTES),
        }
        builder
    }

    /// Appends `id`.
    #[inline]
    pub fn push(&mut self, id: RowIdRef<'_>) {
        match id {
            RowIdRef::Integer(id) => self.integers.push(id),
            RowIdRef::String(text) => {
                self.bytes.extend_from_slice(text.as_bytes());
                self.string_ends.push(self.bytes.len() as i32);
            }
            RowIdRef::Uuid(uuid) => self.bytes.extend_from_slice(uuid),
        }
    }

    /// Appends all `ids`.
    pub fn append(&mut self, ids: &RowIds) {
        match &ids.0 {
            Values::Integers(ids) => self.integers.extend_from_slice(ids),
            Values::Strings(ids) => {
                let offsets = ids.value_offsets();
                let shift = (self.bytes.len() as i32).wrapping_sub(offsets[0]);
                self.string_ends.extend(offsets[1..].iter().map(|end| end.wrapping_add(shift)));
                self.bytes.extend_from_slice(get_text(ids));
            }
            Values::Uuids(bytes) => self.bytes.extend_from_slice(bytes),
        }
    }

    /// Returns the number of IDs.
    #[inline]
    pub fn len(&self) -> usize {
        match self.string_ends.len() {
            0 => self.integers.len() + self.bytes.len() / UUID_BYTES,
            string_count => string_count,
        }
    }

    /// Returns whether there is no ID.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the [`RowIds::count_bytes`] of the result.
    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.integers[..]) + self.bytes.len() + size_of_val(&self.string_ends[..])
    }

    /// Returns the IDs.
    ///
    /// # Panics
    /// If they mix integers with another type, or are strings of 2 GiB.
    pub fn finish(self) -> RowIds {
        let Self { mut integers, mut bytes, string_ends } = self;
        if bytes.is_empty() && string_ends.is_empty() {
            integers.shrink_to_fit();
            return integers.into();
        }
        assert!(integers.is_empty(), "the IDs of a list have one type");
        bytes.shrink_to_fit();
        if string_ends.is_empty() {
            return RowIds(Values::Uuids(Buffer::from_vec(bytes)));
        }
        assert!(i32::try_from(bytes.len()).is_ok(), "the strings of a list take less than 2 GiB");
        let offsets = OffsetBuffer::new([&[0], &string_ends[..]].concat().into());
        RowIds(Values::Strings(Arc::new(StringArray::new(offsets, Buffer::from_vec(bytes), None))))
    }
}

impl<'a> Extend<RowIdRef<'a>> for RowIdsBuilder {
    fn extend<T: IntoIterator<Item = RowIdRef<'a>>>(&mut self, ids: T) {
        ids.into_iter().for_each(|id| self.push(id));
    }
}
