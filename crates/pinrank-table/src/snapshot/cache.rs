//! The recently used versions of one table.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, Result, SnapshotId};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::Snapshot;
use super::loader::Load;
use super::versions::{CachedVersions, MAX_VERSION_COUNT, VersionBudget};
use crate::log::{LogRecord, TableLog};
use crate::metrics;

/// How long a request for a new version waits for the watch before it reads the catalog.
const WATCH_TIMEOUT: Duration = Duration::from_millis(10);

/// Holds snapshots that share their unchanged entries. Presence here does not imply retention.
pub(crate) struct SnapshotCache {
    pub log: TableLog,
    /// The name that the table was created with, which never changes.
    pub table_name: String,
    /// The newest version seen, which may be behind the catalog's head.
    pub head: watch::Sender<Arc<Snapshot>>,
    head_changed: Notify,
    /// The newest version that the log's watch has delivered, or from which it started.
    pub(super) watched_version: AtomicU64,
    /// The newest version for which a request has waited for the watch in vain.
    late_version: AtomicU64,
    /// The number of such versions since the follower last reset it.
    pub(super) late_version_count: AtomicU64,
    versions: Arc<CachedVersions>,
    /// These serialize loads. There are two so that loading an old version never delays the head.
    new_version_lock: tokio::sync::Mutex<()>,
    old_version_lock: tokio::sync::Mutex<()>,
}

impl SnapshotCache {
    /// Creates a cache that holds `head`.
    pub fn new(
        log: TableLog,
        table_name: String,
        head: Arc<Snapshot>,
        budget: Arc<VersionBudget>,
    ) -> Self {
        let cache = Self {
            log,
            table_name,
            head: watch::Sender::new(head.clone()),
            head_changed: Notify::new(),
            watched_version: AtomicU64::new(head.id.version),
            late_version: AtomicU64::new(0),
            late_version_count: AtomicU64::new(0),
            versions: CachedVersions::new(budget),
            new_version_lock: tokio::sync::Mutex::default(),
            old_version_lock: tokio::sync::Mutex::default(),
        };
        cache.insert_snapshot(head);
        cache
    }

    /// Returns the snapshot `id`, or `SNAPSHOT_EXPIRED` if another commit created its version.
    pub async fn get_snapshot(&self, id: SnapshotId) -> Result<Arc<Snapshot>> {
        let snapshot = self.get_version(id.version).await?;
        snapshot.check_id(id)?;
        Ok(snapshot)
    }

    /// Returns the committed version `version`. Concurrent misses share one load.
    pub async fn get_version(&self, version: u64) -> Result<Arc<Snapshot>> {
        if let Some(snapshot) = self.versions.find_version(version) {
            return Ok(snapshot);
        }
        let mut head = self.head.subscribe();
        let watch_timeout = if self.is_watch_behind() { Duration::ZERO } else { WATCH_TIMEOUT };
        let wait = timeout(watch_timeout, head.wait_for(|head| head.id.version >= version));
        let is_new = wait.await.is_err();
        if is_new && self.late_version.fetch_max(version, Ordering::Relaxed) < version {
            self.late_version_count.fetch_add(1, Ordering::Relaxed);
        }
        if let Some(snapshot) = self.versions.find_version(version) {
            return Ok(snapshot);
        }
        let lock = if is_new { &self.new_version_lock } else { &self.old_version_lock };
        let _guard = lock.lock().await;
        match self.versions.find_version(version) {
            Some(snapshot) => Ok(snapshot),
            None => self.load_version(version).await,
        }
    }

    /// Returns the version that `record` creates, without reading the catalog if the previous
    /// version is cached.
    pub async fn apply_record(&self, record: LogRecord) -> Result<Arc<Snapshot>> {
        let version = record.id.version;
        if let Some(snapshot) = self.versions.find_version(version) {
            return Ok(snapshot);
        }
        let Some(base) = self.versions.find_version(version - 1) else {
            return self.load_distant_version(version).await;
        };
        Ok(self.insert_snapshot(Arc::new(self.log.apply_record(&base, record).await?)))
    }

