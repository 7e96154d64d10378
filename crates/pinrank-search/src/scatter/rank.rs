//! The exact top K of a snapshot, in one round or two.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::ScalarBuffer;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_catalog::FormatLevel;
use pinrank_core::blocking::{run_blocking, run_bulk_computation};
use pinrank_core::{Error, Predicate, Result, RowIds, VectorColumn};
use pinrank_table::{RowAddress, Snapshot};
use tokio::sync::OwnedMutexGuard;

use super::coverage::{Reply, ScatterRequest};
use super::merge::{MergedHits, NodeHits, Shortfall, count_short_queries};
use super::quota::{QuotaPolicy, compute_even_quota};
use super::rows::list_segment_indexes;
use super::spread::{SpreadRecord, hash_filter_shape};
use super::traffic_class::TrafficClass;
use super::{SearchCluster, metrics};
use crate::placement::{Shard, ShardMap};
use crate::protocol::{
    EncodedRows, MAX_INTERACTIVE_HIT_COUNT, RankOutput, RankQuery, RankRows, SegmentSelection,
};
use crate::{Grouping, Priority};

/// Larger requests have batch priority, whatever they ask for.
const MAX_INTERACTIVE_QUERY_COUNT: usize = 16;
/// The replies of a larger request would delay the others of a shared message.
const MAX_SHARED_HIT_COUNT: usize = 2048;
/// The columns of a result up to this size return with its hits, which usually saves a round of
/// takes. See journal/search-columns.md.
const MAX_ATTACHED_ROW_COUNT: usize = 512;
const MAX_ATTACHED_BYTES: usize = 256 << 10;
/// A request is divided into chunks that bound the size of a message.
const MAX_CHUNK_QUERY_COUNT: usize = 512;
const MAX_CHUNK_HIT_COUNT: usize = 1 << 20;
/// A request is spread over groups only in chunks that make a scan compute-bound.
const MIN_CHUNK_QUERY_COUNT: usize = 48;

/// The input of [`SearchCluster::rank`].
#[derive(Clone, Debug)]
pub struct RankRequest {
    /// The snapshot to search. The caller keeps it pinned.
    pub snapshot: Arc<Snapshot>,
    /// The column to search.
    pub vector_column: VectorColumn,
    /// The query vectors.
    pub vectors: Vec<Vec<f32>>,
    /// The number of rows for each query, at least 1.
    pub k: usize,
    /// Rows with a lower score do not match.
    pub min_score: Option<f64>,
    /// Limits the rows of each group. The skipped rows do not match.
    pub grouping: Option<Grouping>,
    /// A SQL predicate that is applied before ranking.
    pub filter: Option<String>,
    /// Requests of more than 16 vectors or 16,384 rows always have batch priority.
    pub priority: Priority,
    /// The columns that the caller needs for the ranked rows.
    pub columns: Arc<[usize]>,
}

impl RankRequest {
    pub(super) fn needs_addresses(&self) -> bool {
        !self.columns.is_empty() || self.priority == Priority::Interactive
    }
}

/// The output of [`SearchCluster::rank`]: min(`k`, live matching rows) rows for each query in turn,
/// in rank order.
#[derive(Clone, Debug, PartialEq)]
pub struct Ranking {
    /// The number of rows of each query.
    pub row_counts: Vec<u64>,
    /// The score of each row for its query.
    pub scores: ScalarBuffer<f64>,
    /// The ID of each row.
    pub ids: RowIds,
    /// Where the snapshot stores each row. It is empty for a batch without columns.
    pub addresses: Vec<RowAddress>,
    /// The requested columns of a small result. Otherwise the caller takes them.
    pub rows: Option<RecordBatch>,
}

