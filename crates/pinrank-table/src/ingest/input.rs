//! Reads the batches of a write: converts them, hashes them, and drops the rows of barred IDs.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use pinrank_core::{Error, IdType, MAX_ID_LIST_BYTES, Result, RowIds, RowIdsBuilder, TableSchema};
use pinrank_storage::is_reference_record;
use tokio::time::sleep;

use super::budget::{Reservation, UploadBudget};
use super::received_batch::{ReceivedBatch, SliceSize};
use crate::blocklist::InputCheck;
use crate::fingerprint::Fingerprint;
use crate::segment::{run_cpu_task, sort_ids};

/// An upload up to this size never waits for memory.
const MAX_UNRESERVED_BYTES: u64 = 1 << 20;
/// How long an upload may keep its rows without progress, while any upload waits for memory.
const STALL_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) enum InputEvent {
    /// The next rows, with the columns that they have in the table's types and order.
    Rows(RecordBatch, Reservation),
    /// The caller must free all its reservations, without waiting for more rows.
    Flush,
}

pub(crate) struct InputReader<'a> {
    pub schema: Arc<TableSchema>,
    blocklist: Option<InputCheck>,
    batches: BoxStream<'a, Result<RecordBatch>>,
    received: Option<ReceivedBatch>,
    budget: &'a UploadBudget,
    /// Whether the rows may lack required columns, because they will be stored as deleted.
    pub fills_placeholders: bool,
    /// The memory of all rows so far.
    byte_count: u64,
    /// Whether memory was reserved since the last [`InputEvent::Flush`].
    needs_flush: bool,
    /// The columns of the first batch, which all batches have.
    columns: Option<Vec<usize>>,
    /// The IDs of all rows so far, in stream order.
    ids: RowIdsBuilder,
    barred_ids: RowIdsBuilder,
    fingerprint: Fingerprint,
    pub(super) has_ended: bool,
    /// Whether the stream has yielded an error, which is no verdict on its rows.
    pub has_source_failed: bool,
}

/// What is known about the input once all of it is read.
pub(crate) struct InputSummary {
    /// The columns that it has, ascending.
    pub columns: Vec<usize>,
    /// The IDs whose rows were dropped, ascending.
    pub barred_ids: RowIds,
    /// The hash of all its rows.
    pub fingerprint: Fingerprint,
}

impl<'a> InputReader<'a> {
    pub fn new(
        schema: Arc<TableSchema>,
        blocklist: Option<InputCheck>,
        budget: &'a UploadBudget,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'a,
    ) -> Self {
        let (columns, ids, barred_ids, fingerprint, has_ended) = Default::default();
        Self {
            schema,
            blocklist,
            batches: batches.boxed(),
            received: None,
            budget,
            fills_placeholders: false,
            byte_count: 0,
            needs_flush: false,
            columns,
            ids,
            barred_ids,
            fingerprint,
            has_ended,
            has_source_failed: false,
        }
    }

    /// Returns `None` after the last row. With `fills_columns`, the rows are sized for a caller that
    /// adds nulls in the columns that they lack.
    pub(super) async fn read_event(&mut self, fills_columns: bool) -> Result<Option<InputEvent>> {
        let (budget, needs_flush) = (self.budget, self.needs_flush);
        let stall = async {
            sleep(STALL_TIMEOUT).await;
            budget.wait_until_exhausted().await;
        };
        let slice = tokio::select! {
            biased;
            slice = self.reserve_slice(fills_columns) => slice?,
            () = stall, if needs_flush => {
                self.needs_flush = false;
                return Ok(Some(InputEvent::Flush));
            }
        };
        let Some((batch, size, reservation)) = slice else {
            self.has_ended = true;
            return Ok(None);
        };
        let rows = self.convert_batch(batch, size.converted_bytes).await?;
        Ok(Some(InputEvent::Rows(rows, reservation)))
    }

