//! Serves HTTP/1.1 and HTTP/2 connections, and closes those that are idle or stalled.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Version};
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use pinrank_rpc::{Acceptor, ServerTls};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use crate::reply::attach_guard;

/// Longer than the 60 s for which load balancers usually keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(65);
/// An HTTP/2 ping waits behind the reply in the socket buffers, which a slow client reads for
/// minutes. Stalled replies and unreachable peers are detected without it.
const PING_TIMEOUT: Duration = Duration::from_secs(180);
/// Limits what a socket queues beyond the bytes in flight. The default of several megabytes would delay
/// a ping, and hide a slow client's progress for longer than [`IDLE_TIMEOUT`].
#[cfg(target_os = "linux")]
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;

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
    #[cfg(target_os = "linux")]
    if let Err(error) =
        socket2::SockRef::from(&listener).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)
    {
        tracing::warn!(%error, "cannot set TCP_NOTSENT_LOWAT on the HTTP port");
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

/// After `closing`, or [`IDLE_TIMEOUT`] without activity, only the open requests continue.
async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    routes: Router,
    closing: CancellationToken,
) {
    let (activity, stall) = (Arc::new(Notify::new()), CancellationToken::new());
    let service = service_fn(|request: Request<_>| {
        activity.notify_one();
        // HTTP/2 has its own flow control, so its unread replies do not stall TCP.
        let signals =
            (request.version() == Version::HTTP_2).then(|| (activity.clone(), stall.clone()));
        routes.clone().oneshot(request).map_ok(|response| match signals {
            Some((activity, stall)) => response.map(|body| watch_progress(body, activity, stall)),
            None => response,
        })
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // Without vectored writes, hyper would copy a reply and release its memory reservation.
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).writev(true);
    builder.http2().timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT);
    builder.http2().keep_alive_timeout(PING_TIMEOUT);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let wait_until_idle =
        async { while timeout(IDLE_TIMEOUT, activity.notified()).await.is_ok() {} };
    let serve = async {
        tokio::select! {
            outcome = &mut connection => outcome,
            _ = closing.run_until_cancelled(wait_until_idle) => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        }
    };
    if let Some(Err(error)) = stall.run_until_cancelled(serve).await {
        tracing::debug!(%error, "an HTTP connection failed");
    }
}

/// Cancels `stall` if the connection spends [`IDLE_TIMEOUT`] on one frame of `body`. Each frame
/// counts as `activity`, because a socket that closes right after the last one is reset by the
/// client's next window update, which discards the unread frames.
fn watch_progress(body: Body, activity: Arc<Notify>, stall: CancellationToken) -> Body {
    let (progress, mut changes) = watch::channel(());
    tokio::spawn(async move {
        while let Ok(change) = timeout(IDLE_TIMEOUT, changes.changed()).await {
            if change.is_err() {
                return;
            }
        }
        stall.cancel();
    });
    Body::new(body.map_frame(move |frame| {
        progress.send_replace(());
        activity.notify_one();
        frame.map_data(|bytes| attach_guard(bytes, progress.clone()))
    }))
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use futures::StreamExt;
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

    #[tokio::test(start_paused = true)]
    async fn an_http2_connection_is_closed_only_if_it_stops_reading_a_reply() {
        const FRAME_COUNT: usize = 100;
        let send_frames = async || {
            let frame = std::io::Result::Ok;
            Body::from_stream(
                futures::stream::iter(vec![vec![0_u8; 65_536]; FRAME_COUNT]).map(frame),
            )
        };
        let routes = Router::new().route("/", get(send_frames));
        let (client, server) = duplex(4096);
        let server = tokio::spawn(serve_connection(server, routes, CancellationToken::new()));
        let mut builder = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
        let handshake = builder.initial_stream_window_size(65_536).handshake(TokioIo::new(client));
        let (mut sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let request = Request::get("http://node/").body(Body::empty()).unwrap();
        let mut body = sender.send_request(request).await.unwrap().into_body();
        for _ in 0..FRAME_COUNT / 2 {
            sleep(IDLE_TIMEOUT / 10).await;
            body.frame().await.unwrap().unwrap();
        }
        assert!(!server.is_finished());
        timeout(2 * IDLE_TIMEOUT, server).await.unwrap().unwrap();
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn socket_queues_little_of_a_reply_to_a_slow_client() {
        use std::sync::atomic::{AtomicUsize, Ordering};

        const FRAME_BYTES: usize = 16 << 10;
        static SENT_BYTES: AtomicUsize = AtomicUsize::new(0);
        let create_frame = || {
            SENT_BYTES.fetch_add(FRAME_BYTES, Ordering::Relaxed);
            std::io::Result::Ok(vec![0_u8; FRAME_BYTES])
        };
        let send_frames =
            async move || Body::from_stream(futures::stream::repeat_with(create_frame));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, routes) =
            (listener.local_addr().unwrap(), Router::new().route("/", get(send_frames)));
        tokio::spawn(serve_connections(listener, None, routes, std::future::pending()));
        tokio::task::yield_now().await;
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(128 << 10).unwrap();
        let mut client = socket.connect(address).await.unwrap();
        client.write_all(REQUEST).await.unwrap();
        for received_bytes in (0..4 << 20).step_by(256) {
            client.read_exact(&mut [0; 256]).await.unwrap();
            let queued_bytes = SENT_BYTES.load(Ordering::Relaxed).saturating_sub(received_bytes);
            assert!(queued_bytes < 1 << 20, "{queued_bytes} bytes are queued");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn steady_http2_download_continues_while_a_ping_waits_in_socket_buffers() {
        const BYTES_PER_SECOND: usize = 16 << 10;
        const REPLY_BYTES: usize = 300 * BYTES_PER_SECOND;
        let send_frames = async || {
            let frames = futures::stream::repeat(vec![0_u8; BYTES_PER_SECOND]);
            Body::from_stream(frames.take(REPLY_BYTES / BYTES_PER_SECOND).map(std::io::Result::Ok))
        };
        let routes = Router::new().route("/", get(send_frames));
        let (socket, server) = duplex(100 * BYTES_PER_SECOND);
        tokio::spawn(serve_connection(server, routes, CancellationToken::new()));
        let (mut socket_reader, socket_writer) = tokio::io::split(socket);
        let (throttled_reader, mut throttled_writer) = duplex(BYTES_PER_SECOND);
        tokio::spawn(async move {
            let mut buffer = vec![0; BYTES_PER_SECOND];
            while let Ok(byte_count @ 1..) = socket_reader.read(&mut buffer).await
                && throttled_writer.write_all(&buffer[..byte_count]).await.is_ok()
            {
                sleep(Duration::from_secs(1)).await;
            }
        });
        let client = TokioIo::new(tokio::io::join(throttled_reader, socket_writer));
        let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), client);
        let (mut sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        let request = Request::get("http://node/").body(Body::empty()).unwrap();
        let body = sender.send_request(request).await.unwrap().into_body();
        assert_eq!(body.collect().await.unwrap().to_bytes().len(), REPLY_BYTES);
    }
}
