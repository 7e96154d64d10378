//! Random access to the rows of one result, with blob handles in place of blobs.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use pinrank_core::api::{MAX_K, ReadRequest};
use pinrank_core::{BlobHandle, Error, NO_IDS_KEY, Predicate, Result, RowIds, TableSchema};
use pinrank_rpc::plan::ReadHeader;
use pinrank_table::{RowAddress, Snapshot};

use super::aggregated::{AggregatedRows, COUNT_COLUMN_NAME, resolve_aggregation};
use super::barred_rows::BarredRows;
use super::rank_request::create_rank_request;
use super::ranked::{self, RankedRows, RankingMemory, SliceRows};
use super::selected::{SelectedRows, read_vectors};
use crate::coordinator::memory_budget::Reservation;
use crate::coordinator::metrics::observe_phase;
use pinrank_search::scatter::{Ranking, SearchCluster, get_max_step_row_count};
use pinrank_search::{Aggregation, Grouping, Oversized};

/// The first block is small, so that it arrives early and reveals the size of a row.
const FIRST_BLOCK_ROW_COUNT: usize = 1024;
/// IDs and scores have a known size, and a result that fits one block needs no lease.
pub(super) const FIRST_ID_BLOCK_ROW_COUNT: usize = 32_768;
/// Interactive replies can wait behind a block on the coordinator's link.
const BLOCK_BYTES: usize = 1 << 20;
/// Only a block of one row is larger. Blocks of IDs and scores have this size, because they need no
/// take and their time is mostly their round trips.
const MAX_BLOCK_BYTES: usize = 2 << 20;
/// The requested block and those that are read ahead.
pub(super) const MAX_CONCURRENT_BLOCK_COUNT: usize = 4;
/// The replies and addresses in which a lookup locates one ID.
const LOOKUP_BYTES_PER_ID: usize = 72;
/// A lookup has its IDs as sent, converted and sorted.
const LOOKUP_ID_COPY_COUNT: usize = 3;
/// The cursor, its rankings, and the stream or page each hold the request.
const REQUEST_COPY_COUNT: usize = 3;
const RANKED_ROW_BYTES: usize = size_of::<(f64, i64, RowAddress)>();
/// Limits the number of concurrent reads, however small they are.
const MIN_READ_BYTES: usize = 256 << 10;
/// A scan also holds the positions of all matching rows.
const MIN_SCAN_BYTES: usize = 2 << 20;
/// The replies of a take, and the block that is copied from them.
const TAKE_COPY_COUNT: usize = 2;

/// Rows, and their memory if the cursor's own reservation does not cover them.
type Reserved<T> = (T, Option<Reservation>);

pub(super) struct Cursor {
    search: SearchCluster,
    snapshot: Arc<Snapshot>,
    header: ReadHeader,
    schema: SchemaRef,
    /// The selected columns of the table. The first is the ID column, except in a count.
    columns: Vec<usize>,
    order: RowOrder,
    /// Whether a reference column gives the records instead of the objects.
    returns_records: bool,
    block_row_count: AtomicUsize,
    reserved_block_bytes: usize,
    pub reservation: Reservation,
    /// Covers the first block until that is handed out.
    pub first_block_reservation: Option<Reservation>,
}

enum RowOrder {
    Ranked(Box<RankedRows>),
    Selected(SelectedRows),
    Aggregated(AggregatedRows),
}

/// The rows of a block whose columns have not been read.
pub(super) enum BlockRows {
    Ranked(SliceRows),
    /// In a count, each row stands for the number of rows beside it.
    Selected(Vec<RowAddress>, Option<Int64Array>),
}

impl BlockRows {
    pub fn count_rows(&self) -> usize {
        match self {
            Self::Ranked(rows) => rows.range.len(),
            Self::Selected(addresses, _) => addresses.len(),
        }
    }
}

impl Cursor {
    /// Returns the memory to reserve for a cursor on `request`.
    pub fn estimate_bytes(request: &ReadRequest) -> usize {
        count_resident_rows(request) * RANKED_ROW_BYTES
            + MAX_CONCURRENT_BLOCK_COUNT * get_reserved_block_bytes(request)
            + REQUEST_COPY_COUNT * count_request_bytes(request)
            + LOOKUP_BYTES_PER_ID * request.ids.as_ref().map_or(0, RowIds::len)
            + LOOKUP_ID_COPY_COUNT * request.count_id_bytes()
    }

    /// Checks everything in `request` that depends on the schema.
    pub fn validate_request(schema: &TableSchema, request: &ReadRequest) -> Result<()> {
        Self::validate_vectors(schema, request)?;
        request.filter.as_ref().map(|filter| Predicate::parse(filter, schema)).transpose()?;
        Grouping::from_request(schema, request)?;
        resolve_aggregation(schema, request)?;
        schema.select_columns(request.columns.as_deref()).map(drop)
    }

