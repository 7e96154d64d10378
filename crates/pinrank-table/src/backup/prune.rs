//! Deletes backups, and then whatever is stored of the files that neither a backup nor the table needs.
//!
//! A file that is dead in the table stays dead, so even a delayed deletion harms no later backup. A
//! running backup that has read the table before the prune sees that the prune key has changed.
//! Only the series' own writer knows the live files, so any other prune first seals the series.

use std::collections::{BTreeMap, HashSet};

use pinrank_catalog::{Compare, Operation, Revision, Transaction, encode_value};
use pinrank_core::api::{PruneBackups, PrunedBackups};
use pinrank_core::{Error, FileId, FileRef, Result};
use pinrank_storage::{BackupLocation, LiveFiles};
use serde::{Deserialize, Serialize};

use super::feed::{Feed, SendMode};
use super::lifted_takedowns::ignore_damage;
use super::related_takedowns::write_early_pages;
use super::request::BackupRequest;
use super::saved_table::read_packs;
use super::selection::{Selection, Selector};
use super::series::{MANIFESTS, SUMMARIES, Series, SeriesAddress};
use crate::Tables;

/// Each selection rewrites it, so that two prunes cannot rely on each other's backups.
const SELECTION_KEY: &str = "backups/prune-selection";
/// Exists in a sealed series. Its value has no meaning.
const SEAL_PATH: &str = "pruned.v1";

/// The state of one call. Each field is set once, in this order.
#[derive(Default, Serialize, Deserialize)]
struct PruneState {
    /// With `keep` 0, the series that the table's feeds had at first. Those at the URL have ended.
    first_series: Option<Vec<SeriesAddress>>,
    selection: Option<Selection>,
    /// With `keep` 0, whether the series are empty. Until then, an absent one may be unmounted.
    is_emptied: Option<bool>,
    outcome: Option<Result<PrunedBackups>>,
}

fn format_prune_key(feed: &Feed) -> String {
    format!("backups/prunes/{}", feed.address.name)
}

/// Returns a number that each prune of `series` changes. Fails if that has ended or is sealed.
pub(super) async fn read_prune_revision(
    tables: &Tables,
    feed: &Feed,
    series: &Series,
) -> Result<Revision> {
    let entry = tables.catalog().get(&format_prune_key(feed)).await?;
    feed.reload(tables).await?;
    if series.is_sealed().await? {
        return Err(Error::conflict(format!(
            "another cluster has pruned {} meanwhile; repeat the command, which copies the whole table",
            series.address
        )));
    }
    Ok(entry.map_or(0, |entry| entry.mod_revision))
}

impl Series {
    /// A sealed series receives no further backup, because a prune may delete any of its files that
    /// no earlier backup needs, after any delay.
    pub async fn is_sealed(&self) -> Result<bool> {
        Ok(self.location.read_record::<u64>(SEAL_PATH).await?.is_some())
    }
}

fn add_feed_deletion(transaction: &mut Transaction, feed: &Feed) {
    transaction.compares.push(Compare::create_revision(feed.get_key(), feed.create_revision));
    transaction.success.extend([feed.get_key(), format_prune_key(feed)].map(Operation::delete));
    transaction.success.push(feed.create_sender_deletion());
}

/// One attempt of `prune_backups`.
struct PruneJob<'a> {
    tables: &'a Tables,
    action: PruneBackups,
    request: BackupRequest,
}

impl Tables {
    /// Deletes the backups that `action` selects. A repeat completes an interrupted call.
    pub async fn prune_backups(&self, mut action: PruneBackups) -> Result<PrunedBackups> {
        action.url = self.storage().normalize_backup_url(&action.url)?;
        let request_id = action.request_id.take();
        let request = BackupRequest::new(&action, request_id.as_deref());
        let job = PruneJob { tables: self, action, request };
        match Box::pin(job.run()).await {
            Err(error) if error.is_retryable() => Err(error),
            // A refusal is final too, or a delayed attempt could delete after it.
            outcome => {
                job.request.set_once(self, |it: &mut PruneState| &mut it.outcome, outcome).await?
            }
        }
    }
}

