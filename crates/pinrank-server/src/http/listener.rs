//! Serves HTTP/1.1 and HTTP/2 connections, and closes those that are idle or stalled.

use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use pinrank_rpc::{Acceptor, ServerTls};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

/// Longer than the 60 s for which load balancers usually keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(65);

/// Serves until `shutdown` completes and the open requests have ended.
pub(super) async fn serve_connections(
    listener: TcpListener,
    tls: Option<ServerTls>,
    routes: Router,
    shutdown: impl Future<Output = ()>,
) {
    // Connections inherit this option. It ends one whose peer has stopped reading its reply.
    #[cfg(target_os = "linux")]
    if let Err(error) = socket2::SockRef::from(&listener).set_tcp_user_timeout(Some(IDLE_TIMEOUT)) {
        tracing::warn!(%error, "cannot set TCP_USER_TIMEOUT on the HTTP port");
    }
    let (mut acceptor, mut shutdown) = (Acceptor::new(listener, tls), pin!(shutdown));
    let (connections, closing) = (TaskTracker::new(), CancellationToken::new());
    loop {
        tokio::select! {
            (stream, _) = acceptor.accept_connection() => {
                connections.spawn(serve_connection(stream, routes.clone(), closing.clone()));
            }
            () = &mut shutdown => break,
        }
    }
    drop(acceptor);
    closing.cancel();
    connections.close();
    connections.wait().await;
}

/// After `closing`, or [`IDLE_TIMEOUT`] without a new request, only the open requests continue.
async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    closing: CancellationToken,
) {
    let request_started = Notify::new();
    let service = service_fn(|request| {
        request_started.notify_one();
        routes.clone().oneshot(request)
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // Without vectored writes, hyper would copy a reply and release its memory reservation.
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).writev(true);
    builder.http2().timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let wait_until_idle =
        async { while timeout(IDLE_TIMEOUT, request_started.notified()).await.is_ok() {} };
    let outcome = tokio::select! {
        outcome = &mut connection => outcome,
        _ = closing.run_until_cancelled(wait_until_idle) => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = outcome {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::time::sleep;

    use super::*;

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nhost: node\r\n\r\n";
    const SLOW_REQUEST: &[u8] = b"GET /slow HTTP/1.1\r\nhost: node\r\n\r\n";
    /// The connection preface, and an empty SETTINGS frame.
    const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_closed_after_its_requests_are_answered() {
        let reply_slowly = async || {
            sleep(3 * IDLE_TIMEOUT).await;
            "reply"
        };
        let routes = Router::new().route("/", get("reply")).route("/slow", get(reply_slowly));
        for (messages, expected_reply_count) in [
            (vec![], 0),
            (vec![&REQUEST[..20]], 0),
            (vec![HTTP2_PREFACE], 0),
            (vec![REQUEST; 5], 5),
            (vec![REQUEST, SLOW_REQUEST], 2),
        ] {
            let (mut client, server) = duplex(4096);
            tokio::spawn(serve_connection(server, routes.clone(), CancellationToken::new()));
            for message in messages {
                sleep(IDLE_TIMEOUT / 2).await;
                client.write_all(message).await.unwrap();
            }
            let mut output = Vec::new();
            timeout(4 * IDLE_TIMEOUT, client.read_to_end(&mut output)).await.unwrap().unwrap();
            let reply_count = output.windows(5).filter(|window| window == b"reply").count();
            assert_eq!(reply_count, expected_reply_count);
        }
    }
}
