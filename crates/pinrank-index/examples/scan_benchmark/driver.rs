//! Gives the queries of a call to the scanner: all at once, or evenly over a cycle of its segments.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use futures::executor::block_on;
use parking_lot::Mutex;
use pinrank_index::{Hit, Kernel, PendingHits, ScanPriority, ScanQuery, ScanReport, Scanner};

/// A staggered call returns the hits of the call this many before it, which even a retry has ended.
const RESULT_DELAY_CALLS: usize = 3;

pub enum Driver {
    Simultaneous(Scanner),
    Staggered(StaggeredDriver),
}

impl Driver {
    /// Returns the time of one call, and the hits of this or an earlier one.
    pub fn run_call(&mut self, queries: Vec<ScanQuery>) -> (Duration, Vec<Vec<Hit>>) {
        match self {
            Self::Simultaneous(scanner) => {
                let start = Instant::now();
                let hits = scanner.rank(&queries);
                (start.elapsed(), hits)
            }
            Self::Staggered(driver) => driver.run_cycle(queries),
        }
    }
}

/// The steady state of a loaded node, without its randomness: one scan thread stops after each
/// segment, and the next queries arrive meanwhile. So each scan has queries of every age.
pub struct StaggeredDriver {
    scanner: Scanner,
    /// The scan thread reports the end of each segment, and then waits for `resume_sender`.
    stop_receiver: Receiver<Instant>,
    resume_sender: Sender<()>,
    is_started: bool,
    calls: VecDeque<Vec<PendingHits>>,
}

impl StaggeredDriver {
    pub fn new() -> Self {
        let ((stop_sender, stop_receiver), (resume_sender, resume_receiver)) =
            (channel(), channel());
        let resume_receiver = Mutex::new(resume_receiver);
        let stop_after_segment = move |report: ScanReport| {
            if report.row_count > 0 && stop_sender.send(Instant::now()).is_ok() {
                resume_receiver.lock().recv().ok();
            }
        };
        let scanner = Scanner::with_observer(1, Kernel::get_default(), stop_after_segment);
        Self { scanner, stop_receiver, resume_sender, is_started: false, calls: VecDeque::new() }
    }

    fn run_cycle(&mut self, queries: Vec<ScanQuery>) -> (Duration, Vec<Vec<Hit>>) {
        let (query_count, segment_count) = (queries.len(), queries[0].targets.len());
        let (mut queries, mut pending, mut time) = (queries.into_iter(), vec![], Duration::ZERO);
        for step in 1..=segment_count {
            let start = Instant::now();
            let due_count = (query_count * step).div_ceil(segment_count) - pending.len();
            for query in queries.by_ref().take(due_count) {
                pending.push(self.scanner.push_request(vec![query], ScanPriority::Interactive));
            }
            match std::mem::replace(&mut self.is_started, true) {
                true => self.resume_sender.send(()).expect("the scan thread runs"),
                false => self.scanner.wake_threads(),
            }
            time += self.stop_receiver.recv().expect("the scan thread runs") - start;
        }
        self.calls.push_back(pending);
        let ended_count = self.calls.len().saturating_sub(RESULT_DELAY_CALLS);
        let ended = self.calls.drain(..ended_count).flatten();
        (time, ended.flat_map(|hits| block_on(hits).expect("no scan panics")).collect())
    }
}
