//! Calls over real loopback sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pinrank_core::{Error, ErrorCode, TokenId};
use pinrank_rpc::policy::{HedgeBudget, PeerState};
use pinrank_rpc::testing::{
    bind_loopback, create_client, drop_incoming_packets, get_secret, start_server, start_server_on,
};
use pinrank_rpc::{
    Authenticator, ClientTls, Request, Role, Router, RpcClient, RpcServer, ServerTls,
};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Double(u32);

impl Request for Double {
    const METHOD: &'static str = "double";
    type Response = u32;
}

fn create_router() -> Router {
    let mut router = Router::new();
    router.add_with_payload(|Double(value), payload| async move {
        Ok((value.checked_mul(2).ok_or(Error::invalid_argument("overflow"))?, payload))
    });
    router.add_stream_service("greeting", Role::Node, |mut stream| async move {
        stream.write_u8(42).await.unwrap();
    });
    router
}

#[tokio::test]
async fn concurrent_calls_receive_their_own_replies() {
    let (server, client) = (start_server(create_router()), create_client());
    futures::future::join_all((0..300).map(async |value| {
        let payload = Bytes::from(vec![value as u8; value as usize * 1000]);
        let reply = client
            .call_with_payload(&server.address, &Double(value), payload.clone(), TIMEOUT)
            .await;
        assert_eq!(reply, Ok((2 * value, payload)));
    }))
    .await;
    let outcome = client.call(&server.address, &Double(u32::MAX), TIMEOUT).await;
    assert_eq!(outcome, Err(Error::invalid_argument("overflow")));
}

#[tokio::test]
async fn local_router_serves_only_its_address_and_only_while_it_exists() {
    let [local, remote] = [(); 2].map(|()| start_server(Router::new()));
    let (router, client) = (Arc::new(create_router()), create_client());
    client.set_local_router(&local.address, &router);
    let call = async |address: &str, value| {
        client.call(address, &Double(value), TIMEOUT).await.map_err(|error| error.code)
    };
    assert_eq!(call(&local.address, 2).await, Ok(4));
    assert_eq!(call(&local.address, u32::MAX).await, Err(ErrorCode::InvalidArgument));
    assert_eq!(call(&remote.address, 2).await, Err(ErrorCode::Unavailable));
    drop(router);
    assert_eq!(call(&local.address, 2).await, Err(ErrorCode::Unavailable));
}

#[tokio::test]
async fn calls_and_streams_require_their_role() {
    let server = start_server(create_router());
    let admin_token = get_secret().create_token(Role::Admin, TokenId::generate());
    for (token, expected) in
        [(admin_token, ErrorCode::PermissionDenied), (String::new(), ErrorCode::Unauthenticated)]
    {
        let client = RpcClient::new(token, None);
        assert_eq!(
            client.call(&server.address, &Double(1), TIMEOUT).await.unwrap_err().code,
            expected
        );
        assert_eq!(
            client.open_stream(&server.address, "greeting").await.unwrap_err().code,
            expected
        );
    }
    let mut stream = create_client().open_stream(&server.address, "greeting").await.unwrap();
    assert_eq!(stream.read_u8().await.unwrap(), 42);
}

#[tokio::test]
async fn dropping_a_call_aborts_its_handler() {
    let (start_sender, mut started_handlers) = mpsc::unbounded_channel();
    let mut router = Router::new();
    router.add(move |_: Double| {
        let (drop_guard, dropped) = oneshot::channel::<()>();
        start_sender.send(dropped).unwrap();
        async move {
            let _drop_guard = drop_guard;
            std::future::pending().await
        }
    });
    let (server, client) = (start_server(router), create_client());
    let dropped = tokio::select! {
        _ = client.call(&server.address, &Double(1), TIMEOUT) => panic!("the handler returned"),
        dropped = started_handlers.recv() => dropped.unwrap(),
    };
    assert!(tokio::time::timeout(TIMEOUT, dropped).await.unwrap().is_err());
}

