//! What the rankings of one version and selection share. Without it, each would lock every segment and
//! clone its contents, which moves about twenty cache lines between cores. See journal/search-scheduling.md.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use foldhash::HashMap;
use parking_lot::Mutex;
use pinrank_core::VectorColumn;
use pinrank_index::{ColumnCodes, Hit, RowMask, ScanTarget};

use super::filter_codes::EncodedColumns;
use super::filter_columns::FilterColumn;
use super::loaded_segment::LoadedSegment;
use crate::node::filter::parser::ParsedFilter;

/// It lives only as long as its [`PartSegments`](super::part_segments::PartSegments), so it has no limit.
pub(crate) struct SharedTargets {
    /// The table's count of replaced indexes before `all` was created.
    pub replaced_index_count: u64,
    pub vector_column: VectorColumn,
    /// The live rows of every segment.
    pub all: SelectedTargets,
    /// The live rows without a vector, with the offset of each segment that has some.
    pub missing_rows: Vec<(usize, RowMask)>,
    /// The offsets of the segments without any vector. Their targets have the index of another column.
    pub unindexed_offsets: Vec<u32>,
    codes: Mutex<Vec<Arc<PartCodes>>>,
    /// By the address of the filter, which the value keeps allocated.
    selections: Mutex<HashMap<usize, (Arc<ParsedFilter>, SelectedTargets)>>,
}

/// The matching rows of those segments of a part that may have any.
#[derive(Clone)]
pub(crate) struct SelectedTargets {
    pub targets: Arc<[ScanTarget]>,
    /// The offset in the part of each target's segment.
    pub offsets: Arc<[u32]>,
}

/// Some columns of all segments, in the row orders of [`SharedTargets::all`].
pub(crate) struct PartCodes {
    pub columns: Vec<Arc<FilterColumn>>,
    /// `None` for a segment in which one of the columns has no codes.
    pub segments: Vec<Option<Arc<[Arc<ColumnCodes>]>>>,
    /// It holds the leases of all segments, so one condition is valid for all of them.
    _encoded: Vec<EncodedColumns>,
}

impl SharedTargets {
    /// `targets` has the live rows of each of `segments`.
    pub fn new(
        replaced_index_count: u64,
        vector_column: VectorColumn,
        segments: &[Arc<LoadedSegment>],
        targets: Vec<ScanTarget>,
    ) -> Self {
        let (mut missing_rows, mut unindexed_offsets) = (Vec::new(), Vec::new());
        for (offset, (segment, target)) in segments.iter().zip(&targets).enumerate() {
            let index = segment.get_column_index(vector_column.index);
            let null_rows = match index.column == vector_column {
                true => index.null_rows.as_ref(),
                false => {
                    unindexed_offsets.push(offset as u32);
                    Some(&RowMask::from_selection(&BooleanBuffer::new_set(segment.row_count())))
                }
            };
            let missing =
                null_rows.map(|rows| rows.intersect(target.live.as_deref().unwrap_or(rows)));
            missing_rows
                .extend(missing.filter(|rows| rows.row_count() > 0).map(|rows| (offset, rows)));
        }
        let offsets = (0..targets.len() as u32).collect();
        let (codes, selections) = Default::default();
        let all = SelectedTargets { targets: targets.into(), offsets };
        Self {
            replaced_index_count,
            vector_column,
            all,
            missing_rows,
            unindexed_offsets,
            codes,
            selections,
        }
    }

    pub fn find_codes(&self, columns: &[Arc<FilterColumn>]) -> Option<Arc<PartCodes>> {
        let has_columns = |codes: &&Arc<PartCodes>| {
            codes.columns.iter().map(Arc::as_ptr).eq(columns.iter().map(Arc::as_ptr))
        };
        self.codes.lock().iter().find(has_columns).cloned()
    }

    /// `encoded` has the codes of `columns` for each segment.
    pub fn insert_codes(
        &self,
        columns: Vec<Arc<FilterColumn>>,
        encoded: Vec<EncodedColumns>,
    ) -> Arc<PartCodes> {
        let list_codes = |columns: &EncodedColumns| {
            columns.iter().map(|column| Some(column.as_ref()?.codes.clone())).collect()
        };
        let segments = encoded.iter().map(list_codes).collect();
        let codes = Arc::new(PartCodes { columns, segments, _encoded: encoded });
        self.codes.lock().push(codes.clone());
        codes
    }

    pub fn find_selection(&self, filter: &Arc<ParsedFilter>) -> Option<SelectedTargets> {
        Some(self.selections.lock().get(&Arc::as_ptr(filter).addr())?.1.clone())
    }

    pub fn insert_selection(&self, filter: &Arc<ParsedFilter>, selected: SelectedTargets) {
        self.selections.lock().insert(Arc::as_ptr(filter).addr(), (filter.clone(), selected));
    }
}

impl SelectedTargets {
    /// Returns these targets without the segments at the ascending `excluded_offsets`.
    pub fn remove_segments(self, excluded_offsets: &[u32]) -> Self {
        if excluded_offsets.is_empty() {
            return self;
        }
        let pairs = self.targets.iter().cloned().zip(self.offsets.iter().copied());
        let (targets, offsets): (Vec<_>, Vec<_>) =
            pairs.filter(|(_, offset)| excluded_offsets.binary_search(offset).is_err()).unzip();
        Self { targets: targets.into(), offsets: offsets.into() }
    }

    /// Replaces the target index of each hit by the offset of its segment in the part.
    pub fn convert_hits(&self, hit_lists: &mut [Vec<Hit>]) {
        for hit in hit_lists.iter_mut().flatten() {
            hit.target_index = self.offsets[hit.target_index as usize];
        }
    }
}
