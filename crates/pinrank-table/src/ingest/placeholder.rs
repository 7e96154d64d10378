//! Valid values for the required columns of rows that are stored as deleted.

use arrow::array::{ArrayData, ArrayRef, Float32Array, make_array};
use pinrank_core::{Result, TableSchema, create_vector_array};

/// Returns `row_count` values for column `index`, none of which is null.
pub(super) fn create_placeholder(
    schema: &TableSchema,
    index: usize,
    row_count: usize,
) -> Result<ArrayRef> {
    if index == schema.vector_column() {
        // A zero vector is not valid under every metric.
        let components = Float32Array::from_value(1.0, row_count * schema.dimension());
        return Ok(create_vector_array(components, schema.dimension(), None));
    }
    let data_type = schema.arrow_schema().field(index).data_type();
    remove_nulls(&ArrayData::new_null(data_type, row_count)).map(make_array)
}

/// A new null is stored as zero or as empty, at every depth.
fn remove_nulls(data: &ArrayData) -> Result<ArrayData> {
    let children = data.child_data().iter().map(remove_nulls).collect::<Result<_>>()?;
    Ok(data.clone().into_builder().nulls(None).child_data(children).build()?)
}
