//! One node's entry point to all tables.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pinrank_catalog::{
    Catalog, ClusterClock, KeyRange, KeyValue, Operation, RangeQuery, Transaction, encode_value,
};
use pinrank_core::memory_pool::MemoryPool;
use pinrank_core::{Error, ErrorCode, Result, SnapshotId, TableId};
use pinrank_storage::{SharedRuns, Storage};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::blocklist::{BlocklistStore, DroppedRecord};
use crate::commit::mark_outcome_unknown;
use crate::compaction::ConfinedFiles;
use crate::gc::{Collectors, LiveFileCache};
use crate::history::Histories;
use crate::ingest::UploadBudget;
use crate::keys::{HEAD_PREFIX, TableKeys, format_head_key, parse_key_suffix};
use crate::lease::{LeaseCache, RangeLeases};
use crate::log::{TableLog, TableState};
use crate::segment::PackFilterCache;
use crate::shared_read::SharedReader;
use crate::snapshot::{OpenTables, VersionBudget};
use crate::{LocalRowSource, PatchFiles, RowSource, Snapshot, TableSelector};

/// How long a node keeps the watch and the range lease of a table that it does not use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Loads and compactions reach hundreds of workers in turn. The catalog sends every commit to each
/// one that still watches, which delays the next commit and every pin.
const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// The delay before a background task repeats a failed step.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Reads, protects and collects the versions of tables. It does no work for a table until that
/// table is used, and its background tasks stop when the last clone is dropped.
#[derive(Clone)]
pub struct Tables {
    pub(crate) inner: Arc<TablesInner>,
}

pub(crate) struct TablesInner {
    catalog: Catalog,
    storage: Storage,
    clock: ClusterClock,
    shutdown: CancellationToken,
    pub idle_timeout: Duration,
    /// Whether the node has only the fetch role.
    pub is_worker: bool,
    pub patch_files: PatchFiles,
    pub blocklist_store: BlocklistStore,
    upload_budget: UploadBudget,
    pub reader: SharedReader,
    pub open_tables: OpenTables,
    pub version_budget: Arc<VersionBudget>,
    pub range_leases: RangeLeases,
    pub lease_cache: LeaseCache,
    pub collectors: Collectors,
    pub pack_filters: PackFilterCache,
    pub confined_files: ConfinedFiles,
    pub histories: Histories,
    row_source: OnceLock<Arc<dyn RowSource>>,
    pub dropped_table_runs: SharedRuns<Result<()>>,
    pub live_files: tokio::sync::Mutex<LiveFileCache>,
}

impl Drop for TablesInner {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

impl Tables {
    /// Creates the entry point, without I/O.
    pub fn new(catalog: Catalog, storage: Storage, clock: ClusterClock) -> Self {
        Self::with_role(catalog, storage, clock, false)
    }

    /// Like [`Self::new`], for a node with only the fetch role, which uses a table for one job at a time.
    pub fn for_worker(catalog: Catalog, storage: Storage, clock: ClusterClock) -> Self {
        Self::with_role(catalog, storage, clock, true)
    }

    fn with_role(catalog: Catalog, storage: Storage, clock: ClusterClock, is_worker: bool) -> Self {
        let inner = TablesInner {
            reader: SharedReader::new(catalog.clone()),
            patch_files: PatchFiles::new(storage.clone()),
            blocklist_store: BlocklistStore::new(storage.clone()),
            upload_budget: UploadBudget::default(),
            catalog,
            storage,
            clock,
            shutdown: CancellationToken::new(),
            idle_timeout: if is_worker { WORKER_IDLE_TIMEOUT } else { IDLE_TIMEOUT },
            is_worker,
            open_tables: OpenTables::default(),
            version_budget: VersionBudget::new(MemoryPool::get_global().get_capacity()),
            range_leases: RangeLeases::default(),
            lease_cache: LeaseCache::new(),
            collectors: Collectors::new(),
            pack_filters: PackFilterCache::new(),
            confined_files: ConfinedFiles::new(),
            histories: Histories::new(),
            row_source: OnceLock::new(),
            dropped_table_runs: SharedRuns::default(),
            live_files: tokio::sync::Mutex::default(),
        };
        Self { inner: Arc::new(inner) }
    }

