//! The crate's entry point.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use pinrank_catalog::{
    Catalog, HealthWatch, Membership, NodeInfo, Operation, Revision, Roles, Zone,
};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{
    BlobHandle, ClusterId, Error, FileId, FileRef, GroupId, NodeId, Result, TableId, TableTag,
};
use pinrank_rpc::{Router, RpcClient};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::context::{Context, WorkerView};
use crate::disk::{OpenDirectory, convert_io_error};
use crate::pending::{self, PendingDeletion};
use crate::placement::Placement;
use crate::references::References;
use crate::store::Store;
use crate::worker::Worker;
use crate::{
    CacheKind, CheckedStore, DeletionReport, FileCache, LiveFiles, LocalFile, LocalHealth,
    OfflineNode, StorageConfig, StorageStatus, StoreLocation, Upload, UploadTicket, archive,
    caches, controller, declaration, ephemeral, health, metrics, placement, read, references,
    tombstone, upload, worker,
};

/// One node's access to the cluster's files. Its background tasks stop with its last clone.
#[derive(Clone)]
pub struct Storage {
    pub(crate) context: Arc<Context>,
    _tasks: Arc<JoinSet<()>>,
    table_tag: Option<TableTag>,
}

/// The store and the disk of a node whose settings are accepted. A node joins the cluster only after
/// that, because the controller assumes that every member may hold files.
pub struct PreparedStorage {
    store: CheckedStore,
    data_directory: OpenDirectory,
    worker: Option<Worker>,
    references: References,
}

impl PreparedStorage {
    /// Opens the store and the local disk. Refuses a store or a replica count that is not the
    /// cluster's, and replicas on a node without the fetch role.
    pub async fn open(
        config: StorageConfig,
        cluster_id: ClusterId,
        node_id: NodeId,
        roles: Roles,
        catalog: Catalog,
        rpc_client: &RpcClient,
    ) -> Result<Self> {
        metrics::register_metrics();
        ephemeral::check_format_level(&config, &catalog).await?;
        let store =
            CheckedStore::open(config.clone(), cluster_id, node_id, roles, catalog, rpc_client)
                .await?;
        let (data_directory, config) = run_blocking(move || {
            let path = &config.data_directory;
            std::fs::create_dir_all(path).map_err(|error| convert_io_error(path, error))?;
            ephemeral::remove_encrypted_files(&config)?;
            if !roles.fetch || config.cache_key.is_some() {
                worker::check_former_worker(&config)?;
            }
            Ok((OpenDirectory::open(path)?, config))
        })
        .await?;
        let worker = if roles.fetch { Worker::open(&config).await? } else { None };
        let references = References::open(&config, roles.fetch).await?;
        Ok(Self { store, data_directory, worker, references })
    }

    /// See [`CheckedStore::verify_files`].
    pub async fn verify_store<L: LiveFiles>(
        &self,
        open_live_files: impl FnOnce(Storage) -> L,
    ) -> Result<()> {
        self.store.verify_files(open_live_files).await
    }
}

