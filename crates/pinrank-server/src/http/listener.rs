//! Accepts HTTP connections, with TLS if the node has a certificate.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use axum::serve::Listener;
use pinrank_rpc::{ServerTls, Stream};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct HttpListener {
    sockets: TcpListener,
    tls: Option<ServerTls>,
    /// Handshakes run concurrently, so that a silent client delays no other.
    handshakes: JoinSet<io::Result<(Stream, SocketAddr)>>,
}

impl HttpListener {
    pub fn new(sockets: TcpListener, tls: Option<ServerTls>) -> Self {
        Self { sockets, tls, handshakes: JoinSet::new() }
    }
}

impl Listener for HttpListener {
    type Io = Stream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Stream, SocketAddr) {
        loop {
            let (socket, peer) = tokio::select! {
                accepted = Listener::accept(&mut self.sockets) => accepted,
                Some(handshake) = self.handshakes.join_next() => match handshake {
                    Ok(Ok(connection)) => return connection,
                    _ => continue,
                },
            };
            // This fails only for a closed socket, which the first read reports.
            let _ = socket.set_nodelay(true);
            let Some(tls) = self.tls.clone() else { return (Stream::Left(socket), peer) };
            self.handshakes.spawn(async move {
                Ok((timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await??, peer))
            });
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.sockets.local_addr()
    }
}
