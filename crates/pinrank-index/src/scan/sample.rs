//! The stratified row sample from which thresholds are guessed.

use std::ops::Range;

use super::collector::MAX_SEEDED_K;
use crate::{ScanQuery, ScanTarget};

const MIN_TOTAL_K: usize = 512;
/// A sample is a further reading of every segment. It pays for queries that can get a seed only if
/// this many share it.
const MIN_SEEDED_QUERIES: usize = 16;

/// One row from each run of `stride` slots.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sample {
    /// A power of two.
    pub stride: usize,
}

impl Sample {
    /// Returns a sample that is denser the more `queries` of a request share its cache misses, or
    /// `None` if they do not pay for gathering it with their masks.
    pub fn for_request<'a>(queries: impl ExactSizeIterator<Item = &'a ScanQuery>) -> Option<Self> {
        let query_count = queries.len();
        let (total_k, max_k) = queries
            .fold((0, 0), |(sum, max), query| (query.k.saturating_add(sum), query.k.max(max)));
        (total_k >= MIN_TOTAL_K && (max_k > MAX_SEEDED_K || query_count >= MIN_SEEDED_QUERIES))
            .then(|| Self { stride: (1024 / query_count.isqrt()).next_power_of_two() })
    }

    /// Returns the rank in the sample whose score is a likely lower bound of the query's k-th best
    /// score, or `None` if sampling would not pay.
    pub fn choose_rank(self, query: &ScanQuery) -> Option<usize> {
        // The number of sampled rows among the best `k` is at most Poisson-dispersed. It reaches
        // this rank for at most about 1 query in 10,000.
        let mean = query.k as f64 / self.stride as f64;
        let rank = (mean + 4.0 * mean.sqrt() + 3.0).floor();
        let estimate_matches =
            |target: &ScanTarget| target.estimate_density() * target.index.row_count() as f64;
        let match_count: f64 = query.targets.iter().map(estimate_matches).sum();
        (4.0 * rank <= (query.k as f64).min(match_count / self.stride as f64))
            .then_some(rank as usize)
    }

    /// Returns the sampled slots in `range` of one target. Ordered segments have their best rows in
    /// similar slots, so each target has other offsets.
    pub fn list_slots(self, target_index: u32, range: Range<usize>) -> impl Iterator<Item = usize> {
        let strata = range.start / self.stride..range.end.div_ceil(self.stride);
        let choose_slot = move |stratum: usize| {
            // Fibonacci hashing keeps the sample from aligning with periodic data.
            let hash =
                (stratum as u64 + u64::from(target_index)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            stratum * self.stride + (hash >> (u64::BITS - self.stride.ilog2())) as usize
        };
        strata.map(choose_slot).filter(move |slot| range.contains(slot))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pinrank_core::Metric;

    use super::*;
    use crate::scan::metrics::THRESHOLD_RETRIES;
    use crate::{Scanner, SegmentIndex};

    #[test]
    fn the_first_slot_is_sampled_in_its_share_of_the_targets() {
        let sample = Sample { stride: 64 };
        let is_sampled = |&target_index: &u32| sample.list_slots(target_index, 0..1).count() == 1;
        assert!((5..=15).contains(&(0..640).filter(is_sampled).count()));
    }

    #[test]
    fn a_sample_of_only_the_best_rows_causes_an_exact_retry() {
        let sample = Sample { stride: 1024 };
        let (row_count, k) = (100 * sample.stride, MIN_TOTAL_K);
        let mut values: Vec<f32> = (0..row_count).map(|position| position as f32).collect();
        sample.list_slots(0, 0..row_count).for_each(|position| values[position] += 1e6);
        let ids = (0..row_count as i64).collect();
        let index = Arc::new(SegmentIndex::build(Metric::Dot, 1, values.clone().into(), ids));
        let targets = Arc::new([ScanTarget::new(index)]);
        let query = ScanQuery { vector: vec![1.0], k, min_score: None, targets };

        let retry_count = THRESHOLD_RETRIES.get();
        let hits = Scanner::new(2).rank(&[query]).remove(0);

        assert!(THRESHOLD_RETRIES.get() > retry_count);
        values.sort_by(|left, right| right.total_cmp(left));
        assert_eq!(hits.iter().map(|hit| hit.score as f32).collect::<Vec<_>>(), values[..k]);
    }
}
