//! One query's threshold and best rows, shared by all threads and segments.

use std::mem;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rayon::prelude::*;

use super::rescore::rescore_candidates;
use crate::{Hit, Kernel, ScanQuery};

/// Rescoring is split among threads in parts of this many rows.
const RESCORE_PART_ROWS: usize = 2048;

/// A row that has bounds but no exact score yet.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub upper_bound: f64,
    pub lower_estimate: f64,
    pub target_index: u32,
    pub position: u32,
}

/// What may raise a collector's threshold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Thresholds {
    /// Estimates too, which defers rescoring to the end but may overshoot the k-th best score.
    Speculative,
    /// Only exact scores.
    Exact,
}

/// Invariant: a matching row that was scanned and is in neither `candidates` nor `hits` scores
/// below the threshold, or ranks after `k` of `hits`.
pub struct Collector<'a> {
    pub query: &'a ScanQuery,
    pub k: usize,
    kernel: Kernel,
    thresholds: Thresholds,
    /// The bits of an `f64` that never decreases.
    threshold: AtomicU64,
    /// Boxed, so that locking it does not invalidate the cache line of `threshold`.
    state: Box<Mutex<State>>,
}

#[derive(Default)]
struct State {
    candidates: Vec<Candidate>,
    /// The length of `candidates` after it was last pruned.
    retained_count: usize,
    hits: Vec<Hit>,
}

impl<'a> Collector<'a> {
    pub fn new(kernel: Kernel, query: &'a ScanQuery, k: usize, thresholds: Thresholds) -> Self {
        for target in query.targets.iter() {
            assert_eq!(target.index.dimension, query.vector.len(), "dimensions must be equal");
            assert_eq!(target.index.metric, query.targets[0].index.metric, "metrics must be equal");
        }
        let threshold = AtomicU64::new(get_min_score(query).to_bits());
        Self { query, k, kernel, thresholds, threshold, state: Box::default() }
    }

    /// Returns the score below which rows are discarded.
    pub fn get_threshold(&self) -> f64 {
        f64::from_bits(self.threshold.load(Ordering::Relaxed))
    }

    pub fn raise_threshold(&self, score: f64) {
        let raise = |bits| (score > f64::from_bits(bits)).then_some(score.to_bits());
        // An error only means that the threshold is already at least `score`.
        let _ = self.threshold.fetch_update(Ordering::Relaxed, Ordering::Relaxed, raise);
    }

    /// Drains `candidates` into the collector, whose memory stays proportional to `k`.
    pub fn add_candidates(&self, candidates: &mut Vec<Candidate>) {
        if candidates.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        state.candidates.append(candidates);
        if state.candidates.len() < self.k.max(state.retained_count * 3 / 2) {
            return;
        }
        self.prune_candidates(&mut state);
        // Bounds cannot separate ties and near-ties. Exact scores and IDs can.
        let max_retained_count = match self.thresholds {
            Thresholds::Speculative => self.k.saturating_mul(8).saturating_add(1024),
            Thresholds::Exact => self.k,
        };
        if state.retained_count > max_retained_count {
            let retained = mem::take(&mut state.candidates);
            state.retained_count = 0;
            drop(state);
            let hits = self.rescore(&retained);
            self.merge_hits(&mut self.state.lock().hits, hits);
        }
    }

    /// Returns the threshold that all candidates so far justify.
    pub fn into_threshold(self) -> f64 {
        self.prune_candidates(&mut self.state.lock());
        self.get_threshold()
    }

