//! All rows that reach a score. See journal/score-threshold.md.

use itertools::Itertools;
use pinrank_core::api::{MAX_K, MAX_RESULT_ROWS};
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::{Error, Result};

use super::{RankRequest, Ranking, SearchCluster};

/// The `k` of the first ranking. Its cost on the nodes follows the rows that reach the score.
pub const FIRST_THRESHOLD_K: usize = 256;
/// A query that fills its `k` is ranked again with the next. Filling the last exceeds the limit.
const THRESHOLD_KS: [usize; 3] = [FIRST_THRESHOLD_K, 16_384, MAX_K + 1];
/// The most rows that one ranking may return, unless it has one query.
const MAX_STEP_ROW_COUNT: usize = 1 << 20;

impl SearchCluster {
    /// Like [`Self::rank`], but returns every row that reaches `min_score`, whatever `k` is. It refuses a
    /// result beyond the limits of a search. `reserve_rows` is called with the most rows that it holds
    /// during the next step, and may refuse them.
    pub async fn rank_all_rows(
        &self,
        mut request: RankRequest,
        reserve_rows: impl Fn(usize) -> Result<()>,
    ) -> Result<Ranking> {
        let (vectors, table_row_count) =
            (std::mem::take(&mut request.vectors), request.snapshot.summary.row_count);
        let mut complete = Vec::with_capacity(vectors.len());
        // A lower bound on the rows of each query.
        let mut row_counts = vec![0; vectors.len()];
        let mut pending = Vec::from_iter(0..vectors.len());
        for k in THRESHOLD_KS {
            for queries in std::mem::take(&mut pending).chunks((MAX_STEP_ROW_COUNT / k).max(1)) {
                reserve_rows(
                    row_counts.iter().sum::<usize>()
                        + queries.len() * k.min(table_row_count as usize),
                )?;
                let step_vectors = queries.iter().map(|&query| vectors[query].clone()).collect();
                let ranking =
                    self.rank(RankRequest { vectors: step_vectors, k, ..request.clone() }).await?;
                if queries.len() == vectors.len() && !ranking.row_counts.contains(&(k as u64)) {
                    return Ok(ranking);
                }
                let mut start = 0;
                for (&query, &count) in queries.iter().zip(&ranking.row_counts) {
                    let count = count as usize;
                    row_counts[query] = count;
                    if count == k {
                        pending.push(query);
                    } else {
                        complete.push((query, copy_query_rows(&ranking, &request, start, count)));
                    }
                    start += count;
                }
                check_row_counts(&row_counts)?;
            }
        }
        reserve_rows(2 * row_counts.iter().sum::<usize>())?;
        complete.sort_unstable_by_key(|&(query, _)| query);
        let rankings = complete.into_iter().map(|(_, ranking)| ranking).collect_vec();
        run_bulk_computation(true, move || Ok(Ranking::concat(&rankings))).await
    }
}

/// Returns the ranking of the one query that has `count` rows from `start` on.
fn copy_query_rows(
    ranking: &Ranking,
    request: &RankRequest,
    start: usize,
    count: usize,
) -> Ranking {
    let addresses =
        if request.columns.is_empty() { &[] } else { &ranking.addresses[start..][..count] };
    Ranking {
        row_counts: vec![count as u64],
        scores: ranking.scores.slice(start, count),
        ids: ranking.ids.slice(start..start + count),
        addresses: addresses.to_vec(),
        rows: None,
    }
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
