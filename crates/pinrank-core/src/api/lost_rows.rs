//! The results of `list_lost_rows` and `discard_lost_rows`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::id_lists::{add_id_type, deserialize_result_ids, serialize_result_ids};
use crate::RowIds;

/// The lost rows of one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "LostRows", transform = super::json_schema::add_id_type_property)]
pub struct LostRows {
    /// The segment's file.
    pub segment: String,
    /// The number of lost rows.
    pub row_count: u64,
    /// Their IDs, ascending. Empty if the segment itself is lost, because only it had them.
    #[serde(serialize_with = "serialize_result_ids", deserialize_with = "deserialize_result_ids")]
    pub ids: RowIds,
    /// The least and the greatest ID that a lost row can have. Empty if the segment is lost and its IDs
    /// are not integers.
    #[serde(serialize_with = "serialize_result_ids", deserialize_with = "deserialize_result_ids")]
    pub id_range: RowIds,
}

add_id_type!(LostRows: ids, id_range);

/// One page of the result of `list_lost_rows`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DiscardedRows {
    /// A version whose rows need no lost file.
    pub version: u64,
    /// The number of rows that the call deleted.
    pub row_count: u64,
}
