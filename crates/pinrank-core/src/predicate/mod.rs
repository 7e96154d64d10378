//! SQL predicates over the columns of a table.

mod binder;
mod column;
mod comparison;
mod expression;
mod matcher;
mod parser;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;

use self::expression::Expression;
use crate::{Result, TableSchema};

/// A parsed and type-checked `where` expression.
#[derive(Clone, Debug)]
pub struct Predicate {
    expression: Arc<Expression>,
    columns: Arc<[usize]>,
}

impl Predicate {
    /// Parses `text` and checks it against `schema`. Every error in `text` is reported here, as
    /// `INVALID_ARGUMENT`, and none depends on the rows.
    pub fn parse(text: &str, schema: &TableSchema) -> Result<Self> {
        let (expression, columns) =
            parser::parse_predicate(text, schema).map_err(|error| error.with_context("where"))?;
        Ok(Self { expression: Arc::new(expression), columns: columns.into_iter().collect() })
    }

    /// Returns the indexes of the columns that the predicate reads, ascending.
    pub fn columns(&self) -> &[usize] {
        &self.columns
    }

    /// Returns the rows of `batch` (stored form) for which the predicate is true. `batch` has the
    /// first columns of the table, and any later ones count as null.
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        Ok(self.expression.evaluate(batch)?.is_true)
    }
}
