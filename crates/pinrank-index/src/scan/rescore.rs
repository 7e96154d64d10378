//! Exact scores for the rows that no bound could discard.

use std::{array, mem};

use rayon::prelude::*;

use super::collector::Candidate;
use super::metrics::RESCORED_ROWS;
use crate::kernel::{ExactQuery, SCORE_LANES};
use crate::memory::prefetch_element;
use crate::{Hit, Kernel, ScanQuery};

/// The number of groups of rows by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
const MIN_PARALLEL_SORT_HITS: usize = 16_384;

/// Returns the hits of the `candidates` that score at least `threshold`.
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
    // Touching the rows of a group together overlaps their page table walks.
    let start_loading = |group_index: usize| {
        array::from_fn(|lane| {
            let candidate = candidates.get(group_index * SCORE_LANES + lane).unwrap_or(last);
            let (index, position) = (get_index(candidate), candidate.position as usize);
            prefetch_element(&index.ids, position);
            prefetch_element(index.get_vector(position), 0);
            index.get_vector(position)
        })
    };
    let mut loading_groups: [_; PREFETCH_DISTANCE] = array::from_fn(start_loading);
    let mut hits = Vec::with_capacity(candidates.len());
    for (group_index, group) in candidates.chunks(SCORE_LANES).enumerate() {
        let upcoming = start_loading(group_index + PREFETCH_DISTANCE);
        let vectors = mem::replace(&mut loading_groups[group_index % PREFETCH_DISTANCE], upcoming);
        for (candidate, score) in group.iter().zip(kernel.score_rows(
            &exact_query,
            vectors,
            &loading_groups[(group_index + 1) % PREFETCH_DISTANCE],
        )) {
            let Candidate { target_index, position, .. } = *candidate;
            let kept_count = hits.len() + usize::from(score >= threshold);
            // Pushing and truncating avoids an unpredictable branch.
            hits.push(Hit {
                score,
                id: get_index(candidate).ids[position as usize],
                target_index,
                position,
            });
            hits.truncate(kept_count);
        }
    }
    hits
}

/// Returns the best `k` of `hits` in rank order.
pub fn select_best_hits(hits: &[Hit], k: usize) -> Vec<Hit> {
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
        near_ties.sort_unstable_by(Hit::compare_rank);
    }
    best.truncate(k);
    best
}
