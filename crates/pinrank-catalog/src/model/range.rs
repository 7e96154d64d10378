//! Keys, key ranges and reads.

use bytes::Bytes;
use pinrank_core::{Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{decode_record, decode_value};

/// The catalog's logical clock. It starts at 1, and each transaction that changes a key adds 1.
pub type Revision = i64;

/// Identifies a catalog lease. Keys attached to a lease are deleted when it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CatalogLeaseId(pub i64);

/// A key with its value and metadata.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyValue {
    /// The full key.
    pub key: String,
    /// The value, or empty if the read was `keys_only`.
    pub value: Bytes,
    /// The revision that created the key.
    pub create_revision: Revision,
    /// The revision that last wrote the key.
    pub mod_revision: Revision,
    /// The lease that the key is attached to.
    pub lease: Option<CatalogLeaseId>,
}

impl KeyValue {
    /// Decodes a value written by [`encode_value`](crate::encode_value).
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T> {
        decode_value(&self.value).map_err(|error| self.add_context(error))
    }

    /// Decodes a value that [`encode_record`](crate::encode_record) encoded.
    pub fn decode_record<T: DeserializeOwned>(&self) -> Result<T> {
        decode_record(&self.value).map_err(|error| self.add_context(error))
    }

    fn add_context(&self, error: Error) -> Error {
        error.with_context(format_args!("catalog key '{}'", self.key))
    }
}

/// The keys from `start` (inclusive) to `end` (exclusive), in byte order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRange {
    /// The first key.
    pub start: String,
    /// The first key after the range.
    pub end: String,
}

impl KeyRange {
    /// Covers `start..end`.
    pub fn new(start: impl Into<String>, end: impl Into<String>) -> Self {
        Self { start: start.into(), end: end.into() }
    }

    /// Covers exactly `key`.
    pub fn key(key: impl Into<String>) -> Self {
        let start = key.into();
        Self { end: format!("{start}\0"), start }
    }

    /// Covers the keys that start with `prefix` and do not continue with U+10FFFF.
    pub fn prefix(prefix: impl Into<String>) -> Self {
        let start = prefix.into();
        Self { end: format!("{start}{}", char::MAX), start }
    }

    /// Returns whether the range covers `key`.
    pub fn contains(&self, key: &str) -> bool {
        self.start.as_str() <= key && key < self.end.as_str()
    }
}

/// A read of a key range, in ascending key order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeQuery {
    /// The keys to read.
    pub range: KeyRange,
    /// The revision to read at, or `None` for the latest. Only recent revisions are retained.
    pub revision: Option<Revision>,
    /// The maximum number of entries. `Some(0)` only counts the keys.
    pub limit: Option<usize>,
    /// Whether to omit the values.
    pub keys_only: bool,
}

impl RangeQuery {
    /// Reads every key and value in `range` at the latest revision.
    pub fn new(range: KeyRange) -> Self {
        Self { range, revision: None, limit: None, keys_only: false }
    }

    /// Reads at `revision`.
    pub fn with_revision(self, revision: Revision) -> Self {
        Self { revision: Some(revision), ..self }
    }

    /// Returns only the first `limit` entries.
    pub fn with_limit(self, limit: usize) -> Self {
        Self { limit: Some(limit), ..self }
    }

    /// Omits the values.
    pub fn with_keys_only(self) -> Self {
        Self { keys_only: true, ..self }
    }
}

/// The result of a [`RangeQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeResult {
    /// The revision that was read.
    pub revision: Revision,
    /// The entries, in key order.
    pub entries: Vec<KeyValue>,
    /// The number of keys in the range, regardless of the limit.
    pub key_count: u64,
}
