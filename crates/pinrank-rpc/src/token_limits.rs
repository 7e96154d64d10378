//! The limits that a token carries in its signed text, so that every node applies them at once.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::reference_grant::{ReferenceGrant, normalize_prefix};

/// Keeps a token within the 4 KiB of a handshake, and the 8 KiB of gRPC's headers.
const MAX_LIST_BYTES: usize = 1500;
const MAX_TTL_SECONDS: u64 = 100 * 365 * 24 * 3600;

/// Restricts a token beyond its role. The default restricts nothing. Tokens and the catalog store
/// its first two fields in postcard, so those cannot change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenLimits {
    /// The names of the only tables that the token may use.
    pub tables: Option<Vec<String>>,
    /// The wall clock, because the cluster clock stops with the cluster.
    expiry_unix_ms: Option<u64>,
    /// What a token with `tables` may reference. Each prefix ends with a slash.
    #[serde(skip)]
    pub reference_prefixes: Vec<String>,
}

impl TokenLimits {
    /// Returns the limits of a token that is created now.
    pub fn new(tables: Option<Vec<String>>, ttl_seconds: Option<u64>) -> Result<Self> {
        if let Some(tables) = &tables {
            let byte_count = count_list_bytes(tables.iter());
            if !(1..=MAX_LIST_BYTES).contains(&byte_count) {
                return Err(Error::invalid_argument(format!(
                    "tables has {} names of {byte_count} bytes; it must have at least one name, \
                     and at most {MAX_LIST_BYTES} bytes",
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
        let expiry_unix_ms = ttl_seconds.map(|seconds| now_ms + seconds * 1000);
        Ok(Self { tables, expiry_unix_ms, reference_prefixes: Vec::new() })
    }

    /// Lets a token with a table list reference the objects under `prefixes`.
    pub fn with_reference_prefixes(self, prefixes: &[String]) -> Result<Self> {
        if self.tables.is_none() && !prefixes.is_empty() {
            return Err(Error::invalid_argument(
                "reference_prefixes requires tables: a token for all tables may reference every \
                 object under the nodes' prefixes",
            ));
        }
        let reference_prefixes: Vec<_> =
            prefixes.iter().map(|prefix| normalize_prefix(prefix)).collect::<Result<_>>()?;
        let byte_count = count_list_bytes(self.tables.iter().flatten().chain(&reference_prefixes));
        if byte_count > MAX_LIST_BYTES {
            return Err(Error::invalid_argument(format!(
                "tables and reference_prefixes have {byte_count} bytes; the limit is \
                 {MAX_LIST_BYTES}"
            )));
        }
        Ok(Self { reference_prefixes, ..self })
    }

    /// Returns the objects that the token's writes may reference.
    pub fn get_reference_grant(&self) -> ReferenceGrant {
        match self.tables {
            Some(_) => ReferenceGrant::Prefixes(self.reference_prefixes.clone()),
            None => ReferenceGrant::All,
        }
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

fn count_list_bytes<'a>(items: impl Iterator<Item = &'a String>) -> usize {
    items.map(|item| item.len() + 1).sum()
}
