//! One query's threshold and best rows, shared by all threads and segments.

use std::ops::RangeBounds;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::{cmp, mem};

use parking_lot::Mutex;
use rayon::prelude::*;

use super::rescore::{rescore_candidates, select_best_hits};
use crate::memory::{prefetch_elements, retain_branchless};
use crate::{Hit, Kernel, ScanQuery};

/// Rescoring is split among threads in parts of this many rows.
const RESCORE_PART_ROWS: usize = 4096;
const MAX_RESERVED_CANDIDATES: usize = 1 << 20;
/// For more hits, a sample gives as good a threshold as a seed, for less.
pub const MAX_SEEDED_K: usize = 256;
/// After this many rows a threshold rises slowly, and a count would only contend for its cache line.
const MAX_COUNTED_ROWS: usize = 1 << 18;
const PIVOT_SAMPLE_SIZE: usize = 64;
/// A thread hands over its candidates in batches of at most this size.
const MAX_BUFFERED_CANDIDATES: usize = 64;

/// A row that has a bound but no exact score yet.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub upper_bound: f64,
    pub target_index: u32,
    pub position: u32,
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
pub struct Collector {
    pub query: ScanQuery,
    k: usize,
    kernel: Kernel,
    mode: Mode,
    /// The bits of an `f64` that never decreases.
    threshold: AtomicU64,
    /// Boxed, so that locking it does not invalidate the cache line of `threshold`.
    state: Box<Mutex<State>>,
    /// The segments that have offered it a seed.
    pub seed_count: AtomicUsize,
    /// About the matching rows of its completed scans. It stops counting at [`MAX_COUNTED_ROWS`].
    scanned_row_count: AtomicUsize,
}

#[derive(Default)]
struct State {
    candidates: Vec<Candidate>,
    /// The candidates' lower estimates that may exceed the threshold.
    lower_estimates: Vec<f64>,
    /// The same for the rows of the seed, which the scan will find again.
    seed_estimates: Vec<f64>,
    hits: Vec<Hit>,
}

