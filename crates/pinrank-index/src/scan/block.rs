//! Runs the tile kernel over one block of rows, with loads overlapping arithmetic.

use std::slice::Chunks;

use super::pairs::CHUNK_PAIRS;
use super::refine::Refiner;
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;
use crate::memory::prefetch_elements;

/// The number of tiles by which prefetching runs ahead.
pub const PREFETCH_DISTANCE: usize = 3;
/// Rows that are prefetched together overlap their page table walks, but a long burst stalls the kernel.
const MIN_PREFETCHED_ROWS: usize = 4;
/// Collecting survivors costs mispredicted branches, so a small batch does it only once for a
/// strip of tiles. A strip has up to this many tile-query pairs, but at least one tile.
const STRIP_WORDS: usize = 1024;
const MAX_STRIP_TILES: usize = 32;
/// Bounding a whole tile from its row codes costs a query as much as bounding this many pairs.
const MAX_SPARSE_WORD_ROWS: u32 = 12;

/// The first bound of a block's rows.
pub trait TileFilter {
    /// Returns whether the row codes of a filtered tile are in the cache.
    fn reads_row_codes(&self) -> bool {
        false
    }

    /// Returns the indexes of the tiles to filter.
    fn list_tiles(&self) -> Vec<usize>;

    /// Returns the number of similar steps in which a tile is filtered.
    fn step_count(&self) -> usize;

    fn prefetch_tile(&self, tile_index: usize);

    /// Adds the rows of a tile that no bound discards to `output`, now or in [`Self::finish_strip`].
    /// Meanwhile it prefetches `upcoming_tile`, and calls `start_step` once for each step.
    fn filter_tile(
        &mut self,
        kernel: Kernel,
        tile_index: usize,
        upcoming_tile: Option<usize>,
        output: &mut Survivors,
        start_step: impl FnMut(),
    );

    /// Adds the rows that [`Self::filter_tile`] has deferred to `output`.
    fn finish_strip(&mut self, _kernel: Kernel, _output: &mut Survivors) {}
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
    /// The pairs that survived a prefilter and await the bound from the row codes.
    prefiltered_pairs: Vec<u32>,
    /// The pairs that survived the bound from the row codes and await the fine one.
    pairs: Vec<u32>,
    /// The slots of the previous strip whose row codes are needed.
    surviving_slots: Vec<u32>,
}

impl<'a> BlockScanner<'a> {
    pub fn new(kernel: Kernel, refiner: Refiner<'a>) -> Self {
        let (prefiltered_pairs, pairs, surviving_slots) = Default::default();
        Self {
            kernel,
            refiner,
            survivors: Survivors::new(kernel),
            prefiltered_pairs,
            pairs,
            surviving_slots,
        }
    }

    pub fn scan_block(&mut self, block: &Block, mut filter: impl TileFilter) -> RemainingWork {
        let tiles = filter.list_tiles();
        let mut upcoming_tiles = tiles.iter().copied();
        upcoming_tiles
            .by_ref()
            .take(PREFETCH_DISTANCE)
            .for_each(|index| filter.prefetch_tile(index));
        let (is_prefiltered, mut work) = (!filter.reads_row_codes(), RemainingWork::default());
        self.survivors.clear_slots();
        let masks_per_tile = block.upcoming_words.len().div_ceil(tiles.len().max(1)).max(1);
        let mut upcoming_masks = block.upcoming_words.chunks(masks_per_tile);
        for strip in tiles.chunks((STRIP_WORDS / block.members.len()).clamp(1, MAX_STRIP_TILES)) {
            self.kernel.vectorize(
                #[inline(always)]
                |kernel| {
                    self.filter_strip(
                        kernel,
                        block,
                        &mut filter,
                        strip,
                        (&mut upcoming_tiles, &mut upcoming_masks),
                    )
                },
            );
            // Only earlier strips' pairs are refined now: their rows have been prefetched.
            work.pair_count += self.refine_pairs(block, CHUNK_PAIRS);
            if !is_prefiltered {
                self.survivors.drain_words(block, u64::BITS, &mut self.pairs);
                continue;
            }
            self.survivors.drain_words(block, MAX_SPARSE_WORD_ROWS, &mut self.prefiltered_pairs);
            work.dense_word_count += self.survivors.drain_dense_words(
                block,
                &mut self.prefiltered_pairs,
                &mut self.pairs,
            );
            self.survivors.drain_slots(block, &mut self.surviving_slots);
        }
        block.codes.prefetch_rows(self.surviving_slots.drain(..).as_slice());
        work.pair_count += self.refine_pairs(block, 1);
        self.refiner.finish_block(block);
        work
    }

    /// Filters the tiles `strip`, and prefetches the surviving slots of the previous strip meanwhile.
    #[inline(always)]
    fn filter_strip(
        &mut self,
        kernel: Kernel,
        block: &Block,
        filter: &mut impl TileFilter,
        strip: &[usize],
        (upcoming_tiles, upcoming_masks): (&mut impl Iterator<Item = usize>, &mut Chunks<&[u64]>),
    ) {
        let slots_per_step = self.surviving_slots.len().div_ceil(strip.len() * filter.step_count());
        let mut steps = self.surviving_slots.chunks(slots_per_step.max(MIN_PREFETCHED_ROWS));
        for &tile_index in strip {
            upcoming_masks
                .next()
                .unwrap_or_default()
                .iter()
                .for_each(|words| prefetch_elements(words));
            let prefetch_rows = || block.codes.prefetch_rows(steps.next().unwrap_or_default());
            filter.filter_tile(
                kernel,
                tile_index,
                upcoming_tiles.next(),
                &mut self.survivors,
                prefetch_rows,
            );
        }
        filter.finish_strip(kernel, &mut self.survivors);
        self.surviving_slots.clear();
    }

    /// Bounds the oldest pairs of both lists in whole chunks of `chunk_size`, and returns how many
    /// came from a prefilter.
    fn refine_pairs(&mut self, block: &Block, chunk_size: usize) -> usize {
        let prefiltered_count = self.prefiltered_pairs.len() / chunk_size * chunk_size;
        let prefiltered = self.prefiltered_pairs.drain(..prefiltered_count);
        self.refiner.filter_pairs(block, prefiltered.as_slice(), &mut self.pairs);
        let count = self.pairs.len() / chunk_size * chunk_size;
        self.refiner.refine_pairs(block, self.pairs.drain(..count).as_slice());
        prefiltered_count
    }
}
