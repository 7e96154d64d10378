//! SQL predicates over the narrow columns of a table.

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;

use crate::{Result, TableSchema};

/// A parsed and type-checked `where` expression.
#[derive(Clone, Debug)]
pub struct Predicate {}

#[allow(unused)]
impl Predicate {
    /// Parses `text` and checks it against `schema`.
    pub fn parse(text: &str, schema: &TableSchema) -> Result<Self> {
        todo!()
    }
    /// Returns the rows of `batch` (all columns, stored form) for which the predicate is true.
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        todo!()
    }
}
