//! The tiles of one block of rows, and their prefetching.

use std::ops::Range;

use crate::Kernel;
use crate::codes::{Prefilter, RowCodes};
use crate::kernel::{QUERY_GROUP, TILE_ROWS, Tile, TileBuffer, is_whole_tile};
use crate::memory::{Line, prefetch_lines};

/// Long bursts of prefetches stall, so a tile's are spread between up to this many kernel calls.
const MAX_PARTS: usize = 8;

/// Where the tiles of a block come from. Tile indexes are relative to the block.
#[derive(Clone, Copy)]
pub struct TileSource<'a> {
    pub codes: &'a RowCodes,
    /// The rows of the block, in ascending order.
    pub positions: &'a [u32],
    /// If set, `positions` are consecutive and start a tile, and the tiles are the prefilter's.
    pub prefilter: Option<&'a Prefilter>,
}

impl<'a> TileSource<'a> {
    pub fn tile_count(&self) -> usize {
        self.positions.len().div_ceil(TILE_ROWS)
    }

    fn get_positions(&self, tile_index: usize) -> &'a [u32] {
        self.positions.chunks(TILE_ROWS).nth(tile_index).unwrap_or_default()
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

    /// Prefetches one part of a tile, except for contiguous codes, which it returns for the kernel
    /// to prefetch.
    #[inline(always)]
    pub fn prefetch_tile(&self, tile_index: usize, part: &Part) -> &'a [Line] {
        let positions = self.get_positions(tile_index);
        let [codes, terms] = match self.prefilter {
            Some(prefilter) => prefilter.get_tile_lines(self.locate_tile(tile_index)),
            None if is_whole_tile(positions) => {
                self.codes.get_tile_lines(positions[0] as usize / TILE_ROWS)
            }
            None => {
                let positions = part.select_elements(positions);
                positions.iter().for_each(|&position| self.codes.prefetch_row(position));
                return &[];
            }
        };
        prefetch_lines(part.select_elements(terms));
        part.select_elements(codes)
    }

    /// Prefetches the row codes of the rows at `indexes` of the block.
    #[inline(always)]
    pub fn prefetch_rows(&self, indexes: &[u32]) {
        indexes.iter().for_each(|&index| self.codes.prefetch_row(self.positions[index as usize]));
    }

    /// Returns the index in the segment of a tile of the block.
    fn locate_tile(&self, tile_index: usize) -> usize {
        self.positions[0] as usize / TILE_ROWS + tile_index
    }
}

/// One kernel call's share of a tile's queries, and of the prefetches that overlap the tile.
pub struct Part {
    pub queries: Range<usize>,
    lanes: Range<usize>,
}

impl Part {
    pub const WHOLE_TILE: Self = Self { queries: 0..0, lanes: 0..TILE_ROWS };

    /// Divides `query_count` queries into at most [`MAX_PARTS`] parts of whole query groups.
    pub fn split_queries(query_count: usize) -> Vec<Self> {
        let group_count = query_count.div_ceil(QUERY_GROUP);
        let part_count = group_count.min(MAX_PARTS);
        let create_part = |index: usize| {
            let [start, end] = [index, index + 1]
                .map(|index| query_count.min(index * group_count / part_count * QUERY_GROUP));
            let lanes = start * TILE_ROWS / query_count..end * TILE_ROWS / query_count;
            Self { queries: start..end, lanes }
        };
        (0..part_count).map(create_part).collect()
    }

    #[inline(always)]
    fn select_elements<'a, T>(&self, elements: &'a [T]) -> &'a [T] {
        let convert_lane = |lane| lane * elements.len() / TILE_ROWS;
        &elements[convert_lane(self.lanes.start)..convert_lane(self.lanes.end)]
    }
}
