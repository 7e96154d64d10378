//! The serialized form of a [`TableSchema`]. Its container carries the format version.

use arrow::ipc::convert::{IpcSchemaEncoder, try_fb_to_schema};
use arrow::ipc::root_as_schema;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Metric, Result, TableSchema};

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedSchema {
    /// The user-facing schema as an Arrow IPC flatbuffer.
    arrow_schema: Bytes,
    id_column: usize,
    vector_column: usize,
    blob_columns: Vec<usize>,
    metric: Metric,
}

impl From<TableSchema> for EncodedSchema {
    fn from(schema: TableSchema) -> Self {
        let TableSchema { arrow_schema, id_column, vector_column, blob_columns, metric, .. } =
            schema;
        let flatbuffer = IpcSchemaEncoder::new().schema_to_fb(&arrow_schema);
        let arrow_schema = Bytes::copy_from_slice(flatbuffer.finished_data());
        Self { arrow_schema, id_column, vector_column, blob_columns, metric }
    }
}

impl TryFrom<EncodedSchema> for TableSchema {
    type Error = Error;

    fn try_from(encoded: EncodedSchema) -> Result<Self> {
        let flatbuffer = root_as_schema(&encoded.arrow_schema).map_err(Error::data_corrupted)?;
        let fields = try_fb_to_schema(flatbuffer).map_err(Error::data_corrupted)?.fields().to_vec();
        let index = encoded.blob_columns.iter().copied().fold(encoded.id_column, usize::max);
        if index >= fields.len() {
            return Err(Error::data_corrupted(format!("the schema has no column {index}")));
        }
        Self::from_fields(
            fields,
            encoded.id_column,
            encoded.vector_column,
            encoded.blob_columns,
            encoded.metric,
        )
    }
}
