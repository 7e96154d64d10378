//! Admits requests to the node's continuous scan, and measures its load.
//!
//! [`Scanner`] decides the order of the work. See journal/search-scheduling.md.

mod background;
mod scan_rate;
pub(crate) mod speed;
mod utilization;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_index::{Kernel, PendingHits, ScanPriority, ScanQuery, ScanReport, Scanner};

pub(crate) use self::background::{BackgroundBudget, lower_thread_priority, run_at_low_priority};
use self::scan_rate::ScanRate;
use crate::{Priority, SearchConfig, metrics};

/// The scan threads of a node. They stop when it is dropped.
pub(crate) struct Scheduler {
    scanner: Scanner,
    rate: Arc<Mutex<ScanRate>>,
    config: SearchConfig,
}

impl Scheduler {
    pub fn start(config: &SearchConfig, background_budget: &BackgroundBudget) -> Self {
        let (rate, thread_count) = (Arc::<Mutex<ScanRate>>::default(), config.thread_count.max(1));
        let (measured_rate, utilization) = (rate.clone(), background_budget.utilization.clone());
        let record_work = move |report: ScanReport| {
            measured_rate.lock().record_work(report.cost, report.busy_time);
            utilization.record_work(report.busy_time / thread_count as u32, Instant::now());
            if report.row_count > 0 {
                metrics::SCANNED_PAIRS.inc_by((report.row_count * report.query_count) as u64);
                metrics::SEGMENT_SCAN_QUERIES.observe(report.query_count as f64);
            }
        };
        let scanner = Scanner::with_observer(thread_count, Kernel::get_default(), record_work);
        Self { scanner, rate, config: SearchConfig { thread_count, ..config.clone() } }
    }

    /// Enqueues the queries of one part, unless the backlog of `priority` is past its budget. Dropping
    /// the result cancels them. Idle threads wait for [`Self::wake_threads`].
    pub fn push_queries(&self, queries: Vec<ScanQuery>, priority: Priority) -> Result<PendingHits> {
        let (backlog, budget) =
            (self.estimate_backlog(priority), self.config.get_max_backlog(priority));
        if backlog > budget {
            return Err(Error::overloaded(format!(
                "the waiting queries of a search node need {backlog:.1?}, which exceeds its queue \
                 budget of {budget:?}"
            )));
        }
        Ok(self.scanner.push_request(queries, convert_priority(priority)))
    }

    pub fn wake_threads(&self) {
        self.scanner.wake_threads();
    }

    /// Estimates the time that all threads need for the rest of the queries of `priority`.
    pub fn estimate_backlog(&self, priority: Priority) -> Duration {
        let cost = self.scanner.get_backlog(convert_priority(priority));
        self.rate.lock().estimate_thread_time(cost) / self.config.thread_count as u32
    }
}

fn convert_priority(priority: Priority) -> ScanPriority {
    match priority {
        Priority::Interactive => ScanPriority::Interactive,
        Priority::Batch => ScanPriority::Batch,
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::{ErrorCode, Metric};
    use pinrank_index::{ScanTarget, SegmentIndex};

    use super::*;

    /// Creates queries with an estimated scan time of 0.5034 ms each.
    fn create_queries(count: usize) -> Vec<ScanQuery> {
        let index =
            SegmentIndex::build(Metric::Dot, 128, vec![1.0; 128_000].into(), (0..1000).collect());
        let targets = [ScanTarget::new(Arc::new(index))].into();
        vec![ScanQuery { vector: vec![1.0; 128], k: 1000, min_score: None, targets }; count]
    }

    #[tokio::test]
    async fn each_priority_is_refused_past_its_own_budget() {
        let config = SearchConfig { thread_count: 1, ..SearchConfig::default() };
        let scheduler = Scheduler::start(&config, &BackgroundBudget::new(1));
        let push_queries =
            |count, priority| scheduler.push_queries(create_queries(count), priority);
        let cancelled = push_queries(2400, Priority::Interactive).unwrap();
        assert_eq!(scheduler.estimate_backlog(Priority::Interactive).as_millis(), 1208);
        assert_eq!(push_queries(1, Priority::Interactive).unwrap_err().code, ErrorCode::Overloaded);
        let batch = push_queries(1, Priority::Batch).unwrap();

        drop(cancelled);
        scheduler.wake_threads();
        assert_eq!(batch.await.unwrap()[0].len(), 1000);
        assert!(push_queries(1, Priority::Interactive).is_ok());
    }
}
