//! One query's threshold and best rows, shared by all threads and segments.

use std::sync::atomic::{AtomicU64, Ordering};
use std::{cmp, mem};

use parking_lot::Mutex;
use rayon::prelude::*;

use super::rescore::rescore_candidates;
use crate::{Hit, Kernel, ScanQuery};

/// Rescoring is split among threads in parts of this many rows.
const RESCORE_PART_ROWS: usize = 4096;

/// A thread hands over its candidates in batches of at most this size.
const MAX_BUFFERED_CANDIDATES: usize = 64;
/// A typical candidate count at `k` = 1,000. Reserving it avoids repeated copies.
const MAX_RESERVED_CANDIDATES: usize = 4096;

/// A row that has a bound but no exact score yet.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub upper_bound: f64,
    pub target_index: u32,
    pub position: u32,
}

/// What one thread has found for one query and not yet handed to the collector.
#[derive(Clone, Default)]
pub struct CandidateBuffer {
    pub candidates: Vec<Candidate>,
    /// Scores that distinct rows almost certainly reach.
    pub lower_estimates: Vec<f64>,
}

/// What a collector keeps, and what raises its threshold.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// It keeps no rows, and only estimates the k-th best score.
    Sampling,
    /// Estimates raise it, which defers rescoring to the end but may overshoot the k-th best score.
    Speculative,
    /// Only exact scores raise it.
    Exact,
}

/// Invariant: a matching row that was scanned and is in neither `candidates` nor `hits` scores
/// below the threshold, or ranks after `k` of `hits`.
pub struct Collector<'a> {
    pub query: &'a ScanQuery,
    k: usize,
    kernel: Kernel,
    mode: Mode,
    /// The bits of an `f64` that never decreases.
    threshold: AtomicU64,
    /// Boxed, so that locking it does not invalidate the cache line of `threshold`.
    state: Box<Mutex<State>>,
}

#[derive(Default)]
struct State {
    candidates: Vec<Candidate>,
    /// The candidates' lower estimates that may exceed the threshold.
    lower_estimates: Vec<f64>,
    hits: Vec<Hit>,
}

