//! The row source and preloader of a node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result, RowIds, TableId, TableSchema};
use pinrank_storage::Storage;
use pinrank_table::{
    LocalRowSource, Preloader, Readiness, RowAddress, RowCondition, RowSource, SegmentRef, ShardId,
    Snapshot,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Replaces the search nodes: it adds latency and counts the work requested.
pub struct InstrumentedSource {
    inner: LocalRowSource,
    pub delay_ms: AtomicU64,
    /// On average, one call in this many fails with an error that is not retryable. With 0, none does.
    pub failure_interval: AtomicU64,
    pub failure_code: parking_lot::Mutex<ErrorCode>,
    pub call_count: AtomicU64,
    /// Whether the next call panics.
    pub should_panic: AtomicBool,
    /// Added to the delay of predicates and preloads, which are slow on a busy search node.
    pub bulk_delay_ms: AtomicU64,
    pub searched_segment_count: AtomicU64,
    pub taken_row_count: AtomicU64,
    pub preloaded_patch_count: AtomicU64,
    /// Whether the capacity check fails.
    pub is_full: AtomicBool,
    /// The capacity check refuses a larger table.
    pub max_row_count: AtomicU64,
    pub capacity_delay_ms: AtomicU64,
    pub group_node_count: AtomicU64,
    pub(super) preload_started: Notify,
    pub(super) read_started: Notify,
}

impl InstrumentedSource {
    pub fn new(storage: Storage) -> Self {
        Self {
            inner: LocalRowSource::new(storage),
            delay_ms: AtomicU64::new(0),
            failure_interval: AtomicU64::new(0),
            failure_code: ErrorCode::DataCorrupted.into(),
            call_count: AtomicU64::new(0),
            should_panic: AtomicBool::new(false),
            bulk_delay_ms: AtomicU64::new(0),
            searched_segment_count: AtomicU64::new(0),
            taken_row_count: AtomicU64::new(0),
            preloaded_patch_count: AtomicU64::new(0),
            is_full: AtomicBool::new(false),
            max_row_count: AtomicU64::new(u64::MAX),
            capacity_delay_ms: AtomicU64::new(0),
            group_node_count: AtomicU64::new(1),
            preload_started: Notify::new(),
            read_started: Notify::new(),
        }
    }

    async fn delay_bulk_call(&self) {
        let delay_ms = self.bulk_delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
    }

    async fn record_call(&self, counter: &AtomicU64, count: usize) -> Result<()> {
        counter.fetch_add(count as u64, Ordering::Relaxed);
        assert!(!self.should_panic.swap(false, Ordering::Relaxed), "an injected panic");
        self.read_started.notify_waiters();
        let delay_ms = self.delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let call_count = self.call_count.fetch_add(1, Ordering::Relaxed) + 1;
        // With a fixed period, a lone write that needs that many calls would never succeed.
        let draw = StdRng::seed_from_u64(call_count).random_range(1..=u64::MAX);
        if draw.is_multiple_of(self.failure_interval.load(Ordering::Relaxed)) {
            return Err(Error {
                code: *self.failure_code.lock(),
                message: "an injected read failure".into(),
            });
        }
        Ok(())
    }
}

#[async_trait]
impl RowSource for InstrumentedSource {
    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>> {
        self.record_call(&self.searched_segment_count, segments.len()).await?;
        self.delay_bulk_call().await;
        self.inner.find_rows(snapshot, segments, selector).await
    }

    async fn find_stored_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        ids: &RowIds,
    ) -> Result<Vec<RoaringBitmap>> {
        self.record_call(&self.searched_segment_count, segments.len()).await?;
        self.inner.find_stored_rows(snapshot, segments, ids).await
    }

    async fn find_ids(
        &self,
        snapshot: &Snapshot,
        excluded: &[FileId],
        ids: &RowIds,
    ) -> Result<Vec<(usize, RowAddress)>> {
        self.record_call(&self.searched_segment_count, snapshot.segments.len() - excluded.len())
            .await?;
        self.inner.find_ids(snapshot, excluded, ids).await
    }

    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        self.record_call(&self.taken_row_count, addresses.len()).await?;
        self.inner.take_rows(snapshot, addresses, columns).await
    }

    async fn take_rows_within(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        max_bytes: usize,
    ) -> Result<Option<RecordBatch>> {
        self.record_call(&self.taken_row_count, addresses.len()).await?;
        self.inner.take_rows_within(snapshot, addresses, columns, max_bytes).await
    }
}

#[async_trait]
impl Preloader for InstrumentedSource {
    /// Returns the emptiest shard, as the search nodes do. The default hashes a random file ID, and
    /// so can return a shard that is already filled.
    fn choose_shard(&self, _: Option<&Snapshot>, _: &SegmentRef, row_counts: &[u64]) -> ShardId {
        ShardId::list_all().min_by_key(|shard| row_counts[shard.get_index()]).unwrap()
    }

    fn count_group_nodes(&self) -> usize {
        self.group_node_count.load(Ordering::Relaxed) as usize
    }

    async fn check_capacity(
        &self,
        _: TableId,
        _: &TableSchema,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) -> Result<()> {
        let delay_ms = self.capacity_delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let row_counts = retained.iter().chain(added).map(|segment| u64::from(segment.row_count));
        let is_too_large = row_counts.sum::<u64>() > self.max_row_count.load(Ordering::Relaxed);
        match is_too_large || self.is_full.load(Ordering::Relaxed) {
            true => Err(Error::invalid_argument("the search nodes are full")),
            false => Ok(()),
        }
    }

    async fn preload_segments(
        &self,
        _: TableId,
        _: &Arc<TableSchema>,
        _: &[SegmentRef],
        _: Readiness,
    ) -> Result<()> {
        self.preload_started.notify_waiters();
        // `pause_before_commit` can stop a write only where it is pending.
        tokio::task::yield_now().await;
        self.delay_bulk_call().await;
        Ok(())
    }

    async fn preload_patch_files(&self, snapshot: &Snapshot, files: &[(FileId, FileRef)]) {
        let found = files.iter().filter(|(id, _)| snapshot.find_segment(*id).is_some());
        self.preloaded_patch_count.fetch_add(found.count() as u64, Ordering::Relaxed);
    }
}
