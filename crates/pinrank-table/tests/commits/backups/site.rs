//! A site whose store is a directory, so that it can be recovered from a copy.

use std::collections::BTreeSet;
use std::fs;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use pinrank_catalog::{
    Catalog, ClusterClock, FaultConfig, KeyValue, Operation, Roles, Transaction,
};
use pinrank_core::api::{BackupInfo, CreatedBackup, ErasureState, PrunedBackups, RestoredBackup};
use pinrank_core::{Result, TableId};
use pinrank_rpc::Router;
use pinrank_storage::Storage;
use pinrank_table::Tables;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{COORDINATOR_ADDRESS, Cluster, Node, TABLE};

/// Prefers memory, where the many calls of `fsync` take no time.
pub fn create_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

/// Lists all files under `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Runs `call` until its wait number `step_count`, or to its end. Each request is a wait.
pub async fn run_steps<F: Future>(
    call: &mut Pin<Box<F>>,
    mut step_count: usize,
) -> Option<F::Output> {
    poll_fn(|context| match call.as_mut().poll(context) {
        Poll::Pending if step_count > 0 => {
            step_count -= 1;
            Poll::Pending
        }
        Poll::Pending => Poll::Ready(None),
        Poll::Ready(output) => Poll::Ready(Some(output)),
    })
    .await
}

/// The catalog and the store of a site at one moment.
#[derive(Default)]
pub struct SiteCopy {
    entries: Vec<KeyValue>,
    files: Vec<(PathBuf, Vec<u8>)>,
    /// The time of the store's identity object, in seconds. `None` gives a store with another one.
    pub store_time: Option<u64>,
    /// Whether it is a snapshot of all disks, which starts without a rollback.
    is_snapshot: bool,
}

static NEXT_STORE_TIME: AtomicU64 = AtomicU64::new(1);

pub struct Site {
    pub cluster: Cluster,
    pub client: BackupClient,
    router: Arc<Router>,
    store: TempDir,
    store_time: u64,
    maintenance: AbortOnDropHandle<()>,
}

fn spawn_maintenance(node: &Node) -> AbortOnDropHandle<()> {
    let writer = node.writer.clone();
    AbortOnDropHandle::new(tokio::spawn(async move { Box::pin(writer.run_maintenance()).await }))
}

impl Site {
    pub async fn start(location: &Path) -> Self {
        Self::recover(location, SiteCopy::default()).await
    }

    /// Starts a new incarnation, unless `copy` is a snapshot.
    pub async fn recover(location: &Path, copy: SiteCopy) -> Self {
        let (catalog, store) = (Catalog::in_memory(), create_directory());
        for KeyValue { key, value, .. } in copy.entries {
            catalog.put(&key, value).await.unwrap();
        }
        fs::create_dir(store.path().join("files")).unwrap();
        for (name, bytes) in copy.files {
            fs::write(store.path().join(name), bytes).unwrap();
        }
        let create_time = || NEXT_STORE_TIME.fetch_add(1, Ordering::Relaxed);
        let store_time = copy.store_time.unwrap_or_else(create_time);
        let identity = fs::File::create(store.path().join("pinrank-store.json")).unwrap();
        identity.set_modified(UNIX_EPOCH + Duration::from_secs(store_time)).unwrap();
        if !copy.is_snapshot {
            catalog.force_new_incarnation().await.unwrap();
        }
        let (opener, url) = (Storage::in_memory(catalog.clone()), store.path().to_str().unwrap());
        let directory = opener.open_backup_location(url, false).await.unwrap();
        let storage = directory.open_storage(catalog.clone());
        let clock = ClusterClock::start(catalog.clone()).await.unwrap();
        let tables = Tables::new(catalog.clone(), storage.clone(), clock);
        tables.record_incarnation().await.unwrap();
        let secret = pinrank_rpc::testing::get_secret();
        let cluster = Cluster { catalog, storage, tables, secret };

        let roles = Roles { coordinator: true, search: false, fetch: true };
        let node = cluster.add_node_with_roles(0, roles, COORDINATOR_ADDRESS).await;
        let mut router = Router::new();
        node.writer.add_routes(&mut router);
        node.writer.add_worker_routes(&mut router);
        let (router, maintenance) = (Arc::new(router), spawn_maintenance(&node));
        let client = BackupClient::new(node, &router, location.to_str().unwrap());
        Self { cluster, client, router, store, store_time, maintenance }
    }

    pub fn restart_maintenance(&mut self) {
        self.maintenance = spawn_maintenance(&self.client.node);
    }

