//! Groups the (query, segment) pairs of a batch into passes that read each row once.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;

use super::collector::Collector;
use super::cost::{TileCost, estimate_relative_cost};
use super::encode::EncodedQueries;
use super::sample::Sample;
use super::selection::Selection;
use crate::codes::{Prefilter, RowCodes};
use crate::kernel::TILE_ROWS;
use crate::{Kernel, ScanTarget};

/// A pass tries a prefilter only if its relative cost without any survivors is below this.
const MAX_PREFILTER_COST: f64 = 0.9;

/// The rows that a scan covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Coverage {
    /// The matching rows of the sample.
    Sample(Sample),
    /// All matching rows.
    Full,
}

/// How a pass reaches its rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Streams whole tiles, and applies each query's masks to the result.
    Sequential,
    /// Reads only the rows that match the pass's single mask group.
    Gather(Coverage),
}

/// One query's use of a segment.
#[derive(Clone, Copy)]
pub struct Member {
    pub query_index: usize,
    pub target_index: u32,
}

/// The queries that search one segment with the same masks.
pub struct MaskGroup<'a> {
    target: &'a ScanTarget,
    codes: &'a RowCodes,
    pub density: f64,
    pub members: Vec<Member>,
    selection: OnceLock<Selection>,
}

impl MaskGroup<'_> {
    fn estimate_gather_cycles(&self) -> f64 {
        TileCost::for_rows(self.target.index.dimension)
            .estimate_cycles(self.members.len(), self.density)
    }

    /// Returns the matching slots. The first call may have to reorder the masks.
    pub fn get_selection(&self) -> &Selection {
        self.selection.get_or_init(|| Selection::new(self.target, self.codes))
    }
}

/// One traversal of a segment, which any number of threads share block by block.
pub struct Pass<'a> {
    pub access: Access,
    pub codes: &'a RowCodes,
    pub prefilter: Option<&'a Prefilter>,
    pub groups: Vec<MaskGroup<'a>>,
    /// How a sequential pass scans the blocks that use no prefilter.
    pub bypass: GroupSplit,
    /// The estimated fraction of the segment's rows that the pass reads.
    density: f64,
    next_slot: AtomicUsize,
    /// Alive only while a thread works on the pass, so memory does not grow with the segment count.
    encoded_queries: Mutex<Weak<EncodedQueries<'a>>>,
    retained_queries: OnceLock<Arc<EncodedQueries<'a>>>,
}

impl<'a> Pass<'a> {
    fn new(access: Access, groups: Vec<MaskGroup<'a>>) -> Self {
        let MaskGroup { target, codes, density, .. } = groups[0];
        let (prefilter, density) = match access {
            Access::Sequential => {
                let (index, query_count) = (&target.index, count_members(&groups));
                let can_pay = |prefilter: &&Prefilter| {
                    let cost = TileCost::for_prefilter(prefilter, index.dimension);
                    estimate_relative_cost(cost, index.dimension, query_count, 0.0)
                        < MAX_PREFILTER_COST
                };
                (index.prefilter.as_deref().filter(can_pay), 1.0)
            }
            Access::Gather(Coverage::Full) => (None, density),
            Access::Gather(Coverage::Sample(sample)) => (None, density / sample.stride as f64),
        };
        let (next_slot, encoded_queries, retained_queries) = Default::default();
        let bypass = split_groups(&groups, None);
        Self {
            access,
            codes,
            prefilter,
            groups,
            bypass,
            density,
            next_slot,
            encoded_queries,
            retained_queries,
        }
    }

    pub fn count_members(&self) -> usize {
        count_members(&self.groups)
    }

    pub fn estimate_pair_count(&self) -> usize {
        (self.density * (self.codes.row_count() * self.count_members()) as f64) as usize
    }

    /// Claims the next tile-aligned slots, of which the pass reads about `tile_count` tiles.
    pub fn claim_range(&self, tile_count: usize) -> Option<Range<usize>> {
        let row_count = self.codes.row_count();
        let length = ((tile_count as f64 / self.density) as usize).min(row_count) * TILE_ROWS;
        let advance = |start| (start < row_count).then_some(start + length);
        let start =
            self.next_slot.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance).ok()?;
        Some(start..row_count.min(start + length))
    }

    /// Returns the encoded queries, and keeps them as long as the pass exists.
    pub fn retain_queries(&self, kernel: Kernel, collectors: &[Collector]) -> &EncodedQueries<'a> {
        self.retained_queries.get_or_init(|| self.encode_queries(kernel, collectors))
    }

    /// Returns the encoded queries, which the threads that are in the pass at one time share.
    pub fn encode_queries(
        &self,
        kernel: Kernel,
        collectors: &[Collector],
    ) -> Arc<EncodedQueries<'a>> {
        let mut shared = self.encoded_queries.lock();
        shared.upgrade().unwrap_or_else(|| {
            let queries = Arc::new(kernel.vectorize(
                #[inline(always)]
                |kernel| EncodedQueries::new(kernel, self, collectors),
            ));
            *shared = Arc::downgrade(&queries);
            queries
        })
    }
}

