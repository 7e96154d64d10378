//! Record batches as self-describing Arrow IPC streams, for messages between processes.

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;

use crate::{Error, Result};

/// Encodes `batch` with its schema.
pub fn encode_batch(batch: &RecordBatch) -> Result<Bytes> {
    let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?.into())
}

/// Decodes the output of [`encode_batch`]. Aligned buffers are not copied.
pub fn decode_batch(bytes: Bytes) -> Result<RecordBatch> {
    let batch = StreamDecoder::new().decode(&mut bytes.into())?;
    batch.ok_or_else(|| Error::internal("the IPC stream contains no record batch"))
}