    pub fn validate_vectors(schema: &TableSchema, request: &ReadRequest) -> Result<()> {
        let column = schema.find_vector_column(request.vector_column.as_deref())?;
        for (index, vector) in request.vectors.iter().flatten().enumerate() {
            column
                .validate_vector(vector)
                .map_err(|error| error.with_context(format_args!("vectors[{index}]")))?;
        }
        Ok(())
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
        barred_rows.check_request(&search, &snapshot, &request).await?;
        Self::resolve_vector_ids(&search, &snapshot, &mut request, &reservation).await?;
        Self::open_validated(search, snapshot, request, reservation, None).await
    }

    /// Replaces any `vector_ids` of `request` by the vectors of those rows, and returns their addresses.
    pub async fn resolve_vector_ids(
        search: &SearchCluster,
        snapshot: &Snapshot,
        request: &mut ReadRequest,
        reservation: &Reservation,
    ) -> Result<Vec<RowAddress>> {
        let Some(ids) = &request.vector_ids else { return Ok(Vec::new()) };
        let column = snapshot.schema.find_vector_column(request.vector_column.as_deref())?;
        let vector_bytes = ids.len() * column.dimension * size_of::<f32>();
        reservation.grow_to(Self::estimate_bytes(request) + REQUEST_COPY_COUNT * vector_bytes)?;
        let (vectors, addresses) = read_vectors(search, snapshot, column, ids).await?;
        (request.vectors, request.vector_ids) = (Some(vectors), None);
        Ok(addresses)
    }

