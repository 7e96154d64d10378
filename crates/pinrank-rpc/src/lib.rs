//! Messages, connections, authentication and hedging.
//!
//! The native protocol multiplexes calls over framed TCP. It shares a port with Flight.
//! Each crate defines its own messages by implementing [`Request`].

mod auth;
pub mod blob;
mod client;
pub mod codec;
pub mod flight;
mod frame;
pub mod grpc;
mod handshake;
mod hedge;
pub mod load;
pub mod plan;
pub mod policy;
mod reference_grant;
mod server;
pub mod testing;
mod tls;
mod token_limits;
pub mod trace;
mod transport;

pub use auth::{Authenticator, Caller, Secret, Signature};
pub use client::RpcClient;
pub use hedge::{Recovery, hedge};
pub use pinrank_core::api::Role;
pub use reference_grant::ReferenceGrant;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::{Acceptor, ReplySender, Router, RpcServer, is_unserved_error};
pub use tls::{ClientTls, ServerTls};
pub use token_limits::TokenLimits;
pub use transport::{Stream, TCP_USER_TIMEOUT, bind_listener, connect_socket, get_socket};

/// Each health probe carries this in both directions. It exceeds an Ethernet frame, so that the probe
/// fails on a path that drops full packets, and it fits in the 4 KiB of headers that proxies allow.
pub const PROBE_PADDING: &[u8] = &[b'x'; 2500];

/// A message that starts a call. [`codec`] lists the ways in which it and its reply may change.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The name under which a [`Router`] finds the handler.
    const METHOD: &'static str;
    /// The least role that may make the call.
    const ROLE: Role = Role::Node;
    /// Whether the call moves bulk data. Such calls use a second connection, so that small calls
    /// never queue behind them.
    const IS_BULK: bool = false;
    /// The reply.
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// Returns [`Self::IS_BULK`], unless that depends on the message.
    fn is_bulk(&self) -> bool {
        Self::IS_BULK
    }
}
