//! Reads the keys of a segment's columns under its patches, a batch of rows at a time.

use std::slice;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take;
use arrow::datatypes::Schema;
use pinrank_client::measure_array;
use pinrank_core::{ColumnKeys, FileId, KeyLease, Result, TableSchema};
use pinrank_table::{PatchList, apply_patches, get_patch_column};
use roaring::RoaringBitmap;

use super::filter_columns::FilterColumn;
use super::loaded_segment::LoadedSegment;
use super::rows::{SegmentRows, gather_rows};
use crate::metrics;

const MAX_BATCH_ROW_COUNT: usize = 32 << 10;
/// A batch of a column in memory has about this size, like that of a file.
const MEAN_BATCH_BYTES: usize = 4 << 20;
/// A column with a larger batch, which adjacent large values cause, gets no keys.
const MAX_BATCH_BYTES: usize = 32 << 20;
/// A column whose dictionary values take more memory than this in one segment gets no keys.
const MAX_LEASE_BYTES: usize = 2 << 20;

/// The keys of some rows of a column.
pub(crate) struct KeyBatches {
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
pub(crate) struct RowGroup {
    pub positions: RoaringBitmap,
    source: ValueSource,
}

/// Where the values of some rows are.
#[derive(Clone, Copy)]
enum ValueSource {
    /// In the segment's rows, or in any patch.
    Any,
    /// In patches without a file.
    InlinePatches,
    /// In one patch file, so that no row needs a search of the patches.
    PatchFile(FileId),
}

/// Its methods block, and need the values of `patches`. A column without keys yields `None`.
pub(crate) struct KeyReader<'a> {
    pub segment: &'a Arc<LoadedSegment>,
    pub schema: &'a TableSchema,
    pub patches: &'a PatchList,
}

impl KeyReader<'_> {
    /// Reads `columns` together, because a row file holds all of a row in one record.
    pub fn read_all_keys(&self, columns: &[&FilterColumn]) -> Result<Vec<Option<KeyBatches>>> {
        self.read_columns(columns, 0..self.segment.row_count() as u32, ValueSource::Any)
    }

    pub fn read_keys(&self, column: &FilterColumn, rows: &RowGroup) -> Result<Option<KeyBatches>> {
        Ok(self.read_columns(&[column], rows.positions.iter(), rows.source)?.remove(0))
    }

    /// Divides `positions` into groups for reading `column`, none of which is empty.
    pub fn group_rows(&self, column: &FilterColumn, positions: &RoaringBitmap) -> Vec<RowGroup> {
        let (mut unpatched, mut inline) = (positions.clone(), RoaringBitmap::new());
        let (column_index, mut groups) = (column.column.column_index(), Vec::new());
        for patch in self.patches.iter().rev().filter(|patch| patch.columns.contains(&column_index))
        {
            let positions = &unpatched & patch.get_positions();
            unpatched -= &positions;
            match patch.values.get_file() {
                Some(file) => groups.push((positions, ValueSource::PatchFile(file.id))),
                None => inline |= positions,
            }
        }
        groups.extend([(inline, ValueSource::InlinePatches), (unpatched, ValueSource::Any)]);
        let groups = groups.into_iter().filter(|(positions, _)| !positions.is_empty());
        groups.map(|(positions, source)| RowGroup { positions, source }).collect()
    }

    fn read_columns(
        &self,
        columns: &[&FilterColumn],
        mut positions: impl Iterator<Item = u32>,
        source: ValueSource,
    ) -> Result<Vec<Option<KeyBatches>>> {
        let batch_bits = self.count_batch_rows(columns).ilog2();
        let create_batches = |_| Some(KeyBatches { batches: Vec::new(), batch_bits, lease: None });
        let mut results = Vec::from_iter(columns.iter().map(create_batches));
        loop {
            let rows = positions.by_ref().take(1 << batch_bits);
            let rows = Vec::from_iter(rows.map(|position| (0, position as usize)));
            for (column, result) in columns.iter().zip(&mut results) {
                result.take_if(|_| {
                    matches!(source, ValueSource::Any)
                        && self.is_oversized(&rows, column.column.column_index())
                });
            }
            let pending = columns.iter().zip(&mut results).filter(|(_, result)| result.is_some());
            let pending = Vec::from_iter(pending);
            if rows.is_empty() || pending.is_empty() {
                return Ok(results);
            }
            metrics::ENCODED_VALUES.inc_by((rows.len() * pending.len()) as u64);
            let indexes = Vec::from_iter(pending.iter().map(|item| item.0.column.column_index()));
            let (segments, patch_lists) =
                (slice::from_ref(self.segment), slice::from_ref(self.patches));
            let arrays = match source {
                ValueSource::Any => {
                    gather_rows(segments, patch_lists, self.schema, &rows, &indexes)?.into_parts().1
                }
                ValueSource::InlinePatches => {
                    self.read_patched_values(&rows, indexes[0])?.into_parts().1
                }
                ValueSource::PatchFile(id) => vec![self.read_file_values(id, &rows, indexes[0])?],
            };
            for ((column, result), array) in pending.into_iter().zip(&arrays) {
                let keys = column.column.read_keys(array, &column.dictionary)?;
                *result =
                    result.take().zip(keys).and_then(|(batches, keys)| batches.add_batch(keys));
            }
        }
    }

    fn read_file_values(
        &self,
        file_id: FileId,
        rows: &[(usize, usize)],
        column: usize,
    ) -> Result<ArrayRef> {
        let positions = Vec::from_iter(rows.iter().map(|&(_, position)| position as u32));
        let (batch, rows) = self.segment.patches.locate_rows(file_id, &positions)?;
        let field = self.schema.stored_schema().field(column);
        let values = get_patch_column(&batch, field)?;
        Ok(take(values, &UInt32Array::from(rows), None)?)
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

    /// Large rows are read in smaller batches.
    fn count_batch_rows(&self, columns: &[&FilterColumn]) -> usize {
        let row_count = match self.segment.get_rows() {
            SegmentRows::Memory(arrays) => {
                let arrays =
                    columns.iter().filter_map(|item| arrays.get(item.column.column_index()));
                let byte_count: usize = arrays.map(|array| array.get_array_memory_size()).sum();
                MEAN_BATCH_BYTES * self.segment.row_count() / byte_count.max(1)
            }
            SegmentRows::File(rows) => rows.file.count_chunk_rows(&[]),
        };
        row_count.clamp(1, MAX_BATCH_ROW_COUNT)
    }

    /// Returns whether the stored values of `column` in `rows` may exceed [`MAX_BATCH_BYTES`].
    fn is_oversized(&self, rows: &[(usize, usize)], column: usize) -> bool {
        let positions = rows.iter().map(|&(_, position)| position);
        let exceeds_limit = |byte_count: usize| byte_count > MAX_BATCH_BYTES;
        match self.segment.get_rows() {
            SegmentRows::Memory(arrays) => arrays.get(column).is_some_and(|array| {
                exceeds_limit(array.get_array_memory_size())
                    && exceeds_limit(positions.map(|row| measure_array(array, row..row + 1)).sum())
            }),
            SegmentRows::File(stored) => {
                stored.file.column_sizes().get(column).is_some_and(|&size| exceeds_limit(size))
                    && exceeds_limit(positions.map(|row| stored.file.measure_record(row)).sum())
            }
        }
    }
}
