//! The limits that a token carries in its signed text, so that every node applies them at once.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

/// Keeps a token within the 4 KiB of a handshake, and the 8 KiB of gRPC's headers.
const MAX_TABLE_LIST_BYTES: usize = 1500;
const MAX_TTL_SECONDS: u64 = 100 * 365 * 24 * 3600;

/// Restricts a token beyond its role. The default restricts nothing. Tokens and the catalog store
/// it in postcard, so its fields cannot change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenLimits {
    /// The names of the only tables that the token may use.
    pub tables: Option<Vec<String>>,
    /// The wall clock, because the cluster clock stops with the cluster.
    expiry_unix_ms: Option<u64>,
}

impl TokenLimits {
    /// Returns the limits of a token that is created now.
    pub fn new(tables: Option<Vec<String>>, ttl_seconds: Option<u64>) -> Result<Self> {
        if let Some(tables) = &tables {
            let byte_count: usize = tables.iter().map(|name| name.len() + 1).sum();
            if !(1..=MAX_TABLE_LIST_BYTES).contains(&byte_count) {
                return Err(Error::invalid_argument(format!(
                    "tables has {} names of {byte_count} bytes; it must have at least one name, \
                     and at most {MAX_TABLE_LIST_BYTES} bytes",
                    tables.len()
                )));
            }
        }
        if let Some(seconds) = ttl_seconds.filter(|ttl| !(1..=MAX_TTL_SECONDS).contains(ttl)) {
            return Err(Error::invalid_argument(format!(
                "ttl_seconds is {seconds}; it must be from 1 to {MAX_TTL_SECONDS}"
            )));
        }
        let now_ms = UNIX_EPOCH.elapsed().map_err(Error::internal)?.as_millis() as u64;
        Ok(Self { tables, expiry_unix_ms: ttl_seconds.map(|seconds| now_ms + seconds * 1000) })
    }

    /// Returns when the token expires.
    pub fn expires_at(&self) -> Option<SystemTime> {
        self.expiry_unix_ms.map(|time_ms| UNIX_EPOCH + Duration::from_millis(time_ms))
    }

    /// Returns the time until the token expires, which is zero once it has.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        Some(self.expires_at()?.duration_since(SystemTime::now()).unwrap_or_default())
    }

    /// Returns whether the token has expired.
    pub fn is_expired(&self) -> bool {
        self.get_remaining_time() == Some(Duration::ZERO)
    }

    /// Returns whether the token may use the table `name`.
    pub fn includes_table(&self, name: &str) -> bool {
        self.tables.as_ref().is_none_or(|tables| tables.iter().any(|table| table == name))
    }
}
