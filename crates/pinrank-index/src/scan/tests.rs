//! The scheduling policy, with tasks that run one at a time on the test's thread.

use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use pinrank_core::{KeyCondition, Metric};
use rand::prelude::*;

use super::ScanPriority::{Batch, Interactive};
use super::*;
use crate::{CodeFilter, ColumnCodes, ScanTarget, SegmentIndex, VectorReader, VectorSource};

const DIMENSION: usize = 16;

struct TestScanner {
    dispatcher: Arc<Dispatcher>,
    reports: Receiver<ScanReport>,
    thread_state: ThreadState,
}

impl TestScanner {
    fn new() -> Self {
        let (sender, reports) = channel();
        let send_report = move |report| sender.send(report).unwrap();
        let dispatcher = Dispatcher::new(Kernel::get_default(), None, send_report);
        Self { dispatcher, reports, thread_state: ThreadState::default() }
    }

    fn push_request(
        &self,
        table: &Table,
        query_count: usize,
        priority: ScanPriority,
    ) -> PendingHits {
        self.dispatcher.push_request(create_queries(table, query_count, 1), priority)
    }

    fn run_task(&mut self) -> bool {
        self.dispatcher.run_next_task(&mut self.thread_state)
    }

    fn run_until_answered(&mut self, pending: &mut PendingHits) {
        while pending.try_recv().unwrap().is_none() {
            assert!(self.run_task());
        }
    }

    /// Returns the queries of each scan of a segment since the previous call.
    fn take_query_counts(&self) -> Vec<usize> {
        self.reports
            .try_iter()
            .map(|report| report.query_count)
            .filter(|&count| count > 0)
            .collect()
    }

    /// Runs all tasks, and returns [`Self::take_query_counts`].
    fn run_all_tasks(&mut self) -> Vec<usize> {
        while self.run_task() {}
        assert_eq!(
            [Interactive, Batch].map(|priority| self.dispatcher.get_backlog(priority)),
            [0; 2]
        );
        self.take_query_counts()
    }
}

type Table = Arc<[ScanTarget]>;

fn create_index(row_count: usize) -> SegmentIndex {
    let rng = &mut StdRng::seed_from_u64(1);
    let vectors = (0..row_count * DIMENSION).map(|_| rng.random_range(-1.0..1.0)).collect();
    SegmentIndex::build(Metric::Dot, DIMENSION, vectors, (0..row_count as i64).collect())
}

fn create_table(segment_count: usize, row_count: usize) -> Table {
    (0..segment_count).map(|_| ScanTarget::new(Arc::new(create_index(row_count)))).collect()
}

fn create_queries(table: &Table, query_count: usize, k: usize) -> Vec<ScanQuery> {
    let vector = vec![1.0; DIMENSION];
    vec![ScanQuery { vector, k, min_score: None, targets: table.clone() }; query_count]
}

#[test]
fn query_joins_a_running_cycle_and_ends_one_cycle_later() {
    let (mut scanner, table) = (TestScanner::new(), create_table(4, 100));
    let mut first = scanner.push_request(&table, 1, Interactive);
    scanner.run_task();
    let mut second = scanner.push_request(&table, 2, Interactive);
    scanner.run_until_answered(&mut first);
    assert_eq!(scanner.take_query_counts(), [1, 3, 3, 3]);
    scanner.run_until_answered(&mut second);
    assert_eq!(scanner.take_query_counts(), [2]);
}

#[test]
fn interactive_scan_takes_a_third_as_many_batch_queries_or_fills_up_to_24() {
    for (interactive_count, expected_counts) in [(1, [24, 177]), (21, [28, 193]), (150, [200, 150])]
    {
        let (mut scanner, table) = (TestScanner::new(), create_table(1, 100));
        let _batch = scanner.push_request(&table, 200, Batch);
        let _search = scanner.push_request(&table, interactive_count, Interactive);
        assert_eq!(scanner.run_all_tasks(), expected_counts);
    }
}

