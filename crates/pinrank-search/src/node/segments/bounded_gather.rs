//! Gathers rows within a size limit. A segment's mean row bounds nothing, because a request may
//! select only its largest rows, and each of them many times.

use std::mem::replace;

use arrow::array::{ArrayRef, RecordBatch, new_null_array};
use arrow::compute::concat_batches;
use pinrank_client::{find_batch_end, measure_array, measure_rows};
use pinrank_core::Result;

use super::loaded_segment::LoadedSegment;
use super::part_segments::PartSegments;
use super::rows::SegmentRows;
use crate::protocol::{Bounded, Oversized};

/// The most that is read before the limit is checked again, unless one row is larger.
const STEP_BYTES: usize = 2 << 20;
pub(crate) const MAX_CHUNK_ROW_COUNT: usize = 4096;
/// If no row of a segment can exceed this, its rows are not measured one by one, which would miss the
/// CPU's caches once for each value.
const MAX_UNMEASURED_ROW_BYTES: usize = 16 << 10;

/// Returns the size of the largest value of `array`.
pub(crate) fn measure_largest_value(array: &ArrayRef) -> usize {
    let measure_values =
        || (0..array.len()).map(|row| measure_array(array, row..row + 1)).max().unwrap_or(0);
    array.data_type().primitive_width().unwrap_or_else(measure_values)
}

impl LoadedSegment {
    /// Returns a bound on the memory that gathering `columns` of any row takes, if the segment has them.
    pub fn bound_row_bytes(&self, columns: &[usize]) -> Option<usize> {
        let rows = self.get_rows();
        let stored_bytes = match &rows {
            SegmentRows::Memory(_) => {
                let sizes = self.max_value_sizes.get()?;
                columns.iter().map(|&column| sizes.get(column)).sum::<Option<usize>>()?
            }
            SegmentRows::File(file_rows) => {
                let id_bytes = self.max_id_bytes.unwrap_or(size_of::<i64>());
                let has_columns = columns.iter().all(|&column| rows.has_column(column));
                has_columns.then(|| file_rows.file.bound_row_bytes(columns) + id_bytes)?
            }
        };
        Some(stored_bytes + self.patches.bound_row_bytes())
    }

    pub fn compute_mean_row_bytes(&self) -> usize {
        (self.row_bytes + self.id_index.ids().count_bytes()).div_ceil(self.row_count().max(1))
    }
}

impl PartSegments {
    /// Like [`Self::gather_rows`], unless the rows' mean size exceeds `max_row_bytes`.
    pub fn gather_bounded_rows(
        &self,
        rows: &[(usize, usize)],
        columns: &[usize],
        max_row_bytes: Option<usize>,
    ) -> Result<Bounded<RecordBatch>> {
        let Some(max_row_bytes) = max_row_bytes.filter(|_| !rows.is_empty()) else {
            return self.gather_rows(rows, columns).map(Ok);
        };
        let max_bytes = max_row_bytes.saturating_mul(rows.len());
        let sizes = match self.bound_row_bytes(rows, columns) {
            Some(row_bytes @ ..=MAX_UNMEASURED_ROW_BYTES) => vec![row_bytes; rows.len()],
            _ => self.measure_reads(rows, columns)?,
        };
        if let Some(&row_bytes) = sizes.iter().find(|&&size| size > max_bytes.max(STEP_BYTES)) {
            return Ok(Err(Oversized { row_bytes }));
        }
        let (mut batches, mut start, mut byte_count) = (Vec::new(), 0, 0);
        while start < rows.len() {
            let end =
                find_batch_end(start..rows.len(), STEP_BYTES, |rows| sizes[rows].iter().sum());
            let batch = self.gather_rows(&rows[start..end], columns)?;
            byte_count += measure_rows(&batch, 0..batch.num_rows());
            if byte_count > max_bytes {
                return Ok(Err(Oversized { row_bytes: byte_count.div_ceil(end) }));
            }
            batches.push(batch);
            start = end;
        }
        Ok(Ok(concat_batches(batches[0].schema_ref(), &batches)?))
    }

