//! Bounds single row-query pairs from the row codes.

use std::array;

use super::MAX_BLOCK_TILES;
use super::source::{Block, BlockRows};
use crate::Kernel;
use crate::codes::{Precision, RowTerms};
use crate::kernel::{PAIR_LANES, QueryTerms, TILE_ROWS};
use crate::memory::Line;

/// The number of pairs that are bounded at once: one for each bit of a word.
pub const CHUNK_PAIRS: usize = 64;

/// The index of a pair is `member_index * MAX_BLOCK_ROWS + row_index`.
pub const MAX_BLOCK_ROWS: u32 = (MAX_BLOCK_TILES * TILE_ROWS) as u32;

/// Up to [`CHUNK_PAIRS`] pairs and their bounds. Short loops over all of them avoid the long
/// dependency chain of bounding one pair at a time.
#[derive(bytemuck::Zeroable)]
#[repr(align(64))]
pub struct PairChunk {
    pub member_indexes: [u32; CHUNK_PAIRS],
    pub slots: [u32; CHUNK_PAIRS],
    pub keys: [f32; CHUNK_PAIRS],
    pub errors: [f32; CHUNK_PAIRS],
    dots: [i32; CHUNK_PAIRS],
    rows: [RowTerms; CHUNK_PAIRS],
    queries: [QueryTerms; CHUNK_PAIRS],
}

impl PairChunk {
    /// Returns one bit for each of `pairs`, which is set if the pair's key reaches its threshold. With
    /// two `PLANES`, the keys come from the fine codes of the queries.
    pub fn bound_pairs<const PLANES: usize>(
        &mut self,
        kernel: Kernel,
        block: &Block,
        pairs: &[u32],
    ) -> u64 {
        kernel.vectorize(
            #[inline(always)]
            |kernel| {
                self.decode_pairs(block, pairs);
                let (matrix, count) = (block.codes.matrix(), pairs.len());
                // A constant length removes the loop over a short row.
                match matrix.lines_per_row {
                    1 => self.multiply_pairs::<PLANES>(
                        kernel,
                        block,
                        count,
                        create_row_getter::<1>(matrix.lines),
                    ),
                    2 => self.multiply_pairs::<PLANES>(
                        kernel,
                        block,
                        count,
                        create_row_getter::<2>(matrix.lines),
                    ),
                    _ => self.multiply_pairs::<PLANES>(kernel, block, count, move |slot| {
                        matrix.get_row(slot)
                    }),
                }
                self.compute_keys::<PLANES>() & u64::MAX >> (CHUNK_PAIRS - count)
            },
        )
    }

    /// Sets the members and slots. Those past the end of `pairs` are the block's first.
    #[inline(always)]
    fn decode_pairs(&mut self, block: &Block, pairs: &[u32]) {
        for index in 0..CHUNK_PAIRS {
            let pair = pairs.get(index).copied().unwrap_or(0);
            (self.member_indexes[index], self.slots[index]) =
                (pair / MAX_BLOCK_ROWS, pair % MAX_BLOCK_ROWS);
        }
        let (first_slot, slots) = (block.get_slot(0), self.slots.iter_mut());
        match block.rows {
            BlockRows::Tiles(_) => slots.for_each(|slot| *slot += first_slot),
            BlockRows::Gathered(_) => slots.for_each(|slot| *slot = block.get_slot(*slot)),
        }
    }

    /// Sets the inner products and the terms of at least the first `count` pairs.
    #[inline(always)]
    fn multiply_pairs<'a, const PLANES: usize>(
        &mut self,
        kernel: Kernel,
        block: &Block<'a>,
        count: usize,
        get_row: impl Fn(u32) -> &'a [Line] + Copy,
    ) {
        let row_terms = block.codes.terms();
        let block_queries = if PLANES == 1 { block.queries } else { block.fine_queries };
        for group_index in 0..count.div_ceil(PAIR_LANES) {
            let slots: &[_; PAIR_LANES] = &self.slots.as_chunks().0[group_index];
            let members: &[_; PAIR_LANES] = &self.member_indexes.as_chunks().0[group_index];
            let rows: &mut [_; PAIR_LANES] = &mut self.rows.as_chunks_mut().0[group_index];
            let queries: &mut [_; PAIR_LANES] = &mut self.queries.as_chunks_mut().0[group_index];
            self.dots.as_chunks_mut().0[group_index] = kernel.multiply_pairs::<PLANES>(
                #[inline(always)]
                move |lane| {
                    let (slot, query) = (slots[lane], &block_queries[members[lane] as usize]);
                    rows[lane] = row_terms[slot as usize];
                    queries[lane] = query.terms;
                    let row = get_row(slot);
                    let codes = &query.codes[..PLANES * row.len()];
                    (row, array::from_fn(|plane| &codes[plane * row.len()..][..row.len()]))
                },
            );
        }
    }

    #[inline(always)]
    fn compute_keys<const PLANES: usize>(&mut self) -> u64 {
        let mut word = 0;
        for index in 0..CHUNK_PAIRS {
            let (row, query) = (self.rows[index], &self.queries[index]);
            let error = if PLANES == 1 { row.error(Precision::Full) } else { row.scale() };
            let key = query.compute_key(self.dots[index], row.scale(), row.bias(), error);
            (self.keys[index], self.errors[index]) = (key, error);
            word |= u64::from(key >= query.min_key) << index;
        }
        word
    }
}

fn create_row_getter<'a, const LINES: usize>(
    lines: &'a [Line],
) -> impl Fn(u32) -> &'a [Line] + Copy {
    let rows = lines.as_chunks::<LINES>().0;
    move |slot| &rows[slot as usize]
}
