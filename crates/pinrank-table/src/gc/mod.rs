//! Garbage collection.
//!
//! A collection raises the floor, waits briefly for range leases to follow it, and checkpoints the
//! protected versions that the trimmed log could no longer build. The log is trimmed only up to the
//! first one without a checkpoint. Then it reads the table at one revision, plans, and sweeps. A
//! stale plan is safe because protection is never regained.

mod caches;
mod erasure;
mod erasure_record;
mod inventory;
mod live_files;
mod packs;
mod plan;
mod stamps;
mod sweep;
mod totals;
mod unmarked_erasures;
mod view;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use pinrank_catalog::Revision;
use pinrank_core::api::{GarbageReport, Retention};
use pinrank_core::{Error, ErrorCode, Result, SnapshotId, TableId};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

pub(crate) use self::erasure_record::create_table_erasure;
pub(crate) use self::live_files::LiveFileCache;
use self::plan::Planner;
pub(crate) use self::stamps::TableStamp;
pub(crate) use self::sweep::CollectorRecord;
use self::totals::DeletionTotals;
pub(crate) use self::unmarked_erasures::UnmarkedErasures;
use self::view::TableView;
use crate::keys::{REGISTRY_PREFIX, parse_key_suffix};
use crate::lease::decode_first_version;
use crate::log::{TableLog, TableState};
use crate::{SnapshotSelector, TableSelector, Tables, metrics};

/// How long a collection waits for running requests to release versions below the floor.
const RANGE_LEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// The next step reads the leases again, and omits the versions of those that have ended.
const MAX_CHECKPOINTS_PER_STEP: usize = 128;

const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// How long a node keeps the planner of a table that it does not collect.
const PLANNER_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The planner of each table. Its lock serializes this node's collections of that table.
pub(crate) struct Collectors(moka::sync::Cache<TableId, Arc<Mutex<Planner>>>);

impl Collectors {
    pub fn new() -> Self {
        Self(moka::sync::Cache::builder().time_to_idle(PLANNER_IDLE_TIMEOUT).build())
    }
}

impl Tables {
    /// Deletes the files of table `name` that no protected version needs, and trims its log.
    /// Any number of nodes may call it at once, and it may be cancelled at any point.
    ///
    /// The report counts the files deleted since the previous one, also by background collections.
    pub async fn collect_garbage(
        &self,
        table: impl Into<TableSelector<'_>>,
    ) -> Result<GarbageReport> {
        let (log, view, floor) = self.run_collection(table.into()).await?;
        let mut blockers = list_blockers(&log, &view, floor).await?;
        blockers.extend(log.storage.list_deletion_blockers(Revision::MAX).await?);
        let DeletionTotals { file_count, byte_count } = log.take_unreported_deletions().await?;
        Ok(GarbageReport { deleted_file_count: file_count, deleted_bytes: byte_count, blockers })
    }

    /// Collects `table` without a report. Returns the time after which another collection can have an
    /// effect although the table's [stamp](TableStamp) is the same, if there is such a time.
    pub(crate) async fn collect_in_background(
        &self,
        table: TableSelector<'_>,
    ) -> Result<Option<Duration>> {
        let (log, view, _) = self.run_collection(table).await?;
        // Each collection also updates the age of the oldest lease.
        if view.holds.iter().any(|hold| hold.get_terms().is_some()) {
            return Ok(Some(Duration::ZERO));
        }
        self.find_expiry_delay(&log, &view.state, view.head_version).await
    }

    /// Returns the log of `table`, the last view and the floor.
    async fn run_collection(&self, table: TableSelector<'_>) -> Result<(TableLog, TableView, u64)> {
        let head = self.read_selected_head(table).await?;
        let log = self.open_log(head.table_id);
        let (view, floor) = self.expire_versions(&log, head.version, 0).await?;
        let leases = view.holds.iter().filter_map(|hold| self.describe_lease(hold));
        let oldest_age = leases.map(|lease| lease.age_seconds).max().unwrap_or(0);
        metrics::OLDEST_LEASE_AGE.with_label_values(&[table.name]).set(oldest_age as i64);
        self.storage().apply_tombstones().await?;
        Ok((log, view, floor))
    }

