//! The search role: holds segments in memory, ranks their rows and serves their narrow columns.

pub(crate) mod admission;
mod files;
mod filter;
pub(crate) mod ids;
pub(crate) mod scheduler;
pub(crate) mod segments;
pub(crate) mod service;

use std::sync::Arc;

use futures::FutureExt;
use pinrank_catalog::Membership;
use pinrank_core::Result;
use pinrank_core::blocking::run_blocking;
use pinrank_rpc::Router;
use pinrank_storage::{CacheKind, FileCache, Storage};
use pinrank_table::Tables;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use self::admission::PartAdmission;
use self::filter::live_masks::LiveMaskCache;
use self::filter::masks::FilterMaskCache;
use self::scheduler::Scheduler;
use self::scheduler::speed::SpeedMeter;
pub use self::segments::cache::SearchStatus;
use self::segments::cache::SegmentCache;
use self::segments::loader::SegmentLoader;
use self::segments::patch_loader::PatchLoader;
use self::segments::peer_copies::{self, PeerCopies};
use self::segments::postings::PostingsLoader;
use self::service::SearchService;
use self::service::ownership::OwnershipTracker;
use self::service::recovery::Recovery;
use crate::config::SearchConfig;
use crate::placement::{AssignmentWatch, GetNodeReport};

/// Masks get this part of the memory budget, and segments the rest.
const MASK_BUDGET_DIVISOR: usize = 10;
const MAX_LIVE_MASK_BYTES: usize = 64 << 20;

/// A node's search role. Its background work stops when the last clone is dropped.
#[derive(Clone)]
pub struct SearchNode {
    service: Arc<SearchService>,
    recovery: Arc<Recovery>,
    is_ready: watch::Receiver<bool>,
    _tasks: Arc<[AbortOnDropHandle<()>; 6]>,
}

fn spawn_after(
    first: impl Future<Output = ()> + Send + 'static,
    task: impl Future<Output = ()> + Send + 'static,
) -> JoinHandle<()> {
    tokio::spawn(first.then(|()| task))
}

impl SearchNode {
    /// Starts the scan threads, and begins to load the segments that the local node owns.
    pub async fn start(
        tables: Tables,
        storage: Storage,
        membership: Membership,
        config: SearchConfig,
    ) -> Result<Self> {
        let config = SearchConfig { thread_count: config.thread_count.max(1), ..config };
        let mask_budget_bytes = config.memory_budget_bytes / MASK_BUDGET_DIVISOR;
        let live_mask_bytes = (mask_budget_bytes / 8).min(MAX_LIVE_MASK_BYTES);
        let assignment = AssignmentWatch::new(tables.catalog().clone(), None);
        let mut loader = SegmentLoader::new(storage.clone(), &config)?;
        loader.peers = Some(PeerCopies::new(storage.clone(), &membership, assignment.clone()));
        let scheduler = Scheduler::start(&config, &loader.background_budget);
        let segments = SegmentCache::new(loader, config.memory_budget_bytes - mask_budget_bytes);
        let thread_count = config.thread_count;
        // The start must not wait for the heads. Their files may be on other workers that are starting
        // too, and a node serves its files only after its start.
        let (heads, first_load) = tables.prepare_head_subscription().await?;
        let first_load = first_load.shared();
        let tracker = Arc::new(OwnershipTracker {
            local_id: membership.local_node().id,
            assignment,
            heads,
            segments: segments.clone(),
            speed: Arc::new(run_blocking(move || Ok(SpeedMeter::new(thread_count))).await?),
            load_concurrency: config.get_load_concurrency(),
        });
        let service = SearchService {
            patch_loader: PatchLoader::new(tables.patch_files().clone(), segments.clone()),
            tables,
            segments: segments.clone(),
            shard_maps: Default::default(),
            part_cache: Default::default(),
            live_masks: LiveMaskCache::new(live_mask_bytes),
            filter_masks: FilterMaskCache::new(
                mask_budget_bytes - live_mask_bytes,
                config.thread_count,
                PostingsLoader::new(segments),
            ),
            filter_parser: Default::default(),
            encoding_permits: Arc::new(Semaphore::new(config.thread_count.div_ceil(2))),
            admission: PartAdmission::new(&config),
            depth_ratios: Default::default(),
            scheduler,
            config,
        };
        let service = Arc::new(service);
        let has_files = service.config.local_directory.is_some();
        let cache: Arc<dyn FileCache> = service.clone();
        let kind = if has_files { CacheKind::Disk } else { CacheKind::Memory };
        storage.register_cache(Arc::downgrade(&cache), kind).await?;
        let (ready_sender, is_ready) = watch::channel(false);
        let recovery = Recovery::new(service.clone(), tracker.clone());
        let tasks = [
            spawn_after(first_load.clone(), recovery.clone().run(ready_sender)),
            spawn_after(first_load.clone(), tracker.clone().run()),
            tokio::spawn(tracker.speed.clone().run_samples()),
            spawn_after(first_load, service.segments.clone().run_maintenance()),
            tokio::spawn(service.segments.clone().run_refits()),
            tokio::spawn(service.clone().run_code_updates(tracker.heads.clone())),
        ];
        Ok(Self {
            service,
            recovery,
            is_ready,
            _tasks: Arc::new(tasks.map(AbortOnDropHandle::new)),
        })
    }

    /// Adds the handlers for ranking, finding rows, taking rows, preloading and reports.
    pub fn add_routes(&self, router: &mut Router) {
        self.service.add_routes(router);
        peer_copies::add_routes(router, &self.service.segments);
        let recovery = self.recovery.clone();
        router.add(move |request: GetNodeReport| recovery.clone().create_report(request));
    }

    /// Returns whether the node has been given its shards, and has loaded and indexed those
    /// that it can, unless the store is down. It answers correctly before that, too.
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
    pub(crate) fn get_admission(&self) -> &Arc<PartAdmission> {
        &self.service.admission
    }

    #[cfg(test)]
    pub(crate) fn get_file_cache(&self) -> &dyn FileCache {
        &*self.service
    }

    #[cfg(test)]
    pub(crate) fn list_indexes(&self) -> Vec<Arc<pinrank_index::SegmentIndex>> {
        self.service
            .segments
            .list_loaded_segments()
            .iter()
            .map(|segment| segment.get_index())
            .collect()
    }

    #[cfg(test)]
    pub(crate) async fn block_background_tasks(&self) -> impl Sized + use<> {
        self.service.segments.loader.background_budget.acquire_permit().await
    }

    /// Returns the number of values that the filter codes of `entry` lack.
    #[cfg(test)]
    pub(crate) fn count_unencoded_values(
        &self,
        schema: &pinrank_core::TableSchema,
        entry: &pinrank_table::SegmentEntry,
    ) -> Option<u64> {
        let segment = self.service.segments.find_segment(entry.segment.file.id)?;
        let (index, codes) = (&segment.get_index(), &segment.indexes[0].filter_codes);
        let (patches, columns) = (&entry.patches, &codes.list_columns(schema));
        let request = segments::filter_codes::CodeRequest { index, patches, columns };
        codes.plan_encoding(request).count_changed_rows(index)
    }

    #[cfg(test)]
    pub(crate) fn count_filter_masks(&self, segment: pinrank_core::FileId) -> usize {
        self.service.filter_masks.slots.count_slots(segment)
    }
}
