//! A segment's rows, in memory or in a local file, and the reads that work on both.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, NullArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use itertools::Itertools;
use parking_lot::Mutex;
use pinrank_core::{Predicate, Result, TableSchema, end_step};
use pinrank_table::{PatchList, apply_patches, gather_columns};
use tokio::sync::Semaphore;

use super::filter_codes::MIN_SPECULATIVE_ROW_COUNT;
use super::loaded_segment::LoadedSegment;
use crate::node::files::row_file::RowFile;
use crate::node::filter::masks::MAX_NORMAL_COST;
use crate::node::scheduler::run_at_low_priority;

/// A segment in a file keeps columns that filters read in memory up to this size. A larger column,
/// such as a caption, is read only for the rows that the other conjuncts select.
const MAX_FILTER_BYTES_PER_ROW: usize = 64;
/// The candidates of this many rows of a file are listed at a time.
const CANDIDATE_RANGE_LENGTH: usize = 16 << 10;

/// A filter can need a column of every row file at once. Those reads get a quarter of the cores, so
/// that they delay only the requests that wait for them.
static COLUMN_READ_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4))
});

#[derive(Clone)]
pub(crate) enum SegmentRows {
    Memory(Arc<[ArrayRef]>),
    File(Arc<FileRows>),
}

impl SegmentRows {
    /// A column that was added after the segment was written is null, and has no values.
    pub fn has_column(&self, column: usize) -> bool {
        match self {
            Self::Memory(columns) => column < columns.len(),
            Self::File(rows) => column < rows.file.column_sizes().len(),
        }
    }

    /// Returns a column that the segment has, if it is in memory.
    pub fn find_column(&self, column: usize) -> Option<ArrayRef> {
        match self {
            Self::Memory(columns) => Some(columns[column].clone()),
            Self::File(rows) => rows.use_column(column),
        }
    }
}

pub(crate) struct FileRows {
    pub file: Arc<RowFile>,
    /// Whole columns with their indexes, the most recently used first.
    filter_columns: Mutex<Vec<(usize, ArrayRef)>>,
    /// Lets concurrent filters share a read of columns.
    column_read_lock: Arc<tokio::sync::Mutex<()>>,
}

impl FileRows {
    /// Keeps those of `filter_columns` that fit.
    pub fn new(file: RowFile, filter_columns: Vec<(usize, ArrayRef)>) -> Self {
        let rows = Self {
            file: Arc::new(file),
            filter_columns: Mutex::default(),
            column_read_lock: Arc::default(),
        };
        let kept =
            rows.select_columns(&Vec::from_iter(filter_columns.iter().map(|(column, _)| *column)));
        rows.add_columns(filter_columns.into_iter().filter(|(column, _)| kept.contains(column)));
        rows
    }

    /// Returns the size of the record offsets and the filter columns.
    pub fn memory_bytes(&self) -> usize {
        size_of::<u32>() * self.file.ids().len() + self.count_filter_bytes()
    }

    pub fn count_filter_bytes(&self) -> usize {
        self.filter_columns.lock().iter().map(|&(column, _)| self.file.column_sizes()[column]).sum()
    }

    pub fn clear_filter_columns(&self) {
        self.filter_columns.lock().clear();
    }

    /// Reads as many of `columns` into memory as fit, unless they are there.
    pub async fn load_filter_columns(self: &Arc<Self>, columns: &[usize]) -> Result<()> {
        let list_missing = || {
            let mut missing = self.select_columns(columns);
            missing.retain(|&column| self.use_column(column).is_none());
            missing
        };
        if list_missing().is_empty() {
            return Ok(());
        }
        let guard = self.column_read_lock.clone().lock_owned().await;
        let (rows, missing) = (self.clone(), list_missing());
        if missing.is_empty() {
            return Ok(());
        }
        let permit = COLUMN_READ_PERMITS.acquire().await;
        run_at_low_priority(move || {
            let (_guards, arrays) = ((guard, permit), rows.file.read_columns(&missing)?);
            rows.add_columns(missing.into_iter().zip(arrays));
            Ok(())
        })
        .await
    }

    /// Returns the smallest of `columns` that fit in memory together. The IDs are always there, and so are
    /// the nulls of vector columns.
    fn select_columns(&self, columns: &[usize]) -> Vec<usize> {
        let sizes = self.file.column_sizes();
        let is_stored = |&column: &usize| {
            column < sizes.len()
                && column != self.file.id_column()
                && self.file.find_vectors(column).is_none()
        };
        let mut selected = Vec::from_iter(columns.iter().copied().filter(is_stored));
        selected.sort_by_key(|&column| sizes[column]);
        selected.truncate(self.count_fitting_columns(selected.iter().copied()));
        selected
    }

