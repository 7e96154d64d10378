//! The calling side: a pool of connections, and the health of each peer.

mod connection;
mod dialer;
mod health;

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use pinrank_core::{Error, ErrorCode, Result};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::connection::Connection;
use self::dialer::{Dialer, ResolvedAddress};
use crate::codec::{decode_message, encode_call, encode_error};
use crate::frame::{Frame, MAX_FRAME_BYTES, check_frame_length};
use crate::policy::PeerHealth;
use crate::server::ReplyChannel;
use crate::trace::continue_request;
use crate::{ClientTls, Request, Router, Stream};

/// Makes calls to any node. Clones share connections.
#[derive(Clone)]
pub struct RpcClient {
    pool: Arc<Pool>,
}

struct Pool {
    dialer: Arc<Dialer>,
    peers: RwLock<HashMap<String, Arc<Peer>>>,
}

#[derive(Default)]
struct Peer {
    /// Indexed by whether the calls are bulk.
    connections: Mutex<[Option<Connection>; 2]>,
    /// The handlers that are called without a connection, if the peer is in this process.
    local_router: OnceLock<Weak<Router>>,
    health: Mutex<PeerHealth>,
    is_probing: AtomicBool,
}

impl RpcClient {
    /// Creates a client that presents `token`, and uses TLS if `tls` is given.
    pub fn new(token: String, tls: Option<ClientTls>) -> Self {
        let dialer = Arc::new(Dialer { token, tls });
        Self { pool: Arc::new(Pool { dialer, peers: RwLock::default() }) }
    }

    /// Serves this client's calls to `address` directly, if `router` still exists and has their
    /// method. That saves copies and thread switches. Only the first router of an address counts.
    pub fn set_local_router(&self, address: &str, router: &Arc<Router>) {
        self.get_peer(address).local_router.get_or_init(|| Arc::downgrade(router));
    }

    /// Opens the connection for small calls to `address` in the background, and exempts it from the
    /// idle timeout. So the first call after a quiet period waits for no handshake.
    pub fn keep_connected(&self, address: &str) {
        let peer = self.get_peer(address);
        if peer.local_router.get().is_none() {
            self.get_connection(&peer, address, false).keep_open();
        }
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
        let reply = self.send_request(address, request, payload, call_timeout, drop).await?;
        decode_reply::<R>(reply)
    }

    /// Like [`Self::call`], for a handler that may reply several times. `receive_reply` gets each
    /// reply with its payload.
    pub async fn call_streaming<R: Request>(
        &self,
        address: &str,
        request: &R,
        call_timeout: Duration,
        mut receive_reply: impl FnMut(R::Response, Bytes),
    ) -> Result<()> {
        let mut outcome = Ok(());
        let mut receive_frame = |frame| match decode_reply::<R>(frame) {
            Ok((response, payload)) => receive_reply(response, payload),
            Err(error) => outcome = Err(error),
        };
        let call =
            self.send_request(address, request, Bytes::new(), call_timeout, &mut receive_frame);
        let last_frame = call.await?;
        receive_frame(last_frame);
        outcome
    }

    /// Opens an authenticated connection that belongs to the stream service named `service`.
    pub async fn open_stream(&self, address: &str, service: &str) -> Result<Stream> {
        let stream = async {
            let target = ResolvedAddress::look_up(address).await?;
            self.pool.dialer.open_native_stream(&target, Some(service)).await
        };
        stream.await.map_err(|error| error.with_context(format_args!("{service} on {address}")))
    }

    /// Opens a connection for gRPC, with this client's socket and TLS settings. It fails once sent
    /// bytes are unacknowledged for `user_timeout`.
    pub async fn open_grpc_stream(
        &self,
        address: &str,
        user_timeout: Duration,
    ) -> std::io::Result<Stream> {
        self.pool.dialer.open_grpc_stream(address, user_timeout).await
    }

    /// Returns the last reply, and passes earlier ones to `receive_partial`.
    async fn send_request<R: Request>(
        &self,
        address: &str,
        request: &R,
        payload: Bytes,
        call_timeout: Duration,
        mut receive_partial: impl FnMut(Frame),
    ) -> Result<Frame> {
        let (message, peer) = (encode_call(request)?, self.get_peer(address));
        check_frame_length(message.len() + payload.len(), MAX_FRAME_BYTES)?;
        let receive_partial = |frame| {
            peer.health.lock().record_reply(Instant::now());
            receive_partial(frame);
        };
        let call = async {
            match start_local_call(&peer, &message, &payload) {
                Some(call) => call.receive_replies(receive_partial).await,
                None => {
                    let connection = self.get_connection(&peer, address, request.is_bulk());
                    connection.call(message, payload, receive_partial).await
                }
            }
        };
        let reply = (timeout(call_timeout, call).await)
            .unwrap_or_else(|_| {
                Err(Error::unavailable(format!("no reply within {call_timeout:?}")))
            })
            .map_err(|error| {
                if error.code == ErrorCode::Unavailable {
                    self.mark_suspect(address);
                }
                error.with_context(format_args!("{} on {address}", R::METHOD))
            })?;
        peer.health.lock().record_reply(Instant::now());
        Ok(reply)
    }

    fn get_peer(&self, address: &str) -> Arc<Peer> {
        if let Some(peer) = self.pool.peers.read().get(address) {
            return peer.clone();
        }
        self.pool.peers.write().entry(address.to_owned()).or_default().clone()
    }

    fn get_connection(&self, peer: &Peer, address: &str, is_bulk: bool) -> Connection {
        let slot = &mut peer.connections.lock()[usize::from(is_bulk)];
        slot.take_if(|connection| connection.is_closed());
        slot.get_or_insert_with(|| Connection::open(self.pool.dialer.clone(), address.to_owned()))
            .clone()
    }
}

fn decode_reply<R: Request>(reply: Frame) -> Result<(R::Response, Bytes)> {
    Ok((decode_message::<Result<R::Response>>(&reply.message)??, reply.payload))
}

/// A handler that runs in this process.
struct LocalCall {
    partial_replies: mpsc::Receiver<Frame>,
    task: AbortOnDropHandle<Result<(Bytes, Bytes)>>,
}

fn start_local_call(peer: &Peer, message: &[u8], payload: &Bytes) -> Option<LocalCall> {
    let router = peer.local_router.get()?.upgrade()?;
    let (frames, partial_replies) = mpsc::channel(1);
    let call =
        router.call_handler(message, payload, ReplyChannel { call_id: 0, frames, caller: None })?;
    let task = AbortOnDropHandle::new(tokio::spawn(continue_request(call)));
    Some(LocalCall { partial_replies, task })
}

impl LocalCall {
    async fn receive_replies(mut self, mut receive_partial: impl FnMut(Frame)) -> Result<Frame> {
        // The channel closes when the handler has ended, at the latest.
        while let Some(frame) = self.partial_replies.recv().await {
            receive_partial(frame);
        }
        let outcome = self.task.await.map_err(Error::internal)?;
        let (message, payload) =
            outcome.unwrap_or_else(|error| (encode_error(error), Bytes::new()));
        Ok(Frame { message, payload, ..Frame::default() })
    }
}
