//! The first exchange on a native connection: the protocol version, the token and the service.
//!
//! Both sides send their part as the payload of a frame. Release 0.1.0 (protocol version 1) reads
//! only the frame's `message`, as postcard, and sends no payload. So `message` holds what makes such
//! a peer report the mismatch.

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
    read_welcome(stream).await
}

pub(crate) async fn encode_hello(hello: &Hello) -> io::Result<Vec<u8>> {
    let version_1_hello = (hello.protocol_versions.start(), "", None::<&str>);
    let message = postcard::to_stdvec(&version_1_hello).map_err(io::Error::other)?.into();
    let payload = encode_message(hello).map_err(io::Error::other)?;
    let mut packet = vec![PREFACE];
    Frame { call_id: 0, message, payload }.write(&mut packet).await?;
    Ok(packet)
}

pub(crate) async fn read_welcome(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<Result<Welcome>> {
    let Frame { payload, .. } = Frame::read(reader, MAX_HANDSHAKE_BYTES).await?;
    Ok(match payload.is_empty() {
        true => Err(create_release_error("node", "caller")),
        false => decode_message(&payload).flatten(),
    })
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
    let mut reply = Frame::default();
    let outcome = if payload.is_empty() {
        let error = create_release_error("caller", "node");
        // In version 1, this tuple is `Err` with the code `INVALID_ARGUMENT`.
        let refusal = postcard::to_stdvec(&(1_u8, 0_u8, &error.message));
        reply.message = refusal.map_err(io::Error::other)?.into();
        Err(error)
    } else {
        decode_message(&payload).and_then(|hello: Hello| {
            let welcome = choose_version(&hello.protocol_versions, &PROTOCOL_VERSIONS)?;
            authorize_hello(&hello).map(|()| (hello, welcome))
        })
    };
    let verdict = outcome.as_ref().map(|(_, welcome)| welcome);
    reply.payload = encode_message(&verdict).map_err(io::Error::other)?;
    reply.write(stream).await?;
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

fn create_release_error(older_side: &str, newer_side: &str) -> Error {
    Error::invalid_argument(format!(
        "the {older_side} runs pinrank 0.1.0 (protocol version 1), and the {newer_side} speaks \
         versions {PROTOCOL_VERSIONS:?}; upgrade the {older_side}"
    ))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpStream;

    use super::*;
    use crate::Router;
    use crate::codec::CallHeader;
    use crate::testing::{bind_loopback, check_fixture, create_client, start_server};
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

    #[tokio::test]
    async fn caller_of_release_0_1_0_can_read_its_refusal() {
        let server = start_server(Router::new());
        let mut socket = TcpStream::connect(&server.address).await.unwrap();
        socket.write_u8(PREFACE).await.unwrap();
        let message = b"\x01\x05token\0"[..].into();
        Frame { message, ..Frame::default() }.write(&mut socket).await.unwrap();
        let reply = Frame::read(&mut socket, MAX_HANDSHAKE_BYTES).await.unwrap();
        let verdict: Result<(), (u32, &str)> = postcard::from_bytes(&reply.message).unwrap();
        assert!(verdict.is_err_and(|(code, text)| code == 0 && text.contains("caller runs")));
    }

    #[tokio::test]
    async fn node_of_release_0_1_0_is_reported() {
        let ((listener, address), client) = (bind_loopback(), create_client());
        let refuse_caller = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            let hello = Frame::read(&mut socket, MAX_HANDSHAKE_BYTES).await.unwrap();
            assert_eq!(postcard::from_bytes(&hello.message), Ok((3_u32, "", None::<&str>)));
            let message = b"\x01\0\x02no"[..].into();
            Frame { message, ..Frame::default() }.write(&mut socket).await.unwrap();
        };
        let (outcome, ()) =
            tokio::join!(client.ping(&address, Duration::from_secs(30)), refuse_caller);
        assert!(outcome.unwrap_err().message.contains("the node runs pinrank 0.1.0"));
    }
}
