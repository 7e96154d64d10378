//! The new column values of an update.

#[cfg(test)]
mod tests;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take;
use serde_json::{Map, Value};

use crate::decoded_size::count_json_bits;
use crate::row_size::{check_row_bytes, count_row_bytes};
use crate::schema::add_column_context;
use crate::schema::check_period_ordinals;
use crate::{Error, Result, TableSchema, convert_value};

/// The validated `values` of an update.
#[derive(Clone, Debug)]
pub struct Assignments {
    /// A column index, and the new value as one row in stored form.
    values: Vec<(usize, ArrayRef)>,
}

impl Assignments {
    /// Converts a map from column name to JSON value.
    pub fn parse(values: &Map<String, Value>, schema: &TableSchema) -> Result<Self> {
        if values.is_empty() {
            return Err(Error::invalid_argument("values must name at least one column"));
        }
        let mut bit_count = 0;
        let values = values.iter().map(|(name, value)| {
            let index = schema.find_column(name)?;
            bit_count += count_json_bits(value, schema.arrow_schema().field(index).data_type());
            check_row_bytes(bit_count / 8)?;
            let array = parse_value(schema, index, value)
                .map_err(|error| add_column_context(error, schema.arrow_schema().field(index)))?;
            Ok((index, array))
        });
        let values = values.collect::<Result<Vec<_>>>().and_then(|values| {
            let arrays = Vec::from_iter(values.iter().map(|(_, array)| array.clone()));
            check_row_bytes(count_row_bytes(&arrays, 0..1)).and(Ok(values))
        });
        let values = values.map_err(|error| error.with_context("values"))?;
        Ok(Self { values })
    }

    /// Returns the index of each assigned column, and its value as one row in stored form.
    pub fn values(&self) -> &[(usize, ArrayRef)] {
        &self.values
    }

    /// Returns `batch` (all columns, stored form) with the assigned columns replaced.
    pub fn apply(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let indices = UInt32Array::from_value(0, batch.num_rows());
        let mut columns = batch.columns().to_vec();
        for (index, value) in &self.values {
            columns[*index] = take(value, &indices, None)?;
        }
        Ok(RecordBatch::try_new(batch.schema(), columns)?)
    }
}

fn parse_value(schema: &TableSchema, index: usize, value: &Value) -> Result<ArrayRef> {
    if index == schema.id_column() {
        return Err(Error::invalid_argument("the ID column cannot be updated"));
    }
    let is_blob = schema.blob_columns().contains(&index);
    if is_blob && !value.is_null() {
        return Err(Error::invalid_argument(
            "an update can only set a blob to null: use a merge or an upsert",
        ));
    }
    let field = schema.arrow_schema().field(index);
    let array = convert_value(value, field.data_type())?;
    let array = schema
        .normalize_column(index, &array)
        .and_then(|array| check_period_ordinals(field, &array).map(|()| array))
        .map_err(|error| Error::invalid_argument(error.reason))?;
    Ok(if is_blob {
        new_null_array(schema.stored_schema().field(index).data_type(), 1)
    } else {
        array
    })
}
