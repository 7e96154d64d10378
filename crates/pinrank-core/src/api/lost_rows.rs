//! The results of `list_lost_rows` and `discard_lost_rows`.

use serde::{Deserialize, Serialize};

use super::encoding::{deserialize_ids, serialize_ids};

/// The lost rows of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRows {
    /// The segment's file.
    pub segment: String,
    /// The number of lost rows.
    pub row_count: u64,
    /// Their IDs, ascending. Empty if the segment itself is lost, because only it had them.
    #[serde(serialize_with = "serialize_ids", deserialize_with = "deserialize_ids")]
    pub ids: Vec<i64>,
    /// The least and the greatest ID that a lost row can have.
    #[serde(serialize_with = "serialize_ids", deserialize_with = "deserialize_ids")]
    pub id_range: Vec<i64>,
}

/// One page of the result of `list_lost_rows`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRowList {
    /// The version that this page describes.
    pub version: u64,
    /// The number of rows in `segments`.
    pub row_count: u64,
    /// The segments with lost rows.
    pub segments: Vec<LostRows>,
    /// Requests the next page. Absent on the last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_page_token: Option<String>,
}

/// The result of `discard_lost_rows`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardedRows {
    /// A version whose rows need no lost file.
    pub version: u64,
    /// The number of rows that the call deleted.
    pub row_count: u64,
}
