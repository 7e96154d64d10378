//! Bounds the row-query pairs that survive a tile again, from the row codes.

use bytemuck::Zeroable;

use super::collector::{Candidate, CandidateBuffer, Collector};
use super::metrics::REFINED_ROWS;
use super::plan::EncodedMember;
use super::source::TileSource;
use crate::Kernel;
use crate::codes::{Precision, RowTerms};
use crate::kernel::{CodeMatrix, QueryTerms, TILE_ROWS, TileQuery};
use crate::mask::iter_set_bits;
use crate::memory::prefetch_element;

/// The number of pairs that are bounded at once: one for each bit of a word.
pub const CHUNK_PAIRS: usize = 64;

/// The rows and queries to which pair indexes refer. The index of a pair is
/// `(tile_index * words_per_tile + member_index) * TILE_ROWS + lane`.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub source: TileSource<'a>,
    pub members: &'a [EncodedMember],
    /// Each member's row code with its threshold.
    pub queries: &'a [TileQuery<'a>],
}

impl Block<'_> {
    /// Returns the member count rounded up to a power of two, so that pairs decode by shifts.
    #[inline(always)]
    pub fn words_per_tile(&self) -> usize {
        self.members.len().next_power_of_two()
    }

    /// Returns the member index and the position of a pair.
    #[inline(always)]
    fn decode_pair(&self, pair: u32) -> (usize, u32) {
        let (word_index, lane) = (pair as usize / TILE_ROWS, pair as usize % TILE_ROWS);
        let tile_index = word_index >> self.words_per_tile().trailing_zeros();
        (
            word_index & (self.words_per_tile() - 1),
            self.source.positions[tile_index * TILE_ROWS + lane],
        )
    }
}

/// Turns one thread's surviving pairs into candidates.
pub struct Refiner<'a> {
    kernel: Kernel,
    collectors: &'a [Collector<'a>],
    /// One for each collector.
    buffers: Vec<CandidateBuffer>,
    chunk: PairChunk,
    refined_count: usize,
}

impl<'a> Refiner<'a> {
    pub fn new(kernel: Kernel, collectors: &'a [Collector<'a>]) -> Self {
        let buffers = vec![CandidateBuffer::default(); collectors.len()];
        Self { kernel, collectors, buffers, chunk: PairChunk::zeroed(), refined_count: 0 }
    }

    pub fn refine_pairs(&mut self, block: &Block, pairs: &[u32]) {
        self.refined_count += pairs.len();
        for pairs in pairs.chunks(CHUNK_PAIRS) {
            let chunk = &mut self.chunk;
            let kept_pairs = self.kernel.vectorize(
                #[inline(always)]
                |kernel| {
                    // A constant length removes the loop over a short row.
                    match block.source.codes.matrix().lines_per_row {
                        1 => chunk.load_pairs(kernel, 1, block, pairs),
                        2 => chunk.load_pairs(kernel, 2, block, pairs),
                        line_count => chunk.load_pairs(kernel, line_count, block, pairs),
                    }
                    chunk.compute_keys()
                },
            );
            for index in iter_set_bits(kept_pairs & u64::MAX >> (CHUNK_PAIRS - pairs.len())) {
                let (member_index, position) = block.decode_pair(pairs[index]);
                self.add_candidate(&block.members[member_index], position, index);
            }
        }
    }

    /// Buffers the pair at `index` of the current chunk.
    fn add_candidate(&mut self, encoded: &EncodedMember, position: u32, index: usize) {
        let EncodedMember { member, row_code, .. } = encoded;
        let (key, error) = (self.chunk.keys[index], self.chunk.rows[index].error(Precision::Full));
        let collector = &self.collectors[member.query_index];
        let buffer = &mut self.buffers[member.query_index];
        let (upper_bound, target_index) = (row_code.compute_upper_bound(key), member.target_index);
        buffer.candidates.push(Candidate { upper_bound, target_index, position });
        // The buffers of a large batch do not fit the L1 cache.
        prefetch_element(&buffer.candidates, buffer.candidates.len() + 1);
        let lower_estimate = row_code.estimate_lower_bound(key, error);
        // Pushing and truncating avoids an unpredictable branch.
        let is_kept = lower_estimate > collector.get_threshold();
        let kept_count = buffer.lower_estimates.len() + usize::from(is_kept);
        buffer.lower_estimates.push(lower_estimate);
        buffer.lower_estimates.truncate(kept_count);
        if collector.is_buffer_full(buffer) {
            collector.add_candidates(buffer);
        }
    }

    /// Hands one query's buffered candidates to its collector.
    pub fn flush_query(&mut self, query_index: usize) {
        self.collectors[query_index].add_candidates(&mut self.buffers[query_index]);
    }

    /// Hands the remaining candidates to their collectors.
    pub fn finish(mut self) {
        (0..self.collectors.len()).for_each(|query_index| self.flush_query(query_index));
        REFINED_ROWS.inc_by(self.refined_count as u64);
    }
}

/// The inputs and keys of up to [`CHUNK_PAIRS`] pairs. Two short loops, the second vectorized,
/// avoid the long dependency chain of bounding one pair at a time.
#[derive(Zeroable)]
#[repr(align(64))]
struct PairChunk {
    partial_dots: [[i32; 4]; CHUNK_PAIRS],
    rows: [RowTerms; CHUNK_PAIRS],
    queries: [QueryTerms; CHUNK_PAIRS],
    keys: [f32; CHUNK_PAIRS],
}

impl PairChunk {
    #[inline(always)]
    fn load_pairs(&mut self, kernel: Kernel, lines_per_row: usize, block: &Block, pairs: &[u32]) {
        let block = *block;
        let matrix = CodeMatrix { lines_per_row, ..block.source.codes.matrix() };
        let row_terms = block.source.codes.terms();
        for (index, &pair) in (0..CHUNK_PAIRS).zip(pairs) {
            let (member_index, position) = block.decode_pair(pair);
            let query = &block.queries[member_index];
            self.partial_dots[index] =
                kernel.multiply_row(matrix.get_row(position), &query.codes[..lines_per_row]);
            self.rows[index] = row_terms[position as usize];
            self.queries[index] = query.terms;
        }
    }

    /// Returns one bit for each pair, which is set if the pair's key reaches its threshold.
    #[inline(always)]
    fn compute_keys(&mut self) -> u64 {
        let mut word = 0;
        for index in 0..CHUNK_PAIRS {
            let (row, query) = (self.rows[index], &self.queries[index]);
            let dot = self.partial_dots[index].into_iter().fold(0, i32::wrapping_add);
            let key = query.compute_key(dot, row.scale(), row.bias(), row.error(Precision::Full));
            self.keys[index] = key;
            word |= u64::from(key >= query.min_key) << index;
        }
        word
    }
}