    /// Like [`Self::open`], for a `request` that has passed its checks and has no `vector_ids`.
    /// `first_ranking` is that of its first queries on `snapshot`.
    pub async fn open_validated(
        search: SearchCluster,
        snapshot: Arc<Snapshot>,
        mut request: ReadRequest,
        reservation: Reservation,
        mut first_ranking: Option<Ranking>,
    ) -> Result<(Self, RecordBatch)> {
        let aggregation = resolve_aggregation(&snapshot.schema, &request)?;
        let columns = match aggregation {
            Some(Aggregation::Count { column }) => vec![column],
            _ => snapshot.schema.select_columns(request.columns.as_deref())?,
        };
        let is_blob = |column: &usize| snapshot.schema.blob_columns().contains(column);
        let (mut cursor_bytes, mut reserved_block_bytes) =
            (Self::estimate_bytes(&request), get_reserved_block_bytes(&request));
        let (requested_range, returns_records) = (request.row_range(), request.references);
        let takedown_version = request.takedown_version;
        let id_bytes = search.estimate_id_bytes(&snapshot);
        let ranked_row_bytes = RANKED_ROW_BYTES + id_bytes.saturating_sub(size_of::<i64>());
        let (row_counts, order) = if let Some(aggregation) = aggregation {
            let merge_memory = reservation.reserve_sibling(0)?;
            let reserve_memory = move |byte_count| merge_memory.grow_to(byte_count);
            let (filter, offset) = (request.filter.as_deref(), requested_range.start);
            let rows = AggregatedRows::open(
                &search,
                &snapshot,
                filter,
                aggregation,
                offset,
                reserve_memory,
            );
            let rows = Box::pin(rows).await?;
            cursor_bytes += rows.count_bytes();
            reservation.grow_to(cursor_bytes)?;
            (vec![rows.row_count], RowOrder::Aggregated(rows))
        } else if request.query_count().is_some() {
            let other_bytes = cursor_bytes - count_resident_rows(&request) * RANKED_ROW_BYTES;
            let is_large = || request.max_row_count() > get_max_step_row_count(&snapshot);
            if request.k.is_none()
                || request.min_score.is_some() && first_ranking.is_none() && is_large()
            {
                let rank_request = create_rank_request(snapshot.clone(), &request, usize::MAX)?;
                let step_memory = reservation.reserve_sibling(0)?;
                let reserve_memory = move |byte_count| step_memory.grow_to(byte_count);
                let ranking = search.rank_in_steps(rank_request, request.k, reserve_memory);
                let ranking = observe_phase("rank", Box::pin(ranking)).await?;
                cursor_bytes = other_bytes + ranking.count_bytes();
                (request.k, first_ranking) = (request.k.or(Some(MAX_K)), Some(ranking));
            } else {
                // The estimate did not know the table, and so assumed integer IDs.
                cursor_bytes = other_bytes + count_resident_rows(&request) * ranked_row_bytes;
            }
            reservation.grow_to(cursor_bytes)?;
            let row_count = count_resident_rows(&request);
            let memory = RankingMemory { reservation: reservation.clone(), other_bytes, row_count };
            let (search, snapshot, columns) = (search.clone(), snapshot.clone(), &columns[1..]);
            let rows =
                RankedRows::open(search, snapshot, request, columns, first_ranking, memory).await?;
            (rows.row_counts().to_vec(), RowOrder::Ranked(Box::new(rows)))
        } else {
            let rows = SelectedRows::open(&search, &snapshot, request).await?;
            (vec![rows.row_count()], RowOrder::Selected(rows))
        };

        let schema = create_schema(
            &snapshot,
            &columns,
            &order,
            &row_counts,
            returns_records,
            takedown_version,
        );
        let first_column_index = schema.fields().len() - columns.len();
        let blob_columns =
            (first_column_index..).zip(&columns).filter(|(_, column)| is_blob(column));
        let row_count = row_counts.iter().sum();
        let header = ReadHeader {
            snapshot: snapshot.id,
            takedown_version,
            row_counts,
            range: requested_range.start.min(row_count)..requested_range.end.min(row_count),
            blob_columns: blob_columns.map(|(index, _)| index).collect(),
            session: None,
            blob_grant: None,
            zone_workers: Vec::new(),
        };
        let id_block_row_count = FIRST_ID_BLOCK_ROW_COUNT.min(MAX_BLOCK_BYTES / ranked_row_bytes);
        let max_first_row_count =
            if columns.len() == 1 { id_block_row_count } else { FIRST_BLOCK_ROW_COUNT };
        if header.range.end - header.range.start > max_first_row_count as u64 {
            cursor_bytes += MAX_CONCURRENT_BLOCK_COUNT * (MAX_BLOCK_BYTES - reserved_block_bytes);
            reserved_block_bytes = MAX_BLOCK_BYTES;
            reservation.grow_to(cursor_bytes)?;
        }
        let block_row_count = AtomicUsize::new(match columns.len() {
            1 => id_block_row_count,
            _ => FIRST_BLOCK_ROW_COUNT
                .min(BLOCK_BYTES.div_ceil(search.estimate_row_bytes(&snapshot, &columns))),
        });
        let mut cursor = Self {
            search,
            snapshot,
            header,
            schema,
            columns,
            order,
            returns_records,
            block_row_count,
            reserved_block_bytes,
            reservation,
            first_block_reservation: None,
        };
        let rows;
        (rows, cursor.first_block_reservation) = if cursor.header.range.is_empty() {
            (RecordBatch::new_empty(cursor.schema.clone()), None)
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
                BlockRows::Selected(rows.get_addresses(offset, max_row_count), None)
            }
            RowOrder::Aggregated(rows) => {
                let (addresses, counts) = rows.select_rows(offset as usize, max_row_count);
                BlockRows::Selected(addresses, counts)
            }
        })
    }

    /// Returns `rows`, or at least the first if they are too large for one block.
    pub async fn read_block(&self, rows: BlockRows) -> Result<Reserved<RecordBatch>> {
        let selected_row_count = rows.count_rows();
        let (mut arrays, reservation) = match rows {
            BlockRows::Ranked(rows) => self.read_ranked_arrays(rows).await?,
            BlockRows::Selected(addresses, counts) => {
                let (mut arrays, reservation) =
                    self.take_columns(&addresses, &self.columns).await?;
                let row_count = arrays[0].len();
                arrays
                    .extend(counts.map(|counts| Arc::new(counts.slice(0, row_count)) as ArrayRef));
                (arrays, reservation)
            }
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
            (RowOrder::Ranked(_), 1) => MAX_BLOCK_BYTES,
            _ => BLOCK_BYTES,
        };
        let mut block_row_count = block_bytes.div_ceil(row_bytes);
        // A block is cut only if larger rows follow it within its own length.
        if rows.num_rows() < selected_row_count {
            block_row_count = block_row_count.min(rows.num_rows());
        }
        self.block_row_count.store(block_row_count, Ordering::Relaxed);
        Ok((rows, reservation))
    }

    async fn read_ranked_arrays(&self, mut rows: SliceRows) -> Result<Reserved<Vec<ArrayRef>>> {
        let ranking = rows.wait_for_ranking().await?;
        let (columns, reservation) = if let Some(columns) = &ranking.rows {
            (columns.slice(rows.range.start, rows.range.len()).into_parts().1, None)
        } else if self.columns.len() > 1 {
            self.take_columns(&ranking.addresses[rows.range.clone()], &self.columns[1..]).await?
        } else {
            (Vec::new(), None)
        };
        if let Some(column) = columns.first() {
            rows.range.end = rows.range.start + column.len();
        }
        Ok((
            [rows.create_arrays(&ranking, self.snapshot.schema.id_type()), columns].concat(),
            reservation,
        ))
    }

    /// Takes the first of `addresses`, and as many more as fit in a block. Search nodes send only
    /// rows whose memory is reserved, and otherwise their size.
    async fn take_columns(
        &self,
        mut addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<Reserved<Vec<ArrayRef>>> {
        let mut max_row_bytes = (2 * self.search.estimate_row_bytes(&self.snapshot, columns))
            .max(self.reserved_block_bytes / addresses.len())
            .min(MAX_BLOCK_BYTES / addresses.len());
        loop {
            let byte_count = addresses.len() * max_row_bytes;
            let reservation = (byte_count > self.reserved_block_bytes)
                .then(|| self.reservation.reserve_sibling(TAKE_COPY_COUNT * byte_count))
                .transpose()?;
            let take = self.search.take_bounded_rows(
                &self.snapshot,
                addresses,
                columns,
                Some(max_row_bytes),
            );
            match observe_phase("take", take).await? {
                Ok(rows) => return Ok((rows.into_parts().1, reservation)),
                // The margin bounds the number of attempts.
                Err(Oversized { row_bytes }) => {
                    max_row_bytes = row_bytes + (row_bytes / 4).min(MAX_BLOCK_BYTES)
                }
            }
            // `row_bytes` can be the size of one row at any index, so it does not determine how many
            // of the first rows fit.
            if addresses.len() > 1 && addresses.len() * max_row_bytes > MAX_BLOCK_BYTES {
                addresses = &addresses[..addresses.len() / 2];
                max_row_bytes = max_row_bytes.min(MAX_BLOCK_BYTES / addresses.len());
            }
        }
    }
}

