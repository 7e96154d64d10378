//! The local file of a segment's rows, for segments that do not fit in memory.
//!
//! The body is one record for each vector of each vector column, and then one record in Arrow's row format for the other
//! columns of each row. A record ends with a checksum, so one small read gives a verified row.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchReader};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::concat;
use arrow::datatypes::{Field, Float32Type, Schema};
use arrow::row::{RowConverter, SortField};
use bytes::Bytes;
use pinrank_client::{find_batch_end, measure_array};
use pinrank_core::ipc::{decode_batch, encode_batch};
use pinrank_core::row_size::count_list_items;
use pinrank_core::{
    Error, Result, RowIds, RowIdsBuilder, TableSchema, advise_huge_pages, create_vector_array,
    positional_ids,
};
use pinrank_index::VectorReader;
use pinrank_table::{BlockFile, ConversionMemory, SegmentDecoder, SegmentRef};
use serde::{Deserialize, Serialize};

use super::local_files::{FileKind, SegmentFiles};
use super::records::{CHECKSUM_BYTES, RecordReader, write_record};
use super::vector_records::{VectorLayout, VectorRecords};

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
    #[serde(with = "positional_ids")]
    ids: RowIds,
    /// The start of each row's record after the vectors, and then their end.
    record_offsets: Vec<u32>,
    vector_layouts: Vec<VectorLayout>,
}

pub(crate) struct RowFile {
    records: Arc<RecordReader>,
    id_column: usize,
    /// In table order.
    vector_columns: Vec<Arc<VectorRecords>>,
    /// The offset of the first record after the vectors.
    record_start: u64,
    /// As in [`Trailer`].
    record_types: Bytes,
    converter: RowConverter,
    ids: RowIds,
    column_sizes: Vec<usize>,
    record_offsets: Vec<u32>,
    max_record_bytes: usize,
}

impl RowFile {
    /// Writes all `columns` of a segment.
    pub fn write(files: &SegmentFiles, schema: &TableSchema, columns: &[ArrayRef]) -> Result<()> {
        let column_sizes =
            Vec::from_iter(columns.iter().map(|array| array.get_array_memory_size()));
        files.write_file(FileKind::Rows, schema, column_sizes.iter().sum(), |writer| {
            let (mut record_columns, mut vector_layouts) = (Vec::new(), Vec::new());
            for (column, array) in columns.iter().enumerate() {
                let vectors =
                    array.as_fixed_size_list_opt().filter(|_| schema.is_vector_column(column));
                let Some(vectors) = vectors else {
                    record_columns.push(array.clone());
                    continue;
                };
                let dimension = vectors.value_length() as usize;
                for (position, vector) in (0..).zip(get_components(array).chunks(dimension)) {
                    write_record(writer, files, position, bytemuck::cast_slice(vector))?;
                }
                vector_layouts.push(VectorLayout::new(column, dimension, vectors.nulls()));
            }
            let types = create_record_types(&record_columns);
            let record_offsets =
                write_rows(writer, files, &create_converter(&types)?, &record_columns)?;
            let ids = RowIds::from_array(&columns[schema.id_column()]);
            Ok(Trailer {
                record_types: encode_batch(&types)?,
                column_sizes,
                ids,
                record_offsets,
                vector_layouts,
            })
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
            let (stored_vectors, mut vector_layouts) =
                (decoder.vector_columns().to_vec(), Vec::new());
            for stored in &stored_vectors {
                let mut positions = 0..;
                let nulls = decoder.visit_vector_pages(stored, |page| {
                    let mut vectors = page.chunks(4 * stored.dimension).zip(&mut positions);
                    vectors.try_for_each(|(vector, position)| {
                        write_record(writer, files, position, vector)
                    })
                })?;
                vector_layouts.push(VectorLayout::new(
                    stored.column,
                    stored.dimension,
                    nulls.as_ref(),
                ));
            }
            let batches = decoder
                .read_other_columns(count_chunk_rows(segment.row_count as usize, byte_count))?;
            let types = create_record_types(RecordBatch::new_empty(batches.schema()).columns());
            let (converter, mut column_sizes) =
                (create_converter(&types)?, vec![0; types.num_columns()]);
            let id_column = schema.id_column()
                - stored_vectors.partition_point(|stored| stored.column < schema.id_column());
            let (mut ids, mut record_offsets) = (RowIdsBuilder::default(), vec![0]);
            for batch in batches {
                let batch = batch.map_err(Error::data_corrupted)?;
                append_rows(writer, files, &converter, batch.columns(), &mut record_offsets)?;
                ids.append(&RowIds::from_array(batch.column(id_column)));
                for (size, array) in column_sizes.iter_mut().zip(batch.columns()) {
                    *size += array.to_data().get_slice_memory_size()?;
                }
            }
            let ids = ids.finish();
            for stored in stored_vectors {
                column_sizes.insert(stored.column, ids.len() * 4 * stored.dimension);
            }
            Ok(Trailer {
                record_types: encode_batch(&types)?,
                column_sizes,
                ids,
                record_offsets,
                vector_layouts,
            })
        })
    }

    /// Returns `None` if the file is missing or unusable.
    pub fn open(files: &Arc<SegmentFiles>, schema: &Arc<TableSchema>) -> Option<Self> {
        files.read_file(FileKind::Rows, schema, |file, _, trailer: Trailer| {
            let Trailer { record_types, column_sizes, ids, mut record_offsets, vector_layouts } =
                trailer;
            record_offsets.shrink_to_fit();
            let records = Arc::new(RecordReader::new(file, files.clone(), Some(FileKind::Rows)));
            let (vector_columns, record_start) =
                VectorRecords::open_all(&records, vector_layouts, ids.len());
            let record_sizes =
                record_offsets.windows(2).map(|pair| pair[1].saturating_sub(pair[0]));
            Ok(Self {
                max_record_bytes: record_sizes.max().unwrap_or(0) as usize,
                records,
                id_column: schema.id_column(),
                vector_columns,
                record_start,
                converter: create_converter(&decode_batch(record_types.clone())?)?,
                record_types,
                ids,
                column_sizes,
                record_offsets,
            })
        })
    }

