//! The embedded server: the catalog of a cluster on one machine.

mod database;
mod service;
mod state_checksum;

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use pinrank_core::{Error, Result};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;

use self::database::Database;
use self::service::CatalogService;
use crate::local::{LocalBackend, PendingCommit};
use crate::{CatalogConfig, Credential};

/// Writes are refused while this many wait for the disk.
const COMMIT_QUEUE_CAPACITY: usize = 4096;
const WRITE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Serves the gRPC subset that [`Catalog`](crate::Catalog) uses from a SQLite file.
///
/// A write is fsynced before it is acknowledged or visible. After a restart, leases have their
/// full TTL and the history is compacted. Dropping the server stops it.
pub struct EmbeddedServer {
    address: SocketAddr,
    credential: Credential,
    shutdown: DropGuard,
    listener_task: AbortOnDropHandle<()>,
    writer_task: JoinHandle<()>,
}

impl EmbeddedServer {
    /// Opens or creates the file at `path`, locks it, and listens on `address` without TLS.
    /// Every call needs a token obtained with `credential`.
    pub async fn start(path: &Path, address: SocketAddr, credential: Credential) -> Result<Self> {
        let owned_path = path.to_owned();
        let (database, state) = spawn_blocking(move || Database::open(&owned_path))
            .await
            .map_err(Error::internal)?
            .map_err(|error| error.with_context(format!("catalog file '{}'", path.display())))?;
        let listener = TcpListener::bind(address).await.map_err(|error| {
            Error::unavailable(format!("the catalog cannot listen on {address}: {error}"))
        })?;
        let address = listener.local_addr().map_err(Error::internal)?;

        let shutdown = CancellationToken::new();
        let (sender, receiver) = mpsc::channel(COMMIT_QUEUE_CAPACITY);
        let writer_task = tokio::spawn(run_writer(database, receiver, shutdown.clone()));
        let backend = LocalBackend::new(state, Some(sender));
        let serving = Server::builder().serve_with_incoming_shutdown(
            CatalogService::new(backend, &credential, shutdown.clone()),
            TcpIncoming::from(listener).with_nodelay(Some(true)),
            shutdown.clone().cancelled_owned(),
        );
        let listener_task = AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = serving.await {
                tracing::error!(%error, "the embedded catalog stopped listening");
            }
        }));
        let shutdown = shutdown.drop_guard();
        Ok(Self { address, credential, shutdown, listener_task, writer_task })
    }

    /// Returns the address that the server listens on.
    pub fn local_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the settings that connect to this server.
    pub fn get_client_config(&self) -> CatalogConfig {
        let credential = Some(self.credential.clone());
        CatalogConfig {
            endpoints: vec![self.address.to_string()],
            credential,
            tls: None,
            member_ttl: CatalogConfig::DEFAULT_MEMBER_TTL,
            may_use_proxy: false,
        }
    }

    /// Stops the server, and returns once its port and its file lock are released.
    pub async fn stop(self) {
        drop(self.shutdown);
        let _ = self.writer_task.await;
        // A graceful shutdown would wait for paused clients.
        self.listener_task.abort();
        let _ = self.listener_task.await;
    }
}

/// Group commit: each transaction holds every write that arrived during the previous one.
/// A failed transaction is repeated, because later writes in memory depend on it; reads continue.
async fn run_writer(
    mut database: Database,
    mut queue: mpsc::Receiver<PendingCommit>,
    shutdown: CancellationToken,
) {
    let mut commits = Vec::new();
    while !shutdown.is_cancelled() {
        if commits.is_empty() {
            let arrival = queue.recv_many(&mut commits, COMMIT_QUEUE_CAPACITY);
            let Some(1..) = shutdown.run_until_cancelled(arrival).await else { return };
        }
        let write = spawn_blocking(move || (database.write_commits(&commits), database, commits));
        let Ok(output) = write.await else { return };
        let result;
        (result, database, commits) = output;
        match result {
            Ok(()) => commits.drain(..).for_each(PendingCommit::acknowledge),
            Err(error) => {
                tracing::error!(%error, "cannot write the catalog file; retrying");
                tokio::time::sleep(WRITE_RETRY_DELAY).await;
            }
        }
    }
}
