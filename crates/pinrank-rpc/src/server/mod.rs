//! The serving side: accepts connections, authenticates them and dispatches their calls.

mod acceptor;
mod router;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use pinrank_core::api::MAX_REQUEST_BYTES;
use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use pinrank_core::{Error, Result};
use tokio::io::{AsyncRead, BufReader};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use self::acceptor::Acceptor;
pub(crate) use self::router::{Ping, ReplyChannel};
pub use self::router::{ReplySender, Router};
use crate::codec::{decode_call_header, encode_error};
use crate::frame::{
    Frame, FrameHeader, FrameWriter, IO_BUFFER_BYTES, MAX_FRAME_BYTES, check_frame_length,
};
use crate::handshake::{Hello, answer_hello, is_native_stream};
use crate::trace::RequestTrace;
use crate::{Authenticator, Role, ServerTls, Stream};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const REPLY_QUEUE_LENGTH: usize = 64;
/// A client's connection is closed at this many calls. Pausing it would block their cancellations.
const MAX_CLIENT_CALL_COUNT: usize = 16_384;
/// A client's frame holds one request, whose vector components take five bytes instead of four.
const MAX_CLIENT_FRAME_BYTES: usize = MAX_REQUEST_BYTES / 4 * 5 + (4 << 20);
const MAX_SMALL_FRAME_BYTES: usize = 1 << 20;
/// Longer than a client waits for its call by default.
const LARGE_FRAME_TIMEOUT: Duration = Duration::from_secs(65);

/// The memory of a large frame of a client, until it is decoded and its handler counts it.
type FramePermit = Option<PoolReservation>;

/// Serves a [`Router`] on one port.
pub struct RpcServer {
    /// The handlers.
    pub router: Router,
    /// Checks the token of every call.
    pub authenticator: Authenticator,
    /// Requires TLS on every connection, if set.
    pub tls: Option<ServerTls>,
    /// Receives the connections that do not speak the native protocol.
    pub grpc_connections: mpsc::Sender<Stream>,
}

