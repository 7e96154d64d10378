//! One thread's share of a scan: it claims blocks of rows and chooses the codes to scan them by.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytemuck::Zeroable;

use super::MAX_BLOCK_TILES;
use super::block::{BlockScanner, RemainingWork};
use super::collector::Collector;
use super::cost::estimate_relative_cost;
use super::encode::{EncodedMember, EncodedQueries, PrefilterQueries};
use super::flat::FlatFilter;
use super::plan::{Access, Coverage, Pass};
use super::prefix::PrefixFilter;
use super::refine::Refiner;
use super::runs::RunFilter;
use super::source::{Block, BlockRows};
use crate::Kernel;
use crate::codes::{QueryCode, RowCodes};
use crate::kernel::{SelectedMembers, TILE_ROWS, TileQuery, convert_to_tiles};
use crate::mask::create_full_word;

/// Retrying a prefilter that never pays adds about this fraction to the cost of a long pass.
const MAX_RETRY_OVERHEAD: f64 = 0.05;

pub struct Worker<'a> {
    kernel: Kernel,
    collectors: &'a [Collector<'a>],
    /// Starts at 1 and doubles, so that few rows are scanned before the thresholds take effect.
    block_tiles: usize,
    block_scanner: BlockScanner<'a>,
    checkpoint: &'a dyn Fn(),
    /// Allocated for the first PCA prefix.
    selected_members: Option<Box<SelectedMembers>>,
}

