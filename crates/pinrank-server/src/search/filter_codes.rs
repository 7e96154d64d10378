//! A segment's filtered columns as codes in scan order, under the patches of recent versions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pinrank_core::{ColumnKeys, KeyColumn, KeyDictionary, KeyLease, Result, TableSchema};
use pinrank_index::{ColumnCodes, SegmentIndex};
use pinrank_table::PatchList;
use roaring::RoaringBitmap;

use super::loaded_segment::LoadedSegment;
use super::metrics;
use super::segment_rows::{SegmentRows, gather_rows};

/// Filters on further columns of a table use the general evaluator.
const MAX_COLUMN_COUNT: usize = 32;
const MAX_VERSION_COUNT: usize = 4;
/// How long an unused version stays, unless it is the last used one of its column.
const VERSION_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Rows are read in batches of this many.
const BATCH_ROW_COUNT: usize = 32 << 10;
/// A column is encoded anew if at least one row in this many has changed.
const MAX_ROWS_PER_CHANGED_ROW: u64 = 2;
/// A larger column of a row file, such as a caption, is not read to find that it has no codes.
const MAX_FILE_BYTES_PER_ROW: usize = 256;

/// A column that filters of a table test.
pub(super) struct FilterColumn {
    column: KeyColumn,
    pub dictionary: Arc<KeyDictionary>,
}

/// The columns of a table that have codes.
#[derive(Default)]
pub(super) struct FilterColumns(Mutex<Vec<Arc<FilterColumn>>>);

impl FilterColumns {
    /// Returns the entries of `columns` and adds those that are new, or `None` if there are too many.
    pub fn add_columns(&self, columns: &[KeyColumn]) -> Option<Vec<Arc<FilterColumn>>> {
        let mut entries = self.0.lock();
        let add_column = |column: &KeyColumn| {
            let is_new = entries.iter().all(|entry| entry.column != *column);
            if is_new && entries.len() < MAX_COLUMN_COUNT {
                let (column, dictionary) = (column.clone(), Arc::default());
                entries.push(Arc::new(FilterColumn { column, dictionary }));
            }
            entries.iter().find(|entry| entry.column == *column).cloned()
        };
        columns.iter().map(add_column).collect()
    }

    /// Returns those that `schema` has.
    pub fn list_columns(&self, schema: &TableSchema) -> Vec<Arc<FilterColumn>> {
        self.0.lock().iter().filter(|entry| entry.column.exists_in(schema)).cloned().collect()
    }
}

/// Codes, and the lease that keeps their keys' meaning. A condition must be compiled while it lives.
#[derive(Clone)]
pub(super) struct EncodedColumn {
    pub codes: Arc<ColumnCodes>,
    lease: Arc<KeyLease>,
}

/// One entry for each requested column, which is `None` if the column's values have no codes.
pub(super) type EncodedColumns = Vec<Option<EncodedColumn>>;

#[derive(Clone)]
struct Version {
    column: Arc<FilterColumn>,
    patches: PatchList,
    encoded: Option<EncodedColumn>,
    last_use_time: Instant,
}

/// The encoded columns of one segment.
#[derive(Default)]
pub(super) struct FilterCodes {
    versions: Mutex<Vec<Version>>,
    /// Lets concurrent requests share a long encoding.
    pub encoding_lock: Arc<tokio::sync::Mutex<()>>,
}

/// The state of a segment for which codes are needed.
#[derive(Clone, Copy)]
pub(super) struct CodeRequest<'a> {
    pub index: &'a SegmentIndex,
    pub patches: &'a PatchList,
    pub columns: &'a [Arc<FilterColumn>],
}

impl FilterCodes {
    /// Returns the requested codes if all of them exist.
    pub fn find_columns(&self, request: CodeRequest, now: Instant) -> Option<EncodedColumns> {
        let mut versions = self.versions.lock();
        let find_column = |column| {
            let version = versions.iter_mut().rev().find(|version| {
                Arc::ptr_eq(&version.column, column)
                    && version.patches == *request.patches
                    && version.has_order_of(request.index)
            })?;
            version.last_use_time = now;
            Some(version.encoded.clone())
        };
        let found = request.columns.iter().map(find_column).collect();
        remove_old_versions(&mut versions, now);
        found
    }

    /// Replaces the codes with the last used version of each column in the order of `index`. It blocks.
    pub fn reorder_rows(&self, index: &SegmentIndex) {
        let mut versions = self.versions.lock().clone();
        if versions.iter().all(|version| version.has_order_of(index)) {
            return;
        }
        remove_old_versions(&mut versions, Instant::now() + VERSION_IDLE_TIMEOUT);
        for encoded in versions.iter_mut().filter_map(|version| version.encoded.as_mut()) {
            encoded.codes = Arc::new(encoded.codes.reorder_rows(index));
        }
        *self.versions.lock() = versions;
    }

