//! The calling side: a pool of connections, and the set of peers that stopped answering.

mod connection;
mod dialer;

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::RwLock;
use pinrank_core::{Error, ErrorCode, Result};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::connection::Connection;
use self::dialer::Dialer;
use crate::codec::{decode_message, encode_call, encode_error};
use crate::frame::{Frame, MAX_FRAME_BYTES, check_frame_length};
use crate::server::Ping;
use crate::tls::HTTP2_PROTOCOL;
use crate::trace::continue_request;
use crate::{ClientTls, Request, Router, Stream};

/// A peer that is silent for this long loses its connections. After a partition, a new connection
/// recovers sooner than TCP's retransmission backoff.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A peer that never answers is forgotten, so departed nodes are not probed forever.
const MAX_PROBE_DURATION: Duration = Duration::from_secs(300);

/// Makes calls to any node. Clones share connections.
#[derive(Clone)]
pub struct RpcClient {
    pool: Arc<Pool>,
}

struct Pool {
    dialer: Arc<Dialer>,
    peers: RwLock<HashMap<String, Arc<Peer>>>,
    /// The address of this process, and its handlers that are called without a connection.
    local_routes: OnceLock<(String, Weak<Router>)>,
}

#[derive(Default)]
struct Peer {
    /// Indexed by [`Request::IS_BULK`].
    connections: parking_lot::Mutex<[Option<Connection>; 2]>,
    is_suspect: AtomicBool,
}

impl RpcClient {
    /// Creates a client that presents `token`, and uses TLS if `tls` is given.
    pub fn new(token: String, tls: Option<ClientTls>) -> Self {
        let dialer = Arc::new(Dialer { token, tls });
        Self {
            pool: Arc::new(Pool {
                dialer,
                peers: RwLock::default(),
                local_routes: OnceLock::new(),
            }),
        }
    }

    /// Serves this client's calls to `address` directly, if `router` still exists and has their
    /// method. That saves copies and thread switches. Only the first call has an effect.
    pub fn set_local_router(&self, address: &str, router: &Arc<Router>) {
        self.pool.local_routes.get_or_init(|| (address.to_owned(), Arc::downgrade(router)));
    }

    /// Calls the node at `address` (`host:port`). A timeout or a broken connection gives
    /// `UNAVAILABLE` and marks the peer as suspect. Dropping the future cancels the handler.
    pub async fn call<R: Request>(
        &self,
        address: &str,
        request: &R,
        call_timeout: Duration,
    ) -> Result<R::Response> {
        Ok(self.call_with_payload(address, request, Bytes::new(), call_timeout).await?.0)
    }

    /// Like [`Self::call`], with bytes in each direction that bypass serialization.
    pub async fn call_with_payload<R: Request>(
        &self,
        address: &str,
        request: &R,
        payload: Bytes,
        call_timeout: Duration,
    ) -> Result<(R::Response, Bytes)> {
        let message = encode_call(request)?;
        check_frame_length(message.len() + payload.len(), MAX_FRAME_BYTES)?;
        let reply = timeout(call_timeout, self.send_request(address, R::IS_BULK, message, payload))
            .await
            .unwrap_or_else(|_| {
                Err(Error::unavailable(format!("no reply within {call_timeout:?}")))
            })
            .map_err(|error| {
                if error.code == ErrorCode::Unavailable {
                    self.mark_suspect(address);
                }
                error.with_context(format_args!("{} on {address}", R::METHOD))
            })?;
        Ok((decode_message::<Result<R::Response>>(&reply.message)??, reply.payload))
    }

    /// Succeeds if the node at `address` answers and accepts the token.
    pub async fn ping(&self, address: &str, call_timeout: Duration) -> Result<()> {
        self.call(address, &Ping {}, call_timeout).await.map(drop)
    }

    /// Opens an authenticated connection that belongs to the stream service named `service`.
    pub async fn open_stream(&self, address: &str, service: &str) -> Result<Stream> {
        let stream = self.pool.dialer.open_native_stream(address, Some(service)).await;
        stream.map_err(|error| error.with_context(format_args!("{service} on {address}")))
    }

    /// Opens a connection for gRPC, with this client's socket and TLS settings.
    pub async fn open_grpc_stream(&self, address: &str) -> std::io::Result<Stream> {
        self.pool.dialer.connect(address, HTTP2_PROTOCOL).await
    }

    /// Returns whether the peer failed and has not answered since. This is only a routing hint.
    pub fn is_suspect(&self, address: &str) -> bool {
        let peers = self.pool.peers.read();
        peers.get(address).is_some_and(|peer| peer.is_suspect.load(Ordering::Relaxed))
    }

    /// Marks the peer as suspect until it answers a probe: one round trip, if it is healthy.
    pub fn mark_suspect(&self, address: &str) {
        let peer = self.get_peer(address);
        if !peer.is_suspect.swap(true, Ordering::Relaxed) {
            tokio::spawn(probe_peer(Arc::downgrade(&self.pool), address.to_owned(), peer));
        }
    }

    async fn send_request(
        &self,
        address: &str,
        is_bulk: bool,
        message: Bytes,
        payload: Bytes,
    ) -> Result<Frame> {
        let local_routes = self.pool.local_routes.get().filter(|routes| routes.0 == address);
        let local_call =
            local_routes.and_then(|(_, router)| router.upgrade()?.call_handler(&message, &payload));
        let Some(call) = local_call else {
            return self.get_connection(address, is_bulk).call(message, payload).await;
        };
        let (message, payload) = AbortOnDropHandle::new(tokio::spawn(continue_request(call)))
            .await
            .map_err(Error::internal)?
            .unwrap_or_else(|error| (encode_error(error), Bytes::new()));
        Ok(Frame { message, payload, ..Frame::default() })
    }

    fn get_peer(&self, address: &str) -> Arc<Peer> {
        if let Some(peer) = self.pool.peers.read().get(address) {
            return peer.clone();
        }
        self.pool.peers.write().entry(address.to_owned()).or_default().clone()
    }

    fn get_connection(&self, address: &str, is_bulk: bool) -> Connection {
        let peer = self.get_peer(address);
        let slot = &mut peer.connections.lock()[usize::from(is_bulk)];
        slot.take_if(|connection| connection.is_closed());
        slot.get_or_insert_with(|| Connection::open(self.pool.dialer.clone(), address.to_owned()))
            .clone()
    }
}

async fn probe_peer(pool: Weak<Pool>, address: String, peer: Arc<Peer>) {
    let deadline = Instant::now() + MAX_PROBE_DURATION;
    while let Some(client) = pool.upgrade().map(|pool| RpcClient { pool }) {
        let start_time = Instant::now();
        if client.ping(&address, PROBE_TIMEOUT).await.is_ok() {
            return peer.is_suspect.store(false, Ordering::Relaxed);
        }
        if start_time.elapsed() >= PROBE_TIMEOUT {
            for connection in peer.connections.lock().iter().flatten() {
                connection.close();
            }
        }
        if Instant::now() > deadline {
            client.pool.peers.write().remove(&address);
            return;
        }
        sleep(PROBE_INTERVAL).await;
    }
}