impl Storage {
    /// Starts the probes, and a fetch worker's repair and scrubbing.
    pub async fn start(
        prepared: PreparedStorage,
        membership: Membership,
        rpc_client: RpcClient,
    ) -> Result<Self> {
        let PreparedStorage { worker, references, .. } = prepared;
        let CheckedStore { config, catalog, store, replica_count, is_store_unverified, .. } =
            prepared.store;
        let local_node = membership.local_node();
        // A watch of the members on every fetch worker would cost nodes x nodes events.
        let watches_members = local_node.roles.coordinator || local_node.roles.search;
        let context = Arc::new(Context {
            config,
            replica_count,
            rpc_client,
            node_id: local_node.id,
            is_coordinator: local_node.roles.coordinator,
            address: local_node.address.clone(),
            zone: local_node.zone.clone(),
            nodes: if watches_members {
                membership.subscribe()
            } else {
                watch::Sender::default().subscribe()
            },
            cluster_health: membership.watch_health(),
            worker_view: (!watches_members).then(|| WorkerView::new(membership.clone())),
            placement: Placement::new(catalog.clone()),
            catalog,
            store,
            worker,
            references,
            caches: Default::default(),
            open_uploads: Default::default(),
            controller: Default::default(),
            unavailable_groups: Default::default(),
            data_directory: Some(Arc::new(prepared.data_directory)),
            deletion_threads: Default::default(),
            tombstone_runs: Default::default(),
            archive: Default::default(),
            health: Default::default(),
        });
        context.health.is_store_unverified.store(is_store_unverified, Ordering::Relaxed);
        ephemeral::record_process(&context, false).await?;
        if let Some(cache) = context.references.get_cache() {
            caches::register_cache(&context, cache, CacheKind::Disk).await?;
        }
        let mut tasks = JoinSet::new();
        let follow_placement = context.placement.start_watch().await?;
        tasks.spawn(async move {
            // The subscription is updated only while a clone of the membership exists.
            let _membership = membership;
            follow_placement.await;
        });
        tasks.spawn(worker::run_worker(context.clone()));
        tasks.spawn(health::run_probes(context.clone()));
        tasks.spawn(caches::maintain_record(context.clone()));
        Ok(Self { context, _tasks: Arc::new(tasks), table_tag: None })
    }

    /// Returns a storage for tests, with a store in memory and no workers. Clones share the files.
    pub fn in_memory(catalog: Catalog) -> Self {
        Self::from_store(catalog, Store::in_memory())
    }

    /// Returns a storage that is no member of the cluster, and has no disk and no background task.
    pub(crate) fn from_store(catalog: Catalog, store: Store) -> Self {
        let node = NodeInfo {
            id: NodeId::generate(),
            address: String::new(),
            http_url: String::new(),
            roles: Roles { coordinator: true, ..Roles::default() },
            search_group: None,
            zone: None,
        };
        let location = StoreLocation::Directory("memory".into());
        let context = Context {
            config: StorageConfig::new(Default::default(), location),
            replica_count: 1,
            rpc_client: pinrank_rpc::testing::create_client(),
            node_id: node.id,
            is_coordinator: true,
            address: String::new(),
            zone: None,
            cluster_health: HealthWatch::for_single_node(&node),
            nodes: watch::channel(Arc::new(vec![node])).1,
            worker_view: None,
            placement: Placement::new(catalog.clone()),
            catalog,
            store: Some(store),
            worker: None,
            references: References::default(),
            caches: Default::default(),
            open_uploads: Default::default(),
            controller: Default::default(),
            unavailable_groups: Default::default(),
            data_directory: None,
            deletion_threads: Default::default(),
            tombstone_runs: Default::default(),
            archive: Default::default(),
            health: Default::default(),
        };
        Self { context: Arc::new(context), _tasks: Arc::default(), table_tag: None }
    }

    /// Has the files of abandoned histories deleted, once for each `history_id`. After an accepted
    /// rollback of the catalog, call it before the node serves or runs maintenance.
    pub async fn record_rollback(&self, history_id: u64) -> Result<()> {
        controller::record_rollback(&self.context, history_id).await?;
        declaration::update_unknown_nodes_marker(&self.context).await
    }

    /// Lets deletions stop waiting for an ephemeral disk. The process must exit right after the call.
    pub async fn record_stop(&self) -> Result<()> {
        ephemeral::record_process(&self.context, true).await
    }

    /// Registers the handlers that every node must serve, whatever its roles.
    pub fn add_routes(&self, router: &mut Router) {
        worker::add_routes(&self.context, router);
        controller::add_routes(&self.context, router);
        caches::add_routes(&self.context, router);
        references::add_routes(&self.context, router);
        crate::store_loss::add_routes(&self.context, router);
    }

    /// Has deleted files removed from `cache` from now on, also those that it holds already.
    pub async fn register_cache(&self, cache: Weak<dyn FileCache>, kind: CacheKind) -> Result<()> {
        caches::register_cache(&self.context, cache, kind).await
    }

