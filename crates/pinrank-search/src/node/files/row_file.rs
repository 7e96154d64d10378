//! The local file of a segment's rows, for segments that do not fit in memory.
//!
//! The body is one record for each vector, and then one record in Arrow's row format for the other
//! columns of each row. A record ends with a checksum, so one small read gives a verified row.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeListArray, Float32Array, Int64Array, RecordBatch,
    RecordBatchReader,
};
use arrow::buffer::ScalarBuffer;
use arrow::compute::concat;
use arrow::datatypes::{DataType, Field, Float32Type, Int64Type, Schema};
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use pinrank_client::{find_batch_end, measure_array};
use pinrank_core::ipc::{decode_batch, encode_batch};
use pinrank_core::{Error, Result, TableSchema, advise_huge_pages};
use pinrank_index::VectorReader;
use pinrank_table::{BlockFile, ConversionMemory, SegmentDecoder, SegmentRef, count_list_items};
use serde::{Deserialize, Serialize};

use super::local_files::{FileKind, SegmentFiles};
use super::records::{CHECKSUM_BYTES, RecordReader, write_record};

/// Rows are encoded and decoded in chunks of about this size.
const CHUNK_BYTES: usize = 1 << 20;
/// A read of several records above this size decodes them in chunks.
const MAX_READ_BYTES: usize = 16 * CHUNK_BYTES;
/// What a list item takes in a record besides its value.
const RECORD_ITEM_BYTES: usize = 10;
/// The memory that encoding or decoding takes for each byte of a record of short list items.
const CONVERSION_FACTOR: usize = 5;

#[derive(Serialize, Deserialize)]
struct Trailer {
    /// An Arrow IPC batch without rows, which has the types of the columns in the records.
    record_types: Bytes,
    /// The size in memory of each of the segment's columns.
    column_sizes: Vec<usize>,
    ids: Vec<i64>,
    /// The start of each row's record after the vectors, and then their end.
    record_offsets: Vec<u32>,
}

pub(crate) struct RowFile {
    records: RecordReader,
    schema: Arc<TableSchema>,
    /// As in [`Trailer`].
    record_types: Bytes,
    converter: RowConverter,
    ids: ScalarBuffer<i64>,
    column_sizes: Vec<usize>,
    record_offsets: Vec<u32>,
}

impl RowFile {
    /// Writes all `columns` of a segment.
    pub fn write(files: &SegmentFiles, schema: &TableSchema, columns: &[ArrayRef]) -> Result<()> {
        let column_sizes =
            Vec::from_iter(columns.iter().map(|array| array.get_array_memory_size()));
        files.write_file(FileKind::Rows, schema, column_sizes.iter().sum(), |writer| {
            let vectors = bytemuck::cast_slice(get_components(&columns[schema.vector_column()]));
            for (position, vector) in (0..).zip(vectors.chunks(4 * schema.dimension())) {
                write_record(writer, files, position, vector)?;
            }
            let mut record_columns = columns.to_vec();
            record_columns.remove(schema.vector_column());
            let types = create_record_types(&record_columns);
            let record_offsets =
                write_rows(writer, files, &create_converter(&types)?, &record_columns)?;
            let ids = columns[schema.id_column()].as_primitive::<Int64Type>().values().to_vec();
            Ok(Trailer { record_types: encode_batch(&types)?, column_sizes, ids, record_offsets })
        })
    }

    /// Like [`Self::write`] for `file`, the file of `segment`. It holds only a chunk of rows at a time.
    pub fn write_segment(
        files: &SegmentFiles,
        schema: &TableSchema,
        segment: &SegmentRef,
        file: BlockFile,
    ) -> Result<()> {
        let (decoder, byte_count) =
            (SegmentDecoder::new(file, segment.memory_bytes)?, segment.memory_bytes as usize);
        files.write_file(FileKind::Rows, schema, byte_count, |writer| {
            let (vector_bytes, mut positions) = (4 * schema.dimension(), 0..);
            decoder.visit_vector_pages(|page| {
                let mut vectors = page.chunks(vector_bytes).zip(&mut positions);
                vectors.try_for_each(|(vector, position)| {
                    write_record(writer, files, position, vector)
                })
            })?;
            let batches = decoder
                .read_other_columns(count_chunk_rows(segment.row_count as usize, byte_count))?;
            let types = create_record_types(RecordBatch::new_empty(batches.schema()).columns());
            let (converter, mut column_sizes) =
                (create_converter(&types)?, vec![0; types.num_columns()]);
            let id_column =
                schema.id_column() - usize::from(schema.id_column() > schema.vector_column());
            let (mut ids, mut record_offsets) = (Vec::new(), vec![0]);
            for batch in batches {
                let batch = batch.map_err(Error::data_corrupted)?;
                append_rows(writer, files, &converter, batch.columns(), &mut record_offsets)?;
                ids.extend_from_slice(batch.column(id_column).as_primitive::<Int64Type>().values());
                for (size, array) in column_sizes.iter_mut().zip(batch.columns()) {
                    *size += array.to_data().get_slice_memory_size()?;
                }
            }
            column_sizes.insert(schema.vector_column(), ids.len() * vector_bytes);
            Ok(Trailer { record_types: encode_batch(&types)?, column_sizes, ids, record_offsets })
        })
    }

