//! A named pandas index of evenly spaced integers. pandas saves it as metadata, not as a column.
//!
//! The metadata survives when pyarrow sorts, filters or splits a table, so it determines no row's value.

use serde_json::Value;

pub(super) const METADATA_KEY: &str = "pandas";

/// Returns `None` if `metadata` describes another kind of index, or one without a name.
pub(super) fn parse_name(metadata: &str) -> Option<String> {
    Some(metadata.parse::<Value>().ok()?.pointer("/index_columns/0/name")?.as_str()?.to_owned())
}
