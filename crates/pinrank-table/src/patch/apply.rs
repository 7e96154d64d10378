//! Reads rows through the patches of their segments.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::compute::interleave;
use arrow::datatypes::Field;
use pinrank_core::{Error, FileId, Result};

use super::{Patch, PatchList};

/// The rows that take a value from one patch.
struct PatchRead<'a> {
    segment_index: usize,
    patch: &'a Patch,
    positions: Vec<u32>,
}

/// A value that a patch replaces.
#[derive(Clone)]
struct Replacement {
    output_index: usize,
    read_index: usize,
    /// The index in [`PatchRead::positions`].
    position_index: usize,
}

/// Returns `batch`, which holds `columns` of `rows` as they were written, under their segments'
/// patches. Each row is an index into `patch_lists`, and a position in that segment.
///
/// The lists' inline values must be loaded. `locate_rows` takes a segment's index, a patch file and
/// positions, and answers like [`SegmentValues::locate_rows`](super::SegmentValues::locate_rows).
pub fn apply_patches(
    batch: RecordBatch,
    patch_lists: &[PatchList],
    rows: &[(usize, usize)],
    columns: &[usize],
    locate_rows: impl Fn(usize, FileId, &[u32]) -> Result<(RecordBatch, Vec<u32>)>,
) -> Result<RecordBatch> {
    let (reads, replacements) = plan_reads(patch_lists, rows, columns)?;
    if reads.is_empty() {
        return Ok(batch);
    }
    let read_values = |read: &PatchRead| match read.patch.values.get_file() {
        Some(file) => locate_rows(read.segment_index, file.id, &read.positions),
        None => (read.patch.inline_values.get().expect("plan_reads checked the list"))
            .locate_rows(&read.positions),
    };
    let values: Vec<_> = reads.iter().map(read_values).collect::<Result<_>>()?;
    let arrays = (batch.columns().iter().zip(batch.schema_ref().fields()).zip(&replacements))
        .map(|((base, field), replacements)| replace_values(base, field, replacements, &values));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(batch.schema(), arrays.collect::<Result<_>>()?, &options)?)
}

/// Returns the reads, and the replacements of each of `columns`. A row is read once from a patch,
/// however many columns it takes from it.
fn plan_reads<'a>(
    patch_lists: &'a [PatchList],
    rows: &[(usize, usize)],
    columns: &[usize],
) -> Result<(Vec<PatchRead<'a>>, Vec<Vec<Replacement>>)> {
    let (mut reads, mut read_indexes) = (Vec::new(), HashMap::new());
    let (mut replacements, mut pending) = (vec![Vec::new(); columns.len()], Vec::new());
    let mut patched_columns = vec![None; patch_lists.len()];
    for (output_index, &(segment_index, position)) in rows.iter().enumerate() {
        let (patches, position) = (&patch_lists[segment_index], position as u32);
        let Some(shared) = &patches.0 else { continue };
        let patched_positions = (shared.loaded_positions.get())
            .ok_or_else(|| Error::internal("a segment's patches are not loaded"))?;
        if !patched_positions.contains(position) {
            continue;
        }
        pending.clone_from(patched_columns[segment_index].get_or_insert_with(|| {
            let is_patched = |index: &usize| {
                patches.iter().any(|patch| patch.columns.contains(&columns[*index]))
            };
            Vec::from_iter((0..columns.len()).filter(is_patched))
        }));
        for patch in patches.iter().rev() {
            let is_set = |index: &usize| patch.columns.contains(&columns[*index]);
            if !pending.iter().any(is_set) || !patch.get_positions().contains(position) {
                continue;
            }
            let read_index =
                *read_indexes.entry((segment_index, Arc::as_ptr(patch))).or_insert_with(|| {
                    reads.push(PatchRead { segment_index, patch, positions: Vec::new() });
                    reads.len() - 1
                });
            let position_index = reads[read_index].positions.len();
            reads[read_index].positions.push(position);
            for index in pending.extract_if(.., |index| is_set(index)) {
                replacements[index].push(Replacement { output_index, read_index, position_index });
            }
        }
    }
    Ok((reads, replacements))
}

/// Returns `base`, the column `field`, with `replacements` taken from the results of the reads.
fn replace_values(
    base: &ArrayRef,
    field: &Field,
    replacements: &[Replacement],
    values: &[(RecordBatch, Vec<u32>)],
) -> Result<ArrayRef> {
    // A dropped column has the type `Null`.
    if replacements.is_empty() || field.data_type().is_null() {
        return Ok(base.clone());
    }
    let (mut arrays, mut array_indexes) = (vec![&**base], vec![0; values.len()]);
    let mut sources = Vec::from_iter((0..base.len()).map(|index| (0, index)));
    for &Replacement { output_index, read_index, position_index } in replacements {
        let ((batch, rows), array_index) = (&values[read_index], &mut array_indexes[read_index]);
        if *array_index == 0 {
            *array_index = arrays.len();
            arrays.push(&**get_patch_column(batch, field)?);
        }
        sources[output_index] = (*array_index, rows[position_index] as usize);
    }
    Ok(interleave(&arrays, &sources)?)
}

/// Returns the column `field` of a patch's `values`.
pub fn get_patch_column<'a>(values: &'a RecordBatch, field: &Field) -> Result<&'a ArrayRef> {
    let name = field.name();
    (values.column_by_name(name).filter(|array| array.data_type() == field.data_type()))
        .ok_or_else(|| Error::data_corrupted(format!("a patch has no values for column '{name}'")))
}
