//! Opens a table's cache on first use, follows its log, and closes it when it is idle or dropped.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use pinrank_catalog::{Event, KeyRange, RangeQuery, Revision, WatchUpdate};
use pinrank_core::{ErrorCode, Result, SnapshotId, TableId};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::loader::Load;
use super::{Snapshot, SnapshotCache};
use crate::keys::format_head_key;
use crate::log::{LogRecord, TableLog, TableState};
use crate::tables::RETRY_DELAY;
use crate::{PatchFiles, Tables};

/// A watch that is this far behind the node's reads is reopened, on the endpoint that answered them.
/// etcd takes up to 100 ms to synchronize a new watch. See journal/watch-lag.md.
const MAX_WATCH_LAG: Duration = Duration::from_millis(150);
/// Limits the reopenings while an overloaded catalog delays every watch.
const MIN_WATCH_DURATION: Duration = Duration::from_secs(2);
/// If the watch is late with this many versions within [`MIN_WATCH_DURATION`], its endpoint may be slow.
const MIN_LATE_VERSION_COUNT: u64 = 4;
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The tables that this node follows.
#[derive(Clone, Default)]
pub(crate) struct OpenTables(Arc<Mutex<HashMap<TableId, OpenTable>>>);

struct OpenTable {
    cache: Arc<OnceCell<Arc<SnapshotCache>>>,
    last_used: Instant,
}

impl OpenTables {
    /// Returns the cache of `table_id` if the table is open.
    pub fn find_cache(&self, table_id: TableId) -> Option<Arc<SnapshotCache>> {
        let mut tables = self.0.lock();
        let table = tables.get_mut(&table_id)?;
        table.last_used = Instant::now();
        table.cache.get().cloned()
    }

    pub fn list_caches(&self) -> Vec<Arc<SnapshotCache>> {
        self.0.lock().values().filter_map(|table| table.cache.get().cloned()).collect()
    }

    /// Closes the table if `predicate` holds. Returns whether the table is now closed.
    fn close_if(&self, table_id: TableId, predicate: impl Fn(&OpenTable) -> bool) -> bool {
        let mut tables = self.0.lock();
        let should_close = tables.get(&table_id).is_none_or(predicate);
        if should_close {
            tables.remove(&table_id);
        }
        should_close
    }

    async fn run_follower(
        self,
        cache: Arc<SnapshotCache>,
        patch_files: PatchFiles,
        idle_timeout: Duration,
    ) {
        let table_id = cache.log.table_id();
        let is_idle = |table: &OpenTable| {
            table.last_used.elapsed() >= idle_timeout && cache.head.receiver_count() == 0
        };
        let close_when_idle = async {
            while !self.close_if(table_id, is_idle) {
                sleep(idle_timeout / 2).await;
                cache.evict_idle_versions(idle_timeout / 2);
            }
        };
        let close_when_dropped = async {
            loop {
                match follow_log(&cache).await {
                    Err(error) if error.code == ErrorCode::NotFound => break,
                    Err(error) => tracing::warn!(%table_id, %error, "cannot follow the log"),
                    Ok(()) => continue,
                }
                sleep(RETRY_DELAY).await;
            }
            self.close_if(table_id, |_| true);
        };
        tokio::select! {
            () = close_when_idle => {}
            () = close_when_dropped => {}
            () = follow_value_key(&cache, &patch_files) => {}
            () = avoid_slow_endpoints(&cache) => {}
        }
    }
}

impl Tables {
    /// Returns the cache of `table_id`, loading its head if the table is not open.
    pub(crate) async fn open_cache(&self, table_id: TableId) -> Result<Arc<SnapshotCache>> {
        let open_tables = &self.inner.open_tables;
        if let Some(cache) = open_tables.find_cache(table_id) {
            return Ok(cache);
        }
        let table = OpenTable { cache: Arc::default(), last_used: Instant::now() };
        let cell = open_tables.0.lock().entry(table_id).or_insert(table).cache.clone();
        let result =
            cell.get_or_try_init(|| Box::pin(self.start_follower(table_id))).await.cloned();
        drop(cell);
        open_tables.close_if(table_id, |table| {
            !table.cache.initialized() && Arc::strong_count(&table.cache) == 1
        });
        result
    }

    /// Limits the superseded versions that this node caches to a fraction of `memory_bytes`, instead of
    /// the same fraction of the memory pool.
    pub fn set_role_memory(&self, memory_bytes: usize) {
        self.inner.version_budget.set_role_memory(memory_bytes);
    }

