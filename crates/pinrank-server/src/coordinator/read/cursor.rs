//! Random access to the rows of one result, with blob handles in place of blobs.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, UInt32Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Predicate, Result, TableSchema};
use pinrank_rpc::plan::ReadHeader;
use pinrank_table::{RowAddress, RowSource, Snapshot};

use super::ranked::{self, RankedRows};
use super::selected::{SelectedRows, read_vectors};
use crate::coordinator::admission::Reservation;
use crate::coordinator::metrics::observe_phase;
use crate::scatter::{RankedRow, SearchCluster, estimate_row_bytes};

/// The first block is small, so that it arrives early and reveals the size of a row.
const FIRST_BLOCK_ROW_COUNT: usize = 1024;
/// IDs and scores have a known size, and a result that fits one block needs no lease.
const FIRST_ID_BLOCK_ROW_COUNT: usize = 32_768;
const BLOCK_BYTES: usize = 4 << 20;
/// Limits the number of concurrent reads, however small they are.
const MIN_READ_BYTES: usize = 256 << 10;

pub(super) struct Cursor {
    search: SearchCluster,
    snapshot: Arc<Snapshot>,
    header: ReadHeader,
    schema: SchemaRef,
    /// The selected columns of the table. The first is the ID column.
    columns: Vec<usize>,
    order: RowOrder,
    block_row_count: AtomicUsize,
    _reservation: Reservation,
}

enum RowOrder {
    Ranked(RankedRows),
    Selected(SelectedRows),
}

impl Cursor {
    /// Returns the memory to reserve for a cursor on `request`.
    pub fn estimate_bytes(request: &ReadRequest) -> usize {
        let resident_row_count = request.max_row_count().min(ranked::MAX_RESIDENT_ROW_COUNT);
        let order_bytes =
            if request.scan { 0 } else { resident_row_count * size_of::<RankedRow>() };
        let block_bytes =
            if resident_row_count > FIRST_BLOCK_ROW_COUNT { 2 * BLOCK_BYTES } else { 0 };
        MIN_READ_BYTES + request.count_vector_bytes() + order_bytes + block_bytes
    }

    /// Checks everything in `request` that depends on the schema.
    pub fn validate_request(schema: &TableSchema, request: &ReadRequest) -> Result<()> {
        for (index, vector) in request.vectors.iter().flatten().enumerate() {
            schema
                .validate_query(vector)
                .map_err(|error| error.with_context(format_args!("vectors[{index}]")))?;
        }
        request.filter.as_ref().map(|filter| Predicate::parse(filter, schema)).transpose()?;
        schema.select_columns(request.columns.as_deref()).map(drop)
    }

    /// Fixes the row counts of the result, and reads its first block.
    pub async fn open(
        search: SearchCluster,
        snapshot: Arc<Snapshot>,
        mut request: ReadRequest,
        reservation: Reservation,
    ) -> Result<(Self, RecordBatch)> {
        Self::validate_request(&snapshot.schema, &request)?;
        let columns = snapshot.schema.select_columns(request.columns.as_deref())?;
        let is_blob = |column: &usize| snapshot.schema.blob_columns().contains(column);
        if let Some(ids) = request.vector_ids.take() {
            request.vectors = Some(read_vectors(&search, &snapshot, &ids).await?);
        }
        let requested_range = request.row_range();
        let (row_counts, order) = if let Some(query_count) = request.query_count() {
            let rows =
                RankedRows::open(search.clone(), snapshot.clone(), request, &columns[1..]).await?;
            (vec![rows.rows_per_query() as u64; query_count], RowOrder::Ranked(rows))
        } else {
            let rows = SelectedRows::open(&search, &snapshot, request).await?;
            (vec![rows.row_count()], RowOrder::Selected(rows))
        };

        let schema = create_schema(&snapshot, &columns, &order, &row_counts);
        let first_column_index = schema.fields().len() - columns.len();
        let blob_columns =
            (first_column_index..).zip(&columns).filter(|(_, column)| is_blob(column));
        let row_count = row_counts.iter().sum();
        let header = ReadHeader {
            snapshot: snapshot.id,
            row_counts,
            range: requested_range.start.min(row_count)..requested_range.end.min(row_count),
            blob_columns: blob_columns.map(|(index, _)| index).collect(),
            session: None,
        };
        let block_row_count = AtomicUsize::new(match columns.len() {
            1 => FIRST_ID_BLOCK_ROW_COUNT,
            _ => FIRST_BLOCK_ROW_COUNT
                .min(BLOCK_BYTES.div_ceil(estimate_row_bytes(&snapshot, &columns))),
        });
        let cursor = Self {
            search,
            snapshot,
            header,
            schema,
            columns,
            order,
            block_row_count,
            _reservation: reservation,
        };
        let rows = if cursor.header.range.is_empty() {
            RecordBatch::new_empty(cursor.schema.clone())
        } else {
            cursor.read_rows(cursor.header.range.start).await?
        };
        Ok((cursor, rows))
    }