impl Collector {
    /// Creates a collector of the best `k` rows of `query`. `k` is positive.
    pub fn new(kernel: Kernel, k: usize, query: ScanQuery, mode: Mode) -> Self {
        let threshold = AtomicU64::new(get_min_score(&query).to_bits());
        let (state, seed_count, scanned_row_count) = Default::default();
        Self { query, k, kernel, mode, threshold, state, seed_count, scanned_row_count }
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

    /// Returns whether any estimate or score has raised the threshold.
    pub fn has_threshold(&self) -> bool {
        self.get_threshold() > get_min_score(&self.query)
    }

    pub fn get_scanned_row_count(&self) -> usize {
        self.scanned_row_count.load(Ordering::Relaxed)
    }

    pub fn add_scanned_rows(&self, row_count: usize) {
        if self.get_scanned_row_count() < MAX_COUNTED_ROWS {
            self.scanned_row_count.fetch_add(row_count, Ordering::Relaxed);
        }
    }

    /// Returns how many candidates to pass to [`Self::add_candidates`] at once. A call costs cache
    /// misses, but buffered estimates delay the threshold.
    pub fn get_batch_size(&self) -> usize {
        match self.mode {
            Mode::Sampling => MAX_BUFFERED_CANDIDATES,
            _ => MAX_BUFFERED_CANDIDATES.min(1 + self.k / 5),
        }
    }

    /// Adds `candidates`, and the scores that each almost certainly reaches. The collector's memory
    /// stays proportional to `k`.
    pub fn add_candidates(
        &self,
        candidates: impl ExactSizeIterator<Item = Candidate>,
        lower_estimates: impl Iterator<Item = f64>,
    ) {
        if candidates.len() == 0 {
            return;
        }
        let (mut lower_estimates, threshold): (Vec<f64>, _) =
            (lower_estimates.collect(), self.get_threshold());
        retain_branchless(&mut lower_estimates, |estimate| estimate > threshold);
        let mut state = self.state.lock();
        if self.mode != Mode::Exact {
            state.lower_estimates.extend(lower_estimates);
            if state.lower_estimates.len() >= self.k.saturating_add(self.k / 8) {
                self.apply_estimates(&mut state.lower_estimates);
            }
        }
        let max_retained_count = match self.mode {
            Mode::Sampling => return,
            Mode::Speculative => self.k.saturating_mul(6).saturating_add(512),
            Mode::Exact => self.k,
        };
        if state.candidates.capacity() == 0 {
            // Few queries have more, and reserving them avoids repeated copies.
            state.candidates.reserve(self.k.saturating_mul(4).clamp(256, MAX_RESERVED_CANDIDATES));
        }
        let is_full = candidates.len() > state.candidates.spare_capacity_mut().len();
        if is_full {
            retain_candidates(&mut state.candidates, self.get_threshold()..);
            let extra_count = state.candidates.len() / 4 + candidates.len();
            state.candidates.reserve(extra_count);
        }
        prefetch_elements(&state.candidates.spare_capacity_mut()[..candidates.len()]);
        state.candidates.extend(candidates);
        // Bounds cannot separate ties and near-ties. Exact scores and IDs can.
        if is_full && state.candidates.len() > max_retained_count {
            let mut retained = mem::take(&mut state.candidates);
            drop(state);
            retain_candidates(&mut retained, self.get_threshold()..);
            let hits = self.rescore(&retained);
            self.merge_hits(&mut self.state.lock().hits, hits);
        }
    }

    /// Returns whether the rows of the best clusters may give a better threshold than it has.
    pub fn needs_seed(&self) -> bool {
        self.mode == Mode::Speculative && self.k <= MAX_SEEDED_K
    }

    /// Adds the scores that some matching rows almost certainly reach. No call may repeat a row.
    pub fn add_seed_estimates(&self, mut estimates: Vec<f64>) {
        let threshold = self.get_threshold();
        retain_branchless(&mut estimates, |estimate| estimate > threshold);
        if !estimates.is_empty() {
            let seed_estimates = &mut self.state.lock().seed_estimates;
            seed_estimates.extend(estimates);
            self.apply_estimates(seed_estimates);
        }
    }

    /// Returns the threshold that all candidates so far justify.
    pub fn estimate_threshold(&self) -> f64 {
        self.apply_estimates(&mut self.state.lock().lower_estimates);
        self.get_threshold()
    }

    /// Returns the result of a complete scan, or `None` if the threshold may have excluded a part.
    /// It may be called only once.
    pub fn take_hits(&self) -> Option<Vec<Hit>> {
        let State { mut candidates, mut hits, mut lower_estimates, .. } =
            mem::take(&mut *self.state.lock());
        self.apply_estimates(&mut lower_estimates);
        retain_candidates(&mut candidates, self.get_threshold()..);
        candidates.extend(list_unencoded_rows(&self.query));
        // The exact scores of the most promising candidates discard most of the others.
        let pivot = estimate_pivot(&candidates, self.k.midpoint(candidates.len()));
        let mut promising = candidates.clone();
        retain_candidates(&mut promising, pivot..);
        self.merge_hits(&mut hits, self.rescore(&promising));
        retain_candidates(&mut candidates, self.get_threshold()..pivot);
        self.merge_hits(&mut hits, self.rescore(&candidates));
        // Every hit reaches the threshold, and every discarded row is below it.
        let is_verified = hits.len() == self.k || !self.has_threshold();
        assert!(is_verified || self.mode != Mode::Exact, "exact thresholds always verify");
        is_verified.then_some(hits)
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

    /// Returns the best `k` hits of `candidates` that reach the threshold, in rank order.
    fn rescore(&self, candidates: &[Candidate]) -> Vec<Hit> {
        let threshold = self.get_threshold();
        let rescore_part = |part| rescore_candidates(self.kernel, &self.query, part, threshold);
        let hits = match candidates.len() <= 4 * RESCORE_PART_ROWS {
            true => rescore_part(candidates),
            false => candidates.par_chunks(RESCORE_PART_ROWS).flat_map_iter(rescore_part).collect(),
        };
        select_best_hits(&self.query, &hits, self.k)
    }

    /// Leaves in `hits` the best `k` of two sorted lists that reach the threshold.
    fn merge_hits(&self, hits: &mut Vec<Hit>, mut new_hits: Vec<Hit>) {
        if hits.is_empty() {
            *hits = new_hits;
        } else if !new_hits.is_empty() {
            hits.append(&mut new_hits);
            // The stable sort merges sorted runs in linear time.
            hits.sort_by(|left, right| self.query.compare_hits(left, right));
            hits.truncate(self.k);
        }
        if let Some(kth) = hits.get(self.k - 1) {
            self.raise_threshold(kth.score);
        }
        let threshold = self.get_threshold();
        hits.truncate(hits.partition_point(|hit| hit.score >= threshold));
    }
}

/// Keeps the `candidates` whose upper bounds are in `range`.
fn retain_candidates(candidates: &mut Vec<Candidate>, range: impl RangeBounds<f64>) {
    retain_branchless(candidates, |candidate| range.contains(&candidate.upper_bound));
}

/// Returns an upper bound that about `count` of `candidates` reach.
fn estimate_pivot(candidates: &[Candidate], count: usize) -> f64 {
    let stride = candidates.len().div_ceil(PIVOT_SAMPLE_SIZE).max(1);
    let mut bounds: Vec<f64> =
        candidates.iter().step_by(stride).map(|candidate| candidate.upper_bound).collect();
    match count < candidates.len() {
        true => {
            *bounds
                .select_nth_unstable_by(count / stride, |&left, &right| {
                    compare_descending(left, right)
                })
                .1
        }
        false => f64::NEG_INFINITY,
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
        let targets = Arc::new([ScanTarget::new(index)]);
        let query = ScanQuery { vector: vec![1.0], k: 3, min_score: None, targets };
        let collector = Collector::new(Kernel::get_default(), 3, query, Mode::Speculative);
        for position in 0..row_count as u32 {
            let candidate = Candidate { upper_bound: 1.5, target_index: 0, position };
            collector.add_candidates([candidate].into_iter(), [0.5].into_iter());
            let state = collector.state.lock();
            assert!(state.candidates.len() + state.hits.len() < 2_000);
        }
        let ids: Vec<i64> = collector.take_hits().unwrap().iter().map(|hit| hit.id).collect();
        assert_eq!(ids, [0, 1, 2]);
    }
}
