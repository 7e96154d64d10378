//! Moves blobs from fetch workers into the buffers that a consumer receives.

mod buffer;
mod connections;
mod hedging;
mod pool;
mod routing;
mod scheduler;
mod shared;
mod transfer;

use std::sync::Arc;

use pinrank_rpc::RpcClient;

pub(crate) use self::buffer::BlobBuffer;
use self::connections::ConnectionPool;
pub(crate) use self::pool::{Budget, BufferPool, Charge};
pub(crate) use self::scheduler::Scheduler;
pub(crate) use self::shared::{BlobSource, SharedBlob};

/// The connections to fetch workers, and the buffers, that result streams reuse. Clones share them.
#[derive(Clone)]
pub struct BlobFetcher {
    rpc_client: RpcClient,
    connections: Arc<ConnectionPool>,
    buffers: BufferPool,
    pub(crate) zone: Option<Arc<str>>,
}

impl BlobFetcher {
    /// Creates a fetcher that connects with the token and TLS settings of `rpc_client`, and prefers
    /// the workers in `zone`.
    pub fn new(rpc_client: RpcClient, zone: Option<String>) -> Self {
        Self {
            rpc_client,
            connections: Arc::new(ConnectionPool::new()),
            buffers: BufferPool::default(),
            zone: zone.map(Arc::from),
        }
    }

    pub(crate) fn add_budget(&self, byte_count: usize) -> Arc<Budget> {
        self.buffers.add_budget(byte_count)
    }
}
