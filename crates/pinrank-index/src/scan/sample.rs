//! The stratified row sample from which thresholds are guessed.

use std::ops::Range;

use crate::{ScanQuery, ScanTarget};

/// The sample has one row from each run of this many positions.
pub const SAMPLE_STRIDE: usize = 128;

/// Returns the rank in the sample whose score is a likely lower bound of the query's k-th best
/// score, or `None` if sampling would not pay.
pub fn choose_rank(query: &ScanQuery) -> Option<usize> {
    // The number of sampled rows among the best `k` is at most Poisson-dispersed. It reaches this
    // rank for fewer than 1 query in 10,000.
    let mean = query.k as f64 / SAMPLE_STRIDE as f64;
    let rank = (mean + 4.0 * mean.sqrt() + 3.0) as usize;
    let estimate_matches =
        |target: &ScanTarget| target.estimate_density() * target.index.row_count() as f64;
    let match_count: f64 = query.targets.iter().map(estimate_matches).sum();
    let is_selective = 4.0 * rank as f64 <= match_count / SAMPLE_STRIDE as f64;
    (is_selective && 4 * rank <= query.k).then_some(rank)
}

/// Returns the sampled positions in `range`.
pub fn sample_positions(range: Range<usize>) -> impl Iterator<Item = usize> {
    let strata = range.start / SAMPLE_STRIDE..range.end.div_ceil(SAMPLE_STRIDE);
    let choose_position = |stratum: usize| {
        // Fibonacci hashing keeps the sample from aligning with periodic data.
        let hash = (stratum as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        stratum * SAMPLE_STRIDE + (hash >> (u64::BITS - SAMPLE_STRIDE.ilog2())) as usize
    };
    strata.map(choose_position).filter(move |position| range.contains(position))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pinrank_core::Metric;

    use super::*;
    use crate::scan::metrics::THRESHOLD_RETRIES;
    use crate::{Scanner, SegmentIndex};

    #[test]
    fn a_sample_of_only_the_best_rows_causes_an_exact_retry() {
        let row_count = 100 * SAMPLE_STRIDE;
        let mut values: Vec<f32> = (0..row_count).map(|position| position as f32).collect();
        sample_positions(0..row_count).for_each(|position| values[position] += 1e5);
        let ids = (0..row_count as i64).collect();
        let index = Arc::new(SegmentIndex::build(Metric::Dot, 1, values.clone().into(), ids));
        let targets = Arc::new([ScanTarget { index, filter: None, live: None }]);
        let query = ScanQuery { vector: vec![1.0], k: 200, min_score: None, targets };

        let retry_count = THRESHOLD_RETRIES.get();
        let hits = Scanner::new(2).rank(&[query]).remove(0);

        assert!(THRESHOLD_RETRIES.get() > retry_count);
        values.sort_by(|left, right| right.total_cmp(left));
        assert_eq!(hits.iter().map(|hit| hit.score as f32).collect::<Vec<_>>(), values[..200]);
    }
}