    /// Waits for the next rows and for their memory. Cancelling it loses no row.
    async fn reserve_slice(
        &mut self,
        fills_columns: bool,
    ) -> Result<Option<(RecordBatch, SliceSize, Reservation)>> {
        let received = match &mut self.received {
            Some(received) => received,
            None => {
                let batch = self.batches.try_next().await;
                self.has_source_failed = batch.is_err();
                let Some(batch) = batch? else { return Ok(None) };
                self.received.insert(ReceivedBatch::new(&self.schema, batch, fills_columns)?)
            }
        };
        let size = (received.measure_next_slice(&self.schema))
            .map_err(|error| error.with_context(format_args!("row {}", self.ids.len())))?;
        let mut reservation = Reservation::default();
        if self.byte_count + size.memory_bytes > MAX_UNRESERVED_BYTES {
            let is_first = self.byte_count <= MAX_UNRESERVED_BYTES;
            reservation = self.budget.reserve_bytes(size.memory_bytes, is_first).await?;
            self.needs_flush = true;
        }
        self.byte_count += size.memory_bytes;
        let slice = received.take_slice(size.row_count);
        self.received.take_if(|received| received.is_empty());
        Ok(Some((slice, size, reservation)))
    }

    async fn convert_batch(&mut self, batch: RecordBatch, byte_count: u64) -> Result<RecordBatch> {
        let (schema, first_row_index) = (self.schema.clone(), self.ids.len());
        let conversion = run_cpu_task(byte_count, move || {
            let rows = schema.normalize_columns(&batch, first_row_index)?;
            schema.check_no_records(batch.schema_ref(), &rows, is_reference_record)?;
            let (ids, mut fingerprint) = (schema.get_ids(&rows), Fingerprint::default());
            for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
                fingerprint.add_column(field.name(), &ids, values);
            }
            Ok((rows, fingerprint))
        });
        let (rows, fingerprint) = conversion.await?;
        self.check_columns(&rows)?;
        self.fingerprint += fingerprint;
        let ids = self.schema.get_ids(&rows);
        if ids.get_type() == IdType::String
            && self.ids.count_bytes() + ids.count_bytes() > MAX_ID_LIST_BYTES
        {
            return Err(Error::invalid_argument(format!(
                "the string IDs of the write exceed the limit of {MAX_ID_LIST_BYTES} bytes after row {}; split it",
                self.ids.len()
            )));
        }
        self.ids.append(&ids);
        let Some(blocklist) = &mut self.blocklist else { return Ok(rows) };
        let barred_ids = Box::pin(blocklist.find_barred_ids(&ids)).await?;
        if barred_ids.is_empty() {
            return Ok(rows);
        }
        self.barred_ids.append(&barred_ids);
        run_cpu_task(byte_count, move || {
            let is_allowed = Vec::from_iter(ids.iter().map(|id| !barred_ids.contains(id)));
            Ok(filter_record_batch(&rows, &BooleanArray::from(is_allowed))?)
        })
        .await
    }

    /// Refuses a repeated ID. Call it after the last batch.
    pub async fn finish(self) -> Result<InputSummary> {
        let (schema, ids) = (self.schema.clone(), self.ids);
        run_cpu_task(ids.count_bytes() as u64, move || schema.check_unique_ids(&ids.finish(), 0))
            .await?;
        Ok(InputSummary {
            columns: self.columns.unwrap_or_default(),
            barred_ids: sort_ids(self.barred_ids.finish()).await?,
            fingerprint: self.fingerprint,
        })
    }

    /// Returns the fingerprint if every row has been read.
    pub fn get_complete_fingerprint(&self) -> Option<Fingerprint> {
        self.has_ended.then_some(self.fingerprint)
    }

    /// Reads to the end, and returns the fingerprint. It is how a repeat is recognized.
    pub async fn hash_remaining_rows(mut self) -> Result<Fingerprint> {
        while self.read_event(false).await?.is_some() {}
        Ok(self.fingerprint)
    }

    fn check_columns(&mut self, rows: &RecordBatch) -> Result<()> {
        let fields = rows.schema_ref().fields().iter();
        let columns: Vec<_> =
            fields.map(|field| self.schema.find_column(field.name())).collect::<Result<_>>()?;
        if *self.columns.get_or_insert_with(|| columns.clone()) != columns {
            return Err(Error::invalid_argument(format!(
                "the batch from row {} has other columns than the first",
                self.ids.len()
            )));
        }
        Ok(())
    }
}
