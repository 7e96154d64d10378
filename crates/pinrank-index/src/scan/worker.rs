//! One thread's share of a scan: it claims blocks of rows and chooses the codes to scan them by.

use std::iter;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use super::MAX_BLOCK_TILES;
use super::block::{BlockScanner, RemainingWork};
use super::clusters::{ClusterFilter, ClusterState};
use super::collector::Collector;
use super::cost::{TileCost, estimate_relative_cost};
use super::encode::{EncodedMember, EncodedQueries, PrefilterQueries};
use super::flat::FlatFilter;
use super::metrics::REPEATED_BLOCKS;
use super::plan::{Access, Coverage, Pass, count_members};
use super::refine::Refiner;
use super::runs::RunFilter;
use super::schedule::BlockSchedule;
use super::selection::BlockSelections;
use super::source::{Block, BlockRows};
use super::work::{estimate_rows_cost, estimate_timeout};
use crate::Kernel;
use crate::codes::{Prefilter, QueryCode, RowCodes};
use crate::kernel::{TILE_ROWS, TileQuery, convert_to_tiles};
use crate::mask::create_full_word;

/// The limit on the cost of a block, about 2 ms. A thread can leave a scan only between blocks.
const MAX_BLOCK_COST: u64 = 1 << 29;

/// What a thread keeps from one scan to the next.
#[derive(Default)]
pub struct ThreadState {
    schedule: BlockSchedule,
    clusters: ClusterState,
}

pub struct Worker<'a> {
    kernel: Kernel,
    collectors: &'a [&'a Collector],
    schedule: &'a mut BlockSchedule,
    block_scanner: BlockScanner<'a>,
    cluster_state: &'a mut ClusterState,
}

