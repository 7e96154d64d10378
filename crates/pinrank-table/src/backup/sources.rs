//! Relates a series to those that its table's rows come from, and decides which series one cluster
//! has written. See journal/backup-ownership.md.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use pinrank_core::api::Lineage;
use pinrank_core::{Result, TableId};
use pinrank_storage::StoreInstance;
use serde::{Deserialize, Serialize};

use super::listing::convert_to_sequence;
use super::progress::Progress;
use super::series::Series;
use crate::Tables;

/// By the name of the series.
pub(super) type SourceSeriesMap = BTreeMap<String, SourceSeries>;

/// A series of a source table, or an earlier one of the same table.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SourceSeries {
    /// As the feed first read it.
    pub observation: Observation,
    /// The table's erasures concern its backups through this sequence number.
    pub last_sequence: u64,
}

/// The progress of a series at one moment.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Observation {
    counter: u64,
    /// It tells the writes with counter 0 apart.
    time: DateTime<Utc>,
    /// The observer's cluster clock after the read.
    pub cluster_time_ms: u64,
}

impl Observation {
    pub fn new(progress: Option<&Progress>, cluster_time_ms: u64) -> Self {
        let (counter, time) = progress.map(|it| (it.counter, it.time)).unwrap_or_default();
        Self { counter, time, cluster_time_ms }
    }

    /// Returns whether the series, which now has `progress`, has not been written since.
    pub fn is_current(&self, progress: Option<&Progress>) -> bool {
        let current = Self::new(progress, 0);
        (current.counter, current.time) == (self.counter, self.time)
    }
}

impl Series {
    /// Adds the series of each table that `lineage` has gained since `previous`.
    pub(super) async fn observe_source_series(
        &self,
        tables: &Tables,
        previous: &Progress,
        lineage: &Lineage,
    ) -> Result<SourceSeriesMap> {
        let is_new_source = |table_id: &TableId| match &previous.lineage {
            Some(known) => {
                lineage.sources.contains_key(table_id) && !known.sources.contains_key(table_id)
            }
            None => lineage.sources.contains_key(table_id) || *table_id == self.table_id,
        };
        let mut sources = previous.source_series.clone();
        if !lineage.sources.keys().chain([&self.table_id]).any(is_new_source) {
            return Ok(sources);
        }
        // Release 0.3.0 has written this series, and relates it by the time of its creation.
        let is_upgrade = previous.lineage.is_none() && previous.time != DateTime::UNIX_EPOCH;
        let root = tables.storage().open_backup_location(&self.address.url, false).await?;
        for other in self.list_with_others(&root).await?.1 {
            if other.address == self.address || !is_new_source(&other.table_id) {
                continue;
            }
            let mut last_sequence = other.read_last_sequence().await?.unwrap_or(u64::MAX);
            if is_upgrade && self.origin.lineage.sources.contains_key(&other.table_id) {
                last_sequence = last_sequence.min(convert_to_sequence(self.origin.created_at));
            }
            let progress = other.get_progress().ok().flatten();
            let observation = Observation::new(progress, tables.clock().read_time_ms().await?);
            sources.insert(other.address.name, SourceSeries { observation, last_sequence });
        }
        Ok(sources)
    }

    /// Returns what this series has recorded about `other`.
    pub fn get_source(&self, other: &Self) -> Result<Option<&SourceSeries>> {
        Ok(self.get_progress()?.and_then(|it| it.source_series.get(&other.address.name)))
    }

    /// Returns whether `other` has not been written since this series recorded it, or `None` if this
    /// has no such record.
    pub fn find_source_idleness(&self, other: &Self) -> Option<bool> {
        let source = self.get_source(other).ok()??;
        Some(other.get_progress().is_ok_and(|progress| source.observation.is_current(progress)))
    }

    /// Returns `None` if release 0.3.0 has written the last progress, or that is damaged.
    pub fn get_store(&self) -> Option<&StoreInstance> {
        self.get_progress().ok()??.store.as_ref()
    }

    /// Returns whether clusters with one ID have written both series from the same store.
    pub fn has_same_store(&self, other: &Self) -> bool {
        self.origin.cluster_id == other.origin.cluster_id
            && self
                .get_store()
                .zip(other.get_store())
                .is_some_and(|(own, other)| own.is_same_store(other))
    }

    /// Returns whether an earlier incarnation with the same store went on beside this series' own. Only
    /// a clone that cannot be told from its original does that, as with `--store none`.
    pub fn is_concurrent(&self, all_series: &[Self]) -> bool {
        all_series.iter().any(|other| {
            !self.has_same_writer(other)
                && self.has_same_store(other)
                && self.find_source_idleness(other) == Some(false)
        })
    }

    /// Returns whether one cluster has written both series. A cluster stays the same through a
    /// rollback or a recovery on its store, but one that starts from a copy of the store is another.
    pub fn has_same_cluster(&self, other: &Self, all_series: &[Self]) -> bool {
        self.has_same_writer(other)
            || self.has_same_store(other)
                && !self.is_concurrent(all_series)
                && !other.is_concurrent(all_series)
    }
}
