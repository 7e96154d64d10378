//! Runs the tile kernel over one block of rows, with loads overlapping arithmetic.

use std::ops::Range;

use super::refine::{Block, CHUNK_PAIRS, Refiner};
use super::source::Part;
use crate::Kernel;
use crate::kernel::{TILE_ROWS, TileBuffer, TileQuery};
use crate::memory::prefetch_lines;

/// The number of tiles by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
/// Collecting survivors costs mispredicted branches, so a small batch does it only once for a
/// strip of consecutive tiles. A strip has up to this many result words, but at least one tile.
const STRIP_WORDS: usize = 128;
/// Only whole strips are skipped when no mask selects their rows.
const MAX_STRIP_TILES: usize = 8;

/// One thread's buffers for scanning blocks.
pub struct BlockScanner<'a> {
    kernel: Kernel,
    pub refiner: Refiner<'a>,
    tile_buffer: TileBuffer,
    /// For each tile of the current strip, each member's surviving rows.
    words: Vec<u64>,
    /// The pairs that survived their tile and await refinement.
    pairs: Vec<u32>,
    /// The indexes in the block of the previous strip's rows whose row codes are needed.
    surviving_rows: Vec<u32>,
}

impl<'a> BlockScanner<'a> {
    pub fn new(kernel: Kernel, refiner: Refiner<'a>) -> Self {
        let (tile_buffer, words, pairs, surviving_rows) = Default::default();
        Self { kernel, refiner, tile_buffer, words, pairs, surviving_rows }
    }

    /// Scans `block` with `queries`, which are encoded for its source, and returns the number of
    /// pairs that had to be refined. `selections` holds, for each mask group, each tile's rows.
    pub fn scan_block(
        &mut self,
        block: &Block,
        queries: &[TileQuery],
        selections: &[u64],
    ) -> usize {
        let (source, words_per_tile) = (block.source, block.words_per_tile());
        let strip_tiles = (STRIP_WORDS / words_per_tile).clamp(1, MAX_STRIP_TILES);
        let strips = list_selected_strips(selections, source.tile_count(), strip_tiles);
        let mut upcoming_tiles = strips.iter().cloned().flatten();
        for tile_index in upcoming_tiles.by_ref().take(PREFETCH_DISTANCE) {
            prefetch_lines(source.prefetch_tile(tile_index, &Part::WHOLE_TILE));
        }

        self.words.clear();
        self.words.resize(strip_tiles * words_per_tile, 0);
        self.surviving_rows.clear();
        let parts = Part::split_queries(queries.len());
        let mut pair_count = 0;
        for strip in &strips {
            let rows_per_part = self.surviving_rows.len().div_ceil(strip.len() * parts.len());
            let mut surviving_rows = self.surviving_rows.chunks(rows_per_part.max(1));
            for (tile_index, words) in strip.clone().zip(self.words.chunks_mut(words_per_tile)) {
                let upcoming_tile = upcoming_tiles.next();
                let tile = source.load_tile(self.kernel, tile_index, &mut self.tile_buffer);
                for part in &parts {
                    let upcoming = upcoming_tile.map(|index| source.prefetch_tile(index, part));
                    source.prefetch_rows(surviving_rows.next().unwrap_or_default());
                    let (queries, words) =
                        (&queries[part.queries.clone()], &mut words[part.queries.clone()]);
                    self.kernel.scan_tile(tile, queries, words, upcoming.unwrap_or_default());
                }
            }
            // Only earlier strips' pairs are refined now: their rows have been prefetched.
            pair_count += self.refine_pairs(block, self.pairs.len() / CHUNK_PAIRS * CHUNK_PAIRS);
            self.collect_survivors(block, strip.clone(), selections);
        }
        source.prefetch_rows(&self.surviving_rows);
        pair_count + self.refine_pairs(block, self.pairs.len())
    }

    /// Applies `selections` to the words of `strip`, and lists the remaining pairs and rows.
    fn collect_survivors(&mut self, block: &Block, strip: Range<usize>, selections: &[u64]) {
        let words_per_tile = block.words_per_tile();
        let words = &mut self.words[..strip.len() * words_per_tile];
        let mut unions = [0; MAX_STRIP_TILES];
        self.kernel.vectorize(
            #[inline(always)]
            |_| {
                for (index, words) in words.chunks_mut(words_per_tile).enumerate() {
                    unions[index] = apply_selections(words, block, selections, strip.start + index);
                }
            },
        );
        let first_row = strip.start * TILE_ROWS;
        self.kernel.expand_words(words, (first_row * words_per_tile) as u32, &mut self.pairs);
        self.surviving_rows.clear();
        if block.source.prefilter.is_some() {
            self.kernel.expand_words(&unions, first_row as u32, &mut self.surviving_rows);
        }
    }

    /// Refines and removes the oldest `count` pairs, and returns `count`.
    fn refine_pairs(&mut self, block: &Block, count: usize) -> usize {
        self.refiner.refine_pairs(block, self.pairs.drain(..count).as_slice());
        count
    }
}

/// Returns the tile ranges of length `strip_tiles` in which any mask group selects a row.
fn list_selected_strips(
    selections: &[u64],
    tile_count: usize,
    strip_tiles: usize,
) -> Vec<Range<usize>> {
    let starts = (0..tile_count).step_by(strip_tiles);
    let mut strips: Vec<_> =
        starts.map(|start| start..tile_count.min(start + strip_tiles)).collect();
    strips.retain(|strip| {
        selections
            .chunks(tile_count)
            .any(|words| words[strip.clone()].iter().any(|&word| word != 0))
    });
    strips
}

/// Intersects each member's word for one tile with its group's selection, and returns their union.
#[inline(always)]
fn apply_selections(
    words: &mut [u64],
    block: &Block,
    selections: &[u64],
    tile_index: usize,
) -> u64 {
    let tile_count = block.source.tile_count();
    let intersect = |union: u64, (word, selection): (&mut u64, u64)| {
        *word &= selection;
        union | *word
    };
    if selections.len() == tile_count {
        let selection = selections[tile_index];
        return words.iter_mut().map(|word| (word, selection)).fold(0, intersect);
    }
    let members = block.members.iter();
    let selections = members.map(|member| selections[member.group_index * tile_count + tile_index]);
    words.iter_mut().zip(selections).fold(0, intersect)
}
