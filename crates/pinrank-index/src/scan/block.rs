//! Runs the tile kernel over one block of rows, with loads overlapping arithmetic.

use super::plan::EncodedMember;
use super::refine::{Block, CHUNK_PAIRS, PAIRS_PER_TILE, Refiner};
use super::source::{Part, TileSource};
use crate::Kernel;
use crate::kernel::{TileBuffer, TileQuery};
use crate::memory::prefetch_lines;

/// The number of tiles by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;

/// One thread's buffers for scanning blocks.
pub struct BlockScanner<'a> {
    kernel: Kernel,
    pub refiner: Refiner<'a>,
    tile_buffer: TileBuffer,
    /// For each query, the surviving rows of the current tile.
    words: Vec<u64>,
    /// The pairs that survived their tile and await refinement.
    pairs: Vec<u32>,
}

/// What to load while a tile is scanned.
#[derive(Default)]
struct Prefetches {
    upcoming_tile: Option<usize>,
    /// The previous tile and its rows whose row codes are needed.
    survivors: Option<(usize, u64)>,
}

impl<'a> BlockScanner<'a> {
    pub fn new(kernel: Kernel, refiner: Refiner<'a>) -> Self {
        let (tile_buffer, words, pairs) = Default::default();
        Self { kernel, refiner, tile_buffer, words, pairs }
    }

    /// Scans `block` with `queries`, which are encoded for its source, and returns the number of
    /// pairs that had to be refined. `selections` holds, for each tile, each mask group's rows.
    pub fn scan_block(
        &mut self,
        block: &Block,
        queries: &[TileQuery],
        selections: &[u64],
    ) -> usize {
        let source = block.source;
        let tiles = selections.chunks(selections.len() / source.tile_count()).enumerate();
        let tiles: Vec<_> =
            tiles.filter(|(_, words)| words.iter().any(|&word| word != 0)).collect();
        let mut upcoming_tiles = tiles.iter().map(|&(tile_index, _)| tile_index);
        for tile_index in upcoming_tiles.by_ref().take(PREFETCH_DISTANCE) {
            prefetch_lines(source.prefetch_tile(tile_index, &Part::WHOLE_TILE));
        }

        self.words.resize(queries.len(), 0);
        let parts = Part::split_queries(queries.len());
        let mut prefetches = Prefetches::default();
        let mut pair_count = 0;
        for &(tile_index, selection) in &tiles {
            prefetches.upcoming_tile = upcoming_tiles.next();
            self.scan_tile(source, tile_index, queries, &parts, &prefetches);
            let surviving_rows = self.kernel.vectorize(
                #[inline(always)]
                |_| apply_selection(&mut self.words, block.members, selection),
            );
            let needs_row_codes = surviving_rows != 0 && source.prefilter.is_some();
            prefetches.survivors = needs_row_codes.then_some((tile_index, surviving_rows));
            if surviving_rows != 0 {
                // Only earlier tiles' pairs are refined now: their rows have been prefetched.
                pair_count +=
                    self.refine_pairs(block, self.pairs.len() / CHUNK_PAIRS * CHUNK_PAIRS);
                let first_pair = (tile_index * PAIRS_PER_TILE) as u32;
                self.kernel.expand_words(&self.words, first_pair, &mut self.pairs);
            }
        }
        pair_count + self.refine_pairs(block, self.pairs.len())
    }

    fn scan_tile(
        &mut self,
        source: TileSource,
        tile_index: usize,
        queries: &[TileQuery],
        parts: &[Part],
        prefetches: &Prefetches,
    ) {
        let tile = source.load_tile(self.kernel, tile_index, &mut self.tile_buffer);
        for part in parts {
            let upcoming = prefetches.upcoming_tile.map(|index| source.prefetch_tile(index, part));
            if let Some((previous_index, word)) = prefetches.survivors {
                source.prefetch_survivors(previous_index, word, part);
            }
            let (queries, words) =
                (&queries[part.queries.clone()], &mut self.words[part.queries.clone()]);
            self.kernel.scan_tile(tile, queries, words, upcoming.unwrap_or_default());
        }
    }

    /// Refines and removes the oldest `count` pairs, and returns `count`.
    fn refine_pairs(&mut self, block: &Block, count: usize) -> usize {
        self.refiner.refine_pairs(block, self.pairs.drain(..count).as_slice());
        count
    }
}

/// Intersects each member's word with its group's `selection`, and returns their union.
#[inline(always)]
fn apply_selection(words: &mut [u64], members: &[EncodedMember], selection: &[u64]) -> u64 {
    if selection.len() > 1 {
        for (word, member) in words.iter_mut().zip(members) {
            *word &= selection[member.group_index];
        }
    } else if selection[0] != u64::MAX {
        words.iter_mut().for_each(|word| *word &= selection[0]);
    }
    words.iter().fold(0, |union, word| union | word)
}