    /// Describes a lease, a tag or a retention rule that may keep files which a commit replaces.
    /// With `erasure_version`, it ignores the retention rule and the leases from that version on.
    pub(crate) async fn find_collection_blocker(
        &self,
        table: TableSelector<'_>,
        erasure_version: Option<u64>,
    ) -> Result<Option<String>> {
        let log = self.open_log(self.read_selected_head(table).await?.table_id);
        let view = log.read_view().await?;
        let Retention { versions, seconds } = view.state.retention;
        if erasure_version.is_some() || (versions, seconds) == (1, 0) {
            let blocker = view.holds.iter().find(|hold| {
                hold.get_terms().is_none()
                    || erasure_version.is_none_or(|version| hold.snapshot.version < version)
            });
            return Ok(blocker.map(ToString::to_string));
        }
        Ok(Some(format!(
            "its retention is {versions} versions and {seconds} seconds, instead of 1 and 0"
        )))
    }

    /// Returns when no lease holds a segment that was replaced before the call, and sends those
    /// leases to `blockers` meanwhile. If there is one, the other versions with such a segment expire.
    pub(crate) async fn wait_for_earlier_leases(
        &self,
        table: TableSelector<'_>,
        blockers: &watch::Sender<Vec<String>>,
    ) -> Result<()> {
        let (head, removal_version) = self.read_last_removal(table).await?;
        let log = self.open_log(head.table_id);
        loop {
            let mut leases = log.read_view().await?.holds;
            leases.retain(|hold| {
                hold.get_terms().is_some() && hold.snapshot.version < removal_version
            });
            let previous_blockers =
                blockers.send_replace(leases.iter().map(ToString::to_string).collect());
            if leases.is_empty() {
                return Ok(());
            }
            if previous_blockers.is_empty()
                && let Err(error) = self.collect_replaced_files(table, true).await
            {
                tracing::warn!(%error, "cannot collect the files that a purge has replaced");
            }
            sleep(LEASE_POLL_INTERVAL).await;
        }
    }

    /// Returns the head of `table`, and the last version that removed a segment.
    async fn read_last_removal(&self, table: TableSelector<'_>) -> Result<(SnapshotId, u64)> {
        let pin = self.pin_selected_table(table, SnapshotSelector::Latest).await?;
        Ok((pin.snapshot().id, pin.snapshot().summary.last_removal_version))
    }

    /// Collects `table`. With `ignores_retention`, every version with a replaced segment expires.
    pub(crate) async fn collect_replaced_files(
        &self,
        table: TableSelector<'_>,
        ignores_retention: bool,
    ) -> Result<()> {
        let (head, removal_version) = self.read_last_removal(table).await?;
        let min_floor = if ignores_retention { removal_version } else { 0 };
        self.expire_versions(&self.open_log(head.table_id), head.version, min_floor).await?;
        self.storage().apply_tombstones().await.map(drop)
    }

    /// Collects the versions that the retention rule does not keep, and those below `min_floor`.
    /// Returns the last view and the floor.
    async fn expire_versions(
        &self,
        log: &TableLog,
        head_version: u64,
        min_floor: u64,
    ) -> Result<(TableView, u64)> {
        let floor = self.raise_floor(log, head_version, min_floor).await?;
        wait_for_range_leases(log, floor).await?;
        Ok((Box::pin(self.collect_below(log, floor)).await?, floor))
    }

    /// Deletes the files and the catalog keys of every dropped table whose bars it can keep.
    pub async fn collect_dropped_tables(&self) -> Result<()> {
        self.inner.dropped_table_runs.run_task(Box::pin(self.collect_each_dropped_table())).await
    }

    async fn collect_each_dropped_table(&self) -> Result<()> {
        let mut outcome = Ok(());
        for table_id in self.list_uncollected_tables().await? {
            outcome = self.collect_dropped_table(table_id).await.and(outcome);
        }
        outcome
    }

