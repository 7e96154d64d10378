//! The order of a search result, ranked in slices of queries just ahead of the consumer.

use std::collections::VecDeque;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Float64Array, UInt32Array};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, IdType, Result, VectorColumn};
use pinrank_rpc::trace::continue_request;
use pinrank_table::Snapshot;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::coordinator::Reservation;
use crate::coordinator::metrics::observe_phase;
use pinrank_search::Grouping;
use pinrank_search::scatter::{
    Priority, RankRequest, Ranking, SearchCluster, get_max_step_row_count, is_interactive_size,
};

/// Sending blobs or vectors takes longer than ranking, so such a wide result starts with a short
/// slice, and the longer, more efficient slices are ranked while its rows flow. So does a long result
/// that competes with other rankings, because its first rows would otherwise wait for all of them.
const FIRST_GROWING_SLICE_LENGTH: usize = 2;
/// Search nodes scan the smallest batch requests first, so this slice waits for no later slice of
/// another batch. See journal/first-row.md.
const FIRST_BATCH_SLICE_LENGTH: usize = 1;
const MAX_GROWING_SLICE_LENGTH: usize = 128;
const SLICE_GROWTH_FACTOR: usize = 4;
/// The limit of a slice's blob bytes rises in this many equal steps, so that streams that start together
/// rank little more than their consumers read meanwhile.
const BLOB_LIMIT_STEP_COUNT: usize = 8;
const MAX_SLICE_LENGTH: usize = 512;
pub(super) const MAX_SLICE_ROW_COUNT: usize = 1 << 20;
/// Each slice of another result costs a pass over the table, but only the last is merged and sent
/// after the scans have ended. So above this size, a quarter of the queries is left for it.
const MAX_LAST_SLICE_ROW_COUNT: usize = 1 << 17;
/// Slices that start together are sent this far apart, so that search nodes queue them in order.
const SLICE_START_INTERVAL: Duration = Duration::from_millis(2);
/// The slice being read and the next.
const RESIDENT_SLICE_COUNT: usize = 2;
pub(super) const MAX_RESIDENT_ROW_COUNT: usize = RESIDENT_SLICE_COUNT * MAX_SLICE_ROW_COUNT;

pub(super) struct RankedRows {
    slices: Mutex<Slices>,
    /// `min(k, matching rows)`, which is equal for all queries because they share one filter. Which
    /// rows a group skips depends on the query, but not how many.
    /// With a `min_score` it is `None`, and one slice has all queries, whose counts the header needs.
    rows_per_query: Option<usize>,
    row_counts: Vec<u64>,
    /// The end of the rows that the request selects.
    end_offset: usize,
}

/// The reservation of a cursor, which assumes the table's mean ID size for its slices.
#[derive(Clone)]
pub(super) struct RankingMemory {
    pub reservation: Reservation,
    /// What the cursor holds beside them.
    pub other_bytes: usize,
    /// The most rows of the resident slices.
    pub row_count: usize,
}

impl RankingMemory {
    /// Covers resident slices whose IDs are as long as those of `ranking`.
    fn reserve_slices(&self, ranking: &Ranking) -> Result<()> {
        let (byte_count, row_count) = (ranking.count_bytes(), ranking.ids.len().max(1));
        let resident_row_count = self.row_count.clamp(row_count, RESIDENT_SLICE_COUNT * row_count);
        self.reservation.grow_to(self.other_bytes + byte_count / row_count * resident_row_count)
    }
}

/// Consecutive slices that are ranked or being ranked.
struct Slices {
    search: SearchCluster,
    snapshot: Arc<Snapshot>,
    vector_column: VectorColumn,
    /// The queries of the whole result that `vectors` holds. A partition omits the others.
    queries: Range<usize>,
    vectors: Vec<Vec<f32>>,
    k: usize,
    min_score: Option<f64>,
    grouping: Option<Grouping>,
    filter: Option<String>,
    columns: Arc<[usize]>,
    /// That of the whole request, so that batches that start together delay no interactive search.
    priority: Priority,
    /// The query count of the next slice, if the result started with a short one.
    next_growing_slice_length: Option<usize>,
    query_blob_bytes: usize,
    started_slice_count: usize,
    memory: RankingMemory,
    resident: VecDeque<Slice>,
}

