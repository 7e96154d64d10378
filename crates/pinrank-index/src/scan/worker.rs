//! One thread's share of a scan: tiles give survivors, and row codes refine them into candidates.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::block::{BlockScanner, TileSource};
use super::collector::{Candidate, Collector};
use super::cost::{TileCost, estimate_refine_cycles};
use super::metrics::REFINED_ROWS;
use super::plan::{Access, Coverage, EncodedMember, Pass};
use super::sample::sample_positions;
use crate::Kernel;
use crate::codes::{Precision, RowCodes};
use crate::kernel::{DOT_LANES, TILE_ROWS};
use crate::mask::create_full_word;

/// The row codes of a block should stay in the L2 cache until its survivors are refined.
const MAX_BLOCK_TILES: usize = 32;
/// For fewer queries, transposing gathered rows into tiles costs more than it saves.
const MIN_TILE_QUERIES: usize = 3;
/// The number of survivors by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 24;
/// Candidates are handed to a collector in batches of this size, or of its `k` if that is smaller.
const MAX_BUFFERED_CANDIDATES: usize = 128;

pub struct Worker<'a> {
    kernel: Kernel,
    collectors: &'a [Collector<'a>],
    /// Starts at 1 and doubles, so that few rows are scanned before the thresholds take effect.
    block_tiles: usize,
    block_scanner: BlockScanner,
    /// The rows of the current block that each mask group selects, indexed by group, then tile.
    selections: Vec<u64>,
    /// The positions that the tiles did not discard, member after member.
    survivors: Vec<u32>,
    /// Each member's range of `survivors`.
    survivor_ranges: Vec<Range<usize>>,
    /// For each query, the candidates that its collector has not received yet.
    candidates: Vec<Vec<Candidate>>,
    refined_count: usize,
}

