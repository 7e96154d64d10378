//! The results of Flight actions and of `DoPut`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Role, TableDisplay};
use crate::{CommitId, IdType, LeaseId, Metric, TableId, TokenId};

/// The result of an action that returns nothing: `{}`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Empty {}

/// Which versions a table retains, besides those that are leased or tagged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Retention {
    /// The number of newest versions to retain.
    pub versions: u64,
    /// How long to retain a superseded version.
    pub seconds: u64,
}

impl Default for Retention {
    fn default() -> Self {
        Self { versions: 6, seconds: 3600 }
    }
}

/// A lease and the snapshot that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PinnedSnapshot {
    /// The lease.
    pub lease: LeaseId,
    /// The table's name.
    pub table: String,
    /// The table's ID.
    pub table_id: TableId,
    /// The leased version.
    pub version: u64,
    /// The commit that created it. A coordinator of release 0.3.0 omits it.
    #[serde(default)]
    pub commit_id: Option<CommitId>,
    /// How long the lease lasts without renewal.
    pub ttl_seconds: u64,
}

/// A live lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LeaseInfo {
    /// The lease.
    pub lease: LeaseId,
    /// The leased version.
    pub version: u64,
    /// How long the lease lasts without renewal.
    pub ttl_seconds: u64,
    /// The time since the lease was granted.
    pub age_seconds: u64,
    /// The age at which it ends even if it is renewed.
    pub max_age_seconds: Option<u64>,
    /// The token whose request created it.
    pub token_id: Option<TokenId>,
}

/// A retained version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VersionInfo {
    /// The version.
    pub version: u64,
    /// The commit that created it.
    pub commit_id: CommitId,
    /// The committer's wall-clock time. Informational only.
    pub committed_at: chrono::DateTime<chrono::Utc>,
    /// The number of live rows.
    pub row_count: u64,
}

/// A named version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TagInfo {
    /// The tag's name.
    pub tag: String,
    /// The version that it names.
    pub version: u64,
}

/// A column's name and type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ColumnDefinition {
    /// The column's name.
    pub name: String,
    /// The Arrow type, such as `Utf8` or `List(Int64)`.
    #[serde(rename = "type")]
    pub data_type: String,
}

/// One version of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TableDescription {
    /// The table's name.
    pub table: String,
    /// The table's ID.
    pub table_id: TableId,
    /// The version described.
    pub version: u64,
    /// The commit that created it.
    pub commit_id: CommitId,
    /// The number of live rows.
    pub row_count: u64,
    /// The number of deleted or replaced rows that segments still store.
    pub deleted_row_count: u64,
    /// The number of segments.
    pub segment_count: usize,
    /// The ID column.
    pub id_column: String,
    /// The type of the IDs.
    #[serde(default)]
    pub id_type: IdType,
    /// The default vector column.
    pub vector_column: String,
    /// Its vector length.
    pub dimension: usize,
    /// Its similarity measure.
    pub metric: Metric,
    /// All vector columns, the default one included.
    #[serde(default)]
    pub vector_columns: Vec<VectorColumnDefinition>,
    /// The columns stored in packs.
    pub blob_columns: Vec<String>,
    /// Those of `blob_columns` that hold references to objects outside the cluster.
    #[serde(default)]
    pub reference_columns: Vec<String>,
    /// All columns.
    pub columns: Vec<ColumnDefinition>,
    /// The table's present retention rule.
    pub retention: Retention,
    /// The parts of the table's present declaration that fit this version's columns.
    #[serde(default)]
    pub display: TableDisplay,
    /// The fields of that declaration that `display` omits, such as `rights_column`.
    #[serde(default)]
    pub omitted_display_fields: Vec<String>,
    /// Every `restore_version` before this version, oldest first.
    #[serde(default)]
    pub restores: Vec<RestoreInfo>,
}

impl TableDescription {
    /// Returns whether a restore has undone the writes of `version`.
    pub fn is_rolled_back(&self, version: u64) -> bool {
        let mut ancestor_version = self.version;
        for restore in self.restores.iter().rev() {
            // A later restore may have returned to a version that precedes this one.
            if version <= restore.from_version && restore.from_version < ancestor_version {
                ancestor_version = restore.to_version;
            }
        }
        version > ancestor_version
    }
}

/// A `restore_version`. It is known even after its versions have expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RestoreInfo {
    /// The version that was the newest.
    pub from_version: u64,
    /// The version whose rows were restored.
    pub to_version: u64,
}

/// A column that can be searched.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct VectorColumnDefinition {
    /// The column's name.
    pub name: String,
    /// The number of components in a vector.
    pub dimension: usize,
    /// The similarity measure.
    #[serde(default)]
    pub metric: Metric,
}

/// The outcome of a compaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Compacted {
    /// A version that includes the compaction.
    pub version: u64,
}

/// The outcome of a garbage collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GarbageReport {
    /// The number of files deleted since the table's previous report, counting all replicas once.
    pub deleted_file_count: u64,
    /// The total length of those files.
    pub deleted_bytes: u64,
    /// Each lease, tag, retained version or offline node that keeps superseded data on a disk.
    pub blockers: Vec<String>,
}

/// An access token, without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenInfo {
    /// The token's ID.
    pub token_id: TokenId,
    /// What it may do.
    pub role: Role,
    /// Its description.
    pub name: String,
    /// The only tables that it may use, or `None` for all.
    pub tables: Option<Vec<String>>,
    /// The prefixes of the objects that it may reference, if it has `tables`.
    #[serde(default)]
    pub reference_prefixes: Vec<String>,
    /// When it expires.
    pub expires_at: Option<chrono::DateTime<chrono::Utc>>,
}

/// A new access token. The cluster does not store `token`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CreatedToken {
    /// The token's ID.
    pub token_id: TokenId,
    /// The bearer token.
    pub token: String,
}

macro_rules! define_list {
    ($name:ident, $field:ident: $item:ty) => {
        #[doc = concat!("The result of `list_", stringify!($field), "`.")]
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
        pub struct $name {
            #[doc = concat!("The ", stringify!($field), ".")]
            pub $field: Vec<$item>,
        }
    };
}

define_list!(ImportRecordList, request_ids: String);
define_list!(LeaseList, leases: LeaseInfo);
define_list!(TableList, tables: String);
define_list!(TagList, tags: TagInfo);
define_list!(TokenList, tokens: TokenInfo);
define_list!(VersionList, versions: VersionInfo);