#[derive(Clone)]
struct Slice {
    queries: Range<usize>,
    ranking: Shared<BoxFuture<'static, Result<Arc<Ranking>>>>,
    /// Cancelled once rows of the slice are selected, which ends its wait for a lookahead permit.
    deferral: CancellationToken,
}

/// Consecutive rows of a slice that may still be being ranked.
pub(super) struct SliceRows {
    slice: Slice,
    rows_per_query: Option<usize>,
    /// Indexes into the slice's ranking.
    pub range: Range<usize>,
}

impl SliceRows {
    pub async fn wait_for_ranking(&self) -> Result<Arc<Ranking>> {
        let ranking = self.slice.ranking.clone().await?;
        let row_count = ranking.row_counts[0] as usize;
        if let Some(expected) = self.rows_per_query.filter(|&expected| expected != row_count) {
            return Err(Error::internal(format!(
                "queries with one filter matched {expected} and {row_count} rows"
            )));
        }
        Ok(ranking)
    }

    /// Returns the query index, rank, score and ID of the rows.
    pub fn create_arrays(&self, ranking: &Ranking, id_type: IdType) -> Vec<ArrayRef> {
        let (start, row_count) = (self.range.start, self.range.len());
        let [mut query_indexes, mut ranks] = [(); 2].map(|()| Vec::with_capacity(row_count));
        let mut query_start = 0;
        for (query, &count) in (self.slice.queries.start as u32..).zip(&ranking.row_counts) {
            let query_end = query_start + count as usize;
            let indexes = start.max(query_start)..self.range.end.min(query_end);
            ranks.extend(indexes.map(|index| (index - query_start) as u32));
            query_indexes.resize(ranks.len(), query);
            query_start = query_end;
        }
        vec![
            Arc::new(UInt32Array::from(query_indexes)),
            Arc::new(UInt32Array::from(ranks)),
            Arc::new(Float64Array::new(ranking.scores.slice(start, row_count), None)),
            ranking.ids.slice(self.range.clone()).to_array(id_type),
        ]
    }
}

