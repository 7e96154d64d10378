//! A table's catalog keys at one revision.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use pinrank_catalog::{KeyRange, KeyValue, Operation, RangeQuery, Revision, Transaction};
use pinrank_core::{Error, Result, SnapshotId};

use super::sweep::CollectorRecord;
use crate::keys::{format_head_key, parse_key_suffix};
use crate::lease::{Hold, LeaseTerms, decode_first_version};
use crate::log::{CheckpointRecord, TableLog, TableState};

const CONCURRENT_CHECKPOINT_COUNT: usize = 8;
/// A younger lease is likely to end soon: that of an HTTP page or a blob URL lasts 330 s.
pub(super) const MAX_RECENT_LEASE_AGE_MS: u64 = 600_000;
/// The number of versions with only recent leases that get a checkpoint.
const MAX_RECENT_CHECKPOINT_COUNT: usize = 16;

/// Everything about a table, except the values of its log records and checkpoints, as of `revision`.
pub(crate) struct TableView {
    pub revision: Revision,
    pub state: TableState,
    /// The last committed version, also of a dropped table.
    pub head_version: u64,
    pub collector: CollectorRecord,
    /// The modification revision of `collector`, or 0 before the first collection.
    pub collector_revision: Revision,
    /// The modification revision of each checkpoint. [`TableLog::read_checkpoints`] reads their values.
    pub checkpoints: BTreeMap<u64, Revision>,
    pub holds: Vec<Hold>,
    /// The floor or, if lower, the first version of a range lease.
    pub first_protected_version: u64,
}

impl TableView {
    pub fn list_held_versions(&self) -> BTreeSet<u64> {
        self.holds.iter().map(|hold| hold.snapshot.version).collect()
    }

    /// Returns the last version that is worth a checkpoint at the cluster time `now_ms`. The later
    /// ones stay in the log, which costs less than a checkpoint for each of thousands of brief leases.
    /// A version through `old_version` counts as leased for long, although each lease may be brief.
    pub fn find_last_checkpoint_version(&self, now_ms: u64, old_version: u64) -> u64 {
        let is_recent = |hold: &Hold| {
            let get_age_ms = |terms: LeaseTerms| now_ms.saturating_sub(terms.granted_at_ms);
            hold.get_terms().is_some_and(|terms| get_age_ms(terms) < MAX_RECENT_LEASE_AGE_MS)
        };
        let mut recent_versions = self.list_held_versions();
        for hold in self.holds.iter().filter(|hold| !is_recent(hold)) {
            recent_versions.remove(&hold.snapshot.version);
        }
        recent_versions.retain(|&version| version > old_version);
        let mut versions = recent_versions.range(..self.first_protected_version);
        let last_version = versions.nth(MAX_RECENT_CHECKPOINT_COUNT - 1).copied();
        last_version.filter(|_| versions.next().is_some()).unwrap_or(u64::MAX)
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
            self.list_checkpoints(revision),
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
            checkpoints,
            holds,
        })
    }

    /// Streams the checkpoints of `view` that have `versions`, in that order. Each value is read
    /// alone, so no reply has more than 64 KiB.
    pub fn read_checkpoints(
        &self,
        view: &TableView,
        versions: impl IntoIterator<Item = u64>,
    ) -> BoxStream<'_, Result<CheckpointRecord>> {
        let revision = view.revision;
        let reads = stream::iter(Vec::from_iter(versions)).map(move |version| async move {
            let key = self.keys.checkpoint_key(version);
            let query = RangeQuery::new(KeyRange::key(&key)).with_revision(revision);
            let entry = self.catalog.read_range(query).await?.entries.pop().ok_or_else(|| {
                Error::unavailable(format!("the catalog lacks '{key}' at revision {revision}"))
            })?;
            CheckpointRecord::decode(&entry)
        });
        reads.buffered(CONCURRENT_CHECKPOINT_COUNT).boxed()
    }

    async fn list_checkpoints(&self, revision: Revision) -> Result<BTreeMap<u64, Revision>> {
        let query = RangeQuery::new(KeyRange::prefix(self.keys.checkpoint_prefix()));
        let listing =
            self.catalog.read_range(query.with_revision(revision).with_keys_only()).await?;
        let entries = listing.entries.iter();
        entries.map(|entry| Ok((parse_key_suffix(&entry.key)?, entry.mod_revision))).collect()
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
