//! Checks the count, the order and the uniqueness of an answer's rows.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use arrow::array::{Float64Array, Int64Array, RecordBatch, UInt32Array};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use crate::dataset::get_column;
use crate::random::RandomKey;
use crate::workload::Search;

/// A few bytes that identify the IDs and scores of one query's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RankingDigest {
    pub row_count: u64,
    hash: u64,
    last_score: f64,
    last_id: i64,
}

impl RankingDigest {
    pub fn add_row(self, score: f64, id: i64) -> Self {
        let hash = RandomKey(self.hash ^ score.to_bits()).derive_key(id as u64).0;
        Self { row_count: self.row_count + 1, hash, last_score: score, last_id: id }
    }
}

/// Follows one answer. A strict order excludes repeated rows, unless an ID appears with the scores
/// of two generations, which [`check_rows`](super::check_rows) reports as a mix of snapshots.
pub struct OrderChecker {
    rows_per_query: u64,
    /// The positions in the whole result of the rows that have yet to arrive.
    remaining_rows: Range<u64>,
    digests: Vec<RankingDigest>,
}

impl OrderChecker {
    /// `row_counts` is the count that the server announced for each query.
    pub fn new(search: &Search, row_counts: &[u64]) -> Result<Self> {
        let (query_count, k) = (search.vectors.len(), search.k as u64);
        ensure!(
            row_counts.len() == query_count && row_counts.iter().all_equal() && row_counts[0] <= k,
            "row_counts is {row_counts:?} for {query_count} queries with k = {k}"
        );
        Ok(Self {
            rows_per_query: row_counts[0],
            remaining_rows: 0..row_counts[0] * query_count as u64,
            digests: vec![RankingDigest::default(); query_count],
        })
    }

    /// Expects only the queries with these indexes.
    pub fn select_queries(&mut self, Range { start, end }: Range<u64>) {
        self.remaining_rows = start * self.rows_per_query..end * self.rows_per_query;
    }

    pub fn check_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let expected_count = self.remaining_rows.end;
        for (&query_index, &rank, &score, &id) in izip!(
            get_column::<UInt32Array>(batch, "_query_index")?.values(),
            get_column::<UInt32Array>(batch, "_rank")?.values(),
            get_column::<Float64Array>(batch, "_score")?.values(),
            get_column::<Int64Array>(batch, "id")?.values(),
        ) {
            let Some(position) = self.remaining_rows.next() else {
                bail!("the answer has more than {expected_count} rows");
            };
            let actual = (u64::from(query_index), u64::from(rank));
            let expected = (position / self.rows_per_query, position % self.rows_per_query);
            ensure!(
                actual == expected,
                "row {id} has query index and rank {actual:?}; expected {expected:?}"
            );
            let digest = &mut self.digests[query_index as usize];
            let RankingDigest { last_score, last_id, .. } = *digest;
            ensure!(
                rank == 0 || score < last_score || (score == last_score && id > last_id),
                "row {id} with score {score} is out of order after row {last_id} with score {last_score}"
            );
            *digest = digest.add_row(score, id);
        }
        Ok(())
    }

    /// Checks a stream that ended without an error.
    pub fn check_end(&self) -> Result<()> {
        let Range { start: actual, end: expected } = self.remaining_rows;
        ensure!(actual == expected, "the answer ended after {actual} of {expected} rows");
        Ok(())
    }

    /// Lists the index and the digest of each query whose rows have all arrived.
    pub fn list_complete_digests(&self) -> impl Iterator<Item = (usize, RankingDigest)> {
        let digests = self.digests.iter().copied().enumerate();
        digests.filter(|(_, digest)| digest.row_count == self.rows_per_query)
    }
}