#[tokio::test]
async fn silent_peer_is_suspect_until_it_answers() {
    let ((listener, address), client) = (bind_loopback(), create_client());
    let error = client.call(&address, &Double(1), Duration::from_millis(10)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(client.is_suspect(&address));

    let _server = start_server_on(listener, create_router());
    let recovery = async {
        while client.is_suspect(&address) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, recovery).await.unwrap();
}

#[tokio::test]
async fn streamed_replies_arrive_in_order_remotely_and_locally() {
    let create_router = || {
        let mut router = Router::new();
        router.add_streaming(|Double(count), _, sender| async move {
            for value in 0..count {
                sender.send_reply(value, Bytes::from(vec![0; value as usize])).await?;
            }
            Ok((count, Bytes::new()))
        });
        router
    };
    let (server, client) = (start_server(create_router()), create_client());
    let local_router = Arc::new(create_router());
    client.set_local_router("local", &local_router);
    for address in [&server.address, "local"] {
        let mut replies = Vec::new();
        let receive_reply = |value, payload: Bytes| replies.push((value, payload.len()));
        client.call_streaming(address, &Double(3), TIMEOUT, receive_reply).await.unwrap();
        assert_eq!(replies, [(0, 0), (1, 1), (2, 2), (3, 0)]);
    }
}

#[tokio::test]
async fn peer_is_degraded_while_its_health_check_fails() {
    static IS_HEALTHY: AtomicBool = AtomicBool::new(false);
    let mut router = Router::new();
    router.set_health_check(|| async {
        IS_HEALTHY.load(Ordering::Relaxed).then_some(()).ok_or(Error::unavailable("no catalog"))
    });
    let (server, client) = (start_server(router), create_client());
    let wait_for_state = async |state| {
        while client.get_peer_state(&server.address) != state {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let scenario = async {
        client.wait_for_peer_state(&server.address, PeerState::Degraded).await;
        wait_for_state(PeerState::Degraded).await;
        IS_HEALTHY.store(true, Ordering::Relaxed);
        wait_for_state(PeerState::Responsive).await;
    };
    tokio::time::timeout(TIMEOUT, scenario).await.unwrap();
}

#[tokio::test]
async fn only_an_unreachable_peer_is_left_without_hedge_credit() {
    let (budget, client) = (HedgeBudget::new(0.0, 0), create_client());
    let (responsive, (_listener, silent_address)) = (start_server(Router::new()), bind_loopback());
    tokio::select! {
        biased;
        () = client.acquire_hedge(&responsive.address, &budget) => panic!("the budget is empty"),
        () = client.acquire_hedge(&silent_address, &budget) => {}
    }
}

#[tokio::test]
async fn tls_server_accepts_only_clients_that_trust_it() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate_path, key_path] =
        ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&certificate_path, identity.cert.pem()).unwrap();
    std::fs::write(&key_path, identity.signing_key.serialize_pem()).unwrap();
    let (listener, address) = bind_loopback();
    let server = RpcServer {
        router: create_router(),
        authenticator: Authenticator::new(get_secret()),
        tls: Some(ServerTls::load(&certificate_path, &key_path).unwrap()),
        grpc_connections: mpsc::channel(1).0,
    };
    tokio::spawn(server.serve(listener));

    let token = get_secret().create_token(Role::Node, TokenId::generate());
    let call_server =
        async |tls| RpcClient::new(token.clone(), tls).call(&address, &Double(2), TIMEOUT).await;
    assert_eq!(call_server(Some(ClientTls::load(Some(&certificate_path)).unwrap())).await, Ok(4));
    assert!(call_server(Some(ClientTls::load(None).unwrap())).await.is_err());
    assert!(call_server(None).await.is_err());
}

#[tokio::test]
async fn call_fails_on_a_connection_that_drops_every_packet() {
    let (server, client) = (start_server(create_router()), create_client());
    let (listener, address) = bind_loopback();
    client.keep_connected(&address);
    let mut downstream = listener.accept().await.unwrap().0;
    let mut upstream = TcpStream::connect(&server.address).await.unwrap();
    tokio::select! {
        reply = client.call(&address, &Double(1), TIMEOUT) => assert_eq!(reply, Ok(2)),
        _ = tokio::io::copy_bidirectional(&mut downstream, &mut upstream) => unreachable!(),
    }
    drop_incoming_packets(&downstream);
    let error = client.call(&address, &Double(1), 2 * TIMEOUT).await.unwrap_err();
    assert!(error.message.contains("the connection broke"), "{error}");
}

#[test]
fn slow_name_lookup_does_not_prevent_a_connection_to_a_suspect_peer() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let (server, client) = (start_server(create_router()), create_client());
        let address = server.address.replace("127.0.0.1", "localhost");
        // A lookup needs the only blocking thread, for which 3 s of work are always queued.
        let delays = stream::repeat_with(|| {
            tokio::task::spawn_blocking(|| std::thread::sleep(Duration::from_millis(100)))
        });
        let reconnection = async {
            client.mark_suspect(&address);
            while client.is_suspect(&address) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            biased;
            _ = delays.buffer_unordered(30).count() => unreachable!(),
            outcome = tokio::time::timeout(TIMEOUT, reconnection) => outcome.unwrap(),
        }
    });
}