    /// Returns the catalog.
    pub fn catalog(&self) -> &Catalog {
        &self.inner.catalog
    }

    /// Returns the file storage.
    pub fn storage(&self) -> &Storage {
        &self.inner.storage
    }

    pub(crate) fn upload_budget(&self) -> &UploadBudget {
        &self.inner.upload_budget
    }

    /// Has the history read IDs from `row_source`, instead of loading segments into this process.
    pub(crate) fn set_row_source(&self, row_source: Arc<dyn RowSource>) {
        self.inner.row_source.get_or_init(|| row_source);
    }

    pub(crate) fn get_row_source(&self) -> &dyn RowSource {
        &**self
            .inner
            .row_source
            .get_or_init(|| Arc::new(LocalRowSource::new(self.storage().clone())))
    }

    /// Returns the reader of patch values.
    pub fn patch_files(&self) -> &PatchFiles {
        &self.inner.patch_files
    }

    /// Returns the cluster clock.
    pub fn clock(&self) -> &ClusterClock {
        &self.inner.clock
    }

    /// Returns the ID of the newest version of table `name`. The read is linearizable.
    pub async fn read_head(&self, name: &str) -> Result<SnapshotId> {
        let head = self.inner.reader.read_value(format_head_key(name)?).await?;
        head.ok_or_else(|| Error::not_found(format!("table '{name}' does not exist")))
    }

    /// Returns the newest version of table `name`. Unlike [`Self::pin`], it protects no files.
    pub async fn get_head(&self, name: &str) -> Result<Arc<Snapshot>> {
        let mut head = self.read_head(name).await?;
        loop {
            let result = self.get_snapshot(head).await;
            if result.is_ok() || std::mem::replace(&mut head, self.read_head(name).await?) == head {
                return result;
            }
        }
    }

    /// Returns a snapshot that the caller, or the node that sent `id`, has pinned.
    /// Recent and recently used versions need no I/O.
    pub async fn get_snapshot(&self, id: SnapshotId) -> Result<Arc<Snapshot>> {
        self.open_cache(id.table_id).await?.get_snapshot(id).await
    }

    /// Returns the newest version that this node has seen of a table in use. It may be stale.
    pub fn find_cached_head(&self, table_id: TableId) -> Option<Arc<Snapshot>> {
        Some(self.inner.open_tables.find_cache(table_id)?.head.borrow().clone())
    }

    /// Follows the newest version that this node has seen. The channel closes on a table drop.
    pub async fn subscribe(&self, table_id: TableId) -> Result<watch::Receiver<Arc<Snapshot>>> {
        Ok(self.open_cache(table_id).await?.head.subscribe())
    }

    /// Returns the name and head of every table, sorted by name.
    pub async fn list_heads(&self) -> Result<Vec<(String, SnapshotId)>> {
        let entries = self.catalog().list(HEAD_PREFIX).await?.entries;
        entries.iter().map(|entry| Ok((parse_key_suffix(&entry.key)?, entry.decode()?))).collect()
    }

    /// Like [`Self::list_heads`], but omits a table whose head is damaged, for work on the others.
    pub async fn list_intact_heads(&self) -> Result<Vec<(String, SnapshotId)>> {
        let query = RangeQuery::new(KeyRange::prefix(HEAD_PREFIX));
        let entries = self.catalog().read_replacing_damage(query).await?.entries;
        let decode_head =
            |entry: &KeyValue| Some((parse_key_suffix(&entry.key).ok()?, entry.decode().ok()?));
        Ok(entries.iter().filter_map(decode_head).collect())
    }

