//! The Parquet encoding of a segment.
//!
//! A vector is one fixed-length byte array, not a Parquet list. It has no repetition or definition
//! levels, so its pages are copied to memory as they are (journal/segment-format.md).

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::{
    ArrayData, ArrayRef, AsArray, FixedSizeBinaryArray, FixedSizeListArray, Float32Array,
    RecordBatch, RecordBatchIterator, RecordBatchReader,
};
use arrow::buffer::MutableBuffer;
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Float32Type, Schema};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::{ArrowWriter, ProjectionMask};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::{KeyValue, ParquetMetaData};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::ChunkReader;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnPath;
use pinrank_core::{Error, Result, TableSchema, advise_huge_pages, restore_struct_nulls};
use serde::{Deserialize, Serialize};

use super::PackUsage;
use super::page_headers::check_page_headers;

const _: () = assert!(cfg!(target_endian = "little"), "vectors are stored in little-endian order");

const FORMAT_VERSION: &str = "1";
const FORMAT_VERSION_KEY: &str = "pinrank.format_version";
const FOOTER_KEY: &str = "pinrank.segment";

/// The writer buffers one row group.
const MAX_ROW_GROUP_BYTES: usize = 16 << 20;

/// Parquet's reader and writer take about 16 bytes for each list item of a batch, even for a boolean.
const MAX_BATCH_ITEM_COUNT: usize = 4 << 20;

/// The JSON value of [`FOOTER_KEY`] in the file's key-value metadata.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Footer {
    pub id_column: usize,
    pub vector_column: usize,
    /// The pack list, unless it is a separate file.
    pub packs: Option<Vec<PackUsage>>,
}

/// Encodes stored batches of `memory_bytes` in total, and frees each one once it is encoded.
pub(super) fn encode_segment(
    schema: &TableSchema,
    batches: Vec<RecordBatch>,
    packs: Option<Vec<PackUsage>>,
    memory_bytes: u64,
) -> Result<Bytes> {
    let footer =
        Footer { id_column: schema.id_column(), vector_column: schema.vector_column(), packs };
    let footer = serde_json::to_string(&footer).map_err(Error::internal)?;
    let mut output = Vec::with_capacity((memory_bytes + memory_bytes / 16) as usize + 4096);
    advise_huge_pages(output.spare_capacity_mut());
    let metadata = write_batches(&mut output, schema, batches, build_properties(schema, footer))
        .map_err(|error| Error::internal(format!("cannot encode a segment: {error}")))?;
    // A segment that readers would refuse must not be committed.
    let output = Bytes::from(output);
    check_page_headers(&output, &metadata, memory_bytes).map_err(Error::internal)?;
    Ok(output)
}

fn build_properties(schema: &TableSchema, footer: String) -> WriterProperties {
    let metadata = vec![
        KeyValue::new(FORMAT_VERSION_KEY.to_owned(), FORMAT_VERSION.to_owned()),
        KeyValue::new(FOOTER_KEY.to_owned(), footer),
        // Like `generate_file_salt`, as text.
        KeyValue::new("pinrank.salt".to_owned(), format!("{:032x}", rand::random::<u128>())),
    ];
    // A segment is always read whole, so statistics would have no reader.
    let mut builder = WriterProperties::builder()
        .set_key_value_metadata(Some(metadata))
        .set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_compression(Compression::LZ4_RAW);
    for &index in [schema.id_column(), schema.vector_column()].iter().chain(schema.blob_columns()) {
        let path = ColumnPath::new(vec![schema.stored_schema().field(index).name().clone()]);
        builder = builder
            .set_column_dictionary_enabled(path.clone(), false)
            .set_column_encoding(path.clone(), Encoding::PLAIN)
            .set_column_compression(path, Compression::UNCOMPRESSED);
    }
    builder.build()
}

