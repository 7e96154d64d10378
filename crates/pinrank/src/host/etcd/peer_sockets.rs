//! Sets timeouts on the peer connections of the etcd process, which has no effective ones.
//!
//! A connection that outlives a partition carries nothing until its next retransmission, which
//! backs off to minutes. etcd replaces a connection that the kernel has ended.

use super::LocalMember;

impl LocalMember {
    /// Makes the kernel end each present peer connection that stays unacknowledged. It needs
    /// Linux 5.6, and the permission to trace a child process.
    #[cfg(target_os = "linux")]
    pub(super) fn set_peer_timeouts(&self, process_id: u32) {
        use std::io;
        use std::time::Duration;

        use rustix::io::Errno;
        use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
        use socket2::{SockAddr, Socket, TcpKeepalive};

        const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(3);
        const PROBE_INTERVAL: Duration = Duration::from_secs(1);

        let hosts = self.get_hosts();
        let has_port = |address: io::Result<SockAddr>, url: &String| {
            let address = address.ok().and_then(|address| address.as_socket());
            address.is_some_and(|address| url.ends_with(&format!(":{}", address.port())))
        };
        let keepalive = TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
        let configure_sockets = || -> io::Result<()> {
            let pid = Pid::from_raw(process_id as i32).ok_or(Errno::SRCH)?;
            let process = pidfd_open(pid, PidfdFlags::empty())?;
            for entry in std::fs::read_dir(format!("/proc/{process_id}/fd"))? {
                let Ok(number) = entry?.file_name().to_string_lossy().parse() else { continue };
                // Closing a duplicate of one of etcd's files releases none of its locks.
                let socket = match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
                    Err(Errno::BADF) => continue,
                    descriptor => Socket::from(descriptor?),
                };
                if has_port(socket.local_addr(), &self.peer_url)
                    || hosts.list_other_urls().any(|url| has_port(socket.peer_addr(), url))
                {
                    socket.set_tcp_user_timeout(Some(ACKNOWLEDGMENT_TIMEOUT))?;
                    socket.set_tcp_keepalive(&keepalive)?;
                }
            }
            Ok(())
        };
        if let Err(error) = tokio::task::block_in_place(configure_sockets) {
            tracing::debug!("cannot set timeouts on etcd's peer connections: {error}");
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn set_peer_timeouts(&self, _process_id: u32) {}
}