    /// Replaces the file's copy of the IDs with the equal `ids`.
    pub fn share_ids(self, ids: &RowIds) -> Self {
        Self { ids: ids.clone(), ..self }
    }

    pub fn ids(&self) -> &RowIds {
        &self.ids
    }

    pub fn get_id_array(&self) -> ArrayRef {
        self.ids.to_array(self.ids.get_type())
    }

    pub fn id_column(&self) -> usize {
        self.id_column
    }

    /// Returns the vectors of `column`, if that is a vector column of the file.
    pub fn find_vectors(&self, column: usize) -> Option<&Arc<VectorRecords>> {
        self.vector_columns.iter().find(|vectors| vectors.column == column)
    }

    /// Returns the index of `column` in a record, unless it is the ID or a vector column.
    fn find_record_index(&self, column: usize) -> Option<usize> {
        let search = self.vector_columns.binary_search_by_key(&column, |vectors| vectors.column);
        search.err().filter(|_| column != self.id_column).map(|vector_count| column - vector_count)
    }

    /// Returns the size in memory of each of the segment's columns.
    pub fn column_sizes(&self) -> &[usize] {
        &self.column_sizes
    }

    /// Returns the size of the largest record together with one row's vectors of `columns`.
    pub fn bound_row_bytes(&self, columns: &[usize]) -> usize {
        let vectors = self.vector_columns.iter().filter(|item| columns.contains(&item.column));
        self.max_record_bytes + vectors.map(|item| item.dimension * size_of::<f32>()).sum::<usize>()
    }

    /// Returns the size of the record at `position`, which has all columns but the vectors.
    pub fn measure_record(&self, position: usize) -> usize {
        measure_records(&[position as u32], &self.record_offsets)
    }

    /// Returns how many rows with `columns` to read at once.
    pub fn count_chunk_rows(&self, columns: &[usize]) -> usize {
        let sizes = self.column_sizes.iter().enumerate();
        let read = sizes.filter(|&(column, _)| {
            self.find_vectors(column).is_none() || columns.contains(&column)
        });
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
        let [left, right] =
            [self, other].map(|file| file.vector_columns.iter().map(|vectors| vectors.column));
        self.record_types == other.record_types && left.eq(right)
    }

    /// Returns `columns`, which the segment must have, of the rows at `positions`.
    pub fn read_rows(&self, positions: &[u32], columns: &[usize]) -> Result<Vec<ArrayRef>> {
        Self::read_from_files(&[(self, positions)], columns)
    }

    /// Like [`Self::read_rows`] for each of one or more files in turn, but builds each array once.
    pub fn read_from_files(reads: &[(&Self, &[u32])], columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let first = reads[0].0;
        let needs_records = columns.iter().any(|&column| first.find_record_index(column).is_some());
        let mut ids = RowIdsBuilder::default();
        for &(file, positions) in reads {
            for &position in positions {
                ids.push(file.ids.get(position as usize).ok_or_else(|| {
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
                records.read_rows(
                    &file.records,
                    file.record_start,
                    &file.record_offsets,
                    positions,
                )?;
            }
            decoded = records.decode_rows(&first.converter)?;
        }
        let ids = ids.finish().to_array(first.ids.get_type());
        let get_array = |&column: &usize| match first.find_record_index(column) {
            Some(index) => Ok(decoded[index].clone()),
            None if column == first.id_column => Ok(ids.clone()),
            None => Self::read_vector_array(reads, column),
        };
        columns.iter().map(get_array).collect()
    }

    /// Returns whole `columns`, which the segment must have.
    pub fn read_columns(&self, columns: &[usize]) -> Result<Vec<ArrayRef>> {
        let positions = Vec::from_iter(0..self.ids.len() as u32);

        let mut others = columns.to_vec();
        others.retain(|&column| self.find_record_index(column).is_some());
        let arrays = Self::read_in_chunks(&[(self, &positions)], &others)?;
        let get_array = |column: &usize| match others.iter().position(|other| other == column) {
            Some(index) => Ok(arrays[index].clone()),
            None if *column == self.id_column() => Ok(self.get_id_array()),
            None => Self::read_vector_array(&[(self, &positions)], *column),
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

    fn read_vector_array(reads: &[(&Self, &[u32])], column: usize) -> Result<ArrayRef> {
        let reads = Vec::from_iter(reads.iter().map(|&(file, positions)| {
            (file.find_vectors(column).expect("the files have the same columns"), positions)
        }));
        let dimension = reads[0].0.dimension;
        let row_count: usize = reads.iter().map(|(_, positions)| positions.len()).sum();
        let mut components = vec![0.0; row_count * dimension];
        advise_huge_pages(&mut components);
        let mut start = 0;
        for (vectors, positions) in &reads {
            vectors.read_vectors(positions, &mut components[start..])?;
            start += positions.len() * dimension;
        }
        let nulls = reads.iter().any(|(vectors, _)| vectors.nulls.is_some()).then(|| {
            NullBuffer::from_iter(reads.iter().flat_map(|(vectors, positions)| {
                positions.iter().map(|&position| vectors.is_valid(position))
            }))
        });
        Ok(create_vector_array(components.into(), dimension, nulls))
    }

    /// Returns whether any read has failed.
    pub fn has_failed(&self) -> bool {
        self.records.is_damaged()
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
    use arrow::datatypes::DataType;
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
