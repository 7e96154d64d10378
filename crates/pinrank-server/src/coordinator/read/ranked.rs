//! The order of a search result, ranked in slices of queries just ahead of the consumer.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use pinrank_table::Snapshot;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::coordinator::metrics::observe_phase;
use crate::scatter::{Priority, RankRequest, RankedRow, Ranking, SearchCluster};

/// Fetching blobs takes far longer than ranking, so such a result starts with a short slice, and
/// the longer, more efficient slices are ranked while its blobs flow.
const FIRST_BLOB_SLICE_LENGTH: usize = 8;
const MAX_BLOB_SLICE_LENGTH: usize = 128;
const SLICE_GROWTH_FACTOR: usize = 4;
const MAX_SLICE_LENGTH: usize = 512;
const MAX_SLICE_ROW_COUNT: usize = 1 << 20;
/// Without blobs, each slice takes at most half of the remaining queries, until this many rows
/// remain. Only that last slice is merged and sent after the scans have ended.
const LAST_SLICE_ROW_COUNT: usize = 1 << 16;
/// Slices that start together are sent this far apart, so that search nodes queue them in order.
const SLICE_START_INTERVAL: Duration = Duration::from_millis(2);
/// The slice being read and those after it.
const RESIDENT_BLOB_SLICE_COUNT: usize = 2;
const RESIDENT_SLICE_COUNT: usize = 4;
pub(super) const MAX_RESIDENT_ROW_COUNT: usize = 2 * MAX_SLICE_ROW_COUNT;

pub(super) struct RankedRows {
    slices: Mutex<Slices>,
    /// `min(k, matching rows)`, which is equal for all queries because they share one filter.
    rows_per_query: usize,
    /// The end of the rows that the request selects.
    end_offset: usize,
}

/// Consecutive slices that are ranked or being ranked.
struct Slices {
    search: SearchCluster,
    snapshot: Arc<Snapshot>,
    /// The queries of the whole result that `vectors` holds. A partition omits the others.
    queries: Range<usize>,
    vectors: Vec<Vec<f32>>,
    k: usize,
    filter: Option<String>,
    columns: Arc<[usize]>,
    /// The query count of the next slice, if the result has blobs.
    next_blob_slice_length: Option<usize>,
    resident: VecDeque<Slice>,
}

#[derive(Clone)]
struct Slice {
    queries: Range<usize>,
    ranking: Shared<BoxFuture<'static, Result<Arc<Ranking>>>>,
}

impl RankedRows {
    /// Ranks the first slice of `request`, which has `vectors` and `k`.
    pub async fn open(
        search: SearchCluster,
        snapshot: Arc<Snapshot>,
        request: ReadRequest,
        columns: &[usize],
    ) -> Result<Self> {
        let has_blobs =
            columns.iter().any(|column| snapshot.schema.blob_columns().contains(column));
        let range = request.row_range();
        let (start_offset, end_offset) = (range.start as usize, range.end as usize);
        let ReadRequest { vectors: Some(vectors), k: Some(k), filter, omitted_queries, .. } =
            request
        else {
            return Err(Error::internal("a search has no vectors or no k"));
        };
        let preceding_count = usize::from(omitted_queries[0]);
        let queries = preceding_count..preceding_count + vectors.len();
        // Assumes k rows for each query. If there are fewer, `read_rows` ranks another slice.
        let first_query = (start_offset / k).clamp(queries.start, queries.end - 1);
        let end_query = end_offset.div_ceil(k).max(first_query + 1);
        let mut slices = Slices {
            search,
            snapshot,
            queries,
            vectors,
            k,
            filter,
            columns: columns.into(),
            next_blob_slice_length: has_blobs.then_some(FIRST_BLOB_SLICE_LENGTH),
            resident: VecDeque::new(),
        };
        let first_slice = slices.start_slice(first_query..end_query);
        if !has_blobs {
            slices.start_following_slices(end_query);
        }
        let rows_per_query = first_slice.ranking.await?.hits[0].len();
        Ok(Self { slices: Mutex::new(slices), rows_per_query, end_offset })
    }

