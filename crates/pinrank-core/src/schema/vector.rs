//! The validation of stored and query vectors.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeListArray, Float32Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Float32Type};

use super::cast::{
    ValueError, cast_losslessly, convert_to_large_list, decode_array, find_null, validate_lengths,
};
use super::types::validate_vector_type;
use crate::{Error, Metric, Result, TableSchema};

impl TableSchema {
    /// Returns the length of the first vector in `batch`, if it has one.
    pub fn infer_dimension(batch: &RecordBatch, vector_column: &str) -> Option<usize> {
        let vectors = decode_array(batch.column_by_name(vector_column)?).ok()?;
        let vectors = convert_to_large_list(&vectors).ok()?;
        vectors.iter().flatten().next().map(|vector| vector.len())
    }

    /// Checks the length and the components of a vector.
    pub fn validate_query(&self, vector: &[f32]) -> Result<()> {
        if vector.len() != self.dimension {
            return Err(Error::invalid_argument(format!(
                "the vector has length {}, but the table's dimension is {}",
                vector.len(),
                self.dimension
            )));
        }
        // Unlike a search, a fold has no early exit and is vectorized.
        let is_finite = vector.iter().fold(true, |is_finite, value| is_finite & value.is_finite());
        if !is_finite && let Some(index) = vector.iter().position(|value| !value.is_finite()) {
            return Err(Error::invalid_argument(format!(
                "component {index} is {}, but must be a finite float32",
                vector[index]
            )));
        }
        if self.metric == Metric::Cosine && vector.iter().all(|&value| value == 0.0) {
            return Err(Error::invalid_argument(
                "a zero vector has no score under the cosine metric",
            ));
        }
        Ok(())
    }

    /// Validates `array` and rounds floats to `float32`. Components of that type are not copied.
    pub(super) fn normalize_vectors(&self, array: &ArrayRef) -> Result<ArrayRef, ValueError> {
        let (array, dimension) = (&decode_array(array)?, self.dimension);
        if let Some(row) = find_null(array) {
            return Err(ValueError::at_row(row, "the vector is null"));
        }
        let lists = convert_to_large_list(array)?;
        validate_lengths(&lists, dimension)?;
        let components = lists.values().slice(lists.offsets()[0] as usize, lists.len() * dimension);
        if let Some(index) = find_null(&components) {
            return Err(ValueError::at_row(
                index / dimension,
                format!("component {} is null", index % dimension),
            ));
        }
        validate_vector_type(array.data_type())?;

        let components = decode_array(&components)?;
        let components = if components.data_type().is_integer() {
            cast_losslessly(&components, &DataType::Float32).map_err(|error| ValueError {
                row: error.row.map(|index| index / dimension),
                ..error
            })?
        } else {
            cast(&components, &DataType::Float32)?
        };
        let components = components.as_primitive::<Float32Type>().values().clone();
        for (row, vector) in components.chunks_exact(dimension).enumerate() {
            self.validate_query(vector).map_err(|error| ValueError::at_row(row, error.message))?;
        }
        let item = Arc::new(Field::new_list_field(DataType::Float32, true));
        let components = Arc::new(Float32Array::new(components, None));
        Ok(Arc::new(FixedSizeListArray::try_new(item, dimension as i32, components, None)?))
    }
}