/// Returns passes that cover each encoded target of each query once, the largest first.
pub fn plan_passes<'a>(collectors: &[Collector<'a>], coverage: Coverage) -> Vec<Pass<'a>> {
    let mut passes = Vec::new();
    for mut groups in group_targets(collectors) {
        // The bits of positive numbers order like the numbers.
        groups.sort_by_cached_key(|group| {
            Reverse((group.estimate_gather_cycles() / group.members.len() as f64).to_bits())
        });
        let sequential_count = match coverage {
            Coverage::Sample(_) => 0,
            Coverage::Full => {
                split_groups(&groups, groups[0].target.index.prefilter.as_deref()).sequential_count
            }
        };
        let gathered = groups.drain(sequential_count..);
        passes.extend(gathered.map(|group| Pass::new(Access::Gather(coverage), vec![group])));
        if !groups.is_empty() {
            passes.push(Pass::new(Access::Sequential, groups));
        }
    }
    passes.sort_by_cached_key(|pass| Reverse(pass.estimate_pair_count()));
    passes
}

/// Returns the mask groups of each segment.
fn group_targets<'a>(collectors: &[Collector<'a>]) -> Vec<Vec<MaskGroup<'a>>> {
    let mut segments: Vec<Vec<MaskGroup>> = Vec::new();
    let (mut segment_indexes, mut group_indexes) = (HashMap::default(), HashMap::default());
    let queries = collectors.iter().map(|collector| collector.query).enumerate();
    let queries: Vec<_> = queries.filter(|(_, query)| query.k > 0).collect();
    for run in queries.chunk_by(|left, right| Arc::ptr_eq(&left.1.targets, &right.1.targets)) {
        for (target_index, target) in (0..).zip(run[0].1.targets.iter()) {
            let Some(codes) = target.index.codes.as_deref() else { continue };
            let density = target.estimate_density();
            if density == 0.0 {
                continue;
            }
            let segment_index =
                *segment_indexes.entry(Arc::as_ptr(&target.index)).or_insert_with(|| {
                    segments.push(Vec::new());
                    segments.len() - 1
                });
            let groups = &mut segments[segment_index];
            let masks = target.get_selection_key();
            let group_index = *group_indexes.entry((segment_index, masks)).or_insert_with(|| {
                let (members, selection) = Default::default();
                groups.push(MaskGroup { target, codes, density, members, selection });
                groups.len() - 1
            });
            let members = run.iter().map(|&(query_index, _)| Member { query_index, target_index });
            groups[group_index].members.extend(members);
        }
    }
    segments
}

/// A division of mask groups between the two kinds of [`Access`]. The groups are sorted by
/// decreasing cost of gathering for each member.
#[derive(Clone, Copy)]
pub struct GroupSplit {
    /// This many groups share a sequential scan. Each of the others gathers its own rows.
    pub sequential_count: usize,
    /// The estimated cycles for each row of the segment.
    pub cycles: f64,
}

/// Returns the cheapest split of a segment's `groups`, if no row survives `prefilter`.
fn split_groups(groups: &[MaskGroup], prefilter: Option<&Prefilter>) -> GroupSplit {
    let dimension = groups[0].target.index.dimension;
    let row_cost = TileCost::for_rows(dimension);
    let sequential_cost =
        prefilter.map_or(row_cost, |prefilter| TileCost::for_prefilter(prefilter, dimension));
    let (mut best_count, mut best_saving) = (0, 0.0);
    let (mut query_count, mut gather_cycles) = (0, 0.0);
    for (group_index, group) in groups.iter().enumerate() {
        query_count += group.members.len();
        gather_cycles += group.estimate_gather_cycles();
        let saving = gather_cycles - sequential_cost.estimate_cycles(query_count, 1.0);
        if saving > best_saving {
            (best_count, best_saving) = (group_index + 1, saving);
        }
    }
    GroupSplit { sequential_count: best_count, cycles: gather_cycles - best_saving }
}

pub fn count_members(groups: &[MaskGroup]) -> usize {
    groups.iter().map(|group| group.members.len()).sum()
}
