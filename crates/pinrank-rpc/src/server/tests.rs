//! The limits on a client's connections.

use pinrank_core::{ErrorCode, TokenId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::testing::{get_secret, start_server};
use crate::{Request, RpcClient, TokenLimits};

const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn stream_is_closed_when_its_token_expires() {
    let mut router = Router::new();
    router.add_stream_service("endless", Role::Read, |mut stream| async move {
        stream.read_u8().await.ok();
    });
    let (server, limits) = (start_server(router), TokenLimits::new(None, Some(5)).unwrap());
    let token = get_secret().create_limited_token(Role::Read, TokenId::generate(), &limits);
    let client = RpcClient::new(token, None);
    let mut stream = client.open_stream(&server.address, "endless").await.unwrap();
    assert!(timeout(TIMEOUT, stream.read_u8()).await.unwrap().is_err());
}

#[tokio::test]
async fn connection_of_a_client_with_too_many_calls_is_closed() {
    #[derive(Serialize, Deserialize)]
    struct Wait {}
    impl Request for Wait {
        const METHOD: &'static str = "wait";
        const ROLE: Role = Role::Read;
        type Response = ();
    }
    let mut router = Router::new();
    router.add(|Wait {}| std::future::pending());
    let server = start_server(router);
    let client = RpcClient::new(get_secret().create_token(Role::Read, TokenId::generate()), None);
    let calls = (0..20_000).map(|_| client.call(&server.address, &Wait {}, 2 * TIMEOUT));
    let outcome = timeout(TIMEOUT, futures::future::try_join_all(calls)).await;
    assert_eq!(outcome.unwrap().unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn large_request_is_received_only_once_stalled_ones_have_timed_out() {
    let server = Arc::new(RpcServer {
        router: Router::new(),
        authenticator: Authenticator::new(get_secret()),
        tls: None,
        grpc_connections: mpsc::channel(1).0,
    });
    let token: Arc<str> = get_secret().create_token(Role::Read, TokenId::generate()).into();
    let start_request = async || {
        let (mut client, reader) = tokio::io::duplex(4096);
        tokio::spawn(server.clone().dispatch_calls(reader, token.clone(), mpsc::channel(1).0));
        client.write_u64_le(1).await.unwrap();
        client.write_u64_le(MAX_REQUEST_BYTES as u64).await.unwrap();
        client.write_all(&[0; 4 * IO_BUFFER_BYTES]).await.unwrap();
        client
    };
    let _stalled_clients = futures::future::join_all((0..8).map(|_| start_request())).await;
    let mut request = std::pin::pin!(start_request());
    assert!(timeout(TIMEOUT, &mut request).await.is_err());
    assert!(timeout(2 * TIMEOUT, request).await.is_ok());
}
