//! The continuous scan of a modelled search node, with one segment in each shard.
//!
//! As in `pinrank_index`, each segment lists the parts that have yet to scan it, and a thread takes
//! the segment that has waited longest. Threads without a segment help with the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;

use super::model::WorkCounts;
use crate::Priority;

/// The seconds that all threads of a node together need at full speed.
#[derive(Clone, Copy)]
pub struct ScanCosts {
    pub thread_count: usize,
    /// A scan reads each row of its segment once, and multiplies it by each of its queries.
    pub seconds_per_row: f64,
    pub seconds_per_pair: f64,
    pub seconds_per_part: f64,
    pub seconds_per_message: f64,
}

impl ScanCosts {
    /// The 4-core machines of docs/operations/sizing.md.
    pub const SMALL_MACHINE: Self = Self {
        thread_count: 3,
        seconds_per_row: 1.9e-9,
        seconds_per_pair: 0.125e-9,
        seconds_per_part: 60e-6 / 4.0,
        seconds_per_message: 150e-6 / 4.0,
    };
    /// An 8-core Zen 4 machine. See journal/search-layout.md.
    pub const LARGE_MACHINE: Self = Self {
        thread_count: 6,
        seconds_per_row: 1.9e-9,
        seconds_per_pair: 0.068e-9,
        seconds_per_part: 430e-6 / 8.0,
        seconds_per_message: 150e-6 / 8.0,
    };
}

/// A part is complete when its last reference is dropped, which closes `sender`.
struct RunningPart {
    query_count: usize,
    priority: Priority,
    sender: oneshot::Sender<()>,
}

struct SegmentScan {
    remaining_seconds: f64,
    _parts: Vec<Arc<RunningPart>>,
}

pub struct ContinuousScan {
    costs: ScanCosts,
    /// Both are indexed by segment.
    row_counts: Vec<u64>,
    waiters: Vec<Vec<Arc<RunningPart>>>,
    /// The segments that have waiters, longest wait first.
    queue: VecDeque<usize>,
    scans: Vec<SegmentScan>,
    /// The cost of the received messages and parts, which delays the scans.
    overhead_seconds: f64,
    waiting_pair_count: u64,
    pub counts: WorkCounts,
}

impl RunningPart {
    fn count_interactive_queries(&self) -> u64 {
        if self.priority == Priority::Interactive { self.query_count as u64 } else { 0 }
    }
}

impl ContinuousScan {
    pub fn new(row_counts: Vec<u64>, costs: ScanCosts) -> Self {
        let waiters = vec![Vec::new(); row_counts.len()];
        let (queue, scans, overhead_seconds, waiting_pair_count, counts) = Default::default();
        Self {
            costs,
            row_counts,
            waiters,
            queue,
            scans,
            overhead_seconds,
            waiting_pair_count,
            counts,
        }
    }

    pub fn receive_message(&mut self, priority: Priority) {
        self.overhead_seconds += self.costs.seconds_per_message;
        self.counts.message_count += u64::from(priority == Priority::Interactive);
    }

    /// The result resolves when all segments have been scanned. Dropping it cancels the part.
    pub fn push_part(
        &mut self,
        segment_indexes: &[usize],
        query_count: usize,
        priority: Priority,
    ) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let part = Arc::new(RunningPart { query_count, priority, sender });
        self.overhead_seconds += self.costs.seconds_per_part;
        self.counts.part_count += u64::from(priority == Priority::Interactive);
        for &index in segment_indexes {
            if self.waiters[index].is_empty() {
                self.queue.push_back(index);
            }
            self.waiters[index].push(part.clone());
            self.waiting_pair_count += self.row_counts[index] * part.count_interactive_queries();
        }
        receiver
    }

    pub fn estimate_backlog(&self) -> Duration {
        Duration::from_secs_f64(self.waiting_pair_count as f64 * self.costs.seconds_per_pair)
    }

    /// Runs all threads for `seconds` at full speed.
    pub fn run_threads(&mut self, mut seconds: f64) {
        let paid_seconds = self.overhead_seconds.min(seconds);
        self.overhead_seconds -= paid_seconds;
        seconds -= paid_seconds;
        while seconds > 1e-9 {
            while self.scans.len() < self.costs.thread_count
                && let Some(index) = self.queue.pop_front()
            {
                self.start_scan(index);
            }
            let remainders = self.scans.iter().map(|scan| scan.remaining_seconds);
            let Some(shortest) = remainders.reduce(f64::min) else { return };
            let step = shortest.min(seconds / self.scans.len() as f64);
            seconds -= step * self.scans.len() as f64;
            self.scans.iter_mut().for_each(|scan| scan.remaining_seconds -= step);
            self.scans.retain(|scan| scan.remaining_seconds > 0.0);
        }
    }

    fn start_scan(&mut self, index: usize) {
        let (row_count, mut parts) =
            (self.row_counts[index], std::mem::take(&mut self.waiters[index]));
        let count_pairs = |parts: &[Arc<RunningPart>]| {
            row_count * parts.iter().map(|part| part.count_interactive_queries()).sum::<u64>()
        };
        self.waiting_pair_count -= count_pairs(&parts);
        parts.retain(|part| !part.sender.is_closed());
        self.counts.pair_count += count_pairs(&parts);
        if let query_count @ 1.. = parts.iter().map(|part| part.query_count).sum() {
            let ScanCosts { seconds_per_row, seconds_per_pair, .. } = self.costs;
            let remaining_seconds =
                row_count as f64 * (seconds_per_row + seconds_per_pair * query_count as f64);
            self.scans.push(SegmentScan { remaining_seconds, _parts: parts });
        }
    }
}
