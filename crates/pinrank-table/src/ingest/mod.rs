//! Turns a stream of user batches into uploaded packs and segments, in bounded memory.
//!
//! Three stages run concurrently: batches are validated and regrouped into chunks, each chunk's
//! blobs are uploaded as a pack, and the remaining columns are collected into segments.

mod chunk;
mod pack;
#[cfg(test)]
mod tests;

use std::mem;
use std::pin::pin;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, Schema};
use futures::channel::mpsc::{Receiver, Sender, channel};
use futures::stream::FuturesOrdered;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt};
use pinrank_core::{Error, Result, TableSchema};
use pinrank_storage::Upload;

use self::chunk::{Chunk, StoredChunk};
pub use self::pack::{PACK_HEADER_BYTES, TARGET_PACK_BYTES, write_packs, write_references};
use crate::fingerprint::Fingerprint;
use crate::segment::{
    MAX_SEGMENT_BYTES, MAX_SEGMENT_ROWS, SegmentRef, count_array_bytes, get_ids, run_cpu_task,
    write_segment,
};

/// The number of packs that one stream uploads at a time.
const MAX_CONCURRENT_PACKS: usize = 3;

/// Rows that are uploaded but not committed.
#[derive(Debug)]
pub(crate) struct StagedRows {
    /// The segments that hold the rows, in stream order. No two share a pack.
    pub segments: Vec<SegmentRef>,
    /// The IDs of the rows, ascending and unique.
    pub ids: Vec<i64>,
    /// The hash of the values.
    pub fingerprint: Fingerprint,
}

/// Validates `batches` against `schema` and writes their rows into `upload`.
pub(crate) async fn stage_rows(
    upload: &Upload,
    schema: &Arc<TableSchema>,
    batches: impl Stream<Item = Result<RecordBatch>> + Send,
) -> Result<StagedRows> {
    // Without a buffer, `send` returns only once the receiver has taken the chunk.
    let (sender, receiver) = channel(0);
    let ((ids, fingerprint), segments) = tokio::try_join!(
        read_chunks(schema, batches, sender),
        write_chunks(upload, schema, receiver)
    )?;
    Ok(StagedRows { segments, ids, fingerprint })
}

/// Returns the fingerprint that [`stage_rows`] gave `batches`, and stores nothing. `schema` may
/// have gained columns since.
pub(crate) async fn fingerprint_rows(
    schema: &Arc<TableSchema>,
    batches: impl Stream<Item = Result<RecordBatch>>,
) -> Result<Fingerprint> {
    let mut batches = pin!(batches);
    let (mut fingerprint, mut row_count) = (Fingerprint::default(), 0);
    while let Some(batch) = batches.try_next().await? {
        let (batch, batch_fingerprint) = normalize_rows(schema, batch, row_count, true).await?;
        fingerprint += batch_fingerprint;
        row_count += batch.num_rows();
    }
    Ok(fingerprint)
}

/// Converts `batch` to `schema`, and hashes the columns that it supplies.
async fn normalize_rows(
    schema: &Arc<TableSchema>,
    batch: RecordBatch,
    first_row_index: usize,
    may_omit_columns: bool,
) -> Result<(RecordBatch, Fingerprint)> {
    let (schema, byte_count) = (schema.clone(), estimate_normalized_bytes(schema, &batch)?);
    let normalize = move || {
        let padded =
            if may_omit_columns { append_null_columns(&schema, &batch)? } else { batch.clone() };
        let rows = schema.normalize_batch(&padded, first_row_index)?;
        let mut fingerprint = Fingerprint::default();
        for field in batch.schema_ref().fields() {
            fingerprint.add_column(field.name(), get_ids(&schema, &rows), &rows[field.name()]);
        }
        Ok((rows, fingerprint))
    };
    run_cpu_task(byte_count, normalize).await
}

/// Appends the nullable columns of `schema` that `batch` lacks.
fn append_null_columns(schema: &TableSchema, batch: &RecordBatch) -> Result<RecordBatch> {
    let (mut fields, mut columns) =
        (batch.schema_ref().fields().to_vec(), batch.columns().to_vec());
    for field in schema.arrow_schema().fields() {
        if field.is_nullable() && batch.column_by_name(field.name()).is_none() {
            fields.push(field.clone());
            columns.push(new_null_array(field.data_type(), batch.num_rows()));
        }
    }
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(Schema::new(fields).into(), columns, &options)?)
}

