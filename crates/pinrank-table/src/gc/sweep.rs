//! Commits a plan and carries it out, in steps that any node can resume.
//!
//! The list of dead files is stored before the first tombstone. A new plan could not recompute it
//! after a crash, because the pack lists that it was computed from are among the deleted files.

use pinrank_catalog::{Compare, KeyRange, Operation, Revision, Transaction, encode_value};
use pinrank_core::{Error, FileRef, Result};
use serde::{Deserialize, Serialize};

use super::plan::GarbagePlan;
use super::view::TableView;
use crate::log::{MAX_INLINE_BYTES, Payload, TableLog};
use crate::metrics;

/// The number of files in one transaction: about 500 KiB of tombstones.
const TOMBSTONE_BATCH_LENGTH: usize = 16_384;

/// The number of log records deleted in one transaction. Each is an event for every watcher.
const TRIM_BATCH_LENGTH: u64 = 2048;

/// The progress of garbage collection. Every step compares its revision, so of two concurrent
/// collectors only one takes each step.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CollectorRecord {
    /// The log has a record for each later version. This one has a checkpoint, unless it is 0.
    pub base_version: u64,
    pub(super) sweep: Option<Sweep>,
}

impl CollectorRecord {
    pub fn new(base_version: u64) -> Self {
        Self { base_version, sweep: None }
    }
}

/// The remaining work of a committed plan.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sweep {
    pub files: Payload<Vec<FileRef>>,
    /// The length of the prefix of `files` that has tombstones.
    tombstone_count: usize,
    /// The last version whose log record is deleted.
    trimmed_version: u64,
}

impl TableLog {
    /// Replaces the dead checkpoints and log records with a sweep, unless another collector has
    /// taken a step since `view`.
    pub(super) async fn commit_plan(&self, view: &TableView, plan: GarbagePlan) -> Result<()> {
        let (files, upload) = Payload::write(&self.storage, plan.files, MAX_INLINE_BYTES).await?;
        let sweep =
            Sweep { files, tombstone_count: 0, trimmed_version: view.collector.base_version };
        let record = CollectorRecord { base_version: plan.base_version, sweep: Some(sweep) };
        let keys =
            plan.checkpoint_versions.iter().map(|&version| self.keys.checkpoint_key(version));
        let orphan_record = plan.read_error.map(|error| self.create_orphan_record(view, &error));
        let operations = keys.map(Operation::delete).chain(orphan_record).collect();
        let mut transaction = self.create_step(&record, view.collector_revision, operations);
        if plan.deletes_base {
            let checkpoints = KeyRange::prefix(self.keys.checkpoint_prefix());
            transaction.compares.push(Compare::unmodified_since(checkpoints, view.revision));
        }
        upload.commit_with(&self.catalog, transaction).await
    }

    /// Writes the tombstones of `sweep`, which is that of `view`, and trims the log. Returns early
    /// if another collector takes a step.
    pub(super) async fn run_sweep(&self, view: &TableView, mut sweep: Sweep) -> Result<()> {
        let base_version = view.collector.base_version;
        let mut revision = view.collector_revision;
        let (files, read_error) = match sweep.files.read(&self.storage).await {
            Ok(files) => (files, None),
            Err(error) => (Vec::new(), Some(error)),
        };
        let mut totals = self.read_deletion_totals().await?;
        loop {
            let remaining_files = files.iter().skip(sweep.tombstone_count);
            let mut batch = Vec::from_iter(remaining_files.take(TOMBSTONE_BATCH_LENGTH).copied());
            sweep.tombstone_count += batch.len();
            sweep.trimmed_version = base_version.min(sweep.trimmed_version + TRIM_BATCH_LENGTH);
            let is_last =
                sweep.tombstone_count >= files.len() && sweep.trimmed_version == base_version;
            batch.extend(sweep.files.get_file().filter(|_| is_last));

            let byte_count: u64 = batch.iter().map(|file| file.length).sum();
            totals.file_count += batch.len() as u64;
            totals.byte_count += byte_count;
            let mut operations = self.storage.create_tombstones(&batch);
            operations
                .extend(read_error.as_ref().map(|error| self.create_orphan_record(view, error)));
            operations.push(Operation::put(self.keys.deleted_totals_key(), encode_value(&totals)));
            operations.push(Operation::Delete(self.keys.log_range(0..=sweep.trimmed_version)));
            let record = CollectorRecord { base_version, sweep: (!is_last).then(|| sweep.clone()) };
            let transaction = self.create_step(&record, revision, operations);
            let result = self.catalog.transact_idempotent(transaction).await?;
            if !result.succeeded {
                return Ok(());
            }
            metrics::COLLECTED_FILES.inc_by(batch.len() as u64);
            metrics::COLLECTED_BYTES.inc_by(byte_count);
            if is_last {
                return Ok(());
            }
            revision = result.revision;
            if !batch.is_empty() {
                // Keeps the tombstones of a large table from accumulating in the catalog.
                self.storage.apply_tombstones().await?;
            }
        }
    }

    /// Deletes the remaining keys of a dropped table that has no garbage left, and its `history_files`.
    pub(super) async fn delete_keys(&self, history_files: &[FileRef]) -> Result<()> {
        self.delete_keys_with(self.storage.create_tombstones(history_files)).await
    }

    /// Deletes the keys of a dropped table that cannot be read. Its files become orphans.
    pub(super) async fn delete_damaged_keys(&self, error: &Error) -> Result<()> {
        let cause = format!("the files of a dropped table are not deleted yet: {}", error.message);
        self.delete_keys_with(vec![self.storage.create_orphan_record(&cause)]).await
    }

    async fn delete_keys_with(&self, mut operations: Vec<Operation>) -> Result<()> {
        operations.extend([
            Operation::delete_prefix(self.keys.table_prefix()),
            Operation::delete(self.keys.registry_key()),
        ]);
        self.catalog.transact_idempotent(Transaction::new([], operations)).await.map(drop)
    }

    /// Leaves the garbage that an unreadable file hides to the storage controller. It deletes
    /// orphans only after a complete listing of the live files.
    fn create_orphan_record(&self, view: &TableView, error: &Error) -> Operation {
        self.storage.create_orphan_record(&format!(
            "garbage of table '{}' is not deleted yet, because a file was unreadable: {}",
            view.state.name, error.message
        ))
    }

    fn create_step(
        &self,
        record: &CollectorRecord,
        revision: Revision,
        mut operations: Vec<Operation>,
    ) -> Transaction {
        let key = self.keys.collector_key();
        operations.push(Operation::put(&key, encode_value(record)));
        let compares =
            [Compare::mod_revision(key, revision), Compare::present(self.keys.state_key())];
        Transaction::new(compares, operations)
    }
}