impl PruneJob<'_> {
    fn deletes_all(&self) -> bool {
        self.action.keep == Some(0)
    }

    async fn run(&self) -> Result<PrunedBackups> {
        let selection = loop {
            let (mut state, revision) = self.request.read_state::<PruneState>(self.tables).await?;
            let mut changes = Transaction::new([], []);
            match state {
                PruneState { outcome: Some(outcome), .. } => return outcome,
                PruneState { selection: Some(selection), .. } => break selection,
                // This needs no access to the location, which may be gone.
                PruneState { first_series: None, .. } if self.deletes_all() => {
                    let feeds = self.list_feeds().await?;
                    for feed in feeds.iter().filter(|feed| feed.address.url == self.action.url) {
                        add_feed_deletion(&mut changes, feed);
                    }
                    state.first_series = Some(feeds.into_iter().map(|feed| feed.address).collect());
                }
                _ => {
                    let entry = self.tables.catalog().get(SELECTION_KEY).await?;
                    state.selection = Some(Box::pin(self.select(&state)).await?);
                    let revision = entry.map_or(0, |entry| entry.mod_revision);
                    changes.compares.push(Compare::mod_revision(SELECTION_KEY, revision));
                    changes.success.push(Operation::put(SELECTION_KEY, encode_value(&())));
                }
            }
            let update = self.request.create_update(self.tables, revision, &state).await?;
            changes.compares.extend(update.compares);
            changes.success.extend(update.success);
            self.tables.catalog().transact_idempotent(changes).await?;
        };
        self.delete_selection(&selection).await?;
        let Selection { backup_ids, remaining_backup_count, error, .. } = selection;
        error.map_or(
            Ok(PrunedBackups { deleted_backup_ids: backup_ids, remaining_backup_count }),
            Err,
        )
    }

    /// Lists the feeds of all tables that have or had the name.
    async fn list_feeds(&self) -> Result<Vec<Feed>> {
        let mut feeds = Feed::list(self.tables).await?;
        feeds.retain(|feed| feed.table == self.action.source_table);
        Ok(feeds)
    }

    async fn select(&self, state: &PruneState) -> Result<Selection> {
        let (tables, action) = (self.tables, &self.action);
        for feed in self.list_feeds().await? {
            if feed.address.url != action.url || feed.is_finished || self.deletes_all() {
                continue;
            }
            // Both fail at a bare mount point. Only an erasure that is sent marks backups.
            match action.erased {
                true => drop(feed.send_takedowns(tables, SendMode::Forced).await?),
                false => {
                    let series = Series::open(tables.storage(), &feed.address).await?;
                    feed.detect_copy(tables, &series).await?;
                }
            }
        }
        let other_states = self.request.list_other_states::<PruneState>(tables).await?;
        let root = tables.storage().open_backup_location(&action.url, false).await?;
        let all_series = match action.erased && !self.deletes_all() {
            true => Series::list(&root).await?,
            false => Series::list_readable(&root).await?,
        };
        let selector = Selector::new(tables, action, &all_series).await?;
        if let Some(first_series) = &state.first_series {
            return selector.select_series(first_series).await;
        }
        let selections = other_states.into_iter().filter_map(|state| state.selection);
        selector.select_backups(&selections.flat_map(|it| it.backup_ids).collect()).await
    }

    async fn delete_selection(&self, selection: &Selection) -> Result<()> {
        let root = self.tables.storage().open_backup_location(&self.action.url, false).await?;
        if self.deletes_all() {
            let deletion = self.empty_series(&root, &selection.series_names).await;
            let (state, _) = self.request.read_state::<PruneState>(self.tables).await?;
            if state.is_emptied.is_none() {
                deletion?;
                self.request
                    .set_once(self.tables, |it: &mut PruneState| &mut it.is_emptied, true)
                    .await?;
            }
        } else {
            for name in &selection.series_names {
                let series = Series::open_existing(&root, name).await?;
                Box::pin(self.prune_series(&series, &selection.backup_ids)).await?;
            }
        }
        Series::delete_leftovers(&root).await
    }

    async fn empty_series(&self, root: &BackupLocation, names: &[String]) -> Result<()> {
        for name in names {
            Series::delete_contents(root, name).await?;
            // It has another URL for the directory, or a starting backup has just stored it.
            if let Some(feed) = self.find_feed(name).await? {
                let mut transaction = Transaction::new([], []);
                add_feed_deletion(&mut transaction, &feed);
                self.tables.catalog().transact_idempotent(transaction).await?;
            }
        }
        Ok(())
    }

    async fn find_feed(&self, series_name: &str) -> Result<Option<Feed>> {
        Ok(Feed::list(self.tables).await?.into_iter().find(|feed| feed.address.name == series_name))
    }

    /// The order of the reads is essential.
    async fn prune_series(&self, series: &Series, backup_ids: &[String]) -> Result<()> {
        let catalog = self.tables.catalog();
        let mut dead_ids = series.location.list_file_ids().await?;
        let mut incomplete_ids = series.list_stored_names(SUMMARIES).await?;
        incomplete_ids.extend(series.list_stored_names(MANIFESTS).await?);
        let feed = self.find_feed(&series.address.name).await?;
        match &feed {
            Some(feed) => {
                self.remove_live_files(series, &mut dead_ids).await?;
                catalog.put(&format_prune_key(feed), encode_value(&())).await?;
            }
            None if dead_ids.is_empty() => {}
            None if series.is_sealed().await? => {}
            None => series.location.write_record(SEAL_PATH, &0_u64).await?,
        }
        let manifest_ids = series.list_names(MANIFESTS).await?;
        for id in series.list_names(SUMMARIES).await? {
            if manifest_ids.contains(&id) && !backup_ids.contains(&id) {
                incomplete_ids.remove(&id);
            }
        }
        let deleted_ids = Vec::from_iter(incomplete_ids);
        ignore_damage(Box::pin(write_early_pages(self.tables, series, &deleted_ids)).await)?;
        series.delete_records(MANIFESTS, &deleted_ids).await?;
        series.delete_records(SUMMARIES, &deleted_ids).await?;

        let mut segments = BTreeMap::new();
        for backup_id in series.list_names(MANIFESTS).await? {
            // Another prune may have deleted it since.
            let Some(manifest) = series.find_manifest(&backup_id).await? else { continue };
            remove_files(&mut dead_ids, &manifest.files);
            segments
                .extend(manifest.segments.into_iter().map(|segment| (segment.file.id, segment)));
        }
        let copies = series.location.open_storage(catalog.clone());
        let packs = read_packs(&copies, segments.into_values().collect()).await?;
        packs.values().for_each(|packs| remove_files(&mut dead_ids, packs));
        if !dead_ids.is_empty() {
            series.delete_receipts().await?;
        }
        series.location.delete_files(&dead_ids).await
    }

    async fn remove_live_files(
        &self,
        series: &Series,
        file_ids: &mut HashSet<FileId>,
    ) -> Result<()> {
        let listing = self.tables.list_live_files().await?;
        let tag = Some(series.table_id.into());
        if let Some(file) = listing.unreadable_files.iter().find(|file| file.table_tag == tag) {
            return Err(Error::unavailable(format!("table '{}': {}", file.table, file.error)));
        }
        listing.file_lists.iter().for_each(|files| remove_files(file_ids, files));
        Ok(())
    }
}

fn remove_files(file_ids: &mut HashSet<FileId>, files: &[FileRef]) {
    for file in files {
        file_ids.remove(&file.id);
    }
}