pub(super) fn count_request_bytes(request: &ReadRequest) -> usize {
    request.count_vector_bytes() + request.filter.as_ref().map_or(0, String::len)
}

/// Returns the most rows whose order the cursor of `request` holds at a time.
fn count_resident_rows(request: &ReadRequest) -> usize {
    match request.min_score {
        _ if request.is_unbounded() => 0,
        // Larger results are ranked in steps, which reserve their actual size.
        Some(_) if request.max_row_count() > ranked::MAX_SLICE_ROW_COUNT => 0,
        _ => request.max_row_count().min(ranked::MAX_RESIDENT_ROW_COUNT),
    }
}

/// Returns the memory for each block that the cursor of `request` reserves before it knows its row
/// count. A result that may fit one block must be admitted as a small read.
fn get_reserved_block_bytes(request: &ReadRequest) -> usize {
    let max_row_count = request.limit.unwrap_or(u64::MAX).min(request.max_row_count() as u64);
    if request.is_unbounded() {
        MIN_SCAN_BYTES / MAX_CONCURRENT_BLOCK_COUNT
    } else if max_row_count > FIRST_ID_BLOCK_ROW_COUNT as u64 {
        MAX_BLOCK_BYTES
    } else {
        MIN_READ_BYTES / MAX_CONCURRENT_BLOCK_COUNT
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
    returns_records: bool,
    takedown_version: Option<u64>,
) -> SchemaRef {
    let mut fields = match order {
        RowOrder::Ranked(_) => [
            ("_query_index", DataType::UInt32),
            ("_rank", DataType::UInt32),
            ("_score", DataType::Float64),
        ]
        .map(|(name, data_type)| Arc::new(Field::new(name, data_type, false)))
        .into(),
        RowOrder::Selected(_) | RowOrder::Aggregated(_) => Vec::new(),
    };
    let table_fields = snapshot.schema.stored_schema().fields();
    fields.extend(columns.iter().map(|&column| {
        match returns_records && snapshot.schema.is_reference_column(column) {
            true => Arc::new(TableSchema::mark_record_field(&table_fields[column])),
            false => table_fields[column].clone(),
        }
    }));
    if matches!(order, RowOrder::Aggregated(rows) if rows.has_counts()) {
        fields.push(Arc::new(Field::new(COUNT_COLUMN_NAME, DataType::Int64, false)));
    }
    let mut metadata = HashMap::from([
        ("pinrank.table_id".to_owned(), snapshot.id.table_id.to_string()),
        ("pinrank.version".to_owned(), snapshot.id.version.to_string()),
        ("pinrank.commit_id".to_owned(), snapshot.id.commit_id.to_string()),
        ("pinrank.row_counts".to_owned(), serde_json::json!(row_counts).to_string()),
    ]);
    metadata.extend(
        takedown_version.map(|version| ("pinrank.takedown_version".into(), version.to_string())),
    );
    // The ID is the table's first column.
    metadata.extend((!columns.contains(&0)).then(|| (NO_IDS_KEY.into(), "true".into())));
    Arc::new(Schema::new_with_metadata(fields, metadata))
}
