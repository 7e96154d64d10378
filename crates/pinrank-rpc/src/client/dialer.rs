//! Establishes and authenticates connections.

use std::io;
use std::time::Duration;

use pinrank_core::{Error, Result};

use crate::handshake::{Hello, send_hello};
use crate::tls::NATIVE_PROTOCOL;
use crate::transport::connect_socket;
use crate::{ClientTls, Stream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Dialer {
    pub token: String,
    pub tls: Option<ClientTls>,
}

impl Dialer {
    pub async fn connect(&self, address: &str, protocol: &[u8]) -> io::Result<Stream> {
        let socket = connect_socket(address).await?;
        match &self.tls {
            Some(tls) => tls.connect(address, protocol, socket).await,
            None => Ok(Stream::Left(socket)),
        }
    }

    pub async fn open_native_stream(&self, address: &str, service: Option<&str>) -> Result<Stream> {
        let handshake = async {
            let mut stream = self.connect(address, NATIVE_PROTOCOL).await?;
            let outcome = send_hello(&mut stream, &Hello::new(&self.token, service)).await?;
            io::Result::Ok(outcome.map(|_| stream))
        };
        tokio::time::timeout(CONNECT_TIMEOUT, handshake)
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(|error| Error::unavailable(format!("cannot connect: {error}")))?
    }
}
