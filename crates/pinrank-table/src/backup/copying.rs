//! The task in which a fetch worker copies files to a series.

use std::collections::HashSet;

use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result};
use pinrank_rpc::Request;
use serde::{Deserialize, Serialize};

use super::series::{RECEIPTS, Series, SeriesAddress};
use super::tasks::process_files;
use crate::Tables;

/// Copies the files of which the series has no intact copy.
#[derive(Serialize, Deserialize)]
pub(super) struct CopyFiles {
    pub series: SeriesAddress,
    pub files: Vec<FileRef>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum CopyOutcome {
    Present,
    Copied,
    Unreadable(Error),
}

/// The files of a [`CopyFiles`], and what became of them.
#[derive(Serialize, Deserialize)]
pub(super) struct CopyReport(pub Vec<(FileRef, CopyOutcome)>);

impl Request for CopyFiles {
    const METHOD: &'static str = "backup.copy_files";
    const IS_BULK: bool = true;
    type Response = CopyReport;
}

impl CopyFiles {
    pub async fn run(self, tables: Tables) -> Result<CopyReport> {
        let (storage, series) =
            (tables.storage(), Series::open(tables.storage(), &self.series).await?);
        let location = &series.location;
        let copy_file = |file: FileRef| async move {
            if location.has_intact_file(file).await? {
                return Ok((file, CopyOutcome::Present));
            }
            match storage.read_file(&file).await {
                Ok(bytes) => {
                    location.write_file(file, bytes).await.map(|()| (file, CopyOutcome::Copied))
                }
                Err(error) => Ok((file, CopyOutcome::Unreadable(error))),
            }
        };
        let file_ids = HashSet::from_iter(self.files.iter().map(|file| file.id));
        let copy_files = async {
            let outcomes = process_files(self.files, |file| file.length, copy_file).await?;
            let stored = outcomes.iter().filter(|it| !matches!(it.1, CopyOutcome::Unreadable(_)));
            let stored_ids = Vec::from_iter(stored.map(|(file, _)| file.id));
            let name = format!("{}{}", format_receipt_prefix(&tables).await?, FileId::generate());
            series.write_record(RECEIPTS, &name, &stored_ids).await.and(Ok(CopyReport(outcomes)))
        };
        let outcome = copy_files.await;
        if outcome.is_err()
            && location.verify_marker().await.is_err_and(|error| error.code == ErrorCode::NotFound)
        {
            // A prune has deleted the series. The next one deletes what this call leaves.
            let _ = location.delete_files(&file_ids).await;
        }
        outcome
    }
}

/// A rollback revives files that a prune has deleted, so a receipt holds only for its writer ID.
pub(super) async fn format_receipt_prefix(tables: &Tables) -> Result<String> {
    Ok(format!("{:x}-", tables.storage().read_writer_id().await?))
}