    /// Drops table `name` with its tags and returns its ID. Its leases are lost at once. Its files
    /// are deleted in the background or, if that fails, by [`Self::collect_dropped_tables`].
    /// Its bars are kept.
    pub async fn drop_table(&self, name: &str) -> Result<TableId> {
        self.drop_table_if(name, true).await
    }

    /// Like [`Self::drop_table`], but refuses a table that has a tag unless `drop_tags` is set.
    pub async fn drop_table_if(
        &self,
        table: impl Into<TableSelector<'_>>,
        drop_tags: bool,
    ) -> Result<TableId> {
        let table @ TableSelector { name, .. } = table.into();
        let log = self.open_log(self.read_selected_head(table).await?.table_id);
        let mut stored_state = self.catalog().get(&log.keys.state_key()).await?;
        while let Some(entry) = stored_state {
            let (state, revision) = (entry.decode::<TableState>()?, entry.mod_revision);
            if state.is_dropped() {
                break;
            }
            // A new tag rewrites the state, so none can appear between this check and the drop.
            if !drop_tags && let tags @ [first, ..] = &self.read_tags(log.table_id()).await?[..] {
                return Err(Error::conflict(format!(
                    "table '{name}' has {} tags, such as '{}'; delete them, or confirm with drop_tags",
                    tags.len(),
                    first.tag
                )));
            }
            // The name belongs to this table until its state changes, so the head is not compared.
            let state = TableState { floor: TableState::DROPPED_FLOOR, ..state };
            let mut transaction = log.create_state_update(&state, revision);
            transaction.success.extend([
                Operation::put(log.keys.registry_key(), encode_value(&state.is_dropped())),
                Operation::delete(format_head_key(name)?),
                Operation::delete_prefix(log.keys.protection_prefix()),
                DroppedRecord::create_put(log.keys, name),
            ]);
            // The comparison also fails after an earlier attempt has succeeded. The same reply must
            // show that, because a separate read could fail with an error that denies the drop.
            transaction.failure.push(Operation::get(log.keys.state_key()));
            let result = self.catalog().transact_idempotent(transaction).await?;
            if result.succeeded {
                break;
            }
            stored_state = result.get_entry(0).cloned();
        }
        self.start_dropped_table_collection();
        Ok(log.table_id())
    }

    pub(crate) fn start_dropped_table_collection(&self) {
        let tables = self.clone();
        self.spawn_task(async move {
            if let Err(error) = tables.collect_dropped_tables().await {
                tracing::warn!(%error, "cannot delete the files of a dropped table");
            }
        });
    }

    /// Runs `transaction`, which compares and rewrites a table's state, and returns whether it was
    /// applied. After false, the caller may prepare another one without repeating the effect.
    ///
    /// After a lost reply, `has_effect` must recognize the effect in the entry of `key`. Otherwise
    /// the outcome is `COMMIT_UNKNOWN`, because a later call may have reversed the effect.
    pub(crate) async fn commit_state_update(
        &self,
        transaction: Transaction,
        key: &str,
        has_effect: impl FnOnce(&KeyValue) -> Result<bool>,
    ) -> Result<bool> {
        let unknown_outcome = match self.catalog().transact(transaction.clone()).await {
            Err(error) if error.code == ErrorCode::CommitUnknown => error,
            result => return Ok(result?.succeeded),
        };
        let repeat =
            self.catalog().transact_idempotent(transaction.with_failure([Operation::get(key)]));
        let result = repeat.await.map_err(mark_outcome_unknown)?;
        match result.succeeded || result.get_entry(0).map(has_effect) == Some(Ok(true)) {
            true => Ok(true),
            false => Err(unknown_outcome),
        }
    }

    pub(crate) fn open_log(&self, table_id: TableId) -> TableLog {
        let (catalog, storage) = (self.catalog().clone(), self.storage().for_table(table_id));
        TableLog { catalog, storage, keys: TableKeys(table_id) }
    }

    /// Runs `task` until it completes or the last clone of `self` is dropped.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.inner.shutdown.clone().run_until_cancelled_owned(task));
    }
}
