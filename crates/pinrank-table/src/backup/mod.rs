//! Incremental backups of a table. See journal/backups.md.
//!
//! A backup is the table's keys at one revision, in the form of the catalog's archive, and the files
//! that they name. The backups of one table at one URL form a `series`, and share their files.
//!
//! 1. `create` has the workers copy the files that the previous backup lacks.
//! 2. `feed` sends later takedowns to each series.
//! 3. `restore` has the workers upload the files under new names, and `publication` writes the
//!    keys of a new table that names those. So no file name or table ID ever returns.
//! 4. `prune` deletes backups, and the files that neither a backup nor the table needs.

mod bar_source;
mod copying;
mod create;
mod deletion;
mod erased_copies;
mod feed;
mod later_takedowns;
mod lifted_takedowns;
mod listing;
mod progress;
mod prune;
mod publication;
mod references;
mod related_takedowns;
mod renaming;
mod request;
mod restore;
mod restore_record;
mod saved_table;
mod selection;
mod senders;
mod series;
mod sources;
mod takedown_candidates;
mod takedown_commit;
mod takedown_pages;
mod tasks;
mod unsent_bars;

use pinrank_catalog::FormatLevel;
use pinrank_core::Result;
use pinrank_core::api::{BackupList, ListBackups};

pub(crate) use self::renaming::FileRenaming;
pub(crate) use self::restore_record::RestoredFileCache;
use self::series::Series;
use crate::Tables;

impl Tables {
    /// Lists the complete backups at a URL.
    pub async fn list_backups(&self, action: ListBackups) -> Result<BackupList> {
        let location = self.storage().open_backup_location(&action.url, false).await?;
        let (series, table) = (Series::list(&location).await?, action.source_table);
        let is_selected = |series: &Series| table.as_ref().is_none_or(|it| *it == series.table);
        let backups = Series::list_all_backups(&series, is_selected).await?;
        Ok(BackupList { backups: backups.into_iter().map(|backup| backup.info).collect() })
    }

    /// A coordinator of release 0.2.0 would send no takedowns, and delete the files of a restore.
    async fn require_backup_support(&self) -> Result<()> {
        self.catalog().require_format_level(FormatLevel::RELEASE_0_3, "backups").await
    }
}