    /// Lists the dropped tables that may still have files without a tombstone.
    async fn list_uncollected_tables(&self) -> Result<Vec<TableId>> {
        let mut table_ids = Vec::new();
        for entry in self.catalog().list(REGISTRY_PREFIX).await?.entries {
            let is_dropped: bool = entry.decode()?;
            if is_dropped {
                table_ids.push(parse_key_suffix(&entry.key)?);
            }
        }
        Ok(table_ids)
    }

    /// Describes the dropped tables whose remaining files may hold rows of table `table_id`: its
    /// sources, its copies, and the other copies of its sources.
    async fn list_dropped_table_blockers(&self, table_id: TableId) -> Result<Vec<String>> {
        let (mut dropped_ids, mut blockers) = (self.list_uncollected_tables().await?, Vec::new());
        dropped_ids.retain(|&id| id != table_id);
        if dropped_ids.is_empty() {
            return Ok(blockers);
        }
        let mut sources = self.read_stored_lineage(table_id).await?.0.sources;
        sources.insert(table_id, 0);
        for id in dropped_ids {
            if self.read_stored_lineage(id).await?.0.is_related(id, &sources) {
                let name = self.find_table_name(id).await?.unwrap_or_else(|| id.to_string());
                blockers.push(format!(
                    "the files of dropped table '{name}' with ID {id} may hold the rows. If they \
                     remain, repair the files of its takedowns, finalize the upgrade, or run \
                     `pinrank table discard-takedowns {name} {id}`"
                ));
            }
        }
        Ok(blockers)
    }

    async fn collect_dropped_table(&self, table_id: TableId) -> Result<()> {
        Box::pin(self.store_dropped_blocklist(table_id)).await?;
        let log = self.open_log(table_id);
        let outcome = Box::pin(self.collect_below(&log, TableState::DROPPED_FLOOR)).await;
        self.inner.collectors.0.invalidate(&table_id);
        let view = match outcome {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(()),
            Err(error) if error.code == ErrorCode::DataCorrupted => {
                return log.delete_damaged_keys(&error).await;
            }
            outcome => outcome?,
        };
        if !view.state.is_dropped() {
            return Err(Error::internal(format!("table {table_id} is not dropped")));
        }
        log.delete_keys(&self.list_history_files(table_id).await?).await?;
        self.storage().apply_tombstones().await?;
        // The label is absent unless this node collected the table before its drop.
        let _ = metrics::OLDEST_LEASE_AGE.remove_label_values(&[&view.state.name]);
        Ok(())
    }

    /// Raises the floor to the oldest version that the retention rule keeps, or to `min_floor` if
    /// that is higher, and returns it.
    async fn raise_floor(&self, log: &TableLog, head_version: u64, min_floor: u64) -> Result<u64> {
        loop {
            let (state, revision) = log.read_state().await?;
            let floor =
                self.find_first_retained_version(log, &state, head_version).await?.max(min_floor);
            if floor == state.floor {
                return Ok(floor);
            }
            // The record of a version may name rows of the previous one by position.
            self.index_history(log.table_id(), floor).await?;
            let transaction = log.create_state_update(&TableState { floor, ..state }, revision);
            if self.catalog().transact_idempotent(transaction).await?.succeeded {
                return Ok(floor);
            }
        }
    }

