//! Loads segments from the storage or from local files.

use std::sync::{Arc, Weak};

use arrow::array::ArrayRef;
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{Error, Result, RowIds, TableId, TableSchema};
use pinrank_index::QuerySample;
use pinrank_storage::Storage;
use pinrank_table::{Segment, SegmentRef, Snapshot};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::loaded_segment::{LoadedSegment, TableUsage};
use super::optimizer::OptimizerLimits;
use super::peer_copies::PeerCopies;
use super::rows::{FileRows, SegmentRows};
use crate::SearchConfig;
use crate::metrics;
use crate::node::files::local_files::LocalFiles;
use crate::node::files::row_file::RowFile;
use crate::node::files::segment_download::download_segment;
use crate::node::ids::{IdIndex, MAX_INLINE_ID_COUNT, SegmentIds};
use crate::node::scheduler::{BackgroundBudget, lower_thread_priority, run_at_low_priority};
use crate::protocol::capacity::estimate_required_bytes;

/// The files of one load priority that are being loaded take at most this part of the memory budget, and
/// so do their decoded rows. A larger segment is loaded alone. See journal/search-memory.md.
const LOAD_BUDGET_DIVISOR: usize = 20;
/// The allocator's own checks keep up with smaller allocations.
const MIN_PREPARED_BYTES: u64 = 48 << 20;

/// Returns whether `segment` loads within a few milliseconds.
pub(crate) fn is_quick_to_load(segment: &SegmentRef) -> bool {
    segment.memory_bytes <= 2 << 20
}

/// A segment with its table.
#[derive(Clone)]
pub(crate) struct TableSegment {
    pub table_id: TableId,
    pub schema: Arc<TableSchema>,
    pub segment: SegmentRef,
}

impl TableSegment {
    pub fn new(snapshot: &Snapshot, segment: SegmentRef) -> Self {
        Self { table_id: snapshot.id.table_id, schema: snapshot.schema.clone(), segment }
    }

    pub fn estimate_required_bytes(&self, stores_rows: bool) -> usize {
        estimate_required_bytes(&self.schema, &self.segment, stores_rows)
    }
}

pub(crate) struct SegmentLoader {
    pub local_files: Option<Arc<LocalFiles>>,
    pub background_budget: Arc<BackgroundBudget>,
    pub id_index: Arc<IdIndex>,
    pub optimizer_limits: OptimizerLimits,
    pub peers: Option<PeerCopies>,
    storage: Storage,
    usages: Mutex<HashMap<TableId, Weak<TableUsage>>>,
    urgent_permits: Arc<Semaphore>,
    background_permits: Arc<Semaphore>,
    permit_count: u64,
    bytes_per_permit: u64,
    prepare_allocation: fn(u64),
}

impl SegmentLoader {
    pub fn new(storage: Storage, config: &SearchConfig) -> Result<Self> {
        let permit_count = config.get_load_concurrency();
        let bytes_per_permit = config.memory_budget_bytes / LOAD_BUDGET_DIVISOR / permit_count;
        Ok(Self {
            local_files: config
                .local_directory
                .clone()
                .map(LocalFiles::open)
                .transpose()?
                .map(Arc::new),
            background_budget: Arc::new(BackgroundBudget::new(config.thread_count)),
            id_index: IdIndex::new(),
            optimizer_limits: OptimizerLimits::new(config),
            peers: None,
            storage,
            usages: Mutex::default(),
            urgent_permits: Arc::new(Semaphore::new(permit_count)),
            background_permits: Arc::new(Semaphore::new(permit_count)),
            permit_count: permit_count as u64,
            bytes_per_permit: bytes_per_permit.max(1) as u64,
            prepare_allocation: config.prepare_allocation,
        })
    }

    /// Returns the source of copies, while the store cannot be read.
    pub fn find_peers(&self) -> Option<&PeerCopies> {
        self.peers.as_ref().filter(|peers| peers.is_needed())
    }

    async fn copy_from_peers(&self, segment: &SegmentRef) -> Option<Vec<ArrayRef>> {
        Box::pin(self.find_peers()?.copy_rows(segment)).await
    }

    /// Writes the row file of `source` unless it exists, so that its load needs little memory.
    pub async fn prepare_row_file(
        &self,
        source: &TableSegment,
        promotion: &CancellationToken,
    ) -> Result<()> {
        let TableSegment { schema, segment, .. } = source.clone();
        let Some(files) =
            self.local_files.as_ref().filter(|files| !files.has_row_file(segment.file.id))
        else {
            return Ok(());
        };
        let files = files.get_files(segment.file.id);
        if let Some(columns) = self.copy_from_peers(&segment).await {
            return run_load_step(promotion, move || RowFile::write(&files, &schema, &columns))
                .await;
        }
        let file = download_segment(&self.storage, &files, segment).await?;
        run_load_step(promotion, move || RowFile::write_segment(&files, &schema, &segment, file))
            .await
    }

