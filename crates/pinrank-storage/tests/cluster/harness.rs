//! A cluster in one process. Each node has its own runtime, so it can be paused and killed.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use pinrank_catalog::{
    Catalog, KeyValue, Membership, NodeInfo, Operation, Revision, Roles, Transaction, decode_value,
    encode_value,
};
use pinrank_core::{BlobHandle, ClusterId, FileId, FileRef, NodeId, Result, compute_checksum};
use pinrank_rpc::testing::{create_client, start_server_on};
use pinrank_rpc::{Router, bind_listener};
use pinrank_storage::{
    DeletionReport, LiveFileListing, LiveFiles, PreparedStorage, ReplicationStatus, Storage,
    StorageConfig, StoreLocation, UnreadableFile, UploadTicket,
};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::task::block_in_place;

/// A length that takes the streaming path and spans several chunks.
pub const LARGE_BYTES: usize = 2_500_000;
pub const BLOB_BYTES: usize = 10_000;
const LIVE_PREFIX: &str = "live/";
const PACK_LIST_PREFIX: &str = "pack_lists/";
/// If this key exists, the pack lists stand for checkpoints, and their packs for segments.
pub const CHECKPOINT_KEY: &str = "has_checkpoints";

/// Live files that no catalog key names, for a measurement that runs alone in its process.
pub static SYNTHETIC_LISTS: Mutex<Vec<Arc<[FileRef]>>> = Mutex::new(Vec::new());
/// The listings of live files in this process.
pub static LISTING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A minimal table layer: one catalog key for each live file, unless a pack list references it.
#[derive(Clone)]
pub struct FileTable(pub Catalog);

impl FileTable {
    /// Returns false if the upload is already closed.
    pub async fn commit_files(&self, ticket: &UploadTicket, files: &[FileRef]) -> Result<bool> {
        let puts = files
            .iter()
            .map(|file| Operation::put(format!("{LIVE_PREFIX}{}", file.id), encode_value(file)));
        let transaction =
            Transaction::new(ticket.list_compares(), puts.chain(ticket.list_operations()));
        Ok(self.0.transact(transaction).await?.succeeded)
    }

    pub async fn delete_file(&self, storage: &Storage, file: FileRef) -> Result<DeletionReport> {
        let mut operations = storage.create_tombstones(&[file]);
        operations.push(Operation::delete(format!("{LIVE_PREFIX}{}", file.id)));
        self.0.transact(Transaction::new([], operations)).await?;
        storage.apply_tombstones().await
    }

    /// Lists the files that have a key under `prefix`.
    async fn list_files(&self, prefix: &str) -> Result<Vec<FileRef>> {
        self.0.list(prefix).await?.entries.iter().map(KeyValue::decode).collect()
    }
}

/// One node's view of a [`FileTable`].
pub struct TableReader(FileTable, Storage);

#[async_trait]
impl LiveFiles for TableReader {
    async fn list_live_files(&self) -> Result<LiveFileListing> {
        let (mut files, mut unreadable_files) = (self.0.list_files(LIVE_PREFIX).await?, Vec::new());
        for pack_list in self.0.list_files(PACK_LIST_PREFIX).await? {
            files.push(pack_list);
            match self.1.read_file(&pack_list).await {
                Ok(bytes) => files.extend(decode_value::<Vec<FileRef>>(&bytes)?),
                Err(error) => unreadable_files.push(UnreadableFile {
                    table_tag: None,
                    table: "photos".into(),
                    file_id: pack_list.id,
                    error: error.to_string(),
                }),
            }
        }
        LISTING_COUNT.fetch_add(1, Ordering::Relaxed);
        let file_lists = [SYNTHETIC_LISTS.lock().clone(), vec![files.into()]].concat();
        let may_omit_segments =
            !unreadable_files.is_empty() && self.0.0.get(CHECKPOINT_KEY).await?.is_some();
        Ok(LiveFileListing { file_lists, unreadable_files, may_omit_segments })
    }

