//! Reads rows through the patches of their segments.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::interleave;
use pinrank_core::{Error, Predicate, Result, TableSchema};
use roaring::RoaringBitmap;

use super::PatchList;
use crate::{Segment, gather_columns};

/// Returns `columns` of `rows`, in stored form and in the given order. Each row is an index into
/// `segments` and `patch_lists`, and a position in that segment. The patches must be loaded.
pub fn gather_patched_rows(
    segments: &[&Segment],
    patch_lists: &[&PatchList],
    schema: &TableSchema,
    rows: &[(usize, usize)],
    columns: &[usize],
) -> Result<RecordBatch> {
    let sources = Vec::from_iter(segments.iter().map(|segment| segment.columns()));
    apply_patches(gather_columns(&sources, schema, rows, columns)?, patch_lists, rows, columns)
}

/// Returns `batch`, which holds `columns` of `rows` as they were written, under their segments'
/// loaded patches. Each row is an index into `patch_lists`, and a position in that segment.
pub fn apply_patches(
    batch: RecordBatch,
    patch_lists: &[&PatchList],
    rows: &[(usize, usize)],
    columns: &[usize],
) -> Result<RecordBatch> {
    let mut patched_rows = Vec::new();
    for (output_index, &(segment_index, position)) in rows.iter().enumerate() {
        let Some(shared) = &patch_lists[segment_index].0 else { continue };
        let positions = shared
            .loaded_positions
            .get()
            .ok_or_else(|| Error::internal("a segment's patches are not loaded"))?;
        if positions.contains(position as u32) {
            patched_rows.push((output_index, patch_lists[segment_index], position as u32));
        }
    }
    if patched_rows.is_empty() {
        return Ok(batch);
    }
    let arrays = batch
        .columns()
        .iter()
        .zip(columns)
        .map(|(array, &column)| patch_column(array, column, &patched_rows));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), arrays.collect::<Result<_>>()?, &options)?)
}

/// Replaces values of `base`. Each of `patched_rows` is an index in it, a list and a position.
fn patch_column(
    base: &ArrayRef,
    column: usize,
    patched_rows: &[(usize, &PatchList, u32)],
) -> Result<ArrayRef> {
    let (mut arrays, mut array_indexes) = (vec![&**base], HashMap::new());
    let mut sources = Vec::new();
    for rows in patched_rows.chunk_by(|left, right| std::ptr::eq(left.1, right.1)) {
        let mut candidates = Vec::new();
        for patch in rows[0].1.iter().rev() {
            let Some(index) = patch.columns.iter().position(|&other| other == column) else {
                continue;
            };
            candidates.push((patch, &*patch.arrays.get().expect("the list is loaded")[index]));
        }
        for &(output_index, _, position) in rows {
            let Some(&(patch, array)) =
                candidates.iter().find(|(patch, _)| patch.positions.contains(position))
            else {
                continue;
            };
            let array_index = *array_indexes.entry(Arc::as_ptr(patch)).or_insert_with(|| {
                arrays.push(array);
                arrays.len() - 1
            });
            if sources.is_empty() {
                sources.extend((0..base.len()).map(|index| (0, index)));
            }
            let value_index = if array.len() == 1 { 0 } else { patch.positions.rank(position) - 1 };
            sources[output_index] = (array_index, value_index as usize);
        }
    }
    if sources.is_empty() { Ok(base.clone()) } else { Ok(interleave(&arrays, &sources)?) }
}

impl Segment {
    /// Returns the rows, deleted ones included, that satisfy `predicate` under loaded `patches`.
    pub fn find_matches(
        &self,
        schema: &TableSchema,
        patches: &PatchList,
        predicate: &Predicate,
    ) -> Result<RoaringBitmap> {
        let matches: RoaringBitmap =
            predicate.evaluate(&self.get_rows(schema))?.set_indices_u32().collect();
        let patched = patches.list_differing_rows(&PatchList::default(), predicate.columns());
        Ok((matches - &patched) | self.filter_positions(schema, patches, predicate, &patched)?)
    }

    /// Returns those of `positions` that satisfy `predicate` under loaded `patches`.
    fn filter_positions(
        &self,
        schema: &TableSchema,
        patches: &PatchList,
        predicate: &Predicate,
        positions: &RoaringBitmap,
    ) -> Result<RoaringBitmap> {
        let rows = Vec::from_iter(positions.iter().map(|position| (0, position as usize)));
        let batch = gather_patched_rows(&[self], &[patches], schema, &rows, predicate.columns())?;
        let selection = predicate.evaluate(&predicate.expand_projection(&batch)?)?;
        Ok(selection.set_indices().map(|index| rows[index].1 as u32).collect())
    }
}
