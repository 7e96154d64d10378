//! Ranks batches of queries: guess thresholds from a sample, scan, rescore, verify.

mod block;
pub(crate) mod clusters;
mod collector;
pub(crate) mod cost;
mod encode;
mod flat;
mod metrics;
mod pairs;
mod plan;
mod refine;
mod rescore;
mod runs;
mod sample;
mod schedule;
mod seed;
mod selection;
mod source;
mod survivors;
mod worker;

use std::sync::atomic::AtomicUsize;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use self::collector::{Collector, Mode};
use self::plan::{Coverage, plan_passes};
use self::sample::Sample;
use self::seed::Seeder;
use self::worker::Worker;
use crate::filter::evaluate_filters;
use crate::{Hit, Kernel, ScanQuery};

/// Larger batches are split, so that the queries of a pass stay in the L2 cache.
const MAX_BATCH_QUERIES: usize = 512;
/// A block is the unit of work sharing, and its thresholds are read once.
const MAX_BLOCK_TILES: usize = 128;
/// Fewer queries than this do not pay for reading the rows of the sample once more.
const MIN_SAMPLE_PART_QUERIES: usize = 60;
/// A thread is woken only for at least this many row-query pairs.
const MIN_PAIRS_PER_THREAD: usize = 16_384;

/// A thread pool that ranks batches of queries.
pub struct Scanner {
    pool: ThreadPool,
    kernel: Kernel,
    checkpoint: Box<dyn Fn() + Send + Sync>,
}

impl Scanner {
    /// Starts `thread_count` scan threads (at least one) that use [`Kernel::get_default`].
    pub fn new(thread_count: usize) -> Self {
        Self::with_kernel(thread_count, Kernel::get_default())
    }

    /// Starts `thread_count` scan threads (at least one) that use `kernel`.
    ///
    /// # Panics
    /// If the operating system cannot start a thread.
    pub fn with_kernel(thread_count: usize, kernel: Kernel) -> Self {
        let pool = ThreadPoolBuilder::new()
            .num_threads(thread_count.max(1))
            .thread_name(|index| format!("scan-{index}"))
            .build()
            .expect("the scan threads must start");
        Self { pool, kernel, checkpoint: Box::new(|| ()) }
    }

    /// Has each thread call `checkpoint` between strips of rows. It may block to pause the scan.
    pub fn with_checkpoint(self, checkpoint: impl Fn() + Send + Sync + 'static) -> Self {
        Self { checkpoint: Box::new(checkpoint), ..self }
    }

    /// Runs `work` on one of the scan threads, where [`Self::rank`] needs no thread switch.
    pub fn run_on_scan_thread(&self, work: impl FnOnce() + Send) {
        self.pool.install(work);
    }

    /// Runs `work` on every scan thread, with that thread's index.
    pub fn run_on_each_thread(&self, work: impl Fn(usize) + Sync) {
        self.pool.broadcast(|context| work(context.index()));
    }

    /// Returns the best `k` matching rows of each query, in rank order. It blocks. The queries may
    /// belong to different tables.
    ///
    /// # Panics
    /// If a query's targets differ in metric, or in dimension from its vector.
    pub fn rank(&self, queries: &[ScanQuery]) -> Vec<Vec<Hit>> {
        for query in queries {
            if let Some(target) = query.targets.first() {
                target.index.record_query(&query.vector);
            }
        }
        let batches = queries.chunks(MAX_BATCH_QUERIES);
        self.pool.install(|| batches.flat_map(|batch| self.rank_batch(batch)).collect())
    }

    fn rank_batch(&self, queries: &[ScanQuery]) -> Vec<Vec<Hit>> {
        evaluate_filters(self.kernel, queries, &self.checkpoint);
        let collectors: Vec<_> = queries
            .iter()
            .map(|query| Collector::new(self.kernel, query, query.k, Mode::Speculative))
            .collect();
        if let Some(sample) = Sample::for_batch(queries) {
            // Threads that share a query's sample would each start it without a threshold.
            let thread_count = self.pool.current_num_threads();
            let part_count = (queries.len() / MIN_SAMPLE_PART_QUERIES).clamp(1, thread_count);
            let parts = collectors.par_chunks(queries.len().div_ceil(part_count));
            parts.for_each(|part| {
                self.seed_thresholds(part, sample, thread_count.div_ceil(part_count))
            });
        }
        let results = self.collect_hits(collectors);

        let unverified = queries.iter().zip(&results).filter(|(_, hits)| hits.is_none());
        let retries: Vec<_> = unverified
            .map(|(query, _)| Collector::new(self.kernel, query, query.k, Mode::Exact))
            .collect();
        metrics::THRESHOLD_RETRIES.inc_by(retries.len() as u64);
        let mut retried = self.collect_hits(retries).into_iter();
        results
            .into_iter()
            .map(|hits| hits.or_else(|| retried.next()?).expect("exact thresholds always verify"))
            .collect()
    }

    /// Raises each threshold to a score that `k` rows almost certainly reach.
    fn seed_thresholds(&self, collectors: &[Collector], sample: Sample, thread_count: usize) {
        let (seeded, samplers): (Vec<_>, Vec<_>) = collectors
            .iter()
            .filter_map(|collector| {
                let rank = sample.choose_rank(collector.query)?;

                Some((
                    collector,
                    Collector::new(self.kernel, collector.query, rank, Mode::Sampling),
                ))
            })
            .unzip();
        self.scan_rows(&samplers, Coverage::Sample(sample), thread_count);
        for (collector, sampler) in seeded.into_iter().zip(samplers) {
            collector.raise_threshold(sampler.into_threshold());
        }
    }

    /// Returns each collector's hits, or `None` where its threshold turned out too high.
    fn collect_hits(&self, collectors: Vec<Collector>) -> Vec<Option<Vec<Hit>>> {
        self.scan_rows(&collectors, Coverage::Full, self.pool.current_num_threads());
        collectors
            .into_par_iter()
            .with_max_len(1)
            .inspect(|_| (self.checkpoint)())
            .map(Collector::into_hits)
            .collect()
    }

    fn scan_rows(&self, collectors: &[Collector], coverage: Coverage, max_thread_count: usize) {
        let passes = plan_passes(collectors, coverage);
        let pair_count: usize = passes.iter().map(|pass| pass.estimate_pair_count()).sum();
        let thread_count = pair_count.div_ceil(MIN_PAIRS_PER_THREAD).min(max_thread_count);
        let (seeder, next_pass) = (Seeder::new(&passes, collectors), AtomicUsize::new(0));
        let run_worker = || {
            seeder.run_tasks(self.kernel, collectors, &self.checkpoint);
            Worker::new(self.kernel, collectors, &self.checkpoint).scan_passes(&passes, &next_pass)
        };
        rayon::scope(|scope| {
            (1..thread_count).for_each(|_| scope.spawn(|_| run_worker()));
            run_worker();
        });
    }
}