#[test]
fn search_ends_after_one_cycle_while_batch_queries_wait_for_room() {
    // With small segments, the rescorings of the batch alone would use up its credit.
    let (mut scanner, table) = (TestScanner::new(), create_table(3, 30_000));
    let _batch = scanner.push_request(&table, 400, Batch);
    let mut first = scanner.push_request(&table, 1, Interactive);
    let mut later_searches = Vec::new();
    while first.try_recv().unwrap().is_none() {
        assert!(scanner.run_task());
        later_searches.push(scanner.push_request(&table, 1, Interactive));
    }
    assert_eq!(scanner.take_query_counts().len(), 3);
}

#[test]
fn batch_of_another_table_gets_a_quarter_of_a_saturated_scanner() {
    let (mut scanner, tables) = (TestScanner::new(), [(); 2].map(|_| create_table(3, 30_000)));
    let mut batch = scanner.push_request(&tables[0], 400, Batch);
    let batch_cost = scanner.dispatcher.get_backlog(Batch);
    let mut searches = Vec::new();
    while batch.try_recv().unwrap().is_none() {
        if scanner.dispatcher.get_backlog(Interactive) < batch_cost / 30 {
            searches.push(scanner.push_request(&tables[1], 10, Interactive));
        } else {
            assert!(scanner.run_task());
        }
    }
    let total_cost: u64 = scanner.reports.try_iter().map(|report| report.cost).sum();
    let share = batch_cost as f64 / total_cost as f64;
    assert!((0.22..0.32).contains(&share), "{share}");
}

#[test]
fn search_pauses_the_scan_of_a_batch() {
    let (mut scanner, tables) =
        (TestScanner::new(), [100_000, 1_000].map(|rows| create_table(1, rows)));
    let mut batch = scanner.push_request(&tables[0], 400, Batch);
    let mut search = scanner.push_request(&tables[1], 1, Interactive);
    scanner.run_until_answered(&mut search);
    assert_eq!(scanner.take_query_counts(), [1]);
    scanner.run_until_answered(&mut batch);
    assert_eq!(scanner.take_query_counts(), [400]);
}

#[test]
fn small_batch_request_overtakes_large_ones_which_are_merged_only_up_to_48_queries() {
    let (mut scanner, table) = (TestScanner::new(), create_table(1, 100));
    let _batches = [250, 20, 20, 20, 30, 2].map(|count| scanner.push_request(&table, count, Batch));
    assert_eq!(scanner.run_all_tasks(), [252, 60, 30]);
}

#[test]
fn first_slice_of_a_batch_overtakes_the_later_slices_of_others() {
    let (mut scanner, table) = (TestScanner::new(), create_table(3, 100));
    let _later_slices = [4; 20].map(|count| scanner.push_request(&table, count, Batch));
    let mut first_slice = scanner.push_request(&table, 2, Batch);
    let _search = scanner.push_request(&table, 21, Interactive);
    scanner.run_until_answered(&mut first_slice);
    assert_eq!(scanner.take_query_counts(), [28; 3]);
}

#[test]
fn only_a_request_with_large_k_or_many_queries_scans_a_sample() {
    let table = create_table(1, 100);
    for (query_count, k, expected_count) in [(4, 170, 0), (1, 500, 0), (4, 300, 1), (20, 170, 1)] {
        let mut scanner = TestScanner::new();
        let _search = scanner.push_request(&table, 30, Interactive);
        let _batch = scanner.dispatcher.push_request(create_queries(&table, query_count, k), Batch);
        while scanner.run_task() {}
        let sample_count = scanner.reports.try_iter().filter(|report| report.cost == 0).count();
        assert_eq!(sample_count, expected_count, "{query_count} x top {k}");
    }
}

#[test]
fn cancelled_request_scans_no_further_segment() {
    let (mut scanner, table) = (TestScanner::new(), create_table(3, 100));
    let cancelled = scanner.push_request(&table, 7, Interactive);
    let _search = scanner.push_request(&table, 2, Interactive);
    scanner.run_task();
    drop(cancelled);
    assert_eq!(scanner.run_all_tasks(), [9, 2, 2]);
    assert_eq!(Arc::strong_count(&table), 1);
}

#[test]
fn cancelled_batch_leaves_its_paused_scan() {
    let (mut scanner, tables) =
        (TestScanner::new(), [100_000, 1_000].map(|rows| create_table(1, rows)));
    let batch = scanner.push_request(&tables[0], 400, Batch);
    let mut search = scanner.push_request(&tables[1], 1, Interactive);
    scanner.run_until_answered(&mut search);
    scanner.reports.try_iter().for_each(drop);
    drop(batch);
    while scanner.run_task() {}
    assert_eq!(Vec::from_iter(scanner.reports.try_iter().map(|report| report.cost)), [0]);
    assert_eq!(Arc::strong_count(&tables[0]), 1);
}

