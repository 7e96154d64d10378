//! Restores a backup as a new table. The workers upload its files, and the segments last, because
//! their handles name the packs.

use std::collections::{BTreeSet, HashMap};

use futures::TryStreamExt;
use pinrank_core::api::{BackupInfo, RestoreBackup, RestoredBackup};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result};
use pinrank_rpc::Request;
use pinrank_storage::{Storage, Upload};
use serde::{Deserialize, Serialize};

use super::later_takedowns::RestoredSource;
use super::listing::ListedBackup;
use super::publication::{Publication, find_earlier_result};
use super::renaming::{FileCopy, FileRenaming};
use super::request::BackupRequest;
use super::restore_record::OpenRestore;
use super::saved_table::{SavedTable, read_packs};
use super::series::{Series, SeriesAddress};
use super::tasks::process_files;
use crate::segment::{encode_pack_list, relocate_handles};
use crate::{SegmentRef, TableWriter, Tables, read_pack_list};

/// Uploads files of a series, and records their copies.
#[derive(Serialize, Deserialize)]
pub(super) struct RestoreFiles {
    series: SeriesAddress,
    restore: OpenRestore,
    sources: Vec<Source>,
}

#[derive(Serialize, Deserialize)]
enum Source {
    /// A file that names no other.
    File(FileRef),
    /// A segment, and the copy of each of its packs.
    Segment(SegmentRef, HashMap<FileId, FileRef>),
}

impl Source {
    fn get_length(&self) -> u64 {
        match self {
            Self::File(file) | Self::Segment(SegmentRef { file, .. }, _) => file.length,
        }
    }

    async fn upload_copy(self, backup: &Storage, upload: &Upload) -> Result<FileCopy> {
        let (segment, packs) = match self {
            Self::Segment(segment, packs) => (segment, packs),
            Self::File(source) => {
                let file = upload.write_file(backup.read_file(&source).await?).await?;
                return Ok(FileCopy { source_id: source.id, file, pack_list: None });
            }
        };
        let (bytes, usages) =
            tokio::try_join!(backup.read_file(&segment.file), read_pack_list(backup, &segment))?;
        let (bytes, usages) =
            run_blocking(move || relocate_handles(bytes, &usages, &packs)).await?;
        let (file, pack_list) = tokio::try_join!(
            upload.write_file(bytes),
            upload.write_file(encode_pack_list(&usages)?)
        )?;
        Ok(FileCopy { source_id: segment.file.id, file, pack_list: Some(pack_list) })
    }
}

impl Request for RestoreFiles {
    const METHOD: &'static str = "backup.restore_files";
    const IS_BULK: bool = true;
    type Response = ();
}

impl RestoreFiles {
    pub async fn run(self, tables: Tables) -> Result<()> {
        let series = Series::open(tables.storage(), &self.series).await?;
        let backup = series.location.open_storage(tables.catalog().clone());
        let upload =
            tables.storage().for_table(self.restore.record.table_id).begin_upload().await?;
        let upload_copy = |source: Source| source.upload_copy(&backup, &upload);
        let copies = process_files(self.sources, Source::get_length, upload_copy).await?;
        self.restore.commit_copies(&tables, upload, &copies).await
    }
}

/// `backups` are newest first.
fn select_backup<'a>(
    backups: &'a [ListedBackup<'a>],
    all_series: &[Series],
    action: &RestoreBackup,
) -> Result<&'a ListedBackup<'a>> {
    let RestoreBackup { source_table: table, url, backup_id, .. } = action;
    let is_selected = |info: &BackupInfo| backup_id.as_ref().is_none_or(|id| *id == info.backup_id);
    let backup = backups.iter().find(|backup| is_selected(&backup.info)).ok_or_else(|| {
        let id = backup_id.as_ref().map_or(String::new(), |id| format!(" '{id:.64}'"));
        Error::not_found(format!("{url} has no backup{id} of table '{table:.255}'"))
    })?;
    // The newer one may belong to a drill.
    let foreign_backup =
        backups.iter().find(|other| !backup.series.has_same_cluster(other.series, all_series));
    match foreign_backup.filter(|_| backup_id.is_none()) {
        None => Ok(backup),
        Some(other) => Err(Error::invalid_argument(format!(
            "two clusters have backups of a table '{table}' at {url}: the newest is {}, and that of \
             the other cluster is {}; set backup_id",
            backup.info.backup_id, other.info.backup_id
        ))),
    }
}

