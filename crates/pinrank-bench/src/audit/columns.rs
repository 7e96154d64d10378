//! Converts between the model's rows and Arrow.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, FixedSizeListArray, Int64Array, LargeBinaryArray, RecordBatch,
};
use arrow::datatypes::{Field, Float32Type, Float64Type, Int64Type, Schema};
use itertools::Itertools;
use pinrank_client::Result;

use super::added_columns::{AddedCells, Column};
use super::model::{DIMENSION, NO_CATEGORY, ResultRow, Row, hash_content};

pub(super) const VECTOR_COLUMN: &str = "embedding";
pub(super) const BLOB_COLUMN: &str = "image";

pub(super) fn encode_rows(rows: &[Row]) -> Result<RecordBatch> {
    let encode_integers = |get_value: fn(&Row) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(rows.iter().map(get_value)))
    };
    let vectors = rows.iter().map(|row| Some(row.generate_vector().map(Some)));
    let vectors =
        FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, DIMENSION as i32);
    let columns = [
        ("id", encode_integers(|row| row.id)),
        ("category", encode_integers(|row| row.category)),
        ("upserted_by", encode_integers(|row| row.upserted_by)),
        ("written_by", encode_integers(|row| row.written_by)),
        (VECTOR_COLUMN, Arc::new(vectors)),
        (
            BLOB_COLUMN,
            Arc::new(LargeBinaryArray::from_iter_values(rows.iter().map(Row::generate_blob))),
        ),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(
        columns.map(|(name, array)| (name, array, name == "category")),
    )?)
}

/// Encodes the columns of `rows` whose names satisfy `is_selected`.
pub(super) fn select_columns(rows: &[Row], is_selected: fn(&str) -> bool) -> Result<RecordBatch> {
    let batch = encode_rows(rows)?;
    let indexes = batch.schema_ref().fields().iter().positions(|field| is_selected(field.name()));
    Ok(batch.project(&indexes.collect_vec())?)
}

/// Appends the values that request `request_id` writes to `columns` in the rows of `batch`.
pub(super) fn append_columns(
    batch: RecordBatch,
    columns: &[Column],
    request_id: u64,
) -> Result<RecordBatch> {
    let (mut fields, mut arrays) = (batch.schema().fields().to_vec(), batch.columns().to_vec());
    for column in columns {
        let ids = batch["id"].as_primitive::<Int64Type>().iter();
        let array = column.encode_array(ids.map(|id| column.generate_value(request_id, id)));
        fields.push(Field::new(column.name(), array.data_type().clone(), true).into());
        arrays.push(array);
    }
    Ok(RecordBatch::try_new(Schema::new(fields).into(), arrays)?)
}

/// Omits rows with a missing or mistyped column, so that the checker finds the result short.
pub(super) fn decode_rows(batch: &RecordBatch) -> impl Iterator<Item = ResultRow> {
    (0..batch.num_rows()).filter_map(|index| decode_row(batch, index))
}

fn decode_row(batch: &RecordBatch, index: usize) -> Option<ResultRow> {
    let get_integer =
        |name| Some(batch.column_by_name(name)?.as_primitive_opt::<Int64Type>()?.value(index));
    let get_score =
        || Some(batch.column_by_name("_score")?.as_primitive_opt::<Float64Type>()?.value(index));
    let get_content_hash = || {
        let vector = batch.column_by_name(VECTOR_COLUMN)?.as_fixed_size_list_opt()?.value(index);
        let blob = batch.column_by_name(BLOB_COLUMN)?.as_binary_opt::<i64>()?.value(index);
        Some(hash_content(vector.as_primitive_opt::<Float32Type>()?.values(), blob))
    };
    let row = Row {
        id: get_integer("id")?,
        category: if batch.column_by_name("category")?.is_null(index) {
            NO_CATEGORY
        } else {
            get_integer("category")?
        },
        upserted_by: get_integer("upserted_by")?,
        written_by: get_integer("written_by")?,
    };
    Some(ResultRow {
        row,
        score_bits: get_score().map_or(0, f64::to_bits),
        content_hash: get_content_hash(),
        added_cells: AddedCells::decode(batch, index)?,
    })
}
