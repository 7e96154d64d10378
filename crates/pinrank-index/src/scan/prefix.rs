//! Bounds each tile from a stage of a PCA prefix, and again from longer stages for the queries that
//! keep several rows.

use super::block::TileFilter;
use super::cost::{RANDOM_ACCESS_PENALTY, TileCost, estimate_pair_cycles};
use super::depth::DepthControl;
use super::source::Block;
use super::survivors::Survivors;
use crate::Kernel;
use crate::codes::{PrefixCodes, PrefixQuery};
use crate::kernel::{PrefixQueries, QueryMatrices, SPARE_INDEXES, TILE_ROWS};
use crate::memory::{Line, prefetch_elements};

/// The most members of one kernel call. Survivors' row codes are prefetched between calls.
const STEP_MEMBERS: usize = 128;
/// A member that keeps several rows skips this many stages ahead, which about doubles the axes.
const NEXT_STAGE_DISTANCE: usize = 3;
/// The typical number of rows that such a member keeps after the longer stage.
const REMAINING_PAIRS: f64 = 1.0;

/// What a thread keeps from one block to the next.
#[derive(Default)]
pub struct PrefixState {
    depth: DepthControl,
    /// The members that a stage bounds, and their surviving rows.
    members: Vec<u32>,
    words: Vec<u64>,
    kept_indexes: Vec<u32>,
    /// The members that keep a matching row, and those rows.
    kept_words: Vec<(u32, u64)>,
    unpacked_lines: Vec<Line>,
}

/// What it costs to bound the survivors of a stage from a longer one.
#[derive(Clone, Copy)]
struct StageCost {
    next_index: usize,
    /// The cycles for each member, including those of its remaining survivors.
    word_cycles: u64,
    /// The cycles of loading the further codes, which may not have been prefetched.
    next_load_cycles: u64,
}

impl StageCost {
    fn new(costs: &[TileCost], stage_index: usize, pair_cycles: f64) -> Self {
        let next_index = (stage_index + NEXT_STAGE_DISTANCE).min(costs.len() - 1);
        let (cost, next_cost) = (costs[stage_index], costs[next_index]);
        let word_cycles = TILE_ROWS as f64 * next_cost.query_cycles + REMAINING_PAIRS * pair_cycles;
        Self {
            next_index,
            word_cycles: if next_index == stage_index { u64::MAX } else { word_cycles as u64 },
            next_load_cycles: (TILE_ROWS as f64
                * (next_cost.memory_cycles - cost.memory_cycles)
                * RANDOM_ACCESS_PENALTY) as u64,
        }
    }
}

/// Filters a block of consecutive tiles.
pub struct PrefixFilter<'a> {
    kernel: Kernel,
    block: &'a Block<'a>,
    prefix: &'a PrefixCodes,
    queries: &'a [PrefixQuery],
    thresholds: &'a [f64],
    /// For each stage that was used, the members with their thresholds.
    packed_queries: Vec<Option<(PrefixQueries, QueryMatrices)>>,
    all_members: Vec<u32>,
    costs: Vec<StageCost>,
    /// For each stage, the cycles of bounding a tile for all members.
    stage_cycles: Vec<f64>,
    pair_cycles: u64,
    state: &'a mut PrefixState,
}

impl<'a> PrefixFilter<'a> {
    pub fn new(
        kernel: Kernel,
        block: &'a Block<'a>,
        (prefix, queries): (&'a PrefixCodes, &'a [PrefixQuery]),
        thresholds: &'a [f64],
        state: &'a mut PrefixState,
    ) -> Self {
        let stages = &prefix.quantizer.stages;
        let costs: Vec<_> = stages.iter().map(|&stage| TileCost::for_stage(stage)).collect();
        let estimate_cycles =
            |cost: &TileCost| TILE_ROWS as f64 * cost.estimate_cycles(queries.len(), 1.0);
        let pair_cycles = estimate_pair_cycles(
            block.codes.frame.dimension(),
            costs[prefix.typical_stage_index],
            queries.len(),
        );
        state.words.resize(queries.len(), 0);
        state.kept_indexes.resize(queries.len() + SPARE_INDEXES, 0);
        Self {
            kernel,
            block,
            prefix,
            queries,
            thresholds,
            packed_queries: stages.iter().map(|_| None).collect(),
            all_members: (0..queries.len() as u32).collect(),
            stage_cycles: costs.iter().map(estimate_cycles).collect(),
            costs: (0..costs.len())
                .map(|index| StageCost::new(&costs, index, pair_cycles))
                .collect(),
            pair_cycles: pair_cycles as u64,
            state,
        }
    }

    #[inline(always)]
    fn get_first_stage_index(&self) -> usize {
        self.state.depth.get_stage_index(self.costs.len() - 1)
    }

