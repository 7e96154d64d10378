//! How a commit reads stored rows and announces new segments. In a cluster, search nodes do both.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use async_trait::async_trait;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::api::RowSelector;
use pinrank_core::{Error, FileId, Predicate, Result, TableId, TableSchema};
use pinrank_storage::Storage;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Segment, SegmentRef, Snapshot};

const SEGMENT_CACHE_BYTES: u32 = 256 << 20;

/// The location of one stored row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowAddress {
    /// The segment's file.
    pub segment: FileId,
    /// The row's index in the segment.
    pub position: u32,
}

/// Reads rows for a commit. The snapshot may be one that is not committed yet.
#[async_trait]
pub trait RowSource: Send + Sync + 'static {
    /// Returns, for each of `segments`, the positions of the live rows that `selector` matches.
    /// The IDs of a selector are sorted and unique.
    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowSelector,
    ) -> Result<Vec<RoaringBitmap>>;

    /// Returns `columns` of the rows at `addresses`, in that order and in stored form.
    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch>;
}

/// Loads new segments on the nodes that will serve them, before a version names them.
#[async_trait]
pub trait Preloader: Send + Sync + 'static {
    /// Returns when `added` is loaded or has failed to load. `retained` lists the other segments
    /// that the next version is expected to have. The caller bounds its own wait.
    async fn preload_segments(
        &self,
        table_id: TableId,
        schema: &Arc<TableSchema>,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    );
}

/// A [`RowSource`] that loads segments into this process, through a bounded cache.
pub struct LocalRowSource {
    storage: Storage,
    segments: Cache<FileId, (Arc<Segment>, u32)>,
}

impl LocalRowSource {
    /// Creates a source with an empty cache.
    pub fn new(storage: Storage) -> Self {
        let segments = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(SEGMENT_CACHE_BYTES.into())
            .weigher(|_, &(_, weight)| weight)
            .build();
        Self { storage, segments }
    }

    async fn load_segment(&self, segment: &SegmentRef) -> Result<Arc<Segment>> {
        let weight = segment.memory_bytes.min(SEGMENT_CACHE_BYTES.into()) as u32;
        let load = async {
            Ok::<_, Error>((Arc::new(Segment::load(&self.storage, segment).await?), weight))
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
        selector: &RowSelector,
    ) -> Result<Vec<RoaringBitmap>> {
        let mut matches = Vec::with_capacity(segments.len());
        for reference in segments {
            let segment = self.load_segment(reference).await?;
            let positions = match selector {
                RowSelector::Ids(ids) => segment.find_ids(ids),
                RowSelector::Predicate(text) => {
                    let predicate = Predicate::parse(text, &snapshot.schema)?;
                    predicate
                        .evaluate(&segment.get_rows(&snapshot.schema))?
                        .set_indices_u32()
                        .collect()
                }
            };
            matches.push(positions - &*snapshot.get_segment(reference.file.id)?.deleted);
        }
        Ok(matches)
    }

    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let mut batches = Vec::new();
        for run in addresses.chunk_by(|left, right| left.segment == right.segment) {
            let segment = self.load_segment(&snapshot.get_segment(run[0].segment)?.segment).await?;
            let positions: Vec<u32> = run.iter().map(|address| address.position).collect();
            batches.push(segment.take_rows(&snapshot.schema, &positions, columns)?);
        }
        Ok(concat_batches(&Arc::new(snapshot.schema.stored_schema().project(columns)?), &batches)?)
    }
}

#[async_trait]
impl Preloader for LocalRowSource {
    async fn preload_segments(
        &self,
        _: TableId,
        _: &Arc<TableSchema>,
        _: &[SegmentRef],
        added: &[SegmentRef],
    ) {
        for segment in added {
            if let Err(error) = self.load_segment(segment).await {
                tracing::debug!(%error, segment = %segment.file.id, "preloading failed");
            }
        }
    }
}
