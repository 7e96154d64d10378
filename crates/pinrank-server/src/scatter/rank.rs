//! The exact top K of a snapshot, in one round or two.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, FileId, Predicate, Result};
use pinrank_table::{RowAddress, Snapshot};

use super::coverage::ScatterRequest;
use super::merge::{Round, Shortfall};
use super::{SearchCluster, SearchPermit, estimate_row_bytes, metrics};
use crate::search::protocol::{RankPart, RankQuery};
use crate::search::{Priority, estimate_scan_cost};

/// Larger requests have batch priority, whatever they ask for.
const MAX_INTERACTIVE_QUERY_COUNT: usize = 16;
const MAX_INTERACTIVE_HIT_COUNT: usize = 16_384;
/// The replies of a larger request would delay the others of a shared message.
const MAX_SHARED_HIT_COUNT: usize = 2048;
/// The columns of a result up to this size return with its hits, which saves a wave of takes but
/// sends the rows of every node's quota. See journal/search-columns.md.
const MAX_ATTACHED_ROW_COUNT: usize = 128;
const MAX_ATTACHED_BYTES: usize = 64 << 10;
/// A request is divided into chunks that bound the size of a message.
const MAX_CHUNK_QUERY_COUNT: usize = 512;
const MAX_CHUNK_HIT_COUNT: usize = 1 << 18;
/// A request is spread over groups only in chunks that make a scan compute-bound.
const MIN_CHUNK_QUERY_COUNT: usize = 48;
/// Longer filters are parsed on a blocking thread.
const MAX_INLINE_FILTER_BYTES: usize = 4096;

/// The input of [`SearchCluster::rank`].
#[derive(Clone, Debug)]
pub struct RankRequest {
    /// The snapshot to search. The caller keeps it pinned.
    pub snapshot: Arc<Snapshot>,
    /// The query vectors.
    pub vectors: Vec<Vec<f32>>,
    /// The number of rows for each query, at least 1.
    pub k: usize,
    /// A SQL predicate that is applied before ranking.
    pub filter: Option<String>,
    /// Requests of more than 16 vectors or 16,384 rows always have batch priority.
    pub priority: Priority,
    /// The columns that the caller needs for the ranked rows.
    pub columns: Arc<[usize]>,
}

/// One row of a ranking.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RankedRow {
    /// The row's score for the query.
    pub score: f64,
    /// The row ID.
    pub id: i64,
    /// Where the snapshot stores the row.
    pub address: RowAddress,
}

/// The output of [`SearchCluster::rank`].
#[derive(Clone, Debug, PartialEq)]
pub struct Ranking {
    /// The rows of each query in rank order. Every list has min(`k`, live matching rows) rows.
    pub hits: Vec<Vec<RankedRow>>,
    /// The requested columns of all `hits`, if they arrived with them. Otherwise the caller takes them.
    pub rows: Option<RecordBatch>,
}

impl SearchCluster {
    /// Admits a search for `k` rows for each of `query_count` vectors, before any work is done for
    /// it, or fails with `OVERLOADED`. A batch needs no permit, because it has its own queues.
    pub fn admit_search(&self, query_count: usize, k: usize) -> Result<Option<SearchPermit>> {
        let limit = &self.state.interactive_limit;
        is_interactive_size(query_count, k).then(|| limit.try_acquire_permit()).transpose()
    }

    /// Returns exactly the best rows for each vector. Dropping the future cancels the scans.
    pub async fn rank(&self, mut request: RankRequest) -> Result<Ranking> {
        validate_request(&request).await?;
        let (query_count, k) = (request.vectors.len(), request.k);
        if !is_interactive_size(query_count, k) {
            request.priority = Priority::Batch;
        }
        if !can_attach_columns(&request) {
            request.columns = Arc::default();
        }
        let topology = self.state.routes.get_topology()?;
        let group_count = self.state.routes.select_active_groups(&topology).len();
        let chunk_count = (query_count / MIN_CHUNK_QUERY_COUNT).clamp(1, group_count);
        let chunk_length = (query_count.div_ceil(chunk_count))
            .clamp(1, MAX_CHUNK_QUERY_COUNT)
            .min(MAX_CHUNK_HIT_COUNT.div_ceil(k));
        if chunk_length >= query_count {
            return self.rank_chunk(&request, &request.vectors).await;
        }
        let chunks: Vec<_> = request
            .vectors
            .chunks(chunk_length)
            .map(|vectors| self.rank_chunk(&request, vectors))
            .collect();
        let rankings = stream::iter(chunks).buffered(2 * group_count);
        Ok(Ranking {
            hits: rankings.map_ok(|ranking| ranking.hits).try_concat().await?,
            rows: None,
        })
    }