impl<'a> Collector<'a> {
    pub fn new(kernel: Kernel, query: &'a ScanQuery, k: usize, mode: Mode) -> Self {
        for target in query.targets.iter() {
            assert_eq!(target.index.dimension, query.vector.len(), "dimensions must be equal");
            assert_eq!(target.index.metric, query.targets[0].index.metric, "metrics must be equal");
        }
        let threshold = AtomicU64::new(get_min_score(query).to_bits());
        Self { query, k, kernel, mode, threshold, state: Box::default() }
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

    /// Returns whether `buffer` is due for [`Self::add_candidates`]. A call costs cache misses,
    /// but buffered estimates delay the threshold.
    pub fn is_buffer_full(&self, buffer: &CandidateBuffer) -> bool {
        let max_estimate_count = self.k.min(4 + self.k / 8) / 2;
        buffer.candidates.len() >= MAX_BUFFERED_CANDIDATES
            || (self.mode != Mode::Sampling && buffer.lower_estimates.len() > max_estimate_count)
    }

    /// Drains `buffer` into the collector, whose memory stays proportional to `k`.
    pub fn add_candidates(&self, buffer: &mut CandidateBuffer) {
        if buffer.candidates.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        if self.mode != Mode::Exact {
            state.lower_estimates.extend(&buffer.lower_estimates);
            if state.lower_estimates.len() >= self.k.saturating_add(self.k / 8) {
                self.apply_estimates(&mut state.lower_estimates);
            }
        }
        buffer.lower_estimates.clear();
        let max_retained_count = match self.mode {
            Mode::Sampling => return buffer.candidates.clear(),
            Mode::Speculative => self.k.saturating_mul(6).saturating_add(512),
            Mode::Exact => self.k,
        };
        if state.candidates.capacity() == 0 {
            state.candidates.reserve(max_retained_count.min(MAX_RESERVED_CANDIDATES));
        }
        state.candidates.append(&mut buffer.candidates);
        if state.candidates.len() / 2 < max_retained_count {
            return;
        }
        self.prune_candidates(&mut state.candidates);
        // Bounds cannot separate ties and near-ties. Exact scores and IDs can.
        if state.candidates.len() > max_retained_count {
            let retained = mem::take(&mut state.candidates);
            drop(state);
            let hits = self.rescore(&retained);
            self.merge_hits(&mut self.state.lock().hits, hits);
        }
    }

    /// Returns the threshold that all candidates so far justify.
    pub fn into_threshold(self) -> f64 {
        self.apply_estimates(&mut self.state.lock().lower_estimates);
        self.get_threshold()
    }

    /// Returns the result of a complete scan, or `None` if the threshold may have excluded a part.
    pub fn into_hits(self) -> Option<Vec<Hit>> {
        if self.k == 0 {
            return Some(Vec::new());
        }
        let State { mut candidates, mut hits, .. } = mem::take(&mut *self.state.lock());
        self.merge_hits(&mut hits, self.rescore(&list_unencoded_rows(self.query)));
        self.prune_candidates(&mut candidates);
        // The exact scores of the `k` most promising candidates discard most of the others.
        let split_index = self.k.min(candidates.len());
        if split_index < candidates.len() {
            candidates.select_nth_unstable_by(split_index, |left, right| {
                compare_descending(left.upper_bound, right.upper_bound)
            });
        }
        for round in [&candidates[..split_index], &candidates[split_index..]] {
            let parts = round.par_chunks(RESCORE_PART_ROWS).map(|part| self.rescore(part));
            self.merge_hits(&mut hits, parts.collect::<Vec<_>>().concat());
        }
        // Every hit reaches the threshold, and every discarded row is below it.
        let is_verified = hits.len() == self.k || self.get_threshold() == get_min_score(self.query);
        is_verified.then(|| {
            sort_hits(&mut hits);
            hits
        })
    }

    /// Raises the threshold to the k-th best of `estimates`, and keeps only the better ones.
    fn apply_estimates(&self, estimates: &mut Vec<f64>) {
        if estimates.len() >= self.k {
            let (_, kth, _) = estimates.select_nth_unstable_by(self.k - 1, |&left, &right| {
                compare_descending(left, right)
            });
            self.raise_threshold(*kth);
            estimates.truncate(self.k - 1);
        }
    }

    fn prune_candidates(&self, candidates: &mut Vec<Candidate>) {
        let threshold = self.get_threshold();
        // Unlike `retain`, this has no branch to mispredict.
        let mut kept_count = 0;
        for index in 0..candidates.len() {
            let candidate = candidates[index];
            candidates[kept_count] = candidate;
            kept_count += usize::from(candidate.upper_bound >= threshold);
        }
        candidates.truncate(kept_count);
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

/// Orders scores, which are never NaN, with one comparison instruction.
fn compare_descending(left: f64, right: f64) -> cmp::Ordering {
    if left > right {
        cmp::Ordering::Less
    } else if left < right {
        cmp::Ordering::Greater
    } else {
        cmp::Ordering::Equal
    }
}

/// Sorting by score alone and then ordering the rare ties is faster than comparing ranks.
fn sort_hits(hits: &mut [Hit]) {
    hits.sort_unstable_by(|left, right| compare_descending(left.score, right.score));
    for ties in hits.chunk_by_mut(|left, right| left.score == right.score) {
        ties.sort_unstable_by(Hit::compare_rank);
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
        let collector = Collector::new(Kernel::get_default(), &query, 3, Mode::Speculative);
        for position in 0..row_count as u32 {
            let candidate = Candidate { upper_bound: 1.5, target_index: 0, position };
            collector.add_candidates(&mut CandidateBuffer {
                candidates: vec![candidate],
                lower_estimates: vec![0.5],
            });
            let state = collector.state.lock();
            assert!(state.candidates.len() + state.hits.len() < 2_000);
        }
        let ids: Vec<i64> = collector.into_hits().unwrap().iter().map(|hit| hit.id).collect();
        assert_eq!(ids, [0, 1, 2]);
    }
}
