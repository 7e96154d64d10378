//! Exact scores for the rows that no bound could discard.

use std::{array, mem};

use rayon::prelude::*;

use super::collector::Candidate;
use super::metrics::RESCORED_ROWS;
use crate::kernel::{ExactQuery, SCORE_LANES};
use crate::memory::{LINE_BYTES, prefetch_element};
use crate::{Hit, Kernel, ScanQuery};

/// The number of groups of rows by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
/// The hardware prefetcher takes over in longer rows.
const MAX_PREFETCHED_VALUES: usize = 256;

const MIN_PARALLEL_SORT_HITS: usize = 16_384;

/// Returns the hits of the `candidates` that score at least `threshold`, without their IDs.
pub fn rescore_candidates(
    kernel: Kernel,
    query: &ScanQuery,
    candidates: &[Candidate],
    threshold: f64,
) -> Vec<Hit> {
    let Some(last) = candidates.last() else { return Vec::new() };
    RESCORED_ROWS.inc_by(candidates.len() as u64);
    let exact_query = ExactQuery::new(query.targets[0].index.metric, &query.vector);
    let get_index = |candidate: &Candidate| &query.targets[candidate.target_index as usize].index;
    let start_loading = |group_index: usize| {
        let vectors = array::from_fn(|lane| {
            let candidate = candidates.get(group_index * SCORE_LANES + lane).unwrap_or(last);
            get_index(candidate).get_vector(candidate.position as usize)
        });
        prefetch_vectors(vectors);
        vectors
    };
    let mut loading_groups: [_; PREFETCH_DISTANCE] = array::from_fn(start_loading);
    let mut hits = Vec::with_capacity(candidates.len());
    for (group_index, group) in candidates.chunks(SCORE_LANES).enumerate() {
        let upcoming = start_loading(group_index + PREFETCH_DISTANCE);
        let vectors = mem::replace(&mut loading_groups[group_index % PREFETCH_DISTANCE], upcoming);
        for (candidate, score) in group.iter().zip(kernel.score_rows(&exact_query, vectors)) {
            let Candidate { target_index, position, .. } = *candidate;
            let kept_count = hits.len() + usize::from(score >= threshold);
            // Pushing and truncating avoids an unpredictable branch.
            hits.push(Hit { score, id: 0, target_index, position });
            hits.truncate(kept_count);
        }
    }
    hits
}

/// Returns the best `k` of `hits` in rank order, with their IDs.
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
    // Without a branch in this loop, the cache misses on the IDs overlap.
    let load_id = |hit: Hit| Hit {
        id: query.targets[hit.target_index as usize].index.ids[hit.position as usize],
        ..hit
    };
    let mut best: Vec<Hit> =
        keys.iter().map(|key| load_id(hits[(key & index_mask) as usize])).collect();
    for near_ties in
        best.chunk_by_mut(|left, right| left.score.to_bits() ^ right.score.to_bits() <= index_mask)
    {
        near_ties.sort_unstable_by(Hit::compare_rank);
    }
    best.truncate(k);
    best
}

/// Interleaves the rows, so that their page table walks overlap.
fn prefetch_vectors(vectors: [&[f32]; SCORE_LANES]) {
    let length = vectors[0].len().min(MAX_PREFETCHED_VALUES);
    for index in (0..length).step_by(LINE_BYTES / size_of::<f32>()).chain([length - 1]) {
        vectors.iter().for_each(|vector| prefetch_element(vector, index));
    }
}
