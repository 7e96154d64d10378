//! Immutable states of a table, and the cache that builds them from the log.

mod cache;
mod exclusion;
mod follower;
mod header;
mod heads;
mod loader;
mod peer_copy;
mod versions;

use std::cmp::Ordering;
use std::sync::Arc;

use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, FileId, FileRef, Result, SnapshotId, TableId, TableSchema};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub(crate) use self::cache::SnapshotCache;
pub use self::exclusion::{ExcludedRows, Exclusion};
pub(crate) use self::follower::OpenTables;
pub(crate) use self::header::PinnedHeader;
pub use self::heads::HeadSnapshots;
pub(crate) use self::versions::VersionBudget;
use crate::{Blocklist, DroppedBlobIndex, LogEntry, PatchEdit, PatchList, SegmentRef};

/// An entry that changes more segments than this is applied on a blocking thread.
const MAX_INLINE_CHANGE_COUNT: usize = 64;

/// One version of a table. Store it with [`PayloadFormat`](crate::PayloadFormat): serde omits the
/// patches, the bars, the value key and the dropped blobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// Names this state.
    pub id: SnapshotId,
    /// The schema at this version.
    pub schema: Arc<TableSchema>,
    /// The segments, sorted by file ID.
    pub segments: Vec<Arc<SegmentEntry>>,
    /// The totals of this version and the commit that created it.
    pub summary: VersionSummary,
    /// The IDs that are taken down.
    #[serde(skip)]
    pub blocklist: Arc<Blocklist>,
    /// The file of the key that encrypts new inline patch values. Older formats have none.
    #[serde(skip)]
    pub value_key: Option<FileRef>,
    /// The blobs in the segments' packs that no stored row references.
    #[serde(skip)]
    pub dropped_blobs: Arc<DroppedBlobIndex>,
    /// Set only by [`Self::exclude_rows`].
    #[serde(skip)]
    pub exclusion: Option<Exclusion>,
}

/// What is known about a version without loading its segment list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSummary {
    /// The [`LogEntry::operation`] of the commit.
    pub operation: String,
    /// The number of writes that share this version.
    pub write_count: u32,
    /// The number of rows that are not deleted.
    pub row_count: u64,
    /// The number of segments.
    pub segment_count: u64,
    /// The cluster clock at the commit. It never decreases from one version to the next.
    pub cluster_time_ms: u64,
    /// The committer's wall clock, or the previous version's time if that is later. It can only delay
    /// an expiry, by the cluster clock's skew.
    pub unix_time_ms: i64,
    /// The last version that removed a segment, a patch or a value key, or 0. Only older versions can
    /// hold garbage.
    pub last_removal_version: u64,
}

impl VersionSummary {
    /// Sets the time of a new version. `since` and `as_of` need times that never decrease.
    pub(crate) fn advance_unix_time(&mut self) {
        self.unix_time_ms = self.unix_time_ms.max(chrono::Utc::now().timestamp_millis());
    }
}

/// A segment, and what a snapshot changes about its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentEntry {
    /// The segment.
    pub segment: SegmentRef,
    /// The positions of the deleted rows. Versions derived from one another share the allocation
    /// until the positions change.
    pub deleted: Arc<RoaringBitmap>,
    /// The values that updates have changed. Every read of a narrow column must apply them.
    #[serde(skip)]
    pub patches: PatchList,
}

/// One segment in two snapshots, at least one of which has it.
pub(crate) type SegmentDiff<'a> = (Option<&'a Arc<SegmentEntry>>, Option<&'a Arc<SegmentEntry>>);

impl SegmentEntry {
    /// Returns the entry of a segment as it was written.
    pub fn new(segment: SegmentRef) -> Self {
        Self { segment, deleted: Arc::default(), patches: PatchList::default() }
    }

    /// Returns whether `other`, an entry of the same segment, deletes every row that this one does.
    pub(crate) fn is_deleted_subset(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.deleted, &other.deleted) || self.deleted.is_subset(&other.deleted)
    }

    /// Returns the number of rows that are not deleted.
    pub fn count_live_rows(&self) -> u64 {
        u64::from(self.segment.row_count) - self.deleted.len()
    }

    /// Returns the positions of the rows that are not deleted.
    pub fn list_live_positions(&self) -> RoaringBitmap {
        let mut positions = RoaringBitmap::new();
        positions.insert_range(0..self.segment.row_count);
        positions - &*self.deleted
    }
}

impl Snapshot {
    /// Returns version 1 of a table. `entry` must set the schema.
    pub fn create(table_id: TableId, entry: &LogEntry) -> Result<Self> {
        let Some(schema) = entry.schema.clone() else {
            return Err(Error::internal("the first log entry of a table has no schema"));
        };
        let id = SnapshotId { table_id, version: 0, commit_id: entry.commit_id };
        Self::create_empty(id, schema).into_next(entry)
    }

