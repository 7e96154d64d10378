//! The loaded segments on which one part of a request runs.

use std::sync::Arc;

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use pinrank_core::{IdType, Result, RowIdRef, RowIds};
use pinrank_index::Hit;
use pinrank_table::{PatchList, SegmentEntry, Snapshot};

use super::loaded_segment::LoadedSegment;
use super::patches::PatchPin;
use super::rows::gather_rows;
use super::shared_targets::SharedTargets;
use crate::node::ids::find_id_rows;

/// All segments of a part or consecutive ones, with their snapshot.
pub(crate) struct PartSegments {
    pub snapshot: Arc<Snapshot>,
    /// The number of the part's segments before these.
    pub offset: usize,
    /// Whether these are all segments of the part.
    pub is_complete: bool,
    /// The index of each segment in the snapshot.
    pub indexes: Vec<u32>,
    pub segments: Vec<Arc<LoadedSegment>>,
    /// The stored rows of all `segments`.
    pub row_count: usize,
    /// The size of their longest ID, unless the IDs are integers.
    pub max_id_bytes: Option<usize>,
    /// The loaded patches of each segment. It is empty under [`Access::Ids`].
    pub patch_lists: Vec<PatchList>,
    /// Keeps the values of `patch_lists` loaded.
    pub patch_pins: Vec<PatchPin>,
    /// At most one for each vector column.
    pub shared_targets: Mutex<Vec<Arc<SharedTargets>>>,
}

impl PartSegments {
    /// Returns segments whose patches are not loaded.
    pub fn new(
        snapshot: Arc<Snapshot>,
        offset: usize,
        indexes: Vec<u32>,
        segments: Vec<Arc<LoadedSegment>>,
    ) -> Self {
        let (is_complete, patch_lists, patch_pins, shared_targets) = Default::default();
        Self {
            row_count: segments.iter().map(|segment| segment.row_count()).sum(),
            max_id_bytes: segments.iter().filter_map(|segment| segment.max_id_bytes).max(),
            snapshot,
            offset,
            is_complete,
            indexes,
            segments,
            patch_lists,
            patch_pins,
            shared_targets,
        }
    }

    pub fn list_entries(&self) -> impl Iterator<Item = &SegmentEntry> {
        self.indexes.iter().map(|&index| &*self.snapshot.segments[index as usize])
    }

    /// Returns what [`find_id_rows`] does for `segments`.
    pub fn find_id_rows(&self, ids: &RowIds) -> Vec<Vec<(u32, u32)>> {
        find_id_rows(self.segments.iter().map(|segment| &segment.id_index), ids)
    }

    /// Returns the IDs of all hits, whose targets are indexes into `segments`, unless they are integers.
    pub fn list_hit_ids(&self, hit_lists: &[Vec<Hit>]) -> Vec<RowIdRef<'_>> {
        if self.snapshot.schema.id_type() == IdType::Integer {
            return Vec::new();
        }
        let columns = Vec::from_iter(self.segments.iter().map(|segment| segment.id_index.ids()));
        let get_id = |hit: &Hit| columns[hit.target_index as usize].get_id(hit.position as usize);
        let mut ids = Vec::with_capacity(hit_lists.iter().map(Vec::len).sum());
        hit_lists.iter().for_each(|hits| ids.extend(hits.iter().map(get_id)));
        ids
    }

    /// Returns whether reading rows may wait for a disk.
    pub fn reads_files(&self) -> bool {
        self.segments.iter().any(|segment| segment.reads_files())
    }

    /// Returns `columns` of `rows`, each of which is an index into `segments` and a position.
    pub fn gather_rows(&self, rows: &[(usize, usize)], columns: &[usize]) -> Result<RecordBatch> {
        gather_rows(&self.segments, &self.patch_lists, &self.snapshot.schema, rows, columns)
    }
}
