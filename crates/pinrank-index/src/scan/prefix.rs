//! Bounds tiles from half of a PCA prefix, and add the other half for the queries that keep a row.

use std::mem;

use super::block::TileFilter;
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;
use crate::codes::{Precision, PrefixCodes, PrefixQuery};
use crate::kernel::{MAX_SELECTED_QUERIES, PrefixQueries, SelectedMembers};
use crate::memory::prefetch_elements;

/// Filters a block of consecutive tiles.
pub struct PrefixFilter<'a> {
    kernel: Kernel,
    block: &'a Block<'a>,
    prefix: &'a PrefixCodes,
    /// The members at each precision.
    queries: [PrefixQueries; 2],
    members: &'a mut SelectedMembers,
}

impl<'a> PrefixFilter<'a> {
    pub fn new(
        kernel: Kernel,
        block: &'a Block<'a>,
        prefix: &'a PrefixCodes,
        queries: &[PrefixQuery],
        thresholds: &[f64],
        members: &'a mut SelectedMembers,
    ) -> Self {
        let queries = Precision::ALL
            .map(|precision| prefix.quantizer.pack_queries(queries, thresholds, precision));
        Self { kernel, block, prefix, queries, members }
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
        let mut upcoming_rest_tile = Some(upcoming_segment_tile);
        let head = prefix.get_tile(segment_tile, Precision::Half);
        for start in (0..member_count).step_by(MAX_SELECTED_QUERIES) {
            start_step();
            let range = start as u32..member_count.min(start + MAX_SELECTED_QUERIES) as u32;
            kernel.select_members(
                head,
                half_queries,
                range,
                self.members,
                mem::take(&mut upcoming_head),
            );
            if self.members.indexes().is_empty() {
                continue;
            }
            let words = output.append_members(tile_index, self.members.indexes().iter().copied());
            let rest = prefix.get_tile(segment_tile, Precision::Full);
            let upcoming = upcoming_rest_tile
                .take()
                .map(|index| prefix.prefetch_terms(index, Precision::Full));
            kernel.scan_prefix(
                rest,
                full_queries,
                self.members,
                words,
                upcoming.unwrap_or_default(),
            );
            if unbounded_rows != 0 {
                words.iter_mut().for_each(|word| *word &= !unbounded_rows);
            }
        }
        if unbounded_rows != 0 {
            output.append_members(tile_index, 0..member_count as u32).fill(unbounded_rows);
        }
    }
}
