//! Loopback servers, clients and protocol fixtures for the tests of other crates.

use std::path::PathBuf;
use std::sync::LazyLock;

use pinrank_core::TokenId;
use rmpv::Value;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::sync::mpsc::WeakSender;
use tokio_util::task::AbortOnDropHandle;

use crate::codec::{decode_message, encode_call, encode_message};
use crate::frame::Frame;
use crate::handshake::{Hello, encode_hello, read_welcome};
use crate::server::Ping;
use crate::{
    Authenticator, Request, Role, Router, RpcClient, RpcServer, Secret, Stream, bind_listener,
};

/// A running server. Dropping it closes its listener and its connections.
pub struct TestServer {
    /// The server's `host:port`.
    pub address: String,
    task: AbortOnDropHandle<()>,
    /// Its sender lives until the listener and all connections are closed.
    grpc_connections: WeakSender<Stream>,
}

impl TestServer {
    /// Returns once the server can answer no call. After a drop, its tasks can still run briefly.
    pub async fn stop(self) {
        drop(self.task);
        while self.grpc_connections.strong_count() > 0 {
            tokio::task::yield_now().await;
        }
    }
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
    let grpc_connections = server.grpc_connections.downgrade();
    let task = AbortOnDropHandle::new(tokio::spawn(server.serve(listener)));
    TestServer { address, task, grpc_connections }
}

/// Makes `socket` discard every packet that it receives, as a firewall that has lost its state does.
#[cfg(target_os = "linux")]
pub fn drop_incoming_packets(socket: &impl std::os::fd::AsFd) {
    const BPF_RETURN_CONSTANT: u16 = 0x06;
    let filter = [socket2::SockFilter::new(BPF_RETURN_CONSTANT, 0, 0, 0)];
    socket2::SockRef::from(socket).attach_filter(&filter).expect("the filter is valid");
}

/// Returns what a client sends to connect, make `request`, ping, and cancel that ping.
pub async fn encode_connection(token: &str, request: &impl Request) -> Vec<u8> {
    let mut bytes = encode_hello(&Hello::new(token, None)).await.expect("the hello is valid");
    let [request, ping] =
        [encode_call(request), encode_call(&Ping {})].map(|call| call.expect("the call is valid"));
    for (call_id, message) in [(1, request), (2, ping), (2, Default::default())] {
        let frame = Frame { call_id, message, ..Frame::default() };
        frame.write(&mut bytes).await.expect("a vector accepts every write");
    }
    bytes
}

/// Returns whether the `output` of a server starts by accepting the connection.
pub async fn is_welcome(mut output: &[u8]) -> bool {
    matches!(read_welcome(&mut output).await, Ok(Ok(_)))
}

/// Asserts that this build can exchange `R` and its reply with the one that wrote their fixtures.
pub fn check_call_fixtures<R: Request>(request: &R, response: &R::Response) {
    check_fixture(&format!("{}.request", R::METHOD), request);
    check_fixture(&format!("{}.response", R::METHOD), response);
}

/// Asserts that `T` decodes `tests/fixtures/NAME.msgpack` of the crate under test, and encodes it
/// again with every field unchanged. With `PINRANK_WRITE_FIXTURES` set, a missing fixture is
/// created from `sample`. The fixture of a released message never changes.
pub fn check_fixture<T: Serialize + DeserializeOwned>(name: &str, sample: &T) {
    let path = get_fixture_path(name);
    if !path.exists() && std::env::var_os("PINRANK_WRITE_FIXTURES").is_some() {
        std::fs::create_dir_all("tests/fixtures").expect("the crate is writable");
        std::fs::write(&path, encode_message(sample).expect(name)).expect(name);
    }
    check_existing_fixture::<T>(name);
}

/// Like [`check_call_fixtures`], for fixtures that were recorded from a running cluster.
pub fn check_recorded_call<R: Request>() {
    check_existing_fixture::<R>(&format!("{}.request", R::METHOD));
    check_existing_fixture::<R::Response>(&format!("{}.response", R::METHOD));
}

fn check_existing_fixture<T: Serialize + DeserializeOwned>(name: &str) {
    let fixture = std::fs::read(get_fixture_path(name)).expect(name);
    let encoded = encode_message(&decode_message::<T>(&fixture).expect(name)).expect(name);
    let [expected, actual] = [&fixture[..], &encoded[..]]
        .map(|mut bytes| rmpv::decode::read_value(&mut bytes).expect(name));
    assert!(contains_fields(&actual, &expected), "{name}: {actual} does not extend {expected}");
}

fn get_fixture_path(name: &str) -> PathBuf {
    format!("tests/fixtures/{name}.msgpack").into()
}

fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Map(actual), Value::Map(expected)) => expected.iter().all(|(key, value)| {
            actual.iter().any(|field| field.0 == *key && contains_fields(&field.1, value))
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(left, right)| contains_fields(left, right))
        }
        _ => actual == expected,
    }
}
