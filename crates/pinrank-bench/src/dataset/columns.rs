//! Converts between generated rows and Arrow.

use std::sync::Arc;
use std::task::Poll;

use anyhow::{Context, Result};
use arrow::array::{
    Array, ArrayRef, Date32Array, FixedSizeListArray, Float32Array, Int32Array, Int64Array,
    LargeBinaryArray, ListBuilder, RecordBatch, StringArray, StringBuilder, UInt8Array,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use pinrank_client::{Error, WriteData};

use super::{Attributes, Dataset, Row, RowState};

pub const VECTOR_COLUMN: &str = "embedding";
pub const BLOB_COLUMN: &str = "image";
pub const THUMBNAIL_COLUMN: &str = "thumbnail";
pub const NARROW_COLUMNS: [&str; 8] = [
    "generation",
    "shoot_id",
    "rights_status",
    "agency_id",
    "license_fee",
    "taken_on",
    "caption",
    "keywords",
];
const BATCH_BYTES: usize = 2 << 20;
const NARROW_ROW_BYTES: usize = 128;
/// The number of batches that are generated ahead of the upload.
const PREFETCH_BATCH_COUNT: usize = 2;

impl Dataset {
    /// Returns a write that generates `rows` as they are sent, and drops `guard` after the last one.
    pub fn stream_rows(
        self: &Arc<Self>,
        rows: impl Iterator<Item = Row> + Send + 'static,
        guard: impl Send + 'static,
    ) -> WriteData {
        let row_bytes = NARROW_ROW_BYTES + 4 * self.dimension + self.count_blob_bytes();
        let dataset = self.clone();
        let (schema, rows) = (self.build_batch(&[]).schema(), Vec::from_iter(rows));
        let batch_row_count = BATCH_BYTES.div_ceil(row_bytes);
        let is_large = rows.len() > batch_row_count * PREFETCH_BATCH_COUNT;
        let guard = Arc::new(Mutex::new(Some(guard)));
        let create_batches = move || {
            let (dataset, guard) = (dataset.clone(), guard.clone());
            let drop_guard = stream::poll_fn(move |_| {
                guard.lock().take();
                Poll::Ready(None)
            });
            stream::iter(rows.clone())
                .chunks(batch_row_count)
                .map(move |rows| {
                    let dataset = dataset.clone();
                    tokio::task::spawn_blocking(move || dataset.build_batch(&rows))
                })
                .buffered(PREFETCH_BATCH_COUNT)
                .map(|batch| batch.map_err(Error::internal))
                .chain(drop_guard)
        };
        // A repeatable stream always goes to a worker, which only a large write gains from.
        match is_large {
            true => WriteData::from_repeatable_stream(schema, create_batches),
            false => WriteData::from_stream(schema, create_batches()),
        }
    }

    /// Builds all columns of `rows`.
    pub fn build_batch(&self, rows: &[Row]) -> RecordBatch {
        let mut columns =
            vec![("id", self.build_ids(rows)), (VECTOR_COLUMN, self.build_vectors(rows))];
        columns.extend(self.build_narrow_columns(rows));
        for (name, length) in self.list_blob_columns() {
            columns.push((name, self.build_blobs(rows, name, length)));
        }
        create_batch(columns)
    }

    /// Builds the columns that the rights feed writes.
    pub fn build_feed_batch(&self, rows: &[Row]) -> RecordBatch {
        let statuses = rows.iter().map(|&row| self.get_attributes(row).get_rights_status());
        let statuses = Arc::new(StringArray::from_iter_values(statuses));
        create_batch(vec![("id", self.build_ids(rows)), ("rights_status", statuses)])
    }

    fn build_ids(&self, rows: &[Row]) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| self.get_id(row.index))))
    }

    /// Builds the columns other than the ID, the vector and the blob.
    pub fn build_narrow_columns(&self, rows: &[Row]) -> [(&'static str, ArrayRef); 8] {
        let list_rows = || rows.iter().map(|&row| self.get_attributes(row));
        let mut keywords = ListBuilder::new(StringBuilder::new());
        keywords.extend(list_rows().map(|row| Some(row.get_keywords().map(Some))));
        let generations = UInt8Array::from_iter_values(rows.iter().map(|row| row.state.generation));
        let shoot_ids = Int64Array::from_iter_values(list_rows().map(Attributes::get_shoot_id));
        let statuses =
            StringArray::from_iter_values(list_rows().map(Attributes::get_rights_status));
        let agency_ids = Int32Array::from_iter(list_rows().map(Attributes::get_agency_id));
        let fees = Int32Array::from_iter_values(list_rows().map(Attributes::get_license_fee));
        let dates = Date32Array::from_iter_values(list_rows().map(Attributes::get_date));
        let captions = StringArray::from_iter_values(list_rows().map(Attributes::format_caption));
        let arrays: [ArrayRef; _] = [
            Arc::new(generations),
            Arc::new(shoot_ids),
            Arc::new(statuses),
            Arc::new(agency_ids),
            Arc::new(fees),
            Arc::new(dates),
            Arc::new(captions),
            Arc::new(keywords.finish()),
        ];
        std::array::from_fn(|index| (NARROW_COLUMNS[index], arrays[index].clone()))
    }

    fn build_vectors(&self, rows: &[Row]) -> ArrayRef {
        let mut values = vec![0.0; rows.len() * self.dimension];
        for (&row, vector) in rows.iter().zip(values.chunks_mut(self.dimension)) {
            self.fill_vector(row, vector);
        }
        let field = Arc::new(Field::new_list_field(DataType::Float32, true));
        Arc::new(FixedSizeListArray::new(
            field,
            self.dimension as i32,
            Arc::new(Float32Array::from(values)),
            None,
        ))
    }

    fn build_blobs(&self, rows: &[Row], column: &str, length: usize) -> ArrayRef {
        let mut bytes = vec![0u8; rows.len() * length];
        for (&row, output) in rows.iter().zip(bytes.chunks_mut(length)) {
            self.get_blob(row, column).write_bytes(output);
        }
        let offsets = OffsetBuffer::from_lengths(std::iter::repeat_n(length, rows.len()));
        Arc::new(LargeBinaryArray::new(offsets, bytes.into(), None))
    }
}

fn create_batch(columns: Vec<(&str, ArrayRef)>) -> RecordBatch {
    let columns = columns.into_iter().map(|(name, array)| (name, array, true));
    RecordBatch::try_from_iter_with_nullable(columns)
        .expect("all columns have one value for each row")
}

/// Returns the column `name`, which must have type `A` and no nulls.
pub fn get_column<'a, A: Array + 'static>(batch: &'a RecordBatch, name: &str) -> Result<&'a A> {
    let column = batch.column_by_name(name).with_context(|| format!("column {name} is missing"))?;
    anyhow::ensure!(column.null_count() == 0, "column {name} has nulls");
    column
        .as_any()
        .downcast_ref()
        .with_context(|| format!("column {name} has type {}", column.data_type()))
}

/// Returns the state that each row of `batch` claims through its narrow columns.
pub fn read_row_states(batch: &RecordBatch) -> Result<Vec<RowState>> {
    let generations = get_column::<UInt8Array>(batch, "generation")?.values();
    let statuses = get_column::<StringArray>(batch, "rights_status")?;
    let create_state = |(&generation, status)| RowState {
        generation,
        is_revoked: status == Some("revoked"),
        is_before_feed: false,
    };
    Ok(generations.iter().zip(statuses).map(create_state).collect())
}