impl RpcServer {
    /// Serves until the future is dropped, which closes all native connections.
    pub async fn serve(self, listener: TcpListener) {
        let mut acceptor = Acceptor::new(listener, self.tls.clone());
        let server = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            let ((stream, peer), server) = (acceptor.accept_connection().await, server.clone());
            connections.spawn(async move {
                if let Err(error) = server.serve_connection(stream).await {
                    tracing::debug!(%peer, %error, "connection closed");
                }
            });
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve_connection(self: Arc<Self>, mut stream: Stream) -> io::Result<()> {
        if !timeout(HANDSHAKE_TIMEOUT, is_native_stream(&mut stream)).await?? {
            let outcome = self.grpc_connections.send(stream).await;
            return outcome.map_err(|_| io::Error::other("gRPC is not served"));
        }
        let handshake = answer_hello(&mut stream, |hello| self.authorize_hello(hello));
        let hello = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        if let Some(service) = &hello.service {
            let (role, handler) = &self.router.services[service.as_str()];
            let caller =
                self.authenticator.authorize(&hello.token, Role::Read).map_err(io::Error::other)?;
            self.router.check_caller(service, *role, &caller).await.map_err(io::Error::other)?;
            let token_end =
                self.authenticator.wait_for_token_end(caller.token_id, caller.limits.expires_at());
            return tokio::select! {
                () = handler(stream) => Ok(()),
                error = token_end => Err(io::Error::other(error)),
            };
        }
        let (reader, writer) = tokio::io::split(stream);
        let writer = FrameWriter::new(writer);
        let (replies, queued_replies) = mpsc::channel(REPLY_QUEUE_LENGTH);
        tokio::select! {
            outcome = self.dispatch_calls(reader, hello.token.into(), replies) => outcome,
            outcome = writer.write_frames(queued_replies) => outcome,
        }
    }

    fn authorize_hello(&self, hello: &Hello) -> Result<()> {
        self.authenticator.authorize(&hello.token, Role::Read)?;
        let Some(service) = hello.service.as_deref() else { return Ok(()) };
        let (role, _) =
            self.router.services.get(service).ok_or_else(|| create_unserved_error(service))?;
        self.authenticator.authorize(&hello.token, *role).map(drop)
    }

    async fn dispatch_calls(
        self: Arc<Self>,
        reader: impl AsyncRead + Unpin,
        token: Arc<str>,
        replies: mpsc::Sender<Frame>,
    ) -> io::Result<()> {
        let is_node = self.authenticator.authorize(&token, Role::Node).is_ok();
        let mut reader = BufReader::with_capacity(IO_BUFFER_BYTES, reader);
        // Tasks hold weak references, so that a disconnect aborts all of them.
        let running_calls = Arc::new(Mutex::new(HashMap::<u64, AbortOnDropHandle<()>>::new()));
        loop {
            let (request, permit) = read_request(&mut reader, is_node).await?;
            let call_id = request.call_id;
            // Held until the task is registered, so that it cannot unregister first.
            let mut calls = running_calls.lock();
            if request.message.is_empty() {
                calls.remove(&call_id);
                continue;
            }
            if !is_node && calls.len() >= MAX_CLIENT_CALL_COUNT {
                return Err(io::Error::other(format!(
                    "the client has {MAX_CLIENT_CALL_COUNT} calls running or unread"
                )));
            }
            let (server, token, replies) = (self.clone(), token.clone(), replies.clone());
            let running_calls = Arc::downgrade(&running_calls);
            let task = tokio::spawn(async move {
                let outcome =
                    AssertUnwindSafe(server.run_call(&token, request, permit, replies.clone()))
                        .catch_unwind()
                        .await;
                let (message, payload) = outcome
                    .unwrap_or_else(|_| Err(Error::internal("the handler panicked")))
                    .unwrap_or_else(|error| (encode_error(error), Bytes::new()));
                let _ = replies.send(Frame { call_id, message, payload }).await;
                if let Some(running_calls) = running_calls.upgrade() {
                    running_calls.lock().remove(&call_id);
                }
            });
            calls.insert(call_id, AbortOnDropHandle::new(task));
        }
    }

    async fn run_call(
        &self,
        token: &str,
        request: Frame,
        permit: FramePermit,
        frames: mpsc::Sender<Frame>,
    ) -> Result<(Bytes, Bytes)> {
        let (header, body) = decode_call_header(&request.message)?;
        let (method, (role, handler)) = (self.router.methods.get_key_value(&*header.method))
            .ok_or_else(|| create_unserved_error(&header.method))?;
        let caller = self.authenticator.authorize(token, *role)?;
        self.router.check_caller(method, *role, &caller).await?;
        let call = handler(
            body,
            request.payload,
            ReplyChannel { call_id: request.call_id, frames, caller: Some(caller) },
        )?;
        let request_id = header.request_id;
        drop((request.message, permit));
        let (message, payload) = match request_id {
            Some(request_id) => RequestTrace::new(request_id).run_request(method, call).await?,
            None => call.await?,
        };
        check_frame_length(message.len() + payload.len(), MAX_FRAME_BYTES)?;
        Ok((message, payload))
    }
}

async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
    is_node: bool,
) -> io::Result<(Frame, FramePermit)> {
    let max_bytes = if is_node { MAX_FRAME_BYTES } else { MAX_CLIENT_FRAME_BYTES };
    let header = FrameHeader::read(reader, max_bytes).await?;
    if is_node || header.count_bytes() <= MAX_SMALL_FRAME_BYTES {
        return Ok((header.read_frame(reader).await?, None));
    }
    let permit =
        MemoryPool::get_global().reserve_bytes(Consumer::RequestFrames, header.count_bytes()).await;
    let frame = timeout(LARGE_FRAME_TIMEOUT, header.read_frame(reader)).await??;
    Ok((frame, Some(permit)))
}

const UNSERVED_MESSAGE: &str = "this node has no role that serves";

fn create_unserved_error(name: &str) -> Error {
    Error::unavailable(format!("{UNSERVED_MESSAGE} '{name:.64}'"))
}

/// Returns whether a call has failed because the node, of any release, lacks its method.
pub fn is_unserved_error(error: &Error) -> bool {
    error.message.contains(UNSERVED_MESSAGE)
}