    /// Returns `None` if the file is missing or unusable.
    pub fn open(files: &Arc<SegmentFiles>, schema: &Arc<TableSchema>) -> Option<Self> {
        files.read_file(FileKind::Rows, schema, |file, _, trailer: Trailer| {
            let Trailer { record_types, column_sizes, mut ids, mut record_offsets } = trailer;
            ids.shrink_to_fit();
            record_offsets.shrink_to_fit();
            Ok(Self {
                records: RecordReader::new(file, files.clone(), Some(FileKind::Rows)),
                schema: schema.clone(),
                converter: create_converter(&decode_batch(record_types.clone())?)?,
                record_types,
                ids: ids.into(),
                column_sizes,
                record_offsets,
            })
        })
    }

    /// Replaces the file's copy of the IDs with the equal `ids`.
    pub fn share_ids(self, ids: &ScalarBuffer<i64>) -> Self {
        Self { ids: ids.clone(), ..self }
    }

    pub fn ids(&self) -> &ScalarBuffer<i64> {
        &self.ids
    }

    pub fn id_column(&self) -> usize {
        self.schema.id_column()
    }

    /// Returns the size in memory of each of the segment's columns.
    pub fn column_sizes(&self) -> &[usize] {
        &self.column_sizes
    }

    /// Returns the size of the record at `position`, which has all columns but the vector.
    pub fn measure_record(&self, position: usize) -> usize {
        measure_records(&[position as u32], &self.record_offsets)
    }

    /// Returns how many rows with `columns` to read at once.
    pub fn count_chunk_rows(&self, columns: &[usize]) -> usize {
        let vector_column = self.schema.vector_column();
        let sizes = self.column_sizes.iter().enumerate();
        let read =
            sizes.filter(|&(column, _)| column != vector_column || columns.contains(&column));
        count_chunk_rows(self.ids.len(), read.map(|(_, size)| size).sum())
    }

    /// Returns whether adjacent rows are so far above the mean size that [`Self::count_chunk_rows`] of
    /// them exceed [`MAX_READ_BYTES`].
    pub fn has_oversized_chunk(&self) -> bool {
        let (offsets, row_count, step) =
            (&self.record_offsets, self.ids.len(), self.count_chunk_rows(&[]).max(1));
        (0..row_count).step_by(step).any(|start| {
            (offsets[row_count.min(start + step)] - offsets[start]) as usize > MAX_READ_BYTES
        })
    }

    /// Cuts `positions` into the chunks in which to read `columns`.
    pub fn split_reads<'a>(&'a self, positions: &'a [u32], columns: &[usize]) -> Vec<&'a [u32]> {
        let chunks = positions.chunks(self.count_chunk_rows(columns));
        chunks.flat_map(|chunk| split_positions(chunk, &self.record_offsets)).collect()
    }

    /// Returns whether [`Self::read_from_files`] accepts this file of a table together with `other`.
    pub fn has_same_columns(&self, other: &Self) -> bool {
        self.record_types == other.record_types
    }

    /// Returns `columns`, which the segment must have, of the rows at `positions`.
    pub fn read_rows(&self, positions: &[u32], columns: &[usize]) -> Result<Vec<ArrayRef>> {
        Self::read_from_files(&[(self, positions)], columns)
    }

