//! Optimizes the indexes of loaded segments in the background: once after a load, and again when their
//! queries have changed. See journal/search-cold-start.md.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use pinrank_index::SegmentIndex;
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
/// docs/operations/sizing.md covers vectors of this size plus 9/32 of the budget, so all of them
/// from 512 MiB on.
const BASE_OPTIMIZED_VECTOR_BYTES: usize = 48 << 20;
const REFIT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// At most this many refits of full segments wait or run, and so precede a step of a compaction. They gain
/// about four times as much for their time as that does.
const REFIT_WINDOW: u32 = 24;
/// A smaller segment counts as this many in the window, because its merge gains as much as its refit.
const SMALL_REFIT_WEIGHT: u32 = 6;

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
            && segment.has_index(SegmentIndex::needs_optimization)
            && !segment.is_optimizing.send_replace(true)
    }
}

impl SegmentLoader {
    /// Optimizes the index of a new `segment` in the background, if it needs that.
    pub fn schedule_optimization(&self, segment: &Arc<LoadedSegment>) {
        if self.optimizer_limits.claim_segment(segment) {
            tokio::spawn(self.optimize_segment(segment));
        }
    }

    /// The result waits for its permits, and optimizes `segment`, which the caller has claimed.
    fn optimize_segment(&self, segment: &Arc<LoadedSegment>) -> impl Future<Output = ()> + use<> {
        let (limits, budget) = (&self.optimizer_limits, self.background_budget.clone());
        let (task_permit, row_bytes) =
            (limits.permits.clone().acquire_owned(), segment.row_bytes as u64);
        let memory_permits =
            self.acquire_background_memory(u64::from(limits.excludes_loads) * row_bytes);
        // A weak reference lets the cache evict the segment meanwhile.
        let (segment, preparation) = (Arc::downgrade(segment), self.prepare_memory(row_bytes));
        async move {
            let _permits = (task_permit.await, memory_permits.await, budget.acquire_permit().await);
            preparation.await;
            let Some(segment) = segment.upgrade() else { return };
            let (_timer, optimized) =
                (metrics::OPTIMIZATION_SECONDS.start_timer(), segment.clone());
            if let Err(error) = run_at_low_priority(move || optimized.optimize_index()).await {
                tracing::info!(segment = %segment.id, %error, "scan structures were not stored");
            }
            segment.is_optimizing.send_replace(false);
        }
    }
}

impl SegmentCache {
    /// Refits the indexes whose queries have changed or been erased. Never returns.
    pub async fn run_refits(self: Arc<Self>) {
        let window = Arc::new(Semaphore::new(REFIT_WINDOW as usize));
        loop {
            sleep(REFIT_POLL_INTERVAL).await;
            for (segment, weight) in self.claim_outdated_segments() {
                let permit = window.clone().acquire_many_owned(weight).await;
                if let Some(segment) = segment.upgrade() {
                    tokio::spawn(self.loader.optimize_segment(&segment).map(|()| drop(permit)));
                }
            }
        }
    }

    /// Returns them with their weights in the window, the full ones first.
    fn claim_outdated_segments(&self) -> Vec<(Weak<LoadedSegment>, u32)> {
        let state = self.state.lock();
        let claim_entry = |entry: &Entry| {
            let segment = entry.get_loaded().filter(|_| !entry.is_overflow())?;
            // An erasure waits for all indexes that were fitted to queries.
            let is_needed = state.owned.contains_key(&segment.id)
                || segment.has_index(SegmentIndex::is_fitted_to_queries);
            (is_needed && self.loader.optimizer_limits.claim_segment(segment)).then(|| {
                let weight = if entry.source.segment.is_full() { 1 } else { SMALL_REFIT_WEIGHT };
                (Arc::downgrade(segment), weight)
            })
        };
        let mut segments = Vec::from_iter(state.entries.values().filter_map(claim_entry));
        segments.sort_by_key(|&(_, weight)| weight);
        segments
    }
}
