//! Creates a backup in passes. Each reads the table's keys, and copies the files that the series lacks.
//!
//! A pass fails if one of its files is collected meanwhile. The next copies only the difference, so
//! a backup of days needs no lease, and delays neither collections nor erasures.

use std::collections::{BTreeSet, HashSet};

use chrono::Utc;
use futures::TryStreamExt;
use pinrank_catalog::Revision;
use pinrank_core::api::{BackupInfo, CreateBackup, CreatedBackup, ErasureStatus};
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result, TableId};
use pinrank_storage::BackupLocation;
use serde::{Deserialize, Serialize};

use super::copying::{CopyFiles, CopyOutcome, CopyReport, format_receipt_prefix};
use super::feed::{Feed, SendMode};
use super::prune::read_prune_revision;
use super::references::VerificationTasks;
use super::request::BackupRequest;
use super::saved_table::{SavedTable, read_keys, read_packs};
use super::series::{Manifest, RECEIPTS, SUMMARIES, Series, Summary};
use crate::{Snapshot, TableSelector, TableWriter};

/// From this pass on, a pin keeps the retained versions, so that a busy table's backup ends.
const FIRST_PINNED_PASS: usize = 3;
const MAX_PASS_COUNT: usize = 8;
/// A pass ends early after this many tasks with an unreadable file, because each may take a timeout.
const MAX_FAILED_TASK_COUNT: usize = 32;
const MAX_DESCRIBED_OBJECT_COUNT: usize = 20;

/// The state of one call. Each field is set once, in this order.
#[derive(Default, Serialize, Deserialize)]
struct CreationState {
    feed: Option<Feed>,
    /// As JSON, because a record cannot decode the flattened fields of [`CreatedBackup`].
    result: Option<String>,
}

/// One call of `create_backup`.
struct BackupJob<'a> {
    writer: &'a TableWriter,
    feed: Feed,
    root: BackupLocation,
    series: Series,
    trusts_earlier_copies: bool,
    /// Earlier versions without a tag are omitted, because one of them has lost a file.
    first_version: u64,
    /// As of the start of the pass.
    prune_revision: Revision,
    /// The files that the workers have found intact or have copied during this call.
    stored_ids: HashSet<FileId>,
    /// The segments whose referenced objects they have verified.
    verified_segment_ids: HashSet<FileId>,
    copied_files: Vec<FileRef>,
    damaged_objects: BTreeSet<String>,
}

/// Why a pass has ended without a backup.
enum PassError {
    /// The next pass may not need what has failed.
    Outdated(Error),
    Fatal(Error),
}

impl From<Error> for PassError {
    fn from(error: Error) -> Self {
        Self::Fatal(error)
    }
}

impl TableWriter {
    /// Returns once a new backup is complete. A repeat continues a cancelled or failed call.
    pub async fn create_backup(
        &self,
        table: TableSelector<'_>,
        mut action: CreateBackup,
    ) -> Result<CreatedBackup> {
        let tables = &self.context.tables;
        tables.require_backup_support().await?;
        let request_id = action.request_id.take();
        let request = BackupRequest::new(&action, request_id.as_deref());
        let decode_result =
            |json: String| serde_json::from_str(&json).map_err(Error::data_corrupted);
        let open_root = || tables.storage().open_backup_location(&action.url, true);
        let feed = loop {
            match request.read_state(tables).await? {
                (CreationState { result: Some(json), .. }, _) => return decode_result(json),
                (CreationState { feed: Some(feed), .. }, _) => break feed.reload(tables).await?,
                (_, revision) => {
                    let table_id = tables.read_selected_head(table).await?.table_id;
                    let (table, root) =
                        (TableSelector::with_id(table.name, table_id), open_root().await?);
                    let condition = request.compare_revision(revision);
                    if let Some(feed) = Feed::open(tables, table, &root, condition).await? {
                        request
                            .set_once(tables, |it: &mut CreationState| &mut it.feed, feed)
                            .await?;
                    }
                }
            }
        };
        let (table_id, root) = (feed.table_id, open_root().await?);
        let mut job = BackupJob {
            writer: self,
            series: Series::open(tables.storage(), &feed.address).await?,
            feed,
            root,
            trusts_earlier_copies: !action.verify,
            first_version: 0,
            prune_revision: 0,
            stored_ids: HashSet::new(),
            verified_segment_ids: HashSet::new(),
            copied_files: Vec::new(),
            damaged_objects: BTreeSet::new(),
        };
        let mut pass_number = 0;
        let backup = loop {
            pass_number += 1;
            let _protection = match pass_number >= FIRST_PINNED_PASS {
                true => Some(tables.register_pin(table_id, 0).await?),
                false => None,
            };
            match Box::pin(job.run_pass()).await {
                Ok(backup) => break backup,
                Err(PassError::Outdated(error)) if pass_number < MAX_PASS_COUNT => {
                    tracing::info!(table.name, %error, "repeating the pass of a backup");
                    if error.code == ErrorCode::DataCorrupted
                        && tables.storage().may_have_lost_files().await?
                    {
                        let table = TableSelector::with_id(table.name, table_id);
                        let version = tables.read_selected_head(table).await?.version;
                        Box::pin(tables.index_history(table_id, version)).await?;
                        tracing::warn!(table.name, version, %error, "a backup omits earlier versions");
                        job.first_version = version;
                    }
                }
                Err(PassError::Outdated(error) | PassError::Fatal(error)) => return Err(error),
            }
        };
        job.series.delete_receipts().await?;
        let result = CreatedBackup {
            backup,
            copied_file_count: job.copied_files.len() as u64,
            copied_bytes: job.copied_files.iter().map(|file| file.length).sum(),
            damaged_object_count: job.damaged_objects.len() as u64,
            damaged_objects: job
                .damaged_objects
                .into_iter()
                .take(MAX_DESCRIBED_OBJECT_COUNT)
                .collect(),
        };
        let json = serde_json::to_string(&result).map_err(Error::internal)?;
        decode_result(
            request.set_once(tables, |it: &mut CreationState| &mut it.result, json).await?,
        )
    }
}

