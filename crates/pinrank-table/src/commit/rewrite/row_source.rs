//! How a commit reads stored rows. In a cluster, search nodes serve them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::{Error, FileId, Predicate, Result, RowIds, TableId, TableSchema};
use pinrank_storage::Storage;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::commit::{Preloader, Readiness};
use crate::patch::PatchedSegment;
use crate::{PatchFiles, Segment, SegmentEntry, SegmentRef, Snapshot};

const SEGMENT_CACHE_BYTES: u32 = 256 << 20;

/// The location of one stored row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowAddress {
    /// The segment's file.
    pub segment: FileId,
    /// The row's index in the segment.
    pub position: u32,
}

impl RowAddress {
    /// Iterates over the rows at `positions` of `segment`.
    pub fn list_rows(segment: FileId, positions: &RoaringBitmap) -> impl Iterator<Item = Self> {
        positions.iter().map(move |position| Self { segment, position })
    }
}

/// What selects rows in a search of segments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowCondition {
    /// The rows with these IDs, which are ascending and unique.
    Ids(RowIds),
    /// The rows for which this SQL predicate is true.
    Predicate(String),
}

/// Reads rows of a committed snapshot, with its patches applied.
#[async_trait]
pub trait RowSource: Send + Sync + 'static {
    /// Returns once this node reaches the nodes that serve the rows.
    async fn wait_until_reachable(&self) {}

    /// Returns, for each of `segments`, the positions of the live rows that `selector` matches.
    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>>;

    /// Like [`Self::find_rows`] for the sorted and unique `ids`, but includes deleted rows.
    async fn find_stored_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        ids: &RowIds,
    ) -> Result<Vec<RoaringBitmap>>;

    /// Like [`Self::find_rows`], for the `predicate` of a write, which may be a takedown.
    async fn find_written_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        predicate: &str,
    ) -> Result<Vec<RoaringBitmap>> {
        self.find_rows(snapshot, segments, &RowCondition::Predicate(predicate.to_owned())).await
    }

    /// Returns the live rows that have one of the sorted and unique `ids`, in any order and each with
    /// the index of its ID. The `excluded` segments, which are few and may still be loading, are not
    /// searched.
    async fn find_ids(
        &self,
        snapshot: &Snapshot,
        excluded: &[FileId],
        ids: &RowIds,
    ) -> Result<Vec<(usize, RowAddress)>> {
        let mut segments = snapshot.list_segments();
        segments.retain(|segment| !excluded.contains(&segment.file.id));
        let found = self.find_rows(snapshot, &segments, &RowCondition::Ids(ids.clone())).await?;
        let mut addresses = Vec::new();
        for (segment, positions) in segments.iter().zip(found) {
            addresses.extend(
                positions.iter().map(|position| RowAddress { segment: segment.file.id, position }),
            );
        }
        let batch = self.take_rows(snapshot, &addresses, &[snapshot.schema.id_column()]).await?;
        let found_ids = RowIds::from_array(batch.column(0));
        Ok(found_ids.iter().map(|id| ids.count_below(id)).zip(addresses).collect())
    }

    /// Returns `columns` of the rows at `addresses`, in that order and in stored form.
    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch>;

    /// Like [`Self::take_rows`], but returns `None` instead of allocating much more than `max_bytes`.
    /// It may also do so if some of the rows exceed their share of `max_bytes`.
    async fn take_rows_within(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        max_bytes: usize,
    ) -> Result<Option<RecordBatch>>;
}

/// A [`RowSource`] that loads segments into this process, through a bounded cache.
pub struct LocalRowSource {
    storage: Storage,
    patch_files: PatchFiles,
    segments: Cache<FileId, (Arc<Mutex<PatchedSegment>>, u32)>,
}