    async fn rank_chunk(&self, request: &RankRequest, vectors: &[Vec<f32>]) -> Result<Ranking> {
        let (snapshot, query_count, k) = (&request.snapshot, vectors.len(), request.k);
        let (segments, row_counts): (Vec<_>, Vec<_>) = (snapshot.segments.iter())
            .map(|entry| (entry.segment.file.id, entry.count_live_rows()))
            .filter(|(_, row_count)| *row_count > 0)
            .unzip();
        let total_row_count: u64 = row_counts.iter().sum();
        let shared_policy =
            self.state.quota_policies.get_with((snapshot.id.table_id, k.ilog2()), Arc::default);
        let policy = *shared_policy.lock();
        let compute_quota = |segment_indexes: &[usize]| {
            let row_count: u64 = segment_indexes.iter().map(|&index| row_counts[index]).sum();
            policy.compute_quota(k, row_count as f64 / total_row_count as f64)
        };
        let queries = vectors
            .iter()
            .map(|vector| RankQuery { vector: vector.clone(), min_score: None })
            .collect();
        let round = self.run_round(request, segments, queries, compute_quota).await?;
        if request.priority == Priority::Interactive {
            let is_congested = round.replies.iter().any(|reply| reply.output.is_congested);
            self.state.interactive_limit.record_ranking(is_congested);
        }

        let is_expensive = query_count * k > MAX_INTERACTIVE_HIT_COUNT;
        let (round, mut rankings, shortfalls) = run_computation(is_expensive, move || {
            let rankings: Vec<_> =
                (0..query_count).map(|index| round.merge_hits(index, &[], k)).collect();
            let shortfalls = round.find_shortfalls(&rankings, k);
            Ok((round, rankings, shortfalls))
        })
        .await?;
        let repeated_queries: HashSet<_> =
            shortfalls.iter().flat_map(|shortfall| &shortfall.query_indexes).collect();
        shared_policy.lock().record_outcome(k, query_count, repeated_queries.len());
        if shortfalls.is_empty() {
            let schema = Arc::new(snapshot.schema.stored_schema().project(&request.columns)?);
            return Ok(Ranking { rows: round.merge_rows(&rankings, &schema)?, hits: rankings });
        }

        metrics::SECOND_ROUNDS.inc_by(repeated_queries.len() as u64);
        let second_rounds = shortfalls.into_iter().map(|Shortfall { segments, query_indexes }| {
            // K rows are known to reach `min_score`, so no row below it is in the result.
            let create_query = |&index: &usize| RankQuery {
                vector: vectors[index].clone(),
                min_score: rankings[index].get(k - 1).map(|row| row.score),
            };
            let queries = query_indexes.iter().map(create_query).collect();
            async move {
                Ok::<_, Error>((
                    query_indexes,
                    self.run_round(request, segments, queries, |_| k).await?,
                ))
            }
        });
        let second_rounds = try_join_all(second_rounds).await?;
        run_computation(is_expensive, move || {
            for (query_indexes, round) in second_rounds {
                for (round_index, index) in query_indexes.into_iter().enumerate() {
                    rankings[index] = round.merge_hits(round_index, &rankings[index], k);
                }
            }
            Ok(Ranking { hits: rankings, rows: None })
        })
        .await
    }

    async fn run_round(
        &self,
        request: &RankRequest,
        segments: Vec<FileId>,
        queries: Arc<[RankQuery]>,
        compute_quota: impl Fn(&[usize]) -> usize,
    ) -> Result<Round> {
        let filter = request.filter.as_deref().map(Arc::from);
        let create_part = |segment_indexes: &[usize]| RankPart {
            snapshot: request.snapshot.id,
            segments: segment_indexes.iter().map(|&index| segments[index]).collect(),
            filter: filter.clone(),
            queries: queries.clone(),
            quota: compute_quota(segment_indexes),
            priority: request.priority,
            columns: request.columns.clone(),
        };
        let mean_row_count =
            request.snapshot.summary.row_count as usize / request.snapshot.segments.len().max(1);
        let row_count = mean_row_count * segments.len();
        let query_cost =
            estimate_scan_cost(row_count, request.snapshot.schema.dimension(), request.k);
        let scatter_request = ScatterRequest {
            snapshot: &request.snapshot,
            segments: &segments,
            is_bulk: request.priority == Priority::Batch
                || queries.len() * request.k > MAX_SHARED_HIT_COUNT,
            size: query_cost.saturating_mul(queries.len() as u64),
        };
        let replies = self.state.ranks.cover_segments(scatter_request, create_part).await?;
        Ok(Round { segments, replies })
    }
}

fn is_interactive_size(query_count: usize, k: usize) -> bool {
    query_count <= MAX_INTERACTIVE_QUERY_COUNT
        && query_count.saturating_mul(k) <= MAX_INTERACTIVE_HIT_COUNT
}

fn can_attach_columns(RankRequest { snapshot, vectors, k, columns, .. }: &RankRequest) -> bool {
    let row_count = vectors.len().saturating_mul(*k);
    !columns.is_empty()
        && row_count <= MAX_ATTACHED_ROW_COUNT
        && row_count * estimate_row_bytes(snapshot, columns) <= MAX_ATTACHED_BYTES
}

/// Refuses bad input even if the snapshot has no segment on which a search node would notice it.
async fn validate_request(request: &RankRequest) -> Result<()> {
    if request.k == 0 {
        return Err(Error::invalid_argument("k is 0, but must be at least 1"));
    }
    let schema = request.snapshot.schema.clone();
    request.vectors.iter().try_for_each(|vector| schema.validate_query(vector))?;
    let Some(filter) = request.filter.clone() else { return Ok(()) };
    let is_expensive = filter.len() > MAX_INLINE_FILTER_BYTES;
    run_computation(is_expensive, move || Predicate::parse(&filter, &schema).map(drop)).await
}
