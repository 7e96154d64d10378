//! Sends a table's takedowns to each of its series. The position is in the catalog, so any
//! coordinator can continue.

use std::collections::HashMap;
use std::time::Duration;

use chrono::Utc;
use pinrank_catalog::{
    Compare, FormatLevel, KeyValue, Operation, Revision, Transaction, encode_record,
    read_cluster_id,
};
use pinrank_core::{Error, Result, TableId};
use pinrank_storage::BackupLocation;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::bar_source::{BarPage, read_bar_page};
use super::progress::Progress;
use super::series::{Series, SeriesAddress, SeriesOrigin};
use super::takedown_pages::Backlog;
use crate::{BlocklistRecord, TableSelector, TableWriter, Tables};

pub(super) const FEED_PREFIX: &str = "backups/feeds/";
const POLL_INTERVAL: Duration = Duration::from_secs(3);
/// How often a feed without new takedowns renews its progress.
const IDLE_INTERVAL_MS: u64 = 15_000;
/// Every coordinator runs a feed that has stored nothing for this long, since the table's own may
/// be unable to reach the location.
const TAKEOVER_DELAY_MS: u64 = 22_000;
const STEP_TIMEOUT: Duration = Duration::from_secs(45);
/// The promised delay. A feed that exceeds it is a problem of the cluster.
pub(super) const MAX_LAG: Duration = Duration::from_secs(60);

/// The catalog record of a series that this cluster writes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Feed {
    pub address: SeriesAddress,
    pub table: String,
    pub table_id: TableId,
    /// That of the series.
    #[serde(default)]
    pub incarnation_id: u64,
    pub progress: Progress,
    /// The cluster clock at `progress`.
    cluster_time_ms: u64,
    /// Set between the pages of a large range of takedowns.
    #[serde(default)]
    backlog: Option<Backlog>,
    /// The cluster clock after the last of those pages.
    #[serde(default)]
    page_time_ms: u64,
    /// Whether the table is dropped, and all its takedowns are sent.
    pub is_finished: bool,
    /// Why the last attempt failed.
    error: Option<String>,
    #[serde(skip)]
    revision: Revision,
    #[serde(skip)]
    pub create_revision: Revision,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SendMode {
    /// Writes only what is new or due.
    Background,
    /// Also renews the progress.
    Forced,
    /// Also ends the feed of a dropped table whose takedowns are partly unreadable. Its time stays.
    Discard,
}

fn format_key(table_id: TableId, url: &str) -> String {
    format!("{FEED_PREFIX}{table_id}/{:.32}", blake3::hash(url.as_bytes()).to_hex().as_str())
}

impl Feed {
    pub fn decode(entry: &KeyValue) -> Result<Self> {
        let (revision, create_revision) = (entry.mod_revision, entry.create_revision);
        Ok(Self { revision, create_revision, ..entry.decode_record()? })
    }

    pub async fn list(tables: &Tables) -> Result<Vec<Self>> {
        tables.catalog().list(FEED_PREFIX).await?.entries.iter().map(Self::decode).collect()
    }

    pub async fn list_for_table(tables: &Tables, table_id: TableId) -> Result<Vec<Self>> {
        let listing = tables.catalog().list(&format!("{FEED_PREFIX}{table_id}/")).await?;
        listing.entries.iter().map(Self::decode).collect()
    }

    async fn find(tables: &Tables, key: &str) -> Result<Option<Self>> {
        tables.catalog().get(key).await?.as_ref().map(Self::decode).transpose()
    }

    /// Returns the feed of `table` to `root`, and starts a series if this incarnation has none
    /// that accepts backups.
    /// Returns `None` instead of starting the first one if `condition` does not hold.
    pub async fn open(
        tables: &Tables,
        table: TableSelector<'_>,
        root: &BackupLocation,
        condition: Compare,
    ) -> Result<Option<Self>> {
        loop {
            let table_id = tables.read_selected_head(table).await?.table_id;
            match Self::find(tables, &format_key(table_id, root.get_url())).await? {
                Some(feed)
                    if feed.is_inherited(tables).await? || feed.has_ended(tables).await? =>
                {
                    feed.replace_series(tables).await?
                }
                Some(feed) => return Ok(Some(feed)),
                None => {
                    tables.detect_foreign_commits(root, table_id).await?;
                    let feed = Self::create_series(tables, table.name, table_id, root).await?;
                    let mut update = feed.create_update();
                    update.compares.push(condition.clone());
                    let update = update.with_failure([Operation::get(feed.get_key())]);
                    let result = tables.catalog().transact_idempotent(update).await?;
                    if !result.succeeded && result.get_entry(0).is_none() {
                        return Series::delete(root, &feed.address.name).await.and(Ok(None));
                    }
                }
            }
        }
    }

