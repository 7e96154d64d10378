//! Measures how fast this machine scans, including the time that its host takes from it.
//!
//! It times a fixed task instead of the real scans. Those have more queries when a node slows down, which makes
//! them more efficient and hides the difference. See journal/search-placement.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pinrank_core::Metric;
use pinrank_index::{ScanQuery, ScanTarget, Scanner, SegmentIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

use crate::metrics;

const DIMENSION: usize = 128;
const ROW_COUNT: usize = 4096;
const QUERY_COUNT: usize = 16;
/// Longer than the time slices in which a host shares a core.
const SAMPLE_DURATION: Duration = Duration::from_millis(20);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The samples of 90 s. A shorter slowdown does not pay for moves.
const WINDOW_SAMPLE_COUNT: usize = 45;
/// A node may be as fast as in its best so many consecutive samples.
const PERIOD_SAMPLE_COUNT: usize = 8;
const INITIAL_SAMPLE_COUNT: usize = 3;
/// The relative deviation of one imaginary sample, so that a few that agree by chance prove little.
const PRIOR_DEVIATION: f64 = 0.25;

/// The row-query pairs that all scan threads together scan in a second.
#[derive(Clone, Copy)]
pub(crate) struct SpeedEstimate {
    pub mean: f64,
    /// Relative to `mean`: two standard errors, or the lead of the window's fastest period.
    pub relative_error: f64,
}

/// The latest samples.
#[derive(Default)]
pub(crate) struct SpeedWindow(VecDeque<f64>);

impl SpeedWindow {
    pub fn add_sample(&mut self, sample: f64) {
        self.0.push_front(sample);
        self.0.truncate(WINDOW_SAMPLE_COUNT);
    }

    /// A slowdown stays within the error until it has lasted for the whole window, and so does one that
    /// comes and goes.
    pub fn estimate_speed(&self) -> SpeedEstimate {
        let count = self.0.len() as f64;
        let mean = self.0.iter().sum::<f64>() / count;
        let deviations = self.0.iter().map(|sample| sample / mean - 1.0).chain([PRIOR_DEVIATION]);
        let square_sum: f64 = deviations.map(|deviation| deviation * deviation).sum();
        let samples = Vec::from_iter(self.0.iter().copied());
        let period_sums = samples.windows(PERIOD_SAMPLE_COUNT).map(|period| period.iter().sum());
        let max_speed = period_sums.fold(0.0, f64::max) / PERIOD_SAMPLE_COUNT as f64;
        let relative_error = (2.0 * square_sum.sqrt() / count).max(max_speed / mean - 1.0);
        SpeedEstimate { mean, relative_error }
    }
}

pub(crate) struct SpeedMeter {
    queries: Vec<ScanQuery>,
    thread_count: usize,
    window: Mutex<SpeedWindow>,
}

impl SpeedMeter {
    /// Takes the first samples. It blocks.
    pub fn new(thread_count: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(0);
        let mut generate_vectors =
            |count| Vec::from_iter((0..count * DIMENSION).map(|_| random.random_range(-1.0..1.0)));
        let (vectors, ids) = (generate_vectors(ROW_COUNT).into(), (0..ROW_COUNT as i64).collect());
        let targets: Arc<[_]> =
            [ScanTarget::new(Arc::new(SegmentIndex::build(Metric::Dot, DIMENSION, vectors, ids)))]
                .into();
        let create_query = |_| ScanQuery {
            vector: generate_vectors(1),
            k: 1,
            min_score: None,
            targets: targets.clone(),
        };
        let queries = (0..QUERY_COUNT).map(create_query).collect();
        let meter = Self { queries, thread_count, window: Mutex::default() };
        (0..INITIAL_SAMPLE_COUNT).for_each(|_| meter.take_sample());
        meter
    }

    pub fn estimate_speed(&self) -> SpeedEstimate {
        self.window.lock().estimate_speed()
    }

    /// Updates the estimate. Never returns.
    pub async fn run_samples(self: Arc<Self>) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let meter = self.clone();
            tokio::task::spawn_blocking(move || meter.take_sample()).await.ok();
        }
    }

    /// The node's own threads must not make it seem slow, so the time in the run queue counts as if
    /// the task had run. Time in which the process or the whole machine is stopped does not.
    fn take_sample(&self) {
        let (start_wait, start_cpu) = (read_run_queue_seconds(), read_cpu_seconds());
        let (start_time, mut pair_count) = (Instant::now(), 0);
        while pair_count == 0 || start_time.elapsed() < SAMPLE_DURATION {
            pair_count += Scanner::rank_on_current_thread(&self.queries).len() * ROW_COUNT;
        }
        let (seconds, cpu) = (start_time.elapsed().as_secs_f64(), read_cpu_seconds() - start_cpu);
        let wait = read_run_queue_seconds().zip(start_wait).map_or(0.0, |(end, start)| end - start);
        let contention = if cpu > 0.0 { (cpu + wait).min(seconds) / cpu } else { 1.0 };
        let speed = (pair_count * self.thread_count) as f64 / seconds * contention;
        metrics::PROBE_SPEED.observe(speed);
        self.window.lock().add_sample(speed);
    }
}

/// Returns the CPU time of the calling thread.
fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Returns how long the calling thread has waited for a core, if the kernel reports it.
fn read_run_queue_seconds() -> Option<f64> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(statistics.split(' ').nth(1)?.parse::<f64>().ok()? / 1e9)
}