    pub fn rows_per_query(&self) -> usize {
        self.rows_per_query
    }

    /// Returns from 1 to `max_row_count` rows, starting at the existing row `offset`, and their
    /// columns if those arrived with the ranking.
    pub async fn read_rows(
        &self,
        offset: usize,
        max_row_count: usize,
    ) -> Result<(Vec<RankedRow>, Option<RecordBatch>)> {
        let (query, rank) = (offset / self.rows_per_query, offset % self.rows_per_query);
        let slice = self
            .slices
            .lock()
            .seek_queries(query..self.end_offset.div_ceil(self.rows_per_query))?;
        let ranking = slice.ranking.await.inspect_err(|_| self.slices.lock().resident.clear())?;
        let hits = &ranking.hits[query - slice.queries.start..];
        if let Some(rows) = hits.iter().find(|rows| rows.len() != self.rows_per_query) {
            return Err(Error::internal(format!(
                "queries with one filter matched {} and {} rows",
                self.rows_per_query,
                rows.len()
            )));
        }
        let mut rows = Vec::with_capacity(max_row_count.min(hits.len() * self.rows_per_query));
        rows.extend(hits.iter().flatten().skip(rank).take(max_row_count));
        let slice_offset = offset - slice.queries.start * self.rows_per_query;
        let columns = ranking.rows.as_ref().map(|columns| columns.slice(slice_offset, rows.len()));
        Ok((rows, columns))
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
        self.start_following_slices(remaining.end);
        Ok(slice)
    }

    /// Starts slices after the resident ones, up to `end_query` and within the resident limits.
    fn start_following_slices(&mut self, end_query: usize) {
        let slice_row_count = (MAX_SLICE_LENGTH * self.k).min(MAX_SLICE_ROW_COUNT);
        let max_count = match self.next_blob_slice_length {
            Some(_) => RESIDENT_BLOB_SLICE_COUNT,
            None => RESIDENT_SLICE_COUNT.min(MAX_RESIDENT_ROW_COUNT / slice_row_count),
        };
        while let Some(last) = self.resident.back()
            && last.queries.end < end_query.min(self.queries.end)
            && self.resident.len() < max_count
        {
            self.start_slice(last.queries.end..end_query);
        }
    }

    /// Returns how many of `query_count` remaining queries the next slice has, at least one.
    fn choose_slice_length(&mut self, query_count: usize) -> usize {
        let length = match &mut self.next_blob_slice_length {
            Some(length) => {
                let next_length = (*length * SLICE_GROWTH_FACTOR).min(MAX_BLOB_SLICE_LENGTH);
                std::mem::replace(length, next_length)
            }
            None if query_count * self.k > LAST_SLICE_ROW_COUNT => query_count.div_ceil(2),
            None => query_count,
        };
        length.min(query_count).min(MAX_SLICE_LENGTH).min(MAX_SLICE_ROW_COUNT / self.k)
    }

    /// Starts to rank a prefix of the `remaining` queries.
    fn start_slice(&mut self, remaining: Range<usize>) -> Slice {
        let query_count = remaining.end.min(self.queries.end) - remaining.start;
        let queries = remaining.start..remaining.start + self.choose_slice_length(query_count);
        let request = RankRequest {
            snapshot: self.snapshot.clone(),
            vectors: self.vectors[queries.start - self.queries.start..][..queries.len()].to_vec(),
            k: self.k,
            filter: self.filter.clone(),
            columns: self.columns.clone(),
            priority: if self.resident.is_empty() {
                Priority::Interactive
            } else {
                Priority::Batch
            },
        };
        let search = self.search.clone();
        let delay = SLICE_START_INTERVAL * self.resident.len() as u32;
        let ranking = async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            observe_phase("rank", search.rank(request)).await.map(Arc::new)
        };
        let task = AbortOnDropHandle::new(tokio::spawn(ranking.in_current_span()));
        let slice = Slice {
            queries,
            ranking: task.map(|outcome| outcome.map_err(Error::internal)?).boxed().shared(),
        };
        self.resident.push_back(slice.clone());
        slice
    }
}
