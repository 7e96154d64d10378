//! Exact scores for the rows that no bound could discard.

use std::array;

use super::collector::Candidate;
use super::metrics::RESCORED_ROWS;
use crate::kernel::SCORE_LANES;
use crate::memory::{LINE_BYTES, prefetch_line};
use crate::{Hit, Kernel, ScanQuery};

/// The hardware prefetcher takes over in longer rows.
const MAX_PREFETCHED_LINES: usize = 16;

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
    RESCORED_ROWS.inc_by(rows.len() as u64);
    let mut hits = Vec::with_capacity(rows.len());
    for (chunk_index, chunk) in rows.chunks(SCORE_LANES).enumerate() {
        for &(vector, id, _) in rows.iter().skip((chunk_index + 1) * SCORE_LANES).take(SCORE_LANES)
        {
            let lines = vector.iter().step_by(LINE_BYTES / size_of::<f32>());
            lines.take(MAX_PREFETCHED_LINES).chain(vector.last()).for_each(prefetch_line);
            prefetch_line(id);
        }
        let vectors = array::from_fn(|lane| chunk[lane.min(chunk.len() - 1)].0);
        let scores = kernel.score_rows(query.targets[0].index.metric, &query.vector, vectors);
        for (&(_, &id, candidate), score) in chunk.iter().zip(scores) {
            if score >= threshold {
                let Candidate { target_index, position, .. } = *candidate;
                hits.push(Hit { score, id, target_index, position });
            }
        }
    }
    hits
}
