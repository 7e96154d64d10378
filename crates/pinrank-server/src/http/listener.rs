//! Adapts the node's connection acceptor to axum.

use std::io;
use std::net::SocketAddr;

use axum::serve::Listener;
use pinrank_rpc::{Acceptor, Stream};

pub(super) struct HttpListener(pub Acceptor);

impl Listener for HttpListener {
    type Io = Stream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Stream, SocketAddr) {
        self.0.accept_connection().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.get_local_address()
    }
}
