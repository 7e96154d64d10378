//! The versions of a table that a backup holds, as its keys describe them.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use pinrank_catalog::KeyRange;
use pinrank_core::api::TagInfo;
use pinrank_core::{Error, FileId, FileRef, IdType, Result, TableId};
use pinrank_storage::{ArchivedKeys, Storage};

use crate::keys::{TableKeys, format_head_key};
use crate::log::{LogRecord, TableState};
use crate::segment::read_pack_lists;
use crate::{LogEntry, SegmentRef, Snapshot, Tables};

const CONCURRENT_READ_COUNT: usize = 16;

/// It has no index of dropped blobs, whose files name packs and so do not survive their renaming.
pub(super) struct SavedTable {
    /// Has only the keys of the backup.
    pub tables: Tables,
    pub table_id: TableId,
    pub state: TableState,
    pub tags: Vec<TagInfo>,
    pub base_version: u64,
    /// The base version, unless it is 0, and the tagged ones before it, oldest first.
    pub checkpoints: Vec<Snapshot>,
    /// All later versions.
    pub log: Vec<(LogRecord, LogEntry)>,
    pub segments: BTreeMap<FileId, SegmentRef>,
    /// The patch, key, bar and history files.
    pub auxiliary_files: BTreeSet<FileRef>,
    /// The files of `checkpoints` and `log`.
    metadata_files: Vec<FileRef>,
}

/// Reads the keys of the table, without the request records of imports, which expire.
pub(super) async fn read_keys(tables: &Tables, name: &str, id: TableId) -> Result<ArchivedKeys> {
    let keys = TableKeys(id);
    let mut ranges = keys.list_metadata_ranges().to_vec();
    ranges.extend([keys.log_range(0..=u64::MAX), KeyRange::prefix(keys.import_progress_prefix())]);
    ranges.extend([format_head_key(name)?, keys.lineage_key()].map(KeyRange::key));
    ArchivedKeys::read(tables.catalog(), ranges).await
}

impl SavedTable {
    /// Returns the type of the row IDs, which no version changes.
    pub fn get_id_type(&self) -> Result<IdType> {
        let schemas = self.log.iter().filter_map(|(_, entry)| entry.schema.as_ref());
        let mut schemas = self.checkpoints.iter().map(|snapshot| &snapshot.schema).chain(schemas);
        Ok(schemas
            .next()
            .ok_or_else(|| Error::data_corrupted("the table has no schema"))?
            .id_type())
    }

    /// `storage` has the files that `keys` name. `cluster` only provides the clock.
    pub async fn load(
        cluster: &Tables,
        storage: Storage,
        table_id: TableId,
        keys: &ArchivedKeys,
    ) -> Result<Self> {
        let tables = Tables::new(keys.load_catalog().await?, storage, cluster.clock().clone());
        let table_log = tables.open_log(table_id);
        let (state, _) = table_log.read_state().await?;
        let (view, tags) = tokio::try_join!(table_log.read_view(), tables.read_tags(table_id))?;
        let base_version = view.collector.base_version;
        let (mut checkpoints, mut metadata_files) = (Vec::new(), Vec::new());
        for (&version, _) in view.checkpoints.range(..=base_version) {
            if (version == base_version || tags.iter().any(|tag| tag.version == version))
                && let Some(record) =
                    table_log.read_checkpoints(&view, [version]).try_next().await?
            {
                let mut snapshot = record.read_snapshot(tables.storage()).await?;
                snapshot.dropped_blobs = Default::default();
                metadata_files.extend(record.list_base_files().chain(record.payload.get_file()));
                checkpoints.push(snapshot);
            }
        }
        let storage = tables.storage();
        let reads = (table_log.read_records(base_version + 1..=view.head_version, None))
            .map_ok(|record| async move {
                let entry = record.payload.read(storage).await?;
                Ok((record, LogEntry { dropped_blobs: None, ..entry }))
            })
            .try_buffered(CONCURRENT_READ_COUNT);
        let log: Vec<_> = reads.boxed().try_collect().await?;
        metadata_files.extend(log.iter().filter_map(|(record, _)| record.payload.get_file()));
        let mut table = Self {
            tables,
            table_id,
            state,
            tags,
            base_version,
            checkpoints,
            log,
            segments: BTreeMap::new(),
            auxiliary_files: BTreeSet::new(),
            metadata_files,
        };
        table.update_data_files().await?;
        Ok(table)
    }

    /// Removes the versions before `first_version` that have no tag, and the data files that only they
    /// need. The history must be indexed up to that version.
    pub async fn omit_earlier_versions(&mut self, first_version: u64) -> Result<()> {
        if first_version <= self.base_version {
            return Ok(());
        }
        let is_tagged = |version| self.tags.iter().any(|tag| tag.version == version);
        let (mut snapshot, mut entries) = (self.checkpoints.last().cloned(), Vec::new());
        self.checkpoints.retain(|checkpoint| is_tagged(checkpoint.id.version));
        let omitted_count = self.log.partition_point(|it| it.0.id.version <= first_version);
        for (LogRecord { id, summary, .. }, entry) in self.log.drain(..omitted_count) {
            entries.push((entry, summary));
            if id.version == first_version || is_tagged(id.version) {
                let entries = std::mem::take(&mut entries);
                snapshot = Snapshot::replay_entries(self.table_id, snapshot, entries).await?;
                self.checkpoints.extend(snapshot.clone().map(|it| Snapshot { id, ..it }));
            }
        }
        (self.base_version, self.state.floor) =
            (first_version, self.state.floor.max(first_version));
        self.update_data_files().await
    }

    /// Sets `segments` and `auxiliary_files` to those of `checkpoints` and `log`.
    async fn update_data_files(&mut self) -> Result<()> {
        let mut files = BTreeSet::from_iter(self.tables.list_history_files(self.table_id).await?);
        let mut segments = Vec::new();
        for snapshot in &self.checkpoints {
            segments.extend(snapshot.list_segments());
            files.extend(snapshot.list_auxiliary_files());
        }
        for (_, entry) in &self.log {
            segments.extend(entry.added_segments.iter().cloned());
            files.extend(entry.list_auxiliary_files());
        }
        self.segments = segments.into_iter().map(|segment| (segment.file.id, segment)).collect();
        self.auxiliary_files = files;
        Ok(())
    }

    /// Lists all files but the packs.
    pub fn list_files(&self) -> Vec<FileRef> {
        let segments = self.segments.values();
        let files =
            segments.flat_map(|segment| segment.pack_list.into_iter().chain([segment.file]));
        let other_files = self.metadata_files.iter().chain(&self.auxiliary_files).copied();
        Vec::from_iter(other_files.chain(files))
    }

    /// Replays the log.
    pub async fn build_head(&self) -> Result<Snapshot> {
        let entries =
            self.log.iter().map(|(record, entry)| (entry.clone(), record.summary.clone()));
        let (table_id, base) = (self.table_id, self.checkpoints.last().cloned());
        let head = Snapshot::replay_entries(table_id, base, entries.collect()).await?;
        head.ok_or_else(|| Error::data_corrupted(format!("table {table_id} has no version")))
    }
}

/// Returns the packs of each of `segments`.
pub(super) async fn read_packs(
    storage: &Storage,
    segments: Vec<SegmentRef>,
) -> Result<BTreeMap<FileId, Vec<FileRef>>> {
    let lists = read_pack_lists(storage, segments).map(|(segment, usages)| {
        Ok((segment.file.id, usages?.iter().map(|usage| usage.pack).collect()))
    });
    lists.try_collect().await
}