fn write_batches(
    output: &mut Vec<u8>,
    schema: &TableSchema,
    batches: Vec<RecordBatch>,
    properties: WriterProperties,
) -> ParquetResult<ParquetMetaData> {
    let vector_column = schema.vector_column();
    let vector_bytes = (schema.dimension() * size_of::<f32>()) as i32;
    let mut fields = schema.stored_schema().fields().to_vec();
    fields[vector_column] =
        Field::new(fields[vector_column].name(), DataType::FixedSizeBinary(vector_bytes), false)
            .into();
    let file_schema = Arc::new(Schema::new(fields));

    let mut writer = ArrowWriter::try_new(output, file_schema.clone(), Some(properties))?;
    for batch in batches {
        let (_, mut columns, _) = batch.into_parts();
        let components = columns[vector_column].as_fixed_size_list().values();
        let buffer = components.as_primitive::<Float32Type>().values().inner().clone();
        columns[vector_column] =
            Arc::new(FixedSizeBinaryArray::try_new(vector_bytes, buffer, None)?);
        let item_count = columns.iter().map(|column| count_list_items(&column.to_data())).sum();
        let batch = RecordBatch::try_new(file_schema.clone(), columns)?;
        let slice_row_count = count_batch_rows(batch.num_rows(), item_count);
        for start in (0..batch.num_rows()).step_by(slice_row_count) {
            writer.write(&batch.slice(start, slice_row_count.min(batch.num_rows() - start)))?;
        }
    }
    writer.close()
}

/// Returns the number of values in `array` beyond one for each row and leaf column.
fn count_list_items(array: &ArrayData) -> usize {
    let children = array.child_data().iter();
    children.map(|child| child.len().saturating_sub(array.len()) + count_list_items(child)).sum()
}

/// Returns how many of `row_count` rows with `item_count` list items to encode or decode at once.
fn count_batch_rows(row_count: usize, item_count: usize) -> usize {
    row_count.div_ceil(item_count / MAX_BATCH_ITEM_COUNT + 1).max(1)
}

/// Checks the format version, and decodes only the footer.
pub(super) fn decode_footer<T: ChunkReader + 'static>(
    file: T,
) -> Result<(Footer, ParquetRecordBatchReaderBuilder<T>)> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).map_err(Error::data_corrupted)?;
    let get_value = |key: &str| {
        let mut entries =
            builder.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let value = entries.find(|entry| entry.key == key).and_then(|entry| entry.value.as_deref());
        value.ok_or_else(|| Error::data_corrupted(format!("the Parquet metadata lacks '{key}'")))
    };
    let version = get_value(FORMAT_VERSION_KEY)?;
    if version != FORMAT_VERSION {
        return Err(Error::data_corrupted(format!(
            "the segment has format version {version}, but this release reads {FORMAT_VERSION}"
        )));
    }
    let footer = serde_json::from_str(get_value(FOOTER_KEY)?).map_err(Error::data_corrupted)?;
    Ok((footer, builder))
}

/// Decodes a segment of `memory_bytes` into one array for each stored column.
pub(super) fn decode_segment(bytes: Bytes, memory_bytes: u64) -> Result<(Footer, Vec<ArrayRef>)> {
    let (file_bytes, decoder) = (bytes.len(), SegmentDecoder::new(bytes, memory_bytes)?);
    catch_unwind(AssertUnwindSafe(|| read_columns(decoder, file_bytes)))
        .map_err(|_| Error::data_corrupted("the Parquet pages are malformed"))?
}

fn read_columns(
    decoder: SegmentDecoder<Bytes>,
    file_bytes: usize,
) -> Result<(Footer, Vec<ArrayRef>)> {
    let (footer, dimension) = (decoder.footer.clone(), decoder.dimension);
    let mut allocation = Vec::<f32>::with_capacity((decoder.row_count * dimension).min(file_bytes));
    advise_huge_pages(allocation.spare_capacity_mut());
    let mut buffer = MutableBuffer::from(allocation);
    decoder.visit_vector_pages(|page| {
        buffer.extend_from_slice(page);
        Ok(())
    })?;
    let item = Field::new_list_field(DataType::Float32, true).into();
    let components = Arc::new(Float32Array::new(buffer.into(), None));
    let vectors = FixedSizeListArray::try_new(item, dimension as i32, components, None)
        .map_err(Error::data_corrupted)?;

    let reader = decoder.read_other_columns(usize::MAX)?;
    let schema = reader.schema();
    let batches = reader.collect::<Result<Vec<_>, _>>().map_err(Error::data_corrupted)?;
    let (_, mut columns, _) =
        concat_batches(&schema, &batches).map_err(Error::data_corrupted)?.into_parts();
    // The reader's buffers grow by doubling, and only unshared ones can shrink.
    drop(batches);
    columns.iter_mut().for_each(arrow::array::Array::shrink_to_fit);
    columns.insert(footer.vector_column, Arc::new(vectors));
    Ok((footer, columns))
}

