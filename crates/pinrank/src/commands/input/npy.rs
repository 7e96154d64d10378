//! NumPy input: a matrix with one vector in each row.

use std::fs::File;
use std::io::Seek;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{
    ArrayData, ArrayRef, AsArray, FixedSizeListArray, Int64Array, RecordBatch, make_array,
};
use arrow::buffer::MutableBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float32Type};
use npyz::{NpyHeader, Order};
use pinrank_core::MAX_DIMENSION;
use pinrank_core::api::MAX_QUERY_COUNT;

use super::{BATCH_BYTES, Batches, ColumnHints, divide_range};

pub(super) struct Matrix {
    file: File,
    data_offset: u64,
    component_type: DataType,
    dimension: usize,
    pub row_bytes: u64,
    pub row_count: u64,
}

impl Matrix {
    pub fn open(mut file: File) -> Result<Self> {
        let header = NpyHeader::from_reader(&mut file)?;
        let (row_count, dimension) = match *header.shape() {
            [dimension] => (1, dimension as usize),
            [row_count, dimension] => (row_count, dimension as usize),
            _ => (0, 0),
        };
        ensure!(
            (1..=MAX_DIMENSION).contains(&dimension),
            "the shape is {:?}; expected rows of 1 to {MAX_DIMENSION} components",
            header.shape()
        );
        ensure!(
            header.order() == Order::C,
            "the array is in Fortran order; save numpy.ascontiguousarray(array)"
        );
        let (component_type, component_bytes) = match header.dtype().descr().trim_matches('\'') {
            "<f2" => (DataType::Float16, 2),
            "<f4" => (DataType::Float32, 4),
            "<f8" => (DataType::Float64, 8),
            "|i1" => (DataType::Int8, 1),
            "|u1" => (DataType::UInt8, 1),
            other => bail!(
                "the dtype is {other:.100}; expected little-endian float16, float32, float64, int8 or uint8"
            ),
        };
        let (data_offset, row_bytes) =
            (file.stream_position()?, dimension as u64 * component_bytes);
        let data_bytes = file.metadata()?.len().saturating_sub(data_offset);
        ensure!(
            row_count.checked_mul(row_bytes) == Some(data_bytes),
            "the header declares {row_count} rows of {row_bytes} bytes, but {data_bytes} bytes follow it"
        );
        Ok(Self { file, data_offset, component_type, dimension, row_bytes, row_count })
    }

    /// Row 0 of the matrix has the ID `first_id`.
    pub fn read_batches(self, rows: Range<u64>, first_id: i64, hints: &ColumnHints) -> Batches {
        let names = [hints.id_column.clone(), hints.vector_column.clone()];
        let offsets = divide_range(rows.end - rows.start, BATCH_BYTES / self.row_bytes);
        Box::new(offsets.into_iter().map(move |offsets| {
            let rows = rows.start + offsets.start..rows.start + offsets.end;
            let ids = Int64Array::from_iter_values(rows.clone().map(|row| first_id + row as i64));
            let item = Field::new_list_field(DataType::Float32, true).into();
            let vectors = FixedSizeListArray::try_new(
                item,
                self.dimension as i32,
                self.read_components(rows)?,
                None,
            )?;
            let columns: [ArrayRef; 2] = [Arc::new(ids), Arc::new(vectors)];
            Ok(RecordBatch::try_from_iter(names.iter().zip(columns))?)
        }))
    }

    pub fn read_query_vectors(&self) -> Result<Vec<Vec<f32>>> {
        ensure!(
            self.row_count <= MAX_QUERY_COUNT as u64,
            "the file has {} query vectors; the limit is {MAX_QUERY_COUNT}",
            self.row_count
        );
        let components = self.read_components(0..self.row_count)?;
        Ok(components
            .as_primitive::<Float32Type>()
            .values()
            .chunks(self.dimension)
            .map(Vec::from)
            .collect())
    }

    fn read_components(&self, rows: Range<u64>) -> Result<ArrayRef> {
        let row_count = (rows.end - rows.start) as usize;
        let mut buffer = MutableBuffer::from_len_zeroed(row_count * self.row_bytes as usize);
        self.file.read_exact_at(&mut buffer, self.data_offset + rows.start * self.row_bytes)?;
        let data = ArrayData::builder(self.component_type.clone())
            .len(row_count * self.dimension)
            .add_buffer(buffer.into());
        Ok(cast(&make_array(data.build()?), &DataType::Float32)?)
    }
}
