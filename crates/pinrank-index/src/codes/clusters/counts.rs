//! How many rows of each tile each query selects, with the queries in SIMD lanes.

use super::lanes::compute_lanes;
use crate::kernel::LINE_LANES;

/// The tiles whose counts share a lane.
const LANE_TILES: usize = size_of::<u32>();

#[derive(Default)]
pub struct SelectedCounts {
    /// For each line of queries and each [`LANE_TILES`] tiles, one byte for each tile.
    lanes: Vec<[u32; LINE_LANES]>,
    line_stride: usize,
    /// The counts of the latest [`Self::count_rows`].
    counts: Vec<[u8; LANE_TILES]>,
}

impl SelectedCounts {
    /// Makes `query_count` queries select no row of `tile_count` tiles.
    pub fn reset_counts(&mut self, query_count: usize, tile_count: usize) {
        self.line_stride = tile_count.div_ceil(LANE_TILES);
        self.counts.resize(self.line_stride, [0; _]);
        self.lanes.clear();
        self.lanes.resize(query_count.div_ceil(LINE_LANES) * self.line_stride, [0; _]);
    }

    /// Counts the rows in `words`, which has one word for each tile.
    #[inline(always)]
    pub fn count_rows(&mut self, words: &[u64]) {
        for (count, word) in self.counts.as_flattened_mut().iter_mut().zip(words) {
            *count = word.count_ones() as u8;
        }
    }

    /// Makes a query select the rows of the latest [`Self::count_rows`].
    #[inline(always)]
    pub fn assign_query(&mut self, query_index: usize) {
        let lines = &mut self.lanes[query_index / LINE_LANES * self.line_stride..];
        for (lanes, &counts) in lines.iter_mut().zip(&self.counts) {
            lanes[query_index % LINE_LANES] = u32::from_le_bytes(counts);
        }
    }

    #[inline(always)]
    pub(super) fn get_counts(&self, line: usize, tile_index: usize) -> [i32; LINE_LANES] {
        let lanes = &self.lanes[line * self.line_stride + tile_index / LANE_TILES];
        let shift = tile_index % LANE_TILES * 8;
        compute_lanes(
            #[inline(always)]
            |lane| (lanes[lane] >> shift & 0xFF) as i32,
        )
    }
}
