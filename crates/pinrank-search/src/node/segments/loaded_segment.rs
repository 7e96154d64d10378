//! A segment whose IDs and scan structures are in memory. Its rows are there too, or in a file.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use parking_lot::Mutex;
use pinrank_core::{Error, EvaluationCache, FileId, Result, TableSchema, VectorColumn};
use pinrank_index::{QuerySample, RowMask, SegmentIndex};
use roaring::RoaringBitmap;
use tokio::sync::watch;

use super::bounded_gather::measure_largest_value;
use super::column_index::{ColumnIndex, find_vectors};
use super::filter_columns::FilterColumns;
use super::patches::SegmentPatches;
use super::postings::RejectedPostings;
use super::rows::{FileRows, SegmentRows};
use crate::node::files::index_file::{read_index_file, write_index_file};
use crate::node::files::local_files::SegmentFiles;
use crate::node::files::row_file::RowFile;
use crate::node::ids::SegmentIds;

/// The mask of the rows that are not in `deleted`.
#[derive(Clone)]
pub(crate) struct LiveMask {
    pub deleted: Arc<RoaringBitmap>,
    pub mask: Arc<RowMask>,
}

/// What the segments of a table learn from its requests. It affects only speed.
#[derive(Default)]
pub(crate) struct TableUsage {
    pub query_samples: Mutex<HashMap<VectorColumn, Arc<QuerySample>>>,
    /// The columns that the general evaluator has read.
    pub filter_columns: Mutex<BTreeSet<usize>>,
    pub coded_columns: FilterColumns,
    /// It grows after each change of [`ColumnIndex::get_index`].
    pub replaced_index_count: AtomicU64,
}

pub(crate) struct LoadedSegment {
    pub id: FileId,
    pub id_index: SegmentIds,
    pub patches: SegmentPatches,
    pub usage: Arc<TableUsage>,
    /// The base from which the next live mask is derived.
    pub last_live_mask: Mutex<Option<LiveMask>>,
    /// What filters have computed from the rows.
    pub filter_cache: EvaluationCache,
    /// It is locked while postings are built.
    pub rejected_postings: Arc<tokio::sync::Mutex<RejectedPostings>>,
    /// One for each vector column in which a row has a vector, and so at least one. Older versions still
    /// search a dropped column.
    pub indexes: Vec<ColumnIndex>,
    /// Whether an optimization is scheduled or running.
    pub is_optimizing: watch::Sender<bool>,
    /// Whether the indexes have been optimized, or needed no optimization when it was loaded.
    is_indexed: AtomicBool,
    is_ranked: AtomicBool,
    /// The size of the rows when they are in memory, without their IDs.
    pub row_bytes: usize,
    /// The size of each column's largest value. It is set once the rows have been in memory.
    pub max_value_sizes: OnceLock<Vec<usize>>,
    /// The size of the longest ID, unless the IDs are integers.
    pub max_id_bytes: Option<usize>,
    /// That of any version with the segment. Only the ID column and the vector columns apply to the rows.
    schema: Arc<TableSchema>,
    files: Option<Arc<SegmentFiles>>,
    /// It is locked while an index is replaced.
    rows: Mutex<SegmentRows>,
}

