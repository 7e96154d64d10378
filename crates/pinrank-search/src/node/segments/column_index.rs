//! What a loaded segment derives from one vector column. See journal/vector-columns.md.

use std::sync::Arc;

use arrow::array::Array;
use arrow::buffer::NullBuffer;
use parking_lot::Mutex;
use pinrank_core::VectorColumn;
use pinrank_index::{RowMask, SegmentIndex, VectorSource};

use super::filter_codes::FilterCodes;
use super::rows::SegmentRows;
use crate::node::files::row_file::get_components;

pub(crate) struct ColumnIndex {
    pub column: VectorColumn,
    /// The rows without a vector. The index has a placeholder for them, so no scan may select one.
    pub null_rows: Option<RowMask>,
    /// They are in the row order of the index.
    pub filter_codes: FilterCodes,
    /// It reads its vectors from the segment's rows.
    index: Mutex<Arc<SegmentIndex>>,
}

impl ColumnIndex {
    pub fn new(column: VectorColumn, nulls: Option<NullBuffer>, index: SegmentIndex) -> Self {
        Self {
            column,
            null_rows: nulls.map(|nulls| RowMask::from_selection(&!nulls.inner())),
            filter_codes: FilterCodes::default(),
            index: Mutex::new(Arc::new(index)),
        }
    }

    /// Returns the best index that has been built so far. All indexes of a segment accept the same masks.
    pub fn get_index(&self) -> Arc<SegmentIndex> {
        self.index.lock().clone()
    }

    /// Has `index`, or else the present one, read its vectors from `rows`. Returns the previous index.
    pub(super) fn replace_index(
        &self,
        index: Option<SegmentIndex>,
        rows: &SegmentRows,
    ) -> Arc<SegmentIndex> {
        let (vectors, _) = find_vectors(rows, self.column).expect("a move keeps every column");
        let mut current = self.index.lock();
        let index = index.unwrap_or_else(|| SegmentIndex::clone(&current));
        std::mem::replace(&mut *current, Arc::new(index.with_vector_source(vectors)))
    }

    pub fn memory_bytes(&self) -> usize {
        self.get_index().memory_bytes() + self.filter_codes.memory_bytes()
    }
}

/// Returns the vectors of `column` with their nulls, unless no row has one.
pub(super) fn find_vectors(
    rows: &SegmentRows,
    column: VectorColumn,
) -> Option<(VectorSource, Option<NullBuffer>)> {
    match rows {
        SegmentRows::Memory(columns) => {
            let array = columns.get(column.index).filter(|array| !array.data_type().is_null())?;
            (array.null_count() < array.len()).then(|| {
                (VectorSource::Memory(get_components(array).clone()), array.nulls().cloned())
            })
        }
        SegmentRows::File(rows) => {
            let vectors =
                rows.file.find_vectors(column.index).filter(|vectors| !vectors.is_empty())?;
            Some((VectorSource::Reader(vectors.clone()), vectors.nulls.clone()))
        }
    }
}
