//! Bounds whole runs of similar rows.

use std::ops::Range;

use super::block::{PREFETCH_DISTANCE, TileFilter};
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;
use crate::codes::RunCodes;
use crate::kernel::{TILE_ROWS, TileQuery, convert_to_tiles};
use crate::memory::prefetch_elements;

/// Filters a block of consecutive tiles. Its tile indexes are those of the segment's tiles of runs.
pub struct RunFilter<'a> {
    block: &'a Block<'a>,
    codes: &'a RunCodes,
    /// The block's tiles of rows whose runs have not all been filtered, by index in the segment.
    row_tiles: Range<usize>,
    queries: &'a [TileQuery<'a>],
    /// Each member's surviving runs of the current tile.
    words: Vec<u64>,
    /// The members whose words are not zero.
    members: Vec<u32>,
}

impl<'a> RunFilter<'a> {
    pub fn new(block: &'a Block<'a>, codes: &'a RunCodes, queries: &'a [TileQuery<'a>]) -> Self {
        let row_tiles = block.locate_tile(0)..block.locate_tile(block.tile_count());
        Self {
            block,
            codes,
            row_tiles,
            queries,
            words: vec![0; queries.len()],
            members: Vec::new(),
        }
    }
}

impl TileFilter for RunFilter<'_> {
    fn list_tiles(&self) -> Vec<usize> {
        convert_to_tiles(&self.codes.get_runs(self.row_tiles.clone())).collect()
    }

    fn step_count(&self) -> usize {
        1
    }

    fn prefetch_tile(&self, tile_index: usize) {
        prefetch_elements(self.codes.prefetch_terms(tile_index));
    }

    #[inline(always)]
    fn filter_tile(
        &mut self,
        kernel: Kernel,
        tile_index: usize,
        _upcoming_tile: Option<usize>,
        output: &mut Survivors,
        mut start_step: impl FnMut(),
    ) {
        start_step();
        let Self { block, codes, .. } = *self;
        // A block has few tiles of runs, so prefetching continues into the next block.
        let upcoming =
            codes.prefetch_terms((tile_index + PREFETCH_DISTANCE).min(codes.tile_count() - 1));
        kernel.scan_tile(codes.get_tile(tile_index), self.queries, &mut self.words, upcoming);
        self.members.clear();
        kernel.expand_words(&self.words, |member| (member as u32, 1), &mut self.members);

        let end_run = (tile_index + 1) * TILE_ROWS;
        for row_tile in self.row_tiles.clone() {
            if codes.get_runs(row_tile..row_tile + 1).start >= end_run {
                break;
            }
            self.row_tiles.start = row_tile;
            let members = self.members.iter().copied();
            let words = output.append_members(row_tile - block.locate_tile(0), members.clone());
            for (word, member) in words.iter_mut().zip(members) {
                *word =
                    codes.expand_runs(kernel, tile_index, self.words[member as usize], row_tile);
            }
        }
    }
}