    fn count_fitting_columns(&self, columns: impl Iterator<Item = usize>) -> usize {
        let mut byte_count = 0;
        let is_fitting = |&column: &usize| {
            byte_count += self.file.column_sizes()[column];
            byte_count <= MAX_FILTER_BYTES_PER_ROW * self.file.ids().len()
        };
        columns.take_while(is_fitting).count()
    }

    fn add_columns(&self, added: impl IntoIterator<Item = (usize, ArrayRef)>) {
        let mut columns = self.filter_columns.lock();
        columns.splice(0..0, added);
        let count = self.count_fitting_columns(columns.iter().map(|&(column, _)| column));
        columns.truncate(count);
    }

    /// Returns `column` if it is in memory, and marks it as used.
    fn use_column(&self, column: usize) -> Option<ArrayRef> {
        if column == self.file.id_column() {
            return Some(self.file.get_id_array());
        }
        // A filter can test only whether a vector is null.
        if let Some(vectors) = self.file.find_vectors(column) {
            let values = BooleanBuffer::new_unset(self.file.ids().len());
            return Some(Arc::new(BooleanArray::new(values, vectors.nulls.clone())));
        }
        let mut columns = self.filter_columns.lock();
        let index = columns.iter().position(|&(other, _)| other == column)?;
        columns[..=index].rotate_right(1);
        Some(columns[0].1.clone())
    }
}

impl LoadedSegment {
    /// Keeps in memory the small columns that only the general evaluator can test, such as lists of
    /// keywords, and builds their dictionaries or postings. Otherwise the first filter on one would read every
    /// row file of the node. It blocks, and follows [`Self::encode_filter_columns`].
    pub fn prepare_uncoded_columns(&self, schema: &TableSchema) -> Result<()> {
        if self.row_count() < MIN_SPECULATIVE_ROW_COUNT {
            return Ok(());
        }
        let rows = self.get_rows();
        let sizes = match &rows {
            SegmentRows::Memory(arrays) => {
                arrays.iter().map(|array| array.get_array_memory_size()).collect()
            }
            SegmentRows::File(rows) => rows.file.column_sizes().to_vec(),
        };
        let mut excluded =
            [&[schema.id_column()], schema.blob_columns(), schema.dropped_columns()].concat();
        excluded.extend(schema.list_vector_columns().map(|column| column.index));
        let coded = self.get_column_index(schema.vector_column()).filter_codes.list_columns(schema);
        excluded.extend(coded.iter().map(|coded| coded.column.column_index()));
        let uncoded = (0..sizes.len()).filter(|column| !excluded.contains(column));
        let uncoded = uncoded.sorted_by_key(|&column| sizes[column]);
        // Those that filters have read come first, so that no other displaces them.
        let used = self.usage.filter_columns.lock().clone();
        let used = used
            .into_iter()
            .filter(|&column| column != schema.id_column() && !schema.is_vector_column(column));
        let mut free_bytes = MAX_FILTER_BYTES_PER_ROW * self.row_count();
        let columns = Vec::from_iter(used.chain(uncoded).unique().filter(|&column| {
            let byte_count = sizes.get(column).filter(|&&byte_count| byte_count <= free_bytes);
            byte_count.map(|byte_count| free_bytes -= byte_count).is_some()
        }));
        self.usage.filter_columns.lock().extend(&columns);
        let arrays = match &rows {
            SegmentRows::Memory(arrays) => {
                columns.iter().map(|&column| arrays[column].clone()).collect()
            }
            SegmentRows::File(rows) => {
                let arrays = rows.file.read_columns(&columns)?;
                rows.add_columns(columns.iter().copied().zip(arrays.clone()));
                arrays
            }
        };
        for (column, array) in columns.into_iter().zip(&arrays) {
            self.filter_cache.prepare_column(schema, column, array)?;
        }
        Ok(())
    }