impl<'a> Worker<'a> {
    pub fn new(
        kernel: Kernel,
        collectors: &'a [&'a Collector],
        state: &'a mut ThreadState,
    ) -> Self {
        let block_scanner = BlockScanner::new(kernel, Refiner::new(kernel, collectors));
        let ThreadState { schedule, clusters: cluster_state } = state;
        Self { kernel, collectors, schedule, block_scanner, cluster_state }
    }

    /// Takes passes that no thread has started, helps with the unfinished ones, and then repeats the
    /// overdue blocks of other threads. It returns early if `may_continue` refuses the cost of a block.
    /// Every block that it has claimed is then committed.
    pub fn scan_passes(
        mut self,
        passes: &[Pass],
        next_pass: &AtomicUsize,
        may_continue: &dyn Fn(u64) -> bool,
    ) {
        let new_passes = iter::from_fn(|| passes.get(next_pass.fetch_add(1, Ordering::Relaxed)));
        for pass in new_passes.chain(passes).filter(|pass| pass.has_unclaimed_rows()) {
            self.scan_pass(pass, may_continue);
            if pass.has_unclaimed_rows() {
                return;
            }
        }
        for pass in passes.iter().filter(|pass| !pass.claims.is_complete()) {
            while let Some(range) = pass.claims.claim_overdue_block(Instant::now()) {
                REPEATED_BLOCKS.inc();
                let queries = pass.encode_queries(self.kernel, self.collectors);
                self.scan_claimed_range((pass, &mut BlockSelections::default()), &queries, range);
            }
        }
    }

    fn scan_pass(&mut self, pass: &Pass, may_continue: &dyn Fn(u64) -> bool) {
        let (mut queries, mut selections) = (None, BlockSelections::default());
        let tile_cost =
            estimate_rows_cost(TILE_ROWS, pass.codes.frame.dimension(), pass.member_count);
        let max_tile_count = MAX_BLOCK_COST.div_ceil(tile_cost) as usize;
        self.schedule.limit_progress(pass.estimate_min_progress(self.collectors) / TILE_ROWS);
        while pass.has_unclaimed_rows() {
            let uses_prefilter = pass.prefilter.is_some() && self.schedule.is_prefilter_due();
            let tile_count = self.schedule.choose_tile_count(uses_prefilter).min(max_tile_count);
            let pair_count = pass.estimate_unclaimed_pairs();
            let read_count = tile_count.min(1 + pair_count / pass.member_count / TILE_ROWS);
            let cost = read_count as u64 * tile_cost;
            if !may_continue(cost) {
                break;
            }
            let Some(range) = pass.claim_range(tile_count, estimate_timeout(cost)) else { break };
            let queries =
                queries.get_or_insert_with(|| pass.encode_queries(self.kernel, self.collectors));
            let relative_cost = self.scan_claimed_range((pass, &mut selections), queries, range);
            self.schedule.record_block(tile_count, relative_cost);
        }
    }

    /// Scans and commits `range`. If it used the prefilter, it returns that of [`Self::prefilter_range`].
    fn scan_claimed_range<'b>(
        &mut self,
        (pass, selections): (&'b Pass, &mut BlockSelections<'b>),
        queries: &EncodedQueries,
        range: Range<usize>,
    ) -> Option<f64> {
        let (members, mut relative_cost) = (&queries.members, None);
        let prefilter = pass.prefilter.as_deref().filter(|_| self.schedule.is_prefilter_due());
        match (pass.access, prefilter) {
            (Access::Gather(coverage), _) => {
                self.gather_range(pass, 0, members, range.clone(), coverage)
            }
            (_, Some(prefilter)) => {
                relative_cost = Some(self.prefilter_range(
                    (pass, selections),
                    prefilter,
                    queries,
                    range.clone(),
                ))
            }
            (_, None) => self.scan_range((pass, selections), members, range.clone()),
        }
        // A sample has few blocks, and each raises the thresholds a lot.
        let is_urgent = matches!(pass.access, Access::Gather(Coverage::Sample(_)));
        self.block_scanner.refiner.commit_pairs((&pass.claims, range), members, is_urgent);
        if pass.claims.is_complete() {
            pass.release_queries();
        }
        relative_cost
    }

    /// Scans `range` with a prefilter, and returns its cost over that of [`Self::scan_range`].
    fn prefilter_range<'b>(
        &mut self,
        (pass, selections): (&'b Pass, &mut BlockSelections<'b>),
        prefilter: &Prefilter,
        queries: &EncodedQueries,
        range: Range<usize>,
    ) -> f64 {
        let (tiles, members) = (convert_to_tiles(&range), &queries.members);
        selections.list_words(self.kernel, &pass.groups, tiles.clone());
        let work = self.scan_block(
            &pass.codes,
            BlockRows::Tiles(tiles.clone()),
            (0, members),
            queries.prefilter.as_ref().map(|queries| (prefilter, queries)),
            (selections.words(), &selections.upcoming_words),
        );
        let dimension = pass.codes.frame.dimension();
        let pairs_per_row = work.pair_count as f64 / range.len() as f64;
        let tile_cost = match prefilter {
            Prefilter::Clusters(clusters) => {
                self.cluster_state.finish_block(clusters, tiles.len(), members.len())
            }
            _ => TileCost::for_prefilter(prefilter, dimension),
        };
        let cost = estimate_relative_cost(tile_cost, dimension, members.len(), pairs_per_row)
            + work.dense_word_count as f64 / (tiles.len() * members.len()) as f64;
        cost * TileCost::for_rows(dimension).estimate_cycles(members.len(), 1.0)
            / pass.bypass.cycles
    }

    /// Scans `range` from its row codes.
    fn scan_range<'b>(
        &mut self,
        (pass, selections): (&'b Pass, &mut BlockSelections<'b>),
        members: &[EncodedMember],
        range: Range<usize>,
    ) {
        let (tiles, groups) =
            (convert_to_tiles(&range), &pass.groups[..pass.bypass.sequential_count]);
        if !groups.is_empty() {
            selections.list_words(self.kernel, groups, tiles.clone());
            let members = &members[..count_members(groups)];
            let selections = (selections.words(), &*selections.upcoming_words);
            self.scan_block(&pass.codes, BlockRows::Tiles(tiles), (0, members), None, selections);
        }
        for group_index in groups.len()..pass.groups.len() {
            self.gather_range(pass, group_index, members, range.clone(), Coverage::Full);
        }
    }

    /// Scans the rows of `range` that one mask group selects, for the members of that group.
    fn gather_range(
        &mut self,
        pass: &Pass,
        group_index: usize,
        members: &[EncodedMember],
        range: Range<usize>,
        coverage: Coverage,
    ) {
        let (group, first_member) =
            (&pass.groups[group_index], count_members(&pass.groups[..group_index]));
        let (selection, members) =
            (group.get_selection(), &members[first_member..][..group.members.len()]);
        let mut matches = Vec::new();
        if let Coverage::Sample(sample) = coverage {
            let sampled = sample
                .list_slots(members[0].member.target_index, range)
                .filter(|&slot| selection.contains(slot));
            matches.extend(sampled.map(|slot| slot as u32));
        } else {
            let mut words = vec![0; convert_to_tiles(&range).len()];
            self.kernel.vectorize(
                #[inline(always)]
                |_| selection.write_words(convert_to_tiles(&range), &mut words),
            );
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
            self.scan_block(&pass.codes, rows, (first_member, members), None, (selections, &[]));
        }
    }

    /// Scans `rows` with the current thresholds.
    fn scan_block(
        &mut self,
        codes: &RowCodes,
        rows: BlockRows,
        (first_member, members): (usize, &[EncodedMember]),
        prefilter_queries: Option<(&Prefilter, &PrefilterQueries)>,
        (selections, upcoming_words): (&[u64], &[&[u64]]),
    ) -> RemainingWork {
        let Self { kernel, collectors, block_scanner, cluster_state, .. } = self;
        let get_threshold =
            |encoded: &EncodedMember| collectors[encoded.member.query_index].get_threshold();
        let thresholds: Vec<f64> = members.iter().map(get_threshold).collect();
        let row_queries =
            apply_thresholds(members.iter().map(|member| &member.row_code), &thresholds);
        let fine_queries =
            &apply_thresholds(members.iter().map(|member| &member.fine_code), &thresholds);
        let block = Block {
            codes,
            rows,
            selections,
            upcoming_words,
            first_member,
            members,
            queries: &row_queries,
            fine_queries,
        };
        match prefilter_queries {
            None => block_scanner
                .scan_block(&block, FlatFilter::new(*kernel, &block, None, &row_queries)),
            Some((Prefilter::Nibbles(nibbles), PrefilterQueries::Codes(codes))) => {
                let queries = apply_thresholds(codes.iter(), &thresholds);
                block_scanner
                    .scan_block(&block, FlatFilter::new(*kernel, &block, Some(nibbles), &queries))
            }
            Some((Prefilter::Runs(runs), PrefilterQueries::Codes(codes))) => {
                let queries = apply_thresholds(codes.iter(), &thresholds);
                block_scanner.scan_block(&block, RunFilter::new(&block, runs, &queries))
            }
            Some((Prefilter::Clusters(clusters), PrefilterQueries::Clusters(queries))) => {
                let filter = ClusterFilter::new(
                    *kernel,
                    &block,
                    (clusters, queries),
                    &thresholds,
                    cluster_state,
                );
                block_scanner.scan_block(&block, filter)
            }
            Some(_) => unreachable!("the queries of a pass are encoded for its prefilter"),
        }
    }
}

fn apply_thresholds<'a>(
    codes: impl Iterator<Item = &'a QueryCode>,
    thresholds: &[f64],
) -> Vec<TileQuery<'a>> {
    codes.zip(thresholds).map(|(code, &threshold)| code.with_threshold(threshold)).collect()
}
