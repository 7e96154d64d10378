//! A segment in memory with its scan index, and the loader that builds both.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, EvaluationCache, FileId, Result, TableSchema};
use pinrank_index::{QuerySample, RowMask, SegmentIndex};
use pinrank_storage::Storage;
use pinrank_table::{Segment, SegmentRef};
use roaring::RoaringBitmap;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{SearchConfig, metrics};

/// Files that are read but not yet decoded take at most this part of the memory budget, in addition
/// to it. A larger file is loaded alone. See journal/search-memory.md.
const LOAD_BUDGET_DIVISOR: usize = 10;
/// Leaves a thread about a tenth of a busy core. The first optimizer has normal priority, because a
/// saturated node needs faster indexes most.
const OPTIMIZER_NICENESS: i32 = 10;

/// Returns whether `segment` loads within a few milliseconds.
pub(super) fn is_quick_to_load(segment: &SegmentRef) -> bool {
    segment.memory_bytes <= 2 << 20
}

/// The mask of the rows that are not in `deleted`.
#[derive(Clone)]
pub(super) struct LiveMask {
    pub deleted: Arc<RoaringBitmap>,
    pub mask: Arc<RowMask>,
}

pub(super) struct LoadedSegment {
    pub id: FileId,
    pub rows: Segment,
    /// The base from which the next live mask is derived.
    pub last_live_mask: Mutex<Option<LiveMask>>,
    /// What filters have computed from `rows`.
    pub filter_cache: EvaluationCache,
    index: Mutex<Arc<SegmentIndex>>,
    is_optimizing: AtomicBool,
}

impl LoadedSegment {
    /// Returns the best index that has been built so far. All of them accept the same masks.
    pub fn get_index(&self) -> Arc<SegmentIndex> {
        self.index.lock().clone()
    }

    pub fn is_optimizing(&self) -> bool {
        self.is_optimizing.load(Ordering::Relaxed)
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.memory_bytes()
            + self.get_index().memory_bytes()
            + self.filter_cache.memory_bytes()
    }
}

pub(super) struct SegmentLoader {
    storage: Storage,
    /// Tables with equal schemas share a sample, which affects only speed.
    query_samples: Mutex<Vec<(TableSchema, Weak<QuerySample>)>>,
    load_permits: Semaphore,
    permit_count: u64,
    bytes_per_permit: u64,
    optimizer_pool: Option<rayon::ThreadPool>,
}

impl SegmentLoader {
    pub fn new(storage: Storage, config: &SearchConfig) -> Result<Self> {
        let create_pool = || {
            create_background_pool("optimize", config.thread_count.div_ceil(2), |index| {
                if index == 0 { 0 } else { OPTIMIZER_NICENESS }
            })
        };
        let optimizer_pool = config.optimizes_indexes.then(create_pool).transpose()?;
        let permit_count = config.get_load_concurrency();
        let bytes_per_permit = config.memory_budget_bytes / LOAD_BUDGET_DIVISOR / permit_count;
        Ok(Self {
            storage,
            query_samples: Mutex::default(),
            load_permits: Semaphore::new(permit_count),
            permit_count: permit_count as u64,
            bytes_per_permit: bytes_per_permit.max(1) as u64,
            optimizer_pool,
        })
    }

    /// Reads `segment`, builds its flat index and schedules the optimization of that index.
    pub async fn load_segment(
        &self,
        schema: &TableSchema,
        segment: &SegmentRef,
    ) -> Result<Arc<LoadedSegment>> {
        let _timer = metrics::LOAD_SECONDS.start_timer();
        let rows = Segment::load(&self.storage, segment).await?;
        let (metric, dimension) = (schema.metric(), schema.dimension());
        let (vectors, ids) = (rows.vectors().clone(), rows.ids().clone());
        let sample = self.get_query_sample(schema);
        let build_index = move || {
            Ok(SegmentIndex::build(metric, dimension, vectors, ids).with_query_sample(sample))
        };
        let index = Mutex::new(Arc::new(run_blocking(build_index).await?));
        let loaded = Arc::new(LoadedSegment {
            id: segment.file.id,
            rows,
            last_live_mask: Mutex::default(),
            filter_cache: EvaluationCache::default(),
            index,
            is_optimizing: false.into(),
        });
        self.schedule_optimization(&loaded);
        Ok(loaded)
    }

    /// Waits until `segment` may be loaded. That of a small commit never waits behind large ones.
    pub async fn acquire_permits(&self, segment: &SegmentRef) -> Option<SemaphorePermit<'_>> {
        if is_quick_to_load(segment) {
            return None;
        }
        let count = segment.file.length.div_ceil(self.bytes_per_permit).min(self.permit_count);
        self.load_permits.acquire_many(count as u32).await.ok()
    }

    fn get_query_sample(&self, schema: &TableSchema) -> Arc<QuerySample> {
        let mut samples = self.query_samples.lock();
        samples.retain(|(_, sample)| sample.strong_count() > 0);
        let found = samples.iter().find(|(other, _)| other == schema);
        found.and_then(|(_, sample)| sample.upgrade()).unwrap_or_else(|| {
            let sample = Arc::default();
            samples.push((schema.clone(), Arc::downgrade(&sample)));
            sample
        })
    }

    /// Optimizes the index of `segment` in the background, if it is flat or its queries have changed.
    pub fn schedule_optimization(&self, segment: &Arc<LoadedSegment>) {
        let Some(pool) = &self.optimizer_pool else { return };
        if !segment.get_index().needs_optimization()
            || segment.is_optimizing.swap(true, Ordering::Relaxed)
        {
            return;
        }
        // A weak reference lets the cache evict the segment meanwhile.
        let segment = Arc::downgrade(segment);
        pool.spawn_fifo(move || {
            let flat = segment.upgrade().map(|segment| segment.get_index());
            let optimized = flat.and_then(|flat| flat.optimize());
            let Some(segment) = segment.upgrade() else { return };
            if let Some(index) = optimized {
                *segment.index.lock() = Arc::new(index);
            }
            segment.is_optimizing.store(false, Ordering::Relaxed);
        });
    }
}

/// Returns a pool whose threads have the niceness that `get_niceness` gives for their index. Only
/// Linux has per-thread niceness.
pub(super) fn create_background_pool(
    name: &'static str,
    thread_count: usize,
    get_niceness: impl Fn(usize) -> i32 + Send + Sync + 'static,
) -> Result<rayon::ThreadPool> {
    let lower_priority = move |index| {
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(get_niceness(index))
        {
            tracing::warn!(%error, pool = name, "a background thread runs at normal priority");
        }
    };
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |index| format!("{name}-{index}"))
        .start_handler(lower_priority)
        .panic_handler(move |_| tracing::error!(pool = name, "a background task panicked"))
        .build()
        .map_err(Error::internal)
}
