//! Decides which series and backups a prune deletes. See journal/backup-ownership.md and
//! journal/prune-invariants.md.

use std::collections::HashSet;
use std::time::Duration;

use chrono::Utc;
use futures::stream::FuturesUnordered;
use futures::{TryStreamExt, future};
use pinrank_catalog::read_cluster_id;
use pinrank_core::api::PruneBackups;
use pinrank_core::{ClusterId, Error, ErrorCode, Result, TableId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::feed::{Feed, MAX_LAG};
use super::listing::ListedBackup;
use super::series::{SUMMARIES, Series, SeriesAddress};
use super::sources::Observation;
use crate::Tables;

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What every attempt of one prune deletes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Selection {
    /// The series that it cleans, or with `keep` 0 deletes. Sources precede their successors, which
    /// are the only record that they may be deleted.
    pub series_names: Vec<String>,
    pub backup_ids: Vec<String>,
    pub remaining_backup_count: u64,
    /// What the call reports after its deletions, because they fall short of its options.
    pub error: Option<Error>,
}

/// The series of a location, as one prune sees them.
pub(super) struct Selector<'a> {
    tables: &'a Tables,
    action: &'a PruneBackups,
    all_series: &'a [Series],
    cluster_id: Option<ClusterId>,
    /// Those of all tables that this incarnation of this cluster has written.
    own_series: Vec<&'a Series>,
    feeds: Vec<Feed>,
}

fn has_series(list: &[&Series], series: &Series) -> bool {
    list.iter().any(|other| other.address == series.address)
}

impl<'a> Selector<'a> {
    pub async fn new(
        tables: &'a Tables,
        action: &'a PruneBackups,
        all_series: &'a [Series],
    ) -> Result<Self> {
        let catalog = tables.catalog();
        let (cluster_id, incarnation_id, feeds) = tokio::try_join!(
            read_cluster_id(catalog),
            tables.storage().read_writer_id(),
            Feed::list(tables)
        )?;
        let own_series = Vec::new();
        let mut selector = Self { tables, action, all_series, cluster_id, own_series, feeds };
        for series in all_series.iter().filter(|it| it.origin.cluster_id == cluster_id) {
            let is_own = match selector.find_feed(series) {
                Some(feed) => !feed.is_inherited(tables).await?,
                None => series.origin.incarnation_id == incarnation_id,
            };
            selector.own_series.extend(is_own.then_some(series));
        }
        Ok(selector)
    }

    fn has_name(&self, series: &Series) -> bool {
        series.table == self.action.source_table
    }

