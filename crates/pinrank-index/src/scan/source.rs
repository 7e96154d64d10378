//! The rows and queries of one block.

use std::ops::Range;

use super::encode::EncodedMember;
use crate::codes::RowCodes;
use crate::kernel::{TILE_ROWS, TileQuery, TileSlots, list_tile_slots};

/// The rows of a block.
#[derive(Clone)]
pub enum BlockRows<'a> {
    /// Consecutive tiles of the segment.
    Tiles(Range<usize>),
    /// Selected rows, in tiles of their own.
    Gathered(&'a [TileSlots]),
}

/// The unit of a thread's work. Its tile indexes and row indexes start at zero.
pub struct Block<'a> {
    pub codes: &'a RowCodes,
    pub rows: BlockRows<'a>,
    /// For each mask group, each tile's matching rows.
    pub selections: &'a [u64],
    /// The words of the masks that the next block is likely to read.
    pub upcoming_words: &'a [&'a [u64]],
    /// The index in the pass of the first of `members`.
    pub first_member: usize,
    pub members: &'a [EncodedMember],
    /// Each member's row code with its threshold.
    pub queries: &'a [TileQuery<'a>],
    /// Each member's fine code with its threshold.
    pub fine_queries: &'a [TileQuery<'a>],
}

impl Block<'_> {
    #[inline(always)]
    pub fn tile_count(&self) -> usize {
        match &self.rows {
            BlockRows::Tiles(tiles) => tiles.len(),
            BlockRows::Gathered(tiles) => tiles.len(),
        }
    }

    #[inline(always)]
    pub fn get_slots(&self, tile_index: usize) -> TileSlots {
        match &self.rows {
            BlockRows::Tiles(tiles) => {
                list_tile_slots(self.codes.row_count(), tiles.start + tile_index)
            }
            BlockRows::Gathered(tiles) => tiles[tile_index],
        }
    }

    #[inline(always)]
    pub fn get_slot(&self, row_index: u32) -> u32 {
        match &self.rows {
            BlockRows::Tiles(tiles) => (tiles.start * TILE_ROWS) as u32 + row_index,
            BlockRows::Gathered(tiles) => tiles.as_flattened()[row_index as usize],
        }
    }

    /// Returns the index in the segment of one of consecutive tiles.
    #[inline(always)]
    pub fn locate_tile(&self, tile_index: usize) -> usize {
        self.get_slot(0) as usize / TILE_ROWS + tile_index
    }

    /// Returns the tiles in which any mask group selects a row.
    pub fn list_selected_tiles(&self) -> Vec<usize> {
        let groups = self.selections.chunks(self.tile_count());
        let mut tiles: Vec<usize> = (0..self.tile_count()).collect();
        tiles.retain(|&tile_index| groups.clone().any(|words| words[tile_index] != 0));
        tiles
    }

    /// Returns the rows of a tile that a member's masks select.
    #[inline(always)]
    pub fn get_selection(&self, member_index: usize, tile_index: usize) -> u64 {
        let tile_count = self.tile_count();
        // Reading a member's group index would miss the L1 cache in a large batch.
        match self.selections.len() == tile_count {
            true => self.selections[tile_index],
            false => {
                self.selections[self.members[member_index].group_index * tile_count + tile_index]
            }
        }
    }
}
