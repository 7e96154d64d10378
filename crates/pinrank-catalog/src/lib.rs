//! The catalog: an etcd client with failover and an embedded server.
#![allow(unused, missing_docs)]

mod model;

pub use model::*;

use bytes::Bytes;
use pinrank_core::{ClusterId, Error, NodeId, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::sync::watch;

#[derive(Clone)]
pub struct Credential {
    pub user: String,
    pub password: String,
}
/// PEM files.
#[derive(Clone, Debug)]
pub struct CatalogTls {
    pub ca_path: PathBuf,
    pub certificate_path: Option<PathBuf>,
    pub key_path: Option<PathBuf>,
}
#[derive(Clone)]
pub struct CatalogConfig {
    pub endpoints: Vec<String>,
    pub credential: Option<Credential>,
    pub tls: Option<CatalogTls>,
}
impl CatalogConfig {
    /// Parses `etcd://HOST:PORT,...`.
    pub fn parse_url(url: &str) -> Result<Self> {
        todo!()
    }
}

/// Faults of one `Catalog` handle. The default injects none.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultConfig {
    /// Each request and reply is delayed by up to this.
    pub max_delay: Duration,
    pub lost_request_probability: f64,
    pub lost_reply_probability: f64,
    /// The call times out and is applied up to `max_late_delay` afterwards.
    pub late_apply_probability: f64,
    pub max_late_delay: Duration,
}
#[derive(Clone)]
pub struct FaultInjector;
impl FaultInjector {
    pub fn set_config(&self, config: FaultConfig) {
        todo!()
    }
    pub fn set_partitioned(&self, is_partitioned: bool) {
        todo!()
    }
}

