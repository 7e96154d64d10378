//! The result of a write.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::id_lists::{
    add_id_type, deserialize_result_ids, serialize_result_ids, truncate_listed_ids,
};
use crate::RowIds;

/// Confirms that a write is durable and visible.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "Acknowledgment", transform = super::json_schema::add_id_type_property)]
pub struct Acknowledgment {
    /// The first version that includes the write.
    pub version: u64,
    /// The order of the write among those that share `version`.
    pub sequence: u32,
    /// The number of rows affected.
    pub row_count: u64,
    /// The number of a merge's IDs that have no row and are not barred.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub absent_count: u64,
    /// The smallest of those IDs, ascending.
    #[serde(default, skip_serializing_if = "RowIds::is_empty")]
    #[serde(serialize_with = "serialize_result_ids", deserialize_with = "deserialize_result_ids")]
    pub absent_ids: RowIds,
    /// The number of rows that were not written, because their IDs are taken down.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub barred_count: u64,
    /// The smallest of those IDs, ascending.
    #[serde(default, skip_serializing_if = "RowIds::is_empty")]
    #[serde(serialize_with = "serialize_result_ids", deserialize_with = "deserialize_result_ids")]
    pub barred_ids: RowIds,
}

add_id_type!(Acknowledgment: absent_ids, barred_ids);

impl Acknowledgment {
    /// Counts and lists the barred `ids`, which are ascending.
    pub fn set_barred_ids(&mut self, ids: &RowIds) {
        self.barred_count = ids.len() as u64;
        self.barred_ids = truncate_listed_ids(ids);
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// Barred IDs that one takedown barred.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(remote = "Self")]
#[schemars(rename = "TakedownInfo", transform = super::json_schema::add_id_type_property)]
pub struct TakedownInfo {
    /// The first version that bars them.
    pub version: u64,
    /// The reason that the takedown gave.
    pub reason: String,
    /// The IDs, ascending.
    #[serde(serialize_with = "serialize_result_ids", deserialize_with = "deserialize_result_ids")]
    pub ids: RowIds,
}

add_id_type!(TakedownInfo: ids);

/// The result of `list_takedowns`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TakedownList {
    /// The number of barred IDs that the request selects, in all pages together.
    pub id_count: u64,
    /// Newest first. A page has at most [`super::MAX_LISTED_IDS`] IDs, so a takedown can span several.
    pub takedowns: Vec<TakedownInfo>,
    /// Requests the next page. The last page has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_page_token: Option<String>,
}
