//! Turns the surviving rows of a strip of tiles into a list of row-query pairs.

use std::mem;

use super::MAX_BLOCK_TILES;
use super::pairs::MAX_BLOCK_ROWS;
use super::source::Block;
use crate::Kernel;
use crate::kernel::{TILE_ROWS, TileBuffer};

/// Loading and transposing a tile's row codes pays only if it saves refining this many rows.
const MIN_DENSE_TILE_ROWS: u32 = 256;

/// Words that each hold one member's surviving rows of one tile, before masks are applied.
pub struct Survivors {
    kernel: Kernel,
    /// For each word, the index of the pair of its first row.
    first_pairs: Vec<u32>,
    /// It never shrinks, which saves initializing the words of each strip.
    words: Vec<u64>,
    /// The first pairs and the masked words that have many rows.
    dense_words: Vec<(u32, u64)>,
    /// For each tile of the block, the rows that are in drained pairs.
    unions: [u64; MAX_BLOCK_TILES],
    tile_buffer: TileBuffer,
}

impl Survivors {
    pub fn new(kernel: Kernel) -> Self {
        let (first_pairs, words, dense_words, tile_buffer) = Default::default();
        Self { kernel, first_pairs, words, dense_words, unions: [0; _], tile_buffer }
    }

    /// Appends one word for each of `members`, and returns them for the caller to write.
    #[inline(always)]
    pub fn append_members(
        &mut self,
        tile_index: usize,
        members: impl Iterator<Item = u32>,
    ) -> &mut [u64] {
        let (start, first_row) = (self.first_pairs.len(), (tile_index * TILE_ROWS) as u32);
        self.first_pairs.extend(members.map(move |member| member * MAX_BLOCK_ROWS + first_row));
        if self.words.len() < self.first_pairs.len() {
            self.words.resize(self.first_pairs.len(), 0);
        }
        &mut self.words[start..self.first_pairs.len()]
    }

    /// Appends the matching rows of the words to `pairs`, except for words with more than
    /// `max_sparse_rows` of them, which remain as dense words.
    pub fn drain_words(&mut self, block: &Block, max_sparse_rows: u32, pairs: &mut Vec<u32>) {
        let Self { kernel, first_pairs, words, dense_words, unions, .. } = self;
        let (first_pairs, words) = (first_pairs.as_slice(), &words[..first_pairs.len()]);
        let prepare_word = move |index: usize| {
            let (member_index, tile_index) = decode_first_pair(first_pairs[index]);
            let mut word = words[index] & block.get_selection(member_index, tile_index);
            unions[tile_index] |= word;
            if word.count_ones() > max_sparse_rows {
                dense_words.push((first_pairs[index], mem::take(&mut word)));
            }
            (first_pairs[index], word)
        };
        kernel.expand_words(words, prepare_word, pairs);
        self.first_pairs.clear();
    }

    /// Bounds the tiles that have enough dense words from their row codes, appends the survivors to
    /// `bounded_pairs`, and returns the number of those words. The others are appended to `pairs`.
    pub fn drain_dense_words(
        &mut self,
        block: &Block,
        pairs: &mut Vec<u32>,
        bounded_pairs: &mut Vec<u32>,
    ) -> usize {
        let mut bounded_count = 0;
        let get_tile_index = |&(first_pair, _): &(u32, u64)| decode_first_pair(first_pair).1;
        for words in
            self.dense_words.chunk_by(|left, right| get_tile_index(left) == get_tile_index(right))
        {
            let kept_rows = &mut self.words[..words.len()];
            let output = if words.iter().map(|(_, word)| word.count_ones()).sum::<u32>()
                < MIN_DENSE_TILE_ROWS
            {
                kept_rows.fill(u64::MAX);
                &mut *pairs
            } else {
                let tile_index = get_tile_index(&words[0]);
                let get_query =
                    |&(first_pair, _): &_| block.queries[decode_first_pair(first_pair).0];
                let queries: Vec<_> = words.iter().map(get_query).collect();
                let tile = block.codes.gather_tile(
                    self.kernel,
                    &block.get_slots(tile_index),
                    &mut self.tile_buffer,
                );
                // The next tile is likely to be dense too.
                let next_tile = block.locate_tile((tile_index + 1).min(block.tile_count() - 1));
                self.kernel.scan_tile(
                    tile,
                    &queries,
                    kept_rows,
                    block.codes.get_tile_lines(next_tile)[0],
                );
                bounded_count += words.len();
                &mut *bounded_pairs
            };
            let prepare_word = |index: usize| (words[index].0, words[index].1 & kept_rows[index]);
            self.kernel.expand_words(kept_rows, prepare_word, output);
        }
        self.dense_words.clear();
        bounded_count
    }

    /// Appends to `slots`, once each, the rows that were drained since the previous call.
    pub fn drain_slots(&mut self, block: &Block, slots: &mut Vec<u32>) {
        let prepare_word =
            |index: usize| (block.get_slot((index * TILE_ROWS) as u32), self.unions[index]);
        self.kernel.expand_words(&self.unions, prepare_word, slots);
        self.clear_slots();
    }

    pub fn clear_slots(&mut self) {
        self.unions.fill(0);
    }
}

/// Returns the member index and the tile index of the pair of a word's first row.
#[inline(always)]
fn decode_first_pair(pair: u32) -> (usize, usize) {
    ((pair / MAX_BLOCK_ROWS) as usize, (pair % MAX_BLOCK_ROWS) as usize / TILE_ROWS)
}
