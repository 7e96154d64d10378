//! Random identifiers. None is ever reused, so a stale cache can miss but cannot be wrong.

use serde::{Deserialize, Serialize};

/// Defines an identifier that is hexadecimal in text and raw bytes in binary encodings.
macro_rules! define_id {
    ($(#[$doc:meta])* $name:ident, $byte_count:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $byte_count]);

        impl $name {
            /// Draws a new identifier from the operating system. A generator in this process would
            /// give equal ones to its forked children, and to clones of its machine.
            pub fn generate() -> Self {
                Self(rand::Rng::random(&mut rand::TryRngCore::unwrap_err(rand::rngs::OsRng)))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::Error;

            fn from_str(text: &str) -> crate::Result<Self> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| {
                    crate::Error::invalid_argument(format!(
                        "{} '{text:.64}' is not {} hexadecimal digits",
                        stringify!($name),
                        2 * $byte_count
                    ))
                })
            }
        }

        impl schemars::JsonSchema for $name {
            fn schema_name() -> std::borrow::Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
                let pattern = format!("^[0-9a-fA-F]{{{}}}$", 2 * $byte_count);
                schemars::json_schema!({"type": "string", "pattern": pattern})
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                self.0.serialize(serializer)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if !deserializer.is_human_readable() {
                    return serde::Deserialize::deserialize(deserializer).map(Self);
                }
                let text = String::deserialize(deserializer)?;
                text.parse().map_err(|error: crate::Error| serde::de::Error::custom(error.message))
            }
        }
    };
}
pub(crate) use define_id;

define_id!(
    /// Identifies a cluster. Its catalog, data directories and store all carry it.
    ClusterId, 16
);
define_id!(
    /// Identifies one incarnation of a data directory: an empty disk is a new node.
    NodeId, 16
);
define_id!(
    /// Identifies a table. A table that is dropped and created again has a new ID.
    TableId, 16
);
define_id!(
    /// Identifies a commit, so that two histories with equal version numbers are never mixed.
    CommitId, 16
);
define_id!(
    /// Identifies a lease on a snapshot.
    LeaseId, 16
);
define_id!(
    /// Identifies an open read on one coordinator.
    CursorId, 16
);
define_id!(
    /// Identifies an access token without revealing it.
    TokenId, 8
);
define_id!(
    /// Identifies the files that one writer uploads before a commit.
    UploadId, 12
);

/// Names exactly one state of one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The table.
    pub table_id: TableId,
    /// The version, from 1.
    pub version: u64,
    /// The commit that created `version`.
    pub commit_id: CommitId,
}