impl RankedRows {
    /// Ranks the first slice of `request`, which has `vectors` and `k`, unless `first_ranking` is it
    /// or the request only asks for its row counts.
    pub async fn open(
        search: SearchCluster,
        snapshot: Arc<Snapshot>,
        request: ReadRequest,
        columns: &[usize],
        first_ranking: Option<Ranking>,
        memory: RankingMemory,
    ) -> Result<Self> {
        let has_blobs =
            columns.iter().any(|column| snapshot.schema.blob_columns().contains(column));
        let is_wide =
            has_blobs || columns.iter().any(|&column| snapshot.schema.is_vector_column(column));
        let vector_column = snapshot.schema.find_vector_column(request.vector_column.as_deref())?;
        let (range, min_score) = (request.row_range(), request.min_score);
        let grouping = Grouping::from_request(&snapshot.schema, &request)?;
        let total_query_count = request.query_count().unwrap_or_default();
        let (start_offset, end_offset) = (range.start as usize, range.end as usize);
        let ReadRequest { vectors: Some(vectors), k: Some(k), filter, omitted_queries, .. } =
            request
        else {
            return Err(Error::internal("a search has no vectors or no k"));
        };
        let preceding_count = usize::from(omitted_queries[0]);
        let queries = preceding_count..preceding_count + vectors.len();
        // Assumes k rows for each query. If there are fewer, `select_rows` ranks another slice.
        let first_query = (start_offset / k).clamp(queries.start, queries.end - 1);
        let Range { start: first_query, end: end_query } = match min_score {
            Some(_) => queries.clone(),
            None => first_query..end_offset.div_ceil(k).max(first_query + 1),
        };
        let query_count = end_query.min(queries.end) - first_query;
        // Admission has judged a partition by its whole request, so a short one of a batch has no permit.
        let is_partition = omitted_queries != [0, 0];
        let priority_query_count = if is_partition { total_query_count } else { query_count };
        let priority = if is_interactive_size(priority_query_count, k) {
            Priority::Interactive
        } else {
            Priority::Batch
        };
        let starts_short =
            is_wide || (query_count > MAX_GROWING_SLICE_LENGTH && search.is_ranking());
        let row_blob_bytes = if has_blobs { search.estimate_row_blob_bytes(&snapshot) } else { 0 };
        let first_growing_slice_length = match priority {
            Priority::Interactive => FIRST_GROWING_SLICE_LENGTH,
            Priority::Batch => FIRST_BATCH_SLICE_LENGTH,
        };
        let known_row_count = match (range.is_empty(), min_score, grouping, &first_ranking) {
            // Only a ranking finds the rows without a vector, which the default column never has.
            (true, None, None, None) if vector_column.index == snapshot.schema.vector_column() => {
                search.find_row_count(&snapshot, filter.as_deref(), k).await?
            }
            _ => None,
        };
        let mut slices = Slices {
            search,
            snapshot,
            vector_column,
            queries,
            vectors,
            k,
            min_score,
            grouping,
            filter,
            columns: columns.into(),
            priority,
            next_growing_slice_length: starts_short.then_some(first_growing_slice_length),
            query_blob_bytes: k.saturating_mul(row_blob_bytes),
            started_slice_count: 0,
            memory,
            resident: VecDeque::new(),
        };
        if let Some(count) = known_row_count {
            let (slices, row_counts) = (Mutex::new(slices), vec![count as u64; total_query_count]);
            return Ok(Self { slices, rows_per_query: Some(count), row_counts, end_offset });
        }
        let first_slice = match first_ranking {
            Some(ranking) => slices.insert_first_slice(ranking),
            None => slices.start_slice(first_query..end_query),
        };
        if !starts_short {
            slices.start_following_slices(end_query);
        }
        let ranking = first_slice.ranking.await?;
        let (rows_per_query, row_counts) = match (min_score, ranking.row_counts[0]) {
            (Some(_), _) => (None, ranking.row_counts.clone()),
            (None, count) => (Some(count as usize), vec![count; total_query_count]),
        };
        Ok(Self { slices: Mutex::new(slices), rows_per_query, row_counts, end_offset })
    }

    /// Returns the row count of each query of the whole result.
    pub fn row_counts(&self) -> &[u64] {
        &self.row_counts
    }

    /// Selects from 1 to `max_row_count` rows, all of which exist, starting at row `offset`.
    pub fn select_rows(&self, offset: usize, max_row_count: usize) -> Result<SliceRows> {
        let Some(rows_per_query) = self.rows_per_query else {
            let slice = self.slices.lock().resident[0].clone();
            return Ok(SliceRows {
                slice,
                rows_per_query: None,
                range: offset..offset + max_row_count,
            });
        };
        let remaining_queries = offset / rows_per_query..self.end_offset.div_ceil(rows_per_query);
        let slice = self.slices.lock().seek_queries(remaining_queries)?;
        let start = offset - slice.queries.start * rows_per_query;
        let end = (start + max_row_count).min(slice.queries.len() * rows_per_query);
        Ok(SliceRows { slice, rows_per_query: Some(rows_per_query), range: start..end })
    }
}

impl Slices {
    /// Returns the slice with the first of the `remaining` queries, and starts the next slice.
    fn seek_queries(&mut self, remaining: Range<usize>) -> Result<Slice> {
        if !self.queries.contains(&remaining.start) {
            return Err(Error::invalid_argument(format!(
                "the partition omits query {}",
                remaining.start
            )));
        }
        while self
            .resident
            .pop_front_if(|slice| !slice.queries.contains(&remaining.start))
            .is_some()
        {}
        let slice =
            self.resident.front().cloned().unwrap_or_else(|| self.start_slice(remaining.clone()));
        slice.deferral.cancel();
        self.start_following_slices(remaining.end);
        Ok(slice)
    }

