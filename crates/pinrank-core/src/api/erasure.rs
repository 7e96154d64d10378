//! The status of an erasure.

use chrono::{DateTime, Utc};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::TableId;

/// What an erasure is doing. It passes through the states in this order, but a restore of an older
/// version returns it from `Expiring` to `Purging`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum ErasureState {
    /// The files that hold deleted rows are being rewritten.
    Purging,
    /// The versions from before the purge are being expired and collected.
    Expiring,
    /// Their files are being deleted from disks and caches.
    Deleting,
    /// No file or cache of the cluster holds data of the rows.
    Finished,
}

/// An erasure. The catalog stores this struct, so a change needs a new format version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErasureStatus {
    /// Identifies it among the erasures of tables with this name.
    pub erasure_id: String,
    /// The table's name.
    pub table: String,
    /// The table's ID.
    pub table_id: TableId,
    /// The first version that includes its takedown.
    pub version: u64,
    /// The order of the takedown among the writes that share `version`.
    pub sequence: u32,
    /// The number of rows that the takedown deleted. Older rows with its IDs are erased too.
    pub row_count: u64,
    /// The number of distinct IDs.
    pub id_count: u64,
    /// The BLAKE3 hash, in hexadecimal, of those IDs as ascending little-endian `int64` values.
    pub ids_digest: String,
    /// What it is doing.
    pub state: ErasureState,
    /// What kept it in `state` at its last attempt.
    pub blockers: Vec<String>,
    /// The wall-clock time of its start.
    pub started_at: DateTime<Utc>,
    /// The wall-clock time at which it became `Finished`.
    pub finished_at: Option<DateTime<Utc>>,
}

/// The result of `list_erasures`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ErasureList {
    /// The unfinished erasures and then the finished ones, each newest first.
    pub erasures: Vec<ErasureStatus>,
}
