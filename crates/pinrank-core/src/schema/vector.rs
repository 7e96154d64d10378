//! Vector columns, and the validation of stored and query vectors.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeListArray, Float32Array, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::compute::{cast, filter, is_not_null};
use arrow::datatypes::{DataType, Field, Float32Type};
use serde::{Deserialize, Serialize};

use super::cast::{
    ValueError, cast_losslessly, convert_to_large_list, decode_array, find_null, validate_lengths,
};
use super::types::validate_vector_type;
use crate::{Error, Metric, Result, TableSchema};

/// A column that can be searched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VectorColumn {
    /// Its index in the schema.
    pub index: usize,
    /// The number of components in a vector.
    pub dimension: usize,
    /// The similarity measure.
    pub metric: Metric,
}

impl VectorColumn {
    pub(super) fn from_field(index: usize, field: &Field, metric: Metric) -> Result<Self> {
        let &DataType::FixedSizeList(_, dimension) = field.data_type() else {
            return Err(Error::data_corrupted(format!("column {index} is not a vector column")));
        };
        Ok(Self { index, dimension: dimension as usize, metric })
    }

    /// Checks the length and the components of a vector.
    pub fn validate_vector(&self, vector: &[f32]) -> Result<()> {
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

    /// Validates `array` and rounds floats to `float32`. Components of that type are not copied, unless
    /// a vector is null.
    pub(super) fn normalize_vectors(
        &self,
        array: &ArrayRef,
        is_required: bool,
    ) -> Result<ArrayRef, ValueError> {
        let array = &decode_array(array)?;
        let Some(nulls) = array.logical_nulls().filter(|nulls| nulls.null_count() > 0) else {
            return Ok(create_vector_array(self.convert_components(array)?, self.dimension, None));
        };
        if let Some(row) = find_null(array).filter(|_| is_required) {
            return Err(ValueError::at_row(row, "the vector is null"));
        }
        let mut components = vec![0.0; array.len() * self.dimension];
        if nulls.null_count() < array.len() {
            let present = self.convert_components(&filter(array, &is_not_null(array)?)?);
            let present = present.map_err(|error| ValueError {
                row: error.row.and_then(|index| nulls.valid_indices().nth(index)),
                ..error
            })?;
            for (row, vector) in nulls.valid_indices().zip(present.values().chunks(self.dimension))
            {
                components[row * self.dimension..][..self.dimension].copy_from_slice(vector);
            }
        }
        Ok(create_vector_array(components.into(), self.dimension, Some(nulls)))
    }

    /// Returns the valid components of `array`, which has no null.
    fn convert_components(&self, array: &ArrayRef) -> Result<Float32Array, ValueError> {
        let (lists, dimension) = (convert_to_large_list(array)?, self.dimension);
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
            self.validate_vector(vector).map_err(|error| ValueError::at_row(row, error.message))?;
        }
        Ok(Float32Array::new(components, None))
    }
}

/// Returns a vector column in its stored form.
///
/// # Panics
/// Unless `components` has `dimension` values for each row, null or not.
pub fn create_vector_array(
    components: Float32Array,
    dimension: usize,
    nulls: Option<NullBuffer>,
) -> ArrayRef {
    let item = Arc::new(Field::new_list_field(DataType::Float32, true));
    Arc::new(FixedSizeListArray::new(item, dimension as i32, Arc::new(components), nulls))
}

impl TableSchema {
    /// Returns the length of the first vector in `batch`, if it has one.
    pub fn infer_dimension(batch: &RecordBatch, vector_column: &str) -> Option<usize> {
        let vectors = decode_array(batch.column_by_name(vector_column)?).ok()?;
        let vectors = convert_to_large_list(&vectors).ok()?;
        vectors.iter().flatten().next().map(|vector| vector.len())
    }

    /// Returns the vector columns in table order, without the dropped ones.
    pub fn list_vector_columns(&self) -> impl Iterator<Item = VectorColumn> {
        self.vector_columns.iter().copied().filter(|column| !self.is_dropped(column.index))
    }

    /// Returns the sum of the dimensions of [`Self::list_vector_columns`].
    pub fn count_dimensions(&self) -> usize {
        self.list_vector_columns().map(|column| column.dimension).sum()
    }

    /// Returns every vector column that a segment may store, in table order.
    pub fn stored_vector_columns(&self) -> &[VectorColumn] {
        &self.vector_columns
    }

    /// Returns whether column `index` is a vector column, or was one until it was dropped.
    pub fn is_vector_column(&self, index: usize) -> bool {
        self.vector_columns.iter().any(|column| column.index == index)
    }

    /// Returns the vector column at `index`, or the default one.
    pub fn get_vector_column(&self, index: Option<usize>) -> Result<VectorColumn> {
        let Some(index) = index else { return Ok(self.default_vector_column) };
        (self.list_vector_columns().find(|column| column.index == index))
            .ok_or_else(|| Error::internal(format!("column {index} is not a vector column")))
    }

    /// Returns the vector column called `name`, or the default one.
    pub fn find_vector_column(&self, name: Option<&str>) -> Result<VectorColumn> {
        let Some(name) = name else { return Ok(self.default_vector_column) };
        let get_name = |column: &VectorColumn| self.get_column_name(column.index);
        self.list_vector_columns().find(|column| get_name(column) == name).ok_or_else(|| {
            let names = Vec::from_iter(self.list_vector_columns().map(|column| get_name(&column)));
            Error::invalid_argument(format!(
                "vector column '{name:.255}' does not exist (the vector columns are {})",
                names.join(", ")
            ))
        })
    }
}
