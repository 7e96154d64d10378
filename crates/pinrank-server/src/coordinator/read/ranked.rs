//! The order of a search result, ranked in slices of queries just ahead of the consumer.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use pinrank_table::Snapshot;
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
/// The slice being read and the next one.
const RESIDENT_SLICE_COUNT: usize = 2;
pub(super) const MAX_RESIDENT_ROW_COUNT: usize = RESIDENT_SLICE_COUNT * MAX_SLICE_ROW_COUNT;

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
    next_length: usize,
    max_length: usize,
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
        has_blobs: bool,
    ) -> Result<Self> {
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
        let (next_length, max_length) = if has_blobs {
            (FIRST_BLOB_SLICE_LENGTH, MAX_BLOB_SLICE_LENGTH)
        } else {
            (MAX_SLICE_LENGTH, MAX_SLICE_LENGTH)
        };
        let mut slices = Slices {
            search,
            snapshot,
            queries,
            vectors,
            k,
            filter,
            next_length,
            max_length,
            resident: VecDeque::new(),
        };
        let rows_per_query =
            slices.start_slice(first_query..end_query).ranking.await?.hits[0].len();
        Ok(Self { slices: Mutex::new(slices), rows_per_query, end_offset })
    }

    pub fn rows_per_query(&self) -> usize {
        self.rows_per_query
    }

    /// Returns from 1 to `max_row_count` rows, starting at the existing row `offset`.
    pub async fn read_rows(&self, offset: usize, max_row_count: usize) -> Result<Vec<RankedRow>> {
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
        Ok(hits.iter().flatten().skip(rank).take(max_row_count).copied().collect())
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
        let following = slice.queries.end..remaining.end.min(self.queries.end);
        if self.resident.len() < RESIDENT_SLICE_COUNT && !following.is_empty() {
            self.start_slice(following);
        }
        Ok(slice)
    }

    /// Starts to rank a prefix of the `remaining` queries.
    fn start_slice(&mut self, remaining: Range<usize>) -> Slice {
        let length = self.next_length.min(MAX_SLICE_ROW_COUNT / self.k);
        self.next_length = (self.next_length * SLICE_GROWTH_FACTOR).min(self.max_length);
        let queries =
            remaining.start..(remaining.start + length).min(remaining.end).min(self.queries.end);
        let request = RankRequest {
            snapshot: self.snapshot.clone(),
            vectors: self.vectors[queries.start - self.queries.start..][..queries.len()].to_vec(),
            k: self.k,
            filter: self.filter.clone(),
            priority: if self.resident.is_empty() {
                Priority::Interactive
            } else {
                Priority::Batch
            },
        };
        let search = self.search.clone();
        let ranking =
            async move { observe_phase("rank", search.rank(request)).await.map(Arc::new) };
        let task = AbortOnDropHandle::new(tokio::spawn(ranking.in_current_span()));
        let slice = Slice {
            queries,
            ranking: task.map(|outcome| outcome.map_err(Error::internal)?).boxed().shared(),
        };
        self.resident.push_back(slice.clone());
        slice
    }
}