    /// Starts slices after the resident ones, up to `end_query` and within the resident limit.
    fn start_following_slices(&mut self, end_query: usize) {
        while let Some(last) = self.resident.back()
            && last.queries.end < end_query.min(self.queries.end)
            && self.resident.len() < RESIDENT_SLICE_COUNT
        {
            self.start_slice(last.queries.end..end_query);
        }
    }

    /// Returns how many of `query_count` remaining queries the next slice has, at least one.
    fn choose_slice_length(&mut self, query_count: usize) -> usize {
        if self.min_score.is_some() {
            return query_count;
        }
        self.started_slice_count += 1;
        let max_next_length = compute_max_slice_length(
            self.search.max_slice_blob_bytes(),
            self.query_blob_bytes,
            self.started_slice_count,
        );
        let length = match &mut self.next_growing_slice_length {
            Some(length) => {
                let next_length = (SLICE_GROWTH_FACTOR * FIRST_GROWING_SLICE_LENGTH.max(*length))
                    .min(max_next_length);
                std::mem::replace(length, next_length)
            }
            None if query_count > MAX_LAST_SLICE_ROW_COUNT / self.k => {
                query_count - query_count / 4
            }
            None => query_count,
        };
        let max_length =
            (get_max_step_row_count(&self.snapshot) / self.k).clamp(1, MAX_SLICE_LENGTH);
        length.min(query_count).min(max_length)
    }

    fn insert_first_slice(&mut self, ranking: Ranking) -> Slice {
        let slice = Slice {
            queries: self.queries.start..self.queries.start + ranking.row_counts.len(),
            ranking: ready(Ok(Arc::new(ranking))).boxed().shared(),
            deferral: CancellationToken::new(),
        };
        self.resident.push_back(slice.clone());
        slice
    }

    /// Starts to rank a prefix of the `remaining` queries.
    fn start_slice(&mut self, remaining: Range<usize>) -> Slice {
        let query_count = remaining.end.min(self.queries.end) - remaining.start;
        let queries = remaining.start..remaining.start + self.choose_slice_length(query_count);
        let request = RankRequest {
            snapshot: self.snapshot.clone(),
            vector_column: self.vector_column,
            vectors: self.vectors[queries.start - self.queries.start..][..queries.len()].to_vec(),
            k: self.k,
            min_score: self.min_score,
            grouping: self.grouping,
            filter: self.filter.clone(),
            columns: self.columns.clone(),
            priority: self.priority,
        };
        let (search, memory) = (self.search.clone(), self.memory.clone());
        let delay = SLICE_START_INTERVAL * self.resident.len() as u32;
        let deferral = CancellationToken::new();
        if self.resident.is_empty() || self.next_growing_slice_length.is_none() {
            deferral.cancel();
        }
        let permit = deferral.clone().run_until_cancelled_owned(search.acquire_lookahead_permit());
        let ranking = async move {
            let _permit = permit.await;
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let ranking = observe_phase("rank", search.rank(request)).await?;
            memory.reserve_slices(&ranking).map(|()| Arc::new(ranking))
        };
        let task = AbortOnDropHandle::new(tokio::spawn(continue_request(ranking)));
        let slice = Slice {
            queries,
            deferral,
            ranking: task.map(|outcome| outcome.map_err(Error::internal)?).boxed().shared(),
        };
        self.resident.push_back(slice.clone());
        slice
    }
}

fn compute_max_slice_length(
    max_blob_bytes: usize,
    query_blob_bytes: usize,
    slice_index: usize,
) -> usize {
    let step_count = (slice_index + 1).min(BLOB_LIMIT_STEP_COUNT);
    (max_blob_bytes / BLOB_LIMIT_STEP_COUNT * step_count / query_blob_bytes.max(1))
        .clamp(FIRST_GROWING_SLICE_LENGTH, MAX_GROWING_SLICE_LENGTH)
}