impl BackupJob<'_> {
    async fn run_pass(&mut self) -> Result<BackupInfo, PassError> {
        let (tables, table_id) = (&self.writer.context.tables, self.series.table_id);
        self.prune_revision = read_prune_revision(tables, &self.feed, &self.series).await?;
        let previous = self.read_previous_manifest().await?;
        let erasures = tables.list_erasures(&self.series.table).await?;
        let created_at = Utc::now();
        let sequence = self.series.create_sequence(&self.root, created_at).await?;
        let keys = read_keys(tables, &self.series.table, table_id).await?;
        let table = SavedTable::load(tables, tables.storage().clone(), table_id, &keys).await;
        let mut table = table.map_err(|error| match error.code {
            ErrorCode::NotFound => PassError::Fatal(error),
            _ => PassError::Outdated(error),
        })?;
        // The metadata of the omitted versions is copied, so they count for erasures.
        let floor = table.state.floor;
        table.omit_earlier_versions(self.first_version).await?;
        let head = table.build_head().await?;

        let files = self.list_missing_files(&table, previous.as_ref()).await?;
        self.copy_files(files).await?;
        self.verify_objects(&table, &head, previous.as_ref()).await?;

        // A recovery that lacked this version would give its number to later takedowns.
        tables.storage().archive_revision(keys.revision).await?;
        let progress =
            self.feed.reload(tables).await?.send_takedowns(tables, SendMode::Forced).await?;
        let erased_version = find_erased_version(&erasures, table_id, &head, floor);
        let summary = Summary {
            sequence: Some(sequence),
            incarnation_id: tables.storage().read_writer_id().await?,
            version: head.id.version,
            created_at,
            row_count: head.summary.row_count,
            erased_version,
            erased_branch_versions: (progress.lineage.as_ref())
                .map(|lineage| lineage.list_own_versions(table_id, erased_version)),
            last_erasure_version: head.blocklist.erasure_marks.last_version,
        };
        let manifest = Manifest {
            // It is read after the keys, so none has a later format.
            format_level: Some(tables.catalog().read_format_level().await?),
            keys,
            history_id: tables.storage().read_history_id().await?,
            segments: table.segments.values().cloned().collect(),
            files: table.list_files(),
            first_version: self.first_version,
        };
        // A backup would replace another of the same second that has the same suffix.
        let id = format!("{}-{:016x}", created_at.format("%Y%m%dT%H%M%SZ"), rand::random::<u64>());
        // A prune that starts later sees the manifest, and one that starts after the summary keeps it.
        self.series.write_manifest(&id, manifest).await?;
        self.check_not_pruned().await?;
        self.series.write_record(SUMMARIES, &id, &summary).await?;
        self.check_not_pruned().await?;
        Ok(self.series.describe_backup(id, &summary, &progress))
    }

    async fn check_not_pruned(&self) -> Result<(), PassError> {
        let tables = &self.writer.context.tables;
        if read_prune_revision(tables, &self.feed, &self.series).await? == self.prune_revision {
            return Ok(());
        }
        Err(PassError::Outdated(Error::conflict("the location was pruned during the backup")))
    }

    /// Returns that of the newest backup, if its files can be assumed to be intact.
    async fn read_previous_manifest(&self) -> Result<Option<Manifest>> {
        if !self.trusts_earlier_copies {
            return Ok(None);
        }
        let Some(newest) = self.series.list_backups().await?.into_iter().next() else {
            return Ok(None);
        };
        match self.series.read_manifest(&newest.backup_id).await {
            Err(error) if error.code == ErrorCode::DataCorrupted => Ok(None),
            manifest => manifest.map(Some),
        }
    }

    /// It reads the pack lists of only the segments that were added or removed since `previous`.
    async fn list_missing_files(
        &self,
        table: &SavedTable,
        previous: Option<&Manifest>,
    ) -> Result<Vec<FileRef>, PassError> {
        let tables = &self.writer.context.tables;
        let mut known_ids = HashSet::<FileId>::new();
        if let Some(previous) = previous {
            let mut removed = previous.segments.clone();
            removed.retain(|segment| !table.segments.contains_key(&segment.file.id));
            let copies = self.series.location.open_storage(tables.catalog().clone());
            // Without these lists, the workers read the copies of the packs again.
            let packs = read_packs(&copies, removed).await.unwrap_or_default();
            known_ids.extend(packs.values().flatten().chain(&previous.files).map(|file| file.id));
        }
        let mut added = Vec::from_iter(table.segments.values().cloned());
        added.retain(|segment| !known_ids.contains(&segment.file.id));
        let packs = read_packs(tables.storage(), added).await.map_err(PassError::Outdated)?;
        if self.trusts_earlier_copies {
            let (mut names, prefix) =
                tokio::try_join!(self.series.list_names(RECEIPTS), format_receipt_prefix(tables))?;
            names.retain(|name| name.starts_with(&prefix));
            // The same holds for damaged receipts.
            let receipts = self.series.read_records::<Vec<FileId>>(RECEIPTS, names).await;
            known_ids.extend(receipts.into_iter().flatten().flat_map(|(_, file_ids)| file_ids));
        }
        // The metadata is first, because it is collected soonest.
        let mut files = table.list_files();
        files.extend(packs.into_values().flatten());
        files.retain(|file| !self.stored_ids.contains(&file.id) && known_ids.insert(file.id));
        Ok(files)
    }

    async fn copy_files(&mut self, files: Vec<FileRef>) -> Result<(), PassError> {
        let byte_count: u64 = files.iter().map(|file| file.length).sum();
        tracing::info!(self.series.table, file_count = files.len(), byte_count, "copying a backup");
        let tasks = self.writer.split_tasks(files, |file| file.length).into_iter();
        let series = &self.series.address;
        let mut reports =
            self.writer.run_tasks(tasks.map(|files| CopyFiles { series: series.clone(), files }));
        let mut errors = Vec::new();
        while errors.len() < MAX_FAILED_TASK_COUNT
            && let Some(CopyReport(outcomes)) = reports.try_next().await?
        {
            let mut last_error = None;
            for (file, outcome) in outcomes {
                self.copied_files.extend(matches!(outcome, CopyOutcome::Copied).then_some(file));
                match outcome {
                    CopyOutcome::Unreadable(error) => last_error = Some(error),
                    _ => self.stored_ids.extend([file.id]),
                }
            }
            errors.extend(last_error);
        }
        errors.pop().map_or(Ok(()), |error| Err(PassError::Outdated(error)))
    }

    async fn verify_objects(
        &mut self,
        table: &SavedTable,
        head: &Snapshot,
        previous: Option<&Manifest>,
    ) -> Result<(), PassError> {
        let mut tasks = VerificationTasks::default();
        match self.trusts_earlier_copies {
            true => tasks.add_version(head),
            false => tasks.add_readable_versions(table).await?,
        }
        let previous_ids = previous.iter().flat_map(|all| &all.segments).map(|it| &it.file.id);
        for id in previous_ids.chain(&self.verified_segment_ids) {
            tasks.0.remove(id);
        }
        let mut reports = self.writer.run_tasks(tasks.0.into_values());
        while let Some(report) = reports.try_next().await? {
            let (segment_id, errors) = report.map_err(PassError::Outdated)?;
            self.verified_segment_ids.insert(segment_id);
            self.damaged_objects.extend(errors);
        }
        Ok(())
    }
}

/// Returns the version up to which all erasures of `head` had finished, given the `erasures` that
/// were listed before it was read.
fn find_erased_version(
    erasures: &[ErasureStatus],
    table_id: TableId,
    head: &Snapshot,
    floor: u64,
) -> u64 {
    let erasures = || erasures.iter().filter(|erasure| erasure.table_id == table_id);
    let unfinished = erasures().filter(|erasure| erasure.finished_at.is_none());
    let last_version = head.blocklist.erasure_marks.last_version;
    // An erasure gets its record just after its takedown, and loses it long after its versions expire.
    let is_starting =
        last_version > floor && erasures().all(|erasure| erasure.version < last_version);
    let versions =
        unfinished.map(|erasure| erasure.version).chain(is_starting.then_some(last_version));
    versions.min().map_or(head.id.version, |version| version - 1)
}