    /// A file consists of blobs of [`BLOB_BYTES`], and an unreferenced remainder.
    async fn list_blobs(&self, pack: FileId) -> Result<Vec<BlobHandle>> {
        let Some(entry) = self.0.0.get(&format!("{LIVE_PREFIX}{pack}")).await? else {
            return Ok(Vec::new());
        };
        let FileRef { group, length, .. } = entry.decode()?;
        let create_handle = |(index, blob)| BlobHandle {
            pack,
            group,
            offset: (index * BLOB_BYTES) as u32,
            length: BLOB_BYTES as u32,
            checksum: compute_checksum(blob),
        };
        Ok(generate_bytes(length as usize)
            .chunks_exact(BLOB_BYTES)
            .enumerate()
            .map(create_handle)
            .collect())
    }
}

/// A running node. Dropping it stops every task of the node without leaving the membership.
pub struct Process {
    pub storage: Storage,
    membership: Membership,
    runtime: Option<Runtime>,
}

impl Drop for Process {
    fn drop(&mut self) {
        block_in_place(|| drop(self.runtime.take()));
    }
}

pub struct Node {
    pub info: NodeInfo,
    pub config: StorageConfig,
    pub cluster_id: ClusterId,
    pub catalog: Catalog,
    pub process: Option<Process>,
}

impl Node {
    pub fn get_storage(&self) -> &Storage {
        &self.process.as_ref().expect("the node is running").storage
    }

    pub async fn start_process(&mut self) -> Result<()> {
        std::fs::create_dir_all(&self.config.data_directory).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let outcome = runtime
            .spawn(start_node(
                self.info.clone(),
                self.config.clone(),
                self.cluster_id,
                self.catalog.clone(),
            ))
            .await
            .unwrap();
        match outcome {
            Ok((storage, membership)) => {
                self.info = membership.local_node().clone();
                self.process = Some(Process { storage, membership, runtime: Some(runtime) });
                Ok(())
            }
            Err(error) => {
                runtime.shutdown_background();
                Err(error)
            }
        }
    }

    /// Kills the node, and ends its membership at once instead of after the lease's TTL.
    pub async fn kill_process(&mut self) {
        let process = self.process.take().expect("the node is running");
        // Under injected catalog faults, the lease may have to expire.
        let _ = process.membership.leave().await;
    }

    /// Blocks the node's only thread until the returned sender is dropped.
    pub fn pause_process(&self) -> mpsc::SyncSender<()> {
        let (sender, receiver) = mpsc::sync_channel(0);
        let runtime = self.process.as_ref().and_then(|process| process.runtime.as_ref()).unwrap();
        runtime.spawn(async move { receiver.iter().count() });
        sender.send(()).unwrap();
        sender
    }

    /// Gives a stopped node an empty disk, which makes it a new incarnation.
    pub fn replace_disk(&mut self) {
        std::fs::remove_dir_all(&self.config.data_directory).unwrap();
        self.info.id = NodeId::generate();
    }

    pub fn list_paths(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.config.data_directory.join("files"));
        entries.into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
    }

    pub fn find_path(&self, file_id: FileId) -> Option<PathBuf> {
        self.list_paths()
            .into_iter()
            .find(|path| path.to_str().unwrap().contains(&file_id.to_string()))
    }
}

