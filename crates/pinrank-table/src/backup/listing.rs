//! Orders the complete backups of a location, and marks those that may hold erased rows.

use std::cmp::Reverse;

use chrono::{DateTime, Utc};
use pinrank_core::api::{BackupInfo, Lineage};
use pinrank_core::{ErrorCode, Result};
use pinrank_storage::BackupLocation;

use super::progress::Progress;
use super::series::{MANIFESTS, SUMMARIES, Series, Summary};

/// A complete backup.
pub(super) struct ListedBackup<'a> {
    pub series: &'a Series,
    pub info: BackupInfo,
    /// A later backup of a related series has a higher one.
    pub sequence: u64,
    /// Whether an erasure of its own cluster marks it. That of another may belong to a drill.
    pub has_certain_erasure: bool,
    erased_version: u64,
}

/// Sequence numbers follow the clock unless that steps back, so they also order unrelated backups
/// and those of release 0.3.0.
pub(super) fn convert_to_sequence(time: DateTime<Utc>) -> u64 {
    time.timestamp_micros().try_into().unwrap_or(0)
}

impl Summary {
    fn get_sequence(&self) -> u64 {
        self.sequence.unwrap_or(convert_to_sequence(self.created_at))
    }
}

impl ListedBackup<'_> {
    /// Returns whether `other` may have copied its erasure at `version` from a third table, which may
    /// have no series that marks this backup.
    fn lacks_copied_erasure(&self, other: &Series, lineage: &Lineage, version: u64) -> bool {
        let sources =
            self.series.get_lineage_or_origin().list_sources(self.series.table_id, u64::MAX);
        let origin = lineage.find_origin(other.table_id, version, version..=version);
        version > 0 && origin.keys().any(|branch_id| !sources.contains_key(branch_id))
    }

    /// A dropped table erases nothing itself, so the erasures of all related tables in its cluster
    /// concern each of its backups, unless its rows came from them afterwards.
    fn is_marked_after_drop(&self, other: &Series, all_series: &[Series]) -> Result<bool> {
        let series = self.series;
        let sources = &series.get_lineage_or_origin().list_sources(series.table_id, 0);
        // After a rollback or a fork, only the table's last series shows the drop.
        let shows_drop = |last: &Series| {
            let covers_backup = last.address == series.address
                || matches!(last.get_source(series), Ok(Some(it)) if self.sequence <= it.last_sequence);
            last.table_id == series.table_id
                && last.is_finished()
                && covers_backup
                && (other.has_same_writer(last) || other.has_same_store(last))
        };
        if other.table_id == series.table_id
            || !other.get_lineage_or_origin().is_related(other.table_id, sources)
            || !all_series.iter().any(shows_drop)
        {
            return Ok(false);
        }
        let other_lineage = other.get_lineage()?;
        let covered_version = other_lineage.get_covered_version(other.table_id, sources);
        let version = other.get_progress()?.map_or(0, |progress| progress.last_erasure_version);
        Ok(version > covered_version.max(other_lineage.copied_version))
    }

    /// Returns whether an erasure in the table of `other` concerns this backup.
    pub fn is_marked_by(&self, other: &Series, all_series: &[Series]) -> Result<bool> {
        if self.is_marked_after_drop(other, all_series)? {
            return Ok(true);
        }
        let is_related = other.table_id == self.series.table_id
            || other.get_lineage_or_origin().sources.contains_key(&self.series.table_id);
        if !is_related {
            return Ok(false);
        }
        let Some(progress) = other.get_progress()? else { return Ok(false) };
        let version = progress.last_erasure_version;
        if other.has_same_history(self.series) {
            return Ok(version > self.erased_version);
        }
        let last_sequence = match &progress.lineage {
            Some(_) => other.get_source(self.series)?.map(|source| source.last_sequence),
            None => Some(convert_to_sequence(other.origin.created_at)),
        };
        let has_erasure = match other.table_id == self.series.table_id {
            // The versions that follow a rollback are numbered from that of the rollback.
            true => {
                let (table_id, lineage) = (other.table_id, self.series.get_lineage_or_origin());
                let erased_versions = lineage.list_own_versions(table_id, self.erased_version);
                version > other.get_lineage()?.get_covered_version(table_id, &erased_versions)
            }
            false => {
                let lineage = other.get_lineage()?;
                version > lineage.copied_version
                    || self.lacks_copied_erasure(other, lineage, version)
            }
        };
        Ok(has_erasure && last_sequence.is_some_and(|last| self.sequence <= last))
    }
}

