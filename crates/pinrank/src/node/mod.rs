//! `pinrank node`: runs one node in the foreground.

mod logging;
mod memory;
mod options;
mod recovery;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use pinrank_catalog::{CatalogConfig, Roles, Zone};
use pinrank_core::memory_pool::MemoryPool;
use pinrank_rpc::Secret;
use pinrank_rpc::trace::set_slow_request_threshold;
use pinrank_server::{Node, NodeConfig};
use pinrank_storage::StoreLocation;

pub use self::logging::initialize_logging;
pub use self::options::{LogFormat, NodeOptions};
pub use self::recovery::RecoveryOptions;
use crate::process::listen_for_stop_signal;

const START_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a refused node keeps its host's etcd member running for the node that has the recovery
/// option. It covers several of that node's attempts to reach the catalog.
const RECOVERY_GRACE_PERIOD: Duration = Duration::from_secs(15);

#[derive(Args)]
pub struct NodeCommand {
    /// The catalog: etcd://HOST:PORT,HOST:PORT,...
    #[arg(long, value_name = "URL")]
    catalog: String,
    /// Where files are durable: s3://BUCKET/PREFIX, a directory, or `none` for the workers' disks
    #[arg(long, value_name = "URL")]
    store: StoreLocation,
    /// This node's own directory
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A file with the secret that all nodes share: 32 or more random characters
    #[arg(long, value_name = "FILE", env = "PINRANK_SECRET_FILE")]
    secret_file: PathBuf,
    /// The address for clients and other nodes
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    /// The address for HTTP [default: the port after --listen]
    #[arg(long, value_name = "ADDRESS")]
    http_listen: Option<SocketAddr>,
    /// The host by which clients and other nodes reach this node
    #[arg(long, value_name = "HOST")]
    advertise: Option<String>,
    /// What this node does
    #[arg(long, value_delimiter = ',', default_value = "coordinator,search,fetch")]
    roles: Vec<NodeRole>,
    /// The search group to join [default: groups form automatically]
    #[arg(long, value_name = "N")]
    search_group: Option<u32>,
    /// The availability zone, rack or room whose nodes can fail together with this one
    #[arg(long, value_name = "NAME")]
    zone: Option<Zone>,
    /// Set by `pinrank host` if this node's exit also stops an etcd member
    #[arg(long, hide = true)]
    exit_stops_etcd: bool,
    /// Set by `pinrank host`, whose --catalog lists etcd's members and no proxy
    #[arg(long, hide = true)]
    no_catalog_proxy: bool,
    #[command(flatten)]
    options: NodeOptions,
    #[command(flatten)]
    recovery: RecoveryOptions,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum NodeRole {
    Coordinator,
    Search,
    Fetch,
}

impl NodeCommand {
    pub async fn run(self) -> Result<()> {
        let _log_guard = initialize_logging(self.options.log_format);
        set_slow_request_threshold(Duration::from_millis(self.options.slow_request_ms));
        let mut stop_signal = pin!(listen_for_stop_signal()?);
        let grace_period =
            if self.exit_stops_etcd { RECOVERY_GRACE_PERIOD } else { Duration::ZERO };
        let has_search_role = self.roles.contains(&NodeRole::Search);
        MemoryPool::get_global().set_capacity(self.options.get_request_memory(has_search_role));
        let config = self.into_config()?;
        memory::configure_memory(&config);
        let node = tokio::select! {
            node = start_node(&config, grace_period) => node?,
            () = &mut stop_signal => return Ok(()),
        };
        let info = node.info();
        tracing::info!(node_id = %info.id, info.address, info.http_url, "node started");
        Ok(node.run_until(stop_signal).await?)
    }

    /// Runs the checks that need no network and change nothing on disk.
    pub fn validate(self) -> Result<()> {
        let config = self.into_config()?;
        config.validate()?;
        Ok(config.storage.validate_locations()?)
    }

    fn into_config(self) -> Result<NodeConfig> {
        let http_port =
            if self.listen.port() == 0 { 0 } else { self.listen.port().saturating_add(1) };
        let roles = Roles {
            coordinator: self.roles.contains(&NodeRole::Coordinator),
            search: self.roles.contains(&NodeRole::Search),
            fetch: self.roles.contains(&NodeRole::Fetch),
        };
        Ok(NodeConfig {
            listen_address: self.listen,
            http_address: self.http_listen.unwrap_or(SocketAddr::new(self.listen.ip(), http_port)),
            advertised_host: self.advertise,
            roles,
            search_group: self.search_group,
            zone: self.zone,
            secret: read_secret(&self.secret_file)?,
            replacement_fingerprint: self.recovery.replace_secret,
            accepted_rollback_id: self.recovery.accept_rollback,
            lost_coordinators_id: self.recovery.lost_coordinators,
            tls: self.options.get_tls_paths(),
            is_insecure: self.options.insecure,
            retention: self.options.get_retention(),
            max_lease_age: Duration::from_secs(self.options.max_lease_age_seconds),
            catalog: CatalogConfig {
                may_use_proxy: !self.no_catalog_proxy,
                ..self.options.create_catalog_config(&self.catalog, roles)?
            },
            storage: self.options.create_storage_config(self.data_dir, self.store),
            search: self.options.create_search_config(),
        })
    }
}

/// Reads the cluster's secret from the file at `path`.
pub fn read_secret(path: &Path) -> Result<Secret> {
    Ok(Secret::from_text(&read_credential(path)?)?)
}

/// Reads a secret, a password or a token, without its surrounding whitespace.
pub fn read_credential(path: &Path) -> Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim().to_owned())
}

/// Retries while the catalog is unreachable, because machines start in any order. A refusal that
/// another node's recovery option would end is retried until it has lasted for `grace_period`.
async fn start_node(config: &NodeConfig, grace_period: Duration) -> pinrank_core::Result<Node> {
    let mut refusal_time = None;
    loop {
        let error = match Node::start(config).await {
            Ok(node) => return Ok(node),
            Err(error) => error,
        };
        if error.is_retryable() {
            refusal_time = None;
        } else if !RecoveryOptions::is_suggested_by(&error)
            || refusal_time.get_or_insert_with(Instant::now).elapsed() >= grace_period
        {
            return Err(error);
        }
        tracing::warn!(%error, "cannot start yet; retrying");
        tokio::time::sleep(START_RETRY_DELAY).await;
    }
}
