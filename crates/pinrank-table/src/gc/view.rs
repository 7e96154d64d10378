//! A table's catalog keys at one revision.

use std::collections::{BTreeMap, BTreeSet};

use pinrank_catalog::{KeyRange, KeyValue, Operation, RangeQuery, Revision, Transaction};
use pinrank_core::{Result, SnapshotId};

use super::sweep::CollectorRecord;
use crate::keys::format_head_key;
use crate::lease::{Hold, decode_first_version};
use crate::log::{CheckpointRecord, TableLog, TableState};

/// Everything about a table, except its log records, as of `revision`.
pub(crate) struct TableView {
    pub revision: Revision,
    pub state: TableState,
    /// The last committed version, also of a dropped table.
    pub head_version: u64,
    pub collector: CollectorRecord,
    /// The modification revision of `collector`, or 0 before the first collection.
    pub collector_revision: Revision,
    pub checkpoints: BTreeMap<u64, CheckpointRecord>,
    pub holds: Vec<Hold>,
    /// The floor or, if lower, the first version of a range lease.
    pub first_protected_version: u64,
}

impl TableView {
    pub fn list_held_versions(&self) -> BTreeSet<u64> {
        self.holds.iter().map(|hold| hold.snapshot.version).collect()
    }

    /// Returns the versions that need a checkpoint before the log can be trimmed up to
    /// `first_protected_version`, in ascending order.
    pub fn list_missing_checkpoints(&self) -> Vec<u64> {
        let mut versions = self.list_held_versions();
        versions.insert(self.first_protected_version);
        let required = versions.range(..=self.first_protected_version.min(self.head_version));
        required.filter(|version| !self.checkpoints.contains_key(version)).copied().collect()
    }
}

impl TableLog {
    /// Fails with `NOT_FOUND` only if the table was dropped and completely collected.
    pub async fn read_view(&self) -> Result<TableView> {
        let reads = [self.keys.state_key(), self.keys.collector_key()].map(Operation::get);
        let result = self.catalog.transact(Transaction::new([], reads)).await?;
        let revision = result.revision;
        let state: TableState =
            result.get_entry(0).ok_or_else(|| self.create_dropped_error())?.decode()?;
        let (collector, collector_revision) = match result.get_entry(1) {
            Some(entry) => (entry.decode()?, entry.mod_revision),
            None => (CollectorRecord::default(), 0),
        };
        let (head_version, checkpoints, holds, range_starts) = tokio::try_join!(
            self.read_head_version(&state, collector.base_version, revision),
            self.list_values(self.keys.checkpoint_prefix(), revision, CheckpointRecord::decode),
            self.list_values(self.keys.hold_prefix(), revision, KeyValue::decode),
            self.list_values(self.keys.range_lease_prefix(), revision, decode_first_version),
        )?;
        Ok(TableView {
            revision,
            first_protected_version: range_starts.into_iter().fold(state.floor, u64::min),
            state,
            head_version,
            collector,
            collector_revision,
            checkpoints: checkpoints
                .into_iter()
                .map(|record| (record.id.version, record))
                .collect(),
            holds,
        })
    }

    async fn read_head_version(
        &self,
        state: &TableState,
        base_version: u64,
        revision: Revision,
    ) -> Result<u64> {
        if state.is_dropped() {
            let query = RangeQuery::new(self.keys.log_range(base_version + 1..=u64::MAX));
            let result =
                self.catalog.read_range(query.with_revision(revision).with_limit(0)).await?;
            return Ok(base_version + result.key_count);
        }
        let query = RangeQuery::new(KeyRange::key(format_head_key(&state.name)?));
        let entries = self.catalog.read_range(query.with_revision(revision)).await?.entries;
        let head: SnapshotId =
            entries.first().ok_or_else(|| self.create_dropped_error())?.decode()?;
        Ok(head.version)
    }

    async fn list_values<T>(
        &self,
        prefix: String,
        revision: Revision,
        decode: fn(&KeyValue) -> Result<T>,
    ) -> Result<Vec<T>> {
        let query = RangeQuery::new(KeyRange::prefix(prefix)).with_revision(revision);
        self.catalog.read_range(query).await?.entries.iter().map(decode).collect()
    }
}