    /// Adds a committed `snapshot`. Returns the cached one, which is the first that was inserted.
    pub fn insert_snapshot(&self, snapshot: Arc<Snapshot>) -> Arc<Snapshot> {
        let version = snapshot.id.version;
        let snapshot = self.versions.insert_snapshot(snapshot);
        self.head.send_if_modified(|head| {
            let is_newer = version > head.id.version;
            if is_newer {
                *head = snapshot.clone();
                self.head_changed.notify_one();
            }
            is_newer
        });
        snapshot
    }

    /// Returns the newest cached version up to `max_version`.
    pub(super) fn find_newest_version(&self, max_version: u64) -> Option<Arc<Snapshot>> {
        let [older, _] = self.versions.find_neighbors(max_version);
        older
    }

    /// Evicts the superseded versions that were not used during the last `idle_timeout`.
    pub fn evict_idle_versions(&self, idle_timeout: Duration) {
        for (snapshot, last_used) in self.versions.list_snapshots() {
            if last_used.elapsed() >= idle_timeout {
                self.versions.remove_version(snapshot.id.version);
            }
        }
    }

    /// Lists the segments of which a cached version holds patch values.
    pub fn list_patched_segments(&self) -> HashSet<FileId> {
        let snapshots = self.versions.list_snapshots();
        let entries = snapshots.iter().flat_map(|(snapshot, _)| &snapshot.segments);
        entries
            .filter(|entry| !entry.patches.is_empty())
            .map(|entry| entry.segment.file.id)
            .collect()
    }

    /// Evicts the superseded versions that have one of the segments `file_ids`.
    pub fn evict_segments(&self, file_ids: &[FileId]) {
        for (snapshot, _) in self.versions.list_snapshots() {
            if file_ids.iter().any(|&file_id| snapshot.find_segment(file_id).is_some()) {
                self.versions.remove_version(snapshot.id.version);
            }
        }
    }

    /// Returns when the watch has not delivered a version that has been cached for `max_lag`.
    pub(super) async fn wait_for_watch_lag(&self, max_lag: Duration) {
        loop {
            while !self.is_watch_behind() {
                self.head_changed.notified().await;
            }
            let cached_version = self.head.borrow().id.version;
            sleep(max_lag).await;
            if self.watched_version.load(Ordering::Relaxed) < cached_version {
                return;
            }
        }
    }

    fn is_watch_behind(&self) -> bool {
        self.watched_version.load(Ordering::Relaxed) < self.head.borrow().id.version
    }

    async fn load_version(&self, version: u64) -> Result<Arc<Snapshot>> {
        metrics::SNAPSHOT_LOADS.inc();
        let head_version = self.head.borrow().id.version;
        if (head_version..head_version + MAX_VERSION_COUNT as u64 / 4).contains(&version) {
            // Other requests are about to name the versions in between, so cache each of them.
            let records = self.log.read_records(head_version + 1..=version, None);
            let last = records
                .try_fold(None, |_, record| async { self.apply_record(record).await.map(Some) });
            // An error may only mean that the log was trimmed, so a checkpoint is tried next.
            if let Ok(Some(snapshot)) = last.await {
                return Ok(snapshot);
            }
        }
        self.load_distant_version(version).await
    }

    async fn load_distant_version(&self, version: u64) -> Result<Arc<Snapshot>> {
        let [older, newer] = self.versions.find_neighbors(version);
        let mut snapshot =
            self.log.load_snapshot(version, Load::Snapshot(older.as_deref())).await?;
        let snapshot = run_blocking(move || {
            older.iter().chain(&newer).for_each(|neighbor| snapshot.share_entries(neighbor));
            Ok(Arc::new(snapshot))
        });
        Ok(self.insert_snapshot(snapshot.await?))
    }
}
