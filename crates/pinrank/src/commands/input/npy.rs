//! NumPy input: a matrix with one vector in each row.

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use arrow::array::{
    ArrayData, ArrayRef, AsArray, FixedSizeListArray, Int64Array, RecordBatch, make_array,
};
use arrow::buffer::MutableBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float32Type};
use npyz::{NpyHeader, Order};
use parquet::file::reader::Length;
use pinrank_core::MAX_DIMENSION;
use pinrank_core::api::MAX_QUERY_COUNT;

use super::{BATCH_BYTES, Batches, ColumnHints, Contents, divide_range};

pub(super) struct Matrix {
    file: Contents,
    data_offset: u64,
    is_big_endian: bool,
    is_column_major: bool,
    component_type: DataType,
    pub dimension: usize,
    pub row_bytes: u64,
    pub row_count: u64,
}

impl Matrix {
    pub fn open(file: Contents) -> Result<Self> {
        let mut reader = file.open_range(0..file.len()).take(file.len());
        let header = NpyHeader::from_reader(&mut reader)?;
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
        let dtype = header.dtype().descr();
        let (component_type, component_bytes) = match dtype.trim_matches(['\'', '<', '>', '|']) {
            "f2" => (DataType::Float16, 2),
            "f4" => (DataType::Float32, 4),
            "f8" => (DataType::Float64, 8),
            "i1" => (DataType::Int8, 1),
            "i2" => (DataType::Int16, 2),
            "i4" => (DataType::Int32, 4),
            "i8" => (DataType::Int64, 8),
            "u1" => (DataType::UInt8, 1),
            "u2" => (DataType::UInt16, 2),
            "u4" => (DataType::UInt32, 4),
            "u8" => (DataType::UInt64, 8),
            _ => bail!("the dtype is {dtype:.100}; expected floats or integers of at most 64 bits"),
        };
        let (data_offset, row_bytes) =
            (file.len() - reader.limit(), dimension as u64 * component_bytes);
        let data_bytes = reader.limit();
        ensure!(
            row_count.checked_mul(row_bytes) == Some(data_bytes),
            "the header declares {row_count} rows of {row_bytes} bytes, but {data_bytes} bytes follow it"
        );
        Ok(Self {
            file,
            data_offset,
            is_big_endian: dtype.contains('>'),
            is_column_major: header.order() == Order::Fortran,
            component_type,
            dimension,
            row_bytes,
            row_count,
        })
    }

    /// Row 0 of the matrix has the ID `first_id`.
    pub fn read_batches(self, rows: Range<u64>, first_id: i64, hints: &ColumnHints) -> Batches {
        let names = [hints.id_column.clone(), hints.vector_column.clone()];
        let offsets = divide_range(rows.end - rows.start, BATCH_BYTES / self.row_bytes);
        Box::new(offsets.into_iter().map(move |offsets| {
            let rows = rows.start + offsets.start..rows.start + offsets.end;
            let ids = Int64Array::from_iter_values(rows.clone().map(|row| first_id + row as i64));
            let columns: [ArrayRef; 2] = [Arc::new(ids), self.read_vectors(rows)?];
            Ok(RecordBatch::try_from_iter(names.iter().zip(columns))?)
        }))
    }

    pub fn read_vectors(&self, rows: Range<u64>) -> Result<ArrayRef> {
        let item = Field::new_list_field(DataType::Float32, true).into();
        let components = self.read_components(rows)?;
        Ok(Arc::new(FixedSizeListArray::try_new(item, self.dimension as i32, components, None)?))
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

    fn read_data(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        self.file.open_range(self.data_offset + offset..self.file.len()).read_exact(buffer)
    }

    fn read_components(&self, rows: Range<u64>) -> Result<ArrayRef> {
        let row_count = (rows.end - rows.start) as usize;
        let mut buffer = MutableBuffer::from_len_zeroed(row_count * self.row_bytes as usize);
        let component_bytes = self.row_bytes as usize / self.dimension;
        if self.is_column_major {
            let mut column = vec![0; row_count * component_bytes];
            for index in 0..self.dimension {
                let offset = (index as u64 * self.row_count + rows.start) * component_bytes as u64;
                self.read_data(&mut column, offset)?;
                let targets =
                    buffer.chunks_mut(component_bytes).skip(index).step_by(self.dimension);
                for (target, component) in targets.zip(column.chunks(component_bytes)) {
                    target.copy_from_slice(component);
                }
            }
        } else {
            self.read_data(&mut buffer, rows.start * self.row_bytes)?;
        }
        if self.is_big_endian {
            buffer.chunks_mut(component_bytes).for_each(<[u8]>::reverse);
        }
        let data = ArrayData::builder(self.component_type.clone())
            .len(row_count * self.dimension)
            .add_buffer(buffer.into());
        Ok(cast(&make_array(data.build()?), &DataType::Float32)?)
    }
}
