//! A segment in memory, read under one list of patches.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use pinrank_core::decoded_size::{count_decoded_bits, count_null_row_bits, has_fixed_size};
use pinrank_core::{FileId, Predicate, Result, TableSchema};
use roaring::RoaringBitmap;

use super::{PatchFiles, PatchList, SegmentValues, apply_patches, get_patch_column};
use crate::segment::run_cpu_task;
use crate::{Segment, gather_columns};

#[derive(Clone)]
pub(crate) struct PatchedSegment {
    pub segment: Arc<Segment>,
    patches: PatchList,
    /// The values of each file of `patches`.
    values: HashMap<FileId, Arc<SegmentValues>>,
}

impl PatchedSegment {
    /// Returns `segment` as it was written.
    pub fn new(segment: Segment) -> Self {
        Self { segment: Arc::new(segment), patches: PatchList::default(), values: HashMap::new() }
    }

    /// Changes to `patches`, and reads the files that the previous list lacks.
    pub async fn load_patches(
        &mut self,
        files: &PatchFiles,
        schema: &Arc<TableSchema>,
        patches: &PatchList,
    ) -> Result<()> {
        patches.load_inline_values(files).await?;
        for file in patches.list_value_files() {
            if self.values.contains_key(&file.id) {
                continue;
            }
            let batch = files.read_cached_file(file).await?;
            let (schema, segment) = (schema.clone(), self.segment.clone());
            let select = move || {
                let ids = SegmentValues::get_file_ids(&schema, &batch)?.unwrap_or_default();
                let id_rows = segment.id_index().join_ids(&ids);
                SegmentValues::select(&schema, &batch, id_rows, segment.row_count())
            };
            self.values.insert(file.id, Arc::new(run_cpu_task(file.length, select).await?));
        }
        self.values.retain(|id, _| patches.list_value_files().any(|file| file.id == *id));
        patches.resolve_sparse_patches(|id| self.values[&id].index.list_positions());
        self.patches = patches.clone();
        Ok(())
    }

    /// Returns `columns` of the rows at `positions`, in stored form and in the given order.
    pub fn take_rows(
        &self,
        schema: &TableSchema,
        positions: impl Iterator<Item = u32>,
        columns: &[usize],
    ) -> Result<RecordBatch> {
        let rows = Vec::from_iter(positions.map(|position| (0, position as usize)));
        let batch = gather_columns(&[self.segment.columns()], schema, &rows, columns)?;
        let locate_rows = |_, id, positions: &[u32]| self.values[&id].locate_rows(positions);
        apply_patches(batch, std::slice::from_ref(&self.patches), &rows, columns, locate_rows)
    }

    /// Returns the bytes that [`Self::take_rows`] allocates, the values that patches replace included.
    pub fn measure_rows(
        &self,
        schema: &TableSchema,
        positions: impl ExactSizeIterator<Item = u32> + Clone,
        columns: &[usize],
    ) -> Result<u64> {
        let fields = schema.stored_schema().fields();
        let null_row_bits = count_null_row_bits(columns.iter().map(|&column| &fields[column]));
        let mut bit_count = null_row_bits * positions.len() as u64;
        for &column in columns.iter().filter(|&&column| !has_fixed_size(fields[column].data_type()))
        {
            if let Some(array) = self.segment.columns().get(column) {
                bit_count += count_value_bits(array, positions.clone());
            }
            // Inline values are too short to matter.
            let mut unpatched = Vec::from_iter(positions.clone());
            for patch in self.patches.iter().rev().filter(|patch| patch.columns.contains(&column)) {
                let Some(file) = patch.values.get_file() else { continue };
                let patched =
                    unpatched.extract_if(.., |position| patch.get_positions().contains(*position));
                let (values, rows) = self.values[&file.id].locate_rows(&Vec::from_iter(patched))?;
                bit_count += count_value_bits(get_patch_column(&values, &fields[column])?, rows);
            }
        }
        Ok(bit_count / 8)
    }

    /// Returns the rows, deleted ones included, that satisfy `predicate`.
    pub fn find_matches(
        &self,
        schema: &TableSchema,
        predicate: &Predicate,
    ) -> Result<RoaringBitmap> {
        let written_matches: RoaringBitmap =
            predicate.evaluate(&self.segment.get_rows(schema))?.set_indices_u32().collect();
        let patched = self.patches.list_differing_rows(&PatchList::default(), predicate.columns());
        let batch = self.take_rows(schema, patched.iter(), predicate.columns())?;
        let selection = predicate.evaluate(&predicate.expand_projection(&batch)?)?;
        let mut matches = written_matches - &patched;
        let selected = patched.iter().zip(&selection).filter(|&(_, is_match)| is_match);
        matches.extend(selected.map(|(position, _)| position));
        Ok(matches)
    }
}

fn count_value_bits(array: &ArrayRef, rows: impl IntoIterator<Item = u32>) -> u64 {
    let rows = rows.into_iter().map(|row| row as usize).filter(|&row| row < array.len());
    rows.map(|row| count_decoded_bits(array, array.data_type(), row..row + 1)).sum()
}
