//! Result rows as JSON objects.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, StringArray};
use arrow::json::writer::JsonArray;
use pinrank_core::{JsonRowWriter, Result};
use pinrank_rpc::plan::SignedHandle;

use super::blobs::BlobLinker;

/// Encodes plan blocks as one JSON array. A result with `blob_columns` has a `linker`.
pub(super) fn encode_rows(
    batches: &[RecordBatch],
    blob_columns: &[usize],
    linker: Option<&BlobLinker>,
) -> Result<String> {
    let mut writer = JsonRowWriter::<JsonArray>::default();
    for batch in batches {
        let mut columns = batch.columns().to_vec();
        if let Some(linker) = linker {
            for &index in blob_columns {
                columns[index] = create_urls(&columns[index], linker);
            }
        }
        let names = batch.schema_ref().fields().iter().map(|field| field.name());
        writer.write_batch(&RecordBatch::try_from_iter(names.zip(columns))?)?;
    }
    writer.into_text()
}

fn create_urls(handles: &ArrayRef, linker: &BlobLinker) -> ArrayRef {
    let handles = handles.as_fixed_size_binary().iter();
    let urls =
        handles.map(|bytes| Some(linker.create_url(SignedHandle::from_bytes(bytes?).handle)));
    Arc::new(urls.collect::<StringArray>())
}