    /// Returns the next version. An `entry` that does not fit this version is `INTERNAL`.
    pub fn apply(&self, entry: &LogEntry) -> Result<Self> {
        self.clone().into_next(entry)
    }

    /// Refuses a decoded checkpoint that no sequence of log entries could have produced.
    pub(crate) fn validate_checkpoint(self) -> Result<Self> {
        let entries = || self.segments.iter();
        let is_consistent = self.id.version < u64::MAX
            && entries().is_sorted_by(|left, right| left.segment.file.id < right.segment.file.id)
            && entries().all(|entry| entry.deleted.max() < Some(entry.segment.row_count))
            && self.summary.row_count
                == entries().map(|entry| entry.count_live_rows()).sum::<u64>();
        if !is_consistent {
            let SnapshotId { table_id, version, .. } = self.id;
            return Err(Error::data_corrupted(format!(
                "the segment list of checkpoint {version} of table {table_id} is inconsistent"
            )));
        }
        Ok(self)
    }

    /// Returns the snapshot without its segments. It is no version of the table.
    pub(crate) fn remove_segments(&self) -> Self {
        let summary = VersionSummary { row_count: 0, segment_count: 0, ..self.summary.clone() };
        Self { segments: Vec::new(), summary, ..self.clone() }
    }

    /// Returns a snapshot with only the ID, the schema and the sorted `segments`. It is no version of
    /// the table.
    pub(crate) fn select_segments(&self, segments: Vec<Arc<SegmentEntry>>) -> Self {
        let summary = VersionSummary {
            row_count: segments.iter().map(|entry| entry.count_live_rows()).sum(),
            segment_count: segments.len() as u64,
            ..VersionSummary::default()
        };
        Self { segments, summary, ..Self::create_empty(self.id, self.schema.clone()) }
    }

    fn create_empty(id: SnapshotId, schema: Arc<TableSchema>) -> Self {
        Self {
            id,
            schema,
            segments: Vec::new(),
            summary: VersionSummary::default(),
            blocklist: Arc::default(),
            value_key: None,
            dropped_blobs: Arc::default(),
            exclusion: None,
        }
    }

    /// Returns the entry of the segment whose file is `segment_id`.
    pub fn find_segment(&self, segment_id: FileId) -> Option<&Arc<SegmentEntry>> {
        self.search_segment(segment_id).ok().map(|index| &self.segments[index])
    }

    /// Like [`Self::find_segment`], but an absent segment is `INTERNAL`.
    pub fn get_segment(&self, segment_id: FileId) -> Result<&Arc<SegmentEntry>> {
        self.find_segment(segment_id).ok_or_else(|| {
            Error::internal(format!("segment {segment_id} is not in version {}", self.id.version))
        })
    }

    /// Returns the [`SegmentRef`] of every segment, sorted by file ID.
    pub fn list_segments(&self) -> Vec<SegmentRef> {
        self.segments.iter().map(|entry| entry.segment).collect()
    }

    /// Iterates over the segments whose entry here is not shared with `other`. A shared entry costs
    /// one pointer comparison.
    pub fn diff_segments<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = SegmentDiff<'a>> {
        let (mut left, mut right) = (&self.segments[..], &other.segments[..]);
        std::iter::from_fn(move || {
            let shared_count =
                left.iter().zip(right).take_while(|(left, right)| Arc::ptr_eq(left, right)).count();
            (left, right) = (&left[shared_count..], &right[shared_count..]);
            let order = match (left.first(), right.first()) {
                (None, None) => return None,
                (Some(left), Some(right)) => left.segment.file.id.cmp(&right.segment.file.id),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            let old = if order.is_le() { left.split_off_first() } else { None };
            Some((old, if order.is_ge() { right.split_off_first() } else { None }))
        })
    }

    /// Iterates over the patch, key, bar and index files, with repetitions.
    pub fn list_auxiliary_files(&self) -> impl Iterator<Item = FileRef> {
        self.segments
            .iter()
            .flat_map(|entry| entry.patches.list_files())
            .chain(self.blocklist.list_files())
            .chain(self.value_key)
            .chain(self.dropped_blobs.list_files())
    }

    /// Fails with `SNAPSHOT_EXPIRED` if `expected` names this version in another history.
    pub(crate) fn check_id(&self, expected: SnapshotId) -> Result<()> {
        if self.id == expected {
            return Ok(());
        }
        Err(Error::snapshot_expired(format!(
            "version {} of table {} is commit {}, not commit {}: the catalog's history changed",
            expected.version, expected.table_id, self.id.commit_id, expected.commit_id
        )))
    }