    /// Returns whether this node follows `table_id`. That does not count as a use of the table.
    pub(crate) fn is_open(&self, table_id: TableId) -> bool {
        self.inner.open_tables.0.lock().contains_key(&table_id)
    }

    /// Returns the newest version of `table_id` that this node has seen. It may be stale.
    pub(crate) async fn get_newest_seen(&self, table_id: TableId) -> Result<Arc<Snapshot>> {
        Ok(self.open_cache(table_id).await?.head.borrow().clone())
    }

    async fn start_follower(&self, table_id: TableId) -> Result<Arc<SnapshotCache>> {
        let log = self.open_log(table_id);
        let table_name = log.read_state().await?.0.name;
        let mut head_id = read_head(&log, &table_name).await?.0;
        let head = loop {
            let error = match log.load_snapshot(head_id.version, Load::Snapshot(None)).await {
                Ok(head) => break Arc::new(head),
                Err(error) => error,
            };
            // Nothing protects `head_id`, so it can be collected once it is superseded.
            if std::mem::replace(&mut head_id, read_head(&log, &table_name).await?.0) == head_id {
                return Err(error);
            }
        };
        let budget = self.inner.version_budget.clone();
        let cache = Arc::new(SnapshotCache::new(log, table_name, head, budget));
        let (patch_files, idle_timeout) = (self.patch_files().clone(), self.inner.idle_timeout);
        self.spawn_task(self.inner.open_tables.clone().run_follower(
            cache.clone(),
            patch_files,
            idle_timeout,
        ));
        Ok(cache)
    }
}

/// A search node reads only the versions that its watch is late with, and from the same endpoint. So
/// nothing else would show it a faster one.
async fn avoid_slow_endpoints(cache: &SnapshotCache) {
    loop {
        sleep(MIN_WATCH_DURATION).await;
        if cache.late_version_count.swap(0, Ordering::Relaxed) >= MIN_LATE_VERSION_COUNT {
            cache.log.catalog.leave_slow_endpoint().await;
        }
    }
}

/// Keeps the head's value key cached, so that no update, and no read after it, waits for a worker.
async fn follow_value_key(cache: &SnapshotCache, patch_files: &PatchFiles) {
    let get_key_file = || cache.head.borrow().value_key;
    loop {
        let Some(file) = get_key_file() else {
            sleep(KEY_CHECK_INTERVAL).await;
            continue;
        };
        // After a failure, the first use reads the key and reports the error.
        let _ = patch_files.read_key(file).await;
        while get_key_file() == Some(file) {
            sleep(KEY_CHECK_INTERVAL).await;
        }
        // No pin protected the read, so a worker that had missed the deletion may have served it.
        patch_files.evict_files(&[file.id]).await;
    }
}

/// Returns the head and the revision of the read, or `NOT_FOUND` if the table was dropped.
async fn read_head(log: &TableLog, table_name: &str) -> Result<(SnapshotId, Revision)> {
    let query = RangeQuery::new(KeyRange::key(format_head_key(table_name)?));
    let result = log.catalog.read_range(query).await?;
    match result.entries.first().map(|entry| entry.decode::<SnapshotId>()).transpose()? {
        Some(head) if head.table_id == log.table_id() => Ok((head, result.revision)),
        _ => Err(log.create_dropped_error()),
    }
}

/// Catches up, then applies each commit until the watch ends or lags. A drop is `NOT_FOUND`.
async fn follow_log(cache: &SnapshotCache) -> Result<()> {
    let log = &cache.log;
    let (head, revision) = read_head(log, &cache.table_name).await?;
    cache.watched_version.store(head.version, Ordering::Relaxed);
    let lag = Box::pin(async {
        sleep(MIN_WATCH_DURATION).await;
        cache.wait_for_watch_lag(MAX_WATCH_LAG).await;
    });
    let mut updates = log.catalog.watch(&log.keys.history_prefix(), revision + 1).take_until(lag);
    cache.get_snapshot(head).await?;
    let state_key = log.keys.state_key();
    while let Some(WatchUpdate::Events(events)) = updates.next().await {
        for event in events {
            let Event::Put(entry) = event else { continue };
            if entry.key == state_key {
                if entry.decode::<TableState>()?.is_dropped() {
                    return Err(log.create_dropped_error());
                }
                continue;
            }
            let record: LogRecord = entry.decode()?;
            cache.watched_version.store(record.id.version, Ordering::Relaxed);
            if record.id.version > cache.head.borrow().id.version {
                cache.apply_record(record).await?;
            }
            tokio::task::consume_budget().await;
        }
    }
    Ok(())
}
