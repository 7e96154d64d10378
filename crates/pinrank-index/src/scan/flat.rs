//! Bounds tiles from all dimensions at once, with the row codes or their high 4 bits.

use std::ops::Range;

use super::block::TileFilter;
use super::source::{Block, BlockRows};
use super::survivors::Survivors;
use crate::Kernel;
use crate::codes::{NibbleCodes, Precision};
use crate::kernel::{GROUP_DIMENSIONS, QueryMatrices, TILE_ROWS, TileBuffer, TileQuery};
use crate::memory::{Line, prefetch_elements};

/// Long bursts of prefetches stall, so a tile's are spread between up to this many kernel calls.
const MAX_PARTS: usize = 8;

pub struct FlatFilter<'a> {
    block: &'a Block<'a>,
    /// If set, the block's tiles are consecutive.
    nibbles: Option<&'a NibbleCodes>,
    queries: &'a [TileQuery<'a>],
    matrices: QueryMatrices,
    parts: Vec<Part>,
    buffer: TileBuffer,
}

impl<'a> FlatFilter<'a> {
    pub fn new(
        kernel: Kernel,
        block: &'a Block<'a>,
        nibbles: Option<&'a NibbleCodes>,
        queries: &'a [TileQuery<'a>],
    ) -> Self {
        let group_count = block.codes.frame.dimension().div_ceil(GROUP_DIMENSIONS);
        let codes = queries.iter().map(|query| bytemuck::cast_slice(query.codes));
        let precision = if nibbles.is_some() { Precision::Half } else { Precision::Full };
        let matrices = QueryMatrices::new(kernel, (group_count, precision.get_zero_point()), codes);
        Self {
            block,
            nibbles,
            queries,
            parts: Part::split_queries(queries.len(), matrices.get_group_size()),
            matrices,
            buffer: TileBuffer::default(),
        }
    }

    /// Prefetches one part of a tile, except for contiguous codes, which it returns for the kernel
    /// to prefetch.
    #[inline(always)]
    fn prefetch_part(
        block: &'a Block<'a>,
        nibbles: Option<&'a NibbleCodes>,
        tile_index: usize,
        part: &Part,
    ) -> &'a [Line] {
        let [codes, terms] = match (&block.rows, nibbles) {
            (BlockRows::Gathered(tiles), _) => {
                block.codes.prefetch_rows(part.select_elements(&tiles[tile_index]));
                return &[];
            }
            (_, Some(nibbles)) => nibbles.get_tile_lines(block.locate_tile(tile_index)),
            (_, None) => block.codes.get_tile_lines(block.locate_tile(tile_index)),
        };
        prefetch_elements(part.select_elements(terms));
        part.select_elements(codes)
    }
}

impl TileFilter for FlatFilter<'_> {
    fn reads_row_codes(&self) -> bool {
        self.nibbles.is_none()
    }

    fn list_tiles(&self) -> Vec<usize> {
        self.block.list_selected_tiles()
    }

    fn step_count(&self) -> usize {
        self.parts.len()
    }

    fn prefetch_tile(&self, tile_index: usize) {
        prefetch_elements(Self::prefetch_part(
            self.block,
            self.nibbles,
            tile_index,
            &Part::WHOLE_TILE,
        ));
    }

    #[inline(always)]
    fn filter_tile(
        &mut self,
        kernel: Kernel,
        tile_index: usize,
        upcoming_tile: Option<usize>,
        output: &mut Survivors,
        mut start_step: impl FnMut(),
    ) {
        let Self { block, nibbles, .. } = *self;
        let tile = match nibbles {
            Some(nibbles) => {
                nibbles.load_tile(kernel, block.locate_tile(tile_index), &mut self.buffer)
            }
            None => block.codes.gather_tile(kernel, &block.get_slots(tile_index), &mut self.buffer),
        };
        let words = output.append_members(tile_index, 0..self.queries.len() as u32);
        for part in &self.parts {
            let upcoming =
                upcoming_tile.map(|index| Self::prefetch_part(block, nibbles, index, part));
            start_step();
            let (queries, words) =
                (&self.queries[part.queries.clone()], &mut words[part.queries.clone()]);
            self.matrices.scan_tile(tile, queries, words, upcoming.unwrap_or_default());
        }
    }
}

/// One kernel call's share of a tile's queries, and of the prefetches that overlap the tile.
struct Part {
    queries: Range<usize>,
    lanes: Range<usize>,
}

impl Part {
    const WHOLE_TILE: Self = Self { queries: 0..0, lanes: 0..TILE_ROWS };

    /// Divides `query_count` queries into at most [`MAX_PARTS`] parts of whole query groups.
    fn split_queries(query_count: usize, group_size: usize) -> Vec<Self> {
        let group_count = query_count.div_ceil(group_size);
        let part_count = group_count.min(MAX_PARTS);
        let create_part = |index: usize| {
            let [start, end] = [index, index + 1]
                .map(|index| query_count.min(index * group_count / part_count * group_size));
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
