//! Starts and stops one node: connects its roles to the catalog, the storage and the network.

mod config;
mod deferred_store;
mod join_checks;
mod recovery;
mod revocations;
mod worker_sample;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pinrank_catalog::{
    Catalog, ClusterClock, Duty, Membership, NodeIdentity, NodeInfo, Roles, open_data_directory,
};
use pinrank_core::{Error, Result};
use pinrank_rpc::{Authenticator, Router, RpcServer, ServerTls, bind_listener};
use pinrank_storage::{PreparedStorage, Storage, StorageConfig};
use pinrank_table::Tables;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use self::config::{NodeConfig, TlsPaths};
pub use self::recovery::{RecoveredTable, RecoveryReport, describe_recovery};
use crate::context::NodeContext;
use crate::coordinator::Coordinator;
use crate::health::HealthMonitor;
use crate::http::HttpServer;
use crate::status::{self, NodeMonitor};
use crate::{fetch, flight};
use pinrank_search::SearchNode;

/// How long a departing node keeps answering while the others learn that it left.
const DEPARTURE_DELAY: Duration = Duration::from_millis(250);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long open Flight and HTTP calls may delay a shutdown.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const GRPC_ACCEPT_QUEUE_LENGTH: usize = 128;

/// A running node.
pub struct Node {
    context: Arc<NodeContext>,
    identity: NodeIdentity,
    /// Fails if the store was down at the start, and is refused later.
    store_check: AbortOnDropHandle<Result<()>>,
    shutdown: CancellationToken,
    /// The Flight and HTTP servers, which end after `shutdown` once their calls have ended.
    client_servers: JoinSet<()>,
    _background_tasks: JoinSet<()>,
    /// The handlers that the node's own coordinator calls directly.
    _local_router: Arc<Router>,
}

impl Node {
    /// Joins the cluster and starts serving. An unreachable catalog gives a retryable error.
    pub async fn start(config: &NodeConfig) -> Result<Self> {
        config.validate()?;
        let tls = config
            .tls
            .as_ref()
            .map(|paths| ServerTls::load(&paths.certificate, &paths.key))
            .transpose()?;
        let catalog = Catalog::connect(config.catalog.clone()).await?;
        catalog.check_compaction_permission().await?;
        config.storage.detect_store_outage(&catalog).await?;
        recovery::recover_empty_catalog(config, &catalog).await?;
        let join_options = join_checks::create_join_options(config).await?;
        let identity =
            open_data_directory(&config.storage.data_directory, &catalog, &join_options).await?;
        // It has its own client, because a call to a node that is starting too marks it as suspect.
        let storage = PreparedStorage::open(
            StorageConfig { listen_address: Some(config.listen_address), ..config.storage.clone() },
            identity.cluster_id,
            identity.node_id,
            config.roles,
            catalog.clone(),
            &config.create_rpc_client(identity.get_token_id())?,
        )
        .await?;
        let search_config = config.prepare_search_role()?;
        let (listener, address) = bind_port(config, config.listen_address)?;
        let (http_listener, http_address) = bind_port(config, config.http_address)?;
        let info = NodeInfo {
            id: identity.node_id,
            address,
            http_url: format!("{}://{http_address}", if tls.is_some() { "https" } else { "http" }),
            roles: config.roles,
            search_group: config.search_group,
            zone: config.zone.clone(),
        };
        let context = Arc::new(join_cluster(config, &catalog, &identity, info, storage).await?);
        let NodeContext { authenticator, membership, tables, .. } = &*context;
        let storage = tables.storage();
        if let Some(history_id) = identity.get_history_id() {
            storage.record_rollback(history_id).await?;
        }
        if config.roles.coordinator {
            storage.record_directory().await?;
            tables.record_incarnation().await?;
        }
        identity.register_node(membership.local_node()).await?;
        if let Some(store) = join_options.store.clone().filter(|_| config.roles.coordinator) {
            identity.attach_store(store).await?;
            storage.wait_for_archive().await;
        }

        let mut router = Router::new();
        let mut background_tasks = JoinSet::new();
        let (alarm_sender, catalog_alarms) = watch::channel(Vec::new());
        background_tasks.spawn(catalog.clone().follow_alarms(alarm_sender));
        background_tasks
            .spawn(revocations::follow_revocations(catalog, authenticator.clone()).await?);
        background_tasks.spawn(run_maintenance(tables.clone()));
        storage.add_routes(&mut router);
        tables.add_routes(&mut router);
        join_checks::add_routes(&mut router, &identity, tables.catalog().clone());
        if config.roles.fetch {
            let (secret, clock) = (authenticator.secret().clone(), tables.clock().clone());
            fetch::add_routes(&mut router, storage.clone(), secret, clock);
            worker_sample::add_worker_routes(&mut router, storage.clone());
        }
        let (mut search, mut local_router) = (None, Router::new());
        if let Some(search_config) = search_config {
            tables.set_role_memory(search_config.memory_budget_bytes);
            let node = SearchNode::start(
                tables.clone(),
                storage.clone(),
                membership.clone(),
                search_config,
            )
            .await?;
            node.add_routes(&mut local_router);
            search.insert(node).add_routes(&mut router);
        }
        let local_router = Arc::new(local_router);
        context.rpc_client.set_local_router(&membership.local_node().address, &local_router);
        let shutdown = CancellationToken::new();
        let health = HealthMonitor::new(context.clone());
        health.add_routes(&mut router);
        let monitor = NodeMonitor::start(
            context.clone(),
            search,
            health.clone(),
            shutdown.clone(),
            catalog_alarms,
        )
        .await?;
        monitor.add_routes(&mut router);
        background_tasks.spawn(monitor.clone().run_checks());

        let mut client_servers = JoinSet::new();
        let (grpc_connections, accepted_connections) = mpsc::channel(GRPC_ACCEPT_QUEUE_LENGTH);
        // A worker uses only the write path, which is idle until a large write or a rewrite arrives.
        let service = (config.roles.coordinator || config.roles.fetch).then(|| {
            Coordinator::new(
                context.clone(),
                config.retention,
                config.max_lease_age,
                &config.search,
            )
        });
        let coordinator = service.clone().filter(|_| config.roles.coordinator);
        let writer = coordinator.as_ref().map(|coordinator| coordinator.writer.clone());
        background_tasks.spawn(health.run_checks(writer));
        if let Some(coordinator) = &coordinator {
            Duty::register_metrics();
            coordinator.add_routes(&mut router);
            worker_sample::add_routes(&mut router, membership.clone(), context.rpc_client.clone());
            background_tasks.spawn(status::run_evaluations(context.clone()));
            background_tasks.spawn(coordinator.clone().run_maintenance());
            background_tasks.spawn(revocations::release_replaced_secret_leases(tables.clone()));
        }
        if let Some(service) = service {
            if config.roles.fetch {
                service.add_worker_routes(&mut router);
            }
            client_servers.spawn(flight::serve_flight(
                service,
                config.roles.coordinator,
                authenticator.clone(),
                accepted_connections,
                shutdown.clone(),
            ));
        }
        let http_server =
            HttpServer { context: context.clone(), coordinator, monitor, tls: tls.clone() };
        client_servers.spawn(http_server.serve(http_listener, shutdown.clone().cancelled_owned()));
        let rpc_server =
            RpcServer { router, authenticator: authenticator.clone(), tls, grpc_connections };
        background_tasks.spawn(rpc_server.serve(listener));
        let store_check =
            AbortOnDropHandle::new(tokio::spawn(deferred_store::verify_deferred_store(
                context.clone(),
                config.storage.clone(),
                identity.clone(),
                join_options,
            )));
        Ok(Self {
            store_check,
            context,
            identity,
            shutdown,
            client_servers,
            _background_tasks: background_tasks,
            _local_router: local_router,
        })
    }

