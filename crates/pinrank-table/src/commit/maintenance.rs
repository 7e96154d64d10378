//! Background work. Each table's coordinator does it; a second node doing it too is harmless.

use std::collections::{HashMap, HashSet};
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use pinrank_catalog::{ClusterHealth, Duty, DutyGuard};
use pinrank_core::{FileId, Result, TableId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::TableWriter;
use super::idempotency::fingerprint_keys::KEY_REFRESH_INTERVAL;
use super::idempotency::request_log::delete_expired_records;
use super::metrics::HistoryTaskGuard;
use super::routing::is_coordinator;
use crate::compaction::{PackScan, Policy};
use crate::gc::TableStamp;

/// The least time between two runs of any task.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The least time between two collections of a table. Each that raises the floor writes a checkpoint.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(30);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(300);
const PACK_SCAN_INTERVAL: Duration = Duration::from_secs(60);
const REQUEST_EXPIRY_INTERVAL: Duration = Duration::from_secs(300);
const ERASURE_EXPIRY_INTERVAL: Duration = Duration::from_secs(3600);
/// Several nodes end expired leases, so that the failure of one delays no expiry.
const LEASE_EXPIRY_NODE_COUNT: usize = 3;
/// The coordinator of this ID does the work that belongs to no existing table.
pub(super) const CLUSTER_TASKS_ID: TableId = TableId([0; 16]);

/// A table that this node maintains.
struct MaintainedTable {
    head_version: watch::Sender<u64>,
    stamp: watch::Sender<TableStamp>,
    _task: AbortOnDropHandle<()>,
    _duty: DutyGuard,
}

impl TableWriter {
    /// Runs compaction, checkpoints, garbage collection, erasures, and the expiry of leases and
    /// request IDs. Never returns. Every coordinator runs it.
    pub async fn run_maintenance(&self) {
        let tables = &self.context.tables;
        let (health, local_id) =
            (self.context.membership.watch_health(), self.context.membership.local_node().id);
        let has_cluster_tasks =
            |view: &ClusterHealth| is_coordinator(view, CLUSTER_TASKS_ID, local_id);
        let fences = self.previous_release.load_listing(tables.catalog());
        tokio::join!(
            async { log_failure("listing fences", None, fences.await) },
            self.refresh_fingerprint_keys(),
            self.supervise_tables(),
            self.run_erasures(),
            self.run_rescues(),
            self.run_backup_feeds(),
            self.repeat_cluster_task("expiring erasures", ERASURE_EXPIRY_INTERVAL, || tables
                .delete_old_erasures()),
            health
                .run_duty(Duty::LeaseExpiry, LEASE_EXPIRY_NODE_COUNT, || tables.run_lease_expiry()),
            // The tasks' timers run on every node, so that no change of the holder restarts them.
            health.run_while(has_cluster_tasks, || async {
                let _duty = Duty::ClusterTasks.create_guard();
                std::future::pending::<()>().await
            }),
            self.repeat_cluster_task("collecting dropped tables", COLLECTION_INTERVAL, || {
                tables.collect_dropped_tables()
            }),
            self.repeat_cluster_task("expiring request IDs", REQUEST_EXPIRY_INTERVAL, || async {
                tables.delete_expired_backup_requests().await?;
                delete_expired_records(tables.catalog(), tables.clock().read_time_ms().await?).await
            }),
        );
    }

    /// Removes the fingerprint keys whose files are in `lost_file_ids`.
    pub(crate) async fn discard_fingerprint_keys(
        &self,
        lost_file_ids: &HashSet<FileId>,
    ) -> Result<()> {
        self.fingerprint_keys.discard_keys(&self.context.tables, lost_file_ids).await
    }

    /// Keeps the current key loaded, so that no takedown waits for it.
    async fn refresh_fingerprint_keys(&self) {
        loop {
            let rotates_keys = self.is_table_coordinator(CLUSTER_TASKS_ID);
            let refresh = self.fingerprint_keys.refresh_key(&self.context.tables, rotates_keys);
            log_failure("refreshing the fingerprint keys", None, refresh.await);
            sleep(KEY_REFRESH_INTERVAL).await;
        }
    }

    async fn repeat_cluster_task<T, F: Future<Output = Result<T>>>(
        &self,
        task_name: &str,
        interval: Duration,
        task: impl Fn() -> F,
    ) {
        loop {
            sleep(interval).await;
            if self.is_table_coordinator(CLUSTER_TASKS_ID) {
                log_failure(task_name, None, task().await);
            }
        }
    }

    /// Keeps one task running for each table that this node coordinates. One catalog read tells
    /// all of them whether their table has changed.
    async fn supervise_tables(&self) {
        let mut maintained: HashMap<TableId, MaintainedTable> = HashMap::new();
        let mut stamp_time = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            self.recent_segments.evict_old_segments();
            self.context.tables.patch_files().evict_idle_files().await;
            if !self.may_coordinate_tables() {
                maintained.clear();
                continue;
            }
            let Some(heads) =
                log_failure("listing tables", None, self.context.tables.list_intact_heads().await)
            else {
                continue;
            };
            for (_, head) in &heads {
                self.connect_to_coordinator(head.table_id);
            }
            let mut previous = std::mem::take(&mut maintained);
            for (name, head) in
                heads.into_iter().filter(|(_, head)| self.is_table_coordinator(head.table_id))
            {
                let table = previous
                    .remove(&head.table_id)
                    .unwrap_or_else(|| self.start_table_maintenance(name, head.table_id));
                table.head_version.send_if_modified(|version| {
                    std::mem::replace(version, head.version) != head.version
                });
                maintained.insert(head.table_id, table);
            }
            if stamp_time.elapsed() >= COLLECTION_INTERVAL {
                stamp_time = Instant::now();
                log_failure("finding changed tables", None, self.send_stamps(&maintained).await);
            }
        }
    }

    /// Leases, tags and settings change without a commit, and can make files garbage.
    async fn send_stamps(&self, maintained: &HashMap<TableId, MaintainedTable>) -> Result<()> {
        let table_ids = Vec::from_iter(maintained.keys().copied());
        for (id, stamp) in table_ids.iter().zip(self.context.tables.read_stamps(&table_ids).await?)
        {
            maintained[id].stamp.send_replace(stamp);
        }
        Ok(())
    }

    /// The tasks are concurrent, so that a long rewrite does not let small segments accumulate.
    fn start_table_maintenance(&self, name: String, table_id: TableId) -> MaintainedTable {
        let (head_version, changes) = watch::channel(0);
        let (stamp, stamps) = watch::channel(TableStamp::default());
        let writer = self.clone();
        let task = tokio::spawn(async move {
            let get_changes = || changes.clone();
            let compact = |policy| writer.repeat_compaction(&name, policy, get_changes());
            let index_history = || writer.repeat_history_indexing(&name, table_id, get_changes());
            tokio::join!(
                restart_on_panic(&name, || compact(Policy::SmallSegments)),
                restart_on_panic(&name, || compact(Policy::LargeSegments)),
                restart_on_panic(&name, || writer.repeat_pack_compaction(&name, get_changes())),
                restart_on_panic(&name, || writer.repeat_metadata_compaction(&name, get_changes())),
                restart_on_panic(&name, index_history),
                restart_on_panic(&name, || writer.repeat_checkpoints(&name, get_changes())),
                restart_on_panic(&name, || writer.repeat_collection(&name, stamps.clone())),
            );
        });
        MaintainedTable {
            head_version,
            stamp,
            _task: AbortOnDropHandle::new(task),
            _duty: Duty::Table.create_guard(),
        }
    }

    async fn repeat_pack_compaction(&self, name: &str, mut changes: watch::Receiver<u64>) {
        let mut scan = PackScan::default();
        while changes.changed().await.is_ok() {
            let outcome = self.compact_sparse_packs(name.into(), &mut scan).await;
            if log_failure("compaction of packs", Some(name), outcome).is_none() {
                changes.mark_changed();
            }
            sleep(PACK_SCAN_INTERVAL).await;
        }
    }

    async fn repeat_metadata_compaction(&self, name: &str, mut changes: watch::Receiver<u64>) {
        while changes.changed().await.is_ok() {
            if log_failure(
                "compaction of patches and bars",
                Some(name),
                self.compact_metadata(name.into()).await,
            )
            .is_none()
            {
                changes.mark_changed();
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// New records are indexed between the steps of a merge, while search nodes still hold their rows.
    async fn repeat_history_indexing(
        &self,
        name: &str,
        table_id: TableId,
        mut changes: watch::Receiver<u64>,
    ) {
        let tables = &self.context.tables;
        while changes.changed().await.is_ok() {
            let _guard = HistoryTaskGuard::new();
            let version = *changes.borrow_and_update();
            let indexing = tables.index_history(table_id, version).await;
            match log_failure(
                "history",
                Some(name),
                tables
                    .merge_history(table_id)
                    .await
                    .and_then(|has_merged| indexing.and(Ok(has_merged))),
            ) {
                Some(false) => continue,
                Some(true) => {}
                None => sleep(POLL_INTERVAL).await,
            }
            changes.mark_changed();
        }
    }

    async fn repeat_checkpoints(&self, name: &str, mut changes: watch::Receiver<u64>) {
        while changes.changed().await.is_ok() {
            log_failure(
                "checkpoint",
                Some(name),
                self.context.tables.write_checkpoint_if_due(name).await,
            );
        }
    }

    async fn repeat_collection(&self, name: &str, mut stamps: watch::Receiver<TableStamp>) {
        let (mut collected_stamp, mut due_time) = (None, None);
        while stamps.changed().await.is_ok() {
            let stamp = Some(*stamps.borrow_and_update());
            if stamp == collected_stamp && due_time.is_none_or(|time| Instant::now() < time) {
                continue;
            }
            let outcome = self.context.tables.collect_in_background(name.into()).await;
            let delay = log_failure("garbage collection", Some(name), outcome);
            collected_stamp = delay.and(stamp);
            due_time = delay.flatten().and_then(|delay| Instant::now().checked_add(delay));
        }
    }
}

/// Runs `task` until it returns. A panic must end neither it nor the other tasks of `table`.
async fn restart_on_panic<F: Future<Output = ()>>(table: &str, task: impl Fn() -> F) {
    let mut delay = POLL_INTERVAL;
    while AssertUnwindSafe(task()).catch_unwind().await.is_err() {
        tracing::error!(table, ?delay, "a maintenance task has panicked, and will be restarted");
        sleep(delay).await;
        delay = MAX_RESTART_DELAY.min(delay * 2);
    }
}

pub(crate) fn log_failure<T>(task: &str, table: Option<&str>, result: Result<T>) -> Option<T> {
    result
        .inspect_err(
            |error| tracing::warn!(task, table, %error, "maintenance failed and will be retried"),
        )
        .ok()
}
