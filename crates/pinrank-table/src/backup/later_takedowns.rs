//! The takedowns that followed a backup, and the commit that applies them to its restore.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use futures::TryStreamExt;
use pinrank_core::api::{BackupInfo, ChangeType, Lineage, RelatedTable};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, Result, RowIds};
use pinrank_rpc::Request;
use pinrank_storage::BackupLocation;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::feed::{TakedownObject, parse_versions, read_dropped_takedowns, read_live_takedowns};
use super::saved_table::SavedTable;
use super::series::{Series, TAKEDOWNS};
use super::tasks::process_files;
use crate::history::{ChangedRows, WriteRecord};
use crate::{
    BlocklistChange, BlocklistEdit, BlocklistEntry, BlocklistRecord, LogEntry, Segment, SegmentRef,
    Snapshot, TableWriter, Tables,
};

const OPERATION: &str = "take_down";

pub(super) struct LaterTakedowns {
    /// Ascending by ID, with one for each.
    pub records: Vec<BlocklistRecord>,
    /// They include every takedown that was acknowledged before this time.
    pub time: DateTime<Utc>,
    /// Whether the backup may hold rows that were erased.
    pub has_erasure: bool,
    /// The tables whose takedowns they include.
    pub lineage: Lineage,
}

/// Finds the positions of `ids` in `segments`, which no table names yet.
#[derive(Serialize, Deserialize)]
pub(super) struct FindRows {
    segments: Vec<SegmentRef>,
    /// Ascending and unique.
    ids: RowIds,
}

impl Request for FindRows {
    const METHOD: &'static str = "backup.find_rows";
    const IS_BULK: bool = true;
    type Response = Vec<(FileId, RoaringBitmap)>;
}

impl FindRows {
    pub async fn run(self, tables: Tables) -> Result<Vec<(FileId, RoaringBitmap)>> {
        let (storage, ids) = (tables.storage(), &self.ids);
        let find_rows = |reference: SegmentRef| async move {
            let (segment, ids) = (Segment::load(storage, &reference).await?, ids.clone());
            run_blocking(move || Ok((reference.file.id, segment.find_ids(&ids)))).await
        };
        process_files(self.segments, |segment| segment.file.length, find_rows).await
    }
}

/// Returns the bars that the series has from after `backup`, and a version through which they are complete.
async fn read_sent_takedowns(
    series: &Series,
    backup: &BackupInfo,
    history_id: Option<u64>,
) -> Result<(Vec<BlocklistRecord>, u64)> {
    let last_version = series.read_progress().await?.takedown_version;
    let objects = series.list_objects(TAKEDOWNS).await?.into_iter().filter(|(name, time)| {
        *time >= backup.created_at
            || parse_versions(name).is_some_and(|(_, last)| last > backup.version)
    });
    let names = objects.map(|(name, _)| name).collect();
    let mut objects = series.read_records::<TakedownObject>(TAKEDOWNS, names).await?;
    objects.sort_by_key(|(name, _)| parse_versions(name));
    let (mut records, mut version) = (Vec::new(), backup.version);
    for (name, object) in objects {
        if let Some((_, last)) = parse_versions(&name).filter(|(after, _)| *after <= version) {
            version = version.max(last);
        }
        // After a rollback of the catalog, a later takedown can have an earlier version.
        let is_later = object.history_id != history_id && object.time >= backup.created_at;
        records.extend(
            object.records.into_iter().filter(|record| is_later || record.version > backup.version),
        );
    }
    if version < last_version {
        return Err(series.create_missing_error(&format!("the takedowns after version {version}")));
    }
    Ok((records, version))
}

/// Returns the bars after `version` of a table of this cluster, and the version of its last erasure.
async fn read_local_takedowns(
    tables: &Tables,
    RelatedTable { table: name, table_id, .. }: &RelatedTable,
    version: u64,
) -> Result<(Vec<BlocklistRecord>, u64)> {
    if let Some(takedowns) = read_live_takedowns(tables, name, *table_id, version).await? {
        return Ok(takedowns);
    }
    let erasures = tables.list_erasures(name).await?.into_iter();
    let erasures = erasures.filter(|erasure| erasure.table_id == *table_id);
    let erasure_version = erasures.map(|erasure| erasure.version).max().unwrap_or(0);
    Ok((read_dropped_takedowns(tables, name, *table_id, version).await?, erasure_version))
}

/// Returns the bars after `version` that `series` holds, and the version of its last erasure.
async fn read_saved_takedowns(
    tables: &Tables,
    series: &Series,
    version: u64,
) -> Result<(Vec<BlocklistRecord>, u64)> {
    let mut records = Vec::new();
    if let Some(backup) = series.list_backups().await?.first() {
        let manifest = series.read_manifest(&backup.backup_id).await?;
        records = read_sent_takedowns(series, backup, manifest.history_id).await?.0;
        if backup.version > version {
            let copies = series.location.open_storage(tables.catalog().clone());
            let table = SavedTable::load(tables, copies, series.table_id, &manifest.keys).await?;
            let head = table.build_head().await?;
            let blocklist = table.tables.open_blocklist(&head.blocklist).await?;
            records.extend(blocklist.list_records_since(version + 1).await?);
        }
    } else {
        // The first backup of a series can take days, during which it receives takedowns.
        let names = series.list_names(TAKEDOWNS).await?;
        let objects = series.read_records::<TakedownObject>(TAKEDOWNS, names).await?;
        records.extend(objects.into_iter().flat_map(|(_, object)| object.records));
    }
    records.retain(|record| record.version > version);
    let progress = series.find_progress().await?;
    Ok((records, progress.map_or(0, |progress| progress.last_erasure_version)))
}

