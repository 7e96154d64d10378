//! Idle connections to fetch workers.
//!
//! A transfer has exclusive use of its connection, and memory for its whole reply. So a stalled
//! consumer holds no connection and cannot delay another stream.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::Result;
use pinrank_rpc::blob::BLOB_SERVICE;
use pinrank_rpc::{RpcClient, Stream};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::io::BufReader;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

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

/// The connections of one client, which presented its token.
pub(super) struct ConnectionPool {
    id: u64,
    idle: Arc<Mutex<IdleConnections>>,
    /// Closes expired connections. It starts with the first idle one.
    sweeper: OnceLock<AbortOnDropHandle<()>>,
}

/// The idle connections of all clients of a process, because they share its file descriptors.
struct IdleConnections {
    /// For each pool and address, oldest first. The newest is reused, so that surplus ones expire.
    pools: HashMap<u64, HashMap<String, VecDeque<(Connection, Instant)>>>,
    count: usize,
    /// Leaves half of the file descriptors for other uses.
    max_count: usize,
}

impl IdleConnections {
    fn get_process_connections() -> Arc<Mutex<Self>> {
        static CONNECTIONS: Mutex<Option<(u32, Arc<Mutex<IdleConnections>>)>> = Mutex::new(None);
        let (mut connections, process_id) = (CONNECTIONS.lock(), std::process::id());
        // A forked child must not close its parent's sockets, which would leave the parent's poller.
        std::mem::forget(connections.take_if(|(owner_id, _)| *owner_id != process_id));
        let create_connections = || {
            let idle = Self { pools: HashMap::new(), count: 0, max_count: 0 };
            (process_id, Arc::new(Mutex::new(idle)))
        };
        connections.get_or_insert_with(create_connections).1.clone()
    }

    /// Closes the connections for whose pool and release time `is_closed` is true.
    fn close_connections(&mut self, is_closed: impl Fn(u64, Instant) -> bool) {
        self.pools.retain(|&pool_id, stacks| {
            stacks.retain(|_, stack| {
                stack.retain(|&(_, release_time)| !is_closed(pool_id, release_time));
                !stack.is_empty()
            });
            !stacks.is_empty()
        });
        self.count = self.pools.values().flat_map(HashMap::values).map(VecDeque::len).sum();
    }

    fn close_oldest_connection(&mut self) {
        let stacks = self.pools.values_mut().flat_map(HashMap::values_mut);
        let oldest = stacks.filter(|stack| !stack.is_empty()).min_by_key(|stack| stack[0].1);
        self.count -= usize::from(oldest.and_then(VecDeque::pop_front).is_some());
    }
}

impl ConnectionPool {
    pub fn new() -> Self {
        let idle = IdleConnections::get_process_connections();
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        idle.lock().max_count = (descriptor_limit / 2) as usize;
        Self { id: rand::random(), idle, sweeper: OnceLock::new() }
    }

    pub async fn acquire_connection(
        &self,
        client: &RpcClient,
        address: &str,
    ) -> Result<Connection> {
        if let Some(connection) = self.pop_connection(address) {
            return Ok(connection);
        }
        let stream = client.open_stream(address, BLOB_SERVICE).await.inspect_err(|error| {
            // The next attempt can use their descriptors.
            if error.message.contains(&io::Error::from(Errno::MFILE).to_string()) {
                self.idle.lock().close_connections(|_, _| true);
            }
        })?;
        Ok(BufReader::with_capacity(READ_BUFFER_BYTES, stream))
    }

    fn pop_connection(&self, address: &str) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let (connection, _) = idle.pools.get_mut(&self.id)?.get_mut(address)?.pop_back()?;
        idle.count -= 1;
        Some(connection)
    }

    /// Keeps a connection whose last reply was read completely.
    pub fn release_connection(&self, address: &str, connection: Connection) {
        self.sweeper.get_or_init(|| {
            AbortOnDropHandle::new(tokio::spawn(close_expired_connections(
                self.id,
                self.idle.clone(),
            )))
        });
        let mut idle = self.idle.lock();
        let stack = idle.pools.entry(self.id).or_default().entry(address.to_owned()).or_default();
        stack.push_back((connection, Instant::now()));
        idle.count += 1;
        if idle.count > idle.max_count {
            idle.close_oldest_connection();
        }
    }

    /// Closes the idle connections to a worker that failed, because they are probably broken too.
    pub fn close_connections(&self, address: &str) {
        let mut idle = self.idle.lock();
        let stack = idle.pools.get_mut(&self.id).and_then(|stacks| stacks.remove(address));
        idle.count -= stack.map_or(0, |stack| stack.len());
    }
}

impl Drop for ConnectionPool {
    fn drop(&mut self) {
        self.idle.lock().close_connections(|pool_id, _| pool_id == self.id);
    }
}

async fn close_expired_connections(own_id: u64, idle: Arc<Mutex<IdleConnections>>) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        let expiry_time = Instant::now().checked_sub(IDLE_TIMEOUT);
        idle.lock()
            .close_connections(|pool_id, time| pool_id == own_id && Some(time) <= expiry_time);
    }
}
