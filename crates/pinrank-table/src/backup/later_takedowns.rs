//! The takedowns that followed a backup. A restore applies each one that its rows do not reflect,
//! or refuses. See journal/takedown-origins.md.

use chrono::{DateTime, Utc};
use pinrank_catalog::read_cluster_id;
use pinrank_core::api::{
    BackupInfo, Lineage, Origin, OriginRange, RelatedTable, RestoreBackup, TakedownChoices,
    TakedownSelection, TakedownSource, TakedownVerdict,
};
use pinrank_core::{Result, TableId};
use pinrank_storage::BackupLocation;

use super::feed::Feed;
use super::lifted_takedowns::LiftingFilter;
use super::listing::ListedBackup;
use super::related_takedowns::{
    RelatedTakedowns, add_remedy, read_last_version, read_local_takedowns, read_saved_takedowns,
};
use super::saved_table::SavedTable;
use super::series::Series;
use super::takedown_candidates::{
    Candidate, attribute_records, remove_barred, select_erasures, select_records,
};
use crate::{BlocklistRecord, Tables};

pub(super) struct LaterTakedowns {
    /// Ascending by ID, with one for each. The backup bars none of them.
    pub records: Vec<BlocklistRecord>,
    /// They include every takedown that was acknowledged before this time.
    pub time: DateTime<Utc>,
    /// Whether the backup may hold rows that were erased.
    pub has_erasure: bool,
    /// That of the restored table, after the version that applies them.
    pub lineage: Lineage,
    pub sources: Vec<TakedownSource>,
}

/// The backup that is being restored.
pub(super) struct RestoredSource<'a> {
    pub root: &'a BackupLocation,
    pub series: &'a Series,
    pub backup_id: &'a str,
    pub history_id: Option<u64>,
    pub table: &'a SavedTable,
}

impl Tables {
    /// Reads those of the backup's table and of its related tables, at its location and in this cluster.
    pub(super) async fn read_later_takedowns(
        &self,
        source: RestoredSource<'_>,
        action: &RestoreBackup,
        new_table_id: TableId,
    ) -> Result<LaterTakedowns> {
        let RestoredSource { root, series, backup_id, history_id, table } = source;
        // The local table must not count as the backup's branch if a copy of this cluster made that.
        let mut feeds = Feed::list_for_table(self, series.table_id).await?.into_iter();
        let feed = feeds.find(|feed| feed.address.name == series.address.name);
        let mut has_feed = false;
        if let Some(feed) = feed {
            has_feed = !feed.detect_copy(self, series).await? && series.origin.has_all_takedowns;
            feed.start_branch(self).await?;
            // An earlier copy of the location has the same name.
            has_feed &=
                series.read_progress().await?.takedown_version >= feed.progress.takedown_version;
        } else {
            self.detect_foreign_commits(root, series.table_id).await?;
        }
        // The copy of the files may have taken days.
        let (start_time, all_series) = (Utc::now(), Series::list(root).await?);
        let backups =
            Series::list_all_backups(&all_series, |it| it.address == series.address).await?;
        let ListedBackup { info: backup, has_certain_erasure, sequence, .. } = (backups
            .into_iter()
            .find(|it| it.info.backup_id == backup_id))
        .ok_or_else(|| series.create_missing_error("the backup, which was pruned meanwhile"))?;
        let saved_lineage = table.tables.read_lineage((&series.table[..]).into()).await?;
        let branch_id = saved_lineage.get_branch_id(series.table_id);
        let mut lineage = saved_lineage.clone().create_restored(series.table_id, backup.version);
        let Lineage { sources, unverified_sources, .. } = &lineage.clone();

        let mut candidates =
            self.list_candidates(&all_series, (series, has_feed), branch_id, &lineage).await?;
        let choices = &TakedownChoices {
            included: action.include_takedowns.clone(),
            excluded: action.exclude_takedowns.clone(),
        };
        // The backup's own branch can be included, but not excluded.
        let choosable = (candidates.iter()).filter(|it| {
            !it.is_same_branch || !choices.excluded.contains(&it.table.get_branch_id())
        });
        choices.check_ids(&Vec::from_iter(choosable.map(|it| it.table.get_branch_id())))?;
        let related_tables = Vec::from_iter(candidates.iter().map(|it| it.table.clone()));
        let mut selection = TakedownSelection {
            table: &series.table,
            branch_id,
            sources,
            unverified_sources,
            related_tables: Vec::new(),
            choices,
        };
        for (related, candidate) in related_tables.iter().zip(&candidates) {
            let progress = candidate.series.map(|series| series.get_progress().ok().flatten());
            let version = progress.map_or(u64::MAX, |it| it.map_or(0, |it| it.takedown_version));
            selection.related_tables.push((related, version));
        }
        for candidate in &mut candidates {
            let outcome = self.read_candidate(candidate, &selection, &backup, history_id).await;
            candidate.takedowns = match candidate.is_same_branch {
                true => outcome?,
                false => add_remedy(&candidate.table, outcome)?,
            };
        }
        let (restored, all_series) = (series, &all_series[..]);
        let (backup, saved_lineage) = (&backup, &saved_lineage);
        let filter = LiftingFilter {
            tables: self,
            all_series,
            restored,
            backup,
            sequence,
            history_id,
            saved_lineage,
        };
        Box::pin(filter.remove_lifted_takedowns(&mut candidates, &selection)).await?;

        // The location's mark also counts the erasures of excluded tables.
        let mut has_erasure = has_certain_erasure;
        if !choices.excluded.is_empty() {
            let mut backups = series.list_backups().await?.into_iter();
            has_erasure = backups.any(|it| it.backup_id == backup_id && it.may_hold_erased_rows);
        }
        let mut origin = Origin::new();
        has_erasure = select_erasures(&candidates, &selection, has_erasure, &mut origin)?;
        let id_type = table.get_id_type()?;
        let mut selected =
            select_records(&mut candidates, &selection, id_type, &mut lineage.sources);
        selected.extend(Box::pin(self.select_erased_copies(&candidates, &selection, table)).await?);
        let selected = remove_barred(table, selected).await?;
        let takedown_sources = attribute_records(&selected, &candidates, &mut origin)?;
        for Candidate { table, takedowns, .. } in &candidates {
            let version = takedowns.last_version.max(takedowns.erasure_version);
            selection.add_source(&mut lineage, table, version);
        }
        if has_erasure || !selected.is_empty() {
            if origin.is_empty() {
                origin.insert(branch_id, OriginRange::new(1..=backup.version));
            }
            lineage.add_copy(new_table_id, (backup.version, backup.version + 1), &origin);
        }
        let is_table_local =
            candidates.iter().any(|it| it.series.is_none() && it.table.table_id == series.table_id);
        Ok(LaterTakedowns {
            records: selected.into_iter().map(|selected| selected.record).collect(),
            time: if is_table_local { start_time } else { backup.takedowns_until },
            has_erasure,
            lineage,
            sources: takedown_sources,
        })
    }