    pub fn memory_bytes(&self) -> usize {
        let versions = self.versions.lock();
        let list_encoded = || versions.iter().filter_map(|version| version.encoded.as_ref());
        let mut leases = Vec::from_iter(list_encoded().map(|encoded| &encoded.lease));
        leases.sort_by_key(|lease| Arc::as_ptr(lease));
        leases.dedup_by_key(|lease| Arc::as_ptr(lease));
        ColumnCodes::count_bytes(list_encoded().map(|encoded| &*encoded.codes))
            + leases.iter().map(|lease| lease.memory_bytes()).sum::<usize>()
    }

    /// Returns how to derive the requested codes from the existing versions.
    pub fn plan_encoding(&self, request: CodeRequest) -> EncodingPlan {
        let (versions, row_count) = (self.versions.lock().clone(), request.index.row_count());
        let plan_column = |column: &Arc<FilterColumn>| {
            let versions = versions.iter().filter(|version| Arc::ptr_eq(&version.column, column));
            let candidates = versions.map(|version| {
                let columns = [column.column.column_index()];
                (version, request.patches.list_differing_rows(&version.patches, &columns))
            });
            let (version, changed_rows) = candidates.min_by_key(|(version, changed_rows)| {
                (!version.has_order_of(request.index), changed_rows.len())
            })?;
            (changed_rows.len() * MAX_ROWS_PER_CHANGED_ROW < row_count as u64)
                .then(|| (version.clone(), changed_rows))
        };
        EncodingPlan(request.columns.iter().map(plan_column).collect())
    }

    fn add_versions(&self, request: CodeRequest, columns: &EncodedColumns) {
        let (mut versions, now) = (self.versions.lock(), Instant::now());
        for (column, encoded) in request.columns.iter().zip(columns) {
            versions.retain(|version| {
                !Arc::ptr_eq(&version.column, column) || version.patches != *request.patches
            });
            let (column, patches) = (column.clone(), request.patches.clone());
            versions.push(Version {
                column,
                patches,
                encoded: encoded.clone(),
                last_use_time: now,
            });
        }
        remove_versions(&mut versions, |_, newer_count| newer_count >= MAX_VERSION_COUNT);
    }
}

impl Version {
    fn has_order_of(&self, index: &SegmentIndex) -> bool {
        self.encoded.as_ref().is_none_or(|encoded| encoded.codes.has_order_of(index))
    }
}

fn remove_old_versions(versions: &mut Vec<Version>, now: Instant) {
    let is_idle = |version: &Version| version.last_use_time + VERSION_IDLE_TIMEOUT <= now;
    if versions.iter().any(is_idle) {
        remove_versions(versions, |version, newer_count| newer_count > 0 && is_idle(version));
    }
}

/// Passes each version to `is_removed`, with the number of its column's more recently used ones.
fn remove_versions(versions: &mut Vec<Version>, is_removed: impl Fn(&Version, usize) -> bool) {
    versions.sort_by_key(|version| version.last_use_time);
    for index in (0..versions.len()).rev() {
        let is_same = |other: &&Version| Arc::ptr_eq(&other.column, &versions[index].column);
        if is_removed(&versions[index], versions[index + 1..].iter().filter(is_same).count()) {
            versions.remove(index);
        }
    }
}

/// For each requested column, the nearest version and the rows that differ from it, or `None` if the
/// column must be encoded anew.
pub(super) struct EncodingPlan(Vec<Option<(Version, RoaringBitmap)>>);

impl EncodingPlan {
    /// Returns the number of rows to read, or `None` if the work is proportional to all rows.
    pub fn count_changed_rows(&self, index: &SegmentIndex) -> Option<u64> {
        let count_rows = |base: &Option<(Version, RoaringBitmap)>| {
            let (version, changed_rows) = base.as_ref()?;
            version.has_order_of(index).then(|| changed_rows.len())
        };
        self.0.iter().map(count_rows).sum()
    }

    /// Creates and stores the codes for which the plan was made. It blocks, and needs the values of
    /// the request's patches.
    pub fn encode_columns(
        self,
        segment: &Arc<LoadedSegment>,
        schema: &TableSchema,
        request: CodeRequest,
    ) -> Result<EncodedColumns> {
        let reader = KeyReader { segment, schema, patches: request.patches };
        let planned = || request.columns.iter().zip(&self.0);
        // The columns are read together, because a row file holds all of a row in one record.
        let new_columns = planned().filter(|(_, base)| base.is_none()).map(|(column, _)| &**column);
        let all_rows = 0..segment.row_count() as u32;
        let mut new_keys = reader.read_keys(&Vec::from_iter(new_columns), all_rows)?.into_iter();
        let mut encode_column = |column: &FilterColumn, base: &Option<(Version, _)>| match base {
            Some((version, changed_rows)) => match &version.encoded {
                Some(encoded) => reader.update_codes(column, encoded, changed_rows, request.index),
                None => Ok(None),
            },
            None => Ok(new_keys.next().flatten().and_then(|keys| {
                let codes = ColumnCodes::build(request.index, |row| keys.get_key(row))?;
                Some(EncodedColumn { codes: Arc::new(codes), lease: keys.merge_leases(None)? })
            })),
        };
        let columns = planned().map(|(column, base)| encode_column(column, base));
        let columns = columns.collect::<Result<_>>()?;
        segment.filter_codes.add_versions(request, &columns);
        Ok(columns)
    }
}

