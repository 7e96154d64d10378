//! One reading of a segment, or of a sample, for many queries. Any number of threads share it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use super::ScanReport;
use super::collector::{Collector, Mode};
use super::plan::{Coverage, Member, Pass, plan_passes};
use super::request::{QueryGroup, Request, ScanPriority, Waiter};
use super::sample::Sample;
use super::seed::Seeder;
use super::work::{estimate_scan_cost, estimate_segment_cost};
use super::worker::{ThreadState, Worker};
use crate::Kernel;
use crate::filter::evaluate_filters;

/// A thread joins a running scan only for at least this many row-query pairs.
const MIN_PAIRS_PER_THREAD: usize = 16_384;

/// The queries of a scan.
pub enum Participants {
    /// Not empty. All have the same segment.
    Segment(Vec<Waiter>),
    /// Some queries of a group, each as its offset and a collector that estimates its threshold.
    Sample(Arc<QueryGroup>, Vec<(usize, Collector)>),
}

pub struct SharedScan {
    pub priority: ScanPriority,
    pub participants: Participants,
    /// The largest first.
    passes: Vec<Pass>,
    /// The index of the first pass that no thread has started.
    next_pass: AtomicUsize,
    seeder: Seeder,
    busy_nanoseconds: AtomicU64,
}

/// What the queries of a complete scan do next.
#[derive(Default)]
pub struct Successors {
    /// It has its thresholds, and scans its segments.
    pub sampled_group: Option<Arc<QueryGroup>>,
    /// The queries, as groups and offsets, that have scanned all their segments.
    pub scanned_queries: Vec<(Arc<QueryGroup>, usize)>,
}

impl SharedScan {
    /// Evaluates the new filters of `waiters`, and plans the scan of their segment.
    pub fn for_segment(kernel: Kernel, priority: ScanPriority, waiters: Vec<Waiter>) -> Self {
        evaluate_filters(kernel, waiters.iter().map(Waiter::get_target));
        let mut query_count = 0;
        let users = waiters.iter().map(|waiter| {
            let (target_index, start) = (waiter.target_index, query_count);
            query_count += waiter.offsets.len();
            let create_member = move |query_index| Member { query_index, target_index };
            (&waiter.group.request.targets, (start..query_count).map(create_member))
        });
        let passes = plan_passes(users, Coverage::Full);
        Self::new(priority, Participants::Segment(waiters), passes)
    }

    /// Plans the scan of `sample` for those queries at `offsets` of `group` that gain from it.
    pub fn for_sample(
        kernel: Kernel,
        group: Arc<QueryGroup>,
        offsets: Range<usize>,
        sample: Sample,
    ) -> Self {
        let targets = &group.request.targets;
        evaluate_filters(kernel, targets.iter());
        let samplers = Vec::from_iter(offsets.filter_map(|offset| {
            let query = &group.queries[offset].collector.query;
            let rank = sample.choose_rank(query)?;
            Some((offset, Collector::new(kernel, rank, query.clone(), Mode::Sampling)))
        }));
        let plan_target = |&target_index: &u32| {
            let create_member = |query_index| Member { query_index, target_index };
            let users = [(targets, (0..samplers.len()).map(create_member))];
            plan_passes(users.into_iter(), Coverage::Sample(sample))
        };
        let passes = group.target_indexes.iter().flat_map(plan_target).collect();
        Self::new(group.request.priority, Participants::Sample(group, samplers), passes)
    }

    fn new(priority: ScanPriority, participants: Participants, passes: Vec<Pass>) -> Self {
        let seeder = Seeder::new(&passes, &participants.list_collectors());
        let (next_pass, busy_nanoseconds) = Default::default();
        Self { priority, participants, passes, next_pass, seeder, busy_nanoseconds }
    }

    /// Scans blocks until none is left, or `may_continue` refuses the cost of the next one.
    pub fn scan_blocks(
        &self,
        kernel: Kernel,
        state: &mut ThreadState,
        may_continue: &dyn Fn(u64) -> bool,
    ) {
        let collectors = self.participants.list_collectors();
        self.seeder.run_tasks(kernel, &self.passes, &collectors);
        Worker::new(kernel, &collectors, state).scan_passes(
            &self.passes,
            &self.next_pass,
            may_continue,
        );
    }

    pub fn has_unclaimed_rows(&self) -> bool {
        self.passes.iter().any(Pass::has_unclaimed_rows)
    }

    /// Returns for how many further threads there are enough unclaimed rows.
    pub fn count_useful_helpers(&self) -> usize {
        self.passes.iter().map(Pass::estimate_unclaimed_pairs).sum::<usize>() / MIN_PAIRS_PER_THREAD
    }

    pub fn is_abandoned(&self) -> bool {
        self.iter_requests().all(Request::is_abandoned)
    }

    pub fn iter_requests(&self) -> impl Iterator<Item = &Request> {
        let (waiters, group) = match &self.participants {
            Participants::Segment(waiters) => (waiters.as_slice(), None),
            Participants::Sample(group, _) => (&[][..], Some(group)),
        };
        waiters.iter().map(|waiter| &waiter.group).chain(group).map(|group| &*group.request)
    }

    pub fn add_busy_time(&self, duration: Duration) {
        self.busy_nanoseconds.fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
    }

    /// Records the progress of the queries. It is called once, after every thread has left the scan.
    pub fn complete(&self) -> (Successors, ScanReport) {
        let busy_time = Duration::from_nanos(self.busy_nanoseconds.load(Ordering::Relaxed));
        let (mut successors, mut report) =
            (Successors::default(), ScanReport { busy_time, ..ScanReport::default() });
        match &self.participants {
            Participants::Sample(group, samplers) => {
                for (offset, sampler) in samplers {
                    group.queries[*offset].collector.raise_threshold(sampler.estimate_threshold());
                }
                if group.remaining_sample_count.fetch_sub(1, Ordering::AcqRel) == 1 {
                    successors.sampled_group = Some(group.clone());
                }
            }
            Participants::Segment(waiters) => {
                let index = &waiters[0].get_target().index;
                for Waiter { group, offsets, .. } in waiters {
                    report.query_count += offsets.len();
                    group
                        .request
                        .complete_cost(estimate_segment_cost(index) * offsets.len() as u64);
                    for offset in offsets.clone() {
                        let query = &group.queries[offset];
                        if query.remaining_segment_count.fetch_sub(1, Ordering::AcqRel) == 1 {
                            successors.scanned_queries.push((group.clone(), offset));
                        }
                    }
                }
                let collectors = self.participants.list_collectors();
                self.passes.iter().for_each(|pass| pass.record_progress(&collectors));
                report.row_count = index.row_count();
                if !self.has_unclaimed_rows() {
                    report.cost = estimate_scan_cost(index, report.query_count);
                }
            }
        }
        (successors, report)
    }
}

impl Participants {
    /// Returns the collectors in the order of [`Member::query_index`].
    fn list_collectors(&self) -> Vec<&Collector> {
        match self {
            Self::Segment(waiters) => {
                waiters.iter().flat_map(Waiter::get_queries).map(|query| &query.collector).collect()
            }
            Self::Sample(_, samplers) => samplers.iter().map(|(_, sampler)| sampler).collect(),
        }
    }
}