    /// Runs the controller whenever this node is elected. Never returns. Every node must run it,
    /// because it also records the cluster's disks, and archives the catalog.
    pub async fn run_maintenance(&self, live_files: Arc<dyn LiveFiles>) {
        tokio::join!(
            controller::run_when_elected(&self.context, live_files),
            controller::record_known_disks(&self.context),
            crate::stranded::poll_unavailable_groups(&self.context),
            archive::run_tasks(&self.context)
        );
    }

    /// Fails with `UNAVAILABLE` if new rows should go to another coordinator, because this node is known
    /// to be cut off from the store or from all workers.
    pub async fn check_upload_access(&self) -> Result<()> {
        health::check_upload_access(&self.context).boxed().await
    }

    /// Returns false if the replicas are the durable copies.
    pub fn has_store(&self) -> bool {
        self.context.store.is_some()
    }

    /// Probes the store. A step fails after `step_timeout`. Without a store, the access is full.
    pub async fn probe_store_access(
        &self,
        step_timeout: std::time::Duration,
    ) -> health::StoreAccess {
        health::probe_store_access(&self.context, step_timeout).boxed().await
    }

    /// Returns whether the store has been down since this node started, so that every read of it fails.
    pub fn is_store_deferred(&self) -> bool {
        self.context.config.store_gate.is_closed()
    }

    /// Returns the addresses of the other coordinators and search nodes, suspects last, without I/O.
    pub fn list_table_followers(&self) -> Vec<String> {
        let mut nodes = self.context.get_nodes().to_vec();
        nodes.retain(|node| {
            node.address != self.context.address && (node.roles.coordinator || node.roles.search)
        });
        nodes.sort_by_cached_key(|node| self.rpc_client().is_suspect(&node.address));
        nodes.into_iter().map(|node| node.address).collect()
    }

    /// Returns this node's client for calls to the others.
    pub fn rpc_client(&self) -> &RpcClient {
        &self.context.rpc_client
    }

    /// Returns a clone that serves one table. No other table may ever reference the files that it
    /// uploads: they can be deleted as orphans while the others are unreadable. And its deletion
    /// blockers omit those that concern only other tables.
    pub fn for_table(&self, table_id: TableId) -> Self {
        Self { table_tag: Some(table_id.into()), ..self.clone() }
    }

    /// Registers an upload, with one catalog transaction. Only coordinators upload.
    pub async fn begin_upload(&self) -> Result<Upload> {
        if let Some(view) = &self.context.worker_view {
            view.start_watch().await?;
        }
        let outcome = health::verify_shared_store(&self.context).boxed().await;
        // The request is valid, and another node may be able to serve it.
        outcome.map_err(|error| Error::unavailable(error.message))?;
        Upload::begin(self.context.clone(), self.table_tag).await
    }

    /// Returns once each file of `ticket` is known to have had all its replicas at most `max_age`
    /// before the call, or the upload is closed. Missing replicas are rebuilt; if they cannot be,
    /// it fails with `UNAVAILABLE`. Call it right before the commit.
    pub async fn confirm_replicas(&self, ticket: &UploadTicket, max_age: Duration) -> Result<()> {
        upload::confirm_replicas(&self.context, ticket, max_age).await
    }

    /// Reads and verifies a whole file. A file that exists nowhere is `UNAVAILABLE`, or with S3
    /// `DATA_CORRUPTED`.
    pub async fn read_file(&self, file: &FileRef) -> Result<Bytes> {
        // Unboxed, its callers' futures exceed the compiler's layout depth limit.
        Box::pin(read::read_file(&self.context, file)).await
    }

    /// Like [`Self::read_file`], but slower: it keeps so few bytes in flight that other messages to
    /// this node hardly queue behind them.
    pub async fn read_file_in_background(&self, file: &FileRef) -> Result<Bytes> {
        Box::pin(read::read_file_in_background(&self.context, file)).await
    }

