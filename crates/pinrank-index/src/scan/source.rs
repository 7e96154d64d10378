//! The tiles of one block of rows, and their prefetching.

use crate::Kernel;
use crate::codes::{Prefilter, RowCodes};
use crate::kernel::{TILE_ROWS, Tile, TileBuffer};
use crate::mask::iter_set_bits;
use crate::memory::prefetch_element;

/// Where the tiles of a block come from. Tile indexes are relative to the block.
#[derive(Clone, Copy)]
pub struct TileSource<'a> {
    pub codes: &'a RowCodes,
    /// The rows of the block.
    pub positions: &'a [u32],
    /// If set, `positions` are consecutive and start a tile, and the tiles are the prefilter's.
    pub prefilter: Option<&'a Prefilter>,
}

impl<'a> TileSource<'a> {
    pub fn tile_count(&self) -> usize {
        self.positions.len().div_ceil(TILE_ROWS)
    }

    fn get_positions(&self, tile_index: usize) -> &'a [u32] {
        get_chunk(self.positions, TILE_ROWS, tile_index)
    }

    pub fn load_tile(
        &self,
        kernel: Kernel,
        tile_index: usize,
        buffer: &'a mut TileBuffer,
    ) -> Tile<'a> {
        match self.prefilter {
            Some(prefilter) => prefilter.load_tile(kernel, self.locate_tile(tile_index), buffer),
            None => self.codes.gather_tile(kernel, self.get_positions(tile_index), buffer),
        }
    }

    /// Prefetches one part of a tile. `part_count` is a power of two.
    #[inline(always)]
    pub fn prefetch_tile(&self, tile_index: usize, part_index: usize, part_count: usize) {
        let Some(prefilter) = self.prefilter else {
            let part =
                get_chunk(self.get_positions(tile_index), TILE_ROWS / part_count, part_index);
            return self.codes.prefetch_rows(part.iter().map(|&position| position as usize));
        };
        for lines in prefilter.get_tile_lines(self.locate_tile(tile_index)) {
            let part = get_chunk(lines, lines.len().div_ceil(part_count), part_index);
            (0..part.len()).for_each(|index| prefetch_element(part, index));
        }
    }

    /// Prefetches the row codes of one part of the rows that `word` selects in a prefilter's tile.
    #[inline(always)]
    pub fn prefetch_survivors(
        &self,
        tile_index: usize,
        word: u64,
        part_index: usize,
        part_count: usize,
    ) {
        let part_rows = TILE_ROWS / part_count;
        let part_mask = u64::MAX >> (TILE_ROWS - part_rows) << (part_index * part_rows);
        if word & part_mask != 0 {
            let start = self.locate_tile(tile_index) * TILE_ROWS;
            self.codes.prefetch_rows(iter_set_bits(word & part_mask).map(|lane| start + lane));
        }
    }

    /// Returns the index in the segment of a tile of the block.
    fn locate_tile(&self, tile_index: usize) -> usize {
        self.positions[0] as usize / TILE_ROWS + tile_index
    }
}

/// Returns chunk `index` of `elements`, which is short or empty at the end.
fn get_chunk<T>(elements: &[T], chunk_length: usize, index: usize) -> &[T] {
    elements.chunks(chunk_length).nth(index).unwrap_or_default()
}
