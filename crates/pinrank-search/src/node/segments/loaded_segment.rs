//! A segment whose IDs and scan structures are in memory. Its rows are there too, or in a file.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pinrank_core::{Error, EvaluationCache, FileId, Result, TableSchema};
use pinrank_index::{QuerySample, RowMask, SegmentIndex, VectorSource};
use roaring::RoaringBitmap;
use tokio::sync::watch;

use super::bounded_gather::measure_largest_value;
use super::filter_codes::FilterCodes;
use super::filter_columns::FilterColumns;
use super::patches::SegmentPatches;
use super::rows::{FileRows, SegmentRows};
use crate::node::files::index_file::{read_index_file, write_index_file};
use crate::node::files::local_files::SegmentFiles;
use crate::node::files::row_file::{RowFile, get_components};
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
    pub query_sample: Arc<QuerySample>,
    /// The columns that the general evaluator has read.
    pub filter_columns: Mutex<BTreeSet<usize>>,
    pub coded_columns: FilterColumns,
    /// It grows after each change of [`LoadedSegment::get_index`].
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
    pub filter_codes: FilterCodes,
    /// Whether an optimization is scheduled or running.
    pub is_optimizing: watch::Sender<bool>,
    /// Whether the index has been optimized, or needed no optimization when it was loaded.
    is_indexed: AtomicBool,
    is_ranked: AtomicBool,
    /// The size of the rows when they are in memory, without their IDs.
    pub row_bytes: usize,
    /// The size of each column's largest value. It is set once the rows have been in memory.
    pub max_value_sizes: OnceLock<Vec<usize>>,
    /// That of any version. Only the ID column, the vector column and the metric apply to the rows.
    schema: Arc<TableSchema>,
    files: Option<Arc<SegmentFiles>>,
    /// The index reads its vectors from the rows.
    state: Mutex<(SegmentRows, Arc<SegmentIndex>)>,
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
        let (vectors, ids) = (get_vector_source(&schema, &rows), id_index.ids());
        let read_index = |files| read_index_file(files, &schema, vectors.clone(), ids.clone());
        let index = match files.as_deref().and_then(read_index) {
            Some(index) => index,
            None => SegmentIndex::build_from_source(
                schema.metric(),
                schema.dimension(),
                vectors,
                ids.clone(),
            )?,
        };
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
        Ok(Self {
            id,
            max_value_sizes,
            row_bytes: column_bytes.saturating_sub(ids.inner().len()),
            id_index,
            is_indexed: AtomicBool::new(!index.needs_optimization()),
            is_ranked: AtomicBool::new(false),
            patches: SegmentPatches::new(files.clone()),
            state: Mutex::new((
                rows,
                Arc::new(index.with_query_sample(usage.query_sample.clone())),
            )),
            usage,
            last_live_mask: Mutex::default(),
            filter_cache: EvaluationCache::default(),
            filter_codes: FilterCodes::default(),
            is_optimizing: watch::Sender::new(false),
            schema,
            files,
        })
    }

    pub fn row_count(&self) -> usize {
        self.id_index.ids().len()
    }

    pub fn count_vector_bytes(&self) -> usize {
        self.row_count() * self.schema.dimension() * size_of::<f32>()
    }

    pub fn get_rows(&self) -> SegmentRows {
        self.state.lock().0.clone()
    }

    /// Returns the best index that has been built so far. All of them accept the same masks.
    pub fn get_index(&self) -> Arc<SegmentIndex> {
        self.state.lock().1.clone()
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
        matches!(self.state.lock().0, SegmentRows::Memory(_))
    }

    /// Returns whether reading rows under their patches may wait for a disk.
    pub fn reads_files(&self) -> bool {
        !self.is_in_memory() || self.patches.reads_files()
    }

    /// Returns whether rows or patch values are in a file that has failed a read.
    pub fn is_damaged(&self) -> bool {
        self.state.lock().1.has_failed_read() || self.patches.is_damaged()
    }

    /// Returns the memory that the segment takes besides rows that are in memory.
    pub fn count_resident_bytes(&self) -> usize {
        let (rows, index) = self.state.lock().clone();
        let file_bytes = if let SegmentRows::File(rows) = rows { rows.memory_bytes() } else { 0 };
        let id_bytes = self.id_index.ids().inner().len() + self.id_index.memory_bytes();
        let filter_bytes = self.filter_cache.memory_bytes() + self.filter_codes.memory_bytes();
        file_bytes + id_bytes + index.memory_bytes() + filter_bytes + self.patches.memory_bytes()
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
        self.replace_state(Some(SegmentRows::File(Arc::new(FileRows::new(file, kept)))), None);
        Ok(())
    }

    /// Reverses [`Self::move_rows_to_file`], but keeps the file. It blocks.
    pub fn move_rows_to_memory(&self) -> Result<()> {
        let SegmentRows::File(rows) = self.get_rows() else { return Ok(()) };
        let columns = rows.file.read_columns(&Vec::from_iter(0..rows.file.column_sizes().len()))?;
        self.max_value_sizes.get_or_init(|| columns.iter().map(measure_largest_value).collect());
        self.replace_state(Some(SegmentRows::Memory(columns.into())), None);
        Ok(())
    }

    /// Replaces the index with a faster one, and stores that. It blocks.
    pub fn optimize_index(&self) -> Result<()> {
        let Some(optimized) = self.get_index().optimize() else { return Ok(()) };
        self.filter_codes.reorder_rows(&optimized);
        self.replace_state(None, Some(optimized));
        self.is_indexed.store(true, Ordering::Relaxed);
        self.files
            .as_ref()
            .map_or(Ok(()), |files| write_index_file(files, &self.schema, &self.get_index()))
    }

    fn replace_state(&self, rows: Option<SegmentRows>, index: Option<SegmentIndex>) {
        let mut state = self.state.lock();
        let rows = rows.unwrap_or_else(|| state.0.clone());
        let index = index.unwrap_or_else(|| SegmentIndex::clone(&state.1));
        let index = index.with_vector_source(get_vector_source(&self.schema, &rows));
        let previous = std::mem::replace(&mut *state, (rows, Arc::new(index)));
        self.usage.replaced_index_count.fetch_add(1, Ordering::Release);
        // Freeing it can take milliseconds.
        drop(state);
        drop(previous);
    }
}

fn get_vector_source(schema: &TableSchema, rows: &SegmentRows) -> VectorSource {
    match rows {
        SegmentRows::Memory(columns) => {
            VectorSource::Memory(get_components(&columns[schema.vector_column()]).clone())
        }
        SegmentRows::File(rows) => VectorSource::Reader(rows.file.clone()),
    }
}
