//! The serving side: accepts connections, authenticates them and dispatches their calls.

mod acceptor;
mod router;

use std::collections::HashMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use pinrank_core::api::MAX_REQUEST_BYTES;
use pinrank_core::{Error, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use self::acceptor::Acceptor;
pub(crate) use self::router::Ping;
pub use self::router::Router;
use crate::frame::{
    Frame, Hello, IO_BUFFER_BYTES, MAX_FRAME_BYTES, MAX_HELLO_BYTES, PREFACE, PROTOCOL_VERSION,
    check_frame_length, decode_message, encode_error, encode_message, write_frames,
};
use crate::tls::NATIVE_PROTOCOL;
use crate::{Authenticator, Role, ServerTls, Stream};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const REPLY_QUEUE_LENGTH: usize = 64;
/// A client's frame holds one request and a small envelope.
const MAX_CLIENT_FRAME_BYTES: usize = MAX_REQUEST_BYTES + (4 << 20);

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
        let hello = timeout(HANDSHAKE_TIMEOUT, read_hello(&mut stream)).await??;
        let Some(hello) = hello else {
            return self
                .grpc_connections
                .send(stream)
                .await
                .map_err(|_| io::Error::other("gRPC is not served"));
        };
        let outcome = self.check_hello(&hello);
        let message = encode_message(&outcome).map_err(io::Error::other)?;
        Frame { message, ..Frame::default() }.write(&mut stream).await?;
        stream.flush().await?;
        outcome.map_err(io::Error::other)?;

        if let Some(service) = &hello.service {
            let (_, handler) = &self.router.services[service.as_str()];
            handler(stream).await;
            return Ok(());
        }
        let (reader, writer) = tokio::io::split(stream);
        let (replies, queued_replies) = mpsc::channel(REPLY_QUEUE_LENGTH);
        tokio::select! {
            outcome = self.dispatch_calls(reader, hello.token.into(), replies) => outcome,
            outcome = write_frames(writer, queued_replies) => outcome,
        }
    }

    fn check_hello(&self, hello: &Hello) -> Result<()> {
        if hello.protocol_version != PROTOCOL_VERSION {
            return Err(Error::invalid_argument(format!(
                "the caller uses protocol version {}; this node uses {PROTOCOL_VERSION}",
                hello.protocol_version
            )));
        }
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
        let max_frame_bytes = if is_node { MAX_FRAME_BYTES } else { MAX_CLIENT_FRAME_BYTES };
        let mut reader = BufReader::with_capacity(IO_BUFFER_BYTES, reader);
        // Tasks hold weak references, so that a disconnect aborts all of them.
        let running_calls = Arc::new(Mutex::new(HashMap::<u64, AbortOnDropHandle<()>>::new()));
        loop {
            let request = Frame::read(&mut reader, max_frame_bytes).await?;
            let call_id = request.call_id;
            // Held until the task is registered, so that it cannot unregister first.
            let mut calls = running_calls.lock();
            if request.message.is_empty() {
                calls.remove(&call_id);
                continue;
            }
            let (server, token, replies) = (self.clone(), token.clone(), replies.clone());
            let running_calls = Arc::downgrade(&running_calls);
            let task = tokio::spawn(async move {
                let outcome =
                    AssertUnwindSafe(server.run_call(&token, request)).catch_unwind().await;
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

    async fn run_call(&self, token: &str, request: Frame) -> Result<(Bytes, Bytes)> {
        let (method, body) =
            postcard::take_from_bytes::<&str>(&request.message).map_err(|error| {
                Error::invalid_argument(format!("cannot decode the method: {error}"))
            })?;
        let (role, handler) =
            self.router.methods.get(method).ok_or_else(|| create_unserved_error(method))?;
        self.authenticator.authorize(token, *role)?;
        let (message, payload) = handler(body, request.payload)?.await?;
        check_frame_length(message.len() + payload.len(), MAX_FRAME_BYTES)?;
        Ok((message, payload))
    }
}

/// Returns `None`, and consumes no bytes, if the peer does not speak the native protocol.
async fn read_hello(stream: &mut Stream) -> io::Result<Option<Hello>> {
    let is_native = match stream {
        Stream::Right(stream) => stream.get_ref().1.alpn_protocol() == Some(NATIVE_PROTOCOL),
        Stream::Left(socket) => {
            let mut first_byte = [0];
            socket.peek(&mut first_byte).await?;
            first_byte == [PREFACE]
        }
    };
    if !is_native {
        return Ok(None);
    }
    stream.read_u8().await?;
    let frame = Frame::read(stream, MAX_HELLO_BYTES).await?;
    decode_message(&frame.message).map(Some).map_err(io::Error::other)
}

fn create_unserved_error(name: &str) -> Error {
    Error::unavailable(format!("this node has no role that serves '{name:.64}'"))
}