/// Decodes a segment piece by piece. Its reads block, and panic if a column's metadata contradicts its
/// pages.
pub struct SegmentDecoder<T: ChunkReader> {
    file: Arc<T>,
    builder: ParquetRecordBatchReaderBuilder<T>,
    footer: Footer,
    vector_leaf: usize,
    other_leaves: Vec<usize>,
    row_count: usize,
    dimension: usize,
}

impl<T: ChunkReader + Clone + 'static> SegmentDecoder<T> {
    /// Checks the metadata and the page headers of `file`, a segment of `memory_bytes`.
    pub fn new(file: T, memory_bytes: u64) -> Result<Self> {
        let (footer, builder) = decode_footer(file.clone())?;
        check_page_headers(&file, builder.metadata(), memory_bytes)?;
        let descriptor = builder.parquet_schema();
        let (vector_leaves, other_leaves): (Vec<_>, Vec<_>) = (0..descriptor.num_columns())
            .partition(|&leaf| descriptor.get_column_root_idx(leaf) == footer.vector_column);
        let get_type =
            |index: usize| builder.schema().fields().get(index).map(|field| field.data_type());
        let (Some(DataType::Int64), Some(&DataType::FixedSizeBinary(vector_bytes)), &[vector_leaf]) =
            (get_type(footer.id_column), get_type(footer.vector_column), vector_leaves.as_slice())
        else {
            return Err(Error::data_corrupted("the ID or vector column has the wrong type"));
        };
        let row_count = builder.metadata().file_metadata().num_rows();
        let row_count = usize::try_from(row_count).map_err(Error::data_corrupted)?;
        let dimension =
            usize::try_from(vector_bytes).map_err(Error::data_corrupted)? / size_of::<f32>();
        Ok(Self {
            file: file.into(),
            builder,
            footer,
            vector_leaf,
            other_leaves,
            row_count,
            dimension,
        })
    }

    /// Passes the pages of the vector column to `visit`, in order. Each is the bytes of whole vectors.
    pub fn visit_vector_pages(&self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (vector_bytes, mut byte_count) = (self.dimension * size_of::<f32>(), 0);
        for row_group in self.builder.metadata().row_groups() {
            let row_count = usize::try_from(row_group.num_rows()).map_err(Error::data_corrupted)?;
            let chunk = row_group.column(self.vector_leaf);
            let pages = SerializedPageReader::new(self.file.clone(), chunk, row_count, None);
            for page in pages.map_err(Error::data_corrupted)? {
                let page = page.map_err(Error::data_corrupted)?;
                if !page.buffer().len().is_multiple_of(vector_bytes) {
                    return Err(Error::data_corrupted("a page ends inside a vector"));
                }
                byte_count += page.buffer().len();
                visit(page.buffer())?;
            }
        }
        if Some(byte_count) != self.row_count.checked_mul(vector_bytes) {
            return Err(Error::data_corrupted(format!(
                "the vector column has {byte_count} bytes for {} rows",
                self.row_count
            )));
        }
        Ok(())
    }

    /// Returns all columns but the vectors, in batches of at most `max_row_count` rows.
    pub fn read_other_columns(self, max_row_count: usize) -> Result<impl RecordBatchReader> {
        let Self { builder, other_leaves, row_count, .. } = self;
        let projection = ProjectionMask::leaves(builder.parquet_schema(), other_leaves);
        let item_count = (builder.metadata().row_groups().iter().flat_map(|group| group.columns()))
            .filter(|chunk| chunk.column_descr().max_rep_level() > 0)
            .fold(0usize, |sum, chunk| sum.saturating_add(chunk.num_values() as usize));
        let batch_size = count_batch_rows(row_count, item_count).min(max_row_count);
        let reader = builder.with_projection(projection).with_batch_size(batch_size).build();
        let reader = reader.map_err(Error::data_corrupted)?;
        let schema = reader.schema();
        Ok(RecordBatchIterator::new(reader.map(|batch| restore_struct_nulls(batch?)), schema))
    }
}