    /// Like [`Self::apply`], but safe to call on a runtime worker. Returns `entry` too.
    pub(crate) async fn apply_without_blocking(&self, entry: LogEntry) -> Result<(Self, LogEntry)> {
        let change_count = entry.count_changes();
        let base = self.clone();
        let apply_entry = move || Ok((base.into_next(&entry)?, entry));
        run_computation(change_count > MAX_INLINE_CHANGE_COUNT, apply_entry).await
    }

    /// Like [`Self::apply`], but without copying the segment list.
    fn into_next(mut self, entry: &LogEntry) -> Result<Self> {
        self.id.version += 1;
        self.id.commit_id = entry.commit_id;
        if let Some(schema) = &entry.schema {
            self.schema = schema.clone();
        }
        for &segment_id in &entry.removed_segments {
            let removed = self.segments.remove(self.get_segment_index(segment_id)?);
            self.summary.row_count -= removed.count_live_rows();
            self.summary.last_removal_version = self.id.version;
            if removed.segment.blob_bytes > 0 && entry.dropped_blobs.is_none() {
                self.dropped_blobs = Arc::default();
            }
        }
        if let Some(edit) = &entry.dropped_blobs {
            self.dropped_blobs = Arc::new(self.dropped_blobs.apply_edit(edit));
        }
        for &segment in &entry.added_segments {
            let Err(index) = self.search_segment(segment.file.id) else {
                return Err(self.create_entry_error(segment.file.id, "is already present"));
            };
            self.segments.insert(index, Arc::new(SegmentEntry::new(segment)));
            self.summary.row_count += u64::from(segment.row_count);
        }
        for (segment_id, positions) in &entry.deleted_rows {
            self.delete_rows(*segment_id, positions)?;
        }
        for edit in &entry.patch_edits {
            self.edit_patches(edit)?;
        }
        if !entry.blocklist_edits.is_empty() {
            let blocklist =
                self.blocklist.apply_edits(&entry.blocklist_edits).ok_or_else(|| {
                    Error::internal(format!("log entry {} compacts absent bars", self.id.version))
                })?;
            self.blocklist = Arc::new(blocklist);
        }
        if let Some(file) = entry.value_key
            && self.value_key.replace(file).is_some()
        {
            self.summary.last_removal_version = self.id.version;
        }
        self.summary.operation.clone_from(&entry.operation);
        self.summary.write_count = entry.write_count;
        self.summary.segment_count = self.segments.len() as u64;
        Ok(self)
    }

    fn delete_rows(&mut self, segment_id: FileId, positions: &RoaringBitmap) -> Result<()> {
        let index = self.get_segment_index(segment_id)?;
        let entry = &mut self.segments[index];
        if positions.max() >= Some(entry.segment.row_count) {
            return Err(self.create_entry_error(segment_id, "lacks a deleted position"));
        }
        let new_deletion_count = positions.difference_len(&entry.deleted);
        if new_deletion_count > 0 {
            self.summary.row_count -= new_deletion_count;
            *Arc::make_mut(&mut Arc::make_mut(entry).deleted) |= positions;
        }
        Ok(())
    }

    pub(crate) fn edit_patches(&mut self, edit: &PatchEdit) -> Result<()> {
        let index = self.get_segment_index(edit.segment_id)?;
        let (entry, schema) = (&self.segments[index], &self.schema);
        let is_valid = edit.kept_count <= entry.patches.len()
            && edit.added.iter().all(|patch| {
                patch.positions.max() < Some(entry.segment.row_count)
                    && patch
                        .columns
                        .iter()
                        .all(|&column| crate::patch::is_patchable(schema, column))
            });
        if !is_valid {
            return Err(self.create_entry_error(edit.segment_id, "does not fit its patches"));
        }
        if edit.kept_count < entry.patches.len() {
            self.summary.last_removal_version = self.id.version;
        }
        let patches = entry.patches[..edit.kept_count].iter().chain(&edit.added).cloned().collect();
        Arc::make_mut(&mut self.segments[index]).patches = patches;
        Ok(())
    }

    fn search_segment(&self, segment_id: FileId) -> Result<usize, usize> {
        self.segments.binary_search_by_key(&segment_id, |entry| entry.segment.file.id)
    }

    fn get_segment_index(&self, segment_id: FileId) -> Result<usize> {
        self.search_segment(segment_id)
            .map_err(|_| self.create_entry_error(segment_id, "is absent"))
    }

    fn create_entry_error(&self, segment_id: FileId, problem: &str) -> Error {
        let SnapshotId { table_id, version, .. } = self.id;
        Error::internal(format!(
            "log entry {version} of table {table_id} is invalid: segment {segment_id} {problem}"
        ))
    }
}