/// A child that another test is spawning keeps the listener of a killed node open until its `exec`.
pub async fn bind_address(address: &str) -> TcpListener {
    let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
    loop {
        match bind_listener(address.parse().unwrap()) {
            Ok(listener) => return listener,
            Err(error) => assert!(tokio::time::Instant::now() < deadline, "{address}: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn start_node(
    mut info: NodeInfo,
    config: StorageConfig,
    cluster_id: ClusterId,
    catalog: Catalog,
) -> Result<(Storage, Membership)> {
    let listener = bind_address(&info.address).await;
    info.address = listener.local_addr().unwrap().to_string();
    let rpc_client = &create_client();
    let prepared =
        PreparedStorage::open(config, cluster_id, info.id, info.roles, catalog.clone(), rpc_client)
            .await?;
    prepared.verify_store(|storage| TableReader(FileTable(catalog.clone()), storage)).await?;
    let membership = Membership::join(catalog.clone(), info).await?;
    let storage = Storage::start(prepared, membership.clone(), create_client()).await?;
    let mut router = Router::new();
    storage.add_routes(&mut router);
    let (server, controller) = (start_server_on(listener, router), storage.clone());
    tokio::spawn(async move {
        let _server = server;
        controller
            .run_maintenance(Arc::new(TableReader(FileTable(catalog), controller.clone())))
            .await;
    });
    Ok((storage, membership))
}

pub struct Cluster {
    /// Has no other role, and is the controller while it runs.
    pub coordinator: Node,
    pub workers: Vec<Node>,
    pub table: FileTable,
    pub directory: TempDir,
}

impl Cluster {
    /// `configure` receives the default settings (`--store none`) and a temporary directory.
    pub async fn start(
        worker_count: usize,
        configure: impl FnOnce(&mut StorageConfig, &Path),
    ) -> Self {
        let (directory, catalog) = (TempDir::new().unwrap(), Catalog::in_memory());
        let mut config =
            StorageConfig::new(directory.path().join("coordinator"), StoreLocation::None);
        config.maintenance_interval = Duration::from_millis(20);
        config.scrub_bytes_per_second = 0;
        config.s3_variables.clear();
        configure(&mut config, directory.path());
        let info = NodeInfo {
            id: NodeId([0; 16]),
            address: String::new(),
            http_url: String::new(),
            roles: Roles { coordinator: true, ..Roles::default() },
            search_group: None,
            zone: None,
        };
        let mut coordinator = Node {
            info,
            config,
            cluster_id: ClusterId::generate(),
            catalog: catalog.clone(),
            process: None,
        };
        coordinator.info.address = choose_loopback_address();
        coordinator.start_process().await.unwrap();
        let mut cluster =
            Self { coordinator, workers: Vec::new(), table: FileTable(catalog), directory };
        for _ in 0..worker_count {
            cluster.add_worker().await;
        }
        if cluster.coordinator.config.store == StoreLocation::None {
            cluster.wait_for_status(|status| status.workers.len() == worker_count).await;
        }
        cluster
    }

    pub async fn start_replicated(worker_count: usize, replica_count: usize) -> Self {
        Self::start(worker_count, |config, _| config.replica_count = Some(replica_count)).await
    }

    pub fn get_storage(&self) -> &Storage {
        self.coordinator.get_storage()
    }

    /// Returns a worker that is not yet running. Those with an even index are coordinators too.
    pub fn create_worker(&self) -> Node {
        let id = NodeId::generate();
        let data_directory = self.directory.path().join(id.to_string());
        Node {
            info: NodeInfo {
                id,
                address: choose_loopback_address(),
                roles: Roles {
                    fetch: true,
                    coordinator: self.workers.len().is_multiple_of(2),
                    search: false,
                },
                ..self.coordinator.info.clone()
            },
            config: StorageConfig { data_directory, ..self.coordinator.config.clone() },
            cluster_id: self.coordinator.cluster_id,
            catalog: self.table.0.clone(),
            process: None,
        }
    }

    pub async fn add_worker(&mut self) {
        let mut worker = self.create_worker();
        worker.start_process().await.unwrap();
        self.workers.push(worker);
    }

    /// Commits one file of each length. Its content is `generate_bytes(length)`.
    pub async fn commit_files(&self, lengths: impl IntoIterator<Item = usize>) -> Vec<FileRef> {
        let upload = self.get_storage().begin_upload().await.unwrap();
        let mut files = Vec::new();
        for length in lengths {
            files.push(upload.write_file(generate_bytes(length)).await.unwrap());
        }
        assert!(self.table.commit_files(&upload.create_ticket(), &files).await.unwrap());
        files
    }

    /// Commits `pack_count` packs that only a pack list references. Returns the list and the packs.
    pub async fn commit_pack_list(&self, pack_count: usize) -> (FileRef, Vec<FileRef>) {
        let upload = self.get_storage().begin_upload().await.unwrap();
        let mut packs = Vec::new();
        for length in 1000..1000 + pack_count {
            packs.push(upload.write_file(generate_bytes(length)).await.unwrap());
        }
        let pack_list = upload.write_file(encode_value(&packs)).await.unwrap();
        let put =
            Operation::put(format!("{PACK_LIST_PREFIX}{}", pack_list.id), encode_value(&pack_list));
        let ticket = upload.create_ticket();
        let transaction = Transaction::new(
            ticket.list_compares(),
            [ticket.list_operations(), vec![put]].concat(),
        );
        assert!(self.table.0.transact(transaction).await.unwrap().succeeded);
        (pack_list, packs)
    }

    pub fn create_reader(&self) -> TableReader {
        TableReader(self.table.clone(), self.get_storage().clone())
    }

    /// Overwrites every copy of `file` in place with `create_bytes(worker_index)`.
    pub fn overwrite_copies(&self, file: &FileRef, create_bytes: impl Fn(usize) -> Vec<u8>) {
        for (index, worker) in self.workers.iter().enumerate() {
            // A move may delete the copy at any time, and this must not create it again.
            let copy = worker
                .find_path(file.id)
                .and_then(|path| File::options().write(true).open(path).ok());
            copy.iter().for_each(|mut copy| copy.write_all(&create_bytes(index)).unwrap());
        }
    }

    /// Destroys every copy of `pack_list`, and returns once the status names it.
    pub async fn destroy_pack_list(&self, pack_list: &FileRef) {
        wait_until(async || {
            self.overwrite_copies(pack_list, |_| vec![0; pack_list.length as usize]);
            let status = self.get_storage().get_status().await.unwrap();
            status.unreadable_files.iter().any(|file| file.file_id == pack_list.id)
        })
        .await;
    }

    /// Waits until the coordinator has seen `node` join or leave.
    pub async fn wait_for_membership(&self, node: &Node, is_online: bool) {
        let membership = &self.coordinator.process.as_ref().unwrap().membership;
        let has_node = || membership.get_nodes().iter().any(|member| member.id == node.info.id);
        wait_until(async || has_node() == is_online).await;
    }

    pub async fn list_blockers(&self) -> Vec<String> {
        self.get_storage().list_deletion_blockers(Revision::MAX).await.unwrap()
    }

    pub async fn delete_file(&self, file: FileRef) -> DeletionReport {
        self.table.delete_file(self.get_storage(), file).await.unwrap()
    }

    /// Returns the indexes of the running workers whose disks have `file`.
    pub fn find_holders(&self, file: &FileRef) -> BTreeSet<usize> {
        let is_holder =
            |worker: &Node| worker.process.is_some() && worker.find_path(file.id).is_some();
        (0..self.workers.len()).filter(|&index| is_holder(&self.workers[index])).collect()
    }

    pub async fn assert_readable(&self, files: &[FileRef]) {
        for file in files {
            assert!(
                self.get_storage().read_file(file).await.unwrap()
                    == generate_bytes(file.length as usize)
            );
        }
    }

    pub async fn wait_for_status(&self, condition: impl Fn(&ReplicationStatus) -> bool) {
        wait_until(async || {
            self.get_storage()
                .get_status()
                .await
                .unwrap()
                .replication
                .as_ref()
                .is_some_and(&condition)
        })
        .await;
    }

    /// Waits until each file has exactly `copy_count` copies on disks, and the status agrees.
    pub async fn wait_for_copies(&self, files: &[FileRef], copy_count: usize) {
        wait_until(async || {
            self.get_storage().get_status().await.unwrap().is_replicated
                && files.iter().all(|file| self.find_holders(file).len() == copy_count)
        })
        .await;
    }
}

/// Each node has its own loopback address, so no other socket takes its port while it is stopped.
fn choose_loopback_address() -> String {
    let [second, third, fourth] = std::array::from_fn(|_| rand::random_range(1..255_u8));
    if cfg!(target_os = "linux") {
        format!("127.{second}.{third}.{fourth}:0")
    } else {
        "127.0.0.1:0".into()
    }
}

/// Returns incompressible bytes that depend only on `length`.
pub fn generate_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes.into()
}

pub fn corrupt_file(path: &Path) {
    corrupt_bytes(path, [0]);
}

pub fn corrupt_bytes(path: &Path, offsets: impl IntoIterator<Item = usize>) {
    let mut bytes = std::fs::read(path).unwrap();
    offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
    std::fs::write(path, bytes).unwrap();
}

#[track_caller]
pub fn wait_until(mut condition: impl AsyncFnMut() -> bool) -> impl Future<Output = ()> {
    let caller = std::panic::Location::caller();
    let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
    async move {
        while !condition().await {
            assert!(tokio::time::Instant::now() < deadline, "the condition at {caller} never held");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}