impl TableWriter {
    /// Returns once the table exists. A repeat continues a cancelled or failed call.
    pub async fn restore_backup(&self, mut action: RestoreBackup) -> Result<RestoredBackup> {
        let tables = &self.context.tables;
        tables.require_backup_support().await?;
        let request_id = action.request_id.take();
        let request = BackupRequest::new(&action, request_id.as_deref());
        let name = action.new_name.as_ref().unwrap_or(&action.source_table);
        let find_result = || find_earlier_result(tables, name, &request, request_id.as_deref());
        if let Some(result) = find_result().await? {
            return Ok(result);
        }
        match Box::pin(self.run_restore(&action, name, &request, request_id.clone())).await {
            // Another attempt of the call, or another call, may have created the table since.
            Err(error) => find_result().await?.ok_or(error),
            outcome => outcome,
        }
    }

    async fn run_restore(
        &self,
        action: &RestoreBackup,
        name: &str,
        request: &BackupRequest,
        request_id: Option<String>,
    ) -> Result<RestoredBackup> {
        let tables = &self.context.tables;
        let root = tables.storage().open_backup_location(&action.url, false).await?;
        let all_series = Series::list(&root).await?;
        let backups =
            Series::list_all_backups(&all_series, |it| it.table == action.source_table).await?;
        let selected = select_backup(&backups, &all_series, action)?;
        let (series, backup) = (selected.series, &selected.info);
        let restore_table = async {
            let manifest = series.read_manifest(&backup.backup_id).await?;
            if let Some(level) = manifest.format_level {
                let feature = format!("the restore of backup {}", backup.backup_id);
                tables.catalog().require_format_level(level, &feature).await?;
            }
            let copies = series.location.open_storage(tables.catalog().clone());
            let mut table =
                SavedTable::load(tables, copies, series.table_id, &manifest.keys).await?;
            table.omit_earlier_versions(manifest.first_version).await?;
            let restore = OpenRestore::open(tables, name, series, request).await?;
            let renaming = self.upload_copies(series, &table, &restore).await?;
            let (table_id, history_id) = (restore.record.table_id, manifest.history_id);
            let (root, backup_id) = (&root, &backup.backup_id);
            let source = RestoredSource { root, series, backup_id, history_id, table: &table };
            let takedowns = Box::pin(tables.read_later_takedowns(source, action, table_id)).await?;
            let (restore, table, renaming) = (&restore, &table, &renaming);
            let publication = Publication { restore, table, renaming, takedowns };
            Box::pin(self.publish_table(publication, backup, request, request_id)).await
        };
        Box::pin(restore_table).await.map_err(|error| match error.code {
            ErrorCode::DataCorrupted => {
                error.with_context(format_args!("backup {} at {}", backup.backup_id, action.url))
            }
            _ => error,
        })
    }

    async fn upload_copies(
        &self,
        series: &Series,
        table: &SavedTable,
        restore: &OpenRestore,
    ) -> Result<FileRenaming> {
        let tables = &self.context.tables;
        let renaming = restore.read_renaming(tables).await?;
        let mut segments = Vec::from_iter(table.segments.values().cloned());
        segments.retain(|segment| !renaming.has_copy(segment.file.id));
        let packs = read_packs(table.tables.storage(), segments.clone()).await?;
        let mut files =
            BTreeSet::from_iter(packs.values().flatten().chain(&table.auxiliary_files).copied());
        files.extend(
            segments.extract_if(.., |segment| segment.blob_bytes == 0).map(|segment| segment.file),
        );
        files.retain(|file| !renaming.has_copy(file.id));
        drop(renaming);

        let renaming = self
            .upload_sources(series, restore, files.into_iter().map(Source::File).collect())
            .await?;
        let sources = segments.into_iter().map(|segment| {
            let copies = packs[&segment.file.id]
                .iter()
                .map(|pack| Ok((pack.id, renaming.get_copy(pack.id)?)));
            Ok(Source::Segment(segment, copies.collect::<Result<_>>()?))
        });
        let sources = sources.collect::<Result<_>>()?;
        drop((renaming, packs));
        self.upload_sources(series, restore, sources).await
    }

    /// Returns all copies of the restore.
    async fn upload_sources(
        &self,
        series: &Series,
        restore: &OpenRestore,
        sources: Vec<Source>,
    ) -> Result<FileRenaming> {
        let byte_count: u64 = sources.iter().map(Source::get_length).sum();
        tracing::info!(
            restore.record.table,
            file_count = sources.len(),
            byte_count,
            "restoring files"
        );
        let create_task = |sources| RestoreFiles {
            series: series.address.clone(),
            restore: restore.clone(),
            sources,
        };
        let tasks = self.split_tasks(sources, Source::get_length).into_iter().map(create_task);
        self.run_tasks(tasks).try_collect::<()>().await?;
        restore.read_renaming(&self.context.tables).await
    }
}