    /// Takes steps until no garbage below `floor` remains, and returns the last view.
    async fn collect_below(&self, log: &TableLog, floor: u64) -> Result<TableView> {
        let planner = self.inner.collectors.0.get_with(log.table_id(), Arc::default);
        let mut planner = planner.lock().await;
        let mut view = log.read_view().await?;
        // It is fixed, so that leases which end during the collection cannot prolong it.
        let now_ms = self.clock().now_ms();
        let old_version = planner.find_old_version(&view, now_ms);
        let last_checkpoint_version = view.find_last_checkpoint_version(now_ms, old_version);
        loop {
            // A drop ends the protection of all versions. Only `collect_dropped_table` may delete
            // them, because it has copied their bars.
            if view.state.is_dropped() && floor != TableState::DROPPED_FLOOR {
                return Err(log.create_dropped_error());
            }
            // Other collectors may keep raising the floor. That garbage is theirs to collect.
            if view.collector.base_version >= floor {
                view.first_protected_version = view.collector.base_version;
            }
            let result = self.take_step(log, &view, last_checkpoint_version, &mut planner).await;
            if result == Ok(false) {
                return Ok(view);
            }
            let previous = std::mem::replace(&mut view, log.read_view().await?);
            // A step of another collector may have deleted a file that this step was reading.
            if view.collector_revision == previous.collector_revision {
                result?;
            }
        }
    }

    /// Attempts the next step that `view` calls for. Returns `false` if there is none.
    async fn take_step(
        &self,
        log: &TableLog,
        view: &TableView,
        last_checkpoint_version: u64,
        planner: &mut Planner,
    ) -> Result<bool> {
        if let Some(sweep) = view.collector.sweep.clone() {
            log.run_sweep(view, sweep).await?;
            return Ok(true);
        }
        let mut missing_versions = view.list_missing_checkpoints();
        missing_versions.retain(|&version| version <= last_checkpoint_version);
        missing_versions.truncate(MAX_CHECKPOINTS_PER_STEP);
        for &version in &missing_versions {
            let snapshot = self.open_cache(log.table_id()).await?.get_version(version).await?;
            log.write_checkpoint(snapshot).await?;
        }
        if !missing_versions.is_empty() {
            return Ok(true);
        }
        let Some(plan) = planner.create_plan(self, log, view).await? else { return Ok(false) };
        log.commit_plan(view, plan).await?;
        Ok(true)
    }
}

/// Returns when no range lease starts below `floor`, or after [`RANGE_LEASE_TIMEOUT`].
async fn wait_for_range_leases(log: &TableLog, floor: u64) -> Result<()> {
    let deadline = Instant::now() + RANGE_LEASE_TIMEOUT;
    let mut delay = Duration::from_millis(2);
    loop {
        let mut is_blocked = false;
        for entry in log.catalog.list(&log.keys.range_lease_prefix()).await?.entries {
            is_blocked |= decode_first_version(&entry)? < floor;
        }
        if !is_blocked || Instant::now() >= deadline {
            return Ok(());
        }
        sleep(delay).await;
        delay = (delay * 2).min(RANGE_LEASE_TIMEOUT / 10);
    }
}

/// Describes what protects a version that has a segment which a later commit removed.
async fn list_blockers(log: &TableLog, view: &TableView, floor: u64) -> Result<Vec<String>> {
    let head_version = view.head_version;
    let head_summary = if view.checkpoints.contains_key(&head_version) {
        log.read_checkpoints(view, [head_version]).try_next().await?.map(|record| record.summary)
    } else {
        let mut records = log.read_records(head_version..=head_version, Some(view.revision));
        records.try_next().await?.map(|record| record.summary)
    };
    let removal_version = head_summary.map_or(0, |summary| summary.last_removal_version);
    let mut blockers = list_protections(view, removal_version, floor);
    let Retention { versions, seconds } = view.state.retention;
    if floor < removal_version {
        blockers.push(format!(
            "retained versions {floor} to {} are within the retention of {versions} versions and \
             {seconds} seconds",
            removal_version - 1
        ));
    }
    Ok(blockers)
}

/// Describes the leases, tags and running requests that protect a version below `version`.
fn list_protections(view: &TableView, version: u64, floor: u64) -> Vec<String> {
    let holds = view.holds.iter().filter(|hold| hold.snapshot.version < version);
    let mut protections: Vec<_> = holds.map(ToString::to_string).collect();
    if view.first_protected_version < floor.min(version) {
        protections.push(format!(
            "a node's lease for running requests holds the versions from {}",
            view.first_protected_version
        ));
    }
    protections
}