    /// Reads a part of `file` from any copy. The caller must verify the checksum of all parts.
    pub async fn read_unverified_range(
        &self,
        file: &FileRef,
        range: std::ops::Range<u64>,
    ) -> Result<Bytes> {
        Box::pin(read::read_unverified_range(&self.context, file, range)).await
    }

    /// Reads and verifies blobs, and returns them in the order of `handles`. Consecutive handles
    /// that are adjacent in a pack share one read.
    pub async fn read_blobs(&self, handles: &[BlobHandle]) -> Result<Vec<Bytes>> {
        if !handles.iter().any(BlobHandle::is_reference) {
            return read::read_blobs(&self.context, handles).await;
        }
        let mut blobs = Vec::new();
        for &handle in handles {
            blobs.push(match handle.is_reference() {
                true => Box::pin(references::request_object(&self.context, handle)).await?,
                false => read::read_blobs(&self.context, &[handle]).await?.remove(0),
            });
        }
        Ok(blobs)
    }

    /// Reads the object of a reference through this node's cache, and returns its checksum as a
    /// little-endian `u32` followed by its bytes. An object that has changed or vanished since its
    /// commit is `DATA_CORRUPTED`.
    pub async fn read_checksummed_object(&self, handle: BlobHandle) -> Result<Bytes> {
        Box::pin(references::read_object(&self.context, handle)).await
    }

    /// Returns the addresses of the workers that serve `group`, suspects last, without I/O.
    /// It needs the list of live nodes, which a node with only the fetch role does not have.
    pub fn locate_group(&self, group: GroupId) -> Vec<String> {
        placement::locate_group(&self.context, group)
    }

    /// Returns the addresses of the live fetch workers in `zone`, without I/O.
    pub fn list_zone_workers(&self, zone: &Zone) -> Vec<String> {
        placement::list_zone_workers(&self.context, zone)
    }

    /// Reads the placement map from the catalog. Call it when `locate_group` returns no address.
    pub async fn refresh_placement(&self) -> Result<()> {
        self.context.placement.refresh_map().await.map(drop)
    }

    /// Opens a pack for serving. Fails with `UNAVAILABLE` if this worker lacks it.
    pub async fn open_local(&self, pack: FileId, group: GroupId) -> Result<LocalFile> {
        LocalFile::open(&self.context, pack, group).await
    }

    /// Schedules verification, and repair if necessary, of the copy from which this worker served
    /// the blob of `handle`.
    pub fn report_corruption(&self, handle: BlobHandle) {
        let BlobHandle { pack, group, offset, length, checksum } = handle;
        // One damaged pack causes many reports. Verification logs it once, as an error.
        tracing::debug!(%pack, group = group.0, "a reader reported a checksum mismatch");
        if let Some(worker) = &self.context.worker {
            worker.schedule_verification(pack);
        }
        if let Some(store) = self.context.store.as_ref().filter(|_| !handle.is_reference()) {
            // The operator may restore the pack by a rename, which an open descriptor does not follow.
            store.directory.iter().for_each(|directory| directory.open_files.close_files(&[pack]));
            store.report_damage(pack, offset.into(), vec![(length as usize, checksum)]);
        }
    }

    /// Returns the operations that record `files` as deleted: one of up to 120 kB for every 4,096
    /// files. One transaction can therefore hold the tombstones of about 40,000 files.
    pub fn create_tombstones(&self, files: &[FileRef]) -> Vec<Operation> {
        tombstone::create_tombstones(files)
    }

    /// Deletes the files of all tombstones from the store and from every online disk.
    pub async fn apply_tombstones(&self) -> Result<DeletionReport> {
        let report = tombstone::apply_tombstones(&self.context).await?;
        let offline_nodes = tombstone::list_unconfirmed_nodes(&self.context).await?;
        Ok(DeletionReport { offline_nodes, ..report })
    }

