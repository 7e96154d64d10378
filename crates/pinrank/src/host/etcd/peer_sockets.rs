//! Sets timeouts on the peer connections of the etcd process, which has no effective ones.
//!
//! A connection that outlives a partition carries nothing until its next retransmission, which
//! backs off to minutes. etcd replaces a connection that the kernel has ended. It needs Linux 5.6, and
//! the permission to trace a child process.

use std::convert::Infallible;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use futures::future::{join_all, pending};
use socket2::{SockAddr, Socket, TcpKeepalive};
use tokio::net::lookup_host;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{LocalMember, POLL_INTERVAL};

const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

fn convert_address(address: io::Result<SockAddr>) -> Option<SocketAddr> {
    address.ok()?.as_socket()
}

/// Calls `visit` with a duplicate of each descriptor of a child process.
#[cfg(target_os = "linux")]
fn visit_sockets(process_id: u32, visit: impl Fn(Socket) -> io::Result<()>) -> io::Result<()> {
    use rustix::io::Errno;
    use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

    let pid = Pid::from_raw(process_id as i32).ok_or(Errno::SRCH)?;
    let process = pidfd_open(pid, PidfdFlags::empty())?;
    for entry in std::fs::read_dir(format!("/proc/{process_id}/fd"))? {
        let Ok(number) = entry?.file_name().to_string_lossy().parse() else { continue };
        // Closing a duplicate of one of etcd's files releases none of its locks.
        match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            Err(Errno::BADF) => {}
            descriptor => visit(Socket::from(descriptor?))?,
        }
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn visit_sockets(_process_id: u32, _visit: impl Fn(Socket) -> io::Result<()>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

impl LocalMember {
    /// Makes the kernel end each present peer connection that stays unacknowledged.
    pub(super) fn set_peer_timeouts(&self, process_id: u32) {
        let hosts = self.get_hosts();
        let has_port = |address: io::Result<SockAddr>, url: &String| {
            convert_address(address).is_some_and(|it| url.ends_with(&format!(":{}", it.port())))
        };
        let keepalive = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
        let configure_socket = |socket: Socket| {
            if has_port(socket.local_addr(), &self.peer_url)
                || hosts.list_other_urls().any(|url| has_port(socket.peer_addr(), url))
            {
                #[cfg(target_os = "linux")]
                socket.set_tcp_user_timeout(Some(ACKNOWLEDGMENT_TIMEOUT))?;
                socket.set_tcp_keepalive(&keepalive)?;
            }
            Ok(())
        };
        if let Err(error) = block_in_place(|| visit_sockets(process_id, configure_socket)) {
            tracing::debug!("cannot set timeouts on etcd's peer connections: {error}");
        }
    }

    /// Until etcd serves, ends its connections to the hosts that do not answer. In etcd 3.5, a
    /// joining member asks every other for its version without a timeout, and the kernel of a hung
    /// host acknowledges that request.
    pub(super) async fn end_silent_connections(&self, process_id: u32) -> Infallible {
        loop {
            sleep(POLL_INTERVAL).await;
            let hosts = self.get_hosts();
            let requests = hosts.list_other_urls().map(|url| self.peer_port.list_members(url));
            let (local_reply, replies) =
                tokio::join!(self.peer_port.list_members(&self.peer_url), join_all(requests));
            if local_reply.is_ok() {
                return pending().await;
            }
            // etcd exits unless one member answers it.
            if !replies.iter().any(Result::is_ok) {
                continue;
            }
            let mut addresses = Vec::new();
            for (url, _) in hosts.list_other_urls().zip(replies).filter(|it| it.1.is_err()) {
                let (_, authority) = url.split_once("://").expect("a peer URL has a scheme");
                addresses.extend(lookup_host(authority).await.into_iter().flatten());
            }
            let end_connection = |socket: Socket| {
                if convert_address(socket.peer_addr()).is_some_and(|it| addresses.contains(&it)) {
                    socket.shutdown(Shutdown::Both)?;
                }
                Ok(())
            };
            if let Err(error) = block_in_place(|| visit_sockets(process_id, end_connection)) {
                tracing::debug!("cannot end etcd's connections to silent hosts: {error}");
            }
        }
    }
}
