//! The vector columns of a segment's file.
//!
//! A vector is one fixed-length byte array, not a Parquet list. A column without nulls has no repetition
//! or definition levels, so its pages are copied to memory as they are (journal/segment-format.md).

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeBinaryArray, Float32Array, NullBufferBuilder,
};
use arrow::buffer::{MutableBuffer, NullBuffer};
use arrow::datatypes::{DataType, Float32Type, ToByteSlice};
use arrow::error::ArrowError;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;
use pinrank_core::{Error, MAX_DIMENSION, Result, advise_huge_pages, create_vector_array};

use super::SegmentDecoder;

const _: () = assert!(cfg!(target_endian = "little"), "vectors are stored in little-endian order");

/// A column with nulls is decoded in pieces of about this size.
const BATCH_BYTES: usize = 1 << 20;

/// A vector column of a segment's file.
#[derive(Clone, Copy)]
pub struct StoredVectors {
    /// Its index in the table.
    pub column: usize,
    /// The number of components in a vector.
    pub dimension: usize,
    pub(super) has_nulls: bool,
    pub(super) leaf: usize,
}

impl StoredVectors {
    pub(super) fn find_column<T: ChunkReader>(
        file: &ParquetRecordBatchReaderBuilder<T>,
        column: usize,
    ) -> Result<Self> {
        let descriptor = file.parquet_schema();
        let leaf = (0..descriptor.num_columns())
            .find(|&leaf| descriptor.get_column_root_idx(leaf) == column);
        if let Some((leaf, field)) = leaf.zip(file.schema().fields().get(column))
            && let &DataType::FixedSizeBinary(byte_count) = field.data_type()
            && (byte_count as usize).is_multiple_of(size_of::<f32>())
            && let dimension @ 1..=MAX_DIMENSION = byte_count as usize / size_of::<f32>()
        {
            return Ok(Self { column, dimension, has_nulls: field.is_nullable(), leaf });
        }
        Err(Error::data_corrupted(format!("vector column {column} has the wrong type")))
    }
}

/// Returns a vector column as one byte array for each row, without copying.
pub(super) fn convert_to_bytes(vectors: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let vectors = vectors.as_fixed_size_list();
    let buffer = vectors.values().as_primitive::<Float32Type>().values().inner().clone();
    let vector_bytes = vectors.value_length() * size_of::<f32>() as i32;
    Ok(Arc::new(FixedSizeBinaryArray::try_new(vector_bytes, buffer, vectors.nulls().cloned())?))
}

impl<T: ChunkReader + Clone + 'static> SegmentDecoder<T> {
    /// Passes the vectors of `stored` to `visit`, in order and as the bytes of whole vectors. Returns the
    /// null rows. Each of them is passed as the first unit vector, which an index accepts under any metric.
    pub fn visit_vector_pages(
        &self,
        stored: &StoredVectors,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Option<NullBuffer>> {
        let (vector_bytes, mut byte_count) = (stored.dimension * size_of::<f32>(), 0);
        let visit = |page: &[u8]| {
            if !page.len().is_multiple_of(vector_bytes) {
                return Err(Error::data_corrupted("a page ends inside a vector"));
            }
            byte_count += page.len();
            visit(page)
        };
        let nulls = match stored.has_nulls {
            true => self.visit_optional_vectors(stored, visit)?,
            false => self.visit_plain_pages(stored, visit).map(|()| None)?,
        };
        if Some(byte_count) != self.row_count.checked_mul(vector_bytes) {
            return Err(Error::data_corrupted(format!(
                "the vector column has {byte_count} bytes for {} rows",
                self.row_count
            )));
        }
        Ok(nulls)
    }

    fn visit_plain_pages(
        &self,
        stored: &StoredVectors,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        for row_group in self.builder.metadata().row_groups() {
            let row_count = usize::try_from(row_group.num_rows()).map_err(Error::data_corrupted)?;
            let chunk = row_group.column(stored.leaf);
            let pages = SerializedPageReader::new(self.file.clone(), chunk, row_count, None);
            for page in pages.map_err(Error::data_corrupted)? {
                visit(page.map_err(Error::data_corrupted)?.buffer())?;
            }
        }
        Ok(())
    }

    fn visit_optional_vectors(
        &self,
        stored: &StoredVectors,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Option<NullBuffer>> {
        let mut placeholder = vec![0f32; stored.dimension];
        placeholder[0] = 1.0;
        let placeholder = placeholder.to_byte_slice();
        let metadata =
            ArrowReaderMetadata::try_new(self.builder.metadata().clone(), Default::default())
                .map_err(Error::data_corrupted)?;
        let reader =
            ParquetRecordBatchReaderBuilder::new_with_metadata(T::clone(&self.file), metadata)
                .with_projection(ProjectionMask::leaves(
                    self.builder.parquet_schema(),
                    [stored.leaf],
                ))
                .with_batch_size(BATCH_BYTES / placeholder.len())
                .build();
        let mut nulls = NullBufferBuilder::new(self.row_count);
        for batch in reader.map_err(Error::data_corrupted)? {
            for vector in batch.map_err(Error::data_corrupted)?.column(0).as_fixed_size_binary() {
                nulls.append(vector.is_some());
                visit(vector.unwrap_or(placeholder))?;
            }
        }
        Ok(nulls.finish())
    }

    /// Returns a whole column of a file of `file_bytes`.
    pub(super) fn read_vector_column(
        &self,
        stored: &StoredVectors,
        file_bytes: usize,
    ) -> Result<ArrayRef> {
        let max_count = if stored.has_nulls { usize::MAX } else { file_bytes };
        let component_count = self.row_count.saturating_mul(stored.dimension).min(max_count);
        let mut allocation = Vec::<f32>::with_capacity(component_count);
        advise_huge_pages(allocation.spare_capacity_mut());
        let mut buffer = MutableBuffer::from(allocation);
        let nulls = self.visit_vector_pages(stored, |page| {
            buffer.extend_from_slice(page);
            Ok(())
        })?;
        Ok(create_vector_array(Float32Array::new(buffer.into(), None), stored.dimension, nulls))
    }
}