    /// Returns the operation that records garbage whose file IDs are unknown. The controller finds
    /// the files as orphans, and until then `cause` is a deletion blocker.
    pub fn create_orphan_record(&self, cause: &str) -> Operation {
        PendingDeletion::Orphans.create_record(cause)
    }

    /// Applies all tombstones, and describes what may still keep bytes that are not live: open
    /// uploads, orphans, noncurrent object versions, caches and offline disks. Uploads that began
    /// after catalog revision `max_revision` do not count.
    pub async fn list_deletion_blockers(&self, max_revision: Revision) -> Result<Vec<String>> {
        pending::list_blockers(&self.context, max_revision, self.table_tag).await
    }

    /// Lists the offline nodes among those blockers. Each must return or be declared destroyed.
    pub async fn list_offline_blockers(&self) -> Result<Vec<OfflineNode>> {
        pending::list_offline_blockers(&self.context).await
    }

    /// Describes the blocker that [`Self::declare_unknown_nodes_destroyed`] ends, if there is one.
    pub async fn find_unknown_nodes_blocker(&self) -> Result<Option<String>> {
        declaration::find_unknown_nodes_blocker(&self.context).await
    }

    /// Has all nodes remove what they have derived from the queries up to catalog `revision`, because a
    /// query can be an erased row's vector. Describes the nodes that are not done; repeat it until none is.
    pub async fn remove_query_data(&self, revision: Revision) -> Result<Vec<String>> {
        caches::remove_query_data(&self.context, revision).await
    }

    /// Returns once the values that were overwritten or deleted up to catalog `revision` are neither
    /// in the catalog's history nor in its archive.
    pub async fn discard_catalog_history(&self, revision: Revision) -> Result<()> {
        archive::replace_archive(&self.context, revision).await?;
        self.context.catalog.discard_history(revision).await
    }

    /// Describes the uploads that began by catalog revision `max_revision` and can still commit.
    pub async fn list_upload_blockers(&self, max_revision: Revision) -> Result<Vec<String>> {
        pending::wait_for_uploads(&self.context, max_revision).await
    }

    /// Has the controller compare every disk with the live files, and returns the result.
    pub async fn get_status(&self) -> Result<StorageStatus> {
        Ok(controller::get_status(&self.context).await)
    }

    /// Checks the free space and the integrity of the disk that holds durable files on this node.
    pub async fn check_local_health(&self) -> LocalHealth {
        health::check_local_health(&self.context).await
    }

    /// Starts moving all groups off a worker; [`StorageStatus::is_replicated`] is false until they
    /// have moved. A worker stays drained until [`Self::cancel_drain`], also if it restarts or returns.
    pub async fn drain_node(&self, node_id: NodeId) -> Result<()> {
        placement::start_drain(&self.context, node_id).await
    }

    /// Lets a draining or drained worker hold groups again. Deletions then wait for its disk, even
    /// if that was declared destroyed.
    pub async fn cancel_drain(&self, node_id: NodeId) -> Result<()> {
        placement::cancel_drain(&self.context, node_id).await
    }

    /// Declares that the process and the disk of an offline node are gone, so that no deletion waits
    /// for it, and drains it. Returns whether any record named the node. An online one is `CONFLICT`.
    pub async fn declare_node_destroyed(&self, node_id: NodeId) -> Result<bool> {
        declaration::declare_node_destroyed(&self.context, node_id).await
    }

    /// Declares that each node which joined after the restored catalog's backup was started or destroyed.
    pub async fn declare_unknown_nodes_destroyed(&self) -> Result<()> {
        declaration::declare_unknown_nodes_destroyed(&self.context).await
    }

    /// Lists the files in the store or, without a store, on this node's disk.
    pub async fn list_stored_files(&self) -> Result<Vec<FileId>> {
        let files = match (&self.context.store, &self.context.worker) {
            (Some(store), _) => store.list_files().await?,
            (None, Some(worker)) => worker.disk.list_files(),
            (None, None) => Vec::new(),
        };
        Ok(files.iter().map(|file| file.id).collect())
    }
}
