//! Establishes and authenticates connections.

use std::io;
use std::time::Duration;

use pinrank_core::{Error, Result};
use tokio::io::AsyncWriteExt;

use crate::frame::{
    Frame, Hello, MAX_HELLO_BYTES, PREFACE, PROTOCOL_VERSION, decode_message, encode_message,
};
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
        let message = encode_message(&Hello {
            protocol_version: PROTOCOL_VERSION,
            token: self.token.clone(),
            service: service.map(str::to_owned),
        })?;
        let handshake = async {
            let mut stream = self.connect(address, NATIVE_PROTOCOL).await?;
            let mut packet = vec![PREFACE];
            Frame { message, ..Frame::default() }.write(&mut packet).await?;
            stream.write_all(&packet).await?;
            stream.flush().await?;
            io::Result::Ok((Frame::read(&mut stream, MAX_HELLO_BYTES).await?, stream))
        };
        let (reply, stream) = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(|error| Error::unavailable(format!("cannot connect: {error}")))?;
        decode_message::<Result<()>>(&reply.message)??;
        Ok(stream)
    }
}
