//! Notices that a copy of this cluster has written to one of its series, as after a return to an
//! earlier copy of all its disks. See journal/cluster-forks.md.
//!
//! A sender stores the name of a progress in a key before it writes that object, and the record that
//! counts it deletes the key. So a progress above the record's counter without a key is a copy's.
//! A series that began after the copy has no record here, so the commits of its backups are compared.

use pinrank_catalog::{Compare, FormatLevel, Operation, Transaction, encode_value};
use pinrank_core::{ErrorCode, Result, SnapshotId, TableId};
use pinrank_storage::BackupLocation;

use super::feed::{FEED_PREFIX, Feed};
use super::lifted_takedowns::ignore_damage;
use super::related_takedowns::load_saved_table;
use super::series::Series;
use crate::{TableSelector, Tables};

const SENDER_PREFIX: &str = "backups/senders/";

impl Feed {
    fn format_sender_prefix(&self) -> String {
        format!("{SENDER_PREFIX}{}/", &self.get_key()[FEED_PREFIX.len()..])
    }

    /// Belongs in each transaction that raises the counter, or that ends the series.
    pub fn create_sender_deletion(&self) -> Operation {
        Operation::delete_prefix(self.format_sender_prefix())
    }

    /// Must precede the write of the counted progress `name` to the series.
    pub async fn register_progress(&self, tables: &Tables, name: &str) -> Result<()> {
        let transaction = Transaction::new(
            [Compare::create_revision(self.get_key(), self.create_revision)],
            [Operation::put(self.format_sender_prefix() + name, encode_value(&()))],
        );
        tables.catalog().transact_idempotent(transaction).await.map(drop)
    }

    /// Forks the cluster if a copy of it has written to `series`, which is that of this feed. Returns
    /// whether one has. The feed [is inherited](Self::is_inherited) then.
    pub async fn detect_copy(&self, tables: &Tables, series: &Series) -> Result<bool> {
        if tables.catalog().read_format_level().await? < FormatLevel::RELEASE_0_3_1 {
            return Ok(false);
        }
        let mut objects = series.list_counted_progress().await?;
        objects.retain(|(counter, _)| *counter > self.progress.counter);
        if objects.is_empty() {
            return Ok(false);
        }
        // This record may be stale, so the catalog is read after the listing.
        let prefix = self.format_sender_prefix();
        let reads = [Operation::get(self.get_key()), Operation::get_prefix(&prefix)];
        let result = tables.catalog().transact(Transaction::new([], reads)).await?;
        let current = result.get_entry(0).map(Self::decode).transpose()?;
        let Some(current) = current.filter(|feed| feed.address == self.address) else {
            return Ok(false);
        };
        let is_own = |(counter, name): &(u64, String)| {
            *counter <= current.progress.counter
                || result.reads[1].entries.iter().any(|entry| entry.key[prefix.len()..] == *name)
        };
        if objects.iter().all(is_own) {
            return Ok(false);
        }
        tracing::warn!(%series.address, "a copy of this cluster has written to its backups");
        tables.start_late_fork(current.incarnation_id).await.and(Ok(true))
    }
}

impl Tables {
    /// Starts a branch of table `table_id` if the newest backup of one of its series at `root` has a
    /// commit of its present branch that it lacks. Call it before a series starts or is restored.
    pub(super) async fn detect_foreign_commits(
        &self,
        root: &BackupLocation,
        table_id: TableId,
    ) -> Result<()> {
        if self.catalog().read_format_level().await? < FormatLevel::RELEASE_0_3_1 {
            return Ok(());
        }
        let mut all_series = Series::list_readable(root).await?;
        all_series.retain(|series| series.table_id == table_id);
        for series in all_series {
            ignore_damage(Box::pin(self.compare_newest_backup(&series)).await)?;
        }
        Ok(())
    }

    async fn compare_newest_backup(&self, series: &Series) -> Result<()> {
        let table_id = series.table_id;
        if self.read_stored_lineage(table_id).await?.0.branch_id != series.get_lineage()?.branch_id
        {
            return Ok(());
        }
        let Some(newest) = series.list_backups().await?.into_iter().next() else { return Ok(()) };
        let manifest = series.read_manifest(&newest.backup_id).await?;
        let head = load_saved_table(self, series, &manifest).await?.build_head().await?;
        if self.lacks_commit(&series.table, head.id).await? {
            tracing::warn!(%series.address, "a copy of this cluster has written these backups");
            self.start_late_fork(series.origin.incarnation_id).await?;
            // Nothing shows where the two histories diverge.
            self.start_late_branch(table_id, 0).await?;
        }
        Ok(())
    }

    /// Returns false if that is unknown, as for a dropped table.
    async fn lacks_commit(&self, name: &str, id: SnapshotId) -> Result<bool> {
        let table = TableSelector::with_id(name, id.table_id);
        let head = match self.read_selected_head(table).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(false),
            head => head?,
        };
        if head.version <= id.version {
            return Ok(head != id);
        }
        let commit_id = self.find_recorded_commit(table, id.version).await?;
        Ok(commit_id.is_some_and(|commit_id| commit_id != id.commit_id))
    }
}
