//! The encoding of native messages: MessagePack with named fields. See journal/native-protocol.md.
//!
//! Nodes and clients upgrade one at a time, so a released message may change only like this:
//!
//! - A struct gains a field that is an `Option` or has `#[serde(default)]`. Older peers skip it.
//! - If skipping the field could change an answer, the struct has `deny_unknown_fields` and the
//!   field has `skip_serializing_if`. An older peer then refuses only the requests that use it.
//! - A method is added. An older node answers it with `UNAVAILABLE`.
//!
//! A node may send a new enum variant to other nodes from the next format level on. Clients have no
//! level, so any other change, and a new variant in a reply to a client, needs a new protocol version.

use std::borrow::Cow;

use bytes::Bytes;
use pinrank_core::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Request;
use crate::trace::{RequestId, get_request_id};

/// Fits most messages without a reallocation.
const INITIAL_BUFFER_BYTES: usize = 1024;
/// Bounds the stack that skipping an unknown field can take.
const MAX_NESTING_DEPTH: usize = 64;

/// Precedes the body of a call.
#[derive(Serialize, Deserialize)]
pub(crate) struct CallHeader {
    pub method: Cow<'static, str>,
    /// The user's request that the call serves.
    pub request_id: Option<RequestId>,
}

/// Returns the wire form of `message`.
pub fn encode_message(message: &impl Serialize) -> Result<Bytes> {
    append_message(Vec::with_capacity(INITIAL_BUFFER_BYTES), message).map(Bytes::from)
}

/// Parses the output of [`encode_message`].
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    T::deserialize(&mut deserializer).map_err(create_decoding_error::<T>)
}

pub(crate) fn encode_call<R: Request>(request: &R) -> Result<Bytes> {
    let header = CallHeader { method: R::METHOD.into(), request_id: get_request_id() };
    let buffer = append_message(Vec::with_capacity(INITIAL_BUFFER_BYTES), &header)?;
    append_message(buffer, request).map(Bytes::from)
}

/// Returns the header of a call, and its encoded body.
pub(crate) fn decode_call_header(mut message: &[u8]) -> Result<(CallHeader, &[u8])> {
    let mut deserializer = rmp_serde::Deserializer::new(&mut message);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    let header = CallHeader::deserialize(&mut deserializer);
    Ok((header.map_err(create_decoding_error::<CallHeader>)?, message))
}

pub(crate) fn encode_error(error: Error) -> Bytes {
    encode_message(&Err::<(), _>(error)).expect("an error consists of a code and a string")
}

fn append_message(mut buffer: Vec<u8>, message: &impl Serialize) -> Result<Vec<u8>> {
    rmp_serde::encode::write_named(&mut buffer, message)
        .map_err(|error| Error::internal(format!("cannot encode a message: {error}")))?;
    Ok(buffer)
}

/// The cause can quote the input, so its length is limited.
fn create_decoding_error<T>(cause: rmp_serde::decode::Error) -> Error {
    let (type_name, cause) = (std::any::type_name::<T>(), cause.to_string());
    Error::invalid_argument(format!("cannot decode {type_name}: {cause:.500}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct OldMessage {
        count: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct NewMessage {
        names: Option<Vec<String>>,
        count: u32,
    }

    #[test]
    fn added_field_is_skipped_by_old_peers_and_absent_for_new_ones() {
        let new = NewMessage { names: Some(vec!["a".into()]), count: 7 };
        assert_eq!(decode_message(&encode_message(&new).unwrap()), Ok(OldMessage { count: 7 }));
        let old = encode_message(&OldMessage { count: 7 }).unwrap();
        assert_eq!(decode_message(&old), Ok(NewMessage { names: None, count: 7 }));
    }

    #[test]
    fn deeply_nested_field_is_refused() {
        let message = [&b"\x81\xa1x"[..], &[0x91; 1 << 20], b"\0"].concat();
        assert!(decode_message::<OldMessage>(&message).unwrap_err().message.contains("depth"));
        assert!(decode_call_header(&message).is_err_and(|error| error.message.contains("depth")));
    }
}
