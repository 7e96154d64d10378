//! TCP sockets, with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

/// A connection: plaintext on the left, TLS on the right.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Every node of a large cluster can connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;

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
    let mut outcome = Err(io::Error::other("the host name has no address"));
    for address in tokio::net::lookup_host(address).await? {
        outcome = async { create_socket(address)?.connect(address).await }.await;
        if outcome.is_ok() {
            break;
        }
    }
    let socket = outcome?;
    configure_connection(&socket)?;
    Ok(socket)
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
