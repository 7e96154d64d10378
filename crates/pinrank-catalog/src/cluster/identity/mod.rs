//! Binds a data directory to one cluster and to one history of its catalog.

mod stored;

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{ClusterId, Error, NodeId, Result};

use self::stored::{StoredIdentity, read_identity, write_identity};
use super::{SharedTask, spawn_shared_task};
use crate::client::check_revision;
use crate::{Catalog, Compare, KeyValue, Operation, Transaction, encode_value};

const CLUSTER_ID_KEY: &str = "cluster/id";
const LOCK_FILE_NAME: &str = "identity.lock";
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// The identity of an open data directory. Keep it for the life of the process: until its last
/// clone is dropped it locks the directory, and every 10 s it verifies the catalog and stores the
/// highest revision seen.
#[derive(Clone)]
pub struct NodeIdentity {
    /// The cluster that the directory belongs to.
    pub cluster_id: ClusterId,
    /// The ID that was drawn when the directory was first opened.
    pub node_id: NodeId,
    directory: Arc<DataDirectory>,
    _task: SharedTask,
}

impl NodeIdentity {
    /// Returns when the catalog turns out to be replaced or rolled back. Every catalog call
    /// fails from then on, and the node should exit with the returned error.
    pub async fn wait_for_catalog_mismatch(&self) -> Error {
        self.directory.catalog.wait_for_mismatch().await
    }

    /// Stores the highest catalog revision seen. Call it on shutdown.
    pub async fn persist_revision(&self) -> Result<()> {
        self.directory.clone().persist_revision().await
    }
}

/// Creates or opens the data directory `path`, and locks it against other processes.
///
/// The first node of a new catalog draws the cluster ID. A directory that was opened before
/// refuses a catalog with another cluster ID or with a revision below the highest that it has
/// stored. Call this before anything else writes to `catalog`.
pub async fn open_data_directory(path: &Path, catalog: &Catalog) -> Result<NodeIdentity> {
    let result = open_identity(path.to_owned(), catalog.clone()).await;
    result.map_err(|error| error.with_context(format!("data directory '{}'", path.display())))
}

async fn open_identity(path: PathBuf, catalog: Catalog) -> Result<NodeIdentity> {
    let (_lock, stored, path) =
        run_blocking(move || Ok((lock_directory(&path)?, read_identity(&path)?, path))).await?;
    let is_new = stored.is_none();
    let stored = match stored {
        Some(stored) => {
            check_cluster_id(read_cluster_id(&catalog).await?, stored.cluster_id)?;
            check_revision(catalog.get_highest_revision(), stored.highest_revision)?;
            stored
        }
        None => StoredIdentity::new(get_or_create_cluster_id(&catalog).await?, NodeId::generate()),
    };
    let StoredIdentity { cluster_id, node_id, .. } = stored;
    let stored = Mutex::new(stored);
    let directory = Arc::new(DataDirectory { path, catalog: catalog.clone(), stored, _lock });
    match directory.clone().persist_revision().await {
        // A full disk must not keep a node from serving its files.
        Err(error) if !is_new => tracing::warn!(%error, "cannot store the catalog revision"),
        result => result?,
    }
    let _task = spawn_shared_task(monitor_catalog(catalog, cluster_id, Arc::downgrade(&directory)));
    Ok(NodeIdentity { cluster_id, node_id, directory, _task })
}

struct DataDirectory {
    path: PathBuf,
    catalog: Catalog,
    /// The contents of the identity file. Locked while the file is written.
    stored: Mutex<StoredIdentity>,
    _lock: File,
}

impl DataDirectory {
    async fn persist_revision(self: Arc<Self>) -> Result<()> {
        run_blocking(move || {
            let mut stored = self.stored.lock();
            let highest_revision = self.catalog.get_highest_revision();
            if highest_revision > stored.highest_revision {
                let updated = StoredIdentity { highest_revision, ..*stored };
                write_identity(&self.path, &updated).map_err(|error| {
                    Error::unavailable(format!("cannot write the node's identity: {error}"))
                })?;
                *stored = updated;
            }
            Ok(())
        })
        .await
    }
}

/// `directory` is weak so that dropping the identity releases the lock at once.
async fn monitor_catalog(catalog: Catalog, cluster_id: ClusterId, directory: Weak<DataDirectory>) {
    loop {
        catalog.sleep_with_jitter(CHECK_INTERVAL).await;
        // The client checks the revision of this read, as it does for every other.
        let Ok(catalog_cluster_id) = read_cluster_id(&catalog).await else { continue };
        if let Err(error) = check_cluster_id(catalog_cluster_id, cluster_id) {
            return catalog.report_mismatch(error);
        }
        let Some(directory) = directory.upgrade() else { return };
        if let Err(error) = directory.persist_revision().await {
            tracing::warn!(%error, "cannot store the catalog revision");
        }
    }
}

async fn read_cluster_id(catalog: &Catalog) -> Result<Option<ClusterId>> {
    catalog.get_in_background(CLUSTER_ID_KEY).await?.as_ref().map(KeyValue::decode).transpose()
}

async fn get_or_create_cluster_id(catalog: &Catalog) -> Result<ClusterId> {
    if let Some(cluster_id) = read_cluster_id(catalog).await? {
        return Ok(cluster_id);
    }
    let cluster_id = ClusterId::generate();
    let put = Operation::put(CLUSTER_ID_KEY, encode_value(&cluster_id));
    let transaction = Transaction::new([Compare::absent(CLUSTER_ID_KEY)], [put])
        .with_failure([Operation::get(CLUSTER_ID_KEY)]);
    let result = catalog.transact_idempotent(transaction).await?;
    result.get_entry(0).map_or(Ok(cluster_id), KeyValue::decode)
}

fn check_cluster_id(actual: Option<ClusterId>, expected: ClusterId) -> Result<()> {
    let description = match actual {
        Some(actual) if actual == expected => return Ok(()),
        Some(actual) => format!("belongs to cluster {actual}"),
        None => "has no cluster ID".to_owned(),
    };
    Err(Error::invalid_argument(format!(
        "this node belongs to cluster {expected}, but the catalog {description}"
    )))
}

fn lock_directory(path: &Path) -> Result<File> {
    let file = fs::create_dir_all(path)
        .and_then(|()| File::create(path.join(LOCK_FILE_NAME)))
        .map_err(Error::invalid_argument)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Error::conflict("it is in use by another process")),
        Err(error) => Err(Error::unavailable(format!("cannot lock {LOCK_FILE_NAME}: {error}"))),
    }
}
