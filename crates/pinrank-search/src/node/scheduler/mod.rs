//! Admits requests to the node's continuous scan, and measures its load.
//!
//! [`Scanner`] decides the order of the work. See journal/search-scheduling.md.

mod background;
mod flow_shares;
mod scan_rate;
pub(crate) mod speed;
mod utilization;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_index::{Kernel, PendingHits, ScanPriority, ScanQuery, ScanReport, Scanner};

pub(crate) use self::background::{BackgroundBudget, lower_thread_priority, run_at_low_priority};
use self::flow_shares::{FlowShares, ScanRecord};
use self::scan_rate::ScanRate;
use super::admission::{Flow, PartPermit, Stage};
use crate::{Priority, SearchConfig, metrics};

/// An interactive scan of one query up to this `k` is too small to cause a backlog by itself.
const MAX_UNRECORDED_K: usize = 2048;

/// The scan threads of a node. They stop when it is dropped.
pub(crate) struct Scheduler {
    scanner: Scanner,
    rate: Arc<Mutex<ScanRate>>,
    shares: FlowShares,
    thread_count: usize,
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
        Self { scanner, rate, shares: FlowShares::default(), thread_count }
    }

    /// Enqueues one or more queries of a part with `priority`. Dropping the result cancels them. Idle
    /// threads wait for [`Self::wake_threads`].
    ///
    /// A part's first scan is refused if the backlog of its flow's priority is past its budget, and that
    /// flow is among the largest causes. While the backlog is short, small searches are not recorded.
    pub fn push_queries(
        &self,
        queries: Vec<ScanQuery>,
        priority: Priority,
        permit: &PartPermit,
    ) -> Result<(PendingHits, Option<ScanRecord>)> {
        let mut is_recorded =
            priority == Priority::Batch || queries.len() > 1 || queries[0].k > MAX_UNRECORDED_K;
        if let Some(budget) = permit.enter_stage(Stage::Scan) {
            let backlog = self.estimate_backlog(permit.flow.priority);
            if backlog > budget && self.shares.is_dominant(permit.flow) {
                return Err(Error::overloaded(format!(
                    "the waiting queries of a search node need {backlog:.1?}, which exceeds its \
                     queue budget of {budget:?}"
                )));
            }
            is_recorded |= backlog > budget / 4;
        }
        let record = is_recorded.then(|| {
            let cost = queries[0].estimate_cost() * queries.len() as u64;
            self.shares.record_scan(Flow { priority, ..permit.flow }, cost)
        });
        Ok((self.scanner.push_request(queries, convert_priority(priority)), record))
    }

    pub fn wake_threads(&self) {
        self.scanner.wake_threads();
    }

    /// Estimates the time that all threads need for the rest of the queries of `priority`.
    pub fn estimate_backlog(&self, priority: Priority) -> Duration {
        let cost = self.scanner.get_backlog(convert_priority(priority));
        self.rate.lock().estimate_thread_time(cost) / self.thread_count as u32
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
    use crate::node::admission::tests::create_test_permit;

    /// Creates queries with an estimated scan time of 0.5034 ms each.
    fn create_queries(count: usize) -> Vec<ScanQuery> {
        let index =
            SegmentIndex::build(Metric::Dot, 128, vec![1.0; 128_000].into(), (0..1000).collect());
        let targets = [ScanTarget::new(Arc::new(index))].into();
        vec![ScanQuery { vector: vec![1.0; 128], k: 1000, min_score: None, targets }; count]
    }

    #[tokio::test]
    async fn only_the_largest_flows_of_a_priority_are_refused_past_its_budget() {
        let config = SearchConfig { thread_count: 1, ..SearchConfig::default() };
        let scheduler = Scheduler::start(&config, &BackgroundBudget::new(1));
        let push_queries = |count, token_index, priority| {
            let max_backlog = Some(config.get_max_backlog(priority));
            let permit = create_test_permit(token_index, priority, max_backlog);
            scheduler.push_queries(create_queries(count), priority, &permit)
        };
        let is_refused = |token_index| {
            let error = push_queries(1, token_index, Priority::Interactive).err();
            error.is_some_and(|error| error.code == ErrorCode::Overloaded)
        };
        let cancelled = push_queries(2400, 1, Priority::Interactive).unwrap();
        assert_eq!(scheduler.estimate_backlog(Priority::Interactive).as_millis(), 1208);
        let smaller = push_queries(1199, 2, Priority::Interactive).unwrap();
        assert_eq!([1, 2, 3].map(is_refused), [true, false, false]);
        let last = push_queries(1, 2, Priority::Interactive).unwrap();
        assert_eq!([1, 2, 3].map(is_refused), [true, true, false]);
        let (batch, _record) = push_queries(1, 1, Priority::Batch).unwrap();

        drop((cancelled, smaller, last));
        scheduler.wake_threads();
        assert_eq!(batch.await.unwrap()[0].len(), 1000);
        assert!(!is_refused(1));
    }
}