    /// Like [`Self::read_rows`] for each of one or more files in turn, but builds each array once.
    pub fn read_from_files(reads: &[(&Self, &[u32])], columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let Self { schema, converter, .. } = reads[0].0;
        let (id_column, vector_column) = (schema.id_column(), schema.vector_column());
        let needs_records =
            columns.iter().any(|column| ![id_column, vector_column].contains(column));
        let mut ids = Vec::new();
        for &(file, positions) in reads {
            for &position in positions {
                ids.push(*file.ids.get(position as usize).ok_or_else(|| {
                    let row_count = file.ids.len();
                    Error::internal(format!(
                        "position {position} is outside a segment of {row_count} rows"
                    ))
                })?);
            }
        }
        let mut decoded = Vec::new();
        if needs_records {
            let sizes = reads
                .iter()
                .map(|(file, positions)| measure_records(positions, &file.record_offsets));
            let record_bytes = sizes.sum();
            if record_bytes > MAX_READ_BYTES && ids.len() > 1 {
                return Self::read_in_chunks(reads, columns);
            }
            let _memory = reserve_record_memory(record_bytes);
            let mut records = RowRecords::default();
            for &(file, positions) in reads {
                let start = file.locate_vector(file.ids.len() as u32).start;
                records.read_rows(&file.records, start, &file.record_offsets, positions)?;
            }
            decoded = records.decode_rows(converter)?;
        }
        let ids: ArrayRef = Arc::new(Int64Array::from(ids));
        let get_array = |&column: &usize| -> Result<ArrayRef> {
            Ok(if column == id_column {
                ids.clone()
            } else if column == vector_column {
                Self::read_vector_array(reads)?
            } else {
                decoded[column - usize::from(column > vector_column)].clone()
            })
        };
        columns.iter().map(get_array).collect()
    }

    /// Returns whole `columns`, which the segment must have.
    pub fn read_columns(&self, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let positions = Vec::from_iter(0..self.ids.len() as u32);
        let special_columns = [self.schema.id_column(), self.schema.vector_column()];
        let mut others = columns.to_vec();
        others.retain(|column| !special_columns.contains(column));
        let arrays = Self::read_in_chunks(&[(self, &positions)], &others)?;
        let get_array = |column: &usize| match others.iter().position(|other| other == column) {
            Some(index) => Ok(arrays[index].clone()),
            None if *column == self.id_column() => {
                Ok(Arc::new(Int64Array::new(self.ids.clone(), None)) as ArrayRef)
            }
            None => Self::read_vector_array(&[(self, &positions)]),
        };
        columns.iter().map(get_array).collect()
    }

    /// Like [`Self::read_from_files`] for valid positions, but holds only one chunk of the other columns.
    fn read_in_chunks(reads: &[(&Self, &[u32])], columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let chunks = reads.iter().flat_map(|&(file, positions)| {
            split_positions(positions, &file.record_offsets)
                .map(move |chunk| file.read_rows(chunk, columns))
        });
        let chunks: Vec<_> = chunks.collect::<Result<_>>()?;
        let concat_column =
            |index: usize| Ok(concat(&Vec::from_iter(chunks.iter().map(|chunk| &*chunk[index])))?);
        (0..columns.len()).map(concat_column).collect()
    }

    fn read_vector_array(reads: &[(&Self, &[u32])]) -> Result<ArrayRef> {
        let dimension = reads[0].0.schema.dimension();
        let row_count: usize = reads.iter().map(|(_, positions)| positions.len()).sum();
        let mut components = vec![0.0; row_count * dimension];
        advise_huge_pages(&mut components);
        let mut start = 0;
        for (file, positions) in reads {
            file.read_vectors(positions, &mut components[start..])?;
            start += positions.len() * dimension;
        }
        let item = Field::new_list_field(DataType::Float32, true).into();
        let components = Arc::new(Float32Array::from(components));
        Ok(Arc::new(FixedSizeListArray::try_new(item, dimension as i32, components, None)?))
    }

    fn locate_vector(&self, position: u32) -> Range<u64> {
        let record_bytes = (4 * self.schema.dimension() + CHECKSUM_BYTES) as u64;
        u64::from(position) * record_bytes..u64::from(position + 1) * record_bytes
    }
}

impl VectorReader for RowFile {
    fn has_failed(&self) -> bool {
        self.records.is_damaged()
    }

    fn read_vectors(&self, positions: &[u32], output: &mut [f32]) -> Result<()> {
        let mut vectors = output.chunks_mut(self.schema.dimension());
        let copy_vector = |record: &[u8]| {
            let vector = vectors.next().expect("output has space for each position");
            bytemuck::cast_slice_mut(vector).copy_from_slice(record);
        };
        self.records.read_records(positions, |position| self.locate_vector(position), copy_vector)
    }
}

/// Returns the components of a vector column, in row-major order.
pub(crate) fn get_components(vectors: &ArrayRef) -> &ScalarBuffer<f32> {
    vectors.as_fixed_size_list().values().as_primitive::<Float32Type>().values()
}