/// All reads are linearizable, hedged and retried for a few seconds before `UNAVAILABLE`.
#[derive(Clone)]
pub struct Catalog;
impl Catalog {
    pub async fn connect(config: CatalogConfig) -> Result<Self> {
        todo!()
    }
    pub fn in_memory() -> Self {
        todo!()
    }
    /// Returns another handle to the same catalog whose calls suffer seeded faults.
    pub fn with_faults(&self, seed: u64, config: FaultConfig) -> (Self, FaultInjector) {
        todo!()
    }
    pub async fn get(&self, key: &str) -> Result<Option<KeyValue>> {
        todo!()
    }
    pub async fn get_revision(&self) -> Result<Revision> {
        todo!()
    }
    /// Paged at one revision.
    pub async fn list(&self, prefix: &str) -> Result<RangeResult> {
        todo!()
    }
    /// Paged at one revision. A compacted revision is `UNAVAILABLE`.
    pub async fn read_range(&self, query: RangeQuery) -> Result<RangeResult> {
        todo!()
    }
    /// An unknown outcome is `COMMIT_UNKNOWN`. A transaction that only reads is treated as a read.
    pub async fn transact(&self, transaction: Transaction) -> Result<TransactionResult> {
        todo!()
    }
    /// Retries unknown outcomes: a retry may fail its compares because an earlier attempt succeeded.
    pub async fn transact_idempotent(&self, transaction: Transaction) -> Result<TransactionResult> {
        todo!()
    }
    /// One unconditional `transact`.
    pub async fn put(&self, key: &str, value: impl Into<Bytes>) -> Result<Revision> {
        todo!()
    }
    /// One unconditional `transact`.
    pub async fn delete(&self, key: &str) -> Result<Revision> {
        todo!()
    }
    /// `ttl` is rounded up to whole seconds, at least 2.
    pub async fn grant_lease(&self, ttl: Duration) -> Result<CatalogLeaseId> {
        todo!()
    }
    /// `LEASE_LOST` if the lease has ended.
    pub async fn renew_lease(&self, lease: CatalogLeaseId) -> Result<()> {
        todo!()
    }
    /// Returns the remaining time, or `None` if the lease has ended.
    pub async fn get_lease_ttl(&self, lease: CatalogLeaseId) -> Result<Option<Duration>> {
        todo!()
    }
    /// Succeeds also if the lease has ended.
    pub async fn revoke_lease(&self, lease: CatalogLeaseId) -> Result<()> {
        todo!()
    }
    /// Renews `lease` with jitter, and returns only when the catalog reports that it has ended.
    pub async fn keep_lease_alive(&self, lease: CatalogLeaseId, ttl: Duration) {
        todo!()
    }
    /// `from_revision` is inclusive: pass a listing's revision + 1.
    pub fn watch(&self, prefix: &str, from_revision: Revision) -> WatchStream {
        todo!()
    }
    /// Campaigns for `name` forever; runs `task()` while elected and drops it on losing. Only a hint.
    /// Returns when a task completes. Dropping the future resigns.
    pub async fn run_as_leader<F: Future>(&self, name: &str, task: impl FnMut() -> F) -> F::Output {
        todo!()
    }
    /// Compacts the history while elected. Never returns.
    pub async fn run_maintenance(&self) {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct MirrorEntry<T> {
    pub value: T,
    pub mod_revision: Revision,
}
#[derive(Clone, Debug)]
pub struct MirrorState<T> {
    pub revision: Revision,
    /// By key without the prefix.
    pub entries: BTreeMap<String, MirrorEntry<T>>,
}
/// A watched local copy of a prefix whose values all decode as `T`. Stops when the last clone is dropped.
#[derive(Clone)]
pub struct Mirror<T>(Arc<T>);
impl<T: DeserializeOwned + Clone + Send + Sync + 'static> Mirror<T> {
    pub async fn start(catalog: Catalog, prefix: &str) -> Result<Self> {
        todo!()
    }
    pub fn get_state(&self) -> Arc<MirrorState<T>> {
        todo!()
    }
    /// `name` is the key without the prefix.
    pub fn get(&self, name: &str) -> Option<T> {
        todo!()
    }
    pub fn subscribe(&self) -> watch::Receiver<Arc<MirrorState<T>>> {
        todo!()
    }
    /// Returns a state with every change acknowledged before the call.
    pub async fn refresh(&self) -> Result<Arc<MirrorState<T>>> {
        todo!()
    }
}

#[derive(Clone)]
pub struct ClusterClock;
impl ClusterClock {
    pub async fn start(catalog: Catalog) -> Result<Self> {
        todo!()
    }
    pub fn now_ms(&self) -> u64 {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub coordinator: bool,
    pub search: bool,
    pub fetch: bool,
}
impl Roles {
    pub const ALL: Self = Self { coordinator: true, search: true, fetch: true };
}
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub address: String,
    pub http_url: String,
    pub roles: Roles,
    pub search_group: Option<u32>,
}
#[derive(Clone)]
pub struct Membership;
impl Membership {
    pub async fn join(catalog: Catalog, node: NodeInfo) -> Result<Self> {
        todo!()
    }
    pub fn local_node(&self) -> &NodeInfo {
        todo!()
    }
    /// Live nodes, sorted by ID.
    pub fn get_nodes(&self) -> Arc<Vec<NodeInfo>> {
        todo!()
    }
    pub fn get_node(&self, id: NodeId) -> Option<NodeInfo> {
        todo!()
    }
    pub fn subscribe(&self) -> watch::Receiver<Arc<Vec<NodeInfo>>> {
        todo!()
    }
    /// Returns a view with every join acknowledged before the call.
    pub async fn refresh(&self) -> Result<Arc<Vec<NodeInfo>>> {
        todo!()
    }
    pub async fn leave(&self) -> Result<()> {
        todo!()
    }
}

/// Keep it for the life of the process: it holds the directory lock.
#[derive(Clone)]
pub struct NodeIdentity {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    lock: (),
}
impl NodeIdentity {
    /// Resolves when the catalog turns out to be replaced or rolled back; the node should exit.
    pub async fn wait_for_catalog_mismatch(&self) -> Error {
        todo!()
    }
}
pub async fn open_data_directory(path: &Path, catalog: &Catalog) -> Result<NodeIdentity> {
    todo!()
}

pub struct EmbeddedServer;
impl EmbeddedServer {
    pub async fn start(path: &Path, address: SocketAddr, credential: Credential) -> Result<Self> {
        todo!()
    }
    pub fn local_address(&self) -> SocketAddr {
        todo!()
    }
    pub fn get_client_config(&self) -> CatalogConfig {
        todo!()
    }
    pub async fn stop(self) {
        todo!()
    }
}