impl<'a> Worker<'a> {
    pub fn new(kernel: Kernel, collectors: &'a [Collector<'a>], checkpoint: &'a dyn Fn()) -> Self {
        let block_scanner = BlockScanner::new(kernel, Refiner::new(kernel, collectors));
        Self {
            kernel,
            collectors,
            block_tiles: 1,
            selected_members: None,
            block_scanner,
            checkpoint,
        }
    }

    /// Takes passes that no thread has started, then helps with the unfinished ones.
    pub fn scan_passes(mut self, passes: &[Pass], next_pass: &AtomicUsize) {
        while let Some(pass) = passes.get(next_pass.fetch_add(1, Ordering::Relaxed)) {
            self.scan_pass(pass);
        }
        passes.iter().for_each(|pass| self.scan_pass(pass));
    }

    fn scan_pass(&mut self, pass: &Pass) {
        let mut queries = None;
        let mut backoff = PrefilterBackoff::default();
        while let Some(range) = pass.claim_range(self.block_tiles) {
            let queries =
                queries.get_or_insert_with(|| pass.encode_queries(self.kernel, self.collectors));
            match pass.access {
                Access::Sequential => self.scan_range(pass, queries, range, &mut backoff),
                Access::Gather(coverage) => {
                    self.gather_range(pass, &queries.members, range, coverage)
                }
            }
            if matches!(pass.access, Access::Gather(Coverage::Sample(_))) {
                // A sample has few blocks, and each raises the thresholds a lot.
                self.block_scanner.refiner.flush_pairs(&queries.members);
            }
            self.block_tiles = MAX_BLOCK_TILES.min(2 * self.block_tiles);
            (self.checkpoint)();
        }
        if let Some(queries) = queries {
            self.block_scanner.refiner.flush_pairs(&queries.members);
        }
    }

    fn scan_range(
        &mut self,
        pass: &Pass,
        queries: &EncodedQueries,
        range: Range<usize>,
        backoff: &mut PrefilterBackoff,
    ) {
        let tiles = convert_to_tiles(&range);
        let mut selections = Vec::with_capacity(pass.groups.len() * tiles.len());
        for group in &pass.groups {
            group.get_selection().append_words(tiles.clone(), &mut selections);
        }
        let rows = BlockRows::Tiles(tiles.clone());
        let members = &queries.members;
        let prefilter_queries = queries.prefilter.as_ref().filter(|_| backoff.take_turn());
        let work = self.scan_block(pass.codes, rows, members, prefilter_queries, &selections);
        // The first, short blocks have no useful thresholds yet.
        if let Some(prefilter) = prefilter_queries.and(pass.prefilter)
            && self.block_tiles == MAX_BLOCK_TILES
        {
            let dimension = pass.codes.frame.dimension();
            let pairs_per_row = work.pair_count as f64 / range.len() as f64;
            let cost = estimate_relative_cost(prefilter, dimension, members.len(), pairs_per_row)
                + work.dense_word_count as f64 / (tiles.len() * members.len()) as f64;
            backoff.record_cost(cost);
        }
    }

    fn gather_range(
        &mut self,
        pass: &Pass,
        members: &[EncodedMember],
        range: Range<usize>,
        coverage: Coverage,
    ) {
        let selection = pass.groups[0].get_selection();
        let mut matches = Vec::new();
        if let Coverage::Sample(sample) = coverage {
            let sampled = sample.list_slots(range).filter(|&slot| selection.contains(slot));
            matches.extend(sampled.map(|slot| slot as u32));
        } else {
            let mut words = Vec::new();
            selection.append_words(convert_to_tiles(&range), &mut words);
            self.kernel.expand_words(
                &words,
                |index| ((range.start + index * TILE_ROWS) as u32, words[index]),
                &mut matches,
            );
        }
        let Some(&last_slot) = matches.last() else { return };
        let tiles = 0..matches.len().div_ceil(TILE_ROWS);
        let selections: Vec<u64> =
            tiles.map(|index| create_full_word(matches.len(), index)).collect();
        matches.resize(selections.len() * TILE_ROWS, last_slot);
        // The range was sized for one block on average, but matches may be concentrated.
        let blocks = matches.as_chunks().0.chunks(MAX_BLOCK_TILES).map(BlockRows::Gathered);
        for (rows, selections) in blocks.zip(selections.chunks(MAX_BLOCK_TILES)) {
            self.scan_block(pass.codes, rows, members, None, selections);
        }
    }

    /// Scans `rows` with the current thresholds.
    fn scan_block(
        &mut self,
        codes: &RowCodes,
        rows: BlockRows,
        members: &[EncodedMember],
        prefilter_queries: Option<&PrefilterQueries>,
        selections: &[u64],
    ) -> RemainingWork {
        let Self { kernel, collectors, block_scanner, selected_members, .. } = self;
        let get_threshold =
            |encoded: &EncodedMember| collectors[encoded.member.query_index].get_threshold();
        let thresholds: Vec<f64> = members.iter().map(get_threshold).collect();
        let row_queries =
            apply_thresholds(members.iter().map(|member| &member.row_code), &thresholds);
        let fine_queries =
            &apply_thresholds(members.iter().map(|member| &member.fine_code), &thresholds);
        let block = Block { codes, rows, selections, members, queries: &row_queries, fine_queries };
        match prefilter_queries {
            None => block_scanner
                .scan_block(&block, FlatFilter::new(*kernel, &block, None, &row_queries)),
            Some(PrefilterQueries::Nibbles(nibbles, codes)) => {
                let queries = apply_thresholds(codes.iter(), &thresholds);
                block_scanner
                    .scan_block(&block, FlatFilter::new(*kernel, &block, Some(nibbles), &queries))
            }
            Some(PrefilterQueries::Runs(runs, codes)) => {
                let queries = apply_thresholds(codes.iter(), &thresholds);
                block_scanner.scan_block(&block, RunFilter::new(*kernel, &block, runs, &queries))
            }
            Some(PrefilterQueries::Prefix(prefix, codes)) => {
                let selected = selected_members.get_or_insert_with(|| Box::new(Zeroable::zeroed()));
                let filter =
                    PrefixFilter::new(*kernel, &block, prefix, codes, &thresholds, selected);
                block_scanner.scan_block(&block, filter)
            }
        }
    }
}

fn apply_thresholds<'a>(
    codes: impl Iterator<Item = &'a QueryCode>,
    thresholds: &[f64],
) -> Vec<TileQuery<'a>> {
    codes.zip(thresholds).map(|(code, &threshold)| code.with_threshold(threshold)).collect()
}

/// Bypasses a prefilter, for exponentially more blocks, while it discards too few rows to pay.
#[derive(Default)]
struct PrefilterBackoff {
    failure_count: u32,
    blocks_to_skip: usize,
}

impl PrefilterBackoff {
    /// Returns whether the next block uses the prefilter.
    fn take_turn(&mut self) -> bool {
        let is_due = self.blocks_to_skip == 0;
        self.blocks_to_skip = self.blocks_to_skip.saturating_sub(1);
        is_due
    }

    /// Records the cost of a block with the prefilter over that without it.
    fn record_cost(&mut self, relative_cost: f64) {
        self.failure_count = if relative_cost < 1.0 { 0 } else { self.failure_count + 1 };
        let max_blocks = ((relative_cost - 1.0) / MAX_RETRY_OVERHEAD) as usize;
        self.blocks_to_skip = max_blocks.min(2usize.saturating_pow(self.failure_count) / 2);
    }
}
