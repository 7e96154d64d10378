//! Reads the keys of a segment's columns under its patches, a batch of rows at a time.

use std::slice;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::Schema;
use pinrank_core::{ColumnKeys, KeyLease, Result, TableSchema};
use pinrank_table::{PatchList, apply_patches};
use roaring::RoaringBitmap;

use super::filter_columns::FilterColumn;
use super::loaded_segment::LoadedSegment;
use super::metrics;
use super::segment_rows::{SegmentRows, gather_rows};

const MAX_BATCH_ROW_COUNT: usize = 32 << 10;
/// A column whose dictionary values take more memory than this in one segment gets no keys.
const MAX_LEASE_BYTES: usize = 2 << 20;

/// The keys of some rows of a column.
pub(super) struct KeyBatches {
    batches: Vec<ColumnKeys>,
    /// Each batch but the last has two to this power rows.
    batch_bits: u32,
    /// `None` if there are no rows.
    pub lease: Option<Arc<KeyLease>>,
}

impl KeyBatches {
    #[inline]
    pub fn get_key(&self, row_index: usize) -> Option<i128> {
        self.batches[row_index >> self.batch_bits].get_key(row_index % (1 << self.batch_bits))
    }

    fn add_batch(mut self, keys: ColumnKeys) -> Option<Self> {
        let lease = self.lease.map_or(keys.lease.clone(), |lease| lease.merge(&keys.lease));
        self.batches.push(keys);
        (lease.memory_bytes() <= MAX_LEASE_BYTES).then_some(Self { lease: Some(lease), ..self })
    }
}

/// Rows that are read in the same way.
pub(super) struct RowGroup {
    pub positions: RoaringBitmap,
    /// Whether patches have the values of all of them, so that the segment's rows are not read.
    is_patched: bool,
}

/// Its methods block, and need the values of `patches`. A column without keys yields `None`.
pub(super) struct KeyReader<'a> {
    pub segment: &'a Arc<LoadedSegment>,
    pub schema: &'a TableSchema,
    pub patches: &'a PatchList,
}

impl KeyReader<'_> {
    /// Reads `columns` together, because a row file holds all of a row in one record.
    pub fn read_all_keys(&self, columns: &[&FilterColumn]) -> Result<Vec<Option<KeyBatches>>> {
        self.read_columns(columns, 0..self.segment.row_count() as u32, false)
    }

    pub fn read_keys(&self, column: &FilterColumn, rows: &RowGroup) -> Result<Option<KeyBatches>> {
        Ok(self.read_columns(&[column], rows.positions.iter(), rows.is_patched)?.remove(0))
    }

    /// Divides `positions` into groups for reading `column`, none of which is empty.
    pub fn group_rows(&self, column: &FilterColumn, positions: &RoaringBitmap) -> Vec<RowGroup> {
        if positions.is_empty() {
            return Vec::new();
        }
        let columns = [column.column.column_index()];
        let patched = self.patches.list_differing_rows(&PatchList::default(), &columns);
        let groups = [(positions & &patched, true), (positions - &patched, false)];
        let groups = groups.into_iter().filter(|(positions, _)| !positions.is_empty());
        groups.map(|(positions, is_patched)| RowGroup { positions, is_patched }).collect()
    }

    fn read_columns(
        &self,
        columns: &[&FilterColumn],
        mut positions: impl Iterator<Item = u32>,
        is_patched: bool,
    ) -> Result<Vec<Option<KeyBatches>>> {
        let batch_bits = self.count_batch_rows().ilog2();
        let create_batches = |_| Some(KeyBatches { batches: Vec::new(), batch_bits, lease: None });
        let mut results = Vec::from_iter(columns.iter().map(create_batches));
        loop {
            let pending = columns.iter().zip(&mut results).filter(|(_, result)| result.is_some());
            let pending = Vec::from_iter(pending);
            let rows = positions.by_ref().take(usize::from(!pending.is_empty()) << batch_bits);
            let rows = Vec::from_iter(rows.map(|position| (0, position as usize)));
            if rows.is_empty() {
                return Ok(results);
            }
            metrics::ENCODED_VALUES.inc_by((rows.len() * pending.len()) as u64);
            let indexes = Vec::from_iter(pending.iter().map(|item| item.0.column.column_index()));
            let (segments, patch_lists) =
                (slice::from_ref(self.segment), slice::from_ref(self.patches));
            let batch = match is_patched {
                true => self.read_patched_values(&rows, indexes[0])?,
                false => gather_rows(segments, patch_lists, self.schema, &rows, &indexes)?,
            };
            for ((column, result), array) in pending.into_iter().zip(batch.columns()) {
                let keys = column.column.read_keys(array, &column.dictionary)?;
                *result =
                    result.take().zip(keys).and_then(|(batches, keys)| batches.add_batch(keys));
            }
        }
    }

    fn read_patched_values(&self, rows: &[(usize, usize)], column: usize) -> Result<RecordBatch> {
        let field = self.schema.stored_schema().field(column).clone().with_nullable(true);
        let nulls = new_null_array(field.data_type(), rows.len());
        let batch = RecordBatch::try_new(Arc::new(Schema::new(vec![field])), vec![nulls])?;
        apply_patches(
            batch,
            slice::from_ref(self.patches),
            rows,
            &[column],
            |_, file_id, positions| self.segment.patches.locate_rows(file_id, positions),
        )
    }

    /// Large rows of a file are read in smaller batches.
    fn count_batch_rows(&self) -> usize {
        match self.segment.get_rows() {
            SegmentRows::Memory(_) => MAX_BATCH_ROW_COUNT,
            SegmentRows::File(rows) => {
                rows.file.count_chunk_rows(&[]).clamp(1, MAX_BATCH_ROW_COUNT)
            }
        }
    }
}
