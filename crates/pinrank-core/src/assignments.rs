//! The new column values of an update.

use arrow::array::RecordBatch;
use serde_json::{Map, Value};

use crate::{Result, TableSchema};

/// The validated `values` of an update.
#[derive(Clone, Debug)]
pub struct Assignments {}

#[allow(unused)]
impl Assignments {
    /// Converts a map from column name to JSON value.
    pub fn parse(values: &Map<String, Value>, schema: &TableSchema) -> Result<Self> {
        todo!()
    }
    /// Returns `batch` (all columns, stored form) with the assigned columns replaced.
    pub fn apply(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        todo!()
    }
}