#[cfg(test)]
mod tests {
    use pinrank_core::TokenId;
    use pinrank_core::memory_pool::MemoryPool;
    use tokio::time::timeout;

    use super::*;
    use crate::coordinator::memory_budget::MemoryBudget;
    use pinrank_search::testing::cluster::{TEST_TIMEOUT, TestCluster};
    use pinrank_search::testing::table::TestTable;

    fn create_memory() -> RankingMemory {
        let budget = MemoryBudget::new(MemoryPool::new(1 << 30));
        let reservation = budget.reserve_bytes(TokenId::generate(), 0).unwrap();
        RankingMemory { reservation, other_bytes: 0, row_count: 0 }
    }

    #[test]
    fn slices_are_shorter_for_larger_blobs() {
        let max_bytes = pinrank_search::RoutingConfig::default().max_slice_blob_bytes;
        let lengths = [0, 1 << 10, 64 << 10, 5 << 20]
            .map(|size| compute_max_slice_length(max_bytes, 1000 * size, 100));
        assert_eq!(lengths, [128, 128, 4, 2]);
    }

    #[test]
    fn first_slices_with_blobs_are_shorter() {
        let max_bytes = pinrank_search::RoutingConfig::default().max_slice_blob_bytes;
        let list_lengths = |query_blob_bytes| {
            [1, 3, 5, 7].map(|index| compute_max_slice_length(max_bytes, query_blob_bytes, index))
        };
        assert_eq!(list_lengths(1000 * (64 << 10)), [2, 2, 3, 4]);
        assert_eq!(list_lengths(0), [128; 4]);
    }

    #[tokio::test]
    async fn short_partition_has_the_priority_of_its_whole_request() {
        let mut cluster = TestCluster::start().await;
        let _nodes = cluster.add_nodes(1, None).await;
        let mut table = TestTable::create_random(&cluster, &[100]).await;
        for (query_count, expected) in [(16, Priority::Interactive), (17, Priority::Batch)] {
            let vectors = Some(table.generate_vectors(query_count));
            let whole = ReadRequest { vectors, k: Some(5), ..ReadRequest::default() };
            let (search, snapshot) = (cluster.search.clone(), table.snapshot.clone());
            let rows = RankedRows::open(
                search,
                snapshot,
                whole.select_rows(5..15, 5),
                &[],
                None,
                create_memory(),
            );
            assert_eq!(rows.await.unwrap().slices.lock().priority, expected);
        }
    }

    #[tokio::test]
    async fn slice_waits_for_the_lookahead_permit_only_until_it_is_selected() {
        let mut cluster = TestCluster::start().await;
        let _nodes = cluster.add_nodes(1, None).await;
        let mut table = TestTable::create_random(&cluster, &[100]).await;
        let (query_count, k) = (FIRST_GROWING_SLICE_LENGTH + 1, 5);
        let rank_request = table.create_request(query_count, k, 100);
        let (snapshot, vectors) = (table.snapshot.clone(), Some(rank_request.vectors.clone()));
        let request = ReadRequest { vectors, k: Some(k), ..ReadRequest::default() };
        let columns = [snapshot.schema.vector_column()];

        let _permit = cluster.search.acquire_lookahead_permit().await;
        let rows = RankedRows::open(
            cluster.search.clone(),
            snapshot,
            request,
            &columns,
            None,
            create_memory(),
        )
        .await
        .unwrap();
        rows.select_rows(0, k).unwrap();
        let lookahead = rows.slices.lock().resident[1].ranking.clone();
        assert!(timeout(Duration::from_millis(100), lookahead).await.is_err());

        let offset = FIRST_GROWING_SLICE_LENGTH * k;
        let selection = rows.select_rows(offset, k).unwrap();
        let ranking = timeout(TEST_TIMEOUT, selection.wait_for_ranking()).await.unwrap().unwrap();
        assert_eq!(
            ranking.ids,
            cluster.search.rank(rank_request).await.unwrap().ids.slice(offset..)
        );
    }
}
