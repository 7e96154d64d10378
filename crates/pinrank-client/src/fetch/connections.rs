//! Idle connections to fetch workers.
//!
//! A transfer has exclusive use of its connection, and memory for its whole reply. So a stalled
//! consumer holds no connection and cannot delay another stream.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::Result;
use pinrank_rpc::blob::BLOB_SERVICE;
use pinrank_rpc::{RpcClient, Stream};
use rustix::process::{Resource, getrlimit};
use tokio::io::BufReader;
use tokio::time::Instant;

/// Small blobs share a system call through this buffer. Larger reads bypass it.
const READ_BUFFER_BYTES: usize = 16 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

pub(super) type Connection = BufReader<Stream>;

/// After an idle period, Linux acknowledges each of the next 16 packets, which can be a whole reply.
/// This restores one acknowledgment for two packets, until the next such period.
pub(super) fn delay_acknowledgments(_connection: &Connection) {
    #[cfg(target_os = "linux")]
    let _ = pinrank_rpc::get_socket(_connection.get_ref()).set_quickack(false);
}

pub(super) struct ConnectionPool {
    /// Leaves half of the process's file descriptors for other uses.
    max_idle_count: u64,
    idle: Mutex<IdleConnections>,
}

struct IdleConnections {
    /// A stack for each address, so that surplus connections expire.
    stacks: HashMap<String, Vec<(Connection, Instant)>>,
    count: u64,
    sweep_time: Instant,
}

impl IdleConnections {
    fn pop_connection(&mut self, address: &str) -> Option<Connection> {
        if self.sweep_time.elapsed() > SWEEP_INTERVAL {
            self.sweep_time = Instant::now();
            self.stacks.retain(|_, stack| {
                stack.retain(|(_, release_time)| release_time.elapsed() < IDLE_TIMEOUT);
                !stack.is_empty()
            });
            self.count = self.stacks.values().map(|stack| stack.len() as u64).sum();
        }
        let (connection, _) = self.stacks.get_mut(address)?.pop()?;
        self.count -= 1;
        Some(connection)
    }
}

impl ConnectionPool {
    pub fn new() -> Self {
        let idle = IdleConnections { stacks: HashMap::new(), count: 0, sweep_time: Instant::now() };
        let max_idle_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2;
        Self { max_idle_count, idle: Mutex::new(idle) }
    }

    pub async fn acquire_connection(
        &self,
        client: &RpcClient,
        address: &str,
    ) -> Result<Connection> {
        if let Some(connection) = self.idle.lock().pop_connection(address) {
            return Ok(connection);
        }
        let stream = client.open_stream(address, BLOB_SERVICE).await?;
        Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
    }

    /// Keeps a connection whose last reply was read completely.
    pub fn release_connection(&self, address: &str, connection: Connection) {
        let mut idle = self.idle.lock();
        if idle.count < self.max_idle_count {
            idle.count += 1;
            idle.stacks.entry(address.to_owned()).or_default().push((connection, Instant::now()));
        }
    }

    /// Closes the idle connections to a worker that failed, because they are probably broken too.
    pub fn close_connections(&self, address: &str) {
        let mut idle = self.idle.lock();
        idle.count -= idle.stacks.remove(address).map_or(0, |stack| stack.len() as u64);
    }
}