/// Blocks until records of `record_bytes` may be encoded or decoded.
pub(crate) fn reserve_record_memory(record_bytes: usize) -> Option<ConversionMemory> {
    ConversionMemory::reserve_bytes(CONVERSION_FACTOR * record_bytes)
}

/// Cuts `row_count` rows into chunks of one row or up to [`CHUNK_BYTES`], as `measure_rows` sizes them.
fn split_rows(
    row_count: usize,
    measure_rows: impl Fn(Range<usize>) -> usize,
) -> impl Iterator<Item = Range<usize>> {
    let find_chunk = move |start| {
        (start < row_count)
            .then(|| start..find_batch_end(start..row_count, CHUNK_BYTES, &measure_rows))
    };
    std::iter::successors(find_chunk(0), move |chunk| find_chunk(chunk.end))
}

/// Cuts `positions` into chunks by the sizes of their records, which have `offsets`.
pub(crate) fn split_positions<'a>(
    positions: &'a [u32],
    offsets: &'a [u32],
) -> impl Iterator<Item = &'a [u32]> {
    split_rows(positions.len(), |rows| measure_records(&positions[rows], offsets))
        .map(|rows| &positions[rows])
}

/// Returns the total size of the records at `positions`.
pub(crate) fn measure_records(positions: &[u32], offsets: &[u32]) -> usize {
    positions
        .iter()
        .map(|&position| (offsets[position as usize + 1] - offsets[position as usize]) as usize)
        .sum()
}

/// Rows that have been read but not yet decoded.
#[derive(Default)]
pub(crate) struct RowRecords {
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl RowRecords {
    /// Appends the rows at `positions`, which [`write_rows`] wrote from byte `start` on.
    pub fn read_rows(
        &mut self,
        records: &RecordReader,
        start: u64,
        offsets: &[u32],
        positions: &[u32],
    ) -> Result<()> {
        let locate_record = |position: u32| {
            let get_offset = |index: u32| start + u64::from(offsets[index as usize]);
            get_offset(position)..get_offset(position + 1)
        };
        records.read_records(positions, locate_record, |record| {
            self.ranges.push(self.bytes.len()..self.bytes.len() + record.len());
            self.bytes.extend_from_slice(record);
        })
    }

    /// Returns the columns of the rows.
    pub fn decode_rows(self, converter: &RowConverter) -> Result<Vec<ArrayRef>> {
        let parser = converter.parser();
        Ok(converter
            .convert_rows(self.ranges.into_iter().map(|range| parser.parse(&self.bytes[range])))?)
    }
}

/// Writes a record with `columns` for each row, and returns their offsets.
pub(crate) fn write_rows(
    writer: &mut dyn Write,
    files: &SegmentFiles,
    converter: &RowConverter,
    columns: &[ArrayRef],
) -> Result<Vec<u32>> {
    let mut offsets = vec![0];
    append_rows(writer, files, converter, columns, &mut offsets).map(|()| offsets)
}

/// Like [`write_rows`], after the rows for which that has returned `offsets`.
fn append_rows(
    writer: &mut dyn Write,
    files: &SegmentFiles,
    converter: &RowConverter,
    columns: &[ArrayRef],
    offsets: &mut Vec<u32>,
) -> Result<()> {
    let estimate_record_bytes = |rows: Range<usize>| {
        let sizes = columns.iter().map(|array| {
            measure_array(array, rows.clone())
                + RECORD_ITEM_BYTES * count_list_items(array, rows.clone())
        });
        sizes.sum()
    };
    for chunk in split_rows(columns[0].len(), estimate_record_bytes) {
        let arrays =
            Vec::from_iter(columns.iter().map(|array| array.slice(chunk.start, chunk.len())));
        let _memory = reserve_record_memory(estimate_record_bytes(chunk));
        let rows = converter.convert_columns(&arrays)?;
        // The row format is made for sorting, so it is not assumed to preserve every nested value.
        if converter.convert_rows(&rows)? != arrays {
            return Err(Error::internal("Arrow's row format does not preserve the rows"));
        }
        for (position, row) in (offsets.len() as u32 - 1..).zip(&rows) {
            write_record(writer, files, position, row.data())?;
            let offset = offsets[position as usize] as usize + row.data().len() + CHECKSUM_BYTES;
            offsets.push(u32::try_from(offset).map_err(Error::internal)?);
        }
    }
    Ok(())
}

fn create_record_types(columns: &[ArrayRef]) -> RecordBatch {
    let fields = columns.iter().map(|array| Field::new("", array.data_type().clone(), true));
    RecordBatch::new_empty(Schema::new(Vec::from_iter(fields)).into())
}

pub(crate) fn create_converter(types: &RecordBatch) -> Result<RowConverter> {
    let fields = types.columns().iter().map(|array| SortField::new(array.data_type().clone()));
    Ok(RowConverter::new(fields.collect())?)
}

fn count_chunk_rows(row_count: usize, byte_count: usize) -> usize {
    (CHUNK_BYTES * row_count).div_ceil(byte_count.max(1))
}

#[cfg(test)]
mod tests {
    use arrow::array::UInt32Array;
    use arrow::compute::{concat_batches, take};
    use arrow::json::ReaderBuilder;
    use pinrank_catalog::Catalog;
    use pinrank_core::Metric;
    use pinrank_storage::Storage;

