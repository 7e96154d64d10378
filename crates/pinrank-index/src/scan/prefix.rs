//! Bounds tiles from half of a PCA prefix, and again from all of it for the queries that keep a row.

use super::block::TileFilter;
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;
use crate::codes::{Precision, PrefixCodes, PrefixQuery};
use crate::kernel::{MAX_SELECTED_QUERIES, PrefixQueries};
use crate::memory::prefetch_elements;

/// After half precision has kept most members, this many tiles skip it.
const BYPASSED_TILES: usize = 15;

/// Filters a block of consecutive tiles.
pub struct PrefixFilter<'a> {
    kernel: Kernel,
    block: &'a Block<'a>,
    prefix: &'a PrefixCodes,
    /// The members at each precision.
    queries: [PrefixQueries; 2],
    members: Vec<u32>,
    tiles_to_bypass: usize,
}

impl<'a> PrefixFilter<'a> {
    pub fn new(
        kernel: Kernel,
        block: &'a Block<'a>,
        prefix: &'a PrefixCodes,
        queries: &[PrefixQuery],
        thresholds: &[f64],
    ) -> Self {
        let queries = Precision::ALL
            .map(|precision| prefix.quantizer.pack_queries(queries, thresholds, precision));
        let (members, tiles_to_bypass) = Default::default();
        Self { kernel, block, prefix, queries, members, tiles_to_bypass }
    }
}

impl TileFilter for PrefixFilter<'_> {
    fn list_tiles(&self) -> Vec<usize> {
        self.block.list_selected_tiles()
    }

    fn step_count(&self) -> usize {
        self.block.members.len().div_ceil(MAX_SELECTED_QUERIES)
    }

    fn prefetch_tile(&self, tile_index: usize) {
        prefetch_elements(
            self.prefix.prefetch_terms(self.block.locate_tile(tile_index), Precision::Half),
        );
    }

    // Adjacent tiles hold similar rows, so each bound that this tile needs prefetches the codes that
    // it would read in the upcoming one.
    #[inline(always)]
    fn filter_tile(
        &mut self,
        tile_index: usize,
        upcoming_tile: Option<usize>,
        output: &mut Survivors,
        mut start_step: impl FnMut(),
    ) {
        let Self { kernel, block, prefix, .. } = *self;
        let [full_queries, half_queries] = &self.queries;
        let (segment_tile, member_count) = (block.locate_tile(tile_index), block.members.len());
        let unbounded_rows = prefix.get_unbounded_rows(segment_tile);
        let upcoming_segment_tile = block.locate_tile(upcoming_tile.unwrap_or(tile_index));
        let mut upcoming_head = prefix.prefetch_terms(upcoming_segment_tile, Precision::Half);

        self.members.clear();
        if self.tiles_to_bypass > 0 || unbounded_rows != 0 {
            self.tiles_to_bypass = self.tiles_to_bypass.saturating_sub(1);
            self.members.extend(0..member_count as u32);
            (0..self.step_count()).for_each(|_| start_step());
        } else {
            let tile = prefix.get_half_tile(segment_tile);
            for start in (0..member_count).step_by(MAX_SELECTED_QUERIES) {
                start_step();
                let range = start as u32..member_count.min(start + MAX_SELECTED_QUERIES) as u32;
                let upcoming = [std::mem::take(&mut upcoming_head)];
                kernel.select_members(&tile, half_queries, range, &mut self.members, upcoming);
            }
            if self.members.is_empty() {
                return;
            } else if self.members.len() > member_count / 2 + 1 {
                self.tiles_to_bypass = BYPASSED_TILES;
            }
        }

        let words = output.append_members(tile_index, self.members.iter().copied());
        let upcoming =
            [upcoming_head, prefix.prefetch_terms(upcoming_segment_tile, Precision::Full)];
        kernel.scan_prefix(
            &prefix.get_full_tile(segment_tile),
            full_queries,
            &self.members,
            words,
            upcoming,
        );
        if unbounded_rows != 0 {
            words.iter_mut().for_each(|word| *word |= unbounded_rows);
        }
    }
}
