//! All rows that reach a score. See journal/score-threshold.md.

use itertools::Itertools;
use pinrank_core::api::{MAX_K, MAX_RESULT_ROWS};
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::memory_pool::MemoryPool;
use pinrank_core::{Error, IdType, MAX_ID_BYTES, Result};
use pinrank_table::{RowAddress, Snapshot};

use super::{RankRequest, Ranking, SearchCluster};

/// The `k` of the first ranking. Its cost on the nodes follows the rows that reach the score.
pub const FIRST_THRESHOLD_K: usize = 256;
/// A query that fills its `k` is ranked again with the next. Filling the last exceeds the limit.
const THRESHOLD_KS: [usize; 4] = [FIRST_THRESHOLD_K, 16_384, 131_072, MAX_K + 1];
/// A `k` that is reduced for lack of memory grows by about this fraction, which bounds the rankings.
const MIN_K_GROWTH_DIVISOR: usize = 8;
/// This many queries make a scan compute-bound.
const MIN_STEP_QUERY_COUNT: usize = 64;
/// With string IDs, a step may return this many times the rows that earlier steps found.
const STEP_GROWTH_FACTOR: usize = 4;
const MIN_STEP_ROW_COUNT: usize = 1 << 15;
const MAX_STEP_ROW_COUNT: usize = 1 << 20;
/// With the longest string IDs, a step takes at most this fraction of the memory pool.
const STEP_POOL_DIVISOR: usize = 16;
/// The replies of a step, and the ranking that is merged from them.
const STEP_COPY_COUNT: usize = 2;
/// A row without its ID.
const ROW_BYTES: usize = size_of::<f64>() + size_of::<RowAddress>();
const MAX_STRING_ID_BYTES: usize = MAX_ID_BYTES + size_of::<i32>();
/// The offsets of a list of strings have 32 bits.
const MAX_RESULT_ID_BYTES: usize = i32::MAX as usize;

/// Returns the most rows that one ranking on `snapshot` should return, unless it has one query. The size
/// of string IDs is known only afterwards.
pub fn get_max_step_row_count(snapshot: &Snapshot) -> usize {
    if snapshot.schema.id_type() != IdType::String {
        return MAX_STEP_ROW_COUNT;
    }
    let byte_count = MemoryPool::get_global().get_capacity() / STEP_POOL_DIVISOR;
    (byte_count / STEP_COPY_COUNT / MAX_STRING_ID_BYTES)
        .clamp(MIN_STEP_ROW_COUNT, MAX_STEP_ROW_COUNT)
}

impl Ranking {
    /// Returns the size of the scores, IDs and addresses.
    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.scores[..]) + self.ids.count_bytes() + size_of_val(&self.addresses[..])
    }
}