    pub fn header(&self) -> &ReadHeader {
        &self.header
    }

    pub fn blob_columns(&self) -> &[usize] {
        &self.header.blob_columns
    }

    /// Returns whether nothing remains to be read or fetched after `first_rows`.
    pub fn is_complete_result(&self, first_rows: &RecordBatch) -> bool {
        let range = &self.header.range;
        self.blob_columns().is_empty() && range.start + first_rows.num_rows() as u64 == range.end
    }

    /// Reads one block of at least one row, from row `offset` of the whole result.
    pub async fn read_rows(&self, offset: u64) -> Result<RecordBatch> {
        let range = &self.header.range;
        if !range.contains(&offset) {
            return Err(Error::invalid_argument(format!(
                "offset {offset} is outside rows {range:?}"
            )));
        }
        let max_row_count =
            self.block_row_count.load(Ordering::Relaxed).min((range.end - offset) as usize);
        let arrays = match &self.order {
            RowOrder::Ranked(ranking) => {
                let (rows, columns) = ranking.read_rows(offset as usize, max_row_count).await?;
                self.create_ranked_arrays(
                    &rows,
                    columns,
                    offset as u32,
                    ranking.rows_per_query() as u32,
                )
                .await?
            }
            RowOrder::Selected(rows) => {
                self.take_columns(&rows.get_addresses(offset, max_row_count), &self.columns).await?
            }
        };
        let rows = RecordBatch::try_new(self.schema.clone(), arrays)?;
        let row_bytes = count_batch_bytes(&rows)?.div_ceil(rows.num_rows());
        self.block_row_count.store(BLOCK_BYTES.div_ceil(row_bytes), Ordering::Relaxed);
        Ok(rows)
    }

    async fn create_ranked_arrays(
        &self,
        rows: &[RankedRow],
        columns: Option<RecordBatch>,
        offset: u32,
        rows_per_query: u32,
    ) -> Result<Vec<ArrayRef>> {
        let offsets = offset..offset + rows.len() as u32;
        let mut arrays: Vec<ArrayRef> = vec![
            Arc::new(UInt32Array::from_iter_values(
                offsets.clone().map(|offset| offset / rows_per_query),
            )),
            Arc::new(UInt32Array::from_iter_values(offsets.map(|offset| offset % rows_per_query))),
            Arc::new(Float64Array::from_iter_values(rows.iter().map(|row| row.score))),
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.id))),
        ];
        if let Some(columns) = columns {
            arrays.extend(columns.into_parts().1);
        } else if self.columns.len() > 1 {
            let addresses: Vec<_> = rows.iter().map(|row| row.address).collect();
            arrays.extend(self.take_columns(&addresses, &self.columns[1..]).await?);
        }
        Ok(arrays)
    }

    async fn take_columns(
        &self,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<Vec<ArrayRef>> {
        let rows = observe_phase("take", self.search.take_rows(&self.snapshot, addresses, columns))
            .await?;
        Ok(rows.into_parts().1)
    }
}

/// Returns the size of the values of `rows`, however their buffers are shared.
pub(crate) fn count_batch_bytes(rows: &RecordBatch) -> Result<usize> {
    rows.columns().iter().map(|array| Ok(array.to_data().get_slice_memory_size()?)).sum()
}

fn create_schema(
    snapshot: &Snapshot,
    columns: &[usize],
    order: &RowOrder,
    row_counts: &[u64],
) -> SchemaRef {
    let mut fields = match order {
        RowOrder::Ranked(_) => [
            ("_query_index", DataType::UInt32),
            ("_rank", DataType::UInt32),
            ("_score", DataType::Float64),
        ]
        .map(|(name, data_type)| Arc::new(Field::new(name, data_type, false)))
        .into(),
        RowOrder::Selected(_) => Vec::new(),
    };
    let table_fields = snapshot.schema.stored_schema().fields();
    fields.extend(columns.iter().map(|&column| table_fields[column].clone()));
    let metadata = HashMap::from([
        ("pinrank.table_id".to_owned(), snapshot.id.table_id.to_string()),
        ("pinrank.version".to_owned(), snapshot.id.version.to_string()),
        ("pinrank.commit_id".to_owned(), snapshot.id.commit_id.to_string()),
        ("pinrank.row_counts".to_owned(), serde_json::json!(row_counts).to_string()),
    ]);
    Arc::new(Schema::new_with_metadata(fields, metadata))
}