/// Sends the rows of `batches` as chunks, and returns their sorted IDs and their fingerprint.
async fn read_chunks(
    schema: &Arc<TableSchema>,
    batches: impl Stream<Item = Result<RecordBatch>>,
    mut chunks: Sender<Chunk>,
) -> Result<(Vec<i64>, Fingerprint)> {
    let mut batches = pin!(batches);
    let mut chunk = Chunk::default();
    let (mut ids, mut fingerprint) = (Vec::new(), Fingerprint::default());
    while let Some(batch) = batches.try_next().await? {
        let (batch, batch_fingerprint) = normalize_rows(schema, batch, ids.len(), false).await?;
        fingerprint += batch_fingerprint;
        ids.extend_from_slice(get_ids(schema, &batch));
        for full_chunk in chunk.append_batch(schema, &batch)? {
            chunks.send(full_chunk).await.map_err(Error::internal)?;
        }
    }
    if !chunk.is_empty() {
        chunks.send(chunk).await.map_err(Error::internal)?;
    }
    let schema = schema.clone();
    let byte_count = size_of_val(ids.as_slice()) as u64;
    Ok((run_cpu_task(byte_count, move || schema.sort_unique_ids(&ids, 0)).await?, fingerprint))
}

/// Estimates the bytes that normalizing `batch` reads. Binary blobs are left out: they are
/// only hashed, at the speed of memory.
fn estimate_normalized_bytes(schema: &TableSchema, batch: &RecordBatch) -> Result<u64> {
    let columns = batch.schema_ref().fields().iter().zip(batch.columns()).filter(|(field, _)| {
        let index = schema.find_column(field.name());
        !(matches!(field.data_type(), DataType::Binary | DataType::LargeBinary)
            && index.is_ok_and(|index| schema.blob_columns().contains(&index)))
    });
    count_array_bytes(columns.map(|(_, column)| column))
}

/// Uploads the packs and segments of `chunks`. One loop polls all uploads, so that none of them
/// stalls, and times out, while the stream waits for another or for the client.
async fn write_chunks(
    upload: &Upload,
    schema: &Arc<TableSchema>,
    mut chunks: Receiver<Chunk>,
) -> Result<Vec<SegmentRef>> {
    let mut pack_writes = FuturesOrdered::new();
    let mut segment_writes = FuturesOrdered::new();
    let mut builder = SegmentBuilder::default();
    let mut segments = Vec::new();
    loop {
        // Half a segment may accumulate while the previous one is written.
        let has_capacity = pack_writes.len() < MAX_CONCURRENT_PACKS
            && (segment_writes.is_empty()
                || segment_writes.len() == 1
                    && builder.can_append(builder.row_count, builder.byte_count));
        tokio::select! {
            biased;
            Some(segment) = segment_writes.next() => segments.push(segment?),
            Some(chunk) = pack_writes.next() => {
                if let Some(full_builder) = builder.append_chunk(chunk?)? {
                    segment_writes.push_back(full_builder.write_segment(upload, schema));
                }
            }
            Some(chunk) = chunks.next(), if has_capacity => {
                pack_writes.push_back(chunk.store_blobs(upload, schema));
            }
            else => break,
        }
    }
    if builder.row_count > 0 {
        segments.push(builder.write_segment(upload, schema).await?);
    }
    Ok(segments)
}

/// The chunks of the next segment.
#[derive(Default)]
struct SegmentBuilder {
    chunks: Vec<StoredChunk>,
    row_count: u64,
    byte_count: u64,
}

impl SegmentBuilder {
    fn can_append(&self, row_count: u64, byte_count: u64) -> bool {
        self.row_count + row_count <= MAX_SEGMENT_ROWS
            && self.byte_count + byte_count <= MAX_SEGMENT_BYTES
    }

    /// Appends `chunk`. If it does not fit, it starts a new segment and the full one is returned.
    fn append_chunk(&mut self, chunk: StoredChunk) -> Result<Option<Self>> {
        let row_count = chunk.rows.num_rows() as u64;
        let byte_count = count_array_bytes(chunk.rows.columns())?;
        let is_full = self.row_count > 0 && !self.can_append(row_count, byte_count);
        let full_builder = is_full.then(|| mem::take(self));
        self.chunks.push(chunk);
        self.row_count += row_count;
        self.byte_count += byte_count;
        Ok(full_builder)
    }

    async fn write_segment(self, upload: &Upload, schema: &TableSchema) -> Result<SegmentRef> {
        let (batches, packs): (_, Vec<_>) =
            self.chunks.into_iter().map(|chunk| (chunk.rows, chunk.packs)).unzip();
        write_segment(upload, schema, batches, &packs.concat()).await
    }
}
