//! The part of a row file that holds one vector column.

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use bytes::Bytes;
use pinrank_core::Result;
use pinrank_index::VectorReader;
use serde::{Deserialize, Serialize};

use super::records::{CHECKSUM_BYTES, RecordReader};

/// What a row file's trailer has about a vector column.
#[derive(Serialize, Deserialize)]
pub(super) struct VectorLayout {
    column: usize,
    dimension: usize,
    /// One bit for each row, if some are null.
    validity: Option<Bytes>,
}

impl VectorLayout {
    pub fn new(column: usize, dimension: usize, nulls: Option<&NullBuffer>) -> Self {
        let validity = nulls.map(|nulls| Bytes::copy_from_slice(&nulls.inner().sliced()));
        Self { column, dimension, validity }
    }
}

/// One record for each row, null or not.
pub(crate) struct VectorRecords {
    pub column: usize,
    pub dimension: usize,
    pub nulls: Option<NullBuffer>,
    records: Arc<RecordReader>,
    start: u64,
}

impl VectorRecords {
    /// Returns the columns of a file with `row_count` rows, and the offset at which their records end.
    pub(super) fn open_all(
        records: &Arc<RecordReader>,
        layouts: Vec<VectorLayout>,
        row_count: usize,
    ) -> (Vec<Arc<Self>>, u64) {
        let mut start = 0;
        let open_column = |VectorLayout { column, dimension, validity }| {
            let nulls = validity.map(|bits| BooleanBuffer::new(bits.into(), 0, row_count).into());
            let vectors = Self { column, dimension, nulls, records: records.clone(), start };
            start = vectors.locate_vector(row_count as u32).start;
            Arc::new(vectors)
        };
        (layouts.into_iter().map(open_column).collect(), start)
    }

    /// Returns whether every row is null.
    pub fn is_empty(&self) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.null_count() == nulls.len())
    }

    pub fn is_valid(&self, position: u32) -> bool {
        self.nulls.as_ref().is_none_or(|nulls| nulls.is_valid(position as usize))
    }

    fn locate_vector(&self, position: u32) -> Range<u64> {
        let record_bytes = (4 * self.dimension + CHECKSUM_BYTES) as u64;
        let start = self.start + u64::from(position) * record_bytes;
        start..start + record_bytes
    }
}

impl VectorReader for VectorRecords {
    fn has_failed(&self) -> bool {
        self.records.is_damaged()
    }

    fn read_vectors(&self, positions: &[u32], output: &mut [f32]) -> Result<()> {
        let mut vectors = output.chunks_mut(self.dimension);
        let copy_vector = |record: &[u8]| {
            let vector = vectors.next().expect("output has space for each position");
            bytemuck::cast_slice_mut(vector).copy_from_slice(record);
        };
        self.records.read_records(positions, |position| self.locate_vector(position), copy_vector)
    }
}
