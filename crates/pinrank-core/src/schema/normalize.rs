//! The validation of written rows.

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{Int64Type, Schema};

use super::cast::{ValueError, cast_to_field};
use super::types::{create_type_error, get_decoded_type};
use super::validate_names;
use crate::{Error, MAX_BLOB_BYTES, Result, TableSchema};

impl TableSchema {
    /// Converts a user's batch to [`Self::arrow_schema`], or refuses it with `INVALID_ARGUMENT`.
    /// Errors number the rows from `first_row_index`.
    pub fn normalize_batch(
        &self,
        batch: &RecordBatch,
        first_row_index: usize,
    ) -> Result<RecordBatch> {
        let source_indexes = self.match_columns(batch.schema_ref())?;
        if batch.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(self.arrow_schema.clone()));
        }
        let columns = source_indexes.into_iter().enumerate().map(|(index, source_index)| {
            self.normalize_column(index, batch.column(source_index))
                .map_err(|error| self.locate_error(error, index, first_row_index))
        });
        let columns = columns.collect::<Result<Vec<_>>>()?;
        self.sort_unique_ids(
            columns[self.id_column].as_primitive::<Int64Type>().values(),
            first_row_index,
        )?;
        Ok(RecordBatch::try_new(self.arrow_schema.clone(), columns)?)
    }

    /// Sorts the `ids` of consecutive rows from `first_row_index`, and refuses a repeated one.
    pub fn sort_unique_ids(&self, ids: &[i64], first_row_index: usize) -> Result<Vec<i64>> {
        let mut sorted_ids = ids.to_vec();
        sorted_ids.sort_unstable();
        let Some(&[id, _]) = sorted_ids.windows(2).find(|pair| pair[0] == pair[1]) else {
            return Ok(sorted_ids);
        };
        let rows = Vec::from_iter((0..ids.len()).filter(|&row| ids[row] == id).take(2));
        let reason =
            format!("ID {id} is repeated (a duplicate of row {})", first_row_index + rows[0]);
        Err(self.locate_error(ValueError::at_row(rows[1], reason), self.id_column, first_row_index))
    }

    /// Returns the index in `source` of each column of the table.
    fn match_columns(&self, source: &Schema) -> Result<Vec<usize>> {
        validate_names(source.fields())?;
        let mut source_indexes = vec![None; self.arrow_schema.fields().len()];
        for (source_index, field) in source.fields().iter().enumerate() {
            source_indexes[self.find_column(field.name())?] = Some(source_index);
        }
        let columns = source_indexes.into_iter().zip(self.arrow_schema.fields());
        columns
            .map(|(source_index, field)| {
                source_index.ok_or_else(|| {
                    Error::invalid_argument(format!(
                        "column '{}' is missing: a write replaces whole rows",
                        field.name()
                    ))
                })
            })
            .collect()
    }

    /// Converts `array` to the user-facing type of column `index`.
    pub(crate) fn normalize_column(
        &self,
        index: usize,
        array: &ArrayRef,
    ) -> Result<ArrayRef, ValueError> {
        if index == self.vector_column {
            return self.normalize_vectors(array);
        }
        let converted = cast_to_field(array, &self.arrow_schema.fields()[index])?;
        // A floating-point ID may already have been rounded to another row's ID.
        if index == self.id_column && get_decoded_type(array.data_type()).is_floating() {
            return Err(create_type_error("integer IDs", array.data_type()).into());
        }
        if self.blob_columns.contains(&index) {
            let mut lengths = converted.as_binary::<i64>().offsets().lengths().enumerate();
            if let Some((row, length)) = lengths.find(|&(_, length)| length > MAX_BLOB_BYTES) {
                return Err(ValueError::at_row(
                    row,
                    format!("a blob of {length} bytes exceeds the limit of {MAX_BLOB_BYTES}"),
                ));
            }
        }
        Ok(converted)
    }

    fn locate_error(&self, error: ValueError, column: usize, first_row_index: usize) -> Error {
        let row =
            error.row.map(|row| format!("row {}, ", first_row_index + row)).unwrap_or_default();
        let name = self.arrow_schema.field(column).name();
        Error::invalid_argument(format!("{row}column '{name}': {}", error.reason))
    }
}