impl<'a> Worker<'a> {
    pub fn new(kernel: Kernel, collectors: &'a [Collector<'a>]) -> Self {
        Self {
            kernel,
            collectors,
            block_tiles: 1,
            block_scanner: BlockScanner::default(),
            selections: Vec::new(),
            survivors: Vec::new(),
            survivor_ranges: Vec::new(),
            candidates: vec![Vec::new(); collectors.len()],
            refined_count: 0,
        }
    }

    /// Takes passes that no thread has started, then helps with the unfinished ones.
    pub fn scan_passes(mut self, passes: &[Pass], next_pass: &AtomicUsize) {
        while let Some(pass) = passes.get(next_pass.fetch_add(1, Ordering::Relaxed)) {
            self.scan_pass(pass);
        }
        passes.iter().for_each(|pass| self.scan_pass(pass));
        for (collector, candidates) in self.collectors.iter().zip(&mut self.candidates) {
            collector.add_candidates(candidates);
        }
        REFINED_ROWS.inc_by(self.refined_count as u64);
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
        self.selections.clear();
        for group in &pass.groups {
            self.selections.extend(tiles.clone().map(|index| group.target.get_word(index)));
        }
        let start = range.start as u32;
        if let Some(prefilter) = pass.prefilter.filter(|_| backoff.take_turn()) {
            let source = TileSource::Prefilter { prefilter, first_tile: tiles.start };
            self.find_survivors(source, members, tiles.len(), start);
            let dimension = pass.codes.frame.dimension();
            let pairs_per_row = self.survivors.len() as f64 / range.len() as f64;
            let cycles = TileCost::for_prefilter(prefilter).estimate_cycles(members.len())
                + estimate_refine_cycles(dimension, pairs_per_row);
            let row_cycles = TileCost::for_rows(dimension).estimate_cycles(members.len());
            backoff.record_outcome(cycles < row_cycles);
        } else {
            let positions: Vec<u32> = (start..range.end as u32).collect();
            let source = TileSource::Rows { codes: pass.codes, positions: &positions };
            self.find_survivors(source, members, tiles.len(), start);
        }
        self.refine_survivors(pass.codes, members);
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
        if coverage == Coverage::Sample {
            let sampled = sample_positions(range).filter(|&position| target.contains(position));
            matches.extend(sampled.map(|position| position as u32));
        } else {
            let words = convert_to_tiles(&range).map(|index| target.get_word(index));
            self.kernel.expand_words(words, range.start as u32, &mut matches);
        }
        // The range was sized for `MAX_BLOCK_TILES` on average, but matches may be concentrated.
        for positions in matches.chunks(2 * MAX_BLOCK_TILES * TILE_ROWS) {
            if members.len() < MIN_TILE_QUERIES {
                positions.clone_into(&mut self.survivors);
                self.survivor_ranges = vec![0..positions.len(); members.len()];
            } else {
                let tiles = convert_to_tiles(&(0..positions.len()));
                self.selections.clear();
                self.selections
                    .extend(tiles.clone().map(|index| create_full_word(positions.len(), index)));
                let source = TileSource::Rows { codes: pass.codes, positions };
                self.find_survivors(source, members, tiles.len(), 0);
                self.survivors.iter_mut().for_each(|index| *index = positions[*index as usize]);
            }
            self.refine_survivors(pass.codes, members);
        }
    }

    /// Sets `survivors` to the selected rows, numbered from `start`, that `source` cannot discard.
    fn find_survivors(
        &mut self,
        source: TileSource,
        members: &[EncodedMember],
        tile_count: usize,
        start: u32,
    ) {
        let mut queries = Vec::with_capacity(members.len());
        for EncodedMember { member, row_code, prefilter_code, .. } in members {
            let code = match (source, prefilter_code) {
                (TileSource::Prefilter { .. }, Some(prefilter_code)) => prefilter_code,
                _ => row_code,
            };
            queries.push(code.with_threshold(self.collectors[member.query_index].get_threshold()));
        }
        let is_selected = |&tile_index: &usize| {
            self.selections[tile_index..].iter().step_by(tile_count).any(|&word| word != 0)
        };
        let tile_indexes: Vec<usize> = (0..tile_count).filter(is_selected).collect();
        self.block_scanner.scan_tiles(self.kernel, source, tile_count, &tile_indexes, &queries);

        self.survivors.clear();
        self.survivor_ranges.clear();
        for (index, member) in members.iter().enumerate() {
            let selection = &self.selections[member.group_index * tile_count..][..tile_count];
            let words = self.block_scanner.intersect_survivors(index, selection);
            let first_survivor = self.survivors.len();
            self.kernel.expand_words(words, start, &mut self.survivors);
            self.survivor_ranges.push(first_survivor..self.survivors.len());
        }
    }

    /// Turns the survivors that their row codes cannot discard into candidates.
    fn refine_survivors(&mut self, codes: &RowCodes, members: &[EncodedMember]) {
        let Some(&last_position) = self.survivors.last() else { return };
        self.survivors.extend([last_position; PREFETCH_DISTANCE + DOT_LANES]);
        codes.prefetch_rows(&self.survivors[..PREFETCH_DISTANCE]);
        let work = members.iter().zip(&self.survivor_ranges);
        for (encoded, range) in work.filter(|(_, range)| !range.is_empty()) {
            let collector = &self.collectors[encoded.member.query_index];
            let candidates = &mut self.candidates[encoded.member.query_index];
            let (kernel, positions) = (self.kernel, &self.survivors[range.start..]);
            let threshold = collector.get_threshold();
            kernel.vectorize(
                #[inline(always)]
                || {
                    refine_rows(
                        kernel,
                        codes,
                        encoded,
                        threshold,
                        positions,
                        range.len(),
                        candidates,
                    )
                },
            );
            self.refined_count += range.len();
            if candidates.len() >= MAX_BUFFERED_CANDIDATES.min(collector.k.div_ceil(4)) {
                collector.add_candidates(candidates);
            }
        }
    }
}

/// Bounds the first `row_count` of `positions`, and prefetches those that follow.
#[inline(always)]
fn refine_rows(
    kernel: Kernel,
    codes: &RowCodes,
    encoded: &EncodedMember,
    threshold: f64,
    positions: &[u32],
    row_count: usize,
    candidates: &mut Vec<Candidate>,
) {
    let query = encoded.row_code.with_threshold(threshold);
    let all_terms = codes.terms();
    let chunks = positions.as_chunks::<DOT_LANES>().0;
    for (chunk_index, chunk) in chunks[..row_count.div_ceil(DOT_LANES)].iter().enumerate() {
        codes.prefetch_rows(&chunks[chunk_index + PREFETCH_DISTANCE / DOT_LANES]);
        let dots = kernel.multiply_rows(codes.matrix(), chunk, query.codes);
        for (&position, dot) in chunk.iter().zip(dots).take(row_count - chunk_index * DOT_LANES) {
            let terms = all_terms[position as usize];
            let error = terms.error(Precision::Byte);
            let key = query.compute_key(dot, terms.scale(), terms.bias(), error);
            if key >= query.min_key {
                candidates.push(Candidate {
                    upper_bound: encoded.row_code.compute_upper_bound(key),
                    lower_estimate: encoded.row_code.estimate_lower_bound(key, error),
                    target_index: encoded.member.target_index,
                    position,
                });
            }
        }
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