    /// Those of the backup's own branch are first, so that their reasons prevail.
    async fn list_candidates<'a>(
        &self,
        all_series: &'a [Series],
        (restored, has_feed): (&Series, bool),
        branch_id: TableId,
        Lineage { sources, earlier_branches, .. }: &Lineage,
    ) -> Result<Vec<Candidate<'a>>> {
        let local_tables =
            self.list_related_tables(&Vec::from_iter(sources.keys().copied())).await?;
        let mut tables = Vec::from_iter(local_tables.into_iter().map(|table| (table, None)));
        for series in all_series {
            let lineage = series.get_lineage_or_origin();
            // A damaged progress may hide that its table is related.
            if lineage.is_related(series.table_id, sources) || series.get_progress().is_err() {
                // Without a branch, a later page from another history shows such a rollback.
                let has_reused_versions = lineage.branch_id.is_none()
                    && series.origin.cluster_id == restored.origin.cluster_id;
                let (table, table_id, lineage) =
                    (series.table.clone(), series.table_id, lineage.clone());
                tables.push((
                    RelatedTable {
                        table,
                        table_id,
                        is_dropped: false,
                        lineage,
                        has_reused_versions,
                        gap: None,
                    },
                    Some(series),
                ));
            }
        }
        let is_local_backup = read_cluster_id(self.catalog()).await? == restored.origin.cluster_id;
        let mut candidates = Vec::new();
        for (table, series) in tables {
            let is_ancestor =
                earlier_branches.iter().any(|it| it.branch_id == table.get_branch_id());
            let is_foreign = !is_ancestor
                && !series.map_or(is_local_backup, |it| it.has_same_cluster(restored, all_series));
            let is_same_branch = table.get_branch_id() == branch_id
                || series.is_some_and(|series| series.address == restored.address);
            let takedowns = RelatedTakedowns::default();
            candidates.push(Candidate {
                table,
                series,
                is_same_branch,
                is_foreign: is_foreign && !is_same_branch,
                has_feed: has_feed && is_same_branch,
                takedowns,
            });
        }
        candidates.sort_by_key(|candidate| !candidate.is_same_branch);
        Ok(candidates)
    }

    async fn read_candidate(
        &self,
        Candidate { table, series, is_same_branch, .. }: &Candidate<'_>,
        selection: &TakedownSelection<'_>,
        backup: &BackupInfo,
        history_id: Option<u64>,
    ) -> Result<RelatedTakedowns> {
        if selection.is_excluded(table) {
            let last_version = read_last_version(self, table, *series).await?;
            return Ok(RelatedTakedowns { last_version, ..RelatedTakedowns::default() });
        }
        let mut version = selection.find_skipped_version(table);
        let Some(series) = series else {
            if !*is_same_branch {
                return read_local_takedowns(self, table, selection.find_unread_version(table))
                    .await;
            }
            if self.storage().read_history_id().await? == history_id {
                return read_local_takedowns(self, table, version).await;
            }
            // A rollback under release 0.3.0 has reused versions without starting a branch.
            let mut takedowns = read_local_takedowns(self, table, 0).await?;
            takedowns.reused_records = std::mem::take(&mut takedowns.records);
            return Ok(takedowns);
        };
        // A series of release 0.3.0 has the bars that its table has copied only in its backups.
        let Lineage { copied_version, copied_ranges, .. } = &table.lineage;
        if !series.origin.has_all_takedowns
            && copied_ranges.is_empty()
            && selection.judge_version(table, *copied_version) == TakedownVerdict::Skip
        {
            version = version.max(*copied_version);
        }
        let backup = (*is_same_branch || table.has_reused_versions).then_some((backup, history_id));
        let mut takedowns = read_saved_takedowns(self, series, version, backup).await?;
        if !*is_same_branch {
            takedowns.records.append(&mut takedowns.reused_records);
        }
        Ok(takedowns)
    }
}
