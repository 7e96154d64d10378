//! Optimizes the indexes of loaded segments in the background: once after a load, and again when their
//! queries have changed. See journal/search-cold-start.md.

use std::cmp::Reverse;
use std::slice;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::cache::{Entry, SegmentCache};
use super::loaded_segment::LoadedSegment;
use super::loader::SegmentLoader;
use crate::node::scheduler::run_at_low_priority;
use crate::{SearchConfig, metrics};

/// An optimization keeps a segment's vectors in memory, so one runs for each this much of budget.
const BUDGET_BYTES_PER_OPTIMIZER: usize = 1 << 30;
/// An optimization takes over twice the size of its vectors, outside the budget. The allowance in
/// docs/sizing.md covers vectors of this size plus 9/32 of the budget, so all of them from 512 MiB on.
const BASE_OPTIMIZED_VECTOR_BYTES: usize = 48 << 20;
const REFIT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A node that admits one background task refits this many segments between two steps of compactions.
/// So full segments get most of its time, and small ones, which gain more from a merge, little.
const REFIT_BATCH_SEGMENT_COUNT: usize = 6;

/// The limits on the memory of optimizations.
pub(crate) struct OptimizerLimits {
    permits: Arc<Semaphore>,
    /// Whether the budget is too small for a large optimization beside a background load.
    excludes_loads: bool,
    /// A segment with larger vectors keeps its flat index. `None` if no index is optimized.
    max_vector_bytes: Option<usize>,
}

impl OptimizerLimits {
    pub fn new(config: &SearchConfig) -> Self {
        let budget_bytes = config.memory_budget_bytes;
        let task_count = (budget_bytes / BUDGET_BYTES_PER_OPTIMIZER).clamp(1, config.thread_count);
        let max_vector_bytes = BASE_OPTIMIZED_VECTOR_BYTES + budget_bytes / 32 * 9;
        Self {
            permits: Semaphore::new(task_count).into(),
            excludes_loads: task_count == 1,
            max_vector_bytes: config.optimizes_indexes.then_some(max_vector_bytes),
        }
    }

    /// Returns whether the caller must optimize `segment`, and if so marks it as optimizing.
    fn claim_segment(&self, segment: &LoadedSegment) -> bool {
        Some(segment.count_vector_bytes()) <= self.max_vector_bytes
            && segment.get_index().needs_optimization()
            && !segment.is_optimizing.send_replace(true)
    }
}

/// Segments that one background task optimizes in turn.
struct OptimizationBatch {
    /// Weak references let the cache evict the segments meanwhile.
    segments: Vec<Weak<LoadedSegment>>,
    max_row_bytes: usize,
}

impl OptimizationBatch {
    fn new(segments: &[Arc<LoadedSegment>]) -> Self {
        let max_row_bytes = segments.iter().map(|segment| segment.row_bytes).max().unwrap_or(0);
        Self { segments: segments.iter().map(Arc::downgrade).collect(), max_row_bytes }
    }
}

impl SegmentLoader {
    /// Optimizes the index of a new `segment` in the background, if it needs that.
    pub fn schedule_optimization(&self, segment: &Arc<LoadedSegment>) {
        if self.optimizer_limits.claim_segment(segment) {
            tokio::spawn(self.start_batch(OptimizationBatch::new(slice::from_ref(segment))));
        }
    }

    /// The result completes when `batch` has its permits and is running.
    fn start_batch(&self, batch: OptimizationBatch) -> impl Future<Output = ()> + use<> {
        let OptimizationBatch { segments, max_row_bytes, .. } = batch;
        let (limits, budget) = (&self.optimizer_limits, self.background_budget.clone());
        let task_permit = limits.permits.clone().acquire_owned();
        let memory_permits =
            self.acquire_background_memory(u64::from(limits.excludes_loads) * max_row_bytes as u64);
        let preparation = self.prepare_memory(max_row_bytes as u64);
        async move {
            let permits = (task_permit.await, memory_permits.await, budget.acquire_permit().await);
            tokio::spawn(async move {
                preparation.await;
                for segment in segments.iter().filter_map(Weak::upgrade) {
                    optimize_segment(segment).await;
                }
                drop(permits);
            });
        }
    }
}

impl SegmentCache {
    /// Refits the indexes whose queries have changed or been erased. Only one batch waits at a time, so
    /// a load or a first optimization, for which compaction waits, follows at most one. Never returns.
    pub async fn run_refits(self: Arc<Self>) {
        loop {
            sleep(REFIT_POLL_INTERVAL).await;
            for batch in self.claim_outdated_segments() {
                self.loader.start_batch(batch).await;
            }
        }
    }

    /// The largest segments are first, because compaction replaces the others sooner.
    fn claim_outdated_segments(&self) -> Vec<OptimizationBatch> {
        let mut segments = {
            let state = self.state.lock();
            let entries = state.entries.values().filter(|entry| !entry.is_overflow());
            // An erasure waits for all indexes that were fitted to queries.
            let is_needed = |segment: &&Arc<LoadedSegment>| {
                state.owned.contains_key(&segment.id) || segment.get_index().is_fitted_to_queries()
            };
            Vec::from_iter(entries.filter_map(Entry::get_loaded).filter(is_needed).cloned())
        };
        segments.retain(|segment| self.loader.optimizer_limits.claim_segment(segment));
        segments.sort_by_key(|segment| Reverse(segment.row_count()));
        segments.chunks(REFIT_BATCH_SEGMENT_COUNT).map(OptimizationBatch::new).collect()
    }
}

async fn optimize_segment(segment: Arc<LoadedSegment>) {
    let (_timer, optimized) = (metrics::OPTIMIZATION_SECONDS.start_timer(), segment.clone());
    if let Err(error) = run_at_low_priority(move || optimized.optimize_index()).await {
        tracing::info!(segment = %segment.id, %error, "scan structures were not stored");
    }
    segment.is_optimizing.send_replace(false);
}
