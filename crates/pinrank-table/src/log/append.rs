//! The parts of a transaction that create a table or its next version.

use std::sync::Arc;

use pinrank_catalog::{Compare, Operation, Transaction, encode_value};
use pinrank_core::api::Retention;
use pinrank_core::{Result, SnapshotId, TableId};
use pinrank_storage::UploadTicket;

use super::payload::PayloadUpload;
use super::{LogEntry, LogRecord, MAX_INLINE_BYTES, Payload, TableState};
use crate::keys::{HEAD_PREFIX, TableKeys, format_head_key};
use crate::retention::validate_retention;
use crate::{Snapshot, Tables};

/// A version that is ready to be committed. Dropping it before the transaction is applied may make
/// the transaction fail, so keep it until the outcome is known.
pub struct PreparedAppend {
    snapshot: Arc<Snapshot>,
    transaction: Transaction,
    upload: PayloadUpload,
}

impl PreparedAppend {
    /// Returns at most 2 conditions, which hold while the base version is the head.
    pub fn list_compares(&self) -> Vec<Compare> {
        self.transaction.compares.clone()
    }

    /// Returns at most 6 operations, which make [`Self::snapshot`] the head.
    pub fn list_operations(&self) -> Vec<Operation> {
        self.transaction.success.clone()
    }

    /// Returns the ticket of the log entry's file, if the entry is too large for the catalog.
    pub(crate) fn create_ticket(&self) -> Option<UploadTicket> {
        self.upload.create_ticket()
    }

    /// Returns the version that the transaction creates.
    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.snapshot
    }
}

/// Returns a condition that holds while `head` is the newest version of table `name`.
pub fn compare_head(name: &str, head: SnapshotId) -> Compare {
    Compare::value(format!("{HEAD_PREFIX}{name}"), encode_value(&head))
}

impl Tables {
    /// Prepares version 1 of a new table. The compares fail if a table is already named `name`.
    pub async fn prepare_create(
        &self,
        name: &str,
        retention: Retention,
        entry: LogEntry,
    ) -> Result<PreparedAppend> {
        self.prepare_table(name, TableId::generate(), retention, entry).await
    }

    /// Like [`Self::prepare_create`]. `table_id` must be new.
    pub(crate) async fn prepare_table(
        &self,
        name: &str,
        table_id: TableId,
        retention: Retention,
        entry: LogEntry,
    ) -> Result<PreparedAppend> {
        validate_retention(retention)?;
        let condition = Compare::absent(format_head_key(name)?);
        let snapshot = Snapshot::create(table_id, &entry)?;
        let keys = TableKeys(snapshot.id.table_id);
        let mut prepared =
            self.prepare_version(name, condition, snapshot, entry, MAX_INLINE_BYTES).await?;
        let state = TableState { name: name.to_owned(), retention, floor: 1 };
        prepared.transaction.success.extend([
            Operation::put(keys.state_key(), encode_value(&state)),
            Operation::put(keys.registry_key(), encode_value(&state.is_dropped())),
        ]);
        Ok(prepared)
    }

    /// Prepares the version after `base`. The compares fail unless `base` is the head.
    ///
    /// Every file that `entry` references must be in `base`, in an upload that the same
    /// transaction commits, or in a version whose [`Self::create_version_guard`] it compares.
    pub async fn prepare_append(
        &self,
        name: &str,
        base: &Snapshot,
        entry: LogEntry,
    ) -> Result<PreparedAppend> {
        self.prepare_append_with_limit(name, base, entry, MAX_INLINE_BYTES).await
    }

    /// Like [`Self::prepare_append`]. The entry needs a file only above `max_inline_bytes`.
    pub(crate) async fn prepare_append_with_limit(
        &self,
        name: &str,
        base: &Snapshot,
        entry: LogEntry,
        max_inline_bytes: usize,
    ) -> Result<PreparedAppend> {
        let (snapshot, entry) = base.apply_without_blocking(entry).await?;
        self.prepare_version(name, compare_head(name, base.id), snapshot, entry, max_inline_bytes)
            .await
    }

    /// Adds a version whose transaction succeeded to this node's cache, and returns it.
    pub fn publish(&self, prepared: PreparedAppend) -> Arc<Snapshot> {
        prepared.upload.mark_committed();
        match self.inner.open_tables.find_cache(prepared.snapshot.id.table_id) {
            Some(cache) => cache.insert_snapshot(prepared.snapshot),
            None => prepared.snapshot,
        }
    }

    async fn prepare_version(
        &self,
        name: &str,
        condition: Compare,
        mut snapshot: Snapshot,
        entry: LogEntry,
        max_inline_bytes: usize,
    ) -> Result<PreparedAppend> {
        let Snapshot { id, ref mut summary, .. } = snapshot;
        summary.cluster_time_ms = summary.cluster_time_ms.max(self.clock().read_time_ms().await?);
        summary.advance_unix_time();
        let (payload, upload) =
            Payload::write(&self.storage().for_table(id.table_id), entry, max_inline_bytes).await?;
        let record = LogRecord { id, summary: summary.clone(), payload };
        let operations = [
            Operation::put(format_head_key(name)?, encode_value(&id)),
            Operation::put(TableKeys(id.table_id).log_key(id.version), encode_value(&record)),
        ];
        let transaction = upload.attach_ticket(Transaction::new([condition], operations));
        Ok(PreparedAppend { snapshot: Arc::new(snapshot), transaction, upload })
    }
}