impl TableWriter {
    /// Reads those of the backup's table and of its related tables, at `root` and in this cluster.
    pub(super) async fn read_later_takedowns(
        &self,
        root: &BackupLocation,
        series: &Series,
        backup: &BackupInfo,
        history_id: Option<u64>,
        table: &SavedTable,
    ) -> Result<LaterTakedowns> {
        let (tables, start_time) = (&self.context.tables, Utc::now());
        // The copy of the files may have taken days.
        let mut backups = series.list_backups().await?.into_iter();
        let backup = (backups.find(|info| info.backup_id == backup.backup_id))
            .ok_or_else(|| series.create_missing_error("the backup, which was pruned meanwhile"))?;
        let (mut records, sent_version) = read_sent_takedowns(series, &backup, history_id).await?;
        let (mut time, mut has_erasure) = (backup.takedowns_until, backup.may_hold_erased_rows);
        let mut lineage = table.tables.read_lineage((&series.table[..]).into()).await?;
        lineage.sources.insert(series.table_id, sent_version);

        let has_same_history = tables.storage().read_history_id().await? == history_id;
        let (sources, id_type) = (lineage.sources.clone(), table.get_id_type()?);
        let mut related_tables =
            tables.list_related_tables(&Vec::from_iter(sources.keys().copied())).await?;
        let local_table_count = related_tables.len();
        let mut related_series = Series::list(root).await?;
        related_series.retain(|other| {
            let mut table_ids = other.origin.lineage.sources.keys().chain([&other.table_id]);
            other.table_id != series.table_id && table_ids.any(|id| sources.contains_key(id))
        });
        related_tables.extend(related_series.iter().map(|other| RelatedTable {
            table: other.table.clone(),
            table_id: other.table_id,
            is_dropped: false,
            lineage: other.origin.lineage.clone(),
            gap: None,
        }));
        for (index, related) in related_tables.iter().enumerate() {
            let table_id = related.table_id;
            let version = match table_id == series.table_id {
                true if has_same_history => backup.version,
                true => 0,
                false => related.get_covered_version(&sources, &related_tables),
            };
            let (later, erasure_version) = match index.checked_sub(local_table_count) {
                None => read_local_takedowns(tables, related, version).await?,
                Some(index) => {
                    read_saved_takedowns(tables, &related_series[index], version).await?
                }
            };
            has_erasure |= erasure_version > version;
            let covered_version = lineage.sources.entry(table_id).or_default();
            *covered_version = later
                .iter()
                .map(|record| record.version)
                .fold(version.max(*covered_version), u64::max);
            time = if table_id == series.table_id { start_time } else { time };
            records.extend(later.into_iter().filter_map(|record| {
                Some(BlocklistRecord { id: record.id.as_ref().convert_by_text(id_type)?, ..record })
            }));
        }
        records.sort_by_key(|record| (record.id.clone(), record.version));
        records.dedup_by(|left, right| left.id == right.id);
        Ok(LaterTakedowns { records, time, has_erasure, lineage })
    }

    /// Returns the entry and the history that apply `takedowns` to `head`, with one write for each reason.
    pub(super) async fn create_takedown_commit(
        &self,
        head: &Snapshot,
        takedowns: &LaterTakedowns,
    ) -> Result<(LogEntry, Vec<WriteRecord>)> {
        let (mut entry, version) = (LogEntry::new(OPERATION), head.id.version + 1);
        let ids = RowIds::from_iter(takedowns.records.iter().map(|record| &record.id));
        let segments = if ids.is_empty() { Vec::new() } else { head.list_segments() };
        let tasks = self.split_tasks(segments, |segment| segment.file.length).into_iter();
        let tasks = tasks.map(|segments| FindRows { segments, ids: ids.clone() });
        entry.deleted_rows = self.run_tasks(tasks).try_concat().await?;
        entry.deleted_rows.retain(|(_, positions)| !positions.is_empty());

        let (mut ids_by_reason, mut writes) = (BTreeMap::<&str, Vec<_>>::new(), Vec::new());
        for record in &takedowns.records {
            ids_by_reason.entry(&record.reason).or_default().push(&record.id);
        }
        for (sequence, (reason, ids)) in (0..).zip(ids_by_reason) {
            let (operation, reason, mut rows) =
                (OPERATION.to_owned(), reason.to_owned(), ChangedRows::default());
            let ids = RowIds::from_iter(ids);
            rows.add_ids(ChangeType::TakeDown, ids.clone());
            let change = BlocklistChange {
                ids,
                entry: Some(BlocklistEntry { version, reason: reason.clone() }),
            };
            entry.blocklist_edits.push(BlocklistEdit::Append(change.into()));
            writes.push(WriteRecord {
                sequence,
                operation,
                token_id: self.get_token_id(),
                reason,
                rows,
            });
        }
        entry.write_count = writes.len().max(1) as u32;
        entry
            .blocklist_edits
            .extend(takedowns.has_erasure.then_some(BlocklistEdit::MarkErasure { version }));
        Ok((entry, writes))
    }
}
