//! The retention rule, which decides the versions that are readable without a lease or a tag.

use std::time::Duration;

use futures::TryStreamExt;
use pinrank_catalog::{ClusterClock, KeyValue};
use pinrank_core::api::{RestoreInfo, Retention, VersionInfo};
use pinrank_core::memory_pool::{Consumer, MemoryPool};
use pinrank_core::{Error, Result, SnapshotId, TableId};

use crate::keys::{TableKeys, parse_key_suffix};
use crate::log::{LogRecord, TableLog, TableState};
use crate::{TableSelector, Tables, VersionSummary};

pub(crate) fn validate_retention(retention: Retention) -> Result<()> {
    if retention.versions == 0 {
        return Err(Error::invalid_argument("retention versions is 0; it must be at least 1"));
    }
    Ok(())
}

/// A version in a list that doubles, and its JSON.
const LISTED_VERSION_BYTES: usize = 512;
const MAX_UNRESERVED_BYTES: usize = 1 << 20;

impl Tables {
    /// Returns the retention rule of a table.
    pub async fn get_retention(&self, table_id: TableId) -> Result<Retention> {
        Ok(self.open_log(table_id).read_state().await?.0.retention)
    }

    /// Changes the given fields of the retention rule of `table`, and returns the new rule.
    pub async fn set_retention(
        &self,
        table: impl Into<TableSelector<'_>>,
        versions: Option<u64>,
        seconds: Option<u64>,
    ) -> Result<Retention> {
        let log = self.open_log(self.read_selected_head(table.into()).await?.table_id);
        loop {
            let (mut state, revision) = log.read_state().await?;
            state.retention.versions = versions.unwrap_or(state.retention.versions);
            state.retention.seconds = seconds.unwrap_or(state.retention.seconds);
            validate_retention(state.retention)?;
            let transaction = log.create_state_update(&state, revision);
            let has_rule =
                |entry: &KeyValue| Ok(entry.decode::<TableState>()?.retention == state.retention);
            if self.commit_state_update(transaction, &log.keys.state_key(), has_rule).await? {
                return Ok(state.retention);
            }
        }
    }

    /// Lists the retained, leased and tagged versions of table `name`, oldest first.
    pub async fn list_versions(&self, name: &str) -> Result<Vec<VersionInfo>> {
        let log = self.open_log(self.read_head(name).await?.table_id);
        let view = log.read_view().await?;
        if view.state.is_dropped() {
            return Err(log.create_dropped_error());
        }
        let first_version =
            self.find_first_retained_version(&log, &view.state, view.head_version).await?;
        let held_versions = view.list_held_versions();
        let is_readable =
            |version: u64| version >= first_version || held_versions.contains(&version);
        let trimmed = view.checkpoints.range(..=view.collector.base_version).map(|entry| *entry.0);
        let trimmed = log.read_checkpoints(&view, trimmed);
        let mut versions: Vec<_> = trimmed
            .map_ok(|record| describe_version(record.id, &record.summary))
            .try_collect()
            .await?;
        let logged_versions = view.collector.base_version + 1..=view.head_version;
        let byte_count = logged_versions.clone().count() * LISTED_VERSION_BYTES;
        let mut _memory = None;
        if byte_count > MAX_UNRESERVED_BYTES {
            let pool = MemoryPool::get_global();
            _memory = Some(pool.reserve_bytes(Consumer::HistoryPages, byte_count).await);
        }
        let mut records = log.read_records(logged_versions, Some(view.revision));
        while let Some(record) = records.try_next().await? {
            versions.push(describe_version(record.id, &record.summary));
        }
        versions.retain(|info| is_readable(info.version));
        Ok(versions)
    }

    /// Lists the restores of a table that precede `version`, oldest first.
    pub async fn list_restores(&self, table_id: TableId, version: u64) -> Result<Vec<RestoreInfo>> {
        let mut restores = Vec::new();
        for entry in self.catalog().list(&TableKeys(table_id).restore_prefix()).await?.entries {
            restores.push(RestoreInfo {
                from_version: parse_key_suffix(&entry.key)?,
                to_version: entry.decode()?,
            });
        }
        restores.retain(|restore| restore.from_version < version);
        Ok(restores)
    }

    /// Returns whether the rule retains `version`, which must not be newer than `head_version`.
    /// The answer does not depend on whether the collector has run.
    pub(crate) async fn is_retained(
        &self,
        log: &TableLog,
        state: &TableState,
        version: u64,
        head_version: u64,
    ) -> Result<bool> {
        let Retention { versions, seconds } = state.retention;
        let is_recent = head_version - version < versions;
        if version < state.floor || is_recent || seconds == 0 {
            return Ok(version >= state.floor && is_recent);
        }
        let Some(successor) = self.catalog().get(&log.keys.log_key(version + 1)).await? else {
            return Ok(false);
        };
        let summary = successor.decode::<LogRecord>()?.summary;
        let mut retention_ms = seconds.saturating_mul(1000);
        // The committer's cluster time may have lagged, so wait for that unless the wall clock agrees.
        let wall_age_ms =
            chrono::Utc::now().timestamp_millis().saturating_sub(summary.unix_time_ms);
        if (wall_age_ms.max(0) as u64) < retention_ms {
            retention_ms = retention_ms.saturating_add(ClusterClock::MAX_SKEW.as_millis() as u64);
        }
        Ok(!self.clock().has_reached(summary.cluster_time_ms.saturating_add(retention_ms)).await?)
    }

    /// Returns how long it takes until time alone can expire the floor of `state`, if it can.
    pub(crate) async fn find_expiry_delay(
        &self,
        log: &TableLog,
        state: &TableState,
        head_version: u64,
    ) -> Result<Option<Duration>> {
        let Retention { versions, seconds } = state.retention;
        if head_version.saturating_sub(state.floor) < versions {
            return Ok(None);
        }
        let successor = self.catalog().get(&log.keys.log_key(state.floor + 1)).await?;
        let successor = successor.map(|entry| entry.decode::<LogRecord>()).transpose()?;
        let commit_time_ms = successor.map_or(0, |record| record.summary.cluster_time_ms);
        let age_ms = self.clock().now_ms().saturating_sub(commit_time_ms);
        Ok(Some(Duration::from_secs(seconds).saturating_sub(Duration::from_millis(age_ms))))
    }

    /// Finds the oldest version that the rule retains, by binary search.
    pub(crate) async fn find_first_retained_version(
        &self,
        log: &TableLog,
        state: &TableState,
        head_version: u64,
    ) -> Result<u64> {
        let (mut low, mut high) = (state.floor, head_version);
        // The floor is probed first because it is the answer for an idle table.
        let mut probe = low;
        while low < high {
            if self.is_retained(log, state, probe, head_version).await? {
                high = probe;
            } else {
                low = probe + 1;
            }
            probe = low.midpoint(high);
        }
        Ok(low)
    }
}

fn describe_version(id: SnapshotId, summary: &VersionSummary) -> VersionInfo {
    let committed_at = chrono::DateTime::from_timestamp_millis(summary.unix_time_ms);
    VersionInfo {
        version: id.version,
        commit_id: id.commit_id,
        committed_at: committed_at.unwrap_or_default(),
        row_count: summary.row_count,
    }
}
