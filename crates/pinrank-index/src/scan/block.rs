//! Runs the tile kernel over one block of rows, with loads overlapping arithmetic.

use super::pairs::CHUNK_PAIRS;
use super::refine::Refiner;
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;

/// The number of tiles by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
/// Collecting survivors costs mispredicted branches, so a small batch does it only once for a
/// strip of tiles. A strip has up to this many tile-query pairs, but at least one tile.
const STRIP_WORDS: usize = 512;
const MAX_STRIP_TILES: usize = 32;

/// The first bound of a block's rows. Tile indexes are relative to the block.
pub trait TileFilter {
    /// Returns whether the row codes of a filtered tile are in the cache.
    fn reads_row_codes(&self) -> bool;

    /// Returns the number of similar steps in which a tile is filtered.
    fn step_count(&self) -> usize;

    fn prefetch_tile(&self, tile_index: usize);

    /// Adds the rows of a tile that no bound discards to `output`. Meanwhile it prefetches
    /// `upcoming_tile`, and calls `start_step` once for each step.
    fn filter_tile(
        &mut self,
        tile_index: usize,
        upcoming_tile: Option<usize>,
        output: &mut Survivors,
        start_step: impl FnMut(),
    );
}

/// What the first bound of a block left to the row codes.
#[derive(Default)]
pub struct RemainingWork {
    /// The row-query pairs that were bounded one at a time.
    pub pair_count: usize,
    /// The tile-query pairs that were bounded as a whole.
    pub dense_word_count: usize,
}

/// One thread's buffers for scanning blocks.
pub struct BlockScanner<'a> {
    kernel: Kernel,
    pub refiner: Refiner<'a>,
    /// The survivors of the current strip.
    survivors: Survivors,
    /// The pairs that survived their tile and await refinement.
    pairs: Vec<u32>,
    /// The slots of the previous strip whose row codes are needed.
    surviving_slots: Vec<u32>,
}

impl<'a> BlockScanner<'a> {
    pub fn new(kernel: Kernel, refiner: Refiner<'a>) -> Self {
        let (pairs, surviving_slots) = Default::default();
        Self { kernel, refiner, survivors: Survivors::new(kernel), pairs, surviving_slots }
    }

    pub fn scan_block(&mut self, block: &Block, mut filter: impl TileFilter) -> RemainingWork {
        let tiles = list_selected_tiles(block);
        let mut upcoming_tiles = tiles.iter().copied();
        upcoming_tiles
            .by_ref()
            .take(PREFETCH_DISTANCE)
            .for_each(|index| filter.prefetch_tile(index));
        let (is_prefiltered, mut work) = (!filter.reads_row_codes(), RemainingWork::default());
        self.survivors.start_block();
        for strip in tiles.chunks((STRIP_WORDS / block.members.len()).clamp(1, MAX_STRIP_TILES)) {
            self.kernel.vectorize(
                #[inline(always)]
                |_| self.filter_strip(block, &mut filter, strip, &mut upcoming_tiles),
            );
            // Only earlier strips' pairs are refined now: their rows have been prefetched.
            work.pair_count +=
                self.refine_pairs(block, self.pairs.len() / CHUNK_PAIRS * CHUNK_PAIRS);
            work.dense_word_count +=
                self.survivors.drain_pairs(block, is_prefiltered, &mut self.pairs);
            if is_prefiltered {
                self.survivors.list_slots(
                    block,
                    strip[0]..=strip[strip.len() - 1],
                    &mut self.surviving_slots,
                );
            }
        }
        block.codes.prefetch_rows(self.surviving_slots.drain(..).as_slice());
        work.pair_count += self.refine_pairs(block, self.pairs.len());
        self.refiner.finish_block(block);
        work
    }

    /// Filters the tiles `strip`, and prefetches the surviving slots of the previous strip meanwhile.
    #[inline(always)]
    fn filter_strip(
        &mut self,
        block: &Block,
        filter: &mut impl TileFilter,
        strip: &[usize],
        upcoming_tiles: &mut impl Iterator<Item = usize>,
    ) {
        let slots_per_step = self.surviving_slots.len().div_ceil(strip.len() * filter.step_count());
        let mut steps = self.surviving_slots.chunks(slots_per_step.max(1));
        for &tile_index in strip {
            let prefetch_rows = || block.codes.prefetch_rows(steps.next().unwrap_or_default());
            filter.filter_tile(
                tile_index,
                upcoming_tiles.next(),
                &mut self.survivors,
                prefetch_rows,
            );
        }
        self.surviving_slots.clear();
    }

    /// Refines and removes the oldest `count` pairs, and returns `count`.
    fn refine_pairs(&mut self, block: &Block, count: usize) -> usize {
        self.refiner.refine_pairs(block, self.pairs.drain(..count).as_slice());
        count
    }
}

/// Returns the tiles in which any mask group selects a row.
fn list_selected_tiles(block: &Block) -> Vec<usize> {
    let groups = block.selections.chunks(block.tile_count());
    let mut tiles: Vec<usize> = (0..block.tile_count()).collect();
    tiles.retain(|&tile_index| groups.clone().any(|words| words[tile_index] != 0));
    tiles
}
