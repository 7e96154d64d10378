//! A named pandas index of evenly spaced integers. pandas saves it as metadata, not as a column.

use serde::Deserialize;
use serde_json::Value;

pub(super) const METADATA_KEY: &str = "pandas";

#[derive(Clone, Deserialize)]
pub struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// Returns `None` if `metadata` describes another kind of index, or one without a name.
    pub(super) fn parse_metadata(metadata: &str) -> Option<Self> {
        Self::deserialize(metadata.parse::<Value>().ok()?.pointer("/index_columns/0")?).ok()
    }

    /// The metadata survives when pyarrow filters or splits a table, and is then outdated.
    pub fn has_length(&self, row_count: u64) -> bool {
        self.step != 0
            && self.stop.abs_diff(self.start).div_ceil(self.step.unsigned_abs()) == row_count
    }

    pub fn get_value(&self, row: u64) -> i64 {
        self.start.wrapping_add(self.step.wrapping_mul(row as i64))
    }
}
