//! The validation of written rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Schema};

use super::cast::{ValueError, cast_to_field};
use super::extension::{check_extension_type, check_period_ordinals, get_pandas_type};
use super::ids::normalize_ids;
use super::types::{get_decoded_type, is_binary};
use super::validate_names;
use crate::{Error, MAX_BLOB_BYTES, Result, RowIds, TableSchema};

/// The field metadata of a result's column that holds records instead of the referenced objects.
/// A writer sets it to `false` for blobs that may equal records.
const RECORDS_KEY: &str = "pinrank.records";

impl TableSchema {
    /// Marks a result's field of reference records, so that no write stores them as blobs.
    pub fn mark_record_field(field: &Field) -> Field {
        let mut field = field.clone();
        field.metadata_mut().insert(RECORDS_KEY.to_owned(), "true".to_owned());
        field
    }

    /// Marks the blob columns of `rows`, so that a write stores even a blob that equals a record.
    pub fn mark_blob_fields(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let fields = rows.schema_ref().fields().iter().map(|field| {
            let mut field = Field::clone(field);
            if self.stores_blob_bytes(field.name()) {
                field.metadata_mut().insert(RECORDS_KEY.to_owned(), "false".to_owned());
            }
            field
        });
        let schema = Schema::new(Vec::from_iter(fields));
        Ok(RecordBatch::try_new(schema.into(), rows.into_parts().1)?)
    }

    /// Refuses the blobs of `rows` that are records which have lost their mark, as in pandas.
    /// `rows` are normalized from a batch with the schema `source`.
    pub fn check_no_records(
        &self,
        source: &Schema,
        rows: &RecordBatch,
        is_record: fn(&[u8]) -> bool,
    ) -> Result<()> {
        let contains_record = |array: &ArrayRef| match array.data_type() {
            DataType::Binary => array.as_binary::<i32>().iter().flatten().any(is_record),
            DataType::LargeBinary => array.as_binary::<i64>().iter().flatten().any(is_record),
            DataType::BinaryView => array.as_binary_view().iter().flatten().any(is_record),
            _ => false,
        };
        let has_records = |field: &&FieldRef| {
            !field.metadata().contains_key(RECORDS_KEY)
                && contains_record(&rows[field.name().as_str()])
                && self.stores_blob_bytes(field.name())
        };
        source
            .fields()
            .iter()
            .find(has_records)
            .map_or(Ok(()), |field| Err(create_records_error(field)))
    }

    /// Narrow binary columns count too: a table without `blob_columns` keeps its photos in them.
    fn stores_blob_bytes(&self, name: &str) -> bool {
        self.arrow_schema.column_with_name(name).is_some_and(|(index, field)| {
            is_binary(field.data_type()) && !self.is_reference_column(index)
        })
    }

    /// Converts a user's batch to [`Self::arrow_schema`], or refuses it with `INVALID_ARGUMENT`.
    /// Errors number the rows from `first_row_index`.
    pub fn normalize_batch(
        &self,
        batch: &RecordBatch,
        first_row_index: usize,
    ) -> Result<RecordBatch> {
        let rows = self.normalize_columns(batch, first_row_index)?;
        if let Some(field) = self
            .arrow_schema
            .fields()
            .iter()
            .find(|field| rows.column_by_name(field.name()).is_none())
        {
            return Err(Error::invalid_argument(format!("column '{}' is missing", field.name())));
        }
        Ok(rows)
    }

    /// Like [`Self::normalize_batch`], for a batch with the ID column and any others. The result has
    /// those columns, in the table's order.
    pub fn normalize_columns(
        &self,
        batch: &RecordBatch,
        first_row_index: usize,
    ) -> Result<RecordBatch> {
        let source_indexes = self.match_columns(batch.schema_ref())?;
        let schema =
            Arc::new(self.arrow_schema.project(&Vec::from_iter(source_indexes.keys().copied()))?);
        if batch.num_rows() == 0 {
            return Ok(RecordBatch::new_empty(schema));
        }
        let columns = source_indexes.into_iter().map(|(index, source_index)| {
            let field = batch.schema_ref().field(source_index);
            let target = self.arrow_schema.field(index);
            check_extension_type(field, Some(target))
                .and_then(|()| self.normalize_column(index, batch.column(source_index)))
                .and_then(|values| match get_pandas_type(field) {
                    Some(_) => Ok(values),
                    None => check_period_ordinals(target, &values).map(|()| values),
                })
                .map_err(|error| self.locate_error(error, index, first_row_index))
        });
        let rows = RecordBatch::try_new(schema, columns.collect::<Result<_>>()?)?;
        self.check_unique_ids(&self.get_ids(&rows), first_row_index)?;
        Ok(rows)
    }

    /// Refuses a repeated one among the `ids` of consecutive rows from `first_row_index`.
    pub fn check_unique_ids(&self, ids: &RowIds, first_row_index: usize) -> Result<()> {
        let Some([first, second]) = ids.find_repetition() else { return Ok(()) };
        let (id, first) = (ids.get_id(first), first_row_index + first);
        let reason = format!("ID {id} is repeated (a duplicate of row {first})");
        Err(self.locate_error(ValueError::at_row(second, reason), self.id_column, first_row_index))
    }

    /// Maps the index in the table of each column of `source` to its index in `source`.
    fn match_columns(&self, source: &Schema) -> Result<BTreeMap<usize, usize>> {
        validate_names(source.fields())?;
        let indexes = source
            .fields()
            .iter()
            .zip(0..)
            .map(|(field, source_index)| Ok((self.find_column(field.name())?, source_index)));
        let indexes = indexes.collect::<Result<BTreeMap<_, _>>>()?;
        if !indexes.contains_key(&self.id_column) {
            let name = self.arrow_schema.field(self.id_column).name();
            return Err(Error::invalid_argument(format!("column '{name}' is missing")));
        }
        for field in source.fields() {
            let is_marked = field.metadata().get(RECORDS_KEY).is_some_and(|mark| mark != "false");
            if is_marked && self.stores_blob_bytes(field.name()) {
                return Err(create_records_error(field));
            }
        }
        Ok(indexes)
    }

    /// Converts `array` to the user-facing type of column `index`.
    pub(crate) fn normalize_column(
        &self,
        index: usize,
        array: &ArrayRef,
    ) -> Result<ArrayRef, ValueError> {
        if let Some(column) = self.vector_columns.iter().find(|column| column.index == index) {
            return column.normalize_vectors(array, index == self.vector_column());
        }
        if self.is_reference_column(index) && get_decoded_type(array.data_type()).is_string() {
            return self.normalize_column(index, &cast(array, &DataType::LargeBinary)?);
        }
        if index == self.id_column {
            return normalize_ids(array, &self.arrow_schema.fields()[index], self.id_type());
        }
        let converted = cast_to_field(array, &self.arrow_schema.fields()[index])?;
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

fn create_records_error(field: &Field) -> Error {
    Error::invalid_argument(format!(
        "column '{}' holds the records of references, but the table stores it as blobs; read it \
         without `references`. To store the records' text, set the field's metadata {RECORDS_KEY}=false",
        field.name()
    ))
}
