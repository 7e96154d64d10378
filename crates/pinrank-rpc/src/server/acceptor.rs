//! Accepts connections and completes their TLS handshakes.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::HANDSHAKE_TIMEOUT;
use crate::transport::configure_connection;
use crate::{ServerTls, Stream};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A listener for any protocol, with or without TLS.
pub struct Acceptor {
    listener: TcpListener,
    tls: Option<ServerTls>,
    /// Handshakes run concurrently, so that a silent client delays no other.
    handshakes: JoinSet<(io::Result<Stream>, SocketAddr)>,
}

impl Acceptor {
    /// Requires TLS on every connection if `tls` is given.
    pub fn new(listener: TcpListener, tls: Option<ServerTls>) -> Self {
        Self { listener, tls, handshakes: JoinSet::new() }
    }

    /// Returns the next established connection and its peer. The future may be cancelled.
    pub async fn accept_connection(&mut self) -> (Stream, SocketAddr) {
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                Some(handshake) = self.handshakes.join_next() => {
                    match handshake {
                        Ok((Ok(stream), peer)) => return (stream, peer),
                        Ok((Err(error), peer)) => tracing::debug!(%peer, %error, "handshake failed"),
                        Err(error) => tracing::warn!(%error, "a handshake task failed"),
                    }
                    continue;
                }
            };
            let (socket, peer) = match accepted {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            // This fails only for a closed socket, which the first read reports.
            let _ = configure_connection(&socket);
            let Some(tls) = self.tls.clone() else { return (Stream::Left(socket), peer) };
            self.handshakes.spawn(async move {
                let outcome = timeout(HANDSHAKE_TIMEOUT, tls.accept(socket)).await;
                (outcome.unwrap_or_else(|elapsed| Err(elapsed.into())), peer)
            });
        }
    }
}
