//! Result rows as JSON objects.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::json::WriterBuilder;
use arrow::json::writer::JsonArray;
use pinrank_core::{Error, Result};
use pinrank_rpc::plan::SignedHandle;
use serde_json::value::RawValue;

use super::blobs::BlobLinker;

/// Encodes plan blocks as one JSON array. A result with `blob_columns` has a `linker`.
pub(super) fn encode_rows(
    batches: &[RecordBatch],
    blob_columns: &[usize],
    linker: Option<&BlobLinker>,
) -> Result<Box<RawValue>> {
    let mut writer =
        WriterBuilder::new().with_explicit_nulls(true).build::<_, JsonArray>(Vec::new());
    for batch in batches {
        let mut columns = batch.columns().to_vec();
        // The ID is the first int64 column. JavaScript would round it as a number.
        if let Some(ids) = columns.iter_mut().find(|column| column.data_type() == &DataType::Int64)
        {
            *ids = cast(ids, &DataType::Utf8)?;
        }
        if let Some(linker) = linker {
            for &index in blob_columns {
                columns[index] = create_urls(&columns[index], linker);
            }
        }
        let names = batch.schema_ref().fields().iter().map(|field| field.name());
        writer.write(&RecordBatch::try_from_iter(names.zip(columns))?)?;
    }
    writer.finish()?;
    RawValue::from_string(String::from_utf8(writer.into_inner()).map_err(Error::internal)?)
        .map_err(Error::internal)
}

fn create_urls(handles: &ArrayRef, linker: &BlobLinker) -> ArrayRef {
    let handles = handles.as_fixed_size_binary().iter();
    let urls =
        handles.map(|bytes| Some(linker.create_url(SignedHandle::from_bytes(bytes?).handle)));
    Arc::new(urls.collect::<StringArray>())
}