#[test]
fn other_threads_complete_the_scan_of_a_stalled_thread() {
    let table = create_table(3, 20_000);
    let queries = create_queries(&table, 2, 200);
    let list_ids =
        |hits: Vec<Vec<Hit>>| Vec::from_iter(hits.into_iter().flatten().map(|hit| hit.id));
    let expected = list_ids(Scanner::rank_on_current_thread(&queries));
    // The thread stalls before its plan, in its first block, or with all rows in its block.
    for claimed_tile_count in [None, Some(100), Some(1000)] {
        let scanner = Scanner::new(2);
        let pending = scanner.push_request(queries.clone(), Interactive);
        let stalled_scan = scanner.dispatcher.start_stalled_scan();
        if let Some(tile_count) = claimed_tile_count {
            stalled_scan.claim_stalled_block(Kernel::get_default(), tile_count);
        }
        scanner.wake_threads();
        assert_eq!(list_ids(block_on(pending).unwrap()), expected, "{claimed_tile_count:?}");
        scanner.dispatcher.resume_stalled_scan(stalled_scan);
        assert_eq!(scanner.get_backlog(Interactive), 0);
    }
}

#[test]
fn stalled_scan_precedes_the_waiting_segments() {
    let (mut scanner, table) = (TestScanner::new(), create_table(3, 100));
    let _first = scanner.push_request(&table, 1, Interactive);
    let stalled_scan = scanner.dispatcher.start_stalled_scan();
    let _second = scanner.push_request(&table, 2, Interactive);
    std::thread::sleep(stalled_scan.get_deadline().saturating_duration_since(Instant::now()));
    assert_eq!(scanner.run_all_tasks(), [1, 3, 3, 2]);
}

struct PanickingReader;

impl VectorReader for PanickingReader {
    fn read_vectors(&self, _: &[u32], _: &mut [f32]) -> pinrank_core::Result<()> {
        panic!("the test's reader panics")
    }

    fn has_failed(&self) -> bool {
        false
    }
}

#[test]
fn panic_fails_only_the_requests_of_its_task() {
    let (scanner, table) = (Scanner::new(1), create_table(2, 100));
    let create_unreadable = |index: SegmentIndex| {
        let source = VectorSource::Reader(Arc::new(PanickingReader));
        ScanTarget::new(Arc::new(index.with_vector_source(source)))
    };
    // Ties are rescored during the scan, and other rows after it.
    let (vectors, ids) = (vec![1.0; 20_000 * DIMENSION].into(), (0..20_000).collect());
    let ties = create_unreadable(SegmentIndex::build(Metric::Dot, DIMENSION, vectors, ids));
    // Planning panics on a condition whose column does not exist.
    let index = Arc::new(create_index(100));
    let codes = Arc::new(ColumnCodes::build(&index, |_| Some(0)).unwrap());
    let code_filter = CodeFilter::new(Arc::new(KeyCondition::Range(7, 0..=0)), vec![codes]);
    let invalid = ScanTarget { code_filter: Some(Arc::new(code_filter)), ..ScanTarget::new(index) };
    for target in [ties, create_unreadable(create_index(100)), invalid] {
        let failing_table = Arc::from([table[0].clone(), target]);
        let failing = scanner.push_request(create_queries(&failing_table, 2, 3), Interactive);
        assert_eq!(scanner.rank(&create_queries(&table, 1, 3))[0].len(), 3);
        assert!(block_on(failing).is_err());
    }
}

#[test]
fn dropped_scanner_fails_its_requests_and_frees_their_segments() {
    let (scanner, table) = (Scanner::new(2), create_table(3, 100));
    let pending = [Interactive, Batch]
        .map(|priority| scanner.push_request(create_queries(&table, 1, 3), priority));
    drop(scanner);
    assert!(pending.into_iter().all(|hits| block_on(hits).is_err()));
    assert_eq!(Arc::strong_count(&table), 1);
}
