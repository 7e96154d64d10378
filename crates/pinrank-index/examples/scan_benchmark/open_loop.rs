//! Sends single queries at random times, as to a search node, and measures their latencies.

use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use futures::FutureExt;
use pinrank_index::{ScanPriority, ScanQuery, Scanner};
use rand::prelude::*;
use rand_distr::Exp1;

/// Records when a request was answered, without waking a thread that would compete with the scan.
#[derive(Default)]
struct EndTime(OnceLock<Instant>);

impl Wake for EndTime {
    fn wake(self: Arc<Self>) {
        self.0.get_or_init(Instant::now);
    }
}

/// Sends `rate` of `queries` a second for `duration`, and returns the sorted latencies from their
/// scheduled times.
pub fn measure_latencies(
    scanner: &Scanner,
    queries: impl Iterator<Item = ScanQuery>,
    rate: f64,
    duration: Duration,
) -> Vec<Duration> {
    let (mut rng, mut requests) = (SmallRng::seed_from_u64(9), Vec::new());
    let mut scheduled_time = Instant::now();
    for query in queries.take((rate * duration.as_secs_f64()).ceil() as usize) {
        scheduled_time += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / rate);
        std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
        let mut hits = scanner.push_request(vec![query], ScanPriority::Interactive);
        let end_time = Arc::<EndTime>::default();
        let waker = Waker::from(end_time.clone());
        if hits.poll_unpin(&mut Context::from_waker(&waker)).is_ready() {
            waker.wake();
        }
        scanner.wake_threads();
        requests.push((scheduled_time, end_time, hits));
    }
    let mut latencies = Vec::from_iter(
        requests.iter().map(|(scheduled_time, end_time, _)| *end_time.0.wait() - *scheduled_time),
    );
    latencies.sort();
    latencies
}