/// The rows that a round ranks.
#[derive(Clone, Copy)]
enum Scope<'a> {
    Shards(&'a [Shard]),
    /// Shards that list only some of their segments.
    Segments(&'a [Shard]),
}

impl Ranking {
    pub(super) fn concat(rankings: &[Self]) -> Self {
        fn concat_field<T: Clone>(rankings: &[Ranking], get_field: fn(&Ranking) -> &[T]) -> Vec<T> {
            Vec::from_iter(rankings.iter().map(get_field)).concat()
        }
        Self {
            row_counts: concat_field(rankings, |ranking| &ranking.row_counts),
            scores: concat_field(rankings, |ranking| &ranking.scores).into(),
            ids: RowIds::concat(rankings.iter().map(|ranking| &ranking.ids)),
            addresses: concat_field(rankings, |ranking| &ranking.addresses),
            rows: None,
        }
    }
}

impl SearchCluster {
    /// Returns whether any call of [`Self::rank`] is running.
    pub fn is_ranking(&self) -> bool {
        Arc::strong_count(&self.state.rankings) > 1
    }

    /// Waits for the one permit to rank ahead of a consumer. The hits of many such rankings at once
    /// would fill the coordinator's link for seconds. See journal/full-scale.md.
    pub fn acquire_lookahead_permit(&self) -> impl Future<Output = OwnedMutexGuard<()>> + use<> {
        self.state.lookahead_lock.clone().lock_owned()
    }

    /// Returns exactly the best rows for each vector. Dropping the future cancels the scans.
    pub async fn rank(&self, mut request: RankRequest) -> Result<Ranking> {
        let _ranking = self.state.rankings.clone();
        validate_request(&request).await?;
        self.check_filter_level(request.filter.as_deref()).await?;
        if request.grouping.is_some() {
            self.require_new_nodes("group_by").await?;
        }
        let (query_count, k) = (request.vectors.len(), request.k);
        if !is_interactive_size(query_count, k) {
            request.priority = Priority::Batch;
        }
        if request.priority == Priority::Interactive {
            metrics::RANKINGS.inc_by(query_count as u64);
        }
        let group_count = self.state.routes.get_routes()?.groups.len().max(1);
        let group_count = if self.state.prefers_first_group { 1 } else { group_count };
        let chunk_count = (query_count / MIN_CHUNK_QUERY_COUNT).clamp(1, group_count);
        let chunk_length = (query_count.div_ceil(chunk_count))
            .clamp(1, MAX_CHUNK_QUERY_COUNT)
            .min(MAX_CHUNK_HIT_COUNT.div_ceil(k));
        if chunk_length >= query_count {
            return self.rank_chunk(request).await;
        }
        let vectors = std::mem::take(&mut request.vectors);
        let chunks: Vec<_> = (vectors.chunks(chunk_length))
            .map(|chunk| {
                self.rank_chunk(RankRequest { vectors: chunk.to_vec(), ..request.clone() })
            })
            .collect();
        let rankings: Vec<_> = stream::iter(chunks).buffered(2 * group_count).try_collect().await?;
        run_bulk_computation(true, move || Ok(Ranking::concat(&rankings))).await
    }

    async fn rank_chunk(&self, request: RankRequest) -> Result<Ranking> {
        let request = &Arc::new(request);
        let (snapshot, query_count, k) = (&request.snapshot, request.vectors.len(), request.k);
        let shards = &self.state.shard_maps.get_shards(snapshot).shards;
        // A batch's first row waits for a single query, which avoids a second round like a search.
        let quota_priority =
            if query_count == 1 { Priority::Interactive } else { request.priority };
        let policy_key =
            (snapshot.id.table_id, k.ilog2(), quota_priority, request.grouping.is_some());
        let create_policy = || Arc::new(QuotaPolicy::new(k, quota_priority).into());
        let shared_policy = self.state.quota_policies.get_with(policy_key, create_policy);
        let policy = *shared_policy.lock();
        let spread =
            (quota_priority == Priority::Interactive).then(|| self.get_spread_record(request));
        let is_even = spread.as_ref().is_some_and(|spread| spread.is_even());
        let attaches_columns = self.can_attach_columns(request, k);
        let total_row_count = snapshot.get_committed_version().summary.row_count as f64;
        let plan_part = |row_count: u64| {
            let share = row_count as f64 / total_row_count;
            let (quota, attached_count) = match is_even {
                true => [compute_even_quota(k, share); 2].into(),
                false => (policy.compute_quota(k, share), policy.count_attached_rows(k, share)),
            };
            (quota, usize::from(attaches_columns) * attached_count)
        };
        let all_queries = (0..query_count).collect();
        let replies = self
            .run_round(
                request,
                Scope::Shards(shards),
                all_queries,
                |_| request.min_score,
                plan_part,
            )
            .await?;
        let mut merged =
            process_hits(request, |request| Ok(MergedHits::merge(replies, request))).await?;
        let shortfalls = merged.find_shortfalls();
        let repeated_count = count_short_queries(&shortfalls);
        if !is_even {
            shared_policy.lock().record_outcome(k, query_count, repeated_count);
        }
        let get_even_quota = |reply: &NodeHits| {
            compute_even_quota(
                k,
                count_live_rows(shards, &reply.shard_indexes) as f64 / total_row_count,
            )
        };
        if let Some(spread) = spread {
            let uneven_count =
                count_short_queries(&merged.find_shortfalls_of_quotas(get_even_quota));
            // A quota of `k` suffices for any result, so it shows nothing.
            if uneven_count > 0 || merged.replies.iter().all(|reply| get_even_quota(reply) < k) {
                spread.record_results(query_count, uneven_count);
            }
        }
        if !shortfalls.is_empty() {
            metrics::SECOND_ROUNDS.inc_by(repeated_count as u64);
            merged = self.run_second_round(request, shards, merged, shortfalls).await?;
        }
        if request.columns.is_empty() {
            return merged.take_ranking(request);
        }
        if !attaches_columns {
            return process_hits(request, move |request| merged.take_ranking(request)).await;
        }
        let ranking = merged.take_ranking(request)?;
        let needs_take =
            (0..ranking.ids.len()).any(|index| merged.find_attached_row(index).is_none());
        metrics::TAKES.inc_by(needs_take.into());
        if !is_even {
            shared_policy.lock().record_take(needs_take);
        }
        let rows = self.gather_columns(request, &merged, &ranking.addresses).await?;
        Ok(Ranking { rows, ..ranking })
    }

    pub(super) fn get_spread_record(&self, request: &RankRequest) -> Arc<SpreadRecord> {
        let (table_id, filter) = (request.snapshot.id.table_id, request.filter.as_deref());
        let key = (table_id, hash_filter_shape(filter), request.grouping.is_some());
        self.state.spread_records.get_with(key, || Arc::new(SpreadRecord::new(filter.is_some())))
    }

    /// Ranks only the segments at `segment_indexes`, for an interactive `request` without columns.
    pub(super) async fn rank_segments(
        &self,
        request: &RankRequest,
        segment_indexes: Vec<u32>,
    ) -> Result<Ranking> {
        let shards = ShardMap::new(&request.snapshot, segment_indexes).shards;
        let (scope, all_queries) = (Scope::Segments(&shards), (0..request.vectors.len()).collect());
        let round =
            self.run_round(request, scope, all_queries, |_| request.min_score, |_| (request.k, 0));
        MergedHits::merge(round.await?, request).take_ranking(request)
    }

    /// Returns each decision that would depend on the size of `request` if it asked for `k` rows.
    pub(super) fn classify_size(&self, request: &RankRequest, k: usize) -> [bool; 3] {
        let query_count = request.vectors.len();
        [
            is_interactive_size(query_count, k),
            query_count * k <= MAX_SHARED_HIT_COUNT,
            self.can_attach_columns(request, k),
        ]
    }

    fn can_attach_columns(
        &self,
        RankRequest { snapshot, vectors, columns, .. }: &RankRequest,
        k: usize,
    ) -> bool {
        let row_count = vectors.len().saturating_mul(k);
        !columns.is_empty()
            && row_count <= MAX_ATTACHED_ROW_COUNT
            && row_count * self.estimate_row_bytes(snapshot, columns) <= MAX_ATTACHED_BYTES
    }

    /// Returns the columns of the result's rows, unless it has none or they are too large. It takes
    /// those that no reply has.
    async fn gather_columns(
        &self,
        RankRequest { snapshot, columns, .. }: &RankRequest,
        merged: &MergedHits,
        addresses: &[RowAddress],
    ) -> Result<Option<RecordBatch>> {
        if addresses.is_empty() {
            return Ok(None);
        }
        let schema = Arc::new(snapshot.schema.stored_schema().project(columns)?);
        // Only the replies that contribute a row are sources. The taken rows follow them.
        let (mut sources, mut source_indexes) = (Vec::new(), vec![None; merged.replies.len()]);
        let (mut rows, mut missing_indexes) = (vec![(0, 0); addresses.len()], Vec::new());
        for (index, row) in rows.iter_mut().enumerate() {
            let Some((reply_index, source, row_index)) = merged.find_attached_row(index) else {
                missing_indexes.push(index);
                continue;
            };
            let source_index = *source_indexes[reply_index].get_or_insert_with(|| {
                sources.push(source);
                sources.len() - 1
            });
            *row = (source_index, row_index);
        }
        let taken_rows;
        if !missing_indexes.is_empty() {
            let missing = missing_indexes.iter().map(|&index| addresses[index]).collect_vec();
            let max_row_bytes = Some(MAX_ATTACHED_BYTES / missing.len());
            match self.take_bounded_rows(snapshot, &missing, columns, max_row_bytes).await? {
                Ok(batch) => taken_rows = EncodedRows::encode(&batch)?,
                Err(_) => return Ok(None),
            }
            for (row_index, index) in missing_indexes.into_iter().enumerate() {
                rows[index] = (sources.len(), row_index);
            }
            sources.push(&taken_rows);
        }
        EncodedRows::gather(schema, sources, &rows).map(Some)
    }

    async fn run_second_round(
        &self,
        request: &Arc<RankRequest>,
        shards: &[Shard],
        merged: MergedHits,
        shortfalls: Vec<Shortfall>,
    ) -> Result<MergedHits> {
        // K rows are known to reach this score, so no row below it is in the result.
        let get_min_score = |query_index| {
            merged.find_kth_row(query_index).map(|(score, _)| score).or(request.min_score)
        };
        let attached_count = usize::from(self.can_attach_columns(request, request.k)) * request.k;
        let rounds =
            shortfalls.into_iter().map(|Shortfall { shard_indexes, query_indexes }| async move {
                let shards = shard_indexes.iter().map(|&index| shards[index].clone()).collect_vec();
                self.run_round(
                    request,
                    Scope::Shards(&shards),
                    query_indexes,
                    get_min_score,
                    |_| (request.k, attached_count),
                )
                .await
            });
        let second_replies = try_join_all(rounds).await?;
        let replies =
            merged.replies.into_iter().chain(second_replies.into_iter().flatten()).collect();
        process_hits(request, |request| Ok(MergedHits::merge(replies, request))).await
    }

    /// `plan_part` returns the quota and the number of attached rows for a part's live row count.
    async fn run_round(
        &self,
        request: &RankRequest,
        scope: Scope<'_>,
        query_indexes: Arc<[usize]>,
        get_min_score: impl Fn(usize) -> Option<f64>,
        plan_part: impl Fn(u64) -> (usize, usize),
    ) -> Result<Vec<NodeHits>> {
        let (Scope::Shards(shards) | Scope::Segments(shards)) = scope;
        let create_query =
            |&index: &usize| RankQuery::new(&request.vectors[index], get_min_score(index));
        let queries: Arc<[_]> = query_indexes.iter().map(create_query).collect();
        let plan_part = |shard_indexes: &[usize]| plan_part(count_live_rows(shards, shard_indexes));
        let filter = request.filter.as_deref().map(Arc::from);
        let default_column = request.snapshot.schema.vector_column();
        let vector_column =
            Some(request.vector_column.index).filter(|&index| index != default_column);
        let create_part = |shard_indexes: &[usize]| {
            let selection = match scope {
                Scope::Shards(_) => SegmentSelection::Shards {
                    ids: shard_indexes.iter().map(|&index| shards[index].id).collect(),
                    excluded: Arc::default(),
                },
                Scope::Segments(_) => SegmentSelection::Segments(
                    list_segment_indexes(shards, shard_indexes).collect(),
                ),
            };
            let (quota, attached_count) = plan_part(shard_indexes);
            let operation = RankRows {
                accepts_packed_ids: self.state.catalog.get_format_level()
                    >= FormatLevel::RELEASE_0_3_1,
                vector_column,
                filter: filter.clone(),
                queries: queries.clone(),
                quota,
                grouping: request.grouping,
                priority: request.priority,
                columns: request.columns.clone(),
                attached_count,
            };
            (selection, operation)
        };
        let is_interactive = request.priority == Priority::Interactive;
        let is_small = is_interactive && queries.len() * request.k <= MAX_SHARED_HIT_COUNT;
        let traffic_class = if is_small { TrafficClass::Search } else { TrafficClass::BulkScan };
        let scatter_request = ScatterRequest {
            snapshot: &request.snapshot,
            shards,
            traffic_class,
            token_id: self.token_id,
            is_duplicated: false,
        };
        let replies = self.state.ranks.cover_shards(scatter_request, create_part).await?;
        let create_hits = |Reply { shard_indexes, mut output }: Reply<RankOutput>| {
            output.hit_lists.unpack_ids()?;
            let (query_indexes, (quota, attached_count)) =
                (query_indexes.clone(), plan_part(&shard_indexes));
            Ok(NodeHits { shard_indexes, query_indexes, quota, attached_count, output })
        };
        replies.into_iter().map(create_hits).collect()
    }
}

fn count_live_rows(shards: &[Shard], shard_indexes: &[usize]) -> u64 {
    shard_indexes.iter().map(|&index| shards[index].live_row_count).sum()
}

/// Runs `process`, whose time is proportional to the rows of `request`.
async fn process_hits<T: Send + 'static>(
    request: &Arc<RankRequest>,
    process: impl FnOnce(&RankRequest) -> Result<T> + Send + 'static,
) -> Result<T> {
    let request = request.clone();
    let is_expensive = request.vectors.len() * request.k > MAX_INTERACTIVE_HIT_COUNT;
    run_bulk_computation(is_expensive, move || process(&request)).await
}

/// Returns whether a request is small enough for interactive priority.
pub fn is_interactive_size(query_count: usize, k: usize) -> bool {
    query_count <= MAX_INTERACTIVE_QUERY_COUNT
        && query_count.saturating_mul(k) <= MAX_INTERACTIVE_HIT_COUNT
}

/// Refuses bad input. Search nodes parse the filter, unless the snapshot has no rows.
async fn validate_request(request: &RankRequest) -> Result<()> {
    if request.k == 0 {
        return Err(Error::invalid_argument("k is 0, but must be at least 1"));
    }
    let schema = request.snapshot.schema.clone();
    request.vectors.iter().try_for_each(|vector| request.vector_column.validate_vector(vector))?;
    match request.filter.clone().filter(|_| request.snapshot.summary.row_count == 0) {
        Some(filter) => run_blocking(move || Predicate::parse(&filter, &schema).map(drop)).await,
        None => Ok(()),
    }
}