    /// Returns the rows that satisfy `predicate` without patches, in steps as
    /// [`Predicate::evaluate_in_steps`] does. `indexed` is `predicate` with its postings.
    pub async fn evaluate_filter(
        &self,
        predicate: &Predicate,
        indexed: &Predicate,
    ) -> Result<BooleanBuffer> {
        let (rows, row_count, cache) =
            (self.get_rows(), self.row_count(), Some(&self.filter_cache));
        let split_columns = |predicate: &Predicate| -> (Vec<usize>, Vec<usize>) {
            predicate.columns().iter().partition(|&&column| rows.has_column(column))
        };
        let (stored, absent) = split_columns(indexed);
        let find_values = |&column: &usize| Some((column, rows.find_column(column)?));
        let (resident, values): (Vec<_>, Vec<_>) = stored.iter().filter_map(find_values).unzip();
        let partial = indexed.restrict_to_columns(&[&resident[..], &absent].concat());
        let batch = partial.create_batch(&values, row_count)?;
        let candidates = partial.evaluate_in_steps(&batch, cache).await?;
        let SegmentRows::File(rows) = &rows else { return Ok(candidates) };
        if resident == stored {
            return Ok(candidates);
        }
        let mut matches = BooleanBufferBuilder::new(row_count);
        matches.append_n(row_count, false);
        let (stored, _) = split_columns(predicate);
        for start in (0..row_count).step_by(CANDIDATE_RANGE_LENGTH) {
            let range = candidates.slice(start, CANDIDATE_RANGE_LENGTH.min(row_count - start));
            let candidates = Vec::from_iter(range.set_indices().map(|row| (start + row) as u32));
            for positions in rows.file.split_reads(&candidates, &stored) {
                let batch = predicate
                    .create_batch(&rows.file.read_rows(positions, &stored)?, positions.len())?;
                for index in evaluate_chunk(predicate, batch).await?.set_indices() {
                    matches.set_bit(positions[index] as usize, true);
                }
            }
        }
        Ok(matches.finish())
    }
}

/// Evaluates rows that were read for this purpose. Any number of evaluations can be between two slices,
/// so only a slow one, which has reserved the memory, yields while it holds `chunk`.
pub(crate) async fn evaluate_chunk(
    predicate: &Predicate,
    chunk: RecordBatch,
) -> Result<BooleanBuffer> {
    if predicate.estimate_cost() > MAX_NORMAL_COST {
        return predicate.evaluate_in_steps(&chunk, None).await;
    }
    let matches = predicate.evaluate(&chunk);
    drop(chunk);
    end_step().await;
    matches
}

/// Returns `columns` of `rows` under the loaded `patch_lists`, in stored form and in the given
/// order. Each row is an index into `segments` and `patch_lists`, and a position in that segment.
pub(crate) fn gather_rows(
    segments: &[Arc<LoadedSegment>],
    patch_lists: &[PatchList],
    schema: &TableSchema,
    rows: &[(usize, usize)],
    columns: &[usize],
) -> Result<RecordBatch> {
    if rows.is_empty() {
        return Ok(RecordBatch::new_empty(schema.stored_schema().project(columns)?.into()));
    }
    let (mut position_lists, mut source_rows) = (vec![Vec::new(); segments.len()], Vec::new());
    for &(index, position) in rows {
        source_rows.push((index, position_lists[index].len()));
        position_lists[index].push(position as u32);
    }
    // Each segment's source, and its first row there if the source has only the requested rows.
    let mut locations = vec![(0, None); segments.len()];
    let (mut sources, mut files) = (Vec::new(), Vec::new());
    for index in (0..segments.len()).filter(|&index| !position_lists[index].is_empty()) {
        match segments[index].get_rows() {
            SegmentRows::File(rows) => files.push((index, rows.file.clone())),
            SegmentRows::Memory(columns) => {
                locations[index] = (sources.len(), None);
                sources.push(columns);
            }
        }
    }
    for group in files.chunk_by(|(_, left), (_, right)| left.has_same_columns(right)) {
        let (mut reads, mut row_count) = (Vec::new(), 0);
        for (index, file) in group {
            locations[*index] = (sources.len(), Some(row_count));
            reads.push((&**file, &position_lists[*index][..]));
            row_count += position_lists[*index].len();
        }
        sources.push(read_source(&reads, row_count, columns)?);
    }
    for (row, &(index, position)) in source_rows.iter_mut().zip(rows) {
        let (source_index, first_row) = locations[index];
        *row = (source_index, first_row.map_or(position, |first_row| first_row + row.1));
    }
    let sources = Vec::from_iter(sources.iter().map(|columns| &**columns));
    let batch = gather_columns(&sources, schema, &source_rows, columns)?;
    apply_patches(batch, patch_lists, rows, columns, |index, file_id, positions| {
        segments[index].patches.locate_rows(file_id, positions)
    })
}

/// Returns one array for each of the files' columns. Only those in `columns` have values.
fn read_source(
    reads: &[(&RowFile, &[u32])],
    row_count: usize,
    columns: &[usize],
) -> Result<Arc<[ArrayRef]>> {
    let column_count = reads[0].0.column_sizes().len();
    let mut arrays = vec![Arc::new(NullArray::new(row_count)) as ArrayRef; column_count];
    let columns = Vec::from_iter(columns.iter().copied().filter(|&column| column < column_count));
    for (&column, array) in columns.iter().zip(RowFile::read_from_files(reads, &columns)?) {
        arrays[column] = array;
    }
    Ok(arrays.into())
}
