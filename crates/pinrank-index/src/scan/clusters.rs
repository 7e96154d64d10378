//! Bounds tiles from their clusters' centroids and their rows' residuals.

use super::MAX_BLOCK_TILES;
use super::block::TileFilter;
use super::cost::{TileCost, estimate_pair_cycles};
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;
use crate::codes::{
    BlockBounds, BoundBuffers, BoundWork, ClusterCodes, ClusterQueries, SelectedCounts,
};
use crate::kernel::TILE_ROWS;
use crate::memory::prefetch_elements;

/// The standard deviations that the first stage allows for at the start of a scan, and their limits.
pub const INITIAL_DEVIATIONS: f32 = 2.5;
const DEVIATION_RANGE: [f32; 2] = [0.8, 4.5];
/// A deviation more adds about a third to the cost of the stages, and divides their survivors by ten.
/// The sum is lowest where the survivors' estimated cost is this fraction of the stages'.
const SURVIVOR_COST_FRACTION: f64 = 0.025;
/// The largest change of the deviations after a block of the largest size.
const MAX_ADJUSTMENT: f32 = 0.2;

/// What a thread keeps from one block to the next.
pub struct ClusterState {
    buffers: BoundBuffers,
    counts: SelectedCounts,
    deviations: f32,
}

impl Default for ClusterState {
    fn default() -> Self {
        let (buffers, counts) = Default::default();
        Self { buffers, counts, deviations: INITIAL_DEVIATIONS }
    }
}

impl ClusterState {
    /// Returns the cost of the latest block's stages, and adapts the next ones to its survivors.
    pub fn finish_block(
        &mut self,
        clusters: &ClusterCodes,
        tile_count: usize,
        member_count: usize,
    ) -> TileCost {
        let BoundWork { axis_count, mispredicted_count } = self.buffers.work;
        let cost = TileCost::for_clusters(clusters, axis_count / (tile_count * member_count));
        let stage_cycles =
            cost.estimate_cycles(member_count, 1.0) * (tile_count * TILE_ROWS) as f64;
        let survivor_cycles = mispredicted_count as f64
            * estimate_pair_cycles(clusters.dimension(), cost, member_count);
        let excess =
            (survivor_cycles / (SURVIVOR_COST_FRACTION * stage_cycles) - 1.0).min(2.0) as f32;
        let adjustment = excess * MAX_ADJUSTMENT * tile_count as f32 / MAX_BLOCK_TILES as f32;
        self.deviations =
            (self.deviations + adjustment).clamp(DEVIATION_RANGE[0], DEVIATION_RANGE[1]);
        cost
    }
}

/// Filters a block of consecutive tiles.
pub struct ClusterFilter<'a> {
    block: &'a Block<'a>,
    bounds: BlockBounds<'a>,
    /// The tiles that any member needs.
    tiles: Vec<usize>,
}

impl<'a> ClusterFilter<'a> {
    pub fn new(
        kernel: Kernel,
        block: &'a Block<'a>,
        (clusters, queries): (&'a ClusterCodes, &'a ClusterQueries),
        thresholds: &[f64],
        state: &'a mut ClusterState,
    ) -> Self {
        kernel.vectorize(
            #[inline(always)]
            |kernel| {
                let tiles = block.locate_tile(0)..block.locate_tile(block.tile_count());
                let ClusterState { buffers, counts, deviations } = state;
                counts.reset_counts(block.members.len(), tiles.len());
                let mut counted_group = None;
                for (index, member) in block.members.iter().enumerate() {
                    if counted_group.replace(member.group_index) != Some(member.group_index) {
                        counts.count_rows(
                            &block.selections[member.group_index * tiles.len()..][..tiles.len()],
                        );
                    }
                    counts.assign_query(index);
                }
                let mut bounds = BlockBounds::new(
                    kernel,
                    (clusters, tiles),
                    (queries, thresholds),
                    (counts, *deviations),
                    buffers,
                );
                Self { block, tiles: bounds.list_tiles(), bounds }
            },
        )
    }
}

impl TileFilter for ClusterFilter<'_> {
    fn list_tiles(&self) -> Vec<usize> {
        self.tiles.clone()
    }

    fn step_count(&self) -> usize {
        1
    }

    fn prefetch_tile(&self, tile_index: usize) {
        prefetch_elements(self.bounds.get_tile_lines(tile_index));
    }

    #[inline(always)]
    fn filter_tile(
        &mut self,
        kernel: Kernel,
        tile_index: usize,
        upcoming_tile: Option<usize>,
        _: &mut Survivors,
        mut start_step: impl FnMut(),
    ) {
        start_step();
        let upcoming = self.bounds.get_tile_lines(upcoming_tile.unwrap_or(tile_index));
        self.bounds.bound_rows(kernel, tile_index, upcoming);
    }

    #[inline(always)]
    fn finish_strip(&mut self, kernel: Kernel, output: &mut Survivors) {
        self.bounds.drain_words(
            kernel,
            #[inline(always)]
            |member, tile_index| self.block.get_selection(member, tile_index),
            #[inline(always)]
            |tile_index, member, word| {
                output.append_members(tile_index, [member as u32].into_iter())[0] = word
            },
        );
    }
}
