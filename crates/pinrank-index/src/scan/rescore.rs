//! Exact scores for the rows that no bound could discard.

use std::{array, mem};

use rayon::prelude::*;

use super::collector::Candidate;
use super::metrics::RESCORED_ROWS;
use crate::kernel::{ExactQuery, SCORE_LANES};
use crate::memory::prefetch_element;
use crate::{Hit, Kernel, ScanQuery, VectorSource};

/// The number of groups of rows by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
/// The most vectors that are read from outside memory at once.
const MAX_READ_ROW_COUNT: usize = 1024;
const MIN_PARALLEL_SORT_HITS: usize = 16_384;

/// Returns the hits of the `candidates` that score at least `threshold`.
pub fn rescore_candidates(
    kernel: Kernel,
    query: &ScanQuery,
    candidates: &[Candidate],
    threshold: f64,
) -> Vec<Hit> {
    let Some(first) = candidates.first() else { return Vec::new() };
    RESCORED_ROWS.inc_by(candidates.len() as u64);
    let get_index = |candidate: &Candidate| &query.targets[candidate.target_index as usize].index;
    let exact_query = &ExactQuery::new(get_index(first).metric, &query.vector);
    let get_vector =
        |candidate: &Candidate| get_index(candidate).get_vector(candidate.position as usize);
    let is_in_memory =
        |candidate: &Candidate| matches!(get_index(candidate).vectors, VectorSource::Memory(_));
    if candidates.iter().all(is_in_memory) {
        let get_vector = |index| get_vector(&candidates[index]);
        return score_candidates(kernel, (query, exact_query), candidates, get_vector, threshold);
    }
    let mut candidates = candidates.to_vec();
    candidates.sort_unstable_by_key(|candidate| (candidate.target_index, candidate.position));
    let (dimension, mut components, mut hits) = (query.vector.len(), Vec::new(), Vec::new());
    let targets = candidates.chunk_by(|left, right| left.target_index == right.target_index);
    for candidates in targets.flat_map(|target| target.chunks(MAX_READ_ROW_COUNT)) {
        let reader = match &get_index(&candidates[0]).vectors {
            VectorSource::Reader(reader) => Some(reader),
            VectorSource::Memory(_) => None,
        };
        if let Some(reader) = reader {
            let positions = Vec::from_iter(candidates.iter().map(|candidate| candidate.position));
            components.resize(positions.len() * dimension, 0.0);
            if reader.read_vectors(&positions, &mut components).is_err() {
                // The result is invalid, as `SegmentIndex::has_failed_read` reports. It must still
                // reach its threshold, so that the query is not scanned again.
                hits.extend(candidates.iter().map(
                    |&Candidate { target_index, position, .. }| Hit {
                        score: f64::MAX,
                        id: 0,
                        target_index,
                        position,
                    },
                ));
                continue;
            }
        }
        let get_vector = |index: usize| match reader {
            Some(_) => &components[index * dimension..][..dimension],
            None => get_vector(&candidates[index]),
        };
        hits.extend(score_candidates(
            kernel,
            (query, exact_query),
            candidates,
            get_vector,
            threshold,
        ));
    }
    hits
}

/// Like [`rescore_candidates`], given the vector of the candidate at each index.
fn score_candidates<'a>(
    kernel: Kernel,
    (query, exact_query): (&ScanQuery, &ExactQuery),
    candidates: &[Candidate],
    get_vector: impl Fn(usize) -> &'a [f32],
    threshold: f64,
) -> Vec<Hit> {
    let get_integer_ids = |candidate: &Candidate| {
        query.targets[candidate.target_index as usize].index.ids.as_integers().unwrap_or_default()
    };
    // Touching the rows of a group together overlaps their page table walks.
    let start_loading = |group_index: usize| {
        array::from_fn(|lane| {
            let index = (group_index * SCORE_LANES + lane).min(candidates.len() - 1);
            let (candidate, vector) = (&candidates[index], get_vector(index));
            prefetch_element(get_integer_ids(candidate), candidate.position as usize);
            prefetch_element(vector, 0);
            vector
        })
    };
    let mut loading_groups: [_; PREFETCH_DISTANCE] = array::from_fn(start_loading);
    let mut hits = Vec::with_capacity(candidates.len());
    for (group_index, group) in candidates.chunks(SCORE_LANES).enumerate() {
        let upcoming = start_loading(group_index + PREFETCH_DISTANCE);
        let vectors = mem::replace(&mut loading_groups[group_index % PREFETCH_DISTANCE], upcoming);
        for (candidate, score) in group.iter().zip(kernel.score_rows(
            exact_query,
            vectors,
            &loading_groups[(group_index + 1) % PREFETCH_DISTANCE],
        )) {
            let Candidate { target_index, position, .. } = *candidate;
            let kept_count = hits.len() + usize::from(score >= threshold);
            // Pushing and truncating avoids an unpredictable branch.
            hits.push(Hit {
                score,
                id: get_integer_ids(candidate).get(position as usize).copied().unwrap_or(0),
                target_index,
                position,
            });
            hits.truncate(kept_count);
        }
    }
    hits
}

/// Returns the best `k` of `hits` in rank order.
pub fn select_best_hits(query: &ScanQuery, hits: &[Hit], k: usize) -> Vec<Hit> {
    // Integers sort several times faster than hits. A key's high bits ascend as the score descends,
    // and its low bits are the hit's index.
    let index_mask = hits.len().next_power_of_two() as u64 - 1;
    let create_key = |(hit, index): (&Hit, u64)| {
        let bits = hit.score.to_bits();
        (bits ^ (!bits as i64 >> 63) as u64 >> 1) & !index_mask | index
    };
    let mut keys: Vec<u64> = hits.iter().zip(0..).map(create_key).collect();
    match keys.len() < MIN_PARALLEL_SORT_HITS {
        true => keys.sort_unstable(),
        false => keys.par_sort_unstable(),
    }
    let max_key = keys.get(k - 1).map_or(u64::MAX, |key| key | index_mask);
    keys.truncate(keys.partition_point(|&key| key <= max_key));
    let mut best: Vec<Hit> = keys.iter().map(|key| hits[(key & index_mask) as usize]).collect();
    for near_ties in
        best.chunk_by_mut(|left, right| left.score.to_bits() ^ right.score.to_bits() <= index_mask)
    {
        near_ties.sort_unstable_by(|left, right| query.compare_hits(left, right));
    }
    best.truncate(k);
    best
}