    /// Returns `columns` of the first of `rows`: at least one, at most `length`, and of a bounded size.
    /// It adapts `length` for the next call.
    pub fn gather_chunk(
        &self,
        rows: &[(usize, usize)],
        columns: &[usize],
        length: &mut usize,
    ) -> Result<RecordBatch> {
        loop {
            let chunk = &rows[..rows.len().min(*length)];
            let max_row_bytes = (chunk.len() > 1).then(|| STEP_BYTES / chunk.len());
            if let Ok(values) = self.gather_bounded_rows(chunk, columns, max_row_bytes)? {
                *length = MAX_CHUNK_ROW_COUNT.min(*length + length.div_ceil(8));
                return Ok(values);
            }
            *length = chunk.len() / 2;
        }
    }

    /// Returns a bound on the memory that gathering any of `rows` takes, if their segments are in memory
    /// and have all `columns`.
    fn bound_row_bytes(&self, rows: &[(usize, usize)], columns: &[usize]) -> Option<usize> {
        let mut is_visited = vec![false; self.segments.len()];
        let mut indexes = rows.iter().filter(|row| !replace(&mut is_visited[row.0], true));
        indexes.try_fold(0, |max_bytes: usize, &(index, _)| {
            let segment = Some(&self.segments[index]).filter(|segment| !segment.reads_files())?;
            Some(max_bytes.max(segment.bound_row_bytes(columns)?))
        })
    }

    /// Returns the memory that gathering each of `rows` takes, without I/O. It includes values that
    /// a patch replaces, and the other columns of a record in a file.
    fn measure_reads(&self, rows: &[(usize, usize)], columns: &[usize]) -> Result<Vec<usize>> {
        let schema = self.snapshot.schema.stored_schema().project(columns)?;
        let mut indexes = Vec::from_iter(0..rows.len());
        // `gather_rows` refuses a position outside its segment.
        indexes.retain(|&index| rows[index].1 < self.segments[rows[index].0].row_count());
        indexes.sort_by_key(|&index| rows[index].0);
        let mut sizes = vec![0; rows.len()];
        for indexes in indexes.chunk_by(|&left, &right| rows[left].0 == rows[right].0) {
            let segment_index = rows[indexes[0]].0;
            let segment = &self.segments[segment_index];
            let segment_rows = segment.get_rows();
            let (mut fixed_bytes, mut arrays) = (0, Vec::new());
            for (&column, field) in columns.iter().zip(schema.fields()) {
                match (field.data_type().primitive_width(), &segment_rows) {
                    (Some(width), _) => fixed_bytes += width,
                    (None, SegmentRows::Memory(stored)) if column < stored.len() => {
                        arrays.push(&stored[column])
                    }
                    _ => fixed_bytes += measure_array(&new_null_array(field.data_type(), 1), 0..1),
                }
            }
            // Inline values are too short to matter.
            let patches = (self.patch_lists[segment_index].iter())
                .filter(|patch| patch.columns.iter().any(|column| columns.contains(column)))
                .filter_map(|patch| Some((patch.values.get_file()?.id, patch.get_positions())));
            let patches = Vec::from_iter(patches);
            for &index in indexes {
                let position = rows[index].1;
                sizes[index] = fixed_bytes;
                for array in &arrays {
                    sizes[index] += measure_array(array, position..position + 1);
                }
                if let SegmentRows::File(rows) = &segment_rows {
                    sizes[index] += rows.file.measure_record(position);
                }
                for &(file_id, positions) in &patches {
                    if positions.contains(position as u32) {
                        sizes[index] += segment.patches.measure_row(file_id, position as u32)?;
                    }
                }
            }
        }
        Ok(sizes)
    }
}