    /// Loads a segment from whatever local files it has, and else from the storage.
    pub async fn load_segment(
        &self,
        source: &TableSegment,
        promotion: &CancellationToken,
    ) -> Result<Arc<LoadedSegment>> {
        let _timer = metrics::LOAD_SECONDS.start_timer();
        let (id, usage) = (source.segment.file.id, self.get_usage(source.table_id));
        let files = self.local_files.as_ref().map(|files| files.get_files(id));
        let create_segment = {
            let (schema, files) = (source.schema.clone(), files.clone());
            let (id_index, table_id) = (self.id_index.clone(), source.table_id);
            move |ids, rows| {
                let ids = SegmentIds::new(id_index, table_id, ids)?;
                LoadedSegment::new(id, schema, usage, files, ids, rows)
            }
        };
        let (schema, create_from_file) = (source.schema.clone(), create_segment.clone());
        let load_from_file = move || {
            let file = RowFile::open(&files?, &schema)?;
            let ids = file.ids().clone();
            let rows = SegmentRows::File(Arc::new(FileRows::new(file, Vec::new())));
            // This fails only if the file is damaged.
            create_from_file(ids, rows).ok()
        };
        let load_from_file = move || Ok(load_from_file());
        let had_row_file = self.local_files.as_ref().is_some_and(|files| files.has_row_file(id));
        let mut loaded = run_load_step(promotion, load_from_file.clone()).await?;
        // The row file was unusable, and the caller may have freed no memory because it existed.
        if loaded.is_none()
            && had_row_file
            && !is_quick_to_load(&source.segment)
            && self.prepare_row_file(source, promotion).await.is_ok()
        {
            loaded = run_load_step(promotion, load_from_file).await?;
        }
        let loaded = match loaded {
            Some(loaded) => loaded,
            None if let Some(columns) = self.copy_from_peers(&source.segment).await => {
                let id_column = source.schema.id_column();
                run_load_step(promotion, move || {
                    let ids = RowIds::from_array(&columns[id_column]);
                    create_segment(ids, SegmentRows::Memory(columns.into()))
                })
                .await?
            }
            None => {
                let segment = source.segment;
                // The decoder's buffers grow by doubling.
                self.prepare_memory(segment.file.length + 2 * segment.memory_bytes).await;
                let bytes = match promotion.is_cancelled() {
                    true => self.storage.read_file(&segment.file).await?,
                    false => self.storage.read_file_in_background(&segment.file).await?,
                };
                run_load_step(promotion, move || {
                    let (ids, columns) = Segment::decode(bytes, &segment)?.into_parts();
                    create_segment(ids, SegmentRows::Memory(columns.into()))
                })
                .await?
            }
        };
        let is_expensive = loaded.row_count() > MAX_INLINE_ID_COUNT;
        let insert_ids = move || {
            loaded.id_index.insert_rows();
            Ok(Arc::new(loaded))
        };
        let loaded = run_computation(is_expensive, insert_ids).await?;
        let (segment, schema) = (loaded.clone(), source.schema.clone());
        // After a failure, the first filter tries again and reports the error.
        let prepare_filters = move || {
            segment.encode_filter_columns(&schema)?;
            segment.prepare_uncoded_columns(&schema)
        };
        let _ = run_load_step(promotion, prepare_filters).await;
        Ok(loaded)
    }

    /// Waits until `segment` may be loaded. That of a small commit never waits, and from its
    /// `promotion` on, a load does not wait for background loads.
    pub async fn acquire_permits(
        &self,
        segment: &SegmentRef,
        promotion: &CancellationToken,
    ) -> [Option<OwnedSemaphorePermit>; 2] {
        if is_quick_to_load(segment) {
            return [None, None];
        }
        let byte_count = segment.file.length.max(segment.memory_bytes);
        let acquire_background = async {
            let memory_permits = self.acquire_background_memory(byte_count).await;
            [memory_permits, Some(self.background_budget.acquire_permit().await)]
        };
        match promotion.run_until_cancelled(acquire_background).await {
            Some(permits) => permits,
            None => [self.acquire_memory(&self.urgent_permits, byte_count).await, None],
        }
    }

    /// Waits until background loads leave room for `byte_count` more bytes.
    pub fn acquire_background_memory(
        &self,
        byte_count: u64,
    ) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        self.acquire_memory(&self.background_permits, byte_count)
    }

    fn acquire_memory(
        &self,
        permits: &Arc<Semaphore>,
        byte_count: u64,
    ) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let count = byte_count.div_ceil(self.bytes_per_permit).min(self.permit_count);
        permits.clone().acquire_many_owned(count as u32).map(Result::ok)
    }

    /// Calls [`SearchConfig::prepare_allocation`] if `byte_count` is large.
    pub fn prepare_memory(&self, byte_count: u64) -> impl Future<Output = ()> + use<> {
        let prepare_allocation = self.prepare_allocation;
        async move {
            if byte_count >= MIN_PREPARED_BYTES {
                tokio::task::spawn_blocking(move || prepare_allocation(byte_count)).await.ok();
            }
        }
    }

    /// Lists the query samples of all tables.
    pub fn list_query_samples(&self) -> Vec<Arc<QuerySample>> {
        let usages = Vec::from_iter(self.usages.lock().values().filter_map(Weak::upgrade));
        usages.iter().flat_map(|usage| usage.query_samples.lock().clone().into_values()).collect()
    }

    fn get_usage(&self, table_id: TableId) -> Arc<TableUsage> {
        let mut usages = self.usages.lock();
        usages.get(&table_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let usage = Arc::default();
            usages.retain(|_, usage| usage.strong_count() > 0);
            usages.insert(table_id, Arc::downgrade(&usage));
            usage
        })
    }
}

/// Runs a blocking `step` of a load, at low priority unless something waits for that load.
async fn run_load_step<T: Send + 'static>(
    promotion: &CancellationToken,
    step: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if promotion.is_cancelled() {
        run_blocking(step).await
    } else {
        run_at_low_priority(step).await
    }
}

/// Returns a pool whose threads have the niceness that `get_niceness` gives for their index.
pub(crate) fn create_background_pool(
    name: &'static str,
    thread_count: usize,
    get_niceness: impl Fn(usize) -> i32 + Send + Sync + 'static,
) -> Result<rayon::ThreadPool> {
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |index| format!("{name}-{index}"))
        .start_handler(move |index| lower_thread_priority(get_niceness(index)))
        .panic_handler(move |_| tracing::error!(pool = name, "a background task panicked"))
        .build()
        .map_err(Error::internal)
}
