//! Tables that are related through exports, and the takedowns that outlive a drop.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::TableId;

/// For each table that rows may come from, the version through which its takedowns were applied.
pub type SourceVersions = BTreeMap<TableId, u64>;

/// What the imports of exports have recorded about a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Lineage {
    /// The exported tables, their own sources, and the tables whose takedowns the imports applied.
    pub sources: SourceVersions,
    /// The table's takedowns through this version are all copies of those of `sources`.
    pub copied_version: u64,
}

/// Takedowns of a dropped table that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TakedownGap {
    /// Those through this version may be missing. `None` stands for all versions.
    pub last_version: Option<u64>,
    /// The error.
    pub cause: String,
}

/// A table whose takedowns apply to the import of an export.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RelatedTable {
    /// The name that it has or had.
    pub table: String,
    /// Its ID.
    pub table_id: TableId,
    /// Whether only its takedowns remain.
    pub is_dropped: bool,
    /// Its own sources.
    pub lineage: Lineage,
    /// Set if some of its takedowns cannot be read.
    pub gap: Option<TakedownGap>,
}

impl RelatedTable {
    /// Returns the version through which its takedowns are known from `sources`, or from the other
    /// related `tables`. Applying them again would bar the IDs that were lifted since.
    pub fn get_covered_version(&self, sources: &SourceVersions, tables: &[Self]) -> u64 {
        let knows_originals = self.lineage.sources.iter().all(|(source_id, version)| {
            sources.get(source_id) >= Some(version)
                || tables.iter().any(|other| other.table_id == *source_id)
        });
        let copied_version = if knows_originals { self.lineage.copied_version } else { 0 };
        copied_version.max(sources.get(&self.table_id).copied().unwrap_or(0))
    }
}

/// The result of `list_related_tables`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RelatedTableList {
    /// Ordered by ID.
    pub tables: Vec<RelatedTable>,
}

/// A dropped table whose takedowns are kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DroppedTable {
    /// The name that it had.
    pub table: String,
    /// Its ID.
    pub table_id: TableId,
    /// The time of the drop.
    pub dropped_at: DateTime<Utc>,
    /// The number of barred IDs that can be read.
    pub id_count: u64,
    /// Set if some of its takedowns cannot be read.
    pub gap: Option<TakedownGap>,
}

/// The result of `list_dropped_tables`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DroppedTableList {
    /// Newest first.
    pub tables: Vec<DroppedTable>,
}
