//! Reads the batches of a write: converts them, hashes them, and drops the rows of barred IDs.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Int64Type};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use pinrank_core::{Error, Result, TableSchema};

use crate::LoadedBars;
use crate::fingerprint::Fingerprint;
use crate::segment::{count_array_bytes, run_cpu_task};

pub(crate) struct InputReader<'a> {
    pub schema: Arc<TableSchema>,
    bars: Option<LoadedBars>,
    batches: BoxStream<'a, Result<RecordBatch>>,
    /// The columns of the first batch, which all batches have.
    columns: Option<Vec<usize>>,
    /// The IDs of all rows so far, in stream order.
    ids: Vec<i64>,
    barred_ids: Vec<i64>,
    fingerprint: Fingerprint,
    has_ended: bool,
}

/// What is known about the input once all of it is read.
pub(crate) struct InputSummary {
    /// The columns that it has, ascending.
    pub columns: Vec<usize>,
    /// The IDs whose rows were dropped, ascending.
    pub barred_ids: Arc<[i64]>,
    /// The hash of all its rows.
    pub fingerprint: Fingerprint,
}

impl<'a> InputReader<'a> {
    pub fn new(
        schema: Arc<TableSchema>,
        bars: Option<LoadedBars>,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'a,
    ) -> Self {
        let (columns, ids, barred_ids, fingerprint, has_ended) = Default::default();
        Self {
            schema,
            bars,
            batches: batches.boxed(),
            columns,
            ids,
            barred_ids,
            fingerprint,
            has_ended,
        }
    }

    /// Returns the next batch, with the columns that it has in the table's types and order.
    pub async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(batch) = self.batches.try_next().await? else {
            self.has_ended = true;
            return Ok(None);
        };
        let (schema, bars, first_row_index) =
            (self.schema.clone(), self.bars.clone(), self.ids.len());
        let conversion = run_cpu_task(estimate_read_bytes(&schema, &batch)?, move || {
            let rows = schema.normalize_columns(&batch, first_row_index)?;
            let (ids, mut fingerprint) = (get_supplied_ids(&schema, &rows), Fingerprint::default());
            for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
                fingerprint.add_column(field.name(), ids, values);
            }
            let is_allowed =
                |&id: &i64| bars.as_ref().is_none_or(|bars| bars.find_bar(id).is_none());
            let is_allowed = BooleanArray::from(Vec::from_iter(ids.iter().map(is_allowed)));
            Ok((rows, fingerprint, is_allowed))
        });
        let (rows, fingerprint, is_allowed) = conversion.await?;
        self.check_columns(&rows)?;
        self.fingerprint += fingerprint;
        let ids = get_supplied_ids(&self.schema, &rows);
        self.ids.extend_from_slice(ids);
        if is_allowed.false_count() == 0 {
            return Ok(Some(rows));
        }
        self.barred_ids.extend(
            ids.iter()
                .zip(is_allowed.values())
                .filter(|(_, is_allowed)| !is_allowed)
                .map(|(id, _)| id),
        );
        Ok(Some(filter_record_batch(&rows, &is_allowed)?))
    }

    /// Refuses a repeated ID. Call it after the last batch.
    pub async fn finish(mut self) -> Result<InputSummary> {
        let (schema, ids) = (self.schema.clone(), self.ids);
        run_cpu_task(size_of_val(&ids[..]) as u64, move || schema.sort_unique_ids(&ids, 0)).await?;
        self.barred_ids.sort_unstable();
        Ok(InputSummary {
            columns: self.columns.unwrap_or_default(),
            barred_ids: self.barred_ids.into(),
            fingerprint: self.fingerprint,
        })
    }

    /// Returns the fingerprint if every row has been read.
    pub fn get_complete_fingerprint(&self) -> Option<Fingerprint> {
        self.has_ended.then_some(self.fingerprint)
    }

    /// Reads to the end, and returns the fingerprint. It is how a repeat is recognized.
    pub async fn hash_remaining_rows(mut self) -> Result<Fingerprint> {
        while self.read_batch().await?.is_some() {}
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

/// Returns the row IDs of a batch that has the ID column and any others.
pub(super) fn get_supplied_ids<'a>(schema: &TableSchema, rows: &'a RecordBatch) -> &'a [i64] {
    rows[schema.arrow_schema().field(schema.id_column()).name()]
        .as_primitive::<Int64Type>()
        .values()
}

/// Estimates the bytes that converting `batch` reads. Binary blobs are left out: they are only
/// hashed, at the speed of memory.
fn estimate_read_bytes(schema: &TableSchema, batch: &RecordBatch) -> Result<u64> {
    let columns = batch.schema_ref().fields().iter().zip(batch.columns()).filter(|(field, _)| {
        let index = schema.find_column(field.name());
        !(matches!(field.data_type(), DataType::Binary | DataType::LargeBinary)
            && index.is_ok_and(|index| schema.blob_columns().contains(&index)))
    });
    count_array_bytes(columns.map(|(_, column)| column))
}
