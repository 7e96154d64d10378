//! Loopback servers and clients for the tests of other crates.

use std::sync::LazyLock;

use pinrank_core::TokenId;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::{Authenticator, Role, Router, RpcClient, RpcServer, Secret, bind_listener};

/// A running server. Dropping it closes its listener and its connections.
pub struct TestServer {
    /// The server's `host:port`.
    pub address: String,
    _task: AbortOnDropHandle<()>,
}

/// Returns the random secret that all test servers of this process share.
pub fn get_secret() -> Secret {
    static TEXT: LazyLock<String> = LazyLock::new(Secret::generate_text);
    Secret::from_text(&TEXT).expect("a generated secret is valid")
}

/// Creates a client with the node role.
pub fn create_client() -> RpcClient {
    RpcClient::new(get_secret().create_token(Role::Node, TokenId::generate()), None)
}

/// Binds a free loopback port, for a server that must know its address before it has a router.
pub fn bind_loopback() -> (TcpListener, String) {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).expect("a loopback port is free");
    let address = listener.local_addr().expect("the listener is bound").to_string();
    (listener, address)
}

/// Serves `router` on a free loopback port.
pub fn start_server(router: Router) -> TestServer {
    start_server_on(bind_loopback().0, router)
}

/// Serves `router` on `listener`.
pub fn start_server_on(listener: TcpListener, router: Router) -> TestServer {
    let address = listener.local_addr().expect("the listener is bound").to_string();
    let (grpc_connections, _) = tokio::sync::mpsc::channel(1);
    let authenticator = Authenticator::new(get_secret());
    let server = RpcServer { router, authenticator, tls: None, grpc_connections };
    TestServer { address, _task: AbortOnDropHandle::new(tokio::spawn(server.serve(listener))) }
}
