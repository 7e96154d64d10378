//! The requests in a scanner, and how far their queries have got.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use futures::channel::oneshot;
use parking_lot::Mutex;

use super::collector::{Collector, Mode};
use super::work::{estimate_hits_cost, estimate_segment_cost};
use crate::{Hit, Kernel, ScanQuery, ScanTarget};

/// How a request shares the scan threads with others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanPriority {
    /// It gets the threads that the guaranteed share of batches leaves.
    Interactive,
    /// It gets a guaranteed share, and the threads that interactive requests leave.
    Batch,
}

/// The best `k` matching rows of each query of a request, in rank order. Dropping it cancels the
/// request. It fails if a scan of the request panics, or the scanner is dropped.
pub type PendingHits = oneshot::Receiver<Vec<Vec<Hit>>>;

/// Queries with the same targets, whose hits are returned together.
pub struct Request {
    pub priority: ScanPriority,
    pub targets: Arc<[ScanTarget]>,
    pub query_count: usize,
    /// `None` once the request is answered or has failed.
    output: Mutex<Option<Output>>,
    /// This request's part of `backlog`.
    remaining_cost: AtomicU64,
    /// The remaining cost of all requests of `priority`.
    backlog: Arc<AtomicU64>,
}

struct Output {
    hit_lists: Vec<Vec<Hit>>,
    missing_count: usize,
    sender: oneshot::Sender<Vec<Vec<Hit>>>,
}

impl Request {
    /// # Panics
    /// If `queries` do not share their targets, or those differ in metric, or in dimension from a
    /// vector.
    pub fn new(
        queries: &[ScanQuery],
        priority: ScanPriority,
        backlog: Arc<AtomicU64>,
        sender: oneshot::Sender<Vec<Vec<Hit>>>,
    ) -> Self {
        let (targets, query_count) = (queries[0].targets.clone(), queries.len());
        for query in queries {
            assert!(Arc::ptr_eq(&query.targets, &targets), "the queries must share their targets");
            assert_eq!(query.vector.len(), queries[0].vector.len(), "dimensions must be equal");
        }
        for target in targets.iter() {
            assert_eq!(target.index.dimension, queries[0].vector.len(), "dimensions must be equal");
            assert_eq!(target.index.metric, targets[0].index.metric, "metrics must be equal");
        }
        let hit_lists = vec![Vec::new(); query_count];
        let output = Mutex::new(Some(Output { hit_lists, missing_count: query_count, sender }));
        Self { priority, targets, query_count, output, remaining_cost: 0.into(), backlog }
    }

    /// Returns whether nobody can receive its hits any more. That is final, so a scan that has seen it
    /// may omit rows.
    pub fn is_abandoned(&self) -> bool {
        self.output.lock().as_ref().is_none_or(|output| output.sender.is_canceled())
    }

    pub fn fail(&self) {
        *self.output.lock() = None;
    }

    /// Sets the result of one query, and sends all results if it is the last.
    pub fn set_hits(&self, query_index: usize, hits: Vec<Hit>) {
        let record_hits = |output: &mut Output| {
            output.hit_lists[query_index] = hits;
            output.missing_count -= 1;
            output.missing_count == 0
        };
        let output = self.output.lock().take_if(record_hits);
        if let Some(Output { hit_lists, sender, .. }) = output {
            sender.send(hit_lists).ok();
        }
    }

    /// Removes `cost`, which a [`QueryGroup`] of this request has added, from the backlog.
    pub fn complete_cost(&self, cost: u64) {
        self.remaining_cost.fetch_sub(cost, Ordering::Relaxed);
        self.backlog.fetch_sub(cost, Ordering::Relaxed);
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.backlog.fetch_sub(*self.remaining_cost.get_mut(), Ordering::Relaxed);
    }
}

/// Queries of one request that enter the queue together.
pub struct QueryGroup {
    pub request: Arc<Request>,
    pub queries: Vec<ActiveQuery>,
    /// The targets that have codes, the largest first. The others are scored exactly at the end.
    pub target_indexes: Vec<u32>,
    /// The unfinished scans of the sample, which precede those of the segments.
    pub remaining_sample_count: AtomicUsize,
    row_count: usize,
}

pub struct ActiveQuery {
    /// The index of the query in its request.
    pub index: usize,
    pub collector: Collector,
    pub remaining_segment_count: AtomicUsize,
}

impl QueryGroup {
    /// Adds the cost of `queries`, each with its index in `request`, to the backlog.
    pub fn new(
        request: Arc<Request>,
        queries: impl Iterator<Item = (usize, ScanQuery)>,
        kernel: Kernel,
        mode: Mode,
    ) -> Self {
        let get_index = |target_index: u32| &request.targets[target_index as usize].index;
        let all_indexes = 0..request.targets.len() as u32;
        let mut target_indexes =
            Vec::from_iter(all_indexes.filter(|&index| get_index(index).codes.is_some()));
        target_indexes.sort_by_key(|&index| std::cmp::Reverse(get_index(index).row_count()));
        let segment_cost: u64 =
            target_indexes.iter().map(|&index| estimate_segment_cost(get_index(index))).sum();
        let row_count = request.targets.iter().map(|target| target.index.row_count()).sum();
        let queries = Vec::from_iter(queries.map(|(index, query)| ActiveQuery {
            index,
            collector: Collector::new(kernel, query.k, query, mode),
            remaining_segment_count: target_indexes.len().into(),
        }));
        let group =
            Self { request, queries, target_indexes, remaining_sample_count: 0.into(), row_count };
        let costs = (0..group.queries.len()).map(|offset| group.estimate_rescoring_cost(offset));
        let cost = costs.map(|rescoring_cost| segment_cost + rescoring_cost).sum();
        group.request.remaining_cost.fetch_add(cost, Ordering::Relaxed);
        group.request.backlog.fetch_add(cost, Ordering::Relaxed);
        group
    }

    pub fn estimate_rescoring_cost(&self, offset: usize) -> u64 {
        let query = &self.queries[offset].collector.query;
        estimate_hits_cost(query.k.min(self.row_count), query.vector.len())
    }
}

/// Consecutive queries of a group that have yet to scan one of their targets.
#[derive(Clone)]
pub struct Waiter {
    pub group: Arc<QueryGroup>,
    pub offsets: Range<usize>,
    pub target_index: u32,
}

impl Waiter {
    pub fn get_target(&self) -> &ScanTarget {
        &self.group.request.targets[self.target_index as usize]
    }

    pub fn get_queries(&self) -> &[ActiveQuery] {
        &self.group.queries[self.offsets.clone()]
    }
}