    /// The series receives all current bars, since the backups of related tables need them too.
    async fn create_series(
        tables: &Tables,
        name: &str,
        table_id: TableId,
        root: &BackupLocation,
    ) -> Result<Self> {
        let (catalog, time) = (tables.catalog(), Utc::now());
        let origin = SeriesOrigin {
            cluster_id: read_cluster_id(catalog).await?,
            incarnation_id: tables.storage().read_writer_id().await?,
            created_at: time,
            lineage: tables.read_stored_lineage(table_id).await?.0,
            has_all_takedowns: catalog.read_format_level().await? >= FormatLevel::RELEASE_0_3_1,
        };
        let series = Series::create(root, name, table_id, origin).await?;
        let lineage = series.origin.lineage.clone();
        let next = series.create_next_progress(tables, &Progress::default(), lineage).await?;
        let progress = Progress { time, ..next };
        series.write_progress(tables, None, &progress).await?;
        Ok(Self {
            address: series.address,
            table: series.table,
            table_id,
            incarnation_id: series.origin.incarnation_id,
            progress,
            cluster_time_ms: tables.clock().read_time_ms().await?,
            backlog: None,
            page_time_ms: 0,
            is_finished: false,
            error: None,
            revision: 0,
            create_revision: 0,
        })
    }

    /// Returns whether the series belongs to an earlier writer ID, which may still write it, as
    /// production does during a drill. A restore by release 0.3.0 ignores a second series, so below
    /// format level 3 a cluster that is known to have kept its store continues the series.
    pub async fn is_inherited(&self, tables: &Tables) -> Result<bool> {
        let incarnation_id = tables.storage().read_writer_id().await?;
        if incarnation_id == self.incarnation_id {
            return Ok(false);
        }
        if tables.catalog().read_format_level().await? >= FormatLevel::RELEASE_0_3_1 {
            return Ok(true);
        }
        let mut store = self.progress.store.clone();
        // Release 0.3.0 has written the record, without `store` and `incarnation_id`.
        if store.is_none() {
            let series = Series::open(tables.storage(), &self.address).await?;
            if series.origin.incarnation_id == incarnation_id
                || Some(incarnation_id) == tables.storage().read_history_id().await?
            {
                return Ok(false);
            }
            store = series.find_progress().await?.and_then(|progress| progress.store);
        }
        let Some(store) = store else { return Ok(true) };
        Ok(!store.is_same_store(&tables.storage().read_store_instance().await?))
    }

    /// Returns whether another cluster has pruned the series, or a copy of this one has written to it.
    async fn has_ended(&self, tables: &Tables) -> Result<bool> {
        let series = Series::open(tables.storage(), &self.address).await?;
        Ok(self.detect_copy(tables, &series).await? || series.is_sealed().await?)
    }

    /// Has no effect on the record if that has changed since it was read.
    async fn replace_series(&self, tables: &Tables) -> Result<()> {
        self.start_branch(tables).await?;
        // The new series must not start in a bare mount point.
        Series::open(tables.storage(), &self.address).await?;
        let root = tables.storage().open_backup_location(&self.address.url, false).await?;
        let feed = Self::create_series(tables, &self.table, self.table_id, &root).await?;
        Self { revision: self.revision, ..feed }.store_progress(tables).await.map(drop)
    }

    /// A copy's takedowns can differ only after those that an inherited feed has sent.
    pub async fn start_branch(&self, tables: &Tables) -> Result<()> {
        if !self.is_inherited(tables).await? {
            return Ok(());
        }
        let feeds = Self::list_for_table(tables, self.table_id).await?;
        let versions = feeds
            .iter()
            .map(|it| it.progress.takedown_version.max(it.progress.last_erasure_version));
        tables.start_late_branch(self.table_id, versions.min().unwrap_or(0)).await
    }

