//! Gives each query a high threshold at the start of a scan, from the rows of its best clusters.
//! See journal/scan-seeds.md.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::{iter, slice};

use bytemuck::Zeroable;

use super::collector::Collector;
use super::encode::{EncodedMember, PrefilterQueries};
use super::pairs::{CHUNK_PAIRS, PairChunk};
use super::plan::Pass;
use super::source::{Block, BlockRows};
use crate::Kernel;
use crate::codes::{ClusterCodes, ClusterRanking, Prefilter, RowCodes};
use crate::kernel::{LINE_LANES, TILE_ROWS};
use crate::mask::iter_set_bits;

/// A query takes a seed from the first segment with clusters that it scans, and then from each that
/// it begins without a threshold, up to this many. An idle node begins several at once.
const MAX_SEEDED_SEGMENTS: usize = 4;
/// A seed has this many rows, and [`SEED_ROWS_PER_HIT`] more for each of the query's `k`.
const MIN_SEED_ROWS: usize = 192;
const SEED_ROWS_PER_HIT: usize = 8;
/// A large cluster may give a seed up to this many times the rows that it is due.
const MAX_OVERSHOOT: usize = 2;
const PREFETCH_ROWS: usize = TILE_ROWS;

/// The seeding of one scan, which any number of threads share. No thread waits for another's task:
/// a late seed only raises a threshold later.
pub struct Seeder {
    /// The index of a pass, and those of up to [`LINE_LANES`] of its members.
    tasks: Vec<(usize, Vec<usize>)>,
    next_task: AtomicUsize,
    /// For each query, the fraction of its matches in the segment that belongs to its seed.
    fractions: Vec<f64>,
}

impl Seeder {
    /// Plans the seeding of `passes`, of which only the sequential one of a segment can have clusters.
    pub fn new(passes: &[Pass], collectors: &[&Collector]) -> Self {
        let (mut tasks, mut fractions) = (Vec::new(), vec![0.0; collectors.len()]);
        for (pass_index, pass) in passes.iter().enumerate() {
            let Some(Prefilter::Clusters(_)) = pass.prefilter.as_deref() else { continue };
            let members = (pass.groups.iter())
                .flat_map(|group| group.members.iter().map(|member| (member, group.density)));
            let mut indexes = Vec::new();
            for (index, (member, density)) in members.enumerate() {
                let row_count = claim_seed_rows(collectors[member.query_index]);
                if row_count > 0 {
                    let match_count = density * pass.codes.row_count() as f64;
                    fractions[member.query_index] = f64::min(row_count as f64 / match_count, 1.0);
                    indexes.push(index);
                }
            }
            tasks.extend(indexes.chunks(LINE_LANES).map(|indexes| (pass_index, indexes.to_vec())));
        }
        Self { tasks, next_task: AtomicUsize::new(0), fractions }
    }

    /// Runs tasks until none is left.
    pub fn run_tasks(&self, kernel: Kernel, passes: &[Pass], collectors: &[&Collector]) {
        while let Some((pass_index, indexes)) =
            self.tasks.get(self.next_task.fetch_add(1, Ordering::Relaxed))
        {
            let (pass, mut chunk) = (&passes[*pass_index], PairChunk::zeroed());
            let encoded = pass.encode_queries(kernel, collectors);
            let (Some(Prefilter::Clusters(clusters)), Some(PrefilterQueries::Clusters(queries))) =
                (pass.prefilter.as_deref(), &encoded.prefilter)
            else {
                unreachable!("only passes over clusters are seeded")
            };
            let members = &Vec::from_iter(indexes.iter().map(|&index| &encoded.members[index]));
            let (slots, ends) = kernel.vectorize(
                #[inline(always)]
                |kernel| {
                    let rankings = clusters.rank_clusters(kernel, queries, indexes);
                    self.list_slots((pass, clusters), members, rankings)
                },
            );
            let mut start = 0;
            pass.codes.prefetch_rows(&slots[..slots.len().min(PREFETCH_ROWS)]);
            for (member, end) in iter::zip(members, ends) {
                let (collector, rows) =
                    (collectors[member.member.query_index], (&slots[start..], end - start));
                add_seed_rows(kernel, (collector, member), &pass.codes, rows, &mut chunk);
                start = end;
            }
        }
    }

    /// Returns the slots of the seeds of `members`, and where those of each member end.
    #[inline(always)]
    fn list_slots(
        &self,
        (pass, clusters): (&Pass, &ClusterCodes),
        members: &[&EncodedMember],
        rankings: [ClusterRanking; LINE_LANES],
    ) -> (Vec<u32>, Vec<usize>) {
        // The selected and the other slots that a seed covers, if the masks are independent of it.
        let count_slots = |member: &EncodedMember| {
            (self.fractions[member.member.query_index] * pass.codes.row_count() as f64).ceil()
                as usize
        };
        for (member, ranking) in iter::zip(members, &rankings) {
            let (selection, mut slot_count) = (pass.groups[member.group_index].get_selection(), 0);
            for cluster in ranking.clone() {
                let slots = clusters.get_best_slots(cluster, MAX_OVERSHOOT * count_slots(member));
                selection.prefetch_word(slots.start / TILE_ROWS);
                slot_count += slots.len();
                if slot_count >= count_slots(member) {
                    break;
                }
            }
        }
        let (mut slots, mut ends) = (Vec::new(), Vec::new());
        for (member, mut ranking) in iter::zip(members, rankings) {
            let (group, start) = (&pass.groups[member.group_index], slots.len());
            let row_count = (count_slots(member) as f64 * group.density).ceil() as usize;
            while slots.len() < start + row_count
                && let Some(cluster) = ranking.next()
            {
                let range = clusters.get_best_slots(cluster, MAX_OVERSHOOT * count_slots(member));
                group.get_selection().append_slots(
                    range,
                    start + MAX_OVERSHOOT * row_count,
                    &mut slots,
                );
            }
            ends.push(slots.len());
        }
        (slots, ends)
    }
}

