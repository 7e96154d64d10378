//! TCP sockets, with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use pinrank_core::Error;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use crate::{Recovery, hedge};

/// A connection: plaintext on the left, TLS on the right.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Every node of a large cluster can connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;
/// A connection attempt that takes longer starts one to the next address of the host.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// The `TCP_USER_TIMEOUT` of a connection that many calls share.
pub const TCP_USER_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the socket of `stream`, for setting its options.
pub fn get_socket(stream: &Stream) -> &TcpStream {
    match stream {
        Stream::Left(socket) => socket,
        Stream::Right(tls) => tls.get_ref().0,
    }
}

/// Binds a listener that a restarted process can bind again at once.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to `address` (`host:port`), with keepalives and without Nagle's algorithm.
pub async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    connect_any_address(&resolve_address(address).await?).await
}

/// Looks up the host name of `address` (`host:port`).
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(tokio::net::lookup_host(address).await?.collect())
}

/// Like [`connect_socket`], for the first of the resolved `addresses` that answers.
pub(crate) async fn connect_any_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other("the host name has no address");
    let connect = |index: usize| async move {
        create_socket(addresses[index])?.connect(addresses[index]).await
    };
    let classify_failure = |_, error, _| {
        last_error = error;
        (Recovery::TryNext, Error::unavailable(&last_error))
    };
    let outcome =
        hedge(0..addresses.len(), |_, _| sleep(NEXT_ADDRESS_DELAY), connect, classify_failure)
            .await;
    let socket = outcome.map_err(|_| last_error)?;
    configure_connection(&socket)?;
    Ok(socket)
}

/// Makes `stream` fail once sent bytes or keepalives are unacknowledged for `user_timeout`. One
/// connection can die while pings on another succeed, and TCP would retransmit for 15 minutes.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub(crate) fn set_user_timeout(stream: &Stream, user_timeout: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(get_socket(stream)).set_tcp_user_timeout(Some(user_timeout))?;
    Ok(())
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // BBR's pacing triples the CPU cost of sendfile, and stays on once a connection has started
    // with it. A kernel without CUBIC keeps its default, which costs only time.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(&socket).set_tcp_congestion(b"cubic");
    Ok(socket)
}

/// Keepalives hold idle connections open and detect dead peers. Jitter spreads them over time.
pub(crate) fn configure_connection(socket: &TcpStream) -> io::Result<()> {
    let idle_time = Duration::from_secs(rand::random_range(12..=24));
    let keepalive = TcpKeepalive::new().with_time(idle_time).with_interval(Duration::from_secs(3));
    SockRef::from(socket).set_tcp_keepalive(&keepalive)?;
    socket.set_nodelay(true)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::testing::{bind_loopback, drop_incoming_packets};

    #[tokio::test]
    async fn silent_address_does_not_hide_the_next_one() {
        let listeners = [(); 2].map(|()| bind_loopback().0);
        drop_incoming_packets(&listeners[0]);
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
        let connection =
            tokio::time::timeout(Duration::from_secs(30), connect_any_address(&addresses));
        assert_eq!(connection.await.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