    /// Returns the current record. Fails if the series has ended.
    pub async fn reload(&self, tables: &Tables) -> Result<Self> {
        let feed = Self::find(tables, &self.get_key()).await?;
        feed.filter(|feed| feed.address == self.address).ok_or_else(|| {
            Error::conflict(format!(
                "all backups of table '{}' at {} were pruned meanwhile",
                self.table, self.address.url
            ))
        })
    }

    pub fn get_key(&self) -> String {
        format_key(self.table_id, &self.address.url)
    }

    fn create_update(&self) -> Transaction {
        let (key, value) = (self.get_key(), encode_record(self));
        Transaction::new(
            [Compare::mod_revision(&key, self.revision)],
            [Operation::put(&key, value)],
        )
    }

    /// Returns false, and has no effect, if the record has changed since it was read.
    async fn store(&self, tables: &Tables) -> Result<bool> {
        Ok(tables.catalog().transact_idempotent(self.create_update()).await?.succeeded)
    }

    /// Like [`Self::store`], for a record that counts a new progress.
    async fn store_progress(&self, tables: &Tables) -> Result<bool> {
        let mut update = self.create_update();
        update.success.push(self.create_sender_deletion());
        Ok(tables.catalog().transact_idempotent(update).await?.succeeded)
    }

    /// Sends the takedowns up to now, one page at a time. In the background it stops once another
    /// node has taken a step.
    pub async fn send_takedowns(&self, tables: &Tables, mode: SendMode) -> Result<Progress> {
        let (mut feed, mut has_begun) = (self.clone(), false);
        loop {
            // A backlog that was begun before this call lacks the latest takedowns.
            let is_beginning = feed.backlog.is_none();
            let step = timeout(STEP_TIMEOUT, Box::pin(feed.take_step(tables, mode))).await;
            let timeout_error = |_| Error::unavailable(format!("no reply within {STEP_TIMEOUT:?}"));
            match step.map_err(timeout_error)?? {
                Step::Finished(progress) if has_begun || is_beginning => return Ok(*progress),
                Step::Finished(_) | Step::Replaced => {}
                Step::Continued => has_begun |= is_beginning,
                Step::Lost if mode == SendMode::Background => return Ok(feed.progress),
                Step::Lost => {}
            }
            feed = match Self::find(tables, &feed.get_key()).await? {
                // Only a prune deletes the record, so this has the same series or its replacement.
                Some(next) if next.create_revision == feed.create_revision => next,
                _ => feed.reload(tables).await?,
            };
        }
    }

    async fn take_step(&self, tables: &Tables, mode: SendMode) -> Result<Step> {
        if self.is_inherited(tables).await? {
            return self.replace_series(tables).await.and(Ok(Step::Replaced));
        }
        let (time, cluster_time_ms) = (Utc::now(), tables.clock().now_ms());
        let (level, after_version) =
            (tables.catalog().read_format_level().await?, self.progress.takedown_version);
        let mut range = BlocklistRecord::select_versions(after_version + 1..=u64::MAX);
        if let Some(backlog) = &self.backlog {
            range.start = backlog.next_record.clone();
        }
        let BarPage { records, next_record, state } =
            read_bar_page(tables, &self.table, self.table_id, range, level).await?;
        if let Some(error) = state.gap_error.clone().filter(|_| mode != SendMode::Discard) {
            return Err(error);
        }
        // It is read after the bars, so it describes those that are copies.
        let lineage = match tables.read_stored_lineage(self.table_id).await? {
            (lineage, 0) => self.progress.lineage.clone().unwrap_or(lineage),
            (lineage, _) => lineage,
        };
        let last_erasure_version = state.erasure_version.max(self.progress.last_erasure_version);
        let mut backlog = self.backlog.clone().unwrap_or(Backlog {
            time,
            cluster_time_ms,
            last_version: state.last_version.max(after_version),
            lifted_erasure_version: if after_version == 0 {
                state.lifted_erasure_version
            } else {
                0
            },
            next_record: BlocklistRecord::default(),
            previous_name: None,
        });
        let has_bars = backlog.last_version > after_version;
        let has_news = has_bars
            || state.is_dropped
            || self.error.is_some()
            || last_erasure_version != self.progress.last_erasure_version
            || self.progress.lineage.as_ref().is_some_and(|sent| *sent != lineage);
        if !has_news
            && mode == SendMode::Background
            && cluster_time_ms < self.cluster_time_ms + IDLE_INTERVAL_MS
        {
            return Ok(Step::Finished(self.progress.clone().into()));
        }

        let series = Series::open(tables.storage(), &self.address).await?;
        if self.detect_copy(tables, &series).await? {
            return self.replace_series(tables).await.and(Ok(Step::Replaced));
        }
        if has_bars {
            let after_version = next_record.is_none().then_some(after_version);
            let name =
                series.write_takedown_page(tables, &backlog, after_version, (records, level));
            backlog.previous_name = Some(name.await?);
        }
        let mut feed = Self { backlog: None, error: None, ..self.clone() };
        if let Some(next_record) = next_record {
            feed.backlog = Some(Backlog { next_record, ..backlog });
            feed.page_time_ms = tables.clock().now_ms();
            return Ok(if feed.store(tables).await? { Step::Continued } else { Step::Lost });
        }
        // The table may have received takedowns between the backlog's first page and its drop.
        feed.is_finished = state.is_dropped && self.backlog.is_none();
        feed.cluster_time_ms = backlog.cluster_time_ms;
        feed.progress = Progress {
            time: if state.is_complete { backlog.time } else { self.progress.time },
            takedown_version: backlog.last_version,
            last_erasure_version,
            is_finished: feed.is_finished,
            ..series.create_next_progress(tables, &self.progress, lineage).await?
        };
        series.write_progress(tables, Some(self), &feed.progress).await?;
        Ok(match feed.store_progress(tables).await? {
            true => Step::Finished(feed.progress.into()),
            false => Step::Lost,
        })
    }