/// Returns the rows of the seed that `collector` takes from the next segment.
fn claim_seed_rows(collector: &Collector) -> usize {
    let max_count = if collector.has_threshold() { 1 } else { MAX_SEEDED_SEGMENTS };
    let claim = |count| (count < max_count).then_some(count + 1);
    if collector.needs_seed()
        && collector.seed_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, claim).is_ok()
    {
        return MIN_SEED_ROWS + SEED_ROWS_PER_HIT * collector.query.k;
    }
    0
}

/// Passes the estimated scores of the first `row_count` of `slots` to the `collector` of `member`.
/// It prefetches [`PREFETCH_ROWS`] slots ahead.
fn add_seed_rows(
    kernel: Kernel,
    (collector, member): (&Collector, &EncodedMember),
    codes: &RowCodes,
    (slots, row_count): (&[u32], usize),
    chunk: &mut PairChunk,
) {
    let queries = [member.fine_code.with_threshold(collector.get_threshold())];
    let pairs: [u32; CHUNK_PAIRS] = std::array::from_fn(|index| index as u32);
    let (mut estimates, mut tile) = (Vec::with_capacity(row_count), [0; TILE_ROWS]);
    for start in (0..row_count).step_by(TILE_ROWS) {
        let end = row_count.min(start + TILE_ROWS);
        let [upcoming_start, upcoming_end] =
            [start, end].map(|index| slots.len().min(index + PREFETCH_ROWS));
        codes.prefetch_rows(&slots[upcoming_start..upcoming_end]);
        tile[..end - start].copy_from_slice(&slots[start..end]);
        let block = Block {
            codes,
            rows: BlockRows::Gathered(slice::from_ref(&tile)),
            selections: &[],
            upcoming_words: &[],
            first_member: 0,
            members: slice::from_ref(member),
            queries: &[],
            fine_queries: &queries,
        };
        let kept_pairs = chunk.bound_pairs::<2>(kernel, &block, &pairs[..end - start]);
        estimates.extend(iter_set_bits(kept_pairs).map(|index| {
            member.fine_code.estimate_lower_bound(chunk.keys[index], chunk.errors[index])
        }));
    }
    collector.add_seed_estimates(estimates);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::buffer::BooleanBuffer;
    use pinrank_core::{Metric, compute_score};
    use rand::prelude::*;

    use super::*;
    use crate::scan::collector::Mode;
    use crate::scan::plan::{Coverage, Member, plan_passes};
    use crate::{ScanQuery, ScanTarget, SegmentIndex};

    #[test]
    fn a_seed_gives_a_threshold_just_below_the_kth_matching_score() {
        let (rng, dimension, cluster_count, k) = (&mut StdRng::seed_from_u64(1), 64, 100, 10);
        let mut add_noise = |vector: &[f32], amplitude: f32| {
            Vec::from_iter(
                vector.iter().map(|value| value + rng.random_range(-amplitude..amplitude)),
            )
        };
        let centers =
            Vec::from_iter((0..cluster_count).map(|_| add_noise(&vec![0.0; dimension], 1.0)));
        let rows =
            Vec::from_iter(centers.iter().cycle().take(20_000).map(|row| add_noise(row, 0.3)));
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            let ids = (0..rows.len() as i64).collect();
            let index = SegmentIndex::build(metric, dimension, rows.concat().into(), ids);
            let index = Arc::new(index.optimize().unwrap());
            // The filter removes the best cluster of every second query.
            let selection = BooleanBuffer::collect_bool(rows.len(), |row| row % 2 == 0);
            let filter = Some(Arc::new(index.create_mask(&selection)));
            let targets: Arc<[_]> = Arc::new([ScanTarget { filter, ..ScanTarget::new(index) }]);
            let queries = Vec::from_iter(centers[..40].iter().map(|center| ScanQuery {
                vector: add_noise(center, 0.3),
                k,
                min_score: None,
                targets: targets.clone(),
            }));
            for kernel in Kernel::list_supported() {
                // Only the speculative queries take a seed, so they are in three lines of the pass.
                let modes = [Mode::Speculative, Mode::Exact, Mode::Speculative].into_iter().cycle();
                let create_collector = |(query, mode): (&ScanQuery, Mode)| {
                    Collector::new(kernel, k, query.clone(), mode)
                };
                let collectors = Vec::from_iter(queries.iter().zip(modes).map(create_collector));
                let collectors = Vec::from_iter(&collectors);
                let members =
                    (0..queries.len()).map(|query_index| Member { query_index, target_index: 0 });
                let passes = plan_passes([(&targets, members)].into_iter(), Coverage::Full);
                Seeder::new(&passes, &collectors).run_tasks(kernel, &passes, &collectors);
                for collector in &collectors {
                    assert_eq!(collector.has_threshold(), collector.needs_seed());
                    if !collector.needs_seed() {
                        continue;
                    }
                    let scores = (selection.set_indices())
                        .map(|row| compute_score(metric, &collector.query.vector, &rows[row]));
                    let rank = scores.filter(|&score| score >= collector.get_threshold()).count();
                    assert!((k..10 * k).contains(&rank), "{kernel} {metric}: rank {rank}");
                }
            }
        }
    }
}
