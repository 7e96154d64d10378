//! The encoding of catalog values: one format version byte, then postcard or a record.
//!
//! Postcard is positional, so its layouts cannot change. Every new kind of value is a record.

use std::fmt::Display;

use bytes::Bytes;
use pinrank_core::{Error, Result};
use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const FORMAT_VERSION: u8 = 1;
/// Differs from the version of every postcard layout, so that a key can change to a record.
const RECORD_FORMAT_VERSION: u8 = 16;

/// Encodes the struct `record` as a format version byte followed by MessagePack with named fields.
///
/// A reader skips unknown fields. So a record may gain a field that has a default, if earlier
/// releases are correct without it, and otherwise only at a new format level.
pub fn encode_record<T: Serialize>(record: &T) -> Bytes {
    let mut bytes = vec![RECORD_FORMAT_VERSION];
    rmp_serde::encode::write_named(&mut bytes, record).expect("records are serializable");
    bytes.into()
}

/// Returns whether `bytes` are the output of [`encode_record`].
pub fn is_record(bytes: &[u8]) -> bool {
    bytes.first() == Some(&RECORD_FORMAT_VERSION)
}

/// Decodes the output of [`encode_record`].
pub fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    rmp_serde::from_slice(strip_version(RECORD_FORMAT_VERSION, bytes)?).map_err(convert_error)
}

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
    postcard::from_bytes(strip_version(format_version, bytes)?).map_err(convert_error)
}

/// A record as the last field of a postcard layout that release 0.2.0 reads without that field.
///
/// Postcard ignores trailing bytes, so that release still decodes the value. The record of a value
/// that it wrote or rewrote is `T::default()`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trailer<T>(pub T);

impl<T: Serialize> Serialize for Trailer<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode_record(&self.0))
    }
}

impl<'de, T: DeserializeOwned + Default> Deserialize<'de> for Trailer<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // Only the end of the input fails here: a value's checksum has excluded damage.
        let Ok(bytes) = <&[u8]>::deserialize(deserializer) else { return Ok(Self::default()) };
        decode_record(bytes).map(Self).map_err(D::Error::custom)
    }
}

fn convert_error(error: impl Display) -> Error {
    Error::data_corrupted(format!("cannot decode value: {error}"))
}

fn strip_version(format_version: u8, bytes: &[u8]) -> Result<&[u8]> {
    match bytes {
        [version, body @ ..] if *version == format_version => Ok(body),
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
    fn record_may_gain_a_field() {
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct OldRecord {
            count: u32,
        }
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct NewRecord {
            zone: Option<String>,
            count: u32,
        }
        let new_bytes = encode_record(&NewRecord { zone: Some("a".into()), count: 7 });
        assert_eq!(decode_record(&new_bytes), Ok(OldRecord { count: 7 }));
        let old_bytes = encode_record(&OldRecord { count: 7 });
        assert_eq!(decode_record(&old_bytes), Ok(NewRecord { zone: None, count: 7 }));
        assert!(is_record(&old_bytes) && !is_record(&encode_value(&7u32)));
        assert!(decode_record::<OldRecord>(&encode_value(&7u32)).is_err());
    }

    #[test]
    fn trailer_is_optional_for_readers_and_writers() {
        let extended_bytes = encode_value(&(7u64, Trailer(Some(8u32))));
        assert_eq!(decode_value(&extended_bytes), Ok((7u64, Trailer(Some(8u32)))));
        assert_eq!(decode_value(&extended_bytes), Ok(7u64));
        assert_eq!(decode_value(&encode_value(&7u64)), Ok((7u64, Trailer(None::<u32>))));
    }

    #[test]
    fn round_trips_and_rejects_other_versions() {
        assert_eq!(decode_value(&encode_value(&(7u64, true))), Ok((7u64, true)));
        assert!(decode_value::<u64>(&[2, 7]).unwrap_err().message.contains("format version 2"));
        assert!(decode_value::<u64>(&[FORMAT_VERSION]).is_err());
        assert!(decode_value::<u64>(&[]).is_err());
    }
}