    async fn send_in_background(self, tables: Tables, is_coordinator: bool) {
        let Err(error) = self.send_takedowns(&tables, SendMode::Background).await else { return };
        tracing::warn!(self.table, self.address.url, %error, "cannot send takedowns to a backup");
        // Each change of the record fails the step of a node that reaches the location.
        if let Ok(Some(feed)) = Self::find(&tables, &self.get_key()).await
            && feed.error.as_ref().is_none_or(|stored| is_coordinator && *stored != error.message)
        {
            let _ = Self { error: Some(error.message), ..feed }.store(&tables).await;
        }
    }
}

/// The outcome of one step of a feed.
enum Step {
    /// The series has all takedowns from before the first page.
    Finished(Box<Progress>),
    /// Further pages follow.
    Continued,
    /// The feed has a new series.
    Replaced,
    /// Another node has changed the record.
    Lost,
}

impl TableWriter {
    /// Runs the feeds of the tables that this node coordinates, and those that lag. Never returns.
    pub(crate) async fn run_backup_feeds(&self) {
        let tables = &self.context.tables;
        let mut tasks = HashMap::<String, AbortOnDropHandle<()>>::new();
        loop {
            tasks.retain(|_, task| !task.is_finished());
            let feeds = match self.may_coordinate_tables() {
                true => Feed::list(tables).await.unwrap_or_default(),
                false => Vec::new(),
            };
            for feed in feeds.into_iter().filter(|feed| !feed.is_finished) {
                let takeover_ms = feed.cluster_time_ms.max(feed.page_time_ms) + TAKEOVER_DELAY_MS;
                let is_coordinator = self.is_table_coordinator(feed.table_id);
                if is_coordinator || tables.clock().now_ms() > takeover_ms {
                    tasks.entry(feed.get_key()).or_insert_with(|| {
                        AbortOnDropHandle::new(tokio::spawn(
                            feed.send_in_background(tables.clone(), is_coordinator),
                        ))
                    });
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Tables {
    /// Describes each backup location whose last attempt has failed, or that lacks over a minute of takedowns.
    pub async fn list_late_backup_feeds(&self) -> Result<Vec<String>> {
        let mut messages = Vec::new();
        for feed in Feed::list(self).await?.into_iter().filter(|feed| !feed.is_finished) {
            let lag =
                Duration::from_millis(self.clock().now_ms().saturating_sub(feed.cluster_time_ms));
            if lag > MAX_LAG || feed.error.is_some() {
                messages.push(format!(
                    "{} lacks the takedowns of table '{}' from the last {} s: {}",
                    feed.address.url,
                    feed.table,
                    lag.as_secs(),
                    feed.error.as_deref().unwrap_or("no attempt has ended")
                ));
            }
        }
        Ok(messages)
    }
}
