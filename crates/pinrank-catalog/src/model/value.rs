//! The encoding of catalog values: one format version byte, then postcard.

use bytes::Bytes;
use pinrank_core::{Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FORMAT_VERSION: u8 = 1;

/// Encodes `value` as a format version byte followed by postcard.
///
/// # Panics
///
/// Panics if `T` needs a self-describing format, as `#[serde(flatten)]` does.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Bytes {
    encode_versioned_value(FORMAT_VERSION, value)
}

/// Like [`encode_value`], for a type whose layout has changed. Its reader selects the layout by the
/// first byte.
pub fn encode_versioned_value<T: Serialize + ?Sized>(format_version: u8, value: &T) -> Bytes {
    postcard::to_extend(value, vec![format_version])
        .expect("catalog value types are serializable with postcard")
        .into()
}

/// Decodes the output of [`encode_value`].
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode_versioned_value(FORMAT_VERSION, bytes)
}

/// Decodes the output of [`encode_versioned_value`].
pub fn decode_versioned_value<T: DeserializeOwned>(format_version: u8, bytes: &[u8]) -> Result<T> {
    match bytes {
        [version, body @ ..] if *version == format_version => postcard::from_bytes(body)
            .map_err(|error| Error::data_corrupted(format!("cannot decode value: {error}"))),
        [version, ..] => Err(Error::data_corrupted(format!(
            "value has format version {version}; this build reads version {format_version}"
        ))),
        [] => Err(Error::data_corrupted("value is empty")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_and_rejects_other_versions() {
        assert_eq!(decode_value(&encode_value(&(7u64, true))), Ok((7u64, true)));
        assert!(decode_value::<u64>(&[2, 7]).unwrap_err().message.contains("format version 2"));
        assert!(decode_value::<u64>(&[FORMAT_VERSION]).is_err());
        assert!(decode_value::<u64>(&[]).is_err());
    }
}
