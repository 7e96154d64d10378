//! Maps method and service names to their handlers.

use std::collections::HashMap;
use std::marker::PhantomData;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use pinrank_core::{Error, Result, TokenId};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::codec::{decode_call_header, decode_message, encode_message};
use crate::frame::{Frame, MAX_FRAME_BYTES, PARTIAL_REPLY_FLAG, check_frame_length};
use crate::{Caller, Request, Role, Stream};

/// The encoded message and the payload of a successful reply.
pub(super) type ReplyFuture = BoxFuture<'static, Result<(Bytes, Bytes)>>;
type CallHandler = Box<dyn Fn(&[u8], Bytes, ReplyChannel) -> Result<ReplyFuture> + Send + Sync>;
type StreamHandler = Box<dyn Fn(Stream) -> BoxFuture<'static, ()> + Send + Sync>;
type NodeCheck = Box<dyn Fn(&str, TokenId) -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// A liveness probe, which every router answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping {}

impl Request for Ping {
    const METHOD: &'static str = "ping";
    const ROLE: Role = Role::Read;
    type Response = PingReply;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PingReply {
    /// Why the node cannot do its job.
    pub fault: Option<Error>,
}

/// Where the replies of one call go.
pub(crate) struct ReplyChannel {
    pub call_id: u64,
    pub frames: mpsc::Sender<Frame>,
    /// `None` for a call from this process.
    pub caller: Option<Caller>,
}

/// Sends the replies to `R` that precede the one that its handler returns.
pub struct ReplySender<R>(ReplyChannel, PhantomData<R>);

impl<R: Request> ReplySender<R> {
    /// Returns the verified token of the call, or `None` for a call from this process.
    pub fn caller(&self) -> Option<&Caller> {
        self.0.caller.as_ref()
    }

    /// Waits while the connection's queue is full.
    pub async fn send_reply(&self, response: R::Response, payload: Bytes) -> Result<()> {
        let message = encode_message(&Result::<_>::Ok(response))?;
        check_frame_length(message.len() + payload.len(), MAX_FRAME_BYTES)?;
        let frame = Frame { call_id: self.0.call_id | PARTIAL_REPLY_FLAG, message, payload };
        self.0.frames.send(frame).await.map_err(|_| Error::unavailable("the caller has left"))
    }
}

/// The handlers of one node.
pub struct Router {
    pub(super) methods: HashMap<&'static str, (Role, CallHandler)>,
    pub(super) services: HashMap<&'static str, (Role, StreamHandler)>,
    node_check: Option<NodeCheck>,
}

impl Default for Router {
    fn default() -> Self {
        Self::new()
    }
}

impl Router {
    /// Creates a router that answers only liveness probes.
    pub fn new() -> Self {
        let mut router =
            Self { methods: HashMap::new(), services: HashMap::new(), node_check: None };
        router.set_health_check(|| async { Ok(()) });
        router
    }

    /// Returns the methods that have handlers.
    pub fn list_methods(&self) -> Vec<&'static str> {
        self.methods.keys().copied().collect()
    }

    /// Makes pings report the error of `check_health`, which should be ready at once. Callers then
    /// prefer other nodes.
    pub fn set_health_check<F: Future<Output = Result<()>> + Send + 'static>(
        &mut self,
        check_health: impl Fn() -> F + Send + Sync + 'static,
    ) {
        self.methods.remove(Ping::METHOD);
        self.add(move |Ping {}| check_health().map(|health| Ok(PingReply { fault: health.err() })));
    }

    /// Makes each remote call that requires [`Role::Node`] pass `check_node` first, which gets the
    /// name of the method or service and the caller's token ID.
    pub fn set_node_check<F: Future<Output = Result<()>> + Send + 'static>(
        &mut self,
        check_node: impl Fn(&str, TokenId) -> F + Send + Sync + 'static,
    ) {
        self.node_check = Some(Box::new(move |name, token_id| check_node(name, token_id).boxed()));
    }

    pub(super) async fn check_caller(
        &self,
        name: &str,
        required_role: Role,
        caller: &Caller,
    ) -> Result<()> {
        match &self.node_check {
            Some(check_node) if required_role == Role::Node => {
                check_node(name, caller.token_id).await
            }
            _ => Ok(()),
        }
    }

    /// Adds the handler of `R`. Each call runs in its own task, which is aborted at any `await`
    /// if the caller cancels it or disconnects.
    pub fn add<R: Request, F>(&mut self, handler: impl Fn(R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.add_with_payload(move |request, _| {
            handler(request).map_ok(|response| (response, Bytes::new()))
        });
    }

    /// Like [`Self::add`], for a handler that receives and returns a payload.
    pub fn add_with_payload<R: Request, F>(
        &mut self,
        handler: impl Fn(R, Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(R::Response, Bytes)>> + Send + 'static,
    {
        self.add_streaming(move |request, payload, _| handler(request, payload));
    }

    /// Like [`Self::add_with_payload`], for a handler that may send replies before its last one.
    pub fn add_streaming<R: Request, F>(
        &mut self,
        handler: impl Fn(R, Bytes, ReplySender<R>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(R::Response, Bytes)>> + Send + 'static,
    {
        let handler: CallHandler = Box::new(move |body, payload, channel| {
            let sender = ReplySender(channel, PhantomData);
            let reply = handler(decode_message(body)?, payload, sender).map(|outcome| {
                let (response, payload) = outcome?;
                Ok((encode_message(&Result::<_>::Ok(response))?, payload))
            });
            Ok(reply.boxed())
        });
        let previous = self.methods.insert(R::METHOD, (R::ROLE, handler));
        assert!(previous.is_none(), "method {} has two handlers", R::METHOD);
    }

    /// Runs the handler of an encoded request from this process, if there is one.
    pub(crate) fn call_handler(
        &self,
        message: &[u8],
        payload: &Bytes,
        channel: ReplyChannel,
    ) -> Option<ReplyFuture> {
        let (header, body) = decode_call_header(message).ok()?;
        let (_, handler) = self.methods.get(&*header.method)?;
        handler(body, payload.clone(), channel).ok()
    }

    /// Adds a service that takes over each connection that a token with `role` opens to `name`.
    pub fn add_stream_service<F>(
        &mut self,
        name: &'static str,
        role: Role,
        handler: impl Fn(Stream) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        self.services.insert(name, (role, Box::new(move |stream| handler(stream).boxed())));
    }
}
