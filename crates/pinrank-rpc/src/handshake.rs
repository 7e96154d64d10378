//! The first exchange on a native connection: the protocol version, the token and the service.
//!
//! Both sides send their part as the payload of a frame.

use std::io;
use std::ops::RangeInclusive;

use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::Stream;
use crate::codec::{decode_message, encode_message};
use crate::frame::Frame;
use crate::tls::NATIVE_PROTOCOL;

/// The first byte of a native connection. An HTTP/2 connection starts with `P`.
const PREFACE: u8 = 0xf1;
/// The versions that this build speaks. A connection uses the highest that both sides speak.
const PROTOCOL_VERSIONS: RangeInclusive<u32> = 3..=3;
/// The size limit of a frame before authentication.
const MAX_HANDSHAKE_BYTES: usize = 4096;

/// The caller's first message. The server answers with a `Result<Welcome>`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    protocol_versions: RangeInclusive<u32>,
    pub token: String,
    /// The stream service that takes over the socket, or `None` for multiplexed calls.
    pub service: Option<String>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Welcome {
    protocol_version: u32,
}

impl Hello {
    pub fn new(token: &str, service: Option<&str>) -> Self {
        let (token, service) = (token.to_owned(), service.map(str::to_owned));
        Self { protocol_versions: PROTOCOL_VERSIONS, token, service }
    }
}

/// Returns the server's verdict on `hello`.
pub(crate) async fn send_hello(stream: &mut Stream, hello: &Hello) -> io::Result<Result<Welcome>> {
    stream.write_all(&encode_hello(hello).await?).await?;
    stream.flush().await?;
    read_welcome(stream).await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => create_foreign_peer_error(),
        _ => error,
    })
}

pub(crate) fn create_foreign_peer_error() -> io::Error {
    io::Error::other(
        "the peer is no pinrank node; if it is a gRPC proxy, use a flight:// or flight+tls:// URL",
    )
}

pub(crate) async fn encode_hello(hello: &Hello) -> io::Result<Vec<u8>> {
    let payload = encode_message(hello).map_err(io::Error::other)?;
    let mut packet = vec![PREFACE];
    Frame { payload, ..Frame::default() }.write(&mut packet).await?;
    Ok(packet)
}

pub(crate) async fn read_welcome(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<Result<Welcome>> {
    let Frame { payload, .. } = Frame::read(reader, MAX_HANDSHAKE_BYTES).await?;
    Ok(decode_message(&payload).flatten())
}

/// Consumes no bytes.
pub(crate) async fn is_native_stream(stream: &mut Stream) -> io::Result<bool> {
    Ok(match stream {
        Stream::Right(stream) => stream.get_ref().1.alpn_protocol() == Some(NATIVE_PROTOCOL),
        Stream::Left(socket) => {
            let mut first_byte = [0];
            socket.peek(&mut first_byte).await?;
            first_byte == [PREFACE]
        }
    })
}

/// Reads and answers the hello of a native stream. Fails after it has sent a refusal.
pub(crate) async fn answer_hello(
    stream: &mut Stream,
    authorize_hello: impl FnOnce(&Hello) -> Result<()>,
) -> io::Result<Hello> {
    stream.read_u8().await?;
    let Frame { payload, .. } = Frame::read(stream, MAX_HANDSHAKE_BYTES).await?;
    let outcome = decode_message(&payload).and_then(|hello: Hello| {
        let welcome = choose_version(&hello.protocol_versions, &PROTOCOL_VERSIONS)?;
        authorize_hello(&hello).map(|()| (hello, welcome))
    });
    let verdict = outcome.as_ref().map(|(_, welcome)| welcome);
    let payload = encode_message(&verdict).map_err(io::Error::other)?;
    Frame { payload, ..Frame::default() }.write(stream).await?;
    stream.flush().await?;
    outcome.map(|(hello, _)| hello).map_err(io::Error::other)
}

fn choose_version(caller: &RangeInclusive<u32>, node: &RangeInclusive<u32>) -> Result<Welcome> {
    let protocol_version = *caller.end().min(node.end());
    if caller.contains(&protocol_version) && node.contains(&protocol_version) {
        return Ok(Welcome { protocol_version });
    }
    let older_side = if caller.end() < node.end() { "caller" } else { "node" };
    Err(Error::invalid_argument(format!(
        "the caller speaks protocol versions {caller:?} and the node {node:?}; \
         upgrade the {older_side}"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::CallHeader;
    use crate::testing::check_fixture;
    use crate::trace::RequestId;

    #[test]
    fn highest_common_version_is_chosen() {
        assert_eq!(choose_version(&(2..=4), &(3..=5)), Ok(Welcome { protocol_version: 4 }));
        assert_eq!(choose_version(&(3..=5), &(2..=3)), Ok(Welcome { protocol_version: 3 }));
        for (caller, node, expected) in [(2..=2, 3..=4, "the caller"), (5..=6, 3..=4, "the node")] {
            assert!(choose_version(&caller, &node).unwrap_err().message.ends_with(expected));
        }
    }

    #[test]
    fn envelopes_match_their_fixtures() {
        check_fixture("hello", &Hello::new("token", Some("blobs")));
        let verdicts = (Error::parse("OVERLOADED: full").map(Err).into_iter())
            .chain([Ok(Welcome { protocol_version: 2 })]);
        check_fixture("welcome", &Vec::from_iter(verdicts));
        check_fixture("error_codes", &pinrank_core::ErrorCode::ALL.to_vec());
        let header = CallHeader { method: "ping".into(), request_id: Some(RequestId::generate()) };
        check_fixture("call_header", &header);
    }
}