impl LoadedSegment {
    /// Encodes the columns that the table's filters have used, without patches. It blocks.
    pub fn encode_filter_columns(self: &Arc<Self>, schema: &TableSchema) -> Result<()> {
        let (index, columns) = (self.get_index(), self.usage.coded_columns.list_columns(schema));
        let request =
            CodeRequest { index: &index, patches: &PatchList::default(), columns: &columns };
        self.filter_codes.plan_encoding(request).encode_columns(self, schema, request).map(drop)
    }
}

/// The keys of some rows, in batches of [`BATCH_ROW_COUNT`].
#[derive(Default)]
struct KeyBatches(Vec<ColumnKeys>);

impl KeyBatches {
    #[inline]
    fn get_key(&self, row_index: usize) -> Option<i128> {
        self.0[row_index / BATCH_ROW_COUNT].get_key(row_index % BATCH_ROW_COUNT)
    }

    fn merge_leases(&self, base: Option<&Arc<KeyLease>>) -> Option<Arc<KeyLease>> {
        let mut leases = base.into_iter().chain(self.0.iter().map(|keys| &keys.lease));
        let first = leases.next()?.clone();
        Some(leases.fold(first, |merged, lease| merged.merge(lease)))
    }
}

struct KeyReader<'a> {
    segment: &'a Arc<LoadedSegment>,
    schema: &'a TableSchema,
    patches: &'a PatchList,
}

impl KeyReader<'_> {
    /// Returns the keys of each of `columns` at `positions`, or `None` for one without keys.
    fn read_keys(
        &self,
        columns: &[&FilterColumn],
        mut positions: impl Iterator<Item = u32>,
    ) -> Result<Vec<Option<KeyBatches>>> {
        let create_batches = |column| self.is_small_column(column).then(KeyBatches::default);
        let mut results = Vec::from_iter(columns.iter().copied().map(create_batches));
        loop {
            let pending = columns.iter().zip(&mut results).filter(|(_, result)| result.is_some());
            let pending = Vec::from_iter(pending);
            let batch_size = if pending.is_empty() { 0 } else { BATCH_ROW_COUNT };
            let rows = positions.by_ref().take(batch_size).map(|position| (0, position as usize));
            let rows = Vec::from_iter(rows);
            if rows.is_empty() {
                return Ok(results);
            }
            metrics::ENCODED_VALUES.inc_by((rows.len() * pending.len()) as u64);
            let indexes = Vec::from_iter(pending.iter().map(|item| item.0.column.column_index()));
            let (segments, patch_lists) =
                (std::slice::from_ref(self.segment), std::slice::from_ref(self.patches));
            let batch = gather_rows(segments, patch_lists, self.schema, &rows, &indexes)?;
            for ((column, result), array) in pending.into_iter().zip(batch.columns()) {
                match (column.column.read_keys(array, &column.dictionary)?, &mut *result) {
                    (Some(keys), Some(batches)) => batches.0.push(keys),
                    _ => *result = None,
                }
            }
        }
    }

    /// Returns `base` in the order of `index`, with the present keys of `changed_rows`.
    fn update_codes(
        &self,
        column: &FilterColumn,
        base: &EncodedColumn,
        changed_rows: &RoaringBitmap,
        index: &SegmentIndex,
    ) -> Result<Option<EncodedColumn>> {
        let codes = match base.codes.has_order_of(index) {
            true => base.codes.clone(),
            false => Arc::new(base.codes.reorder_rows(index)),
        };
        if changed_rows.is_empty() {
            return Ok(Some(EncodedColumn { codes, lease: base.lease.clone() }));
        }
        Ok(self.read_keys(&[column], changed_rows.iter())?.remove(0).and_then(|keys| {
            let rows = changed_rows.iter().enumerate();
            let assigned =
                Vec::from_iter(rows.map(|(row, position)| (position, keys.get_key(row))));
            let codes = Arc::new(codes.assign_keys(&assigned)?);
            Some(EncodedColumn { codes, lease: keys.merge_leases(Some(&base.lease))? })
        }))
    }

    fn is_small_column(&self, column: &FilterColumn) -> bool {
        let SegmentRows::File(rows) = self.segment.get_rows() else { return true };
        let size = rows.file.column_sizes().get(column.column.column_index());
        size.is_none_or(|&size| size <= MAX_FILE_BYTES_PER_ROW * self.segment.row_count())
    }
}