impl LoadedSegment {
    /// Reads the stored scan structures, or else builds flat ones. It blocks.
    pub fn new(
        id: FileId,
        schema: Arc<TableSchema>,
        usage: Arc<TableUsage>,
        files: Option<Arc<SegmentFiles>>,
        id_index: SegmentIds,
        rows: SegmentRows,
    ) -> Result<Self> {
        let (ids, mut indexes) = (id_index.ids(), Vec::new());
        for &column in schema.stored_vector_columns() {
            let Some((vectors, nulls)) = find_vectors(&rows, column) else { continue };
            let read_index =
                |files| read_index_file(files, &schema, column, vectors.clone(), ids.clone());
            let index = match files.as_deref().and_then(read_index) {
                Some(index) => index,
                None => SegmentIndex::build_from_source(
                    column.metric,
                    column.dimension,
                    vectors,
                    ids.clone(),
                )?,
            };
            indexes.push((column, nulls, index));
        }
        if indexes.is_empty() {
            return Err(Error::data_corrupted(format!("segment {id} has no vector")));
        }
        let is_indexed = !indexes.iter().any(|(.., index)| index.needs_optimization());
        let indexes = Vec::from_iter(indexes.into_iter().map(|(column, nulls, index)| {
            let sample = usage.query_samples.lock().entry(column).or_default().clone();
            ColumnIndex::new(column, nulls, index.with_query_sample(sample))
        }));
        let column_bytes: usize = match &rows {
            SegmentRows::Memory(columns) => {
                columns.iter().map(|array| array.get_array_memory_size()).sum()
            }
            SegmentRows::File(rows) => rows.file.column_sizes().iter().sum(),
        };
        let max_value_sizes = match &rows {
            SegmentRows::Memory(columns) => {
                OnceLock::from(Vec::from_iter(columns.iter().map(measure_largest_value)))
            }
            SegmentRows::File(_) => OnceLock::new(),
        };
        let has_integer_ids = ids.as_integers().is_some();
        let id_sizes = ids.iter().take_while(|_| !has_integer_ids).map(|id| id.count_bytes());
        Ok(Self {
            id,
            max_id_bytes: id_sizes.max(),
            max_value_sizes,
            row_bytes: column_bytes.saturating_sub(ids.count_bytes()),
            id_index,
            is_indexed: AtomicBool::new(is_indexed),
            is_ranked: AtomicBool::new(false),
            patches: SegmentPatches::new(files.clone()),
            rows: Mutex::new(rows),
            usage,
            last_live_mask: Mutex::default(),
            filter_cache: EvaluationCache::default(),
            rejected_postings: Arc::default(),
            indexes,
            is_optimizing: watch::Sender::new(false),
            schema,
            files,
        })
    }

    pub fn row_count(&self) -> usize {
        self.id_index.ids().len()
    }

    /// Returns the size of the largest vector column. Columns are optimized one at a time.
    pub fn count_vector_bytes(&self) -> usize {
        let dimension = self.indexes.iter().map(|index| index.column.dimension).max().unwrap_or(0);
        self.row_count() * dimension * size_of::<f32>()
    }

    pub fn get_rows(&self) -> SegmentRows {
        self.rows.lock().clone()
    }

    /// Returns the index of vector column `column` or, if no row has that vector, of another.
    pub fn get_column_index(&self, column: usize) -> &ColumnIndex {
        self.indexes.iter().find(|index| index.column.index == column).unwrap_or(&self.indexes[0])
    }

    /// Returns an index with which to create masks: that of the newest vector column.
    pub fn get_index(&self) -> Arc<SegmentIndex> {
        self.indexes[self.indexes.len() - 1].get_index()
    }

    /// Returns whether any index satisfies `is_match`.
    pub fn has_index(&self, is_match: impl Fn(&SegmentIndex) -> bool) -> bool {
        self.indexes.iter().any(|index| is_match(&index.get_index()))
    }

    pub fn is_optimizing(&self) -> bool {
        *self.is_optimizing.borrow()
    }

    /// Returns whether its first optimization is pending. A refit gains far less than that one.
    pub fn is_flat(&self) -> bool {
        self.is_optimizing() && !self.is_indexed()
    }

    pub fn is_indexed(&self) -> bool {
        self.is_indexed.load(Ordering::Relaxed)
    }

    /// Returns whether any ranking has read the segment, so that a batch may still be pinned to it.
    pub fn is_ranked(&self) -> bool {
        self.is_ranked.load(Ordering::Relaxed)
    }

    pub fn mark_ranked(&self) {
        self.is_ranked.store(true, Ordering::Relaxed);
    }

    pub fn is_in_memory(&self) -> bool {
        matches!(*self.rows.lock(), SegmentRows::Memory(_))
    }

