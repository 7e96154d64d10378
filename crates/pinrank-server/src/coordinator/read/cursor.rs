//! Random access to the rows of one result, with blob handles in place of blobs.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pinrank_core::api::ReadRequest;
use pinrank_core::{BlobHandle, Error, Predicate, Result, TableSchema};
use pinrank_rpc::plan::ReadHeader;
use pinrank_table::{RowAddress, RowSource, Snapshot};

use super::barred_rows::BarredRows;
use super::ranked::{self, RankedRows, SliceRows};
use super::selected::{SelectedRows, read_vectors};
use crate::coordinator::admission::Reservation;
use crate::coordinator::metrics::observe_phase;
use crate::scatter::SearchCluster;

/// The first block is small, so that it arrives early and reveals the size of a row.
const FIRST_BLOCK_ROW_COUNT: usize = 1024;
/// IDs and scores have a known size, and a result that fits one block needs no lease.
pub(super) const FIRST_ID_BLOCK_ROW_COUNT: usize = 32_768;
/// Interactive replies can wait behind a block on the coordinator's link.
const BLOCK_BYTES: usize = 1 << 20;
/// Blocks of IDs and scores need no take, so their time is mostly their round trips.
const ID_BLOCK_BYTES: usize = 4 << 20;
/// The blocks that are being read ahead, encoded and sent.
const RESIDENT_BLOCK_BYTES: usize = 8 << 20;
const RANKED_ROW_BYTES: usize = size_of::<(f64, i64, RowAddress)>();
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
    /// Whether a reference column gives the records instead of the objects.
    returns_records: bool,
    block_row_count: AtomicUsize,
    _reservation: Reservation,
}

enum RowOrder {
    Ranked(Box<RankedRows>),
    Selected(SelectedRows),
}

/// The rows of a block whose columns have not been read.
pub(super) enum BlockRows {
    Ranked(SliceRows),
    Selected(Vec<RowAddress>),
}

impl BlockRows {
    pub fn count_rows(&self) -> usize {
        match self {
            Self::Ranked(rows) => rows.range.len(),
            Self::Selected(addresses) => addresses.len(),
        }
    }
}

impl Cursor {
    /// Returns the memory to reserve for a cursor on `request`.
    pub fn estimate_bytes(request: &ReadRequest) -> usize {
        let resident_row_count = match request.min_score {
            Some(_) => request.max_row_count(),
            None => request.max_row_count().min(ranked::MAX_RESIDENT_ROW_COUNT),
        };
        let order_bytes = if request.scan { 0 } else { resident_row_count * RANKED_ROW_BYTES };
        let block_bytes =
            if resident_row_count > FIRST_BLOCK_ROW_COUNT { RESIDENT_BLOCK_BYTES } else { 0 };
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
        barred_rows: BarredRows,
        mut request: ReadRequest,
        reservation: Reservation,
    ) -> Result<(Self, RecordBatch)> {
        Self::validate_request(&snapshot.schema, &request)?;
        let columns = snapshot.schema.select_columns(request.columns.as_deref())?;
        let is_blob = |column: &usize| snapshot.schema.blob_columns().contains(column);
        barred_rows.check_request(&search, &snapshot, &request).await?;
        if let Some(ids) = request.vector_ids.take() {
            request.vectors = Some(read_vectors(&search, &snapshot, &ids).await?);
        }
        let (requested_range, returns_records) = (request.row_range(), request.references);
        let (row_counts, order) = if request.query_count().is_some() {
            let rows =
                RankedRows::open(search.clone(), snapshot.clone(), request, &columns[1..]).await?;
            (rows.row_counts().to_vec(), RowOrder::Ranked(Box::new(rows)))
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
            blob_grant: None,
        };
        let block_row_count = AtomicUsize::new(match columns.len() {
            1 => FIRST_ID_BLOCK_ROW_COUNT,
            _ => FIRST_BLOCK_ROW_COUNT
                .min(BLOCK_BYTES.div_ceil(search.estimate_row_bytes(&snapshot, &columns))),
        });
        let cursor = Self {
            search,
            snapshot,
            header,
            schema,
            columns,
            order,
            returns_records,
            block_row_count,
            _reservation: reservation,
        };
        let rows = if cursor.header.range.is_empty() {
            RecordBatch::new_empty(cursor.schema.clone())
        } else {
            cursor.read_block(cursor.select_block(cursor.header.range.start)?).await?
        };
        Ok((cursor, rows))
    }

    pub fn header(&self) -> &ReadHeader {
        &self.header
    }

    pub fn blob_columns(&self) -> &[usize] {
        &self.header.blob_columns
    }

    /// Returns whether nothing remains to be read after `first_rows`.
    pub fn is_last_block(&self, first_rows: &RecordBatch) -> bool {
        let range = &self.header.range;
        range.start + first_rows.num_rows() as u64 == range.end
    }

    /// Selects a block of at least one row, from row `offset` of the whole result.
    pub fn select_block(&self, offset: u64) -> Result<BlockRows> {
        let range = &self.header.range;
        if !range.contains(&offset) {
            return Err(Error::invalid_argument(format!(
                "offset {offset} is outside rows {range:?}"
            )));
        }
        let max_row_count =
            self.block_row_count.load(Ordering::Relaxed).min((range.end - offset) as usize);
        Ok(match &self.order {
            RowOrder::Ranked(rows) => {
                BlockRows::Ranked(rows.select_rows(offset as usize, max_row_count)?)
            }
            RowOrder::Selected(rows) => {
                BlockRows::Selected(rows.get_addresses(offset, max_row_count))
            }
        })
    }

    pub async fn read_block(&self, rows: BlockRows) -> Result<RecordBatch> {
        let mut arrays = match rows {
            BlockRows::Ranked(rows) => self.read_ranked_arrays(rows).await?,
            BlockRows::Selected(addresses) => self.take_columns(&addresses, &self.columns).await?,
        };
        for &index in self.blob_columns().iter().filter(|_| self.returns_records) {
            let handles = arrays[index].as_fixed_size_binary();
            let records = handles
                .iter()
                .map(|bytes| Some(BlobHandle::from_bytes(bytes?).get_stored_part().to_bytes()));
            let width = handles.value_length();
            arrays[index] =
                Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(records, width)?);
        }
        let rows = RecordBatch::try_new(self.schema.clone(), arrays)?;
        let row_bytes = count_batch_bytes(&rows)?.div_ceil(rows.num_rows());
        let block_bytes = match (&self.order, self.columns.len()) {
            (RowOrder::Ranked(_), 1) => ID_BLOCK_BYTES,
            _ => BLOCK_BYTES,
        };
        self.block_row_count.store(block_bytes.div_ceil(row_bytes), Ordering::Relaxed);
        Ok(rows)
    }

    async fn read_ranked_arrays(&self, rows: SliceRows) -> Result<Vec<ArrayRef>> {
        let ranking = rows.wait_for_ranking().await?;
        let mut arrays = rows.create_arrays(&ranking);
        if let Some(columns) = &ranking.rows {
            arrays.extend(columns.slice(rows.range.start, rows.range.len()).into_parts().1);
        } else if self.columns.len() > 1 {
            arrays.extend(
                self.take_columns(&ranking.addresses[rows.range], &self.columns[1..]).await?,
            );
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