    fn iter_named_own_series(&self) -> impl Iterator<Item = &'a Series> {
        self.own_series.iter().copied().filter(|series| self.has_name(series))
    }

    fn find_feed(&self, series: &Series) -> Option<&Feed> {
        self.feeds.iter().find(|feed| feed.address.name == series.address.name)
    }

    /// Lists the series with the name that this cluster has written, those of earlier incarnations
    /// first. Only these are selected without their backups' IDs.
    async fn list_managed_series(&self) -> Result<Vec<&'a Series>> {
        let mut managed = Vec::from_iter(self.all_series.iter().filter(|series| {
            let is_later =
                self.own_series.iter().any(|own| series.find_source_idleness(own).is_some());
            self.has_name(series)
                && series.origin.cluster_id == self.cluster_id
                && !has_series(&self.own_series, series)
                && !is_later
                && !series.is_concurrent(self.all_series)
        }));
        if !managed.is_empty() {
            let store = self.tables.storage().read_store_instance().await?;
            managed.retain(|series| series.get_store().is_some_and(|it| it.is_same_store(&store)));
        }
        // A clone without a store, or of the store's whole volume, differs from a rollback only in this.
        if !self.have_all_stopped(&managed).await? {
            managed.clear();
        }
        managed.extend(self.iter_named_own_series());
        Ok(managed)
    }

    fn find_observation(&self, series: &Series) -> Option<&'a Observation> {
        let sources = self.own_series.iter().filter_map(|own| own.get_source(series).ok()?);
        sources.map(|source| &source.observation).max_by_key(|it| it.cluster_time_ms)
    }

    /// Returns whether nobody has written any of `series_list` for a minute, nor since this cluster
    /// recorded it.
    async fn have_all_stopped(&self, series_list: &[&Series]) -> Result<bool> {
        let time_ms = self.tables.clock().read_time_ms().await?;
        let has_stopped = async |series: &Series| {
            let Ok(progress) = series.get_progress() else { return Ok(false) };
            let has_stopped = match self.find_observation(series) {
                Some(observation) => self.wait_until_idle(series, observation).await?,
                None if progress.is_some_and(|it| it.is_finished) => true,
                None => self.wait_until_idle(series, &Observation::new(progress, time_ms)).await?,
            };
            Ok(has_stopped)
        };
        let checks = FuturesUnordered::new();
        for series in series_list {
            checks.push(has_stopped(series));
        }
        checks.try_all(future::ready).await
    }

    /// Like [`Self::have_all_stopped`], but a series may have been written since it was recorded.
    async fn are_all_idle(&self, series_list: &[&Series]) -> Result<bool> {
        let time_ms = self.tables.clock().read_time_ms().await?;
        let is_idle = async |series: &Series| {
            let Ok(progress) = series.get_progress() else { return Ok(false) };
            let recorded = self.find_observation(series).filter(|it| it.is_current(progress));
            let observation = recorded.cloned().unwrap_or(Observation::new(progress, time_ms));
            self.wait_until_idle(series, &observation).await
        };
        let checks = FuturesUnordered::new();
        for series in series_list {
            checks.push(is_idle(series));
        }
        checks.try_all(future::ready).await
    }

    /// Returns whether nobody has written `series` since `observation`, once that is a minute old.
    async fn wait_until_idle(&self, series: &Series, observation: &Observation) -> Result<bool> {
        let clock = self.tables.clock();
        let start_time_ms = observation.cluster_time_ms.min(clock.read_time_ms().await?);
        loop {
            let is_due = clock.has_reached(start_time_ms + MAX_LAG.as_millis() as u64).await?;
            let is_idle = observation.is_current(series.find_progress().await?.as_ref());
            if is_due || !is_idle {
                return Ok(is_idle);
            }
            sleep(IDLE_POLL_INTERVAL).await;
        }
    }

    /// Only the cluster of a table knows which files its running backup needs. The wall clock can
    /// only refuse early, since the clocks of two clusters may differ.
    async fn check_no_writer(&self, series: &Series) -> Result<()> {
        let progress = series.read_progress().await?;
        let recorded = self.find_observation(series).filter(|it| it.is_current(Some(&progress)));
        let is_recent = recorded.is_none()
            && (Utc::now() - progress.time).abs().to_std().is_ok_and(|age| age <= MAX_LAG);
        let observation = match recorded {
            Some(observation) => observation.clone(),
            None => Observation::new(Some(&progress), self.tables.clock().read_time_ms().await?),
        };
        if progress.is_finished || !is_recent && self.wait_until_idle(series, &observation).await? {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "another cluster wrote to the backups of table '{}' at {}; prune them from that \
             cluster, or a minute after it has stopped",
            series.table,
            series.read_progress().await?.time
        )))
    }

    /// Selects for `keep` 0, when the feeds had `first_series`. It tolerates damage.
    pub async fn select_series(&self, first_series: &[SeriesAddress]) -> Result<Selection> {
        let mut deleted = self.list_managed_series().await?;
        deleted.retain(|series| {
            self.find_feed(series).is_none_or(|feed| first_series.contains(&feed.address))
        });
        let sources = self.select_foreign_sources(&deleted).await?;
        let series_names =
            sources.iter().chain(&deleted).map(|it| it.address.name.clone()).collect();
        let mut selection = Selection { series_names, ..Selection::default() };
        for series in self.all_series.iter().filter(|series| self.has_name(series)) {
            let backup_ids = series.list_names(SUMMARIES).await?;
            match selection.series_names.contains(&series.address.name) {
                true => selection.backup_ids.extend(backup_ids),
                false => selection.remaining_backup_count += backup_ids.len() as u64,
            }
        }
        let is_missing = |address: &&SeriesAddress| {
            address.url == self.action.url
                && self.all_series.iter().all(|it| it.address != **address)
        };
        selection.error = first_series.iter().find(is_missing).map(|SeriesAddress { name, .. }| {
            Error::not_found(format!(
                "takedowns are no longer sent to {}, but this node does not find its series {name}; \
                 if the location is only unmounted, mount it and repeat the command",
                self.action.url
            ))
        });
        Ok(selection)
    }

    /// Lists the series of other clusters that go with `deleted`, because they are its sources and no
    /// related backup remains. Fails if a backup of a lost cluster or of a dropped source needs the
    /// takedowns in `deleted`.
    async fn select_foreign_sources(&self, deleted: &[&'a Series]) -> Result<Vec<&'a Series>> {
        let (mut sources, mut has_related_backup, mut source_backup_id) = (Vec::new(), false, None);
        // The feed of a dropped table ends only some seconds after the drop.
        let (heads, mut dropped_backup_id) = (self.tables.list_intact_heads().await?, None);
        for series in self.all_series.iter().filter(|series| !has_series(deleted, series)) {
            let versions = series.get_lineage_or_origin().list_sources(series.table_id, 0);
            if !deleted
                .iter()
                .any(|it| it.get_lineage_or_origin().is_related(it.table_id, &versions))
            {
                continue;
            }
            let backup_id = series.list_names(SUMMARIES).await?.into_iter().max();
            has_related_backup |= backup_id.is_some();
            let is_dropped = heads.iter().all(|(_, head)| head.table_id != series.table_id);
            if is_dropped && self.is_own_source(series, deleted) {
                dropped_backup_id = dropped_backup_id.max(backup_id.clone());
            }
            if !has_series(&self.own_series, series) && self.find_observation(series).is_some() {
                source_backup_id = source_backup_id.max(backup_id);
                sources.push(series);
            }
        }
        let has_own_takedowns = deleted.iter().any(|series| {
            let progress = series.get_progress().ok().flatten();
            progress.is_some_and(|it| {
                it.takedown_version > series.get_lineage_or_origin().copied_version
            })
        });
        let PruneBackups { source_table: table, url, .. } = self.action;
        if let Some(id) = dropped_backup_id.filter(|_| has_own_takedowns) {
            return Err(Error::conflict(format!(
                "takedowns are no longer sent to {url}, but nothing is deleted, because backup {id} \
                 of a dropped table needs those of table '{table}'; delete that table's backups first"
            )));
        }
        let needed_id = source_backup_id.filter(|_| has_own_takedowns);
        let Some(id) = needed_id else {
            if has_related_backup || !self.have_all_stopped(&sources).await? {
                sources.clear();
            }
            return Ok(sources.into_iter().filter(|series| self.has_name(series)).collect());
        };
        // The source of a planned move runs after the restore, and stops later.
        if !self.are_all_idle(&sources).await? {
            return Ok(Vec::new());
        }
        Err(Error::conflict(format!(
            "takedowns are no longer sent to {url}, but nothing is deleted, because backup {id} of \
             another cluster needs those of table '{table}'. If that cluster is lost, delete its \
             backups by their IDs first; otherwise repeat the command once it runs again"
        )))
    }

    /// Returns whether this cluster has had the table of `series`, and `successors` have its rows.
    fn is_own_source(&self, series: &Series, successors: &[&Series]) -> bool {
        let table_id = series.table_id;
        self.own_series.iter().any(|own| own.table_id == table_id)
            && successors
                .iter()
                .any(|it| it.get_lineage_or_origin().sources.contains_key(&table_id))
    }

    /// Selects for any other options. Other prunes are deleting the backups `pending_ids`.
    pub async fn select_backups(&self, pending_ids: &HashSet<String>) -> Result<Selection> {
        let PruneBackups { source_table: table, url, keep, backup_ids, erased, .. } = self.action;
        if !self.all_series.iter().any(|series| self.has_name(series)) {
            return Err(Error::not_found(format!("{url} has no backups of table '{table:.255}'")));
        }
        let managed = self.list_managed_series().await?;
        let is_listed =
            |series: &Series| self.has_name(series) || *erased && self.is_source(series);
        let backups = Series::list_all_backups(self.all_series, is_listed).await?;
        let has_id = |id: &&String| {
            backups.iter().any(|it| it.info.backup_id == **id && self.has_name(it.series))
        };
        if let Some(id) = backup_ids.iter().find(|id| !has_id(id)) {
            return Err(Error::not_found(format!(
                "{url} has no backup '{id:.64}' of table '{table}'"
            )));
        }

        let (mut selected, mut remaining, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
        for backup in &backups {
            let mut is_selected = backup_ids.contains(&backup.info.backup_id);
            if has_series(&managed, backup.series) {
                is_selected |=
                    *erased && (backup.has_certain_erasure || self.has_local_erasure(backup)?);
                is_selected |= keep.is_some_and(|count| candidates.len() >= count);
                let is_kept = !is_selected && !pending_ids.contains(&backup.info.backup_id);
                candidates.push((backup.series.table_id, is_selected, is_kept));
            }
            if is_selected { &mut selected } else { &mut remaining }.push(backup);
        }
        self.check_backup_remains(&candidates).await?;

        let mut pruned = Vec::new();
        for series in self.all_series.iter().filter(|it| is_listed(it) && !has_series(&managed, it))
        {
            if selected.iter().any(|backup| backup.series.address == series.address) {
                self.check_no_writer(series).await?;
                pruned.push(series);
            } else if self.is_cleaned(series, &remaining).await? {
                pruned.push(series);
            }
        }
        pruned.extend(managed);
        Ok(Selection {
            series_names: pruned.iter().map(|series| series.address.name.clone()).collect(),
            backup_ids: selected.iter().map(|backup| backup.info.backup_id.clone()).collect(),
            remaining_backup_count: remaining.iter().filter(|it| self.has_name(it.series)).count()
                as u64,
            error: if *erased { describe_marked_backups(&remaining) } else { None },
        })
    }

    /// Returns whether the prune deletes the files of the source `series` that no backup needs. An
    /// interrupted prune by ID leaves such files, and those of a failed backup may hold erased rows.
    async fn is_cleaned(&self, series: &Series, remaining: &[&ListedBackup<'_>]) -> Result<bool> {
        let is_marked = |backup: &&ListedBackup<'_>| {
            backup.series.address == series.address && backup.info.may_hold_erased_rows
        };
        let must_lack_erased_rows = self.action.erased && !remaining.iter().any(is_marked);
        if has_series(&self.own_series, series) {
            return Ok(must_lack_erased_rows);
        }
        Ok(self.find_observation(series).is_some()
            && (must_lack_erased_rows || series.is_sealed().await?)
            && self.have_all_stopped(&[series]).await?)
    }

    fn is_source(&self, series: &Series) -> bool {
        self.iter_named_own_series().any(|own| {
            own.table_id == series.table_id
                || own.get_lineage_or_origin().sources.contains_key(&series.table_id)
        })
    }

    /// Returns whether an erasure of this cluster marks `backup`.
    fn has_local_erasure(&self, backup: &ListedBackup<'_>) -> Result<bool> {
        self.own_series
            .iter()
            .try_fold(false, |any, own| Ok(any || backup.is_marked_by(own, self.all_series)?))
    }

    /// Each of `candidates` has its table, whether this prune deletes it, and whether none does.
    async fn check_backup_remains(&self, candidates: &[(TableId, bool, bool)]) -> Result<()> {
        let table = &self.action.source_table;
        let existing_id = match self.tables.read_head(table).await {
            Err(error) if error.code == ErrorCode::NotFound => None,
            head => Some(head?.table_id),
        };
        // Another table with the same name does not replace a backup of the existing one.
        for required_id in [None, existing_id] {
            let group = || candidates.iter().filter(|it| required_id.is_none_or(|id| id == it.0));
            if group().any(|&(_, is_selected, _)| is_selected) && !group().any(|it| it.2) {
                return Err(Error::conflict(format!(
                    "no backup of table '{table}' would remain; create one first, or set keep to 0"
                )));
            }
        }
        Ok(())
    }
}

/// Names those of `backups` that may hold erased rows.
fn describe_marked_backups(backups: &[&ListedBackup<'_>]) -> Option<Error> {
    let marked = backups.iter().map(|backup| &backup.info).filter(|info| info.may_hold_erased_rows);
    let descriptions =
        Vec::from_iter(marked.map(|info| format!("{} of table '{}'", info.backup_id, info.table)));
    (!descriptions.is_empty()).then(|| {
        Error::conflict(format!(
            "{} backups that may hold erased rows remain, because they belong to another table or \
             cluster, or another cluster has erased the rows: {:.1000}. Prune them under their \
             table's name in their cluster, or by their IDs if that is lost",
            descriptions.len(),
            descriptions.join(", ")
        ))
    })
}