impl LocalRowSource {
    /// Creates a source with an empty cache.
    pub fn new(storage: Storage) -> Self {
        let segments = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(SEGMENT_CACHE_BYTES.into())
            .weigher(|_, &(_, weight)| weight)
            .build();
        Self { patch_files: PatchFiles::new(storage.clone()), storage, segments }
    }

    async fn load_patched_segment<'a>(
        &self,
        snapshot: &'a Snapshot,
        segment_id: FileId,
    ) -> Result<(PatchedSegment, &'a SegmentEntry)> {
        let entry = snapshot.get_segment(segment_id)?;
        let patch_bytes = entry.patches.list_value_files().map(|file| file.length).sum();
        let segment = self.load_segment(&entry.segment, patch_bytes).await?;
        let mut segment = segment.lock().await;
        segment.load_patches(&self.patch_files, &snapshot.schema, &entry.patches).await?;
        Ok((segment.clone(), entry))
    }

    async fn load_segment(
        &self,
        segment: &SegmentRef,
        patch_bytes: u64,
    ) -> Result<Arc<Mutex<PatchedSegment>>> {
        let weight = (segment.memory_bytes + patch_bytes).min(SEGMENT_CACHE_BYTES.into()) as u32;
        let load = async {
            let segment = PatchedSegment::new(Segment::load(&self.storage, segment).await?);
            Ok::<_, Error>((Arc::new(Mutex::new(segment)), weight))
        };
        let loaded = self.segments.try_get_with(segment.file.id, load).await;
        self.segments.run_pending_tasks().await;
        Ok(loaded.map_err(Arc::unwrap_or_clone)?.0)
    }
}

#[async_trait]
impl RowSource for LocalRowSource {
    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>> {
        let mut matches = Vec::with_capacity(segments.len());
        for reference in segments {
            let (segment, entry) = self.load_patched_segment(snapshot, reference.file.id).await?;
            let positions = match selector {
                RowCondition::Ids(ids) => segment.segment.find_ids(ids),
                RowCondition::Predicate(text) => {
                    let predicate = Predicate::parse(text, &snapshot.schema)?;
                    segment.find_matches(&snapshot.schema, &predicate)?
                }
            };
            matches.push(positions - &*entry.deleted);
        }
        Ok(matches)
    }

    async fn find_stored_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        ids: &RowIds,
    ) -> Result<Vec<RoaringBitmap>> {
        let mut matches = Vec::with_capacity(segments.len());
        for reference in segments {
            let (segment, _) = self.load_patched_segment(snapshot, reference.file.id).await?;
            matches.push(segment.segment.find_ids(ids));
        }
        Ok(matches)
    }

    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let rows = self.take_rows_within(snapshot, addresses, columns, usize::MAX).await?;
        Ok(rows.expect("no rows exceed usize::MAX bytes"))
    }

    async fn take_rows_within(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        max_bytes: usize,
    ) -> Result<Option<RecordBatch>> {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for run in addresses.chunk_by(|left, right| left.segment == right.segment) {
            let (segment, _) = self.load_patched_segment(snapshot, run[0].segment).await?;
            let positions = run.iter().map(|address| address.position);
            byte_count += segment.measure_rows(&snapshot.schema, positions.clone(), columns)?;
            if byte_count > max_bytes as u64 {
                return Ok(None);
            }
            batches.push(segment.take_rows(&snapshot.schema, positions, columns)?);
        }
        let schema = Arc::new(snapshot.schema.stored_schema().project(columns)?);
        Ok(Some(concat_batches(&schema, &batches)?))
    }
}

#[async_trait]
impl Preloader for LocalRowSource {
    async fn preload_segments(
        &self,
        _: TableId,
        _: &Arc<TableSchema>,
        added: &[SegmentRef],
        _: Readiness,
    ) -> Result<()> {
        for segment in added {
            if let Err(error) = self.load_segment(segment, 0).await {
                tracing::debug!(%error, segment = %segment.file.id, "preloading failed");
            }
        }
        Ok(())
    }
}
