//! One thread's share of a scan: it claims blocks of rows and chooses the codes to scan them by.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::block::BlockScanner;
use super::collector::Collector;
use super::cost::estimate_relative_cost;
use super::plan::{Access, Coverage, EncodedMember, Pass};
use super::refine::{Block, Refiner};
use super::source::TileSource;
use crate::Kernel;
use crate::kernel::TILE_ROWS;
use crate::mask::create_full_word;

/// A block is the unit of work sharing, and its thresholds are read once.
const MAX_BLOCK_TILES: usize = 128;

pub struct Worker<'a> {
    kernel: Kernel,
    collectors: &'a [Collector<'a>],
    /// Starts at 1 and doubles, so that few rows are scanned before the thresholds take effect.
    block_tiles: usize,
    block_scanner: BlockScanner<'a>,
}

impl<'a> Worker<'a> {
    pub fn new(kernel: Kernel, collectors: &'a [Collector<'a>]) -> Self {
        let block_scanner = BlockScanner::new(kernel, Refiner::new(kernel, collectors));
        Self { kernel, collectors, block_tiles: 1, block_scanner }
    }

    /// Takes passes that no thread has started, then helps with the unfinished ones.
    pub fn scan_passes(mut self, passes: &[Pass], next_pass: &AtomicUsize) {
        while let Some(pass) = passes.get(next_pass.fetch_add(1, Ordering::Relaxed)) {
            self.scan_pass(pass);
        }
        passes.iter().for_each(|pass| self.scan_pass(pass));
        self.block_scanner.refiner.finish();
    }

    fn scan_pass(&mut self, pass: &Pass) {
        let mut members = None;
        let mut backoff = PrefilterBackoff::default();
        while let Some(range) = pass.claim_range(self.block_tiles) {
            let members =
                members.get_or_insert_with(|| pass.encode_members(self.kernel, self.collectors));
            match pass.access {
                Access::Sequential => self.scan_range(pass, members, range, &mut backoff),
                Access::Gather(coverage) => self.gather_range(pass, members, range, coverage),
            }
            if matches!(pass.access, Access::Gather(Coverage::Sample(_))) {
                // A sample has few blocks, and each raises the thresholds a lot.
                for encoded in members.iter() {
                    self.block_scanner.refiner.flush_query(encoded.member.query_index);
                }
            }
            self.block_tiles = MAX_BLOCK_TILES.min(2 * self.block_tiles);
        }
    }

    fn scan_range(
        &mut self,
        pass: &Pass,
        members: &[EncodedMember],
        range: Range<usize>,
        backoff: &mut PrefilterBackoff,
    ) {
        let tiles = convert_to_tiles(&range);
        let mut selections = Vec::with_capacity(pass.groups.len() * tiles.len());
        for group in &pass.groups {
            group.target.append_words(tiles.clone(), &mut selections);
        }
        let positions: Vec<u32> = (range.start as u32..range.end as u32).collect();
        let prefilter = pass.prefilter.filter(|_| backoff.take_turn());
        let source = TileSource { codes: pass.codes, positions: &positions, prefilter };
        let pair_count = self.scan_block(source, members, &selections);
        if let Some(prefilter) = prefilter {
            let dimension = pass.codes.frame.dimension();
            let pairs_per_row = pair_count as f64 / range.len() as f64;
            let cost = estimate_relative_cost(prefilter, dimension, members.len(), pairs_per_row);
            backoff.record_outcome(cost < 1.0);
        }
    }

    fn gather_range(
        &mut self,
        pass: &Pass,
        members: &[EncodedMember],
        range: Range<usize>,
        coverage: Coverage,
    ) {
        let target = pass.groups[0].target;
        let mut matches = Vec::new();
        if let Coverage::Sample(sample) = coverage {
            let sampled =
                sample.list_positions(range).filter(|&position| target.contains(position));
            matches.extend(sampled.map(|position| position as u32));
        } else {
            let mut words = Vec::new();
            target.append_words(convert_to_tiles(&range), &mut words);
            self.kernel.expand_words(&words, range.start as u32, &mut matches);
        }
        // The range was sized for one block on average, but matches may be concentrated.
        for positions in matches.chunks(2 * self.block_tiles * TILE_ROWS) {
            let source = TileSource { codes: pass.codes, positions, prefilter: None };
            let select_tile = |tile_index| create_full_word(positions.len(), tile_index);
            let selections: Vec<u64> = (0..source.tile_count()).map(select_tile).collect();
            self.scan_block(source, members, &selections);
        }
    }

    /// Scans `source` with the current thresholds, and returns the number of surviving pairs.
    fn scan_block(
        &mut self,
        source: TileSource,
        members: &[EncodedMember],
        selections: &[u64],
    ) -> usize {
        let mut row_queries = Vec::with_capacity(members.len());
        let mut tile_queries = Vec::with_capacity(members.len());
        for EncodedMember { member, row_code, prefilter_code, .. } in members {
            let threshold = self.collectors[member.query_index].get_threshold();
            let row_query = row_code.with_threshold(threshold);
            let prefilter_code = source.prefilter.and(prefilter_code.as_ref());
            row_queries.push(row_query);
            tile_queries
                .push(prefilter_code.map_or(row_query, |code| code.with_threshold(threshold)));
        }
        let block = Block { source, members, queries: &row_queries };
        self.block_scanner.scan_block(&block, &tile_queries, selections)
    }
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

    fn record_outcome(&mut self, has_paid: bool) {
        self.failure_count = if has_paid { 0 } else { self.failure_count + 1 };
        self.blocks_to_skip = 3usize.saturating_pow(self.failure_count) / 2;
    }
}

fn convert_to_tiles(positions: &Range<usize>) -> Range<usize> {
    positions.start / TILE_ROWS..positions.end.div_ceil(TILE_ROWS)
}
