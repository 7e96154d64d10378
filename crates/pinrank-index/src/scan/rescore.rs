//! Exact scores for the rows that no bound could discard.

use std::array;

use super::collector::Candidate;
use super::metrics::RESCORED_ROWS;
use crate::kernel::{ExactQuery, SCORE_LANES};
use crate::memory::{LINE_BYTES, prefetch_element};
use crate::{Hit, Kernel, ScanQuery};

/// The number of groups of rows by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
/// The hardware prefetcher takes over in longer rows.
const MAX_PREFETCHED_VALUES: usize = 256;

/// Returns the hits of the `candidates` that score at least `threshold`.
pub fn rescore_candidates(
    kernel: Kernel,
    query: &ScanQuery,
    candidates: &[Candidate],
    threshold: f64,
) -> Vec<Hit> {
    let rows: Vec<_> = candidates
        .iter()
        .filter(|candidate| candidate.upper_bound >= threshold)
        .map(|candidate| {
            let index = &query.targets[candidate.target_index as usize].index;
            let position = candidate.position as usize;
            (index.get_vector(position), &index.ids[position], candidate)
        })
        .collect();
    if rows.is_empty() {
        return Vec::new();
    }
    let exact_query = ExactQuery::new(query.targets[0].index.metric, &query.vector);
    RESCORED_ROWS.inc_by(rows.len() as u64);
    let mut scores = Vec::with_capacity(rows.len().next_multiple_of(SCORE_LANES));
    let get_vectors = |chunk_index: usize| {
        array::from_fn(|lane| rows[(chunk_index * SCORE_LANES + lane).min(rows.len() - 1)].0)
    };
    for chunk_index in 0..rows.len().div_ceil(SCORE_LANES) {
        prefetch_vectors(get_vectors(chunk_index + PREFETCH_DISTANCE));

        scores.extend(kernel.score_rows(&exact_query, get_vectors(chunk_index)));
    }
    let mut kept: Vec<_> = rows.into_iter().zip(scores).collect();
    kept.retain(|&(_, score)| score >= threshold);
    // Without a branch in this loop, the cache misses on the IDs overlap.
    let create_hit = |((_, &id, &Candidate { target_index, position, .. }), score)| Hit {
        score,
        id,
        target_index,
        position,
    };
    kept.into_iter().map(create_hit).collect()
}

/// Interleaves the rows, so that their page table walks overlap.
fn prefetch_vectors(vectors: [&[f32]; SCORE_LANES]) {
    let length = vectors[0].len().min(MAX_PREFETCHED_VALUES);
    for index in (0..length).step_by(LINE_BYTES / size_of::<f32>()).chain([length - 1]) {
        vectors.iter().for_each(|vector| prefetch_element(vector, index));
    }
}
