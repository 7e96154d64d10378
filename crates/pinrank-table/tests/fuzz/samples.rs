//! A valid table, from which the inputs of the decoders are derived.

use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{Field, Schema};
use arrow::json::ReaderBuilder;
use pinrank_core::{Metric, TableSchema};
use tokio::runtime::{Builder, Runtime};

const COLUMNS: [(&str, &str); 13] = [
    ("id", "Int32"),
    ("vector", "List(Float64)"),
    ("image", "Binary"),
    ("caption", "Utf8"),
    ("price", "Decimal128(10, 2)"),
    ("weight", "Float32"),
    ("is_public", "Boolean"),
    ("day", "Date32"),
    ("hour", "Time64(ns)"),
    ("taken_at", r#"Timestamp(ms, "Europe/Paris")"#),
    ("digest", "FixedSizeBinary(2)"),
    ("tags", "List(Utf8)"),
    ("rights", r#"Struct("owner": Utf8, "year": UInt16)"#),
];
const ROWS: &str = r#"
    {"id": 1, "vector": [1, 2], "image": "00ff", "caption": "harbor", "price": "1.25",
     "weight": 0.5, "is_public": true, "day": "2020-02-29", "hour": "12:30:00", "taken_at": 1,
     "digest": "abcd", "tags": ["a", null], "rights": {"owner": "b", "year": 2020}}
    {"id": 2, "vector": [0, -1]}"#;

/// Returns a schema, and rows as a client would send them.
pub fn create_table() -> (Arc<TableSchema>, RecordBatch) {
    let fields =
        COLUMNS.map(|(name, data_type)| Field::new(name, data_type.parse().unwrap(), true));
    let arrow_schema = Arc::new(Schema::new(fields.to_vec()));
    let blob_columns = ["image".to_owned()];
    let schema =
        TableSchema::new(&arrow_schema, "id", "vector", Some(2), Metric::Dot, &blob_columns);
    let mut reader = ReaderBuilder::new(arrow_schema).build(ROWS.as_bytes()).unwrap();
    (Arc::new(schema.unwrap()), reader.next().unwrap().unwrap())
}

/// Like [`create_table`], with the rows in stored form and without blobs.
pub fn create_stored_table() -> (Arc<TableSchema>, RecordBatch) {
    let (schema, rows) = create_table();
    let (_, mut columns, row_count) = schema.normalize_batch(&rows, 0).unwrap().into_parts();
    for &index in schema.blob_columns() {
        columns[index] = new_null_array(schema.stored_schema().field(index).data_type(), row_count);
    }
    let rows = RecordBatch::try_new(schema.stored_schema().clone(), columns).unwrap();
    (schema, rows)
}

/// Returns a runtime whose tasks run on the calling thread, where allocations are measured.
pub fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}