    use super::*;
    use crate::node::files::local_files::tests::open_files;
    use crate::node::files::segment_download::download_segment;

    #[tokio::test]
    async fn nested_values_and_nulls_are_read_as_they_were_written() {
        let types = [
            ("text", "LargeUtf8"),
            ("vector", "FixedSizeList(2 x Float32)"),
            ("id", "Int64"),
            ("ratio", "Float64"),
            ("time", r#"Timestamp(ms, "Asia/Tokyo")"#),
            ("tags", "List(List(Boolean))"),
            ("point", "FixedSizeList(2 x Int16)"),
            ("exif", r#"Struct("iso": non-null Int16, "price": Decimal128(9, 2))"#),
        ];
        let mut fields =
            Vec::from(types.map(|(name, text)| Field::new(name, text.parse().unwrap(), true)));
        let [key, value] =
            ["key", "value"].map(|name| Field::new(name, DataType::Utf8, name != "key"));
        fields.push(Field::new_map("labels", "entries", key, value, false, true));
        let json = r#"
            {"id": 5, "vector": [1, 2], "text": "", "ratio": -0.0, "tags": [], "labels": {}}
            {"id": -1, "vector": [3, 4], "time": 7, "point": [null, 1], "exif": {"iso": 8}}
            {"id": 9, "vector": [5, 6], "text": "é", "ratio": "NaN", "tags": [[true, null], null],
             "exif": {"iso": 1, "price": "0.25"}, "labels": {"b": null, "a": "x"}}"#;
        let mut reader =
            ReaderBuilder::new(Schema::new(fields).into()).build(json.as_bytes()).unwrap();
        let batch = reader.next().unwrap().unwrap();
        let schema =
            TableSchema::new(&batch.schema(), "id", "vector", None, Metric::Dot, &[]).unwrap();
        let expected = schema.normalize_batch(&batch, 0).unwrap().columns().to_vec();

        let storage = Storage::in_memory(Catalog::in_memory());
        let (upload, rows) =
            (storage.begin_upload().await.unwrap(), schema.normalize_batch(&batch, 0).unwrap());
        let batches =
            vec![concat_batches(&rows.schema(), std::iter::repeat_n(&rows, 150_000)).unwrap()];
        let segment =
            pinrank_table::write_segment(&upload, &schema, batches.clone(), &[]).await.unwrap();

        let directory = tempfile::TempDir::new().unwrap();
        let (_local_files, files) = open_files(&directory);
        // A restore can leave the table without some of the segment's columns.
        let narrow = batch.project(&[0, 1, 2]).unwrap().schema();
        let schema =
            Arc::new(TableSchema::new(&narrow, "id", "vector", None, Metric::Dot, &[]).unwrap());
        RowFile::write(&files, &schema, &expected).unwrap();
        let (file, columns) =
            (RowFile::open(&files, &schema).unwrap(), Vec::from_iter(0..expected.len()));
        assert_eq!(file.read_columns(&columns).unwrap(), expected);
        let positions = UInt32Array::from(vec![2, 0, 1, 1]);
        let rows = expected.iter().map(|array| take(array, &positions, None).unwrap());
        assert_eq!(file.read_rows(positions.values(), &columns).unwrap(), Vec::from_iter(rows));
        assert!(file.read_rows(&[3], &columns).is_err() && !file.has_failed());

        let mut damaged = segment;
        damaged.file.checksum ^= 1;
        assert!(download_segment(&storage, &files, damaged).await.is_err());
        let download = download_segment(&storage, &files, segment).await.unwrap();
        RowFile::write_segment(&files, &schema, &segment, download).unwrap();
        let file = RowFile::open(&files, &schema).unwrap();
        assert!(file.read_columns(&columns).unwrap() == batches[0].columns());
    }
}
