//! The schema of a table, and the conversion of user batches to it.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use serde::{Deserialize, Serialize};

use crate::{Metric, Result};

/// The largest number of components in a vector.
pub const MAX_DIMENSION: usize = 4096;

/// The columns of a table and their roles. Columns are only appended, so indexes are stable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSchema {}

#[allow(unused)]
impl TableSchema {
    /// Validates a user's schema. `dimension` is required unless the vector is a fixed-size list.
    pub fn new(
        schema: &Schema,
        id_column: &str,
        vector_column: &str,
        dimension: Option<usize>,
        metric: Metric,
        blob_columns: &[String],
    ) -> Result<Self> {
        todo!()
    }
    /// Returns the length of the first vector in `batch`, if it has one.
    pub fn infer_dimension(batch: &RecordBatch, vector_column: &str) -> Option<usize> {
        todo!()
    }
    /// Returns the user-facing schema: `Int64` ID, `FixedSizeList<Float32>` vector, `LargeBinary` blobs.
    pub fn arrow_schema(&self) -> &SchemaRef {
        todo!()
    }
    /// Returns the schema of segments, in which blob columns hold `FixedSizeBinary(32)` handles.
    pub fn stored_schema(&self) -> &SchemaRef {
        todo!()
    }
    /// Returns the index of the ID column.
    pub fn id_column(&self) -> usize {
        todo!()
    }
    /// Returns the index of the vector column.
    pub fn vector_column(&self) -> usize {
        todo!()
    }
    /// Returns the indexes of the blob columns, ascending.
    pub fn blob_columns(&self) -> &[usize] {
        todo!()
    }
    /// Returns the number of components in a vector.
    pub fn dimension(&self) -> usize {
        todo!()
    }
    /// Returns the similarity measure.
    pub fn metric(&self) -> Metric {
        todo!()
    }
    /// Returns the index of the column called `name`.
    pub fn find_column(&self, name: &str) -> Result<usize> {
        todo!()
    }
    /// Resolves the `columns` of a request to indexes, the ID column first.
    pub fn select_columns(&self, names: Option<&[String]>) -> Result<Vec<usize>> {
        todo!()
    }
    /// Checks the length and the components of a query vector.
    pub fn validate_query(&self, vector: &[f32]) -> Result<()> {
        todo!()
    }
    /// Converts a user's batch to [`Self::arrow_schema`]. Errors number rows from `first_row_index`.
    pub fn normalize_batch(
        &self,
        batch: &RecordBatch,
        first_row_index: usize,
    ) -> Result<RecordBatch> {
        todo!()
    }
    /// Sorts `ids`, and refuses a repeated one.
    pub fn sort_unique_ids(&self, ids: &[i64], first_row_index: usize) -> Result<Vec<i64>> {
        todo!()
    }
    /// Returns this schema with nullable `fields` appended.
    pub fn add_columns(&self, fields: &[Field]) -> Result<Self> {
        todo!()
    }
}