    /// Returns whether reading rows under their patches may wait for a disk.
    pub fn reads_files(&self) -> bool {
        !self.is_in_memory() || self.patches.reads_files()
    }

    /// Returns whether rows or patch values are in a file that has failed a read.
    pub fn is_damaged(&self) -> bool {
        matches!(&*self.rows.lock(), SegmentRows::File(rows) if rows.file.has_failed())
            || self.patches.is_damaged()
    }

    /// Returns the memory that the segment takes besides rows that are in memory.
    pub fn count_resident_bytes(&self) -> usize {
        let rows = self.get_rows();
        let file_bytes = if let SegmentRows::File(rows) = rows { rows.memory_bytes() } else { 0 };
        let id_bytes = self.id_index.ids().count_bytes() + self.id_index.memory_bytes();
        let index_bytes: usize = self.indexes.iter().map(ColumnIndex::memory_bytes).sum();
        file_bytes
            + id_bytes
            + index_bytes
            + self.filter_cache.memory_bytes()
            + self.patches.memory_bytes()
    }

    /// Frees the memory of the rows, except for columns that filters read. It blocks.
    pub fn move_rows_to_file(&self) -> Result<()> {
        let SegmentRows::Memory(columns) = self.get_rows() else { return Ok(()) };
        let files = (self.files.as_ref())
            .ok_or_else(|| Error::unavailable("the search node has no local directory"))?;
        let mut file = RowFile::open(files, &self.schema);
        if file.is_none() {
            RowFile::write(files, &self.schema, &columns)?;
            file = RowFile::open(files, &self.schema);
        }
        let file = file.ok_or_else(|| Error::unavailable("a new row file cannot be read"))?;
        let get_column = |&column: &usize| Some((column, columns.get(column)?.clone()));
        let kept = self.usage.filter_columns.lock().iter().filter_map(get_column).collect();
        let file = file.share_ids(self.id_index.ids());
        self.replace_rows(SegmentRows::File(Arc::new(FileRows::new(file, kept))));
        Ok(())
    }

    /// Reverses [`Self::move_rows_to_file`], but keeps the file. It blocks.
    pub fn move_rows_to_memory(&self) -> Result<()> {
        let SegmentRows::File(rows) = self.get_rows() else { return Ok(()) };
        let columns = rows.file.read_columns(&Vec::from_iter(0..rows.file.column_sizes().len()))?;
        self.max_value_sizes.get_or_init(|| columns.iter().map(measure_largest_value).collect());
        self.replace_rows(SegmentRows::Memory(columns.into()));
        Ok(())
    }

    /// Replaces each index that needs it with a faster one, and stores them. It blocks.
    pub fn optimize_index(&self) -> Result<()> {
        let mut has_changed = false;
        for column in &self.indexes {
            let Some(optimized) = column.get_index().optimize() else { continue };
            column.filter_codes.reorder_rows(&optimized);
            // Freeing it can take milliseconds, so it outlives the lock.
            let _previous = column.replace_index(Some(optimized), &self.rows.lock());
            self.usage.replaced_index_count.fetch_add(1, Ordering::Release);
            has_changed = true;
        }
        self.is_indexed.fetch_or(has_changed, Ordering::Relaxed);
        let Some(files) = self.files.as_ref().filter(|_| has_changed) else { return Ok(()) };
        let indexes = self.indexes.iter().map(|index| (index.column, index.get_index()));
        write_index_file(files, &self.schema, &Vec::from_iter(indexes))
    }

    fn replace_rows(&self, rows: SegmentRows) {
        let mut current = self.rows.lock();
        let indexes = self.indexes.iter().map(|index| index.replace_index(None, &rows));
        let previous = (Vec::from_iter(indexes), std::mem::replace(&mut *current, rows));
        self.usage.replaced_index_count.fetch_add(1, Ordering::Release);
        // Freeing it can take milliseconds.
        drop(current);
        drop(previous);
    }
}
