//! Establishes and authenticates connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::FutureExt;
use pinrank_core::{Error, Result};
use tokio::time::timeout;

use crate::handshake::{Hello, send_hello};
use crate::tls::{HTTP2_PROTOCOL, NATIVE_PROTOCOL};
use crate::transport::{connect_any_address, resolve_address, set_user_timeout};
use crate::{ClientTls, Stream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Dialer {
    pub token: String,
    pub tls: Option<ClientTls>,
}

/// A `host:port` whose name has been looked up.
pub(super) struct ResolvedAddress<'a> {
    address: &'a str,
    socket_addresses: Vec<SocketAddr>,
}

impl<'a> ResolvedAddress<'a> {
    pub async fn look_up(address: &'a str) -> Result<Self> {
        Ok(Self { address, socket_addresses: run_connection_step(resolve_address(address)).await? })
    }
}

impl Dialer {
    async fn connect(&self, target: &ResolvedAddress<'_>, protocol: &[u8]) -> io::Result<Stream> {
        // Boxing keeps the callers' future types within the compiler's recursion limit.
        let socket = connect_any_address(&target.socket_addresses).boxed().await?;
        match &self.tls {
            Some(tls) => tls.connect(target.address, protocol, socket).await,
            None => Ok(Stream::Left(socket)),
        }
    }

    pub async fn open_grpc_stream(
        &self,
        address: &str,
        user_timeout: Duration,
    ) -> io::Result<Stream> {
        let target = ResolvedAddress { address, socket_addresses: resolve_address(address).await? };
        let stream = timeout(user_timeout, self.connect(&target, HTTP2_PROTOCOL)).await??;
        set_user_timeout(&stream, user_timeout).and(Ok(stream))
    }

    pub async fn open_native_stream(
        &self,
        target: &ResolvedAddress<'_>,
        service: Option<&str>,
    ) -> Result<Stream> {
        let handshake = async {
            let mut stream = self.connect(target, NATIVE_PROTOCOL).await?;
            let outcome = send_hello(&mut stream, &Hello::new(&self.token, service)).await?;
            Ok(outcome.map(|_| stream))
        };
        run_connection_step(handshake).await?
    }
}

async fn run_connection_step<T>(step: impl Future<Output = io::Result<T>>) -> Result<T> {
    (timeout(CONNECT_TIMEOUT, step).await)
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .map_err(|error| Error::unavailable(format!("cannot connect: {error}")))
}
