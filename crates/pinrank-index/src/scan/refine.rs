//! Turns the row-query pairs that survive their tile into candidates.

use std::mem;
use std::ops::Range;

use bytemuck::Zeroable;

use super::claims::BlockClaims;
use super::collector::{Candidate, Collector};
use super::encode::EncodedMember;
use super::metrics::REFINED_ROWS;
use super::pairs::{CHUNK_PAIRS, PairChunk};
use super::source::Block;
use crate::Kernel;
use crate::mask::iter_set_bits;
use crate::memory::prefetch_element;

/// A pair whose fine key reached its threshold.
#[derive(Clone, Copy, Zeroable)]
pub struct KeptPair {
    member_index: u32,
    /// The row's slot until the end of its block, and then its position.
    row_index: u32,
    key: f32,
    error: f32,
}

/// One thread's pairs that it has not committed yet.
pub struct Refiner<'a> {
    kernel: Kernel,
    collectors: &'a [&'a Collector],
    chunk: PairChunk,
    /// One list for all members. With a list for each, most appends would miss the cache.
    kept_pairs: Vec<KeptPair>,
    /// The index in `kept_pairs` of the current block's first pair.
    block_start: usize,
    /// The mean number of pairs that a member accumulates.
    batch_size: usize,
    sorted_pairs: Vec<KeptPair>,
    refined_count: usize,
}

impl<'a> Refiner<'a> {
    pub fn new(kernel: Kernel, collectors: &'a [&'a Collector]) -> Self {
        Self {
            kernel,
            collectors,
            chunk: PairChunk::zeroed(),
            kept_pairs: Vec::new(),
            block_start: 0,
            batch_size: collectors
                .iter()
                .map(|collector| collector.get_batch_size())
                .min()
                .unwrap_or(1),
            sorted_pairs: Vec::new(),
            refined_count: 0,
        }
    }

    /// Appends to `output` the `pairs` that a bound from the row codes does not discard.
    pub fn filter_pairs(&mut self, block: &Block, pairs: &[u32], output: &mut Vec<u32>) {
        self.refined_count += pairs.len();
        for pairs in pairs.chunks(CHUNK_PAIRS) {
            let kept_pairs = self.chunk.bound_pairs::<1>(self.kernel, block, pairs);
            output.extend(iter_set_bits(kept_pairs).map(|index| pairs[index]));
        }
    }

    /// Keeps the `pairs` that the fine bound does not discard. [`Self::finish_block`] must follow
    /// before the pairs of another block.
    pub fn refine_pairs(&mut self, block: &Block, pairs: &[u32]) {
        self.refined_count += pairs.len();
        for pairs in pairs.chunks(CHUNK_PAIRS) {
            let chunk = &mut self.chunk;
            for index in iter_set_bits(chunk.bound_pairs::<2>(self.kernel, block, pairs)) {
                block.codes.prefetch_position(chunk.slots[index]);
                prefetch_element(&self.kept_pairs, self.kept_pairs.len() + CHUNK_PAIRS);
                self.kept_pairs.push(KeptPair {
                    member_index: block.first_member as u32 + chunk.member_indexes[index],
                    row_index: chunk.slots[index],
                    key: chunk.keys[index],
                    error: chunk.errors[index],
                });
            }
        }
    }

    /// Ends a block. [`Self::commit_pairs`] must follow the last block of a claimed range.
    pub fn finish_block(&mut self, block: &Block) {
        for pair in &mut self.kept_pairs[self.block_start..] {
            pair.row_index = block.codes.get_position(pair.row_index);
        }
        self.block_start = self.kept_pairs.len();
    }

    /// Commits the kept pairs as those of the claimed `slots`. It flushes the committed pairs of the pass
    /// once its `members` have enough, or at once if `is_urgent`.
    pub fn commit_pairs(
        &mut self,
        (claims, slots): (&BlockClaims, Range<usize>),
        members: &[EncodedMember],
        is_urgent: bool,
    ) {
        let min_pair_count = if is_urgent { 0 } else { self.batch_size * members.len() };
        if let Some(slot_count) = claims.commit_block(slots, &mut self.kept_pairs, min_pair_count) {
            self.flush_pairs(members);
            claims.record_flush(slot_count);
        }
        self.block_start = 0;
        REFINED_ROWS.inc_by(mem::take(&mut self.refined_count) as u64);
    }

    /// Hands the kept pairs to the collectors of the pass's `members`.
    fn flush_pairs(&mut self, members: &[EncodedMember]) {
        let mut start = 0;
        for (end, EncodedMember { member, fine_code, .. }) in
            self.sort_pairs(members.len()).into_iter().zip(members)
        {
            let pairs = self.sorted_pairs[mem::replace(&mut start, end)..end].iter();
            let candidates = pairs.clone().map(|pair| Candidate {
                upper_bound: fine_code.compute_upper_bound(pair.key),
                target_index: member.target_index,
                position: pair.row_index,
            });
            let estimates = pairs.map(|pair| fine_code.estimate_lower_bound(pair.key, pair.error));
            self.collectors[member.query_index].add_candidates(candidates, estimates);
        }
    }

    /// Moves the kept pairs to `sorted_pairs` by counting sort, and returns where each member's end.
    fn sort_pairs(&mut self, member_count: usize) -> Vec<usize> {
        let mut offsets = vec![0; member_count];
        self.kept_pairs.iter().for_each(|pair| offsets[pair.member_index as usize] += 1);
        let pair_count =
            offsets.iter_mut().fold(0, |start, count| start + mem::replace(count, start));
        // Writing it in order first brings it into the cache. Scattered stores would miss one by one.
        self.sorted_pairs.clear();
        self.sorted_pairs.resize(pair_count, KeptPair::zeroed());
        for pair in self.kept_pairs.drain(..) {
            let offset = &mut offsets[pair.member_index as usize];
            self.sorted_pairs[*offset] = pair;
            *offset += 1;
        }
        offsets
    }
}
