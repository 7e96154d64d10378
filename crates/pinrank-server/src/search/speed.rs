//! Measures how fast this machine scans, including the time that other tenants take from it.
//!
//! It times a fixed task instead of the real passes. Those grow when a node slows down, which makes
//! them more efficient and hides the difference.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pinrank_core::Metric;
use pinrank_core::blocking::run_blocking;
use pinrank_index::{ScanQuery, ScanTarget, Scanner, SegmentIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

const DIMENSION: usize = 128;
const ROW_COUNT: usize = 4096;
const QUERY_COUNT: usize = 16;
/// Longer than the time slices in which a host shares a core.
const SAMPLE_DURATION: Duration = Duration::from_millis(20);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(4);
/// The estimate follows a change within about half a minute. Shorter ones do not pay for a move.
const SAMPLE_WEIGHT: f64 = 1.0 / 8.0;
/// A node is busy while it starts, so its first estimate is the best of this many samples.
const INITIAL_SAMPLE_COUNT: usize = 3;

pub(super) struct SpeedMeter {
    scanner: Scanner,
    queries: Vec<ScanQuery>,
    thread_count: usize,
    /// The row-query pairs that one thread scans in a second.
    thread_speed: Mutex<f64>,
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
        let meter =
            Self { scanner: Scanner::new(1), queries, thread_count, thread_speed: 0.0.into() };
        *meter.thread_speed.lock() =
            (0..INITIAL_SAMPLE_COUNT).map(|_| meter.take_sample()).fold(0.0, f64::max);
        meter
    }

    /// Returns the row-query pairs that all scan threads together scan in a second.
    pub fn get_speed(&self) -> f64 {
        *self.thread_speed.lock() * self.thread_count as f64
    }

    /// Updates the estimate. Never returns.
    pub async fn run_samples(self: Arc<Self>) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let meter = self.clone();
            if let Ok(sample) = run_blocking(move || Ok(meter.take_sample())).await {
                let mut speed = self.thread_speed.lock();
                *speed += SAMPLE_WEIGHT * (sample - *speed);
            }
        }
    }

    fn take_sample(&self) -> f64 {
        let mut speed = 0.0;
        self.scanner.run_on_scan_thread(|| {
            let (start_time, mut pair_count) = (Instant::now(), 0);
            while start_time.elapsed() < SAMPLE_DURATION {
                pair_count += self.scanner.rank(&self.queries).len() * ROW_COUNT;
            }
            speed = pair_count as f64 / start_time.elapsed().as_secs_f64();
        });
        speed
    }
}
