//! The search role: holds segments in memory, ranks their rows and serves their narrow columns.

mod config;
mod filter_masks;
mod filter_queue;
pub(crate) mod hit_lists;
mod loaded_segment;
mod masks;
mod metrics;
mod ownership;
mod part;
pub(crate) mod part_route;
pub(crate) mod placement;
pub(crate) mod protocol;
mod scheduler;
mod segment_cache;
mod service;

use std::sync::Arc;

use pinrank_catalog::Membership;
use pinrank_core::Result;
use pinrank_index::Kernel;
use pinrank_rpc::Router;
use pinrank_storage::Storage;
use pinrank_table::Tables;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

pub use self::config::SearchConfig;
use self::loaded_segment::SegmentLoader;
use self::masks::MaskCache;
use self::ownership::OwnershipTracker;
pub use self::protocol::Priority;
use self::scheduler::Scheduler;
#[cfg(test)]
pub(crate) use self::segment_cache::SEGMENT_IDLE_TIMEOUT;
pub use self::segment_cache::SearchStatus;
use self::segment_cache::SegmentCache;
use self::service::SearchService;

/// Masks get this part of the memory budget, and segments the rest.
const MASK_BUDGET_DIVISOR: usize = 10;

/// A node's search role. Its background work stops when the last clone is dropped.
#[derive(Clone)]
pub struct SearchNode {
    service: Arc<SearchService>,
    is_ready: watch::Receiver<bool>,
    _ownership_task: Arc<AbortOnDropHandle<()>>,
}

impl SearchNode {
    /// Starts the scan threads, and begins to load the segments that the local node owns.
    /// Fails if the environment selects a scan kernel that this CPU lacks.
    pub async fn start(
        tables: Tables,
        storage: Storage,
        membership: Membership,
        config: SearchConfig,
    ) -> Result<Self> {
        Kernel::from_environment()?;
        let config = SearchConfig { thread_count: config.thread_count.max(1), ..config };
        let mask_budget_bytes = config.memory_budget_bytes / MASK_BUDGET_DIVISOR;
        let loader = SegmentLoader::new(storage, &config)?;
        let segments = SegmentCache::new(loader, config.memory_budget_bytes - mask_budget_bytes);
        let scheduler = Scheduler::start(&config, &membership)?;
        let heads = tables.subscribe_heads().await?;
        let tracker = OwnershipTracker::new(
            membership,
            heads,
            segments.clone(),
            config.get_load_concurrency(),
        );
        let service = SearchService {
            tables,
            segments,
            shard_maps: Default::default(),
            masks: MaskCache::new(mask_budget_bytes, config.thread_count),
            scheduler,
            config,
        };
        let (ready_sender, is_ready) = watch::channel(false);
        let ownership_task = AbortOnDropHandle::new(tokio::spawn(tracker.run(ready_sender)));
        Ok(Self { service: Arc::new(service), is_ready, _ownership_task: Arc::new(ownership_task) })
    }

    /// Adds the handlers for ranking, finding rows, taking rows and preloading.
    pub fn add_routes(&self, router: &mut Router) {
        self.service.add_routes(router);
    }

    /// Returns whether the node has finished its first attempt to load every segment that it owns.
    /// It answers correctly before that, too.
    pub fn is_ready(&self) -> bool {
        *self.is_ready.borrow()
    }

    /// Waits until [`Self::is_ready`] is true.
    pub async fn wait_until_ready(&self) {
        self.is_ready.clone().wait_for(|is_ready| *is_ready).await.ok();
    }

    /// Returns what the node holds in memory.
    pub fn get_status(&self) -> SearchStatus {
        self.service.segments.get_status()
    }

    #[cfg(test)]
    pub(crate) fn count_filter_masks(&self, segment: pinrank_core::FileId) -> usize {
        self.service.masks.count_filter_masks(segment)
    }
}