impl SearchCluster {
    /// Like [`Self::rank`] with `k`, in steps of bounded size. Without `k`, it returns every row that
    /// reaches `min_score`, and refuses a result beyond the limits of a search. `reserve_memory` is called
    /// with the bytes that it holds during the next step. If it refuses them, a smaller step is tried.
    pub async fn rank_in_steps(
        &self,
        mut request: RankRequest,
        k: Option<usize>,
        reserve_memory: impl Fn(usize) -> Result<()>,
    ) -> Result<Ranking> {
        let (vectors, snapshot) = (std::mem::take(&mut request.vectors), &request.snapshot);
        let (max_step_row_count, mut id_bytes) =
            (get_max_step_row_count(snapshot), self.estimate_id_bytes(snapshot));
        let has_string_ids = snapshot.schema.id_type() == IdType::String;
        let (mut complete, mut complete_bytes, mut complete_id_bytes) = (Vec::new(), 0, 0);
        // A lower bound on the rows of each query.
        let mut row_counts = vec![0; vectors.len()];
        let mut pending = Vec::from_iter(0..vectors.len());
        let estimate_step_bytes = |row_count: usize, id_bytes: usize| {
            // Only the rows of one query beyond the step's limit rely on an estimate.
            let margin_bytes = usize::from(has_string_ids)
                * row_count.min(max_step_row_count)
                * MAX_STRING_ID_BYTES.saturating_sub(id_bytes);
            STEP_COPY_COUNT * (row_count * (ROW_BYTES + id_bytes) + margin_bytes)
        };
        let count_query_rows = |k: usize| k.min(snapshot.summary.row_count as usize).max(1);
        // Each pending query has at least `filled_k` rows.
        let mut filled_k = 0;
        while !pending.is_empty() {
            let step_k = select_step_k(filled_k, k, |step_k| {
                let step_bytes = estimate_step_bytes(count_query_rows(step_k), id_bytes);
                reserve_memory(complete_bytes + step_bytes).is_ok()
            });
            filled_k = step_k;
            let is_incomplete = |&count: &u64| k != Some(step_k) && count == step_k as u64;
            let query_row_count = count_query_rows(step_k);
            let mut remaining = &std::mem::take(&mut pending)[..];
            while !remaining.is_empty() {
                // The margin for long IDs is large, so it grows only with the result.
                let step_row_count = match has_string_ids {
                    true => (STEP_GROWTH_FACTOR * row_counts.iter().sum::<usize>())
                        .max(MIN_STEP_QUERY_COUNT * query_row_count)
                        .clamp(MIN_STEP_ROW_COUNT, max_step_row_count),
                    false => max_step_row_count,
                };
                let mut step_length = (step_row_count / query_row_count).clamp(1, remaining.len());
                while let Err(error) = reserve_memory(
                    complete_bytes + estimate_step_bytes(step_length * query_row_count, id_bytes),
                ) {
                    if step_length == 1 {
                        return Err(error);
                    }
                    step_length /= 2;
                }
                let queries;
                (queries, remaining) = remaining.split_at(step_length);
                let step_vectors = queries.iter().map(|&query| vectors[query].clone()).collect();
                let step = RankRequest { vectors: step_vectors, k: step_k, ..request.clone() };
                let ranking = self.rank(step).await?;
                if queries.len() == vectors.len() && !ranking.row_counts.iter().any(is_incomplete) {
                    return Ok(ranking);
                }
                id_bytes = id_bytes.max(ranking.ids.count_bytes() / ranking.ids.len().max(1));
                let mut complete_queries = Vec::new();
                for (&query, count) in queries.iter().zip(&ranking.row_counts) {
                    row_counts[query] = *count as usize;
                    pending.extend(is_incomplete(count).then_some(query));
                    complete_queries.push((!is_incomplete(count)).then_some(query));
                }
                check_row_counts(&row_counts)?;
                let needs_addresses = !request.columns.is_empty();
                let copy_rows =
                    move || Ok(copy_queries(&ranking, complete_queries, needs_addresses));
                for (query, ranking) in run_bulk_computation(true, copy_rows).await? {
                    complete_bytes += ranking.count_bytes();
                    complete_id_bytes += ranking.ids.count_bytes();
                    complete.push((query, ranking));
                }
                check_id_bytes(complete_id_bytes)?;
            }
        }
        reserve_memory(2 * complete_bytes)?;
        complete.sort_unstable_by_key(|&(query, _)| query);
        let rankings = complete.into_iter().map(|(_, ranking)| ranking).collect_vec();
        run_bulk_computation(true, move || Ok(Ranking::concat(&rankings))).await
    }
}

/// Returns the `k` of the next ranking of queries that filled `filled_k`: `requested_k` or the next of
/// [`THRESHOLD_KS`], reduced toward `filled_k` while `try_reserve` refuses the rows of one query.
fn select_step_k(
    filled_k: usize,
    requested_k: Option<usize>,
    try_reserve: impl Fn(usize) -> bool,
) -> usize {
    let next_k = THRESHOLD_KS.into_iter().find(|&k| k > filled_k);
    let mut step_k = requested_k.or(next_k).unwrap_or(MAX_K + 1);
    let min_k = filled_k + (filled_k / MIN_K_GROWTH_DIVISOR).max(FIRST_THRESHOLD_K);
    while step_k > min_k && !try_reserve(step_k) {
        step_k = step_k.midpoint(min_k);
    }
    step_k
}

/// Returns a separate ranking for each query of `ranking` whose element of `queries` is set. A slice
/// would keep the rows of the others allocated.
fn copy_queries(
    ranking: &Ranking,
    queries: Vec<Option<usize>>,
    needs_addresses: bool,
) -> Vec<(usize, Ranking)> {
    let mut end = 0;
    let copy_query = |(query, &count): (Option<usize>, &u64)| {
        let range = end..end + count as usize;
        end = range.end;
        query.map(|query| {
            let addresses = if needs_addresses { &ranking.addresses[range.clone()] } else { &[] };
            let copy = Ranking {
                row_counts: vec![count],
                scores: ranking.scores[range.clone()].to_vec().into(),
                ids: ranking.ids.take(range),
                addresses: addresses.to_vec(),
                rows: None,
            };
            (query, copy)
        })
    };
    queries.into_iter().zip(&ranking.row_counts).filter_map(copy_query).collect()
}

fn check_id_bytes(byte_count: usize) -> Result<()> {
    if byte_count <= MAX_RESULT_ID_BYTES {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the IDs of the rows that reach min_score exceed the limit of {MAX_RESULT_ID_BYTES} bytes; \
         raise it, or send fewer vectors"
    )))
}

fn check_row_counts(row_counts: &[usize]) -> Result<()> {
    let cause = match row_counts.iter().position(|&count| count > MAX_K) {
        Some(query) => format!("query {query} has more than the limit of {MAX_K} rows"),
        None if row_counts.iter().sum::<usize>() > MAX_RESULT_ROWS => {
            format!("the queries together have more than the limit of {MAX_RESULT_ROWS} rows")
        }
        None => return Ok(()),
    };
    Err(Error::invalid_argument(format!("{cause} that reach min_score; raise it, or set k")))
}