    /// Returns the node's ID, addresses and roles.
    pub fn info(&self) -> &NodeInfo {
        self.context.membership.local_node()
    }

    /// Serves until `stop_signal` completes, then leaves the cluster and lets open calls finish.
    /// Fails at once on a [mismatch](NodeIdentity::wait_for_catalog_mismatch) of the catalog.
    pub async fn run_until(self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        tokio::select! {
            error = self.identity.wait_for_catalog_mismatch() => return Err(error),
            Ok(Err(error)) = self.store_check => return Err(error),
            () = stop_signal => {}
        }
        self.shutdown.cancel();
        if !matches!(timeout(LEAVE_TIMEOUT, self.context.membership.leave()).await, Ok(Ok(()))) {
            tracing::warn!("the catalog is unreachable; the member record expires by itself");
        }
        let _ = tokio::join!(
            timeout(DRAIN_TIMEOUT, self.client_servers.join_all()),
            sleep(DEPARTURE_DELAY)
        );
        let _ = timeout(LEAVE_TIMEOUT, self.context.tables.release_range_leases()).await;
        if !matches!(timeout(LEAVE_TIMEOUT, self.identity.write_checkpoint()).await, Ok(Ok(()))) {
            self.identity.persist_revision().await;
        }
        let stop_record = timeout(LEAVE_TIMEOUT, self.context.tables.storage().record_stop());
        if !matches!(stop_record.await, Ok(Ok(()))) {
            tracing::warn!("the catalog is unreachable; erasures will wait for this node's disk");
        }
        Ok(())
    }
}

/// Returns a listener on `address` and the address to advertise for it.
fn bind_port(config: &NodeConfig, address: SocketAddr) -> Result<(TcpListener, String)> {
    let (bound_address, listener) = bind_listener(address)
        .and_then(|listener| Ok((listener.local_addr()?, listener)))
        .map_err(|error| Error::invalid_argument(format!("cannot listen on {address}: {error}")))?;
    Ok((listener, config.format_advertised_address(bound_address)))
}

async fn join_cluster(
    config: &NodeConfig,
    catalog: &Catalog,
    identity: &NodeIdentity,
    info: NodeInfo,
    storage: PreparedStorage,
) -> Result<NodeContext> {
    let rpc_client = config.create_rpc_client(identity.get_token_id())?;
    let clock = ClusterClock::start(catalog.clone()).await?;
    storage.verify_store(|files| Tables::new(catalog.clone(), files, clock.clone())).await?;
    identity.exclude_earlier_releases().await?;
    let membership = Membership::join(catalog.clone(), info).await?;
    let storage = Storage::start(storage, membership.clone(), rpc_client.clone()).await?;
    let tables = match membership.local_node().roles {
        Roles { coordinator: false, search: false, .. } => {
            Tables::for_worker(catalog.clone(), storage, clock)
        }
        _ => Tables::new(catalog.clone(), storage, clock),
    };
    tables.register_caches().await?;
    let authenticator = Authenticator::new(config.secret.clone());
    Ok(NodeContext {
        cluster_id: identity.cluster_id,
        authenticator,
        membership,
        rpc_client,
        tables,
    })
}

async fn run_maintenance(tables: Tables) {
    let live_files = Arc::new(tables.clone());
    tokio::join!(tables.catalog().run_maintenance(), tables.storage().run_maintenance(live_files));
}