    /// Returns the result of a complete scan, or `None` if the threshold may have excluded a part.
    pub fn into_hits(self) -> Option<Vec<Hit>> {
        if self.k == 0 {
            return Some(Vec::new());
        }
        let State { mut candidates, mut hits, .. } = mem::take(&mut *self.state.lock());
        self.merge_hits(&mut hits, self.rescore(&list_unencoded_rows(self.query)));
        // The exact scores of the `k` most promising candidates discard most of the others.
        let split_index = self.k.min(candidates.len());
        if split_index < candidates.len() {
            candidates.select_nth_unstable_by(split_index, |left, right| {
                right.upper_bound.total_cmp(&left.upper_bound)
            });
        }
        for round in [&candidates[..split_index], &candidates[split_index..]] {
            let parts = round.par_chunks(RESCORE_PART_ROWS).map(|part| self.rescore(part));
            self.merge_hits(&mut hits, parts.collect::<Vec<_>>().concat());
        }
        // Every hit reaches the threshold, and every discarded row is below it.
        let is_verified = hits.len() == self.k || self.get_threshold() == get_min_score(self.query);
        is_verified.then(|| {
            hits.sort_unstable_by(Hit::compare_rank);
            hits
        })
    }

    fn prune_candidates(&self, state: &mut State) {
        let candidates = &mut state.candidates;
        if self.thresholds == Thresholds::Speculative && candidates.len() >= self.k {
            let (_, kth, _) = candidates.select_nth_unstable_by(self.k - 1, |left, right| {
                right.lower_estimate.total_cmp(&left.lower_estimate)
            });
            self.raise_threshold(kth.lower_estimate);
        }
        let threshold = self.get_threshold();
        candidates.retain(|candidate| candidate.upper_bound >= threshold);
        state.retained_count = candidates.len();
    }

    fn rescore(&self, candidates: &[Candidate]) -> Vec<Hit> {
        rescore_candidates(self.kernel, self.query, candidates, self.get_threshold())
    }

    /// Leaves in `hits` the best `k` of both lists that reach the threshold.
    fn merge_hits(&self, hits: &mut Vec<Hit>, mut new_hits: Vec<Hit>) {
        hits.append(&mut new_hits);
        if hits.len() >= self.k {
            let (_, kth, _) = hits.select_nth_unstable_by(self.k - 1, Hit::compare_rank);
            self.raise_threshold(kth.score);
            hits.truncate(self.k);
        }
        let threshold = self.get_threshold();
        hits.retain(|hit| hit.score >= threshold);
    }
}

fn get_min_score(query: &ScanQuery) -> f64 {
    match query.min_score {
        None => f64::NEG_INFINITY,
        // No score is at least NaN.
        Some(score) if score.is_nan() => f64::INFINITY,
        Some(score) => score,
    }
}

/// Returns the matching rows of the segments that are too small to have codes.
fn list_unencoded_rows(query: &ScanQuery) -> Vec<Candidate> {
    let mut candidates = Vec::new();
    let targets = (0..).zip(query.targets.iter());
    for (target_index, target) in targets.filter(|(_, target)| target.index.codes.is_none()) {
        let matches = (0..target.index.row_count()).filter(|&position| target.contains(position));
        candidates.extend(matches.map(|position| Candidate {
            upper_bound: f64::INFINITY,
            lower_estimate: f64::NEG_INFINITY,
            target_index,
            position: position as u32,
        }));
    }
    candidates
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pinrank_core::Metric;

    use super::*;
    use crate::{ScanTarget, SegmentIndex};

    #[test]
    fn a_tie_group_is_held_in_memory_proportional_to_k() {
        let row_count = 100_000;
        let ids = (0..row_count as i64).rev().collect();
        let index = Arc::new(SegmentIndex::build(Metric::Dot, 1, vec![1.0; row_count].into(), ids));
        let targets = Arc::new([ScanTarget { index, filter: None, live: None }]);
        let query = ScanQuery { vector: vec![1.0], k: 3, min_score: None, targets };
        let collector = Collector::new(Kernel::get_default(), &query, 3, Thresholds::Speculative);
        for position in 0..row_count as u32 {
            let candidate =
                Candidate { upper_bound: 1.5, lower_estimate: 0.5, target_index: 0, position };
            collector.add_candidates(&mut vec![candidate]);
            let state = collector.state.lock();
            assert!(state.candidates.len() + state.hits.len() < 2_000);
        }
        let ids: Vec<i64> = collector.into_hits().unwrap().iter().map(|hit| hit.id).collect();
        assert_eq!(ids, [0, 1, 2]);
    }
}
