//! Chooses the loopback ports of a local cluster.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const FREE_PORT_RANGE: Range<u16> = 10_000..32_000;

/// Returns `count` addresses on consecutive ports from `first_port`, or on free ports if it is 0.
pub(super) fn choose_addresses(first_port: u16, count: u16) -> Result<Vec<SocketAddr>> {
    let bind_port = |port: u16| {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("cannot listen on port {port} (--port 0 picks free ports)"))
    };
    let listeners: Vec<_> = if first_port == 0 {
        let candidates = FREE_PORT_RANGE.map(|_| rand::random_range(FREE_PORT_RANGE));
        candidates.flat_map(bind_port).take(count.into()).collect()
    } else {
        (first_port..=u16::MAX).take(count.into()).map(bind_port).collect::<Result<_>>()?
    };
    ensure!(
        listeners.len() == usize::from(count),
        "--port {first_port} leaves fewer than {count} ports"
    );
    listeners.iter().map(|listener| Ok(listener.local_addr()?)).collect()
}