    /// Sets `kept_words` from one stage of a tile. It bounds all members if `is_first`, and otherwise
    /// those of the state.
    #[inline(always)]
    fn bound_tile(
        &mut self,
        (tile_index, stage_index): (usize, usize),
        is_first: bool,
        mut upcoming: [&[Line]; 2],
        mut start_step: impl FnMut(),
    ) {
        let Self { kernel, block, prefix, queries, thresholds, .. } = *self;
        let PrefixState { members, words, kept_indexes, kept_words, unpacked_lines, .. } =
            &mut *self.state;
        let members = if is_first { &self.all_members } else { &*members };
        let (queries, matrices) = self.packed_queries[stage_index].get_or_insert_with(|| {
            let packed = prefix.quantizer.pack_queries(queries, thresholds, stage_index);
            let codes = (0..queries.len() as u32).map(|member| packed.get_query(member).1);
            let matrices = QueryMatrices::new(kernel, packed.group_count(), codes);
            (packed, matrices)
        });
        let unpacks_codes = kernel.prefers_unpacked_prefix(
            members.len(),
            prefix.quantizer.stages[stage_index].axis_count(),
        );
        let segment_tile = block.locate_tile(tile_index);
        let tile =
            prefix.load_tile(segment_tile, stage_index, unpacks_codes.then_some(unpacked_lines));
        let words = &mut words[..members.len()];
        for (members, words) in members.chunks(STEP_MEMBERS).zip(words.chunks_mut(STEP_MEMBERS)) {
            start_step();
            matrices.scan_prefix(&tile, queries, members, words, std::mem::take(&mut upcoming));
        }
        let unbounded_rows = prefix.get_unbounded_rows(segment_tile);
        if unbounded_rows != 0 {
            words.iter_mut().for_each(|word| *word |= unbounded_rows);
        }
        let kept_count = kernel.list_nonzero_words(words, kept_indexes);
        kept_words.clear();
        kept_words.extend(kept_indexes[..kept_count].iter().map(|&index| {
            let member = members[index as usize];
            (member, words[index as usize] & block.get_selection(member as usize, tile_index))
        }));
    }

    /// Returns the cycles of the cheaper way to bound the rows that `stage_index` kept, and whether
    /// that way uses the next stage for the members with many rows.
    #[inline(always)]
    fn plan_survivors(&self, stage_index: usize) -> (u64, bool) {
        let StageCost { word_cycles, next_load_cycles, .. } = self.costs[stage_index];
        let (mut pair_cycles, mut stage_cycles) = (0, next_load_cycles);
        for (_, word) in &self.state.kept_words {
            let cycles = u64::from(word.count_ones()) * self.pair_cycles;
            pair_cycles += cycles;
            stage_cycles += cycles.min(word_cycles);
        }
        (pair_cycles.min(stage_cycles), stage_cycles < pair_cycles)
    }

    /// Moves the members that keep rows for more than `word_cycles` from `kept_words` to `members`.
    #[inline(always)]
    fn take_dense_members(&mut self, word_cycles: u64) {
        let (PrefixState { members, kept_words, .. }, mut member_count) = (&mut *self.state, 0);
        members.resize(kept_words.len(), 0);
        let (outputs, pair_cycles, mut sparse_count) =
            (members.as_mut_slice(), self.pair_cycles, 0);
        for index in 0..kept_words.len() {
            let (member, word) = kept_words[index];
            let is_dense = u64::from(word.count_ones()) * pair_cycles > word_cycles;
            (outputs[member_count], kept_words[sparse_count]) = (member, (member, word));
            member_count += usize::from(is_dense);
            sparse_count += usize::from(!is_dense);
        }
        kept_words.truncate(sparse_count);
        members.truncate(member_count);
    }
}

impl TileFilter for PrefixFilter<'_> {
    fn list_tiles(&self) -> Vec<usize> {
        self.block.list_selected_tiles()
    }

    fn step_count(&self) -> usize {
        self.block.members.len().div_ceil(STEP_MEMBERS)
    }

    fn prefetch_tile(&self, tile_index: usize) {
        let segment_tile = self.block.locate_tile(tile_index);
        let codes = self.prefix.prefetch_terms(segment_tile, self.get_first_stage_index());
        codes.into_iter().for_each(prefetch_elements);
    }

    // Adjacent tiles hold similar rows, so each bound that this tile needs prefetches the codes that
    // it would read in the upcoming one.
    #[inline(always)]
    fn filter_tile(
        &mut self,
        tile_index: usize,
        upcoming_tile: Option<usize>,
        output: &mut Survivors,
        start_step: impl FnMut(),
    ) {
        let (prefix, mut stage_index) = (self.prefix, self.get_first_stage_index());
        let upcoming_tile = self.block.locate_tile(upcoming_tile.unwrap_or(tile_index));
        let mut prefetched = prefix.prefetch_terms(upcoming_tile, stage_index);
        let mut shorter_cycles = None;
        if stage_index > 0 && self.state.depth.is_probe_due() {
            self.bound_tile((tile_index, stage_index - 1), true, [&[]; 2], || ());
            shorter_cycles = Some(self.plan_survivors(stage_index - 1).0);
        }
        self.bound_tile((tile_index, stage_index), true, prefetched, start_step);
        let (cycles, mut uses_next_stage) = self.plan_survivors(stage_index);
        self.state.depth.record_tile(&self.stage_cycles, cycles, shorter_cycles);
        if cycles == 0 {
            return;
        }
        while uses_next_stage {
            let StageCost { next_index, word_cycles, .. } = self.costs[stage_index];
            self.take_dense_members(word_cycles);
            output.append_words(tile_index, &self.state.kept_words);

            stage_index = next_index;
            let codes = prefix.prefetch_terms(upcoming_tile, stage_index);
            let upcoming = [&codes[0][prefetched[0].len()..], &codes[1][prefetched[1].len()..]];
            self.bound_tile((tile_index, stage_index), false, upcoming, || ());
            (prefetched, uses_next_stage) = (codes, self.plan_survivors(stage_index).1);
        }
        output.append_words(tile_index, &self.state.kept_words);
    }
}