impl Series {
    /// Lists the complete backups of the series that `is_selected`, newest first.
    pub async fn list_all_backups<'a>(
        all_series: &'a [Self],
        is_selected: impl Fn(&Self) -> bool,
    ) -> Result<Vec<ListedBackup<'a>>> {
        let mut backups = Vec::new();
        for series in all_series {
            if is_selected(series) {
                backups.extend(series.read_backups().await?);
            }
        }
        for backup in &mut backups {
            for other in all_series {
                if backup.is_marked_by(other, all_series)? {
                    backup.info.may_hold_erased_rows = true;
                    backup.has_certain_erasure |= other.has_same_cluster(backup.series, all_series);
                }
            }
        }
        backups.sort_by_key(|backup| Reverse(backup.sequence));
        Ok(backups)
    }

    /// Lists the complete backups, newest first. Only this series' erasures mark them.
    pub async fn list_backups(&self) -> Result<Vec<BackupInfo>> {
        Ok(self.read_backups().await?.into_iter().map(|backup| backup.info).collect())
    }

    async fn read_backups(&self) -> Result<Vec<ListedBackup<'_>>> {
        let (mut ids, manifest_ids) =
            tokio::try_join!(self.list_names(SUMMARIES), self.list_names(MANIFESTS))?;
        ids.retain(|id| manifest_ids.contains(id));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let (mut summaries, mut progress) =
            tokio::try_join!(self.read_records::<Summary>(SUMMARIES, ids), self.read_progress())?;
        let sent_erasure_version = progress.last_erasure_version;
        // Overlapping backups take their numbers from different clocks, so within one incarnation
        // their versions decide. Those of release 0.3.0 name none, and keep their times.
        let mut sequences = Vec::from_iter(
            summaries.iter().filter_map(|(_, it)| Some((it.incarnation_id, it.sequence?))),
        );
        sequences.sort_unstable();
        summaries.sort_by_key(|(_, it)| {
            (it.sequence.is_none(), it.incarnation_id, it.version, it.sequence)
        });
        for ((_, summary), (_, sequence)) in summaries.iter_mut().zip(sequences) {
            summary.sequence = Some(sequence);
            // A delayed write can replace a progress with counter 0.
            progress.last_erasure_version =
                progress.last_erasure_version.max(summary.last_erasure_version);
        }
        summaries.sort_by_key(|(_, summary)| Reverse((summary.get_sequence(), summary.version)));
        let backups = summaries.into_iter().map(|(id, summary)| {
            // An erasure after a rollback can have a version that the backup reached before it.
            let erased_version = match (&progress.lineage, &summary.erased_branch_versions) {
                (Some(lineage), Some(versions)) => {
                    lineage.get_covered_version(self.table_id, versions)
                }
                (None, Some(_)) => summary.erased_version,
                // Release 0.3.0 names no branch, so it counts as the first. A rollback under it starts
                // none either, so any other last erasure than the backup's own may be a later one.
                (lineage, None) => {
                    let version = match summary.last_erasure_version {
                        last_version if last_version > sent_erasure_version => 0,
                        last_version => last_version.min(summary.erased_version),
                    };
                    let versions = [(self.table_id, version)].into();
                    (lineage.as_ref())
                        .map_or(version, |it| it.get_covered_version(self.table_id, &versions))
                }
            };
            let mut info = self.describe_backup(id, &summary, &progress);
            info.may_hold_erased_rows |= sent_erasure_version > erased_version;
            ListedBackup {
                series: self,
                sequence: summary.get_sequence(),
                has_certain_erasure: info.may_hold_erased_rows,
                erased_version,
                info,
            }
        });
        Ok(backups.collect())
    }

    pub fn describe_backup(
        &self,
        id: String,
        summary: &Summary,
        progress: &Progress,
    ) -> BackupInfo {
        let last_erasure_version = progress.last_erasure_version.max(summary.last_erasure_version);
        BackupInfo {
            backup_id: id,
            table: self.table.clone(),
            table_id: self.table_id,
            version: summary.version,
            created_at: summary.created_at,
            row_count: summary.row_count,
            // A backup is complete only after a write of the progress, which a delayed one replaces
            // only at counter 0.
            takedowns_until: match progress.counter {
                0 => progress.time.max(summary.created_at),
                _ => progress.time,
            },
            may_hold_erased_rows: last_erasure_version > summary.erased_version,
        }
    }

    /// Returns the highest sequence number, which is 0 without a backup, or `None` after damage.
    pub async fn read_last_sequence(&self) -> Result<Option<u64>> {
        match self.read_records::<Summary>(SUMMARIES, self.list_names(SUMMARIES).await?).await {
            Err(error) if error.code == ErrorCode::DataCorrupted => Ok(None),
            summaries => {
                Ok(Some(summaries?.iter().map(|(_, it)| it.get_sequence()).max().unwrap_or(0)))
            }
        }
    }

    /// Returns the sequence number of a backup that starts at `time`.
    pub async fn create_sequence(&self, root: &BackupLocation, time: DateTime<Utc>) -> Result<u64> {
        let (listed, all_series) = self.list_with_others(root).await?;
        let sources = &listed.get_lineage_or_origin().sources;
        let mut sequence = convert_to_sequence(time);
        for other in &all_series {
            if other.table == self.table || sources.contains_key(&other.table_id) {
                sequence = sequence.max(other.read_last_sequence().await?.unwrap_or(0) + 1);
            }
        }
        Ok(sequence)
    }
}
