//! The failure domain of a node. See journal/zones.md.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

const MAX_NAME_LENGTH: usize = 63;

/// Names a set of nodes that can fail together. A node without a zone fails on its own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Zone(Arc<str>);

impl FromStr for Zone {
    type Err = Error;

    /// Upper case is refused, so that two spellings of one zone cannot count as two zones.
    fn from_str(name: &str) -> Result<Self> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
        if (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_allowed) {
            return Ok(Self(name.into()));
        }
        Err(Error::invalid_argument(format!(
            "zone '{name}' is not 1 to {MAX_NAME_LENGTH} lowercase letters, digits, '-', '_' or '.'"
        )))
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_short_lowercase_names() {
        assert_eq!("us-east-1a".parse::<Zone>().unwrap().to_string(), "us-east-1a");
        for name in ["", "A", "a b", "a,b", &"a".repeat(MAX_NAME_LENGTH + 1)] {
            assert!(name.parse::<Zone>().is_err(), "{name}");
        }
    }
}
