//! The settings of one node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use pinrank_catalog::{CatalogConfig, Roles, Zone};
use pinrank_core::api::Retention;
use pinrank_core::{Error, Result, TokenId};
use pinrank_index::Kernel;
use pinrank_rpc::{ClientTls, Role, RpcClient, Secret};
use pinrank_storage::{StorageConfig, StoreLocation};

use pinrank_search::{LocalDirectory, SearchConfig};

/// The settings of [`Node::start`](crate::Node::start).
pub struct NodeConfig {
    /// The address of Flight and the native protocol.
    pub listen_address: SocketAddr,
    /// The address of HTTP.
    pub http_address: SocketAddr,
    /// The host by which clients and other nodes reach this node. The default is the listen address.
    pub advertised_host: Option<String>,
    /// What the node does.
    pub roles: Roles,
    /// The search group to join. By default, groups form automatically.
    pub search_group: Option<u32>,
    /// The nodes that can fail together with this one share its zone.
    pub zone: Option<Zone>,
    /// The secret that all nodes share.
    pub secret: Secret,
    /// If this is the fingerprint of `secret`, it replaces the cluster's secret.
    pub replacement_fingerprint: Option<String>,
    /// The ID of a catalog rollback to accept.
    pub accepted_rollback_id: Option<u64>,
    /// The ID of the one start for which the operator declares the absent coordinators lost.
    pub lost_coordinators_id: Option<u64>,
    /// Enables TLS on both ports and on connections to other nodes.
    pub tls: Option<TlsPaths>,
    /// Allows plaintext on an address other than loopback.
    pub is_insecure: bool,
    /// The retention of the tables that this node creates.
    pub retention: Retention,
    /// The age at which a lease that this node grants below role admin ends.
    pub max_lease_age: Duration,
    /// How to reach the catalog.
    pub catalog: CatalogConfig,
    /// The data directory and the store.
    pub storage: StorageConfig,
    /// The budgets of the search role.
    pub search: SearchConfig,
}

/// The PEM files of a node.
#[derive(Clone, Debug)]
pub struct TlsPaths {
    /// The certificate chain, which must be valid for the advertised host.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
    /// The authority that signed all nodes' certificates. The default is the system's authorities.
    pub authority: Option<PathBuf>,
}

impl NodeConfig {
    /// Refuses settings that would expose tokens or advertise an unreachable address, and a scan kernel
    /// that this CPU lacks.
    pub fn validate(&self) -> Result<()> {
        if self.roles.search {
            Kernel::from_environment()?;
        }
        if self.storage.cache_key.is_some()
            && self.roles.fetch
            && self.storage.store == StoreLocation::None
        {
            return Err(Error::invalid_argument(
                "--ephemeral-disk would lose this worker's replicas at each restart; with --store none, pass it only to nodes without the fetch role",
            ));
        }
        let exposed_address = [self.listen_address, self.http_address]
            .into_iter()
            .find(|address| !address.ip().is_loopback());
        if let Some(address) = exposed_address
            && self.tls.is_none()
            && !self.is_insecure
        {
            return Err(Error::invalid_argument(format!(
                "{address} is not a loopback address, so it requires TLS (--tls-cert and --tls-key) or --insecure"
            )));
        }
        if self.listen_address.ip().is_unspecified() && self.advertised_host.is_none() {
            return Err(Error::invalid_argument(format!(
                "--listen {} requires --advertise HOST",
                self.listen_address
            )));
        }
        Ok(())
    }

    /// Returns `search` with its files in the data directory, or `None` without the search role. The
    /// plaintext files of an earlier process are deleted if no erasure would reach them.
    pub(super) fn prepare_search_role(&self) -> Result<Option<SearchConfig>> {
        let StorageConfig { reserved_bytes, cache_key, .. } = self.storage.clone();
        let path = self.storage.data_directory.join("search");
        if path.exists() && (!self.roles.search || cache_key.is_some()) {
            std::fs::remove_dir_all(&path)
                .map_err(|error| Error::unavailable(format!("{}: {error}", path.display())))?;
        }
        let path = self.storage.get_cache_directory().join("search");
        let local_directory = Some(LocalDirectory { path, reserved_bytes, cache_key });
        Ok(self.roles.search.then(|| SearchConfig { local_directory, ..self.search.clone() }))
    }

    /// Creates a client for calls to other nodes.
    pub(super) fn create_rpc_client(&self, token_id: TokenId) -> Result<RpcClient> {
        let tls = self.tls.as_ref().map(|paths| ClientTls::load(paths.authority.as_deref()));
        let token = self.secret.create_token(Role::Node, token_id);
        Ok(RpcClient::new(token, tls.transpose()?))
    }

    /// Returns the `host:port` by which others reach a listener bound to `address`.
    pub(super) fn format_advertised_address(&self, address: SocketAddr) -> String {
        let Some(host) = &self.advertised_host else { return address.to_string() };
        match host.parse() {
            Ok(ip) => SocketAddr::new(ip, address.port()).to_string(),
            Err(_) => format!("{host}:{}", address.port()),
        }
    }
}