    pub fn stop_maintenance(&self) {
        self.maintenance.abort();
    }

    /// Returns a client of another node, whose paused calls hold no lock of the first.
    pub async fn add_client(&self) -> BackupClient {
        BackupClient::new(self.cluster.add_node(1).await, &self.router, &self.client.url)
    }

    pub async fn create_copy(&self) -> SiteCopy {
        let mut entries = Vec::new();
        for prefix in [
            "tables/",
            "heads/",
            "table-ids/",
            "lineages/",
            "backups/",
            "erasures/",
            "cluster/clock",
        ] {
            entries.extend(self.cluster.catalog.list(prefix).await.unwrap().entries);
        }
        entries.retain(|entry| !entry.key.contains("/protection/"));
        let files = list_files(&self.store.path().join("files")).into_iter().filter_map(|path| {
            Some((path.strip_prefix(self.store.path()).unwrap().to_owned(), fs::read(&path).ok()?))
        });
        SiteCopy {
            entries,
            files: files.collect(),
            store_time: Some(self.store_time),
            is_snapshot: false,
        }
    }

    pub async fn create_snapshot(&self) -> SiteCopy {
        let mut copy = self.create_copy().await;
        for key in ["cluster/incarnation", "lineage-incarnation", "storage/fork"] {
            copy.entries.extend(self.cluster.catalog.get(key).await.unwrap());
        }
        SiteCopy { is_snapshot: true, ..copy }
    }

    pub async fn read_branch_id(&self) -> TableId {
        let lineage = self.cluster.tables.read_lineage(TABLE.into()).await.unwrap();
        lineage.get_branch_id(self.cluster.tables.read_head(TABLE).await.unwrap().table_id)
    }

    pub async fn erase_row(&self, id: i64) {
        let action = create_action(json!({"table": TABLE, "ids": [id], "reason": ""}), json!({}));
        self.client.node.writer.start_erasure(action, None).await.unwrap();
        self.wait_for_erasures().await;
    }

    pub async fn wait_for_erasures(&self) {
        let mut erasures = Vec::new();
        for _ in 0..600 {
            erasures = self.cluster.tables.list_erasures(TABLE).await.unwrap();
            if erasures.iter().all(|erasure| erasure.state == ErasureState::Finished) {
                return;
            }
            // The site has no controller that would delete the orphans of a restore.
            let deletion = Transaction::new([], [Operation::delete("storage/pending/orphans")]);
            self.cluster.catalog.transact(deletion).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
        panic!("an erasure has not finished: {erasures:?}");
    }
}

fn create_action<A: DeserializeOwned>(mut fields: Value, options: Value) -> A {
    fields.as_object_mut().unwrap().extend(options.as_object().unwrap().clone());
    serde_json::from_str(&fields.to_string()).unwrap()
}

/// Calls the actions on backups through one node. Each `options` has further fields of its action.
#[derive(Clone)]
pub struct BackupClient {
    pub node: Node,
    pub url: String,
}

impl BackupClient {
    fn new(node: Node, router: &Arc<Router>, url: &str) -> Self {
        node.route_to(router);
        // The delay makes each request to the catalog a step.
        let max_delay = Duration::from_millis(2);
        node.faults.set_config(FaultConfig { max_delay, ..FaultConfig::default() });
        Self { node, url: url.to_owned() }
    }

    pub async fn create_backup(&self, options: Value) -> Result<CreatedBackup> {
        let action = create_action(json!({"table": TABLE, "url": self.url}), options);
        Box::pin(self.node.writer.create_backup(TABLE.into(), action)).await
    }

    pub async fn prune_backups(&self, options: Value) -> Result<PrunedBackups> {
        let action = create_action(json!({"source_table": TABLE, "url": self.url}), options);
        Box::pin(self.node.tables.prune_backups(action)).await
    }

    pub async fn restore_backup(&self, options: Value) -> Result<RestoredBackup> {
        let action = create_action(json!({"source_table": TABLE, "url": self.url}), options);
        Box::pin(self.node.writer.restore_backup(action)).await
    }

    /// Newest first.
    pub async fn list_backups(&self) -> Vec<BackupInfo> {
        let action = create_action(json!({"url": self.url}), json!({}));
        self.node.tables.list_backups(action).await.unwrap().backups
    }

    pub async fn list_backup_ids(&self) -> Vec<String> {
        self.list_backups().await.into_iter().map(|backup| backup.backup_id).collect()
    }

    pub fn list_series_paths(&self) -> BTreeSet<PathBuf> {
        fs::read_dir(&self.url).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
    }
}
